//! Deposits that share a ledger event.

use vireo_issuer::api::*;
use vireo_protocol::{PaymentKind, Submission, rpc::LedgerRequest};
use vireo_prover::{
    PaymentDraft, PayoutDraft, Remittance, create_payment_with_remittance, testing::derive_test_keys,
};

use crate::fixture::*;

/// Returns a deposit of one minor unit for each of `indexes`, with the longest id.
fn create_deposits(member: &str, indexes: std::ops::Range<usize>) -> IssuerCall {
    let create_deposit = |index| NewDeposit {
        deposit_id: format_id(index),
        member: member.parse().unwrap(),
        asset: "USD".parse().unwrap(),
        amount: 1,
    };
    IssuerCall::Deposit { deposits: indexes.map(create_deposit).collect(), is_dry_run: false }
}

fn format_id(index: usize) -> String {
    format!("{index:0MAX_OPERATION_ID_BYTES$}")
}

/// Returns an issuer that has deposited 100, and may sign batches.
fn create_fixture(seed: u64) -> Fixture {
    let mut fixture = Fixture::new(seed);
    fixture.send_call(create_deposit("first", "client-0", &[100])).unwrap();
    fixture.simulation.run_for(15_000);
    fixture
}

#[test]
fn keep_each_id_of_a_batch_across_a_wipe() {
    let mut fixture = create_fixture(1);
    let expected_reply = fixture.send_call(create_deposits("client-0", 0..2_000)).unwrap();
    assert_eq!(fixture.count_payments(), 3);

    fixture.wipe_issuer();

    assert_eq!(fixture.send_call(create_deposits("client-0", 0..2_000)), Ok(expected_reply));
    fixture.send_call(create_deposit(&format_id(7), "client-0", &[1])).unwrap();
    let result = fixture.send_call(create_deposits("client-1", 1_999..2_010));
    assert_eq!(result, Err(IssuerError::Conflict(format_id(1_999))));
    fixture.simulation.run_for(15_000);
    assert_eq!(fixture.get_supply().get_outstanding(), Some(2_100));
}

#[test]
fn credit_once_the_ids_of_a_batch_that_was_in_flight_at_a_wipe() {
    for (mut fixture, expected_supply) in [(create_fixture(2), 130), (Fixture::new(3), 30)] {
        fixture
            .send_across_wipe(create_deposits("client-0", 0..20), create_deposits("client-0", 10..30))
            .unwrap();

        fixture.simulation.run_for(15_000);
        assert_eq!(fixture.get_supply().get_outstanding(), Some(expected_supply));
    }
}

#[test]
fn credit_once_the_ids_that_a_replacement_has_signed_during_a_pause() {
    let mut fixture = create_fixture(4);
    fixture
        .simulation
        .set_message_filter(|_, envelope| !matches!(envelope.decode(), Ok(LedgerRequest::Submit(_))));
    fixture.start_call(create_deposits("client-0", 0..20));
    fixture.simulation.run_for(500);
    fixture.simulation.pause_node(get_issuer());
    fixture.simulation.run_for(15_000);

    // The replacement's batch is stored, but a halt delays it until the first process has returned.
    fixture.committee.set_halted(true);
    let (network, keys) = (&mut fixture.network, derive_test_keys("issuer"));
    let asset = network.get_asset_id("USD");
    let draft = PaymentDraft {
        kind: PaymentKind::Deposit,
        payment_tag: Default::default(),
        funding: Default::default(),
        payouts: vec![PayoutDraft {
            payee: derive_test_keys("client-0").address,
            amounts: vec![(asset, 20)],
        }],
        expiry_ms: fixture.committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms) + 10_000,
    };
    let remittance = Remittance::Deposits((0..20).map(|index| (format_id(index), asset, 1)).collect());
    let batch = create_payment_with_remittance(
        &keys,
        &network.configuration,
        draft,
        Some(remittance),
        &mut network.rng,
    );
    fixture.committee.submit(&Submission::Payment(batch.unwrap()));
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.simulation.resume_node(get_issuer());
    fixture.simulation.run_for(5_000);
    fixture.committee.set_halted(false);

    fixture.simulation.run_for(30_000);
    assert_eq!(fixture.get_supply().get_outstanding(), Some(120));
}
