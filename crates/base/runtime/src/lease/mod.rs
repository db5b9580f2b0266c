//! Keeps a second process from running on the key of a gateway or an issuer, in any directory and on any machine.
//!
//! Each settlement node grants a key's lease to one process at a time. It sees a token that is valid only at that
//! node, so it cannot take the lease elsewhere. A process holds the lease while a quorum grants it.
//! A process never gets it back from a later holder, whose answers it does not know.

mod client;
mod holder;
mod probe;
mod standby;
mod table;
mod venue_links;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
pub(crate) use client::Lease;
pub use holder::LeaseHolder;
pub(crate) use standby::wait_for_lease;
pub use table::LeaseTable;
use vireo_crypto::{Digest, PublicKey, Secret};
use vireo_protocol::wire::{Channel, Message};

/// A lease ends when its connection closes, or this long after its last renewal.
const LEASE_DURATION: Duration = Duration::from_secs(6);

fn derive_token(secret: &Secret, node: &PublicKey) -> Digest {
    secret.derive_digest("vireo/lease", node)
}

/// Acquires or renews a lease.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct LeaseRequest {
    token: Digest,
    /// See [`LeaseHolder::id`].
    holder_id: u64,
    /// Whether the connection has the node's key, so that a second process can replace it.
    is_shared_key: bool,
    /// Whether a quorum has granted the lease to this process at any time, so that it may have answered callers.
    has_held_lease: bool,
    /// On the holder's clock.
    sent_ms: u64,
    /// Whether it only asks if the lease is free.
    is_query: bool,
}

impl LeaseRequest {
    fn create_query(token: Digest) -> Self {
        Self { token, holder_id: 0, is_shared_key: false, has_held_lease: false, sent_ms: 0, is_query: true }
    }
}

impl Message for LeaseRequest {
    const CHANNEL: Channel = Channel::Lease;
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct LeaseResponse {
    is_granted: bool,
    /// That of the request, since a paused holder reads the response late.
    sent_ms: u64,
}

impl Message for LeaseResponse {
    const CHANNEL: Channel = Channel::Lease;
}
