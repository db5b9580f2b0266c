//! Checks a [`HoldingQuery`] against the end of its account's stream.
//!
//! A note was held at the record time if it has ever existed, its trade or payment did not begin later, and it was
//! not spent until then. The node's last checkpoint shows that for the notes that it holds, and the records since the
//! checkpoint or since the record time, whichever is earlier, show it for the others.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::PublicKey;
use vireo_protocol::{
    Event, Note, Nullifier, Party, StateKey, StateValue, Stream, TradeEffects, list_input_nullifiers,
    list_leg_notes,
    rpc::{Cursor, HoldingQuery},
};

use crate::{CertifiedLedger, redaction::BLOCK_OVERHEAD_RECORDS};

/// The state of a pass over one account's records, newest first. Later blocks do not invalidate it.
pub(crate) struct Scan {
    account: PublicKey,
    record_time_ms: u64,
    checkpoint_height: u64,
    /// The number of the account's first records that may still need a visit.
    unscanned_count: u64,
    note_ids: BTreeSet<Nullifier>,
    origins: BTreeSet<Nullifier>,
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
        Ok(Some(Self {
            account: query.account,
            record_time_ms: query.ledger_time_ms,
            checkpoint_height,
            unscanned_count,
            is_refuted: note_ids.len() != query.notes.len(),
            note_ids,
            origins: query.notes.iter().map(|note| note.origin.nullifier).collect(),
            unproven_ids,
            outcomes: BTreeMap::new(),
        }))
    }

    /// Visits blocks until they hold `max_record_count` records of any account, and returns how many they held.
    pub fn visit_blocks<L: CertifiedLedger>(
        &mut self,
        ledger: &L,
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
            let inspected = ledger.inspect_block(height, |block, records| {
                let is_late = block.header.ledger_time_ms > self.record_time_ms;
                for record in records.iter().rev() {
                    if let Some((_, sequence)) = record.list_positions().find(|(other, _)| *other == stream) {
                        self.visit_event(&record.event, is_late);
                        self.unscanned_count = sequence;
                    }
                }
                record_count += records.len() + BLOCK_OVERHEAD_RECORDS;
                if !is_late && height <= self.checkpoint_height && self.outcomes.is_empty() {
                    self.unscanned_count = 0;
                }
            })?;
            self.is_refuted |= inspected.is_none();
        }
        Ok(record_count)
    }

    /// Returns whether the account held the notes, once the visited blocks decide that.
    pub fn get_result(&self) -> Option<bool> {
        (self.is_refuted || self.unscanned_count == 0)
            .then_some(!self.is_refuted && self.unproven_ids.is_empty())
    }

    /// `is_late` tells whether the event follows the record time.
    fn visit_event(&mut self, event: &Event, is_late: bool) {
        match event {
            Event::TradeSettled(effects) => self.visit_trade(effects, Some(true), is_late),
            Event::ClaimAccepted { effects, .. } => {
                let is_settled = self.outcomes.remove(&effects.reference.nullifier);
                self.visit_trade(effects, is_settled, is_late);
            }
            Event::ClaimSettled { reference, .. } | Event::ClaimRejected { reference, .. }
                if self.origins.contains(&reference.nullifier)
                    && [reference.client, reference.dealer].contains(&self.account) =>
            {
                self.outcomes.insert(reference.nullifier, matches!(event, Event::ClaimSettled { .. }));
            }
            Event::PaymentApplied(effects) => {
                let created_notes = effects.list_payout_notes().flat_map(|(_, notes)| notes);
                self.visit_notes(&effects.nullifier, &effects.spent_notes, created_notes, is_late);
            }
            _ => {}
        }
    }

    fn visit_trade(&mut self, effects: &TradeEffects, is_settled: Option<bool>, is_late: bool) {
        let (reference, account) = (&effects.reference, self.account);
        for party in Party::ALL.into_iter().filter(|party| reference.get_account(*party) == account) {
            let payer =
                is_settled.map(|is_settled| if is_settled { party.get_counterparty() } else { party });
            let legs =
                payer.into_iter().flat_map(|payer| list_leg_notes(reference, &effects.lines, payer, party));
            let created_notes = effects.list_change_notes(party).chain(legs);
            self.visit_notes(
                &reference.nullifier,
                &effects.get_party(party).spent_notes,
                created_notes,
                is_late,
            );
        }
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
