//! Checks a [`HoldingQuery`] against the end of its account's stream.
//!
//! A note was held at the record time if it has ever existed, its trade, payment or netting step did not begin later, and it was
//! not spent until then. The node's last checkpoint shows that for the notes that it holds, and the records since the
//! checkpoint or since the record time, whichever is earlier, show it for the others.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::PublicKey;
use vireo_protocol::{
    Note, Nullifier, StateKey, StateValue, Stream, list_input_nullifiers,
    rpc::{Cursor, HoldingQuery},
};

use crate::{
    CertifiedLedger,
    block_summaries::{BlockSummaries, Fingerprint, get_fingerprint},
    note_visitor::{NoteVisitor, visit_event},
    redaction::BLOCK_OVERHEAD_RECORDS,
};

/// The state of a pass over one account's records, newest first. Later blocks do not invalidate it.
pub(crate) struct Scan {
    account: PublicKey,
    record_time_ms: u64,
    checkpoint_height: u64,
    /// The number of the account's first records that may still need a visit.
    unscanned_count: u64,
    note_ids: BTreeSet<Nullifier>,
    origins: BTreeSet<Nullifier>,
    /// Of `note_ids` and `origins`.
    fingerprints: BTreeSet<Fingerprint>,
    /// The listed notes that are not yet known to have existed.
    unproven_ids: BTreeSet<Nullifier>,
    /// Whether each final claim among `origins` has settled, until the scan reaches the record that has its legs.
    outcomes: BTreeMap<Nullifier, bool>,
    is_refuted: bool,
}

impl Scan {
    /// Returns `None` unless the ledger has passed the record time and has records of the account.
    pub fn start<L: CertifiedLedger>(ledger: &L, query: &HoldingQuery) -> Result<Option<Self>, L::Error> {
        let note_ids: BTreeSet<_> = list_input_nullifiers(query.account, &query.notes).collect();
        let mut unproven_ids = note_ids.clone();
        let checkpoint_height = ledger.remove_checkpointed_notes(&mut unproven_ids)?;
        let (key, height) =
            (StateKey::RecordCount(Stream::Account(query.account)), ledger.get_certified_height());
        let is_past =
            ledger.inspect_block(height, |block, _| block.header.ledger_time_ms > query.ledger_time_ms)?;
        let record_count = ledger.find_state(height).and_then(|state| state.get_value(&key));
        let (Some(true), Some(StateValue::RecordCount(unscanned_count))) = (is_past, record_count) else {
            return Ok(None);
        };
        let origins: BTreeSet<_> = query.notes.iter().map(|note| note.origin.nullifier).collect();
        Ok(Some(Self {
            account: query.account,
            record_time_ms: query.ledger_time_ms,
            checkpoint_height,
            unscanned_count,
            is_refuted: note_ids.len() != query.notes.len(),
            fingerprints: note_ids.iter().chain(&origins).map(get_fingerprint).collect(),
            note_ids,
            origins,
            unproven_ids,
            outcomes: BTreeMap::new(),
        }))
    }

    /// Visits blocks until they hold `max_record_count` records of any account, and returns how many they held.
    ///
    /// A block whose summary names none of the scan's ids is not read, and counts as one record.
    pub fn visit_blocks<L: CertifiedLedger>(
        &mut self,
        ledger: &L,
        summaries: &mut BlockSummaries,
        max_record_count: usize,
    ) -> Result<usize, L::Error> {
        let (stream, mut record_count) = (Stream::Account(self.account), 0);
        while self.get_result().is_none() && record_count < max_record_count {
            let Some(height) =
                ledger.find_record_height(Cursor { stream, sequence: self.unscanned_count - 1 })?
            else {
                self.is_refuted = true;
                break;
            };
            if let Some(summary) = summaries.find_account(height, &self.account)
                && !summary.fingerprints.iter().any(|fingerprint| self.fingerprints.contains(fingerprint))
            {
                self.unscanned_count = summary.first_sequence;
                self.finish_block(height, summary.ledger_time_ms);
                record_count += 1;
                continue;
            }
            let inspected = ledger.inspect_block(height, |block, records| {
                let (account, ledger_time_ms) = (self.account, block.header.ledger_time_ms);
                let is_late = ledger_time_ms > self.record_time_ms;
                for record in records.iter().rev() {
                    if let Some((_, sequence)) = record.list_positions().find(|(other, _)| *other == stream) {
                        visit_event(self, account, &record.event, is_late);
                        self.unscanned_count = sequence;
                    }
                }
                self.finish_block(height, ledger_time_ms);
                summaries.add_block(height, ledger_time_ms, records);
                record_count += records.len() + BLOCK_OVERHEAD_RECORDS;
            })?;
            self.is_refuted |= inspected.is_none();
        }
        Ok(record_count)
    }

    /// Ends the scan if the checkpoint covers all earlier blocks.
    fn finish_block(&mut self, height: u64, ledger_time_ms: u64) {
        if ledger_time_ms <= self.record_time_ms
            && height <= self.checkpoint_height
            && self.outcomes.is_empty()
        {
            self.unscanned_count = 0;
        }
    }

    /// Returns whether the account held the notes, once the visited blocks decide that.
    pub fn get_result(&self) -> Option<bool> {
        (self.is_refuted || self.unscanned_count == 0)
            .then_some(!self.is_refuted && self.unproven_ids.is_empty())
    }
}

impl NoteVisitor for Scan {
    fn visit_outcome(&mut self, origin: Nullifier, is_settled: bool) {
        if self.origins.contains(&origin) {
            self.outcomes.insert(origin, is_settled);
        }
    }

    fn take_outcome(&mut self, origin: &Nullifier) -> Option<bool> {
        self.outcomes.remove(origin)
    }

    fn visit_notes(
        &mut self,
        origin: &Nullifier,
        spent_ids: &[Nullifier],
        created_notes: impl Iterator<Item = Note>,
        is_late: bool,
    ) {
        for id in spent_ids.iter().filter(|id| self.note_ids.contains(id)) {
            self.is_refuted |= !is_late;
            self.unproven_ids.remove(id);
        }
        if self.origins.contains(origin) {
            self.is_refuted |= is_late;
            created_notes.for_each(|note| _ = self.unproven_ids.remove(&note.compute_nullifier()));
        }
    }
}
