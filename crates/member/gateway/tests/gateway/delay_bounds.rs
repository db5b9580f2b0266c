//! What one dealer's fault costs an order, from the client's call to its trade.

use vireo_gateway::api::*;
use vireo_market::{Response, messages::ToVenue};
use vireo_protocol::{Mode, wire::Envelope};
use vireo_prover::testing::{BOND_ID, derive_test_keys};

use crate::{
    fixture::*,
    late_quotes::{hold_venue_messages, release_messages},
};

/// Invalidates the signature of each quote of the best dealer.
fn forge_quotes(fixture: &mut Fixture) {
    let signature = derive_test_keys(DEALERS[1]).signing_key.sign(&vireo_crypto::Digest([0; 32]));
    fixture.simulation.set_message_filter(move |sender, envelope| {
        if *sender == get_gateway(DEALERS[1])
            && let Ok(ToVenue::Responses(mut responses)) = envelope.decode()
        {
            for (_, response) in &mut responses {
                if let Response::Quote(quote, _) = response {
                    quote.signature = signature;
                }
            }
            *envelope = Envelope::new(envelope.peer, &ToVenue::Responses(responses));
        }
        true
    });
}

#[test]
#[should_panic(expected = "a forged quote has delayed the order by several auctions")]
fn trade_in_the_first_attempt_beside_a_forged_quote_under_a_long_quote_timeout() {
    let mut fixture = Fixture::with_quote_timeout(4, 10_000).fund_members();
    forge_quotes(&mut fixture);

    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.run_for(13_500);

    assert_eq!(fixture.count_trades(), 1, "a forged quote has delayed the order by several auctions");
}

#[test]
fn trade_an_order_with_the_shortest_lifetime_beside_a_forged_quote() {
    let mut fixture = Fixture::new_funded(2);
    forge_quotes(&mut fixture);

    fixture.start_order(&NewOrder { lifetime_ms: Some(3_000), ..create_order("a", MILLION, Mode::Proven) });

    fixture.wait_for_settlement("a", DEALERS[0]);
}

/// The gateway must itself ask the other members to run the auction.
#[test]
fn trade_a_best_quote_that_reaches_every_member_but_the_coordinator() {
    let mut fixture = Fixture::new_funded(6);
    let mut coordinator = None;
    fixture.simulation.set_message_filter(move |sender, envelope| match envelope.decode() {
        Ok(ToVenue::Responses(_)) if *sender == get_gateway(DEALERS[1]) => {
            *coordinator.get_or_insert(envelope.peer) != envelope.peer
        }
        _ => true,
    });
    let start_ms = fixture.simulation.get_time_ms();

    fixture.start_order(&create_order("a", MILLION, Mode::Proven));

    fixture.wait_for_settlement("a", DEALERS[1]);
    let latency_ms = fixture.simulation.get_time_ms() - start_ms;
    assert!((1_000..1_600).contains(&latency_ms), "latency_ms {latency_ms}");
}

#[test]
fn refuse_no_order_of_50_a_second_while_the_best_dealers_gateway_restarts() {
    const ORDER_COUNT: usize = 400;
    let mut fixture = Fixture::new(1);
    for _ in 0..4 {
        fixture.deposit_notes(CLIENT, "USD", &[MILLION; 100]);
        DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[MILLION; 100]));
    }
    let mut call_ids = Vec::new();
    for index in 0..ORDER_COUNT {
        match index {
            50 => fixture.simulation.crash_node(get_gateway(DEALERS[1])),
            200 => fixture.simulation.restart_node(get_gateway(DEALERS[1])),
            _ => {}
        }
        // The dealer's program reconnects.
        if index == 210 {
            fixture.resend_calls();
        }
        call_ids.push(fixture.start_order(&create_order(&index.to_string(), MILLION / 10, Mode::Proven)));
        fixture.run_for(20);
    }

    call_ids.into_iter().for_each(|call_id| _ = fixture.wait_for_reply(call_id).unwrap());
    (0..ORDER_COUNT).for_each(|index| _ = fixture.wait_for_settlement(&index.to_string(), DEALERS[1]));
}

#[test]
#[should_panic(expected = "a late quote has won beyond the budget")]
fn refuse_the_quote_of_a_gateway_that_is_always_one_quote_timeout_late() {
    const ORDER_COUNT: u64 = 220;
    let mut fixture = Fixture::new_funded(1);
    fixture.send_call(CLIENT, Call::SetVenues { member: parse_member(CLIENT), venues: vec![0] }).unwrap();

    // These auctions need over twice the budget of 60 s.
    for index in 0..ORDER_COUNT {
        let messages = hold_venue_messages(&mut fixture, DEALERS[1]);
        fixture.start_order(&create_order(&index.to_string(), MILLION / 100, Mode::Proven));
        fixture.run_for(1_900);
        release_messages(&mut fixture, &messages);
        fixture.wait_for_state(&index.to_string(), OrderStatus::is_final);
    }

    let sold_face = 10 * MILLION - fixture.get_balance(DEALERS[1], BOND_ID)[0];
    assert!(sold_face < ORDER_COUNT * MILLION / 100, "a late quote has won beyond the budget");
}
