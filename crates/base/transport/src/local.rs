//! Peers inside the endpoint's own process.

use std::sync::Arc;

use vireo_crypto::PublicKey;
use vireo_protocol::wire::{Envelope, Message};

use crate::{
    TransportEvent,
    endpoint::Shared,
    frame::Frame,
    peer::{ConnectionId, Direction, Peer},
};

/// An in-process task that the endpoint's owner sees as a connected peer. Dropping it disconnects.
pub struct LocalPeer {
    shared: Arc<Shared>,
    peer: Arc<Peer>,
    id: ConnectionId,
}

impl LocalPeer {
    pub(crate) async fn connect(shared: Arc<Shared>, key: PublicKey) -> Self {
        let (peer, registration) = shared.add_connection(key, Direction::Local, shared.instance_id);
        let local_peer = Self { shared, peer, id: registration.id };
        local_peer.shared.report_connection(&local_peer.peer, &registration).await;
        local_peer
    }

    /// Delivers `message` to the endpoint's owner. Waits while the event queue is full.
    pub async fn send<M: Message>(&self, message: &M) {
        self.shared.emit_event(TransportEvent::Message(Envelope::new(self.peer.key, message))).await;
    }

    /// Waits for one or more envelopes that the endpoint's owner has sent to this peer. Cancel safe.
    pub async fn receive(&self) -> Vec<Envelope> {
        let peer = self.shared.own_key;
        let frames = self.peer.take_frames(self.id).await;
        frames.into_iter().map(|Frame { channel, payload }| Envelope { peer, channel, payload }).collect()
    }
}

impl Drop for LocalPeer {
    fn drop(&mut self) {
        let (shared, peer, id) = (self.shared.clone(), self.peer.clone(), self.id);
        self.shared.spawn_task(async move { shared.remove_connection(&peer, id).await });
    }
}

/// Returns a task that delivers the messages that the endpoint sends to its own key.
pub(crate) fn create_loopback(shared: Arc<Shared>) -> impl Future<Output = ()> {
    let (peer, registration) = shared.add_connection(shared.own_key, Direction::Local, shared.instance_id);
    let loopback = LocalPeer { shared, peer, id: registration.id };
    async move {
        loop {
            for envelope in loopback.receive().await {
                loopback.shared.emit_event(TransportEvent::Message(envelope)).await;
            }
        }
    }
}
