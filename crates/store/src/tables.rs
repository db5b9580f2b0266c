//! The checkpointed state, in one LSM tree whose keys start with a [`Table`] byte.
//!
//! The tree has no journal and no memtable: a checkpoint is sorted in memory and ingested as one run, which is
//! atomic and durable. `journal/state-storage.md` has the measurements behind the settings.

use std::{ops::RangeBounds, path::Path, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, Config, Guard, SeqNo, SequenceNumberCounter, Slice,
    compaction::Leveled,
    config::{
        BlockSizePolicy, BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry,
        PartitioningPolicy, PinningPolicy,
    },
};
use parking_lot::Mutex;
use vireo_protocol::{Nullifier, wire::encode};

use crate::error::{Result, decode};

const BLOCK_CACHE_BYTES: u64 = 48 << 20;
const DATA_BLOCK_BYTES: u32 = 4 << 10;
const FILE_BYTES: u64 = 16 << 20;
/// The number of checkpoints that accumulate before they are merged into the first level.
const MAX_UNMERGED_RUNS: u8 = 8;
const FILTER_BITS_PER_KEY: f32 = 10.0;

/// The numbers are part of the disk format. A snapshot holds the tables before [`Table::Blocks`].
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub(crate) enum Table {
    /// The format and the [`crate::checkpoint::CheckpointSummary`].
    Summary = 0,
    /// Nullifier to [`vireo_ledger::Claim`].
    Claims = 1,
    /// Note ids, without values.
    Notes = 2,
    /// Nullifiers, without values.
    Nullifiers = 3,
    /// State key to the pair of key and value.
    State = 4,
    /// Big-endian height to [`crate::history::BlockLocation`].
    Blocks = 5,
    /// Stream and big-endian end sequence to [`crate::history::StreamChunk`].
    Streams = 6,
    /// The [`crate::backfill::BackfillProgress`].
    Backfill = 7,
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
}

/// Rows to write atomically. Each key may occur once.
#[derive(Default)]
pub(crate) struct WriteBatch(Vec<(Slice, Option<Slice>)>);

impl WriteBatch {
    pub fn insert(&mut self, table: Table, key: &impl BorshSerialize, value: &impl BorshSerialize) {
        self.0.push((table.create_key(key).into(), Some(encode(value).into())));
    }

    /// Writes the row of `id`, or deletes it if `value` is `None`.
    pub fn set_by_id(&mut self, table: Table, id: &Nullifier, value: Option<&impl BorshSerialize>) {
        let encode_value =
            |value| if size_of_val(value) == 0 { Slice::empty() } else { encode(value).into() };
        self.0.push((table.create_id_key(id).into(), value.map(encode_value)));
    }
}

#[derive(Clone)]
pub(crate) struct Tables {
    tree: AnyTree,
    sequence_counter: SequenceNumberCounter,
    /// Checkpoints and the backfill take turns.
    write_lock: Arc<Mutex<()>>,
}

impl Tables {
    pub fn open(directory: &Path) -> Result<Self> {
        let sequence_counter = SequenceNumberCounter::default();
        let filter = FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(FILTER_BITS_PER_KEY));
        // Ingested files use the settings of level 1 and are never pinned, so their filters are partitioned to
        // fit the cache. Deeper filters stay in memory, so that a new nullifier rarely reads the disk.
        let tree = Config::new(directory, sequence_counter.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(BLOCK_CACHE_BYTES)))
            .data_block_size_policy(BlockSizePolicy::all(DATA_BLOCK_BYTES))
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::None))
            .filter_policy(FilterPolicy::all(filter))
            .filter_block_partitioning_policy(PartitioningPolicy::new([true, true, false]))
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PartitioningPolicy::all(true))
            .open()?;
        sequence_counter.set(tree.get_highest_seqno().map_or(0, |highest| highest + 1));
        Ok(Self { tree, sequence_counter, write_lock: Arc::default() })
    }

    pub fn contains_id(&self, table: Table, id: &Nullifier) -> lsm_tree::Result<bool> {
        self.tree.contains_key(table.create_id_key(id), SeqNo::MAX)
    }

    pub fn get_row<T: BorshDeserialize>(&self, table: Table, key: &impl BorshSerialize) -> Result<Option<T>> {
        let value = self.tree.get(table.create_key(key), SeqNo::MAX)?;
        value.map(|bytes| decode("a table row", &bytes)).transpose()
    }

    /// Returns the keys and values within `range`, all from the checkpoint that is current now.
    pub fn scan_range<R: RangeBounds<Vec<u8>>>(
        &self,
        range: R,
    ) -> impl Iterator<Item = Result<(Slice, Slice)>> + Send + use<R> {
        self.tree.range(range, SeqNo::MAX, None).map(|guard| Ok(guard.into_inner()?))
    }

    pub fn list_values<T: BorshDeserialize>(&self, table: Table) -> Result<Vec<T>> {
        let rows = self.scan_range(vec![table as u8]..vec![table as u8 + 1]);
        rows.map(|row| decode("a table row", &row?.1)).collect()
    }

    /// Writes `batch` durably, then merges runs until every level is within its size.
    pub fn write_batch(&self, WriteBatch(mut rows): WriteBatch) -> Result<()> {
        rows.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        let _write_guard = self.write_lock.lock();
        let mut ingestion = self.tree.ingestion()?;
        for (key, value) in rows {
            match value {
                Some(value) => ingestion.write(key, value)?,
                None => ingestion.write_tombstone(key)?,
            }
        }
        ingestion.finish()?;

        let strategy =
            Leveled::default().with_l0_threshold(MAX_UNMERGED_RUNS).with_table_target_size(FILE_BYTES);
        let strategy = Arc::new(strategy);
        loop {
            // A compaction that changes the tree takes a sequence number. Every read is of the latest version
            // and keeps its files open, so the watermark lets older values and files go at once.
            let sequence = self.sequence_counter.get();
            self.tree.compact(strategy.clone(), SeqNo::MAX)?;
            if self.sequence_counter.get() == sequence {
                return Ok(());
            }
        }
    }
}
