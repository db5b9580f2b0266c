//! A venue's outage causes no challenge of an honest claim while one party has its certified decision.

use vireo_market::messages::{ToMember, ToVenue};
use vireo_protocol::{Event, Mode, wire::Envelope};

use crate::{faults::write_member_checkpoint, fixture::*, modified_gateway::FAULTY_CLIENT};

/// Returns a fixture with a pending claim whose notice has not reached the gateways of `members`, and no running venue.
fn create_claim(members: &[&str]) -> Fixture {
    let mut fixture = Fixture::with_instruction_nodes(1).with_auction_archive();
    fixture.simulation.restart_node(get_gateway(DEALERS[1]));
    let mut fixture = fixture.fund_members();
    let gateways: Vec<_> = members.iter().map(|member| get_gateway(member)).collect();
    fixture.simulation.set_message_filter(move |_, envelope| {
        !gateways.contains(&envelope.peer) || !matches!(envelope.decode(), Ok(ToMember::Matched { .. }))
    });
    fixture.start_order(&create_order("a", MILLION, Mode::Optimistic));
    fixture.run_until(|fixture| fixture.count_trades() == 1);
    let venues = fixture.network.configuration.venues.iter();
    for node in venues.flat_map(|venue| [venue.decision_nodes, venue.instruction_nodes].concat()) {
        fixture.simulation.crash_node(node);
    }
    fixture.simulation.set_message_filter(|_, _| true);
    fixture
}

#[track_caller]
fn check_claim_is_unchallenged(mut fixture: Fixture) {
    fixture.run_for(21_000);

    let challenge_count = fixture.count_events(|event| matches!(event, Event::ClaimChallenged { .. }));
    assert_eq!(challenge_count, 0, "an honest claim is challenged");
    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn challenge_no_claim_of_a_stopped_venue_whose_decision_the_other_party_has() {
    [CLIENT, DEALERS[1]].iter().for_each(|member| check_claim_is_unchallenged(create_claim(&[member])));
}

#[test]
#[should_panic(expected = "an honest claim is challenged")]
fn challenge_no_claim_of_a_stopped_venue_whose_decision_neither_party_has() {
    check_claim_is_unchallenged(create_claim(&[CLIENT, DEALERS[1]]));
}

/// Returns the fixture of `create_claim`, after a restart of the gateway of `restarted_member`.
fn restart_after_claim(
    member_without_notice: &str,
    restarted_member: &'static str,
    has_checkpoint: bool,
) -> Fixture {
    let mut fixture = create_claim(&[member_without_notice]);
    fixture.run_for(1_500);
    if has_checkpoint {
        write_member_checkpoint(&mut fixture, restarted_member);
    }
    fixture.simulation.restart_node(get_gateway(restarted_member));
    fixture
}

#[test]
fn ask_the_other_party_for_the_decision_of_a_claim_from_a_checkpoint() {
    check_claim_is_unchallenged(restart_after_claim(CLIENT, CLIENT, true));
}

#[test]
fn serve_the_decision_of_a_clients_claim_from_the_auction_archive_after_a_restart() {
    for has_checkpoint in [false, true] {
        check_claim_is_unchallenged(restart_after_claim(DEALERS[1], CLIENT, has_checkpoint));
    }
}

#[test]
fn serve_the_decision_of_a_dealers_claim_after_a_restart() {
    for has_checkpoint in [false, true] {
        check_claim_is_unchallenged(restart_after_claim(CLIENT, DEALERS[1], has_checkpoint));
    }
}

#[test]
fn send_a_decision_to_no_gateway_but_that_of_the_other_party() {
    let mut fixture = create_claim(&[]);
    fixture.run_for(2_000);
    let claims = fixture.committee.list_events().into_iter().filter_map(|event| match event {
        Event::ClaimAccepted { effects, .. } => {
            Some((effects.reference.nullifier, effects.reference.trade_digest))
        }
        _ => None,
    });
    let request = ToVenue::FetchDecisions { claims: claims.collect() };

    for member in [CLIENT, DEALERS[1]] {
        fixture
            .simulation
            .send_message(get_gateway(FAULTY_CLIENT), Envelope::new(get_gateway(member), &request));
    }
    fixture.run_for(100);

    assert!(fixture.take_venue_messages().is_empty());
}
