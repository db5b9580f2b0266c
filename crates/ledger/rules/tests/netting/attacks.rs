//! Submissions of dishonest members. Each forgery is signed again, so only the check under test refuses it.

use vireo_crypto::{Blinding, Opening, ProofError};
use vireo_ledger_rules::{NettingError, ValidationError};
use vireo_protocol::{
    Netting, NettingAction, Refusal, SetKind, ShapeError, Side, Submission, TenderedSet,
    limits::{MAX_NETTING_BYTES, MIN_SET_LIFETIME_MS},
};
use vireo_prover::{ActionDraft, Funding, NettingDraft, create_netting};

use crate::fixture::*;

fn get_tendered_set(tender: &mut Netting) -> &mut TenderedSet {
    let NettingAction::Tender(sets) = &mut tender.body.action else { panic!("expected a tender") };
    &mut sets[0]
}

/// Returns the error of the client's tender of its obligation, after `change_tender`.
fn find_tender_error(change_tender: impl FnOnce(&mut Netting)) -> Option<ValidationError> {
    let (mut fixture, nullifier) = Fixture::with_obligation();
    let mut tender = fixture.sign_tender(CLIENT, SetKind::Settlement, &[nullifier]);
    change_tender(&mut tender);
    fixture.find_forgery_error(CLIENT, tender, None)
}

/// Returns the error of `action`, for which the prover finds a valid proof.
fn find_action_error(fixture: &mut Fixture, member: usize, action: ActionDraft) -> Option<ValidationError> {
    let netting = fixture.sign_action(member, action);
    fixture.find_error(&Submission::Netting(netting))
}

#[test]
fn refuse_a_settlement_that_lists_a_set_twice() {
    let (mut fixture, set) = Fixture::with_open_set();
    fixture.deposit_amount(DEALER, BOND, 100);
    let action = fixture.members.create_settlement(DEALER, &[set.clone(), set]);
    assert_eq!(find_action_error(&mut fixture, DEALER, action), Some(NettingError::DuplicateSet.into()));
}

#[test]
fn refuse_a_repeated_obligation_input_or_released_set() {
    let (mut fixture, nullifier) = Fixture::with_obligation();
    let draft = fixture.members.create_set(CLIENT, SetKind::Settlement, &[nullifier]);
    let mut next_generation = draft.clone();
    next_generation.obligations[0].generation += 1;
    let expected_error = Some(NettingError::DuplicateObligation.into());
    for other in [draft.clone(), next_generation] {
        assert_eq!(
            find_action_error(&mut fixture, CLIENT, ActionDraft::Tender(vec![draft.clone(), other])),
            expected_error
        );
    }
    let set = fixture.tender_set(CLIENT, SetKind::Settlement, &[nullifier]);
    assert_eq!(
        find_action_error(&mut fixture, DEALER, ActionDraft::Release(vec![set.clone(), set])),
        expected_error
    );
    let error = find_tender_error(|tender| tender.body.inputs.extend_from_within(..));
    assert_eq!(error, Some(ShapeError::DuplicateInput.into()));
}

#[test]
fn refuse_a_misstated_net_proceeds_or_output() {
    let commitment = Opening::new(1, Blinding::default()).commit();
    let errors = [
        find_tender_error(|tender| get_tendered_set(tender).positions[0].net = commitment),
        find_tender_error(|tender| get_tendered_set(tender).positions[1].proceeds = commitment),
        find_tender_error(|tender| get_tendered_set(tender).positions[0].escrow = commitment),
        find_tender_error(|tender| tender.body.outputs[0].commitment = commitment),
    ];
    assert_eq!(errors, [NettingError::CommitmentMismatch; 4].map(|error| Some(error.into())));

    let (mut fixture, set) = Fixture::with_open_set();
    let mut settlement = fixture.sign_settlement(DEALER, &[set]);
    settlement.body.outputs[0].commitment = commitment;
    assert_eq!(
        fixture.find_forgery_error(DEALER, settlement, None),
        Some(NettingError::CommitmentMismatch.into())
    );
}

#[test]
fn refuse_an_omitted_or_added_asset() {
    let errors = [
        find_tender_error(|tender| _ = get_tendered_set(tender).positions.remove(0)),
        find_tender_error(|tender| get_tendered_set(tender).positions.reverse()),
        find_tender_error(|tender| get_tendered_set(tender).kind = SetKind::Cancellation),
        find_tender_error(|tender| tender.body.outputs.extend_from_within(..)),
        find_tender_error(|tender| tender.body.outputs.clear()),
    ];
    let [positions, outputs] = [NettingError::WrongPositions, NettingError::WrongOutputs];
    assert_eq!(errors, [positions, positions, positions, outputs, outputs].map(|error| Some(error.into())));

    let (mut fixture, set) = Fixture::with_open_set();
    let mut settlement = fixture.sign_settlement(DEALER, &[set]);
    settlement.body.outputs.pop();
    assert_eq!(fixture.find_forgery_error(DEALER, settlement, None), Some(outputs.into()));
}

#[test]
fn refuse_an_escrow_of_an_asset_without_inputs() {
    let (mut fixture, nullifier) = Fixture::with_obligation();
    let draft = fixture.members.create_set(CLIENT, SetKind::Settlement, &[nullifier]);
    let nets = draft.nets.clone();
    let mut tender = fixture.sign_action(CLIENT, ActionDraft::Tender(vec![draft]));
    (tender.body.inputs, tender.body.outputs) = Default::default();
    let (keys, set) = (&fixture.members.keys[CLIENT], get_tendered_set(&mut tender));
    let root = set.derive_set(keys.get_account(), 0).set.obligation_root;
    let open_position = |(asset, net)| {
        let escrow = vireo_prover::open_escrow(net, keys.viewing_key.derive_escrow_blinding(&root, asset));
        [escrow, escrow + net]
    };
    let values = nets.into_iter().flat_map(open_position).collect();

    let error = fixture.find_forgery_error(CLIENT, tender, Some(values));

    assert!(matches!(error, Some(ValidationError::Proof(_))), "{error:?}");
}

#[test]
fn prove_no_tender_or_settlement_without_its_funding() {
    let (mut fixture, set) = Fixture::with_open_set();
    let action = fixture.members.create_settlement(DEALER, &[set]);
    let network = &mut fixture.chain.network;
    let draft =
        NettingDraft { tag: Default::default(), funding: Funding::default(), action, expiry_ms: u64::MAX };
    assert!(
        create_netting(&fixture.members.keys[DEALER], &network.configuration, draft, &mut network.rng)
            .is_err()
    );
}

#[test]
fn refuse_a_moved_proof_and_a_foreign_signature() {
    let error = find_tender_error(|tender| tender.body.tag.0[0] ^= 1);
    assert_eq!(error, Some(ProofError::VerificationFailed.into()));
    let (mut fixture, set) = Fixture::with_open_set();
    let settlement = fixture.sign_settlement(DEALER, &[set]);
    assert_eq!(fixture.find_forgery_error(CLIENT, settlement, None), Some(ValidationError::InvalidSignature));
}

#[test]
fn refuse_a_short_lifetime_an_own_set_and_an_oversized_tender() {
    let error = find_tender_error(|tender| get_tendered_set(tender).lifetime_ms = MIN_SET_LIFETIME_MS - 1);
    assert_eq!(error, Some(NettingError::ShortLifetime(MIN_SET_LIFETIME_MS - 1).into()));
    let error = find_tender_error(|tender| get_tendered_set(tender).counterparty = tender.body.account);
    assert_eq!(error, Some(NettingError::WrongSigner.into()));
    let error = find_tender_error(|tender| tender.body.inputs = vec![tender.body.inputs[0]; 13_000]);
    assert!(matches!(
        error,
        Some(ValidationError::Shape(ShapeError::CountOutOfRange { max: MAX_NETTING_BYTES, .. }))
    ));
}

#[test]
fn ignore_a_replay_and_refuse_a_second_settlement() {
    let (mut fixture, set) = Fixture::with_open_set();
    fixture.deposit_amount(DEALER, BOND, 100);
    let ActionDraft::Settle(opened_sets) = fixture.members.create_settlement(DEALER, &[set]) else {
        unreachable!()
    };
    let settlement = fixture.sign_action(DEALER, ActionDraft::Settle(opened_sets.clone()));
    assert_eq!(list_names(&fixture.execute_netting(settlement.clone())), ["set_settled", "netting_applied"]);

    assert_eq!(fixture.execute_netting(settlement), []);
    assert_eq!(
        find_refusal(&fixture.execute_action(DEALER, ActionDraft::Settle(opened_sets))),
        Some(Refusal::SetClosed)
    );
    assert_eq!([CLIENT, DEALER].map(|member| fixture.get_balances(member)), [[910, 100], [90, 100]]);
}

#[test]
fn refuse_a_settlement_of_a_set_with_another_net() {
    let (mut fixture, set) = Fixture::with_open_set();
    let ActionDraft::Settle(mut sets) = fixture.members.create_settlement(DEALER, &[set]) else {
        unreachable!()
    };
    let (set, nets) = &mut sets[0];
    nets.get_mut(&CASH).unwrap().value += 1;
    set.positions[0].net = (Opening::default() - nets[&CASH]).commit();
    assert_eq!(
        find_refusal(&fixture.execute_action(DEALER, ActionDraft::Settle(sets))),
        Some(Refusal::SetClosed)
    );
}

#[test]
fn allow_only_a_settlement_before_the_expiry_and_only_the_tenderers_release_from_then_on() {
    for (offset_ms, expected_names) in [
        (1_000, ["netting_applied", "set_settled", "netting_applied"]),
        (0, ["set_released", "netting_applied", "operation_refused"]),
    ] {
        let (mut fixture, set) = Fixture::with_open_set();
        let release = fixture.sign_action(CLIENT, ActionDraft::Release(vec![set.clone()]));
        let settlement = fixture.sign_settlement(DEALER, std::slice::from_ref(&set));
        fixture.advance_before(set.set.expiry_ms - offset_ms);
        let events = fixture.execute_block([release, settlement].map(Submission::Netting).into());
        assert_eq!(list_names(&events), expected_names);
    }
    let (mut fixture, set) = Fixture::with_open_set();
    fixture.advance_before(set.set.expiry_ms);
    assert_eq!(find_refusal(&fixture.settle_sets(DEALER, &[set])), Some(Refusal::SetClosed));
}

#[test]
fn refuse_the_acceptance_of_a_proposal_that_its_proposer_has_released() {
    let (mut fixture, nullifier) = Fixture::with_obligation();
    let proposal = fixture.tender_set(CLIENT, SetKind::Cancellation, &[nullifier]);
    let release = fixture.sign_action(CLIENT, ActionDraft::Release(vec![proposal.clone()]));
    let acceptance = fixture.sign_action(DEALER, ActionDraft::Cancel(vec![proposal.set]));

    let events = fixture.execute_block([release, acceptance].map(Submission::Netting).into());

    assert_eq!(list_names(&events), ["set_released", "netting_applied", "operation_refused"]);
}

#[test]
fn refuse_an_action_of_a_stranger_or_of_the_tenderer_and_a_release_with_other_references() {
    let (mut fixture, mut set) = Fixture::with_open_set();
    let expected_error = Some(NettingError::WrongSigner.into());
    assert_eq!(
        find_action_error(&mut fixture, OTHER_CLIENT, ActionDraft::Release(vec![set.clone()])),
        expected_error
    );
    let own_settlement = fixture.members.create_settlement(CLIENT, std::slice::from_ref(&set));
    assert_eq!(find_action_error(&mut fixture, CLIENT, own_settlement), expected_error);
    set.references[0].digest.0[0] ^= 1;
    let error = find_action_error(&mut fixture, DEALER, ActionDraft::Release(vec![set]));
    assert_eq!(error, Some(NettingError::WrongReferences.into()));
}

#[test]
fn refuse_to_pass_a_cancellation_off_as_a_settlement_or_the_reverse() {
    let (mut fixture, mut itemized) = Fixture::with_open_set();
    let cancellation = ActionDraft::Cancel(vec![itemized.set.clone()]);
    assert_eq!(find_action_error(&mut fixture, DEALER, cancellation), Some(NettingError::WrongKind.into()));
    itemized.set.kind = SetKind::Cancellation;
    let events = fixture.execute_action(DEALER, ActionDraft::Cancel(vec![itemized.set]));
    assert_eq!(find_refusal(&events), Some(Refusal::SetClosed));

    let (mut fixture, nullifier) = Fixture::with_obligation();
    let set = fixture.tender_set(CLIENT, SetKind::Cancellation, &[nullifier]).set;
    let settlement = ActionDraft::Settle(vec![(set, Default::default())]);
    assert_eq!(find_action_error(&mut fixture, DEALER, settlement), Some(NettingError::WrongKind.into()));
}

#[test]
fn refuse_only_the_set_that_a_rival_tender_has_spoiled_and_return_its_escrow() {
    let (mut fixture, first) = Fixture::with_obligation();
    let second = fixture.book_trades(&[create_trade(CLIENT, Side::Buy, 1, 7)])[0];
    let sets = [first, second]
        .map(|nullifier| fixture.members.create_set(CLIENT, SetKind::Settlement, &[nullifier]));
    let tender = fixture.sign_action(CLIENT, ActionDraft::Tender(sets.into()));
    let rival_set = fixture.tender_set(DEALER, SetKind::Settlement, &[first]);

    assert_eq!(list_names(&fixture.execute_netting(tender)), ["set_tendered", "netting_applied"]);

    assert_eq!(fixture.get_balances(CLIENT), [993, 0]);
    fixture.settle_sets(CLIENT, &[rival_set]);
    assert_eq!(fixture.get_balances(CLIENT), [903, 100]);
}

#[test]
fn open_no_set_of_another_pair_role_or_generation_and_record_nothing_of_an_unknown_signer() {
    let (mut fixture, nullifier) = Fixture::with_obligation();
    let draft = fixture.members.create_set(CLIENT, SetKind::Cancellation, &[nullifier]);
    assert_eq!(fixture.execute_action(OTHER_CLIENT, ActionDraft::Tender(vec![draft.clone()])), []);
    fixture.deposit_amount(OTHER_CLIENT, CASH, 1);
    let mut other_role = draft.clone();
    other_role.obligations[0].role = vireo_protocol::Party::Dealer;
    let set = fixture.tender_set(CLIENT, SetKind::Cancellation, &[nullifier]);
    fixture.execute_action(DEALER, ActionDraft::Release(vec![set]));
    let earlier_generation = draft.clone();
    let mut other_pair = draft;
    (other_pair.obligations[0].generation, other_role.obligations[0].generation) = (1, 1);
    for (member, draft) in [(OTHER_CLIENT, other_pair), (CLIENT, other_role), (CLIENT, earlier_generation)] {
        assert_eq!(
            list_names(&fixture.execute_action(member, ActionDraft::Tender(vec![draft]))),
            ["netting_applied"]
        );
    }
    assert_eq!(fixture.tender_set(CLIENT, SetKind::Cancellation, &[nullifier]).references[0].generation, 1);
}
