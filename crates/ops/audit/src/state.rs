//! An audit's directory: every consumed nullifier, and the checkpoint from which the next run resumes.
//!
//! Both are rows of one LSM tree, and one atomic ingestion adds both. Only the nullifiers since the last checkpoint are in
//! memory, so an audit's memory follows the unspent notes and not the length of the history.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use lsm_tree::Slice;
use rayon::prelude::*;
use vireo_ledger_rules::{Claim, MemoryStorage, SetUpdates, Storage};
use vireo_lsm::{Tree, TreeError, TreeSettings};
use vireo_protocol::{NetworkId, Nullifier, wire::encode};
use vireo_runtime::{DirectoryLock, FileError, lock_directory};

const TREE_DIRECTORY: &str = "audit-state";
const SETTINGS: TreeSettings = TreeSettings {
    cache_bytes: 32 << 20,
    filter_bits_per_key: 14.0,
    pins_filters: false,
    max_unmerged_run_count: 4,
};
const CHECKPOINT_ROW_BYTES: usize = 64 << 10;
const MIN_LOOKUPS_PER_TASK: usize = 128;

/// The first byte of a key.
#[derive(Clone, Copy)]
enum Table {
    /// The ids that records have consumed, which the audit tracks apart from the ledger's rules.
    RecordedNullifiers,
    /// Row 0 has the number of further rows, whose values form the checkpoint.
    Checkpoint,
    LedgerNullifiers,
}

impl Table {
    fn create_key(self, suffix: &impl borsh::BorshSerialize) -> Slice {
        encode(&(self as u8, suffix)).into()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StateError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Tree(#[from] TreeError),
    #[error("cannot access the audit's state")]
    Rows(#[from] lsm_tree::Error),
    #[error("{0} has the audit state of another release; audit from genesis with an empty directory")]
    UnknownFormat(PathBuf),
    #[error("the audit state is of network {actual}, but the genesis file is of network {expected}")]
    WrongNetwork { expected: NetworkId, actual: NetworkId },
}

/// The ledger's sets, of which only the older nullifiers are on disk.
pub(crate) struct AuditStorage {
    /// Its nullifiers are those since the last checkpoint.
    pub sets: MemoryStorage,
    tree: Tree,
    _directory_lock: DirectoryLock,
}

impl AuditStorage {
    /// Opens or creates the state in `directory`, with empty `sets`.
    pub fn open(directory: &Path) -> Result<Self, StateError> {
        let directory_lock = lock_directory(directory)?;
        let tree = Tree::open(&directory.join(TREE_DIRECTORY), &SETTINGS)?;
        Ok(Self { sets: MemoryStorage::default(), tree, _directory_lock: directory_lock })
    }

    /// Returns the bytes of the last [`Self::write_checkpoint`], or none.
    pub fn read_checkpoint(&self) -> Result<Vec<u8>, StateError> {
        let read_row = |index: u32| self.tree.get_value(&Table::Checkpoint.create_key(&index.to_be_bytes()));
        let row_count = read_row(0)?.and_then(|row| borsh::from_slice(&row).ok()).unwrap_or(0);
        let mut bytes = Vec::new();
        for index in 1..=row_count {
            bytes.extend(read_row(index)?.as_deref().unwrap_or_default());
        }
        Ok(bytes)
    }

    /// Returns the lowest height in `recorded_heights` whose nullifier an earlier checkpoint has, with that nullifier.
    pub fn find_duplicate(
        &self,
        recorded_heights: &BTreeMap<Nullifier, u64>,
    ) -> Result<Option<(u64, Nullifier)>, StateError> {
        let nullifiers = Vec::from_iter(recorded_heights.keys().copied());
        let results = self.contains_keys(Table::RecordedNullifiers, &nullifiers)?;
        let duplicates = recorded_heights.iter().zip(results).filter(|(_, is_stored)| *is_stored);
        Ok(duplicates.map(|((nullifier, height), _)| (*height, *nullifier)).min())
    }

    /// Moves the ledger's nullifiers to disk, together with `recorded_heights` and `checkpoint`.
    pub fn write_checkpoint(
        &mut self,
        recorded_heights: BTreeMap<Nullifier, u64>,
        checkpoint: &[u8],
    ) -> Result<(), StateError> {
        let create_row = |table: Table, nullifier| (table.create_key(&nullifier), Some(Slice::empty()));
        let chunks = checkpoint.chunks(CHECKPOINT_ROW_BYTES);
        let values = std::iter::once(encode(&(chunks.len() as u32)).into()).chain(chunks.map(Slice::from));
        let checkpoint_rows = (0u32..)
            .zip(values)
            .map(|(index, value)| (Table::Checkpoint.create_key(&index.to_be_bytes()), Some(value)));
        let ledger_nullifiers = std::mem::take(&mut self.sets.nullifiers).into_iter();
        self.tree.ingest_rows(
            (recorded_heights.into_keys().map(|nullifier| create_row(Table::RecordedNullifiers, nullifier)))
                .chain(checkpoint_rows)
                .chain(ledger_nullifiers.map(|nullifier| create_row(Table::LedgerNullifiers, nullifier))),
        )?;
        Ok(self.tree.merge_runs()?)
    }

    fn contains_keys(&self, table: Table, nullifiers: &[Nullifier]) -> lsm_tree::Result<Vec<bool>> {
        let tree = &self.tree;
        (nullifiers.par_iter().with_min_len(MIN_LOOKUPS_PER_TASK))
            .map(|nullifier| tree.contains_key(&table.create_key(nullifier)))
            .collect()
    }
}

impl Storage for AuditStorage {
    type Error = lsm_tree::Error;

    fn contains_notes(&self, ids: &[Nullifier]) -> lsm_tree::Result<Vec<bool>> {
        let Ok(results) = self.sets.contains_notes(ids);
        Ok(results)
    }

    fn contains_nullifiers(&self, nullifiers: &[Nullifier]) -> lsm_tree::Result<Vec<bool>> {
        let results = self.contains_keys(Table::LedgerNullifiers, nullifiers)?.into_iter().zip(nullifiers);
        Ok(results
            .map(|(is_stored, nullifier)| is_stored || self.sets.nullifiers.contains(nullifier))
            .collect())
    }

    fn get_claims(&self, nullifiers: &[Nullifier]) -> Vec<Option<Arc<Claim>>> {
        self.sets.get_claims(nullifiers)
    }

    fn list_claims(&self) -> Vec<Arc<Claim>> {
        self.sets.list_claims()
    }

    fn apply_updates(&mut self, updates: SetUpdates) {
        self.sets.apply_updates(updates);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_the_first_nullifier_that_an_earlier_run_has_recorded_and_read_the_last_checkpoint() {
        let (directory, [first, second, unused]) =
            (tempfile::tempdir().unwrap(), [1, 2, 3].map(|byte| Nullifier([byte; 32])));
        let mut storage = AuditStorage::open(directory.path()).unwrap();
        storage.write_checkpoint([(first, 1)].into(), &[1; 3 * CHECKPOINT_ROW_BYTES]).unwrap();
        storage.write_checkpoint([(second, 2)].into(), &[2; CHECKPOINT_ROW_BYTES + 1]).unwrap();
        drop(storage);

        let storage = AuditStorage::open(directory.path()).unwrap();

        assert_eq!(storage.read_checkpoint().unwrap(), [2; CHECKPOINT_ROW_BYTES + 1]);
        assert_eq!(storage.find_duplicate(&[(unused, 3)].into()).unwrap(), None);
        let recorded_heights = [(first, 5), (second, 4), (unused, 3)].into();
        assert_eq!(storage.find_duplicate(&recorded_heights).unwrap(), Some((4, second)));
    }
}
