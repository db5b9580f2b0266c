//! The limits on the accounts and notes that anyone but an issuer can create.

use std::sync::Arc;

use vireo_crypto::{Digest, PublicKey};
use vireo_ledger_rules::{
    BlockInput, Ledger, LedgerState, MAX_OPEN_STATE_ENTRIES, MAX_OPENED_ACCOUNTS, MemoryStorage,
    testing::{BOND_ASSET, CASH_ASSET, SubmissionBuilder},
};
use vireo_protocol::{
    Configuration, Event, Mode, Note, Output, Parameters, PaymentKind, Refusal, StateKey, StateValue, Stream,
    Submission,
};
use vireo_prover::testing::create_genesis_spec;

use crate::chain::{Chain, list_refusals};

#[test]
fn open_no_account_in_a_full_state_tree_except_by_deposit() {
    let configuration: Arc<Configuration> =
        Arc::new(create_genesis_spec(Parameters::default()).try_into().unwrap());
    let (mut builder, mut state) =
        (SubmissionBuilder::new(configuration.clone(), 1), LedgerState::from_genesis(&configuration));
    let create_entry =
        |_| (StateKey::RecordCount(Stream::Account(builder.create_account())), StateValue::RecordCount(1));
    state.tree = state.tree.update((0..MAX_OPEN_STATE_ENTRIES).map(create_entry));
    let mut ledger = Ledger::restore(configuration, MemoryStorage::default(), state);

    let [first, second, other_key] = [(); 3].map(|()| builder.create_account());
    let (first_deposit, cash) = builder.create_deposit(first, CASH_ASSET, 1);
    let (second_deposit, bonds) = builder.create_deposit(second, BOND_ASSET, 1);
    let (_, missing_notes) = builder.create_deposit(other_key, CASH_ASSET, 1);
    let trade = builder.create_trade(&missing_notes, &bonds);
    let submissions: [Submission; 5] = [
        first_deposit,
        second_deposit,
        builder.create_transfer(cash[0], other_key).0,
        builder.create_transfer(cash[0], second).0,
        builder.create_batch(0, &[trade], Mode::Proven),
    ];
    let submissions = submissions.map(|submission| builder.derive_submission(&submission));
    let input = BlockInput {
        block_digest: Digest::default(),
        wall_time_ms: 1,
        certified_height: 0,
        submissions: &submissions,
    };
    let events: Vec<_> =
        ledger.execute_block(input).unwrap().records.into_iter().map(|record| record.event).collect();
    assert!(matches!(
        &events[..],
        [
            Event::PaymentApplied(_),
            Event::PaymentApplied(_),
            Event::OperationRefused { refusal: Refusal::AccountLimitReached, .. },
            Event::PaymentApplied(_),
            Event::BatchExecuted { refusals, .. },
        ] if refusals[..] == [(0, Refusal::InputSpent)]
    ));
    assert_eq!(ledger.get_state().tree.get_record_count(Stream::Account(other_key)), 0);
}

fn deposit_notes(chain: &mut Chain, owner: PublicKey, note_count: usize) -> Vec<Note> {
    let (deposit, notes) = chain.builder.create_deposit(owner, CASH_ASSET, note_count);
    chain.execute_now(&[deposit]);
    notes
}

fn transfer_notes(
    chain: &mut Chain,
    input: Note,
    payee: PublicKey,
    note_count: usize,
) -> Result<Note, Refusal> {
    let outputs = vec![Output { asset: CASH_ASSET, commitment: Default::default() }; note_count - 1];
    let outputs = [vec![Output { asset: CASH_ASSET, commitment: input.body.commitment }], outputs].concat();
    let (transfer, notes) =
        chain.builder.create_payment(PaymentKind::Transfer, input.owner, &[input], payee, outputs);
    list_refusals(&chain.execute_now(&[transfer])).pop().map_or(Ok(notes[0]), Err)
}

#[test]
fn limit_the_rate_at_which_one_sender_creates_zero_notes() {
    let mut chain = Chain::new();
    let [sender, payee] = [(); 2].map(|()| chain.builder.create_account());
    let (notes, payee_notes) = (deposit_notes(&mut chain, sender, 3), deposit_notes(&mut chain, payee, 1));
    assert!(transfer_notes(&mut chain, notes[0], payee, 2_900).is_ok());
    assert_eq!(transfer_notes(&mut chain, notes[1], payee, 2_900), Err(Refusal::PaymentBudgetExceeded));
    assert!(transfer_notes(&mut chain, notes[1], sender, 2_900).is_ok());
    assert!(transfer_notes(&mut chain, payee_notes[0], sender, 2_900).is_ok());
    chain.execute_at(20_000, &[]);
    assert!(transfer_notes(&mut chain, notes[2], payee, 2_900).is_ok());
}

#[test]
fn limit_the_accounts_that_one_sender_opens_until_its_next_deposit() {
    let mut chain = Chain::new();
    let sender = chain.builder.create_account();
    let open_account = |chain: &mut Chain, input| {
        let payee = chain.builder.create_account();
        transfer_notes(chain, input, payee, 1)
    };
    let notes = deposit_notes(&mut chain, sender, usize::from(MAX_OPENED_ACCOUNTS) + 1);
    let received: Vec<_> = notes[1..].iter().map(|note| open_account(&mut chain, *note).unwrap()).collect();
    chain.execute_at(100_000, &[]);
    assert_eq!(open_account(&mut chain, notes[0]), Err(Refusal::AccountLimitReached));
    assert_eq!(open_account(&mut chain, received[0]), Err(Refusal::AccountLimitReached));
    assert!(transfer_notes(&mut chain, received[0], sender, 1).is_ok());
    deposit_notes(&mut chain, sender, 1);
    assert!(open_account(&mut chain, notes[0]).is_ok());
}
