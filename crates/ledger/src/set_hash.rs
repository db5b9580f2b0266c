//! The incremental multiset hash behind `Header::set_digest`.
//!
//! This is LtHash16 (Lewi, Kim, Maykov and Weis, 2019): each element expands to 1,024 lanes of 16 bits, and a
//! set hashes to the lane-wise sum. An update costs the same at any set size. Multiplicities count modulo
//! 2^16, so whoever checks a set against a digest must refuse duplicate elements.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, hash};
use vireo_protocol::Nullifier;

use crate::Claim;

const LANE_COUNT: usize = 1024;
const EXPANSION_KEY: &[u8; 32] = b"vireo/set-element/v1............";

#[derive(Clone, Copy, Debug, BorshSerialize)]
pub enum SetElement<'a> {
    UnspentNote(&'a Nullifier),
    ConsumedNullifier(&'a Nullifier),
    OpenClaim(&'a Claim),
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SetHash(Box<[u16; LANE_COUNT]>);

impl Default for SetHash {
    fn default() -> Self {
        Self(Box::new([0; LANE_COUNT]))
    }
}

impl std::fmt::Debug for SetHash {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SetHash({})", self.compute_digest())
    }
}

impl SetHash {
    pub fn insert(&mut self, element: SetElement<'_>) {
        self.combine(element, u16::wrapping_add);
    }

    pub fn remove(&mut self, element: SetElement<'_>) {
        self.combine(element, u16::wrapping_sub);
    }

    /// Returns the hash of the union of two disjoint sets.
    #[must_use]
    pub fn merge(mut self, other: Self) -> Self {
        for (lane, other_lane) in self.0.iter_mut().zip(*other.0) {
            *lane = lane.wrapping_add(other_lane);
        }
        self
    }

    pub fn compute_digest(&self) -> Digest {
        hash("vireo/set", self)
    }

    fn combine(&mut self, element: SetElement<'_>, operation: impl Fn(u16, u16) -> u16) {
        let mut hasher = blake3::Hasher::new_keyed(EXPANSION_KEY);
        element.serialize(&mut hasher).expect("writing to a hasher cannot fail");
        let mut expansion = [[0; 2]; LANE_COUNT];
        hasher.finalize_xof().fill(expansion.as_flattened_mut());
        for (lane, bytes) in self.0.iter_mut().zip(&expansion) {
            *lane = operation(*lane, u16::from_le_bytes(*bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{SetElement::*, *};

    #[test]
    fn depend_on_content_but_not_on_history() {
        let [first, second, third] = [1, 2, 3].map(|byte| Nullifier([byte; 32]));
        let (mut direct, mut indirect) = (SetHash::default(), SetHash::default());
        direct.insert(UnspentNote(&first));
        direct.insert(UnspentNote(&second));
        for id in [&third, &second, &first] {
            indirect.insert(UnspentNote(id));
        }
        assert_ne!(direct, indirect);
        indirect.remove(UnspentNote(&third));
        assert_eq!(direct, indirect);
        indirect.remove(UnspentNote(&first));
        indirect.insert(ConsumedNullifier(&first));
        assert_ne!(direct, indirect);
    }
}
