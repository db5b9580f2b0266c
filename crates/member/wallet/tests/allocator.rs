//! The selection of notes, and the order in which requests get them.

use vireo_protocol::AssetId;
use vireo_wallet::{Allocation, Allocator, GroupId, InsufficientFunds, Need, NoteChange, RequestState};

const ASSET: AssetId = AssetId([0; 16]);
const OTHER_ASSET: AssetId = AssetId([1; 16]);

/// An [`Allocation`] that a failed assertion can print.
#[derive(Debug, PartialEq)]
enum Outcome {
    Granted(u32, Vec<GroupId>),
    Insufficient(u32),
    Split(Vec<GroupId>, Vec<u64>),
}
use Outcome::{Granted, Insufficient, Split};

/// Each note's id is the number of earlier notes.
#[derive(Default)]
struct Account {
    allocator: Allocator<u32>,
    note_count: GroupId,
}

impl Account {
    fn new(amounts: &[u64]) -> Self {
        let mut account = Self::default();
        account.replace_notes(ASSET, &[], amounts);
        account
    }

    fn replace_notes(&mut self, asset: AssetId, inputs: &[GroupId], amounts: &[u64]) -> Vec<Outcome> {
        let removed = inputs.iter().map(|&group| NoteChange::Removed { asset, group });
        let added = (amounts.iter().zip(self.note_count..)).map(|(&amount, group)| NoteChange::Added {
            asset,
            group,
            amount,
        });
        self.allocator.apply_changes(removed.chain(added));
        self.note_count += amounts.len() as GroupId;
        self.advance()
    }

    fn advance(&mut self) -> Vec<Outcome> {
        let convert_allocation = |allocation| match allocation {
            Allocation::Granted { holder, inputs } => Granted(holder, inputs),
            Allocation::Insufficient { holder } => Insufficient(holder),
            Allocation::Split { inputs, amounts, .. } => Split(inputs, amounts),
        };
        self.allocator.advance().into_iter().map(convert_allocation).collect()
    }

    fn request_amount(&mut self, holder: u32, amount: u64) -> Vec<Outcome> {
        self.allocator.request(holder, &[Need::new(ASSET, amount)]).unwrap();
        self.advance()
    }

    fn release_holder(&mut self, holder: u32) -> Vec<Outcome> {
        self.allocator.release(holder);
        self.advance()
    }

    fn certify_holder(&mut self, holder: u32) -> Vec<Outcome> {
        self.allocator.record_certificate(holder);
        self.advance()
    }
}

#[test]
fn select_the_fewest_and_smallest_notes() {
    for (amount, expected_inputs) in
        [(10, vec![0]), (11, vec![1]), (100, vec![3]), (115, vec![3, 1]), (180, vec![3, 2, 1, 0])]
    {
        assert_eq!(Account::new(&[10, 20, 50, 100]).request_amount(1, amount), [Granted(1, expected_inputs)]);
    }
}

#[test]
fn make_a_request_insufficient_only_by_a_certified_trade() {
    let mut account = Account::new(&[100]);
    assert_eq!(account.allocator.request(1, &[Need::new(ASSET, 101)]), Err(InsufficientFunds));
    account.request_amount(1, 60);
    assert_eq!(account.request_amount(2, 41), []);
    assert_eq!(account.request_amount(3, 40), []);
    let states = [1, 2, 3].map(|holder| account.allocator.get_state(holder).unwrap());
    assert_eq!(states, [RequestState::Granted, RequestState::Uncovered, RequestState::Queued]);

    assert_eq!(account.certify_holder(1), [Insufficient(2)]);

    assert_eq!(account.allocator.request(2, &[Need::new(ASSET, 41)]), Err(InsufficientFunds));
    assert_eq!(account.replace_notes(ASSET, &[0], &[40]), [Granted(3, vec![1])]);
    assert_eq!(account.allocator.get_state(1), None);
}

#[test]
fn serve_an_uncovered_request_if_the_other_holder_does_not_trade() {
    let mut account = Account::new(&[100]);
    account.request_amount(1, 60);
    account.request_amount(2, 41);
    assert_eq!(account.allocator.get_state(2), Some(RequestState::Uncovered));

    assert_eq!(account.release_holder(1), [Granted(2, vec![0])]);
}

#[test]
fn restore_the_uncertified_total_after_a_certified_trade_has_failed() {
    let mut account = Account::new(&[100]);
    account.request_amount(1, 60);
    account.certify_holder(1);
    assert_eq!(account.allocator.get_uncertified_total(&ASSET), 40);
    assert_eq!(account.allocator.list_uncertified_holders(&ASSET).count(), 0);

    account.allocator.withdraw_certificate(1);

    assert_eq!(account.allocator.get_uncertified_total(&ASSET), 100);
    assert_eq!(account.allocator.list_inputs(1), Some(vec![0]));
}

#[test]
fn refuse_no_request_that_later_proceeds_keep_covered() {
    let mut account = Account::new(&[100]);
    account.request_amount(1, 60);
    account.request_amount(2, 80);
    account.replace_notes(ASSET, &[], &[30]);
    assert_eq!(account.request_amount(3, 30), [Granted(3, vec![1])]);
    account.replace_notes(ASSET, &[], &[20]);

    // The total is then 90, of which 30 are committed.
    assert_eq!(account.replace_notes(ASSET, &[0], &[40]), []);
    assert_eq!(account.request_amount(4, 5), [], "a later request has overtaken it");
    assert_eq!(account.release_holder(3)[0], Granted(2, vec![3, 1, 2]));
}

#[test]
fn leave_later_proceeds_to_small_awards_while_a_large_one_is_uncovered() {
    let mut account = Account::new(&[1_000]);
    account.allocator.request_for_award(1, &[Need::new(ASSET, 1_000)]).unwrap();
    assert_eq!(account.advance(), [Granted(1, vec![0])]);
    for (holder, amount) in [(2, 800), (3, 10), (4, 10)] {
        account.allocator.request_for_award(holder, &[Need::new(ASSET, amount)]).unwrap();
    }
    assert_eq!(account.advance(), []);

    let outcomes = account.replace_notes(ASSET, &[], &[10, 10, 780]);

    assert_eq!(outcomes[..2], [Granted(3, vec![1]), Granted(4, vec![2])]);
    assert_eq!(account.certify_holder(1), []);
    assert_eq!(account.certify_holder(3), [Insufficient(2)]);
}

#[test]
fn refuse_no_award_for_later_proceeds_that_an_order_holds() {
    let mut account = Account::new(&[100]);
    account.request_amount(1, 100);
    account.allocator.request_for_award(2, &[Need::new(ASSET, 80)]).unwrap();
    account.replace_notes(ASSET, &[], &[90]);
    assert_eq!(account.request_amount(3, 20), [Granted(3, vec![1])]);

    assert_eq!(account.replace_notes(ASSET, &[0], &[]), []);

    assert_eq!(account.release_holder(3), [Granted(2, vec![1])]);
}

#[test]
fn refuse_no_award_that_later_proceeds_cover() {
    let mut account = Account::new(&[100]);
    account.request_amount(1, 100);
    account.allocator.request_for_award(2, &[Need::new(ASSET, 80)]).unwrap();
    assert_eq!(account.replace_notes(ASSET, &[], &[80]), []);
    assert_eq!(account.certify_holder(1), []);

    assert_eq!(account.replace_notes(ASSET, &[0], &[]), [Granted(2, vec![1])]);
}

#[test]
fn serve_an_uncovered_order_from_a_later_deposit_at_once() {
    let mut account = Account::new(&[100]);
    account.request_amount(1, 100);
    account.request_amount(2, 80);

    assert_eq!(account.replace_notes(ASSET, &[], &[80]), [Granted(2, vec![1])]);
}

#[test]
fn grant_fitting_notes_before_a_split_takes_them() {
    let mut account = Account::new(&[1, 1, 30, 450, 500]);
    (1..=2).for_each(|holder| _ = account.request_amount(holder, 1));

    let outcomes = account.request_amount(3, 480);

    assert_eq!(outcomes[0], Granted(3, vec![4]));
    assert!(matches!(&outcomes[1..], [Split(inputs, _)] if inputs == &[3]), "{outcomes:?}");
}

#[test]
fn take_notes_that_cover_a_request_as_surplus_only_from_hundreds() {
    for (note_count, amount, expected_input_count) in [(256, 99, 1), (300, 99, 3), (256, 101, 4)] {
        let mut account = Account::new(&vec![100; note_count]);

        let outcomes = account.request_amount(1, amount);

        assert!(
            matches!(&outcomes[..], [Granted(_, inputs)] if inputs.len() == expected_input_count),
            "note_count {note_count}, amount {amount}: {outcomes:?}"
        );
    }
}

#[test]
fn split_no_note_that_cannot_serve_two_requests() {
    let mut account = Account::new(&[200; 80]);
    for holder in 0..40 {
        assert!(account.allocator.restore_reservation(holder, &[Need::new(ASSET, 0)], &[holder.into()]));
    }

    for holder in 40..80 {
        let outcomes = account.request_amount(holder, 122);

        assert!(matches!(outcomes[..], [Granted(..)]), "holder {holder}: {outcomes:?}");
    }
}

#[test]
fn grant_several_small_notes_instead_of_waiting_for_the_split_of_a_large_one() {
    let mut account = Account::new(&[1, 1, 20, 30, 1_000]);
    (1..=2).for_each(|holder| _ = account.request_amount(holder, 1));

    assert_eq!(account.request_amount(3, 45)[0], Granted(3, vec![3, 2]));
}

#[test]
fn let_no_later_request_overtake_an_uncovered_one_after_the_earlier_holders_have_ended() {
    let mut account = Account::new(&[10, 10, 10]);
    account.request_amount(1, 10);
    assert_eq!(account.request_amount(2, 30), []);
    assert_eq!(account.request_amount(3, 10), [Granted(3, vec![1])]);

    account.release_holder(1);

    assert_eq!(account.request_amount(4, 10), []);
    assert_eq!(account.release_holder(3), [Granted(2, vec![2, 1, 0])]);
}

#[test]
fn keep_a_retained_commitment_from_a_later_request_until_it_is_dropped() {
    for is_note_spent in [false, true] {
        let mut account = Account::new(&[100]);
        account.request_amount(1, 60);
        account.allocator.retain_commitment(1);
        account.request_amount(2, 80);

        let outcomes = if is_note_spent {
            account.replace_notes(ASSET, &[0], &[100])
        } else {
            account.release_holder(1)
        };

        assert_eq!((outcomes, account.allocator.get_state(1)), (vec![], None));
        let inputs = vec![is_note_spent.into()];
        assert_eq!(account.request_amount(1, 60), [Granted(1, inputs.clone())]);
        assert_eq!(account.allocator.get_state(2), Some(RequestState::Uncovered));
        account.allocator.retain_commitment(1);
        assert_eq!(account.release_holder(1), []);
        account.allocator.drop_commitment(1);
        assert_eq!(account.advance(), [Granted(2, inputs)]);
    }
}

#[test]
fn keep_the_commitment_of_a_waiting_request_that_is_overtaken() {
    let mut account = Account::new(&[100]);
    for (holder, amount) in [(1, 10), (2, 60), (3, 80), (4, 1)] {
        account.request_amount(holder, amount);
    }

    assert_eq!(account.allocator.overtake_holders(ASSET, &[4], |holder| *holder <= 2), [1]);

    account.release_holder(1);
    let states = [2, 3, 4].map(|holder| account.allocator.get_state(holder).unwrap());
    assert_eq!(states, [RequestState::Queued, RequestState::Uncovered, RequestState::Granted]);
}

#[test]
fn queue_no_uncovered_request_beside_an_earlier_one_that_has_waited_too() {
    let mut account = Account::new(&[100]);
    for (holder, amount) in [(1, 100), (2, 60), (3, 80)] {
        account.request_amount(holder, amount);
    }

    assert_eq!(account.release_holder(1), [Granted(2, vec![0])]);

    // Only a queued payment can make an order yield its notes.
    assert_eq!(account.allocator.get_state(3), Some(RequestState::Uncovered));
}

#[test]
fn grant_the_whole_holding_between_a_minimum_and_an_amount() {
    let mut account = Account::new(&[50, 45]);
    let needs = [Need { asset: ASSET, minimum: 90, amount: 110 }];
    (1..=3).for_each(|holder| account.allocator.request(holder, &needs).unwrap());
    assert_eq!(account.advance(), [Granted(1, vec![0, 1])]);

    assert_eq!(account.replace_notes(ASSET, &[0, 1], &[3]), [Insufficient(2), Insufficient(3)]);
}

#[test]
fn serve_a_burst_on_one_note_with_one_split() {
    for holding in [20_100, 1_000_000] {
        let mut account = Account::new(&[holding]);
        (1..=200).for_each(|holder| {
            account.allocator.request(holder, &[Need::new(ASSET, holder.into())]).unwrap()
        });

        let [Split(inputs, amounts)] = &account.advance()[..] else { panic!("expected one split") };

        assert_eq!((&inputs[..], amounts.iter().sum::<u64>()), (&[0][..], holding));
        let outcomes = account.replace_notes(ASSET, inputs, amounts);
        assert_eq!(outcomes.iter().filter(|outcome| matches!(outcome, Granted(..))).count(), 200);
    }
}

#[test]
fn merge_dust_with_at_most_two_more_inputs() {
    let mut account = Account::new(&[&[1_000][..], &[1; 100]].concat());
    assert_eq!(account.request_amount(1, 500), [Granted(1, vec![0, 1, 2])]);
}

#[test]
fn merge_notes_that_exceed_the_input_limit() {
    let mut account = Account::new(&[1; 1_500]);

    let [Split(inputs, amounts)] = &account.request_amount(1, 1_026)[..] else { panic!("expected a merge") };

    assert_eq!(amounts, &[1_024]);
    assert_eq!(account.replace_notes(ASSET, inputs, amounts), [Granted(1, vec![1_500, 475, 0, 1, 2])]);
}

#[test]
fn replace_a_note_that_is_spent_while_its_request_waits_for_another_asset() {
    let mut account = Account::new(&[20]);
    account.request_amount(1, 10);
    account.replace_notes(OTHER_ASSET, &[], &[10, 11]);
    account.allocator.request(2, &[Need::new(ASSET, 10), Need::new(OTHER_ASSET, 10)]).unwrap();
    assert_eq!(account.advance(), []);

    account.replace_notes(OTHER_ASSET, &[1], &[]);

    assert_eq!(account.release_holder(1), [Granted(2, vec![0, 2])]);
}

#[test]
fn restore_only_free_notes_that_cover_the_needs() {
    let mut account = Account::new(&[10, 20, 30]);
    account.replace_notes(OTHER_ASSET, &[], &[40]);
    account.request_amount(1, 10);
    let mut restore_inputs =
        |inputs: &[GroupId]| account.allocator.restore_reservation(2, &[Need::new(ASSET, 25)], inputs);

    for inputs in [&[0, 2][..], &[1], &[2, 3], &[2, 4], &[]] {
        assert!(!restore_inputs(inputs), "inputs {inputs:?}");
    }
    assert!(restore_inputs(&[2]) && restore_inputs(&[2]));

    assert_eq!(account.allocator.get_uncommitted_total(&ASSET), 25);
    assert_eq!(account.request_amount(3, 21), []);
}

#[test]
fn refuse_no_award_for_later_proceeds_that_another_award_holds() {
    let mut account = Account::new(&[100]);
    account.request_amount(1, 100);
    account.allocator.request_for_award(2, &[Need::new(ASSET, 80)]).unwrap();
    account.replace_notes(ASSET, &[], &[90]);
    account.allocator.request_for_award(3, &[Need::new(ASSET, 20)]).unwrap();
    assert_eq!(account.advance(), [Granted(3, vec![1])]);

    let outcomes = account.replace_notes(ASSET, &[0], &[]);

    assert!(!outcomes.contains(&Insufficient(2)), "an award has a shortfall although the holding covers it");
    assert_eq!(account.release_holder(3), [Granted(2, vec![1])]);
}

#[test]
#[should_panic(expected = "an award has a shortfall although the holding covers it")]
fn refuse_no_covered_award_that_waits_behind_another() {
    let mut account = Account::new(&[100]);
    for (holder, amount) in [(1, 100), (2, 80), (3, 80)] {
        account.allocator.request_for_award(holder, &[Need::new(ASSET, amount)]).unwrap();
        account.advance();
    }
    account.replace_notes(ASSET, &[], &[90]);
    account.allocator.request_for_award(4, &[Need::new(ASSET, 20)]).unwrap();
    assert_eq!(account.advance(), [Granted(4, vec![1])]);

    let outcomes = account.certify_holder(1);

    assert!(!outcomes.contains(&Insufficient(3)), "an award has a shortfall although the holding covers it");
}
