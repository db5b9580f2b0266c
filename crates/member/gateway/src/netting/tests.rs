//! Runs the schedules of many accounts against the ledger's rules, without gateways.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::Digest;
use vireo_ledger_rules::verify_submissions;
use vireo_mock_settlement::{NettedTrade, TestChain, TestMembers};
use vireo_protocol::{
    AssetId, Event, LineAssets, Parameters, Party, Record, Side, Submission,
    limits::MAX_INSTRUCTIONS_PER_BATCH,
};
use vireo_prover::testing::{TestNetwork, create_genesis_spec};
use vireo_wallet::BookedObligation;

use super::{
    batch::{Eligibility, Environment, MAX_BATCH_WEIGHT},
    schedule::Schedule,
};

const CASH: AssetId = AssetId([0; 16]);

fn create_bond(index: u16) -> AssetId {
    AssetId((u128::from(index) + 1).to_be_bytes())
}

fn create_trade(client: usize, dealer: usize, side: Side, bond_index: u16, quantity: u64) -> NettedTrade {
    let assets = LineAssets { side, traded_asset: create_bond(bond_index), cash_asset: CASH };
    NettedTrade { client, dealer, assets, quantity, cash: quantity }
}

struct TestEnvironment {
    time_ms: u64,
    totals: BTreeMap<AssetId, u128>,
}

impl Environment for TestEnvironment {
    fn get_time_ms(&self) -> u64 {
        self.time_ms
    }

    fn classify_obligation(&mut self, _: &BookedObligation) -> Eligibility {
        Eligibility::Due
    }

    fn get_free_amount(&self, asset: &AssetId) -> u64 {
        self.totals.get(asset).map_or(0, |total| *total as u64)
    }

    fn is_bond(&self, asset: &AssetId) -> bool {
        *asset != CASH
    }
}

/// A block takes one second, so an account submits once a second at most.
struct Network {
    chain: TestChain,
    members: TestMembers,
    schedules: Vec<Schedule>,
    stopped_members: BTreeSet<usize>,
    max_weight: usize,
}

impl Network {
    fn new(member_count: usize, deposits: &BTreeMap<(usize, AssetId), u64>, trades: &[NettedTrade]) -> Self {
        let parameters = Parameters { max_time_step_ms: 1_000, ..Parameters::default() };
        let network =
            TestNetwork { expiry_ms: u64::MAX, ..TestNetwork::new(create_genesis_spec(parameters)) };
        let (mut chain, members) = (TestChain::new(network), TestMembers::new(member_count));
        for (&(member, asset), &amount) in deposits {
            members.create_deposit(&mut chain.network, member, asset, amount);
        }
        let bookings = trades
            .chunks(MAX_INSTRUCTIONS_PER_BATCH)
            .map(|trades| members.create_booking(&mut chain.network, trades));
        let (bookings, schedules) =
            (bookings.collect(), (0..member_count).map(|_| Schedule::default()).collect());
        let mut network = Self {
            chain,
            members,
            schedules,
            stopped_members: BTreeSet::new(),
            max_weight: MAX_BATCH_WEIGHT,
        };
        network.execute_block(bookings);
        network
    }

    fn execute_block(&mut self, submissions: Vec<Submission>) {
        let submissions = self.chain.prepend_deposits(submissions);
        self.chain.execute_block(Digest::default(), &submissions);
        for record in &self.chain.blocks.last().unwrap().records {
            assert!(!matches!(record.event, Event::OperationRefused { .. }), "{:?}", record.event);
            let Some(set) = record.event.find_set() else { continue };
            for (member, keys) in self.members.keys.iter().enumerate() {
                if [set.tenderer, set.counterparty].contains(&keys.get_account()) {
                    self.schedules[member]
                        .history
                        .observe_event(self.members.get_book(member), &record.event);
                }
            }
        }
        self.members.apply_blocks(&mut self.chain);
    }

    fn run_for_seconds(&mut self, block_count: usize) {
        for _ in 0..block_count {
            let (time_ms, mut submissions) =
                (self.chain.blocks.last().unwrap().certificate.header.ledger_time_ms, Vec::new());
            for member in (0..self.schedules.len()).filter(|member| !self.stopped_members.contains(member)) {
                let mut environment =
                    TestEnvironment { time_ms, totals: self.members.get_wallet(member).sum_notes() };
                let book = self.members.get_book(member);
                if let Some(batch) =
                    self.schedules[member].take_batch(self.max_weight, book, &mut environment)
                {
                    let netting =
                        self.members.sign_action(&mut self.chain.network, member, batch.create_draft(book));
                    submissions.push(Submission::Netting(netting.unwrap()));
                }
            }
            let TestNetwork { configuration, rng, .. } = &mut self.chain.network;
            assert_eq!(
                verify_submissions(configuration, &submissions, rng).into_iter().find_map(Result::err),
                None
            );
            self.execute_block(submissions);
        }
    }

    fn count_open_obligations(&self, is_counted: impl Fn(&BookedObligation) -> bool) -> usize {
        let obligations =
            (0..self.schedules.len()).flat_map(|member| self.members.get_book(member).list_obligations());
        obligations.filter(|booked| booked.role == Party::Client && is_counted(booked)).count()
    }

    fn count_tendered_sets(&self, first_height: usize) -> usize {
        let records = self.chain.blocks[first_height..].iter().flat_map(|block| &block.records);
        records.filter(|record| matches!(record.event, Event::SetTendered(_))).count()
    }
}

/// Returns a day of skewed trades, with each account's net debit of each asset plus 5% of the rest of its gross debit.
fn generate_day(trade_count: usize, dealer_count: usize, client_count: usize, bond_count: usize) -> Network {
    let mut rng = ChaCha12Rng::seed_from_u64(1);
    let mut draw_index = |count: usize| ((count + 1) as f64).powf(rng.random()) as usize - 1;
    let trades = Vec::from_iter((0..trade_count).map(|index| {
        let (client, dealer) = (dealer_count + draw_index(client_count), draw_index(dealer_count));
        let (side, quantity) = ([Side::Buy, Side::Sell][index % 2], 100_000 * (1 + draw_index(100) as u64));
        create_trade(client, dealer, side, draw_index(bond_count) as u16, quantity)
    }));
    let mut flows = BTreeMap::<_, (u64, u64)>::new();
    for trade in &trades {
        for (party, payer, payee) in
            [(Party::Client, trade.client, trade.dealer), (Party::Dealer, trade.dealer, trade.client)]
        {
            let (asset, amount) = trade.assets.select_leg(party, trade.quantity, trade.cash);
            flows.entry((payer, asset)).or_default().0 += amount;
            flows.entry((payee, asset)).or_default().1 += amount;
        }
    }
    let deposits = flows
        .into_iter()
        .map(|(key, (debit, credit))| (key, debit.saturating_sub(credit) + debit.min(credit) / 20));
    Network::new(dealer_count + client_count, &deposits.filter(|(_, amount)| *amount > 0).collect(), &trades)
}

#[test]
fn settle_a_day_with_funding_of_the_net_need_plus_5_percent_within_5_minutes() {
    let mut network = generate_day(6_000, 4, 60, 50);
    network.run_for_seconds(300);
    let open_count = network.count_open_obligations(|_| true);
    assert!(open_count <= 6, "{open_count} of 6,000 obligations are open");
}

#[test]
fn divide_a_settlement_only_where_its_first_part_is_affordable() {
    // The dealer holds nothing, so each sale needs a purchase in the same submission.
    let trades = Vec::from_iter((0..8).flat_map(|bond| {
        [create_trade(1, 0, Side::Buy, bond, 10), create_trade(2, 0, Side::Sell, bond, 10)]
    }));
    let bonds = (0..8).map(|bond| ((2, create_bond(bond)), 10));
    let mut network = Network::new(3, &bonds.chain([((1, CASH), 80)]).collect(), &trades);
    network.max_weight = 9;

    network.run_for_seconds(40);

    assert_eq!(network.count_open_obligations(|_| true), 0);
    let count_settled_sets = |records: &[Record]| {
        records.iter().filter(|record| matches!(record.event, Event::SetSettled(_))).count()
    };
    assert_eq!(network.chain.blocks.iter().map(|block| count_settled_sets(&block.records)).max(), Some(4));
}

#[test]
fn tender_only_the_smallest_set_to_a_counterparty_that_has_let_one_expire() {
    let trades = [(0, 0, 50), (0, 1, 10), (0, 2, 30), (1, 0, 90)]
        .map(|(dealer, bond, quantity)| create_trade(2, dealer, Side::Buy, bond, quantity));
    let bonds =
        [0, 1].into_iter().flat_map(|dealer| (0..3).map(move |index| ((dealer, create_bond(index)), 100)));
    let mut network = Network::new(3, &bonds.chain([((2, CASH), 180)]).collect(), &trades);
    network.stopped_members.insert(0);

    network.run_for_seconds(100);

    assert_eq!(network.count_open_obligations(|_| true), 3);
    assert_eq!(network.members.get_wallet(2).sum_escrows()[&CASH].outgoing, 10);
    network.stopped_members.clear();
    network.run_for_seconds(20);
    assert_eq!(network.count_open_obligations(|_| true), 0);
}

#[test]
fn delay_futile_tenders_and_still_settle_in_the_pass_after_a_deposit() {
    let mut network = Network::new(2, &[((1, CASH), 10)].into(), &[create_trade(1, 0, Side::Buy, 0, 10)]);
    network.run_for_seconds(1_300);
    assert!(network.count_tendered_sets(0) <= 12 && network.count_tendered_sets(650) == 1);

    network.members.create_deposit(&mut network.chain.network, 0, create_bond(0), 10);
    network.run_for_seconds(25);

    assert_eq!(network.count_open_obligations(|_| true), 0);
}

#[test]
fn settle_the_small_trades_of_a_group_whose_large_trade_neither_party_can_fund() {
    // The dealer cannot pay for the client's sales before it has sold, and lacks the bonds for the large purchase.
    let trades = [(Side::Buy, 1_000), (Side::Buy, 10), (Side::Sell, 5)]
        .map(|(side, quantity)| create_trade(1, 0, side, 0, quantity));
    let deposits = [((1, CASH), 2_000), ((0, create_bond(0)), 10)].into();
    let mut network = Network::new(2, &deposits, &trades);
    network.run_for_seconds(120);
    assert_eq!(
        network.count_open_obligations(|booked| booked.lines.as_ref().unwrap()[0].amounts.quantity < 1_000),
        0
    );
    assert_eq!(network.count_open_obligations(|_| true), 1);
}

#[test]
fn settle_opposite_purchases_of_two_dealers_that_hold_nothing() {
    let trades = [create_trade(0, 1, Side::Buy, 0, 10), create_trade(1, 0, Side::Buy, 0, 10)];
    let mut network = Network::new(2, &BTreeMap::new(), &trades);
    network.run_for_seconds(20);
    assert_eq!(network.count_open_obligations(|_| true), 0);
}

#[test]
fn settle_a_switch_for_which_neither_party_has_the_gross_cash() {
    let trades = [create_trade(1, 0, Side::Sell, 0, 10), create_trade(1, 0, Side::Buy, 1, 11)];
    let deposits = [((1, create_bond(0)), 10), ((0, create_bond(1)), 11), ((1, CASH), 1)].into();
    let mut network = Network::new(2, &deposits, &trades);
    network.run_for_seconds(60);
    assert_eq!(network.count_open_obligations(|_| true), 0);
}

#[test]
fn settle_the_matched_book_of_a_dealer_that_returns_after_its_sets_have_expired() {
    // The dealer holds nothing, and the smallest set of each client is a purchase.
    let trades = [
        create_trade(1, 0, Side::Buy, 0, 10),
        create_trade(1, 0, Side::Sell, 1, 21),
        create_trade(2, 0, Side::Buy, 0, 5),
        create_trade(2, 0, Side::Buy, 1, 20),
        create_trade(3, 0, Side::Sell, 0, 15),
        create_trade(3, 0, Side::Buy, 1, 1),
    ];
    let deposits = [
        ((1, CASH), 10),
        ((1, create_bond(1)), 21),
        ((2, CASH), 25),
        ((3, create_bond(0)), 15),
        ((3, CASH), 1),
    ]
    .into();
    for outage_seconds in [90, 1_000] {
        let mut network = Network::new(4, &deposits, &trades);
        network.stopped_members.insert(0);
        network.run_for_seconds(outage_seconds);

        network.stopped_members.clear();
        network.run_for_seconds(120);

        assert_eq!(network.count_open_obligations(|_| true), 0, "after {outage_seconds} s");
    }
}
