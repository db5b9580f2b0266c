//! A quote that five members have reported as lost is never certified, whatever a coordinator proposes.

use vireo_decision::peer::PeerMessage;
use vireo_market::Auction;
use vireo_prover::{
    create_decline,
    testing::{derive_test_key, derive_test_keys},
};

use crate::fixture::*;

/// Proposes an auction, and the same with a decline from its winner, in which `dealer-0` wins.
///
/// Returns the number of endorsements of the second proposal, and of reports that `dealer-0` has lost.
fn propose_both(is_decline_first: bool, is_restarted: bool) -> (usize, usize) {
    let mut fixture = Fixture::new(1);
    fixture.silence_member(0);
    let mut auctions: [Auction; 2] = std::array::repeat(fixture.create_auction());
    let order_digest = fixture.script_dealers(&auctions[0], PROMPT_DEALERS);
    let index = auctions[0].order.terms.dealers.binary_search(&derive_test_key("dealer-1")).unwrap();
    auctions[usize::from(!is_decline_first)].responses[index] =
        create_decline(&derive_test_keys("dealer-1"), &order_digest);
    for (auction, batch_id) in auctions.into_iter().zip(0..) {
        fixture.forge_proposal(0, batch_id, &[auction]);
        fixture.run_for(100);
        if is_restarted && batch_id == 0 {
            (1..7).for_each(|member| fixture.simulation.restart_node(get_member_key(member)));
            fixture.wait_until_ready();
        }
    }
    let lost_dealers = fixture.orders[&order_digest].lost_dealers.iter();
    (
        fixture
            .count_peer_messages(|message| matches!(message, PeerMessage::Endorsement { batch_id: 1, .. })),
        lost_dealers.filter(|dealer| **dealer == derive_test_key("dealer-0")).count(),
    )
}

#[test]
fn sign_no_decision_for_a_quote_that_was_reported_as_lost() {
    assert_eq!(propose_both(false, false), (0, 6));
}

#[test]
fn report_no_quote_as_lost_whose_decision_was_signed() {
    assert_eq!(propose_both(true, false), (6, 0));
}

#[test]
fn sign_no_decision_for_a_lost_quote_after_a_restart() {
    assert_eq!(propose_both(false, true), (0, 6));
}
