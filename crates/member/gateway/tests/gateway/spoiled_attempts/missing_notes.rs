//! A funded quote whose notes the ledger refuses counts against its dealer.

use std::{cell::RefCell, rc::Rc};

use vireo_gateway::api::EventKind;
use vireo_protocol::{Mode, PaymentKind, Submission};
use vireo_prover::{
    PaymentDraft, PayoutDraft, create_payment,
    testing::{BOND_ID, derive_test_keys},
};

use super::spoil_quotes;
use crate::fixture::*;

#[test]
fn exclude_a_dealer_that_fails_the_first_match_of_every_order() {
    let mut fixture = Fixture::new_funded(6);
    for index in 0..12 {
        spoil_quotes(&mut fixture, 1);
        fixture.start_order(&create_order(&index.to_string(), MILLION / 10, Mode::Proven));
        fixture.run_for(2_500);
    }

    assert!((1..12).contains(&fixture.count_refusals()), "the dealer fails every first match");
}

#[test]
fn exclude_a_dealer_that_signs_each_first_quote_on_a_note_that_it_spent_long_before() {
    let mut fixture = Fixture::new_funded(6);
    let spent_inputs = Rc::new(RefCell::new(None));
    for index in 0..13 {
        let (spent_inputs, mut is_first_quote) = (spent_inputs.clone(), true);
        fixture.change_fundings(DEALERS[1], move |quote| {
            let inputs = (quote.authorization.body.inputs.clone(), quote.terms.funding.clone());
            if std::mem::take(&mut is_first_quote) {
                (quote.authorization.body.inputs, quote.terms.funding) =
                    spent_inputs.borrow_mut().get_or_insert(inputs).clone();
            }
        });
        fixture.start_order(&create_order(&index.to_string(), MILLION / 10, Mode::Proven));
        fixture.run_for(if index == 0 { 12_000 } else { 2_500 });
    }

    assert!((1..12).contains(&fixture.count_refusals()), "the dealer fails every first match");
}

#[test]
fn exclude_a_dealer_that_spends_the_notes_of_each_first_quote_itself() {
    let mut fixture = Fixture::new_funded(6);
    fixture.prices.remove(DEALERS[0]);
    for index in 0..12 {
        let (keys, asset) = (derive_test_keys(DEALERS[1]), fixture.network.get_asset_id(BOND_ID));
        let funding = fixture.network.create_funding(DEALERS[1], vec![(asset, MILLION)]);
        fixture.committee.submit(&Submission::Payment(fixture.network.deposits.pop().unwrap()));
        let mut notes = Some((funding.get_inputs().to_vec(), funding.get_totals().to_vec()));
        fixture.change_fundings(DEALERS[1], move |quote| {
            if let Some((inputs, totals)) = notes.take() {
                (quote.authorization.body.inputs, quote.terms.funding) = (inputs, totals);
            }
        });
        fixture.start_order(&create_order(&index.to_string(), MILLION / 10, Mode::Proven));
        fixture.run_for(500);
        let draft = PaymentDraft {
            kind: PaymentKind::Transfer,
            payment_tag: vireo_crypto::Digest([index; 32]),
            funding,
            payouts: vec![PayoutDraft { payee: keys.address, amounts: vec![(asset, MILLION)] }],
            expiry_ms: 600_000,
        };
        let network = &mut fixture.network;
        let split = create_payment(&keys, &network.configuration, draft, &mut network.rng).unwrap();
        fixture.committee.submit(&Submission::Payment(split));
        fixture.run_for(2_500);
    }

    assert!((1..12).contains(&fixture.count_refusals()), "the dealer fails every first match");
}

#[test]
#[should_panic(expected = "the dealer fails a second match of its first order")]
fn refuse_one_match_of_each_order_whose_dealers_notes_never_existed() {
    let mut fixture = Fixture::with_instruction_nodes(4).fund_members();
    spoil_quotes(&mut fixture, usize::MAX);

    for index in 0..7 {
        fixture.submit_order(&create_order(&index.to_string(), MILLION, Mode::Proven)).unwrap();
        fixture.wait_for_settlement(&index.to_string(), DEALERS[0]);
        assert!(
            index > 0 || fixture.count_refusals() == 1,
            "the dealer fails a second match of its first order"
        );
        fixture.run_for(2_000);
    }

    let requests = (fixture.events.iter())
        .filter(|event| event.member.as_str() == DEALERS[1] && matches!(event.kind, EventKind::Request(_)));
    assert_eq!((fixture.count_refusals(), requests.count()), (3, 3));
}
