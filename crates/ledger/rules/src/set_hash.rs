//! The incremental multiset hash behind `Header::set_digest`.
//!
//! This is LtHash16 (Lewi, Kim, Maykov and Weis, 2019): each element expands to 1,024 lanes of 16 bits, and a
//! set hashes to the lane-wise sum. An update costs the same at any set size. Multiplicities count modulo
//! 2^16, so whoever checks a set against a digest must refuse duplicate elements.

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use vireo_crypto::{Digest, EXPANSION_WORD_COUNT as LANE_COUNT, hash, sum_expansions};
use vireo_protocol::Nullifier;

use crate::{Claim, SetUpdates, get_execution_pool};

const EXPANSION_KEY: &[u8; 32] = b"vireo/set-element/v1............";
/// Elements are hashed in groups of this many, which fit in the CPU's cache.
const ELEMENTS_PER_GROUP: usize = 256;
/// Another thread takes the elements of a block in jobs of this many, each of about 0.5 ms.
const ELEMENTS_PER_JOB: usize = 1024;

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
    /// Returns the first value of the state's salt. Headers show only another hash of the lanes, so no member knows it.
    pub fn derive_first_salt(&self) -> vireo_protocol::StateValue {
        vireo_protocol::StateValue::Salt(vireo_crypto::hash("vireo/first-salt", self))
    }

    pub fn from_elements(elements: &[SetElement<'_>]) -> Self {
        let hash_group = |group| Self(Box::new(sum_expansions(EXPANSION_KEY, group)));
        elements.chunks(ELEMENTS_PER_GROUP).map(hash_group).fold(Self::default(), Self::merge)
    }

    pub fn insert_all<'a>(&mut self, elements: impl IntoIterator<Item = SetElement<'a>>) {
        self.combine(&Self::from_elements(&Vec::from_iter(elements)), u16::wrapping_add);
    }

    /// Applies `updates`, on other threads if there are many, and meanwhile runs `run_other_work` on this one.
    pub(crate) fn apply_updates<T>(&mut self, updates: &SetUpdates, run_other_work: impl FnOnce() -> T) -> T {
        let list_claims = |is_insertion| {
            let claims = updates.claims.iter().filter(move |update| update.is_insertion == is_insertion);
            claims.map(|update| SetElement::OpenClaim(&update.claim))
        };
        let inserted: Vec<_> = (updates.created_notes.iter().map(SetElement::UnspentNote))
            .chain(updates.consumed_nullifiers.iter().map(SetElement::ConsumedNullifier))
            .chain(list_claims(true))
            .collect();
        let removed: Vec<_> =
            updates.spent_notes.iter().map(SetElement::UnspentNote).chain(list_claims(false)).collect();
        let mut update_hash = |hash_elements: fn(&[SetElement<'_>]) -> Self| {
            self.combine(&hash_elements(&inserted), u16::wrapping_add);
            self.combine(&hash_elements(&removed), u16::wrapping_sub);
        };
        if inserted.len() + removed.len() < 2 * ELEMENTS_PER_JOB {
            update_hash(Self::from_elements);
            return run_other_work();
        }
        get_execution_pool().in_place_scope(|scope| {
            scope.spawn(|_| {
                update_hash(|elements| {
                    elements
                        .par_chunks(ELEMENTS_PER_JOB)
                        .map(Self::from_elements)
                        .reduce(Self::default, Self::merge)
                })
            });
            run_other_work()
        })
    }

    /// Returns the hash of the union of two disjoint sets.
    #[must_use]
    pub fn merge(mut self, other: Self) -> Self {
        self.combine(&other, u16::wrapping_add);
        self
    }

    pub fn compute_digest(&self) -> Digest {
        hash("vireo/set", self)
    }

    fn combine(&mut self, other: &Self, operation: impl Fn(u16, u16) -> u16) {
        for (lane, &other_lane) in self.0.iter_mut().zip(other.0.iter()) {
            *lane = operation(*lane, other_lane);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{SetElement::*, *};

    /// Expands `element` with the BLAKE3 library.
    fn hash_element(element: SetElement<'_>) -> SetHash {
        let mut expansion = [[0; 2]; LANE_COUNT];
        let mut hasher = blake3::Hasher::new_keyed(EXPANSION_KEY);
        hasher.update(&borsh::to_vec(&element).unwrap()).finalize_xof().fill(expansion.as_flattened_mut());
        SetHash(Box::new(expansion.map(u16::from_le_bytes)))
    }

    #[test]
    fn apply_updates_on_any_number_of_threads_like_one_by_one() {
        for count in [3, ELEMENTS_PER_GROUP + 1, 2 * ELEMENTS_PER_JOB + 3] {
            let ids: Vec<_> = (0..count as u64).map(|index| Nullifier(hash("test", &index).0)).collect();
            let mut actual = hash_element(UnspentNote(&ids[0]));
            let expected = ids[1..].iter().map(UnspentNote).map(hash_element).reduce(SetHash::merge);
            let updates = SetUpdates {
                created_notes: ids[1..].to_vec(),
                spent_notes: vec![ids[0]],
                ..Default::default()
            };
            assert_eq!(actual.apply_updates(&updates, || count), count);
            assert_eq!(Some(actual), expected);
        }
    }

    #[test]
    fn depend_on_content_but_not_on_history() {
        let [first, second, third] = [1, 2, 3].map(|byte| Nullifier([byte; 32]));
        let direct = SetHash::from_elements(&[&first, &second].map(UnspentNote));
        let mut indirect = SetHash::from_elements(&[&third, &second, &first].map(UnspentNote));
        assert_ne!(direct, indirect);
        indirect.apply_updates(&SetUpdates { spent_notes: vec![third], ..Default::default() }, || ());
        assert_eq!(direct, indirect);
        let updates =
            SetUpdates { spent_notes: vec![first], consumed_nullifiers: vec![first], ..Default::default() };
        indirect.apply_updates(&updates, || ());
        assert_ne!(direct, indirect);
    }
}
