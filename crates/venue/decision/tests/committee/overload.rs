//! An overload fails auctions instead of changing their winners, and one late gateway fails none.

use vireo_crypto::Digest;
use vireo_decision::peer::PeerMessage;
use vireo_market::messages::OrderRefusal;
use vireo_prover::testing::derive_test_key;

use crate::fixture::*;

const ORDER_COUNT: u64 = 50;

/// Sends an order every 200 ms, while two gateways' backlogs grow to `max_backlogs_ms`. `dealer-1` has the best quote.
fn run_backlog(max_backlogs_ms: [u64; 2]) -> Fixture {
    let mut fixture = Fixture::new(1);
    for index in 0..ORDER_COUNT {
        let order_id = fixture.prepare_order();
        fixture.network.expiry_ms += 2_000;
        let auction = fixture.network.create_bond_auction(&order_id);
        let order_digest = fixture.submit_order(&auction, PROMPT_DEALERS);
        let dealers = ["dealer-0", "dealer-1"].map(derive_test_key).into_iter();
        fixture.orders.get_mut(&order_digest).unwrap().backlogs_ms =
            dealers.zip(max_backlogs_ms.map(|backlog_ms| backlog_ms.min(index * 200))).collect();
        fixture.run_for(200);
    }
    fixture.run_for(6_000);
    fixture
}

fn count_incomplete_auctions(fixture: &Fixture) -> usize {
    let auctions = fixture.certified_batches.iter().flat_map(|batch| &batch.auctions);
    auctions.filter(|auction| !auction.is_complete()).count()
}

#[test]
fn certify_no_auction_without_its_best_quote_while_two_gateways_have_backlogs() {
    let fixture = run_backlog([3_000, 5_000]);

    assert_eq!(count_incomplete_auctions(&fixture), 0);
    let is_busy = |order: &ScriptedOrder| matches!(order.refusal, Some(OrderRefusal::Busy { .. }));
    assert!(fixture.orders.values().any(is_busy));
    assert!(fixture.orders.values().all(|order| order.notice.is_some() || is_busy(order)));
}

#[test]
fn certify_every_order_while_one_gateway_has_a_backlog() {
    let fixture = run_backlog([0, 5_000]);

    assert!(fixture.orders.values().all(|order| order.notice.is_some()));
    assert!(count_incomplete_auctions(&fixture) > 0);
}

/// Returns a network in which the gateway of `dealer-1` also hosts `dealer-0`.
fn create_fixture_with_shared_gateway() -> Fixture {
    let mut market = vireo_prover::testing::create_market_spec();
    let moved_dealer = market.members.iter_mut().find(|member| member.id.as_str() == "dealer-0").unwrap();
    moved_dealer.gateway = get_gateway_key("dealer-1");
    Fixture::with_market(1, market)
}

/// Submits an order whose response of `late_dealer` takes `backlog_ms` longer, and runs for 1 s.
fn submit_late_order(fixture: &mut Fixture, late_dealer: &str, backlog_ms: u64) -> Digest {
    let order_id = fixture.prepare_order();
    fixture.network.expiry_ms += 2_000;
    let auction = fixture.network.create_bond_auction(&order_id);
    let order_digest = fixture.submit_order(&auction, PROMPT_DEALERS);
    fixture.orders.get_mut(&order_digest).unwrap().backlogs_ms =
        [(derive_test_key(late_dealer), backlog_ms)].into();
    fixture.run_for(1_000);
    order_digest
}

#[test]
fn wait_for_the_best_quote_after_another_dealer_of_its_gateway_has_used_up_its_budget() {
    let mut fixture = create_fixture_with_shared_gateway();
    (0..100).for_each(|_| _ = submit_late_order(&mut fixture, "dealer-0", DEAD_GATEWAY_MS));

    let order_digest = submit_late_order(&mut fixture, "dealer-1", 3_500);
    fixture.wait_for_outcomes(5_000);

    fixture.assert_best_quote_won(order_digest);
}

#[test]
fn stop_waiting_for_a_gateway_whose_dealers_take_turns_at_answering_late() {
    let mut fixture = create_fixture_with_shared_gateway();

    // Each dealer extends auctions for 81 s of these 180 s, which is within its own budget with its refill.
    for dealer in ["dealer-0", "dealer-1"].repeat(36) {
        submit_late_order(&mut fixture, dealer, 3_500);
        fixture.run_for(1_500);
    }
    fixture.wait_for_outcomes(5_000);

    let is_incomplete = |message: &PeerMessage| matches!(message, PeerMessage::Proposal(proposal) if proposal.auctions.iter().any(|auction| !auction.is_complete()));
    assert!(fixture.count_peer_messages(is_incomplete) > 0, "every auction has waited for its late answer");
}

#[test]
#[should_panic(expected = "a late quote has won beyond the budget")]
fn refuse_the_quote_of_a_gateway_that_is_always_one_quote_timeout_late() {
    let mut fixture = Fixture::new(1);
    // These auctions need over twice the budget of 60 s.
    (0..200).for_each(|_| _ = submit_late_order(&mut fixture, "dealer-1", 2_000));

    let digests = [(); 20].map(|()| submit_late_order(&mut fixture, "dealer-1", 2_000));
    fixture.wait_for_outcomes(5_000);

    let is_won = |order_digest: &Digest| {
        let order = &fixture.orders[order_digest];
        order.notice.as_ref().unwrap().decision.decision == derive_decision(&order.auction)
    };
    assert!(!digests.iter().all(is_won), "a late quote has won beyond the budget");
}
