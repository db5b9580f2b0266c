//! What a successor reads from the ledger, and what it does with the requests that arrive meanwhile.

use std::{cell::Cell, rc::Rc};

use vireo_gateway::api::*;
use vireo_market::messages::{ToMember, ToVenue, get_coordinator_index};
use vireo_protocol::{
    Mode, Stream,
    rpc::{LedgerRequest, Query, ReadRequest},
    wire::{Channel, Envelope},
};
use vireo_prover::testing::derive_test_keys;
use vireo_replication::Cache;

use crate::{
    fixture::*,
    late_quotes::{hold_messages, release_messages},
};

/// Returns a network in which the best dealer has five events: a deposit, a proven trade, a claim's two, and a deposit.
fn create_history() -> Fixture {
    let mut fixture = Fixture::new_funded(1);
    for (order_id, mode) in [("a", Mode::Proven), ("b", Mode::Optimistic)] {
        fixture.submit_order(&create_order(order_id, MILLION, mode)).unwrap();
        fixture.wait_for_settlement(order_id, DEALERS[1]);
    }
    fixture.run_for(500);
    fixture.deposit_notes(DEALERS[1], "USD", &[MILLION]);
    fixture.run_for(500);
    fixture
}

/// Replaces the best dealer's replica, checks its wallet, and returns the lowest sequence that the successor reads.
fn find_first_read_sequence(fixture: &mut Fixture) -> u64 {
    let expected_balances = fixture.get_balances(DEALERS[1]).assets;
    let (min_sequence, gateway) = (Rc::new(Cell::new(u64::MAX)), get_gateway(DEALERS[1]));
    let (sequence, stream) =
        (min_sequence.clone(), Stream::Account(derive_test_keys(DEALERS[1]).get_account()));
    fixture.simulation.set_message_filter(move |sender, envelope| {
        if let Ok(LedgerRequest::Read(ReadRequest { query: Query::Records { cursors, .. }, .. })) =
            envelope.decode()
            && let Some(cursor) = cursors.iter().find(|cursor| *sender == gateway && cursor.stream == stream)
        {
            sequence.set(sequence.get().min(cursor.sequence));
        }
        true
    });

    fixture.take_over(DEALERS[1]);

    assert!(fixture.get_balances(DEALERS[1]).assets == expected_balances);
    min_sequence.get()
}

#[test]
fn read_no_cached_event_from_the_ledger_in_consecutive_takeovers() {
    let mut fixture = create_history();
    let event_count = fixture.get_balances(DEALERS[1]).event_count;

    assert_eq!([(); 2].map(|()| find_first_read_sequence(&mut fixture)), [event_count; 2]);

    fixture.resend_calls();
    fixture.submit_order(&create_order("c", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("c", DEALERS[1]);
}

#[test]
fn read_the_events_from_a_gap_in_the_cache_on_and_skip_repeated_ones() {
    let mut fixture = create_history();
    let (chunks, cache) = (fixture.caches.borrow()[DEALERS[1]].list_chunks(), Cache::default());
    for chunk in [&chunks[0], &chunks[0], &chunks[chunks.len() - 1]] {
        cache.append_chunk(chunk, 0, 0);
    }
    fixture.caches.borrow_mut().insert(DEALERS[1], cache);
    let event_count = fixture.get_balances(DEALERS[1]).event_count;

    assert!((1..event_count - 1).contains(&find_first_read_sequence(&mut fixture)));
    fixture.run_for(500);
    assert_eq!(find_first_read_sequence(&mut fixture), event_count);
}

#[test]
fn show_the_oldest_of_thousands_of_requests_that_arrive_during_a_takeover() {
    let (mut fixture, gateway) = (Fixture::new_funded(1), get_gateway(DEALERS[1]));
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION]);
    let messages = hold_messages(&mut fixture, move |_, envelope| {
        envelope.peer == gateway && matches!(envelope.channel, Channel::ToMember | Channel::LedgerResponse)
    });
    fixture.take_over(DEALERS[1]);
    fixture.resend_calls();
    let mut request_messages = Vec::new();
    for order_id in ["a", "b"] {
        fixture.submit_order(&create_order(order_id, MILLION, Mode::Proven)).unwrap();
        fixture.run_for(100);
        let is_request =
            |(_, message): &mut (_, Envelope)| matches!(message.decode(), Ok(ToMember::Requests(_)));
        request_messages.push(messages.borrow_mut().extract_if(.., is_request).last().unwrap());
    }
    let ledger_messages = hold_messages(&mut fixture, move |_, envelope| {
        envelope.peer == gateway && envelope.channel == Channel::LedgerResponse
    });

    for ((sender, message), copy_count) in request_messages.into_iter().zip([1, 4_000]) {
        (0..copy_count).for_each(|_| fixture.simulation.send_message(sender, message.clone()));
        fixture.run_for(50);
    }
    ledger_messages.borrow_mut().extend(messages.take());
    release_messages(&mut fixture, &ledger_messages);
    fixture.run_for(500);

    let events = fixture.events.iter().filter(|event| event.member.as_str() == DEALERS[1]);
    assert_eq!(events.filter(|event| matches!(event.kind, EventKind::Request(_))).count(), 2);
}

/// Submits an order to a successor that cannot read the ledger yet, and returns the call id and the count of `Unavailable` replies.
fn submit_during_catch_up(fixture: &mut Fixture) -> (u64, Rc<Cell<usize>>) {
    let refusal_count = Rc::new(Cell::new(0));
    let (count, gateway) = (refusal_count.clone(), get_gateway(CLIENT));
    fixture.simulation.set_message_filter(move |sender, envelope| {
        if let Ok(GatewayResponse(replies)) = envelope.decode() {
            let errors = replies.iter().filter_map(|(_, reply)| reply.as_ref().err());
            count.set(count.get() + errors.filter(|error| error.code == ErrorCode::Unavailable).count());
        }
        *sender != gateway || envelope.channel != Channel::LedgerRequest
    });
    fixture.take_over(CLIENT);
    (fixture.start_order(&create_order("a", MILLION, Mode::Proven)), refusal_count)
}

#[test]
fn answer_a_call_that_precedes_the_catch_up_without_a_repeat() {
    let mut fixture = Fixture::new_funded(1);
    let (call_id, refusal_count) = submit_during_catch_up(&mut fixture);
    fixture.run_for(200);
    assert_eq!((refusal_count.get(), fixture.take_reply(call_id)), (0, None));

    fixture.simulation.set_message_filter(|_, _| true);
    fixture.run_for(700);

    assert!(matches!(fixture.take_reply(call_id), Some(Ok(Reply::Order(_)))));
}

#[test]
fn refuse_a_held_call_after_a_second_without_the_ledger() {
    let mut fixture = Fixture::new_funded(1);
    let (_, refusal_count) = submit_during_catch_up(&mut fixture);

    fixture.run_for(1_040);

    assert!(refusal_count.get() > 0);
}

/// Returns a network in which the best dealer's successor has over 2 MB of events to repeat, with their number.
fn create_event_backlog() -> (Fixture, usize) {
    let mut fixture = Fixture::new_funded(1);
    (0..200).for_each(|_| fixture.deposit_notes(DEALERS[1], "USD", &[MILLION; 100]));
    fixture.run_for(500);
    fixture.resend_calls();
    fixture.run_for(10);
    let event_count = fixture.events.iter().filter(|event| event.member.as_str() == DEALERS[1]).count();
    fixture.take_over(DEALERS[1]);
    fixture.events.clear();
    (fixture, event_count)
}

#[test]
fn show_a_request_before_the_events_that_a_successor_repeats() {
    let (mut fixture, event_count) = create_event_backlog();
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(300);
    fixture.deposit_notes(DEALERS[1], "USD", &[MILLION]);

    fixture.resend_calls();
    fixture.wait_for_settlement("a", DEALERS[1]);

    let events = Vec::from_iter(fixture.events.iter().filter(|event| event.member.as_str() == DEALERS[1]));
    assert!(matches!(events[0].kind, EventKind::Request(_)), "the first event is {:?}", events[0].kind);
    let payments = events.iter().filter(|event| matches!(event.kind, EventKind::Payment { .. }));
    let heights = Vec::from_iter(payments.map(|event| event.receipt.as_ref().unwrap().get_header().height));
    assert!(heights.len() > event_count && heights.is_sorted(), "heights {heights:?}");
}

#[test]
fn place_the_stream_head_after_the_events_that_a_successor_repeats() {
    let (mut fixture, event_count) = create_event_backlog();

    let call = Call::GetStreamHead { member: parse_member(DEALERS[1]), min_height: 0 };
    let Ok(Reply::StreamHead(head)) = fixture.send_call(DEALERS[1], call) else { panic!("expected a head") };

    assert_eq!(head.live_cursor.sequence, event_count as u64);
}

#[test]
fn send_no_order_to_a_coordinator_that_was_lost_with_the_predecessor() {
    let (mut fixture, round_count) = (Fixture::new_funded(1), Rc::new(Cell::new(0)));
    let lost_nodes = [0, 1].map(|venue| get_decision_node(venue, get_coordinator_index(venue)));
    let count = round_count.clone();
    fixture.simulation.set_message_filter(move |sender, envelope| {
        let is_lost = lost_nodes.contains(&envelope.peer);
        count.set(
            count.get() + usize::from(is_lost && matches!(envelope.decode(), Ok(ToVenue::Orders { .. }))),
        );
        !is_lost && !lost_nodes.contains(sender)
    });
    fixture.take_over(CLIENT);
    fixture.resend_calls();
    fixture.run_for(450);

    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();

    fixture.wait_for_settlement("a", DEALERS[1]);
    assert_eq!(round_count.get(), 0);
}

#[test]
fn limit_no_dealer_for_an_overdue_auction_of_the_predecessor() {
    const ORDER_COUNT: usize = 100;
    let (mut fixture, late_gateway) = (Fixture::new_funded(1), get_gateway(DEALERS[0]));
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; ORDER_COUNT]);
    let _messages = hold_messages(&mut fixture, move |sender, envelope| {
        *sender == late_gateway && envelope.channel == Channel::ToVenue
    });
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(800);
    fixture.take_over(CLIENT);
    fixture.run_for(100);
    // The restored order continues with the next header, and is reported 1,250 ms after its start.
    fixture.submit_deposit(CLIENT, "USD", &[MILLION]);
    fixture.run_for(500);

    for index in 0..ORDER_COUNT {
        fixture.start_order(&create_order(&index.to_string(), MILLION, Mode::Proven));
    }
    fixture.run_for(400);

    let events = fixture.events.iter().filter(|event| event.member.as_str() == DEALERS[1]);
    assert_eq!(events.filter(|event| matches!(event.kind, EventKind::Request(_))).count(), ORDER_COUNT + 1);
}
