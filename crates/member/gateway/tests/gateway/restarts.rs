//! A long order survives restarts of its gateway, and a renewed lease lets no disk trade a finally failed order.

use vireo_gateway::api::*;

use crate::{deadlines::create_long_order, fixture::*};

fn restart_gateway(fixture: &mut Fixture, downtime_ms: u64) {
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.run_for(downtime_ms);
    fixture.simulation.restart_node(get_gateway(CLIENT));
}

#[test]
fn continue_a_long_order_across_restarts_that_outlast_its_first_lease() {
    let mut fixture = Fixture::new_funded(1);
    fixture.set_venues_paused(true);
    fixture.submit_order(&create_long_order("a")).unwrap();

    for _ in 0..4 {
        restart_gateway(&mut fixture, 5_000);
        fixture.run_for(5_000);
    }
    fixture.set_venues_paused(false);

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn continue_orders_that_were_queued_for_longer_than_a_lease_before_a_restart() {
    const ORDER_COUNT: usize = 600;
    let mut fixture = Fixture::new_funded(2);
    let venues = fixture.network.configuration.venues.clone();
    venues.iter().flat_map(|venue| venue.decision_nodes).for_each(|node| fixture.simulation.crash_node(node));
    // Each order needs all of the client's cash, and `ORDER_COUNT` exceeds the admission window.
    for index in 0..ORDER_COUNT {
        let mut order = create_long_order(&format!("order-{index}"));
        order.lines[0].quantity = 10 * MILLION;
        fixture.start_order(&order);
    }
    fixture.run_for(20_000);

    restart_gateway(&mut fixture, 1_000);
    fixture.run_for(5_000);

    for index in 0..ORDER_COUNT {
        let call = Call::GetOrder { member: parse_member(CLIENT), order_id: format!("order-{index}") };
        let reply = fixture.send_call(CLIENT, call);
        assert!(
            matches!(&reply, Ok(Reply::Order(report)) if report.status.state == OrderState::Open),
            "{reply:?}"
        );
    }
}

#[test]
fn expire_a_long_order_whose_gateway_was_down_for_longer_than_its_lease() {
    let mut fixture = Fixture::new_funded(3);
    fixture.set_venues_paused(true);
    fixture.submit_order(&create_long_order("a")).unwrap();

    restart_gateway(&mut fixture, 16_000);
    fixture.set_venues_paused(false);

    assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (Failure::Expired, 0));
}

#[test]
fn trade_no_finally_failed_order_from_a_disk_that_renewed_its_lease_after_a_restart() {
    for is_failed_on_old_disk in [false, true] {
        let (mut fixture, gateway) = (Fixture::new_funded(4), get_gateway(CLIENT));
        fixture.set_venues_paused(true);
        fixture.submit_order(&create_long_order("a")).unwrap();
        let old_disk = fixture.simulation.copy_disk(gateway);
        restart_gateway(&mut fixture, 1_000);
        fixture.run_for(30_000);
        let renewed_disk = fixture.simulation.copy_disk(gateway);
        let expected = if is_failed_on_old_disk {
            fixture.simulation.restore_disk(gateway, old_disk);
            fixture.simulation.restart_node(gateway);
            Failure::Expired
        } else {
            fixture.cancel_order("a").unwrap();
            Failure::Cancelled
        };
        assert_eq!(fixture.wait_for_failure("a"), expected);

        fixture.simulation.restore_disk(gateway, renewed_disk);
        fixture.simulation.restart_node(gateway);
        fixture.set_venues_paused(false);
        fixture.events.clear();

        assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (Failure::Expired, 0));
    }
}
