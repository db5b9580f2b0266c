//! An open tree.

use std::{ops::RangeInclusive, path::Path, sync::Arc};

use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, Config, DescriptorTable, Guard, SeqNo,
    SequenceNumberCounter, Slice,
    compaction::Leveled,
    config::{
        BlockSizePolicy, BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry,
        PartitioningPolicy, PinningPolicy,
    },
};

use crate::{
    TreeError,
    files::{check_table_names, verify_version_file},
};

const DATA_BLOCK_BYTES: u32 = 4 << 10;
const FILE_BYTES: u64 = 16 << 20;
/// Enough for 64 GiB of tables.
const MAX_OPEN_FILES: usize = 4096;

pub struct TreeSettings {
    pub cache_bytes: u64,
    pub filter_bits_per_key: f32,
    /// Whether the filters below level 1 stay in memory, so that an absent key rarely reads the disk. The memory and the
    /// time of a start then grow with the tree.
    pub pins_filters: bool,
    /// The number of batches that accumulate before they are merged into the first level.
    pub max_unmerged_run_count: u8,
}

/// A clone shares the tree. One thread may ingest while another merges.
#[derive(Clone)]
pub struct Tree {
    tree: AnyTree,
    sequence_counter: SequenceNumberCounter,
    strategy: Arc<Leveled>,
}

impl Tree {
    pub fn open(directory: &Path, settings: &TreeSettings) -> Result<Self, TreeError> {
        let sequence_counter = SequenceNumberCounter::default();
        let filter =
            FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(settings.filter_bits_per_key));
        verify_version_file(directory)?;
        check_table_names(directory)?;
        // Ingested files use the settings of level 1 and are never pinned, so their filters are partitioned to fit the cache.
        let tree = Config::new(directory, sequence_counter.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(settings.cache_bytes)))
            .use_descriptor_table(Some(Arc::new(DescriptorTable::new(MAX_OPEN_FILES))))
            .data_block_size_policy(BlockSizePolicy::all(DATA_BLOCK_BYTES))
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::None))
            .filter_policy(FilterPolicy::all(filter))
            .filter_block_partitioning_policy(PartitioningPolicy::new([true, true, !settings.pins_filters]))
            .filter_block_pinning_policy(PinningPolicy::all(settings.pins_filters))
            .index_block_partitioning_policy(PartitioningPolicy::all(true))
            .open()?;
        sequence_counter.set(tree.get_highest_seqno().map_or(0, |highest| highest + 1));
        let strategy = Leveled::default()
            .with_l0_threshold(settings.max_unmerged_run_count)
            .with_table_target_size(FILE_BYTES);
        Ok(Self { tree, sequence_counter, strategy: Arc::new(strategy) })
    }

    /// Returns the number of rows in the tree's files, including those that are replaced or deleted.
    pub fn count_stored_rows(&self) -> u64 {
        self.tree.approximate_len() as u64
    }

    pub fn contains_key(&self, key: &[u8]) -> lsm_tree::Result<bool> {
        self.tree.contains_key(key, SeqNo::MAX)
    }

    pub fn get_value(&self, key: &[u8]) -> lsm_tree::Result<Option<Slice>> {
        self.tree.get(key, SeqNo::MAX)
    }

    /// Returns the keys and values within `range`, as the tree is now.
    pub fn scan_range(
        &self,
        range: RangeInclusive<Vec<u8>>,
    ) -> impl Iterator<Item = lsm_tree::Result<(Slice, Slice)>> + Send + use<> {
        self.tree.range(range, SeqNo::MAX, None).map(Guard::into_inner)
    }

    /// Writes `rows`, whose keys ascend strictly, atomically and durably. A row without a value deletes its key.
    pub fn ingest_rows(&self, rows: impl Iterator<Item = (Slice, Option<Slice>)>) -> lsm_tree::Result<()> {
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
        ingestion.finish()
    }

    pub fn count_unmerged_runs(&self) -> usize {
        self.tree.l0_run_count()
    }

    /// Merges runs until every level is within its size.
    pub fn merge_runs(&self) -> lsm_tree::Result<()> {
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
