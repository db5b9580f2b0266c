//! All settlement nodes' clocks step while an order is open, and its gateway then restarts.

use vireo_gateway::api::{Failure, NewOrder};
use vireo_protocol::{
    Mode,
    wire::{Channel, Envelope},
};
use vireo_runtime::RegisterResponse;

use crate::fixture::*;

const LIFETIME_MS: u64 = 20_000;

/// Returns a halted network whose client's gateway has accepted order "a" before a step of `delta_ms` to the blocks' time.
///
/// No attempt reaches a venue, since a step also moves the end of a signed bound. With `is_disconnected`, the gateway
/// gets no answer from the nodes from before the step until after the order.
fn accept_order_before_step(delta_ms: i64, is_disconnected: bool) -> Fixture {
    let (mut fixture, gateway) = (Fixture::new_funded(1), get_gateway(CLIENT));
    fixture.run_for(40_000);
    fixture.simulation.set_message_filter(move |_, envelope| {
        if let Ok(RegisterResponse::Time { probe, unix_time_ms }) = envelope.decode() {
            let unix_time_ms = unix_time_ms.saturating_add_signed(-delta_ms);
            *envelope = Envelope::new(envelope.peer, &RegisterResponse::Time { probe, unix_time_ms });
        }
        envelope.channel != Channel::ToVenue
    });
    fixture.run_for(2_000);
    if is_disconnected {
        fixture.simulation.set_message_filter(move |_, envelope| {
            envelope.channel != Channel::ToVenue
                && (envelope.peer != gateway
                    || ![Channel::Register, Channel::LedgerResponse].contains(&envelope.channel))
        });
    }
    fixture.run_for(1_000);
    fixture.committee.set_halted(true);
    let order = NewOrder { lifetime_ms: Some(LIFETIME_MS), ..create_order("a", MILLION, Mode::Proven) };
    fixture.submit_order(&order).unwrap();
    fixture.simulation.set_message_filter(|_, envelope| envelope.channel != Channel::ToVenue);
    fixture.run_for(2_000);
    fixture
}

fn restart_and_resume(fixture: &mut Fixture, outage_ms: u64) {
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.run_for(outage_ms);
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.run_for(300);
    fixture.committee.set_halted(false);
}

#[test]
fn continue_an_order_from_before_a_step_forward_after_a_restart() {
    for is_disconnected in [false, true] {
        let mut fixture = accept_order_before_step(30_000, is_disconnected);

        restart_and_resume(&mut fixture, 0);

        fixture.wait_for_settlement("a", DEALERS[1]);
    }
}

#[test]
fn trade_no_order_after_its_lifetime_across_a_step_back_and_a_restart() {
    for is_disconnected in [false, true] {
        let mut fixture = accept_order_before_step(-30_000, is_disconnected);

        restart_and_resume(&mut fixture, LIFETIME_MS);

        assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (Failure::Expired, 0));
    }
}
