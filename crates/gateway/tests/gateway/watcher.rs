//! False claims and challenges.

use vireo_gateway::api::*;
use vireo_protocol::{BondBalance, Mode, Parameters};
use vireo_prover::{
    BatchDraft,
    testing::{BOND_ID, OPENING_BOND, derive_test_key},
};

use crate::fixture::*;

/// Runs an auction, and returns a claim for its losing quote in place of the certified one.
fn create_false_claim(fixture: &mut Fixture) -> BatchDraft {
    fixture.is_instructing = false;
    fixture.submit_order(&create_order("a", MILLION, Mode::Optimistic)).unwrap();
    fixture.run_until(|fixture| !fixture.auctions.is_empty());
    fixture.is_instructing = true;
    let (venue, mut auction) = fixture.auctions.pop().unwrap();
    auction.responses.retain(|response| *response.get_dealer() == derive_test_key(DEALERS[0]));
    fixture.network.create_batch_draft(venue, &[auction], Mode::Optimistic).0
}

fn wait_for_rejection(fixture: &mut Fixture) -> TradeStatus {
    let state = fixture.wait_for_state("a", OrderStatus::is_final);
    let OrderState::Traded(trade) = state else { panic!("the order ended as {state:?}") };
    assert!(matches!(trade.stage, TradeStage::Rejected(_)) && trade.was_challenged, "{trade:?}");
    trade
}

#[test]
fn challenge_a_false_claim_after_a_restart_and_collect_its_bond() {
    let mut fixture = Fixture::new_funded(1);
    let claim = create_false_claim(&mut fixture);
    fixture.simulation.crash_node(get_gateway(DEALERS[0]));
    fixture.submit_batch(claim);
    fixture.run_for(200);
    fixture.simulation.restart_node(get_gateway(CLIENT));

    wait_for_rejection(&mut fixture);

    assert_eq!(fixture.get_balance(CLIENT, "USD"), [11 * MILLION, 0, 0, 0]);
    let reply = fixture.send_call(CLIENT, Call::GetBond { account: get_gateway(CLIENT), min_height: 0 });
    let expected_balance =
        BondBalance { available: OPENING_BOND + Parameters::default().claim_bond, locked: 0 };
    assert!(matches!(reply, Ok(Reply::Bond(report)) if report.balance == expected_balance), "{reply:?}");
}

#[test]
fn spend_the_refund_of_a_false_claim_with_invalid_memos() {
    let mut fixture = Fixture::new_funded(2);
    let mut claim = create_false_claim(&mut fixture);
    claim.instructions[0].trade.client_memo.0.fill(7);
    claim.instructions[0].trade.dealer_memo.0.fill(7);
    fixture.submit_batch(claim);

    assert!(wait_for_rejection(&mut fixture).lines.is_empty());

    assert_eq!(fixture.get_balance(CLIENT, "USD"), [11 * MILLION, 0, 0, 0]);
    assert_eq!(fixture.get_balance(DEALERS[0], BOND_ID), [10 * MILLION, 0, 0, 0]);
    fixture.prices.insert(DEALERS[0], "99");
    fixture.submit_order(&create_order("b", 10 * MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("b", DEALERS[0]);
    assert_eq!(
        fixture.get_balance(CLIENT, "USD"),
        [11 * MILLION - fixture.compute_cash(10 * MILLION, "99"), 0, 0, 0]
    );
}

#[test]
fn report_a_challenged_claim_that_its_venue_defends() {
    let mut fixture = Fixture::new_funded(3);
    let nullifier =
        fixture.submit_order(&create_order("a", MILLION, Mode::Optimistic)).unwrap().status.nullifier;
    fixture.wait_for_state("a", |status| matches!(status.state, OrderState::Traded(_)));

    let reply = fixture.send_call(DEALERS[0], Call::Challenge { claims: vec![nullifier] });

    assert_eq!(reply, Ok(Reply::ChallengesStored));
    assert!(fixture.wait_for_settlement("a", DEALERS[1]).was_challenged);
    let stages: Vec<_> = (fixture.list_order_statuses("a").into_iter())
        .filter_map(|status| match &status.state {
            OrderState::Traded(trade) => Some(trade.stage),
            _ => None,
        })
        .collect();
    assert!(
        matches!(
            stages[..],
            [
                TradeStage::Pending,
                TradeStage::Challenged { .. },
                TradeStage::Defended,
                TradeStage::Settled(_)
            ]
        ),
        "{stages:?}"
    );
}
