//! The lookups behind the public feed, and behind confirmations of other nodes' answers.

use std::collections::BTreeSet;

use vireo_ledger_access::CertifiedLedger;
use vireo_ledger_rules::StateTree;
use vireo_protocol::{CertifiedHeader, Nullifier, Record, rpc::Cursor};

use crate::{
    StoreError, StoreReader,
    checkpoint::{CheckpointSummary, Extent, SUMMARY_KEY},
    error::{Result, decode},
    tables::Table,
};

impl CertifiedLedger for StoreReader {
    type Error = StoreError;

    fn get_certified_height(&self) -> u64 {
        self.shared.history.read().get_height()
    }

    fn find_state(&self, height: u64) -> Option<StateTree> {
        self.shared.history.read().get_recent_tree(height)
    }

    fn find_record_height(&self, position: Cursor) -> Result<Option<u64>> {
        Ok(self.find_position(position)?.map(|position| position.height))
    }

    fn remove_checkpointed_notes(&self, note_ids: &mut BTreeSet<Nullifier>) -> Result<u64> {
        let tables = &self.shared.tables;
        // The summary is written atomically with the notes, while `Extent` can be one checkpoint ahead of them.
        let summary: Option<CheckpointSummary> = tables.get_row(Table::Summary, &SUMMARY_KEY)?;
        let height = summary.map_or(0, |summary| summary.certificate.header.height);
        for id in note_ids.clone() {
            if tables.contains_id(Table::Notes, &id)? {
                note_ids.remove(&id);
            }
        }
        Ok(height)
    }

    fn inspect_block<T>(
        &self,
        height: u64,
        inspect: impl FnOnce(&CertifiedHeader, &[Record]) -> T,
    ) -> Result<Option<T>> {
        Ok(self.load_block(height)?.map(|block| inspect(&block.certificate, &block.records)))
    }
}

impl StoreReader {
    /// Returns a height below which no record has consumed `nullifier`.
    pub(crate) fn locate_nullifier(&self, nullifier: &Nullifier) -> Result<u64> {
        let tables = &self.shared.tables;
        let indexed_height = Extent::load(tables)?.map_or(0, |extent| extent.height);
        match tables.get_by_id(Table::Nullifiers, nullifier)? {
            None => Ok(indexed_height + 1),
            Some(value) if value.is_empty() => Ok(1),
            Some(value) => decode("the height of a nullifier", &value),
        }
    }
}
