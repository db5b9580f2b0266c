//! A correct dealer's best quote wins, whatever has happened on earlier orders or at other venues.

use vireo_crypto::Digest;
use vireo_gateway::api::*;
use vireo_market::{MemberId, Order, messages::ToVenue};
use vireo_protocol::{Mode, Submission, VenueId, wire::Channel};
use vireo_prover::{Funding, testing::derive_test_keys};

use crate::{
    dealer_funding::request_and_award,
    failed_matches::count_requests,
    fixture::*,
    late_quotes::{hold_messages, release_messages},
    modified_gateway::FAULTY_CLIENT,
    venue_lists::set_venues,
};

fn start_order(fixture: &mut Fixture, order_id: &str, venue: VenueId, lifetime_ms: Option<u64>) {
    set_venues(fixture, CLIENT, &[venue]).unwrap();
    fixture.start_order(&NewOrder { lifetime_ms, ..create_order(order_id, MILLION / 10, Mode::Proven) });
}

/// Returns `count` fundings of [`FAULTY_CLIENT`], each for one order.
fn create_fundings(fixture: &mut Fixture, count: usize) -> Vec<Funding> {
    let asset = fixture.network.get_asset_id("USD");
    let create_funding = |_| {
        let funding = fixture.network.create_funding(FAULTY_CLIENT, vec![(asset, MILLION)]);
        fixture.committee.submit(&Submission::Payment(fixture.network.deposits.pop().unwrap()));
        funding
    };
    let fundings = (0..count).map(create_funding).collect();
    fixture.run_for(1_000);
    fundings
}

/// Sends a correct order of [`FAULTY_CLIENT`] for the best dealer to venue 1. Each needs its own `number`.
fn send_other_order(fixture: &mut Fixture, number: u8, funding: &Funding) -> Order {
    let mut order = fixture.sign_order(MILLION / 10, "110", &DEALERS[1..], funding);
    let body = &mut order.request.authorization.body;
    (body.order_tag, body.expiry_ms) = (Digest([number; 32]), body.expiry_ms - 53_000);
    let digest = fixture.network.compute_order_digest(&order);
    order.request.authorization.signature = derive_test_keys(FAULTY_CLIENT).signing_key.sign(&digest);
    fixture.send_to_coordinator(1, &order);
    order
}

#[track_caller]
fn check_best_quote_wins(fixture: &mut Fixture, order_id: &str) {
    let state = fixture.wait_for_state(order_id, OrderStatus::is_final);
    let OrderState::Traded(trade) = state else { panic!("order {order_id} ended as {state:?}") };
    assert!(trade.counterparty == Some(parse_member(DEALERS[1])), "a worse quote has won order {order_id}");
}

#[test]
fn wait_for_a_late_dealer_that_only_another_venue_reports_as_silent() {
    let mut fixture = Fixture::new_funded(1);
    let (gateway, cut_nodes) =
        (get_gateway(DEALERS[1]), fixture.network.configuration.venues[1].decision_nodes);
    fixture.simulation.set_message_filter(move |sender, envelope| {
        *sender != gateway || !cut_nodes.contains(&envelope.peer)
    });
    fixture.run_for(10_000);
    start_order(&mut fixture, "a", 1, None);
    fixture.wait_for_settlement("a", DEALERS[0]);

    fixture.simulation.pause_node(gateway);
    start_order(&mut fixture, "b", 0, None);
    fixture.run_for(1_600);
    fixture.simulation.resume_node(gateway);

    check_best_quote_wins(&mut fixture, "b");
}

/// Another gateway's orders can saturate the dealer's, which this client's gateway cannot see.
#[test]
fn keep_the_best_quote_of_a_dealer_whose_fundings_were_late_for_earlier_orders() {
    let (mut fixture, gateway) = (Fixture::new_funded(1), get_gateway(DEALERS[1]));
    let fundings = hold_messages(&mut fixture, move |sender, envelope| {
        *sender == gateway && matches!(envelope.decode(), Ok(ToVenue::Fundings(_)))
    });
    for order_id in ["a", "b"] {
        start_order(&mut fixture, order_id, 0, None);
        fixture.wait_for_state(order_id, OrderStatus::is_final);
    }
    release_messages(&mut fixture, &fundings);
    fixture.run_for(10_000);

    start_order(&mut fixture, "later", 0, None);

    check_best_quote_wins(&mut fixture, "later");
}

#[test]
fn keep_the_best_quote_of_a_dealer_whose_only_note_a_failed_venue_holds() {
    let mut fixture = Fixture::with_instruction_nodes(1).fund_members();
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 8]);
    let failed_nodes = fixture.network.configuration.venues[1].instruction_nodes;
    failed_nodes.iter().for_each(|node| fixture.simulation.crash_node(*node));
    start_order(&mut fixture, "stuck", 1, None);
    fixture.run_for(500);

    start_order(&mut fixture, "a", 0, Some(7_000));

    check_best_quote_wins(&mut fixture, "a");
}

#[test]
fn keep_the_notes_of_a_slow_certified_trade_whose_order_has_no_time_for_a_repeat() {
    let mut fixture = Fixture::with_instruction_nodes(1).fund_members();
    let fundings = create_fundings(&mut fixture, 1);
    let slow_nodes = fixture.network.configuration.venues[0].instruction_nodes;
    slow_nodes.iter().for_each(|node| fixture.simulation.pause_node(*node));
    start_order(&mut fixture, "a", 0, Some(5_000));
    fixture.run_for(200);
    let order = send_other_order(&mut fixture, 0, &fundings[0]);
    (2..5).for_each(|index| request_and_award(&mut fixture, &order, get_decision_node(1, index)));
    fixture.run_for(2_600);

    slow_nodes.iter().for_each(|node| fixture.simulation.resume_node(*node));

    check_best_quote_wins(&mut fixture, "a");
    assert_eq!(fixture.count_refusals(), 0);
}

#[test]
#[should_panic(expected = "a worse quote has won order a")]
fn keep_the_best_quote_of_a_dealer_most_of_whose_holding_a_failed_venue_has_certified() {
    let mut fixture = Fixture::with_instruction_nodes(1).fund_members();
    fixture.deposit_notes(CLIENT, "USD", &[7 * MILLION; 2]);
    start_order(&mut fixture, "first", 0, None);
    check_best_quote_wins(&mut fixture, "first");
    let failed_nodes = fixture.network.configuration.venues[1].instruction_nodes;
    failed_nodes.iter().for_each(|node| fixture.simulation.crash_node(*node));

    for (order_id, venue) in [("stuck", 1), ("a", 0)] {
        set_venues(&mut fixture, CLIENT, &[venue]).unwrap();
        fixture.start_order(&create_order(order_id, 6 * MILLION, Mode::Proven));
        fixture.run_for(3_000);
    }

    check_best_quote_wins(&mut fixture, "a");
}

/// Returns the winners of six orders at venue 0, while orders at venue 1 compete for the best dealer's only note.
fn list_winners(is_coordinator_slow: bool) -> Vec<Option<MemberId>> {
    let mut fixture = Fixture::with_instruction_nodes(1).fund_members();
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 8]);
    let fundings = create_fundings(&mut fixture, 24);
    let coordinator = get_decision_node(0, 0);
    let messages = hold_messages(&mut fixture, move |sender, envelope| {
        is_coordinator_slow
            && envelope.channel == Channel::DecisionPeer
            && [*sender, envelope.peer].contains(&coordinator)
    });
    // Each message between the coordinator and its peers takes up to 800 ms.
    for (round, funding) in (0..).zip(&fundings) {
        if round % 4 == 0 {
            start_order(&mut fixture, &format!("slow-{}", round / 4), 0, Some(15_000));
        }
        fixture.run_for(100);
        send_other_order(&mut fixture, round, funding);
        fixture.run_for(700);
        let delayed = messages.take();
        delayed.into_iter().for_each(|(sender, envelope)| fixture.simulation.send_message(sender, envelope));
    }
    release_messages(&mut fixture, &messages);

    let find_winner = |index| match fixture.wait_for_state(&format!("slow-{index}"), OrderStatus::is_final) {
        OrderState::Traded(trade) => trade.counterparty,
        _ => None,
    };
    (0..6).map(find_winner).collect()
}

#[test]
fn keep_the_best_quote_of_a_dealer_whose_note_other_orders_take_from_a_slow_coordinator() {
    let expected = vec![Some(parse_member(DEALERS[1])); 6];
    assert_eq!(list_winners(false), expected);
    assert_eq!(list_winners(true), expected, "beside a slow coordinator");
}

/// The backups repeat the award after another order has spent its note, and the order has no time for a second wait.
#[test]
fn keep_the_best_quote_of_a_dealer_whose_note_another_order_takes_from_an_isolated_coordinator() {
    let mut fixture = Fixture::with_instruction_nodes(1).fund_members();
    let fundings = create_fundings(&mut fixture, 1);
    let coordinator = get_decision_node(0, 0);
    hold_messages(&mut fixture, move |sender, envelope| {
        envelope.channel == Channel::DecisionPeer && [*sender, envelope.peer].contains(&coordinator)
    });
    start_order(&mut fixture, "a", 0, Some(14_000));
    fixture.run_for(100);

    send_other_order(&mut fixture, 0, &fundings[0]);

    check_best_quote_wins(&mut fixture, "a");
    assert_eq!((fixture.count_trades(), fixture.count_refusals()), (2, 1));
}

#[test]
fn keep_quoting_to_a_client_whose_awards_have_failed_at_every_member_of_a_venue() {
    let (mut fixture, gateway) = (Fixture::new_funded(1), get_gateway(DEALERS[1]));
    hold_messages(&mut fixture, move |sender, envelope| {
        *sender == gateway && matches!(envelope.decode(), Ok(ToVenue::Fundings(_)))
    });
    for index in 0..24 {
        start_order(&mut fixture, &index.to_string(), 0, None);
        fixture.wait_for_settlement(&index.to_string(), DEALERS[0]);
        assert_ne!(count_requests(&fixture, DEALERS[1], &index.to_string()), 0, "order {index}");
    }
    fixture.simulation.set_message_filter(|_, _| true);

    start_order(&mut fixture, "later", 0, None);

    check_best_quote_wins(&mut fixture, "later");
}

/// Another gateway's orders delay every funding of both dealers. The rival recovers after 11 s, and the best after `delay_ms`.
fn check_best_quote_of_saturated_dealer_wins(delay_ms: u64) {
    let (mut fixture, gateways) = (Fixture::new_funded(1), DEALERS.map(get_gateway));
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 8]);
    hold_messages(&mut fixture, move |sender, envelope| {
        gateways.contains(sender) && matches!(envelope.decode(), Ok(ToVenue::Fundings(_)))
    });
    let dealers = vec![parse_member(DEALERS[0])];
    fixture.start_order(&NewOrder { dealers, ..create_order("rival", MILLION / 10, Mode::Proven) });
    fixture.start_order(&create_order("a", MILLION / 10, Mode::Proven));
    fixture.run_for(11_000);
    let fundings = hold_messages(&mut fixture, move |sender, envelope| {
        *sender == gateways[1] && matches!(envelope.decode(), Ok(ToVenue::Fundings(_)))
    });
    fixture.run_for(delay_ms - 11_000);

    release_messages(&mut fixture, &fundings);

    check_best_quote_wins(&mut fixture, "a");
}

#[test]
fn keep_the_best_quote_of_a_dealer_whose_fundings_are_as_late_as_its_rivals() {
    check_best_quote_of_saturated_dealer_wins(19_000);
}

#[test]
#[should_panic(expected = "a worse quote has won order a")]
fn keep_the_best_quote_of_a_saturated_dealer_that_funds_only_after_the_last_attempt() {
    check_best_quote_of_saturated_dealer_wins(25_000);
}
