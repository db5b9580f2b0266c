//! An order survives restarts of its own and its dealers' gateways, and a renewed lease lets no disk trade a finally failed order.

use std::sync::mpsc;

use vireo_crypto::PublicKey;
use vireo_gateway::api::*;
use vireo_market::messages::{ToMember, get_coordinator_index};
use vireo_protocol::{
    Event, Mode, Refusal,
    rpc::LedgerRequest,
    wire::{Channel, Envelope},
};
use vireo_prover::testing::BOND_ID;

use crate::{deadlines::create_long_order, fixture::*};

/// By this time each decision node has logged a cursor, so its next start counts as a restart.
const FIRST_CURSOR_MS: u64 = 7_000;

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
    // Each order needs all of the client's cash, and `ORDER_COUNT` exceeds the credits after a restart.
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

        assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (expected, 0));
    }
}

#[test]
fn give_no_other_order_the_notes_of_an_attempt_from_before_a_restart() {
    const ORDER_COUNT: usize = 6;
    let mut fixture = Fixture::with_instruction_nodes(5);
    fixture.discards_attempt_drafts.set(true);
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 40]);
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[MILLION; 40]));
    for round in 0..3 {
        let order_ids = Vec::from_iter((0..ORDER_COUNT).map(|index| format!("order-{round}-{index}")));
        let provers = fixture.instruction_nodes.clone();
        provers.iter().for_each(|prover| fixture.simulation.pause_node(*prover));
        // Half of the orders have a match in flight at the restart, and the others have no quote.
        let prices = fixture.prices.clone();
        for half in order_ids.chunks(ORDER_COUNT / 2) {
            for order_id in half {
                fixture.submit_order(&create_order(order_id, MILLION, Mode::Proven)).unwrap();
            }
            fixture.run_for(200);
            fixture.prices.clear();
        }
        fixture.prices = prices;

        restart_gateway(&mut fixture, 0);
        fixture.run_for(1_500);
        provers.iter().for_each(|prover| fixture.simulation.resume_node(*prover));

        order_ids.iter().for_each(|order_id| drop(fixture.wait_for_settlement(order_id, DEALERS[1])));
    }

    let is_client_refusal =
        |event: &Event| matches!(event, Event::InstructionRefused { refusal: Refusal::InputSpent, .. });
    assert_eq!(fixture.count_events(is_client_refusal), 0);
}

#[test]
fn give_no_other_order_the_notes_of_an_attempt_that_a_restart_continues() {
    const GROUP_LENGTH: usize = 3;
    let mut fixture = Fixture::with_instruction_nodes(5);
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 40]);
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[MILLION; 40]));
    let provers = fixture.instruction_nodes.clone();
    for round in 0..3 {
        let mut order_ids = Vec::new();
        let mut submit_group = |fixture: &mut Fixture, group: &str| {
            for order_id in (0..GROUP_LENGTH).map(|index| format!("{group}-{round}-{index}")) {
                fixture.submit_order(&create_order(&order_id, MILLION, Mode::Proven)).unwrap();
                order_ids.push(order_id);
            }
            fixture.run_for(200);
        };
        provers.iter().for_each(|prover| fixture.simulation.pause_node(*prover));
        submit_group(&mut fixture, "matched");
        fixture.simulation.set_message_filter(|_, envelope| envelope.channel != Channel::ToVenue);
        submit_group(&mut fixture, "undelivered");
        fixture.simulation.set_message_filter(|_, _| true);

        restart_gateway(&mut fixture, 0);
        submit_group(&mut fixture, "new");
        fixture.run_for(1_300);
        provers.iter().for_each(|prover| fixture.simulation.resume_node(*prover));

        order_ids.iter().for_each(|order_id| drop(fixture.wait_for_settlement(order_id, DEALERS[1])));
    }

    assert_eq!((fixture.count_trades(), fixture.count_refusals()), (9 * GROUP_LENGTH, 0));
}

fn create_dealer_outage() -> Fixture {
    let mut fixture = Fixture::new_funded(6);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("a", DEALERS[1]);
    fixture.simulation.crash_node(get_gateway(DEALERS[1]));
    fixture
}

/// Submits an order that only `DEALERS[1]` can fill.
fn submit_limit_order(fixture: &mut Fixture, order_id: &str) {
    let mut order = create_long_order(order_id);
    order.lines[0].limit_price = Some(fixture.get_bond().parse_price("99.6").unwrap());
    fixture.submit_order(&order).unwrap();
}

#[test]
fn repeat_an_auction_that_timed_out_while_its_dealers_gateway_restarted() {
    let mut fixture = create_dealer_outage();
    submit_limit_order(&mut fixture, "b");
    fixture.run_for(2_500);

    fixture.simulation.restart_node(get_gateway(DEALERS[1]));

    fixture.wait_for_settlement("b", DEALERS[1]);
}

#[test]
fn report_a_quote_timeout_if_a_dealers_gateway_stays_down() {
    let mut fixture = create_dealer_outage();
    // An auction without a recently silent dealer is repeated six times.
    // The second order follows the first one's final failure, by when the outage is too long for a restart.
    for (order_id, expected_attempt_count) in [("b", 7), ("c", 1)] {
        submit_limit_order(&mut fixture, order_id);

        assert_eq!(fixture.wait_for_failure(order_id), Failure::QuoteTimeout);
        let is_request = |event: &&MemberEvent| matches!(&event.kind, EventKind::Request(request) if request.reference == order_id);
        assert_eq!(fixture.events.iter().filter(is_request).count(), expected_attempt_count);
    }
}

#[test]
fn repeat_no_auction_on_one_members_report_of_a_dealers_recent_outage() {
    let mut fixture = create_dealer_outage();
    submit_limit_order(&mut fixture, "b");
    fixture.wait_for_failure("b");
    let liars = [0, 1].map(|venue| get_decision_node(venue, 6));
    fixture.simulation.set_message_filter(move |sender, envelope| {
        if let (
            true,
            Ok(ToMember::Acknowledgement { round, credit, load, silent_dealers: Some(mut dealers) }),
        ) = (liars.contains(sender), envelope.decode())
        {
            dealers.iter_mut().for_each(|silent| silent.duration_ms = 0);
            let message = ToMember::Acknowledgement { round, credit, load, silent_dealers: Some(dealers) };
            *envelope = Envelope::new(envelope.peer, &message);
        }
        true
    });

    submit_limit_order(&mut fixture, "c");

    assert_eq!(fixture.wait_for_failure("c"), Failure::QuoteTimeout);
    let is_request =
        |event: &&MemberEvent| matches!(&event.kind, EventKind::Request(request) if request.reference == "c");
    assert_eq!(fixture.events.iter().filter(is_request).count(), 1);
}

fn list_decision_nodes(fixture: &Fixture) -> Vec<PublicKey> {
    fixture.network.configuration.venues.iter().flat_map(|venue| venue.decision_nodes).collect()
}

/// Polls as a program does when it reconnects.
fn reconnect_program(fixture: &mut Fixture, member: &'static str) {
    let poll = EventPoll { cursor: None, with_receipts: true, cached_heights: Vec::new() };
    fixture.start_call(member, Call::PollEvents(poll));
}

/// Crashes all gateways and decision nodes for 10 s with order "a" open, and restarts all but the best dealer's gateway.
fn create_power_loss() -> Fixture {
    let mut fixture = Fixture::new_funded(7);
    fixture.run_for(FIRST_CURSOR_MS);
    let mut nodes = list_decision_nodes(&fixture);
    nodes.iter().for_each(|node| fixture.simulation.crash_node(*node));
    fixture.submit_order(&create_long_order("a")).unwrap();
    let gateways = [CLIENT, DEALERS[0], DEALERS[1]].map(get_gateway);
    gateways.iter().for_each(|gateway| fixture.simulation.crash_node(*gateway));
    fixture.run_for(10_000);
    nodes.extend(&gateways[..2]);
    nodes.iter().for_each(|node| fixture.simulation.restart_node(*node));
    [CLIENT, DEALERS[0]].into_iter().for_each(|member| reconnect_program(&mut fixture, member));
    fixture
}

#[test]
fn keep_the_best_quote_if_its_gateway_is_the_last_to_return_from_a_power_loss() {
    for delay_ms in [5_000, 8_000, 12_000] {
        let mut fixture = create_power_loss();
        fixture.run_for(delay_ms);

        fixture.simulation.restart_node(get_gateway(DEALERS[1]));
        reconnect_program(&mut fixture, DEALERS[1]);

        fixture.wait_for_settlement("a", DEALERS[1]);
    }
}

#[test]
fn trade_without_a_gateway_that_stays_silent_after_a_power_loss() {
    let mut fixture = create_power_loss();

    fixture.run_for(20_000);

    assert_eq!(fixture.count_trades(), 1);
    fixture.wait_for_settlement("a", DEALERS[0]);
}

#[test]
fn wait_no_longer_for_a_silent_gateway_if_only_the_coordinators_have_restarted() {
    let mut fixture = create_dealer_outage();
    fixture.run_for(FIRST_CURSOR_MS);
    for venue in (0..).take(fixture.network.configuration.venues.len()) {
        fixture.simulation.restart_node(get_decision_node(venue, get_coordinator_index(venue)));
    }
    fixture.run_for(1_000);

    fixture.submit_order(&create_order("b", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(5_000);

    assert_eq!(fixture.count_trades(), 2);
}

#[test]
fn start_the_quote_timeout_when_the_program_reconnects_to_its_restarted_gateway() {
    for (is_answering, expected_dealer) in [(true, DEALERS[1]), (false, DEALERS[0])] {
        let (mut fixture, gateway) = (create_dealer_outage(), get_gateway(DEALERS[1]));
        fixture.prices.retain(|dealer, _| is_answering || *dealer != DEALERS[1]);
        fixture.simulation.set_message_filter(move |_, envelope| {
            envelope.peer != gateway || envelope.channel != Channel::GatewayRequest
        });
        fixture.simulation.restart_node(gateway);
        fixture.submit_order(&create_order("b", MILLION, Mode::Proven)).unwrap();
        fixture.run_for(2_000);

        fixture.simulation.set_message_filter(|_, _| true);
        reconnect_program(&mut fixture, DEALERS[1]);
        fixture.run_for(1_400);

        assert_eq!(fixture.count_trades(), 2, "is_answering {is_answering}");
        fixture.wait_for_settlement("b", expected_dealer);
    }
}

#[test]
fn trade_on_the_first_quote_if_a_rivals_program_never_reconnects_to_its_restarted_gateway() {
    let (mut fixture, gateway) = (create_dealer_outage(), get_gateway(DEALERS[1]));
    fixture.simulation.set_message_filter(move |_, envelope| {
        envelope.peer != gateway || envelope.channel != Channel::GatewayRequest
    });
    fixture.simulation.restart_node(gateway);
    fixture.submit_order(&create_order("b", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(2_000);

    // A repeated auction would get no quote.
    fixture.prices.clear();

    fixture.wait_for_settlement("b", DEALERS[0]);
}

#[test]
fn resume_restored_orders_by_deadline() {
    const ORDER_COUNT: usize = 40;
    let mut fixture = Fixture::new(8);
    fixture.discards_attempt_drafts.set(true);
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; ORDER_COUNT]);
    fixture.simulation.set_message_filter(|_, envelope| envelope.channel != Channel::ToVenue);
    for index in 0..ORDER_COUNT {
        fixture.submit_order(&create_long_order(&index.to_string())).unwrap();
        fixture.run_for(50);
    }
    fixture.simulation.set_message_filter(|_, _| true);

    restart_gateway(&mut fixture, 0);

    let list_requested_indexes = |fixture: &Fixture| {
        Vec::from_iter(fixture.events.iter().filter_map(|event| match &event.kind {
            EventKind::Request(request) => request.reference.parse::<usize>().ok(),
            _ => None,
        }))
    };
    fixture.run_until(|fixture| list_requested_indexes(fixture).len() >= 4 * DEALERS.len());
    let indexes = list_requested_indexes(&fixture);
    assert!(indexes.iter().all(|index| *index < ORDER_COUNT / 4), "{indexes:?}");
}

#[test]
fn start_all_restored_orders_at_once_and_refuse_no_new_one_after_a_takeover() {
    const ORDER_COUNT: usize = 40;
    let mut fixture = Fixture::new(8);
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 2 * ORDER_COUNT]);
    fixture.prices.clear();
    fixture.simulation.set_message_filter(|_, envelope| envelope.channel != Channel::ToVenue);
    let submit_orders = |fixture: &mut Fixture, indexes: std::ops::Range<usize>| {
        indexes.for_each(|index| _ = fixture.submit_order(&create_long_order(&index.to_string())).unwrap())
    };
    submit_orders(&mut fixture, 0..ORDER_COUNT);
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.run_for(500);
    fixture.simulation.set_message_filter(|_, _| true);

    fixture.is_takeover.set(true);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    submit_orders(&mut fixture, ORDER_COUNT..3 * ORDER_COUNT / 2);
    // Restored orders start with the next header, which arrives late unless the gateway has an event in its block.
    fixture.submit_deposit(CLIENT, BOND_ID, &[MILLION]);
    submit_orders(&mut fixture, 3 * ORDER_COUNT / 2..2 * ORDER_COUNT);
    fixture.run_for(300);

    let references = fixture.events.iter().filter_map(|event| match &event.kind {
        EventKind::Request(request) => Some(&request.reference),
        _ => None,
    });
    assert_eq!(std::collections::BTreeSet::from_iter(references).len(), 2 * ORDER_COUNT);
}

#[test]
fn name_the_header_of_the_last_applied_event_after_a_crash() {
    let mut fixture = Fixture::new_funded(1);
    let earlier_height = fixture.committee.inspect_ledger(|ledger| ledger.get_header().height);
    fixture.deposit_notes(CLIENT, "USD", &[MILLION]);
    // The reply follows a sync, without which a power loss would discard the gateway's knowledge of the deposit too.
    fixture.set_venues_paused(true);
    fixture.submit_order(&create_long_order("a")).unwrap();
    fixture.simulation.crash_node(get_gateway(CLIENT));
    let (sender, receiver) = mpsc::channel();
    fixture.simulation.set_message_filter(move |source, envelope| {
        if let Ok(LedgerRequest::Read(request)) = envelope.decode()
            && *source == get_gateway(CLIENT)
        {
            sender.send(request.held_header.map(|held| held.height)).unwrap();
        }
        false
    });

    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.run_for(100);

    let held_height = receiver.try_iter().max().flatten();
    assert!(held_height > Some(earlier_height), "{held_height:?} is not above {earlier_height}");
}
