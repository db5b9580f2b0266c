//! Answers about refused quotes, against a replay of the whole chain.

use std::collections::BTreeSet;

use vireo_ledger_rules::{Ledger, MemoryStorage};
use vireo_protocol::{
    Event, Nullifier, Refusal,
    rpc::{CollisionQuery, Query, ReadResult},
};

use crate::model::Model;

#[test]
fn tell_only_its_client_whether_the_dealer_spent_the_notes_of_a_refused_trade() {
    let (model, directory) = (Model::new(5, 120), tempfile::tempdir().unwrap());
    let (mut store, reader) = model.open_store(directory.path());
    let mut ledger = Ledger::new(model.configuration.clone(), MemoryStorage::default());
    let (mut spent_ids, mut refused_accounts, mut query_count) =
        (BTreeSet::<Nullifier>::new(), BTreeSet::new(), 0);
    for ((input, _), height) in model.blocks.iter().zip(1..) {
        model.advance_store(&mut store, height);
        let block = ledger.execute_block(input.as_input()).unwrap();
        let mut references = Vec::new();
        for record in &block.records {
            match &record.event {
                Event::TradeSettled(effects) | Event::ClaimAccepted { effects, .. } => {
                    spent_ids.extend(effects.client.spent_notes.iter().chain(&effects.dealer.spent_notes))
                }
                Event::PaymentApplied(effects) => spent_ids.extend(&effects.spent_notes),
                Event::OperationRefused { account, .. } => drop(refused_accounts.insert(*account)),
                Event::InstructionRefused { reference, refusal: Refusal::DealerInputSpent, .. } => {
                    references.push(reference)
                }
                _ => {}
            }
        }
        for reference in references {
            let trade_digest = reference.trade_digest;
            let read_answer = |client| {
                let query = CollisionQuery { client, height, trade_digest, max_age_ms: u64::MAX };
                reader.answer_query(&Query::Collision(query)).unwrap().unwrap()
            };
            let is_explained = refused_accounts.contains(&reference.dealer)
                || block.missing_notes[&trade_digest].iter().all(|id| spent_ids.contains(id));
            assert_eq!(read_answer(reference.client), ReadResult::Collision(is_explained));
            assert_eq!(read_answer(model.configuration.settlement_nodes[0]), ReadResult::Unavailable);
            query_count += 1;
        }
    }
    assert!(query_count > 0);
}
