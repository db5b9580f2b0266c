//! A chain that verifies every submission, with its members' wallets.

use vireo_crypto::{Digest, Opening, Relation, prove};
use vireo_ledger_rules::{ValidationError, verify_submissions};
use vireo_mock_settlement::{NettedTrade, TestChain, TestMembers};
use vireo_protocol::{
    AssetId, Event, GenesisSpec, ItemizedSet, LineAssets, Netting, Nullifier, Parameters, Refusal, SetKind,
    Side, Submission,
};
use vireo_prover::{
    ActionDraft,
    testing::{TestNetwork, create_genesis_spec},
};

pub const CASH: AssetId = AssetId([0; 16]);
pub const BOND: AssetId = AssetId(*b"\0bond-asset-id..");
pub const CLIENT: usize = 0;
pub const DEALER: usize = 1;
pub const OTHER_CLIENT: usize = 2;

pub fn create_trade(client: usize, side: Side, quantity: u64, cash: u64) -> NettedTrade {
    let assets = LineAssets { side, traded_asset: BOND, cash_asset: CASH };
    NettedTrade { client, dealer: DEALER, assets, quantity, cash }
}

pub fn find_refusal(events: &[Event]) -> Option<Refusal> {
    events.iter().find_map(|event| match event {
        Event::OperationRefused { refusal, .. } | Event::InstructionRefused { refusal, .. } => Some(*refusal),
        _ => None,
    })
}

pub fn list_names(events: &[Event]) -> Vec<&'static str> {
    events.iter().map(Into::into).collect()
}

pub struct Fixture {
    pub chain: TestChain,
    pub members: TestMembers,
}

impl Fixture {
    pub fn new() -> Self {
        Self::with_genesis(|_| ())
    }

    /// Each block advances ledger time by one second.
    pub fn with_genesis(change_spec: impl FnOnce(&mut GenesisSpec)) -> Self {
        let mut spec = create_genesis_spec(Parameters { max_time_step_ms: 1_000, ..Parameters::default() });
        change_spec(&mut spec);
        Self { chain: TestChain::new(TestNetwork::new(spec)), members: TestMembers::new(4) }
    }

    /// The client has bought 100 of the bond for 90, has 1,000 of cash, and has tendered. The dealer has 100 of the bond.
    pub fn with_open_set() -> (Self, ItemizedSet) {
        let (mut fixture, nullifier) = Self::with_obligation();
        let set = fixture.tender_set(CLIENT, SetKind::Settlement, &[nullifier]);
        (fixture, set)
    }

    /// Like [`Self::with_open_set`], before the tender.
    pub fn with_obligation() -> (Self, Nullifier) {
        let mut fixture = Self::new();
        fixture.deposit_amount(CLIENT, CASH, 1_000);
        fixture.deposit_amount(DEALER, BOND, 100);
        let nullifier = fixture.book_trades(&[create_trade(CLIENT, Side::Buy, 100, 90)])[0];
        (fixture, nullifier)
    }

    pub fn get_time_ms(&self) -> u64 {
        self.chain.blocks.last().map_or(0, |block| block.certificate.header.ledger_time_ms)
    }

    pub fn find_error(&mut self, submission: &Submission) -> Option<ValidationError> {
        let TestNetwork { configuration, rng, .. } = &mut self.chain.network;
        verify_submissions(configuration, std::slice::from_ref(submission), rng).remove(0).err()
    }

    /// Verifies and executes `submissions` in one block, and returns its events.
    pub fn execute_block(&mut self, submissions: Vec<Submission>) -> Vec<Event> {
        let submissions = self.chain.prepend_deposits(submissions);
        submissions.iter().for_each(|submission| assert_eq!(self.find_error(submission), None));
        self.chain.execute_block(Digest::default(), &submissions);
        self.members.apply_blocks(&mut self.chain);
        self.chain.blocks.last().unwrap().records.iter().map(|record| record.event.clone()).collect()
    }

    /// Executes empty blocks, so that the next one is at `time_ms`.
    pub fn advance_before(&mut self, time_ms: u64) {
        while self.get_time_ms() + 1_000 < time_ms {
            self.execute_block(Vec::new());
        }
        assert_eq!(self.get_time_ms() + 1_000, time_ms);
    }

    pub fn deposit_amount(&mut self, member: usize, asset: AssetId, amount: u64) {
        self.members.create_deposit(&mut self.chain.network, member, asset, amount);
        self.execute_block(Vec::new());
    }

    pub fn book_trades(&mut self, trades: &[NettedTrade]) -> Vec<Nullifier> {
        let booking = self.members.create_booking(&mut self.chain.network, trades);
        let events = self.execute_block(vec![booking]);
        assert_eq!(find_refusal(&events), None);
        events.iter().filter_map(Event::find_trade).map(|trade| trade.nullifier).collect()
    }

    pub fn sign_action(&mut self, member: usize, action: ActionDraft) -> Netting {
        self.members.sign_action(&mut self.chain.network, member, action).unwrap()
    }

    pub fn execute_action(&mut self, member: usize, action: ActionDraft) -> Vec<Event> {
        let netting = self.sign_action(member, action);
        self.execute_netting(netting)
    }

    pub fn execute_netting(&mut self, netting: Netting) -> Vec<Event> {
        self.execute_block(vec![Submission::Netting(netting)])
    }

    pub fn sign_tender(&mut self, member: usize, kind: SetKind, nullifiers: &[Nullifier]) -> Netting {
        self.sign_action(member, ActionDraft::Tender(vec![self.members.create_set(member, kind, nullifiers)]))
    }

    pub fn tender_set(&mut self, member: usize, kind: SetKind, nullifiers: &[Nullifier]) -> ItemizedSet {
        let tender = self.sign_tender(member, kind, nullifiers);
        match &self.execute_netting(tender)[0] {
            Event::SetTendered(tendered) => ItemizedSet::clone(tendered),
            event => panic!("expected SetTendered, got {event:?}"),
        }
    }

    pub fn sign_settlement(&mut self, member: usize, sets: &[ItemizedSet]) -> Netting {
        self.sign_action(member, self.members.create_settlement(member, sets))
    }

    pub fn settle_sets(&mut self, member: usize, sets: &[ItemizedSet]) -> Vec<Event> {
        self.execute_action(member, self.members.create_settlement(member, sets))
    }

    /// Returns the error of `netting` once `member` has signed it, with a proof of `values` if there are any.
    pub fn find_forgery_error(
        &mut self,
        member: usize,
        mut netting: Netting,
        values: Option<Vec<Opening>>,
    ) -> Option<ValidationError> {
        let TestNetwork { configuration, rng, .. } = &mut self.chain.network;
        let digest = netting.body.compute_digest(configuration.get_network_id());
        netting.signature = self.members.keys[member].signing_key.sign(&digest);
        if let Some(values) = values {
            let relation = Relation { values, products: Vec::new() };
            netting.proof = prove(configuration.parameters.proof_scheme, &digest, &relation, rng).unwrap();
        }
        self.find_error(&Submission::Netting(netting))
    }

    /// Returns the spendable cash and bonds of `member`.
    pub fn get_balances(&self, member: usize) -> [u128; 2] {
        let totals = self.members.get_wallet(member).sum_notes();
        [CASH, BOND].map(|asset| totals.get(&asset).copied().unwrap_or(0))
    }
}
