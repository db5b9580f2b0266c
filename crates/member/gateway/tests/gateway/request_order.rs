//! Calls that the core handles after one that reached the gateway's host later.

use vireo_gateway::api::*;
use vireo_protocol::Mode;

use crate::fixture::*;

/// Returns the present arrival time, and lets the clock pass it.
fn read_arrival(fixture: &mut Fixture) -> Arrival {
    let Ok(Reply::ArrivalTime(arrival)) = fixture.send_call(CLIENT, Call::GetArrivalTime) else {
        panic!("GetArrivalTime has failed")
    };
    fixture.run_for(10);
    arrival
}

fn add_date(arrival: Arrival, call: Call) -> Call {
    Call::Dated(Box::new(DatedCall { arrival, call }))
}

fn send_dated_call(fixture: &mut Fixture, arrival: Arrival, call: Call) -> Result<Reply, ErrorCode> {
    fixture.send_call(CLIENT, add_date(arrival, call)).map_err(|error| error.code)
}

fn create_switch_call(is_on: bool) -> Call {
    Call::SetKillSwitch { member: parse_member(CLIENT), is_on }
}

fn create_limits_call(max_client_unfilled_requests: u32) -> Call {
    let limits = DealerLimits { max_client_unfilled_requests, ..DealerLimits::default() };
    Call::SetDealerLimits { member: parse_member(CLIENT), limits }
}

fn create_hold_call(counterparty: &str, is_held: bool) -> Call {
    let holds = Holds { counterparties: [parse_member(counterparty)].into(), ..Holds::default() };
    Call::UpdateHolds { member: parse_member(CLIENT), holds, is_held }
}

fn create_cancellation(order: &NewOrder) -> Call {
    Call::CancelOrder { member: parse_member(CLIENT), order_id: order.order_id.clone() }
}

fn get_controls(fixture: &mut Fixture) -> Controls {
    match fixture.send_call(CLIENT, Call::GetControls { member: parse_member(CLIENT) }) {
        Ok(Reply::Controls(controls)) => controls,
        reply => panic!("unexpected reply {reply:?}"),
    }
}

/// Returns pairs of calls that change one control, with the less strict one first.
fn list_conflicting_calls() -> [(Call, Call); 8] {
    let member = || parse_member(CLIENT);
    let create_venues_call = |venues| Call::SetVenues { member: member(), venues };
    let create_credit = |max_open_value| {
        let limit = CreditLimit {
            currency: "USD".parse().unwrap(),
            max_open_value,
            max_tenor_days: 1,
            max_overdue_value: None,
        };
        [(parse_member(DEALERS[0]), limit)].into()
    };
    let create_scopes_call = |scopes| Call::ChangeUser {
        member: member(),
        user_id: OWNER_USER_ID.to_owned(),
        change: UserChange::SetScopes(scopes),
    };
    [
        (create_switch_call(false), create_switch_call(true)),
        (create_limits_call(2), create_limits_call(1)),
        (create_venues_call(Vec::new()), create_venues_call(vec![0])),
        (
            Call::SetCreditLimits { member: member(), limits: create_credit(2) },
            Call::UpdateCreditLimits { member: member(), limits: create_credit(1) },
        ),
        (
            Call::UpdateCreditLimits { member: member(), limits: create_credit(2) },
            Call::SetCreditLimits { member: member(), limits: create_credit(1) },
        ),
        (Call::SetHolds { member: member(), holds: Holds::default() }, create_hold_call(DEALERS[0], true)),
        (create_hold_call(DEALERS[1], false), create_hold_call(DEALERS[1], true)),
        (create_scopes_call(Scopes::ALL), create_scopes_call(Scope::Admin.into())),
    ]
}

#[test]
fn refuse_each_change_of_a_control_that_arrived_before_the_one_in_force() {
    let mut fixture = Fixture::new_funded(1);
    for (index, (earlier, later)) in list_conflicting_calls().into_iter().enumerate() {
        let arrivals = [(); 2].map(|()| read_arrival(&mut fixture));
        let expected = send_dated_call(&mut fixture, arrivals[1], later.clone()).unwrap();

        assert_eq!(send_dated_call(&mut fixture, arrivals[0], earlier), Err(ErrorCode::Conflict), "{index}");
        assert_eq!(send_dated_call(&mut fixture, arrivals[0], later), Ok(expected), "{index}");
    }
    let controls = get_controls(&mut fixture);
    assert_eq!((controls.is_kill_switch_on, controls.limits.max_client_unfilled_requests), (true, 1));
}

#[test]
fn apply_the_changes_of_different_entries_in_any_order() {
    let mut fixture = Fixture::new_funded(1);
    let arrivals = [(); 2].map(|()| read_arrival(&mut fixture));
    send_dated_call(&mut fixture, arrivals[1], create_hold_call(DEALERS[1], true)).unwrap();

    let reply = send_dated_call(&mut fixture, arrivals[0], create_hold_call(DEALERS[0], true));

    let Ok(Reply::Credit(credit)) = reply else { panic!("unexpected reply {reply:?}") };
    assert_eq!(credit.holds.counterparties, DEALERS.map(parse_member).into());
}

#[test]
fn apply_no_change_that_is_dated_on_the_clock_of_another_process() {
    let mut fixture = Fixture::new_funded(1);
    fixture.send_call(CLIENT, create_switch_call(true)).unwrap();
    let now = read_arrival(&mut fixture);

    let arrival = Arrival { clock_id: now.clock_id + 1, time_us: u64::MAX };
    let reply = send_dated_call(&mut fixture, arrival, create_switch_call(false));

    assert!(matches!(reply, Ok(Reply::ArrivalTime(reading)) if reading.clock_id == now.clock_id));
    assert!(get_controls(&mut fixture).is_kill_switch_on);
}

#[test]
fn turn_the_kill_switch_on_whenever_its_request_arrived() {
    let mut fixture = Fixture::new_funded(1);
    let arrival = read_arrival(&mut fixture);
    fixture.send_call(CLIENT, create_switch_call(false)).unwrap();

    send_dated_call(&mut fixture, arrival, create_switch_call(true)).unwrap();

    assert!(get_controls(&mut fixture).is_kill_switch_on);
}

#[test]
fn keep_a_kill_switch_of_an_earlier_process_against_a_request_from_before_it() {
    for (age_ms, is_on_expected) in [(60_000, true), (8_000, false)] {
        let mut fixture = Fixture::new_funded(1);
        fixture.send_call(CLIENT, create_switch_call(true)).unwrap();
        fixture.run_for(10_000);
        fixture.simulation.restart_node(get_gateway(CLIENT));
        fixture.get_balances(CLIENT);
        let now = read_arrival(&mut fixture);

        let arrival = Arrival { time_us: now.time_us - age_ms * 1_000, ..now };
        let result = send_dated_call(&mut fixture, arrival, create_switch_call(false));

        assert_eq!(result.err(), is_on_expected.then_some(ErrorCode::Conflict));
        assert_eq!(get_controls(&mut fixture).is_kill_switch_on, is_on_expected);
    }
}

#[test]
fn keep_a_limit_of_an_earlier_process_against_a_request_from_before_it() {
    let mut fixture = Fixture::new_funded(1);
    fixture.send_call(CLIENT, create_limits_call(1)).unwrap();
    fixture.run_for(10_000);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.get_balances(CLIENT);
    let now = read_arrival(&mut fixture);

    _ = send_dated_call(
        &mut fixture,
        Arrival { time_us: now.time_us - 60_000_000, ..now },
        create_limits_call(2),
    );

    assert!(
        get_controls(&mut fixture).limits.max_client_unfilled_requests == 1,
        "the earlier limit is in force"
    );
}

#[test]
fn keep_a_kill_switch_of_an_earlier_process_on_a_host_whose_clock_is_ahead() {
    let mut fixture = Fixture::new_funded(1);
    fixture.send_call(CLIENT, create_switch_call(true)).unwrap();
    fixture.run_for(10_000);
    fixture.host_clock.set(|uptime_ms| 600_000 + uptime_ms);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.get_balances(CLIENT);
    let now = read_arrival(&mut fixture);

    _ = send_dated_call(
        &mut fixture,
        Arrival { time_us: now.time_us - 60_000_000, ..now },
        create_switch_call(false),
    );

    assert!(get_controls(&mut fixture).is_kill_switch_on, "the earlier request has turned the switch off");
}

fn send_aged_call(fixture: &mut Fixture, age_ms: u64, call: Call) -> Result<Reply, ErrorCode> {
    let now = read_arrival(fixture);
    send_dated_call(fixture, Arrival { time_us: now.time_us - age_ms * 1_000, ..now }, call)
}

#[test]
fn order_each_change_of_a_control_across_takeovers_whatever_the_host_clock() {
    let host_clocks: [HostClock; 2] = [|uptime_ms| (1 << 42) + uptime_ms, |uptime_ms| uptime_ms];
    for (index, (earlier, later)) in list_conflicting_calls().into_iter().enumerate() {
        let mut fixture = Fixture::new_funded(1);
        fixture.host_clock.set(|uptime_ms| (1 << 41) + uptime_ms);
        fixture.take_over(CLIENT);
        fixture.get_balances(CLIENT);
        fixture.send_call(CLIENT, later).unwrap();
        fixture.run_for(10_000);
        fixture.host_clock.set(host_clocks[index % 2]);
        fixture.take_over(CLIENT);
        fixture.run_for(10_000);
        fixture.take_over(CLIENT);
        fixture.get_balances(CLIENT);

        assert_eq!(
            send_aged_call(&mut fixture, 30_000, earlier.clone()),
            Err(ErrorCode::Conflict),
            "{index}"
        );
        assert_ne!(send_aged_call(&mut fixture, 5_000, earlier), Err(ErrorCode::Conflict), "{index}");
    }
}

#[test]
fn keep_the_time_of_a_change_in_a_checkpoint() {
    let mut fixture = Fixture::new_funded(1);
    fixture.send_call(CLIENT, create_switch_call(true)).unwrap();
    fixture.run_for(10_000);
    // Each logs one change.
    for _ in 0..25 {
        for index in 0..1_000 {
            fixture.start_call(CLIENT, create_cancellation(&create_short_lived_order(&index.to_string())));
        }
        fixture.run_for(100);
    }
    fixture.run_for(1_000);
    fixture.take_over(CLIENT);

    assert_eq!(send_aged_call(&mut fixture, 30_000, create_switch_call(false)), Err(ErrorCode::Conflict));
    send_aged_call(&mut fixture, 5_000, create_switch_call(false)).unwrap();
}

#[test]
fn keep_the_controls_of_a_lost_disk_against_a_request_from_before_the_start() {
    for (earlier, later) in [
        (create_switch_call(false), create_switch_call(true)),
        (create_limits_call(2), create_limits_call(1)),
        (create_hold_call(DEALERS[0], false), create_hold_call(DEALERS[0], true)),
    ] {
        let mut fixture = Fixture::new_funded(1);
        fixture.send_call(CLIENT, later).unwrap();
        fixture.simulation.wipe_node(get_gateway(CLIENT));
        fixture.simulation.restart_node(get_gateway(CLIENT));

        assert_eq!(send_aged_call(&mut fixture, 60_000, earlier.clone()), Err(ErrorCode::Conflict));
        send_aged_call(&mut fixture, 0, earlier).unwrap();
    }
}

/// Both were sent in one segment, and the connection was closed before the first took effect.
#[test]
fn apply_the_second_of_two_limits_of_a_closed_connection() {
    let mut fixture = Fixture::new_funded(1);
    let arrival = read_arrival(&mut fixture);

    [2, 1]
        .into_iter()
        .for_each(|count| _ = send_dated_call(&mut fixture, arrival, create_limits_call(count)));

    assert!(
        get_controls(&mut fixture).limits.max_client_unfilled_requests == 1,
        "the earlier limit is in force"
    );
}

fn stop_with_kill_switch(fixture: &mut Fixture, _: &NewOrder) {
    for is_on in [true, false] {
        fixture.send_call(CLIENT, create_switch_call(is_on)).unwrap();
    }
}

fn stop_with_cancellation(fixture: &mut Fixture, order: &NewOrder) {
    fixture.start_call(CLIENT, create_cancellation(order));
    fixture.run_for(200);
}

fn stop_with_lifetime(fixture: &mut Fixture, order: &NewOrder) {
    fixture.run_for(order.lifetime_ms.unwrap());
}

type StopOrder = fn(&mut Fixture, &NewOrder);

const STOPS: [(StopOrder, Failure); 3] = [
    (stop_with_kill_switch, Failure::Cancelled),
    (stop_with_cancellation, Failure::Cancelled),
    (stop_with_lifetime, Failure::Expired),
];

fn create_short_lived_order(order_id: &str) -> NewOrder {
    NewOrder { lifetime_ms: Some(15_000), ..create_order(order_id, MILLION, Mode::Proven) }
}

/// A gateway that starts meanwhile cannot catch up.
fn set_settlement_nodes_stopped(fixture: &mut Fixture, is_stopped: bool) {
    for node in fixture.network.configuration.settlement_nodes {
        if is_stopped { fixture.simulation.crash_node(node) } else { fixture.simulation.restart_node(node) }
    }
}

/// Also checks that a later order trades.
#[track_caller]
fn check_failure(fixture: &mut Fixture, order: &NewOrder, failure: Failure) {
    let state = fixture.wait_for_state(&order.order_id, OrderStatus::is_final);
    assert_eq!(state, OrderState::Failed { failure, is_final: true });
    fixture.submit_order(&create_short_lived_order("later")).unwrap();
    fixture.wait_for_settlement("later", DEALERS[1]);
    assert_eq!(fixture.count_trades(), 1);
}

#[test]
fn trade_no_order_that_was_stopped_between_its_arrival_and_its_submission() {
    for (stop_order, failure) in STOPS {
        let (mut fixture, order) = (Fixture::new_funded(1), create_short_lived_order("A1"));
        let arrival = read_arrival(&mut fixture);
        stop_order(&mut fixture, &order);

        let call = Call::SubmitOrder { member: parse_member(CLIENT), order: order.clone() };
        send_dated_call(&mut fixture, arrival, call).unwrap();

        check_failure(&mut fixture, &order, failure);
    }
}

#[test]
fn trade_no_repeated_order_that_was_stopped_during_the_catch_up() {
    for (stop_order, failure) in STOPS {
        let (mut fixture, order) = (Fixture::new_funded(1), create_short_lived_order("A1"));
        set_settlement_nodes_stopped(&mut fixture, true);
        fixture.simulation.restart_node(get_gateway(CLIENT));
        let call_id = fixture.start_order(&order);
        fixture.run_for(200);
        stop_order(&mut fixture, &order);
        set_settlement_nodes_stopped(&mut fixture, false);

        fixture.wait_for_reply(call_id).unwrap();

        check_failure(&mut fixture, &order, failure);
    }
}

#[test]
fn trade_no_waiting_order_that_was_stopped_before_a_second_restart() {
    let (mut fixture, order) = (Fixture::new_funded(1), create_short_lived_order("A1"));
    set_settlement_nodes_stopped(&mut fixture, true);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.start_order(&order);
    fixture.run_for(200);
    stop_with_kill_switch(&mut fixture, &order);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    set_settlement_nodes_stopped(&mut fixture, false);

    fixture.submit_order(&order).unwrap();

    check_failure(&mut fixture, &order, Failure::Cancelled);
}

#[test]
fn trade_no_repeated_order_that_was_stopped_between_its_first_attempt_and_a_takeover() {
    for (stop_order, failure) in STOPS {
        let (mut fixture, order) = (Fixture::new_funded(1), create_short_lived_order("A1"));
        let start_us = read_arrival(&mut fixture).time_us;
        stop_order(&mut fixture, &order);
        let age_ms = (read_arrival(&mut fixture).time_us - start_us) / 1_000 + 1_000;
        fixture.take_over(CLIENT);

        let call = Call::SubmitOrder { member: parse_member(CLIENT), order: order.clone() };
        send_aged_call(&mut fixture, age_ms, call).unwrap();

        check_failure(&mut fixture, &order, failure);
    }
}

#[test]
fn trade_no_repeated_order_that_the_kill_switch_of_a_lost_disk_has_stopped() {
    let (mut fixture, order) = (Fixture::new_funded(1), create_short_lived_order("A1"));
    stop_with_kill_switch(&mut fixture, &order);
    fixture.simulation.wipe_node(get_gateway(CLIENT));
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.get_balances(CLIENT);

    let call = Call::SubmitOrder { member: parse_member(CLIENT), order: order.clone() };
    send_aged_call(&mut fixture, 5_000, call).unwrap();

    check_failure(&mut fixture, &order, Failure::Cancelled);
}

#[test]
#[should_panic(expected = "a change that followed the last one is refused")]
fn apply_a_change_that_began_while_the_gateway_was_down() {
    let mut fixture = Fixture::new_funded(1);
    fixture.send_call(CLIENT, create_limits_call(1)).unwrap();
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.run_for(10_000);
    fixture.simulation.restart_node(get_gateway(CLIENT));

    let result = send_aged_call(&mut fixture, 9_000, create_limits_call(2));

    assert!(result.is_ok(), "a change that followed the last one is refused");
}

#[test]
#[should_panic(expected = "the earlier call has no effect")]
fn apply_a_change_that_began_while_the_gateway_was_down_in_a_halt() {
    let mut fixture = Fixture::new_funded(1);
    set_settlement_nodes_stopped(&mut fixture, true);
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.run_for(10_000);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    let now = read_arrival(&mut fixture);
    let earlier = Arrival { time_us: now.time_us - 9_000_000, ..now };

    let call_id = fixture.start_call(CLIENT, add_date(earlier, create_limits_call(2)));
    fixture.run_for(15_000);
    let reply = fixture.take_reply(call_id);
    fixture.send_call(CLIENT, create_limits_call(3)).unwrap();

    assert!(matches!(reply, Some(Ok(_))), "the earlier call has no effect");
}

#[test]
fn forget_an_announced_order_that_is_never_submitted() {
    let (mut fixture, order) = (Fixture::new_funded(1), create_short_lived_order("A1"));
    set_settlement_nodes_stopped(&mut fixture, true);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    let announcement = Call::AnnounceOrder { member: parse_member(CLIENT), order_id: order.order_id.clone() };
    fixture.send_call(CLIENT, announcement).unwrap();
    set_settlement_nodes_stopped(&mut fixture, false);

    assert_eq!(fixture.send_call(CLIENT, create_cancellation(&order)).unwrap_err().code, ErrorCode::NotFound);

    fixture.run_for(10);
    fixture.submit_order(&order).unwrap();
    fixture.wait_for_settlement("A1", DEALERS[1]);
}

#[test]
fn give_no_conflict_for_a_payment_that_never_applies() {
    let create_withdrawal = |amount| {
        let (payment_id, asset, action) =
            ("W".to_owned(), "USD".parse().unwrap(), PaymentAction::Withdraw { amount });
        let payment = NewPayment { payment_id, asset, action, reference: String::new() };
        Call::SubmitPayment { member: parse_member(CLIENT), payment }
    };
    let (mut fixture, issuer) = (Fixture::new_funded(1), vireo_prover::testing::derive_test_key("issuer"));
    fixture.run_for(15_000);
    fixture.simulation.crash_node(issuer);
    let first_call = fixture.start_call(CLIENT, create_withdrawal(100));
    fixture.run_for(500);
    let second_call = fixture.start_call(CLIENT, create_withdrawal(200));

    assert_eq!(fixture.wait_for_reply(first_call).unwrap_err().code, ErrorCode::Refused);
    fixture.simulation.restart_node(issuer);

    assert!(matches!(fixture.wait_for_reply(second_call), Ok(Reply::Receipt(_))));
}
