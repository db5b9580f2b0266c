//! Orders and quotes on a network without faults.

use vireo_gateway::api::*;
use vireo_protocol::{Event, Mode, Side};
use vireo_prover::testing::{BOND_ID, FX_ID};

use crate::fixture::*;

fn create_failure(failure: Failure, is_final: bool) -> OrderState {
    OrderState::Failed { failure, is_final }
}

#[test]
fn settle_claim_at_best_quote_with_exact_balances() {
    let mut fixture = Fixture::new_funded(1);
    let cash = fixture.compute_cash(MILLION, "99.5");

    let report = fixture.submit_order(&create_order("a", MILLION, Mode::Optimistic)).unwrap();
    fixture.wait_for_state("a", |status| matches!(status.state, OrderState::Traded(_)));

    assert_eq!(report.status.state, OrderState::Open);
    assert_eq!(fixture.get_balance(CLIENT, "USD"), [11 * MILLION - cash, 0, 0, cash]);
    assert_eq!(fixture.get_balance(CLIENT, BOND_ID), [0, 0, MILLION, 0]);
    let trade = fixture.wait_for_settlement("a", DEALERS[1]);
    let line = &trade.lines[0];
    assert_eq!(
        (line.principal, line.accrued, line.cash),
        (99_500_000, cash.cast_signed() - 99_500_000, cash)
    );
    assert_eq!(trade.challenge_deadline_ledger_ms, Some(trade.accepted.ledger_time_ms + CHALLENGE_WINDOW_MS));
    assert!(!trade.was_challenged);
    assert!(
        matches!(&fixture.list_order_statuses("a")[0].state, OrderState::Matched { quotes, .. } if quotes.len() == 2)
    );
    for receipt in fixture.events.iter().filter_map(|event| event.receipt.as_ref()) {
        receipt.verify(&fixture.network.configuration, &mut fixture.network.rng).unwrap();
    }
    assert_eq!(fixture.get_balance(CLIENT, BOND_ID), [MILLION, 0, 0, 0]);
    assert_eq!(fixture.get_balance(DEALERS[1], "USD"), [cash, 0, 0, 0]);
    assert_eq!(fixture.get_balance(DEALERS[0], BOND_ID), [10 * MILLION, 0, 0, 0]);
    fixture.run_for(5_000);
    assert_eq!(fixture.list_quote_states(DEALERS[0]), [QuoteState::Lost, QuoteState::Expired]);
    assert_eq!(fixture.list_quote_states(DEALERS[1]), [QuoteState::Matched]);
}

#[test]
fn return_original_status_for_duplicate_and_refuse_conflict_at_every_stage() {
    let mut fixture = Fixture::new_funded(2);
    let order = create_order("a", MILLION, Mode::Optimistic);
    let check_conflict = |fixture: &mut Fixture| {
        let error = fixture.submit_order(&create_order("a", MILLION + 1, Mode::Optimistic)).unwrap_err();
        assert_eq!(error.code, ErrorCode::Conflict);
    };

    fixture.start_order(&order);
    assert_eq!(fixture.submit_order(&order).unwrap().status.state, OrderState::Open);
    check_conflict(&mut fixture);
    let pending = fixture.wait_for_state("a", |status| matches!(status.state, OrderState::Traded(_)));
    assert_eq!(fixture.submit_order(&order).unwrap().status.state, pending);
    check_conflict(&mut fixture);
    let trade = fixture.wait_for_settlement("a", DEALERS[1]);
    let report = fixture.submit_order(&order).unwrap();
    check_conflict(&mut fixture);

    assert_eq!(report.status.state, OrderState::Traded(trade));
    assert!(matches!(report.receipt.unwrap().get_event(), Event::ClaimSettled { .. }));
    assert_eq!(fixture.count_trades(), 1);
}

#[test]
fn report_no_trade_as_final_only_after_the_attempt_expires() {
    let mut fixture = Fixture::new_funded(3);
    fixture.run_for(10_000);
    let mut order = create_order("a", MILLION, Mode::Proven);
    order.lines[0].limit_price = fixture.get_bond().parse_price("99").ok();
    let sent_ms = fixture.simulation.get_time_ms();

    fixture.submit_order(&order).unwrap();

    assert_eq!(fixture.wait_for_state("a", |_| true), create_failure(Failure::NoTrade, false));
    assert_eq!(fixture.get_balance(CLIENT, "USD"), [11 * MILLION, 0, 0, 0]);
    assert_eq!(fixture.get_balance(DEALERS[1], BOND_ID), [10 * MILLION, 0, 0, 0]);
    assert_eq!(fixture.wait_for_state("a", OrderStatus::is_final), create_failure(Failure::NoTrade, true));
    assert!(fixture.simulation.get_time_ms() >= sent_ms + 6_900);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    assert_eq!(fixture.submit_order(&order).unwrap().status.state, create_failure(Failure::NoTrade, true));
}

#[test]
fn trade_with_exactly_enough_cash_and_report_one_unit_less_as_unfunded() {
    for (shortfall, seed) in [(0, 5), (1, 6)] {
        let mut fixture = Fixture::new(seed);
        fixture.deposit_notes(CLIENT, "USD", &[fixture.compute_cash(MILLION, "99.5") - shortfall]);
        fixture.deposit_notes(DEALERS[1], BOND_ID, &[MILLION]);
        let mut order = create_order("a", MILLION, Mode::Proven);
        order.lines[0].limit_price = fixture.get_bond().parse_price("120").ok();

        fixture.submit_order(&order).unwrap();

        let state = fixture.wait_for_state("a", OrderStatus::is_final);
        assert_eq!(state == create_failure(Failure::Unfunded, true), shortfall == 1, "{state:?}");
        assert_eq!(fixture.count_trades() as u64, 1 - shortfall);
    }
}

#[test]
fn pass_over_a_dealer_that_cannot_fund_its_quote() {
    let mut fixture = Fixture::new_funded(7);
    fixture.deposit_notes(CLIENT, "USD", &[10 * MILLION]);
    fixture.deposit_notes(DEALERS[0], BOND_ID, &[MILLION]);

    fixture.submit_order(&create_order("a", 11 * MILLION, Mode::Proven)).unwrap();

    fixture.wait_for_settlement("a", DEALERS[0]);
}

#[test]
fn settle_a_package_on_two_paths_once() {
    let mut fixture = Fixture::new_funded(8);
    fixture.deposit_notes(CLIENT, "EUR", &[1_000]);
    fixture.deposit_notes(DEALERS[1], "USD", &[MILLION]);
    let mut order = NewOrder { path_count: 2, ..create_order("a", MILLION, Mode::Proven) };
    order.lines.push(NewOrderLine {
        instrument: FX_ID.parse().unwrap(),
        side: Side::Sell,
        quantity: 1_000,
        limit_price: None,
    });

    fixture.submit_order(&order).unwrap();

    assert_eq!(fixture.wait_for_settlement("a", DEALERS[1]).lines.len(), 2);
    assert_eq!((fixture.auctions.len(), fixture.count_trades()), (2, 1));
    assert_eq!(fixture.get_balance(DEALERS[1], "EUR"), [1_000, 0, 0, 0]);
    assert_eq!(fixture.events.iter().filter(|event| matches!(event.kind, EventKind::Request(_))).count(), 2);
}

/// The orders are for 78% of the best dealer's holding.
#[test]
fn refuse_no_instruction_of_a_burst_on_single_notes() {
    const ORDER_COUNT: u64 = 12;
    let mut fixture = Fixture::new_funded(9);
    let order_ids: Vec<_> = (0..ORDER_COUNT).map(|index| index.to_string()).collect();

    for (order_id, size) in order_ids.iter().zip(1..) {
        fixture.start_order(&create_order(order_id, size * MILLION / 10, Mode::Proven));
    }

    order_ids.iter().for_each(|order_id| drop(fixture.wait_for_settlement(order_id, DEALERS[1])));
    assert_eq!(fixture.get_balance(CLIENT, BOND_ID), [78 * MILLION / 10, 0, 0, 0]);
    assert_eq!(fixture.count_refusals(), 0);
}

#[test]
fn check_an_order_without_storing_it() {
    let mut fixture = Fixture::new_funded(11);
    let check_order = |fixture: &mut Fixture, order: &NewOrder| {
        let call = Call::CheckOrder { member: parse_member(CLIENT), order: order.clone() };
        fixture.send_call(CLIENT, call).map_err(|error| error.code)
    };
    let order = create_order("a", MILLION, Mode::Optimistic);
    let [is_new, is_known] = [true, false].map(|is_new| Ok(Reply::OrderChecked { is_new }));

    assert_eq!(
        check_order(&mut fixture, &create_order("a", 0, Mode::Proven)),
        Err(ErrorCode::InvalidArgument)
    );
    assert_eq!(check_order(&mut fixture, &order), is_new);
    assert_eq!(check_order(&mut fixture, &order), is_new);
    fixture.submit_order(&order).unwrap();
    assert_eq!(check_order(&mut fixture, &order), is_known);
    fixture.wait_for_state("a", |status| matches!(status.state, OrderState::Traded(_)));
    assert_eq!(check_order(&mut fixture, &order), is_known);
    fixture.wait_for_settlement("a", DEALERS[1]);
    assert_eq!(check_order(&mut fixture, &order), is_known);
    fixture.send_call(CLIENT, Call::SetKillSwitch { member: parse_member(CLIENT), is_on: true }).unwrap();
    assert_eq!(check_order(&mut fixture, &create_order("b", MILLION, Mode::Proven)), Err(ErrorCode::Refused));
}

#[test]
fn refuse_invalid_orders_and_unauthorized_calls() {
    let mut fixture = Fixture::new(10);
    type Change = fn(&mut NewOrder);
    let changes: [(Change, &str); 8] = [
        (|order| order.order_id.clear(), "order_id"),
        (|order| order.reference = "x".repeat(129), "reference"),
        (|order| order.lines.clear(), "lines"),
        (|order| order.path_count = 3, "paths"),
        (|order| order.dealers = vec![parse_member("client-1")], "client-1"),
        (|order| order.lines[0].instrument = "XS0".parse().unwrap(), "line 1: instrument XS0"),
        (|order| order.lines[0].quantity = u64::MAX, "line 1: quantity"),
        (|order| order.lines[0].limit_price = Some(0), "line 1: limit_price"),
    ];
    for (change, expected_text) in changes {
        let mut order = create_order("a", MILLION, Mode::Proven);
        change(&mut order);
        let error = fixture.submit_order(&order).unwrap_err();
        assert!(error.code == ErrorCode::InvalidArgument && error.message.contains(expected_text), "{error}");
    }
    let get_order = |member| Call::GetOrder { member: parse_member(member), order_id: "a".to_owned() };
    assert_eq!(fixture.send_call(CLIENT, get_order(CLIENT)).unwrap_err().code, ErrorCode::NotFound);
    assert_eq!(fixture.send_call(CLIENT, get_order("client-1")).unwrap_err().code, ErrorCode::Unauthorized);

    let other_key = vireo_prover::testing::derive_test_key("other_key");
    let poll = Call::PollEvents(EventPoll { cursor: None, with_receipts: false, cached_heights: Vec::new() });
    let calls = [get_order(CLIENT), poll, Call::WithdrawBond { operation_id: "a".to_owned(), amount: 1 }];
    let request = GatewayRequest((0..).zip(calls).collect());
    fixture
        .simulation
        .send_message(other_key, vireo_protocol::wire::Envelope::new(get_gateway(CLIENT), &request));
    fixture.run_for(50);
    let GatewayResponse(replies) = fixture.simulation.take_messages(other_key)[0].decode().unwrap();
    let codes: Vec<_> = replies.into_iter().map(|(_, reply)| reply.unwrap_err().code).collect();
    assert_eq!(codes, [ErrorCode::Unauthorized; 3]);
}

#[test]
fn report_the_time_for_which_orders_wait_for_notes() {
    let mut fixture = Fixture::new(1);
    fixture.deposit_notes(CLIENT, "USD", &[10 * MILLION]);
    fixture.deposit_notes(DEALERS[1], BOND_ID, &[MILLION; 2]);
    let read_total = |fixture: &Fixture, suffix: &str| {
        let series = format!("vireo_gateway_order_seconds_{suffix}{{stage=\"notes\"}}");
        crate::distributions::read_gauge(fixture.simulation.get_core(fixture.client_gateway), &series)
    };

    for order_id in ["first", "second"] {
        fixture.submit_order(&create_order(order_id, MILLION, Mode::Proven)).unwrap();
    }
    assert_eq!(["count", "sum"].map(|suffix| read_total(&fixture, suffix)), [1.0, 0.0]);
    fixture.wait_for_settlement("second", DEALERS[1]);

    assert_eq!(read_total(&fixture, "count"), 2.0);
    assert!(read_total(&fixture, "sum") > 0.0);
}

#[test]
#[should_panic(expected = "the first order holds the only note")]
fn trade_a_short_lived_order_while_a_small_one_is_open_on_the_only_note() {
    let mut fixture = Fixture::new_funded(1);
    fixture.deposit_notes(DEALERS[1], "USD", &[MILLION; 4]);
    fixture.submit_order(&create_order("buy", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("buy", DEALERS[1]);
    // Each auction then lasts the quote timeout.
    fixture.prices.remove(DEALERS[0]);

    for (order_id, lifetime_ms) in [("first", None), ("second", Some(3_000))] {
        let mut order = NewOrder { lifetime_ms, ..create_order(order_id, MILLION / 100, Mode::Proven) };
        order.lines[0].side = vireo_protocol::Side::Sell;
        fixture.submit_order(&order).unwrap();
        fixture.run_for(20);
    }
    fixture.run_for(5_000);

    assert!(fixture.count_trades() > 1, "the first order has not traded");
    assert_eq!(fixture.count_trades(), 3, "the first order holds the only note");
}

#[test]
fn fail_a_buy_below_its_cash_at_the_collars_lower_bound_without_an_auction() {
    // The collar is from 80 to 120.
    for (price, shortfall, limit, is_traded) in
        [("80", 0, None, true), ("80", 1, None, false), ("70", 0, Some("79"), true)]
    {
        let mut fixture = Fixture::new(12);
        fixture.deposit_notes(CLIENT, "USD", &[fixture.compute_cash(MILLION, price) - shortfall]);
        fixture.deposit_notes(DEALERS[1], BOND_ID, &[MILLION]);
        fixture.prices.insert(DEALERS[1], price);
        let mut order = create_order("a", MILLION, Mode::Proven);
        order.lines[0].limit_price = limit.map(|limit| fixture.get_bond().parse_price(limit).unwrap());

        fixture.submit_order(&order).unwrap();

        let state = fixture.wait_for_state("a", OrderStatus::is_final);
        let is_asked = fixture.events.iter().any(|event| matches!(event.kind, EventKind::Request(_)));
        assert_eq!((state == create_failure(Failure::Unfunded, true), is_asked), (!is_traded, is_traded));
        assert_eq!(fixture.count_trades(), usize::from(is_traded));
    }
}

#[test]
fn show_how_far_an_expired_order_has_come() {
    for expected in [OrderPhase::Queued, OrderPhase::Reserving, OrderPhase::Auctioning, OrderPhase::Matched] {
        let mut fixture = Fixture::new_funded(13);
        match expected {
            OrderPhase::Queued => {
                fixture.committee.set_halted(true);
                fixture.run_for(4_000);
            }
            OrderPhase::Reserving | OrderPhase::Auctioning => fixture.set_venues_paused(true),
            OrderPhase::Matched => fixture.is_instructing = false,
        }
        if expected == OrderPhase::Reserving {
            fixture.submit_order(&create_order("holder", MILLION, Mode::Proven)).unwrap();
        }

        fixture
            .submit_order(&NewOrder { lifetime_ms: Some(4_000), ..create_order("a", MILLION, Mode::Proven) })
            .unwrap();

        assert_eq!(fixture.wait_for_state("a", |_| true), create_failure(Failure::Expired, false));
        assert_eq!(fixture.list_order_statuses("a")[0].last_phase, Some(expected));
    }
}

#[test]
fn show_that_an_expired_order_has_had_an_auction_before_a_restart() {
    let mut fixture = Fixture::new_funded(13);
    fixture.prices.clear();
    let order = NewOrder { lifetime_ms: Some(4_000), ..create_order("a", MILLION, Mode::Proven) };
    fixture.submit_order(&order).unwrap();
    fixture
        .run_until(|fixture| fixture.events.iter().any(|event| matches!(event.kind, EventKind::Request(_))));
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.run_for(5_000);

    fixture.simulation.restart_node(get_gateway(CLIENT));

    let mut status = fixture.submit_order(&order).unwrap().status;
    while status.state == OrderState::Open {
        status = fixture.submit_order(&order).unwrap().status;
    }
    assert_eq!(
        (status.state, status.last_phase),
        (create_failure(Failure::Expired, false), Some(OrderPhase::Auctioning))
    );
}
