//! A venue reports late and silent dealers, and only the client's waiver closes an auction without them.

use vireo_market::{
    CANCELLATION_MASK,
    messages::{Heartbeat, OrderRefusal, ToVenue},
    timing::{
        HEARTBEAT_INTERVAL_MS, IDLE_HEARTBEAT_INTERVAL_MS, MAX_WAIT_MS, REPORT_DELAY_MS, SILENCE_GRACE_MS,
    },
};
use vireo_prover::testing::{DEALER_COUNT, derive_test_key};

use crate::fixture::*;

fn send_waiver(fixture: &mut Fixture, waiver: vireo_market::Waiver) {
    fixture.send(get_gateway_key("client-0"), 0, &ToVenue::Waivers(vec![waiver]));
}

fn get_dealer_mask(
    fixture: &Fixture,
    order_digest: vireo_crypto::Digest,
    dealer: &str,
) -> vireo_market::DealerMask {
    fixture.orders[&order_digest].auction.order.terms.get_dealer_mask(&derive_test_key(dealer))
}

/// Runs for `duration_s` with heartbeats from every dealer's gateway, in which `absent_dealer` is listed as absent.
fn send_heartbeats(fixture: &mut Fixture, duration_s: u64, absent_dealer: Option<&str>) {
    let heartbeat =
        Heartbeat { absent_dealers: Vec::from_iter(absent_dealer.map(derive_test_key)), is_idle: false };
    for _ in 0..duration_s {
        for (dealer, member) in
            (0..DEALER_COUNT).flat_map(|dealer| (0..7).map(move |member| (dealer, member)))
        {
            fixture.send(get_gateway_key(&format!("dealer-{dealer}")), member, &heartbeat);
        }
        fixture.run_for(1_000);
    }
}

/// Returns the number of silent dealers that each member lists.
fn count_silent_dealers(fixture: &mut Fixture) -> Vec<usize> {
    let poll = ToVenue::Poll { round: 0, backup_mask: 0, overdue_orders: Vec::new() };
    (0..7).for_each(|member| fixture.send(get_gateway_key("client-0"), member, &poll));
    fixture.run_for(20);
    fixture.silent_dealers.values().map(Vec::len).collect()
}

#[test]
fn certify_no_auction_without_its_best_quote_whatever_the_backlogs() {
    for max_backlogs_ms in [[3_000, 5_000], [0, 5_000]] {
        let mut fixture = Fixture::new(1);
        for index in 0..30 {
            let order_id = fixture.prepare_order();
            fixture.network.expiry_ms += 2_000;
            let auction = fixture.network.create_bond_auction(&order_id);
            let order_digest = fixture.submit_order(&auction, PROMPT_DEALERS);
            let dealers = ["dealer-0", "dealer-1"].map(derive_test_key).into_iter();
            fixture.get_order_mut(&order_digest).backlogs_ms =
                dealers.zip(max_backlogs_ms.map(|backlog_ms: u64| backlog_ms.min(index * 200))).collect();
            fixture.run_for(200);
        }
        fixture.wait_for_outcomes(5_000);

        let (matched, refused): (Vec<_>, Vec<_>) =
            fixture.orders.iter().partition(|(_, order)| order.notice.is_some());
        assert!(matched.len() >= 20 && !refused.is_empty(), "{} orders have matched", matched.len());
        matched.into_iter().for_each(|(order_digest, _)| fixture.assert_best_quote_won(*order_digest));
        assert!(refused.iter().all(|(_, order)| order.refusal == Some(OrderRefusal::Incomplete)));
    }
}

#[test]
fn report_a_silent_dealer_at_the_quote_timeout_and_a_late_one_after_a_delay() {
    for (absent_dealer, expected_ms) in [(Some("dealer-1"), 1_000), (None, 1_000 + REPORT_DELAY_MS)] {
        let mut fixture = Fixture::new(2);
        fixture.is_waiving = true;
        send_heartbeats(&mut fixture, 5, absent_dealer);
        let order_digest = fixture.submit_bond_order(&[10, DEAD_GATEWAY_MS, 20]);
        fixture.wait_for_outcomes(expected_ms + 100);

        fixture.assert_decided_without(order_digest, "dealer-1");
        let (report_ms, report) = fixture.orders[&order_digest].reports[0];
        assert!((expected_ms..expected_ms + 20).contains(&report_ms), "report_ms {report_ms}");
        assert_eq!(
            (report.dealers, report.is_awarded),
            (get_dealer_mask(&fixture, order_digest, "dealer-1"), false)
        );
    }
}

#[test]
fn list_a_dealer_as_silent_only_after_the_longest_wait() {
    let mut fixture = Fixture::new(3);
    send_heartbeats(&mut fixture, 5, None);
    send_heartbeats(&mut fixture, 2, Some("dealer-1"));
    assert_eq!(count_silent_dealers(&mut fixture), [0; 7]);

    send_heartbeats(&mut fixture, 1, Some("dealer-1"));
    assert_eq!(count_silent_dealers(&mut fixture), [1; 7]);
    assert_eq!(fixture.silent_dealers[&0][0].dealer, derive_test_key("dealer-1"));

    send_heartbeats(&mut fixture, 1, None);
    assert_eq!(count_silent_dealers(&mut fixture), [0; 7]);
    fixture.run_for(MAX_WAIT_MS);
    assert_eq!(count_silent_dealers(&mut fixture), [DEALER_COUNT; 7]);
}

#[test]
fn give_dealers_time_to_recover_after_the_members_own_restart() {
    let mut fixture = Fixture::new(4);
    fixture.submit_bond_order(PROMPT_DEALERS);
    fixture.run_for(6_000);
    fixture.simulation.restart_node(get_member_key(0));
    fixture.wait_until_ready();

    fixture.run_for(SILENCE_GRACE_MS - 500);
    assert_eq!(count_silent_dealers(&mut fixture)[..2], [0, DEALER_COUNT]);
    fixture.run_for(500);
    assert_eq!(count_silent_dealers(&mut fixture), [DEALER_COUNT; 7]);
}

#[test]
fn keep_a_waived_dealer_that_responds_before_the_award() {
    let mut fixture = Fixture::new(5);
    let order_digest = fixture.submit_bond_order(&[400, 200, 20]);
    fixture.run_for(100);
    let waiver = sign_waiver(order_digest, get_dealer_mask(&fixture, order_digest, "dealer-1"));
    send_waiver(&mut fixture, waiver);
    fixture.wait_for_outcomes(400);

    fixture.assert_best_quote_won(order_digest);
}

#[test]
fn ignore_a_forged_waiver() {
    let mut fixture = Fixture::new(6);
    let order_digest = fixture.submit_bond_order(&[10, 400, 20]);
    fixture.run_for(100);
    for dealers in [get_dealer_mask(&fixture, order_digest, "dealer-1"), CANCELLATION_MASK] {
        let waiver = vireo_market::Waiver { dealers, ..sign_waiver(order_digest, 0) };
        send_waiver(&mut fixture, waiver);
    }
    fixture.wait_for_outcomes(400);

    fixture.assert_best_quote_won(order_digest);
}

#[test]
fn close_a_cancelled_auction_at_once() {
    let mut fixture = Fixture::new(7);
    let order_digest = fixture.submit_bond_order(&[10, 400, 20]);
    fixture.run_for(100);
    send_waiver(&mut fixture, sign_waiver(order_digest, CANCELLATION_MASK));
    fixture.wait_for_outcomes(30);
    fixture.run_for(500);

    let order = &fixture.orders[&order_digest];
    assert_eq!((order.no_match_reasons.len(), order.awards.len()), (5, 0));
}

#[test]
fn apply_no_waiver_to_a_dealer_that_funds_its_award_in_time() {
    for is_cancellation in [false, true] {
        let mut fixture = Fixture::new(8);
        let order_digest = fixture.submit_bond_order(PROMPT_DEALERS);
        fixture.get_order_mut(&order_digest).funding_delay_ms = 900;
        fixture.run_until(100, |fixture| !fixture.orders[&order_digest].awards.is_empty());
        let dealers = if is_cancellation {
            CANCELLATION_MASK
        } else {
            get_dealer_mask(&fixture, order_digest, "dealer-1")
        };
        send_waiver(&mut fixture, sign_waiver(order_digest, dealers));
        fixture.wait_for_outcomes(1_000);

        fixture.assert_best_quote_won(order_digest);
    }
}

#[test]
fn count_the_silence_after_an_idle_heartbeat_from_when_the_next_is_due() {
    for (is_idle, interval_ms) in [(false, HEARTBEAT_INTERVAL_MS), (true, IDLE_HEARTBEAT_INTERVAL_MS)] {
        let (mut fixture, heartbeat) = (Fixture::new(2), Heartbeat { absent_dealers: Vec::new(), is_idle });
        (0..DEALER_COUNT)
            .for_each(|dealer| fixture.send(get_gateway_key(&format!("dealer-{dealer}")), 0, &heartbeat));

        fixture.run_for(interval_ms + MAX_WAIT_MS - 100);
        assert_eq!(count_silent_dealers(&mut fixture)[0], 0);
        fixture.run_for(200);
        assert_eq!(count_silent_dealers(&mut fixture)[0], DEALER_COUNT);
    }
}
