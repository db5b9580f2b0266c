//! A frozen account's own seed moves nothing, and what was in progress finishes.

use vireo_protocol::{
    BondChange, ChangeAction, ChangeError, Configuration, Event, Mode, PaymentKind, Refusal, Submission,
};
use vireo_prover::{
    create_evidence_batch,
    testing::{derive_test_key, derive_test_keys},
};

use crate::{
    chain::list_refusals,
    encodings::create_versioned_spec,
    signed_chain::{SignedChain, list_names},
};

const CLIENT: &str = "client-0";
/// The winner of each auction.
const DEALER: &str = "dealer-1";

fn create_freeze(name: &str) -> ChangeAction {
    ChangeAction::FreezeAccount { account: derive_test_key(name) }
}

fn create_unfreeze(name: &str) -> ChangeAction {
    ChangeAction::UnfreezeAccount { account: derive_test_key(name) }
}

fn create_batch(chain: &mut SignedChain, order_id: &str, mode: Mode) -> Submission {
    let network = &mut chain.chain.network;
    let auction = network.create_bond_auction(order_id);
    let (draft, _) = network.create_batch_draft(0, &[auction], mode);
    Submission::Instructions(network.complete_batch(draft))
}

#[test]
fn refuse_each_payment_from_or_to_a_frozen_account_until_it_is_unfrozen() {
    let cases: [(_, _, &[_]); 6] = [
        (PaymentKind::Transfer, CLIENT, &[DEALER]),
        (PaymentKind::Transfer, CLIENT, &[CLIENT]),
        (PaymentKind::Withdrawal, CLIENT, &["issuer"]),
        (PaymentKind::Redemption, CLIENT, &["issuer", CLIENT]),
        (PaymentKind::Transfer, DEALER, &[DEALER, CLIENT]),
        (PaymentKind::Withdrawal, DEALER, &["issuer", CLIENT]),
    ];
    let mut chain = SignedChain::new();
    let execute_cases = |chain: &mut SignedChain| {
        let payments =
            cases.map(|(kind, sender, payees)| Submission::Payment(chain.sign_payment(kind, sender, payees)));
        chain.execute_block(payments.into())
    };
    chain.apply_change(create_freeze(CLIENT));

    assert_eq!(list_refusals(&execute_cases(&mut chain)), [Refusal::AccountFrozen; 6]);
    let allowed = [(PaymentKind::Deposit, "issuer", CLIENT), (PaymentKind::Transfer, DEALER, "dealer-0")]
        .map(|(kind, sender, payee)| Submission::Payment(chain.sign_payment(kind, sender, &[payee])));
    assert_eq!(list_names(&chain.execute_block(allowed.into())), ["payment_applied"; 2]);

    chain.apply_change(create_unfreeze(CLIENT));
    assert_eq!(list_names(&execute_cases(&mut chain)), ["payment_applied"; 6]);
}

#[test]
fn apply_a_payment_in_the_block_of_the_freeze_only_if_it_precedes_it() {
    let mut chain = SignedChain::new();
    let [earlier, later] =
        [(); 2].map(|()| Submission::Payment(chain.sign_payment(PaymentKind::Transfer, CLIENT, &[DEALER])));

    let events = chain.execute_block(vec![earlier, chain.sign_change(create_freeze(CLIENT)), later]);

    assert_eq!(list_names(&events), ["payment_applied", "configuration_changed", "operation_refused"]);
}

#[test]
fn refuse_a_trade_with_a_frozen_party_without_using_its_order_or_a_bond() {
    for (party, mode) in
        [CLIENT, DEALER].into_iter().flat_map(|party| [(party, Mode::Proven), (party, Mode::Optimistic)])
    {
        let mut chain = SignedChain::new();
        let batch = create_batch(&mut chain, "order", mode);
        chain.apply_change(create_freeze(party));

        let events = chain.execute_block(vec![batch]);

        let [Event::InstructionRefused { refusal, .. }, Event::BatchExecuted { bond, status, .. }] =
            &events[..]
        else {
            panic!("{party} in mode {mode:?} caused {events:?}")
        };
        assert_eq!((*refusal, bond.locked, *status), (Refusal::AccountFrozen, 0, Default::default()));
        chain.apply_change(create_unfreeze(party));
        let retry = create_batch(&mut chain, "order", mode);
        assert_eq!(list_refusals(&chain.execute_block(vec![retry])), []);
    }
}

/// `QuoteExpired` would count against the dealer, and `Expired` makes a dealer distrust the client.
#[test]
fn name_the_freeze_of_a_trade_that_has_also_expired() {
    let mut chain = SignedChain::new();
    chain.chain.network.expiry_ms = 2_500;
    let batch = create_batch(&mut chain, "order", Mode::Proven);
    chain.apply_change(create_freeze(DEALER));

    assert_eq!(list_refusals(&chain.execute_block(vec![batch])), [Refusal::AccountFrozen]);
}

#[test]
fn finish_the_claims_of_frozen_parties_and_move_the_bonds_of_a_frozen_challenger() {
    let mut chain = SignedChain::new();
    let network = &mut chain.chain.network;
    let auctions =
        ["defended", "rejected", "unchallenged"].map(|order_id| network.create_bond_auction(order_id));
    let (draft, defences) = network.create_batch_draft(0, &auctions, Mode::Optimistic);
    let batch = Submission::Instructions(network.complete_batch(draft));
    let evidence = create_evidence_batch(&network.configuration, &defences[..1], &mut network.rng).unwrap();
    chain.execute_block(vec![batch]);
    [CLIENT, DEALER, "challenger"].into_iter().for_each(|name| chain.apply_change(create_freeze(name)));

    let challenges =
        defences[..2].iter().map(|defence| chain.chain.create_challenge(defence.claim)).collect();
    let mut events = chain.execute_block(challenges);
    let withdrawal = chain.sign_bond_operation("challenger", BondChange::Withdrawal(1), "challenger");
    events.extend(chain.execute_block(vec![Submission::Evidence(evidence), Submission::Bond(withdrawal)]));
    (0..30).for_each(|_| drop(chain.execute_block(Vec::new())));

    assert_eq!(
        list_names(&events),
        ["claim_challenged", "claim_challenged", "claim_defended", "bond_changed"]
    );
    let receipts = chain.chain.list_receipts(derive_test_keys(CLIENT).get_account());
    let names =
        Vec::from_iter(receipts.iter().rev().take(3).map(|receipt| <&str>::from(receipt.get_event())));
    assert_eq!(names, ["claim_rejected", "claim_settled", "claim_settled"]);
}

#[test]
fn refuse_a_freeze_that_changes_nothing_or_precedes_rules_4() {
    let (mut chain, account) = (SignedChain::new(), derive_test_key(CLIENT));
    let find_error =
        |configuration: &Configuration, action| configuration.create_change(action, Vec::new()).err();
    assert_eq!(
        find_error(&chain.chain.network.configuration, create_unfreeze(CLIENT)),
        Some(ChangeError::NotFrozen(account))
    );
    chain.apply_change(create_freeze(CLIENT));
    assert_eq!(
        find_error(&chain.chain.network.configuration, create_freeze(CLIENT)),
        Some(ChangeError::AlreadyFrozen(account))
    );
    for version in 1..=3 {
        let configuration = create_versioned_spec(version).try_into().unwrap();
        for action in [
            create_freeze(CLIENT),
            ChangeAction::ReplaceIssuerKey { account: derive_test_key("issuer"), key: account },
        ] {
            assert_eq!(find_error(&configuration, action), Some(ChangeError::RulesTooOld(version)));
        }
    }
}
