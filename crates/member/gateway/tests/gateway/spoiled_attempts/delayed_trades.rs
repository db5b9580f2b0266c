//! A correct dealer's matches fail because certified trades reach the ledger late.

use vireo_gateway::api::{Call, DealerLimits, OrderState, OrderStatus};
use vireo_market::messages::ToVenue;
use vireo_protocol::{Mode, Submission};
use vireo_prover::{BatchDraft, testing::BOND_ID};

use crate::fixture::*;

/// Submits `draft`, which the ledger may refuse as expired.
fn submit_late_batch(fixture: &mut Fixture, draft: BatchDraft) {
    let batch = fixture.network.complete_batch(draft);
    fixture.committee.submit(&Submission::Instructions(batch));
}

fn resume_instructing(fixture: &mut Fixture) {
    fixture.is_instructing = true;
    for (_, draft) in std::mem::take(&mut fixture.withheld_batches) {
        submit_late_batch(fixture, draft);
    }
}

fn wait_for_winner(fixture: &mut Fixture, order_id: &str) -> String {
    match fixture.wait_for_state(order_id, OrderStatus::is_final) {
        OrderState::Traded(trade) => trade.counterparty.unwrap().as_str().to_owned(),
        state => panic!("order {order_id} ended as {state:?}"),
    }
}

/// Starts the order "a", whose best quotes last 2.5 s, and withholds its batches.
fn start_order_with_short_lived_quotes() -> Fixture {
    let mut fixture = Fixture::new_funded(1);
    let limits = DealerLimits { quote_lifetime_ms: Some(2_500), ..Default::default() };
    fixture
        .send_call(DEALERS[1], Call::SetDealerLimits { member: parse_member(DEALERS[1]), limits })
        .unwrap();
    fixture.is_instructing = false;
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture
}

/// Delays each batch of that order by 3 s for `duration_ms`.
fn delay_short_lived_quotes(duration_ms: u64) -> Fixture {
    let mut fixture = start_order_with_short_lived_quotes();
    for _ in 0..duration_ms / 100 {
        fixture.run_for(100);
        let now_ms = fixture.simulation.get_time_ms();
        let batches = fixture.withheld_batches.extract_if(.., |(time_ms, _)| *time_ms + 3_000 <= now_ms);
        for (_, draft) in Vec::from_iter(batches) {
            submit_late_batch(&mut fixture, draft);
        }
    }
    resume_instructing(&mut fixture);
    fixture
}

#[test]
fn keep_the_best_dealer_whose_quotes_expire_on_their_way_to_the_ledger_for_eleven_seconds() {
    let mut fixture = delay_short_lived_quotes(11_000);

    assert_eq!(wait_for_winner(&mut fixture, "a"), DEALERS[1]);
}

#[test]
fn trade_with_the_next_dealer_if_every_best_quote_expires_on_its_way_to_the_ledger() {
    let mut fixture = delay_short_lived_quotes(23_000);

    assert_eq!((fixture.count_trades(), wait_for_winner(&mut fixture, "a").as_str()), (1, DEALERS[0]));
}

fn take_next_batch(fixture: &mut Fixture) -> BatchDraft {
    fixture.run_until(|fixture| !fixture.withheld_batches.is_empty());
    fixture.withheld_batches.remove(0).1
}

#[test]
fn keep_the_best_dealer_whose_quotes_expire_in_two_long_halts() {
    let mut fixture = start_order_with_short_lived_quotes();
    for _ in 0..2 {
        let batch = take_next_batch(&mut fixture);
        fixture.committee.set_halted(true);
        fixture.run_for(8_000);
        fixture.withheld_batches.clear();
        submit_late_batch(&mut fixture, batch);
        fixture.committee.set_halted(false);
    }
    fixture.is_instructing = true;

    assert_eq!((wait_for_winner(&mut fixture, "a").as_str(), fixture.count_refusals()), (DEALERS[1], 2));
}

/// Wipes the best dealer's gateway while two of its trades are in flight. Each then reaches the ledger after a halt of
/// `halt_ms`, just before a match of the order "c" on the same note.
fn reuse_notes_in_flight_twice(halt_ms: u64) -> String {
    let (mut fixture, gateway) = (Fixture::new(1), get_gateway(DEALERS[1]));
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 3]);
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[MILLION; 3]));
    fixture.is_instructing = false;
    let earlier_batches = ["a", "b"].map(|order_id| {
        fixture.start_order(&create_order(order_id, MILLION, Mode::Proven));
        take_next_batch(&mut fixture)
    });
    // A backup would award the earlier quotes again, and the gateway would then hold their notes.
    fixture.simulation.set_message_filter(|_, envelope| match envelope.decode() {
        Ok(ToVenue::Poll { overdue_orders, .. }) => overdue_orders.is_empty(),
        _ => true,
    });
    fixture.simulation.wipe_node(gateway);
    fixture.simulation.restart_node(gateway);
    fixture.get_balances(DEALERS[1]);

    fixture.start_order(&create_order("c", MILLION, Mode::Proven));
    for (index, earlier_batch) in earlier_batches.into_iter().enumerate() {
        let batch = take_next_batch(&mut fixture);
        fixture.committee.set_halted(true);
        fixture.run_for(halt_ms);
        fixture.submit_batch(earlier_batch);
        fixture.submit_batch(batch);
        fixture.committee.set_halted(false);
        fixture.run_until(|fixture| fixture.count_trades() + fixture.count_refusals() >= 2 * (index + 1));
        assert_eq!(fixture.count_refusals(), index + 1, "the gateway has not reused a note");
    }
    resume_instructing(&mut fixture);
    wait_for_winner(&mut fixture, "c")
}

#[test]
fn keep_the_best_dealer_that_reuses_notes_in_flight_twice_after_a_lost_disk_while_blocks_are_late() {
    assert_eq!(reuse_notes_in_flight_twice(1_200), DEALERS[1]);
}

#[test]
#[should_panic(expected = "the dealer is left out")]
fn keep_the_best_dealer_that_reuses_notes_in_flight_twice_after_a_lost_disk_while_blocks_are_timely() {
    assert_eq!(reuse_notes_in_flight_twice(0), DEALERS[1], "the dealer is left out");
}
