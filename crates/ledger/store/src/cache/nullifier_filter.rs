//! One Bloom filter of all consumed nullifiers, which spares a new one the probes of each table run's own filter.
//!
//! It has a fixed size and is dropped once it is full. See `journal/ledger-cost.md`.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use vireo_protocol::Nullifier;

use crate::{
    error::{Result, decode},
    tables::{Table, Tables},
};

/// 16 MiB.
const WORD_COUNT: usize = 1 << 21;
const BITS_PER_NULLIFIER: u32 = 3;
/// At this count, about one in six new nullifiers is a false positive.
const MAX_NULLIFIER_COUNT: usize = 16 * WORD_COUNT;

pub(super) struct NullifierFilter {
    /// All bits of a nullifier are in one word.
    words: Vec<u64>,
    hasher: RandomState,
    nullifier_count: usize,
    /// The lowest nullifier that the table may have and the filter may lack.
    first_unloaded: Option<Nullifier>,
}

impl NullifierFilter {
    /// The caller must insert each nullifier that the table gains from now on.
    pub fn new() -> Self {
        let (words, first_unloaded) = (vec![0; WORD_COUNT], Some(Nullifier([0; 32])));
        Self { words, hasher: RandomState::default(), nullifier_count: 0, first_unloaded }
    }

    pub fn is_full(&self) -> bool {
        self.nullifier_count > MAX_NULLIFIER_COUNT
    }

    /// Returns the index of the word of `nullifier`, and its bits there.
    fn locate_bits(&self, nullifier: &Nullifier) -> (usize, u64) {
        let hash = self.hasher.hash_one(nullifier);
        let mask = (0..BITS_PER_NULLIFIER).fold(0, |mask, index| mask | 1 << (hash >> (6 * index) & 63));
        ((hash >> 32) as usize % WORD_COUNT, mask)
    }

    pub fn insert(&mut self, nullifier: &Nullifier) {
        let (index, mask) = self.locate_bits(nullifier);
        self.words[index] |= mask;
        self.nullifier_count += 1;
    }

    pub fn may_contain(&self, nullifier: &Nullifier) -> bool {
        let (index, mask) = self.locate_bits(nullifier);
        self.words[index] & mask == mask || self.first_unloaded.is_some_and(|first| *nullifier >= first)
    }

    /// Inserts up to `max_count` further nullifiers of the table, so that opening a store need not scan it.
    pub fn load_rows(&mut self, tables: &Tables, max_count: usize) -> Result<()> {
        let Some(first) = self.first_unloaded.filter(|_| max_count > 0) else { return Ok(()) };
        let create_key = |nullifier| Table::Nullifiers.create_key(&nullifier);
        for (index, row) in
            tables.scan_range(create_key(first)..=create_key(Nullifier([0xff; 32]))).enumerate()
        {
            let nullifier = decode("a nullifier", &row?.0[1..])?;
            if index == max_count {
                self.first_unloaded = Some(nullifier);
                return Ok(());
            }
            self.insert(&nullifier);
        }
        self.first_unloaded = None;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tables::WriteBatch;

    #[test]
    fn contain_each_stored_nullifier_at_every_stage_of_loading() {
        let create_nullifier = |index: u32| Nullifier(vireo_crypto::hash("test", &index).0);
        let mut stored =
            Vec::from_iter((0..98).map(create_nullifier).chain([[0; 32], [0xff; 32]].map(Nullifier)));
        stored.sort_unstable();
        let (directory, mut batch) = (tempfile::tempdir().unwrap(), WriteBatch::default());
        let tables = Tables::open(directory.path()).unwrap();
        batch.set_sorted_rows(Table::Nullifiers, stored.clone().into_iter().map(|id| (id, Some(()))));
        tables.write_batch(batch).unwrap();

        let mut filter = NullifierFilter::new();
        for max_count in [0, 1, 30, 68, 1] {
            filter.load_rows(&tables, max_count).unwrap();
            assert!(stored.iter().all(|nullifier| filter.may_contain(nullifier)));
        }
        assert!((100..200).filter(|&index| filter.may_contain(&create_nullifier(index))).count() < 5);
    }
}
