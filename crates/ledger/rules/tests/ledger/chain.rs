//! A ledger in memory with a builder of submissions, shared by the tests of execution.

use std::sync::Arc;

use vireo_crypto::{Digest, PublicKey};
use vireo_ledger_rules::{
    BlockInput, ClaimStatus, Ledger, MemoryStorage, VerifiedSubmission,
    testing::{BOND_ASSET, CASH_ASSET, SubmissionBuilder},
};
use vireo_protocol::{
    BondBalance, Configuration, Event, GenesisSpec, Mode, Note, Parameters, Party, Refusal, Submission,
    Trade, TradeEffects, list_leg_notes,
};
use vireo_prover::testing::{create_genesis_spec, derive_test_key};

pub struct Chain {
    pub ledger: Ledger<MemoryStorage>,
    pub builder: SubmissionBuilder,
    pub parameters: Parameters,
}

impl Chain {
    pub fn new() -> Self {
        Self::with_genesis(|_| ())
    }

    pub fn with_genesis(change_spec: impl FnOnce(&mut GenesisSpec)) -> Self {
        let mut spec = create_genesis_spec(Parameters::default());
        change_spec(&mut spec);
        Self::from_genesis(Arc::new(spec.try_into().unwrap()))
    }

    pub fn from_genesis(configuration: Arc<Configuration>) -> Self {
        Self {
            parameters: configuration.parameters.clone(),
            ledger: Ledger::new(configuration.clone(), MemoryStorage::default()),
            builder: SubmissionBuilder::new(configuration, 1),
        }
    }

    pub fn get_time_ms(&self) -> u64 {
        self.ledger.get_header().ledger_time_ms
    }

    /// Executes one block whose wall time is `step_ms` later than the last.
    pub fn execute_block(
        &mut self,
        step_ms: u64,
        certified_height: u64,
        submissions: &[Arc<VerifiedSubmission>],
    ) -> Vec<Event> {
        let wall_time_ms = self.ledger.get_header().wall_time_ms + step_ms;
        let input =
            BlockInput { block_digest: Digest::default(), wall_time_ms, certified_height, submissions };
        self.ledger.execute_block(input).unwrap().records.into_iter().map(|record| record.event).collect()
    }

    /// Executes a block, and starts its windows at the same time, so that they end at their earliest deadlines.
    pub fn execute_verified(&mut self, step_ms: u64, submissions: &[Arc<VerifiedSubmission>]) -> Vec<Event> {
        let events = self.execute_block(step_ms, 0, submissions);
        if submissions.iter().any(|submission| submission.can_open_window()) {
            self.execute_block(0, self.ledger.get_header().height, &[]);
        }
        events
    }

    /// Executes `submissions` in a block at exactly `time_ms`, after idle blocks that must have no events.
    pub fn execute_at(&mut self, time_ms: u64, submissions: &[Submission]) -> Vec<Event> {
        let max_step_ms = self.parameters.max_time_step_ms;
        while time_ms - self.get_time_ms() > max_step_ms {
            assert_eq!(self.execute_verified(max_step_ms, &[]), []);
        }
        let submissions: Vec<_> =
            submissions.iter().map(|item| self.builder.derive_submission(item)).collect();
        self.execute_verified(time_ms - self.get_time_ms(), &submissions)
    }

    /// Executes `submissions` without advancing time.
    pub fn execute_now(&mut self, submissions: &[Submission]) -> Vec<Event> {
        self.execute_at(self.get_time_ms(), submissions)
    }

    /// Returns `count` trades between `client-0` and `dealer-0`, after depositing their inputs.
    pub fn create_trades(&mut self, count: usize) -> Vec<Trade> {
        let (cash_deposit, cash) =
            self.builder.create_deposit(derive_test_key("client-0"), CASH_ASSET, count);
        let (bond_deposit, bonds) =
            self.builder.create_deposit(derive_test_key("dealer-0"), BOND_ASSET, count);
        self.execute_now(&[cash_deposit, bond_deposit]);
        cash.into_iter().zip(bonds).map(|(cash, bond)| self.builder.create_trade(&[cash], &[bond])).collect()
    }

    pub fn create_trade(&mut self) -> Trade {
        self.create_trades(1).remove(0)
    }

    /// Returns a batch of venue 0 that holds only `trade`.
    pub fn create_batch(&self, trade: &Trade, mode: Mode) -> Submission {
        self.builder.create_batch(0, std::slice::from_ref(trade), mode)
    }

    /// Has venue 0 claim a new trade now.
    pub fn accept_claim(&mut self) -> (Trade, TradeEffects) {
        let trade = self.create_trade();
        match self.execute_now(&[self.create_batch(&trade, Mode::Optimistic)]).remove(0) {
            Event::ClaimAccepted { effects, .. } => (trade, Arc::unwrap_or_clone(effects)),
            event => panic!("expected ClaimAccepted, got {event:?}"),
        }
    }

    /// Has venue 0 claim a new trade now, without starting its window.
    pub fn accept_uncertified_claim(&mut self) -> Trade {
        let trade = self.create_trade();
        let batch = self.builder.derive_submission(&self.create_batch(&trade, Mode::Optimistic));
        self.execute_block(0, 0, &[batch]);
        trade
    }

    /// Executes a block `step_ms` later that carries the certificate of its parent, and must start a window.
    pub fn start_windows(&mut self, step_ms: u64) {
        let certified_height = self.ledger.get_header().height;
        assert_eq!(
            self.execute_block(step_ms, certified_height, &[]),
            [Event::WindowsStarted { certified_height }]
        );
    }

    pub fn create_challenge(&self, challenger: &str, trade: &Trade) -> Submission {
        self.builder
            .create_challenges(derive_test_key(challenger), vec![self.builder.compute_nullifier(trade)])
    }

    pub fn create_evidence(&self, trade: &Trade) -> Submission {
        let item = (self.builder.compute_nullifier(trade), self.builder.create_decision(trade));
        self.builder.create_evidence(0, vec![item])
    }

    pub fn get_claim_status(&self, trade: &Trade) -> Option<ClaimStatus> {
        let claim = self.ledger.get_storage().claims.get(&self.builder.compute_nullifier(trade));
        claim.map(|claim| claim.get_summary().status)
    }

    pub fn get_bond(&self, name: &str) -> BondBalance {
        self.ledger.get_state().tree.get_bond(&derive_test_key(name))
    }

    pub fn get_pending_weight(&self) -> u64 {
        self.ledger.get_state().tree.get_venue_status(0).pending_weight
    }

    pub fn is_unspent(&self, note: &Note) -> bool {
        self.ledger.get_storage().notes.contains(&note.compute_nullifier())
    }

    /// Returns the owners of the unspent notes that hold the leg of `payer`.
    pub fn list_leg_owners(&self, effects: &TradeEffects, payer: Party) -> Vec<PublicKey> {
        let list_notes = |owner| list_leg_notes(&effects.reference, &effects.lines, payer, owner);
        let notes = Party::ALL.into_iter().flat_map(list_notes);
        notes.filter(|note| self.is_unspent(note)).map(|note| note.owner).collect()
    }
}

pub fn get_input(trade: &Trade, party: Party) -> Note {
    let owner = if party == Party::Client { trade.order.body.client } else { trade.quote.body.dealer };
    Note { owner, body: trade.get_inputs(party)[0] }
}

/// Returns the refusals of all batches and operations among `events`, in order.
pub fn list_refusals(events: &[Event]) -> Vec<Refusal> {
    let list_event_refusals = |event: &Event| match event {
        Event::BatchExecuted { refusals, .. } => refusals.iter().map(|(_, refusal)| *refusal).collect(),
        Event::OperationRefused { refusal, .. } => vec![*refusal],
        _ => Vec::new(),
    };
    events.iter().flat_map(list_event_refusals).collect()
}

/// Returns the times one millisecond before, at and after `deadline_ms`, each with whether it is before.
pub fn list_boundary_times(deadline_ms: u64) -> [(u64, bool); 3] {
    [(deadline_ms - 1, true), (deadline_ms, false), (deadline_ms + 1, false)]
}
