//! A member's awards, orders and payments share one holding.

use vireo_gateway::api::*;
use vireo_protocol::{Mode, Side};
use vireo_prover::testing::BOND_ID;

use crate::{deadlines::create_long_order, fixture::*};

/// It quotes the best price.
const DEALER: &str = DEALERS[1];
const HOLDING: u64 = 10 * MILLION;

fn start_bond_transfer(fixture: &mut Fixture, member: &'static str, payment_id: &str, amount: u64) -> u64 {
    let action = PaymentAction::Transfer { payee: parse_member(DEALERS[0]), amount };
    let (payment_id, asset) = (payment_id.to_owned(), BOND_ID.parse().unwrap());
    let payment = NewPayment { payment_id, asset, action, reference: String::new() };
    fixture.start_call(member, Call::SubmitPayment { member: parse_member(member), payment })
}

/// Starts a sale of `member` to `DEALERS[0]`.
fn start_sale(fixture: &mut Fixture, member: &'static str, order_id: &str, quantity: u64) {
    let mut order = NewOrder { dealers: vec![parse_member(DEALERS[0])], ..create_long_order(order_id) };
    (order.lines[0].side, order.lines[0].quantity) = (Side::Sell, quantity);
    fixture.send_call(member, Call::SubmitOrder { member: parse_member(member), order }).unwrap();
}

fn list_request_ids(fixture: &Fixture, dealer: &str, reference: &str) -> Vec<vireo_crypto::Digest> {
    let events = fixture.events.iter().filter(|event| event.member.as_str() == dealer);
    let request_ids = events.filter_map(|event| match &event.kind {
        EventKind::Request(request) if request.reference == reference => Some(request.request_id),
        _ => None,
    });
    request_ids.collect()
}

/// Makes `DEALERS[0]` quote for request number `index` of the order `reference`.
fn answer_request(fixture: &mut Fixture, reference: &str, index: usize) {
    fixture.run_until(|fixture| list_request_ids(fixture, DEALERS[0], reference).len() > index);
    let request_id = list_request_ids(fixture, DEALERS[0], reference)[index];
    let (member, prices) = (parse_member(DEALERS[0]), vec![fixture.get_bond().parse_price("99.75").unwrap()]);
    _ = fixture.send_call(DEALERS[0], Call::Quote { member, request_id, prices, lifetime_ms: None });
}

#[test]
fn keep_a_sent_quote_fundable_while_its_dealer_transfers_the_holding() {
    for (amount, is_transfer_covered) in [(HOLDING, false), (HOLDING - MILLION, true)] {
        let mut fixture = Fixture::new_funded(1);
        fixture.prices.remove(DEALERS[0]);
        fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
        fixture.run_until(|fixture| fixture.has_reply(&Reply::Quote(QuoteState::Sent)));

        let call_id = start_bond_transfer(&mut fixture, DEALER, "t", amount);
        fixture.run_for(600);
        assert_eq!(fixture.take_reply(call_id).is_some(), is_transfer_covered, "amount {amount}");
        answer_request(&mut fixture, "a", 0);

        fixture.wait_for_settlement("a", DEALER);
        if !is_transfer_covered {
            assert_eq!(fixture.wait_for_reply(call_id).unwrap_err().code, ErrorCode::InsufficientFunds);
        }
    }
}

#[test]
fn apply_a_waiting_transfer_after_the_earlier_quotes_and_sign_no_later_one_against_it() {
    let mut fixture = Fixture::new_funded(2);
    fixture.prices.insert(DEALER, "100");
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("a", DEALERS[0]);
    let call_id = start_bond_transfer(&mut fixture, DEALER, "t", HOLDING);
    fixture.run_for(100);
    fixture.prices.insert(DEALER, "99");

    fixture.submit_order(&create_order("b", MILLION, Mode::Proven)).unwrap();

    fixture.wait_for_settlement("b", DEALERS[0]);
    assert!(fixture.has_reply(&Reply::Quote(QuoteState::Declined(DeclineReason::Insufficient))));
    assert!(fixture.take_reply(call_id).is_none(), "the transfer has preceded the end of the first quote");
    assert!(matches!(fixture.wait_for_reply(call_id), Ok(Reply::Receipt(_))));
    assert_eq!(fixture.list_quote_states(DEALER), [QuoteState::Lost]);
}

#[test]
fn keep_a_quote_fundable_that_was_sent_between_two_transfers() {
    let mut fixture = Fixture::new_funded(2);
    fixture.prices.insert(DEALER, "100");
    fixture.submit_order(&create_order("lost", 2 * MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("lost", DEALERS[0]);
    start_bond_transfer(&mut fixture, DEALER, "first", HOLDING - MILLION);
    fixture.run_for(100);
    fixture.prices.insert(DEALER, "99");
    fixture.prices.remove(DEALERS[0]);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(200);

    let call_id = start_bond_transfer(&mut fixture, DEALER, "second", MILLION);
    fixture.run_for(500);

    assert!(fixture.take_reply(call_id).is_none(), "the second transfer has taken the quoted amount");
    answer_request(&mut fixture, "a", 0);
    fixture.wait_for_settlement("a", DEALER);
}

#[test]
fn fund_an_award_before_its_dealers_queued_orders() {
    for quantity in [HOLDING, HOLDING / 2] {
        let mut fixture = Fixture::new_funded(3);
        fixture.prices.remove(DEALERS[0]);
        (0..16).for_each(|index| start_sale(&mut fixture, DEALER, &format!("own-{index}"), quantity));

        fixture.submit_order(&create_order("a", 6 * MILLION, Mode::Proven)).unwrap();
        answer_request(&mut fixture, "a", 0);

        fixture.wait_for_settlement("a", DEALER);
        assert_eq!(list_request_ids(&fixture, DEALER, "a").len(), 1, "quantity {quantity}");
    }
}

#[test]
fn repeat_a_dealers_own_order_only_once_for_awards_that_the_holding_covers_beside_it() {
    for (amounts, quantity) in [(&[HOLDING][..], HOLDING / 100), (&[HOLDING / 5; 5], HOLDING / 10 * 9)] {
        let mut fixture = Fixture::with_quote_timeout(4, 20_000);
        fixture.deposit_notes(CLIENT, "USD", &[MILLION]);
        fixture.deposit_notes(DEALERS[0], "USD", &[2 * HOLDING]);
        fixture.deposit_notes(DEALER, BOND_ID, amounts);
        fixture.prices.remove(DEALERS[0]);
        start_sale(&mut fixture, DEALER, "own", quantity);

        for order_id in ["a", "b", "c"] {
            let order = create_order(order_id, MILLION / 100, Mode::Proven);
            fixture.submit_order(&NewOrder { dealers: vec![parse_member(DEALER)], ..order }).unwrap();
            fixture.wait_for_settlement(order_id, DEALER);
            fixture.run_for(2_000);
        }

        assert_eq!(list_request_ids(&fixture, DEALERS[0], "own").len(), 2, "quantity {quantity}");
        answer_request(&mut fixture, "own", 1);
        fixture.wait_for_settlement("own", DEALERS[0]);
    }
}

#[test]
fn apply_a_transfer_that_the_holding_covers_beside_orders_that_wait_for_a_failed_venue() {
    for (amounts, quantities, timeout_ms) in
        [(&[HOLDING / 4; 4][..], &[MILLION, 8 * MILLION][..], 2_500), (&[HOLDING], &[MILLION], 12_000)]
    {
        let mut fixture = Fixture::new(5);
        fixture.deposit_notes(CLIENT, BOND_ID, amounts);
        fixture.set_venues_paused(true);
        for quantity in quantities {
            start_sale(&mut fixture, CLIENT, &quantity.to_string(), *quantity);
        }

        let call_id = start_bond_transfer(&mut fixture, CLIENT, "t", 1_000);
        fixture.run_for(timeout_ms);

        let reply = fixture.take_reply(call_id);
        assert!(matches!(reply, Some(Ok(Reply::Receipt(_)))), "quantities {quantities:?}: {reply:?}");
    }
}

#[test]
fn cancel_no_first_auction_for_a_transfer() {
    let mut fixture = Fixture::with_quote_timeout(6, 10_000);
    fixture.deposit_notes(CLIENT, BOND_ID, &[HOLDING]);
    fixture.deposit_notes(DEALERS[0], "USD", &[HOLDING]);
    fixture.prices.clear();
    start_sale(&mut fixture, CLIENT, "a", MILLION);
    let call_id = start_bond_transfer(&mut fixture, CLIENT, "t", 1_000);
    fixture.run_for(8_000);

    answer_request(&mut fixture, "a", 0);

    fixture.wait_for_settlement("a", DEALERS[0]);
    assert_eq!(list_request_ids(&fixture, DEALERS[0], "a").len(), 1);
    assert!(matches!(fixture.wait_for_reply(call_id), Ok(Reply::Receipt(_))));
}

/// Starts a sale "a" of 6 million from one note during an outage of the venues, and runs `start_later_requests`.
/// Checks that the sale settles after the outage.
fn settle_sale_after_outage<T>(start_later_requests: impl FnOnce(&mut Fixture) -> T) -> (Fixture, T) {
    let mut fixture = Fixture::new(7);
    fixture.deposit_notes(CLIENT, BOND_ID, &[HOLDING]);
    fixture.deposit_notes(DEALERS[0], "USD", &[HOLDING]);
    fixture.set_venues_paused(true);
    start_sale(&mut fixture, CLIENT, "a", 6 * MILLION);
    let result = start_later_requests(&mut fixture);
    fixture.run_for(14_000);
    fixture.set_venues_paused(false);

    let state = fixture.wait_for_state("a", OrderStatus::is_final);

    assert!(matches!(state, OrderState::Traded(_)), "a later request has taken the order's funds: {state:?}");
    (fixture, result)
}

#[test]
fn keep_the_funds_of_an_order_that_has_yielded_its_notes_to_a_small_transfer() {
    let (mut fixture, [large_id, small_id]) = settle_sale_after_outage(|fixture| {
        let large_id = start_bond_transfer(fixture, CLIENT, "large", 8 * MILLION);
        fixture.run_for(1_000);
        [large_id, start_bond_transfer(fixture, CLIENT, "small", 1_000)]
    });

    assert!(matches!(fixture.take_reply(small_id), Some(Ok(Reply::Receipt(_)))));
    assert_eq!(fixture.wait_for_reply(large_id).unwrap_err().code, ErrorCode::InsufficientFunds);
}

#[test]
fn keep_the_funds_of_an_order_that_has_yielded_its_notes_from_a_later_order() {
    let (mut fixture, _) = settle_sale_after_outage(|fixture| {
        start_sale(fixture, CLIENT, "large", 8 * MILLION);
        start_bond_transfer(fixture, CLIENT, "small", 1_000)
    });

    let state = fixture.wait_for_state("large", OrderStatus::is_final);
    assert!(matches!(state, OrderState::Failed { failure: Failure::Unfunded, .. }), "{state:?}");
}

#[test]
fn keep_the_funds_of_an_order_from_before_a_takeover_from_a_later_transfer() {
    let (mut fixture, call_id) = settle_sale_after_outage(|fixture| {
        fixture.run_for(500);
        fixture.take_over(CLIENT);
        fixture.resend_calls();
        fixture.run_for(500);
        start_bond_transfer(fixture, CLIENT, "large", 8 * MILLION)
    });

    assert_eq!(fixture.wait_for_reply(call_id).unwrap_err().code, ErrorCode::InsufficientFunds);
}

#[test]
fn keep_the_funds_of_an_order_that_waited_for_a_note_before_a_takeover() {
    for is_transfer in [false, true] {
        let (mut fixture, _) = settle_sale_after_outage(|fixture| {
            start_sale(fixture, CLIENT, "waiting", 2 * MILLION);
            fixture.run_for(500);
            if is_transfer {
                start_bond_transfer(fixture, CLIENT, "later", 3 * MILLION);
            } else {
                let mut order = create_long_order("later");
                (order.lines[0].side, order.lines[0].quantity) = (Side::Sell, 3 * MILLION);
                order.lifetime_ms = order.lifetime_ms.map(|lifetime_ms| lifetime_ms / 2);
                fixture.submit_order(&order).unwrap();
            }
            fixture.run_for(500);
            fixture.take_over(CLIENT);
            fixture.resend_calls();
        });

        let state = fixture.wait_for_state("waiting", OrderStatus::is_final);

        assert!(matches!(state, OrderState::Traded(_)), "is_transfer {is_transfer}: {state:?}");
    }
}

#[test]
fn apply_a_waiting_transfer_once_an_order_that_has_yielded_its_notes_is_cancelled() {
    let mut fixture = Fixture::new(7);
    fixture.deposit_notes(CLIENT, BOND_ID, &[HOLDING]);
    fixture.set_venues_paused(true);
    start_sale(&mut fixture, CLIENT, "a", 6 * MILLION);
    let large_id = start_bond_transfer(&mut fixture, CLIENT, "large", 8 * MILLION);
    let small_id = start_bond_transfer(&mut fixture, CLIENT, "small", 1_000);
    assert!(matches!(fixture.wait_for_reply(small_id), Ok(Reply::Receipt(_))));

    fixture.start_call(CLIENT, Call::CancelOrder { member: parse_member(CLIENT), order_id: "a".to_owned() });

    assert!(matches!(fixture.wait_for_reply(large_id), Ok(Reply::Receipt(_))));
}
