//! What a gateway's empty or older disk must not undo.

use vireo_gateway::api::*;
use vireo_protocol::{Mode, wire::Channel};
use vireo_runtime::{RegisterRequest, simulation::DiskCopy};

use crate::{deadlines::create_long_order, faults::write_checkpoint, fixture::*};

fn set_controls(fixture: &mut Fixture, is_strict: bool) -> Reply {
    let limits = DealerLimits { is_restricted_to_instruments: is_strict, ..Default::default() };
    fixture.send_call(CLIENT, Call::SetDealerLimits { member: parse_member(CLIENT), limits }).unwrap();
    set_kill_switch(fixture, is_strict)
}

fn set_kill_switch(fixture: &mut Fixture, is_on: bool) -> Reply {
    fixture.send_call(CLIENT, Call::SetKillSwitch { member: parse_member(CLIENT), is_on }).unwrap()
}

fn read_controls_after_restart(fixture: &mut Fixture) -> Reply {
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.send_call(CLIENT, Call::GetControls { member: parse_member(CLIENT) }).unwrap()
}

fn set_disconnected(fixture: &mut Fixture, is_disconnected: bool) {
    fixture.simulation.set_message_filter(move |sender, envelope| {
        !is_disconnected || *sender != get_gateway(CLIENT) || envelope.channel == Channel::GatewayResponse
    });
}

#[test]
fn restore_the_latest_controls_on_an_empty_or_older_disk() {
    let (mut fixture, gateway) = (Fixture::new_funded(1), get_gateway(CLIENT));
    for is_strict in [true, false] {
        let old_disk = fixture.simulation.copy_disk(gateway);
        let expected = set_controls(&mut fixture, is_strict);
        fixture.simulation.restore_disk(gateway, old_disk);
        // A simulated settlement node loses its registers in a restart.
        fixture.network.configuration.settlement_nodes[..5]
            .iter()
            .for_each(|node| fixture.simulation.restart_node(*node));

        assert_eq!(read_controls_after_restart(&mut fixture), expected);
        fixture.simulation.wipe_node(gateway);
        assert_eq!(read_controls_after_restart(&mut fixture), expected);
    }
}

#[test]
fn keep_controls_that_were_set_during_a_disconnection_across_a_checkpoint() {
    let mut fixture = Fixture::new_funded(2);
    set_controls(&mut fixture, false);
    write_checkpoint(&mut fixture);
    set_controls(&mut fixture, true);

    set_disconnected(&mut fixture, true);
    let expected = set_controls(&mut fixture, false);
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.run_for(100);
    set_disconnected(&mut fixture, false);

    assert_eq!(read_controls_after_restart(&mut fixture), expected);
}

#[test]
fn combine_a_kill_switch_from_a_disconnected_empty_disk_with_the_replicated_limits() {
    let mut fixture = Fixture::new_funded(3);
    let expected = set_controls(&mut fixture, true);
    set_kill_switch(&mut fixture, false);

    set_disconnected(&mut fixture, true);
    fixture.simulation.wipe_node(get_gateway(CLIENT));
    fixture.simulation.restart_node(get_gateway(CLIENT));
    set_kill_switch(&mut fixture, true);
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.run_for(100);
    set_disconnected(&mut fixture, false);

    assert_eq!(read_controls_after_restart(&mut fixture), expected);
}

#[test]
#[should_panic(expected = "the kill switch was on one disk only")]
fn keep_a_kill_switch_whose_disk_is_lost_during_a_disconnection() {
    let mut fixture = Fixture::new_funded(4);
    set_disconnected(&mut fixture, true);
    let expected = set_kill_switch(&mut fixture, true);

    fixture.simulation.wipe_node(get_gateway(CLIENT));
    fixture.run_for(100);
    set_disconnected(&mut fixture, false);

    assert_eq!(read_controls_after_restart(&mut fixture), expected, "the kill switch was on one disk only");
}

/// Returns the final states of an order before and after its gateway's disk is wiped or rolled back.
fn repeat_failed_order(is_wiped: bool) -> [OrderState; 2] {
    let (mut fixture, gateway) = (Fixture::new_funded(5), get_gateway(CLIENT));
    let (order, prices) = (create_order("a", MILLION, Mode::Proven), std::mem::take(&mut fixture.prices));
    fixture.submit_order(&order).unwrap();
    let old_disk = fixture.simulation.copy_disk(gateway);
    let first_state = fixture.wait_for_state("a", OrderStatus::is_final);
    if is_wiped {
        fixture.simulation.wipe_node(gateway)
    } else {
        fixture.simulation.restore_disk(gateway, old_disk)
    }
    fixture.simulation.restart_node(gateway);
    (fixture.prices, fixture.events) = (prices, Vec::new());
    fixture.submit_order(&order).unwrap();
    fixture.run_for(30_000);
    [first_state, fixture.submit_order(&order).unwrap().status.state]
}

#[test]
fn trade_no_finally_failed_order_that_is_repeated_on_an_empty_disk() {
    let [first_state, second_state] = repeat_failed_order(true);
    assert_eq!(first_state, second_state, "the final failure has changed");
}

#[test]
fn keep_the_reason_of_a_final_failure_on_an_older_disk() {
    let [first_state, second_state] = repeat_failed_order(false);
    assert_eq!(first_state, second_state, "the final failure has changed");
}

#[test]
fn keep_a_failure_that_only_the_table_has() {
    let mut fixture = Fixture::new_funded(7);
    (fixture.simulation)
        .call_core(fixture.client_gateway, |core, _, _| core.get_core_mut().set_batch_row_count(1));
    fixture.prices.clear();
    let orders = ["old", "new"].map(|order_id| create_order(order_id, MILLION, Mode::Proven));
    let [expected, _] = orders.each_ref().map(|order| {
        fixture.submit_order(order).unwrap();
        fixture.wait_for_state(&order.order_id, OrderStatus::is_final)
    });

    assert_eq!(fixture.submit_order(&orders[0]).unwrap().status.state, expected);
    let other_order = create_order("old", 2 * MILLION, Mode::Proven);
    assert_eq!(fixture.submit_order(&other_order).unwrap_err().code, ErrorCode::Conflict);
}

pub fn list_failures(fixture: &mut Fixture) -> Vec<FailedOrder> {
    let mut orders = Vec::<FailedOrder>::new();
    loop {
        let after_tag = orders.last().map(|order| order.tag);
        match fixture.send_call(CLIENT, Call::ListFailures { member: parse_member(CLIENT), after_tag }) {
            Ok(Reply::Failures(page)) if page.is_empty() => return orders,
            Ok(Reply::Failures(page)) => orders.extend(page),
            reply => panic!("unexpected reply {reply:?}"),
        }
    }
}

/// Returns an order that expires when it is accepted.
pub fn create_old_order(order_id: &str) -> NewOrder {
    NewOrder { received_unix_ms: Some(0), ..create_order(order_id, MILLION, Mode::Proven) }
}

#[test]
fn restore_the_failures_of_pages_and_deltas_on_any_disk() {
    use rand::{RngExt, SeedableRng};

    let (mut fixture, gateway) = (Fixture::new(21), get_gateway(CLIENT));
    let (mut rng, mut order_count) = (rand::rngs::ChaCha12Rng::seed_from_u64(21), 0);
    let mut disks = vec![fixture.simulation.copy_disk(gateway)];
    for round in 0..12 {
        fixture.run_for(20_000);
        for _ in 0..rng.random_range(1..40) {
            for _ in 0..[0, 1, 2, 3, 1 + 30 * (round % 2)][rng.random_range(0..5)] {
                order_count += 1;
                fixture.submit_order(&create_old_order(&format!("order-{order_count}"))).unwrap();
            }
            fixture.run_for(1_000);
        }
        fixture.run_for(3_000);
        let expected = list_failures(&mut fixture);
        assert_eq!(expected.len(), order_count);
        disks.push(fixture.simulation.copy_disk(gateway));

        match round % 3 {
            0 => fixture.simulation.crash_node(gateway),
            1 => {
                fixture.simulation.restore_disk(gateway, disks.swap_remove(rng.random_range(0..disks.len())))
            }
            _ => fixture.simulation.wipe_node(gateway),
        }
        fixture.simulation.restart_node(gateway);

        assert_eq!(list_failures(&mut fixture), expected, "in round {round}");
    }
}

#[test]
fn finish_a_members_failure_during_the_backlog_of_another() {
    let (mut fixture, member) = (Fixture::new(22), parse_member(NEW_CLIENT));
    crate::hosted_members::admit_member(&mut fixture, NEW_CLIENT, CLIENT);
    fixture.run_for(20_000);
    fixture.simulation.conditions.message_delay_ms = 50..=50;
    for batch in 0..20 {
        for index in 0..250 {
            fixture.start_order(&create_old_order(&format!("{:0>MAX_ID_BYTES$}", batch * 250 + index)));
        }
        fixture.run_for(50);
    }
    fixture.run_for(1_000);

    fixture.send_call(NEW_CLIENT, Call::SubmitOrder { member, order: create_old_order("a") }).unwrap();
    fixture.run_for(2_000);

    assert!(fixture.list_order_statuses("a").into_iter().any(OrderStatus::is_final));
}

/// The first nodes lose their registers `delay_ms` after the gateway's restart.
fn check_copying_of_pages(delay_ms: u64) {
    const ORDER_COUNT: usize = 500;
    let (mut fixture, gateway) = (Fixture::new(8), get_gateway(CLIENT));
    for index in 0..ORDER_COUNT {
        fixture.submit_order(&create_order(&format!("{index:0>60}"), MILLION, Mode::Proven)).unwrap();
    }
    fixture.run_for(30_000);
    let expected = list_failures(&mut fixture);
    assert_eq!(expected.len(), ORDER_COUNT);

    // The restarted gateway holds only the latest page, so it copies the others from node to node.
    fixture.simulation.restart_node(gateway);
    fixture.run_for(delay_ms);
    for nodes in
        fixture.network.configuration.settlement_nodes.chunks(4).map(<[_]>::to_vec).collect::<Vec<_>>()
    {
        nodes.into_iter().for_each(|node| fixture.simulation.restart_node(node));
        fixture.run_for(2_000);
    }
    fixture.simulation.wipe_node(gateway);
    fixture.simulation.restart_node(gateway);

    assert_eq!(list_failures(&mut fixture), expected);
}

#[test]
fn restore_many_pages_of_failures_after_every_settlement_node_has_lost_them_in_turn() {
    check_copying_of_pages(0);
}

#[test]
fn copy_old_pages_at_once_to_a_node_that_loses_them_after_the_gateway_has_started() {
    check_copying_of_pages(2_000);
}

#[test]
fn report_no_failure_as_final_before_a_quorum_has_stored_it() {
    let mut fixture = Fixture::new(9);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    let nodes = fixture.network.configuration.settlement_nodes;
    fixture.simulation.set_message_filter(move |_, envelope| {
        envelope.channel != Channel::Register || !nodes[..6].contains(&envelope.peer)
    });

    fixture.run_for(40_000);

    assert!(!fixture.list_order_statuses("a").into_iter().any(OrderStatus::is_final));
    fixture.simulation.set_message_filter(|_, _| true);
    assert_eq!(fixture.wait_for_failure("a"), Failure::Unfunded);
}

#[test]
fn keep_a_failure_although_five_unreachable_nodes_have_the_first_write_of_an_earlier_process() {
    let (mut fixture, gateway) = (Fixture::new(5), get_gateway(CLIENT));
    let nodes = fixture.network.configuration.settlement_nodes;
    fixture.run_for(20_000);
    fixture.committee.set_halted(true);
    // Each of these processes reads the previous one's write, and takes a higher epoch.
    fixture.simulation.set_message_filter(move |_, envelope| {
        !nodes[5..].contains(&envelope.peer) || !matches!(envelope.decode(), Ok(RegisterRequest::Put(_)))
    });
    for _ in 0..4 {
        fixture.simulation.restart_node(gateway);
        fixture.run_for(1_000);
    }
    fixture.simulation.set_message_filter(move |_, envelope| {
        envelope.channel != Channel::Register || !nodes[..5].contains(&envelope.peer)
    });
    fixture.simulation.restart_node(gateway);
    fixture.run_for(1_000);
    fixture.committee.set_halted(false);
    fixture.submit_order(&create_old_order("a")).unwrap();
    fixture.wait_for_failure("a");

    fixture.simulation.wipe_node(gateway);
    fixture.simulation.set_message_filter(move |_, envelope| {
        envelope.channel != Channel::Register || !nodes[11..].contains(&envelope.peer)
    });
    fixture.simulation.restart_node(gateway);

    assert_eq!(list_failures(&mut fixture).len(), 1, "an earlier process's page has replaced the failure");
}

#[test]
#[should_panic(expected = "the open order has vanished")]
fn report_an_open_order_after_the_loss_of_its_disk() {
    let mut fixture = Fixture::new_funded(6);
    fixture.set_venues_paused(true);
    fixture.submit_order(&create_long_order("a")).unwrap();

    fixture.simulation.wipe_node(get_gateway(CLIENT));
    fixture.simulation.restart_node(get_gateway(CLIENT));

    let call = Call::GetOrder { member: parse_member(CLIENT), order_id: "a".to_owned() };
    fixture.send_call(CLIENT, call).expect("the open order has vanished");
}

#[test]
fn check_an_order_against_its_trade_on_an_empty_disk() {
    let mut fixture = Fixture::new_funded(10);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("a", DEALERS[1]);
    fixture.simulation.wipe_node(get_gateway(CLIENT));
    fixture.simulation.restart_node(get_gateway(CLIENT));

    let results = [2 * MILLION, MILLION].map(|quantity| {
        let order = create_order("a", quantity, Mode::Proven);
        fixture
            .send_call(CLIENT, Call::CheckOrder { member: parse_member(CLIENT), order })
            .map_err(|error| error.code)
    });

    assert_eq!(results, [Err(ErrorCode::Conflict), Ok(Reply::OrderChecked { is_new: false })]);
}

#[test]
fn keep_a_standbys_controls_on_a_disk_with_a_change_that_no_node_has_stored() {
    let (mut fixture, gateway) = (Fixture::new_funded(11), get_gateway(CLIENT));
    fixture.committee.set_halted(true);
    fixture.run_for(3_000);
    set_disconnected(&mut fixture, true);
    set_kill_switch(&mut fixture, false);
    let first_disk = fixture.simulation.copy_disk(gateway);
    fixture.simulation.wipe_node(gateway);
    fixture.run_for(100);
    set_disconnected(&mut fixture, false);
    fixture.simulation.restart_node(gateway);
    let expected = set_controls(&mut fixture, true);
    fixture.committee.set_halted(false);

    fixture.simulation.restore_disk(gateway, first_disk);

    assert_eq!(read_controls_after_restart(&mut fixture), expected);
}

#[test]
fn keep_a_standbys_controls_if_a_process_with_an_earlier_change_returns() {
    let (mut fixture, gateway) = (Fixture::new_funded(16), get_gateway(CLIENT));
    set_disconnected(&mut fixture, true);
    fixture.simulation.restart_node(gateway);
    set_controls(&mut fixture, false);
    let primary = fixture.simulation.detach_process(gateway);
    set_disconnected(&mut fixture, false);
    fixture.simulation.restart_node(gateway);
    let expected = set_controls(&mut fixture, true);

    fixture.simulation.attach_process(gateway, primary);

    assert_eq!(fixture.send_call(CLIENT, Call::GetControls { member: parse_member(CLIENT) }), Ok(expected));
}

#[test]
fn keep_a_standbys_controls_from_a_halt_although_five_nodes_clocks_are_ahead() {
    let (mut fixture, gateway) = (Fixture::new_funded(16), get_gateway(CLIENT));
    fixture.committee.set_halted(true);
    set_disconnected(&mut fixture, true);
    fixture.simulation.restart_node(gateway);
    set_controls(&mut fixture, false);
    let primary = fixture.simulation.detach_process(gateway);
    set_disconnected(&mut fixture, false);
    // The standby's host clock is behind.
    fixture.simulation.restart_node(gateway);
    let expected = set_controls(&mut fixture, true);
    let lying_nodes = fixture.network.configuration.settlement_nodes[..5].to_vec();
    fixture.simulation.set_message_filter(move |sender, envelope| {
        if let Ok(vireo_runtime::RegisterResponse::Time { probe, .. }) = envelope.decode()
            && lying_nodes.contains(sender)
        {
            let response = vireo_runtime::RegisterResponse::Time { probe, unix_time_ms: u64::MAX };
            *envelope = vireo_protocol::wire::Envelope::new(envelope.peer, &response);
        }
        true
    });

    fixture.simulation.attach_process(gateway, primary);

    assert_eq!(fixture.send_call(CLIENT, Call::GetControls { member: parse_member(CLIENT) }), Ok(expected));
}

/// A standby reports an order as finally cancelled, and stops. Returns the order's failure at the replaced process.
fn return_replaced_process(lost_disk_count: usize, delayed_channel: Channel, delay_ms: u64) -> Failure {
    let (mut fixture, gateway) = (Fixture::new_funded(19), get_gateway(CLIENT));
    fixture.set_venues_paused(true);
    fixture.submit_order(&create_long_order("a")).unwrap();
    fixture.run_for(100);
    let disk = fixture.simulation.copy_disk(gateway);
    let primary = fixture.simulation.detach_process(gateway);
    fixture.simulation.restore_disk(gateway, disk);
    fixture.simulation.restart_node(gateway);
    fixture.cancel_order("a").unwrap();
    assert_eq!(fixture.wait_for_failure("a"), Failure::Cancelled);
    fixture.simulation.crash_node(gateway);
    let nodes = fixture.network.configuration.settlement_nodes;
    nodes[..lost_disk_count].iter().for_each(|node| fixture.simulation.restart_node(*node));
    fixture.set_venues_paused(false);
    fixture.run_for(100);
    fixture.events.clear();

    fixture.simulation.set_message_filter(move |_, envelope| envelope.channel != delayed_channel);
    fixture.simulation.attach_process(gateway, primary);
    fixture.run_for(delay_ms);
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.run_for(30_000);

    assert_eq!(fixture.count_trades(), 0, "the finally cancelled order has traded");
    fixture.wait_for_failure("a")
}

#[test]
fn trade_no_finally_cancelled_order_in_a_replaced_process_that_has_not_read_its_copies() {
    assert_eq!(return_replaced_process(5, Channel::Register, 10_000), Failure::Cancelled);
}

#[test]
fn trade_no_finally_cancelled_order_in_a_replaced_process_after_every_node_has_lost_its_disk() {
    assert_eq!(return_replaced_process(16, Channel::Register, 0), Failure::Expired);
}

#[test]
fn trade_no_finally_cancelled_order_in_a_replaced_process_whose_header_precedes_the_lost_copies() {
    assert_eq!(return_replaced_process(16, Channel::LedgerResponse, 10_000), Failure::Expired);
}

#[test]
fn continue_the_orders_of_a_long_halt_in_which_ten_nodes_have_lost_their_disks() {
    check_orders_across_recovery(60_000);
}

#[test]
fn continue_the_orders_with_a_lifetime_of_an_hour_after_a_recovery_of_ten_minutes() {
    assert_eq!(create_long_order("a").lifetime_ms, Some(3_600_000));
    check_orders_across_recovery(600_000);
}

fn check_orders_across_recovery(halt_ms: u64) {
    let mut fixture = Fixture::new_funded(24);
    fixture.set_venues_paused(true);
    fixture.submit_order(&create_long_order("before")).unwrap();
    fixture.run_for(3_000);
    fixture.committee.set_halted(true);
    fixture.simulation.set_message_filter(|_, envelope| envelope.channel != Channel::Register);
    let nodes = fixture.network.configuration.settlement_nodes;
    nodes[..10].iter().for_each(|node| fixture.simulation.restart_node(*node));
    fixture.run_for(halt_ms / 2);
    fixture.submit_order(&create_long_order("during")).unwrap();
    fixture.run_for(halt_ms / 2);

    // The gateway reaches the new nodes later than the ledger resumes.
    fixture.committee.set_halted(false);
    fixture.run_for(5_000);
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.set_venues_paused(false);

    for order_id in ["before", "during"] {
        fixture.wait_for_settlement(order_id, DEALERS[1]);
    }
}

#[test]
fn quote_nothing_in_a_replaced_process_before_it_has_read_its_replacements_kill_switch() {
    use vireo_runtime::Core;

    let (mut fixture, dealer) = (Fixture::new_funded(23), DEALERS[1]);
    let (gateway, handle) = (get_gateway(dealer), fixture.best_dealer_gateway);
    fixture.simulation.call_core(handle, |core, _, _| core.set_fenced(true));
    let primary = fixture.simulation.detach_process(gateway);
    fixture.simulation.restart_node(gateway);
    fixture.run_for(10_000);
    fixture.send_call(dealer, Call::SetKillSwitch { member: parse_member(dealer), is_on: true }).unwrap();
    fixture.simulation.set_message_filter(move |sender, envelope| {
        *sender != gateway || envelope.channel != Channel::Register
    });
    fixture.simulation.attach_process(gateway, primary);
    fixture.simulation.call_core(handle, |core, _, _| core.set_fenced(false));
    fixture.run_for(3_000);

    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(500);
    fixture.simulation.set_message_filter(|_, _| true);

    fixture.wait_for_settlement("a", DEALERS[0]);
}

#[test]
fn continue_an_order_after_a_long_disconnection_in_which_five_nodes_have_lost_their_disks() {
    let mut fixture = Fixture::new_funded(20);
    set_disconnected(&mut fixture, true);
    fixture.submit_order(&create_long_order("a")).unwrap();
    let nodes = fixture.network.configuration.settlement_nodes;
    nodes[..5].iter().for_each(|node| fixture.simulation.restart_node(*node));
    fixture.run_for(30_000);

    set_disconnected(&mut fixture, false);

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn keep_the_controls_of_a_disconnected_empty_disk_that_are_later_than_their_copy() {
    let mut fixture = Fixture::new_funded(17);
    set_controls(&mut fixture, true);
    fixture.run_for(2_000);
    set_disconnected(&mut fixture, true);
    fixture.simulation.wipe_node(get_gateway(CLIENT));
    fixture.simulation.restart_node(get_gateway(CLIENT));
    let expected = set_controls(&mut fixture, false);

    set_disconnected(&mut fixture, false);

    assert_eq!(fixture.send_call(CLIENT, Call::GetControls { member: parse_member(CLIENT) }), Ok(expected));
}

#[test]
fn show_no_controls_before_their_copies_have_been_read() {
    let mut fixture = Fixture::new_funded(12);
    let expected = set_controls(&mut fixture, true);
    set_disconnected(&mut fixture, true);
    fixture.simulation.wipe_node(get_gateway(CLIENT));
    fixture.simulation.restart_node(get_gateway(CLIENT));

    let call_id = fixture.start_call(CLIENT, Call::GetControls { member: parse_member(CLIENT) });
    fixture.run_for(5_000);
    set_disconnected(&mut fixture, false);

    assert_eq!(fixture.wait_for_reply(call_id), Ok(expected));
}

#[test]
fn keep_a_known_failure_that_an_older_disk_has_failed_again() {
    let (mut fixture, gateway) = (Fixture::new_funded(13), get_gateway(CLIENT));
    let order = create_order("a", MILLION, Mode::Proven);
    fixture.prices.clear();
    fixture.submit_order(&order).unwrap();
    let old_disk = fixture.simulation.copy_disk(gateway);
    let expected = fixture.wait_for_state("a", OrderStatus::is_final);
    let latest_disk = fixture.simulation.copy_disk(gateway);
    fixture.simulation.restore_disk(gateway, old_disk);
    // No node gives out a copy of the failure, as if an earlier release had reported it.
    let [first_node, other_nodes @ ..] = fixture.network.configuration.settlement_nodes;
    other_nodes.into_iter().for_each(|node| fixture.simulation.restart_node(node));
    fixture.simulation.set_message_filter(move |sender, envelope| {
        *sender != first_node || envelope.channel != Channel::Register
    });
    fixture.simulation.restart_node(gateway);
    fixture.events.clear();
    assert_ne!(fixture.wait_for_state("a", OrderStatus::is_final), expected);

    fixture.simulation.restore_disk(gateway, latest_disk);
    fixture.simulation.restart_node(gateway);

    assert_eq!(fixture.submit_order(&order).unwrap().status.state, expected);
}

/// A failure from before the upgrade has no copy either.
#[test]
fn keep_a_failure_without_a_copy_after_the_loss_of_its_disk() {
    let (mut fixture, gateway) = (Fixture::new_funded(14), get_gateway(CLIENT));
    let (order, prices) = (create_order("a", MILLION, Mode::Proven), std::mem::take(&mut fixture.prices));
    fixture.submit_order(&order).unwrap();
    let expected = fixture.wait_for_state("a", OrderStatus::is_final);
    fixture.simulation.crash_node(gateway);
    let [first_node, other_nodes @ ..] = fixture.network.configuration.settlement_nodes;
    other_nodes.into_iter().for_each(|node| fixture.simulation.restart_node(node));
    fixture.simulation.set_message_filter(move |sender, envelope| {
        *sender != first_node || envelope.channel != Channel::Register
    });
    fixture.simulation.restart_node(gateway);
    fixture.run_for(5_000);

    fixture.simulation.wipe_node(gateway);
    fixture.simulation.restart_node(gateway);
    fixture.prices = prices;

    assert_eq!(fixture.submit_order(&order).unwrap().status.state, expected, "the final failure has changed");
}

fn create_padded_order(index: usize) -> NewOrder {
    create_old_order(&format!("{index:0>MAX_ID_BYTES$}"))
}

fn overwrite_first_pages(fixture: &mut Fixture) {
    const BATCH_LENGTH: usize = 250;
    // A page holds 76 failures with ids of this length.
    for first_index in (0..80 * usize::from(vireo_runtime::REGISTER_COUNT)).step_by(BATCH_LENGTH) {
        for index in first_index..first_index + BATCH_LENGTH {
            fixture.start_order(&create_padded_order(index));
        }
        fixture.run_for(50);
    }
    fixture.run_for(15_000);
}

#[test]
fn trade_no_failed_order_that_is_older_than_the_ring_of_pages_on_any_disk() {
    let (mut fixture, gateway) = (Fixture::new_funded(15), get_gateway(CLIENT));
    let old_disk = fixture.simulation.copy_disk(gateway);
    let (order, prices) = (create_order("a", MILLION, Mode::Proven), std::mem::take(&mut fixture.prices));
    fixture.submit_order(&order).unwrap();
    fixture.wait_for_state("a", OrderStatus::is_final);
    fixture.prices = prices;
    // The next process has the failure only from its log.
    fixture.run_for(3_000);
    fixture.simulation.restart_node(gateway);
    fixture.run_for(20_000);
    overwrite_first_pages(&mut fixture);

    for disk in [old_disk, DiskCopy::from_entries([])] {
        fixture.simulation.restore_disk(gateway, disk);
        // The second start has a log that reflects the latest page.
        for _ in 0..2 {
            fixture.simulation.restart_node(gateway);

            assert_eq!(fixture.submit_order(&order).err().map(|error| error.code), Some(ErrorCode::Refused));
            for order in (0..10_000).step_by(97).map(create_padded_order) {
                let reply =
                    fixture.send_call(CLIENT, Call::CheckOrder { member: parse_member(CLIENT), order });
                assert_ne!(reply, Ok(Reply::OrderChecked { is_new: true }));
            }
            fixture.run_for(3_000);
        }
    }
    fixture.submit_order(&create_order("b", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("b", DEALERS[1]);
    assert_eq!(fixture.count_trades(), 1);
}

#[test]
#[should_panic(expected = "the ring has overwritten the failure")]
fn keep_a_failure_that_is_older_than_the_ring_of_pages_after_the_loss_of_its_disk() {
    let (mut fixture, gateway) = (Fixture::new(15), get_gateway(CLIENT));
    fixture.run_for(20_000);
    fixture.submit_order(&create_old_order("a")).unwrap();
    fixture.wait_for_failure("a");
    overwrite_first_pages(&mut fixture);

    fixture.simulation.wipe_node(gateway);
    fixture.simulation.restart_node(gateway);

    let call = Call::GetOrder { member: parse_member(CLIENT), order_id: "a".to_owned() };
    fixture.send_call(CLIENT, call).expect("the ring has overwritten the failure");
}

fn check_idle_uplink(failure_count: usize) {
    let mut fixture = Fixture::new(18);
    for index in 0..failure_count {
        fixture.submit_order(&create_order(&index.to_string(), MILLION, Mode::Proven)).unwrap();
    }
    fixture.run_for(25_000);
    let (sender, byte_counts) = std::sync::mpsc::channel();
    fixture.simulation.set_message_filter(move |key, envelope| {
        if *key == get_gateway(CLIENT) {
            _ = sender.send(envelope.payload.len());
        }
        true
    });

    fixture.run_for(8_000);

    let kilobits_per_second = byte_counts.try_iter().sum::<usize>() / 1_000;
    assert!(kilobits_per_second < 256, "an idle gateway sends {kilobits_per_second} kbit/s");
}

#[test]
fn send_little_from_an_idle_gateway_without_failures() {
    check_idle_uplink(0);
}

#[test]
fn send_little_from_an_idle_gateway_with_twenty_failures() {
    check_idle_uplink(20);
}

#[test]
fn overwrite_no_copy_from_a_deposed_replica() {
    let (mut fixture, gateway) = (Fixture::new_funded(11), get_gateway(CLIENT));
    let disk = fixture.simulation.copy_disk(gateway);
    let deposed = fixture.simulation.detach_process(gateway);
    fixture.simulation.restore_disk(gateway, disk);
    fixture.simulation.restart_node(gateway);
    let expected = set_kill_switch(&mut fixture, true);
    let list_written_versions = |fixture: &mut Fixture| {
        let messages = fixture.simulation.take_recorded_messages(Channel::Register).into_iter();
        Vec::from_iter(messages.filter_map(|envelope| match envelope.decode() {
            Ok(RegisterRequest::Put(value)) => Some(value.version),
            _ => None,
        }))
    };
    list_written_versions(&mut fixture);
    fixture.run_for(3_000);
    let successor_version = list_written_versions(&mut fixture).into_iter().max().unwrap();

    // A deposed replica shares the lease, and can do anything but commit.
    let sync_delay_ms = std::mem::replace(&mut fixture.simulation.conditions.sync_delay_ms, 60_000..=60_000);
    fixture.simulation.attach_process(gateway, deposed);
    let request =
        GatewayRequest(vec![(1 << 40, Call::SetKillSwitch { member: parse_member(CLIENT), is_on: false })]);
    fixture.simulation.send_message(
        vireo_prover::testing::derive_test_key("api"),
        vireo_protocol::wire::Envelope::new(gateway, &request),
    );
    fixture.run_for(15_000);

    assert!(list_written_versions(&mut fixture).iter().all(|version| *version <= successor_version));
    fixture.simulation.wipe_node(gateway);
    fixture.simulation.conditions.sync_delay_ms = sync_delay_ms;
    assert_eq!(read_controls_after_restart(&mut fixture), expected);
}
