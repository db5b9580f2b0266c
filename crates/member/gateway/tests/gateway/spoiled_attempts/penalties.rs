//! Nothing that another member or an operator does makes a gateway exclude a correct member.

use std::{cell::RefCell, collections::VecDeque, rc::Rc};

use vireo_gateway::api::*;
use vireo_market::{MarketChange, messages::ToVenue};
use vireo_protocol::{Event, Mode, rpc::LedgerRequest, wire::Envelope};
use vireo_prover::testing::BOND_ID;

use crate::fixture::*;

/// Returns an order whose auctions last the whole quote timeout, since the program of `DEALERS[0]` does not answer.
fn create_slow_order(fixture: &mut Fixture, order_id: &str, quantity: u64) -> NewOrder {
    fixture.prices.remove(DEALERS[0]);
    create_order(order_id, quantity, Mode::Proven)
}

#[track_caller]
fn check_best_quote_wins(fixture: &mut Fixture) {
    fixture.prices.insert(DEALERS[0], "99.75");
    fixture.submit_order(&create_order("last", MILLION / 10, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("last", DEALERS[1]);
}

pub(super) fn withhold_submissions(fixture: &mut Fixture) -> Rc<RefCell<Vec<Envelope>>> {
    let (gateway, submissions) = (get_gateway(DEALERS[1]), Rc::new(RefCell::new(Vec::new())));
    let withheld_submissions = submissions.clone();
    fixture.simulation.set_message_filter(move |sender, envelope| {
        let is_withheld = *sender == gateway && matches!(envelope.decode(), Ok(LedgerRequest::Submit(_)));
        withheld_submissions.borrow_mut().extend(is_withheld.then(|| envelope.clone()));
        !is_withheld
    });
    submissions
}

#[test]
fn refuse_no_quote_while_overlapping_orders_buy_a_whole_holding() {
    for interval_ms in [0, 50, 150] {
        let mut fixture = Fixture::new_funded(2);
        fixture.deposit_notes(CLIENT, "USD", &[MILLION; 20]);
        for index in 0..20 {
            let order = create_slow_order(&mut fixture, &index.to_string(), MILLION / 2);
            fixture.start_order(&order);
            fixture.run_for(interval_ms);
        }

        (0..20).for_each(|index| drop(fixture.wait_for_settlement(&index.to_string(), DEALERS[1])));

        assert_eq!(fixture.count_refusals(), 0, "interval_ms {interval_ms}");
    }
}

#[test]
fn refuse_no_quote_of_a_dealer_that_answers_just_before_the_quote_timeout() {
    for (seed, delay_ms) in (5..9).flat_map(|seed| [850, 900, 950].map(|delay_ms| (seed, delay_ms))) {
        let mut fixture = Fixture::new_funded(seed);
        fixture.deposit_notes(CLIENT, "USD", &[3 * MILLION; 4]);
        fixture.prices.remove(DEALERS[1]);
        let (member, price) = (parse_member(DEALERS[1]), fixture.get_bond().parse_price("99.5").unwrap());
        for index in 0..4 {
            let order = create_order(&index.to_string(), 9 * MILLION / 4, Mode::Proven);
            fixture.start_order(&NewOrder { dealers: vec![member.clone()], ..order });
        }

        let (mut event_count, mut due_requests) = (0, VecDeque::new());
        let mut submissions = withhold_submissions(&mut fixture);
        for time_ms in (0..10_000).step_by(5) {
            // The dealer's splits reach the ledger up to 300 ms late.
            if time_ms % 300 == 0 {
                super::deliver_submissions(&mut fixture, submissions.take());
                submissions = withhold_submissions(&mut fixture);
            }
            fixture.run_for(5);
            for event in &fixture.events[std::mem::replace(&mut event_count, fixture.events.len())..] {
                if let EventKind::Request(request) = &event.kind {
                    due_requests.push_back((time_ms + delay_ms, request.request_id));
                }
            }
            while let Some((_, request_id)) = due_requests.pop_front_if(|(due_ms, _)| *due_ms <= time_ms) {
                let call = Call::Quote {
                    member: member.clone(),
                    request_id,
                    prices: vec![price],
                    lifetime_ms: None,
                };
                fixture.start_call(DEALERS[1], call);
            }
        }

        // A second decision of an attempt that has traded is refused as a duplicate, which costs its dealer nothing.
        let is_counted = |event: &Event| matches!(event, Event::InstructionRefused { refusal, .. } if *refusal != vireo_protocol::Refusal::DuplicateNullifier);
        assert_eq!(
            (fixture.count_trades(), fixture.count_events(is_counted)),
            (4, 0),
            "seed {seed}, delay_ms {delay_ms}"
        );
    }
}

#[test]
fn keep_the_best_quote_after_a_cancelled_order_for_the_dealers_whole_holding() {
    let mut fixture = Fixture::new_funded(3);
    fixture.deposit_notes(CLIENT, "USD", &[13 * MILLION]);
    let order = create_slow_order(&mut fixture, "large", 10 * MILLION);
    fixture.start_order(&order);
    fixture.run_until(|fixture| fixture.has_reply(&Reply::Quote(QuoteState::Sent)));

    fixture.cancel_order("large").unwrap();

    check_best_quote_wins(&mut fixture);
}

#[test]
fn refuse_no_match_of_a_client_that_cancels_during_its_auctions() {
    let mut fixture = Fixture::with_instruction_nodes(4).fund_members();
    for delay_ms in [0, 100, 300, 500, 900] {
        let order = create_slow_order(&mut fixture, &delay_ms.to_string(), MILLION / 10);
        fixture.submit_order(&order).unwrap();
        fixture.run_for(delay_ms);
        fixture.cancel_order(&order.order_id).ok();
        fixture.run_for(3_000);
        assert_eq!((fixture.count_trades(), fixture.count_refusals()), (0, 0), "delay_ms {delay_ms}");
    }

    check_best_quote_wins(&mut fixture);
}

/// Returns a fixture in which order `a` has a quote, and an auction that stays open for 9.5 s more.
fn start_long_auction() -> Fixture {
    let mut fixture = Fixture::with_quote_timeout(4, 10_000).fund_members();
    let order = create_slow_order(&mut fixture, "a", MILLION);
    fixture.submit_order(&order).unwrap();
    fixture.run_for(500);
    fixture
}

#[test]
fn refuse_no_match_of_a_client_that_cancels_after_a_restart() {
    let mut fixture = start_long_auction();
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.run_for(3_000);

    fixture.cancel_order("a").unwrap();
    fixture.run_for(12_000);

    assert_eq!((fixture.count_trades(), fixture.count_refusals()), (0, 0));
}

#[test]
fn refuse_no_match_of_a_client_that_cancels_in_a_halt_that_ends_before_its_auction() {
    let mut fixture = start_long_auction();
    fixture.committee.set_halted(true);

    fixture.cancel_order("a").unwrap();
    fixture.run_for(2_000);
    fixture.committee.set_halted(false);
    fixture.run_for(12_000);

    assert_eq!((fixture.count_trades(), fixture.count_refusals()), (0, 0));
}

#[test]
fn trade_the_open_attempt_of_a_client_that_restarts_without_a_cancellation() {
    let mut fixture = start_long_auction();

    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.run_for(10_500);

    assert_eq!((fixture.count_trades(), fixture.count_refusals()), (1, 0));
}

#[test]
fn trade_each_order_whose_request_reaches_its_dealer_after_a_change() {
    let mut fixture = Fixture::new_funded(5);
    let gateway = get_gateway(DEALERS[1]);
    for index in 0..8 {
        fixture.simulation.set_message_filter(move |_, envelope| {
            envelope.peer != gateway || envelope.channel != vireo_protocol::wire::Channel::ToMember
        });
        fixture.submit_order(&create_order(&index.to_string(), MILLION / 10, Mode::Proven)).unwrap();
        fixture.run_for(50);
        let change =
            [MarketChange::SuspendMember, MarketChange::ReinstateMember][index % 2](parse_member("client-1"));
        let message = crate::changes::commit_update(&mut fixture, change);
        crate::changes::ask_node(&mut fixture, "operator-0", &message);
        fixture.run_for(900);
        fixture.simulation.set_message_filter(|_, _| true);

        fixture.wait_for_settlement(&index.to_string(), DEALERS[1]);
        fixture.prices.remove(DEALERS[0]);
        fixture.run_for(2_000);
    }
}

/// Returns the refusals among small orders at `times_ms`, all of which must settle at the best quote.
fn count_collisions(note_count: usize, times_ms: &[u64]) -> usize {
    let mut fixture = Fixture::new(6);
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 16]);
    fixture.deposit_notes(DEALERS[1], BOND_ID, &vec![10 * MILLION; note_count]);
    let start_ms = fixture.simulation.get_time_ms();
    for time_ms in times_ms {
        fixture.run_until(|fixture| fixture.simulation.get_time_ms() >= start_ms + time_ms);
        let order = create_slow_order(&mut fixture, &time_ms.to_string(), MILLION / 1_000);
        fixture.start_order(&order);
    }
    times_ms.iter().for_each(|time_ms| drop(fixture.wait_for_settlement(&time_ms.to_string(), DEALERS[1])));
    fixture.count_refusals()
}

#[test]
fn refuse_no_quote_of_overlapping_orders_on_few_notes() {
    assert_eq!(count_collisions(6, &[0, 50, 100, 150, 600, 660, 720, 780]), 0);
}

#[test]
fn refuse_no_quote_of_two_small_orders_on_a_single_note() {
    assert_eq!(count_collisions(1, &[0, 600]), 0);
}

#[test]
fn refuse_no_match_of_a_client_that_cancels_before_its_notice_arrives() {
    let mut fixture = Fixture::new_funded(7);
    let gateway = get_gateway(CLIENT);
    fixture.is_instructing = false;
    fixture.simulation.set_message_filter(move |_, envelope| {
        envelope.peer != gateway
            || !matches!(envelope.decode(), Ok(vireo_market::messages::ToMember::Matched { .. }))
    });
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_until(|fixture| !fixture.auctions.is_empty());

    fixture.cancel_order("a").unwrap();
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.run_for(100);
    let (venue, auction) = fixture.auctions.pop().unwrap();
    let batch = fixture.network.create_batch_draft(venue, &[auction], Mode::Proven).0;
    fixture.submit_batch(batch);
    fixture.run_for(500);

    assert_eq!(fixture.count_refusals(), 0, "the refusal counts against the client");
}

#[test]
fn expire_the_refused_quote_of_a_dealer_that_wins_the_repeated_auction() {
    let mut fixture = Fixture::new_funded(5);
    super::spoil_quotes(&mut fixture, 1);
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.wait_for_settlement("a", DEALERS[1]);
    fixture.run_for(12_000);

    assert!(fixture.list_quote_states(DEALERS[1]).ends_with(&[QuoteState::Matched, QuoteState::Expired]));
}

#[test]
fn refuse_no_order_of_a_dealer_whose_own_quote_needs_its_note() {
    let mut fixture = Fixture::with_instruction_nodes(9).fund_members();
    fixture.deposit_notes(DEALERS[0], "USD", &[2 * MILLION]);
    // The test holds the gateway key of `dealer-2`, whose silence keeps the auction open after the first quote.
    let dealers = vec![parse_member(DEALERS[0]), parse_member("dealer-2")];
    let mut order = NewOrder { dealers, ..create_order("hedge", MILLION, Mode::Proven) };
    order.lines[0].side = vireo_protocol::Side::Sell;
    fixture.start_call(DEALERS[1], Call::SubmitOrder { member: parse_member(DEALERS[1]), order });
    fixture.run_for(100);

    let dealers = vec![parse_member(DEALERS[1])];
    fixture.start_order(&NewOrder { dealers, ..create_order("a", MILLION, Mode::Proven) });

    fixture.wait_for_settlement("a", DEALERS[1]);
    fixture.wait_for_settlement("hedge", DEALERS[0]);
    assert_eq!(fixture.count_refusals(), 0);
}

/// Cancels an order that has a quote, while no waiver reaches its venue. Returns the number of refused instructions.
fn count_refusals_without_waivers(mut fixture: Fixture) -> usize {
    fixture.simulation.set_message_filter(|_, envelope| match envelope.decode() {
        Ok(ToVenue::Poll { overdue_orders, .. }) => overdue_orders.is_empty(),
        message => !matches!(message, Ok(ToVenue::Waivers(_))),
    });
    let order = create_slow_order(&mut fixture, "a", MILLION);
    fixture.submit_order(&order).unwrap();
    fixture.run_for(300);

    fixture.cancel_order("a").unwrap();
    fixture.run_for(fixture.network.market.quote_timeout_ms + 2_000);
    fixture.count_refusals()
}

#[test]
fn refuse_no_match_of_a_client_whose_coordinator_misses_its_cancellation() {
    assert_eq!(count_refusals_without_waivers(Fixture::new_funded(4)), 0);
}

#[test]
#[should_panic(expected = "the refusal counts against the client")]
fn refuse_no_match_of_a_client_whose_whole_venue_misses_its_cancellation_in_a_long_auction() {
    let fixture = Fixture::with_quote_timeout(4, 10_000).fund_members();

    assert_eq!(count_refusals_without_waivers(fixture), 0, "the refusal counts against the client");
}

#[test]
fn refuse_no_match_of_a_client_that_cancels_while_a_backup_runs_its_auction() {
    let count_refusals = |delay_ms| {
        let mut fixture = Fixture::with_instruction_nodes(4).fund_members();
        fixture.run_for(2_000);
        // Its late response delays the auction, so the order becomes overdue.
        fixture.simulation.pause_node(get_gateway(DEALERS[0]));
        fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
        fixture.run_for(delay_ms);

        fixture.cancel_order("a").unwrap();
        fixture.run_for(400);
        fixture.simulation.resume_node(get_gateway(DEALERS[0]));
        fixture.run_for(5_000);
        fixture.count_refusals()
    };

    assert_eq!([1_200, 1_600, 2_000, 2_400, 3_000].map(count_refusals), [0; 5]);
}

#[test]
fn keep_quoting_to_a_client_that_cancels_its_matches_during_halts() {
    let mut fixture = Fixture::new_funded(4);
    for order_id in ["a", "b", "c"] {
        let order = create_slow_order(&mut fixture, order_id, MILLION);
        fixture.submit_order(&order).unwrap();
        fixture.run_for(500);
        fixture.committee.set_halted(true);
        fixture.run_for(1_000);
        fixture.cancel_order(order_id).unwrap();
        fixture.run_for(2_000);
        fixture.committee.set_halted(false);
        fixture.run_for(3_000);
    }

    assert_eq!(fixture.count_refusals(), 3);
    check_best_quote_wins(&mut fixture);
}

/// Cancels an order whose match, if it has one, takes over 2 s to reach a running ledger.
fn cancel_slow_match(fixture: &mut Fixture, index: u32) {
    fixture.is_instructing = false;
    fixture.submit_order(&create_order(&index.to_string(), MILLION, Mode::Proven)).unwrap();
    fixture.run_for(300);
    fixture.cancel_order(&index.to_string()).unwrap();
    fixture.run_for(2_000);
    if let Some((venue, auction)) = fixture.auctions.pop() {
        let batch = fixture.network.create_batch_draft(venue, &[auction], Mode::Proven).0;
        fixture.submit_batch(batch);
    }
    fixture.run_for(500);
    fixture.is_instructing = true;
}

#[test]
fn keep_quoting_to_a_client_that_cancels_every_slow_match() {
    let mut fixture = Fixture::new_funded(4);

    (0..8).for_each(|index| cancel_slow_match(&mut fixture, index));

    assert_eq!(fixture.count_refusals(), 8);
    check_best_quote_wins(&mut fixture);
}

#[test]
#[should_panic(expected = "the dealer still quotes to the client")]
fn exclude_a_client_that_revokes_every_slow_match() {
    let mut fixture = Fixture::new_funded(4);

    (0..8).for_each(|index| cancel_slow_match(&mut fixture, index));

    assert!(fixture.count_refusals() >= 3);
    assert!(fixture.count_refusals() < 8, "the dealer still quotes to the client");
}
