//! A TCP relay that can be cut.
//!
//! A cut link behaves like one that drops every packet: nothing arrives and nothing reports an error. A connection
//! that outlasts the cut then delivers what was sent meanwhile, late.

use std::{io, net::Ipv4Addr, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, sink},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::watch,
    task::{AbortHandle, JoinSet},
};

const BUFFER_BYTES: usize = 32 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Dropping it closes its listener and its connections.
pub(super) struct Relay {
    address: String,
    is_open: watch::Sender<bool>,
    task: AbortHandle,
}

impl Relay {
    /// Listens on a free loopback port, and forwards each connection to `target_address`.
    pub fn start(target_address: String) -> io::Result<Self> {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let (address, is_open) = (listener.local_addr()?.to_string(), watch::Sender::new(true));
        let task = tokio::spawn(accept_connections(
            TcpListener::from_std(listener)?,
            target_address,
            is_open.subscribe(),
        ));
        Ok(Self { address, is_open, task: task.abort_handle() })
    }

    pub fn get_address(&self) -> &str {
        &self.address
    }

    pub fn set_open(&self, is_open: bool) {
        self.is_open.send_replace(is_open);
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn accept_connections(listener: TcpListener, target_address: String, is_open: watch::Receiver<bool>) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            result = listener.accept() => match result {
                Ok((stream, _)) => {
                    connections.spawn(relay_connection(stream, target_address.clone(), is_open.clone()));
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
    mut is_open: watch::Receiver<bool>,
) -> io::Result<()> {
    if !*is_open.borrow() {
        // A dial during a cut never reaches the target. It ends when the dialer times out or the link heals.
        let mut discarded = sink();
        tokio::select! {
            _ = tokio::io::copy(&mut inbound, &mut discarded) => {}
            _ = is_open.wait_for(|&is_open| is_open) => {}
        }
        return Ok(());
    }
    let mut outbound = TcpStream::connect(target_address).await?;
    inbound.set_nodelay(true)?;
    outbound.set_nodelay(true)?;
    let ((inbound_reader, inbound_writer), (outbound_reader, outbound_writer)) =
        (inbound.split(), outbound.split());
    tokio::select! {
        result = forward_bytes(inbound_reader, outbound_writer, is_open.clone()) => result,
        result = forward_bytes(outbound_reader, inbound_writer, is_open) => result,
    }
}

/// Returns once either side has closed and the link is open, so that a cut also hides a close.
async fn forward_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    mut is_open: watch::Receiver<bool>,
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    loop {
        buffer.clear();
        let result = reader.read_buf(&mut buffer).await;
        is_open.wait_for(|&is_open| is_open).await.map_err(io::Error::other)?;
        if result? == 0 {
            return Ok(());
        }
        writer.write_all(&buffer).await?;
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

        relay.set_open(false);
        client.write_u8(2).await.unwrap();
        server.write_u8(3).await.unwrap();
        let _second_client = TcpStream::connect(relay.get_address()).await.unwrap();
        assert!(timeout(SILENCE, server.read_u8()).await.is_err());
        assert!(timeout(SILENCE, client.read_u8()).await.is_err());
        assert!(timeout(SILENCE, listener.accept()).await.is_err());

        relay.set_open(true);
        assert_eq!((server.read_u8().await.unwrap(), client.read_u8().await.unwrap()), (2, 3));
    }
}
