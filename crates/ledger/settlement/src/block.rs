//! The block that consensus orders. It names submissions by digest and holds none of their bytes.

use std::{io, num::NonZeroU64};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, hash};
use vireo_protocol::NetworkId;

use crate::mempool::Lane;

/// The sum of the lanes' shares of a block.
pub const MAX_SUBMISSIONS_PER_BLOCK: usize = Lane::ALL.len() * Lane::MAX_BLOCK_COUNT;

/// Precedes a nonzero `certified_height`, in the position of the view. Any other block has the encoding, and so the
/// digest, of release 0.1.
const CERTIFIED_HEIGHT_MARKER: u64 = u64::MAX;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    /// The consensus view in which the block was proposed.
    pub view: u64,
    /// The digest of the previous block, or [`compute_genesis_digest`] at height 1.
    pub parent: Digest,
    pub height: u64,
    /// The leader's Unix time. It is greater than the parent's.
    pub wall_time_ms: u64,
    /// The last height whose certificate the leader had synced. A voter waits until it knows of that certificate.
    pub certified_height: u64,
    /// In execution order.
    pub submissions: Vec<Digest>,
}

impl BorshSerialize for Block {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.certified_height > 0 {
            (CERTIFIED_HEIGHT_MARKER, self.certified_height).serialize(writer)?;
        }
        (self.view, self.parent, self.height, self.wall_time_ms, &self.submissions).serialize(writer)
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (certified_height, view) = match u64::deserialize_reader(reader)? {
            CERTIFIED_HEIGHT_MARKER => {
                (NonZeroU64::deserialize_reader(reader)?.get(), u64::deserialize_reader(reader)?)
            }
            view => (0, view),
        };
        let (parent, height, wall_time_ms, submissions) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { view, parent, height, wall_time_ms, certified_height, submissions })
    }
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

#[cfg(test)]
mod tests {
    use vireo_protocol::wire::encode;

    use super::*;

    #[test]
    fn keep_the_encoding_of_a_block_with_and_without_a_certified_height() {
        let (parent, submissions) = (Digest([2; 32]), vec![Digest([5; 32])]);
        let released = encode(&(1_u64, parent, 3_u64, 4_u64, &submissions));
        let prepend_height = |height: u64| [encode(&(u64::MAX, height)), released.clone()].concat();
        for (certified_height, bytes) in [(0, released.clone()), (2, prepend_height(2))] {
            let submissions = submissions.clone();
            let block = Block { view: 1, parent, height: 3, wall_time_ms: 4, certified_height, submissions };
            assert_eq!(encode(&block), bytes);
            assert_eq!(borsh::from_slice::<Block>(&bytes).unwrap(), block);
        }
        assert!(borsh::from_slice::<Block>(&prepend_height(0)).is_err());
    }
}
