//! A correct dealer's matches fail because certified trades reach the ledger late.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use vireo_gateway::api::{Call, DealerLimits, OrderState, OrderStatus, QuoteState};
use vireo_market::messages::{ToMember, ToVenue};
use vireo_protocol::{Mode, Submission, wire::Channel};
use vireo_prover::{BatchDraft, testing::BOND_ID};

use crate::{
    fixture::*,
    late_quotes::{hold_messages, release_messages},
};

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

/// The halt uses up the order's time, and the venue's reports of the second expiry arrive once blocks are timely again.
#[test]
fn keep_the_best_dealer_whose_quote_expires_before_a_long_halt_and_again_during_it() {
    let mut fixture = start_order_with_short_lived_quotes();
    let batch = take_next_batch(&mut fixture);
    fixture.run_for(3_000);
    fixture.withheld_batches.clear();
    submit_late_batch(&mut fixture, batch);
    fixture.run_until(|fixture| fixture.count_refusals() == 1);
    take_next_batch(&mut fixture);

    let refusals =
        hold_messages(&mut fixture, |_, envelope| matches!(envelope.decode(), Ok(ToMember::Refused { .. })));
    fixture.committee.set_halted(true);
    fixture.run_for(12_000);
    fixture.committee.set_halted(false);
    fixture.run_for(1_500);
    fixture.is_instructing = true;
    release_messages(&mut fixture, &refusals);

    assert_eq!(wait_for_winner(&mut fixture, "a"), DEALERS[1]);
}

/// Wipes the best dealer's gateway while two of its trades are in flight. Each then reaches the ledger after a halt of
/// `halt_ms`, just before a match of the order "c". The gateway reads the first refusal `lag_ms` after the client's.
fn check_orders_after_lost_fundings(halt_ms: u64, lag_ms: u64) {
    let (mut fixture, gateway) = (Fixture::new(1), get_gateway(DEALERS[1]));
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 3]);
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[MILLION; 3]));
    fixture.is_instructing = false;
    let earlier_batches = ["a", "b"].map(|order_id| {
        fixture.start_order(&create_order(order_id, MILLION, Mode::Proven));
        take_next_batch(&mut fixture)
    });
    // A backup would award the earlier quotes again, and the gateway would then hold their notes.
    let is_lagging = Rc::new(Cell::new(false));
    let (is_delayed, responses) = (is_lagging.clone(), Rc::new(RefCell::new(Vec::new())));
    let delayed_responses = responses.clone();
    fixture.simulation.set_message_filter(move |sender, envelope| match envelope.decode() {
        Ok(ToVenue::Poll { overdue_orders, .. }) => overdue_orders.is_empty(),
        _ if is_delayed.get() && (envelope.peer, envelope.channel) == (gateway, Channel::LedgerResponse) => {
            delayed_responses.borrow_mut().push((*sender, envelope.clone()));
            false
        }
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
        is_lagging.set(index == 0);
        fixture.committee.set_halted(false);
        fixture.run_until(|fixture| fixture.count_trades() + fixture.count_refusals() >= 2 * (index + 1));
        assert_eq!(fixture.count_refusals(), index + 1, "the gateway has not reused a note");
        fixture.run_for(lag_ms);
        is_lagging.set(false);
        for (sender, envelope) in responses.take() {
            fixture.simulation.send_message(sender, envelope);
        }
    }
    resume_instructing(&mut fixture);

    assert_eq!(["a", "b", "c"].map(|order_id| wait_for_winner(&mut fixture, order_id)), [DEALERS[1]; 3]);
    assert_eq!(fixture.count_refusals(), 2);
}

#[test]
fn keep_the_best_dealer_that_reuses_notes_in_flight_after_a_lost_disk_while_blocks_are_late() {
    check_orders_after_lost_fundings(1_200, 0);
}

#[test]
fn keep_the_best_dealer_that_reuses_notes_in_flight_after_a_lost_disk_while_blocks_are_timely() {
    check_orders_after_lost_fundings(0, 0);
}

#[test]
fn keep_the_best_dealer_that_gets_the_next_award_before_it_has_read_the_refusal_of_its_reused_note() {
    check_orders_after_lost_fundings(0, 300);
}

#[test]
fn report_a_quote_as_expired_once_its_order_has_traded_on_the_dealers_earlier_quote() {
    let (mut fixture, client) = (Fixture::new_funded(1), get_gateway(CLIENT));
    fixture.is_instructing = false;
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    let first_batch = take_next_batch(&mut fixture);
    // The restarted gateway knows of no match, and repeats the order.
    fixture.discards_attempt_drafts.set(true);
    fixture.simulation.restart_node(client);
    take_next_batch(&mut fixture);

    fixture.submit_batch(first_batch);
    fixture.run_for(15_000);

    let states = fixture.list_quote_states(DEALERS[1]);
    assert!(states.len() == 2 && states.contains(&QuoteState::Matched), "{states:?}");
    assert!(states.contains(&QuoteState::Expired), "{states:?}");
}

#[test]
fn report_a_quote_as_matched_that_only_a_lost_part_of_the_log_has_funded() {
    let (mut fixture, gateway) = (Fixture::new_funded(1), get_gateway(DEALERS[1]));
    // The rival's silence delays the award until the quote timeout.
    fixture.prices.remove(DEALERS[0]);
    fixture.is_instructing = false;
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.run_for(500);
    let disk = fixture.simulation.copy_disk(gateway);
    let batch = take_next_batch(&mut fixture);
    fixture
        .simulation
        .set_message_filter(|_, envelope| !matches!(envelope.decode(), Ok(ToMember::Awards(_))));
    fixture.simulation.restore_disk(gateway, disk);
    fixture.simulation.restart_node(gateway);
    fixture.resend_calls();
    fixture.get_balances(DEALERS[1]);

    fixture.submit_batch(batch);
    fixture.run_for(15_000);

    assert_eq!(fixture.list_quote_states(DEALERS[1]), [QuoteState::Matched]);
}
