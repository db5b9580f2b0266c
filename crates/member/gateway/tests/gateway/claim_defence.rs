//! Honest claims stand and cost no bond, whatever a decision node sends or a venue omits.

use vireo_crypto::{Commitment, Digest, MerklePath, Signature, hash};
use vireo_gateway::api::*;
use vireo_market::messages::{SealedNotice, ToMember};
use vireo_protocol::{
    Decision, DecisionCertificate, Event, Memo, Mode, Nullifier, ProvedDecision, Ranking, Side,
    wire::Envelope,
};

use crate::{faults::write_checkpoint, fixture::*};

fn create_invalid_notices(venue: u16, round: u64) -> ToMember {
    let create_notice = |index: u64| SealedNotice {
        order_digest: Digest::default(),
        decision: ProvedDecision {
            decision: Decision {
                trade_digest: hash("vireo/testing", &(round, index)),
                ranking: Ranking { side: Side::Buy, winner: Commitment::default() },
                rivals: Vec::new(),
            },
            path: MerklePath { index: 0, leaf_count: 1, siblings: Vec::new() },
        },
        winner: None,
        sealed_quotes: Memo(Vec::new()),
    };
    let signatures = (0..5).map(|index| (index, Signature([0; 64]))).collect();
    ToMember::Matched {
        certificate: DecisionCertificate { venue, revision: 0, root: Digest::default(), signatures },
        notices: (0..1 << 17).map(create_notice).collect(),
    }
}

#[test]
fn keep_the_challenge_bond_while_one_decision_node_sends_invalid_notices() {
    for venue in [0, 1] {
        let mut fixture = Fixture::with_instruction_nodes(5).fund_members();
        let envelopes =
            [0, 1].map(|round| Envelope::new(get_gateway(CLIENT), &create_invalid_notices(venue, round)));
        for round in 0..72 {
            if round < 8 {
                fixture.start_order(&create_order(&format!("order-{round}"), MILLION, Mode::Optimistic));
            }
            fixture.run_for(200);
            fixture.simulation.send_message(get_decision_node(venue, 6), envelopes[round % 2].clone());
        }
        fixture.run_for(15_000);

        assert_eq!(fixture.count_events(|event| matches!(event, Event::ClaimSettled { .. })), 8);
        assert_eq!(fixture.count_events(|event| matches!(event, Event::ClaimChallenged { .. })), 0);
    }
}

pub fn create_claim(fixture: &mut Fixture) -> Nullifier {
    let claim = fixture.submit_order(&create_order("a", MILLION, Mode::Optimistic)).unwrap().status.nullifier;
    fixture.run_until(|fixture| fixture.count_trades() == 1);
    claim
}

pub fn crash_venues(fixture: &mut Fixture) {
    for venue in fixture.network.configuration.venues.clone() {
        let nodes = venue.decision_nodes.into_iter().chain(venue.instruction_nodes);
        nodes.for_each(|node| fixture.simulation.crash_node(node));
    }
}

#[test]
fn defend_an_own_claim_whose_whole_venue_defaults() {
    let mut fixture = Fixture::with_instruction_nodes(6).fund_members();
    let claim = create_claim(&mut fixture);
    crash_venues(&mut fixture);
    fixture.send_call(DEALERS[0], Call::Challenge { claims: vec![claim] }).unwrap();

    assert!(fixture.wait_for_settlement("a", DEALERS[1]).was_challenged);
}

#[test]
fn defend_an_own_claim_after_a_restart() {
    for (has_checkpoint, is_challenged_first) in [(false, false), (true, false), (true, true)] {
        let mut fixture = Fixture::with_instruction_nodes(7).with_auction_archive().fund_members();
        let challenge = Call::Challenge { claims: vec![create_claim(&mut fixture)] };
        fixture.run_for(1_500);
        crash_venues(&mut fixture);
        if is_challenged_first {
            fixture.send_call(DEALERS[0], challenge.clone()).unwrap();
            fixture.run_for(1_000);
        }
        if has_checkpoint {
            write_checkpoint(&mut fixture);
        }

        fixture.simulation.restart_node(get_gateway(CLIENT));
        fixture.run_for(1_000);
        if !is_challenged_first {
            fixture.send_call(DEALERS[0], challenge).unwrap();
        }
        fixture.run_for(fixture.network.configuration.parameters.response_window_ms);

        let defence_count = fixture.count_events(|event| matches!(event, Event::ClaimDefended { .. }));
        assert_eq!(
            defence_count, 1,
            "has_checkpoint {has_checkpoint}, is_challenged_first {is_challenged_first}"
        );
    }
}

#[test]
fn defend_an_own_claim_whose_notice_was_fetched_between_two_restarts() {
    let mut fixture = Fixture::with_instruction_nodes(8).with_auction_archive().fund_members();
    fixture
        .simulation
        .set_message_filter(|_, envelope| !matches!(envelope.decode(), Ok(ToMember::Matched { .. })));
    let claim = create_claim(&mut fixture);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.run_for(3_000);
    crash_venues(&mut fixture);

    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.send_call(DEALERS[0], Call::Challenge { claims: vec![claim] }).unwrap();

    assert!(fixture.wait_for_settlement("a", DEALERS[1]).was_challenged);
}

#[test]
fn challenge_no_own_claim_whose_notice_is_only_in_the_archive() {
    let mut fixture = Fixture::with_instruction_nodes(9).with_auction_archive().fund_members();
    create_claim(&mut fixture);
    crash_venues(&mut fixture);

    fixture.simulation.restart_node(get_gateway(CLIENT));

    assert!(!fixture.wait_for_settlement("a", DEALERS[1]).was_challenged);
}

#[test]
#[should_panic(expected = "the client sees a short window")]
fn show_a_whole_window_to_a_client_whose_gateway_reads_its_claim_late() {
    let (mut fixture, gateway) = (Fixture::new_funded(1), get_gateway(CLIENT));
    let window_ms = fixture.network.configuration.parameters.challenge_window_ms;
    create_claim(&mut fixture);
    let accepted_ms = fixture.simulation.get_time_ms();
    fixture.simulation.pause_node(gateway);
    fixture.run_for(1_000);
    fixture.simulation.resume_node(gateway);
    fixture.wait_for_state("a", |status| matches!(status.state, OrderState::Traded(_)));
    let pending_ms = fixture.simulation.get_time_ms();

    fixture.wait_for_settlement("a", DEALERS[1]);

    let settled_ms = fixture.simulation.get_time_ms();
    assert!(settled_ms - accepted_ms >= window_ms, "the ledger's window is short");
    assert!(settled_ms - pending_ms + 250 >= window_ms, "the client sees a short window");
}
