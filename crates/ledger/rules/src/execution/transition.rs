//! Applies events. This is the only code that changes the ledger's state, and it decides nothing.

use std::sync::Arc;

use foldhash::HashMap;
use vireo_crypto::{Digest, MerkleTree, PublicKey};
use vireo_protocol::{
    BondBalance, BondChange, ChangeAction, Event, Header, LineLegs, NettingEffects, Nullifier, Party,
    PaymentBudget, PaymentEffects, Record, Refusal, Rules, StateKey, StateValue, Stream, TradeEffects,
    TradeReference, VenueId, VenueStatus, append_sequence_salts, build_record_tree, compute_obligation_ids,
    derive_state_salt, list_leg_notes,
};

use super::{Ledger, LedgerError, LedgerState, block_sets::BlockSets};
use crate::{
    Claim, Dispute, SetUpdates, Storage, charge_payment, charge_tender,
    state_tree::{read_bond, read_record_count, read_venue_status},
};

/// What an event contradicts in the local state. Only a corrupt state or a corrupt quorum causes it.
type Contradiction = &'static str;

const UNKNOWN_CLAIM: Contradiction = "a claim is not open";

/// One block in progress.
pub(super) struct Transition<'a, S> {
    pub ledger: &'a mut Ledger<S>,
    /// The roots are set by [`Self::commit`].
    pub header: Header,
    /// Changes to the state tree, which is rehashed once for the whole block.
    changes: HashMap<StateKey, StateValue>,
    pub sets: BlockSets,
    opening_bond_total: u64,
    /// Execution depends only on their version, which is all that the state holds of them.
    rules: Rules,
    /// The state's salt before this block.
    salt: StateValue,
    /// The number of events so far whose rules have no salts. They precede all others.
    unsalted_count: usize,
    has_opened_windows: bool,
}

impl<'a, S: Storage> Transition<'a, S> {
    /// Starts the next block. Ledger time follows wall time by at most `max_time_step_ms` and never catches up.
    /// It stops where a window would otherwise start too long after its block.
    pub fn begin(ledger: &'a mut Ledger<S>, block_digest: Digest, wall_time_ms: u64) -> Self {
        let LedgerState { header: previous, tree, set_hash } = &ledger.state;
        let parameters = &ledger.configuration.parameters;
        let step_ms = wall_time_ms.saturating_sub(previous.wall_time_ms).min(parameters.max_time_step_ms);
        let max_time_ms = (ledger.windows.find_first_unstarted())
            .map_or(u64::MAX, |windows| windows.opened_at_ms + parameters.get_max_window_delay_ms());
        let header = Header {
            height: previous.height + 1,
            epoch: previous.get_next_epoch(),
            change_count: previous.change_count,
            parent: ledger.compute_parent_digest(),
            block_digest,
            wall_time_ms,
            ledger_time_ms: (previous.ledger_time_ms + step_ms).min(max_time_ms),
            ..Header::default()
        };
        let mut rules = ledger.configuration.get_genesis_spec().get_rules();
        if let Some(StateValue::RulesVersion(version)) = tree.get_value(&StateKey::RulesVersion) {
            rules.version = version;
        }
        let salt = tree.get_value(&StateKey::Salt).unwrap_or_else(|| set_hash.derive_first_salt());
        Self {
            opening_bond_total: ledger.bond_total,
            ledger,
            header,
            changes: HashMap::default(),
            sets: BlockSets::default(),
            unsalted_count: 0,
            rules,
            salt,
            has_opened_windows: false,
        }
    }

    /// Ends the block, whose events are those of `records`. [`Ledger::apply_updates`] must take the returned updates.
    pub fn commit(
        mut self,
        records: &[Record],
    ) -> Result<(Header, MerkleTree, SetUpdates), LedgerError<S::Error>> {
        self.check_bond_total()?;
        if let Some(last_record) = records.last().filter(|_| self.rules.has_salted_state()) {
            self.changes.insert(StateKey::Salt, derive_state_salt(self.salt, last_record));
        }
        if self.has_opened_windows {
            let (key, value) =
                self.ledger.windows.open_windows(&self.header, &self.ledger.configuration.parameters);
            self.changes.insert(key, value);
        }
        let LedgerState { header, tree, set_hash } = &mut self.ledger.state;
        let updates = self.sets.into_updates();
        let record_tree = set_hash.apply_updates(&updates, || {
            *tree = tree.update(self.changes);
            build_record_tree(records)
        });
        let (state_root, record_root) = (tree.get_root(), record_tree.get_root());
        *header = Header { state_root, set_digest: set_hash.compute_digest(), record_root, ..self.header };
        Ok((*header, record_tree, updates))
    }

    /// Checks that the block has changed the sum of the bond balances by exactly its top-ups and withdrawals.
    fn check_bond_total(&self) -> Result<(), LedgerError<S::Error>> {
        let get_total = |value| {
            let BondBalance { available, locked } = read_bond(value);
            i128::from(available) + i128::from(locked)
        };
        let balance_change: i128 = (self.changes.iter())
            .filter(|(key, _)| matches!(key, StateKey::Bond(_)))
            .map(|(key, value)| get_total(Some(*value)) - get_total(self.ledger.state.tree.get_value(key)))
            .sum();
        if i128::from(self.opening_bond_total) + balance_change == i128::from(self.ledger.bond_total) {
            return Ok(());
        }
        Err(LedgerError::Diverged {
            height: self.header.height,
            cause: "the bond balances do not sum to bond_total",
        })
    }

    pub fn get_value(&self, key: StateKey) -> Option<StateValue> {
        self.changes.get(&key).copied().or_else(|| self.ledger.state.tree.get_value(&key))
    }

    pub fn get_bond(&self, account: PublicKey) -> BondBalance {
        read_bond(self.get_value(StateKey::Bond(account)))
    }

    pub fn get_venue_status(&self, venue: VenueId) -> VenueStatus {
        read_venue_status(self.get_value(StateKey::Venue(venue)))
    }

    pub fn is_known_account(&self, account: PublicKey) -> bool {
        let keys = [StateKey::RecordCount(Stream::Account(account)), StateKey::Bond(account)];
        keys.into_iter().any(|key| self.get_value(key).is_some())
    }

    /// Returns the budgets that `payment` would change, or why its sender's budget refuses it.
    pub fn list_charged_budgets(
        &self,
        payment: &PaymentEffects,
    ) -> Result<Vec<(PublicKey, PaymentBudget)>, Refusal> {
        if !self.rules.has_payment_budgets() {
            return Ok(Vec::new());
        }
        let get_budget = |account| self.find_budget(account);
        charge_payment(payment, self.header.ledger_time_ms, get_budget, |account| {
            self.is_known_account(account)
        })
    }

    /// Returns the signer's budget after `netting`, or why that budget refuses it. Only a tender is charged.
    pub fn find_netting_budget(&self, netting: &NettingEffects) -> Result<Option<PaymentBudget>, Refusal> {
        let budget = self.find_budget(netting.account).unwrap_or_default();
        (netting.charged_count > 0)
            .then(|| charge_tender(budget, netting.charged_count, self.header.ledger_time_ms))
            .transpose()
    }

    fn find_budget(&self, account: PublicKey) -> Option<PaymentBudget> {
        match self.get_value(StateKey::PaymentBudget(account)) {
            Some(StateValue::PaymentBudget(budget)) => Some(budget),
            _ => None,
        }
    }

    /// Applies `event` and returns its sequence in each of its streams, without salts.
    pub fn apply_event(&mut self, event: &Event) -> Result<Vec<u64>, LedgerError<S::Error>> {
        event.find_unsupported_rules().map_or(Ok(()), |rules| Err(LedgerError::UnsupportedRules(rules)))?;
        self.change_state(event)
            .map_err(|cause| LedgerError::Diverged { height: self.header.height, cause })?;
        let streams = event.list_streams();
        // Each salt takes two words.
        let mut sequences = Vec::with_capacity(3 * streams.len());
        sequences.extend(streams.iter().map(|stream| self.allocate_sequence(*stream)));
        self.unsalted_count += usize::from(!self.rules.has_salted_state());
        Ok(sequences)
    }

    /// Completes the results of [`Self::apply_event`] for all events of the block.
    pub fn append_salts<'r>(&self, records: impl Iterator<Item = (&'r Event, &'r mut Vec<u64>)>) {
        append_sequence_salts(records.skip(self.unsalted_count), self.salt);
    }

    fn allocate_sequence(&mut self, stream: Stream) -> u64 {
        let read_tree = || StateValue::RecordCount(self.ledger.state.tree.get_record_count(stream));
        let count = self.changes.entry(StateKey::RecordCount(stream)).or_insert_with(read_tree);
        let sequence = read_record_count(Some(*count));
        *count = StateValue::RecordCount(sequence + 1);
        sequence
    }

    pub fn get_claim(&mut self, nullifier: Nullifier) -> Option<&Arc<Claim>> {
        self.sets.get_claim(&self.ledger.storage, nullifier)
    }

    fn change_state(&mut self, event: &Event) -> Result<(), Contradiction> {
        match event {
            Event::TradeSettled(effects) => {
                self.consume_inputs(effects);
                self.release_legs(&effects.reference, &effects.lines, Party::get_counterparty);
            }
            &Event::ClaimAccepted { ref effects, ranking, evidence_weight, challenge_deadline_ms } => {
                self.has_opened_windows = self.rules.has_certified_windows();
                self.consume_inputs(effects);
                let (reference, lines, dispute) =
                    (effects.reference, effects.lines.clone(), Dispute::Unchallenged);
                self.accept_claim(Claim {
                    reference,
                    lines,
                    ranking,
                    evidence_weight,
                    challenge_deadline_ms,
                    dispute,
                })?;
            }
            &Event::ClaimChallenged { reference, challenger, response_deadline_ms } => {
                self.has_opened_windows = self.rules.has_certified_windows();
                self.set_dispute(&reference, Dispute::Open { challenger, response_deadline_ms })?;
                self.lock_bond(challenger, self.ledger.configuration.parameters.challenge_bond)?;
            }
            &Event::ClaimDefended { reference, challenger } => {
                let claim = self.set_dispute(&reference, Dispute::Defended)?;
                let proposer = self.get_bond_account(reference.venue)?;
                self.release_bond(challenger, proposer, self.ledger.configuration.parameters.challenge_bond)?;
                self.release_weight(&claim)?;
            }
            Event::ClaimSettled { reference, .. } => self.settle_claim(reference)?,
            Event::ClaimRejected { reference, challenger } => self.reject_claim(reference, *challenger)?,
            Event::InstructionRefused { .. } => {}
            Event::BatchExecuted { batch_digest: digest, .. } | Event::OperationRefused { digest, .. } => {
                self.sets.consume_nullifier(Nullifier(digest.0));
            }
            Event::PaymentApplied(effects) => {
                for (account, budget) in
                    self.list_charged_budgets(effects).map_err(|_| "a payment exceeds its budget")?
                {
                    self.changes.insert(StateKey::PaymentBudget(account), StateValue::PaymentBudget(budget));
                }
                self.sets.consume_nullifier(effects.nullifier);
                self.sets.consume_nullifier(Nullifier(effects.digest.0));
                self.sets.spend_notes(&effects.spent_notes);
                self.sets.create_notes(effects.list_payout_notes().flat_map(|(_, notes)| notes));
            }
            &Event::BondChanged { nullifier, digest, account, change, .. } => {
                self.sets.consume_nullifier(nullifier);
                self.sets.consume_nullifier(Nullifier(digest.0));
                let amount = match change {
                    BondChange::TopUp(amount) => i128::from(amount),
                    BondChange::Withdrawal(amount) => -i128::from(amount),
                };
                self.adjust_bond(account, amount, 0)?;
                self.ledger.bond_total = add_signed(self.ledger.bond_total, amount)?;
            }
            Event::ConfigurationChanged(signed) => {
                let change = &signed.change;
                self.header.change_count = change.number;
                self.header.is_last_of_epoch = change.action.ends_epoch();
                if let ChangeAction::AdoptRules(rules) = change.action {
                    self.rules = rules;
                    self.changes.insert(StateKey::RulesVersion, StateValue::RulesVersion(rules.version));
                }
                self.changes.extend(self.ledger.venues.apply_change(change, self.header.ledger_time_ms));
                self.changes.extend(self.ledger.accounts.apply_change(change));
            }
            &Event::WindowsStarted { certified_height } => {
                self.changes
                    .extend(self.ledger.windows.start_windows(certified_height, self.header.ledger_time_ms));
            }
            Event::TradeBooked(effects) => {
                self.sets.consume_nullifier(effects.reference.nullifier);
                self.sets.create_ids(compute_obligation_ids([effects.compute_obligation_reference()]));
            }
            Event::SetTendered(tendered) => {
                self.sets.spend_notes(&compute_obligation_ids(tendered.references.iter().copied()));
                self.sets.create_ids([tendered.set.compute_id()]);
            }
            Event::SetSettled(set) => {
                let set_id = set.compute_id();
                self.sets.spend_notes(&[set_id]);
                self.sets.create_notes(set.list_proceeds_notes(set_id));
            }
            Event::SetCancelled(set) => self.sets.spend_notes(&[set.compute_id()]),
            Event::SetReleased { released, .. } => {
                let set_id = released.set.compute_id();
                self.sets.spend_notes(&[set_id]);
                self.sets.create_notes(released.set.list_escrow_notes(set_id));
                let references = released.references.iter().map(|reference| reference.to_next_generation());
                self.sets.create_ids(compute_obligation_ids(references));
            }
            Event::NettingApplied(effects) => self.apply_netting(effects)?,
        }
        Ok(())
    }

    fn apply_netting(&mut self, effects: &NettingEffects) -> Result<(), Contradiction> {
        if let Some(budget) = self.find_netting_budget(effects).map_err(|_| "a tender exceeds its budget")? {
            self.changes.insert(StateKey::PaymentBudget(effects.account), StateValue::PaymentBudget(budget));
        }
        self.sets.consume_nullifier(effects.nullifier);
        self.sets.consume_nullifier(Nullifier(effects.digest.0));
        self.sets.spend_notes(&effects.spent_notes);
        self.sets.create_notes(effects.list_notes());
        Ok(())
    }

    fn accept_claim(&mut self, claim: Claim) -> Result<(), Contradiction> {
        let venue = claim.reference.venue;
        self.lock_bond(self.get_bond_account(venue)?, self.ledger.configuration.parameters.claim_bond)?;
        self.adjust_weight(venue, claim.evidence_weight.into())?;
        self.sets.insert_claim(Arc::new(claim));
        Ok(())
    }

    fn settle_claim(&mut self, reference: &TradeReference) -> Result<(), Contradiction> {
        let claim = self.remove_claim(reference)?;
        self.release_legs(reference, &claim.lines, Party::get_counterparty);
        if claim.dispute == Dispute::Unchallenged {
            self.release_weight(&claim)?;
        }
        let proposer = self.get_bond_account(reference.venue)?;
        self.release_bond(proposer, proposer, self.ledger.configuration.parameters.claim_bond)
    }

    fn reject_claim(
        &mut self,
        reference: &TradeReference,
        challenger: PublicKey,
    ) -> Result<(), Contradiction> {
        let claim = self.remove_claim(reference)?;
        self.release_legs(reference, &claim.lines, |payer| payer);
        self.release_weight(&claim)?;
        let parameters = self.ledger.configuration.parameters.clone();
        let suspended_until_ms = self.header.ledger_time_ms + parameters.suspension_ms;
        let status = VenueStatus { suspended_until_ms, ..self.get_venue_status(reference.venue) };
        self.changes.insert(StateKey::Venue(reference.venue), StateValue::Venue(status));
        self.release_bond(challenger, challenger, parameters.challenge_bond)?;
        self.release_bond(self.get_bond_account(reference.venue)?, challenger, parameters.claim_bond)
    }

    /// Consumes the order's nullifier and both parties' inputs, and returns their change.
    fn consume_inputs(&mut self, effects: &TradeEffects) {
        self.sets.consume_nullifier(effects.reference.nullifier);
        for party in Party::ALL {
            self.sets.spend_notes(&effects.get_party(party).spent_notes);
            self.sets.create_notes(effects.list_change_notes(party));
        }
    }

    /// Turns each leg into a note of the party that `select_owner` returns for the leg's payer.
    fn release_legs(
        &mut self,
        reference: &TradeReference,
        lines: &[LineLegs],
        select_owner: fn(Party) -> Party,
    ) {
        for payer in Party::ALL {
            self.sets.create_notes(list_leg_notes(reference, lines, payer, select_owner(payer)));
        }
    }

    fn set_dispute(
        &mut self,
        reference: &TradeReference,
        dispute: Dispute,
    ) -> Result<Arc<Claim>, Contradiction> {
        let claim = Arc::new(Claim { dispute, ..Claim::clone(&*self.remove_claim(reference)?) });
        self.sets.insert_claim(claim.clone());
        Ok(claim)
    }

    fn remove_claim(&mut self, reference: &TradeReference) -> Result<Arc<Claim>, Contradiction> {
        self.sets.remove_claim(&self.ledger.storage, reference.nullifier).ok_or(UNKNOWN_CLAIM)
    }

    fn get_bond_account(&self, venue: VenueId) -> Result<PublicKey, Contradiction> {
        self.ledger.venues.get_bond_account(venue).ok_or("a venue does not exist")
    }

    fn lock_bond(&mut self, account: PublicKey, amount: u64) -> Result<(), Contradiction> {
        self.adjust_bond(account, -i128::from(amount), amount.into())
    }

    /// Moves `amount` from the locked balance of `owner` to the available balance of `recipient`.
    fn release_bond(
        &mut self,
        owner: PublicKey,
        recipient: PublicKey,
        amount: u64,
    ) -> Result<(), Contradiction> {
        self.adjust_bond(owner, 0, -i128::from(amount))?;
        self.adjust_bond(recipient, amount.into(), 0)
    }

    fn adjust_bond(
        &mut self,
        account: PublicKey,
        available_change: i128,
        locked_change: i128,
    ) -> Result<(), Contradiction> {
        let balance = self.get_bond(account);
        let available = add_signed(balance.available, available_change)?;
        let locked = add_signed(balance.locked, locked_change)?;
        self.changes.insert(StateKey::Bond(account), StateValue::Bond(BondBalance { available, locked }));
        Ok(())
    }

    fn release_weight(&mut self, claim: &Claim) -> Result<(), Contradiction> {
        self.adjust_weight(claim.reference.venue, -i128::from(claim.evidence_weight))
    }

    fn adjust_weight(&mut self, venue: VenueId, change: i128) -> Result<(), Contradiction> {
        let mut status = self.get_venue_status(venue);
        status.pending_weight = add_signed(status.pending_weight, change)?;
        self.changes.insert(StateKey::Venue(venue), StateValue::Venue(status));
        Ok(())
    }
}

fn add_signed(counter: u64, change: i128) -> Result<u64, Contradiction> {
    u64::try_from(i128::from(counter) + change)
        .map_err(|_| "a bond balance or evidence weight is out of range")
}

#[cfg(test)]
mod tests {
    use vireo_prover::testing::create_genesis_spec;

    use super::*;
    use crate::MemoryStorage;

    #[test]
    fn refuse_to_commit_a_block_that_creates_bond() {
        let configuration = create_genesis_spec(Default::default()).try_into().unwrap();
        let mut ledger = Ledger::new(Arc::new(configuration), MemoryStorage::default());
        let mut transition = Transition::begin(&mut ledger, Digest::default(), 0);
        transition.adjust_bond(PublicKey([1; 32]), 0, 1).unwrap();
        let cause = "the bond balances do not sum to bond_total";
        assert_eq!(transition.commit(&[]).err(), Some(LedgerError::Diverged { height: 1, cause }));
    }

    #[test]
    fn refuse_to_execute_the_adoption_of_unsupported_rules() {
        let network = vireo_prover::testing::TestNetwork::default();
        let mut change =
            network.sign_change(ChangeAction::ChangeMarket { digest: Digest::default() }, Vec::new());
        let version = vireo_protocol::RULES_VERSION + 1;
        change.change.action =
            ChangeAction::AdoptRules(Rules { version, ..network.configuration.get_rules() });
        let mut ledger = Ledger::new(network.configuration, MemoryStorage::default());
        let result = Transition::begin(&mut ledger, Digest::default(), 0)
            .apply_event(&Event::ConfigurationChanged(change.into()));
        assert_eq!(result, Err(LedgerError::UnsupportedRules(vireo_protocol::UnsupportedRules { version })));
    }
}
