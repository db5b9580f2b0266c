//! The limit on the accounts that anyone but an issuer can open.

use std::sync::Arc;

use vireo_crypto::Digest;
use vireo_ledger_rules::{
    BlockInput, Ledger, LedgerState, MAX_OPEN_STATE_ENTRIES, MemoryStorage,
    testing::{BOND_ASSET, CASH_ASSET, SubmissionBuilder},
};
use vireo_protocol::{
    Configuration, Event, Mode, Parameters, Refusal, StateKey, StateValue, Stream, Submission,
};
use vireo_prover::testing::create_genesis_spec;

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
    let input = BlockInput { block_digest: Digest::default(), wall_time_ms: 1, submissions: &submissions };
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
