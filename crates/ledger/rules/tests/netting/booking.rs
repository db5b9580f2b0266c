//! A netted trade creates an obligation, and moves nothing.

use vireo_ledger_rules::ValidationError;
use vireo_mock_settlement::create_batch;
use vireo_protocol::{
    InputBinding, Mode, OrderAuthorization, Refusal, SetKind, ShapeError, Side, Submission, Trade,
    wire::encode,
};

use crate::fixture::*;

/// Returns the error of a booking that `change_trade` has changed after its parties signed it.
fn find_booking_error(
    mode: Mode,
    change_trade: impl FnOnce(&mut Fixture, &mut Trade),
) -> Option<ValidationError> {
    let mut fixture = Fixture::new();
    let mut derived =
        fixture.members.derive_trade(&mut fixture.chain.network, create_trade(CLIENT, Side::Buy, 1, 1));
    change_trade(&mut fixture, &mut derived.trade);
    let batch = create_batch(&mut fixture.chain.network, vec![derived], mode);
    fixture.find_error(&batch)
}

#[test]
fn book_a_trade_once_between_accounts_without_notes() {
    let mut fixture = Fixture::new();
    let derived =
        fixture.members.derive_trade(&mut fixture.chain.network, create_trade(CLIENT, Side::Buy, 100, 90));
    let batch = create_batch(&mut fixture.chain.network, vec![derived.clone(), derived], Mode::Proven);

    let events = fixture.execute_block(vec![batch]);

    assert_eq!(list_names(&events), ["trade_booked", "instruction_refused", "batch_executed"]);
    assert_eq!(find_refusal(&events), Some(Refusal::DuplicateNullifier));
    for member in [CLIENT, DEALER] {
        assert_eq!(fixture.members.get_wallet(member).list_notes().count(), 0);
        let [booked] = Vec::from_iter(fixture.members.get_book(member).list_obligations())[..] else {
            panic!("expected one obligation")
        };
        let amounts = booked.lines.as_ref().unwrap()[0].amounts;
        assert_eq!((amounts.quantity, amounts.cash), (100, 90));
    }
}

#[test]
fn refuse_to_book_an_order_that_was_signed_as_immediate() {
    let error = find_booking_error(Mode::Proven, |fixture, trade| {
        let signed_order = OrderAuthorization { is_netted: false, ..trade.order.body.clone() };
        let digest = signed_order.compute_digest(fixture.chain.network.configuration.get_network_id());
        trade.order.signature = fixture.members.keys[CLIENT].signing_key.sign(&digest);
        trade.quote.signature =
            fixture.members.keys[DEALER].signing_key.sign(&trade.quote.body.compute_digest(&digest));
    });
    assert_eq!(error, Some(ValidationError::InvalidSignature));
}

#[test]
fn cover_the_netted_flag_by_the_digest_and_the_encoding_under_each_input_binding() {
    let mut fixture = Fixture::new();
    let derived =
        fixture.members.derive_trade(&mut fixture.chain.network, create_trade(CLIENT, Side::Buy, 1, 1));
    let (salted, network_id) =
        (derived.trade.order.body, fixture.chain.network.configuration.get_network_id());
    let mut withheld = salted.clone();
    withheld.withhold_inputs();
    assert_eq!(withheld.compute_digest(network_id), salted.compute_digest(network_id));
    for order in
        [OrderAuthorization { input_binding: InputBinding::Direct, ..salted.clone() }, salted, withheld]
    {
        assert_eq!(borsh::from_slice::<OrderAuthorization>(&encode(&order)).unwrap(), order);
        let immediate = OrderAuthorization { is_netted: false, ..order.clone() };
        assert_ne!(immediate.compute_digest(network_id), order.compute_digest(network_id));
    }
}

#[test]
fn refuse_a_netted_trade_with_inputs_or_as_a_claim() {
    let input = Fixture::new().chain.network.create_funding("member-0", vec![(CASH, 1)]).get_inputs()[0];
    let input_error =
        ShapeError::CountOutOfRange { field: "input notes of a netted trade", min: 0, max: 0, actual: 1 };
    let errors = [
        find_booking_error(Mode::Proven, |_, trade| trade.order.body.inputs.push(input)),
        find_booking_error(Mode::Proven, |_, trade| trade.quote.body.inputs.push(input)),
        find_booking_error(Mode::Optimistic, |_, trade| trade.order.body.is_claim_allowed = true),
        find_booking_error(Mode::Optimistic, |_, _| ()),
    ];
    let expected_errors = [
        input_error.into(),
        input_error.into(),
        ShapeError::NettedClaim.into(),
        ValidationError::ClaimNotAllowed { index: 0 },
    ];
    assert_eq!(errors, expected_errors.map(Some));
}

#[test]
fn refuse_a_booking_and_a_tender_under_rules_3() {
    let (mut fixture, nullifier) = Fixture::with_obligation();
    let tender = Submission::Netting(fixture.sign_tender(CLIENT, SetKind::Settlement, &[nullifier]));
    let mut fixture = Fixture::with_genesis(|spec| spec.version = 3);
    let booking =
        fixture.members.create_booking(&mut fixture.chain.network, &[create_trade(CLIENT, Side::Buy, 1, 1)]);
    for submission in [booking, tender] {
        assert_eq!(fixture.find_error(&submission), Some(ShapeError::NettingNotAllowed.into()));
    }
}

#[test]
fn cancel_an_obligation_whose_memo_is_invalid() {
    let mut fixture = Fixture::new();
    let mut derived =
        fixture.members.derive_trade(&mut fixture.chain.network, create_trade(CLIENT, Side::Buy, 1, 1));
    derived.trade.client_memo.0[20] ^= 1;
    let batch = create_batch(&mut fixture.chain.network, vec![derived], Mode::Proven);
    let nullifier = fixture.execute_block(vec![batch])[0].find_trade().unwrap().nullifier;
    assert!(fixture.members.get_book(CLIENT).list_obligations().all(|booked| booked.lines.is_none()));

    let set = fixture.tender_set(CLIENT, SetKind::Cancellation, &[nullifier]).set;
    let events = fixture.execute_action(DEALER, vireo_prover::ActionDraft::Cancel(vec![set]));

    assert_eq!(list_names(&events), ["set_cancelled", "netting_applied"]);
    assert!([CLIENT, DEALER].iter().all(|member| fixture.members.get_book(*member).is_empty()));
}
