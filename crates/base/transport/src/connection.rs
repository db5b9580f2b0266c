//! The task that serves one established connection.

use std::{convert::Infallible, io, sync::Arc};

use bytes::Bytes;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    time::Instant,
};
use vireo_protocol::wire::Envelope;

use crate::{
    TransportEvent,
    endpoint::Shared,
    frame::{get_charged_bytes, read_header, read_payload, write_frames},
    inbound::Reservation,
    peer::{ConnectionId, Peer, PeerLimits, Registration},
    tls::TlsStream,
};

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

/// Moves messages in both directions until the connection fails, is replaced or is evicted.
pub(crate) async fn serve_connection(
    shared: &Arc<Shared>,
    peer: &Arc<Peer>,
    registration: Registration,
    stream: TlsStream,
) {
    shared.report_connection(peer, &registration).await;
    let (reader, writer) = tokio::io::split(stream);
    tokio::select! {
        biased;
        _ = registration.closed => {}
        Err(error) = send_messages(peer, registration.id, writer) => {
            tracing::debug!(peer = %peer.key, %error, "write failed");
        }
        Err(error) = receive_messages(shared, peer, reader) => {
            tracing::debug!(peer = %peer.key, %error, "read failed");
        }
    }
    shared.remove_connection(peer, registration.id).await;
}

async fn send_messages(
    peer: &Peer,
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
    shared: &Shared,
    peer: &Peer,
    mut reader: impl AsyncRead + Unpin,
) -> io::Result<Infallible> {
    loop {
        let (channel, payload_bytes) =
            read_header(&mut reader, || peer.limits.lock().quota.max_payload_bytes).await?;
        let PeerLimits { inbound_budget, is_trusted, .. } = peer.limits.lock().clone();
        let charged_bytes = get_charged_bytes(payload_bytes);
        let _reservation = inbound_budget.reserve_message(charged_bytes).await?;
        let bytes = read_payload(&mut reader, payload_bytes).await?;
        if !is_trusted {
            // The shared rate is charged after the read, so that a header alone cannot consume it.
            shared.untrusted_rate_limiter.acquire(charged_bytes as u64).await;
            *peer.last_received_at.lock() = Instant::now();
        }
        let payload = Bytes::from_owner(ChargedPayload { bytes, _reservation });
        shared.emit_event(TransportEvent::Message(Envelope { peer: peer.key, channel, payload })).await;
    }
}
