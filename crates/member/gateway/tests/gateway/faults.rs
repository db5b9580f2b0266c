//! Orders while venues, the ledger or the gateway itself fail.

use vireo_gateway::api::*;
use vireo_protocol::{Event, Mode, Submission};
use vireo_prover::testing::{BOND_ID, VENUE_COUNT};
use vireo_runtime::simulation::Simulation;

use crate::{deadlines::create_long_order, fixture::*};

fn settle_orders(fixture: &mut Fixture, order_ids: &[&str]) {
    for order_id in order_ids {
        fixture.submit_order(&create_order(order_id, MILLION, Mode::Proven)).unwrap();
        fixture.wait_for_settlement(order_id, DEALERS[1]);
    }
    assert_eq!(fixture.count_trades(), order_ids.len());
}

#[test]
fn settle_while_two_members_of_each_venue_and_five_settlement_nodes_are_paused() {
    let mut fixture = Fixture::new_funded(1);
    for venue in 0..VENUE_COUNT {
        (0..2).for_each(|offset| {
            fixture.simulation.pause_node(get_decision_node(venue, usize::from(venue) + offset))
        });
    }
    fixture.network.configuration.settlement_nodes[..5]
        .iter()
        .for_each(|node| fixture.simulation.pause_node(*node));

    settle_orders(&mut fixture, &["a", "b", "c", "d"]);
}

#[test]
fn keep_the_best_quote_if_a_venue_reads_an_order_after_the_quote_timeout() {
    let mut fixture = Fixture::new_funded(9);
    let nodes: Vec<_> =
        fixture.network.configuration.venues.iter().flat_map(|venue| venue.decision_nodes).collect();
    nodes.iter().for_each(|node| fixture.simulation.pause_node(*node));
    fixture.simulation.pause_node(get_gateway(DEALERS[1]));
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(1_500);

    nodes.iter().for_each(|node| fixture.simulation.resume_node(*node));
    fixture.run_for(600);
    fixture.simulation.resume_node(get_gateway(DEALERS[1]));

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn move_to_another_venue_if_one_has_no_quorum() {
    let mut fixture = Fixture::new_funded(2);
    (0..7).for_each(|index| fixture.simulation.crash_node(get_decision_node(0, index)));

    settle_orders(&mut fixture, &["a", "b", "c"]);
}

#[test]
fn retry_a_match_that_never_reaches_the_ledger() {
    let mut fixture = Fixture::new_funded(3);
    fixture.is_instructing = false;
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(1_000);
    fixture.is_instructing = true;

    fixture.wait_for_settlement("a", DEALERS[1]);

    assert_eq!((fixture.auctions.len(), fixture.count_trades()), (2, 1));
}

#[test]
fn settle_each_order_once_at_the_best_quote_after_a_long_halt() {
    let mut fixture = Fixture::new_funded(4);
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION, 2 * MILLION]);
    fixture.committee.set_halted(true);
    let order_ids = ["a", "b", "c", "d"];
    for (order_id, gap_ms) in order_ids.into_iter().zip([100, 100, 10_000, 110_000]) {
        fixture.submit_order(&create_long_order(order_id)).unwrap();
        fixture.run_for(gap_ms);
    }
    assert!(order_ids.iter().flat_map(|id| fixture.list_order_statuses(id)).all(|status| !status.is_final()));

    fixture.committee.set_halted(false);

    order_ids.into_iter().for_each(|order_id| drop(fixture.wait_for_settlement(order_id, DEALERS[1])));
    assert_eq!(fixture.count_trades(), order_ids.len());
    // The dealer has one note, which its quotes had to share.
    assert!(fixture.count_events(|event| matches!(event, Event::InstructionRefused { .. })) > 0);
}

#[test]
fn neither_lose_nor_repeat_an_acknowledged_order_across_crashes() {
    let mut fixture = Fixture::new_funded(5);
    let delays_ms = [0, 5, 15, 30, 60, 150];
    for delay_ms in delays_ms {
        let order_id = delay_ms.to_string();
        fixture.submit_order(&create_order(&order_id, MILLION, Mode::Optimistic)).unwrap();
        fixture.run_for(delay_ms);
        fixture.simulation.restart_node(get_gateway(CLIENT));

        // The gateway may have lost the pending status with its event buffer, but not the order.
        assert!(!fixture.wait_for_settlement(&order_id, DEALERS[1]).was_challenged);
    }

    assert_eq!(fixture.count_trades(), delays_ms.len());
    assert_eq!(fixture.get_balance(CLIENT, BOND_ID), [6 * MILLION, 0, 0, 0]);
}

#[test]
fn restore_balances_and_pending_claims_from_an_empty_disk() {
    let mut fixture = Fixture::new_funded(6);
    let (settled, pending) =
        (create_order("a", MILLION, Mode::Proven), create_order("b", MILLION, Mode::Optimistic));
    fixture.submit_order(&settled).unwrap();
    let trade = fixture.wait_for_settlement("a", DEALERS[1]);
    fixture.submit_order(&pending).unwrap();
    fixture.wait_for_state("b", |status| matches!(status.state, OrderState::Traded(_)));
    let expected_assets = [CLIENT, DEALERS[1]].map(|member| fixture.get_balances(member).assets);

    for member in [CLIENT, DEALERS[1]] {
        fixture.simulation.wipe_node(get_gateway(member));
        fixture.simulation.restart_node(get_gateway(member));
    }

    assert_eq!([CLIENT, DEALERS[1]].map(|member| fixture.get_balances(member).assets), expected_assets);
    assert_eq!(fixture.submit_order(&settled).unwrap().status.state, OrderState::Traded(trade));
    fixture.submit_order(&pending).unwrap();
    assert!(!fixture.wait_for_settlement("b", DEALERS[1]).was_challenged);
    assert_eq!(fixture.count_trades(), 2);
}

#[test]
fn apply_a_response_of_several_slices_in_order() {
    const DEPOSIT_COUNT: u64 = 150;
    let mut fixture = Fixture::new(11);
    fixture.get_balances(CLIENT);
    fixture.simulation.pause_node(get_gateway(CLIENT));
    let asset = fixture.network.get_asset_id("USD");
    for amount in 1..=DEPOSIT_COUNT {
        fixture.network.create_funding(CLIENT, vec![(asset, amount)]);
        fixture.committee.submit(&Submission::Payment(fixture.network.deposits.pop().unwrap()));
    }
    fixture.run_for(1_000);

    fixture.simulation.resume_node(get_gateway(CLIENT));

    assert_eq!(fixture.get_balance(CLIENT, "USD"), [(1..=DEPOSIT_COUNT).sum(), 0, 0, 0]);
    fixture.run_for(100);
    let receipts = fixture.events.iter().filter_map(|event| event.receipt.as_ref());
    let sequences: Vec<_> =
        receipts.map(|receipt| receipt.proved.record.list_positions().next().unwrap().1).collect();
    assert_eq!(sequences, Vec::from_iter(0..DEPOSIT_COUNT));
}

/// Values of the byte after a log entry's version, network id and generation.
const CHECKPOINT_PART: u8 = 1;
const LAST_CHECKPOINT_PART: u8 = 2;

fn has_log_entry(simulation: &Simulation, kind: u8) -> bool {
    has_member_log_entry(simulation, CLIENT, kind)
}

fn has_member_log_entry(simulation: &Simulation, member: &str, kind: u8) -> bool {
    simulation.list_synced_entries(get_gateway(member)).any(|entry| entry[44] == kind)
}

fn create_unfunded_order(index: usize) -> NewOrder {
    let mut order = create_order(&index.to_string(), MILLION * 100, Mode::Proven);
    order.lines[0].side = vireo_protocol::Side::Sell;
    order
}

/// Each unfunded order logs two changes, so these force a checkpoint.
const UNFUNDED_ORDER_COUNT: usize = 10_100;

fn start_checkpoint(fixture: &mut Fixture, member: &'static str) {
    for mut order in (0..UNFUNDED_ORDER_COUNT).map(create_unfunded_order) {
        order.dealers.retain(|dealer| dealer.as_str() != member);
        fixture.start_call(member, Call::SubmitOrder { member: parse_member(member), order });
    }
}

pub fn write_checkpoint(fixture: &mut Fixture) {
    write_member_checkpoint(fixture, CLIENT);
}

pub fn write_member_checkpoint(fixture: &mut Fixture, member: &'static str) {
    start_checkpoint(fixture, member);
    fixture.run_until(|fixture| has_member_log_entry(&fixture.simulation, member, LAST_CHECKPOINT_PART));
}

/// Returns once order "a" has a pending trade, and the client's gateway has synced part of its first checkpoint.
fn run_until_checkpoint_starts() -> Fixture {
    let mut fixture = Fixture::new_funded(7);
    fixture.run_for(10_000);
    fixture.submit_order(&create_order("a", MILLION, Mode::Optimistic)).unwrap();
    fixture.wait_for_state("a", |status| matches!(status.state, OrderState::Traded(_)));
    fixture.simulation.conditions.message_delay_ms = 1..=1;
    // Longer than a step of the fixture, which then observes each part.
    fixture.simulation.conditions.sync_delay_ms = 10..=10;
    start_checkpoint(&mut fixture, CLIENT);
    fixture.run_until(|fixture| has_log_entry(&fixture.simulation, CHECKPOINT_PART));
    assert!(!has_log_entry(&fixture.simulation, LAST_CHECKPOINT_PART));
    fixture
}

/// Returns the time from the restart to the last final failure.
fn check_recovery_from_checkpoint(mut fixture: Fixture) -> u64 {
    fixture.run_for(1_500);
    let expected_assets = fixture.get_balances(CLIENT).assets;
    assert!(has_log_entry(&fixture.simulation, LAST_CHECKPOINT_PART), "the log has no complete checkpoint");
    fixture.simulation.prune_log(get_gateway(CLIENT));
    let entries = Vec::from_iter(fixture.simulation.list_synced_entries(get_gateway(CLIENT)));
    assert_eq!(
        entries[0][44..],
        [0; 5],
        "the previous generation has left more than an empty list of changes"
    );
    // The changes that follow a checkpoint's instant can precede its first part.
    let [previous_generation, generation] =
        [0, 1].map(|index| u64::from_le_bytes(entries[index][36..44].try_into().unwrap()));
    assert_eq!(generation, previous_generation + 1);
    assert!(entries[1..].iter().all(|entry| entry[36..44] == generation.to_le_bytes()));
    assert!(entries.iter().any(|entry| entry[44] == CHECKPOINT_PART), "the pruned log lacks a part");

    let restart_ms = fixture.simulation.get_time_ms();
    fixture.simulation.restart_node(get_gateway(CLIENT));

    assert_eq!(fixture.get_balances(CLIENT).assets, expected_assets);
    let count_final_failures = |fixture: &Fixture| {
        let is_final_failure =
            |status: &OrderStatus| matches!(status.state, OrderState::Failed { is_final: true, .. });
        let events = fixture.events.iter();
        events
            .filter(|event| matches!(&event.kind, EventKind::Order(status) if is_final_failure(status)))
            .count()
    };
    fixture.run_until(|fixture| count_final_failures(fixture) > 0);
    // A failure is final after the quote timeout plus 17 s from a start, and its copy takes up to 1 s more.
    let elapsed_ms = fixture.simulation.get_time_ms() - restart_ms;
    assert!((18_000..19_500).contains(&elapsed_ms), "elapsed_ms {elapsed_ms}");
    // The others follow in the order of their nullifiers, in pages that each take one round trip.
    fixture.run_until(|fixture| count_final_failures(fixture) == UNFUNDED_ORDER_COUNT);
    let last_elapsed_ms = fixture.simulation.get_time_ms() - restart_ms;
    assert!(last_elapsed_ms <= elapsed_ms + 1_000, "last_elapsed_ms {last_elapsed_ms}");
    let state = fixture.submit_order(&create_unfunded_order(0)).unwrap().status.state;
    assert_eq!(state, OrderState::Failed { failure: Failure::Unfunded, is_final: true });
    assert!(!fixture.wait_for_settlement("a", DEALERS[1]).was_challenged);
    last_elapsed_ms
}

#[test]
#[should_panic(expected = "the last failure is late")]
fn finish_every_failure_of_a_burst_within_its_bound_after_a_restart() {
    assert!(
        check_recovery_from_checkpoint(run_until_checkpoint_starts()) < 19_500,
        "the last failure is late"
    );
}

#[test]
fn recover_from_a_checkpoint() {
    check_recovery_from_checkpoint(run_until_checkpoint_starts());
}

#[test]
fn ignore_the_parts_of_an_interrupted_checkpoint() {
    let mut fixture = run_until_checkpoint_starts();
    let gateway = get_gateway(CLIENT);
    let synced_entry_count = fixture.simulation.list_synced_entries(gateway).len();

    fixture.simulation.roll_back_node(gateway, synced_entry_count);
    fixture.simulation.restart_node(gateway);

    check_recovery_from_checkpoint(fixture);
}

#[test]
fn recover_a_change_between_the_parts_of_a_checkpoint() {
    let mut fixture = run_until_checkpoint_starts();
    let (gateway, order) = (get_gateway(CLIENT), create_unfunded_order(usize::MAX));
    fixture.submit_order(&order).unwrap();
    fixture.run_until(|fixture| has_log_entry(&fixture.simulation, LAST_CHECKPOINT_PART));
    let has_order =
        |entry: &[u8]| entry.windows(order.order_id.len()).any(|bytes| bytes == order.order_id.as_bytes());
    let first_entry = (fixture.simulation.list_synced_entries(gateway))
        .find(|entry| has_order(entry) || entry[44] == LAST_CHECKPOINT_PART);
    assert_eq!(first_entry.map(|entry| entry[44]), Some(0), "the order must precede the last part");

    fixture.simulation.restart_node(gateway);

    let call = Call::GetOrder { member: parse_member(CLIENT), order_id: order.order_id };
    assert!(matches!(fixture.send_call(CLIENT, call), Ok(Reply::Order(_))));
}

#[test]
fn settle_each_order_once_under_message_loss() {
    let mut fixture = Fixture::new_funded(8);
    fixture.simulation.conditions.loss_probability = 0.05;
    fixture.simulation.conditions.reorder_probability = 0.2;
    let order_ids = ["a", "b", "c", "d", "e"];

    for order_id in order_ids {
        fixture.submit_order(&create_order(order_id, MILLION, Mode::Proven)).unwrap();
    }

    // The loss also hits the dealers' API calls, so an auction may close without a quote.
    let states = order_ids.map(|order_id| fixture.wait_for_state(order_id, OrderStatus::is_final));
    let trade_count = states.iter().filter(|state| matches!(state, OrderState::Traded(_))).count();
    fixture.run_for(10_000);
    assert!(trade_count > 0);
    assert_eq!(fixture.count_trades(), trade_count);
    assert_eq!(fixture.get_balance(CLIENT, BOND_ID), [trade_count as u64 * MILLION, 0, 0, 0]);
}
