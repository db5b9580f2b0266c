//! After a replacement, an issuer's earlier key has no effect, and its account keeps its nullifiers.

use vireo_ledger_rules::ValidationError;
use vireo_protocol::{
    BondChange, ChangeAction, ChangeError, NodeAddress, PaymentKind, Refusal, Revision, Submission,
};
use vireo_prover::testing::{derive_test_key, derive_test_keys};

use crate::{
    chain::list_refusals,
    signed_chain::{SignedChain, list_names},
};

const CLIENT: &str = "client-0";

fn create_replacement(name: &str) -> ChangeAction {
    ChangeAction::ReplaceIssuerKey { account: derive_test_key("issuer"), key: derive_test_key(name) }
}

/// Returns a deposit, a withdrawal, a redemption and a top-up under the issuer's first key.
fn create_issuer_submissions(chain: &mut SignedChain) -> [Submission; 4] {
    [
        Submission::Payment(chain.sign_payment(PaymentKind::Deposit, "issuer", &[CLIENT])),
        Submission::Payment(chain.sign_payment(PaymentKind::Withdrawal, CLIENT, &["issuer"])),
        Submission::Payment(chain.sign_payment(PaymentKind::Redemption, CLIENT, &["issuer", CLIENT])),
        Submission::Bond(chain.sign_bond_operation("challenger", BondChange::TopUp(1), "issuer")),
    ]
}

/// Replaces the issuer's signature of `submission` by that of the key `name`, and names `revision`.
fn sign_as_issuer(
    chain: &SignedChain,
    submission: &Submission,
    name: &str,
    revision: Revision,
) -> Submission {
    let (network_id, signing_key) =
        (chain.chain.network.configuration.get_network_id(), derive_test_keys(name).signing_key);
    let mut submission = submission.clone();
    match &mut submission {
        Submission::Payment(payment) => {
            let signature = signing_key.sign(&payment.body.compute_digest(network_id));
            *payment.issuer_signature.as_mut().unwrap_or(&mut payment.signature) = signature;
            payment.issuer_revision = revision;
        }
        Submission::Bond(operation) => {
            operation.signature = signing_key.sign(&operation.body.compute_digest(network_id));
            operation.body.issuer_revision = revision;
        }
        _ => panic!("no issuer signs {submission:?}"),
    }
    submission
}

#[test]
fn execute_only_what_the_current_key_of_an_issuer_has_signed() {
    let mut chain = SignedChain::new();
    let submissions = create_issuer_submissions(&mut chain);
    let execute_as = |chain: &mut SignedChain, name, revision| {
        let signed =
            submissions.iter().map(|submission| sign_as_issuer(chain, submission, name, revision)).collect();
        list_names(&chain.execute_block(signed))
    };
    chain.apply_change(create_replacement("second key"));
    chain.apply_change(create_replacement("third key"));

    assert!(execute_as(&mut chain, "issuer", 0).is_empty());
    assert!(execute_as(&mut chain, "second key", 1).is_empty());
    let expected = ["payment_applied", "payment_applied", "payment_applied", "bond_changed"];
    assert_eq!(execute_as(&mut chain, "third key", 2), expected);
}

#[test]
fn refuse_a_signature_under_another_revision_than_its_key_has() {
    let mut chain = SignedChain::new();
    let submissions = create_issuer_submissions(&mut chain);
    let mut transfer = chain.sign_payment(PaymentKind::Transfer, CLIENT, &[CLIENT]);
    chain.apply_change(create_replacement("second key"));
    chain.apply_change(ChangeAction::FreezeAccount { account: derive_test_key("dealer-0") });

    for submission in &submissions {
        for (name, revision, expected) in [
            ("issuer", 1, ValidationError::InvalidSignature),
            ("second key", 0, ValidationError::InvalidSignature),
            ("issuer", 2, ValidationError::UnknownIssuerKey(2)),
            ("issuer", 3, ValidationError::UnknownChange { required_count: 3, change_count: 2 }),
        ] {
            assert_eq!(chain.find_error(&sign_as_issuer(&chain, submission, name, revision)), Some(expected));
        }
    }
    transfer.issuer_revision = 1;
    assert_eq!(chain.find_error(&Submission::Payment(transfer)), Some(ValidationError::UnknownIssuerKey(1)));
}

/// A transfer has the nullifier of the deposit with its tag, and a thief can derive the tag of any future coupon.
#[test]
fn keep_the_used_tags_and_let_the_first_key_use_no_other() {
    let mut chain = SignedChain::new();
    let applied = chain.sign_payment(PaymentKind::Deposit, "issuer", &[CLIENT]);
    let transfer = chain.sign_payment(PaymentKind::Transfer, "issuer", &[CLIENT]);
    chain.execute_block(vec![Submission::Payment(applied.clone())]);
    chain.apply_change(create_replacement("second key"));
    assert_eq!(
        list_refusals(&chain.execute_block(vec![Submission::Payment(transfer.clone())])),
        [Refusal::AccountFrozen]
    );

    let deposits = [applied, transfer].map(|earlier| {
        chain.next_tag = Some(earlier.body.payment_tag);
        let deposit = Submission::Payment(chain.sign_payment(PaymentKind::Deposit, "issuer", &["dealer-0"]));
        sign_as_issuer(&chain, &deposit, "second key", 1)
    });
    let events = chain.execute_block(deposits.into());

    assert_eq!(list_names(&events), ["operation_refused", "payment_applied"]);
    assert_eq!(list_refusals(&events), [Refusal::DuplicateNullifier]);
}

#[test]
fn refuse_a_replacement_by_a_used_key_or_for_another_account() {
    let mut chain = SignedChain::new();
    chain.apply_change(create_replacement("second key"));
    let find_error = |account: &str, name: &str, address: &str| {
        let (account, key) = (derive_test_key(account), derive_test_key(name));
        let address = NodeAddress { key, address: address.into(), consensus_address: None };
        chain
            .chain
            .network
            .configuration
            .create_change(ChangeAction::ReplaceIssuerKey { account, key }, vec![address])
            .err()
    };
    for name in ["issuer", "second key", "settlement-0"] {
        assert_eq!(find_error("issuer", name, "a:1"), Some(ChangeError::ReusedKey(derive_test_key(name))));
    }
    for account in [CLIENT, "second key"] {
        assert_eq!(
            find_error(account, "new", "a:1"),
            Some(ChangeError::UnknownIssuer(derive_test_key(account)))
        );
    }
    let invalid_address = ChangeError::InvalidAddress { key: derive_test_key("new"), field: "address" };
    assert_eq!(find_error("issuer", "new", "a:1,b:1,c:1"), Some(invalid_address));
}
