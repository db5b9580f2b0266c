//! The incremental multiset hash behind `Header::set_digest`.
//!
//! This is LtHash16 (Lewi, Kim, Maykov and Weis, 2019): each element expands to 1,024 lanes of 16 bits, and a
//! set hashes to the lane-wise sum. An update costs the same at any set size. Multiplicities count modulo
//! 2^16, so whoever checks a set against a digest must refuse duplicate elements.

use std::{panic::resume_unwind, sync::Arc, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, hash};
use vireo_protocol::Nullifier;

use crate::Claim;

const LANE_COUNT: usize = 1024;
const EXPANSION_KEY: &[u8; 32] = b"vireo/set-element/v1............";
/// A thread starts for each this many updates of one block, which take it about 3 ms.
const MIN_UPDATES_PER_THREAD: usize = 2048;
const MAX_THREAD_COUNT: usize = 4;

/// A change to the set. The order of a block's changes does not matter.
pub(crate) enum SetUpdate {
    InsertNote(Nullifier),
    RemoveNote(Nullifier),
    InsertNullifier(Nullifier),
    InsertClaim(Arc<Claim>),
    RemoveClaim(Arc<Claim>),
}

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

    pub fn insert(&mut self, element: SetElement<'_>) {
        self.combine(element, u16::wrapping_add);
    }

    pub fn remove(&mut self, element: SetElement<'_>) {
        self.combine(element, u16::wrapping_sub);
    }

    /// Applies `updates`, on other threads if there are many, and meanwhile runs `run_other_work` on this one.
    pub(crate) fn apply_updates<T>(
        &mut self,
        updates: &[SetUpdate],
        run_other_work: impl FnOnce() -> T,
    ) -> T {
        let thread_count = (updates.len() / MIN_UPDATES_PER_THREAD).min(MAX_THREAD_COUNT);
        if thread_count == 0 {
            *self = Self::sum_updates(updates).merge(self.clone());
            return run_other_work();
        }
        thread::scope(|scope| {
            let chunks = updates.chunks(updates.len().div_ceil(thread_count));
            let threads: Vec<_> = chunks.map(|chunk| scope.spawn(|| Self::sum_updates(chunk))).collect();
            let result = run_other_work();
            let sums =
                threads.into_iter().map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic)));
            *self = sums.fold(self.clone(), Self::merge);
            result
        })
    }

    fn sum_updates(updates: &[SetUpdate]) -> Self {
        let mut sum = Self::default();
        for update in updates {
            match update {
                SetUpdate::InsertNote(id) => sum.insert(SetElement::UnspentNote(id)),
                SetUpdate::RemoveNote(id) => sum.remove(SetElement::UnspentNote(id)),
                SetUpdate::InsertNullifier(nullifier) => sum.insert(SetElement::ConsumedNullifier(nullifier)),
                SetUpdate::InsertClaim(claim) => sum.insert(SetElement::OpenClaim(claim)),
                SetUpdate::RemoveClaim(claim) => sum.remove(SetElement::OpenClaim(claim)),
            }
        }
        sum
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
    fn apply_updates_on_any_number_of_threads_like_one_by_one() {
        for count in [3, MIN_UPDATES_PER_THREAD + 1, 5 * MIN_UPDATES_PER_THREAD + 3] {
            let ids: Vec<_> = (0..count as u64).map(|index| Nullifier(hash("test", &index).0)).collect();
            let (mut actual, mut expected) = (SetHash::default(), SetHash::default());
            actual.insert(UnspentNote(&ids[0]));
            ids[1..].iter().for_each(|id| expected.insert(UnspentNote(id)));
            let insertions = ids[1..].iter().copied().map(SetUpdate::InsertNote);
            let updates: Vec<_> = insertions.chain([SetUpdate::RemoveNote(ids[0])]).collect();
            assert_eq!(actual.apply_updates(&updates, || count), count);
            assert_eq!(actual, expected);
        }
    }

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
