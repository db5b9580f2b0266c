//! A client's gateway waives a dealer only on the word of five members, and then no dealer can stop its orders.

use std::{cell::Cell, rc::Rc};

use vireo_gateway::api::*;
use vireo_market::messages::{SilentDealer, ToMember, ToVenue};
use vireo_protocol::{
    Mode,
    wire::{Channel, Envelope},
};
use vireo_prover::testing::{BOND_ID, derive_test_key};

use crate::{
    deadlines::create_long_order,
    failed_matches::count_requests,
    fixture::*,
    late_quotes::{hold_messages, hold_venue_messages, release_messages},
    venue_lists::set_venues,
};

fn create_short_order(order_id: &str, lifetime_ms: u64) -> NewOrder {
    NewOrder { lifetime_ms: Some(lifetime_ms), ..create_order(order_id, MILLION, Mode::Proven) }
}

#[test]
fn trade_beside_an_unresponsive_gateway_under_overload() {
    let mut fixture = Fixture::new_funded(1);
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 3]);
    fixture.submit_order(&create_long_order("first")).unwrap();
    fixture.wait_for_settlement("first", DEALERS[1]);
    let (client, dealer, start_ms) =
        (get_gateway(CLIENT), get_gateway(DEALERS[1]), fixture.simulation.get_time_ms());

    // Every member's messages to the client are up to 450 ms late, which is an overload.
    for step in 0.. {
        if [0, 3, 6].contains(&step) {
            fixture.start_order(&create_long_order(&step.to_string()));
        }
        let messages = hold_messages(&mut fixture, move |sender, envelope| {
            (*sender == dealer && envelope.channel == Channel::ToVenue)
                || (envelope.peer == client && envelope.channel == Channel::ToMember)
        });
        fixture.run_for(450);
        messages.borrow_mut().retain(|(sender, _)| *sender != dealer);
        release_messages(&mut fixture, &messages);
        if fixture.count_trades() == 4 {
            break;
        }
        let elapsed_ms = fixture.simulation.get_time_ms() - start_ms;
        assert!(
            elapsed_ms > 60_000 || fixture.count_trades() == 1,
            "a waiver precedes the end of the budget"
        );
        assert!(elapsed_ms < 110_000, "the dealer has stopped the orders");
    }

    ["0", "3", "6"].into_iter().for_each(|order_id| drop(fixture.wait_for_settlement(order_id, DEALERS[0])));
}

#[test]
fn keep_the_best_quote_although_two_members_report_it_overdue() {
    for lifetime_ms in [3_000, 7_000, 30_000] {
        let mut fixture = Fixture::new_funded(2);
        fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 4]);
        set_venues(&mut fixture, CLIENT, &[0]).unwrap();
        // All members report the dealer, which then responds in time again.
        let messages = hold_venue_messages(&mut fixture, DEALERS[1]);
        fixture.start_order(&create_long_order("late"));
        fixture.run_for(3_500);
        release_messages(&mut fixture, &messages);
        fixture.wait_for_settlement("late", DEALERS[1]);
        fixture.start_order(&create_long_order("timely"));
        fixture.wait_for_settlement("timely", DEALERS[1]);

        // The leader and its successor never ask the dealer, and list it as silent.
        let (liars, gateway) = ([0, 1].map(|index| get_decision_node(0, index)), get_gateway(DEALERS[1]));
        let waiver_count = Rc::new(Cell::new(0));
        let counter = waiver_count.clone();
        fixture.simulation.set_message_filter(move |sender, envelope| {
            counter.update(|count| count + usize::from(matches!(envelope.decode(), Ok(ToVenue::Waivers(_)))));
            if let Ok(ToMember::Acknowledgement { round, credit, load, .. }) = envelope.decode()
                && liars.contains(sender)
            {
                let silence = SilentDealer {
                    dealer: derive_test_key(DEALERS[1]),
                    duration_ms: 60_000,
                    is_gateway_running: true,
                };
                let message =
                    ToMember::Acknowledgement { round, credit, load, silent_dealers: Some(vec![silence; 5]) };
                *envelope = Envelope::new(envelope.peer, &message);
            }
            !(liars.contains(sender) && envelope.peer == gateway)
        });
        ["a", "b"]
            .into_iter()
            .for_each(|order_id| _ = fixture.start_order(&create_short_order(order_id, lifetime_ms)));

        ["a", "b"].into_iter().for_each(|order_id| drop(fixture.wait_for_settlement(order_id, DEALERS[1])));
        assert_eq!(waiver_count.get(), 0, "lifetime_ms {lifetime_ms}");
    }
}

#[test]
fn waive_no_dealer_that_two_members_report_after_its_timely_trade() {
    assert!(!is_best_dealer_waived(true));
}

#[test]
fn waive_no_dealer_that_two_members_report_after_its_late_trade() {
    assert!(!is_best_dealer_waived(false), "the best dealer is waived");
}

/// All members report the best dealer once. In a later order, the leader and its successor never ask it, while its rival
/// keeps the auction open. `has_timely_trade` is whether it trades in time in between.
fn is_best_dealer_waived(has_timely_trade: bool) -> bool {
    let mut fixture = Fixture::new_funded(2);
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 4]);
    set_venues(&mut fixture, CLIENT, &[0]).unwrap();
    let messages = hold_venue_messages(&mut fixture, DEALERS[1]);
    fixture.start_order(&create_long_order("late"));
    fixture.run_for(3_500);
    release_messages(&mut fixture, &messages);
    fixture.wait_for_settlement("late", DEALERS[1]);
    if has_timely_trade {
        fixture.start_order(&create_long_order("timely"));
        fixture.wait_for_settlement("timely", DEALERS[1]);
    }
    let (liars, [rival, gateway]) =
        ([0, 1].map(|index| get_decision_node(0, index)), DEALERS.map(get_gateway));
    let waived_dealers = Rc::new(Cell::new(0));
    let mask = waived_dealers.clone();
    fixture.simulation.set_message_filter(move |sender, envelope| match envelope.decode() {
        Ok(ToVenue::Waivers(waivers)) => {
            waivers.iter().for_each(|waiver| mask.update(|dealers| dealers | waiver.dealers));
            true
        }
        Ok(ToVenue::Responses(_)) => *sender != rival,
        _ => !(liars.contains(sender) && envelope.peer == gateway),
    });

    fixture.start_order(&create_short_order("a", 7_000));
    fixture.run_for(5_000);

    assert_ne!(waived_dealers.get(), 0, "the rival is not waived");
    waived_dealers.get().count_ones() == 2
}

#[test]
fn keep_the_best_quote_of_a_program_that_reconnects_two_seconds_after_its_gateways_restart() {
    for lifetime_ms in [7_000, 30_000] {
        let (mut fixture, gateway) = (Fixture::new_funded(3), get_gateway(DEALERS[1]));
        fixture.run_for(5_000);
        fixture.simulation.restart_node(gateway);
        hold_messages(&mut fixture, move |_, envelope| {
            envelope.peer == gateway && envelope.channel == Channel::GatewayRequest
        });
        fixture.start_order(&create_short_order("a", lifetime_ms));
        fixture.run_for(2_000);

        fixture.simulation.set_message_filter(|_, _| true);
        fixture.resend_calls();

        fixture.wait_for_settlement("a", DEALERS[1]);
    }
}

#[test]
fn repeat_an_auction_without_a_trade_only_while_its_silent_dealer_may_be_restarting() {
    let order = NewOrder { dealers: vec![parse_member(DEALERS[1])], ..create_long_order("a") };
    let mut fixture = Fixture::new_funded(4);
    fixture.simulation.pause_node(get_gateway(DEALERS[1]));
    fixture.start_order(&order);
    fixture.run_for(9_000);
    fixture.simulation.resume_node(get_gateway(DEALERS[1]));
    fixture.wait_for_settlement("a", DEALERS[1]);

    fixture.simulation.pause_node(get_gateway(DEALERS[1]));
    fixture.run_for(15_000);
    fixture.start_order(&NewOrder { order_id: "b".to_owned(), ..order });
    fixture.run_for(2_000);

    let states = Vec::from_iter(fixture.list_order_statuses("b").into_iter().map(|status| &status.state));
    assert_eq!(states, [&OrderState::Failed { failure: Failure::QuoteTimeout, is_final: false }]);
}

#[test]
fn keep_the_best_quote_of_a_short_lived_order_whose_funding_takes_seconds() {
    let mut fixture = Fixture::new_funded(7);
    let fundings = hold_messages(&mut fixture, |sender, envelope| {
        *sender == get_gateway(DEALERS[1]) && matches!(envelope.decode(), Ok(ToVenue::Fundings(_)))
    });
    fixture.start_order(&create_short_order("a", 5_000));
    fixture.run_for(3_000);

    release_messages(&mut fixture, &fundings);

    fixture.wait_for_settlement("a", DEALERS[1]);
}

/// Returns as the third attempt of the order "a" reaches the best dealer, whose responses have been late for the first two.
/// The rival's quotes have won those and expired. Its third has a worse price and the default lifetime.
fn expire_two_attempts(fixture: &mut Fixture, lifetime_ms: u64) {
    let set_rival_lifetime = |fixture: &mut Fixture, quote_lifetime_ms| {
        let limits = DealerLimits { quote_lifetime_ms, ..Default::default() };
        let call = Call::SetDealerLimits { member: parse_member(DEALERS[0]), limits };
        fixture.send_call(DEALERS[0], call).unwrap();
    };
    set_rival_lifetime(fixture, Some(2_000));
    let usual_price = fixture.prices.insert(DEALERS[0], "99").unwrap();
    fixture.start_order(&create_short_order("a", lifetime_ms));
    for attempt_count in 1..=2 {
        let responses = hold_messages(fixture, |sender, envelope| {
            *sender == get_gateway(DEALERS[1]) && matches!(envelope.decode(), Ok(ToVenue::Responses(_)))
        });
        fixture.run_for(2_300);
        if attempt_count == 2 {
            set_rival_lifetime(fixture, None);
            fixture.prices.insert(DEALERS[0], usual_price);
        }
        release_messages(fixture, &responses);
        fixture.run_until(|fixture| count_requests(fixture, DEALERS[1], "a") > attempt_count);
    }
}

#[test]
fn keep_the_best_quote_whose_funding_takes_seconds_after_two_expired_attempts() {
    check_slow_funding_after_two_expired_attempts(30_000);
}

#[test]
#[should_panic(expected = "a worse quote has won")]
fn keep_the_best_quote_whose_funding_takes_seconds_in_a_last_attempt_after_two_expired_ones() {
    check_slow_funding_after_two_expired_attempts(15_000);
}

fn check_slow_funding_after_two_expired_attempts(lifetime_ms: u64) {
    let mut fixture = Fixture::new_funded(7);
    expire_two_attempts(&mut fixture, lifetime_ms);
    let fundings = hold_messages(&mut fixture, |sender, envelope| {
        *sender == get_gateway(DEALERS[1]) && matches!(envelope.decode(), Ok(ToVenue::Fundings(_)))
    });
    fixture.run_for(2_500);
    assert!(!fundings.borrow().is_empty(), "the best dealer has no award");
    assert_eq!(fixture.count_trades(), 0, "a worse quote has won");

    release_messages(&mut fixture, &fundings);

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn trade_with_the_rival_of_a_dealer_that_ignores_its_awards_after_two_expired_attempts() {
    let mut fixture = Fixture::new_funded(7);
    expire_two_attempts(&mut fixture, 30_000);

    hold_messages(&mut fixture, |sender, envelope| {
        *sender == get_gateway(DEALERS[1]) && matches!(envelope.decode(), Ok(ToVenue::Fundings(_)))
    });

    fixture.wait_for_settlement("a", DEALERS[0]);
    let request_count = count_requests(&fixture, DEALERS[1], "a");
    assert!(request_count <= 5, "request_count {request_count}");
}

#[test]
fn trade_in_a_last_attempt_whose_waiver_the_leader_drops_or_whose_next_poll_is_late() {
    assert!(trade_after_last_waiver(true, 0));
    assert!(trade_after_last_waiver(false, 300));
}

#[test]
#[should_panic(expected = "the rival's quote has expired")]
fn trade_in_a_last_attempt_whose_waiver_the_leader_drops_and_whose_next_poll_is_late() {
    assert!(trade_after_last_waiver(true, 300), "the rival's quote has expired");
}

/// Returns whether an order with one attempt trades beside a best dealer that never funds its award. A poll with the waiver,
/// from which the other members learn of it, is late by `poll_delay_ms`.
fn trade_after_last_waiver(is_waiver_dropped: bool, poll_delay_ms: u64) -> bool {
    let mut fixture = Fixture::new_funded(7);
    set_venues(&mut fixture, CLIENT, &[0]).unwrap();
    let [leader, dealer] = [get_decision_node(0, 0), get_gateway(DEALERS[1])];
    let is_poll_with_waiver = |envelope: &Envelope| {
        let Ok(ToVenue::Poll { overdue_orders, .. }) = envelope.decode() else { return false };
        overdue_orders.iter().any(|(_, waiver)| waiver.is_some())
    };
    let messages = hold_messages(&mut fixture, move |sender, envelope| match envelope.decode() {
        Ok(ToVenue::Fundings(_)) => *sender == dealer,
        Ok(ToVenue::Waivers(_)) => is_waiver_dropped && envelope.peer == leader,
        _ => is_poll_with_waiver(envelope),
    });
    fixture.start_order(&create_short_order("a", 6_000));
    fixture.run_until(|fixture| {
        fixture.count_trades() > 0
            || messages.borrow().iter().any(|(_, envelope)| is_poll_with_waiver(envelope))
    });
    fixture.run_for(poll_delay_ms);
    messages.borrow_mut().retain(|(_, envelope)| is_poll_with_waiver(envelope));
    release_messages(&mut fixture, &messages);
    hold_messages(&mut fixture, move |sender, _| *sender == dealer);

    matches!(fixture.wait_for_state("a", OrderStatus::is_final), OrderState::Traded(_))
}

/// The client has not traded before, so the dealer takes none of its certified trades as spent.
#[test]
#[should_panic(expected = "left: Failed { failure: QuoteTimeout")]
fn fail_as_no_trade_if_the_only_dealer_has_sold_out_in_a_delayed_trade() {
    let mut fixture = Fixture::new(7);
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 2]);
    fixture.deposit_notes(DEALERS[1], BOND_ID, &[MILLION]);
    fixture.is_instructing = false;
    let dealers = vec![parse_member(DEALERS[1])];
    fixture.start_order(&NewOrder { dealers: dealers.clone(), ..create_long_order("a") });
    fixture.run_until(|fixture| !fixture.withheld_batches.is_empty());
    fixture.start_order(&NewOrder { dealers, ..create_short_order("b", 7_000) });
    fixture.run_for(5_000);

    let (_, draft) = fixture.withheld_batches.remove(0);
    fixture.submit_batch(draft);

    fixture.wait_for_settlement("a", DEALERS[1]);
    let state = fixture.wait_for_state("b", OrderStatus::is_final);
    assert_eq!(state, OrderState::Failed { failure: Failure::NoTrade, is_final: true });
}

#[test]
fn waive_no_running_dealer_during_a_halt() {
    let mut fixture = Fixture::new_funded(5);
    let messages = hold_venue_messages(&mut fixture, DEALERS[1]);
    fixture.start_order(&create_short_order("a", 14_000));
    fixture.run_for(200);
    fixture.committee.set_halted(true);
    fixture.run_for(5_000);

    fixture.committee.set_halted(false);
    release_messages(&mut fixture, &messages);

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn refuse_no_instruction_of_short_lived_orders_that_all_members_coordinate() {
    let mut fixture = Fixture::with_instruction_nodes(6);
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION; 8]);
    fixture.deposit_notes(DEALERS[1], BOND_ID, &[MILLION; 8]);
    // Each auction then lasts the quote timeout, so it is probed.
    fixture.prices.remove(DEALERS[0]);

    for index in 0..8 {
        fixture.start_order(&create_short_order(&index.to_string(), 3_000));
        fixture.run_for(600);
    }

    (0..8).for_each(|index| drop(fixture.wait_for_settlement(&index.to_string(), DEALERS[1])));
    assert_eq!(fixture.count_refusals(), 0);
}

/// The pause starts while several rounds and a poll await their acknowledgements.
#[test]
fn trade_beside_a_gateway_that_never_responds_after_a_pause_of_the_clients_gateway() {
    let (mut fixture, [gateway, dealer]) = (Fixture::new_funded(1), [CLIENT, DEALERS[1]].map(get_gateway));
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 8]);
    fixture.deposit_notes(DEALERS[0], BOND_ID, &[MILLION; 8]);
    let acknowledgements = hold_messages(&mut fixture, move |sender, envelope| {
        (*sender == dealer && envelope.channel == Channel::ToVenue)
            || matches!(envelope.decode(), Ok(ToMember::Acknowledgement { .. }))
    });
    for index in 0..6 {
        fixture.start_order(&create_order(&index.to_string(), MILLION / 10, Mode::Proven));
        fixture.run_for(25);
    }
    fixture.simulation.pause_node(gateway);
    acknowledgements.borrow_mut().retain(|(sender, _)| *sender != dealer);
    release_messages(&mut fixture, &acknowledgements);
    hold_venue_messages(&mut fixture, DEALERS[1]);
    fixture.run_for(2_000);

    fixture.simulation.resume_node(gateway);

    (0..6).for_each(|index| drop(fixture.wait_for_settlement(&index.to_string(), DEALERS[0])));
}
