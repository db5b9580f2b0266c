//! A leader that does not deliver its batches costs no order its attempt.

use vireo_decision::peer::PeerMessage;
use vireo_gateway::api::*;
use vireo_protocol::{Event, Mode, wire::Envelope};
use vireo_prover::testing::BOND_ID;

use crate::fixture::*;

const ORDER_COUNT: usize = 100;

/// Sends more orders than the polls can carry, and returns how many of them trade in their first attempts.
fn count_first_attempt_trades(interval_ms: u64, is_withheld: impl Fn(&Envelope) -> bool + 'static) -> usize {
    let mut fixture = Fixture::with_instruction_nodes(1);
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 200]);
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[MILLION; 1_000]));
    fixture.send_call(CLIENT, Call::SetVenues { member: parse_member(CLIENT), venues: vec![0] }).unwrap();
    let (leader, nodes) = (get_decision_node(0, 0), fixture.instruction_nodes.clone());
    fixture.simulation.set_message_filter(move |sender, envelope| {
        *sender != leader || !(nodes.contains(&envelope.peer) || is_withheld(envelope))
    });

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
    let is_withheld = |envelope: &Envelope| {
        matches!(envelope.decode(), Ok(PeerMessage::Certificate(_) | PeerMessage::RootSignature { .. }))
    };

    assert_eq!(count_first_attempt_trades(10, is_withheld), ORDER_COUNT);
}
