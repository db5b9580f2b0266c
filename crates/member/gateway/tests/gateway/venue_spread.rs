//! How many venues a network with more than two uses.

use vireo_gateway::api::*;
use vireo_market::messages::{MIN_SPREAD_VENUE_COUNT, ToMember};
use vireo_protocol::{
    Mode, OpeningBond, Parameters, Venue, VenueId,
    wire::{Channel, Envelope},
};
use vireo_prover::testing::{BOND_ID, OPENING_BOND, create_genesis_spec, derive_test_key};
use vireo_runtime::CpuPressure;

use crate::{fixture::*, venue_lists::set_venues};

const VENUE_COUNT: VenueId = 6;
const ORDER_COUNT: u64 = 60;
const AMPLE_CLAIM_COUNT: u64 = 1_000;

/// The bond of each of the first two venues covers `claim_count` claims.
fn create_fixture(claim_count: u64) -> Fixture {
    let mut spec = create_genesis_spec(Parameters::default());
    spec.opening_bonds[..2]
        .iter_mut()
        .for_each(|bond| bond.amount = claim_count * spec.parameters.claim_bond);
    for venue in 2..VENUE_COUNT {
        let list_keys =
            |role| std::array::from_fn(|index| derive_test_key(&format!("{role}-{venue}-{index}")));
        let bond_account = derive_test_key(&format!("venue-{venue}"));
        spec.venues.push(Venue {
            decision_nodes: list_keys("decision"),
            instruction_nodes: list_keys("instruction"),
            instruction_key: derive_test_key(&format!("quorum-{venue}")),
            bond_account,
        });
        spec.opening_bonds.push(OpeningBond { account: bond_account, amount: OPENING_BOND });
    }
    let mut fixture = Fixture::from_genesis(1, spec, true);
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 100]);
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[MILLION; 100]));
    fixture
}

/// Trades 20 claims a second, and returns their venues without consecutive repeats.
fn list_used_venues(fixture: &mut Fixture) -> Vec<VenueId> {
    for index in 0..ORDER_COUNT {
        fixture.start_order(&create_order(&format!("order-{index}"), MILLION / 100, Mode::Optimistic));
        fixture.run_for(50);
    }
    let mut venues = Vec::from_iter((0..ORDER_COUNT).map(|index| {
        let TradeStatus { mode, venue, .. } =
            fixture.wait_for_settlement(&format!("order-{index}"), DEALERS[1]);
        assert_eq!(mode, Mode::Optimistic, "order {index}");
        venue
    }));
    venues.dedup();
    venues
}

fn is_first_venue(venue: VenueId) -> bool {
    usize::from(venue) < MIN_SPREAD_VENUE_COUNT
}

#[test]
fn stay_at_one_of_the_first_venues_while_it_has_capacity() {
    let venues = list_used_venues(&mut create_fixture(AMPLE_CLAIM_COUNT));
    assert!(matches!(venues[..], [venue] if is_first_venue(venue)), "{venues:?}");
}

#[test]
fn move_to_another_venue_before_the_bond_runs_out() {
    let venues = list_used_venues(&mut create_fixture(ORDER_COUNT / 2));
    assert!(is_first_venue(venues[0]) && !venues[1..].iter().copied().any(is_first_venue), "{venues:?}");
}

#[test]
fn stay_at_a_listed_venue_whatever_its_load() {
    let mut fixture = create_fixture(ORDER_COUNT);
    set_venues(&mut fixture, CLIENT, &[1]).unwrap();
    assert_eq!(list_used_venues(&mut fixture), [1]);
}

#[test]
fn use_more_venues_for_a_slow_one_unless_the_gateway_is_short_of_cpu_time_too() {
    for (pressure, expects_move) in [(CpuPressure::NONE, true), (CpuPressure::MAX, false)] {
        let mut fixture = create_fixture(AMPLE_CLAIM_COUNT);
        fixture.simulation.conditions.cpu_pressure = pressure;
        fixture.simulation.set_message_filter(|_, envelope| {
            if let Ok(mut message) = envelope.decode()
                && let ToMember::Acknowledgement { load, .. } = &mut message
            {
                load.is_slow = true;
                *envelope = Envelope::new(envelope.peer, &message);
            }
            true
        });

        let venues = list_used_venues(&mut fixture);
        assert_eq!(venues.len() > 1, expects_move, "{venues:?}");
    }
}

#[test]
fn fail_over_to_an_idle_venue_once_the_first_ones_are_down() {
    let mut fixture = create_fixture(AMPLE_CLAIM_COUNT);
    for (venue, index) in (0..2).flat_map(|venue| (0..7).map(move |index| (venue, index))) {
        fixture.simulation.crash_node(get_decision_node(venue, index));
    }
    fixture.submit_order(&create_order("a", MILLION / 100, Mode::Proven)).unwrap();
    assert_eq!(fixture.wait_for_settlement("a", DEALERS[1]).venue, 2);
}

#[test]
fn send_fewer_heartbeats_to_a_venue_without_requests() {
    let mut fixture = create_fixture(AMPLE_CLAIM_COUNT);
    set_venues(&mut fixture, CLIENT, &[4]).unwrap();
    fixture.submit_order(&create_order("a", MILLION / 100, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("a", DEALERS[1]);

    fixture.simulation.take_recorded_messages(Channel::Heartbeat);
    fixture.run_for(8_000);

    let heartbeats = fixture.simulation.take_recorded_messages(Channel::Heartbeat);
    let count_heartbeats =
        |venue| heartbeats.iter().filter(|envelope| envelope.peer == get_decision_node(venue, 0)).count();
    let expected_counts = [8, 8, 2, 2, 8, 2].map(|count| count * DEALERS.len());
    assert_eq!(Vec::from_iter((0..VENUE_COUNT).map(count_heartbeats)), expected_counts);
}
