//! A slow venue or a second path excludes no client, but the reuse of a traded order's id does.

mod correct_dealers;
mod dealer_outages;
mod lying_members;
mod saturated_dealer;
mod saturation;

use std::{cell::RefCell, rc::Rc};

use vireo_decision::peer::PeerMessage;
use vireo_gateway::api::*;
use vireo_market::messages::ToVenue;
use vireo_protocol::{
    Mode, Submission,
    wire::{Channel, Envelope},
};

use crate::{fixture::*, modified_gateway::FAULTY_CLIENT};

fn set_instruction_nodes_paused(fixture: &mut Fixture, is_paused: bool) {
    for &node in &fixture.instruction_nodes {
        if is_paused { fixture.simulation.pause_node(node) } else { fixture.simulation.resume_node(node) }
    }
}

fn count_requests(fixture: &Fixture) -> usize {
    let events = fixture.events.iter().filter(|event| event.member.as_str() == DEALERS[1]);
    events.filter(|event| matches!(event.kind, EventKind::Request(_))).count()
}

#[test]
fn keep_quoting_to_a_client_whose_later_attempts_the_ledger_refuses() {
    let mut fixture = Fixture::new_funded(1);
    fixture.discards_attempt_drafts.set(true);

    for index in 0..5 {
        // `DEALERS[0]` wins the first attempt, and `DEALERS[1]` the one after the restart.
        let order = create_order(&format!("order-{index}"), MILLION / 10, Mode::Proven);
        let (batches, nodes) = (Rc::new(RefCell::new(Vec::new())), fixture.instruction_nodes.clone());
        let delayed_batches = batches.clone();
        fixture.simulation.set_message_filter(move |sender, envelope| {
            let is_delayed = nodes.contains(&envelope.peer);
            delayed_batches.borrow_mut().extend(is_delayed.then(|| (*sender, envelope.clone())));
            !is_delayed
        });
        fixture.prices.insert(DEALERS[1], "100");
        fixture.submit_order(&order).unwrap();
        fixture.run_for(500);
        let first_batches = batches.take();
        fixture.prices.insert(DEALERS[1], "99.5");
        fixture.simulation.restart_node(get_gateway(CLIENT));
        fixture.run_for(2_000);
        fixture.simulation.set_message_filter(|_, _| true);
        for batches in [first_batches, batches.take()] {
            batches
                .into_iter()
                .for_each(|(sender, envelope)| fixture.simulation.send_message(sender, envelope));
            fixture.run_for(1_500);
        }
    }

    assert_eq!((fixture.count_trades(), fixture.count_refusals()), (5, 5));
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn exclude_no_client_after_a_paused_venue_has_let_matches_expire() {
    let mut fixture = Fixture::with_instruction_nodes(2).fund_members();
    set_instruction_nodes_paused(&mut fixture, true);
    let lifetime_ms = Some(fixture.network.market.quote_timeout_ms + 2_000);
    for index in 0..5 {
        // The requests reach the dealers 500 ms late.
        fixture.set_venues_paused(true);
        let order = create_order(&format!("order-{index}"), MILLION, Mode::Proven);
        fixture.submit_order(&NewOrder { lifetime_ms, ..order }).unwrap();
        fixture.run_for(500);
        fixture.set_venues_paused(false);
        fixture.run_for(4_000);
    }
    set_instruction_nodes_paused(&mut fixture, false);
    assert_eq!(count_requests(&fixture), 5);

    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn report_no_decline_of_a_request_that_a_delay_has_made_too_short() {
    let mut fixture = Fixture::with_instruction_nodes(2).fund_members();
    set_instruction_nodes_paused(&mut fixture, true);
    for index in 0..4 {
        fixture.set_venues_paused(true);
        let order = create_order(&index.to_string(), MILLION, Mode::Proven);
        let dealers = vec![parse_member(DEALERS[1])];
        fixture.submit_order(&NewOrder { lifetime_ms: Some(3_000), dealers, ..order }).unwrap();
        fixture.run_for(500);
        fixture.set_venues_paused(false);
        fixture.run_for(4_000);
    }

    assert_eq!(count_requests(&fixture), 4);
    assert_ne!(fixture.wait_for_failure("3"), Failure::NoTrade, "the dealer was not asked");
}

#[test]
fn show_no_request_with_the_id_of_an_order_that_the_dealer_has_traded() {
    assert_eq!(repeat_traded_order_id(DEALERS[1]), (1, 0, 1));
}

#[test]
fn exclude_a_client_that_keeps_signing_the_id_of_a_traded_order() {
    assert_eq!(repeat_traded_order_id(DEALERS[0]), (1, 4, 4));
}

/// Trades an order with `winner`, and sends its id to `DEALERS[1]` 11 times. Returns the numbers of trades, refusals and requests.
fn repeat_traded_order_id(winner: &str) -> (usize, usize, usize) {
    let mut fixture = Fixture::new_funded(3);

    for dealer in [winner].into_iter().chain([DEALERS[1]; 11]) {
        let notes = vec![(fixture.network.get_asset_id("USD"), 2 * MILLION)];
        let funding = fixture.network.create_funding(FAULTY_CLIENT, notes);
        fixture.committee.submit(&Submission::Payment(fixture.network.deposits.pop().unwrap()));
        fixture.run_for(1_000);
        let order = fixture.sign_order(MILLION, "110", &[dealer], &funding);
        fixture.send_to_coordinator(0, &order);
        fixture.run_for(1_500);
    }

    (fixture.count_trades(), fixture.count_refusals(), count_requests(&fixture))
}

#[test]
fn repeat_an_auction_if_one_venue_stops_with_the_quotes_and_the_other_asks_late() {
    let mut fixture = Fixture::new_funded(1);
    let [first_nodes, second_nodes] =
        [0, 1].map(|venue| fixture.network.configuration.venues[venue].decision_nodes);
    fixture.send_call(CLIENT, Call::SetVenues { member: parse_member(CLIENT), venues: vec![0, 1] }).unwrap();
    second_nodes.iter().for_each(|node| fixture.simulation.pause_node(*node));
    fixture.start_order(&NewOrder { path_count: 2, ..create_order("a", MILLION, Mode::Proven) });
    fixture
        .run_until(|fixture| fixture.events.iter().any(|event| matches!(event.kind, EventKind::Request(_))));
    first_nodes.iter().for_each(|node| fixture.simulation.crash_node(*node));
    fixture.run_for(800);

    second_nodes.iter().for_each(|node| fixture.simulation.resume_node(*node));

    assert_eq!(fixture.wait_for_settlement("a", DEALERS[1]).venue, 1);
}

#[test]
fn replace_a_leader_that_reports_matches_and_withholds_their_batches() {
    let mut fixture = Fixture::new_funded(1);
    fixture.send_call(CLIENT, Call::SetVenues { member: parse_member(CLIENT), venues: vec![0] }).unwrap();
    fixture.simulation.set_message_filter(|sender, envelope| {
        // A poll has room for few of a busy gateway's overdue orders, so this order is left out.
        if let Ok(ToVenue::Poll { round, backup_mask, .. }) = envelope.decode() {
            let poll = ToVenue::Poll { round, backup_mask, overdue_orders: Vec::new() };
            *envelope = Envelope::new(envelope.peer, &poll);
        }
        *sender != get_decision_node(0, 0) || envelope.channel != Channel::ToInstruction
    });

    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn keep_the_best_dealer_if_a_leader_delays_its_quote_past_its_expiry() {
    let mut fixture = Fixture::with_instruction_nodes(1).fund_members();
    fixture.send_call(CLIENT, Call::SetVenues { member: parse_member(CLIENT), venues: vec![0] }).unwrap();
    let limits = DealerLimits { quote_lifetime_ms: Some(2_000), ..Default::default() };
    fixture
        .send_call(DEALERS[1], Call::SetDealerLimits { member: parse_member(DEALERS[1]), limits })
        .unwrap();
    // The leader delays each proposal by 900 ms, and withholds each batch.
    let (leader, proposals) = (get_decision_node(0, 0), Rc::new(RefCell::new(Vec::new())));
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    for is_delayed in [true, false].repeat(4) {
        let delayed_proposals = proposals.clone();
        fixture.simulation.set_message_filter(move |sender, envelope| {
            if *sender == leader && is_delayed && matches!(envelope.decode(), Ok(PeerMessage::Proposal(_))) {
                delayed_proposals.borrow_mut().push(envelope.clone());
                return false;
            }
            *sender != leader || envelope.channel != Channel::ToInstruction
        });
        if is_delayed {
            fixture.run_until(|fixture| fixture.count_trades() > 0 || !proposals.borrow().is_empty());
            fixture.run_for(900);
        } else {
            proposals
                .take()
                .into_iter()
                .for_each(|envelope| fixture.simulation.send_message(leader, envelope));
            fixture.run_for(100);
        }
    }

    fixture.wait_for_settlement("a", DEALERS[1]);
}
