//! A TCP relay that can be cut or delayed.
//!
//! A cut link behaves like one that drops every packet: nothing arrives and nothing reports an error. A connection
//! that outlasts the cut then delivers what was sent meanwhile, late.

use std::{collections::VecDeque, io, net::Ipv4Addr, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, sink},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::watch,
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep_until},
};

const BUFFER_BYTES: usize = 32 << 10;
/// With this many reads in flight in one direction, the relay stops reading and the sender gets backpressure.
const MAX_DELAYED_CHUNKS: usize = 4_096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default)]
pub(super) struct LinkState {
    pub is_cut: bool,
    /// The delay of the bytes that the dialer sends.
    pub dialer_delay: Duration,
    /// The delay of the bytes that the target sends.
    pub target_delay: Duration,
}

/// Dropping it closes its listener and its connections.
pub(super) struct Relay {
    address: String,
    state: watch::Sender<LinkState>,
    task: AbortHandle,
}

impl Relay {
    /// Listens on a free loopback port, and forwards each connection to `target_address`.
    pub fn start(target_address: String) -> io::Result<Self> {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let (address, state) = (listener.local_addr()?.to_string(), watch::Sender::new(LinkState::default()));
        let task = tokio::spawn(accept_connections(
            TcpListener::from_std(listener)?,
            target_address,
            state.subscribe(),
        ));
        Ok(Self { address, state, task: task.abort_handle() })
    }

    pub fn get_address(&self) -> &str {
        &self.address
    }

    pub fn set_state(&self, state: LinkState) {
        self.state.send_replace(state);
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn accept_connections(
    listener: TcpListener,
    target_address: String,
    state: watch::Receiver<LinkState>,
) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            result = listener.accept() => match result {
                Ok((stream, _)) => {
                    connections.spawn(relay_connection(stream, target_address.clone(), state.clone()));
                }
                Err(error) => {
                    tracing::warn!(%error, target_address, "a relay cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
            Some(_) = connections.join_next() => {}
        }
    }
}

async fn relay_connection(
    mut inbound: TcpStream,
    target_address: String,
    mut state: watch::Receiver<LinkState>,
) -> io::Result<()> {
    if state.borrow().is_cut {
        // A dial during a cut never reaches the target. It ends when the dialer times out or the link heals.
        let mut discarded = sink();
        tokio::select! {
            _ = tokio::io::copy(&mut inbound, &mut discarded) => {}
            _ = state.wait_for(|state| !state.is_cut) => {}
        }
        return Ok(());
    }
    let mut outbound = TcpStream::connect(target_address).await?;
    inbound.set_nodelay(true)?;
    outbound.set_nodelay(true)?;
    let ((inbound_reader, inbound_writer), (outbound_reader, outbound_writer)) =
        (inbound.split(), outbound.split());
    tokio::select! {
        result = forward_bytes(inbound_reader, outbound_writer, state.clone(), |state| state.dialer_delay) => result,
        result = forward_bytes(outbound_reader, inbound_writer, state, |state| state.target_delay) => result,
    }
}

/// Returns once either side has closed and the link is open, so that a cut also hides a close.
async fn forward_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    mut state: watch::Receiver<LinkState>,
    get_delay: fn(&LinkState) -> Duration,
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    // Each read with its delivery time. An empty chunk is the end of the stream, or a read error.
    let mut chunks = VecDeque::<(Instant, Vec<u8>)>::new();
    loop {
        while let Some((_, bytes)) = chunks.pop_front_if(|(due_at, _)| *due_at <= Instant::now()) {
            state.wait_for(|state| !state.is_cut).await.map_err(io::Error::other)?;
            if bytes.is_empty() {
                return Ok(());
            }
            writer.write_all(&bytes).await?;
        }
        let can_read =
            chunks.len() < MAX_DELAYED_CHUNKS && chunks.back().is_none_or(|(_, bytes)| !bytes.is_empty());
        let due_at = chunks.front().map(|(due_at, _)| *due_at);
        buffer.clear();
        tokio::select! {
            _ = reader.read_buf(&mut buffer), if can_read => {
                chunks.push_back((Instant::now() + get_delay(&state.borrow()), buffer.clone()));
            }
            () = sleep_until(due_at.unwrap_or_else(Instant::now)), if due_at.is_some() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    const SILENCE: Duration = Duration::from_millis(200);

    #[tokio::test]
    async fn hold_bytes_and_dials_while_cut() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let relay = Relay::start(listener.local_addr().unwrap().to_string()).unwrap();
        let mut client = TcpStream::connect(relay.get_address()).await.unwrap();
        let (mut server, _) = listener.accept().await.unwrap();
        client.write_u8(1).await.unwrap();
        assert_eq!(server.read_u8().await.unwrap(), 1);

        relay.set_state(LinkState { is_cut: true, ..LinkState::default() });
        client.write_u8(2).await.unwrap();
        server.write_u8(3).await.unwrap();
        let _second_client = TcpStream::connect(relay.get_address()).await.unwrap();
        assert!(timeout(SILENCE, server.read_u8()).await.is_err());
        assert!(timeout(SILENCE, client.read_u8()).await.is_err());
        assert!(timeout(SILENCE, listener.accept()).await.is_err());

        relay.set_state(LinkState::default());
        assert_eq!((server.read_u8().await.unwrap(), client.read_u8().await.unwrap()), (2, 3));
    }

    #[tokio::test]
    async fn delay_one_direction_and_deliver_its_bytes_in_order_before_the_close() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let relay = Relay::start(listener.local_addr().unwrap().to_string()).unwrap();
        relay.set_state(LinkState {
            is_cut: false,
            dialer_delay: SILENCE,
            target_delay: Duration::from_secs(3_600),
        });
        let mut client = TcpStream::connect(relay.get_address()).await.unwrap();
        let (mut server, _) = listener.accept().await.unwrap();
        server.write_u8(1).await.unwrap();
        assert!(timeout(2 * SILENCE, client.read_u8()).await.is_err());

        let expected: Vec<_> = (0..2 * BUFFER_BYTES).map(|index| (index % 251) as u8).collect();
        let (sent_at, mut actual) = (Instant::now(), Vec::new());
        client.write_all(&expected).await.unwrap();
        drop(client);
        server.read_buf(&mut actual).await.unwrap();
        assert!(sent_at.elapsed() >= SILENCE);
        server.read_to_end(&mut actual).await.unwrap();
        assert_eq!(actual, expected);
    }
}
