//! Time that the network or a gateway adds to a request or a quote delays the auction, and does not change its winner.

use std::{cell::RefCell, collections::VecDeque, rc::Rc};

use vireo_crypto::PublicKey;
use vireo_gateway::api::*;
use vireo_market::{
    UnsignedResponse,
    messages::{ToMember, ToVenue},
};
use vireo_protocol::{
    Event, Mode, Refusal,
    wire::{Channel, Envelope},
};
use vireo_prover::testing::{BOND_ID, derive_test_keys};
use vireo_runtime::Core;

use crate::{fixture::*, modified_gateway::FAULTY_CLIENT};

/// Returns the time from the order to its settlement with `expected_dealer`.
#[track_caller]
fn measure_trade_ms(fixture: &mut Fixture, order_id: &str, expected_dealer: &str) -> u64 {
    let start_ms = fixture.simulation.get_time_ms();
    fixture.submit_order(&create_order(order_id, MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement(order_id, expected_dealer);
    fixture.simulation.get_time_ms() - start_ms
}

/// Each message with its sender.
type HeldMessages = Rc<RefCell<Vec<(PublicKey, Envelope)>>>;

pub fn hold_messages(
    fixture: &mut Fixture,
    is_delayed: impl Fn(&PublicKey, &Envelope) -> bool + 'static,
) -> HeldMessages {
    let messages = HeldMessages::default();
    let delayed_messages = messages.clone();
    fixture.simulation.set_message_filter(move |sender, envelope| {
        let is_delayed = is_delayed(sender, envelope);
        delayed_messages.borrow_mut().extend(is_delayed.then(|| (*sender, envelope.clone())));
        !is_delayed
    });
    messages
}

pub fn release_messages(fixture: &mut Fixture, messages: &HeldMessages) {
    fixture.simulation.set_message_filter(|_, _| true);
    messages
        .take()
        .into_iter()
        .for_each(|(sender, message)| fixture.simulation.send_message(sender, message));
}

/// Submits an order, and holds the messages that `is_delayed` selects for `delay_ms`.
fn check_best_quote_wins(delay_ms: u64, is_delayed: impl Fn(&PublicKey, &Envelope) -> bool + 'static) {
    let mut fixture = Fixture::new_funded(1);
    let messages = hold_messages(&mut fixture, is_delayed);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(delay_ms);

    release_messages(&mut fixture, &messages);

    fixture.wait_for_settlement("a", DEALERS[1]);
    let is_request = |event: &&MemberEvent| matches!(event.kind, EventKind::Request(_));
    assert_eq!(fixture.events.iter().filter(is_request).count(), DEALERS.len(), "delay_ms {delay_ms}");
}

#[test]
fn keep_the_best_quote_if_its_request_is_delayed_past_the_quote_timeout() {
    let gateway = get_gateway(DEALERS[1]);
    for delay_ms in [1_100, 3_700] {
        check_best_quote_wins(delay_ms, move |_, envelope| {
            envelope.peer == gateway && envelope.channel == Channel::ToMember
        });
    }
}

#[test]
fn keep_the_best_quote_if_it_is_delayed_past_the_quote_timeout() {
    let gateway = get_gateway(DEALERS[1]);
    for delay_ms in [1_100, 3_700] {
        check_best_quote_wins(delay_ms, move |sender, envelope| {
            *sender == gateway && envelope.channel == Channel::ToVenue
        });
    }
}

#[test]
fn keep_the_best_quote_if_it_waits_in_its_gateways_input_queue() {
    let gateway = get_gateway(DEALERS[1]);
    check_best_quote_wins(1_800, move |_, envelope| {
        envelope.peer == gateway && envelope.channel == Channel::GatewayRequest
    });
}

#[test]
fn keep_the_best_quote_if_either_direction_between_its_program_and_gateway_takes_seconds() {
    let gateway = get_gateway(DEALERS[1]);
    check_best_quote_wins(3_500, move |_, envelope| {
        envelope.peer == gateway && envelope.channel == Channel::GatewayRequest
    });
    check_best_quote_wins(3_500, move |sender, envelope| {
        *sender == gateway && envelope.channel == Channel::GatewayResponse
    });
}

#[test]
fn keep_the_best_quote_if_a_delay_starts_only_after_its_program_has_read_the_request() {
    let mut fixture = Fixture::new_funded(1);
    fixture.prices.remove(DEALERS[1]);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(300);
    let gateway = get_gateway(DEALERS[1]);
    let messages = hold_messages(&mut fixture, move |_, envelope| {
        envelope.peer == gateway && envelope.channel == Channel::GatewayRequest
    });
    let request_id = fixture.events.iter().find_map(|event| match &event.kind {
        EventKind::Request(request) if event.member.as_str() == DEALERS[1] => Some(request.request_id),
        _ => None,
    });
    let (member, prices) = (parse_member(DEALERS[1]), vec![fixture.get_bond().parse_price("99.5").unwrap()]);
    let quote = Call::Quote { member, request_id: request_id.unwrap(), prices, lifetime_ms: None };
    fixture.start_call(DEALERS[1], quote);
    fixture.run_for(1_600);

    release_messages(&mut fixture, &messages);

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn keep_the_best_quote_while_its_gateway_restarts() {
    let mut fixture = Fixture::new_funded(2);
    fixture.simulation.crash_node(get_gateway(DEALERS[1]));
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(2_500);

    fixture.simulation.restart_node(get_gateway(DEALERS[1]));
    // A program polls again when it reconnects.
    let poll = EventPoll { cursor: None, with_receipts: true, cached_heights: Vec::new() };
    fixture.start_call(DEALERS[1], Call::PollEvents(poll));

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn close_at_the_quote_timeout_if_a_dealers_program_does_not_answer() {
    let mut fixture = Fixture::new_funded(3);
    fixture.prices.remove(DEALERS[1]);

    let latency_ms = measure_trade_ms(&mut fixture, "a", DEALERS[0]);

    assert!((1_000..1_300).contains(&latency_ms), "latency_ms {latency_ms}");
}

#[test]
fn wait_only_once_for_a_silent_gateway() {
    let mut fixture = Fixture::new_funded(4);
    fixture.simulation.pause_node(get_gateway(DEALERS[1]));

    let latencies_ms = ["a", "b", "c"].map(|order_id| measure_trade_ms(&mut fixture, order_id, DEALERS[0]));

    assert!(latencies_ms[0] < 7_500 && latencies_ms[1].max(latencies_ms[2]) < 1_300, "{latencies_ms:?}");
}

/// Checks that an order at `dealers` trades in its first attempt, at most 3 s after the quote timeout.
fn check_first_attempt_trades(fixture: &mut Fixture, dealers: &[&str]) {
    let (quote_timeout_ms, order) =
        (fixture.network.market.quote_timeout_ms, create_order("a", MILLION, Mode::Proven));
    fixture.start_order(&NewOrder { dealers: dealers.iter().copied().map(parse_member).collect(), ..order });

    fixture.run_for(quote_timeout_ms + 3_500);

    let request_count =
        list_asked_dealers(fixture).into_iter().filter(|dealer| *dealer == DEALERS[0]).count();
    assert_eq!((fixture.count_trades(), request_count), (1, 1), "quote_timeout_ms {quote_timeout_ms}");
    fixture.wait_for_settlement("a", DEALERS[0]);
}

#[test]
fn trade_in_the_first_attempt_beside_a_stopped_gateway_at_any_quote_timeout() {
    for quote_timeout_ms in [2_700, 2_900, 4_000, 6_000, 10_000, 30_000] {
        let mut fixture = Fixture::with_quote_timeout(4, quote_timeout_ms).fund_members();
        fixture.simulation.pause_node(get_gateway(DEALERS[1]));

        check_first_attempt_trades(&mut fixture, &DEALERS);
    }
}

#[test]
fn trade_beside_a_forged_quote_and_a_dead_gateway_under_a_long_quote_timeout() {
    let mut fixture = Fixture::with_quote_timeout(4, 10_000).fund_members();
    let signature = derive_test_keys(DEALERS[1]).signing_key.sign(&vireo_crypto::Digest([0; 32]));
    fixture.simulation.set_message_filter(move |sender, envelope| {
        if let (true, Ok(ToVenue::Responses(mut responses))) =
            (*sender == get_gateway(DEALERS[1]), envelope.decode())
        {
            for (_, response) in &mut responses {
                if let vireo_market::Response::Quote(quote, _) = response {
                    quote.signature = signature;
                }
            }
            *envelope = Envelope::new(envelope.peer, &ToVenue::Responses(responses));
        }
        true
    });

    let dealers = [DEALERS[0], DEALERS[1], "dealer-2"].map(parse_member).into();
    fixture.start_order(&NewOrder { dealers, ..create_order("a", MILLION, Mode::Proven) });

    // A forged response is no response, so its dealer is waived like one that never responds.
    fixture.wait_for_settlement("a", DEALERS[0]);
    assert_eq!(list_asked_dealers(&fixture).into_iter().filter(|dealer| *dealer == DEALERS[0]).count(), 3);
}

#[test]
fn keep_the_best_dealer_if_a_rival_extends_each_auction_past_its_quotes_expiry() {
    let mut fixture = Fixture::with_instruction_nodes(5).fund_members();
    let limits = DealerLimits { quote_lifetime_ms: Some(2_500), ..Default::default() };
    fixture
        .send_call(DEALERS[1], Call::SetDealerLimits { member: parse_member(DEALERS[1]), limits })
        .unwrap();
    let (gateway, messages) = (get_gateway(DEALERS[0]), Rc::new(RefCell::new(Vec::new())));
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    for _ in 0..3 {
        let delayed_messages = messages.clone();
        fixture.simulation.set_message_filter(move |sender, envelope| {
            let is_delayed = *sender == gateway && envelope.channel == Channel::ToVenue;
            delayed_messages.borrow_mut().extend(is_delayed.then(|| envelope.clone()));
            !is_delayed
        });
        fixture.run_until(|fixture| fixture.count_trades() > 0 || !messages.borrow().is_empty());
        fixture.run_for(3_000);
        fixture.simulation.set_message_filter(|_, _| true);
        messages.take().into_iter().for_each(|message| fixture.simulation.send_message(gateway, message));
        fixture.run_for(20);
    }

    fixture.wait_for_settlement("a", DEALERS[1]);
}

/// Returns the network once the best dealer has won every order, while its rival's responses were up to 5 s late.
fn trade_with_late_rival(seed: u64, note_count: usize, has_heartbeats: bool) -> Fixture {
    const ORDER_INTERVAL_MS: u64 = 250;
    const DURATION_MS: u64 = 20_000;
    let mut fixture = Fixture::new(seed);
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 200]);
    let notes = vec![1_000 * MILLION / note_count as u64; note_count];
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &notes));
    fixture.send_call(CLIENT, Call::SetVenues { member: parse_member(CLIENT), venues: vec![0] }).unwrap();
    let (gateway, mut queue) = (get_gateway(DEALERS[0]), VecDeque::new());
    for elapsed_ms in (0..DURATION_MS).step_by(50) {
        if elapsed_ms % ORDER_INTERVAL_MS == 0 {
            fixture.start_order(&create_order(&elapsed_ms.to_string(), MILLION / 10, Mode::Proven));
        }
        let messages = Rc::new(RefCell::new(Vec::new()));
        let delayed_messages = messages.clone();
        fixture.simulation.set_message_filter(move |sender, envelope| {
            let is_delayed = *sender == gateway && envelope.channel == Channel::ToVenue;
            delayed_messages.borrow_mut().extend(is_delayed.then(|| envelope.clone()));
            !is_delayed && (has_heartbeats || envelope.channel != Channel::Heartbeat)
        });
        fixture.run_for(50);
        fixture.simulation.set_message_filter(|_, _| true);
        let due_ms = (elapsed_ms + elapsed_ms.min(5_000)).min(DURATION_MS - 50);
        queue.extend(messages.take().into_iter().map(|message| (due_ms, message)));
        while let Some((_, message)) = queue.pop_front_if(|(due_ms, _)| *due_ms <= elapsed_ms) {
            fixture.simulation.send_message(gateway, message);
        }
    }
    for time_ms in (0..DURATION_MS).step_by(ORDER_INTERVAL_MS as usize) {
        fixture.wait_for_settlement(&time_ms.to_string(), DEALERS[1]);
    }
    fixture
}

#[test]
fn refuse_no_quote_while_a_late_rival_delays_the_auctions() {
    for (seed, note_count, has_heartbeats) in
        [(8, 6, false), (2, 6, true), (6, 6, true), (8, 6, true), (8, 1_000, true)]
    {
        let fixture = trade_with_late_rival(seed, note_count, has_heartbeats);

        let is_collision = |event: &Event| {
            matches!(event, Event::InstructionRefused { refusal: Refusal::DealerInputSpent, .. })
        };
        assert_eq!(fixture.count_events(is_collision), 0, "seed {seed}, note_count {note_count}");
    }
}

/// Lets no further block reach the best dealer's gateway, and runs for `outage_ms`.
fn disconnect_best_dealer(fixture: &mut Fixture, outage_ms: u64) {
    let gateway = get_gateway(DEALERS[1]);
    fixture.simulation.set_message_filter(move |_, envelope| {
        envelope.peer != gateway || envelope.channel != Channel::LedgerResponse
    });
    fixture.run_for(outage_ms);
}

fn check_short_quote_wins_without_ledger(outage_ms: u64) {
    let mut fixture = Fixture::new_funded(9);
    let limits = DealerLimits { quote_lifetime_ms: Some(2_000), ..Default::default() };
    fixture
        .send_call(DEALERS[1], Call::SetDealerLimits { member: parse_member(DEALERS[1]), limits })
        .unwrap();
    disconnect_best_dealer(&mut fixture, outage_ms);

    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();

    let OrderState::Traded(trade) = fixture.wait_for_state("a", OrderStatus::is_final) else {
        panic!("no trade")
    };
    assert_eq!(trade.counterparty, Some(parse_member(DEALERS[1])), "the best quote did not trade");
    let quotes = fixture.auctions[0].1.responses.iter().filter_map(|response| response.as_quote());
    let expiry_ms = quotes.map(|quote| quote.expiry_ms).min().unwrap();
    assert!(expiry_ms <= trade.accepted.ledger_time_ms + 2_000);
}

#[test]
fn count_a_quotes_lifetime_from_its_order_while_its_gateway_is_cut_off_from_the_ledger() {
    check_short_quote_wins_without_ledger(6_000);
}

#[test]
fn keep_the_best_quote_of_a_gateway_that_is_cut_off_from_the_ledger_for_long() {
    check_short_quote_wins_without_ledger(15_000);
}

#[test]
fn decline_no_price_request_at_a_gateway_that_is_cut_off_from_the_ledger() {
    let mut fixture = Fixture::new_funded(9);
    disconnect_best_dealer(&mut fixture, 5_000);
    let order = create_order("a", MILLION, Mode::Proven);

    let reply = fixture.send_call(CLIENT, Call::RequestPrices { member: parse_member(CLIENT), order });

    let Ok(Reply::Prices(report)) = reply else { panic!("expected prices") };
    assert!(matches!(report.answers[1].1, PriceAnswer::Quoted { .. }), "the dealer has given no price");
}

fn list_asked_dealers(fixture: &Fixture) -> Vec<&str> {
    let requests = fixture.events.iter().filter(|event| matches!(event.kind, EventKind::Request(_)));
    requests.map(|event| event.member.as_str()).collect()
}

#[test]
fn show_a_request_only_once_the_gateways_lease_lets_its_quote_leave() {
    let mut fixture = Fixture::new_funded(9);
    let gateway = fixture.best_dealer_gateway;
    fixture.simulation.call_core(gateway, |core, _, _| core.set_fenced(true));
    let order = create_order("prices", MILLION, Mode::Proven);
    fixture.start_call(CLIENT, Call::RequestPrices { member: parse_member(CLIENT), order });
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(500);
    assert_eq!(list_asked_dealers(&fixture), [DEALERS[0]; 2]);

    fixture.simulation.call_core(gateway, |core, _, _| core.set_fenced(false));
    fixture.run_for(400);

    assert_eq!(fixture.count_trades(), 1);
    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn add_no_halt_to_the_quote_for_an_order_without_a_near_wall_time_bound() {
    let mut fixture = Fixture::new_funded(9);
    let asset = fixture.network.get_asset_id("USD");
    let funding = fixture.network.create_funding(FAULTY_CLIENT, vec![(asset, 2 * MILLION)]);
    let order = fixture.sign_order(MILLION, "100", &DEALERS[1..], &funding);
    let halted_ms = fixture.committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms);
    let expiries_ms = Rc::new(RefCell::new(Vec::new()));
    let signed_expiries_ms = expiries_ms.clone();
    fixture.change_quotes(DEALERS[1], move |quote| signed_expiries_ms.borrow_mut().push(quote.expiry_ms));
    fixture.committee.set_halted(true);
    fixture.run_for(8_000);

    fixture.send_to_coordinator(0, &order);
    fixture.run_until(|_| !expiries_ms.borrow().is_empty());

    let lifetime_ms = expiries_ms.borrow()[0] - halted_ms;
    assert!(lifetime_ms < 13_000, "lifetime_ms {lifetime_ms}");
}

/// The orders take `lifetimes_ms` in turn.
fn check_orders_trade_with_two_late_dealers(lifetimes_ms: &[Option<u64>]) {
    const DELAY_MS: u64 = 4_500;
    const ORDER_COUNT: u64 = 60;
    let mut fixture = Fixture::new(10);
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 200]);
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[MILLION; 1_000]));
    // The test is the gateway of `dealer-2`, which declines.
    let (gateway, own_gateway) = (get_gateway(DEALERS[0]), get_gateway("dealer-2"));
    let (keys, mut queue) = (derive_test_keys("dealer-2"), VecDeque::new());
    for elapsed_ms in (0..65_000).step_by(50) {
        if elapsed_ms % 500 == 0 && elapsed_ms / 500 < ORDER_COUNT {
            let mut order = create_order(&(elapsed_ms / 500).to_string(), MILLION / 10, Mode::Proven);
            order.dealers.push(parse_member("dealer-2"));
            let lifetime_ms = lifetimes_ms[(elapsed_ms / 500) as usize % lifetimes_ms.len()];
            fixture.start_order(&NewOrder { lifetime_ms, ..order });
        }
        let messages = Rc::new(RefCell::new(Vec::new()));
        let delayed_messages = messages.clone();
        fixture.simulation.set_message_filter(move |sender, envelope| {
            let is_delayed = *sender == gateway && envelope.channel == Channel::ToVenue;
            delayed_messages.borrow_mut().extend(is_delayed.then(|| envelope.clone()));
            !is_delayed
        });
        fixture.run_for(50);
        fixture.simulation.set_message_filter(|_, _| true);
        queue.extend(messages.take().into_iter().map(|message| (elapsed_ms + DELAY_MS, gateway, message)));
        for envelope in fixture.simulation.take_messages(own_gateway) {
            let Ok(ToMember::Requests(requests)) = envelope.decode() else { continue };
            let responses = requests.iter().map(|(_, request)| {
                let digest =
                    request.authorization.body.compute_digest(fixture.network.configuration.get_network_id());
                let decline =
                    UnsignedResponse::Decline { award_deadline_ms: request.authorization.body.expiry_ms };
                (digest, decline.sign(&keys.signing_key, digest))
            });
            let message = Envelope::new(envelope.peer, &ToVenue::Responses(responses.collect()));
            queue.push_back((elapsed_ms + DELAY_MS, own_gateway, message));
        }
        while let Some((_, sender, message)) = queue.pop_front_if(|(due_ms, ..)| *due_ms <= elapsed_ms) {
            fixture.simulation.send_message(sender, message);
        }
    }

    assert_eq!(fixture.count_trades() as u64, ORDER_COUNT, "the late dealers have stopped orders");
    (0..ORDER_COUNT).for_each(|index| drop(fixture.wait_for_settlement(&index.to_string(), DEALERS[1])));
}

#[test]
fn trade_with_a_prompt_dealer_while_two_others_always_answer_late() {
    check_orders_trade_with_two_late_dealers(&[None]);
}

#[test]
fn trade_short_lived_orders_while_two_dealers_always_answer_late() {
    check_orders_trade_with_two_late_dealers(&[Some(4_000)]);
}

#[test]
fn trade_short_lived_orders_once_longer_ones_have_shown_two_backlogs() {
    check_orders_trade_with_two_late_dealers(&[None, Some(4_000)]);
}

/// Holds the orders and responses of the gateway of `member`, but not its heartbeats.
pub fn hold_venue_messages(fixture: &mut Fixture, member: &str) -> HeldMessages {
    let gateway = get_gateway(member);
    hold_messages(fixture, move |sender, envelope| *sender == gateway && envelope.channel == Channel::ToVenue)
}

#[test]
fn keep_the_best_quote_of_a_running_gateway_that_is_later_than_the_longest_extension() {
    for (lifetime_ms, delay_ms) in [(None, 10_000), (Some(MAX_LIFETIME_MS), 24_000)] {
        let mut fixture = Fixture::new_funded(1);
        let messages = hold_venue_messages(&mut fixture, DEALERS[1]);
        fixture.start_order(&NewOrder { lifetime_ms, ..create_order("a", MILLION, Mode::Proven) });
        fixture.run_for(delay_ms);

        release_messages(&mut fixture, &messages);

        fixture.wait_for_settlement("a", DEALERS[1]);
    }
}

#[test]
fn trade_at_any_lifetime_without_a_running_gateway_that_never_responds() {
    for lifetime_ms in [Some(3_000), Some(7_000), Some(16_000), None, Some(MAX_LIFETIME_MS)] {
        let mut fixture = Fixture::new_funded(1);
        hold_venue_messages(&mut fixture, DEALERS[1]);

        fixture.start_order(&NewOrder { lifetime_ms, ..create_order("a", MILLION, Mode::Proven) });

        fixture.wait_for_settlement("a", DEALERS[0]);
    }
}

#[test]
fn stop_repeating_auctions_for_a_running_gateway_that_has_used_up_its_budget() {
    let mut fixture = Fixture::new(1);
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 100]);
    fixture.deposit_notes(DEALERS[0], BOND_ID, &[MILLION; 100]);
    fixture.send_call(CLIENT, Call::SetVenues { member: parse_member(CLIENT), venues: vec![0] }).unwrap();
    hold_venue_messages(&mut fixture, DEALERS[1]);
    for index in 0..100 {
        fixture.start_order(&create_order(&index.to_string(), MILLION / 10, Mode::Proven));
        fixture.run_for(1_000);
    }

    let latency_ms = measure_trade_ms(&mut fixture, "last", DEALERS[0]);

    assert!(latency_ms < 4_500, "latency_ms {latency_ms}");
}

/// Returns whether an order with the least lifetime trades, if its link takes 1 s and a dealer's gateway stopped `downtime_ms` ago.
fn trade_on_slow_link_beside_stopped_gateway(downtime_ms: u64) -> bool {
    let mut fixture = Fixture::new_funded(4);
    fixture.simulation.pause_node(get_gateway(DEALERS[1]));
    fixture.run_for(downtime_ms);

    let messages = hold_venue_messages(&mut fixture, CLIENT);
    fixture.start_order(&NewOrder { lifetime_ms: Some(3_000), ..create_order("a", MILLION, Mode::Proven) });
    fixture.run_for(1_000);
    release_messages(&mut fixture, &messages);

    matches!(fixture.wait_for_state("a", OrderStatus::is_final), OrderState::Traded(_))
}

#[test]
fn trade_a_short_lived_order_despite_a_slow_link_and_a_dead_gateway() {
    assert!(trade_on_slow_link_beside_stopped_gateway(3_500));
}

#[test]
#[should_panic(expected = "five members cannot report the dealer in time")]
fn trade_a_short_lived_order_despite_a_slow_link_and_a_gateway_that_has_just_stopped() {
    assert!(trade_on_slow_link_beside_stopped_gateway(0), "five members cannot report the dealer in time");
}

/// Returns a network whose ledger has just kept the client's matches waiting.
pub fn create_overloaded_fixture() -> Fixture {
    let mut fixture = Fixture::new_funded(1);
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 20]);
    fixture.deposit_notes(DEALERS[0], BOND_ID, &[MILLION; 100]);
    fixture.committee.set_halted(true);
    for index in 0..20 {
        let order = create_order(&index.to_string(), MILLION / 10, Mode::Proven);
        fixture.start_order(&NewOrder { dealers: vec![parse_member(DEALERS[0])], ..order });
    }
    fixture.run_for(1_500);
    fixture.committee.set_halted(false);
    fixture.run_until(|fixture| fixture.count_trades() == 20);
    fixture.run_for(1_000);
    fixture
}

#[test]
fn close_no_auction_without_a_running_gateway_after_matches_were_late() {
    for lifetime_ms in [4_000, 14_000, 22_000] {
        let mut fixture = create_overloaded_fixture();
        hold_venue_messages(&mut fixture, DEALERS[1]);

        let order = create_order("a", MILLION, Mode::Proven);
        fixture.start_order(&NewOrder { lifetime_ms: Some(lifetime_ms), ..order });

        assert_eq!(fixture.wait_for_failure("a"), Failure::Expired);
    }
}

#[test]
fn close_no_auction_without_a_running_gateway_while_the_venues_are_slow() {
    let (mut fixture, mut responses) = (Fixture::new_funded(1), Vec::new());
    let (client, dealer) = (get_gateway(CLIENT), get_gateway(DEALERS[1]));
    measure_trade_ms(&mut fixture, "a", DEALERS[1]);
    let order = create_order("b", MILLION, Mode::Proven);
    fixture.start_order(&NewOrder { lifetime_ms: Some(MAX_LIFETIME_MS), ..order });
    for _ in 0..100 {
        let messages = hold_messages(&mut fixture, move |sender, envelope| {
            (*sender == dealer && envelope.channel == Channel::ToVenue)
                || (envelope.peer == client && envelope.channel == Channel::ToMember)
        });
        fixture.run_for(450);
        responses.extend(messages.borrow_mut().extract_if(.., |(sender, _)| *sender == dealer));
        release_messages(&mut fixture, &messages);
    }

    release_messages(&mut fixture, &Rc::new(RefCell::new(responses)));

    fixture.wait_for_settlement("b", DEALERS[1]);
}

#[test]
fn leave_a_short_lived_order_its_time_for_settlement_despite_a_running_gateway_that_never_responds() {
    let mut fixture = Fixture::new_funded(1);
    hold_venue_messages(&mut fixture, DEALERS[1]);
    fixture.start_order(&NewOrder { lifetime_ms: Some(4_600), ..create_order("a", MILLION, Mode::Proven) });

    fixture.run_for(4_600 - vireo_market::timing::SETTLEMENT_RESERVE_MS + 300);

    assert_eq!(fixture.auctions.len(), 1);
}

#[test]
#[should_panic(expected = "one gateway has delayed the order by several auctions")]
fn trade_in_the_first_auction_beside_a_running_gateway_that_never_responds() {
    let mut fixture = Fixture::new_funded(1);
    hold_venue_messages(&mut fixture, DEALERS[0]);

    let latency_ms = measure_trade_ms(&mut fixture, "a", DEALERS[1]);

    assert!(latency_ms < 4_500, "one gateway has delayed the order by several auctions");
}

/// A venue ignores an invalid funding, so this also stands for a gateway that forges each one.
#[test]
#[should_panic(expected = "one gateway has delayed the order by several auctions")]
fn trade_in_the_first_auction_beside_a_dealer_that_never_funds_its_award() {
    let mut fixture = Fixture::new_funded(1);
    hold_messages(&mut fixture, |sender, envelope| {
        *sender == get_gateway(DEALERS[1]) && matches!(envelope.decode(), Ok(ToVenue::Fundings(_)))
    });

    let latency_ms = measure_trade_ms(&mut fixture, "a", DEALERS[0]);

    assert!(latency_ms < 4_500, "one gateway has delayed the order by several auctions");
}

#[test]
fn refuse_no_burst_beside_a_hung_program_directly_after_the_last_trade_of_an_overload() {
    let mut fixture = Fixture::new(1);
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 300]);
    fixture.deposit_notes(DEALERS[1], BOND_ID, &[MILLION; 1_000]);
    let create_small_order = |order_id: String| create_order(&order_id, MILLION / 10, Mode::Proven);
    fixture.start_order(&create_small_order("first".into()));
    fixture.wait_for_settlement("first", DEALERS[1]);
    fixture.committee.set_halted(true);
    (0..20).for_each(|index| _ = fixture.start_order(&create_small_order(format!("late-{index}"))));
    fixture.run_for(1_500);
    fixture.committee.set_halted(false);
    (0..20).for_each(|index| drop(fixture.wait_for_settlement(&format!("late-{index}"), DEALERS[1])));
    let gateway = get_gateway(DEALERS[0]);
    hold_messages(&mut fixture, move |_, envelope| {
        envelope.peer == gateway && envelope.channel == Channel::GatewayRequest
    });
    let mut call_ids = Vec::new();

    for index in 0..200 {
        call_ids.push(fixture.start_order(&create_small_order(index.to_string())));
        fixture.run_for(10);
    }

    let refusal_count = call_ids.into_iter().filter(|id| fixture.wait_for_reply(*id).is_err()).count();
    assert_eq!(refusal_count, 0);
}

#[test]
fn keep_the_best_quote_of_a_gateway_that_lacks_its_lease_for_two_auctions() {
    let mut fixture = Fixture::new_funded(9);
    let gateway = fixture.best_dealer_gateway;
    fixture.simulation.call_core(gateway, |core, _, _| core.set_fenced(true));
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.run_for(9_000);

    fixture.simulation.call_core(gateway, |core, _, _| core.set_fenced(false));

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
#[should_panic(expected = "one gateway has delayed the order by several auctions")]
fn trade_in_the_first_auction_beside_a_gateway_that_never_regains_its_lease() {
    let mut fixture = Fixture::new_funded(9);
    let gateway = fixture.best_dealer_gateway;
    fixture.simulation.call_core(gateway, |core, _, _| core.set_fenced(true));

    let latency_ms = measure_trade_ms(&mut fixture, "a", DEALERS[0]);

    assert!(latency_ms < 4_500, "one gateway has delayed the order by several auctions");
}

/// Returns a network whose best dealer's gateway has just restarted, and also hosts `dealer-2`, which has no program.
fn restart_gateway_with_absent_dealer(is_wiped: bool) -> Fixture {
    let mut fixture = Fixture::with_dealer_at_gateway(7, "dealer-2", DEALERS[1]).fund_members();
    fixture.run_for(3_000);
    if is_wiped {
        fixture.simulation.wipe_node(get_gateway(DEALERS[1]));
    }
    fixture.simulation.restart_node(get_gateway(DEALERS[1]));
    fixture.run_for(300);
    fixture
}

#[test]
fn keep_the_best_quote_after_a_disk_loss_although_another_dealer_of_its_gateway_has_no_program() {
    let mut fixture = restart_gateway_with_absent_dealer(true);

    fixture.start_order(&create_order("a", MILLION, Mode::Proven));

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn trade_a_sent_quote_after_a_restart_although_a_silent_dealer_of_its_gateway_does_not_return() {
    let mut fixture = Fixture::with_dealer_at_gateway(7, "dealer-2", DEALERS[1]).fund_members();
    let poll = EventPoll { cursor: None, with_receipts: true, cached_heights: Vec::new() };
    fixture.start_call("dealer-2", Call::PollEvents(poll));
    let dealers = [DEALERS[1], "dealer-2"].map(parse_member).into();
    fixture.start_order(&NewOrder { dealers, ..create_order("a", MILLION, Mode::Proven) });
    fixture.run_for(500);
    assert!(list_asked_dealers(&fixture).contains(&DEALERS[1]));

    fixture.prices.remove(DEALERS[1]);
    fixture.simulation.restart_node(get_gateway(DEALERS[1]));

    let state = fixture.wait_for_state("a", OrderStatus::is_final);
    assert!(matches!(state, OrderState::Traded(_)), "the sent quote has not traded: {state:?}");
}

#[test]
fn repeat_no_auction_for_a_dealer_without_a_program_although_another_of_its_gateway_has_one() {
    let mut fixture = restart_gateway_with_absent_dealer(false);
    let dealers = [DEALERS[0], "dealer-2"].map(parse_member).into();

    fixture.start_order(&NewOrder { dealers, ..create_order("a", MILLION, Mode::Proven) });

    fixture.wait_for_settlement("a", DEALERS[0]);
    assert_eq!(list_asked_dealers(&fixture).into_iter().filter(|dealer| *dealer == DEALERS[0]).count(), 1);
}

/// Returns whether an order trades that starts at `start_step` beside an unresponsive gateway. Earlier orders keep the leader in use.
///
/// The leader also delays its answers to polls in `late_poll_steps`.
fn trade_beside_leader_that_delays_acknowledgements(
    seed: u64,
    start_step: u64,
    max_delay_ms: u64,
    late_poll_steps: std::ops::Range<u64>,
) -> bool {
    let (mut fixture, leader) = (Fixture::new_funded(seed), get_decision_node(0, 0));
    fixture.send_call(CLIENT, Call::SetVenues { member: parse_member(CLIENT), venues: vec![0] }).unwrap();
    measure_trade_ms(&mut fixture, "a", DEALERS[1]);
    fixture.prices.remove(DEALERS[0]);
    let (dealer, poll_rounds) = (get_gateway(DEALERS[0]), Rc::new(RefCell::new(Vec::new())));
    for step in 0..150 * 450 / max_delay_ms {
        if step == start_step {
            fixture.start_order(&create_order("b", MILLION, Mode::Proven));
        } else if step + 4 < start_step && step % 4 == 0 {
            fixture.start_order(&create_order(&step.to_string(), MILLION / 10, Mode::Proven));
        }
        let (poll_rounds, is_poll_late) = (poll_rounds.clone(), late_poll_steps.contains(&step));
        // The leader answers polls at once, so that it is not replaced. Its delay grows with the gateway's timeout.
        let messages = hold_messages(&mut fixture, move |sender, envelope| {
            if let Ok(ToVenue::Poll { round, .. }) = envelope.decode() {
                poll_rounds.borrow_mut().push(round);
            }
            let is_late = matches!(envelope.decode(), Ok(ToMember::Acknowledgement { round, .. }) if is_poll_late || !poll_rounds.borrow().contains(&round));
            (step >= start_step && *sender == dealer && envelope.channel == Channel::ToVenue)
                || (*sender == leader && is_late)
        });
        fixture.run_for((50 + 15 * step).min(max_delay_ms));
        messages.borrow_mut().retain(|(sender, _)| *sender == leader);
        release_messages(&mut fixture, &messages);
    }

    matches!(fixture.wait_for_state("b", OrderStatus::is_final), OrderState::Traded(_))
}

#[test]
fn trade_beside_a_gateway_that_never_responds_although_one_leader_delays_its_acknowledgements() {
    for (seed, max_delay_ms) in (1..=4).map(|seed| (seed, 180)).chain((1..=16).map(|seed| (seed, 450))) {
        let is_traded = trade_beside_leader_that_delays_acknowledgements(seed, 0, max_delay_ms, 0..0);
        assert!(is_traded, "seed {seed}, max_delay_ms {max_delay_ms}");
    }
}

#[test]
fn trade_beside_a_gateway_that_never_responds_although_one_leader_has_feigned_an_overload() {
    assert!(
        trade_beside_leader_that_delays_acknowledgements(1, 40, 450, 0..0),
        "one leader has made the order expire"
    );
}

/// A known bug: the leader is replaced, but the overload is assumed for 30 s.
#[test]
#[should_panic(expected = "one leader has made the order expire")]
fn trade_beside_a_gateway_that_never_responds_although_one_leader_also_delays_a_poll() {
    let is_traded = trade_beside_leader_that_delays_acknowledgements(1, 40, 450, 38..41);
    assert!(is_traded, "one leader has made the order expire");
}
