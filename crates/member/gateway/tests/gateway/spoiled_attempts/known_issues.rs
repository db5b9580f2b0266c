//! The open bugs of auctions. Each test states the correct behaviour, and is expected to fail.

use std::{cell::RefCell, rc::Rc};

use vireo_gateway::api::*;
use vireo_market::{Order, messages::ToMember};
use vireo_protocol::{
    Mode, Side,
    wire::{Channel, Envelope},
};
use vireo_prover::testing::{FX_ID, derive_test_key};

use super::spoil_quotes;
use crate::fixture::*;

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

fn answer_latest_request(fixture: &mut Fixture, dealer: &'static str, prices: &[&str]) -> Reply {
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

/// Sends the request of `order` from one decision node, and returns the reply to an answer after `delay_ms`.
fn ask_dealer(fixture: &mut Fixture, order: &Order, delay_ms: u64) -> Reply {
    let message = ToMember::Requests(vec![(derive_test_key(DEALERS[1]), order.request.clone().into())]);
    fixture
        .simulation
        .send_message(get_decision_node(0, 0), Envelope::new(get_gateway(DEALERS[1]), &message));
    fixture.run_for(delay_ms);
    answer_latest_request(fixture, DEALERS[1], &["99.5"])
}

fn create_signed_order() -> (Fixture, Order) {
    let mut fixture = Fixture::new_funded(1);
    fixture.prices.clear();
    let (_, funding) = fixture.create_unsubmitted_split(2 * MILLION);
    let order = fixture.sign_order(MILLION, "110", &DEALERS, &funding);
    (fixture, order)
}

#[test]
#[should_panic(expected = "a signed quote is declined")]
fn report_no_signed_quote_as_declined_after_a_restart() {
    let (mut fixture, order) = create_signed_order();
    assert_eq!(ask_dealer(&mut fixture, &order, 100), Reply::Quote(QuoteState::Sent));
    fixture.run_for(100);
    fixture
        .send_call(DEALERS[1], Call::SetKillSwitch { member: parse_member(DEALERS[1]), is_on: true })
        .unwrap();
    fixture.simulation.restart_node(get_gateway(DEALERS[1]));
    fixture.run_for(1_000);

    let reply = ask_dealer(&mut fixture, &order, 100);

    assert!(!matches!(reply, Reply::Quote(QuoteState::Declined(_))), "a signed quote is declined");
}

#[test]
#[should_panic(expected = "a late request is quoted")]
fn sign_no_quote_for_a_late_request_after_a_restart() {
    let (mut fixture, order) = create_signed_order();
    assert_eq!(ask_dealer(&mut fixture, &order, 1_300), Reply::Quote(QuoteState::Late));
    fixture.simulation.restart_node(get_gateway(DEALERS[1]));
    fixture.run_for(1_000);
    fixture.change_quotes(DEALERS[1], |_| panic!("a late request is quoted"));

    ask_dealer(&mut fixture, &order, 100);
    fixture.run_for(100);
}

#[test]
#[should_panic(expected = "the best quote did not trade")]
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

#[test]
#[should_panic(expected = "the best quote did not trade")]
fn keep_the_best_quote_if_its_gateway_pauses_beyond_the_longest_extension() {
    let mut fixture = Fixture::new_funded(2);
    fixture.simulation.pause_node(get_gateway(DEALERS[1]));
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.run_for(5_500);
    fixture.simulation.resume_node(get_gateway(DEALERS[1]));

    check_best_dealer_wins(&mut fixture, "a");
}

#[test]
#[should_panic(expected = "the best quote did not trade")]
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
#[should_panic(expected = "the best quote did not trade")]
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
#[should_panic(expected = "the refused quote has no last state")]
fn expire_a_refused_quote_whose_dealer_wins_the_repeated_auction() {
    let mut fixture = Fixture::new_funded(5);
    spoil_quotes(&mut fixture, 1);
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.wait_for_settlement("a", DEALERS[1]);
    fixture.run_for(12_000);

    assert!(
        fixture.list_quote_states(DEALERS[1]).contains(&QuoteState::Expired),
        "the refused quote has no last state"
    );
}

#[test]
#[should_panic(expected = "the dealer fails every first match")]
fn exclude_a_dealer_that_fails_the_first_match_of_every_order() {
    let mut fixture = Fixture::new_funded(6);
    for index in 0..12 {
        spoil_quotes(&mut fixture, 1);
        fixture.start_order(&create_order(&index.to_string(), MILLION / 10, Mode::Proven));
        fixture.run_for(2_500);
    }

    assert!(fixture.count_refusals() < 12, "the dealer fails every first match");
}

#[test]
#[should_panic(expected = "the repeated request is declined")]
fn show_prices_for_a_request_that_is_repeated_after_a_restart() {
    let mut fixture = Fixture::new_funded(7);
    let call =
        Call::RequestPrices { member: parse_member(CLIENT), order: create_order("a", MILLION, Mode::Proven) };
    fixture.send_call(CLIENT, call.clone()).unwrap();
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.run_for(1_000);

    let Ok(Reply::Prices(report)) = fixture.send_call(CLIENT, call) else { panic!("the call failed") };

    assert!(
        !report.answers.iter().any(|(_, answer)| matches!(answer, PriceAnswer::Declined)),
        "the repeated request is declined"
    );
}
