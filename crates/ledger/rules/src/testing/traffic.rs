//! Seeded, skewed blocks from members who follow the ledger's records as wallets do.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use rand::{
    RngExt,
    distr::{Distribution, weighted::WeightedIndex},
};
use vireo_crypto::{Digest, ProofScheme, PublicKey};
use vireo_protocol::{
    AssetId, BondChange, Configuration, Decision, Event, GenesisSpec, LineLegs, Mode, Note, Nullifier,
    Parameters, Party, Record, Submission, Trade, TradeReference, VenueId,
    limits::MAX_INSTRUCTIONS_PER_BATCH, list_leg_notes,
};

use super::{BOND_ASSET, CASH_ASSET, SubmissionBuilder};
use crate::{BlockInput, VerifiedSubmission};

#[derive(Clone, Copy, Debug)]
pub struct TrafficOptions {
    pub client_count: usize,
    pub dealer_count: usize,
    pub trades_per_block: usize,
    pub block_interval_ms: u64,
    /// The notes of one asset that a deposit creates. A member with more spends two in each trade.
    pub pool_size: usize,
    /// Adds proven trades, payments, disputes, bond operations, double spends, expiries, replays and halts.
    pub is_adversarial: bool,
}

impl Default for TrafficOptions {
    /// A small network in which every kind of event occurs.
    fn default() -> Self {
        Self {
            client_count: 6,
            dealer_count: 3,
            trades_per_block: 6,
            block_interval_ms: 900,
            pool_size: 8,
            is_adversarial: true,
        }
    }
}

/// Gives `spec` short windows and scarce bonds, so that the default traffic meets every throttle in a minute.
pub fn create_tight_genesis(mut spec: GenesisSpec) -> Arc<Configuration> {
    spec.parameters = Parameters {
        proof_scheme: ProofScheme::BulletproofsPlus,
        challenge_window_ms: 5_000,
        response_window_ms: 4_000,
        max_time_step_ms: 1_000,
        claim_bond: 1_000,
        challenge_bond: 100,
        suspension_ms: 3_000,
        max_evidence_weight: 48 * spec.venues.len() as u64,
    };
    spec.opening_bonds.iter_mut().for_each(|bond| bond.amount = 10_000);
    Arc::new(spec.try_into().expect("the genesis is valid"))
}

pub struct TrafficBlock {
    pub block_digest: Digest,
    pub wall_time_ms: u64,
    pub certified_height: u64,
    pub submissions: Vec<Arc<VerifiedSubmission>>,
}

impl TrafficBlock {
    pub fn as_input(&self) -> BlockInput<'_> {
        BlockInput {
            block_digest: self.block_digest,
            wall_time_ms: self.wall_time_ms,
            certified_height: self.certified_height,
            submissions: &self.submissions,
        }
    }
}

/// Members whose activity follows Zipf's law.
struct Population {
    accounts: Vec<PublicKey>,
    weights: WeightedIndex<f64>,
}

impl Population {
    fn new(builder: &mut SubmissionBuilder, count: usize) -> Self {
        let weights =
            WeightedIndex::new((1..=count).map(|rank| 1.0 / rank as f64)).expect("count is positive");
        Self { accounts: (0..count).map(|_| builder.create_account()).collect(), weights }
    }

    fn select_account(&self, builder: &mut SubmissionBuilder) -> PublicKey {
        self.accounts[self.weights.sample(&mut builder.rng)]
    }
}

/// Alternate [`Self::create_block`] with [`Self::observe_records`].
pub struct Traffic {
    builder: SubmissionBuilder,
    options: TrafficOptions,
    clients: Population,
    dealers: Population,
    block_count: u64,
    wall_time_ms: u64,
    /// Oldest first, which is the worst order for a cache.
    notes: BTreeMap<(PublicKey, AssetId), VecDeque<Note>>,
    escrows: BTreeMap<Nullifier, (VenueId, Vec<LineLegs>, Decision)>,
    previous_trade: Option<Trade>,
    previous_submissions: Vec<Arc<VerifiedSubmission>>,
}

impl Traffic {
    pub fn new(configuration: Arc<Configuration>, seed: u64, options: TrafficOptions) -> Self {
        let mut builder = SubmissionBuilder::new(configuration, seed);
        Self {
            clients: Population::new(&mut builder, options.client_count),
            dealers: Population::new(&mut builder, options.dealer_count),
            builder,
            options,
            block_count: 0,
            wall_time_ms: 1_800_000_000_000,
            notes: BTreeMap::new(),
            escrows: BTreeMap::new(),
            previous_trade: None,
            previous_submissions: Vec::new(),
        }
    }

    pub fn create_block(&mut self) -> TrafficBlock {
        let mut submissions = Vec::new();
        let mut trades = BTreeMap::<VenueId, Vec<Trade>>::new();
        for _ in 0..self.options.trades_per_block {
            let venue = self.builder.rng.random_range(0..self.builder.configuration.venues.len()) as VenueId;
            trades.entry(venue).or_default().push(self.create_trade(venue, &mut submissions));
        }
        for (venue, trades) in trades {
            let mode = if self.draw_fault(0.3) { Mode::Proven } else { Mode::Optimistic };
            let batches = trades.chunks(MAX_INSTRUCTIONS_PER_BATCH);
            submissions.extend(batches.map(|trades| self.builder.create_batch(venue, trades, mode)));
        }
        if self.options.is_adversarial {
            self.add_disputes(&mut submissions);
            self.add_operations(&mut submissions);
        }
        let mut submissions: Vec<_> =
            submissions.iter().map(|item| self.builder.derive_submission(item)).collect();
        let previous_submissions = std::mem::replace(&mut self.previous_submissions, submissions.clone());
        submissions.extend(previous_submissions.into_iter().filter(|_| self.draw_fault(0.2)));
        self.wall_time_ms += if self.draw_fault(0.05) { 120_000 } else { self.options.block_interval_ms };
        let block_digest = Digest(self.builder.rng.random());
        let uncertified_count = if self.options.is_adversarial { block_digest.0[0] % 6 } else { 0 };
        let certified_height = self.block_count.saturating_sub(uncertified_count.into());
        self.block_count += 1;
        TrafficBlock { block_digest, wall_time_ms: self.wall_time_ms, certified_height, submissions }
    }

    /// Collects the notes that the trades among `records` created.
    pub fn observe_records(&mut self, records: &[Record]) {
        for record in records {
            match &record.event {
                Event::TradeSettled(effects) => {
                    self.add_notes(Party::ALL.into_iter().flat_map(|party| effects.list_change_notes(party)));
                    self.add_legs(&effects.reference, &effects.lines, Party::get_counterparty);
                }
                Event::ClaimAccepted { effects, ranking, .. } => {
                    self.add_notes(Party::ALL.into_iter().flat_map(|party| effects.list_change_notes(party)));
                    let TradeReference { nullifier, trade_digest, venue, .. } = effects.reference;
                    let decision = Decision { trade_digest, ranking: *ranking, rivals: Vec::new() };
                    self.escrows.insert(nullifier, (venue, effects.lines.clone(), decision));
                }
                Event::ClaimSettled { reference, .. } => {
                    self.release_escrow(reference, Party::get_counterparty)
                }
                Event::ClaimRejected { reference, .. } => self.release_escrow(reference, |payer| payer),
                _ => {}
            }
        }
    }

    fn draw_fault(&mut self, probability: f64) -> bool {
        self.options.is_adversarial && self.builder.rng.random_bool(probability)
    }

    fn create_trade(&mut self, venue: VenueId, deposits: &mut Vec<Submission>) -> Trade {
        let (client_asset, dealer_asset) =
            if self.builder.rng.random() { (CASH_ASSET, BOND_ASSET) } else { (BOND_ASSET, CASH_ASSET) };
        let client = self.clients.select_account(&mut self.builder);
        let dealer = self.dealers.select_account(&mut self.builder);
        let client_inputs = self.take_notes(client, client_asset, deposits);
        let dealer_inputs = self.take_notes(dealer, dealer_asset, deposits);
        let mut trade = self.builder.create_trade(&client_inputs, &dealer_inputs);
        if self.draw_fault(0.3)
            && let Some(previous) = self.previous_trade.take()
        {
            let order_tag = trade.order.body.order_tag;
            match self.builder.rng.random_range(0..5) {
                0 => trade.order.body.expiry_ms = 0,
                1 => trade.quote.body.expiry_ms = 0,
                2 => trade = previous,
                3 => {
                    trade = previous;
                    trade.order.body.order_tag = order_tag;
                }
                _ => trade.quote.body.inputs[0].origin.output_index = u16::MAX,
            }
        }
        trade.order.body.venues = vec![venue];
        self.previous_trade = self.options.is_adversarial.then(|| trade.clone());
        trade
    }

    fn take_notes(&mut self, owner: PublicKey, asset: AssetId, deposits: &mut Vec<Submission>) -> Vec<Note> {
        let pool = self.notes.entry((owner, asset)).or_default();
        if pool.is_empty() {
            let (deposit, notes) = self.builder.create_deposit(owner, asset, self.options.pool_size);
            deposits.push(deposit);
            pool.extend(notes);
        }
        pool.drain(..1 + usize::from(pool.len() > self.options.pool_size)).collect()
    }

    /// Any bond account challenges, a venue's own included. Evidence comes at any stage, or never.
    fn add_disputes(&mut self, submissions: &mut Vec<Submission>) {
        for (claim, (venue, _, decision)) in self.escrows.clone() {
            if self.draw_fault(0.05) {
                let challenger = self.select_bond_account();
                submissions.push(self.builder.create_challenges(challenger, vec![claim]));
            }
            if self.draw_fault(0.15) {
                submissions.push(self.builder.create_evidence(venue, vec![(claim, decision)]));
            }
        }
    }

    fn add_operations(&mut self, submissions: &mut Vec<Submission>) {
        let account = self.select_bond_account();
        let amount = 1 << self.builder.rng.random_range(0..20);
        let change =
            if self.draw_fault(0.4) { BondChange::TopUp(amount) } else { BondChange::Withdrawal(amount) };
        submissions.push(self.builder.create_bond_operation(account, change));

        let [sender, payee] = [(); 2].map(|()| self.clients.select_account(&mut self.builder));
        let input = self.take_notes(sender, CASH_ASSET, submissions)[0];
        if self.draw_fault(0.3) {
            submissions.push(self.builder.create_withdrawal(input));
        }
        let (transfer, output) = self.builder.create_transfer(input, payee);
        submissions.push(transfer);
        self.add_notes([output]);
    }

    fn select_bond_account(&mut self) -> PublicKey {
        let bonds = &self.builder.configuration.opening_bonds;
        bonds[self.builder.rng.random_range(0..bonds.len())].account
    }

    fn release_escrow(&mut self, reference: &TradeReference, select_owner: fn(Party) -> Party) {
        let (_, lines, _) = self.escrows.remove(&reference.nullifier).expect("the claim was accepted");
        self.add_legs(reference, &lines, select_owner);
    }

    fn add_legs(&mut self, reference: &TradeReference, lines: &[LineLegs], select_owner: fn(Party) -> Party) {
        for payer in Party::ALL {
            self.add_notes(list_leg_notes(reference, lines, payer, select_owner(payer)));
        }
    }

    fn add_notes(&mut self, notes: impl IntoIterator<Item = Note>) {
        for note in notes {
            self.notes.entry((note.owner, note.body.asset)).or_default().push_back(note);
        }
    }
}
