//! A front end holds an order during the catch-up, and another API cancels it.

use vireo_gateway::api::*;
use vireo_protocol::{Mode, wire::Envelope};
use vireo_prover::testing::derive_test_key;

use crate::fixture::*;

/// Restarts the client's gateway, which gets the announcement of order "a" and then `calls` before it has caught up.
fn hold_order(calls: Vec<Call>) -> (Fixture, NewOrder) {
    let (mut fixture, order) = (Fixture::new_funded(1), create_order("a", MILLION, Mode::Proven));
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
