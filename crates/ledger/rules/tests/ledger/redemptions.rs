//! Redemptions and remittances, which rules 2 add to payments.

use vireo_ledger_rules::{ValidationError, verify_submissions};
use vireo_protocol::{Memo, Payment, PaymentKind, Submission};
use vireo_prover::{PaymentDraft, PayoutDraft, Remittance, create_payment_with_remittance, testing::*};

use crate::encodings::create_versioned_spec;

/// Returns a payment of 100 of the bond as `payouts`, each a payee, an asset and an amount, signed by `countersigner`.
fn create_signed_payment(
    network: &mut TestNetwork,
    kind: PaymentKind,
    payouts: &[(&str, &str, u64)],
    countersigner: &str,
) -> Payment {
    let create_payout = |&(payee, asset, amount)| PayoutDraft {
        payee: derive_test_keys(payee).address,
        amounts: vec![(network.get_asset_id(asset), amount)],
    };
    let draft = PaymentDraft {
        kind,
        payment_tag: Default::default(),
        payouts: payouts.iter().map(create_payout).collect(),
        funding: network.create_funding("client-0", vec![(network.get_asset_id(BOND_ID), 100)]),
        expiry_ms: network.expiry_ms,
    };
    let remittance = Some(Remittance::Payment { id: "i".repeat(128), reference: "r".repeat(140) });
    let payment = create_payment_with_remittance(
        &derive_test_keys("client-0"),
        &network.configuration,
        draft,
        remittance,
        &mut network.rng,
    )
    .unwrap();
    let digest = payment.body.compute_digest(network.configuration.get_network_id());
    Payment { issuer_signature: Some(derive_test_keys(countersigner).signing_key.sign(&digest)), ..payment }
}

fn verify_payment(network: &mut TestNetwork, payment: Payment) -> Result<(), ValidationError> {
    verify_submissions(&network.configuration, &[Submission::Payment(payment)], &mut network.rng)
        .remove(0)
        .map(drop)
}

const PAYOUTS: [(&str, &str, u64); 2] = [("issuer", BOND_ID, 100), ("client-0", "USD", 100)];

#[test]
fn mint_in_a_redemption_only_one_output_that_its_issuer_has_signed() {
    let network = &mut TestNetwork::default();
    let redemption = create_signed_payment(network, PaymentKind::Redemption, &PAYOUTS, "issuer");
    assert_eq!(verify_payment(network, redemption.clone()), Ok(()));

    let self_signed = create_signed_payment(network, PaymentKind::Redemption, &PAYOUTS, "client-0");
    assert!(verify_payment(network, self_signed).is_err());
    let (bond, mut foreign_asset) = (network.get_asset_id(BOND_ID), network.get_asset_id("USD"));
    foreign_asset.0[0] = 1;
    let mut check_forgery = |forge: &dyn Fn(&mut Payment), expected_error| {
        let mut forgery = redemption.clone();
        forge(&mut forgery);
        let digest = forgery.body.compute_digest(network.configuration.get_network_id());
        let sign_digest = |name| derive_test_keys(name).signing_key.sign(&digest);
        forgery.signature = sign_digest("client-0");
        forgery.issuer_signature = forgery.issuer_signature.map(|_| sign_digest("issuer"));
        assert_eq!(verify_payment(network, forgery), Err(expected_error));
    };
    check_forgery(&|payment| payment.issuer_signature = None, ValidationError::IssuerSignatureMismatch);
    check_forgery(
        &|payment| payment.body.payouts[1].outputs[0].asset = foreign_asset,
        ValidationError::WrongIssuer(foreign_asset),
    );
    check_forgery(
        &|payment| payment.body.payouts[1].owner = derive_test_key("client-1"),
        ValidationError::InvalidRedemption,
    );
    check_forgery(
        &|payment| payment.body.payouts.extend_from_within(1..),
        ValidationError::InvalidRedemption,
    );
    check_forgery(
        &|payment| payment.body.inputs[0].commitment = vireo_crypto::Opening::default().commit(),
        ValidationError::Unbalanced(bond),
    );
    let cash = redemption.body.payouts[1].outputs[0].asset;
    check_forgery(&|payment| payment.body.kind = PaymentKind::Withdrawal, ValidationError::Unbalanced(cash));
}

#[test]
fn refuse_a_redemption_under_the_first_rules() {
    let network = &mut TestNetwork::new(create_versioned_spec(1));
    let redemption = create_signed_payment(network, PaymentKind::Redemption, &PAYOUTS, "issuer");
    assert_eq!(verify_payment(network, redemption), Err(ValidationError::InvalidRedemption));
}

#[test]
fn refuse_a_longer_memo_than_the_rules_allow() {
    for version in [1, 2] {
        let network = &mut TestNetwork::new(create_versioned_spec(version));
        let payouts = [("issuer", BOND_ID, 60), ("client-0", BOND_ID, 40)];
        let withdrawal = create_signed_payment(network, PaymentKind::Withdrawal, &payouts, "issuer");
        assert_eq!(verify_payment(network, withdrawal.clone()), Ok(()));

        for (index, added_bytes) in
            [(0, 1), (0, Memo::REMITTANCE_BLOCK_BYTES), (1, Memo::REMITTANCE_BLOCK_BYTES)]
        {
            let mut payment = withdrawal.clone();
            payment.body.payouts[index].memo.0.extend(vec![0; added_bytes]);
            let error = verify_payment(network, payment).unwrap_err().to_string();
            assert!(error.contains("bytes of a payout's memo"), "{error}");
        }
    }
}
