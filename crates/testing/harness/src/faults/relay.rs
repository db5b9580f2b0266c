//! Relays that cut or delay a connection, as the [`LinkTable`] says.
//!
//! A cut link behaves like one that drops every packet: nothing arrives and nothing reports an error. A connection
//! that outlasts the cut then delivers what was sent meanwhile, late.
//!
//! A relay is a task in the dialer's own process, between its TLS stream and its socket, so it needs no descriptor
//! and no second pass through the kernel. Only consensus, whose library opens its own sockets, dials a [`TcpRelay`].

use std::{collections::VecDeque, io, net::Ipv4Addr, sync::Arc, time::Duration};

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, sink, split},
    net::{TcpListener, TcpStream},
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep, sleep_until},
};
use vireo_transport::{DialInterceptor, DialedSocket};

use super::link_table::LinkTable;

const BUFFER_BYTES: usize = 32 << 10;
/// Stands in for the buffers of a socket.
const DUPLEX_BYTES: usize = 256 << 10;
/// With this many reads in flight in one direction, the relay stops reading and the sender gets backpressure.
const MAX_DELAYED_CHUNKS: usize = 4_096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// One direction between two processes of `table`.
#[derive(Clone)]
pub(super) struct Link {
    pub table: Arc<LinkTable>,
    pub sender_index: usize,
    pub receiver_index: usize,
}

impl Link {
    fn reverse(&self) -> Self {
        Self { sender_index: self.receiver_index, receiver_index: self.sender_index, ..self.clone() }
    }

    fn is_cut(&self) -> bool {
        self.table.read_links().1.is_cut(self.sender_index, self.receiver_index)
    }

    fn compute_delay(&self) -> Duration {
        self.table.read_links().1.compute_delay(self.sender_index, self.receiver_index)
    }

    async fn wait_until_open(&self) {
        self.table.wait_until_open(self.sender_index, self.receiver_index).await;
    }
}

/// Relays each connection that one process dials to another process of `table`.
pub(super) struct DialRelay {
    pub table: Arc<LinkTable>,
    pub process_index: usize,
}

impl DialInterceptor for DialRelay {
    fn intercept_socket(&self, address: &str, socket: TcpStream) -> DialedSocket {
        let Some(&receiver_index) = self.table.read_links().1.listeners.get(address) else {
            return DialedSocket::Left(socket);
        };
        let link = Link { table: self.table.clone(), sender_index: self.process_index, receiver_index };
        let (dialer_end, relay_end) = duplex(DUPLEX_BYTES);
        tokio::spawn(relay_connection(relay_end, socket, link));
        DialedSocket::Right(dialer_end)
    }
}

/// Dropping it closes its listener and its connections.
pub(super) struct TcpRelay {
    address: String,
    task: AbortHandle,
}

impl TcpRelay {
    /// Listens on a free loopback port, and forwards each connection to `target_address`, the receiver of `link`.
    pub fn start(target_address: String, link: Link) -> io::Result<Self> {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?.to_string();
        let task = tokio::spawn(accept_connections(TcpListener::from_std(listener)?, target_address, link));
        Ok(Self { address, task: task.abort_handle() })
    }

    pub fn get_address(&self) -> &str {
        &self.address
    }
}

impl Drop for TcpRelay {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn accept_connections(listener: TcpListener, target_address: String, link: Link) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            result = listener.accept() => match result {
                Ok((dialer, _)) => {
                    let (target_address, link) = (target_address.clone(), link.clone());
                    connections.spawn(async move {
                        let target = TcpStream::connect(target_address).await?;
                        dialer.set_nodelay(true)?;
                        target.set_nodelay(true)?;
                        relay_connection(dialer, target, link).await
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, target_address, "a relay cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
            Some(_) = connections.join_next() => {}
        }
    }
}

/// The sender of `link` is the dialer.
async fn relay_connection(
    mut dialer: impl AsyncRead + AsyncWrite + Unpin,
    mut target: TcpStream,
    link: Link,
) -> io::Result<()> {
    if link.is_cut() {
        // No byte of a dial during a cut reaches the target. It ends when the dialer times out or the link heals.
        drop(target);
        let mut discarded = sink();
        tokio::select! {
            _ = tokio::io::copy(&mut dialer, &mut discarded) => {}
            () = link.wait_until_open() => {}
        }
        return Ok(());
    }
    let reverse_link = link.reverse();
    // The TCP handshake takes one round trip.
    sleep(link.compute_delay() + reverse_link.compute_delay()).await;
    let ((dialer_reader, dialer_writer), (target_reader, target_writer)) = (split(dialer), target.split());
    tokio::select! {
        result = forward_bytes(dialer_reader, target_writer, &link) => result,
        result = forward_bytes(target_reader, dialer_writer, &reverse_link) => result,
    }
}

/// Returns once either side has closed and the link is open, so that a cut also hides a close.
async fn forward_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    link: &Link,
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    // Each read with its delivery time. An empty chunk is the end of the stream, or a read error.
    let mut chunks = VecDeque::<(Instant, Vec<u8>)>::new();
    loop {
        while let Some((_, bytes)) = chunks.pop_front_if(|(due_at, _)| *due_at <= Instant::now()) {
            link.wait_until_open().await;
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
                chunks.push_back((Instant::now() + link.compute_delay(), buffer.clone()));
            }
            () = sleep_until(due_at.unwrap_or_else(Instant::now)), if due_at.is_some() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;
    use tokio::time::timeout;

    use super::{super::links::tests::create_links, *};

    const SILENCE: Duration = Duration::from_millis(200);

    /// A listener as process 1, and the harness's table, which process 0 has opened too.
    struct Fixture {
        listener: TcpListener,
        table: LinkTable,
        dial_relay: DialRelay,
        tcp_relay: TcpRelay,
        _directory: TempDir,
    }

    impl Fixture {
        async fn new() -> Self {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
            let (directory, address) = (TempDir::new().unwrap(), listener.local_addr().unwrap().to_string());
            let table = LinkTable::create(directory.path(), &create_links(0, &[])).unwrap();
            let reader = Arc::new(LinkTable::open(directory.path()).unwrap());
            let link = Link { table: reader.clone(), sender_index: 0, receiver_index: 1 };
            let (dial_relay, tcp_relay) =
                (DialRelay { table: reader, process_index: 0 }, TcpRelay::start(address, link).unwrap());
            let fixture = Self { listener, table, dial_relay, tcp_relay, _directory: directory };
            fixture.set_faults(&[]);
            fixture
        }

        fn set_faults(&self, faults: &[(&str, &[usize])]) {
            let mut links = create_links(0, faults);
            links.listeners.insert(self.listener.local_addr().unwrap().to_string(), 1);
            self.table.publish_links(&links).unwrap();
        }

        /// Returns the dialer's end and the target's.
        async fn connect(&self, uses_tcp_relay: bool) -> (DialedSocket, TcpStream) {
            let address = self.listener.local_addr().unwrap().to_string();
            let client = if uses_tcp_relay {
                DialedSocket::Left(TcpStream::connect(self.tcp_relay.get_address()).await.unwrap())
            } else {
                self.dial_relay.intercept_socket(&address, TcpStream::connect(&address).await.unwrap())
            };
            (client, self.listener.accept().await.unwrap().0)
        }
    }

    #[tokio::test]
    async fn hold_bytes_and_dials_while_cut() {
        for uses_tcp_relay in [false, true] {
            let fixture = Fixture::new().await;
            let (mut client, mut server) = fixture.connect(uses_tcp_relay).await;
            client.write_u8(1).await.unwrap();
            assert_eq!(server.read_u8().await.unwrap(), 1);

            fixture.set_faults(&[("action = 'partition'", &[1])]);
            client.write_u8(2).await.unwrap();
            server.write_u8(3).await.unwrap();
            let (mut second_client, mut second_server) = fixture.connect(uses_tcp_relay).await;
            second_client.write_u8(4).await.unwrap();
            assert!(timeout(SILENCE, server.read_u8()).await.is_err());
            assert!(timeout(SILENCE, client.read_u8()).await.is_err());
            assert!(timeout(SILENCE, second_client.read_u8()).await.is_err());

            fixture.set_faults(&[]);
            assert_eq!((server.read_u8().await.unwrap(), client.read_u8().await.unwrap()), (2, 3));
            assert!(second_server.read_u8().await.is_err() && second_client.read_u8().await.is_err());
        }
    }

    #[tokio::test]
    async fn delay_each_direction_and_deliver_its_bytes_in_order_before_the_close() {
        for uses_tcp_relay in [false, true] {
            let fixture = Fixture::new().await;
            let (mut client, mut server) = fixture.connect(uses_tcp_relay).await;
            client.write_u8(1).await.unwrap();
            assert_eq!(server.read_u8().await.unwrap(), 1);
            fixture.set_faults(&[
                ("action = 'slow'\nlink_delay_ms = 200", &[0]),
                ("action = 'slow'\nlink_delay_ms = 3600000", &[1]),
            ]);
            server.write_u8(1).await.unwrap();
            assert!(timeout(2 * SILENCE, client.read_u8()).await.is_err());

            let expected: Vec<_> = (0..2 * BUFFER_BYTES).map(|index| (index % 251) as u8).collect();
            let (sent_at, mut actual) = (Instant::now(), Vec::new());
            client.write_all(&expected).await.unwrap();
            drop(client);
            server.read_buf(&mut actual).await.unwrap();
            assert!(sent_at.elapsed() >= SILENCE);
            server.read_to_end(&mut actual).await.unwrap();
            assert!(actual == expected);
        }
    }
}
