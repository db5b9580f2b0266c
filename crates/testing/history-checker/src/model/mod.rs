//! The checker's own model of the ledger's public state. It applies each logged event, and reports any that the
//! rules forbid. Its state must hash to the certified roots.

mod claims;
mod configuration;
mod freezes;
mod obligations;
mod situations;
mod windows;

use std::collections::{HashMap, HashSet};

use rayon::prelude::*;
use vireo_crypto::PublicKey;
use vireo_gateway::api::BondReport;
// Only the hash structures behind `state_root` and `set_digest`, and the payment budgets, which move no value.
use vireo_ledger_rules::{SetElement, SetHash, StateTree, charge_payment};
use vireo_protocol::{
    BondBalance, BondChange, ChangeAction, Event, Header, LineLegs, Note, Nullifier, Party, PaymentBudget,
    PaymentEffects, Record, Refusal, Rules, SetKind, StateKey, StateValue, Stream, TradeEffects,
    TradeReference, VenueId, VenueStatus, derive_state_salt, list_leg_notes,
};

use self::{
    claims::OpenClaim, configuration::ConfigurationModel, obligations::Obligations, situations::Situations,
    windows::WindowRows,
};
use crate::{
    Context, Promise,
    block::PreparedBlock,
    observations::Observations,
    report::{require, violate},
};

pub(crate) struct LedgerModel<'a> {
    context: Context<'a>,
    /// The header of the block that is being applied.
    header: Header,
    configuration: ConfigurationModel,
    /// The owner of each unspent note.
    notes: HashMap<Nullifier, PublicKey>,
    spent_notes: HashSet<Nullifier>,
    consumed_nullifiers: HashSet<Nullifier>,
    claims: HashMap<Nullifier, OpenClaim>,
    obligations: Obligations,
    record_counts: HashMap<Stream, u64>,
    bonds: HashMap<PublicKey, BondBalance>,
    venues: HashMap<VenueId, VenueStatus>,
    windows: WindowRows,
    rules: Rules,
    payment_budgets: HashMap<PublicKey, PaymentBudget>,
    salt: Option<StateValue>,
    /// The opening bonds, plus top-ups, minus withdrawals.
    expected_bond_total: i128,
    /// The entries that the current block has changed, in order.
    changes: Vec<(StateKey, StateValue)>,
    /// `None` after the first mismatch, which every later root would repeat.
    state_tree: Option<StateTree>,
    /// In descending order of height.
    bond_reads: Vec<(PublicKey, BondReport)>,
    situations: Situations<'a>,
    trade_count: u64,
}

impl<'a> LedgerModel<'a> {
    pub fn new(context: Context<'a>, observations: &'a Observations) -> Self {
        let mut bond_reads = observations.bond_reads.clone();
        bond_reads.sort_by_key(|(_, report)| std::cmp::Reverse(report.position.height));
        let mut model = Self {
            context,
            header: Header::default(),
            configuration: ConfigurationModel::new(context.configuration.get_genesis_spec()),
            notes: HashMap::new(),
            spent_notes: HashSet::new(),
            consumed_nullifiers: HashSet::new(),
            claims: HashMap::new(),
            obligations: Obligations::default(),
            record_counts: HashMap::new(),
            bonds: HashMap::new(),
            venues: HashMap::new(),
            windows: WindowRows::new(),
            rules: context.configuration.get_genesis_spec().get_rules(),
            payment_budgets: HashMap::new(),
            salt: None,
            expected_bond_total: 0,
            changes: Vec::new(),
            state_tree: Some(StateTree::default()),
            bond_reads,
            situations: Situations::new(context, observations),
            trade_count: 0,
        };
        for bond in &context.configuration.opening_bonds {
            model.change_collateral(bond.account, bond.amount.into());
        }
        model
    }

    pub fn apply_block(&mut self, block: &PreparedBlock) {
        let may_start_salt =
            self.rules.has_salted_state() || block.header.change_count > self.header.change_count;
        let salt = self.salt.or_else(|| may_start_salt.then(|| self.compute_set_hash().derive_first_salt()));
        self.header = block.header;
        let (context, height, moves) = (self.context, block.header.height, &block.submissions.moves);
        let precedes_deadlines = |record: &&Record| {
            matches!(
                record.event,
                Event::WindowsStarted { .. } | Event::ClaimChallenged { .. } | Event::ClaimDefended { .. }
            )
        };
        let (move_records, other_records) =
            block.records.split_at(block.records.iter().take_while(precedes_deadlines).count());
        move_records.iter().for_each(|record| self.apply_record(record, block));
        self.check_ignored_moves(moves);
        other_records.iter().for_each(|record| self.apply_record(record, block));
        self.situations.record_pending_count(self.claims.len());

        while let Some((account, report)) =
            self.bond_reads.pop_if(|(_, report)| report.position.height <= height)
        {
            let is_equal = report.balance == self.get_bond(&account);
            require!(
                context,
                P5,
                is_equal,
                "a read of bond account {account:.16} at height {height} is wrong"
            );
        }
        if let Some((salt, last_record)) =
            salt.zip(block.records.last()).filter(|_| self.rules.has_salted_state())
        {
            self.changes.push((StateKey::Salt, *self.salt.insert(derive_state_salt(salt, last_record))));
        }
        let changes = self.changes.drain(..).rev();
        self.state_tree = self.state_tree.take().map(|tree| tree.update(changes)).filter(|tree| {
            let is_equal = tree.get_root() == block.header.state_root;
            require!(
                context,
                P5,
                is_equal,
                "the certified bonds and counts at height {height} do not follow from the events"
            )
        });
    }

    fn apply_record(&mut self, record: &Record, block: &PreparedBlock) {
        let (context, height, streams) = (self.context, self.header.height, record.event.list_streams());
        if let Event::PaymentApplied(effects) = &record.event
            && self.rules.has_payment_budgets()
        {
            self.charge_budget(effects);
        }
        let sequences: Vec<_> = streams.into_iter().map(|stream| self.allocate_sequence(stream)).collect();
        require!(
            context,
            P6,
            record.list_positions().map(|(_, sequence)| sequence).eq(sequences),
            "a stream has a gap or a repetition at height {height}"
        );
        self.check_freezes(&record.event);
        match record.event {
            Event::TradeSettled(ref effects) => {
                self.start_trade(effects);
                self.release_legs(&effects.reference, &effects.lines, true);
            }
            Event::ClaimAccepted { ref effects, ranking, evidence_weight, challenge_deadline_ms } => {
                self.start_trade(effects);
                self.accept_claim(effects, ranking, evidence_weight, challenge_deadline_ms);
            }
            Event::ClaimChallenged { ref reference, challenger, response_deadline_ms } => {
                self.challenge_claim(reference, challenger, response_deadline_ms, &block.submissions.moves);
            }
            Event::ClaimDefended { ref reference, challenger } => {
                self.defend_claim(reference, challenger, &block.submissions.moves);
            }
            Event::ClaimSettled { ref reference, was_challenged } => {
                self.settle_claim(reference, was_challenged)
            }
            Event::ClaimRejected { ref reference, challenger } => self.reject_claim(reference, challenger),
            Event::InstructionRefused { ref reference, refusal, .. } => {
                let nullifier = reference.nullifier;
                let is_true =
                    (refusal == Refusal::DuplicateNullifier) == self.consumed_nullifiers.contains(&nullifier);
                require!(
                    context,
                    P3,
                    is_true,
                    "order {nullifier:.16} was refused as {refusal:?}, against the nullifier set"
                );
                self.situations.record_refusal(reference, refusal);
            }
            Event::BatchExecuted { venue, batch_digest, ref refusals, bond, .. } => {
                self.consume_nullifier(Nullifier(batch_digest.0));
                let mut key_sets = block.submissions.batch_key_sets.get(&batch_digest).into_iter().flatten();
                let is_valid =
                    key_sets.all(|key_set| self.configuration.is_valid(key_set, self.header.ledger_time_ms));
                require!(
                    context,
                    P9,
                    is_valid,
                    "a batch at height {height} relies on expired keys of venue {venue}"
                );
                let is_equal =
                    self.find_bond_account(venue).is_some_and(|account| self.get_bond(&account) == bond);
                require!(
                    context,
                    P5,
                    is_equal,
                    "a batch at height {height} reports a wrong bond of venue {venue}"
                );
                self.situations.record_batch_refusals(refusals);
            }
            Event::PaymentApplied(ref effects) => {
                self.consume_nullifier(effects.nullifier);
                self.consume_nullifier(Nullifier(effects.digest.0));
                self.spend_notes(effects.sender, &effects.spent_notes);
                self.create_notes(effects.list_payout_notes().flat_map(|(_, notes)| notes));
            }
            Event::BondChanged { nullifier, digest, account, change, .. } => {
                self.consume_nullifier(nullifier);
                self.consume_nullifier(Nullifier(digest.0));
                match change {
                    BondChange::TopUp(amount) => self.change_collateral(account, amount.into()),
                    BondChange::Withdrawal(amount) => self.change_collateral(account, -i128::from(amount)),
                }
            }
            Event::ConfigurationChanged(ref signed) => {
                if let ChangeAction::AdoptRules(rules) = signed.change.action {
                    self.rules = rules;
                    self.changes.push((StateKey::RulesVersion, StateValue::RulesVersion(rules.version)));
                }
                self.changes.extend(self.configuration.apply_change(context, &self.header, signed));
            }
            Event::OperationRefused { digest, .. } => self.consume_nullifier(Nullifier(digest.0)),
            Event::WindowsStarted { certified_height } => self.start_windows(certified_height),
            Event::TradeBooked(ref effects) => self.book_trade(effects),
            Event::SetTendered(ref tendered) => self.tender_set(tendered),
            Event::SetSettled(ref set) => self.accept_set(set, SetKind::Settlement),
            Event::SetCancelled(ref set) => self.accept_set(set, SetKind::Cancellation),
            Event::SetReleased { ref released, signer } => self.release_set(released, signer),
            Event::NettingApplied(ref effects) => self.apply_netting(effects),
        }
    }

    fn charge_budget(&mut self, payment: &PaymentEffects) {
        let result = charge_payment(
            payment,
            self.header.ledger_time_ms,
            |account| self.payment_budgets.get(&account).copied(),
            |account| {
                self.record_counts.contains_key(&Stream::Account(account))
                    || self.bonds.contains_key(&account)
            },
        );
        let height = self.header.height;
        require!(
            self.context,
            P9,
            result.is_ok(),
            "a payment at height {height} exceeds its sender's budget"
        );
        for (account, budget) in result.unwrap_or_default() {
            self.payment_budgets.insert(account, budget);
            self.changes.push((StateKey::PaymentBudget(account), StateValue::PaymentBudget(budget)));
        }
    }

    fn allocate_sequence(&mut self, stream: Stream) -> u64 {
        let count = self.record_counts.entry(stream).or_default();
        *count += 1;
        self.changes.push((StateKey::RecordCount(stream), StateValue::RecordCount(*count)));
        *count - 1
    }

    fn consume_nullifier(&mut self, nullifier: Nullifier) {
        let (is_new, height) = (self.consumed_nullifiers.insert(nullifier), self.header.height);
        require!(self.context, P3, is_new, "nullifier {nullifier:.16} is consumed again at height {height}");
    }

    fn spend_notes(&mut self, spender: PublicKey, notes: &[Nullifier]) {
        let (context, height) = (self.context, self.header.height);
        for note in notes {
            match (self.notes.remove(note), self.spent_notes.insert(*note)) {
                (_, false) => violate!(context, P3, "note {note:.16} is spent again at height {height}"),
                (None, _) => {
                    violate!(context, P2, "note {note:.16}, spent at height {height}, does not exist")
                }
                (Some(owner), _) => {
                    require!(
                        context,
                        P10,
                        owner == spender,
                        "note {note:.16} is spent by an account that does not own it"
                    );
                }
            }
        }
    }

    fn create_notes(&mut self, notes: impl Iterator<Item = Note>) {
        self.notes.extend(notes.map(|note| (note.compute_nullifier(), note.owner)));
    }

    /// Consumes the order and its inputs, and creates the change.
    fn start_trade(&mut self, effects: &TradeEffects) {
        let nullifier = effects.reference.nullifier;
        self.trade_count += 1;
        self.consume_nullifier(nullifier);
        for party in Party::ALL {
            let side = effects.get_party(party);
            let has_change = |line: &LineLegs| {
                let (asset, ()) = line.assets.select_leg(party, (), ());
                side.change.iter().any(|output| output.asset == asset)
            };
            let is_funded = !side.spent_notes.is_empty() && effects.lines.iter().all(has_change);
            require!(
                self.context,
                P2,
                is_funded,
                "the {party:?} of order {nullifier:.16} does not fund its legs"
            );
            self.spend_notes(effects.reference.get_account(party), &side.spent_notes);
            self.create_notes(effects.list_change_notes(party));
        }
    }

    /// Gives every leg to its payee if `is_settled`, and otherwise back to its payer.
    fn release_legs(&mut self, reference: &TradeReference, lines: &[LineLegs], is_settled: bool) {
        for payer in Party::ALL {
            let owner = if is_settled { payer.get_counterparty() } else { payer };
            self.create_notes(list_leg_notes(reference, lines, payer, owner));
        }
    }

    fn find_bond_account(&self, venue: VenueId) -> Option<PublicKey> {
        self.configuration.find_bond_account(venue)
    }

    fn get_bond(&self, account: &PublicKey) -> BondBalance {
        self.bonds.get(account).copied().unwrap_or_default()
    }

    fn change_collateral(&mut self, account: PublicKey, change: i128) {
        self.expected_bond_total += change;
        self.update_bond(account, change, 0);
    }

    fn update_bond(&mut self, account: PublicKey, available_change: i128, locked_change: i128) {
        let (balance, height) = (self.bonds.entry(account).or_default(), self.header.height);
        let available = u64::try_from(i128::from(balance.available) + available_change);
        match (available, u64::try_from(i128::from(balance.locked) + locked_change)) {
            (Ok(available), Ok(locked)) => *balance = BondBalance { available, locked },
            _ => violate!(self.context, P5, "bond account {account:.16} is overdrawn at height {height}"),
        }
        self.changes.push((StateKey::Bond(account), StateValue::Bond(*balance)));
    }

    fn compute_set_hash(&self) -> SetHash {
        fn hash_elements<'a>(elements: impl ParallelIterator<Item = SetElement<'a>>) -> SetHash {
            elements
                .collect::<Vec<_>>()
                .par_chunks(4096)
                .map(SetHash::from_elements)
                .reduce(SetHash::default, SetHash::merge)
        }
        let obligation_ids = self.obligations.list_ids();
        let notes =
            self.notes.par_iter().map(|(note, _)| note).chain(&obligation_ids).map(SetElement::UnspentNote);
        let nullifiers = self.consumed_nullifiers.par_iter().map(SetElement::ConsumedNullifier);
        let claims = self.claims.par_iter().map(|(_, open)| SetElement::OpenClaim(&open.claim));
        hash_elements(notes.chain(nullifiers).chain(claims))
    }

    pub fn finish(self, last_header: Option<&Header>) {
        let (context, findings) = (self.context, self.context.findings);
        if let Some(Header { height, set_digest, .. }) = last_header {
            let is_equal = self.compute_set_hash().compute_digest() == *set_digest;
            require!(
                context,
                P2,
                is_equal,
                "the certified notes and claims at height {height} do not follow from the events"
            );
        }
        let total: i128 =
            self.bonds.values().map(|bond| i128::from(bond.available) + i128::from(bond.locked)).sum();
        let expected = self.expected_bond_total;
        require!(context, P5, total == expected, "the bonds total {total}, expected {expected}");
        findings.add_remark(
            Promise::P5,
            format!("{} bond accounts total {total}, expected {expected}", self.bonds.len()),
        );
        findings.add_count(Promise::P2, "trades", self.trade_count);
        findings.add_count(
            Promise::P3,
            "nullifiers of orders and operations",
            self.consumed_nullifiers.len(),
        );
        findings.add_count(Promise::P3, "spent notes", self.spent_notes.len());
        self.situations.finish(self.claims.values().map(|open| &open.claim.reference));
    }
}
