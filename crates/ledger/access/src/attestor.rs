//! Signs the holdings that a [`Scan`] shows true.
//!
//! One query does a bounded amount of work. A gateway repeats its query until it has enough signatures, and each
//! repetition continues the scan, so no number of later trades keeps a holder from its coupon.

use std::collections::BTreeMap;

use vireo_crypto::{Digest, Point, PublicKey, SigningKey, hash};
use vireo_protocol::{
    NetworkId,
    rpc::{HoldingQuery, HoldingStatement, MAX_NOTES_PER_HOLDING_QUERY, ReadResult},
};

use crate::{CertifiedLedger, block_summaries::BlockSummaries, holdings::Scan};

const MAX_RECORDS_PER_QUERY: usize = 1 << 20;
/// A scan is saved once it takes this fraction of a query's limit. That includes a finished one, whose answer may
/// reach the gateway after its timeout.
const MIN_SAVED_SHARE_DIVISOR: usize = 16;
/// Past any of these limits, a new scan starts again with each query until saved ones have expired.
const MAX_SAVED_SCANS: usize = 4_096;
const MAX_SAVED_SCANS_PER_ACCOUNT: usize = 4;
const MAX_SAVED_NOTES: usize = 1 << 20;
/// The ledger time for which a scan stays saved after its latest query.
const SAVED_SCAN_LIFETIME_MS: u64 = 3_600_000;

struct SavedScan {
    scan: Scan,
    account: PublicKey,
    note_count: usize,
    expiry_ms: u64,
}

pub struct HoldingAttestor {
    max_records_per_query: usize,
    /// By the digest of the query.
    saved_scans: BTreeMap<Digest, SavedScan>,
    summaries: BlockSummaries,
}

impl Default for HoldingAttestor {
    fn default() -> Self {
        Self::new(MAX_RECORDS_PER_QUERY)
    }
}

impl HoldingAttestor {
    pub fn new(max_records_per_query: usize) -> Self {
        Self { max_records_per_query, saved_scans: BTreeMap::new(), summaries: BlockSummaries::default() }
    }

    /// Signs the statement of each asset of `query`, in ascending order of asset, once all of them are shown true.
    pub fn attest_holdings<L: CertifiedLedger>(
        &mut self,
        ledger: &L,
        network_id: &NetworkId,
        signing_key: &SigningKey,
        query: &HoldingQuery,
    ) -> Result<ReadResult, L::Error> {
        if query.notes.len() > MAX_NOTES_PER_HOLDING_QUERY
            || !query.notes.iter().all(|note| query.origins.contains(note))
            || !self.check_holdings(ledger, query)?
        {
            return Ok(ReadResult::Unavailable);
        }
        let mut totals = BTreeMap::<_, Point>::new();
        for note in &query.notes {
            *totals.entry(note.asset).or_default() +=
                note.commitment.decompress().expect("the note was on the ledger");
        }
        let HoldingQuery { account, ledger_time_ms, .. } = *query;
        let statements = totals.into_iter().map(|(asset, total)| HoldingStatement {
            account,
            ledger_time_ms,
            asset,
            total: total.compress(),
        });
        Ok(ReadResult::Holdings(
            statements
                .map(|statement| signing_key.sign(&statement.compute_digest(network_id, query.origins)))
                .collect(),
        ))
    }

    fn check_holdings<L: CertifiedLedger>(
        &mut self,
        ledger: &L,
        query: &HoldingQuery,
    ) -> Result<bool, L::Error> {
        let digest = hash("vireo/holding-query", query);
        let saved_scan = self.saved_scans.remove(&digest).map(|saved| saved.scan);
        let was_saved = saved_scan.is_some();
        let Some(mut scan) = (if was_saved { saved_scan } else { Scan::start(ledger, query)? }) else {
            return Ok(false);
        };
        let record_count = scan.visit_blocks(ledger, &mut self.summaries, self.max_records_per_query)?;
        let is_long = was_saved || record_count >= self.max_records_per_query / MIN_SAVED_SHARE_DIVISOR;
        let result = scan.get_result();
        if is_long
            && result != Some(false)
            && let Some(now_ms) =
                ledger.inspect_block(ledger.get_certified_height(), |block, _| block.header.ledger_time_ms)?
        {
            self.saved_scans.retain(|_, saved| now_ms < saved.expiry_ms);
            if !self.can_save(query) {
                // The earlier parts of a large holding must not keep its next part from being saved.
                self.saved_scans
                    .retain(|_, saved| saved.account != query.account || saved.scan.get_result().is_none());
            }
            if self.can_save(query) {
                let (account, note_count) = (query.account, query.notes.len());
                let expiry_ms = now_ms + SAVED_SCAN_LIFETIME_MS;
                self.saved_scans.insert(digest, SavedScan { scan, account, note_count, expiry_ms });
            }
        }
        Ok(result == Some(true))
    }

    fn can_save(&self, query: &HoldingQuery) -> bool {
        let scans = || self.saved_scans.values();
        scans().len() < MAX_SAVED_SCANS
            && scans().filter(|saved| saved.account == query.account).count() < MAX_SAVED_SCANS_PER_ACCOUNT
            && scans().map(|saved| saved.note_count).sum::<usize>() + query.notes.len() <= MAX_SAVED_NOTES
    }
}
