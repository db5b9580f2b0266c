//! A trading day on an in-memory ledger.

use vireo_crypto::{Digest, Proof, Signature, hash};
use vireo_market::{Auction, Market};
use vireo_mock_settlement::TestChain;
use vireo_protocol::{Memo, Mode, Nullifier, Parameters, PaymentKind, Side, Submission};
use vireo_prover::{
    Funding, PaymentDraft, PayoutDraft, create_payment,
    testing::{BOND_ID, FX_ID, TestNetwork, create_genesis_spec, derive_test_keys, derive_test_secret},
};
use vireo_reports::{BlockTime, Statement, StatementBuilder, StatementError, Viewer};

/// In blocks, for both the challenge and the response window.
pub const WINDOW: u64 = 3;

pub struct Fixture {
    pub chain: TestChain,
}

pub fn create_viewer(member: &str) -> Viewer {
    Viewer::from_seed(&derive_test_secret(member))
}

impl Fixture {
    pub fn new() -> Self {
        let window_ms = WINDOW * 1_000;
        let parameters = Parameters {
            challenge_window_ms: window_ms,
            response_window_ms: window_ms,
            suspension_ms: 0,
            ..Parameters::default()
        };
        Self { chain: TestChain::new(TestNetwork::new(create_genesis_spec(parameters))) }
    }

    /// Has every outcome of a trade between `client-0` and a dealer, and ends with one claim pending.
    pub fn with_trading_day() -> Self {
        let mut fixture = Self::new();
        fixture.trade_bond("settled", Mode::Optimistic);
        let network = &mut fixture.chain.network;
        let lines = vec![
            network.create_line(BOND_ID, Side::Sell, "250000", None),
            network.create_line(FX_ID, Side::Buy, "1000.50", None),
        ];
        let draft = network.create_order_draft("=package", lines, 1);
        let package = network.create_auction(draft, &[&["99.1234567891", "1.0825"]]);
        fixture.submit_trade(package, Mode::Proven, false);
        let rejected = fixture.trade_bond("rejected", Mode::Optimistic);
        fixture.execute_block(vec![fixture.chain.create_challenge(rejected)]);
        let funding = fixture.deposit_cash("client-0", 50_000);
        fixture.pay_cash(PaymentKind::Withdrawal, funding, &[("issuer", 20_000), ("client-0", 30_000)]);
        fixture.wait_for_window();
        fixture.trade_bond("pending", Mode::Optimistic);
        fixture
    }

    pub fn get_market(&self) -> &Market {
        &self.chain.network.market
    }

    pub fn execute_block(&mut self, submissions: Vec<Submission>) {
        let submissions = self.chain.prepend_deposits(submissions);
        self.chain.execute_block(Digest::default(), &submissions);
    }

    pub fn wait_for_window(&mut self) {
        (0..=WINDOW).for_each(|_| self.execute_block(Vec::new()));
    }

    /// Deposits one note of `amount` cents, in a block of its own.
    pub fn deposit_cash(&mut self, member: &str, amount: u64) -> Funding {
        let network = &mut self.chain.network;
        let funding = network.create_funding(member, vec![(network.get_asset_id("USD"), amount)]);
        self.execute_block(Vec::new());
        funding
    }

    /// Spends `funding` of `client-0` on `payouts`, which are in cents.
    pub fn pay_cash(&mut self, kind: PaymentKind, funding: Funding, payouts: &[(&str, u64)]) {
        let payment_tag = hash("vireo/testing", &self.chain.get_height());
        let network = &mut self.chain.network;
        let create_payout = |&(payee, amount): &(&str, u64)| PayoutDraft {
            payee: derive_test_keys(payee).address,
            amounts: vec![(network.get_asset_id("USD"), amount)],
        };
        let payouts = payouts.iter().map(create_payout).collect();
        let draft = PaymentDraft { kind, payment_tag, funding, payouts, expiry_ms: network.expiry_ms };
        let mut payment =
            create_payment(&derive_test_keys("client-0"), &network.configuration, draft, &mut network.rng)
                .unwrap();
        payment.issuer_signature = (kind == PaymentKind::Withdrawal).then_some(Signature([0; 64]));
        self.execute_block(vec![Submission::Payment(payment)]);
    }

    /// `client-0` buys 1,000,000 face from `dealer-1` at 99.515625.
    pub fn trade_bond(&mut self, order_id: &str, mode: Mode) -> Nullifier {
        let auction = self.chain.network.create_bond_auction(order_id);
        self.submit_trade(auction, mode, false)
    }

    pub fn submit_trade(&mut self, auction: Auction, mode: Mode, has_invalid_memo: bool) -> Nullifier {
        let (mut draft, defences) = self.chain.network.create_batch_draft(0, &[auction], mode);
        if has_invalid_memo {
            draft.instructions[0].trade.client_memo = Memo(vec![0; Memo::get_trade_length(1)]);
        }
        self.execute_block(vec![Submission::Instructions(
            draft.into_batch(Proof(Vec::new()), Signature([0; 64])),
        )]);
        defences[0].claim
    }

    pub fn get_block_time(&self, height: u64) -> BlockTime {
        BlockTime {
            height,
            ..BlockTime::from(&self.chain.blocks[height.max(1) as usize - 1].certificate.header)
        }
    }

    pub fn try_create_statement(
        &self,
        viewer: &Viewer,
        opening_height: u64,
        closing_height: u64,
    ) -> Result<Statement, StatementError> {
        let (opening, closing) = (self.get_block_time(opening_height), self.get_block_time(closing_height));
        let mut builder = StatementBuilder::new(viewer, self.get_market(), opening, closing)?;
        self.chain
            .list_receipts(viewer.account)
            .chunks(3)
            .try_for_each(|receipts| builder.apply_receipts(receipts))?;
        builder.finish()
    }

    /// Returns the statement of `member` from `opening_height` to the last block.
    pub fn create_statement(&self, member: &str, opening_height: u64) -> Statement {
        self.try_create_statement(&create_viewer(member), opening_height, self.chain.get_height()).unwrap()
    }
}
