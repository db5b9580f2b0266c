//! A member signs either trades or a no-trade result for an attempt, whatever a coordinator proposes.

use vireo_market::{Auction, CANCELLATION_MASK, messages::ToVenue};

use crate::fixture::*;

/// Returns an auction with a trade, and its cancellation.
fn create_both_results(fixture: &mut Fixture) -> [Auction; 2] {
    let auction = fixture.create_auction();
    let waiver = Some(sign_waiver(fixture.script_dealers(&auction, PROMPT_DEALERS), CANCELLATION_MASK));
    [auction.clone(), Auction { responses: Vec::new(), waiver, ..auction }]
}

#[test]
fn sign_only_the_first_kind_of_result_also_after_a_restart() {
    for (first_index, is_restarted) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut fixture = Fixture::new(1);
        fixture.silence_member(0);
        let auctions = create_both_results(&mut fixture);
        fixture.forge_proposal(0, 0, &auctions[first_index..][..1]);
        fixture.run_for(100);
        if is_restarted {
            (1..7).for_each(|member| fixture.simulation.restart_node(get_member_key(member)));
            fixture.wait_until_ready();
        }
        fixture.forge_proposal(0, 1, &auctions[1 - first_index..][..1]);
        fixture.run_for(100);

        assert_eq!([0, 1].map(|batch_id| fixture.count_endorsements(batch_id)), [6, 0]);
        assert_eq!(fixture.list_rejections().len(), 6);
        assert_eq!(fixture.orders.values().next().unwrap().no_match_reasons.len(), 6 * first_index);
    }
}

#[test]
fn refuse_a_batch_with_both_results_of_one_attempt() {
    let mut fixture = Fixture::new(2);
    fixture.silence_member(0);
    let auctions = create_both_results(&mut fixture);
    fixture.forge_proposal(0, 0, &auctions);
    fixture.run_for(100);

    assert_eq!((fixture.count_endorsements(0), fixture.list_rejections().len()), (0, 6));
}

#[test]
fn send_a_no_trade_result_only_once_it_is_on_disk() {
    let mut fixture = Fixture::new(3);
    fixture.simulation.conditions.sync_delay_ms = 200..=200;
    fixture.silence_member(0);
    let [_, cancelled] = create_both_results(&mut fixture);
    let order_digest = fixture.network.compute_order_digest(&cancelled.order);
    fixture.forge_proposal(0, 0, &[cancelled]);
    fixture.run_for(100);
    fixture.send_poll(order_digest, 0);
    fixture.run_for(90);
    assert_eq!(fixture.orders[&order_digest].no_match_reasons.len(), 0);

    fixture.run_for(50);
    assert_eq!(fixture.orders[&order_digest].no_match_reasons.len(), 6);
}

#[test]
fn repeat_a_no_trade_result_and_award_nothing_after_a_restart() {
    let mut fixture = Fixture::new(4);
    let [_, cancelled] = create_both_results(&mut fixture);
    let order_digest = fixture.network.compute_order_digest(&cancelled.order);
    fixture.forge_proposal(0, 0, &[cancelled]);
    fixture.run_for(100);
    (0..7).for_each(|member| fixture.simulation.restart_node(get_member_key(member)));
    fixture.wait_until_ready();
    fixture.get_order_mut(&order_digest).no_match_reasons.clear();

    fixture.send_poll(order_digest, 1);
    fixture.run_for(200);

    let order = &fixture.orders[&order_digest];
    assert_eq!((order.no_match_reasons.len(), order.awards.len()), (6, 0));
}

#[test]
fn propose_a_no_trade_result_again_if_its_batch_is_split() {
    let mut fixture = Fixture::new(5);
    // The other members know the first attempt as traded, so they refuse its cancellation.
    let auctions = [(); 2].map(|()| fixture.create_auction());
    let order_digests = auctions.each_ref().map(|auction| fixture.script_dealers(auction, &[SILENT_MS; 3]));
    fixture.forge_proposal(0, 0, &auctions[..1]);
    fixture.run_for(20);

    let cancel = |index: usize| {
        (auctions[index].order.clone().into(), Some(sign_waiver(order_digests[index], CANCELLATION_MASK)))
    };
    let poll = ToVenue::Poll { round: 0, backup_mask: 1, overdue_orders: vec![cancel(0), cancel(1)] };
    fixture.send(get_gateway_key("client-0"), 0, &poll);
    fixture.run_for(100);

    assert_eq!([0, 1].map(|index| fixture.orders[&order_digests[index]].no_match_reasons.len()), [1, 5]);
}
