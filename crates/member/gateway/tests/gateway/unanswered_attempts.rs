//! An order moves on from a paused venue, which still holds its valid attempt.

use std::{cell::RefCell, rc::Rc};

use vireo_gateway::api::*;
use vireo_market::messages::{OrderRefusal, ToMember, ToVenue, get_coordinator_index};
use vireo_protocol::{
    Event, Mode, VenueId,
    rpc::{LedgerRequest, LedgerResponse, SubmitStatus},
    wire::Envelope,
};

use crate::{deadlines::create_long_order, faults::write_checkpoint, fixture::*, venue_lists::set_venues};

/// Returns the venue to which the client's first attempt goes.
fn find_first_venue(seed: u64) -> VenueId {
    let mut probe = Fixture::new_funded(seed);
    probe.submit_order(&create_long_order("a")).unwrap();
    probe.wait_for_settlement("a", DEALERS[1]).venue
}

fn crash_and_restart_client(fixture: &mut Fixture) {
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.simulation.restart_node(get_gateway(CLIENT));
}

/// Returns once the client's gateway has synced every change so far.
fn wait_for_sync(fixture: &mut Fixture) {
    let call = Call::ListOpenOrders { member: parse_member(CLIENT), after_nullifier: None };
    fixture.send_call(CLIENT, call).unwrap();
}

/// Keeps the client's submissions from the settlement nodes, and collects them.
fn withhold_submissions(fixture: &mut Fixture) -> Rc<RefCell<Vec<Envelope>>> {
    let submissions = Rc::new(RefCell::new(Vec::new()));
    let withheld_submissions = submissions.clone();
    fixture.simulation.set_message_filter(move |sender, envelope| {
        let is_withheld =
            *sender == get_gateway(CLIENT) && matches!(envelope.decode(), Ok(LedgerRequest::Submit(_)));
        withheld_submissions.borrow_mut().extend(is_withheld.then(|| envelope.clone()));
        !is_withheld
    });
    submissions
}

/// Lets both dealers decline the next request, which ends the order `a` as `no_trade`.
fn decline_next_request(fixture: &mut Fixture) {
    let (prices, event_count) = (std::mem::take(&mut fixture.prices), fixture.events.len());
    fixture.run_until(|fixture| {
        fixture.events[event_count..].iter().any(|event| matches!(event.kind, EventKind::Request(_)))
    });
    fixture.run_for(50);
    DEALERS.into_iter().for_each(|dealer| drop(fixture.answer_latest_request(dealer, &[]).unwrap()));
    fixture.wait_for_state("a", |status| matches!(status.state, OrderState::Failed { .. }));
    fixture.prices = prices;
}

fn count_payments(fixture: &Fixture) -> usize {
    fixture.count_events(|event| matches!(event, Event::PaymentApplied(_)))
}

/// Submits an order whose first attempt waits at a paused venue. Smaller notes then arrive, which a retry would prefer.
fn start_unanswered_attempt(seed: u64) -> Fixture {
    let mut fixture = Fixture::new_funded(seed);
    fixture.deposit_notes(CLIENT, "USD", &[3 * MILLION; 4]);
    fixture.set_venues_paused(true);
    fixture.submit_order(&create_long_order("a")).unwrap();
    let end_ms = fixture.simulation.get_time_ms() + 1_000;
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 4]);
    fixture.run_for(end_ms - fixture.simulation.get_time_ms());
    fixture
}

/// Lets the second venue end the order as `no_trade`, while the first one stays paused.
fn fail_at_second_venue(seed: u64) -> Fixture {
    let (second_venue, mut fixture) = (1 - find_first_venue(seed), start_unanswered_attempt(seed));
    (0..7).for_each(|index| fixture.simulation.resume_node(get_decision_node(second_venue, index)));
    decline_next_request(&mut fixture);
    fixture
}

#[test]
fn revoke_an_unanswered_attempt_in_each_phase_of_the_later_ones() {
    for delay_ms in [2_000, 2_500, 4_000, 5_050, 5_500] {
        let mut fixture = start_unanswered_attempt(delay_ms);
        fixture.run_for(delay_ms);

        fixture.cancel_order("a").unwrap();
        fixture.run_for(1_000);
        fixture.set_venues_paused(false);

        assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (Failure::Cancelled, 0));
    }
}

#[test]
fn revoke_an_unanswered_attempt_of_a_provisionally_failed_order() {
    let member = parse_member(CLIENT);
    let cancellation = Call::CancelOrder { member: member.clone(), order_id: "a".to_owned() };
    let kill_switch = Call::SetKillSwitch { member, is_on: true };
    for (call, is_restarted) in
        [cancellation, kill_switch].iter().flat_map(|call| [(call, false), (call, true)])
    {
        let mut fixture = fail_at_second_venue(1);
        if is_restarted {
            // The reply follows the sync of the provisional failure.
            fixture
                .send_call(
                    CLIENT,
                    Call::ListOpenOrders { member: parse_member(CLIENT), after_nullifier: None },
                )
                .unwrap();
            fixture.simulation.crash_node(get_gateway(CLIENT));
            fixture.simulation.restart_node(get_gateway(CLIENT));
        }

        fixture.send_call(CLIENT, call.clone()).unwrap();
        fixture.run_for(1_000);
        fixture.set_venues_paused(false);

        assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (Failure::NoTrade, 0));
    }
}

#[test]
fn release_the_notes_of_an_unanswered_attempt_at_its_expiry() {
    let mut fixture = fail_at_second_venue(2);
    assert!(fixture.get_balance(CLIENT, "USD")[1] > 0);

    fixture.run_for(8_000);

    assert_eq!(fixture.get_balance(CLIENT, "USD"), [31 * MILLION, 0, 0, 0]);
    assert!(fixture.list_order_statuses("a").iter().all(|status| !status.is_final()));
}

#[test]
fn reserve_no_notes_for_a_failed_order_after_a_restart() {
    for path_count in [1, 2] {
        let mut fixture = Fixture::new_funded(3);
        fixture.start_order(&NewOrder { path_count, ..create_long_order("a") });
        decline_next_request(&mut fixture);
        wait_for_sync(&mut fixture);
        let payment_count = count_payments(&fixture);

        crash_and_restart_client(&mut fixture);

        assert_eq!(fixture.get_balance(CLIENT, "USD"), [11 * MILLION, 0, 0, 0]);
        fixture.run_for(1_000);
        assert_eq!(count_payments(&fixture), payment_count);
    }
}

#[test]
fn free_the_notes_of_an_unanswered_attempt_within_two_blocks_after_a_restart() {
    let mut fixture = fail_at_second_venue(3);
    wait_for_sync(&mut fixture);

    crash_and_restart_client(&mut fixture);
    fixture.get_balances(CLIENT);

    assert_eq!(fixture.get_balance(CLIENT, "USD"), [31 * MILLION, 0, 0, 0]);
}

#[test]
fn revoke_an_unanswered_attempt_whose_notes_another_order_has_taken_after_a_restart() {
    let mut fixture = fail_at_second_venue(1);
    wait_for_sync(&mut fixture);
    crash_and_restart_client(&mut fixture);
    fixture.set_venues_paused(true);
    fixture.submit_order(&create_order("b", 27 * MILLION, Mode::Proven)).unwrap();

    fixture.cancel_order("a").unwrap();
    fixture.run_for(1_000);
    fixture.set_venues_paused(false);

    let state = fixture.wait_for_state("a", OrderStatus::is_final);
    assert!(!matches!(state, OrderState::Traded(_)), "the cancelled order traded");
}

#[test]
fn keep_the_cancellation_of_a_provisionally_failed_order_across_a_crash() {
    let mut answered_fixture = Fixture::new_funded(4);
    answered_fixture.start_order(&create_long_order("a"));
    decline_next_request(&mut answered_fixture);
    for mut fixture in [answered_fixture, fail_at_second_venue(4)] {
        withhold_submissions(&mut fixture);
        fixture.cancel_order("a").unwrap();

        crash_and_restart_client(&mut fixture);
        fixture.simulation.set_message_filter(|_, _| true);
        fixture.run_for(1_000);
        fixture.set_venues_paused(false);

        assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (Failure::NoTrade, 0));
    }
}

#[test]
fn revoke_an_unanswered_attempt_of_a_failed_order_from_a_checkpoint() {
    for is_cancelled in [false, true] {
        let mut fixture = fail_at_second_venue(4);
        withhold_submissions(&mut fixture);
        if is_cancelled {
            fixture.cancel_order("a").unwrap();
        }
        write_checkpoint(&mut fixture);
        let payment_count = count_payments(&fixture);

        crash_and_restart_client(&mut fixture);
        fixture.simulation.set_message_filter(|_, _| true);
        fixture.run_for(1_000);

        assert_eq!(count_payments(&fixture), payment_count + 1, "is_cancelled {is_cancelled}");
    }
}

#[test]
fn revoke_an_attempt_from_before_a_restart_after_a_later_one_has_failed() {
    let (first_venue, mut fixture) = (find_first_venue(5), Fixture::new_funded(5));
    (0..7).for_each(|index| fixture.simulation.pause_node(get_decision_node(first_venue, index)));
    fixture.submit_order(&create_long_order("a")).unwrap();
    fixture.run_for(100);
    crash_and_restart_client(&mut fixture);
    set_venues(&mut fixture, CLIENT, &[1 - first_venue]).unwrap();
    decline_next_request(&mut fixture);

    fixture.cancel_order("a").unwrap();
    fixture.run_for(500);
    fixture.set_venues_paused(false);

    assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (Failure::NoTrade, 0));
}

#[test]
fn revoke_an_attempt_whose_split_executes_after_its_cancellation() {
    for is_restarted in [false, true] {
        let (mut fixture, order_ids) = (Fixture::new_funded(6), ["a", "b", "c"]);
        fixture.set_venues_paused(true);
        let submissions = withhold_submissions(&mut fixture);
        // The orders ask for notes together, so the only note is split.
        fixture.simulation.pause_node(get_gateway(CLIENT));
        order_ids.iter().for_each(|order_id| _ = fixture.start_order(&create_long_order(order_id)));
        fixture.run_for(50);
        fixture.simulation.resume_node(get_gateway(CLIENT));
        fixture.run_until(|_| !submissions.borrow().is_empty());
        fixture.simulation.set_message_filter(|_, _| true);
        let split_copies = submissions.take();
        for envelope in &split_copies {
            let Ok(LedgerRequest::Submit(split)) = envelope.decode() else { unreachable!() };
            let response =
                LedgerResponse::Submitted { digest: split.compute_digest(), status: SubmitStatus::Stored };
            fixture.simulation.send_message(envelope.peer, Envelope::new(get_gateway(CLIENT), &response));
        }
        fixture.run_for(100);
        if is_restarted {
            crash_and_restart_client(&mut fixture);
        }

        order_ids.iter().for_each(|order_id| drop(fixture.cancel_order(order_id).unwrap()));
        fixture.run_for(500);
        split_copies
            .into_iter()
            .for_each(|split| fixture.simulation.send_message(get_gateway(CLIENT), split));
        fixture.run_for(500);
        fixture.set_venues_paused(false);

        assert_eq!(order_ids.map(|order_id| fixture.wait_for_failure(order_id)), [Failure::Cancelled; 3]);
    }
}

#[test]
fn refuse_no_match_of_a_client_that_cancels_at_a_venue_that_it_has_just_excluded() {
    let (first_venue, mut fixture) = (find_first_venue(8), Fixture::new_funded(8));
    fixture.prices.remove(DEALERS[0]);
    fixture.submit_order(&create_long_order("a")).unwrap();
    fixture.run_for(300);
    set_venues(&mut fixture, CLIENT, &[1 - first_venue]).unwrap();

    fixture.cancel_order("a").unwrap();

    assert_eq!((fixture.wait_for_failure("a"), fixture.count_refusals()), (Failure::Cancelled, 0));
}

#[test]
#[should_panic(expected = "the cancelled order traded")]
fn trade_no_cancelled_order_whose_match_reaches_a_halted_ledger_before_its_revocation() {
    let mut fixture = Fixture::with_instruction_nodes(9).fund_members();
    fixture.run_for(1_000);
    fixture.committee.set_halted(true);
    withhold_submissions(&mut fixture);
    fixture.submit_order(&create_long_order("a")).unwrap();
    fixture.run_for(1_000);

    fixture.cancel_order("a").unwrap();
    fixture.run_for(3_000);
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.committee.set_halted(false);

    let state = fixture.wait_for_state("a", OrderStatus::is_final);
    assert!(!matches!(state, OrderState::Traded(_)), "the cancelled order traded");
}

#[test]
fn revoke_an_unanswered_attempt_whose_retry_cannot_start() {
    for (lifetime_ms, is_restarted) in [(4_900, false), (3_000, true)] {
        let mut fixture = Fixture::new_funded(10);
        fixture.run_for(1_000);
        fixture.set_venues_paused(true);
        fixture.submit_order(&NewOrder { lifetime_ms: Some(lifetime_ms), ..create_long_order("a") }).unwrap();
        fixture.run_for(1_000);
        if is_restarted {
            crash_and_restart_client(&mut fixture);
        }
        // Too little of the lifetime then remains for another attempt.
        let call = Call::GetOrder { member: parse_member(CLIENT), order_id: "a".to_owned() };
        while matches!(fixture.send_call(CLIENT, call.clone()), Ok(Reply::Order(report)) if report.status.state == OrderState::Open)
        {
        }

        fixture.cancel_order("a").unwrap();
        fixture.run_for(200);
        fixture.set_venues_paused(false);

        assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (Failure::Expired, 0));
    }
}

#[test]
fn revoke_an_attempt_that_a_second_coordinator_has_refused_as_busy() {
    let (venue, mut fixture) = (find_first_venue(11), Fixture::new_funded(11));
    let leader = get_decision_node(venue, get_coordinator_index(venue));
    fixture.simulation.pause_node(leader);
    let moved_order = Rc::new(RefCell::new(None));
    let recorded_order = moved_order.clone();
    // The other members acknowledge their rounds, but start no auction.
    fixture.simulation.set_message_filter(move |_, envelope| {
        if let Ok(ToVenue::Orders { round, mut orders }) = envelope.decode()
            && envelope.peer != leader
            && let Some(order) = orders.pop()
        {
            recorded_order.replace(Some((envelope.peer, order)));
            *envelope = Envelope::new(envelope.peer, &ToVenue::Orders { round, orders });
        }
        true
    });
    fixture.submit_order(&create_long_order("a")).unwrap();
    // A retry would prefer these notes.
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 4]);
    fixture.run_until(|_| moved_order.borrow().is_some());
    let (coordinator, order) = moved_order.take().unwrap();
    let order_digest =
        order.get_authorization().compute_digest(fixture.network.configuration.get_network_id());
    let refusal = ToMember::Refused { order_digest, refusal: OrderRefusal::Busy { retry_after_ms: 100 } };
    fixture.simulation.send_message(coordinator, Envelope::new(get_gateway(CLIENT), &refusal));
    fixture.run_until(|_| moved_order.borrow().is_some());

    fixture.cancel_order("a").unwrap();
    fixture.run_for(500);
    fixture.simulation.resume_node(leader);

    assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (Failure::Cancelled, 0));
}

#[test]
fn trade_the_running_auction_of_an_order_whose_gateway_restarts_too_late_for_another() {
    let mut fixture = Fixture::with_quote_timeout(3, 10_000).fund_members();
    fixture.prices.remove(DEALERS[0]);
    let order = NewOrder { lifetime_ms: Some(15_000), ..create_order("a", MILLION, Mode::Proven) };
    fixture.submit_order(&order).unwrap();
    fixture.run_for(4_500);

    crash_and_restart_client(&mut fixture);
    fixture.run_for(10_000);

    assert_eq!(fixture.count_trades(), 1, "the restart has ended the auction");
    let is_failed = |status: &&OrderStatus| matches!(status.state, OrderState::Failed { .. });
    assert!(!fixture.list_order_statuses("a").iter().any(is_failed));
}
