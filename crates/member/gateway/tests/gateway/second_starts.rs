//! The best dealer's gateway restarts twice, the second time on an intact disk and directly before a short-lived order.

use vireo_gateway::api::{Call, EventPoll, NewOrder};
use vireo_protocol::Mode;

use crate::fixture::*;

fn check_best_quote_after_second_start(is_first_disk_lost: bool) {
    let (mut fixture, gateway) = (Fixture::new_funded(1), get_gateway(DEALERS[1]));
    fixture.run_for(3_000);
    if is_first_disk_lost {
        fixture.simulation.wipe_node(gateway);
    }
    fixture.simulation.restart_node(gateway);
    fixture.run_for(3_500);
    fixture.simulation.restart_node(gateway);
    fixture.run_for(150);
    let poll = EventPoll { cursor: None, with_receipts: true, cached_heights: Vec::new() };
    fixture.start_call(DEALERS[1], Call::PollEvents(poll));
    fixture.run_for(150);

    fixture
        .submit_order(&NewOrder { lifetime_ms: Some(3_000), ..create_order("a", MILLION, Mode::Proven) })
        .unwrap();

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn keep_the_best_quote_for_a_short_lived_order_after_two_restarts() {
    check_best_quote_after_second_start(false);
}

#[test]
fn keep_the_best_quote_for_a_short_lived_order_after_a_disk_loss_and_a_restart() {
    check_best_quote_after_second_start(true);
}
