//! The tasks that serve one established connection.
//!
//! A message wakes only the task that reads or the one that writes, and each of those waits on one thing. A third task
//! waits for everything that ends the connection.

use std::{
    convert::Infallible,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    task::JoinSet,
    time::Instant,
};
use vireo_crypto::PublicKey;
use vireo_protocol::wire::Envelope;

use crate::{
    TransportEvent,
    dialer::find_successor,
    endpoint::Shared,
    frame::{get_charged_bytes, read_header, read_payload, write_frames},
    handshake::Link,
    inbound::Reservation,
    peer::{ConnectionId, ConnectionTasks, Direction, Peer, PeerLimits},
};

/// Counts for all endpoints of the process.
pub(crate) static UNKNOWN_FRAME_COUNT: AtomicU64 = AtomicU64::new(0);

/// A payload that counts towards its sender's memory quota until it is dropped.
struct ChargedPayload {
    bytes: Vec<u8>,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ChargedPayload {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Moves messages in both directions until the connection fails, is replaced or is evicted. If it finds the successor
/// of a silent peer, it continues with that one.
pub(crate) async fn serve_connection(
    shared: &Arc<Shared>,
    key: PublicKey,
    mut direction: Direction,
    mut link: Link,
) {
    loop {
        let Link { stream, instance_id, address_index } = link;
        let (peer, registration) = shared.add_connection(key, direction, instance_id);
        shared.report_connection(&peer, &registration).await;
        let (reader, writer) = tokio::io::split(stream);
        let mut tasks = JoinSet::new();
        let send_task = tasks.spawn(send_messages(peer.clone(), registration.id, writer));
        let receive_task = tasks.spawn(receive_messages(shared.clone(), peer.clone(), reader));
        peer.attach_tasks(registration.id, ConnectionTasks([send_task, receive_task]));
        let successor = tokio::select! {
            biased;
            result = tasks.join_next() => {
                if let Some(Ok(Err(error))) = result {
                    tracing::debug!(peer = %key, %error, "the connection has failed");
                }
                None
            }
            successor = find_successor(shared, &peer, instance_id, address_index) => Some(successor),
        };
        // No message may follow the event that reports the connection's end.
        tasks.shutdown().await;
        match successor {
            Some(successor) => (direction, link) = (Direction::Outbound, successor),
            None => return shared.remove_connection(&peer, registration.id).await,
        }
    }
}

async fn send_messages(
    peer: Arc<Peer>,
    id: ConnectionId,
    mut writer: impl AsyncWrite + Unpin,
) -> io::Result<Infallible> {
    loop {
        write_frames(&mut writer, &peer.take_frames(id).await).await?;
    }
}

/// Every wait in this loop is first come, first served, with one waiter for each connection. Under overload the
/// peers therefore take turns, and TCP flow control slows each sender.
async fn receive_messages(
    shared: Arc<Shared>,
    peer: Arc<Peer>,
    mut reader: impl AsyncRead + Unpin,
) -> io::Result<Infallible> {
    loop {
        let (channel, payload_bytes) =
            read_header(&mut reader, || peer.limits.lock().quota.max_payload_bytes).await?;
        peer.record_received_frame();
        let PeerLimits { inbound_budget, is_trusted, .. } = peer.limits.lock().clone();
        let charged_bytes = get_charged_bytes(payload_bytes);
        let _reservation = inbound_budget.reserve_message(charged_bytes).await;
        let bytes = read_payload(&mut reader, payload_bytes).await?;
        if !is_trusted {
            // The shared rate is charged after the read, so that a header alone cannot consume it.
            shared.untrusted_rate_limiter.acquire(charged_bytes as u64).await;
            *peer.last_received_at.lock() = Instant::now();
        }
        let Some(channel) = channel else {
            UNKNOWN_FRAME_COUNT.fetch_add(1, Ordering::Relaxed);
            continue;
        };
        let payload = Bytes::from_owner(ChargedPayload { bytes, _reservation });
        shared.emit_event(TransportEvent::Message(Envelope { peer: peer.key, channel, payload })).await;
    }
}
