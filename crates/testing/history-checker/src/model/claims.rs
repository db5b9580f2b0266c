//! The challenge game. A move needs `now < deadline`, and finalization needs `now ≥ deadline`.

use vireo_crypto::PublicKey;
// Only the encoding that `set_digest` hashes.
use vireo_ledger_rules::{Claim, Dispute};
use vireo_protocol::{Ranking, StateKey, StateValue, TradeEffects, TradeReference, VenueId, VenueStatus};

use super::LedgerModel;
use crate::{
    report::{require, violate},
    submissions::Moves,
};

pub(super) struct OpenClaim {
    pub claim: Claim,
    /// The bond account of the claim's venue.
    proposer: PublicKey,
    /// The height of the challenge, or zero.
    challenge_height: u64,
    accepted_wall_ms: u64,
    /// The wall time of the challenge, or zero.
    challenged_wall_ms: u64,
}

impl LedgerModel<'_> {
    fn has_evidence(&self, moves: &Moves, claim: &Claim) -> bool {
        let TradeReference { nullifier, venue, trade_digest, .. } = claim.reference;
        let accepted_at_ms = claim
            .challenge_deadline_ms
            .saturating_sub(self.context.configuration.parameters.challenge_window_ms);
        moves.evidence.get(&nullifier).into_iter().flatten().any(|evidence| {
            (evidence.key_set.venue, evidence.trade_digest, evidence.ranking)
                == (venue, trade_digest, claim.ranking)
                && evidence.weight <= claim.evidence_weight
                && self.configuration.is_valid(&evidence.key_set, accepted_at_ms)
        })
    }

    fn update_venue(&mut self, venue: VenueId, update: impl FnOnce(&mut VenueStatus)) {
        let status = self.venues.entry(venue).or_default();
        update(status);
        self.changes.push((StateKey::Venue(venue), StateValue::Venue(*status)));
    }

    fn release_weight(&mut self, claim: &Claim) {
        let weight = claim.evidence_weight.into();
        self.update_venue(claim.reference.venue, |status| {
            status.pending_weight = status.pending_weight.saturating_sub(weight)
        });
    }

    fn lock_bond(&mut self, account: PublicKey, amount: u64) {
        self.update_bond(account, -i128::from(amount), amount.into());
    }

    fn pay_locked_bond(&mut self, payer: PublicKey, payee: PublicKey, amount: u64) {
        self.update_bond(payer, 0, -i128::from(amount));
        self.update_bond(payee, amount.into(), 0);
    }

    fn take_claim(&mut self, reference: &TradeReference) -> Option<OpenClaim> {
        let (nullifier, height) = (reference.nullifier, self.header.height);
        let open = self.claims.remove(&nullifier).filter(|open| open.claim.reference == *reference);
        if open.is_none() && self.consumed_nullifiers.contains(&nullifier) {
            violate!(self.context, P3, "order {nullifier:.16} has another outcome at height {height}");
        } else if open.is_none() {
            violate!(
                self.context,
                P2,
                "claim {nullifier:.16} has an event at height {height}, but no escrow"
            );
        }
        open
    }

    pub(super) fn accept_claim(
        &mut self,
        effects: &TradeEffects,
        ranking: Ranking,
        evidence_weight: u16,
        challenge_deadline_ms: u64,
    ) {
        let (context, now_ms, reference) = (self.context, self.header.ledger_time_ms, effects.reference);
        let (nullifier, venue, parameters) =
            (reference.nullifier, reference.venue, &context.configuration.parameters);
        let Some(proposer) = self.find_bond_account(venue) else {
            return violate!(context, P5, "claim {nullifier:.16} names the unknown venue {venue}");
        };
        let has_window = challenge_deadline_ms == now_ms.saturating_add(parameters.challenge_window_ms);
        require!(
            context,
            P4,
            has_window,
            "claim {nullifier:.16}, accepted at {now_ms} ms, has deadline {challenge_deadline_ms} ms"
        );
        self.open_window();
        self.lock_bond(proposer, parameters.claim_bond);
        let weight_cap = parameters.max_evidence_weight / self.configuration.count_active_venues();
        self.update_venue(venue, |status| {
            status.pending_weight += u64::from(evidence_weight);
            let is_allowed = now_ms >= status.suspended_until_ms && status.pending_weight <= weight_cap;
            require!(
                context,
                P5,
                is_allowed,
                "venue {venue} made claim {nullifier:.16} while suspended or at its cap"
            );
        });
        let (lines, dispute) = (effects.lines.clone(), Dispute::Unchallenged);
        let claim = Claim { reference, lines, ranking, evidence_weight, challenge_deadline_ms, dispute };
        self.claims.insert(
            nullifier,
            OpenClaim {
                claim,
                proposer,
                challenge_height: 0,
                accepted_wall_ms: self.header.wall_time_ms,
                challenged_wall_ms: 0,
            },
        );
    }

    pub(super) fn challenge_claim(
        &mut self,
        reference: &TradeReference,
        challenger: PublicKey,
        response_deadline_ms: u64,
        moves: &Moves,
    ) {
        let Some(mut open) = self.take_claim(reference) else { return };
        let (context, now_ms, nullifier) = (self.context, self.header.ledger_time_ms, reference.nullifier);
        let parameters = &context.configuration.parameters;
        let is_allowed = open.claim.dispute == Dispute::Unchallenged
            && now_ms < self.get_challenge_end_ms(open.claim.challenge_deadline_ms);
        require!(context, P5, is_allowed, "the challenge of claim {nullifier:.16} is late or not the first");
        let has_window = response_deadline_ms == now_ms.saturating_add(parameters.response_window_ms);
        require!(
            context,
            P5,
            has_window,
            "the challenge of claim {nullifier:.16} has a wrong response deadline"
        );
        let is_signed =
            moves.challenges.get(&nullifier).is_some_and(|challengers| challengers.contains(&challenger));
        require!(
            context,
            P5,
            is_signed || !moves.is_complete,
            "no submission challenges claim {nullifier:.16}"
        );

        self.open_window();
        self.lock_bond(challenger, parameters.challenge_bond);
        (open.claim.dispute, open.challenge_height) =
            (Dispute::Open { challenger, response_deadline_ms }, self.header.height);
        open.challenged_wall_ms = self.header.wall_time_ms;
        self.claims.insert(nullifier, open);
        self.situations.record_challenge();
    }

    pub(super) fn defend_claim(&mut self, reference: &TradeReference, payer: PublicKey, moves: &Moves) {
        let Some(mut open) = self.take_claim(reference) else { return };
        let (context, now_ms, nullifier) = (self.context, self.header.ledger_time_ms, reference.nullifier);
        let parameters = &context.configuration.parameters;
        match open.claim.dispute {
            Dispute::Open { challenger, response_deadline_ms } if challenger == payer => {
                require!(
                    context,
                    P5,
                    now_ms < self.get_response_end_ms(response_deadline_ms),
                    "claim {nullifier:.16} was defended too late"
                );
                let is_proved = self.has_evidence(moves, &open.claim) || !moves.is_complete;
                require!(context, P5, is_proved, "claim {nullifier:.16} was defended without valid evidence");
                self.pay_locked_bond(challenger, open.proposer, parameters.challenge_bond);
                self.release_weight(&open.claim);
                let challenged_ms = response_deadline_ms.saturating_sub(parameters.response_window_ms);
                self.situations.record_defence(
                    reference,
                    challenger,
                    now_ms.saturating_sub(challenged_ms),
                    open.accepted_wall_ms..=open.challenged_wall_ms,
                );
                open.claim.dispute = Dispute::Defended;
            }
            _ => violate!(
                context,
                P5,
                "claim {nullifier:.16} was defended against a challenge that is not open"
            ),
        }
        self.claims.insert(nullifier, open);
    }

    pub(super) fn settle_claim(&mut self, reference: &TradeReference, was_challenged: bool) {
        let Some(OpenClaim { claim, proposer, accepted_wall_ms, .. }) = self.take_claim(reference) else {
            return;
        };
        let (context, now_ms, nullifier) = (self.context, self.header.ledger_time_ms, reference.nullifier);
        let deadline_ms = self.get_challenge_end_ms(claim.challenge_deadline_ms);
        require!(
            context,
            P4,
            now_ms >= deadline_ms,
            "claim {nullifier:.16} settled at {now_ms} ms, before its deadline {deadline_ms} ms"
        );
        let expected = if was_challenged { Dispute::Defended } else { Dispute::Unchallenged };
        require!(
            context,
            P5,
            claim.dispute == expected,
            "claim {nullifier:.16} settled without an answer to its challenge"
        );
        if claim.dispute != Dispute::Defended {
            self.release_weight(&claim);
        }
        self.release_legs(reference, &claim.lines, true);
        self.pay_locked_bond(proposer, proposer, context.configuration.parameters.claim_bond);
        self.situations.record_settlement(reference, accepted_wall_ms..=self.header.wall_time_ms);
    }

    pub(super) fn reject_claim(&mut self, reference: &TradeReference, payee: PublicKey) {
        let Some(OpenClaim { claim, proposer, accepted_wall_ms, challenged_wall_ms, .. }) =
            self.take_claim(reference)
        else {
            return;
        };
        let (context, now_ms, nullifier) = (self.context, self.header.ledger_time_ms, reference.nullifier);
        let parameters = &context.configuration.parameters;
        let is_due = matches!(claim.dispute, Dispute::Open { challenger, response_deadline_ms }
            if challenger == payee && now_ms >= self.get_response_end_ms(response_deadline_ms));
        require!(
            context,
            P5,
            is_due,
            "claim {nullifier:.16} was rejected without an overdue challenge by the bond's payee"
        );
        self.release_weight(&claim);
        self.update_venue(reference.venue, |status| {
            status.suspended_until_ms = now_ms.saturating_add(parameters.suspension_ms)
        });
        self.release_legs(reference, &claim.lines, false);
        self.pay_locked_bond(payee, payee, parameters.challenge_bond);
        self.pay_locked_bond(proposer, payee, parameters.claim_bond);
        self.situations.record_rejection(
            reference,
            accepted_wall_ms..=challenged_wall_ms,
            challenged_wall_ms..=self.header.wall_time_ms,
        );
    }

    /// Checks, after a block's challenges and defences, that no valid move of the block was without effect.
    pub(super) fn check_ignored_moves(&self, moves: &Moves) {
        let (context, now_ms) = (self.context, self.header.ledger_time_ms);
        let is_funded = |challenger| {
            self.get_bond(challenger).available >= context.configuration.parameters.challenge_bond
        };
        for (nullifier, challengers) in &moves.challenges {
            let is_ignored = self.claims.get(nullifier).is_some_and(|OpenClaim { claim, .. }| {
                claim.dispute == Dispute::Unchallenged
                    && now_ms < self.get_challenge_end_ms(claim.challenge_deadline_ms)
                    && challengers.iter().any(is_funded)
            });
            require!(context, P5, !is_ignored, "a valid challenge of claim {nullifier:.16} was ignored");
        }
        for nullifier in moves.evidence.keys() {
            let is_ignored = self.claims.get(nullifier).is_some_and(|open| {
                matches!(open.claim.dispute, Dispute::Open { response_deadline_ms, .. } if now_ms < self.get_response_end_ms(response_deadline_ms))
                    && open.challenge_height < self.header.height
                    && self.has_evidence(moves, &open.claim)
            });
            require!(context, P5, !is_ignored, "valid evidence for claim {nullifier:.16} was ignored");
        }
    }
}
