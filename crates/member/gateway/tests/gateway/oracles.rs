//! What a member with a modified gateway can learn of its counterparty's holdings, prices and notes.

use vireo_gateway::api::*;
use vireo_market::messages::{ToMember, ToVenue};
use vireo_protocol::{
    Mode, Submission,
    wire::{Envelope, encode},
};
use vireo_prover::testing::BOND_ID;

use crate::{fixture::*, modified_gateway::FAULTY_CLIENT};

/// Above the jitter of the simulated network, and far below a quote's wait for notes.
const MAX_TIME_DIFFERENCE_MS: u64 = 30;

/// Sends two equal orders, of which the second waits for notes if the dealer can fund only one.
///
/// Returns each message to the client, without its order digest, and its time.
fn record_view(holding: u64, limit: &str, cash: u64, is_polled: bool) -> Vec<(Vec<u8>, u64)> {
    let mut fixture = Fixture::with_instruction_nodes(1);
    fixture.deposit_notes(DEALERS[1], BOND_ID, &[holding]);
    let (split, funding) = fixture.create_unsubmitted_split(cash);
    fixture.committee.submit(&Submission::Payment(split));
    fixture.run_for(200);
    for venue in 0..2 {
        let order = fixture.sign_order(MILLION, limit, &[DEALERS[1]], &funding);
        fixture.send_to_coordinator(venue, &order);
        for index in (0..7).filter(|_| is_polled) {
            let poll = ToVenue::Poll {
                round: 1,
                backup_mask: 1 << 6,
                overdue_orders: vec![(order.clone().into(), None)],
            };
            fixture.simulation.send_message(
                get_gateway(FAULTY_CLIENT),
                Envelope::new(get_decision_node(venue, index), &poll),
            );
        }
    }
    let mut view = Vec::new();
    for time_ms in (0..3_000).step_by(10) {
        fixture.run_for(10);
        for mut message in fixture.take_venue_messages() {
            if let ToMember::Unmatched(results) = &mut message {
                results.iter_mut().for_each(|(order_digest, _)| *order_digest = Default::default());
            }
            view.push((encode(&message), time_ms));
        }
    }
    view
}

fn is_same_view(left: &[(Vec<u8>, u64)], right: &[(Vec<u8>, u64)]) -> bool {
    left.len() == right.len()
        && (left.iter().zip(right))
            .all(|(left, right)| left.0 == right.0 && left.1.abs_diff(right.1) <= MAX_TIME_DIFFERENCE_MS)
}

#[test]
fn show_the_same_no_match_reasons_at_the_same_times_whatever_the_dealer_answers() {
    for is_polled in [false, true] {
        let declined = record_view(MILLION - 1, "110", 2 * MILLION, is_polled);

        assert!(
            is_same_view(&declined, &record_view(MILLION, "99", 2 * MILLION, is_polled)),
            "outside the limit"
        );
        assert!(is_same_view(&declined, &record_view(MILLION, "110", 1, is_polled)), "beyond the funds");
        assert!(!is_same_view(&declined, &record_view(MILLION, "110", 2 * MILLION, is_polled)), "matched");
    }
}

#[test]
fn hide_the_quotes_of_an_order_whose_notes_the_ledger_refuses() {
    let byte_counts =
        [(MILLION, "99.75"), (MILLION, "111"), (1, "99.75")].map(|(rival_holding, rival_price)| {
            let mut fixture = Fixture::with_instruction_nodes(2);
            fixture.pass_note_checks();
            fixture.deposit_notes(DEALERS[0], BOND_ID, &[rival_holding]);
            fixture.deposit_notes(DEALERS[1], BOND_ID, &[MILLION]);
            fixture.prices.insert(DEALERS[0], rival_price);
            let (_, funding) = fixture.create_unsubmitted_split(2 * MILLION);
            let order = fixture.sign_order(MILLION, "110", &DEALERS, &funding);
            fixture.send_to_coordinator(0, &order);
            fixture.run_for(1_000);

            let bytes = encode(&fixture.take_venue_messages());
            for price in fixture.prices.values() {
                let price_bytes = fixture.get_bond().parse_price(price).unwrap().to_le_bytes();
                assert!(
                    !bytes.windows(8).any(|window| window == price_bytes),
                    "price {price} is in plaintext"
                );
            }
            assert_eq!(fixture.count_refusals(), 1);
            bytes.len()
        });
    assert_eq!(byte_counts, [byte_counts[0]; 3]);
}

#[test]
fn show_only_the_losing_quotes_within_the_limit() {
    let mut fixture = Fixture::with_instruction_nodes(3).fund_members();
    for (limit, expected_count) in [("99.75", 2), ("99.74", 1)] {
        let mut order = create_order(limit, MILLION, Mode::Proven);
        order.lines[0].limit_price = fixture.get_bond().parse_price(limit).ok();
        fixture.submit_order(&order).unwrap();
        fixture.wait_for_settlement(limit, DEALERS[1]);

        let state = &fixture.list_order_statuses(limit)[0].state;
        assert!(
            matches!(state, OrderState::Matched { quotes, .. } if quotes.len() == expected_count),
            "{limit}"
        );
    }
}

/// Returns the largest quantity for which an order that never trades matches, by bisection.
fn measure_holding(holding: u64) -> u64 {
    let mut fixture = Fixture::new(4);
    fixture.pass_note_checks();
    // No refusal reaches the dealer, as if every order preceded the first one.
    fixture.is_instructing = false;
    fixture.deposit_notes(DEALERS[1], BOND_ID, &[holding]);
    let (_, funding) = fixture.create_unsubmitted_split(30 * MILLION);
    let mut quantity = 0;
    for bit in (14..31).rev() {
        let order = fixture.sign_order(quantity | 1 << bit, "110", &[DEALERS[1]], &funding);
        fixture.send_to_coordinator(0, &order);
        fixture.run_for(800);
        if fixture.take_venue_messages().iter().any(|message| matches!(message, ToMember::Matched { .. })) {
            quantity |= 1 << bit;
        }
    }

    fixture.is_instructing = true;
    fixture.deposit_notes(CLIENT, "USD", &[13 * MILLION]);
    let order =
        NewOrder { dealers: vec![parse_member(DEALERS[1])], ..create_order("a", holding, Mode::Proven) };
    fixture.submit_order(&order).unwrap();
    fixture.wait_for_settlement("a", DEALERS[1]);
    quantity
}

#[test]
fn hide_a_change_of_a_holding_from_a_bisection_and_still_sell_all_of_it() {
    let [before, after, halved] = [10 * MILLION, 99 * MILLION / 10, 5 * MILLION].map(measure_holding);

    assert_eq!(before, after);
    assert_ne!(before, halved);
}

#[test]
fn show_no_input_note_of_the_client_in_a_request() {
    let mut fixture = Fixture::new_funded(5);
    let mut order = create_order("a", MILLION, Mode::Proven);
    // The test holds this dealer's gateway key.
    order.dealers.push(parse_member("dealer-2"));

    fixture.submit_order(&order).unwrap();
    fixture.wait_for_settlement("a", DEALERS[1]);

    let authorization = fixture.auctions[0].1.order.get_authorization();
    let envelopes = fixture.simulation.take_messages(get_gateway("dealer-2"));
    let has_bytes = |bytes: Vec<u8>| {
        envelopes.iter().any(|envelope| envelope.payload.windows(bytes.len()).any(|window| window == bytes))
    };
    assert!(has_bytes(encode(&authorization.lines)));
    for input in &authorization.inputs {
        assert!(!has_bytes(encode(&input.origin)) && !has_bytes(encode(&input.commitment)));
    }
}

/// Makes two small trades while three unfilled orders for `quantity` are open at a dealer that holds `notes`.
///
/// Returns each auction's time with the number of the dealer's inputs, and then the ledger's record count.
fn record_probe_trades(notes: &[u64], quantity: u64) -> Vec<(Vec<u8>, u64)> {
    let mut fixture = Fixture::new(6);
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 16]);
    fixture.deposit_notes(DEALERS[1], BOND_ID, notes);
    let create_dealer_order = |order_id: &str, quantity| NewOrder {
        dealers: vec![parse_member(DEALERS[1])],
        ..create_order(order_id, quantity, Mode::Proven)
    };
    for order_id in ["a", "b", "c"] {
        let mut order = create_dealer_order(order_id, quantity);
        order.lines[0].limit_price = fixture.get_bond().parse_price("1").ok();
        fixture.start_order(&order);
        fixture.run_for(40);
    }
    let (start_ms, mut view) = (fixture.simulation.get_time_ms(), Vec::new());
    for (index, order_id) in ["d", "e"].into_iter().enumerate() {
        fixture.start_order(&create_dealer_order(order_id, MILLION / 1_000));
        fixture.run_until(|fixture| fixture.auctions.len() > index);
        let input_count =
            fixture.auctions[index].1.select_winner().unwrap().winner.quote.authorization.body.inputs.len()
                as u64;
        view.push((encode(&input_count), fixture.simulation.get_time_ms() - start_ms));
    }
    fixture.run_for(2_000);
    assert_eq!((fixture.count_trades(), fixture.auctions.len()), (2, 2), "quantity {quantity}");
    view.push((encode(&(fixture.count_events(|_| true) as u64)), 0));
    view
}

/// Sweeps the unfilled quantity across each of `notes`, a third of their total of 10 million, and that total.
fn assert_same_probe_trades(notes: &[u64]) {
    let expected = record_probe_trades(notes, MILLION / 1_000);
    for tenth_count in [9, 25, 33, 35, 99, 101, 200] {
        let view = record_probe_trades(notes, tenth_count * MILLION / 10);
        assert!(is_same_view(&view, &expected), "{tenth_count} tenths: {view:?}, expected {expected:?}");
    }
}

#[test]
fn hide_how_an_unfilled_quantity_compares_with_a_single_note() {
    assert_same_probe_trades(&[10 * MILLION]);
}

#[test]
fn hide_how_an_unfilled_quantity_compares_with_several_notes() {
    assert_same_probe_trades(&[MILLION, 2 * MILLION, 3 * MILLION, 4 * MILLION]);
}
