//! Keeps a second process from running on the key of a gateway or an issuer, in any directory and on any machine.
//!
//! Each settlement node grants a key's lease to one connection at a time. It sees a random transport key and a token
//! that is valid only at that node, so it can neither name the holder nor take the lease elsewhere.

mod client;
mod table;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
pub(crate) use client::Lease;
pub use table::LeaseTable;
use vireo_crypto::Digest;
use vireo_protocol::wire::{Channel, Message};

/// A lease ends when its connection closes, or this long after its last renewal.
const LEASE_DURATION: Duration = Duration::from_secs(6);

/// Acquires or renews a lease.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct LeaseRequest {
    token: Digest,
}

impl Message for LeaseRequest {
    const CHANNEL: Channel = Channel::Lease;
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct LeaseResponse {
    is_granted: bool,
}

impl Message for LeaseResponse {
    const CHANNEL: Channel = Channel::Lease;
}
