//! The block that consensus orders. It names submissions by digest and holds none of their bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, hash};
use vireo_protocol::NetworkId;

use crate::mempool::Lane;

/// The sum of the lanes' shares of a block.
pub const MAX_SUBMISSIONS_PER_BLOCK: usize = Lane::ALL.len() * Lane::MAX_BLOCK_COUNT;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    /// The consensus view in which the block was proposed.
    pub view: u64,
    /// The digest of the previous block, or [`compute_genesis_digest`] at height 1.
    pub parent: Digest,
    pub height: u64,
    /// The leader's Unix time. It is greater than the parent's.
    pub wall_time_ms: u64,
    /// In execution order.
    pub submissions: Vec<Digest>,
}

impl Block {
    /// Returns the digest that consensus votes on, and that the header names as `block_digest`.
    pub fn compute_digest(&self, network_id: &NetworkId) -> Digest {
        hash("vireo/block", &(network_id, self))
    }
}

pub fn compute_genesis_digest(network_id: &NetworkId) -> Digest {
    hash("vireo/genesis-block", network_id)
}
