//! Freezes and an issuer's replaced key, as they ran and as a corrupt committee could ignore them.

use vireo_crypto::Digest;
use vireo_history_checker::{Promise::*, Report, Verdict};
use vireo_mock_settlement::TestChain;
use vireo_protocol::{ChangeAction, Mode, NodeAddress, Payment, PaymentKind, Submission};
use vireo_prover::{PaymentDraft, PayoutDraft, create_payment, testing::*};

use crate::{assert_violation, netting::create_output, run::*};

const FREEZE_HEIGHT: u64 = 2;
const REPLACEMENT_HEIGHT: u64 = 5;

fn create_deposit(network: &mut TestNetwork) -> Payment {
    network.create_funding("dealer-0", vec![(network.get_asset_id("USD"), 1)]);
    network.deposits.pop().unwrap()
}

/// The last submission of the blocks at [`FREEZE_HEIGHT`] and [`REPLACEMENT_HEIGHT`] is their change.
fn create_run() -> Run {
    let (mut chain, mut schedule) = (TestChain::new(TestNetwork::default()), Vec::new());
    let mut execute_block = |chain: &mut TestChain, mut submissions: Vec<_>, change: Option<(_, _)>| {
        submissions.extend(change.map(|(action, addresses)| {
            Submission::Change(Box::new(chain.network.sign_change(action, addresses)))
        }));
        let submissions = chain.prepend_deposits(submissions);
        chain.execute_block(Digest::default(), &submissions);
        schedule.push(submissions);
    };
    let network = &mut chain.network;
    let amounts = vec![(network.get_asset_id("USD"), 100)];
    let draft = PaymentDraft {
        kind: PaymentKind::Transfer,
        payment_tag: Digest::default(),
        funding: network.create_funding("client-0", amounts.clone()),
        payouts: vec![PayoutDraft { payee: derive_test_keys("dealer-0").address, amounts }],
        expiry_ms: network.expiry_ms,
    };
    let transfer =
        create_payment(&derive_test_keys("client-0"), &network.configuration, draft, &mut network.rng)
            .unwrap();
    let auction = network.create_bond_auction("refused");
    let (draft, _) = network.create_batch_draft(0, &[auction], Mode::Proven);
    let batch = Submission::Instructions(network.complete_batch(draft));
    let [earlier_deposit, void_deposit, mut later_deposit] = [(); 3].map(|()| create_deposit(network));
    let digest = later_deposit.body.compute_digest(network.configuration.get_network_id());
    (later_deposit.signature, later_deposit.issuer_revision) =
        (derive_test_keys("new key").signing_key.sign(&digest), 3);
    let (account, key) = (derive_test_key("client-0"), derive_test_key("new key"));
    let replacement = (
        ChangeAction::ReplaceIssuerKey { account: derive_test_key("issuer"), key },
        vec![NodeAddress { key, address: "host:1".into(), consensus_address: None }],
    );
    execute_block(&mut chain, Vec::new(), None);
    execute_block(
        &mut chain,
        vec![Submission::Payment(transfer)],
        Some((ChangeAction::FreezeAccount { account }, Vec::new())),
    );
    execute_block(&mut chain, vec![batch], None);
    execute_block(&mut chain, Vec::new(), Some((ChangeAction::UnfreezeAccount { account }, Vec::new())));
    execute_block(&mut chain, vec![Submission::Payment(earlier_deposit)], Some(replacement));
    execute_block(&mut chain, [void_deposit, later_deposit].map(Submission::Payment).into(), None);
    Run::from_schedule(chain.network, schedule)
}

/// Checks the run in which the change at `height` precedes the payment of its block.
fn check_reordered_run(height: u64) -> Report {
    let mut run = create_run();
    run.get_block(height).events.reverse();
    create_output(run).check_files()
}

#[test]
fn pass_a_run_with_a_freeze_and_a_replaced_issuer_key() {
    let report = create_output(create_run()).check_files();
    assert!(!report.has_violation(), "{report}");
    assert_eq!([P10, P19].map(|promise| report.get_promise(promise).get_verdict()), [Verdict::Holds; 2]);
}

#[test]
fn catch_a_payment_of_a_frozen_account() {
    assert_violation(&check_reordered_run(FREEZE_HEIGHT), P19, "value moves from or to frozen account");
}

#[test]
fn catch_a_deposit_under_a_replaced_key() {
    assert_violation(&check_reordered_run(REPLACEMENT_HEIGHT), P10, "relies on an issuer's replaced key");
}
