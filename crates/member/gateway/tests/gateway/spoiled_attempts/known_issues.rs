//! The open bugs of auctions. Each test states the correct behaviour, and is expected to fail.

use vireo_gateway::api::*;
use vireo_market::{Order, messages::ToMember};
use vireo_protocol::{Mode, wire::Envelope};
use vireo_prover::testing::derive_test_key;

use super::{best_quote::answer_latest_request, spoil_quotes};
use crate::fixture::*;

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
