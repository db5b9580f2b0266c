//! What each event does to one account's notes.

use vireo_crypto::PublicKey;
use vireo_protocol::{
    Event, Note, Nullifier, Party, TradeEffects, compute_note_ids, compute_proceeds_origin, list_leg_notes,
};

/// Receives an account's events, newest first.
pub(crate) trait NoteVisitor {
    /// The step `origin` has spent `spent_ids`, and created `created_notes`.
    fn visit_notes(
        &mut self,
        origin: &Nullifier,
        spent_ids: &[Nullifier],
        created_notes: impl Iterator<Item = Note>,
        is_late: bool,
    );

    /// The claim `origin` has become final.
    fn visit_outcome(&mut self, origin: Nullifier, is_settled: bool);

    /// Returns whether the claim `origin` has settled, if the visitor has kept its outcome.
    fn take_outcome(&mut self, origin: &Nullifier) -> Option<bool>;
}

/// `is_late` tells whether the event follows the record time.
pub(crate) fn visit_event(visitor: &mut impl NoteVisitor, account: PublicKey, event: &Event, is_late: bool) {
    match event {
        Event::TradeSettled(effects) => visit_trade(visitor, account, effects, Some(true), is_late),
        Event::ClaimAccepted { effects, .. } => {
            let is_settled = visitor.take_outcome(&effects.reference.nullifier);
            visit_trade(visitor, account, effects, is_settled, is_late);
        }
        Event::ClaimSettled { reference, .. } | Event::ClaimRejected { reference, .. }
            if [reference.client, reference.dealer].contains(&account) =>
        {
            visitor.visit_outcome(reference.nullifier, matches!(event, Event::ClaimSettled { .. }));
        }
        Event::PaymentApplied(effects) => {
            let created_notes = effects.list_payout_notes().flat_map(|(_, notes)| notes);
            visitor.visit_notes(&effects.nullifier, &effects.spent_notes, created_notes, is_late);
        }
        // An escrow counts for its tenderer from the tender on, under the id that a release gives it.
        Event::SetTendered(tendered) if tendered.set.tenderer == account => {
            let set_id = tendered.set.compute_id();
            visitor.visit_notes(&set_id, &[], tendered.set.list_escrow_notes(set_id), is_late);
        }
        Event::SetSettled(set) if set.tenderer == account => {
            let set_id = set.compute_id();
            let escrow_ids = compute_note_ids(set.list_escrow_notes(set_id));
            let origin = compute_proceeds_origin(set_id);
            visitor.visit_notes(&origin, &escrow_ids, set.list_proceeds_notes(set_id), is_late);
        }
        Event::SetReleased { released, .. } if released.set.tenderer == account => {
            let set_id = released.set.compute_id();
            visitor.visit_notes(&set_id, &[], released.set.list_escrow_notes(set_id), false);
        }
        Event::NettingApplied(effects) => {
            visitor.visit_notes(&effects.nullifier, &effects.spent_notes, effects.list_notes(), is_late);
        }
        // The legs of a booked trade are no notes, so they earn no coupon.
        Event::TradeBooked(_)
        | Event::SetTendered(_)
        | Event::SetSettled(_)
        | Event::SetCancelled(_)
        | Event::SetReleased { .. }
        | Event::ClaimSettled { .. }
        | Event::ClaimRejected { .. }
        | Event::ClaimChallenged { .. }
        | Event::ClaimDefended { .. }
        | Event::InstructionRefused { .. }
        | Event::BatchExecuted { .. }
        | Event::BondChanged { .. }
        | Event::OperationRefused { .. }
        | Event::ConfigurationChanged(_)
        | Event::WindowsStarted { .. } => {}
    }
}

fn visit_trade(
    visitor: &mut impl NoteVisitor,
    account: PublicKey,
    effects: &TradeEffects,
    is_settled: Option<bool>,
    is_late: bool,
) {
    let reference = &effects.reference;
    for party in Party::ALL.into_iter().filter(|party| reference.get_account(*party) == account) {
        let payer = is_settled.map(|is_settled| if is_settled { party.get_counterparty() } else { party });
        let legs =
            payer.into_iter().flat_map(|payer| list_leg_notes(reference, &effects.lines, payer, party));
        let created_notes = effects.list_change_notes(party).chain(legs);
        visitor.visit_notes(
            &reference.nullifier,
            &effects.get_party(party).spent_notes,
            created_notes,
            is_late,
        );
    }
}
