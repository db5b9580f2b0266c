//! The recent part of the certified chain, indexed in memory. The tables index everything older.

use std::{
    collections::VecDeque,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use vireo_crypto::MerkleTree;
use vireo_ledger_rules::StateTree;
use vireo_protocol::{CertifiedHeader, Record, StateKey, StateValue, Stream};
use vireo_runtime::LogPosition;

use crate::tables::{Table, WriteBatch};

/// The encoded size of the blocks that stay in memory with their record trees. The latest always does.
const MAX_RECENT_BYTES: usize = 32 << 20;
/// What a block counts towards a byte limit besides its records.
pub(crate) const BLOCK_OVERHEAD_BYTES: usize = 1 << 10;
/// The numbers of latest heights at which the node can confirm another node's state values. Within these bounds they
/// cover [`RECENT_TREE_SPAN_MS`], so that frequent blocks do not shorten a distant reader's time to ask.
const RECENT_TREE_COUNTS: RangeInclusive<usize> = 100..=400;
const RECENT_TREE_SPAN_MS: u64 = 8_000;
const MAX_POSITIONS_PER_CHUNK: usize = 256;

/// A certified block, ready to prove any of its records.
pub(crate) struct Block {
    pub certificate: Arc<CertifiedHeader>,
    pub records: Vec<Record>,
    pub record_tree: MerkleTree,
    /// The encoded size of `records`, plus [`BLOCK_OVERHEAD_BYTES`].
    pub byte_count: usize,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockLocation {
    pub block: LogPosition,
    /// Equals `block` if the log has no certificate of this height.
    pub certificate: LogPosition,
}

impl BlockLocation {
    pub fn new(block: LogPosition, certificate: Option<LogPosition>) -> Self {
        Self { block, certificate: certificate.unwrap_or(block) }
    }

    pub fn find_certificate(self) -> Option<LogPosition> {
        Some(self.certificate).filter(|&position| position != self.block)
    }
}

/// Positions sort in ledger order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RecordPosition {
    pub height: u64,
    pub index: u32,
}

/// The positions of consecutive records of one stream.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StreamChunk {
    pub first_sequence: u64,
    first_height: u64,
    /// Each record's height above `first_height`, and its index in that block.
    offsets: Vec<(u32, u32)>,
}

impl StreamChunk {
    /// Returns the key of the chunk of `stream` whose last record is `last_sequence`.
    pub fn create_key(stream: Stream, last_sequence: u64) -> impl BorshSerialize {
        (stream, last_sequence.to_be_bytes())
    }

    pub fn list_positions(&self) -> impl Iterator<Item = RecordPosition> {
        let create_position = |&(offset, index): &(u32, u32)| RecordPosition {
            height: self.first_height + u64::from(offset),
            index,
        };
        self.offsets.iter().map(create_position)
    }
}

/// The positions of a stream's records from `first_sequence` to its end.
#[derive(Default)]
pub(crate) struct StreamTail {
    pub first_sequence: u64,
    pub positions: Vec<RecordPosition>,
}

impl StreamTail {
    /// Adds the index rows of the positions at `indexes`.
    pub fn add_rows(&self, stream: Stream, indexes: Range<usize>, batch: &mut WriteBatch) {
        let mut first_sequence = self.first_sequence + indexes.start as u64;
        for positions in self.positions[indexes].chunks(MAX_POSITIONS_PER_CHUNK) {
            let first_height = positions[0].height;
            let compute_offsets = |position: &RecordPosition| {
                let offset = u32::try_from(position.height - first_height);
                (offset.expect("a checkpoint spans fewer than 2^32 blocks"), position.index)
            };
            let offsets = positions.iter().map(compute_offsets).collect();
            let chunk = StreamChunk { first_sequence, first_height, offsets };
            first_sequence += positions.len() as u64;
            batch.insert(Table::Streams, &StreamChunk::create_key(stream, first_sequence - 1), &chunk);
        }
    }

    /// Returns the number of positions below `height`.
    fn count_below(&self, height: u64) -> usize {
        self.positions.partition_point(|position| position.height < height)
    }
}

pub(crate) struct History {
    /// The certificate of the latest block, if there is one.
    pub certificate: Option<Arc<CertifiedHeader>>,
    /// The ledger time and the state after each of the latest blocks, oldest first. They share their unchanged subtrees.
    recent_trees: VecDeque<(u64, StateTree)>,
    /// Has an entry for every stream with a record, so that a poll costs one lookup for each cursor.
    pub streams: HashMap<Stream, StreamTail>,
    /// The locations of the latest blocks, oldest first. Each read checks a reader's header against a certificate.
    locations: VecDeque<(BlockLocation, Arc<CertifiedHeader>)>,
    /// The latest blocks, oldest first.
    recent_blocks: VecDeque<Arc<Block>>,
    recent_bytes: usize,
}

impl History {
    /// Starts after a checkpoint, or at genesis if there is no `certificate`.
    pub fn new(certificate: Option<CertifiedHeader>, tree: StateTree) -> Self {
        let streams = tree.list_entries().into_iter().filter_map(|entry| match entry {
            (StateKey::RecordCount(stream), StateValue::RecordCount(first_sequence)) => {
                Some((stream, StreamTail { first_sequence, positions: Vec::new() }))
            }
            _ => None,
        });
        let ledger_time_ms = certificate.as_ref().map_or(0, |certificate| certificate.header.ledger_time_ms);
        Self {
            certificate: certificate.map(Arc::new),
            streams: streams.collect(),
            recent_trees: [(ledger_time_ms, tree)].into(),
            locations: VecDeque::new(),
            recent_blocks: VecDeque::new(),
            recent_bytes: 0,
        }
    }

    pub fn get_height(&self) -> u64 {
        self.certificate.as_ref().map_or(0, |certificate| certificate.header.height)
    }

    pub fn get_recent_block(&self, height: u64) -> Option<Arc<Block>> {
        self.get_by_height(&self.recent_blocks, height).cloned()
    }

    pub fn get_recent_tree(&self, height: u64) -> Option<StateTree> {
        self.get_by_height(&self.recent_trees, height).map(|(_, tree)| tree.clone())
    }

    pub fn get_location(&self, height: u64) -> Option<BlockLocation> {
        self.get_by_height(&self.locations, height).map(|(location, _)| *location)
    }

    pub fn get_recent_certificate(&self, height: u64) -> Option<Arc<CertifiedHeader>> {
        let indexed = self.get_by_height(&self.locations, height).map(|(_, certificate)| certificate);
        (indexed.or_else(|| Some(&self.get_by_height(&self.recent_blocks, height)?.certificate)))
            .or(self.certificate.as_ref().filter(|latest| latest.header.height == height))
            .cloned()
    }

    /// Appends the next block. `tree` is the state after it.
    pub fn append_block(&mut self, block: Block, location: BlockLocation, tree: StateTree) {
        let height = block.certificate.header.height;
        for (index, record) in (0..).zip(&block.records) {
            for stream in record.event.list_streams() {
                self.streams.entry(stream).or_default().positions.push(RecordPosition { height, index });
            }
        }
        self.certificate = Some(block.certificate.clone());
        self.append_tree(block.certificate.header.ledger_time_ms, tree);
        self.locations.push_back((location, block.certificate.clone()));
        self.recent_bytes += block.byte_count;
        while self.recent_bytes > MAX_RECENT_BYTES
            && let Some(oldest) = self.recent_blocks.pop_front()
        {
            self.recent_bytes -= oldest.byte_count;
        }
        self.recent_blocks.push_back(Arc::new(block));
    }

    fn append_tree(&mut self, ledger_time_ms: u64, tree: StateTree) {
        self.recent_trees.push_back((ledger_time_ms, tree));
        let old_count =
            self.recent_trees.partition_point(|(time_ms, _)| time_ms + RECENT_TREE_SPAN_MS < ledger_time_ms);
        let retained_count = (self.recent_trees.len() - old_count)
            .clamp(*RECENT_TREE_COUNTS.start(), *RECENT_TREE_COUNTS.end());
        self.recent_trees.drain(..self.recent_trees.len().saturating_sub(retained_count));
    }

    /// Adds the index rows of the blocks at `heights`, which must not have been pruned.
    pub fn add_rows(&self, heights: RangeInclusive<u64>, batch: &mut WriteBatch) {
        for (&stream, tail) in &self.streams {
            let indexes = tail.count_below(*heights.start())..tail.count_below(heights.end() + 1);
            tail.add_rows(stream, indexes, batch);
        }
        for height in heights {
            let location = self.get_location(height).expect("a block is pruned only after its checkpoint");
            batch.insert(Table::Blocks, &height.to_be_bytes(), &location);
        }
    }

    /// Forgets the index of the blocks up to `height`, which the tables must hold.
    pub fn prune_index(&mut self, height: u64) {
        for tail in self.streams.values_mut() {
            let pruned_count = tail.count_below(height + 1);
            if pruned_count > 0 {
                tail.first_sequence += pruned_count as u64;
                tail.positions = tail.positions.split_off(pruned_count);
            }
        }
        let retained_count = (self.get_height() - height) as usize;
        self.locations.drain(..self.locations.len().saturating_sub(retained_count));
    }

    /// Returns the item at `height`, given that the last of `items` is at the latest height.
    fn get_by_height<'a, T>(&self, items: &'a VecDeque<T>, height: u64) -> Option<&'a T> {
        let age = usize::try_from(self.get_height().checked_sub(height)?).ok()?;
        items.iter().nth_back(age)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retain_the_states_of_eight_seconds_within_the_bounds_on_their_count() {
        for (block_interval_ms, expected_count) in [(1, 400), (25, 321), (500, 100)] {
            let mut history = History::new(None, StateTree::default());
            (1..=1_000)
                .for_each(|height| history.append_tree(height * block_interval_ms, StateTree::default()));
            assert_eq!(history.recent_trees.len(), expected_count, "block_interval_ms {block_interval_ms}");
        }
    }
}
