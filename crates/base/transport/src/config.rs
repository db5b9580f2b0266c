//! The addresses and quotas of an endpoint.

use std::{
    collections::{BTreeMap, HashSet},
    net::SocketAddr,
    time::Duration,
};

use vireo_crypto::{PublicKey, Secret, SigningKey};
use vireo_protocol::limits::{MAX_MESSAGE_BYTES, MAX_SUBMISSION_BYTES};

/// Maps a peer's key to its `host:port`, or to a comma-separated list of them. A host name is resolved at each dial.
pub type AddressBook = BTreeMap<PublicKey, String>;

/// Returns each `host:port` of an entry of an [`AddressBook`].
pub fn split_addresses(addresses: &str) -> impl Iterator<Item = &str> {
    addresses.split(',').map(str::trim)
}

/// Returns the [`EndpointConfig::anonymous_key`] of a node. Without `node_secret`, nobody can link it to the node's key.
pub fn derive_anonymous_key(node_secret: &Secret) -> SigningKey {
    SigningKey::from_secret(&node_secret.derive_secret("vireo/anonymous-key", &()))
}

/// The resources that one peer may use.
#[derive(Clone, Copy, Debug)]
pub struct PeerQuota {
    /// A larger inbound payload closes the connection.
    pub max_payload_bytes: usize,
    /// Reading from the peer waits while its received payloads that are not yet dropped total this much.
    pub max_inbound_bytes: usize,
    /// Outbound messages are dropped while this much is queued.
    pub max_outbound_bytes: usize,
    /// Reading from the peer is throttled to this rate, after a burst of one second.
    pub max_bytes_per_second: Option<u64>,
}

impl PeerQuota {
    pub const TRUSTED: Self = Self {
        max_payload_bytes: MAX_MESSAGE_BYTES,
        max_inbound_bytes: 2 * MAX_MESSAGE_BYTES,
        max_outbound_bytes: 2 * MAX_MESSAGE_BYTES,
        max_bytes_per_second: Some(256 << 20),
    };

    /// For a key that has shown a settlement node that it acts for a funded account.
    pub const MEMBER: Self = Self {
        max_payload_bytes: MAX_SUBMISSION_BYTES + (1 << 10),
        max_inbound_bytes: 2 * MAX_SUBMISSION_BYTES,
        max_outbound_bytes: MAX_MESSAGE_BYTES,
        max_bytes_per_second: Some(16 << 20),
    };

    pub const UNTRUSTED: Self = Self {
        max_payload_bytes: 1 << 20,
        max_inbound_bytes: 1 << 20,
        max_outbound_bytes: 4 << 20,
        max_bytes_per_second: Some(4 << 20),
    };
}

#[derive(Clone, Debug)]
pub struct EndpointConfig {
    pub signing_key: SigningKey,
    /// The key under which the endpoint dials a second connection for `Channel::AnonymousLedgerRequest`.
    pub anonymous_key: Option<SigningKey>,
    pub listen_address: Option<SocketAddr>,
    /// The peers that this endpoint can dial. Each of them is trusted.
    pub addresses: AddressBook,
    /// Further peers that get `trusted_quota` and are exempt from the caps on untrusted peers.
    pub trusted_peers: HashSet<PublicKey>,
    pub trusted_quota: PeerQuota,
    pub untrusted_quota: PeerQuota,
    /// At this count, a new untrusted peer evicts the one that has been silent for longest.
    pub max_untrusted_peers: usize,
    /// The read rate that all untrusted peers share.
    pub max_untrusted_bytes_per_second: u64,
    /// An outbound message that has been queued for longer is dropped.
    pub max_queue_age: Duration,
    /// Covers the TCP and the TLS handshake.
    pub handshake_timeout: Duration,
    /// A message to a peer that has answered none for this long makes the endpoint dial the peer's other addresses.
    pub silence_timeout: Duration,
}

impl EndpointConfig {
    /// Returns the defaults: no listener and no known peer.
    pub fn new(signing_key: SigningKey) -> Self {
        Self {
            signing_key,
            anonymous_key: None,
            listen_address: None,
            addresses: AddressBook::new(),
            trusted_peers: HashSet::new(),
            trusted_quota: PeerQuota::TRUSTED,
            untrusted_quota: PeerQuota::UNTRUSTED,
            max_untrusted_peers: 512,
            max_untrusted_bytes_per_second: 32 << 20,
            max_queue_age: Duration::from_secs(3),
            handshake_timeout: Duration::from_secs(5),
            silence_timeout: Duration::from_secs(1),
        }
    }
}
