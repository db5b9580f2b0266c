//! Invalid input and overload.

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use vireo_decision::peer::PeerMessage;
use vireo_market::{
    Response,
    messages::{OrderRefusal, ToVenue},
};
use vireo_protocol::{Side, wire::Envelope};
use vireo_prover::testing::{BOND_ID, change_funded_quote, get_quote_mut};

use crate::fixture::*;

#[test]
fn refuse_invalid_orders_without_delaying_their_batch() {
    let mut fixture = Fixture::new(1);
    let mut invalid_auctions: Vec<_> = (0..2).map(|_| fixture.create_auction()).collect();
    invalid_auctions[0].order.request.authorization.signature.0[0] ^= 1;
    invalid_auctions[1].order.terms.limits[0] += 1;
    for expiry_ms in [1, u64::MAX] {
        fixture.network.expiry_ms = expiry_ms;
        invalid_auctions.push(fixture.network.create_bond_auction(&expiry_ms.to_string()));
    }
    let invalid_digests: Vec<_> =
        invalid_auctions.iter().map(|auction| fixture.submit_order(auction, PROMPT_DEALERS)).collect();
    let valid_digests: Vec<_> = (0..5).map(|_| fixture.submit_bond_order(PROMPT_DEALERS)).collect();
    fixture.wait_for_outcomes(700);

    // Only a signature is checked after the auction. An earlier refusal would show that a quote was within the limit.
    let get_latency_ms = |order_digest| fixture.orders[order_digest].latency_ms;
    assert!(get_latency_ms(&invalid_digests[0]) >= Some(600));
    assert!(invalid_digests[1..].iter().all(|order_digest| get_latency_ms(order_digest) <= Some(150)));
    let latencies_ms = Vec::from_iter(valid_digests.iter().map(get_latency_ms));
    assert!(latencies_ms.iter().all(|latency_ms| *latency_ms <= Some(160)), "{latencies_ms:?}");
    for order_digest in invalid_digests {
        assert!(matches!(fixture.orders[&order_digest].refusal, Some(OrderRefusal::Invalid { .. })));
    }
    valid_digests.into_iter().for_each(|order_digest| fixture.assert_best_quote_won(order_digest));
}

#[test]
fn treat_a_dealer_with_an_invalid_quote_as_silent() {
    let mut fixture = Fixture::new(2);
    fixture.is_waiving = true;
    let mut auctions: Vec<_> = (0..2).map(|_| fixture.create_auction()).collect();
    get_quote_mut(&mut auctions[0], "dealer-1").0.signature.0[0] ^= 1;
    get_quote_mut(&mut auctions[1], "dealer-1").0.prices[0] = 0;
    let order_digests: Vec<_> =
        auctions.iter().map(|auction| fixture.submit_order(auction, PROMPT_DEALERS)).collect();
    let valid_digest = fixture.submit_bond_order(PROMPT_DEALERS);
    fixture.wait_for_outcomes(1_350);

    order_digests
        .into_iter()
        .for_each(|order_digest| fixture.assert_decided_without(order_digest, "dealer-1"));
    assert!(fixture.orders[&valid_digest].latency_ms < Some(150));
}

#[test]
fn never_let_a_quote_with_false_funding_win() {
    let mut fixture = Fixture::new(6);
    fixture.is_waiving = true;
    // In order of price, the dealers are 1, 0 and 2.
    for (false_dealers, omitted_count) in
        [(&["dealer-0"][..], 0), (&["dealer-1"], 1), (&["dealer-1", "dealer-0"], 2)]
    {
        let order_id = fixture.prepare_order();
        let line = fixture.network.create_line(BOND_ID, Side::Buy, "1000000", Some("100"));
        let draft = fixture.network.create_order_draft(&order_id, vec![line], 3);
        let mut auction = fixture.network.create_auction(draft, &[&["99.5"], &["99.25"], &["99.75"]]);
        let order_digest = fixture.network.compute_order_digest(&auction.order);
        for dealer in false_dealers {
            change_funded_quote(&mut auction, &order_digest, dealer, |funded| {
                funded.terms.funding[0].value += 1
            });
        }
        let order_digest = fixture.submit_order(&auction, PROMPT_DEALERS);
        fixture.wait_for_outcomes(2_500);

        let expected = false_dealers[..omitted_count]
            .iter()
            .fold(auction, |auction, dealer| fixture.network.waive_dealer(&auction, dealer));
        fixture.assert_decided_as(order_digest, &expected);
    }
}

#[test]
fn ignore_orders_and_responses_from_another_gateway() {
    let mut fixture = Fixture::new(3);
    let (auction, other_key) = (fixture.create_auction(), get_gateway_key("client-1"));
    fixture.send(other_key, 0, &ToVenue::Orders { round: 0, orders: vec![auction.order.clone().into()] });
    fixture.run_for(20);
    assert_eq!(fixture.simulation.get_core(fixture.members[0]).get_auction_count(), 0);

    let order_digest = fixture.submit_order(&auction, PROMPT_DEALERS);
    fixture.run_for(10);
    let mut forged_quote = get_quote_mut(&mut auction.clone(), "dealer-1").0.clone();
    forged_quote.signature.0[0] ^= 1;
    for sender in [other_key, get_gateway_key("dealer-0"), get_member_key(6)] {
        fixture.send(
            sender,
            0,
            &ToVenue::Responses(vec![(order_digest, Response::Quote(forged_quote.clone(), None))]),
        );
    }
    fixture.wait_for_outcomes(100);
    fixture.assert_best_quote_won(order_digest);
}

#[test]
fn survive_corrupted_messages() {
    let mut fixture = Fixture::new(4);
    let (mut rng, faulty_keys) = (ChaCha12Rng::seed_from_u64(4), [get_member_key(0), get_member_key(2)]);
    fixture.set_tamper(move |sender, envelope| {
        if faulty_keys.contains(sender) {
            if envelope.decode::<PeerMessage>().is_err() {
                return envelope.decode::<vireo_protocol::rpc::LedgerRequest>().is_ok();
            }
            let mut payload = envelope.payload.to_vec();
            let index = rng.random_range(..payload.len());
            payload[index] ^= 1 << rng.random_range(0..8);
            *envelope = Envelope { payload: payload.into(), ..envelope.clone() };
        }
        true
    });
    for _ in 0..40 {
        fixture.submit_bond_order(PROMPT_DEALERS);
        fixture.run_for(40);
    }
    fixture.wait_for_outcomes(2_000);

    fixture.orders.keys().for_each(|order_digest| fixture.assert_best_quote_won(*order_digest));
}

#[test]
fn withhold_credit_under_overload_without_a_takeover() {
    let mut fixture = Fixture::new(5);
    fixture.simulation.conditions.job_delay_ms = 300..=400;
    for _ in 0..150 {
        if fixture.link.has_credit() {
            fixture.submit_bond_order(PROMPT_DEALERS);
        }
        fixture.run_for(20);
    }
    fixture.wait_for_outcomes(3_000);

    assert!((1..150).contains(&fixture.orders.len()), "{} orders had credit", fixture.orders.len());
    fixture.orders.keys().for_each(|order_digest| fixture.assert_best_quote_won(*order_digest));
    let is_takeover = |(sender, _, message): &&(_, _, _)| {
        matches!(message, PeerMessage::Proposal { .. }) && *sender != get_member_key(0)
    };
    assert_eq!(fixture.list_peer_messages().iter().filter(is_takeover).count(), 0);
}

#[test]
fn certify_each_order_without_a_takeover_if_a_gateway_ignores_its_credit() {
    let mut fixture = Fixture::new(5);
    fixture.simulation.conditions.job_delay_ms = 300..=400;
    for _ in 0..150 {
        let auction = fixture.create_auction();
        fixture.script_dealers(&auction, PROMPT_DEALERS);
        let message = ToVenue::Orders { round: 0, orders: vec![auction.order.into()] };
        fixture.send(get_gateway_key("client-0"), 0, &message);
        fixture.run_for(20);
    }
    fixture.wait_for_outcomes(3_000);

    fixture.orders.keys().for_each(|order_digest| fixture.assert_best_quote_won(*order_digest));
    let is_takeover = |(sender, _, message): &(_, _, _)| {
        matches!(message, PeerMessage::Proposal { .. }) && *sender != get_member_key(0)
    };
    assert!(!fixture.list_peer_messages().iter().any(is_takeover));
}

#[test]
fn refuse_promptly_under_overload_if_a_gateway_ignores_its_credit() {
    let mut fixture = Fixture::new(5);
    fixture.simulation.conditions.job_delay_ms = 1_800..=1_900;
    for _ in 0..150 {
        let auction = fixture.create_auction();
        fixture.script_dealers(&auction, PROMPT_DEALERS);
        let message = ToVenue::Orders { round: 0, orders: vec![auction.order.into()] };
        fixture.send(get_gateway_key("client-0"), 0, &message);
        fixture.run_for(30);
    }

    let refused = Vec::from_iter(fixture.orders.values().filter(|order| order.refusal.is_some()));
    assert!((1..150).contains(&refused.len()), "{} orders were refused", refused.len());
    for order in refused {
        assert!(matches!(order.refusal, Some(OrderRefusal::Busy { .. })) && order.latency_ms < Some(10));
    }
}
