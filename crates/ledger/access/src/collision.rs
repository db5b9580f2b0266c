//! Tells a quote whose notes were spent during its auction from one whose dealer did not hold them.

use std::collections::BTreeSet;

use vireo_protocol::{
    Event, Nullifier, Party, Record, Stream,
    rpc::{COLLISION_AGE_STEP_MS, CollisionQuery, Cursor, ReadResult},
};

use crate::{CertifiedLedger, redaction::BLOCK_OVERHEAD_RECORDS};

const MAX_EXAMINED_RECORDS: usize = 1 << 17;

fn find_sequence(record: &Record, stream: Stream) -> Option<u64> {
    record.list_positions().find(|(other, _)| *other == stream).map(|(_, sequence)| sequence)
}

/// Removes the notes that `event` of their owner's stream explains.
fn remove_explained_notes(note_ids: &mut BTreeSet<Nullifier>, event: &Event) {
    match event {
        Event::TradeSettled(effects) | Event::ClaimAccepted { effects, .. } => {
            let spent_ids = Party::ALL.into_iter().flat_map(|party| &effects.get_party(party).spent_notes);
            spent_ids.for_each(|id| _ = note_ids.remove(id));
        }
        Event::PaymentApplied(effects) => effects.spent_notes.iter().for_each(|id| _ = note_ids.remove(id)),
        // A quote can spend the outputs of a split whose inputs another trade has taken. The event does not list them.
        Event::OperationRefused { .. } => note_ids.clear(),
        _ => {}
    }
}

/// Reads the dealer's stream backwards from the refusal, until it has explained every missing note or left the period.
pub fn check_collision<L: CertifiedLedger>(
    ledger: &L,
    query: &CollisionQuery,
) -> Result<ReadResult, L::Error> {
    let Some(note_ids) = ledger.find_missing_notes(query.height, &query.trade_digest) else {
        return Ok(ReadResult::Unavailable);
    };
    let refusal = ledger.inspect_block(query.height, |block, records| {
        records.iter().find_map(|record| match record.event {
            Event::InstructionRefused { reference, .. }
                if (reference.client, reference.trade_digest) == (query.client, query.trade_digest) =>
            {
                let stream = Stream::Account(reference.dealer);
                Some((stream, find_sequence(record, stream)?, block.header.ledger_time_ms))
            }
            _ => None,
        })
    })?;
    let Some((stream, mut unscanned_count, refused_ms)) = refusal.flatten() else {
        return Ok(ReadResult::Unavailable);
    };
    let step_count = query.max_age_ms.div_ceil(COLLISION_AGE_STEP_MS).max(1);
    let min_time_ms = refused_ms.saturating_sub(step_count.saturating_mul(COLLISION_AGE_STEP_MS));
    let (mut note_ids, mut examined_count) = (BTreeSet::from_iter(note_ids), 0);
    while let Some(sequence) = unscanned_count.checked_sub(1).filter(|_| !note_ids.is_empty()) {
        let height = ledger.find_record_height(Cursor { stream, sequence })?;
        let Some(height) = height.filter(|_| examined_count < MAX_EXAMINED_RECORDS) else {
            return Ok(ReadResult::Unavailable);
        };
        let inspected = ledger.inspect_block(height, |block, records| {
            examined_count += records.len() + BLOCK_OVERHEAD_RECORDS;
            if block.header.ledger_time_ms < min_time_ms {
                return unscanned_count = 0;
            }
            for record in records {
                if let Some(sequence) = find_sequence(record, stream) {
                    remove_explained_notes(&mut note_ids, &record.event);
                    unscanned_count = unscanned_count.min(sequence);
                }
            }
        })?;
        if inspected.is_none() {
            return Ok(ReadResult::Unavailable);
        }
    }
    Ok(ReadResult::Collision(note_ids.is_empty()))
}
