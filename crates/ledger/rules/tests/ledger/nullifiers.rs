//! Each order, operation and note is consumed at most once, and an item applies completely or not at all.

use vireo_ledger_rules::testing::CASH_ASSET;
use vireo_protocol::{BondChange, Event, Mode, Note, Party, Refusal, Submission, list_leg_notes};
use vireo_prover::testing::derive_test_key;

use crate::chain::{Chain, get_input, list_refusals};

const MODES: [Mode; 2] = [Mode::Optimistic, Mode::Proven];

#[test]
fn refuse_a_second_attempt_in_one_batch_one_block_or_a_later_block() {
    for (first_mode, second_mode) in MODES.into_iter().flat_map(|first| MODES.map(|second| (first, second))) {
        let mut chain = Chain::new();
        let mut attempts = chain.create_trades(4);
        let order_tag = attempts[0].order.body.order_tag;
        for (attempt, trade) in (0..).zip(&mut attempts) {
            (trade.order.body.order_tag, trade.order.body.attempt) = (order_tag, attempt);
        }
        let mut events = chain.execute_now(&[
            chain.builder.create_batch(0, &attempts[..2], first_mode),
            chain.builder.create_batch(1, &attempts[2..3], second_mode),
        ]);
        events.extend(chain.execute_now(&[chain.builder.create_batch(1, &attempts[3..], second_mode)]));
        assert_eq!(list_refusals(&events), [Refusal::DuplicateNullifier; 3]);
        for party in Party::ALL {
            let are_unspent: Vec<_> =
                attempts.iter().map(|trade| chain.is_unspent(&get_input(trade, party))).collect();
            assert_eq!(are_unspent, [false, true, true, true]);
        }
    }
}

#[test]
fn spend_a_note_once_and_leave_the_refused_trade_untouched() {
    for (party, refusal) in [(Party::Client, Refusal::InputSpent), (Party::Dealer, Refusal::DealerInputSpent)]
    {
        let mut chain = Chain::new();
        let mut trades = chain.create_trades(3);
        let (intact_trade, spent_input) = (trades[1].clone(), trades[0].get_inputs(party)[0]);
        match party {
            Party::Client => trades[1].order.body.inputs.push(spent_input),
            Party::Dealer => trades[1].quote.body.inputs.push(spent_input),
        }
        let events = chain.execute_now(&[chain.builder.create_batch(0, &trades, Mode::Proven)]);
        assert!(matches!(
            events[..3],
            [Event::TradeSettled(_), Event::InstructionRefused { .. }, Event::TradeSettled(_)]
        ));
        assert_eq!(list_refusals(&events), [refusal]);
        let (transfer, _) =
            chain.builder.create_transfer(get_input(&trades[0], party), derive_test_key("client-1"));
        assert_eq!(list_refusals(&chain.execute_now(&[transfer])), [Refusal::InputSpent]);
        assert_eq!(list_refusals(&chain.execute_now(&[chain.create_batch(&intact_trade, Mode::Proven)])), []);
    }
}

#[test]
fn keep_escrow_unspendable_and_the_nullifier_consumed_after_rejection() {
    let mut chain = Chain::new();
    let (trade, effects) = chain.accept_claim();
    let get_leg =
        |payer, owner| list_leg_notes(&effects.reference, &effects.lines, payer, owner).next().unwrap();
    for owner in Party::ALL {
        let withdrawal = chain.builder.create_withdrawal(get_leg(Party::Client, owner));
        assert_eq!(list_refusals(&chain.execute_now(&[withdrawal])), [Refusal::InputSpent]);
    }
    chain.execute_now(&[chain.create_challenge("challenger", &trade)]);
    chain.execute_at(30_000, &[]);
    assert_eq!(chain.execute_now(&[chain.create_batch(&trade, Mode::Optimistic)]), []);

    let refunds = Party::ALL.map(|party| get_leg(party, party));
    let new_order = chain.builder.create_trade(&refunds[..1], &refunds[1..]);
    let mut same_order = new_order.clone();
    same_order.order.body.order_tag = trade.order.body.order_tag;
    let events = chain.execute_now(&[chain.builder.create_batch(0, &[same_order, new_order], Mode::Proven)]);
    assert_eq!(list_refusals(&events), [Refusal::DuplicateNullifier]);
    assert!(matches!(events[1], Event::TradeSettled(_)));
}

#[test]
fn ignore_replays_of_applied_and_refused_submissions() {
    let mut chain = Chain::new();
    let trades = chain.create_trades(2);
    let (late_deposit, late_notes) = chain.builder.create_deposit(derive_test_key("client-0"), CASH_ASSET, 1);
    let venue = derive_test_key("venue-0");
    let submissions = [
        chain.create_batch(&trades[0], Mode::Optimistic),
        chain.builder.create_withdrawal(get_input(&trades[1], Party::Client)),
        chain.builder.create_transfer(late_notes[0], derive_test_key("client-1")).0,
        late_deposit,
        chain.builder.create_bond_operation(venue, BondChange::Withdrawal(1 << 30)),
        chain.builder.create_bond_operation(venue, BondChange::TopUp(1 << 40)),
    ];
    let events = chain.execute_now(&[submissions.clone(), submissions.clone()].concat());
    assert_eq!(
        (events.len(), list_refusals(&events)),
        (7, vec![Refusal::InputSpent, Refusal::InsufficientBond])
    );
    let before = *chain.ledger.get_header();
    assert_eq!(chain.execute_now(&submissions), []);
    let after = chain.ledger.get_header();
    assert_eq!((after.state_root, after.set_digest), (before.state_root, before.set_digest));
}

#[test]
fn refuse_a_second_attempt_at_an_operation() {
    let mut chain = Chain::new();
    let account = derive_test_key("client-0");
    let originals = [
        chain.builder.create_deposit(account, CASH_ASSET, 1).0,
        chain.builder.create_bond_operation(account, BondChange::TopUp(5)),
    ];
    let mut retries = originals.clone();
    let [Submission::Payment(deposit), Submission::Bond(top_up)] = &mut retries else { unreachable!() };
    (deposit.body.expiry_ms, top_up.body.expiry_ms) = (1_000, 1_000);
    assert_eq!(
        list_refusals(&chain.execute_now(&[originals, retries].concat())),
        [Refusal::DuplicateNullifier; 2]
    );
    assert_eq!((chain.ledger.get_storage().notes.len(), chain.get_bond("client-0").available), (1, 5));
}

#[test]
fn create_distinct_notes_from_identical_outputs() {
    let mut chain = Chain::new();
    let (mut submission, _) = chain.builder.create_deposit(derive_test_key("client-0"), CASH_ASSET, 2);
    let Submission::Payment(deposit) = &mut submission else { unreachable!() };
    deposit.body.payouts[0].outputs[1] = deposit.body.payouts[0].outputs[0];
    deposit.body.payouts.push(deposit.body.payouts[0].clone());
    let [Event::PaymentApplied(effects)] = &chain.execute_now(&[submission])[..] else { panic!() };
    let notes = effects.list_payout_notes().flat_map(|(_, notes)| notes);
    let withdrawals: Vec<_> = notes.map(|note| chain.builder.create_withdrawal(note)).collect();
    assert_eq!((withdrawals.len(), list_refusals(&chain.execute_now(&withdrawals))), (4, Vec::new()));
    assert!(chain.ledger.get_storage().notes.is_empty(), "a withdrawal creates no note");
}

#[test]
fn refuse_a_note_with_any_field_changed() {
    let mut chain = Chain::new();
    let trade = chain.create_trade();
    let (note, other_note) = (get_input(&trade, Party::Client), get_input(&trade, Party::Dealer));
    let mut variants = [note; 5];
    variants[0].owner = other_note.owner;
    variants[1].body.asset = other_note.body.asset;
    variants[2].body.commitment = other_note.body.commitment;
    variants[3].body.origin.nullifier = other_note.body.origin.nullifier;
    variants[4].body.origin.output_index += 1;
    let withdrawals = variants.map(|variant| chain.builder.create_withdrawal(variant));
    assert_eq!(list_refusals(&chain.execute_now(&withdrawals)), [Refusal::InputSpent; 5]);
    assert!(chain.is_unspent(&note));
}

#[test]
fn let_an_unknown_account_consume_nothing_and_store_nothing() {
    let mut chain = Chain::new();
    let (trade, other_key) = (chain.create_trade(), chain.builder.create_account());
    let stolen_note = Note { owner: other_key, ..get_input(&trade, Party::Client) };
    let submissions = [
        chain.builder.create_transfer(stolen_note, other_key).0,
        chain.builder.create_bond_operation(other_key, BondChange::Withdrawal(1)),
    ];
    let before = *chain.ledger.get_header();
    assert_eq!(chain.execute_now(&submissions), []);
    let after = chain.ledger.get_header();
    assert_eq!((after.state_root, after.set_digest), (before.state_root, before.set_digest));

    let mut copied_order = trade.clone();
    copied_order.order.body.client = other_key;
    assert_ne!(chain.builder.compute_nullifier(&copied_order), chain.builder.compute_nullifier(&trade));
}
