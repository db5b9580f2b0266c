//! Market and venue changes, while orders are in flight and nodes lag or restart.

use std::{cell::Cell, rc::Rc, sync::Arc};

use vireo_crypto::{PublicKey, hash};
use vireo_gateway::api::*;
use vireo_market::{
    Collar, CommittedUpdate, Date, InstrumentKind, MarketChange, MarketUpdate, Member, MemberRole,
    ReferenceData, ReferencePrice, RollSchedule,
};
use vireo_market_sync::{MarketMessage, compute_reservation_digest};
use vireo_protocol::{
    ChangeAction, Event, Mode, NodeAddress, Submission, Venue, VenueId,
    rpc::SubmitStatus,
    wire::{Channel, Envelope},
};
use vireo_prover::testing::{BOND_ID, FX_ID, derive_test_key, derive_test_keys};

use crate::{fixture::*, payments::create_transfer};

const OVERLAP_MS: u64 = 10_000;

fn parse_date(text: &str) -> Date {
    text.parse().unwrap()
}

/// Returns once the ledger has executed the change.
pub fn commit_change(fixture: &mut Fixture, action: ChangeAction, new_keys: &[PublicKey]) {
    let create_address = |&key| NodeAddress { key, address: "node:1".to_owned(), consensus_address: None };
    let signed = fixture.network.sign_change(action, new_keys.iter().map(create_address).collect());
    let number = signed.change.number;
    assert_eq!(fixture.committee.submit(&Submission::Change(Box::new(signed))), SubmitStatus::Stored);
    fixture.run_until(|fixture| fixture.network.configuration.get_change_count() == number);
}

/// Commits to `change` on the ledger, and returns the message that holds its plaintext.
pub fn commit_update(fixture: &mut Fixture, change: MarketChange) -> MarketMessage {
    let first_index = fixture.network.market.get_update_count();
    let update = MarketUpdate { salt: hash("test", &first_index), changes: vec![change] };
    commit_change(fixture, ChangeAction::ChangeMarket { digest: update.compute_digest() }, &[]);
    let ledger_time_ms =
        fixture.network.configuration.list_changes().last().unwrap().get_header().ledger_time_ms;
    fixture.network.market =
        Arc::new(fixture.network.market.apply_update(&CommittedUpdate { ledger_time_ms, update }));
    fixture.run_for(100);
    MarketMessage::from_market(&fixture.network.market, first_index)
}

/// Returns the answers of one decision node to `message` from `sender`.
pub fn ask_node(fixture: &mut Fixture, sender: &str, message: &MarketMessage) -> Vec<MarketMessage> {
    fixture.simulation.send_message(derive_test_key(sender), Envelope::new(get_decision_node(0, 3), message));
    fixture.run_for(20);
    let envelopes = fixture.simulation.take_messages(derive_test_key(sender));
    envelopes.iter().map(|envelope| envelope.decode().unwrap()).collect()
}

/// Gives the plaintext to one decision node, so that all other nodes must fetch it.
pub fn start_update(fixture: &mut Fixture, change: MarketChange) {
    let message = commit_update(fixture, change);
    let sequence = fixture.network.market.get_update_count();
    assert_eq!(
        ask_node(fixture, "operator-0", &message),
        [MarketMessage::Stored { sequence, published_unix_ms: 0 }]
    );
}

pub fn change_market(fixture: &mut Fixture, change: MarketChange) {
    start_update(fixture, change);
    fixture.run_for(3_000);
}

pub fn create_roll(fixture: &Fixture, date: &str) -> MarketChange {
    MarketChange::RollDate {
        previous_date: fixture.network.market.settlement_date,
        settlement_date: parse_date(date),
    }
}

fn settle_order(fixture: &mut Fixture, order: &NewOrder, dealer: &str) -> TradeStatus {
    fixture.submit_order(order).unwrap();
    fixture.wait_for_settlement(&order.order_id, dealer)
}

/// Starts an order every 50 ms for `duration_ms`, and adds its id to `order_ids`.
fn start_orders(fixture: &mut Fixture, order_ids: &mut Vec<String>, mode: Mode, duration_ms: u64) {
    for _ in 0..duration_ms / 50 {
        let order_id = format!("order-{}", order_ids.len());
        fixture.start_order(&create_order(&order_id, MILLION / 100, mode));
        order_ids.push(order_id);
        fixture.run_for(50);
    }
}

fn wait_for_trades(fixture: &mut Fixture, order_ids: &[String]) -> Vec<TradeStatus> {
    let trades = order_ids.iter().map(|order_id| fixture.wait_for_settlement(order_id, DEALERS[1])).collect();
    assert_eq!(fixture.count_trades(), order_ids.len());
    trades
}

/// Returns a network whose wallets have enough notes for many orders at once.
fn create_busy_fixture(seed: u64) -> Fixture {
    let mut fixture = Fixture::new(seed);
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 100]);
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[MILLION; 100]));
    fixture
}

/// Returns a network in which the client can buy euros, which a gateway trades while it lacks an update.
pub fn create_fx_fixture(seed: u64) -> Fixture {
    let mut fixture = Fixture::new_funded(seed);
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, "EUR", &[10 * MILLION]));
    fixture.prices = [(DEALERS[0], "1.0838"), (DEALERS[1], "1.0837")].into();
    fixture
}

pub fn create_fx_order(order_id: &str) -> NewOrder {
    let mut order = create_order(order_id, MILLION, Mode::Proven);
    (order.lines[0].instrument, order.lines[0].limit_price) = (FX_ID.parse().unwrap(), None);
    order
}

/// Drops the market messages to `keys`.
pub fn withhold_updates(fixture: &mut Fixture, keys: Vec<PublicKey>) {
    let is_delivered =
        move |envelope: &Envelope| envelope.channel != Channel::Market || !keys.contains(&envelope.peer);
    fixture.simulation.set_message_filter(move |_, envelope| is_delivered(envelope));
}

#[test]
fn price_every_order_for_one_date_while_nodes_learn_of_a_roll_at_different_times() {
    for seed in 0..4 {
        let (mut fixture, mut order_ids) = (create_busy_fixture(seed), Vec::new());
        start_orders(&mut fixture, &mut order_ids, Mode::Proven, 500);
        let roll = create_roll(&fixture, "2027-02-01");
        start_update(&mut fixture, roll);
        start_orders(&mut fixture, &mut order_ids, Mode::Proven, 2_500);

        let lines = wait_for_trades(&mut fixture, &order_ids).into_iter().flat_map(|trade| trade.lines);
        let mut terms: Vec<_> = lines.map(|line| (line.settlement_date, line.accrued)).collect();
        assert_eq!(terms.len(), order_ids.len());
        terms.sort();
        terms.dedup();
        assert_eq!(terms, [(parse_date("2027-01-29"), 17_585), (parse_date("2027-02-01"), 17_901)]);
    }
}

#[test]
fn retry_an_order_until_its_gateway_learns_of_a_roll_unless_it_names_the_old_date() {
    let mut fixture = create_busy_fixture(1);
    withhold_updates(&mut fixture, vec![get_gateway(CLIENT)]);
    let roll = create_roll(&fixture, "2027-02-01");
    change_market(&mut fixture, roll);
    fixture.run_for(5_000);
    let settlement_date = Some(parse_date("2027-01-29"));
    fixture.submit_order(&create_order("undated", MILLION / 100, Mode::Proven)).unwrap();
    fixture
        .submit_order(&NewOrder { settlement_date, ..create_order("dated", MILLION / 100, Mode::Proven) })
        .unwrap();
    fixture.run_for(3_000);
    assert_eq!(fixture.count_trades(), 0);

    withhold_updates(&mut fixture, Vec::new());
    let trade = fixture.wait_for_settlement("undated", DEALERS[1]);
    assert_eq!(trade.lines[0].settlement_date, parse_date("2027-02-01"));
    let state = fixture.wait_for_state("dated", OrderStatus::is_final);
    assert_eq!(state, OrderState::Failed { failure: Failure::Refused, is_final: true });
}

#[test]
fn trade_for_an_admitted_member_in_a_listed_instrument_and_restore_both_after_a_wipe() {
    let mut fixture = Fixture::new(2);
    let member = Member {
        id: parse_member(NEW_CLIENT),
        role: MemberRole::Client,
        address: derive_test_keys(NEW_CLIENT).address,
        gateway: get_gateway(CLIENT),
        is_suspended: false,
    };
    let mut instrument = fixture.get_bond().clone();
    instrument.id = "NEW".parse().unwrap();
    let InstrumentKind::Bond(bond) = &mut instrument.kind else { unreachable!() };
    bond.coupon_percent = "7.75".parse().unwrap();
    let mut order = create_order("a", MILLION, Mode::Optimistic);
    order.lines[0].instrument = instrument.id.clone();
    let submit_without_limit = Call::SubmitOrder { member: member.id.clone(), order: order.clone() };
    order.lines[0].limit_price = instrument.parse_price("100").ok();
    let submit = Call::SubmitOrder { member: member.id.clone(), order };
    assert_eq!(fixture.send_call(NEW_CLIENT, submit.clone()).unwrap_err().code, ErrorCode::Unauthorized);

    change_market(&mut fixture, MarketChange::AdmitMember(member));
    change_market(&mut fixture, MarketChange::ListInstrument { instrument, issuer_indexes: [].into() });
    fixture.deposit_notes(NEW_CLIENT, "USD", &[2 * MILLION]);
    fixture.deposit_notes(DEALERS[1], "NEW", &[MILLION]);
    let error = fixture.send_call(NEW_CLIENT, submit_without_limit).unwrap_err();
    assert!(error.message.contains("no reference_price for instrument NEW"), "{error}");
    fixture.send_call(NEW_CLIENT, submit).unwrap();
    let lines = fixture.wait_for_settlement("a", DEALERS[1]).lines;
    assert_eq!(lines[0].accrued, 3_516_984);

    let roll = create_roll(&fixture, "2027-02-01");
    change_market(&mut fixture, roll);
    fixture.events.clear();
    fixture.simulation.wipe_node(get_gateway(CLIENT));
    withhold_updates(&mut fixture, vec![get_gateway(CLIENT)]);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.run_for(2_000);
    withhold_updates(&mut fixture, Vec::new());
    fixture.run_for(2_000);
    assert_eq!(fixture.get_balance(NEW_CLIENT, "NEW"), [MILLION, 0, 0, 0]);
    let call = Call::GetOrder { member: parse_member(NEW_CLIENT), order_id: "a".to_owned() };
    let Ok(Reply::Order(report)) = fixture.send_call(NEW_CLIENT, call) else {
        panic!("the order is unknown")
    };
    assert!(matches!(report.status.state, OrderState::Traded(trade) if trade.lines == lines));
}

#[test]
fn report_a_deposit_of_a_new_asset_only_once_the_gateway_has_its_listing() {
    let mut fixture = Fixture::new_funded(2);
    let mut instrument = fixture.get_bond().clone();
    instrument.id = "NEW".parse().unwrap();
    withhold_updates(&mut fixture, vec![get_gateway(CLIENT)]);
    change_market(&mut fixture, MarketChange::ListInstrument { instrument, issuer_indexes: [].into() });
    fixture.events.clear();
    let count_payments = |fixture: &Fixture| {
        fixture.events.iter().filter(|event| matches!(event.kind, EventKind::Payment { .. })).count()
    };

    fixture.network.create_funding(CLIENT, vec![(fixture.network.get_asset_id("NEW"), MILLION)]);
    let deposit = fixture.network.deposits.pop().unwrap();
    assert_eq!(fixture.committee.submit(&Submission::Payment(deposit)), SubmitStatus::Stored);
    fixture.run_for(2_000);

    assert_eq!(count_payments(&fixture), 0);
    withhold_updates(&mut fixture, Vec::new());
    assert_eq!(fixture.get_balance(CLIENT, "NEW"), [MILLION, 0, 0, 0]);
    fixture.run_for(100);
    assert_eq!(count_payments(&fixture), 1);
}

/// Restarts the client's gateway as a takeover, and returns whether it then answers `call` within 5 s.
fn is_served_after_takeover(fixture: &mut Fixture, call: Call) -> bool {
    fixture.is_takeover.set(true);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    let call_id = fixture.start_call(CLIENT, call);
    fixture.run_for(5_000);
    fixture.take_reply(call_id).map(Result::unwrap).is_some()
}

fn create_balances_call() -> Call {
    Call::GetBalances { member: parse_member(CLIENT), min_height: 0 }
}

#[test]
fn serve_transfers_and_balances_after_takeovers_without_a_market_update() {
    let mut fixture = Fixture::new_funded(2);
    settle_order(&mut fixture, &create_order("a", MILLION, Mode::Proven), DEALERS[1]);
    commit_update(&mut fixture, MarketChange::SetCoverPrices { are_shown: true });

    for call in [create_transfer("first", 1), create_transfer("second", 1), create_balances_call()] {
        assert!(is_served_after_takeover(&mut fixture, call.clone()), "{call:?} has no reply");
    }
}

#[test]
fn serve_balances_after_a_takeover_that_follows_a_trade_without_a_market_update() {
    let mut fixture = create_fx_fixture(2);
    commit_update(&mut fixture, MarketChange::SetCoverPrices { are_shown: true });
    settle_order(&mut fixture, &create_fx_order("a"), DEALERS[1]);

    assert!(
        is_served_after_takeover(&mut fixture, create_balances_call()),
        "the successor waits for the update"
    );
}

#[test]
#[should_panic(expected = "the order waits for an update that no node holds")]
fn trade_a_bond_after_every_holder_has_lost_a_market_update() {
    let mut fixture = Fixture::new_funded(2);
    commit_update(&mut fixture, MarketChange::SuspendMember(parse_member(DEALERS[1])));
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(20_000);
    assert_eq!(fixture.count_trades(), 1, "the order waits for an update that no node holds");
}

#[test]
fn apply_no_trade_of_a_lost_market_update_after_a_takeover() {
    let mut fixture = Fixture::new_funded(2);
    let roll = create_roll(&fixture, "2027-02-01");
    change_market(&mut fixture, roll);
    let trade = settle_order(&mut fixture, &create_order("a", MILLION, Mode::Proven), DEALERS[1]);
    withhold_updates(&mut fixture, vec![get_gateway(CLIENT)]);
    fixture.simulation.wipe_node(get_gateway(CLIENT));

    assert!(!is_served_after_takeover(&mut fixture, create_balances_call()));

    withhold_updates(&mut fixture, Vec::new());
    let call = Call::GetOrder { member: parse_member(CLIENT), order_id: "a".to_owned() };
    let Ok(Reply::Order(report)) = fixture.send_call(CLIENT, call) else { panic!("the order is unknown") };
    assert!(matches!(report.status.state, OrderState::Traded(restored) if restored.lines == trade.lines));
}

#[test]
fn confirm_the_market_of_a_height_only_once_the_gateway_has_its_updates() {
    let mut fixture = Fixture::new_funded(2);
    withhold_updates(&mut fixture, vec![get_gateway(CLIENT)]);
    change_market(&mut fixture, MarketChange::SuspendMember(parse_member(DEALERS[1])));
    let height = fixture.network.configuration.list_changes().last().unwrap().get_header().height;

    let [earlier_id, later_id] =
        [height - 1, height].map(|min_height| fixture.start_call(CLIENT, Call::CheckMarket { min_height }));
    fixture.run_for(2_000);

    assert_eq!(fixture.take_reply(earlier_id), Some(Ok(Reply::MarketChecked)));
    assert_eq!(fixture.take_reply(later_id), None);
    withhold_updates(&mut fixture, Vec::new());
    assert_eq!(fixture.wait_for_reply(later_id), Ok(Reply::MarketChecked));
}

#[test]
fn settle_the_claim_of_a_suspended_client_and_refuse_its_orders_until_it_is_reinstated() {
    let mut fixture = Fixture::new_funded(3);
    fixture.submit_order(&create_order("pending", MILLION, Mode::Optimistic)).unwrap();
    fixture.run_until(|fixture| fixture.count_trades() == 1);
    change_market(&mut fixture, MarketChange::SuspendMember(parse_member(CLIENT)));
    assert_eq!(fixture.count_events(|event| matches!(event, Event::ClaimSettled { .. })), 0);

    let order = create_order("later", MILLION, Mode::Proven);
    assert_eq!(fixture.submit_order(&order).unwrap_err().code, ErrorCode::Refused);
    fixture.wait_for_settlement("pending", DEALERS[1]);
    let action = PaymentAction::Withdraw { amount: MILLION };
    let payment = NewPayment {
        payment_id: "p".to_owned(),
        asset: BOND_ID.parse().unwrap(),
        action,
        reference: String::new(),
    };
    fixture.send_call(CLIENT, Call::SubmitPayment { member: parse_member(CLIENT), payment }).unwrap();

    change_market(&mut fixture, MarketChange::ReinstateMember(parse_member(CLIENT)));
    settle_order(&mut fixture, &order, DEALERS[1]);
}

#[test]
fn recognize_a_repeated_order_to_all_dealers_after_the_dealers_have_changed() {
    let mut fixture = Fixture::new_funded(7);
    change_market(&mut fixture, MarketChange::SuspendMember(parse_member(DEALERS[1])));
    let order = NewOrder { dealers: Vec::new(), ..create_order("a", MILLION, Mode::Proven) };
    let trade = settle_order(&mut fixture, &order, DEALERS[0]);

    change_market(&mut fixture, MarketChange::ReinstateMember(parse_member(DEALERS[1])));
    assert_eq!(fixture.submit_order(&order).unwrap().status.state, OrderState::Traded(trade));
    settle_order(&mut fixture, &NewOrder { order_id: "b".to_owned(), ..order }, DEALERS[1]);
}

#[test]
fn enforce_a_suspension_at_the_venue_if_the_gateways_ignore_it() {
    let mut fixture = create_fx_fixture(4);
    withhold_updates(&mut fixture, [CLIENT, DEALERS[1]].map(get_gateway).into());
    change_market(&mut fixture, MarketChange::SuspendMember(parse_member(DEALERS[1])));
    settle_order(&mut fixture, &create_fx_order("a"), DEALERS[0]);

    change_market(&mut fixture, MarketChange::SuspendMember(parse_member(CLIENT)));
    fixture.submit_order(&create_fx_order("b")).unwrap();
    fixture.run_for(20_000);
    assert_eq!(fixture.count_trades(), 1);
}

/// The missing update could be a roll that records a coupon, so the order must wait, and must not fail.
#[test]
fn trade_a_bond_once_the_gateways_have_a_withheld_suspension() {
    let mut fixture = Fixture::new_funded(4);
    withhold_updates(&mut fixture, [CLIENT, DEALERS[1]].map(get_gateway).into());
    change_market(&mut fixture, MarketChange::SuspendMember(parse_member(DEALERS[1])));
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(3_000);
    assert_eq!(fixture.count_trades(), 0);

    withhold_updates(&mut fixture, Vec::new());
    fixture.wait_for_settlement("a", DEALERS[0]);
}

#[test]
fn accept_only_the_committed_update_and_serve_it_only_to_holders_of_the_market() {
    let mut fixture = create_fx_fixture(5);
    let message = commit_update(&mut fixture, MarketChange::SuspendMember(parse_member(DEALERS[1])));
    let MarketMessage::Updates { first_index, mut updates } = message.clone() else { unreachable!() };
    updates[0].changes = vec![MarketChange::SuspendMember(parse_member(DEALERS[0]))];
    let forged = MarketMessage::Updates { first_index, updates };
    assert_eq!(
        ask_node(&mut fixture, "operator-0", &forged),
        [MarketMessage::Stored { sequence: 0, published_unix_ms: 0 }]
    );
    // FX trading goes on while no node has the plaintext.
    settle_order(&mut fixture, &create_fx_order("a"), DEALERS[1]);

    assert_eq!(
        ask_node(&mut fixture, "operator-0", &message),
        [MarketMessage::Stored { sequence: 1, published_unix_ms: 0 }]
    );
    let fetch = MarketMessage::Fetch { first_index: 0, published_unix_ms: 0 };
    assert_eq!(ask_node(&mut fixture, "gateway-client-1", &fetch), [message]);
    assert_eq!(ask_node(&mut fixture, "challenger", &fetch), []);
}

#[test]
fn trade_a_bond_after_a_change_whose_submitter_stopped_before_it_was_final() {
    let mut fixture = Fixture::new_funded(5);
    let [update, forged_update] = [DEALERS[1], DEALERS[0]].map(|dealer| MarketUpdate {
        salt: hash("test", &0u8),
        changes: vec![MarketChange::SuspendMember(parse_member(dealer))],
    });
    let digest = update.compute_digest();
    let signed = Box::new(fixture.network.sign_change(ChangeAction::ChangeMarket { digest }, Vec::new()));
    let mut unsigned = signed.clone();
    unsigned.signatures.truncate(1);
    for (signed, update) in [(signed.clone(), forged_update), (unsigned, update.clone())] {
        assert_eq!(ask_node(&mut fixture, "operator-0", &MarketMessage::Stage { signed, update }), []);
    }
    let message = MarketMessage::Stage { signed: signed.clone(), update };
    let [MarketMessage::Staged { signature }] = ask_node(&mut fixture, "operator-0", &message)[..] else {
        panic!("the update is not staged")
    };
    get_decision_node(0, 3).verify(&signed.change.compute_staging_digest(), &signature).unwrap();

    fixture.committee.submit(&Submission::Change(signed));
    fixture.run_until(|fixture| fixture.network.configuration.get_change_count() == 1);

    settle_order(&mut fixture, &create_order("a", MILLION, Mode::Proven), DEALERS[0]);
}

#[test]
fn keep_trading_and_defend_every_claim_while_a_coordinator_is_replaced() {
    for seed in 0..3 {
        let (mut fixture, mut order_ids) = (create_busy_fixture(seed), Vec::new());
        add_decision_node(&mut fixture.simulation, &fixture.network, "successor");
        start_orders(&mut fixture, &mut order_ids, Mode::Optimistic, 1_000);
        let key = derive_test_key("successor");
        let action = ChangeAction::ReplaceDecisionNode { venue: 0, index: 0, key, overlap_ms: OVERLAP_MS };
        commit_change(&mut fixture, action, &[key]);
        start_orders(&mut fixture, &mut order_ids, Mode::Optimistic, 500);
        // With two others down, no certificate of venue 0 lacks the successor's signature.
        [0, 5, 6].into_iter().for_each(|index| fixture.simulation.crash_node(get_decision_node(0, index)));
        let first_auction_index = fixture.auctions.len();
        start_orders(&mut fixture, &mut order_ids, Mode::Optimistic, 1_000);
        let claim_count = challenge_claims(&mut fixture);

        wait_for_trades(&mut fixture, &order_ids);
        assert!(fixture.auctions[first_auction_index..].iter().any(|(venue, _)| *venue == 0));
        assert_eq!(fixture.count_events(|event| matches!(event, Event::ClaimDefended { .. })), claim_count);
    }
}

/// Challenges every claim so far, and returns their number.
fn challenge_claims(fixture: &mut Fixture) -> usize {
    let get_claim = |event: &Event| match event {
        Event::ClaimAccepted { effects, .. } => Some(effects.reference.nullifier),
        _ => None,
    };
    let claims: Vec<_> = fixture.committee.list_events().iter().filter_map(get_claim).collect();
    let claim_count = claims.len();
    assert!(claim_count > 0);
    fixture.send_call(DEALERS[0], Call::Challenge { claims }).unwrap();
    claim_count
}

#[test]
fn route_to_an_added_venue_and_away_from_a_retired_one_that_still_defends_its_claims() {
    let (mut fixture, mut order_ids) = (create_busy_fixture(6), Vec::new());
    let list_keys = |role| std::array::from_fn(|index| derive_test_key(&format!("{role}-2-{index}")));
    let keys = Box::new(Venue {
        decision_nodes: list_keys("decision"),
        instruction_nodes: list_keys("instruction"),
        instruction_key: derive_test_key("quorum-2"),
        bond_account: derive_test_key("venue-2"),
    });
    for index in 0..7 {
        add_decision_node(&mut fixture.simulation, &fixture.network, &format!("decision-2-{index}"));
    }
    fixture.instruction_nodes.extend(keys.instruction_nodes);
    let roll = create_roll(&fixture, "2027-02-01");
    change_market(&mut fixture, roll);
    start_orders(&mut fixture, &mut order_ids, Mode::Optimistic, 500);
    fixture.run_until(|fixture| fixture.count_trades() == 10);

    let new_keys = [keys.decision_nodes, keys.instruction_nodes].concat();
    commit_change(&mut fixture, ChangeAction::AddVenue { venue: 2, keys }, &new_keys);
    commit_change(&mut fixture, ChangeAction::RetireVenue { venue: 0, overlap_ms: 0 }, &[]);
    let claim_count = challenge_claims(&mut fixture);
    start_orders(&mut fixture, &mut order_ids, Mode::Proven, 3_000);

    let venues: Vec<_> = wait_for_trades(&mut fixture, &order_ids).iter().map(|trade| trade.venue).collect();
    assert!(venues[..10].contains(&0) && !venues[10..].contains(&0) && venues.contains(&2), "{venues:?}");
    assert_eq!(fixture.count_events(|event| matches!(event, Event::ClaimDefended { .. })), claim_count);
}

/// Schedules one roll `delay_ms` from now, and returns about 3 s later.
pub fn schedule_roll(fixture: &mut Fixture, delay_ms: u64) {
    let unix_ms = fixture.committee.inspect_ledger(|ledger| ledger.get_header().wall_time_ms) + delay_ms;
    change_market(fixture, MarketChange::SetRollSchedule(RollSchedule::Instants([unix_ms].into())));
}

#[test]
fn settle_every_order_across_a_scheduled_roll_and_roll_no_earlier() {
    let (mut fixture, mut order_ids) = (create_busy_fixture(1), Vec::new());
    // No quote is awarded in the last `MIN_SETTLEMENT_MS` of a date.
    schedule_roll(&mut fixture, 4_500 + vireo_market::timing::MIN_SETTLEMENT_MS);
    start_orders(&mut fixture, &mut order_ids, Mode::Proven, 4_000);

    let trades = wait_for_trades(&mut fixture, &order_ids);
    let dates: Vec<_> = trades.iter().map(|trade| trade.lines[0].settlement_date.to_string()).collect();
    assert_eq!(dates[..20], ["2027-01-29"; 20]);
    assert_eq!(dates[55..], ["2027-02-01"; 25]);
}

/// Returns the state of an order outside the published collar, from a gateway that has missed that publication.
///
/// Five decision nodes of each of the first `venue_count` venues have stored it.
fn submit_order_after_missed_publication(venue_count: VenueId, is_restarted: bool) -> OrderState {
    let (mut fixture, gateway) = (Fixture::new_funded(1), get_gateway(CLIENT));
    let publisher = derive_test_keys("publisher").signing_key;
    change_market(&mut fixture, MarketChange::SetPricePublisher(publisher.get_public_key()));
    let encoded_price = fixture.get_bond().parse_price("98").unwrap();
    let price = ReferencePrice { encoded_price, collar_percent: Collar::from_percent(1) };
    let data = ReferenceData { prices: [(BOND_ID.parse().unwrap(), price)].into(), ..Default::default() };
    let publication =
        MarketMessage::Publication(fixture.network.market.sign_publication(data, 1, &publisher).into());
    for (venue, index) in (0..venue_count).flat_map(|venue| (2..7).map(move |index| (venue, index))) {
        let envelope = Envelope::new(get_decision_node(venue, index), &publication);
        fixture.simulation.send_message(publisher.get_public_key(), envelope);
    }
    let other_nodes = Vec::from_iter(
        (venue_count..2).flat_map(|venue| (0..7).map(move |index| get_decision_node(venue, index))),
    );
    fixture.simulation.set_message_filter(move |_, envelope| {
        (envelope.peer != gateway && !other_nodes.contains(&envelope.peer))
            || !matches!(envelope.decode(), Ok(MarketMessage::Publication(_)))
    });
    fixture.run_for(100);

    if is_restarted {
        fixture.simulation.restart_node(gateway);
    }
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(2_000);
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.run_for(2_000);

    fixture.wait_for_state("a", |status| status.state != OrderState::Open)
}

#[test]
fn sign_no_outdated_collar_after_a_start_that_missed_the_publication() {
    let state = submit_order_after_missed_publication(2, true);
    assert_eq!(state, OrderState::Failed { failure: Failure::NoTrade, is_final: false });
}

#[test]
fn trade_under_no_outdated_collar_of_a_running_gateway_that_missed_the_publication() {
    let state = submit_order_after_missed_publication(2, false);
    assert_eq!(state, OrderState::Failed { failure: Failure::NoTrade, is_final: false });
}

/// Returns the state of an order without a limit, during whose auction the collar moves to 1% around `price`.
fn publish_during_auction(price: &str) -> OrderState {
    let mut fixture = Fixture::new_funded(1);
    let publisher = derive_test_keys("publisher").signing_key;
    change_market(&mut fixture, MarketChange::SetPricePublisher(publisher.get_public_key()));
    let encoded_price = fixture.get_bond().parse_price(price).unwrap();
    let price = ReferencePrice { encoded_price, collar_percent: Collar::from_percent(1) };
    let data = ReferenceData { prices: [(BOND_ID.parse().unwrap(), price)].into(), ..Default::default() };
    let publication =
        MarketMessage::Publication(fixture.network.market.sign_publication(data, 1, &publisher).into());
    // The auction waits for this dealer's timeout.
    fixture.prices.remove(DEALERS[0]);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(300);
    for (venue, index) in (0..2).flat_map(|venue| (0..5).map(move |index| (venue, index))) {
        let envelope = Envelope::new(get_decision_node(venue, index), &publication);
        fixture.simulation.send_message(publisher.get_public_key(), envelope);
    }
    let state = fixture.wait_for_state("a", OrderStatus::is_final);
    let is_request = |event: &&MemberEvent| matches!(event.kind, EventKind::Request(_));
    let is_repeated = fixture.events.iter().filter(is_request).count() > DEALERS.len();
    assert_eq!(is_repeated, !matches!(state, OrderState::Traded(_)));
    state
}

#[test]
fn void_a_match_for_a_publication_during_its_auction_only_outside_the_new_collar() {
    assert!(matches!(publish_during_auction("100"), OrderState::Traded(_)));
    assert!(matches!(publish_during_auction("98"), OrderState::Failed { .. }));
}

/// The order goes to the venue that has the publication. `publish-prices` fails for the other one.
#[test]
fn sign_no_outdated_collar_after_a_start_beside_a_venue_that_missed_the_publication() {
    let state = submit_order_after_missed_publication(1, true);
    assert_eq!(state, OrderState::Failed { failure: Failure::NoTrade, is_final: false });
}

#[test]
fn trade_after_a_start_with_a_price_publisher_while_a_venue_is_down() {
    let mut fixture = Fixture::new_funded(1);
    change_market(&mut fixture, MarketChange::SetPricePublisher(derive_test_key("publisher")));
    (0..7).for_each(|index| fixture.simulation.crash_node(get_decision_node(1, index)));
    fixture.simulation.restart_node(get_gateway(CLIENT));

    let mut order = create_order("a", MILLION, Mode::Proven);
    order.lines[0].limit_price = fixture.get_bond().parse_price("110").ok();
    settle_order(&mut fixture, &order, DEALERS[1]);
}

#[test]
fn fetch_each_missed_publication_within_one_poll_while_most_decision_nodes_are_down() {
    let (mut fixture, gateway) = (Fixture::new_funded(1), get_gateway(CLIENT));
    let publisher = derive_test_keys("publisher").signing_key;
    change_market(&mut fixture, MarketChange::SetPricePublisher(publisher.get_public_key()));
    for (venue, index) in (0..7).map(|index| (1, index)).chain([(0, 0), (0, 1)]) {
        fixture.simulation.crash_node(get_decision_node(venue, index));
    }
    let fetched_unix_ms = Rc::new(Cell::new(0));
    let observed_unix_ms = fetched_unix_ms.clone();
    fixture.simulation.set_message_filter(move |_, envelope| {
        if let Ok(MarketMessage::Publication(publication)) = envelope.decode()
            && envelope.peer == gateway
        {
            observed_unix_ms.set(publication.published_unix_ms);
        }
        true
    });
    for unix_ms in 1..=20 {
        let publication = fixture.network.market.sign_publication(Default::default(), unix_ms, &publisher);
        let message = MarketMessage::Publication(publication.into());
        for index in 4..7 {
            let envelope = Envelope::new(get_decision_node(0, index), &message);
            fixture.simulation.send_message(publisher.get_public_key(), envelope);
        }
        fixture.run_for(10_200);
        assert_eq!(fetched_unix_ms.get(), unix_ms);
    }
}

#[test]
fn reserve_no_publication_at_a_retired_venue() {
    let (mut fixture, publisher) = (Fixture::new_funded(9), derive_test_keys("publisher").signing_key);
    change_market(&mut fixture, MarketChange::SetPricePublisher(publisher.get_public_key()));
    let count_answers = |fixture: &mut Fixture, unix_ms| {
        let digest = compute_reservation_digest(&fixture.network.market, derive_test_key("sender"), unix_ms);
        ask_node(
            fixture,
            "sender",
            &MarketMessage::Reserve { unix_ms, signature: publisher.sign(&digest), published_unix_ms: 0 },
        )
        .len()
    };
    assert_eq!(count_answers(&mut fixture, 1), 1);

    commit_change(&mut fixture, ChangeAction::RetireVenue { venue: 0, overlap_ms: 0 }, &[]);
    fixture.run_for(3_000);

    assert_eq!(count_answers(&mut fixture, 2), 0);
}
