//! On a saturated machine, a gateway gives a late leader's orders to no other member.

use std::collections::BTreeSet;

use vireo_market::messages::ToVenue;
use vireo_protocol::{Mode, wire::Channel};
use vireo_prover::testing::BOND_ID;
use vireo_runtime::CpuPressure;

use crate::{fixture::*, venue_lists::set_venues};

const ORDER_COUNT: u64 = 60;

/// Returns the number of members that have been sent an order, while the leader runs only every 300 ms.
fn count_coordinators(pressure: CpuPressure) -> usize {
    let (mut fixture, leader) = (Fixture::with_instruction_nodes(1), get_decision_node(0, 0));
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 100]);
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[MILLION; 100]));
    set_venues(&mut fixture, CLIENT, &[0]).unwrap();
    fixture.simulation.conditions.cpu_pressure = pressure;
    fixture.simulation.take_recorded_messages(Channel::ToVenue);

    for index in 0..ORDER_COUNT {
        match index % 4 {
            0 => fixture.simulation.pause_node(leader),
            3 => fixture.simulation.resume_node(leader),
            _ => {}
        }
        fixture.start_order(&create_order(&format!("order-{index}"), MILLION / 100, Mode::Proven));
        fixture.run_for(100);
    }
    (0..ORDER_COUNT).for_each(|index| _ = fixture.wait_for_settlement(&format!("order-{index}"), DEALERS[1]));

    let envelopes = fixture.simulation.take_recorded_messages(Channel::ToVenue);
    let recipients = envelopes.iter().filter_map(|envelope| match envelope.decode() {
        Ok(ToVenue::Orders { orders, .. }) if !orders.is_empty() => Some(envelope.peer),
        Ok(ToVenue::Poll { overdue_orders, .. }) if !overdue_orders.is_empty() => Some(envelope.peer),
        _ => None,
    });
    BTreeSet::from_iter(recipients).len()
}

#[test]
fn keep_a_starved_leader_only_if_the_gateway_is_saturated_too() {
    assert!(count_coordinators(CpuPressure::NONE) > 1);
    assert_eq!(count_coordinators(CpuPressure::MAX), 1);
}
