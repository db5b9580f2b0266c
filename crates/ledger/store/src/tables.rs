//! The checkpointed state, in two LSM trees whose keys start with a [`Table`] byte.
//!
//! The *live* tree holds the rows that come and go, and stays small. The *permanent* tree holds those that are only
//! ever added. In one tree, every spent note and settled claim would be merged into a year's nullifiers.
//!
//! Neither has a journal or a memtable: a checkpoint is sorted in memory and ingested as one run in each, which is
//! atomic and durable. The permanent tree goes first, so a crash leaves it ahead at worst, and replaying the log
//! then adds the same rows again. `journal/state-storage.md` has the measurements behind the settings.

use std::{
    collections::BTreeMap,
    fs, io,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, Config, DescriptorTable, Guard, SeqNo,
    SequenceNumberCounter, Slice,
    checksum::ChecksummedWriter,
    compaction::Leveled,
    config::{
        BlockSizePolicy, BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry,
        PartitioningPolicy, PinningPolicy,
    },
};
use parking_lot::{Mutex, MutexGuard};
use vireo_protocol::{Nullifier, wire::encode};
use vireo_runtime::{create_private_directory, sync_directory};

use crate::{
    backfill::BACKFILL_DIRECTORY,
    error::{Result, StoreError, decode},
    store::TABLES_DIRECTORY,
};

const DATA_BLOCK_BYTES: u32 = 4 << 10;
const FILE_BYTES: u64 = 16 << 20;
/// The number of checkpoints that accumulate before they are merged into the first level.
const MAX_UNMERGED_RUNS: u8 = 8;
/// Enough for 64 GiB of tables.
const MAX_OPEN_FILES: usize = 4096;
/// The file in which lsm-tree names the list of a tree's tables.
const CURRENT_VERSION_FILE: &str = "current";

/// The key of a table that has one row.
pub(crate) const ONLY_KEY: u8 = 0;

struct TreeSettings {
    directory_name: &'static str,
    cache_bytes: u64,
    filter_bits_per_key: f32,
}

const LIVE_SETTINGS: TreeSettings =
    TreeSettings { directory_name: "live", cache_bytes: 32 << 20, filter_bits_per_key: 10.0 };

/// Almost every lookup is of an absent key, and a false positive reads the disk.
const PERMANENT_SETTINGS: TreeSettings =
    TreeSettings { directory_name: "permanent", cache_bytes: 16 << 20, filter_bits_per_key: 14.0 };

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

/// Fails if the store in `store_directory` began with a snapshot, and a tree has no [`CURRENT_VERSION_FILE`]. The log
/// of such a store cannot rebuild its tables.
pub(crate) fn check_snapshot_tables(store_directory: &Path) -> Result<()> {
    let exists =
        |path: &Path| fs::exists(path).map_err(|source| StoreError::Io { path: path.to_owned(), source });
    if !exists(&store_directory.join(BACKFILL_DIRECTORY))? {
        return Ok(());
    }
    for TreeSettings { directory_name, .. } in [LIVE_SETTINGS, PERMANENT_SETTINGS] {
        let path = store_directory.join(TABLES_DIRECTORY).join(directory_name).join(CURRENT_VERSION_FILE);
        if !exists(&path)? {
            let cause = "and a log that starts after a snapshot cannot rebuild the tables";
            return Err(StoreError::Corrupt(format!("{} is missing, {cause}", path.display())));
        }
    }
    Ok(())
}

/// Empties both trees if either has no [`CURRENT_VERSION_FILE`], so that the log rebuilds them. lsm-tree would treat
/// that tree as new, and then fail to create a table whose file still exists.
fn discard_unlisted_tables(directory: &Path) -> io::Result<()> {
    let trees = [LIVE_SETTINGS, PERMANENT_SETTINGS].map(|settings| directory.join(settings.directory_name));
    if fs::exists(trees[0].join(CURRENT_VERSION_FILE))? && fs::exists(trees[1].join(CURRENT_VERSION_FILE))? {
        return Ok(());
    }
    let ignore_absence = |result: io::Result<()>| match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    };
    for tree in trees {
        ignore_absence(fs::remove_file(tree.join(CURRENT_VERSION_FILE)))?;
        ignore_absence(fs::remove_dir_all(tree.join("tables")))?;
        ignore_absence(sync_directory(&tree))?;
    }
    Ok(())
}

/// Checks the file that lists a tree's tables against the checksum that lsm-tree records but does not verify. It would
/// delete each table that a damaged list omits. Returns that file's path, if the tree has one.
fn verify_version_file(directory: &Path) -> Result<Option<PathBuf>> {
    let path = directory.join(CURRENT_VERSION_FILE);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(|source| StoreError::Io { path: path.clone(), source })?,
    };
    let (version, checksum, _checksum_type): (u64, u128, u8) = decode(&path.to_string_lossy(), &bytes)?;
    let path = directory.join(format!("v{version}"));
    verify_checksum(path.clone(), checksum).map(|()| Some(path))
}

fn verify_checksum(path: PathBuf, checksum: u128) -> Result<()> {
    let mut hasher = ChecksummedWriter::new(io::sink());
    match fs::File::open(&path).and_then(|mut file| io::copy(&mut file, &mut hasher)) {
        Ok(_) if hasher.checksum().into_u128() == checksum => Ok(()),
        Ok(_) => Err(StoreError::Corrupt(format!("{} does not match its checksum", path.display()))),
        Err(source) => Err(StoreError::Io { path, source }),
    }
}

/// Returns the id and the checksum of each table in lsm-tree's version file `path`.
///
/// lsm-tree shows them only by opening the tree, which deletes its unlisted files.
fn list_table_checksums(path: &Path) -> io::Result<Vec<(u64, u128)>> {
    let archive = sfa::Reader::new(path).map_err(io::Error::other)?;
    let mut reader = archive.toc().section(b"tables").ok_or(io::ErrorKind::InvalidData)?.buf_reader(path)?;
    let mut checksums = Vec::new();
    for _level in 0..u8::deserialize_reader(&mut reader)? {
        for _run in 0..u8::deserialize_reader(&mut reader)? {
            let tables = Vec::<(u64, u8, u128, SeqNo)>::deserialize_reader(&mut reader)?;
            checksums.extend(tables.into_iter().map(|(id, _checksum_type, checksum, _)| (id, checksum)));
        }
    }
    Ok(checksums)
}

/// Checks that the store in `store_directory` has the tables that it needs, each with its checksum. It writes no file.
pub fn verify_tables(store_directory: &Path) -> Result<()> {
    check_snapshot_tables(store_directory)?;
    let directory = store_directory.join(TABLES_DIRECTORY);
    for tree in [LIVE_SETTINGS, PERMANENT_SETTINGS].map(|settings| directory.join(settings.directory_name)) {
        // The store rebuilds a tree without one from its log.
        let Some(path) = verify_version_file(&tree)? else { continue };
        for (id, checksum) in list_table_checksums(&path).map_err(|source| StoreError::Io { path, source })? {
            verify_checksum(tree.join("tables").join(id.to_string()), checksum)?;
        }
    }
    Ok(())
}

#[derive(Clone)]
struct Tree {
    tree: AnyTree,
    sequence_counter: SequenceNumberCounter,
    strategy: Arc<Leveled>,
}

impl Tree {
    fn open(directory: &Path, settings: &TreeSettings) -> Result<Self> {
        let sequence_counter = SequenceNumberCounter::default();
        let filter =
            FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(settings.filter_bits_per_key));
        let directory = directory.join(settings.directory_name);
        verify_version_file(&directory)?;
        // Ingested files use the settings of level 1 and are never pinned, so their filters are partitioned to
        // fit the cache. Deeper filters stay in memory, so that a new nullifier rarely reads the disk.
        let tree = Config::new(directory, sequence_counter.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(settings.cache_bytes)))
            .use_descriptor_table(Some(Arc::new(DescriptorTable::new(MAX_OPEN_FILES))))
            .data_block_size_policy(BlockSizePolicy::all(DATA_BLOCK_BYTES))
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::None))
            .filter_policy(FilterPolicy::all(filter))
            .filter_block_partitioning_policy(PartitioningPolicy::new([true, true, false]))
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PartitioningPolicy::all(true))
            .open()?;
        sequence_counter.set(tree.get_highest_seqno().map_or(0, |highest| highest + 1));
        let strategy =
            Leveled::default().with_l0_threshold(MAX_UNMERGED_RUNS).with_table_target_size(FILE_BYTES);
        Ok(Self { tree, sequence_counter, strategy: Arc::new(strategy) })
    }

    /// Writes `rows`, which are sorted, atomically and durably.
    fn ingest_rows(&self, rows: impl Iterator<Item = Row>) -> Result<()> {
        let mut rows = rows.peekable();
        if rows.peek().is_none() {
            return Ok(());
        }
        let mut ingestion = self.tree.ingestion()?;
        for (key, value) in rows {
            match value {
                Some(value) => ingestion.write(key, value)?,
                None => ingestion.write_tombstone(key)?,
            }
        }
        Ok(ingestion.finish()?)
    }

    /// Merges runs until every level is within its size.
    fn merge_runs(&self) -> Result<()> {
        loop {
            // A compaction that changes the tree takes a sequence number. Every read is of the latest version
            // and keeps its files open, so the watermark lets older values and files go at once.
            let sequence = self.sequence_counter.get();
            self.tree.compact(self.strategy.clone(), SeqNo::MAX)?;
            if self.sequence_counter.get() == sequence {
                return Ok(());
            }
        }
    }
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
            live: Tree::open(directory, &LIVE_SETTINGS)?,
            permanent: Tree::open(directory, &PERMANENT_SETTINGS)?,
            write_lock: Arc::default(),
            ingestion_lock: Arc::default(),
        };
        sync_directory(directory).map_err(|source| StoreError::Io { path: directory.to_owned(), source })?;
        Ok(tables)
    }

    fn get_tree(&self, key: &[u8]) -> &AnyTree {
        if is_permanent(key) { &self.permanent.tree } else { &self.live.tree }
    }

    pub fn contains_id(&self, table: Table, id: &Nullifier) -> lsm_tree::Result<bool> {
        let key = table.create_id_key(id);
        self.get_tree(&key).contains_key(key, SeqNo::MAX)
    }

    pub fn get_by_id(&self, table: Table, id: &Nullifier) -> lsm_tree::Result<Option<Slice>> {
        let key = table.create_id_key(id);
        self.get_tree(&key).get(key, SeqNo::MAX)
    }

    pub fn get_row<T: BorshDeserialize>(&self, table: Table, key: &impl BorshSerialize) -> Result<Option<T>> {
        let key = table.create_key(key);
        let value = self.get_tree(&key).get(&key, SeqNo::MAX)?;
        value.map(|bytes| decode("a table row", &bytes)).transpose()
    }

    /// Returns the keys and values within `range` in the tree of its start, as that tree is now.
    pub fn scan_range(
        &self,
        range: RangeInclusive<Vec<u8>>,
    ) -> impl Iterator<Item = Result<(Slice, Slice)>> + Send + use<> {
        self.get_tree(range.start()).range(range, SeqNo::MAX, None).map(|guard| Ok(guard.into_inner()?))
    }

    pub fn list_values<T: BorshDeserialize>(&self, table: Table) -> Result<Vec<T>> {
        self.scan_range(table.create_range_to(table)).map(|row| decode("a table row", &row?.1)).collect()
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
        self.permanent.merge_runs()
    }
}
