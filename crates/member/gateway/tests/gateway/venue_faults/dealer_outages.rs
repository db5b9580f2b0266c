//! Orders that wait for a dealer stay with their leader, since other members would only run their auctions again.

use std::collections::BTreeSet;

use vireo_market::messages::ToVenue;
use vireo_protocol::{Mode, wire::Channel};
use vireo_prover::testing::BOND_ID;

use crate::{fixture::*, venue_lists::set_venues};

const ORDER_COUNT: u64 = 120;
/// Long enough for probes, and too short for the dealer to count as silent.
const OUTAGE_MS: u64 = 3_600;

/// Returns how many orders have gone to a second leader, after the best dealer's gateway has paused for [`OUTAGE_MS`].
fn count_moved_orders(seed: u64) -> usize {
    let mut fixture = Fixture::with_instruction_nodes(seed);
    for _ in 0..2 {
        fixture.deposit_notes(CLIENT, "USD", &[MILLION; 100]);
        DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[MILLION; 100]));
    }
    set_venues(&mut fixture, CLIENT, &[0]).unwrap();
    (5..7).for_each(|index| fixture.simulation.crash_node(get_decision_node(0, index)));
    fixture.simulation.conditions.message_delay_ms = 5..=15;
    fixture.simulation.conditions.job_delay_ms = 1..=30;
    fixture.simulation.take_recorded_messages(Channel::ToVenue);

    fixture.simulation.pause_node(get_gateway(DEALERS[1]));
    for index in 0..ORDER_COUNT {
        fixture.start_order(&create_order(&format!("order-{index}"), MILLION / 100, Mode::Proven));
        fixture.run_for(OUTAGE_MS / ORDER_COUNT);
    }
    fixture.simulation.resume_node(get_gateway(DEALERS[1]));
    (0..ORDER_COUNT).for_each(|index| _ = fixture.wait_for_settlement(&format!("order-{index}"), DEALERS[1]));

    let (mut order_digests, mut moved_count) = (BTreeSet::new(), 0);
    for envelope in fixture.simulation.take_recorded_messages(Channel::ToVenue) {
        let Ok(ToVenue::Orders { orders, .. }) = envelope.decode() else { continue };
        let digests = orders.iter().map(|order| fixture.network.compute_order_digest(order));
        moved_count += digests.filter(|digest| !order_digests.insert(*digest)).count();
    }
    moved_count
}

#[test]
fn move_no_order_when_a_backup_wins_the_race_after_a_dealers_outage() {
    assert_eq!([1, 2, 3, 4].map(count_moved_orders), [0; 4]);
}
