//! Which of a client's requests count against a dealer's limits.

use vireo_gateway::api::*;
use vireo_market::timing::{AWARD_WINDOW_MS, UNFILLED_PERIOD_MS};
use vireo_protocol::Mode;
use vireo_prover::testing::BOND_ID;

use crate::fixture::*;

const DEALER: &str = DEALERS[1];

fn create_fixture(max_client_unfilled_requests: u32) -> Fixture {
    let mut fixture = Fixture::new(1);
    fixture.deposit_notes(CLIENT, "USD", &[10 * MILLION; 40]);
    fixture.deposit_notes(DEALERS[0], BOND_ID, &[100 * MILLION; 10]);
    fixture.deposit_notes(DEALER, BOND_ID, &[MILLION; 10]);
    let limits = DealerLimits { max_client_unfilled_requests, ..Default::default() };
    fixture.send_call(DEALER, Call::SetDealerLimits { member: parse_member(DEALER), limits }).unwrap();
    fixture
}

/// Starts one order for each of `quantities` at once, and checks that `winner` wins them all.
fn trade_orders(fixture: &mut Fixture, quantities: &[u64], winner: &str) {
    let start_ms = fixture.simulation.get_time_ms();
    let order_ids = Vec::from_iter((0..quantities.len()).map(|index| format!("{start_ms}-{index}")));
    for (order_id, quantity) in order_ids.iter().zip(quantities) {
        fixture.start_order(&create_order(order_id, *quantity, Mode::Proven));
    }
    order_ids.iter().for_each(|order_id| drop(fixture.wait_for_settlement(order_id, winner)));
}

/// Lets the rival win `quantities`, and returns once the quotes of [`DEALER`] have ended.
fn lose_orders(fixture: &mut Fixture, quantities: &[u64]) {
    fixture.prices.insert(DEALER, "100");
    trade_orders(fixture, quantities, DEALERS[0]);
    fixture.run_for(fixture.network.market.quote_timeout_ms + AWARD_WINDOW_MS + 1_000);
    fixture.prices.insert(DEALER, "99");
}

#[test]
fn count_no_open_request_as_unfilled() {
    trade_orders(&mut create_fixture(3), &[MILLION / 10; 10], DEALER);
}

#[test]
fn quote_for_a_client_that_is_under_the_limits_rate_after_one_lost_list() {
    let mut fixture = create_fixture(3);
    lose_orders(&mut fixture, &[MILLION / 10; 20]);
    fixture.run_for(UNFILLED_PERIOD_MS / 2);

    fixture.submit_order(&create_order("a", MILLION / 10, Mode::Proven)).unwrap();

    let state = fixture.wait_for_state("a", OrderStatus::is_final);
    let is_best =
        matches!(state, OrderState::Traded(trade) if trade.counterparty == Some(parse_member(DEALER)));
    assert!(is_best, "a client under the limit's rate is declined");
}

#[test]
fn show_a_dealer_requests_only_at_the_limits_rate_after_a_lost_list() {
    let mut fixture = create_fixture(3);
    lose_orders(&mut fixture, &[MILLION / 10; 20]);
    fixture.run_for(UNFILLED_PERIOD_MS / 2);

    lose_orders(&mut fixture, &[MILLION / 10; 20]);

    assert_eq!(fixture.list_requests(DEALER).len(), 21);
}

#[test]
fn decline_a_client_for_at_most_a_minute_after_its_requests_have_ended_unfilled() {
    let mut fixture = create_fixture(3);
    lose_orders(&mut fixture, &[MILLION / 10; 20]);

    // One more token is refilled in a third of the period.
    fixture.run_for(UNFILLED_PERIOD_MS + UNFILLED_PERIOD_MS / 3);

    trade_orders(&mut fixture, &[MILLION / 10], DEALER);
}

/// They have the same power of two as the holding of [`DEALER`], which covers each.
const LARGE_QUANTITIES: [u64; 4] = [6 * MILLION, 7 * MILLION, 8 * MILLION, 9 * MILLION];

#[test]
fn count_no_lost_quote_as_a_probe_of_the_holding() {
    let mut fixture = create_fixture(2_000);
    lose_orders(&mut fixture, &LARGE_QUANTITIES);

    trade_orders(&mut fixture, &[95 * MILLION / 10], DEALER);
}

#[test]
#[should_panic(expected = "the guard against probing has declined a funded quote")]
fn quote_for_a_covered_request_after_four_just_above_the_holding() {
    let mut fixture = create_fixture(2_000);
    lose_orders(&mut fixture, &[101, 102, 103, 104].map(|tenths| tenths * MILLION / 10));

    fixture.submit_order(&create_order("a", 9 * MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_state("a", OrderStatus::is_final);

    assert!(
        !fixture.has_reply(&Reply::Quote(QuoteState::Declined(DeclineReason::ClientLimit))),
        "the guard against probing has declined a funded quote"
    );
}
