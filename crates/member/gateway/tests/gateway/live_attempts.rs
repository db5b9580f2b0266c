//! A venue member refuses an attempt, keeps it, and starts its auction after the order's cancellation.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc, sync::Arc};

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{Digest, PublicKey};
use vireo_gateway::api::*;
use vireo_market::{
    Order,
    messages::{OrderRefusal, ToMember, ToVenue},
};
use vireo_protocol::{Event, wire::Envelope};
use vireo_prover::testing::BOND_ID;

use crate::{
    deadlines::create_long_order,
    faults::{write_checkpoint, write_member_checkpoint},
    fixture::*,
    late_quotes::{hold_messages, release_messages},
    venue_lists::set_venues,
};

/// An attempt, and the venue member to which it was sent.
type KeptAttempt = (PublicKey, Arc<Order>);

/// The wait for a no-trade result, and then for the block with the revocation.
const MAX_CANCELLATION_MS: u64 = vireo_market::timing::MATCH_GRACE_MS + 500;
const BUSY: OrderRefusal = OrderRefusal::Busy { retry_after_ms: 100 };

/// Lets the venues acknowledge their rounds without starting an auction, and collects the attempts.
fn keep_attempts(fixture: &mut Fixture) -> Rc<RefCell<Vec<KeptAttempt>>> {
    let attempts = Rc::new(RefCell::new(Vec::new()));
    let kept_attempts = attempts.clone();
    fixture.simulation.set_message_filter(move |_, envelope| {
        let Ok(mut message) = envelope.decode::<ToVenue>() else { return true };
        let orders = match &mut message {
            ToVenue::Orders { orders, .. } => std::mem::take(orders),
            ToVenue::Poll { overdue_orders, .. } => {
                overdue_orders.drain(..).map(|(order, _)| order).collect()
            }
            _ => return true,
        };
        kept_attempts.borrow_mut().extend(orders.into_iter().map(|order| (envelope.peer, order)));
        *envelope = Envelope::new(envelope.peer, &message);
        true
    });
    attempts
}

fn compute_digest(fixture: &Fixture, order: &Order) -> Digest {
    order.get_authorization().compute_digest(fixture.network.configuration.get_network_id())
}

fn refuse_attempt(fixture: &mut Fixture, attempt: &KeptAttempt, refusal: OrderRefusal) {
    let message = ToMember::Refused { order_digest: compute_digest(fixture, &attempt.1), refusal };
    send_from_quorum(fixture, &attempt.0, message);
}

/// Sends `message` from `member` and four other members of its venue.
fn send_from_quorum(fixture: &mut Fixture, member: &PublicKey, message: ToMember) {
    let mut venues = fixture.network.configuration.venues.iter().map(|venue| venue.decision_nodes);
    let others =
        venues.find(|nodes| nodes.contains(member)).unwrap().into_iter().filter(|node| node != member);
    for sender in others.take(4).chain([*member]) {
        fixture.simulation.send_message(sender, Envelope::new(get_gateway(CLIENT), &message));
    }
}

fn start_kept_attempts(fixture: &mut Fixture, attempts: Vec<KeptAttempt>) {
    fixture.simulation.set_message_filter(|_, _| true);
    for (member, order) in attempts {
        let round = ToVenue::Orders { round: 0, orders: vec![order] };
        fixture.simulation.send_message(get_gateway(CLIENT), Envelope::new(member, &round));
    }
}

fn set_max_price(fixture: &mut Fixture, price: &str) {
    let bounds =
        InstrumentLimits { max_price: fixture.get_bond().parse_price(price).ok(), ..Default::default() };
    let limits =
        DealerLimits { instruments: [(BOND_ID.parse().unwrap(), bounds)].into(), ..Default::default() };
    fixture.start_call(CLIENT, Call::SetDealerLimits { member: parse_member(CLIENT), limits });
}

/// Cancels order "a" once its second attempt is at a venue, and returns whether the first trades if it starts `delay_ms` later.
fn trade_first_attempt(mut fixture: Fixture, attempts: Rc<RefCell<Vec<KeptAttempt>>>, delay_ms: u64) -> bool {
    let first = attempts.borrow()[0].clone();
    fixture.run_until(|_| attempts.borrow().iter().any(|(_, order)| order.get_authorization().attempt > 0));

    fixture.cancel_order("a").unwrap();
    fixture.run_for(delay_ms);
    start_kept_attempts(&mut fixture, vec![first]);
    if delay_ms >= MAX_CANCELLATION_MS {
        assert!(fixture.wait_for_cancellation("a") < 1_000);
    }

    matches!(fixture.wait_for_state("a", OrderStatus::is_final), OrderState::Traded(_))
}

fn trade_busy_attempt(delay_ms: u64) -> bool {
    let mut fixture = Fixture::new_funded(1);
    let attempts = keep_attempts(&mut fixture);
    fixture.submit_order(&create_long_order("a")).unwrap();
    // A retry prefers these notes.
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 4]);
    let first = attempts.borrow()[0].clone();

    refuse_attempt(&mut fixture, &first, BUSY);

    trade_first_attempt(fixture, attempts, delay_ms)
}

#[test]
fn revoke_an_attempt_that_its_coordinator_has_refused_as_busy() {
    assert!(!trade_busy_attempt(MAX_CANCELLATION_MS), "the cancelled order traded");
}

/// The venue misses the cancellation, and the revocation waits so that a client has no last look.
#[test]
#[should_panic(expected = "the cancelled order traded")]
fn trade_no_refused_attempt_that_starts_half_a_second_after_its_cancellation() {
    assert!(!trade_busy_attempt(500), "the cancelled order traded");
}

#[test]
fn revoke_an_unanswered_attempt_whose_repeat_needs_other_notes() {
    let mut fixture = Fixture::new(2);
    fixture.deposit_notes(DEALERS[1], BOND_ID, &[10 * MILLION]);
    fixture.deposit_notes(CLIENT, "USD", &[fixture.compute_cash(MILLION, "99.6"), 2 * MILLION]);
    set_max_price(&mut fixture, "99.6");
    fixture.run_for(100);
    fixture.set_venues_paused(true);
    let attempts = keep_attempts(&mut fixture);
    fixture.submit_order(&create_long_order("a")).unwrap();
    fixture.run_for(100);

    set_max_price(&mut fixture, "100");
    fixture.run_for(3_000);
    fixture.set_venues_paused(false);

    assert!(!trade_first_attempt(fixture, attempts, MAX_CANCELLATION_MS), "the cancelled order traded");
}

/// Refuses the first attempt of order "a" as busy, while "b" waits for the client's only note. Returns that attempt.
fn refuse_before_second_order(fixture: &mut Fixture, lifetime_ms: u64) -> KeptAttempt {
    fixture.prices.remove(DEALERS[0]);
    let attempts = keep_attempts(fixture);
    let create_order = |order_id| {
        let mut order = create_long_order(order_id);
        order.lines[0].quantity = 6 * MILLION;
        order
    };
    fixture.submit_order(&create_order("a")).unwrap();
    fixture.run_until(|_| !attempts.borrow().is_empty());
    fixture.submit_order(&NewOrder { lifetime_ms: Some(lifetime_ms), ..create_order("b") }).unwrap();
    fixture.simulation.set_message_filter(|_, _| true);
    let first = attempts.borrow()[0].clone();
    refuse_attempt(fixture, &first, BUSY);
    first
}

#[test]
fn trade_an_order_that_has_taken_the_notes_of_a_cancelled_one_in_its_first_auction() {
    for delay_ms in (100..200).step_by(5).chain([0, 300, 900]) {
        let mut fixture = Fixture::with_instruction_nodes(3).fund_members();
        fixture.simulation.conditions.sync_delay_ms = 30..=30;
        refuse_before_second_order(&mut fixture, 3_500);
        fixture.run_for(delay_ms);

        fixture.cancel_order("a").unwrap();

        fixture.wait_for_settlement("b", DEALERS[1]);
        let is_request = |event: &&MemberEvent| {
            event.member.as_str() == DEALERS[1]
                && matches!(&event.kind, EventKind::Request(request) if request.reference == "b")
        };
        assert_eq!(fixture.events.iter().filter(is_request).count(), 1, "delay_ms {delay_ms}");
        assert_eq!((fixture.wait_for_failure("a"), fixture.count_refusals()), (Failure::Cancelled, 0));
    }
}

/// Returns once the second dealer's own order `hedge` has timed out.
fn time_out_dealer_order() -> Fixture {
    let (mut fixture, member) = (Fixture::new(6), parse_member(DEALERS[1]));
    fixture.deposit_notes(CLIENT, "USD", &[11 * MILLION]);
    fixture.deposit_notes(DEALERS[1], BOND_ID, &[MILLION / 2; 20]);
    fixture.prices.remove(DEALERS[0]);
    let mut order = NewOrder { dealers: vec![parse_member(DEALERS[0])], ..create_long_order("hedge") };
    (order.lines[0].side, order.lines[0].quantity) = (vireo_protocol::Side::Sell, 9 * MILLION);
    fixture.start_call(DEALERS[1], Call::SubmitOrder { member, order });
    fixture.wait_for_state("hedge", |status| matches!(status.state, OrderState::Failed { .. }));
    fixture
}

fn start_dealer_cancellation(fixture: &mut Fixture) -> u64 {
    let call = Call::CancelOrder { member: parse_member(DEALERS[1]), order_id: "hedge".to_owned() };
    fixture.start_call(DEALERS[1], call)
}

/// Like [`time_out_dealer_order`], and that dealer has then sent a quote for the client's order `a`.
fn quote_after_own_timeout(is_rival_paused: bool) -> Fixture {
    let mut fixture = time_out_dealer_order();
    if is_rival_paused {
        fixture.simulation.pause_node(get_gateway(DEALERS[0]));
    }
    let mut order = create_long_order("a");
    order.lines[0].quantity = 3 * MILLION;
    fixture.submit_order(&order).unwrap();
    fixture.run_until(|fixture| fixture.has_reply(&Reply::Quote(QuoteState::Sent)));
    fixture
}

#[test]
fn refuse_no_quote_of_a_dealer_that_cancels_its_own_failed_order() {
    let (mut fixture, member) = (quote_after_own_timeout(false), parse_member(DEALERS[1]));

    fixture.send_call(DEALERS[1], Call::CancelOrder { member, order_id: "hedge".to_owned() }).unwrap();

    fixture.wait_for_settlement("a", DEALERS[1]);
    assert_eq!(fixture.count_refusals(), 0);
}

#[test]
fn refuse_no_quote_of_a_dealer_that_restarts_after_its_own_order_has_timed_out() {
    let mut fixture = quote_after_own_timeout(true);
    fixture.run_for(50);

    fixture.simulation.restart_node(get_gateway(DEALERS[1]));
    fixture.run_for(600);
    fixture.simulation.resume_node(get_gateway(DEALERS[0]));

    fixture.wait_for_settlement("a", DEALERS[1]);
    assert_eq!(fixture.count_refusals(), 0, "the restart has voided a quote");
}

#[test]
fn refuse_no_quote_of_a_dealer_that_cancels_its_own_failed_order_after_a_restart() {
    let mut fixture = quote_after_own_timeout(true);
    fixture.run_for(50);

    fixture.simulation.restart_node(get_gateway(DEALERS[1]));
    start_dealer_cancellation(&mut fixture);
    fixture.run_for(600);
    fixture.simulation.resume_node(get_gateway(DEALERS[0]));

    fixture.wait_for_settlement("a", DEALERS[1]);
    assert_eq!(fixture.count_refusals(), 0, "the cancellation has voided a quote");
}

#[test]
fn revoke_no_attempt_whose_auction_has_timed_out() {
    let (mut fixture, gateway) = (time_out_dealer_order(), get_gateway(DEALERS[1]));
    let count_payments =
        |fixture: &Fixture| fixture.count_events(|event| matches!(event, Event::PaymentApplied(_)));
    let payment_count = count_payments(&fixture);

    for has_checkpoint in [false, true] {
        let call_id = start_dealer_cancellation(&mut fixture);
        fixture.wait_for_reply(call_id).unwrap();
        if has_checkpoint {
            write_member_checkpoint(&mut fixture, DEALERS[1]);
            fixture.simulation.prune_log(gateway);
        }
        fixture.simulation.restart_node(gateway);
        fixture.run_for(2_500);

        assert_eq!(count_payments(&fixture), payment_count, "has_checkpoint {has_checkpoint}");
    }
}

/// Cancels "a" while "b" waits for its note. Returns whether "a" trades if it is started after `delay_ms`.
fn trade_refused_attempt(delay_ms: u64) -> bool {
    let mut fixture = Fixture::new_funded(3);
    let prices = std::mem::take(&mut fixture.prices);
    let first = refuse_before_second_order(&mut fixture, 60_000);
    fixture.run_for(300);

    fixture.cancel_order("a").unwrap();
    fixture.run_for(delay_ms);
    fixture.prices = prices;
    start_kept_attempts(&mut fixture, vec![first]);

    matches!(fixture.wait_for_state("a", OrderStatus::is_final), OrderState::Traded(_))
}

#[test]
fn trade_no_cancelled_order_whose_notes_another_order_waits_for() {
    for delay_ms in [300, 2_000] {
        assert!(!trade_refused_attempt(delay_ms), "the cancelled order traded, with delay_ms {delay_ms}");
    }
}

#[test]
fn cancel_a_running_auction_without_a_payment_and_report_when_no_attempt_can_trade() {
    let mut fixture = Fixture::with_quote_timeout(7, 10_000).fund_members();
    fixture.prices.remove(DEALERS[0]);
    fixture.submit_order(&create_long_order("a")).unwrap();
    fixture.run_for(500);
    let payment_count = fixture.count_events(|event| matches!(event, Event::PaymentApplied(_)));

    fixture.cancel_order("a").unwrap();

    assert!(fixture.wait_for_cancellation("a") < 200);
    assert_eq!(fixture.get_balance(CLIENT, "USD"), [11 * MILLION, 0, 0, 0]);
    assert_eq!(fixture.wait_for_failure("a"), Failure::Cancelled);
    let flags =
        fixture.list_order_statuses("a").into_iter().map(|status| (status.is_cancelling, status.is_final()));
    assert_eq!(Vec::from_iter(flags), [(true, false), (false, false), (false, true)]);
    assert_eq!(fixture.count_events(|event| matches!(event, Event::PaymentApplied(_))), payment_count);
}

#[test]
fn trade_an_order_that_is_cancelled_just_after_its_award() {
    let mut fixture = Fixture::with_instruction_nodes(8).fund_members();
    let fundings =
        hold_messages(&mut fixture, |_, envelope| matches!(envelope.decode(), Ok(ToVenue::Fundings(_))));
    fixture.submit_order(&create_long_order("a")).unwrap();
    fixture.run_until(|_| !fundings.borrow().is_empty());

    fixture.cancel_order("a").unwrap();
    fixture.run_for(900);
    release_messages(&mut fixture, &fundings);

    fixture.wait_for_settlement("a", DEALERS[1]);
    let is_failed = |status: &&OrderStatus| matches!(status.state, OrderState::Failed { .. });
    assert!(
        fixture.list_order_statuses("a").into_iter().filter(is_failed).all(|status| status.is_cancelling)
    );
    assert_eq!(fixture.count_refusals(), 0);
}

#[test]
fn trade_no_attempt_whose_auction_a_member_repeats_after_its_no_trade_result() {
    let mut fixture = Fixture::new_funded(5);
    set_venues(&mut fixture, CLIENT, &[0]).unwrap();
    // A gateway stores no decline to a venue that its dealer has excluded.
    DEALERS.into_iter().for_each(|dealer| drop(set_venues(&mut fixture, dealer, &[1]).unwrap()));
    let attempts = keep_attempts(&mut fixture);
    fixture.submit_order(&create_long_order("a")).unwrap();
    fixture.run_until(|_| !attempts.borrow().is_empty());
    let first = attempts.borrow()[0].clone();
    start_kept_attempts(&mut fixture, vec![first.clone()]);
    fixture.wait_for_state("a", |status| matches!(status.state, OrderState::Failed { .. }));
    fixture.cancel_order("a").unwrap();
    DEALERS.into_iter().for_each(|dealer| drop(set_venues(&mut fixture, dealer, &[0, 1]).unwrap()));

    // The coordinator forgets the declines, as a lying one can.
    fixture.simulation.wipe_node(first.0);
    fixture.simulation.restart_node(first.0);
    fixture.run_for(1_000);
    start_kept_attempts(&mut fixture, vec![first]);

    assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (Failure::NoTrade, 0));
    assert!(fixture.has_reply(&Reply::Quote(QuoteState::Sent)), "the auction was not repeated");
}

/// Ends the attempts of three orders in random ways, cancels some orders, and then starts the attempts that were sent.
///
/// Returns the number of the cancelled orders' attempts.
fn check_cancellations(seed: u64) -> usize {
    let (mut fixture, mut rng) = (Fixture::new_funded(seed), ChaCha12Rng::seed_from_u64(seed));
    fixture.deposit_notes(DEALERS[1], BOND_ID, &[2 * MILLION; 8]);
    let (attempts, order_ids) = (keep_attempts(&mut fixture), ["a", "b", "c"]);
    let dealer = fixture.network.market.get_member(&parse_member(DEALERS[0])).unwrap().address.account;
    for order_id in order_ids {
        let path_count = rng.random_range(1..=2);
        fixture.submit_order(&NewOrder { path_count, ..create_long_order(order_id) }).unwrap();
    }
    let (end_ms, mut visited_count) = (fixture.simulation.get_time_ms() + rng.random_range(200..3_500), 0);
    while fixture.simulation.get_time_ms() < end_ms {
        let new_attempts = attempts.borrow()[visited_count..].to_vec();
        visited_count += new_attempts.len();
        for attempt in &new_attempts {
            let refusal = match rng.random_range(0..8) {
                0..3 => BUSY,
                3 => OrderRefusal::Invalid { reason: String::new() },
                4 => OrderRefusal::QuoteExpired { dealer },
                5 => OrderRefusal::Incomplete,
                6 => OrderRefusal::ResponseExpired { dealers: 1 },
                _ => continue,
            };
            refuse_attempt(&mut fixture, attempt, refusal);
        }
        match rng.random_range(0..40) {
            0..8 => fixture.deposit_notes(CLIENT, "USD", &[rng.random_range(MILLION..2 * MILLION)]),
            8..12 => set_max_price(&mut fixture, ["99.6", "100", "101"][rng.random_range(0..3)]),
            12 => fixture.simulation.restart_node(get_gateway(CLIENT)),
            _ => {}
        }
        fixture.run_for(50);
    }

    let mut cancelled_ids = BTreeSet::from([order_ids[0], order_ids[rng.random_range(0..2)]]);
    if rng.random_ratio(1, 4) {
        cancelled_ids.extend(order_ids);
        fixture.send_call(CLIENT, Call::SetKillSwitch { member: parse_member(CLIENT), is_on: true }).unwrap();
    } else {
        cancelled_ids.iter().for_each(|order_id| drop(fixture.cancel_order(order_id).unwrap()));
    }
    if rng.random_ratio(1, 3) {
        fixture.simulation.restart_node(get_gateway(CLIENT));
    }
    fixture.run_for(MAX_CANCELLATION_MS);
    let attempts = attempts.take();
    let is_cancelled =
        |(_, order): &&KeptAttempt| cancelled_ids.contains(order.request.terms.reference.as_str());
    let started_count = attempts.iter().filter(is_cancelled).count();
    start_kept_attempts(&mut fixture, attempts);
    fixture.run_for(8_000);

    for order_id in &cancelled_ids {
        let state = get_state(&mut fixture, order_id);
        assert!(matches!(state, OrderState::Failed { .. }), "seed {seed}: {order_id} is {state:?}");
    }
    started_count
}

fn get_state(fixture: &mut Fixture, order_id: &str) -> OrderState {
    let call = Call::GetOrder { member: parse_member(CLIENT), order_id: order_id.to_owned() };
    match fixture.send_call(CLIENT, call) {
        Ok(Reply::Order(report)) => report.status.state,
        reply => panic!("unexpected reply {reply:?}"),
    }
}

#[test]
fn trade_no_attempt_of_a_cancelled_order_however_it_has_ended() {
    let started_count: usize = (0..40).map(check_cancellations).sum();

    assert!(started_count >= 400, "started_count {started_count}");
}

#[test]
fn revoke_a_refused_attempt_from_a_checkpoint() {
    let mut fixture = Fixture::new_funded(4);
    let attempts = keep_attempts(&mut fixture);
    fixture.submit_order(&create_long_order("a")).unwrap();
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 4]);
    let first = attempts.borrow()[0].clone();
    refuse_attempt(&mut fixture, &first, BUSY);
    fixture.run_for(300);

    write_checkpoint(&mut fixture);
    fixture.simulation.restart_node(get_gateway(CLIENT));

    assert!(!trade_first_attempt(fixture, attempts, MAX_CANCELLATION_MS), "the cancelled order traded");
}
