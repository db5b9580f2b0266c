//! Ids and supply after the loss of the issuer's disk, and with the log of release 0.1.

use vireo_issuer::api::*;
use vireo_market::MAX_AMOUNT;
use vireo_protocol::{PaymentKind, Submission, wire::encode};
use vireo_prover::{AccountKeys, Funding, PaymentDraft, PayoutDraft, create_payment, testing::*};

use crate::fixture::*;

#[test]
fn refuse_a_deposit_above_the_documented_supply_limit() {
    let mut fixture = Fixture::new(1);
    let expected_error = Err(IssuerError::SupplyExceeded("USD".parse().unwrap()));
    assert_eq!(fixture.send_call(create_deposit("a", "client-0", &[u64::MAX; 2])), expected_error);
    fixture.send_call(create_deposit("a", "client-0", &[MAX_AMOUNT - 1])).unwrap();

    fixture.wipe_issuer();

    assert_eq!(fixture.send_call(create_deposit("b", "client-1", &[1, 1])), expected_error);
    fixture.simulation.run_for(15_000);
    let [first_call, second_call] = ["c", "d"].map(|id| create_deposit(id, "client-1", &[1]));
    assert_eq!(fixture.send_across_wipe(first_call, second_call), expected_error);
    assert_eq!(fixture.count_payments(), 2);
}

#[test]
fn compare_a_repeated_id_with_a_deposit_that_was_in_flight_at_a_wipe() {
    let mut fixture = Fixture::new(2);

    // The first deposit of a network does not wait for earlier attempts, and later ones do.
    for id in ["first", "later"] {
        let result = fixture
            .send_across_wipe(create_deposit(id, "client-0", &[5]), create_deposit(id, "client-0", &[6]));

        assert_eq!(result, Err(IssuerError::Conflict(id.to_owned())));
        fixture.send_call(create_deposit(id, "client-0", &[2, 3])).unwrap();
    }
    assert_eq!(fixture.count_payments(), 2);
}

#[test]
fn report_no_conflict_with_an_operation_that_a_restart_can_lose() {
    let mut fixture = Fixture::new(2);
    let nodes = fixture.network.configuration.settlement_nodes;
    fixture
        .simulation
        .set_message_filter(move |key, envelope| !nodes.contains(key) && !nodes.contains(&envelope.peer));
    fixture.start_call(create_deposit("a", "client-0", &[5]));
    fixture.simulation.run_for(500);

    fixture.start_call(create_deposit("a", "client-0", &[6]));
    fixture.simulation.run_for(500);

    let replies = fixture.simulation.take_messages(derive_test_key("issuer-operator"));
    assert_eq!(replies[0].decode::<IssuerResponse>().unwrap().result, Err(IssuerError::Busy));
    fixture.wipe_issuer();
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.send_call(create_deposit("a", "client-0", &[6])).unwrap();
    assert_eq!(fixture.get_supply().get_outstanding(), Some(6));
}

/// Returns the log entry of a deposit of release 0.1.
fn create_released_entry(id: &str, amount: u64) -> Vec<u8> {
    encode(&(
        0u8,
        derive_test_keys("issuer").viewing_key.derive_payment_tag(id),
        create_issuance("client-0", &[amount]),
    ))
}

/// Applies a deposit whose memo the issuer's key does not open, as release 0.1 wrote it.
fn apply_released_deposit(fixture: &mut Fixture, id: &str, amount: u64) {
    let (keys, network) = (derive_test_keys("issuer"), &mut fixture.network);
    let amounts = vec![(network.get_asset_id("USD"), amount)];
    let draft = PaymentDraft {
        kind: PaymentKind::Deposit,
        payment_tag: keys.viewing_key.derive_payment_tag(id),
        funding: Funding::default(),
        payouts: vec![PayoutDraft { payee: derive_test_keys("client-0").address, amounts }],
        expiry_ms: network.expiry_ms,
    };
    let keys = AccountKeys { viewing_key: derive_test_keys("discarded").viewing_key, ..keys };
    let deposit = create_payment(&keys, &network.configuration, draft, &mut network.rng).unwrap();
    fixture.committee.submit(&Submission::Payment(deposit));
    fixture.simulation.run_for(500);
}

#[test]
fn continue_from_the_log_of_the_released_issuer() {
    let mut fixture = Fixture::without_issuer(3);
    apply_released_deposit(&mut fixture, "applied", 100);

    fixture.start_issuer(vec![create_released_entry("applied", 100), create_released_entry("pending", 20)]);

    assert_eq!(fixture.get_supply().get_outstanding(), Some(100));
    fixture.send_call(create_deposit("applied", "client-0", &[100])).unwrap();
    for id in ["applied", "pending"] {
        assert_eq!(
            fixture.send_call(create_deposit(id, "client-0", &[1])),
            Err(IssuerError::Conflict(id.to_owned()))
        );
    }
    fixture.simulation.run_for(15_000);
    assert_eq!(fixture.get_supply().get_outstanding(), Some(120));
}

#[test]
fn report_no_supply_for_a_released_deposit_that_the_log_lacks() {
    let mut fixture = Fixture::without_issuer(4);
    apply_released_deposit(&mut fixture, "lost", 100);

    fixture.start_issuer(Vec::new());

    let result = fixture.send_call(create_deposit("lost", "client-0", &[100]));
    assert_eq!(result, Err(IssuerError::UnknownTerms("lost".to_owned())));
    fixture.send_call(create_deposit("new", "client-0", &[7])).unwrap();
    assert_eq!(fixture.get_supply().deposited, None);
    let Ok(IssuerReply::Movements(movements)) = fixture.send_call(IssuerCall::ListMovements {
        first_index: 0,
        max_count: 9,
        filter: MovementFilter::All,
    }) else {
        panic!("the reply is not a list of movements")
    };
    assert_eq!(movements.iter().map(|movement| movement.amount).collect::<Vec<_>>(), [None, Some(7)]);
}

#[test]
fn refuse_a_new_id_that_looks_like_another_and_confirm_a_stored_one() {
    let mut fixture = Fixture::without_issuer(1);
    apply_released_deposit(&mut fixture, "stored ", 5);
    fixture.start_issuer(vec![create_released_entry("stored ", 5)]);

    fixture.send_call(create_deposit("stored ", "client-0", &[5])).unwrap();
    for id in ["new ", "new\u{a0}1", "new\u{2011}1", "Zu\u{308}rich"] {
        let result = fixture.send_call(create_deposit(id, "client-0", &[5]));
        assert!(matches!(result, Err(IssuerError::Invalid(_))), "{id:?}");
    }

    assert_eq!(fixture.count_payments(), 1);
}
