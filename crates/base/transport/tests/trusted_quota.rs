//! One trusted peer sends more than its receiver handles.

use std::time::Duration;

use tokio::{sync::mpsc::Receiver, time::timeout};
use vireo_crypto::{PublicKey, Secret, SigningKey};
use vireo_protocol::wire::{Channel, Envelope};
use vireo_transport::{Endpoint, EndpointConfig, PeerQuota, TransportEvent};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const BUSY_PEER: u8 = 2;
const OTHER_PEER: u8 = 3;

fn create_config(seed: u8) -> EndpointConfig {
    let signing_key = SigningKey::from_secret(&Secret::from_bytes([seed; 32]));
    EndpointConfig { max_queue_age: TEST_TIMEOUT, ..EndpointConfig::new(signing_key) }
}

fn get_key(seed: u8) -> PublicKey {
    create_config(seed).signing_key.get_public_key()
}

/// Keeps every message of [`BUSY_PEER`], as a queue that is not drained would.
struct Server {
    endpoint: Endpoint,
    events: Receiver<TransportEvent>,
    unhandled_messages: Vec<Envelope>,
}

impl Server {
    async fn start(trusted_quota: PeerQuota) -> Self {
        let config = EndpointConfig {
            listen_address: Some(([127, 0, 0, 1], 0).into()),
            trusted_peers: [BUSY_PEER, OTHER_PEER].map(get_key).into(),
            trusted_quota,
            ..create_config(1)
        };
        let (endpoint, events) = Endpoint::start(config).await.unwrap();
        Self { endpoint, events, unhandled_messages: Vec::new() }
    }

    async fn connect_peer(&self, seed: u8) -> Endpoint {
        let addresses = [(get_key(1), self.endpoint.get_listen_address().unwrap().to_string())].into();
        Endpoint::start(EndpointConfig { addresses, ..create_config(seed) }).await.unwrap().0
    }

    /// Receives 200 messages of [`OTHER_PEER`], one after another, which gives the busy peer as many turns.
    async fn serve_other_peer(&mut self) {
        let peer = self.connect_peer(OTHER_PEER).await;
        for _ in 0..200 {
            send_message(&peer, 0);
            loop {
                match timeout(TEST_TIMEOUT, self.events.recv()).await.unwrap().unwrap() {
                    TransportEvent::Message(envelope) if envelope.peer == peer.get_public_key() => break,
                    TransportEvent::Message(envelope) => self.unhandled_messages.push(envelope),
                    _ => {}
                }
            }
        }
    }
}

fn send_message(sender: &Endpoint, byte_count: usize) {
    sender.send(Envelope {
        peer: get_key(1),
        channel: Channel::ToVenue,
        payload: vec![0; byte_count].into(),
    });
}

#[tokio::test]
async fn limit_a_trusted_peer_to_its_share_of_the_queue() {
    for (message_count, byte_count, expected_count) in [(2_000, 0, 256), (40, 512 << 10, 8), (4, 5 << 20, 2)]
    {
        let mut server = Server::start(PeerQuota::TRUSTED).await;
        let peer = server.connect_peer(BUSY_PEER).await;
        (0..message_count).for_each(|_| send_message(&peer, byte_count));
        while server.unhandled_messages.len() < expected_count {
            server.serve_other_peer().await;
        }
        server.serve_other_peer().await;
        assert_eq!(server.unhandled_messages.len(), expected_count, "byte_count {byte_count}");
    }
}

#[tokio::test]
async fn keep_the_memory_quota_of_a_trusted_peer_that_reconnects() {
    let mut server = Server::start(PeerQuota { max_inbound_bytes: 1_500, ..PeerQuota::TRUSTED }).await;
    for _ in 0..4 {
        let peer = server.connect_peer(BUSY_PEER).await;
        send_message(&peer, 1_000);
        server.serve_other_peer().await;
        drop(peer);
        server.serve_other_peer().await;
    }
    assert_eq!(server.unhandled_messages.len(), 1);
}
