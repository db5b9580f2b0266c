//! The checkpointed state, in two LSM trees whose keys start with a [`Table`] byte.
//!
//! The *live* tree holds the rows that come and go, and stays small. The *permanent* tree holds those that are only
//! ever added. In one tree, every spent note and settled claim would be merged into a year's nullifiers.
//!
//! Neither has a journal or a memtable: a checkpoint is sorted in memory and ingested as one run in each, which is
//! atomic and durable. The permanent tree goes first, so a crash leaves it ahead at worst, and replaying the log
//! then adds the same rows again. `journal/state-storage.md` has the measurements behind the settings.

use std::{collections::BTreeMap, fs, io, ops::RangeInclusive, path::Path, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use lsm_tree::Slice;
use parking_lot::{Mutex, MutexGuard};
use vireo_lsm::{Tree, TreeFile, TreeSettings, verify_tree};
use vireo_protocol::{Nullifier, wire::encode};
use vireo_runtime::{create_private_directory, sync_directory};

use crate::{
    backfill::BACKFILL_DIRECTORY,
    error::{Result, StoreError, decode},
    store::TABLES_DIRECTORY,
};

const LIVE_DIRECTORY: &str = "live";
const PERMANENT_DIRECTORY: &str = "permanent";

/// The key of a table that has one row.
pub(crate) const ONLY_KEY: u8 = 0;

const LIVE_SETTINGS: TreeSettings = TreeSettings {
    cache_bytes: 32 << 20,
    filter_bits_per_key: 10.0,
    pins_filters: true,
    max_unmerged_run_count: 8,
};

/// Almost every lookup is of an absent key, and a false positive reads the disk.
const PERMANENT_SETTINGS: TreeSettings =
    TreeSettings { cache_bytes: 16 << 20, filter_bits_per_key: 14.0, ..LIVE_SETTINGS };

/// The numbers are part of the disk format. [`Table::Nullifiers`] and the later tables are in the permanent tree.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub(crate) enum Table {
    /// The format and the [`crate::checkpoint::CheckpointSummary`].
    Summary = 0,
    /// Nullifier to [`vireo_ledger_rules::Claim`].
    Claims = 1,
    /// Note ids, without values.
    Notes = 2,
    /// State key to the pair of key and value.
    State = 3,
    /// Nullifier to the first height of the checkpoint that added it. A row from a snapshot or from rules 1 has no value.
    Nullifiers = 4,
    /// Big-endian height to [`crate::history::BlockLocation`].
    Blocks = 5,
    /// Stream and big-endian end sequence to [`crate::history::StreamChunk`].
    Streams = 6,
    /// The [`crate::backfill::BackfillProgress`].
    Backfill = 7,
    /// The [`crate::checkpoint::Extent`] of the permanent tree.
    Extent = 8,
}

impl Table {
    pub fn create_key(self, key: &impl BorshSerialize) -> Vec<u8> {
        encode(&(self as u8, key))
    }

    /// Equals [`Self::create_key`], without an allocation.
    fn create_id_key(self, id: &Nullifier) -> [u8; 33] {
        let mut key = [self as u8; 33];
        key[1..].copy_from_slice(&id.0);
        key
    }

    /// Returns a range that contains exactly the keys of the tables from `self` to `last`, which share a tree.
    pub fn create_range_to(self, last: Self) -> RangeInclusive<Vec<u8>> {
        vec![self as u8]..=vec![last as u8 + 1]
    }
}

fn is_permanent(key: &[u8]) -> bool {
    key[0] >= Table::Nullifiers as u8
}

type Row = (Slice, Option<Slice>);

type SortedRows = Box<dyn Iterator<Item = Row> + Send>;

/// Rows to write together. Each key may occur once, and each table takes its rows through one of the two methods.
#[derive(Default)]
pub(crate) struct WriteBatch {
    /// Both maps have the number of a table as their key.
    unsorted_rows: BTreeMap<u8, Vec<Row>>,
    sorted_rows: BTreeMap<u8, SortedRows>,
}

impl WriteBatch {
    pub fn insert(&mut self, table: Table, key: &impl BorshSerialize, value: &impl BorshSerialize) {
        let row = (table.create_key(key).into(), Some(encode(value).into()));
        self.unsorted_rows.entry(table as u8).or_default().push(row);
    }

    /// Writes the row of each id, or deletes it if its value is `None`. The ids must ascend strictly.
    ///
    /// Each row is encoded only as it is written.
    pub fn set_sorted_rows<V: BorshSerialize>(
        &mut self,
        table: Table,
        rows: impl Iterator<Item = (Nullifier, Option<V>)> + Send + 'static,
    ) {
        let mut encoding = Vec::new();
        let rows = rows.map(move |(id, value)| {
            let encode_value = |value: V| {
                encoding.clear();
                value.serialize(&mut encoding).expect("encoding into memory cannot fail");
                Slice::new(&encoding)
            };
            (table.create_id_key(&id).into(), value.map(encode_value))
        });
        self.sorted_rows.insert(table as u8, Box::new(rows));
    }

    /// Returns the sorted rows of the live tree, and those of the permanent tree.
    fn into_tree_rows(mut self) -> [impl Iterator<Item = Row>; 2] {
        for (table, mut rows) in self.unsorted_rows {
            rows.sort_unstable_by(|left, right| left.0.cmp(&right.0));
            let previous = self.sorted_rows.insert(table, Box::new(rows.into_iter()));
            assert!(previous.is_none(), "table {table} has both sorted and unsorted rows");
        }
        let permanent_rows = self.sorted_rows.split_off(&(Table::Nullifiers as u8));
        [self.sorted_rows, permanent_rows].map(|rows| rows.into_values().flatten())
    }
}

/// Fails if the store in `store_directory` began with a snapshot, and a tree has no [`TreeFile::Current`]. The log
/// of such a store cannot rebuild its tables.
pub(crate) fn check_snapshot_tables(store_directory: &Path) -> Result<()> {
    let exists =
        |path: &Path| fs::exists(path).map_err(|source| StoreError::Io { path: path.to_owned(), source });
    if !exists(&store_directory.join(BACKFILL_DIRECTORY))? {
        return Ok(());
    }
    for name in [LIVE_DIRECTORY, PERMANENT_DIRECTORY] {
        let path = TreeFile::Current.get_path(&store_directory.join(TABLES_DIRECTORY).join(name));
        if !exists(&path)? {
            let cause = "and a log that starts after a snapshot cannot rebuild the tables";
            return Err(StoreError::Corrupt(format!("{} is missing, {cause}", path.display())));
        }
    }
    Ok(())
}

/// Empties both trees if either has no [`TreeFile::Current`], so that the log rebuilds them. lsm-tree would treat
/// that tree as new, and then fail to create a table whose file still exists.
fn discard_unlisted_tables(directory: &Path) -> io::Result<()> {
    let trees = [LIVE_DIRECTORY, PERMANENT_DIRECTORY].map(|name| directory.join(name));
    if fs::exists(TreeFile::Current.get_path(&trees[0]))?
        && fs::exists(TreeFile::Current.get_path(&trees[1]))?
    {
        return Ok(());
    }
    let ignore_absence = |result: io::Result<()>| match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    };
    for tree in trees {
        ignore_absence(fs::remove_file(TreeFile::Current.get_path(&tree)))?;
        ignore_absence(fs::remove_dir_all(tree.join(vireo_lsm::TABLES_DIRECTORY)))?;
        ignore_absence(sync_directory(&tree))?;
    }
    Ok(())
}

/// Checks that the store in `store_directory` has the tables that it needs, each with its checksum. It writes no file.
pub fn verify_tables(store_directory: &Path) -> Result<()> {
    check_snapshot_tables(store_directory)?;
    let directory = store_directory.join(TABLES_DIRECTORY);
    // The store rebuilds an absent tree from its log.
    Ok([LIVE_DIRECTORY, PERMANENT_DIRECTORY]
        .iter()
        .try_for_each(|name| verify_tree(&directory.join(name)))?)
}

#[derive(Clone)]
pub(crate) struct Tables {
    live: Tree,
    permanent: Tree,
    /// Checkpoints and the backfill take turns.
    write_lock: Arc<Mutex<()>>,
    /// Held while the two trees may differ by a batch.
    ingestion_lock: Arc<Mutex<()>>,
}

impl Tables {
    pub fn open(directory: &Path) -> Result<Self> {
        create_private_directory(directory)
            .and_then(|()| discard_unlisted_tables(directory))
            .map_err(|source| StoreError::Io { path: directory.to_owned(), source })?;
        let tables = Self {
            live: Tree::open(&directory.join(LIVE_DIRECTORY), &LIVE_SETTINGS)?,
            permanent: Tree::open(&directory.join(PERMANENT_DIRECTORY), &PERMANENT_SETTINGS)?,
            write_lock: Arc::default(),
            ingestion_lock: Arc::default(),
        };
        sync_directory(directory).map_err(|source| StoreError::Io { path: directory.to_owned(), source })?;
        Ok(tables)
    }

    fn get_tree(&self, key: &[u8]) -> &Tree {
        if is_permanent(key) { &self.permanent } else { &self.live }
    }

    pub fn contains_id(&self, table: Table, id: &Nullifier) -> lsm_tree::Result<bool> {
        let key = table.create_id_key(id);
        self.get_tree(&key).contains_key(&key)
    }

    pub fn get_by_id(&self, table: Table, id: &Nullifier) -> lsm_tree::Result<Option<Slice>> {
        let key = table.create_id_key(id);
        self.get_tree(&key).get_value(&key)
    }

    pub fn get_row<T: BorshDeserialize>(&self, table: Table, key: &impl BorshSerialize) -> Result<Option<T>> {
        let key = table.create_key(key);
        let value = self.get_tree(&key).get_value(&key)?;
        value.map(|bytes| decode("a table row", &bytes)).transpose()
    }

    /// Returns the keys and values within `range` in the tree of its start, as that tree is now.
    pub fn scan_range(
        &self,
        range: RangeInclusive<Vec<u8>>,
    ) -> impl Iterator<Item = Result<(Slice, Slice)>> + Send + use<> {
        self.get_tree(range.start()).scan_range(range).map(|row| Ok(row?))
    }

    pub fn list_values<T: BorshDeserialize>(&self, table: Table) -> Result<Vec<T>> {
        self.scan_range(table.create_range_to(table)).map(|row| decode("a table row", &row?.1)).collect()
    }

    pub fn count_stored_rows(&self) -> u64 {
        self.live.count_stored_rows() + self.permanent.count_stored_rows()
    }

    /// Until the guard is dropped, reads see either all of a batch or none of it.
    pub fn pause_writes(&self) -> MutexGuard<'_, ()> {
        self.ingestion_lock.lock()
    }

    /// Writes `batch` durably, and then merges runs.
    pub fn write_batch(&self, batch: WriteBatch) -> Result<()> {
        let [live_rows, permanent_rows] = batch.into_tree_rows();
        let (_write_guard, ingestion_guard) = (self.write_lock.lock(), self.pause_writes());
        self.permanent.ingest_rows(permanent_rows)?;
        self.live.ingest_rows(live_rows)?;
        drop(ingestion_guard);
        self.live.merge_runs()?;
        Ok(self.permanent.merge_runs()?)
    }
}
