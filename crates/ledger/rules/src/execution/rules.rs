//! Decides the event, if any, that each item causes. Every check precedes the event, so an item applies
//! completely or not at all. A move needs an open window; finalization needs one that has ended.

use std::sync::Arc;

use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::{
    BondChange, BondOperation, ChallengeBatch, Event, Nullifier, Parameters, PaymentEffects, PaymentKind,
    Record, Refusal, SignedChange, VenueId,
};

use super::{
    LedgerError, MAX_BOND_TOTAL, MAX_OPEN_STATE_ENTRIES, Transition,
    block_sets::{BlockSets, Lookups},
    deadlines::OpenWindows,
};
use crate::{
    Claim, Dispute, Storage, VerifiedSubmission,
    validation::{Action, VerifiedBatch, VerifiedEvidence, VerifiedInstruction},
};

pub(super) type Result<T, S> = std::result::Result<T, LedgerError<<S as Storage>::Error>>;

/// What payments, bond operations and netting submissions have in common.
pub(super) struct Operation {
    pub nullifier: Nullifier,
    pub digest: Digest,
    pub account: PublicKey,
    pub expiry_ms: u64,
    pub is_signed_by_issuer: bool,
}

pub(super) struct Executor<'a, S> {
    pub transition: Transition<'a, S>,
    pub now_ms: u64,
    /// A window that this block opens or starts cannot end in it, so this holds for the whole block.
    open_windows: OpenWindows,
    records: Vec<Record>,
}

impl<'a, S: Storage> Executor<'a, S> {
    pub fn new(transition: Transition<'a, S>) -> Self {
        let (ledger, now_ms) = (&*transition.ledger, transition.header.ledger_time_ms);
        let open_windows = OpenWindows::new(&ledger.windows, &ledger.configuration.parameters, now_ms);
        Self { transition, now_ms, open_windows, records: Vec::new() }
    }

    pub fn finish(mut self) -> (Transition<'a, S>, Vec<Record>) {
        self.transition
            .append_salts(self.records.iter_mut().map(|record| (&record.event, &mut record.sequences)));
        (self.transition, self.records)
    }

    pub fn start_windows(&mut self, certified_height: u64) -> Result<(), S> {
        let unstarted = self.transition.ledger.windows.find_first_unstarted();
        if unstarted.is_some_and(|windows| windows.height <= certified_height) {
            self.emit_event(Event::WindowsStarted { certified_height })?;
        }
        Ok(())
    }

    /// Deadlines follow evidence, so that a late defence settles at once, and precede new claims, so that those
    /// can use the bonds released.
    pub fn execute_submissions(&mut self, submissions: &[Arc<VerifiedSubmission>]) -> Result<(), S> {
        let actions = || submissions.iter().map(|submission| &submission.0);
        let lookups = self.list_lookups(actions());
        // Apart from netting sets, each of these nullifiers causes at most one record.
        let item_count = lookups.nullifiers.len();
        self.transition.sets =
            BlockSets::load(&self.transition.ledger.storage, lookups).map_err(LedgerError::Storage)?;
        for action in actions() {
            if let Action::Evidence(items) = action {
                items.iter().try_for_each(|evidence| self.execute_evidence(evidence))?;
            }
        }
        for action in actions() {
            if let Action::Challenges(batch) = action {
                self.execute_challenges(batch)?;
            }
        }
        self.finalize_due_claims(item_count)?;
        actions().try_for_each(|action| match action {
            Action::Evidence(_) | Action::Challenges(_) => Ok(()),
            Action::Instructions(batch) => self.execute_batch(batch),
            // A superseded key causes no event, so it can neither grow the state nor consume a digest.
            Action::Payment { issuer_key_id: Some(id), .. }
            | Action::Bond { issuer_key_id: Some(id), .. }
                if self.transition.ledger.accounts.is_superseded(*id) =>
            {
                Ok(())
            }
            Action::Payment { effects, expiry_ms, .. } => self.execute_payment(effects, *expiry_ms),
            Action::Bond { operation, digest, .. } => self.execute_bond_operation(operation, *digest),
            Action::Change(signed) => self.execute_change(signed),
            Action::Netting(netting) => self.execute_netting(netting),
        })
    }

    fn list_lookups<'s>(&self, actions: impl Iterator<Item = &'s Action>) -> Lookups {
        let (mut notes, mut nullifiers) = (Vec::new(), Vec::new());
        for action in actions {
            match action {
                Action::Instructions(batch) => {
                    nullifiers.push(Nullifier(batch.digest.0));
                    for VerifiedInstruction { effects, .. } in &batch.instructions {
                        nullifiers.push(effects.reference.nullifier);
                        notes.extend(effects.client.spent_notes.iter().chain(&effects.dealer.spent_notes));
                    }
                }
                Action::Payment { effects, .. } => {
                    nullifiers.extend([effects.nullifier, Nullifier(effects.digest.0)]);
                    notes.extend(&effects.spent_notes);
                }
                Action::Bond { operation, digest, .. } => {
                    let network_id = self.transition.ledger.configuration.get_network_id();
                    nullifiers.extend([operation.compute_nullifier(network_id), Nullifier(digest.0)]);
                }
                Action::Netting(netting) => {
                    nullifiers.extend([netting.effects.nullifier, Nullifier(netting.effects.digest.0)]);
                    netting.append_tested_ids(&mut notes);
                }
                Action::Evidence(_) | Action::Challenges(_) | Action::Change(_) => {}
            }
        }
        Lookups { notes, nullifiers }
    }

    /// Validation has checked `signed` against the changes before its number. Nothing follows an epoch's last change.
    fn execute_change(&mut self, signed: &SignedChange) -> Result<(), S> {
        let header = &self.transition.header;
        if signed.change.number != header.change_count + 1 || header.is_last_of_epoch {
            return Ok(());
        }
        self.emit_event(Event::ConfigurationChanged(Box::new(signed.clone())))
    }

    pub fn emit_event(&mut self, event: Event) -> Result<(), S> {
        let sequences = self.transition.apply_event(&event)?;
        self.records.push(Record { event, sequences });
        Ok(())
    }

    /// A decision committee defends the claims that were accepted while its keys were valid, however late.
    fn execute_evidence(&mut self, evidence: &VerifiedEvidence) -> Result<(), S> {
        if let Some(claim) = self.get_claim_before_deadline(&evidence.claim)
            && let Dispute::Open { challenger, .. } = claim.dispute
            && evidence.key_set.venue == claim.reference.venue
            && let accepted_at_ms = claim.challenge_deadline_ms - self.get_parameters().challenge_window_ms
            && self.transition.ledger.venues.is_valid(&evidence.key_set, accepted_at_ms)
            && evidence.trade_digest == claim.reference.trade_digest
            && evidence.ranking == claim.ranking
            && evidence.weight <= claim.evidence_weight
        {
            self.emit_event(Event::ClaimDefended { reference: claim.reference, challenger })?;
        }
        Ok(())
    }

    /// The first challenge takes a claim. Any other costs nothing and extends nothing.
    fn execute_challenges(&mut self, batch: &ChallengeBatch) -> Result<(), S> {
        if self.now_ms >= batch.expiry_ms {
            return Ok(());
        }
        let challenger = batch.challenger;
        let response_deadline_ms = self.now_ms + self.get_parameters().response_window_ms;
        for nullifier in &batch.claims {
            let Some(claim) = self.get_claim_before_deadline(nullifier) else { continue };
            if claim.dispute != Dispute::Unchallenged {
                continue;
            }
            if self.transition.get_bond(challenger).available < self.get_parameters().challenge_bond {
                break;
            }
            let reference = claim.reference;
            self.emit_event(Event::ClaimChallenged { reference, challenger, response_deadline_ms })?;
        }
        Ok(())
    }

    /// Also reserves capacity for `later_record_count` records after those of the claims.
    fn finalize_due_claims(&mut self, later_record_count: usize) -> Result<(), S> {
        let Transition { ledger, sets, .. } = &mut self.transition;
        let nullifiers = ledger.deadlines.list_due(self.open_windows, sets.get_claim_updates());
        self.transition.sets.load_claims(&self.transition.ledger.storage, &nullifiers);
        self.records.reserve_exact(nullifiers.len() + later_record_count);
        for nullifier in nullifiers {
            let claim =
                self.transition.get_claim(nullifier).expect("the deadline index lists only open claims");
            let Claim { reference, dispute, .. } = **claim;
            self.emit_event(match dispute {
                Dispute::Unchallenged => Event::ClaimSettled { reference, was_challenged: false },
                Dispute::Defended => Event::ClaimSettled { reference, was_challenged: true },
                Dispute::Open { challenger, .. } => Event::ClaimRejected { reference, challenger },
            })?;
        }
        Ok(())
    }

    /// A batch under expired keys has no event, so those keys cannot grow the state.
    fn execute_batch(&mut self, batch: &VerifiedBatch) -> Result<(), S> {
        let is_valid = |key_set| self.transition.ledger.venues.is_valid(key_set, self.now_ms);
        if !batch.revisions.list_key_sets(batch.venue).iter().all(is_valid)
            || self.transition.sets.is_consumed(&Nullifier(batch.digest.0))
        {
            return Ok(());
        }
        let mut refusals = Vec::new();
        for (index, instruction) in (0..).zip(&batch.instructions) {
            let effects = &instruction.effects;
            let event = match (self.find_trade_refusal(instruction), instruction.claim_weight) {
                (None, None) if instruction.is_netted => Event::TradeBooked(effects.clone()),
                (None, None) => Event::TradeSettled(effects.clone()),
                (None, Some(evidence_weight)) => Event::ClaimAccepted {
                    effects: effects.clone(),
                    ranking: instruction.ranking,
                    evidence_weight,
                    challenge_deadline_ms: self.now_ms + self.get_parameters().challenge_window_ms,
                },
                (Some(refusal), _) => {
                    refusals.push((index, refusal));
                    let parties = [effects.reference.client, effects.reference.dealer];
                    if refusal.is_claim_throttled() || self.exceeds_account_limit(parties) {
                        continue;
                    }
                    Event::InstructionRefused {
                        reference: effects.reference,
                        attempt: effects.attempt,
                        refusal,
                    }
                }
            };
            self.emit_event(event)?;
        }
        self.emit_event(Event::BatchExecuted {
            venue: batch.venue,
            batch_digest: batch.digest,
            refusals,
            bond: self.transition.get_bond(self.get_bond_account(batch.venue)),
            status: self.transition.get_venue_status(batch.venue),
        })
    }

    /// Throttling is checked last, so that it means that the same trade would have settled as proven.
    fn find_trade_refusal(&mut self, instruction: &VerifiedInstruction) -> Option<Refusal> {
        let effects = &instruction.effects;
        if self.transition.sets.is_consumed(&effects.reference.nullifier) {
            Some(Refusal::DuplicateNullifier)
        } else if self.is_frozen(&effects.reference.client) || self.is_frozen(&effects.reference.dealer) {
            Some(Refusal::AccountFrozen)
        } else if self.now_ms >= instruction.order_expiry_ms
            || instruction.date_bound.is_some_and(|bound| bound.is_exceeded(&self.transition.header))
        {
            Some(Refusal::Expired)
        } else if self.now_ms >= instruction.quote_expiry_ms
            || instruction
                .quote_max_wall_time_ms
                .is_some_and(|max_ms| self.transition.header.wall_time_ms > max_ms)
        {
            Some(Refusal::QuoteExpired)
        } else if !self.transition.sets.are_unspent(&effects.client.spent_notes) {
            Some(Refusal::InputSpent)
        } else if !self.transition.sets.are_unspent(&effects.dealer.spent_notes) {
            Some(Refusal::DealerInputSpent)
        } else if instruction.is_netted
            && self.exceeds_account_limit([effects.reference.client, effects.reference.dealer])
        {
            Some(Refusal::AccountLimitReached)
        } else {
            instruction
                .claim_weight
                .and_then(|weight| self.find_claim_refusal(effects.reference.venue, weight))
        }
    }

    fn find_claim_refusal(&self, venue: VenueId, evidence_weight: u16) -> Option<Refusal> {
        let status = self.transition.get_venue_status(venue);
        let bond = self.transition.get_bond(self.get_bond_account(venue));
        let parameters = self.get_parameters();
        let weight_cap =
            parameters.compute_venue_weight_cap(self.transition.ledger.venues.get_active_count());
        match status.compute_headroom(bond, parameters.claim_bond, weight_cap, self.now_ms) {
            None => Some(Refusal::VenueSuspended),
            Some(headroom) if headroom.count == 0 => Some(Refusal::InsufficientBond),
            Some(headroom) if headroom.weight < evidence_weight.into() => Some(Refusal::EvidenceCapReached),
            Some(_) => None,
        }
    }

    fn execute_payment(&mut self, effects: &PaymentEffects, expiry_ms: u64) -> Result<(), S> {
        let operation = Operation {
            nullifier: effects.nullifier,
            digest: effects.digest,
            account: effects.sender,
            expiry_ms,
            is_signed_by_issuer: effects.kind != PaymentKind::Transfer,
        };
        let payees = effects.payouts.iter().map(|payout| payout.owner);
        let refusal = if self.is_payment_frozen(effects) {
            Some(Refusal::AccountFrozen)
        } else if !self.transition.sets.are_unspent(&effects.spent_notes) {
            Some(Refusal::InputSpent)
        } else if effects.kind != PaymentKind::Deposit && self.exceeds_account_limit(payees) {
            Some(Refusal::AccountLimitReached)
        } else {
            self.transition.list_charged_budgets(effects).err()
        };
        self.execute_operation(operation, refusal, |executor| {
            executor.emit_event(Event::PaymentApplied(effects.clone()))
        })
    }

    /// A deposit may credit a frozen account, since coupons and refunds are deposits.
    fn is_payment_frozen(&self, effects: &PaymentEffects) -> bool {
        let mut note_payouts = effects.payouts.iter().skip(usize::from(effects.kind.returns_to_issuer()));
        effects.kind != PaymentKind::Deposit
            && (self.is_frozen(&effects.sender) || note_payouts.any(|payout| self.is_frozen(&payout.owner)))
    }

    pub fn is_frozen(&self, account: &PublicKey) -> bool {
        self.transition.ledger.accounts.is_frozen(account)
    }

    fn execute_bond_operation(&mut self, operation: &BondOperation, digest: Digest) -> Result<(), S> {
        let &BondOperation { account, change, expiry_ms, .. } = operation;
        let ledger = &*self.transition.ledger;
        let nullifier = operation.compute_nullifier(ledger.configuration.get_network_id());
        let refusal = match change {
            BondChange::TopUp(amount) => {
                (amount > MAX_BOND_TOTAL - ledger.bond_total).then_some(Refusal::BondLimitExceeded)
            }
            BondChange::Withdrawal(amount) => {
                (amount > self.transition.get_bond(account).available).then_some(Refusal::InsufficientBond)
            }
        };
        let is_signed_by_issuer = matches!(change, BondChange::TopUp(_));
        let operation = Operation { nullifier, digest, account, expiry_ms, is_signed_by_issuer };
        let bond_issuer = self.transition.ledger.configuration.bond_issuer;
        self.execute_operation(operation, refusal, |executor| {
            executor.emit_event(Event::BondChanged { nullifier, digest, account, change, bond_issuer })
        })
    }

    /// Calls `emit_events`, unless a common check or `own_refusal` refuses `operation`.
    pub fn execute_operation(
        &mut self,
        operation: Operation,
        own_refusal: Option<Refusal>,
        emit_events: impl FnOnce(&mut Self) -> Result<(), S>,
    ) -> Result<(), S> {
        let Operation { nullifier, digest, account, expiry_ms, is_signed_by_issuer } = operation;
        if self.transition.sets.is_consumed(&Nullifier(digest.0)) {
            return Ok(());
        }
        let refusal = if self.transition.sets.is_consumed(&nullifier) {
            Some(Refusal::DuplicateNullifier)
        } else if self.now_ms >= expiry_ms {
            Some(Refusal::Expired)
        } else {
            own_refusal
        };
        match refusal {
            None => emit_events(self),
            Some(refusal) if is_signed_by_issuer || self.transition.is_known_account(account) => {
                self.emit_event(Event::OperationRefused { nullifier, digest, account, refusal })
            }
            Some(_) => Ok(()),
        }
    }

    /// Returns whether an event for `accounts` would add one to a state tree that is full.
    fn exceeds_account_limit(&self, accounts: impl IntoIterator<Item = PublicKey>) -> bool {
        let ledger = &*self.transition.ledger;
        ledger.state.tree.count_entries() - ledger.windows.get_row_count() >= MAX_OPEN_STATE_ENTRIES
            && !accounts.into_iter().all(|account| self.transition.is_known_account(account))
    }

    /// A claim past its deadline takes no move, even while it waits to be finalized.
    fn get_claim_before_deadline(&mut self, nullifier: &Nullifier) -> Option<Arc<Claim>> {
        self.transition.get_claim(*nullifier).filter(|claim| self.open_windows.contains(claim)).cloned()
    }

    fn get_parameters(&self) -> &Parameters {
        &self.transition.ledger.configuration.parameters
    }

    fn get_bond_account(&self, venue: VenueId) -> PublicKey {
        self.transition
            .ledger
            .venues
            .get_bond_account(venue)
            .expect("a venue with valid keys has a bond account")
    }
}
