//! A front end holds an order during the catch-up or an overload, and another API cancels it.

use vireo_gateway::api::*;
use vireo_protocol::{
    Mode,
    wire::{Channel, Envelope},
};
use vireo_prover::testing::derive_test_key;
use vireo_runtime::RegisterResponse;

use crate::{faults::write_checkpoint, fixture::*};

/// Restarts the client's gateway, which gets the announcement of order "a" and then `calls` before it has caught up.
fn hold_order(calls: Vec<Call>) -> (Fixture, NewOrder) {
    hold_order_in(Fixture::new_funded(1), calls)
}

fn hold_order_in(mut fixture: Fixture, calls: Vec<Call>) -> (Fixture, NewOrder) {
    let order = create_order("a", MILLION, Mode::Proven);
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.simulation.restart_node(get_gateway(CLIENT));
    let announcement = Call::HoldOrder { member: parse_member(CLIENT), order: order.clone() };
    let request = GatewayRequest((1 << 40..).zip([announcement].into_iter().chain(calls)).collect());
    fixture.simulation.send_message(derive_test_key("api"), Envelope::new(get_gateway(CLIENT), &request));
    fixture.get_balances(CLIENT);
    (fixture, order)
}

fn check_cancelled_submission(mut fixture: Fixture, order: &NewOrder) {
    fixture.submit_order(order).unwrap();

    assert_eq!(fixture.wait_for_failure("a"), Failure::Cancelled);
    assert!(!fixture.events.iter().any(|event| matches!(event.kind, EventKind::Request(_))));
}

#[test]
fn cancel_a_held_order_before_its_submission() {
    let (mut fixture, order) = hold_order(Vec::new());

    let state = fixture.cancel_order("a");

    assert_eq!(state, Ok(OrderState::Failed { failure: Failure::Cancelled, is_final: false }));
    check_cancelled_submission(fixture, &order);
}

#[test]
fn start_no_held_order_that_was_cancelled_during_the_catch_up() {
    let member = parse_member(CLIENT);
    let toggles = [true, false].map(|is_on| Call::SetKillSwitch { member: member.clone(), is_on });
    for calls in [vec![Call::CancelOrder { member, order_id: "a".to_owned() }], toggles.into()] {
        let (fixture, order) = hold_order(calls);

        check_cancelled_submission(fixture, &order);
    }
}

#[test]
fn cancel_an_order_whose_submission_has_met_an_overload() {
    let (mut fixture, member) = (Fixture::new_funded(2), parse_member(CLIENT));
    // Without a recent outcome, a backlog counts as an outage and not as an overload.
    fixture.submit_order(&create_order("first", MILLION / 100, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("first", DEALERS[1]);
    fixture.events.clear();
    fixture.set_venues_paused(true);
    // Each needs all the client's cash, so all but one wait for notes.
    let order_ids: Vec<_> = (0..300).map(|index| format!("waiting-{index}")).collect();
    for order_id in &order_ids {
        fixture.start_order(&create_order(order_id, 10 * MILLION, Mode::Proven));
    }
    fixture.run_for(2_000);
    let order = NewOrder { received_unix_ms: Some(u64::MAX), ..create_order("a", MILLION, Mode::Proven) };
    assert_eq!(fixture.submit_order(&order).unwrap_err().code, ErrorCode::Overloaded);

    let order_id = order.order_id.clone();
    let calls = [
        Call::GetOrder { member: member.clone(), order_id: order_id.clone() },
        Call::CancelOrder { member: member.clone(), order_id },
    ];
    let call_ids = calls.map(|call| fixture.start_call(CLIENT, call));
    fixture.run_for(100);
    for order_id in order_ids {
        fixture.start_call(CLIENT, Call::CancelOrder { member: member.clone(), order_id });
    }

    for call_id in call_ids {
        let Ok(Reply::Order(report)) = fixture.wait_for_reply(call_id) else {
            panic!("the order is unknown")
        };
        assert_eq!(report.status.state, OrderState::Failed { failure: Failure::Cancelled, is_final: false });
    }
    check_cancelled_submission(fixture, &order);
}

#[test]
fn report_a_cancelled_held_order_as_unknown_if_the_gateway_refuses_it() {
    let set_kill_switch = |is_on| Call::SetKillSwitch { member: parse_member(CLIENT), is_on };
    let (mut fixture, order) = hold_order(Vec::new());
    fixture.send_call(CLIENT, set_kill_switch(true)).unwrap();

    assert_eq!(fixture.cancel_order("a"), Err(ErrorCode::NotFound));

    fixture.send_call(CLIENT, set_kill_switch(false)).unwrap();
    check_cancelled_submission(fixture, &order);
}

/// Returns order `order_id` as a front end would receive it now.
fn receive_order(fixture: &Fixture, order_id: &str) -> NewOrder {
    let received_unix_ms = Some(fixture.simulation.get_time_ms());
    NewOrder { received_unix_ms, lifetime_ms: Some(60_000), ..create_order(order_id, MILLION, Mode::Proven) }
}

fn toggle_kill_switch(fixture: &mut Fixture) {
    for is_on in [true, false] {
        fixture.send_call(CLIENT, Call::SetKillSwitch { member: parse_member(CLIENT), is_on }).unwrap();
    }
}

#[test]
#[should_panic(expected = "an order from 0 ms before the end has traded")]
fn start_no_order_from_the_last_millisecond_of_a_kill_switch() {
    for lead_ms in [1, 0] {
        let mut fixture = Fixture::new_funded(1);
        fixture.simulation.conditions.message_delay_ms = 1..=1;
        turn_kill_switch_on(&mut fixture);
        let end_ms = fixture.simulation.get_time_ms() + 1;
        let order = NewOrder { received_unix_ms: Some(end_ms - lead_ms), ..receive_order(&fixture, "a") };
        let call = Call::SetKillSwitch { member: parse_member(CLIENT), is_on: false };
        fixture.send_call(CLIENT, call).unwrap();

        fixture.submit_order(&order).unwrap();
        fixture.run_for(10_000);

        assert_eq!(fixture.count_trades(), 0, "an order from {lead_ms} ms before the end has traded");
    }
}

#[test]
fn start_no_unannounced_order_from_before_the_end_of_a_kill_switch() {
    for (has_checkpoint, has_restart) in [(false, false), (false, true), (true, true)] {
        let mut fixture = Fixture::new_funded(1);
        let order = receive_order(&fixture, "a");
        toggle_kill_switch(&mut fixture);
        if has_checkpoint {
            write_checkpoint(&mut fixture);
        }
        if has_restart {
            fixture.simulation.crash_node(get_gateway(CLIENT));
            fixture.simulation.restart_node(get_gateway(CLIENT));
            fixture.get_balances(CLIENT);
        }

        check_cancelled_submission(fixture, &order);
    }
}

#[test]
fn start_no_held_order_that_arrived_while_the_kill_switch_was_on() {
    let mut fixture = Fixture::new_funded(1);
    let set_kill_switch = |is_on| Call::SetKillSwitch { member: parse_member(CLIENT), is_on };
    fixture.send_call(CLIENT, set_kill_switch(true)).unwrap();

    let (fixture, order) = hold_order_in(fixture, vec![set_kill_switch(false)]);

    check_cancelled_submission(fixture, &order);
}

#[test]
fn trade_an_order_that_follows_the_kill_switch_although_an_earlier_copy_arrives() {
    let mut fixture = Fixture::new_funded(1);
    let copy = receive_order(&fixture, "a");
    toggle_kill_switch(&mut fixture);

    fixture.start_order(&receive_order(&fixture, "a"));
    fixture.run_for(20);
    fixture.submit_order(&copy).unwrap();

    fixture.wait_for_settlement("a", DEALERS[1]);
    assert!(
        fixture
            .list_order_statuses("a")
            .iter()
            .all(|status| !matches!(status.state, OrderState::Failed { .. }))
    );
}

/// Returns the number of trades that the submission of `order` causes.
fn count_trades_of_order(mut fixture: Fixture, order: &NewOrder) -> usize {
    fixture.submit_order(order).unwrap();
    fixture.run_for(10_000);
    fixture.count_trades()
}

fn turn_kill_switch_on(fixture: &mut Fixture) {
    fixture.send_call(CLIENT, Call::SetKillSwitch { member: parse_member(CLIENT), is_on: true }).unwrap();
}

/// Holds an order while the kill switch is on, and turns it off before the gateway has read the controls.
fn count_trades_of_held_order(fixture: Fixture) -> usize {
    let call = Call::SetKillSwitch { member: parse_member(CLIENT), is_on: false };
    let (fixture, order) = hold_order_in(fixture, vec![call]);
    count_trades_of_order(fixture, &order)
}

#[test]
fn trade_no_held_order_if_the_kill_switch_ends_on_an_empty_disk() {
    let mut fixture = Fixture::new_funded(1);
    turn_kill_switch_on(&mut fixture);
    fixture.simulation.wipe_node(get_gateway(CLIENT));

    let trade_count = count_trades_of_held_order(fixture);

    assert_eq!(trade_count, 0, "an order from before the end of the kill switch has traded");
}

#[test]
fn trade_no_held_order_if_the_kill_switch_ends_on_an_older_disk() {
    let mut fixture = Fixture::new_funded(1);
    let old_disk = fixture.simulation.copy_disk(get_gateway(CLIENT));
    turn_kill_switch_on(&mut fixture);
    fixture.simulation.restore_disk(get_gateway(CLIENT), old_disk);

    let trade_count = count_trades_of_held_order(fixture);

    assert_eq!(trade_count, 0, "an order from before the end of the kill switch has traded");
}

const RESTART_TIME_MS: u64 = 20_000;

/// Restarts the gateway with `host_clock`, and turns the kill switch off before the front end has recovered an order.
fn count_trades_of_unannounced_order(host_clock: HostClock) -> usize {
    let mut fixture = Fixture::new_funded(1);
    fixture.run_for(RESTART_TIME_MS - 1_000 - fixture.simulation.get_time_ms());
    let order = receive_order(&fixture, "a");
    turn_kill_switch_on(&mut fixture);
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.run_for(RESTART_TIME_MS - fixture.simulation.get_time_ms());
    fixture.host_clock.set(host_clock);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    let request =
        GatewayRequest(vec![(1 << 40, Call::SetKillSwitch { member: parse_member(CLIENT), is_on: false })]);
    fixture.simulation.send_message(derive_test_key("api"), Envelope::new(get_gateway(CLIENT), &request));
    fixture.get_balances(CLIENT);
    count_trades_of_order(fixture, &order)
}

#[test]
fn trade_no_unannounced_order_if_the_kill_switch_ends_at_a_start_with_a_late_host_clock() {
    assert_eq!(
        count_trades_of_unannounced_order(|now_ms| RESTART_TIME_MS + now_ms),
        0,
        "trade_count with a correct host_clock"
    );

    let trade_count = count_trades_of_unannounced_order(|now_ms| RESTART_TIME_MS + now_ms - 5_000);

    assert_eq!(trade_count, 0, "an order from before the end of the kill switch has traded");
}

/// Holds an order for 20 s of a halt, in which the gateway catches up on a header from before it. Returns its last state.
fn hold_order_in_halt(lifetime_ms: u64, is_resumed: bool) -> OrderState {
    let (mut fixture, member) = (Fixture::new_funded(1), parse_member(CLIENT));
    fixture.committee.set_halted(true);
    fixture.simulation.crash_node(get_gateway(CLIENT));
    let order = NewOrder { lifetime_ms: Some(lifetime_ms), ..receive_order(&fixture, "a") };
    fixture.run_for(20_000);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    let request = GatewayRequest(vec![(1 << 40, Call::HoldOrder { member, order: order.clone() })]);
    fixture.simulation.send_message(derive_test_key("api"), Envelope::new(get_gateway(CLIENT), &request));

    let member = parse_member(CLIENT);
    let call =
        if is_resumed { Call::ResumeOrder { member, order } } else { Call::SubmitOrder { member, order } };
    fixture.send_call(CLIENT, call).unwrap();
    fixture.committee.set_halted(false);

    fixture.wait_for_state("a", OrderStatus::is_final)
}

#[test]
fn trade_an_order_that_was_held_in_a_halt_only_within_its_lifetime() {
    let expired = OrderState::Failed { failure: Failure::Expired, is_final: true };

    assert_eq!(hold_order_in_halt(19_000, false), expired);
    assert!(matches!(hold_order_in_halt(60_000, false), OrderState::Traded(_)));
    assert_eq!(hold_order_in_halt(60_000, true), expired, "a resumed order has outlasted its lease");
}

#[test]
fn continue_an_order_of_a_gateway_that_has_restarted_twice_in_a_long_halt() {
    let mut fixture = Fixture::new_funded(1);
    fixture.committee.set_halted(true);
    fixture.run_for(36_000);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.set_venues_paused(true);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();

    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.run_for(300);
    fixture.committee.set_halted(false);
    fixture.set_venues_paused(false);

    fixture.wait_for_settlement("a", DEALERS[1]);
}

/// Disconnects the client's gateway from the ledger, which runs for `running_ms` and then halts. It reconnects 36 s into the halt.
///
/// The nodes' stated clocks are `clock_step_ms` behind until the reconnection, as before a forward step.
fn reconnect_in_halt(running_ms: u64, clock_step_ms: u64) -> Fixture {
    let mut fixture = Fixture::new_funded(1);
    fixture.run_for(2_000);
    fixture.simulation.set_message_filter(move |_, envelope| {
        if envelope.peer == get_gateway(CLIENT)
            && let Ok(RegisterResponse::Time { probe, unix_time_ms }) = envelope.decode()
        {
            let unix_time_ms = unix_time_ms.saturating_sub(clock_step_ms);
            let response = RegisterResponse::Time { probe, unix_time_ms };
            *envelope = Envelope::new(envelope.peer, &response);
        }
        envelope.peer != get_gateway(CLIENT) || envelope.channel != Channel::LedgerResponse
    });
    fixture.run_for(running_ms);
    fixture.committee.set_halted(true);
    fixture.run_for(36_000);
    fixture.simulation.set_message_filter(|_, _| true);
    let min_height = fixture.committee.inspect_ledger(|ledger| ledger.get_header().height);
    fixture.send_call(CLIENT, Call::GetBalances { member: parse_member(CLIENT), min_height }).unwrap();
    fixture
}

#[test]
fn continue_an_order_of_a_gateway_that_has_reconnected_in_a_long_halt_and_restarts() {
    for (running_ms, clock_step_ms) in [(1_000, 0), (20_000, 0), (30_000, 40_000)] {
        let mut fixture = reconnect_in_halt(running_ms, clock_step_ms);
        fixture.set_venues_paused(true);
        fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();

        fixture.simulation.restart_node(get_gateway(CLIENT));
        fixture.run_for(300);
        fixture.committee.set_halted(false);
        fixture.set_venues_paused(false);

        fixture.wait_for_settlement("a", DEALERS[1]);
    }
}

#[test]
fn trade_no_order_after_its_lifetime_at_a_gateway_that_has_reconnected_in_a_long_halt() {
    let mut fixture = reconnect_in_halt(20_000, 0);
    let order = NewOrder { lifetime_ms: Some(19_000), ..receive_order(&fixture, "a") };
    fixture.run_for(20_000);

    fixture.submit_order(&order).unwrap();
    fixture.committee.set_halted(false);

    assert_eq!(fixture.wait_for_failure("a"), Failure::Expired);
}

fn send_at_start(fixture: &mut Fixture, states: &[bool]) {
    fixture.simulation.restart_node(get_gateway(CLIENT));
    let calls = states.iter().map(|&is_on| Call::SetKillSwitch { member: parse_member(CLIENT), is_on });
    let request = GatewayRequest((1 << 40..).zip(calls).collect());
    fixture.simulation.send_message(derive_test_key("api"), Envelope::new(get_gateway(CLIENT), &request));
    fixture.get_balances(CLIENT);
}

#[test]
fn resume_an_order_only_if_the_kill_switch_has_stayed_off_whatever_its_time_of_receipt() {
    // Each case is the calls before the crash, those at the start, and the expected number of trades.
    for (earlier_states, states, expected_count) in
        [(&[][..], &[false][..], 1), (&[true], &[false], 0), (&[], &[true, false], 0)]
    {
        for is_disk_older in [false, true] {
            let (mut fixture, member) = (Fixture::new_funded(1), parse_member(CLIENT));
            let old_disk = fixture.simulation.copy_disk(get_gateway(CLIENT));
            // The host's clock was ahead before the crash.
            let received_unix_ms = Some(fixture.simulation.get_time_ms() + 60_000);
            let order = NewOrder { received_unix_ms, ..receive_order(&fixture, "a") };
            earlier_states.iter().for_each(|_| turn_kill_switch_on(&mut fixture));
            fixture.simulation.crash_node(get_gateway(CLIENT));
            if is_disk_older {
                fixture.simulation.restore_disk(get_gateway(CLIENT), old_disk);
            }
            send_at_start(&mut fixture, states);

            fixture.send_call(CLIENT, Call::ResumeOrder { member, order }).unwrap();
            fixture.run_for(10_000);

            assert_eq!(
                fixture.count_trades(),
                expected_count,
                "{earlier_states:?} {states:?} {is_disk_older}"
            );
        }
    }
}

#[test]
fn continue_an_order_of_an_older_disk_only_if_the_kill_switch_has_stayed_off() {
    for (later_states, states, expected_count) in
        [(&[false][..], &[][..], 1), (&[true], &[false], 0), (&[true, false], &[], 0)]
    {
        let mut fixture = Fixture::new_funded(1);
        toggle_kill_switch(&mut fixture);
        let prices = std::mem::take(&mut fixture.prices);
        fixture.set_venues_paused(true);
        fixture.submit_order(&NewOrder { received_unix_ms: None, ..receive_order(&fixture, "a") }).unwrap();
        let old_disk = fixture.simulation.copy_disk(get_gateway(CLIENT));
        for &is_on in later_states {
            fixture.send_call(CLIENT, Call::SetKillSwitch { member: parse_member(CLIENT), is_on }).unwrap();
        }
        fixture.run_for(1_000);
        fixture.simulation.restore_disk(get_gateway(CLIENT), old_disk);

        send_at_start(&mut fixture, states);
        fixture.prices = prices;
        fixture.set_venues_paused(false);
        fixture.run_for(20_000);

        assert_eq!(fixture.count_trades(), expected_count, "{later_states:?} {states:?}");
    }
}

#[test]
fn trade_a_held_order_if_a_kill_switch_that_is_off_is_turned_off_on_an_empty_disk() {
    let mut fixture = Fixture::new_funded(1);
    toggle_kill_switch(&mut fixture);
    fixture.simulation.wipe_node(get_gateway(CLIENT));

    assert_eq!(count_trades_of_held_order(fixture), 1);
}

#[test]
fn follow_a_step_back_of_all_clocks_after_a_start_in_a_halt() {
    let mut fixture = Fixture::new_funded(1);
    fixture.committee.set_halted(true);
    fixture.run_for(5_000);
    // Until the step, the nodes state clocks that are 20 s ahead.
    fixture.simulation.set_message_filter(|_, envelope| {
        if let Ok(RegisterResponse::Time { probe, unix_time_ms }) = envelope.decode()
            && envelope.peer == get_gateway(CLIENT)
        {
            let unix_time_ms = unix_time_ms + 20_000;
            let response = RegisterResponse::Time { probe, unix_time_ms };
            *envelope = Envelope::new(envelope.peer, &response);
        }
        true
    });
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.run_for(2_000);
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.committee.set_halted(false);
    fixture.run_for(2_000);

    fixture.submit_order(&NewOrder { lifetime_ms: Some(10_000), ..receive_order(&fixture, "a") }).unwrap();

    fixture.wait_for_settlement("a", DEALERS[1]);
}

/// Makes the FIX acceptor's calls for an order whose record takes `sync_ms` to sync, and returns the order's end.
fn submit_checked_order(sync_ms: u64) -> OrderState {
    let mut fixture = Fixture::new_funded(1);
    let order = NewOrder { lifetime_ms: None, ..receive_order(&fixture, "a") };
    let check = Call::CheckOrder { member: parse_member(CLIENT), order: order.clone() };
    assert_eq!(fixture.send_call(CLIENT, check), Ok(Reply::OrderChecked { is_new: true }));
    fixture.run_for(sync_ms);
    fixture.submit_order(&order).unwrap();
    fixture.wait_for_state("a", OrderStatus::is_final)
}

#[test]
#[should_panic(expected = "the order ended as Failed { failure: Expired")]
fn trade_a_fix_order_whose_sync_outlasts_its_lease() {
    assert!(matches!(submit_checked_order(7_000), OrderState::Traded(_)));

    let state = submit_checked_order(13_000);

    assert!(matches!(state, OrderState::Traded(_)), "the order ended as {state:?}");
}
