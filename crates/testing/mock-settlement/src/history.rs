//! Certified blocks in memory, with the answers to reads of them.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

use vireo_ledger_access::{CertifiedLedger, check_assertion, create_block_records, read_public_page};
use vireo_ledger_rules::{ExecutedBlock, StateTree};
use vireo_protocol::{
    CertifiedBlock, CertifiedHeader, ProvedRecord, Record, Stream,
    rpc::{BlockRecords, Cursor, Query, ReadRequest, ReadResult, StateValues},
};

struct StoredBlock {
    certificate: CertifiedHeader,
    executed: Arc<ExecutedBlock>,
    state_tree: StateTree,
}

#[derive(Default)]
pub struct History {
    blocks: Vec<StoredBlock>,
    /// The block index and the record index of each record of each stream, by sequence.
    positions: BTreeMap<Stream, Vec<(usize, usize)>>,
}

impl History {
    pub fn get_height(&self) -> u64 {
        self.blocks.len() as u64
    }

    /// Adds the block at the next height. `state_tree` is the state after it.
    pub fn push_block(
        &mut self,
        certificate: CertifiedHeader,
        executed: Arc<ExecutedBlock>,
        state_tree: StateTree,
    ) {
        for (record_index, record) in executed.records.iter().enumerate() {
            for (stream, _) in record.list_positions() {
                self.positions.entry(stream).or_default().push((self.blocks.len(), record_index));
            }
        }
        self.blocks.push(StoredBlock { certificate, executed, state_tree });
    }

    pub fn list_records(&self) -> impl Iterator<Item = &Record> {
        self.blocks.iter().flat_map(|block| &block.executed.records)
    }

    /// Returns `None` while the request should wait, which it does until `is_due`.
    pub fn answer_read(&self, request: &ReadRequest, is_due: bool) -> Option<ReadResult> {
        if self.get_height() < request.min_height.max(1) {
            return is_due.then_some(ReadResult::Unavailable);
        }
        self.answer_query(&request.query, self.get_height(), is_due)
    }

    /// Answers as of `height`, which is from 1 to [`Self::get_height`].
    pub fn answer_query(&self, query: &Query, height: u64, is_due: bool) -> Option<ReadResult> {
        let blocks = &self.blocks[..height as usize];
        match query {
            Query::Records { cursors, max_record_count, with_counts } => {
                let records = self.prove_records(cursors, blocks.len(), *max_record_count);
                let counts = blocks.last().filter(|_| *with_counts).map(|block| block.read_state(query));
                (is_due || *with_counts || !records.is_empty())
                    .then_some(ReadResult::Records { blocks: records, counts })
            }
            Query::State { .. } => Some(ReadResult::State(blocks.last()?.read_state(query))),
            Query::Public(query) => {
                let Ok(page) = read_public_page(self, query);
                (is_due || page.is_some()).then_some(ReadResult::Public(page))
            }
            Query::Holdings(_) | Query::Notes(_) => Some(ReadResult::Unavailable),
            Query::Locate(_) => Some(ReadResult::Located { first_height: 1 }),
            Query::Confirm(assertion) => {
                Some(ReadResult::Confirmed(check_assertion(self, assertion) == Ok(true)))
            }
            Query::Blocks { first_height } | Query::BlockPage { first_height, .. } => {
                let blocks: Vec<_> = (blocks.iter().skip(first_height.saturating_sub(1) as usize))
                    .map(|block| CertifiedBlock {
                        certificate: block.certificate.clone(),
                        records: block.executed.records.clone(),
                    })
                    .collect();
                (is_due || !blocks.is_empty()).then_some(ReadResult::Blocks(blocks))
            }
        }
    }

    fn get_block(&self, height: u64) -> Option<&StoredBlock> {
        self.blocks.get(height.checked_sub(1)? as usize)
    }

    fn prove_records(
        &self,
        cursors: &[Cursor],
        block_count: usize,
        max_record_count: u32,
    ) -> Vec<BlockRecords> {
        let list_unread =
            |cursor: &Cursor| self.positions.get(&cursor.stream)?.get(cursor.sequence as usize..);
        let mut positions: Vec<_> = cursors.iter().filter_map(list_unread).flatten().copied().collect();
        positions.retain(|(block_index, _)| *block_index < block_count);
        positions.sort_unstable();
        positions.dedup();
        positions.truncate(max_record_count as usize);
        let prove_group = |group: &[(usize, usize)]| {
            let StoredBlock { certificate, executed, .. } = &self.blocks[group[0].0];
            let records = group.iter().map(|&(_, index)| ProvedRecord {
                record: executed.records[index].clone(),
                path: executed.record_tree.create_path(index),
            });
            create_block_records(cursors, certificate.clone(), records.collect())
        };
        positions.chunk_by(|left, right| left.0 == right.0).map(prove_group).collect()
    }
}

impl CertifiedLedger for History {
    type Error = Infallible;

    fn get_certified_height(&self) -> u64 {
        self.get_height()
    }

    fn find_state(&self, height: u64) -> Option<StateTree> {
        self.get_block(height).map(|block| block.state_tree.clone())
    }

    fn find_record_height(&self, Cursor { stream, sequence }: Cursor) -> Result<Option<u64>, Infallible> {
        let position = self.positions.get(&stream).and_then(|positions| positions.get(sequence as usize));
        Ok(position.map(|(block_index, _)| *block_index as u64 + 1))
    }

    fn inspect_block<T>(
        &self,
        height: u64,
        inspect: impl FnOnce(&CertifiedHeader, &[Record]) -> T,
    ) -> Result<Option<T>, Infallible> {
        Ok(self.get_block(height).map(|block| inspect(&block.certificate, &block.executed.records)))
    }
}

impl StoredBlock {
    fn read_state(&self, query: &Query) -> StateValues {
        let values = query.list_state_keys().iter().map(|key| self.state_tree.get_value(key)).collect();
        StateValues { certificate: self.certificate.clone(), values }
    }
}
