//! The sockets of one committee member, driven by a test instead of a node.

use std::{
    sync::mpsc,
    thread::{self, JoinHandle},
    time::Duration,
};

use commonware_codec::{Decode as _, DecodeExt as _, Encode as _};
use commonware_consensus::simplex::{scheme::ed25519::Scheme, types};
use commonware_cryptography::{ChaCha20Poly1305, blake3, certificate::Verifier as _, ed25519};
use commonware_p2p::{
    Address, AddressableManager as _, Receiver as _, Recipients, Sender as _, authenticated::lookup,
};
use commonware_runtime::{
    Quota, Runner as _, Supervisor as _,
    tokio::{Config, Context, Runner},
};
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{
    NZU32, NZUsize,
    ordered::{Map, Set},
};
use tokio::sync::oneshot;
use vireo_crypto::{PublicKey, SigningKey};
use vireo_protocol::{limits::SETTLEMENT_NODE_COUNT, wire::Envelope};
use vireo_settlement::PeerMessage;
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

use crate::{
    fixtures::create_node_key,
    network::{Network, SPARE_NODES},
};

pub type Proposal = types::Proposal<blake3::Digest>;
pub type Vote = types::Vote<Scheme, blake3::Digest>;
pub type Certificate = types::Certificate<Scheme, blake3::Digest>;

pub enum PeerEvent {
    Vote(Vote),
    Certificate(Certificate),
    Message(Box<PeerMessage>),
}

pub fn convert_key(key: &PublicKey) -> ed25519::PublicKey {
    ed25519::PublicKey::decode(key.0.to_vec()).unwrap()
}

/// Dropping it drops `stop_sender`, and waits for the thread.
pub struct ThreadGuard<S>(Option<(S, JoinHandle<()>)>);

impl<S> ThreadGuard<S> {
    pub fn spawn(stop_sender: S, run: impl FnOnce() + Send + 'static) -> Self {
        Self(Some((stop_sender, thread::spawn(run))))
    }
}

impl<S> Drop for ThreadGuard<S> {
    fn drop(&mut self) {
        let (stop_sender, handle) = self.0.take().unwrap();
        drop(stop_sender);
        assert!(handle.join().is_ok() || thread::panicking(), "the thread has panicked");
    }
}

/// It sends nothing by itself. Dropping it releases the member's ports.
pub struct PeerLink {
    pub signing_key: SigningKey,
    pub scheme: Scheme,
    /// By node index.
    keys: Vec<(PublicKey, ed25519::PublicKey)>,
    endpoint: Endpoint,
    vote_sender: lookup::Sender<ed25519::PublicKey, Context>,
    _thread: ThreadGuard<oneshot::Sender<()>>,
}

impl PeerLink {
    /// Takes the key and the ports of stopped node `index`. `events` gets each message with its sender's index.
    pub fn start(network: &Network, index: usize, events: mpsc::Sender<(usize, PeerEvent)>) -> Self {
        let configuration = &network.configuration;
        let keys = (0..SPARE_NODES.end).map(|index| create_node_key(index).get_public_key());
        let keys: Vec<_> = keys.map(|key| (key, convert_key(&key))).collect();
        let members = (keys.iter().enumerate())
            .filter(|(_, (key, _))| configuration.settlement_nodes.contains(key))
            .map(|(index, keys)| (keys, network.get_config(index)));
        let consensus_addresses = Map::from_iter_dedup(members.clone().map(|((_, key), config)| {
            (key.clone(), Address::Symmetric(config.consensus_listen_address.unwrap()))
        }));
        let signing_key = create_node_key(index);
        let endpoint_config = EndpointConfig {
            listen_address: Some(network.get_config(index).listen_address),
            addresses: members
                .clone()
                .map(|((key, _), config)| (*key, config.listen_address.to_string()))
                .collect(),
            ..EndpointConfig::new(signing_key.clone())
        };

        let epoch_bytes = configuration.get_current_epoch().number.to_le_bytes();
        let namespace = [b"vireo/simplex/", &configuration.get_network_id().0[..], &epoch_bytes].concat();
        let signer = ed25519::PrivateKey::decode(signing_key.expose_seed().to_vec()).unwrap();
        let participants = Set::from_iter_dedup(members.map(|((_, key), _)| key.clone()));
        let scheme = Scheme::signer(&namespace, participants, signer.clone()).unwrap();
        let codec_config = scheme.certificate_codec_config();
        let (max_age, quota) = (Duration::from_secs(3_600), Quota::per_second(NZU32!(256)));
        let handshake =
            Sake { signer, synchrony_bound: max_age, max_handshake_age: max_age, version: sake::Version::V1 };
        let network_config = lookup::Config {
            bypass_ip_check: true,
            dial_frequency: Duration::from_millis(20),
            ping_frequency: Duration::from_secs(1),
            peer_connection_cooldown: Duration::from_millis(250),
            allowed_handshake_rate_per_ip: quota,
            allowed_handshake_rate_per_subnet: quota,
            ..lookup::Config::local(
                Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
                &namespace,
                network.get_config(index).consensus_listen_address.unwrap(),
                NZUsize!(SETTLEMENT_NODE_COUNT),
                4096,
                NZUsize!(1024),
            )
        };

        let (stop_sender, mut stop_receiver) = oneshot::channel();
        let (sockets_sender, sockets_receiver) = mpsc::channel();
        let sender_keys = keys.clone();
        let forward_events = async move |context: Context| {
            let (mut network, mut oracle) = lookup::Network::new(context.child("network"), network_config);
            oracle.track(0, consensus_addresses);
            let [(vote_sender, mut votes), (_, mut certificates), (_, mut certificate_requests)] =
                [0, 1, 2].map(|channel| network.register(channel, quota));
            let _task = network.start();
            let (endpoint, mut messages) = Endpoint::start(endpoint_config).await.unwrap();
            sockets_sender.send((endpoint, vote_sender)).unwrap();
            let find_voter = |sender| sender_keys.iter().position(|(_, key)| *key == sender);
            loop {
                let (sender, event) = tokio::select! {
                    _ = &mut stop_receiver => return,
                    Ok((sender, bytes)) = votes.recv() => {
                        (find_voter(sender), PeerEvent::Vote(Vote::decode(bytes).unwrap()))
                    }
                    Ok((sender, bytes)) = certificates.recv() => {
                        let certificate = Certificate::decode_cfg(bytes, &codec_config).unwrap();
                        (find_voter(sender), PeerEvent::Certificate(certificate))
                    }
                    Ok(_) = certificate_requests.recv() => continue,
                    Some(event) = messages.recv() => {
                        let TransportEvent::Message(envelope) = event else { continue };
                        let Ok(message) = envelope.decode() else { continue };
                        let sender = sender_keys.iter().position(|(key, _)| *key == envelope.peer);
                        (sender, PeerEvent::Message(Box::new(message)))
                    }
                };
                // The send fails only if the link is about to stop.
                let _ = events.send((sender.unwrap(), event));
            }
        };
        let _thread = ThreadGuard::spawn(stop_sender, move || {
            let directory = tempfile::tempdir().unwrap();
            let config = Config::new().with_worker_threads(1).with_storage_directory(directory.path());
            Runner::new(config).start(forward_events);
        });
        let (endpoint, vote_sender) = sockets_receiver.recv().unwrap();
        Self { signing_key, scheme, keys, endpoint, vote_sender, _thread }
    }

    pub fn send_vote(&mut self, index: usize, vote: &Vote) {
        self.vote_sender.send(Recipients::One(self.keys[index].1.clone()), vote.encode(), true);
    }

    pub fn send_message(&self, index: usize, message: &PeerMessage) {
        self.endpoint.send(Envelope::new(self.keys[index].0, message));
    }
}
