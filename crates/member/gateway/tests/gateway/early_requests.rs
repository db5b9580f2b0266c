//! Dealers are asked while a client's gateway commits the order, and nothing that can trade leaves before that commit.

use vireo_gateway::api::*;
use vireo_market::messages::{EarlyRequest, ToMember, ToVenue};
use vireo_protocol::{InputBinding, Mode, wire::Channel};

use crate::{
    fixture::*,
    late_quotes::{hold_messages, release_messages},
};

/// The round trip to another site.
const DISTANT_COMMIT_MS: u64 = 30;

/// Returns a network whose client's gateway has measured commits of `commit_ms`, and has a free note for the next order.
fn create_fixture(commit_ms: u64) -> Fixture {
    let mut fixture = Fixture::new_funded(1);
    fixture.simulation.conditions.sync_delay_ms = commit_ms..=commit_ms;
    for order_id in (0..6).map(|index| format!("earlier-{index}")) {
        fixture.submit_order(&create_order(&order_id, MILLION, Mode::Proven)).unwrap();
        fixture.wait_for_settlement(&order_id, DEALERS[1]);
    }
    fixture.run_for(1_000);
    fixture.events.clear();
    for channel in [Channel::ToVenue, Channel::ToMember] {
        fixture.simulation.take_recorded_messages(channel);
    }
    fixture
}

fn count_shown_requests(fixture: &Fixture) -> usize {
    fixture.events.iter().filter(|event| matches!(event.kind, EventKind::Request(_))).count()
}

/// Returns the early requests, and the number of orders, that the client's gateway has sent since the last call.
fn take_client_messages(fixture: &mut Fixture) -> (Vec<EarlyRequest>, usize) {
    let (mut early_requests, mut order_count) = (Vec::new(), 0);
    for envelope in fixture.simulation.take_recorded_messages(Channel::ToVenue) {
        match envelope.decode().unwrap() {
            ToVenue::EarlyRequests(requests) => early_requests.extend(requests),
            ToVenue::Orders { orders, .. } => order_count += orders.len(),
            ToVenue::Poll { overdue_orders, .. } => order_count += overdue_orders.len(),
            _ => {}
        }
    }
    (early_requests, order_count)
}

fn count_forwarded_requests(fixture: &mut Fixture) -> usize {
    let count_requests =
        |message| if let ToMember::Requests(requests) = message { requests.len() } else { 0 };
    let envelopes = fixture.simulation.take_recorded_messages(Channel::ToMember);
    envelopes.iter().map(|envelope| count_requests(envelope.decode().unwrap())).sum()
}

#[test]
fn ask_each_dealer_once_before_a_distant_commit_and_send_the_order_after_it() {
    let mut fixture = create_fixture(DISTANT_COMMIT_MS);

    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.run_for(DISTANT_COMMIT_MS - 5);

    let (early_requests, order_count) = take_client_messages(&mut fixture);
    assert_eq!((early_requests.len(), order_count, count_shown_requests(&fixture)), (1, 0, DEALERS.len()));
    let authorization = &early_requests[0].request.authorization.body;
    assert!(
        authorization.inputs.is_empty() && matches!(authorization.input_binding, InputBinding::Withheld(_))
    );
    fixture.wait_for_settlement("a", DEALERS[1]);
    assert_eq!(count_forwarded_requests(&mut fixture), DEALERS.len());
}

#[test]
fn send_no_early_request_if_commits_are_local() {
    let mut fixture = create_fixture(5);

    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("a", DEALERS[1]);

    assert_eq!(take_client_messages(&mut fixture), (Vec::new(), 1));
}

#[test]
fn trade_at_once_on_the_quotes_that_have_preceded_their_order() {
    for delay_ms in [200, 900] {
        let mut fixture = create_fixture(DISTANT_COMMIT_MS);
        fixture.simulation.conditions.sync_delay_ms = delay_ms..=delay_ms;
        fixture.start_order(&create_order("a", MILLION, Mode::Proven));
        fixture.run_for(10);
        fixture.simulation.conditions.sync_delay_ms = 1..=1;
        fixture.run_for(delay_ms - 20);
        assert_eq!(
            (take_client_messages(&mut fixture).1, count_shown_requests(&fixture)),
            (0, DEALERS.len())
        );
        let trade_count = fixture.count_trades();

        fixture.run_for(300);

        assert_eq!(fixture.count_trades(), trade_count + 1, "delay_ms is {delay_ms}");
        fixture.wait_for_settlement("a", DEALERS[1]);
        assert_eq!(count_shown_requests(&fixture), DEALERS.len());
    }
}

#[test]
fn ask_a_dealer_again_whose_gateway_has_reconnected_since_the_early_request() {
    let (mut fixture, gateway) = (create_fixture(DISTANT_COMMIT_MS), get_gateway(DEALERS[1]));
    let messages = hold_messages(&mut fixture, move |_, envelope| match envelope.decode() {
        Ok(ToVenue::Orders { .. }) => true,
        _ => envelope.peer == gateway && envelope.channel == Channel::ToMember,
    });
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.run_for(10);
    let (coordinator, _) = messages.borrow_mut().pop().expect("the coordinator has sent the request");
    fixture.simulation.close_connection(gateway, coordinator);
    let heartbeat = vireo_market::messages::Heartbeat { absent_dealers: Vec::new(), is_idle: false };
    fixture.simulation.send_message(gateway, vireo_protocol::wire::Envelope::new(coordinator, &heartbeat));
    fixture.run_for(50);
    let trade_count = fixture.count_trades();

    release_messages(&mut fixture, &messages);
    fixture.run_for(500);

    assert_eq!(fixture.count_trades(), trade_count + 1);
    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn trade_an_order_that_a_takeover_loses_after_its_early_request_only_if_it_is_submitted_again() {
    let (mut fixture, gateway) = (create_fixture(DISTANT_COMMIT_MS), get_gateway(CLIENT));
    let (trade_count, balance) = (fixture.count_trades(), fixture.get_balance(CLIENT, "USD"));
    let entry_count = fixture.simulation.list_synced_entries(gateway).len();
    let call_id = fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.run_for(DISTANT_COMMIT_MS - 5);
    assert_eq!((fixture.take_reply(call_id), count_shown_requests(&fixture)), (None, DEALERS.len()));

    fixture.simulation.roll_back_node(gateway, entry_count);
    fixture.take_over(CLIENT);
    fixture.run_for(2_500);

    assert_eq!((fixture.count_trades(), take_client_messages(&mut fixture).1), (trade_count, 0));
    fixture.resend_calls();
    fixture.wait_for_settlement("a", DEALERS[1]);
    fixture.run_for(10_000);
    assert_eq!(fixture.count_trades(), trade_count + 1);
    assert_eq!(fixture.get_balance(CLIENT, "USD")[0], balance[0] - fixture.compute_cash(MILLION, "99.5"));
    assert_eq!(
        fixture.list_quote_states(DEALERS[1]).iter().filter(|state| **state == QuoteState::Matched).count(),
        1
    );
}
