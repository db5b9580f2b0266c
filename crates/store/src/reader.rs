//! The reading side of a store.

use std::sync::Arc;

use vireo_crypto::PublicKey;
use vireo_ledger::ClaimSummary;
use vireo_protocol::{BondBalance, CertifiedBlock, CertifiedHeader, Nullifier, build_record_tree};
use vireo_runtime::{LogPosition, LogReader};

use crate::{
    entry::Entry,
    error::{Result, StoreError},
    history::{BLOCK_OVERHEAD_BYTES, Block},
    tables::Table,
    writer::SharedState,
};

/// Serves certified and synced blocks from any thread, and gives hints about the executed state.
///
/// A hint is local and may lag. It may delay or refuse a client's submission, but must never decide a vote.
#[derive(Clone)]
pub struct StoreReader {
    pub(crate) shared: Arc<SharedState>,
    log: LogReader,
}

impl StoreReader {
    pub(crate) fn new(shared: Arc<SharedState>, log: LogReader) -> Self {
        Self { shared, log }
    }

    /// Returns the latest synced certificate.
    pub fn get_certificate(&self) -> Option<Arc<CertifiedHeader>> {
        self.shared.history.read().certificate.clone()
    }

    /// Returns the block at `height`, or `None` if it is not certified yet or precedes this store's snapshot.
    pub fn read_block(&self, height: u64) -> Result<Option<CertifiedBlock>> {
        Ok(self.load_block(height)?.map(|block| block.to_certified_block()))
    }

    /// A hint: returns the open claim of the order `nullifier`.
    pub fn get_claim(&self, nullifier: &Nullifier) -> Option<ClaimSummary> {
        self.shared.claims.read().get(nullifier).map(|claim| claim.get_summary())
    }

    /// A hint: returns the bond balance of `account`.
    pub fn get_bond(&self, account: &PublicKey) -> BondBalance {
        self.shared.executed.read().1.get_bond(account)
    }

    /// A hint: returns the ledger time of the latest executed block.
    pub fn get_ledger_time_ms(&self) -> u64 {
        self.shared.executed.read().0.ledger_time_ms
    }

    /// Returns the block at `height` from memory, or else from the log, checked against its header.
    pub(crate) fn load_block(&self, height: u64) -> Result<Option<Arc<Block>>> {
        let history = self.shared.history.read();
        if let Some(block) = history.get_recent_block(height) {
            return Ok(Some(block));
        }
        let location = history.get_location(height);
        drop(history);
        let location = match location {
            Some(location) => Some(location),
            None => self.shared.tables.get_row(Table::Blocks, &height.to_be_bytes())?,
        };
        let Some(location) = location else { return Ok(None) };
        let create_error =
            || StoreError::Corrupt(format!("the log does not hold the block at height {height}"));
        let (Some(Entry::Block { header, records }), Some(Entry::Certificate { signatures, .. })) =
            (self.read_entry(location.block)?, self.read_entry(location.certificate)?)
        else {
            return Err(create_error());
        };
        let byte_count = records.uncompressed_bytes as usize + BLOCK_OVERHEAD_BYTES;
        let records = records.decompress()?;
        let record_tree = build_record_tree(&records);
        if (header.height, header.record_root) != (height, record_tree.get_root()) {
            return Err(create_error());
        }
        let certificate = Arc::new(CertifiedHeader { header, signatures });
        Ok(Some(Arc::new(Block { certificate, records, record_tree, byte_count })))
    }

    fn read_entry(&self, position: LogPosition) -> Result<Option<Entry>> {
        self.log.read(position)?.map(|bytes| Entry::decode(&bytes)).transpose()
    }
}

impl Block {
    pub fn to_certified_block(&self) -> CertifiedBlock {
        CertifiedBlock {
            certificate: CertifiedHeader::clone(&self.certificate),
            records: self.records.clone(),
        }
    }
}
