//! No rival, leader or second path makes a worse quote win.

use std::{cell::RefCell, collections::VecDeque, rc::Rc};

use vireo_decision::peer::PeerMessage;
use vireo_gateway::api::*;
use vireo_market::timing::{HEARTBEAT_INTERVAL_MS, MAX_OUTAGE_MS, MAX_WAIT_MS};
use vireo_protocol::{Mode, Side, wire::Channel};
use vireo_prover::testing::{BOND_ID, FX_ID};

use crate::{
    fixture::*,
    late_quotes::{hold_venue_messages, release_messages},
};

fn wait_for_winner(fixture: &mut Fixture, order_id: &str) -> Option<String> {
    match fixture.wait_for_state(order_id, OrderStatus::is_final) {
        OrderState::Traded(trade) => trade.counterparty.map(|member| member.as_str().to_owned()),
        _ => None,
    }
}

#[track_caller]
fn check_best_dealer_wins(fixture: &mut Fixture, order_id: &str) {
    assert_eq!(
        wait_for_winner(fixture, order_id).as_deref(),
        Some(DEALERS[1]),
        "the best quote did not trade"
    );
}

pub(super) fn answer_latest_request(fixture: &mut Fixture, dealer: &'static str, prices: &[&str]) -> Reply {
    let member = parse_member(dealer);
    let request = fixture.events.iter().rev().find_map(|event| match &event.kind {
        EventKind::Request(request) if event.member == member => Some(request),
        _ => None,
    });
    let (request, market) = (request.unwrap(), &fixture.network.market);
    let prices = (request.lines.iter().zip(prices))
        .map(|(line, price)| market.get_instrument(&line.instrument).unwrap().parse_price(price).unwrap())
        .collect();
    fixture
        .send_call(dealer, Call::Quote { member, request_id: request.request_id, prices, lifetime_ms: None })
        .unwrap()
}

#[test]
fn keep_the_shortest_lived_best_quote_if_a_rival_is_always_late() {
    let mut fixture = Fixture::with_instruction_nodes(5).fund_members();
    let limits = DealerLimits { quote_lifetime_ms: Some(2_000), ..Default::default() };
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
        fixture.run_for(2_050);
        fixture.simulation.set_message_filter(|_, _| true);
        messages.take().into_iter().for_each(|message| fixture.simulation.send_message(gateway, message));
        fixture.run_for(20);
    }

    check_best_dealer_wins(&mut fixture, "a");
}

/// Each coordinator hides the best quote and calls its auction incomplete, while the other members see that quote expire.
#[test]
fn keep_a_short_lived_best_quote_beside_a_late_rival_whose_coordinators_hide_its_expiry() {
    let mut fixture = Fixture::new_funded(5);
    crate::venue_lists::set_venues(&mut fixture, CLIENT, &[0]).unwrap();
    let limits = DealerLimits { quote_lifetime_ms: Some(3_000), ..Default::default() };
    fixture
        .send_call(DEALERS[1], Call::SetDealerLimits { member: parse_member(DEALERS[1]), limits })
        .unwrap();
    let (liars, [rival, best]) = ([0, 1].map(|index| get_decision_node(0, index)), DEALERS.map(get_gateway));
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));

    let mut queue = VecDeque::new();
    for elapsed_ms in (0..30_000).step_by(100) {
        let messages = crate::late_quotes::hold_messages(&mut fixture, move |sender, envelope| {
            envelope.channel == Channel::ToVenue
                && (*sender == rival || (*sender == best && liars.contains(&envelope.peer)))
        });
        fixture.run_for(100);
        messages.borrow_mut().retain(|(sender, _)| *sender == rival);
        queue.push_back(messages);
        if elapsed_ms >= 2_500 {
            release_messages(&mut fixture, &queue.pop_front().unwrap());
        }
    }

    check_best_dealer_wins(&mut fixture, "a");
    assert_eq!(count_requests(&fixture, DEALERS[1]), 3, "the third auction has not waived the rival at once");
}

#[test]
fn keep_the_best_quote_of_a_dealer_that_lists_one_of_two_paths() {
    let mut fixture = Fixture::new_funded(3);
    fixture.prices.remove(DEALERS[1]);
    fixture
        .send_call(DEALERS[1], Call::SetVenues { member: parse_member(DEALERS[1]), venues: vec![1] })
        .unwrap();
    fixture.start_order(&NewOrder { path_count: 2, ..create_order("a", MILLION, Mode::Proven) });
    fixture.run_for(500);
    answer_latest_request(&mut fixture, DEALERS[1], &["99.5"]);

    check_best_dealer_wins(&mut fixture, "a");
}

#[test]
fn trade_an_affordable_package_behind_an_unaffordable_one() {
    let mut fixture = Fixture::new_funded(4);
    fixture.prices.clear();
    fixture.deposit_notes(CLIENT, "EUR", &[MILLION]);
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, "USD", &[20 * MILLION]));
    let mut order = create_order("a", 10 * MILLION, Mode::Proven);
    order.lines[0].limit_price = fixture.get_bond().parse_price("120").ok();
    order.lines.push(NewOrderLine {
        instrument: FX_ID.parse().unwrap(),
        side: Side::Sell,
        quantity: MILLION,
        limit_price: Some(1),
    });
    fixture.submit_order(&order).unwrap();
    fixture.run_for(200);
    answer_latest_request(&mut fixture, DEALERS[0], &["115", "3"]);
    answer_latest_request(&mut fixture, DEALERS[1], &["100", "1.1"]);

    check_best_dealer_wins(&mut fixture, "a");
}

#[test]
fn keep_the_best_quote_through_the_longest_pause_at_any_time_between_two_heartbeats() {
    for offset_ms in (0..HEARTBEAT_INTERVAL_MS).step_by(250) {
        let mut fixture = Fixture::new_funded(2);
        fixture.run_for(offset_ms);
        fixture.simulation.pause_node(get_gateway(DEALERS[1]));
        fixture.start_order(&create_order("a", MILLION, Mode::Proven));
        fixture.run_for(fixture.network.market.quote_timeout_ms + MAX_OUTAGE_MS - 250);
        fixture.simulation.resume_node(get_gateway(DEALERS[1]));

        assert_eq!(wait_for_winner(&mut fixture, "a").as_deref(), Some(DEALERS[1]), "offset_ms {offset_ms}");
    }
}

#[test]
fn keep_the_best_quote_through_successive_pauses_under_a_quote_timeout_of_two_seconds() {
    let mut fixture = Fixture::with_quote_timeout(2, 2_000).fund_members();
    for pause_ms in [1_000, 4_000, 2_000 + MAX_WAIT_MS - 100, 5_500, 2_000 + MAX_OUTAGE_MS - 100] {
        let order_id = pause_ms.to_string();
        fixture.simulation.pause_node(get_gateway(DEALERS[1]));
        fixture.start_order(&create_order(&order_id, MILLION, Mode::Proven));
        fixture.run_for(pause_ms);
        fixture.simulation.resume_node(get_gateway(DEALERS[1]));

        check_best_dealer_wins(&mut fixture, &order_id);
        fixture.run_for(1_000);
    }
}

#[test]
#[should_panic(expected = "the best quote did not trade")]
fn keep_the_best_quote_if_its_gateway_pauses_beyond_the_longest_extension() {
    let mut fixture = Fixture::new_funded(2);
    fixture.simulation.pause_node(get_gateway(DEALERS[1]));
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.run_for(9_000);
    fixture.simulation.resume_node(get_gateway(DEALERS[1]));

    check_best_dealer_wins(&mut fixture, "a");
}

#[test]
fn trade_on_one_path_if_a_dealer_declines_to_both_venues_or_the_other_venue_is_down() {
    for is_venue_down in [false, true] {
        let mut fixture = Fixture::new_funded(3);
        for (dealer, venue) in [(DEALERS[0], 1), (DEALERS[1], 0)] {
            fixture
                .send_call(dealer, Call::SetVenues { member: parse_member(dealer), venues: vec![venue] })
                .unwrap();
        }
        if is_venue_down {
            (0..7).for_each(|index| fixture.simulation.pause_node(get_decision_node(1, index)));
        }

        fixture.start_order(&NewOrder { path_count: 2, ..create_order("a", MILLION, Mode::Proven) });

        assert!(wait_for_winner(&mut fixture, "a").is_some(), "is_venue_down {is_venue_down}");
        assert_eq!(fixture.auctions[0].1.order.get_authorization().venues.len(), 1);
    }
}

#[test]
fn keep_the_best_quote_if_two_leaders_in_turn_delay_it_past_its_expiry() {
    let mut fixture = Fixture::with_instruction_nodes(1).fund_members();
    fixture.send_call(CLIENT, Call::SetVenues { member: parse_member(CLIENT), venues: vec![0] }).unwrap();
    let limits = DealerLimits { quote_lifetime_ms: Some(2_000), ..Default::default() };
    fixture
        .send_call(DEALERS[1], Call::SetDealerLimits { member: parse_member(DEALERS[1]), limits })
        .unwrap();
    // Each leader delays its proposal by 900 ms, and withholds the certificate from all but the gateways.
    let (leaders, proposals) =
        ([0, 1].map(|index| get_decision_node(0, index)), Rc::new(RefCell::new(Vec::new())));
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    for is_delayed in [true, false].repeat(6) {
        let delayed_proposals = proposals.clone();
        fixture.simulation.set_message_filter(move |sender, envelope| {
            if !leaders.contains(sender) {
                return true;
            }
            if is_delayed && matches!(envelope.decode(), Ok(PeerMessage::Proposal(_))) {
                delayed_proposals.borrow_mut().push((*sender, envelope.clone()));
                return false;
            }
            envelope.channel != Channel::ToInstruction
                && !matches!(envelope.decode(), Ok(PeerMessage::Certificate(_)))
        });
        if is_delayed {
            fixture.run_until(|fixture| fixture.count_trades() > 0 || !proposals.borrow().is_empty());
            fixture.run_for(900);
        } else {
            for (sender, envelope) in proposals.take() {
                fixture.simulation.send_message(sender, envelope);
            }
            fixture.run_for(100);
        }
    }

    check_best_dealer_wins(&mut fixture, "a");
}

#[test]
#[should_panic(expected = "a late answer wins")]
fn accept_no_answer_that_a_dealer_gives_after_the_quote_timeout_while_its_gateway_is_paused() {
    let mut fixture = Fixture::new_funded(2);
    fixture.prices.remove(DEALERS[1]);
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.run_for(200);
    fixture.simulation.pause_node(get_gateway(DEALERS[1]));
    fixture.run_for(2_500);
    fixture.simulation.resume_node(get_gateway(DEALERS[1]));

    answer_latest_request(&mut fixture, DEALERS[1], &["99.5"]);

    assert_eq!(wait_for_winner(&mut fixture, "a").as_deref(), Some(DEALERS[0]), "a late answer wins");
}

#[test]
fn trade_on_two_paths_although_a_dealer_does_not_admit_the_client() {
    let mut fixture = Fixture::new_funded(3);
    let limits = DealerLimits { max_client_unfilled_requests: 1, ..Default::default() };
    fixture
        .send_call(DEALERS[0], Call::SetDealerLimits { member: parse_member(DEALERS[0]), limits })
        .unwrap();
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    check_best_dealer_wins(&mut fixture, "a");
    fixture.run_for(fixture.network.market.quote_timeout_ms + 4_500);

    fixture.start_order(&NewOrder { path_count: 2, ..create_order("b", MILLION, Mode::Proven) });

    check_best_dealer_wins(&mut fixture, "b");
    assert_eq!(count_requests(&fixture, DEALERS[0]), 1, "the dealer has admitted the second order");
    assert_eq!(fixture.auctions.last().unwrap().1.order.get_authorization().venues.len(), 2);
}

fn is_request_to(dealer: &str, event: &MemberEvent) -> bool {
    event.member.as_str() == dealer && matches!(event.kind, EventKind::Request(_))
}

fn count_requests(fixture: &Fixture, dealer: &str) -> usize {
    fixture.events.iter().filter(|event| is_request_to(dealer, event)).count()
}

/// Lets the best quote, that of `DEALERS[0]`, expire. Returns as the second auction starts, in which the dealers quote
/// `later_prices`.
fn expire_winning_quote(fixture: &mut Fixture, later_prices: [&'static str; 2]) {
    let limits = DealerLimits { quote_lifetime_ms: Some(2_000), ..Default::default() };
    fixture
        .send_call(DEALERS[0], Call::SetDealerLimits { member: parse_member(DEALERS[0]), limits })
        .unwrap();
    fixture.prices.insert(DEALERS[0], "99");
    fixture.simulation.pause_node(get_gateway(DEALERS[1]));
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.run_for(2_300);
    fixture.simulation.resume_node(get_gateway(DEALERS[1]));
    fixture.run_until(|fixture| count_requests(fixture, DEALERS[1]) == 1);
    fixture.prices.extend(DEALERS.into_iter().zip(later_prices));
    fixture.run_until(|fixture| count_requests(fixture, DEALERS[0]) == 2);
}

/// Lets `DEALERS[0]` win with a quote that expires. The dealers then quote `later_prices`, and the gateway of
/// `DEALERS[1]` is 1.5 s late for the second auction.
fn repeat_auction_with_late_gateway(fixture: &mut Fixture, later_prices: [&'static str; 2]) {
    expire_winning_quote(fixture, later_prices);
    fixture.simulation.pause_node(get_gateway(DEALERS[1]));
    fixture.run_for(1_500);
    fixture.simulation.resume_node(get_gateway(DEALERS[1]));
}

#[test]
fn keep_the_best_quote_of_a_late_gateway_if_a_rival_first_wins_with_a_short_lived_one() {
    // The price 200 is outside the collar, so the second auction has no winner.
    for (venues, rival_price) in [(vec![], "101"), (vec![], "200"), (vec![0, 1], "101")] {
        let mut fixture = Fixture::with_instruction_nodes(5).fund_members();
        if !venues.is_empty() {
            fixture.send_call(CLIENT, Call::SetVenues { member: parse_member(CLIENT), venues }).unwrap();
        }

        repeat_auction_with_late_gateway(&mut fixture, [rival_price, "99.5"]);

        check_best_dealer_wins(&mut fixture, "a");
    }
}

#[test]
fn sign_no_worse_winner_of_a_repeated_auction_whose_coordinator_omits_a_late_dealer() {
    let mut fixture = Fixture::with_instruction_nodes(5).fund_members();
    let liars = [0, 1].map(|index| get_decision_node(0, index));
    fixture.send_call(CLIENT, Call::SetVenues { member: parse_member(CLIENT), venues: vec![0] }).unwrap();
    // The liars never ask the best dealer.
    fixture.simulation.set_message_filter(move |sender, envelope| {
        !(liars.contains(sender) && envelope.peer == get_gateway(DEALERS[1]))
    });

    repeat_auction_with_late_gateway(&mut fixture, ["101", "99.5"]);

    check_best_dealer_wins(&mut fixture, "a");
}

#[test]
fn trade_in_the_repeated_auction_if_the_dealer_of_the_expired_quote_is_silent() {
    let mut fixture = Fixture::with_instruction_nodes(5).fund_members();
    expire_winning_quote(&mut fixture, ["99", "99.5"]);

    fixture.simulation.pause_node(get_gateway(DEALERS[0]));

    check_best_dealer_wins(&mut fixture, "a");
    let request_count = count_requests(&fixture, DEALERS[1]);
    assert_eq!(request_count, 3);
}

#[test]
fn keep_the_improved_quote_of_a_late_gateway_in_the_auction_after_an_expiry() {
    let mut fixture = Fixture::with_instruction_nodes(5).fund_members();

    repeat_auction_with_late_gateway(&mut fixture, ["99", "98"]);

    check_best_dealer_wins(&mut fixture, "a");
}

#[test]
fn keep_the_improved_quote_of_a_gateway_that_is_late_in_every_auction_after_an_expiry() {
    for delay_ms in [100, 1_500] {
        let mut fixture = Fixture::with_instruction_nodes(5).fund_members();
        expire_winning_quote(&mut fixture, ["99", "98"]);

        // Each response is `delay_ms` late, so a full auction would have it.
        let mut queue = VecDeque::new();
        for elapsed_ms in (0..10_000).step_by(100) {
            let messages = hold_venue_messages(&mut fixture, DEALERS[1]);
            fixture.run_for(100);
            queue.push_back(messages);
            if elapsed_ms >= delay_ms {
                release_messages(&mut fixture, &queue.pop_front().unwrap());
            }
        }

        check_best_dealer_wins(&mut fixture, "a");
    }
}

/// Returns a network with 30 open orders, in which the responses of the gateway of `DEALERS[0]` never arrive.
fn start_orders_with_late_rival(limits: DealerLimits) -> Fixture {
    let mut fixture = Fixture::with_instruction_nodes(5);
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 100]);
    fixture.deposit_notes(DEALERS[1], BOND_ID, &[MILLION; 1_000]);
    fixture
        .send_call(DEALERS[1], Call::SetDealerLimits { member: parse_member(DEALERS[1]), limits })
        .unwrap();
    hold_venue_messages(&mut fixture, DEALERS[0]);
    for index in 0..30 {
        fixture.start_order(&create_order(&index.to_string(), MILLION / 10, Mode::Proven));
    }
    fixture
}

#[test]
fn count_no_auction_that_is_repeated_for_a_late_rival_as_another_unfilled_request() {
    let mut fixture =
        start_orders_with_late_rival(DealerLimits { max_client_unfilled_requests: 30, ..Default::default() });

    (0..30).for_each(|index| check_best_dealer_wins(&mut fixture, &index.to_string()));
}

#[test]
fn take_no_matches_that_a_late_rival_has_let_expire_for_an_overload() {
    let mut fixture =
        start_orders_with_late_rival(DealerLimits { quote_lifetime_ms: Some(2_500), ..Default::default() });

    (0..30).for_each(|index| check_best_dealer_wins(&mut fixture, &index.to_string()));
}

#[test]
fn trade_in_the_third_auction_at_the_latest_if_a_rivals_program_hangs() {
    let mut fixture = Fixture::new_funded(5);
    let gateway = get_gateway(DEALERS[0]);
    fixture.simulation.set_message_filter(move |_, envelope| {
        envelope.peer != gateway || envelope.channel != Channel::GatewayRequest
    });
    fixture.start_order(&NewOrder {
        lifetime_ms: Some(MAX_LIFETIME_MS),
        ..create_order("a", MILLION, Mode::Proven)
    });

    check_best_dealer_wins(&mut fixture, "a");

    let request_count = count_requests(&fixture, DEALERS[1]);
    assert!(request_count <= 3, "request_count {request_count}");
}
