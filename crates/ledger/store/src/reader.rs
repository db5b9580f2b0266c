//! The reading side of a store.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use parking_lot::Mutex;
use vireo_crypto::PublicKey;
use vireo_ledger_rules::ClaimSummary;
use vireo_protocol::{BondBalance, CertifiedBlock, CertifiedHeader, Header, Nullifier, build_record_tree};

use crate::{
    codec::{CompressedRecords, RecordDecoder},
    entry::Entry,
    error::{Result, StoreError},
    history::{BLOCK_OVERHEAD_BYTES, Block, BlockLocation},
    tables::Table,
    writer::SharedState,
};

/// Serves certified and synced blocks from any thread, and gives hints about the executed state.
///
/// A hint is local and may lag. It may delay or refuse a client's submission, but must never decide a vote.
#[derive(Clone)]
pub struct StoreReader {
    pub(crate) shared: Arc<SharedState>,
    log: RecordDecoder,
    backfill_log: RecordDecoder,
    /// Those of the blocks without records that were read last. Most readers continue with the next height.
    pub(crate) restored_certificates: Arc<Mutex<Vec<Arc<CertifiedHeader>>>>,
}

impl StoreReader {
    pub(crate) fn new(shared: Arc<SharedState>, log: RecordDecoder, backfill_log: RecordDecoder) -> Self {
        Self { shared, log, backfill_log, restored_certificates: Arc::default() }
    }

    /// Returns the latest synced certificate.
    pub fn get_certificate(&self) -> Option<Arc<CertifiedHeader>> {
        self.shared.history.read().certificate.clone()
    }

    /// Returns the block at `height`, or `None` if it is not certified yet or is yet to be backfilled.
    pub fn read_block(&self, height: u64) -> Result<Option<CertifiedBlock>> {
        Ok(self.load_block(height)?.map(|block| block.to_certified_block()))
    }

    /// Returns the header of [`Self::read_block`], without decoding the records.
    pub fn read_header(&self, height: u64) -> Result<Option<Header>> {
        Ok(self.read_certificate(height)?.map(|certificate| certificate.header))
    }

    pub fn read_certificate(&self, height: u64) -> Result<Option<Arc<CertifiedHeader>>> {
        if let Some(certificate) = self.shared.history.read().get_recent_certificate(height) {
            return Ok(Some(certificate));
        }
        Ok(self.read_entries(height)?.map(|(certificate, _)| certificate))
    }

    /// Returns the lowest certified height that is yet to be backfilled, if there is one.
    pub fn find_missing_height(&self) -> Option<u64> {
        Some(self.shared.backfilled_height.load(Relaxed) + 1)
            .filter(|&height| height <= self.shared.snapshot_height)
    }

    /// A hint: returns the open claim of the order `nullifier`.
    pub fn get_claim(&self, nullifier: &Nullifier) -> Option<ClaimSummary> {
        self.get_claims(&[*nullifier]).remove(0)
    }

    /// Returns [`Self::get_claim`] of each of `nullifiers`, under one lock.
    pub fn get_claims(&self, nullifiers: &[Nullifier]) -> Vec<Option<ClaimSummary>> {
        let claims = self.shared.claims.get_claims(nullifiers);
        claims.iter().map(|claim| claim.as_ref().map(|claim| claim.get_summary())).collect()
    }

    /// A hint: returns the bond balance of `account`.
    pub fn get_bond(&self, account: &PublicKey) -> BondBalance {
        self.shared.executed.read().1.get_bond(account)
    }

    /// Returns the height of the latest executed block, which may not be certified yet.
    pub fn get_executed_height(&self) -> u64 {
        self.shared.executed.read().0.height
    }

    /// A hint: returns the ledger time of the latest executed block.
    pub fn get_ledger_time_ms(&self) -> u64 {
        self.shared.executed.read().0.ledger_time_ms
    }

    /// Returns the block at `height` from memory, or else from the log, checked against its header.
    pub(crate) fn load_block(&self, height: u64) -> Result<Option<Arc<Block>>> {
        if let Some(block) = self.shared.history.read().get_recent_block(height) {
            return Ok(Some(block));
        }
        let Some((certificate, records)) = self.read_entries(height)? else { return Ok(None) };
        let byte_count =
            records.as_ref().map_or(0, |records| records.uncompressed_bytes as usize) + BLOCK_OVERHEAD_BYTES;
        let records = records.map_or(Ok(Vec::new()), |records| self.get_log(height).decompress(&records))?;
        let record_tree = build_record_tree(&records);
        if certificate.header.record_root != record_tree.get_root() {
            return Err(create_missing_error(height));
        }
        Ok(Some(Arc::new(Block { certificate, records, record_tree, byte_count })))
    }

    fn get_log(&self, height: u64) -> &RecordDecoder {
        if height <= self.shared.snapshot_height { &self.backfill_log } else { &self.log }
    }

    /// Returns the certificate of `height` and its records, which are `None` if the log omits them since there are none.
    fn read_entries(&self, height: u64) -> Result<Option<(Arc<CertifiedHeader>, Option<CompressedRecords>)>> {
        let Some((location, entry)) = self.read_block_entry(height)? else { return Ok(None) };
        if let Entry::Block { header, records } = entry
            && let Some(certificate) = self.read_own_certificate(header, location)?
        {
            return Ok(Some((certificate, Some(records))));
        }
        Ok(self.restore_certificate(height)?.map(|certificate| (certificate, None)))
    }

    /// Returns the location of `height`, and its [`Entry::Block`] or [`Entry::IdleBlock`].
    pub(crate) fn read_block_entry(&self, height: u64) -> Result<Option<(BlockLocation, Entry)>> {
        let recent_location = self.shared.history.read().get_location(height);
        let location = match recent_location {
            Some(location) => Some(location),
            None => self.shared.tables.get_row(Table::Blocks, &height.to_be_bytes())?,
        };
        let Some(location) = location else { return Ok(None) };
        match self.get_log(height).read_entry(location.block)? {
            Some(entry @ Entry::IdleBlock(_)) => Ok(Some((location, entry))),
            Some(entry @ Entry::Block { header, .. }) if header.height == height => {
                Ok(Some((location, entry)))
            }
            _ => Err(create_missing_error(height)),
        }
    }

    /// Returns `None` if the log holds no signatures of `header`, whose block is at `location`.
    pub(crate) fn read_own_certificate(
        &self,
        header: Header,
        location: BlockLocation,
    ) -> Result<Option<Arc<CertifiedHeader>>> {
        let Some(position) = location.find_certificate() else { return Ok(None) };
        match self.get_log(header.height).read_entry(position)? {
            Some(Entry::Certificate { signatures, .. }) => {
                Ok(Some(CertifiedHeader::new(header, signatures).into()))
            }
            _ => Err(create_missing_error(header.height)),
        }
    }
}

pub(crate) fn create_missing_error(height: u64) -> StoreError {
    StoreError::Corrupt(format!("the log does not hold the block at height {height}"))
}

impl Block {
    pub fn to_certified_block(&self) -> CertifiedBlock {
        CertifiedBlock {
            certificate: CertifiedHeader::clone(&self.certificate),
            records: self.records.clone(),
        }
    }
}
