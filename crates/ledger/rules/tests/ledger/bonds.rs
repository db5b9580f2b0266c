//! Bond accounts, and the limits on a venue's claims.

use vireo_ledger_rules::MAX_BOND_TOTAL;
use vireo_protocol::{BondBalance, BondChange, Event, Mode, Party, Refusal};
use vireo_prover::testing::{OPENING_BOND, derive_test_key};

use crate::chain::{Chain, get_input, list_refusals};

fn change_bond(chain: &mut Chain, name: &str, change: BondChange) -> Vec<Refusal> {
    let operation = chain.builder.create_bond_operation(derive_test_key(name), change);
    list_refusals(&chain.execute_now(&[operation]))
}

#[test]
fn withdraw_only_the_available_balance() {
    let mut chain = Chain::new();
    chain.accept_claim();
    let available = OPENING_BOND - 1_000;
    assert_eq!(
        change_bond(&mut chain, "venue-0", BondChange::Withdrawal(available + 1)),
        [Refusal::InsufficientBond]
    );
    assert_eq!(change_bond(&mut chain, "venue-0", BondChange::Withdrawal(available)), []);
    assert_eq!(chain.get_bond("venue-0"), BondBalance { available: 0, locked: 1_000 });
}

#[test]
fn limit_the_total_of_all_bonds() {
    let mut chain = Chain::new();
    let headroom = MAX_BOND_TOTAL - OPENING_BOND * chain.builder.configuration.opening_bonds.len() as u64;
    for amount in [u64::MAX, headroom + 1] {
        assert_eq!(change_bond(&mut chain, "new", BondChange::TopUp(amount)), [Refusal::BondLimitExceeded]);
    }
    assert_eq!(change_bond(&mut chain, "new", BondChange::TopUp(headroom)), []);
    assert_eq!(change_bond(&mut chain, "venue-0", BondChange::TopUp(1)), [Refusal::BondLimitExceeded]);
    assert_eq!(change_bond(&mut chain, "new", BondChange::Withdrawal(1)), []);
    assert_eq!(change_bond(&mut chain, "venue-0", BondChange::TopUp(1)), []);
}

#[test]
fn throttle_claims_without_locking_anything() {
    let short_of_bond = Chain::with_genesis(|spec| spec.opening_bonds[0].amount = 2_999);
    let short_of_weight = Chain::with_genesis(|spec| spec.parameters.max_evidence_weight = 2 * 8);
    for (mut chain, refusal) in
        [(short_of_bond, Refusal::InsufficientBond), (short_of_weight, Refusal::EvidenceCapReached)]
    {
        let trades = chain.create_trades(3);
        let batch = chain.builder.create_batch(0, &trades, Mode::Optimistic);
        let events = chain.execute_now(std::slice::from_ref(&batch));
        let [
            Event::ClaimAccepted { .. },
            Event::ClaimAccepted { .. },
            Event::BatchExecuted { refusals, bond, status, .. },
        ] = &events[..]
        else {
            panic!("unexpected events {events:?}")
        };
        assert_eq!((&refusals[..], bond.locked, status.pending_weight), (&[(2, refusal)][..], 2_000, 8));
        assert!(chain.is_unspent(&get_input(&trades[2], Party::Client)));

        assert_eq!(
            chain.execute_at(20_000, &[batch]).len(),
            2,
            "the replay must not revive the throttled claim"
        );
        let events = chain.execute_now(&[chain.create_batch(&trades[2], Mode::Proven)]);
        assert!(matches!(events[0], Event::TradeSettled(_)));
    }
}

#[test]
fn stop_a_batch_of_challenges_when_the_bond_runs_out() {
    let mut chain = Chain::new();
    let claims = (0..3).map(|_| chain.accept_claim().1.reference.nullifier).collect();
    change_bond(&mut chain, "small", BondChange::TopUp(299));
    assert_eq!(
        chain.execute_now(&[chain.builder.create_challenges(derive_test_key("small"), claims)]).len(),
        2
    );
    assert_eq!(chain.get_bond("small"), BondBalance { available: 99, locked: 200 });
}
