//! An order moves on from a paused venue, which still holds its valid attempt.

use vireo_gateway::api::*;

use crate::{deadlines::create_long_order, fixture::*};

/// Submits an order whose first attempt waits at a paused venue. Smaller notes then arrive, which a retry would prefer.
fn start_unanswered_attempt(seed: u64) -> Fixture {
    let mut fixture = Fixture::new_funded(seed);
    fixture.deposit_notes(CLIENT, "USD", &[3 * MILLION; 4]);
    fixture.set_venues_paused(true);
    fixture.submit_order(&create_long_order("a")).unwrap();
    let end_ms = fixture.simulation.get_time_ms() + 1_000;
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 4]);
    fixture.run_for(end_ms - fixture.simulation.get_time_ms());
    fixture
}

/// Lets the second venue end the order as `no_trade`, while the first one stays paused.
fn fail_at_second_venue(seed: u64) -> Fixture {
    let mut probe = Fixture::new_funded(seed);
    probe.submit_order(&create_long_order("a")).unwrap();
    let second_venue = 1 - probe.wait_for_settlement("a", DEALERS[1]).venue;

    let mut fixture = start_unanswered_attempt(seed);
    let prices = std::mem::take(&mut fixture.prices);
    (0..7).for_each(|index| fixture.simulation.resume_node(get_decision_node(second_venue, index)));
    fixture
        .run_until(|fixture| fixture.events.iter().any(|event| matches!(event.kind, EventKind::Request(_))));
    fixture.run_for(50);
    DEALERS.into_iter().for_each(|dealer| drop(fixture.answer_latest_request(dealer, &[]).unwrap()));
    fixture.wait_for_state("a", |status| matches!(status.state, OrderState::Failed { .. }));
    fixture.prices = prices;
    fixture
}

#[test]
fn revoke_an_unanswered_attempt_in_each_phase_of_the_later_ones() {
    for delay_ms in [2_000, 2_500, 4_000, 5_050, 5_500] {
        let mut fixture = start_unanswered_attempt(delay_ms);
        fixture.run_for(delay_ms);

        fixture.cancel_order("a").unwrap();
        fixture.run_for(1_000);
        fixture.set_venues_paused(false);

        assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (Failure::Cancelled, 0));
    }
}

#[test]
fn revoke_an_unanswered_attempt_of_a_provisionally_failed_order() {
    let member = parse_member(CLIENT);
    let cancellation = Call::CancelOrder { member: member.clone(), order_id: "a".to_owned() };
    let kill_switch = Call::SetKillSwitch { member, is_on: true };
    for (call, is_restarted) in
        [cancellation, kill_switch].iter().flat_map(|call| [(call, false), (call, true)])
    {
        let mut fixture = fail_at_second_venue(1);
        if is_restarted {
            // The reply follows the sync of the provisional failure.
            fixture
                .send_call(
                    CLIENT,
                    Call::ListOpenOrders { member: parse_member(CLIENT), after_nullifier: None },
                )
                .unwrap();
            fixture.simulation.crash_node(get_gateway(CLIENT));
            fixture.simulation.restart_node(get_gateway(CLIENT));
        }

        fixture.send_call(CLIENT, call.clone()).unwrap();
        fixture.run_for(1_000);
        fixture.set_venues_paused(false);

        assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (Failure::NoTrade, 0));
    }
}

#[test]
fn release_the_notes_of_an_unanswered_attempt_at_its_expiry() {
    let mut fixture = fail_at_second_venue(2);
    assert!(fixture.get_balance(CLIENT, "USD")[1] > 0);

    fixture.run_for(8_000);

    assert_eq!(fixture.get_balance(CLIENT, "USD"), [31 * MILLION, 0, 0, 0]);
    assert!(fixture.list_order_statuses("a").iter().all(|status| !status.is_final()));
}

#[test]
fn reserve_no_notes_for_a_failed_order_after_a_restart() {
    let mut fixture = fail_at_second_venue(3);
    let call = Call::ListOpenOrders { member: parse_member(CLIENT), after_nullifier: None };
    fixture.send_call(CLIENT, call).unwrap();

    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.simulation.restart_node(get_gateway(CLIENT));

    assert_eq!(fixture.get_balance(CLIENT, "USD"), [31 * MILLION, 0, 0, 0]);
}

#[test]
#[should_panic(expected = "the cancelled order traded")]
fn revoke_an_unanswered_attempt_whose_notes_another_order_has_taken_after_a_restart() {
    let mut fixture = fail_at_second_venue(1);
    let call = Call::ListOpenOrders { member: parse_member(CLIENT), after_nullifier: None };
    fixture.send_call(CLIENT, call).unwrap();
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.set_venues_paused(true);
    fixture.submit_order(&create_order("b", 27 * MILLION, vireo_protocol::Mode::Proven)).unwrap();

    fixture.cancel_order("a").unwrap();
    fixture.run_for(1_000);
    fixture.set_venues_paused(false);

    let state = fixture.wait_for_state("a", OrderStatus::is_final);
    assert!(!matches!(state, OrderState::Traded(_)), "the cancelled order traded");
}
