//! Auctions without faults.

use std::{cell::Cell, rc::Rc};

use vireo_crypto::PublicKey;
use vireo_decision::peer::PeerMessage;
use vireo_market::{
    Unmatched, list_auction_points,
    messages::{ToMember, ToVenue},
};
use vireo_protocol::{Side, limits::MAX_PROVED_VALUES, wire::Envelope};
use vireo_prover::{
    derive_trade,
    testing::{BOND_ID, FX_ID, create_decline, derive_test_key, derive_test_keys},
};

use crate::fixture::*;

fn derive_dealer_keys<const N: usize>(indexes: [usize; N]) -> [PublicKey; N] {
    indexes.map(|index| derive_test_key(&format!("dealer-{index}")))
}

#[test]
fn certify_the_best_quote_and_tell_each_party_only_its_part() {
    let mut fixture = Fixture::new(1);
    let order_digest = fixture.submit_bond_order(PROMPT_DEALERS);
    fixture.wait_for_outcomes(100);
    fixture.run_for(1_000);

    fixture.assert_best_quote_won(order_digest);
    let order = &fixture.orders[&order_digest];
    let key = vireo_prover::NoticeKey::from_cash(
        &derive_trade(&fixture.certified_batches[0].auctions[0]).unwrap().trade.cash,
    );
    let [notice, winner_notice] =
        [&order.notice, &order.winner_notice].map(|notice| notice.as_ref().unwrap());
    let quotes = vireo_prover::open_notice(notice, &key).unwrap().quotes;
    assert_eq!(
        quotes.iter().map(|quote| quote.dealer).collect::<Vec<_>>(),
        derive_dealer_keys([1, 0]),
        "dealer-2 is beyond the limit"
    );
    assert_eq!((notice.winner, winner_notice.winner), (None, Some(derive_test_key("dealer-1"))));
    assert!(winner_notice.sealed_quotes.0.is_empty());
    assert!(order.awards.iter().map(|award| award.dealer).eq(derive_dealer_keys([1])));
    assert_eq!((order.win_count, order.reports.len()), (5, 0));
    assert_eq!(fixture.count_peer_messages(|message| matches!(message, PeerMessage::Proposal { .. })), 4);
}

#[test]
fn sync_a_batch_on_five_disks_before_it_is_certified() {
    let mut fixture = Fixture::new(2);
    fixture.simulation.conditions.sync_delay_ms = 30..=30;
    fixture.submit_bond_order(PROMPT_DEALERS);
    fixture.run_until(200, |fixture| !fixture.certified_batches.is_empty());

    let has_entry =
        |member: &usize| fixture.simulation.list_synced_entries(get_member_key(*member)).len() > 0;
    assert_eq!((0..7).filter(has_entry).count(), 5);
}

#[test]
fn certify_each_auction_of_a_steady_flow_at_once_without_cpu_pressure() {
    let mut fixture = Fixture::new(3);
    for _ in 0..20 {
        fixture.submit_bond_order(&[0, 0, 0]);
        fixture.run_for(12);
    }
    fixture.wait_for_outcomes(50);

    let max_latency_ms = fixture.orders.values().map(|order| order.latency_ms.unwrap()).max().unwrap();
    assert!(max_latency_ms <= 45, "{max_latency_ms} ms");
}

#[test]
fn batch_a_steady_flow_of_orders_under_cpu_pressure() {
    let mut fixture = Fixture::new(3);
    fixture.simulation.conditions.cpu_pressure = vireo_runtime::CpuPressure::from_percent(50);
    for _ in 0..100 {
        fixture.submit_bond_order(PROMPT_DEALERS);
        fixture.run_for(4);
    }
    fixture.wait_for_outcomes(150);

    fixture.orders.keys().for_each(|order_digest| fixture.assert_best_quote_won(*order_digest));
    assert!(fixture.certified_batches.len() <= 10, "{} batches", fixture.certified_batches.len());
    assert_eq!(fixture.certified_batches.iter().map(|batch| batch.decisions.len()).sum::<usize>(), 100);
}

#[test]
fn propose_a_large_batch_with_hints_and_certify_it_whatever_they_are() {
    for tamper_hints in [|_| {}, |hints| hints.reverse(), |hints| hints.truncate(7)] as [fn(&mut Vec<_>); 3] {
        let mut fixture = Fixture::new(3);
        fixture.simulation.conditions.cpu_pressure = vireo_runtime::CpuPressure::MAX;
        let hinted_count = Rc::new(Cell::new(0));
        let counter = hinted_count.clone();
        fixture.set_tamper(move |_, envelope| {
            if let Ok(PeerMessage::Proposal(mut proposal)) = envelope.decode()
                && !proposal.hints.is_empty()
            {
                let points = list_auction_points(proposal.auctions.iter().map(|auction| &**auction));
                assert_eq!((proposal.is_verified, &proposal.hints), (true, &points.compute_hints()));
                counter.set(counter.get() + 1);
                tamper_hints(&mut proposal.hints);
                *envelope = Envelope::new(envelope.peer, &PeerMessage::Proposal(proposal));
            }
            true
        });
        for _ in 0..60 {
            fixture.submit_bond_order(PROMPT_DEALERS);
            fixture.run_for(2);
        }
        fixture.wait_for_outcomes(400);

        fixture.orders.keys().for_each(|order_digest| fixture.assert_best_quote_won(*order_digest));
        assert!(hinted_count.get() >= 4 && fixture.list_rejections().is_empty());
    }
}

#[test]
fn split_large_packages_into_batches_that_the_ledger_accepts() {
    let mut fixture = Fixture::new(4);
    let line = fixture.network.create_line(FX_ID, Side::Buy, "1000", None);
    for _ in 0..15 {
        let order_id = fixture.prepare_order();
        let draft = fixture.network.create_order_draft(&order_id, vec![line.clone(); 128], 1);
        let auction = fixture.network.create_auction(draft, &[&["1.08"; 128]]);
        fixture.submit_order(&auction, &[10]);
    }
    fixture.wait_for_outcomes(200);

    for batch in &fixture.certified_batches {
        let trades = batch.auctions.iter().map(|auction| derive_trade(auction).unwrap().trade);
        assert!(trades.map(|trade| trade.count_proved_values()).sum::<usize>() <= MAX_PROVED_VALUES);
    }
    fixture.orders.keys().for_each(|order_digest| fixture.assert_best_quote_won(*order_digest));
}

#[test]
fn send_five_no_match_reasons_when_no_quote_is_within_the_limit() {
    let mut fixture = Fixture::new(5);
    let order_id = fixture.prepare_order();
    let line = fixture.network.create_line(BOND_ID, Side::Buy, "1000000", Some("99"));
    let draft = fixture.network.create_order_draft(&order_id, vec![line], 1);
    let auction = fixture.network.create_auction(draft, &[&["99.5"]]);
    let order_digest = fixture.submit_order(&auction, &[10]);
    fixture.wait_for_outcomes(700);
    fixture.run_for(400);

    let order = &fixture.orders[&order_digest];
    assert!(order.latency_ms >= Some(600));
    assert_eq!(order.no_match_reasons.values().cloned().collect::<Vec<_>>(), vec![Unmatched::NoTrade; 5]);
    assert!(order.awards.is_empty());
    assert!(fixture.certified_batches.is_empty());
}

#[test]
fn close_at_once_when_a_dealer_declines() {
    let mut fixture = Fixture::new(6);
    let mut auction = fixture.create_auction();
    let order_digest = fixture.script_dealers(&auction, PROMPT_DEALERS);
    let decline = create_decline(&derive_test_keys("dealer-1"), &order_digest);
    let index = auction.order.terms.dealers.binary_search(decline.get_dealer()).unwrap();
    auction.responses[index] = decline;
    fixture.submit_order(&auction, PROMPT_DEALERS);
    fixture.wait_for_outcomes(100);

    fixture.assert_decided_without(order_digest, "dealer-1");
}

#[test]
fn wait_for_slow_dealers_without_a_takeover() {
    let mut fixture = Fixture::new(7);
    let slow_digests: Vec<_> = (0..40)
        .map(|index| {
            fixture.run_for(7);
            fixture.submit_bond_order(&[10, 400 + 14 * index, 20])
        })
        .collect();
    let late_digest = fixture.submit_bond_order(&[10, 1_050, 20]);
    fixture.wait_for_outcomes(1_100);
    fixture.run_for(2_000);

    slow_digests.into_iter().for_each(|order_digest| fixture.assert_best_quote_won(order_digest));
    let late_order = &fixture.orders[&late_digest];
    fixture.assert_decided_without(late_digest, "dealer-1");
    assert!(late_order.latency_ms >= Some(1_000));
    let auctions = fixture.certified_batches.iter().flat_map(|batch| &batch.auctions);
    let timeouts = auctions.flat_map(|auction| &auction.responses).filter(|response| response.is_timeout());
    assert!(timeouts.map(|response| *response.get_dealer()).eq(derive_dealer_keys([1])));
    let is_takeover = |(sender, _, message): &(_, _, _)| {
        matches!(message, PeerMessage::Proposal { .. }) && *sender != get_member_key(0)
    };
    assert!(!fixture.list_peer_messages().iter().any(is_takeover));
    let proposal_count =
        fixture.count_peer_messages(|message| matches!(message, PeerMessage::Proposal { .. }));
    assert_eq!(proposal_count, 4 * fixture.certified_batches.len());
}

#[test]
fn serve_a_decision_only_to_the_gateways_of_its_parties() {
    let mut fixture = Fixture::new(8);
    let order_digest = fixture.submit_bond_order(PROMPT_DEALERS);
    fixture.wait_for_outcomes(100);
    let order = &fixture.orders[&order_digest];
    let nullifier = order
        .auction
        .order
        .get_authorization()
        .compute_nullifier(fixture.network.configuration.get_network_id());
    let fetch =
        ToVenue::FetchDecisions { claims: vec![(nullifier, derive_decision(&order.auction).trade_digest)] };

    for (name, expected_count) in [("client-0", 5), ("dealer-1", 5), ("dealer-0", 0), ("client-1", 0)] {
        (0..7).for_each(|member| fixture.send(get_gateway_key(name), member, &fetch));
        fixture.simulation.run_for(20);
        // The two members that did not sign say so to anyone.
        let denial = ToMember::Unsigned { claims: vec![nullifier] };
        let (denials, others): (Vec<_>, Vec<_>) =
            (fixture.simulation.take_messages(get_gateway_key(name)).into_iter())
                .partition(|envelope| envelope.decode::<ToMember>().is_ok_and(|message| message == denial));
        assert_eq!((others.len(), denials.len()), (expected_count, 2), "{name}");
    }
}

#[test]
fn hide_a_match_from_a_losing_dealer_that_fetches_by_order_digest() {
    let mut fixture = Fixture::new(8);
    let order_digest = fixture.submit_bond_order(PROMPT_DEALERS);
    fixture.wait_for_outcomes(100);
    assert_eq!(fixture.certified_batches.len(), 1);
    let (gateway, nullifier) = (get_gateway_key("dealer-0"), vireo_protocol::Nullifier([0; 32]));

    let fetch = ToVenue::FetchDecisions { claims: vec![(nullifier, order_digest)] };
    (0..7).for_each(|member| fixture.send(gateway, member, &fetch));
    fixture.simulation.run_for(20);

    let messages = fixture.simulation.take_messages(gateway).into_iter();
    let answers: Vec<ToMember> = messages.map(|envelope| envelope.decode().unwrap()).collect();
    assert_eq!(answers, vec![ToMember::Unsigned { claims: vec![nullifier] }; 7]);
}

#[test]
fn ask_no_further_signer_for_a_slow_batch_on_a_saturated_machine() {
    for (pressure_percent, expected_count) in [(50, 6), (100, 4)] {
        let mut fixture = Fixture::new(3);
        fixture.simulation.conditions.cpu_pressure =
            vireo_runtime::CpuPressure::from_percent(pressure_percent);
        fixture.simulation.conditions.sync_delay_ms = 300..=300;
        fixture.submit_bond_order(PROMPT_DEALERS);
        fixture.wait_for_outcomes(1_000);

        let proposal_count =
            fixture.count_peer_messages(|message| matches!(message, PeerMessage::Proposal(_)));
        assert_eq!(proposal_count, expected_count);
    }
}
