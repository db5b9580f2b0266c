//! A leader that does not deliver its batches costs no order its attempt.

use vireo_decision::peer::PeerMessage;
use vireo_gateway::api::*;
use vireo_protocol::{Event, Mode, wire::Envelope};
use vireo_prover::testing::BOND_ID;

use crate::fixture::*;

const ORDER_COUNT: usize = 100;

/// Returns a network whose leader sends nothing to the instruction nodes, and no message that `is_withheld` selects.
fn create_fixture(is_withheld: fn(&Envelope) -> bool) -> Fixture {
    let mut fixture = Fixture::with_instruction_nodes(1);
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 200]);
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[MILLION; 1_000]));
    fixture.send_call(CLIENT, Call::SetVenues { member: parse_member(CLIENT), venues: vec![0] }).unwrap();
    let (leader, nodes) = (get_decision_node(0, 0), fixture.instruction_nodes.clone());
    fixture.simulation.set_message_filter(move |sender, envelope| {
        *sender != leader || !(nodes.contains(&envelope.peer) || is_withheld(envelope))
    });
    fixture
}

fn is_certificate(envelope: &Envelope) -> bool {
    matches!(envelope.decode(), Ok(PeerMessage::Certificate(_) | PeerMessage::RootSignature { .. }))
}

/// Sends more orders than the polls can carry, and returns how many of them trade in their first attempts.
fn count_first_attempt_trades(interval_ms: u64, is_withheld: fn(&Envelope) -> bool) -> usize {
    let mut fixture = create_fixture(is_withheld);
    for index in 0..ORDER_COUNT {
        fixture.start_order(&create_order(&index.to_string(), MILLION / 10, Mode::Proven));
        fixture.run_for(interval_ms);
    }
    fixture.run_for(7_000);

    fixture.count_events(|event| matches!(event, Event::TradeSettled(effects) if effects.attempt == 0))
}

#[test]
fn settle_every_first_attempt_of_a_leader_that_is_cut_off_from_the_instruction_nodes() {
    assert_eq!(count_first_attempt_trades(60, |_| false), ORDER_COUNT);
}

#[test]
fn settle_every_first_attempt_of_a_leader_that_shows_its_certificates_only_to_gateways() {
    assert_eq!(count_first_attempt_trades(10, is_certificate), ORDER_COUNT);
}

#[test]
#[should_panic(expected = "the leader has delayed the trade")]
fn settle_within_a_second_although_the_leader_withholds_its_certificate() {
    let mut fixture = create_fixture(is_certificate);

    fixture.submit_order(&create_order("a", MILLION / 10, Mode::Proven)).unwrap();
    fixture.run_for(1_000);
    let early_trade_count = fixture.count_trades();
    fixture.run_for(1_500);

    assert_eq!(fixture.count_trades(), 1);
    assert_eq!(early_trade_count, 1, "the leader has delayed the trade");
}
