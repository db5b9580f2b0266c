//! Answers the queries of the ledger's read interface. The work for one query is bounded.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, VecDeque},
    ops::Range,
    sync::Arc,
};

use vireo_ledger_access::{check_assertion, create_block_records, read_public_page};
use vireo_ledger_rules::StateTree;
use vireo_protocol::{
    CertifiedHeader, ProvedRecord, StateKey, Stream,
    limits::MAX_CURSORS_PER_READ,
    rpc::{BlockRecords, Cursor, MAX_NOTES_PER_QUERY, Query, ReadResult, StateValues},
};

use crate::{
    StoreReader,
    cache::LookupThreads,
    error::{Result, decode},
    history::{BLOCK_OVERHEAD_BYTES, History, RecordPosition, StreamChunk},
    tables::{Table, Tables},
};

/// A result ends with the record or block that reaches this size. Proofs of counts are additional.
pub const MAX_RESULT_BYTES: usize = 4 << 20;
/// A result also ends once its records have touched blocks of this total size, which may need to be rehashed.
const MAX_LOADED_BYTES: usize = 16 << 20;
const MAX_RECORDS_PER_RESULT: usize = 16_384;

impl StoreReader {
    /// Answers `query` at the latest certified height. `None` means that there is nothing to return yet.
    ///
    /// A query that exceeds a limit, or that needs blocks that are yet to be backfilled, is `Unavailable`.
    pub fn answer_query(&self, query: &Query) -> Result<Option<ReadResult>> {
        match query {
            Query::Records { cursors, .. } if cursors.len() > MAX_CURSORS_PER_READ => {
                Ok(Some(ReadResult::Unavailable))
            }
            Query::State { keys } if keys.len() > MAX_CURSORS_PER_READ => Ok(Some(ReadResult::Unavailable)),
            Query::Confirm(assertion) if assertion.entries.len() > MAX_CURSORS_PER_READ => {
                Ok(Some(ReadResult::Unavailable))
            }
            Query::Records { cursors, max_record_count, with_counts } => self.read_records(
                cursors,
                MAX_RECORDS_PER_RESULT.min(*max_record_count as usize),
                with_counts.then(|| query.list_state_keys()),
            ),
            Query::State { keys } => {
                let version = StateVersion::from_history(&self.shared.history.read());
                Ok(version.map(|version| ReadResult::State(version.read_values(keys))))
            }
            Query::Public(query) => {
                Ok(read_public_page(self, query)?.map(|page| ReadResult::Public(Some(page))))
            }
            Query::Locate(nullifier) => {
                Ok(Some(ReadResult::Located { first_height: self.locate_nullifier(nullifier)? }))
            }
            Query::Confirm(assertion) => Ok(Some(ReadResult::Confirmed(check_assertion(self, assertion)?))),
            // The answer needs the node's key.
            Query::Holdings(_) => Ok(Some(ReadResult::Unavailable)),
            Query::Notes(note_ids) if note_ids.len() > MAX_NOTES_PER_QUERY => {
                Ok(Some(ReadResult::Unavailable))
            }
            Query::Notes(note_ids) => {
                Ok(Some(ReadResult::Notes(self.shared.notes.contains_ids(note_ids, LookupThreads::Current)?)))
            }
            Query::Blocks { first_height } => self.read_blocks(*first_height, MAX_RESULT_BYTES),
            Query::BlockPage { first_height, max_bytes } => {
                self.read_blocks(*first_height, MAX_RESULT_BYTES.min(*max_bytes as usize))
            }
        }
    }

    fn read_blocks(&self, first_height: u64, max_bytes: usize) -> Result<Option<ReadResult>> {
        let certified_height = self.shared.history.read().get_height();
        let (mut blocks, mut result_bytes) = (Vec::new(), 0);
        for height in first_height..=certified_height {
            let Some(block) = self.load_block(height)? else { return Ok(Some(ReadResult::Unavailable)) };
            result_bytes += block.byte_count;
            if result_bytes > max_bytes && !blocks.is_empty() {
                break;
            }
            blocks.push(block.to_certified_block());
        }
        Ok((!blocks.is_empty()).then_some(ReadResult::Blocks(blocks)))
    }

    fn read_records(
        &self,
        cursors: &[Cursor],
        max_count: usize,
        count_keys: Option<Vec<StateKey>>,
    ) -> Result<Option<ReadResult>> {
        let history = self.shared.history.read();
        let Some(version) = StateVersion::from_history(&history) else { return Ok(None) };
        let backlogs = list_backlogs(&history, cursors, max_count);
        drop(history);

        let Some(positions) = merge_backlogs(&self.shared.tables, backlogs, max_count)? else {
            return Ok(Some(ReadResult::Unavailable));
        };
        let Some(blocks) = self.prove_records(cursors, &positions)? else {
            return Ok(Some(ReadResult::Unavailable));
        };
        let counts = count_keys.map(|keys| version.read_values(&keys));
        Ok((counts.is_some() || !blocks.is_empty()).then_some(ReadResult::Records { blocks, counts }))
    }

    pub(crate) fn find_position(&self, cursor: Cursor) -> Result<Option<RecordPosition>> {
        let backlogs = list_backlogs(&self.shared.history.read(), &[cursor], 1);
        Ok(merge_backlogs(&self.shared.tables, backlogs, 1)?.and_then(|positions| positions.first().copied()))
    }

    /// Proves a prefix of `positions`, which are sorted. Returns `None` if the store lacks one of them.
    fn prove_records(
        &self,
        cursors: &[Cursor],
        positions: &[RecordPosition],
    ) -> Result<Option<Vec<BlockRecords>>> {
        let (mut blocks, mut result_bytes, mut loaded_bytes) = (Vec::new(), 0, 0);
        for group in positions.chunk_by(|left, right| left.height == right.height) {
            let Some(block) = self.load_block(group[0].height)? else { return Ok(None) };
            let mut records = Vec::with_capacity(group.len());
            for position in group {
                let index = position.index as usize;
                let Some(record) = block.records.get(index) else { return Ok(None) };
                let proved =
                    ProvedRecord { record: record.clone(), path: block.record_tree.create_path(index) };
                result_bytes += borsh::object_length(&proved).unwrap_or(MAX_RESULT_BYTES);
                records.push(proved);
                if result_bytes >= MAX_RESULT_BYTES {
                    break;
                }
            }
            blocks.push(create_block_records(cursors, CertifiedHeader::clone(&block.certificate), records));
            result_bytes += BLOCK_OVERHEAD_BYTES;
            loaded_bytes += block.byte_count;
            if result_bytes >= MAX_RESULT_BYTES || loaded_bytes >= MAX_LOADED_BYTES {
                break;
            }
        }
        Ok(Some(blocks))
    }
}

/// The state tree of one certified height.
struct StateVersion(Arc<CertifiedHeader>, StateTree);

impl StateVersion {
    fn from_history(history: &History) -> Option<Self> {
        Some(Self(history.certificate.clone()?, history.get_recent_tree(history.get_height())?))
    }

    fn read_values(&self, keys: &[StateKey]) -> StateValues {
        let values = self.1.get_values(keys.iter());
        StateValues { certificate: CertifiedHeader::clone(&self.0), values }
    }
}

/// The records of one stream that a reader lacks: `loaded`, then `stored_sequences`, then `recent`.
struct Backlog {
    stream: Stream,
    loaded: VecDeque<RecordPosition>,
    /// The sequences whose positions are yet to be read from the tables.
    stored_sequences: Range<u64>,
    recent: std::vec::IntoIter<RecordPosition>,
}

impl Backlog {
    /// Loads the next chunk if it is needed. Returns `false` if the tables lack it.
    fn load_positions(&mut self, tables: &Tables) -> Result<bool> {
        let Range { start, end } = self.stored_sequences;
        if !self.loaded.is_empty() || start >= end {
            return Ok(true);
        }
        let create_key =
            |sequence| Table::Streams.create_key(&StreamChunk::create_key(self.stream, sequence));
        let Some(row) = tables.scan_range(create_key(start)..=create_key(u64::MAX)).next() else {
            return Ok(false);
        };
        let chunk: StreamChunk = decode("a stream chunk", &row?.1)?;
        let Some(skipped_count) = start.checked_sub(chunk.first_sequence) else { return Ok(false) };
        self.loaded.extend(chunk.list_positions().skip(skipped_count as usize).take((end - start) as usize));
        self.stored_sequences.start += self.loaded.len() as u64;
        Ok(!self.loaded.is_empty())
    }

    fn pop_position(&mut self) -> Option<RecordPosition> {
        self.loaded.pop_front().or_else(|| self.recent.next())
    }
}

/// Returns a backlog for each distinct stream whose cursor is behind. Each copies at most `max_count` positions.
fn list_backlogs(history: &History, cursors: &[Cursor], max_count: usize) -> Vec<Backlog> {
    let mut lagging_streams = BTreeMap::new();
    for &Cursor { stream, sequence } in cursors {
        if let Some(tail) = history.streams.get(&stream)
            && sequence < tail.first_sequence + tail.positions.len() as u64
        {
            let (lowest_sequence, _) = lagging_streams.entry(stream).or_insert((sequence, tail));
            *lowest_sequence = sequence.min(*lowest_sequence);
        }
    }
    let backlogs = lagging_streams.into_iter().map(|(stream, (sequence, tail))| {
        let recent = &tail.positions[sequence.saturating_sub(tail.first_sequence) as usize..];
        let recent = Vec::from(&recent[..recent.len().min(max_count)]).into_iter();
        Backlog { stream, loaded: VecDeque::new(), stored_sequences: sequence..tail.first_sequence, recent }
    });
    backlogs.collect()
}

/// Returns the first `max_count` distinct positions of `backlogs`, or `None` if the tables lack some.
fn merge_backlogs(
    tables: &Tables,
    mut backlogs: Vec<Backlog>,
    max_count: usize,
) -> Result<Option<Vec<RecordPosition>>> {
    let (mut positions, mut heap) = (Vec::new(), BinaryHeap::new());
    // The backlogs whose next position is not in `heap`.
    let mut unqueued_indexes = 0..backlogs.len();
    while positions.len() < max_count {
        for index in unqueued_indexes {
            if !backlogs[index].load_positions(tables)? {
                return Ok(None);
            }
            heap.extend(backlogs[index].pop_position().map(|position| Reverse((position, index))));
        }
        let Some(Reverse((position, index))) = heap.pop() else { break };
        if positions.last() != Some(&position) {
            positions.push(position);
        }
        unqueued_indexes = index..index + 1;
    }
    Ok(Some(positions))
}
