//! Checks a [`HoldingQuery`] against the end of its account's stream.
//!
//! A note was held at the record time if it has ever existed, its trade or payment did not begin later, and it was
//! not spent until then. The node's last checkpoint shows that for the notes that it holds, and the records since the
//! checkpoint or since the record time, whichever is earlier, show it for the others.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::{Point, SigningKey};
use vireo_protocol::{
    Event, NetworkId, Note, Nullifier, Party, StateKey, StateValue, Stream, TradeEffects,
    list_input_nullifiers, list_leg_notes,
    rpc::{Cursor, HoldingQuery, HoldingStatement, MAX_NOTES_PER_HOLDING_QUERY, ReadResult},
};

use crate::{CertifiedLedger, redaction::BLOCK_OVERHEAD_RECORDS};

/// The most records of any account that a node examines for one query, in the blocks that hold the holder's.
const MAX_SCANNED_RECORDS: usize = 1 << 22;

/// The state of a pass over one account's records, newest first.
struct Scan<'a> {
    query: &'a HoldingQuery,
    note_ids: BTreeSet<Nullifier>,
    origins: BTreeSet<Nullifier>,
    /// The listed notes that are not yet known to have existed.
    unproven_ids: BTreeSet<Nullifier>,
    /// Whether each final claim among `origins` has settled, until the scan reaches the record that has its legs.
    outcomes: BTreeMap<Nullifier, bool>,
    is_refuted: bool,
}

impl Scan<'_> {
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
                    && [reference.client, reference.dealer].contains(&self.query.account) =>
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
        let (reference, account) = (&effects.reference, self.query.account);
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

fn check_holdings<L: CertifiedLedger>(ledger: &L, query: &HoldingQuery) -> Result<bool, L::Error> {
    if query.notes.len() > MAX_NOTES_PER_HOLDING_QUERY {
        return Ok(false);
    }
    let note_ids: BTreeSet<_> = list_input_nullifiers(query.account, &query.notes).collect();
    let mut scan = Scan {
        query,
        is_refuted: note_ids.len() != query.notes.len(),
        unproven_ids: note_ids.clone(),
        note_ids,
        origins: query.notes.iter().map(|note| note.origin.nullifier).collect(),
        outcomes: BTreeMap::new(),
    };
    let checkpoint_height = ledger.remove_checkpointed_notes(&mut scan.unproven_ids)?;
    let (stream, certified_height) = (Stream::Account(query.account), ledger.get_certified_height());
    let is_past = ledger
        .inspect_block(certified_height, |block, _| block.header.ledger_time_ms > query.ledger_time_ms)?;
    let record_count =
        ledger.find_state(certified_height).and_then(|state| state.get_value(&StateKey::RecordCount(stream)));
    let (Some(true), Some(StateValue::RecordCount(mut unscanned_count))) = (is_past, record_count) else {
        return Ok(false);
    };
    let (mut scanned_count, mut is_complete) = (0, false);
    while unscanned_count > 0 && !is_complete && !scan.is_refuted {
        let Some(height) = ledger.find_record_height(Cursor { stream, sequence: unscanned_count - 1 })?
        else {
            return Ok(false);
        };
        let inspected = ledger.inspect_block(height, |block, records| {
            let is_late = block.header.ledger_time_ms > query.ledger_time_ms;
            for record in records.iter().rev() {
                if let Some((_, sequence)) = record.list_positions().find(|(other, _)| *other == stream) {
                    scan.visit_event(&record.event, is_late);
                    unscanned_count = sequence;
                }
            }
            scanned_count += records.len() + BLOCK_OVERHEAD_RECORDS;
            is_complete = !is_late && height <= checkpoint_height && scan.outcomes.is_empty();
        })?;
        scan.is_refuted |= inspected.is_none() || scanned_count > MAX_SCANNED_RECORDS;
    }
    Ok(!scan.is_refuted && scan.unproven_ids.is_empty())
}

/// Signs the statement of each asset of `query`, in ascending order of asset, if the node can show all of them true.
pub fn attest_holdings<L: CertifiedLedger>(
    ledger: &L,
    network_id: &NetworkId,
    signing_key: &SigningKey,
    query: &HoldingQuery,
) -> Result<ReadResult, L::Error> {
    if !check_holdings(ledger, query)? {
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
        statements.map(|statement| signing_key.sign(&statement.compute_digest(network_id))).collect(),
    ))
}
