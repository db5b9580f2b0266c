//! A correct dealer's best quote wins, whatever has happened on earlier orders or at other venues.

use vireo_gateway::api::*;
use vireo_market::{MemberId, messages::ToVenue};
use vireo_protocol::{Mode, VenueId, wire::Channel};

use crate::{
    failed_matches::count_requests,
    fixture::*,
    late_quotes::{hold_messages, release_messages},
    venue_lists::set_venues,
};

fn start_order(fixture: &mut Fixture, order_id: &str, venue: VenueId, lifetime_ms: Option<u64>) {
    set_venues(fixture, CLIENT, &[venue]).unwrap();
    fixture.start_order(&NewOrder { lifetime_ms, ..create_order(order_id, MILLION / 10, Mode::Proven) });
}

/// Has the rival buy from the best dealer at venue 1, which takes 100 ms. Changing the client's venues would drop its orders.
fn start_rivals_order(fixture: &mut Fixture, order_id: &str) {
    set_venues(fixture, DEALERS[0], &[1]).unwrap();
    let dealers = vec![parse_member(DEALERS[1])];
    let order = NewOrder { dealers, ..create_order(order_id, MILLION / 10, Mode::Proven) };
    fixture.start_call(DEALERS[0], Call::SubmitOrder { member: parse_member(DEALERS[0]), order });
    fixture.run_for(100);
    set_venues(fixture, DEALERS[0], &[]).unwrap();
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

/// Returns the winners of six orders at venue 0, while orders at venue 1 compete for the best dealer's only note.
fn list_winners(is_coordinator_slow: bool) -> Vec<Option<MemberId>> {
    let mut fixture = Fixture::with_instruction_nodes(1).fund_members();
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 8]);
    fixture.deposit_notes(DEALERS[0], "USD", &[MILLION; 40]);
    let coordinator = get_decision_node(0, 0);
    let messages = hold_messages(&mut fixture, move |sender, envelope| {
        is_coordinator_slow
            && envelope.channel == Channel::DecisionPeer
            && [*sender, envelope.peer].contains(&coordinator)
    });
    // Each message between the coordinator and its peers takes up to 800 ms.
    for round in 0..24 {
        if round % 4 == 0 {
            start_order(&mut fixture, &format!("slow-{}", round / 4), 0, Some(15_000));
        }
        fixture.run_for(100);
        start_rivals_order(&mut fixture, &format!("other-{round}"));
        fixture.run_for(600);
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
    fixture.deposit_notes(DEALERS[0], "USD", &[MILLION]);
    let coordinator = get_decision_node(0, 0);
    hold_messages(&mut fixture, move |sender, envelope| {
        envelope.channel == Channel::DecisionPeer && [*sender, envelope.peer].contains(&coordinator)
    });
    start_order(&mut fixture, "a", 0, Some(14_000));
    fixture.run_for(100);

    start_rivals_order(&mut fixture, "other");

    ["a", "other"].into_iter().for_each(|order_id| check_best_quote_wins(&mut fixture, order_id));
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

/// Another gateway's orders delay every funding of both dealers, and the rival recovers first.
#[test]
fn keep_the_best_quote_of_a_dealer_whose_fundings_are_as_late_as_its_rivals() {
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
    fixture.run_for(8_000);

    release_messages(&mut fixture, &fundings);

    check_best_quote_wins(&mut fixture, "a");
}
