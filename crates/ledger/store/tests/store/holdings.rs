//! Attestations of past holdings, against a replay of the whole chain.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
};

use vireo_ledger_access::{CertifiedLedger, HoldingAttestor};
use vireo_ledger_rules::{Ledger, MemoryStorage, StateTree};
use vireo_protocol::{
    CertifiedHeader, Event, Note, Nullifier, Party, Record, TradeEffects, list_leg_notes,
    rpc::{Cursor, HoldingQuery, OriginRange, Query, ReadResult},
};
use vireo_prover::testing::derive_test_keys;
use vireo_store::{Store, StoreError, StoreOptions, StoreReader};

use crate::model::{Model, SMALL_OPTIONS};

/// Returns the legs as their payees get them, or as their payers get them back.
fn list_legs(effects: &TradeEffects, is_settled: bool) -> impl Iterator<Item = Note> {
    Party::ALL.into_iter().flat_map(move |payer| {
        let owner = if is_settled { payer.get_counterparty() } else { payer };
        list_leg_notes(&effects.reference, &effects.lines, payer, owner)
    })
}

/// Returns each note that exists or that another outcome of a trade would have created, and whether it was held.
fn classify_notes(model: &Model, record_time_ms: u64) -> BTreeMap<Nullifier, (Note, bool)> {
    let (mut notes, mut claims) = (BTreeMap::new(), BTreeMap::new());
    for (_, block) in &model.blocks {
        let is_early = block.certificate.header.ledger_time_ms <= record_time_ms;
        for record in &block.records {
            let (mut created_notes, mut spent_ids) = (Vec::new(), Vec::<Nullifier>::new());
            match &record.event {
                event @ (Event::TradeSettled(effects) | Event::ClaimAccepted { effects, .. }) => {
                    claims.insert(effects.reference.nullifier, (effects, is_early));
                    let is_held = is_early && matches!(event, Event::TradeSettled(_));
                    created_notes.extend(list_legs(effects, false).map(|note| (note, false)));
                    created_notes.extend(list_legs(effects, true).map(|note| (note, is_held)));
                    for party in Party::ALL {
                        created_notes.extend(effects.list_change_notes(party).map(|note| (note, is_early)));
                        spent_ids.extend(&effects.get_party(party).spent_notes);
                    }
                }
                event @ (Event::ClaimSettled { reference, .. } | Event::ClaimRejected { reference, .. }) => {
                    let ((effects, is_held), is_settled) =
                        (claims[&reference.nullifier], matches!(event, Event::ClaimSettled { .. }));
                    created_notes.extend(list_legs(effects, is_settled).map(|note| (note, is_held)));
                }
                Event::PaymentApplied(effects) => {
                    created_notes.extend(
                        effects.list_payout_notes().flat_map(|(_, notes)| notes).map(|note| (note, is_early)),
                    );
                    spent_ids.extend(&effects.spent_notes);
                }
                _ => {}
            }
            notes.extend(created_notes.into_iter().map(|entry| (entry.0.compute_nullifier(), entry)));
            spent_ids.iter().for_each(|id| notes.get_mut(id).unwrap().1 &= !is_early);
        }
    }
    notes
}

#[test]
fn attest_exactly_the_notes_that_were_held_at_the_record_time() {
    let (model, signing_key) = (Model::new(5, 60), derive_test_keys("node").signing_key);
    let mut events = model.blocks.iter().flat_map(|(_, block)| &block.records).map(|record| &record.event);
    assert!(events.any(|event| matches!(event, Event::ClaimRejected { .. })));
    let one_checkpoint = StoreOptions { checkpoint_blocks: 35, ..StoreOptions::default() };
    for options in [StoreOptions::default(), one_checkpoint, SMALL_OPTIONS] {
        let directory = tempfile::tempdir().unwrap();
        let (mut store, reader) =
            Store::open_with(directory.path(), model.configuration.clone(), options).unwrap();
        for (_, block) in &model.blocks {
            store.apply_block(block).and_then(|()| store.sync()).unwrap();
        }
        let mut shared_attestor = HoldingAttestor::default();
        let mut is_attested = |ledger_time_ms, note: Note, count| {
            let query = HoldingQuery {
                account: note.owner,
                ledger_time_ms,
                notes: vec![note.body; count],
                origins: OriginRange::FULL,
            };
            let network_id = model.configuration.get_network_id();
            let [result, shared_result] = [&mut HoldingAttestor::default(), &mut shared_attestor]
                .map(|attestor| attestor.attest_holdings(&reader, network_id, &signing_key, &query).unwrap());
            assert_eq!(result, shared_result, "the summaries of earlier scans have changed the answer");
            matches!(result, ReadResult::Holdings(_))
        };
        let get_time_ms = |index: usize| model.blocks[index].1.certificate.header.ledger_time_ms;

        for record_time_ms in [15, 33, 45, 55].map(get_time_ms) {
            let notes = classify_notes(&model, record_time_ms);
            for &(note, is_held) in notes.values() {
                assert_eq!(is_attested(record_time_ms, note, 1), is_held, "{note:?} at {record_time_ms}");
            }
            let (held_note, _) = *notes.values().find(|(_, is_held)| *is_held).unwrap();
            assert!(!is_attested(record_time_ms, held_note, 2));
        }
        // A later block may have the same ledger time as the last one.
        assert!(classify_notes(&model, get_time_ms(59)).values().all(|(note, _)| !is_attested(
            get_time_ms(59),
            *note,
            1
        )));
    }
}

struct CountingLedger {
    reader: StoreReader,
    inspected_count: Cell<usize>,
}

impl CertifiedLedger for CountingLedger {
    type Error = StoreError;

    fn get_certified_height(&self) -> u64 {
        self.reader.get_certified_height()
    }

    fn find_state(&self, height: u64) -> Option<StateTree> {
        self.reader.find_state(height)
    }

    fn find_record_height(&self, position: Cursor) -> Result<Option<u64>, StoreError> {
        self.reader.find_record_height(position)
    }

    fn remove_checkpointed_notes(&self, note_ids: &mut BTreeSet<Nullifier>) -> Result<u64, StoreError> {
        self.reader.remove_checkpointed_notes(note_ids)
    }

    fn inspect_block<T>(
        &self,
        height: u64,
        inspect: impl FnOnce(&CertifiedHeader, &[Record]) -> T,
    ) -> Result<Option<T>, StoreError> {
        self.inspected_count.update(|count| count + 1);
        self.reader.inspect_block(height, inspect)
    }
}

#[test]
fn read_a_block_again_only_for_a_holder_whose_notes_it_names() {
    let (model, directory) = (Model::new(5, 60), tempfile::tempdir().unwrap());
    let (mut store, reader) = model.open_store(directory.path());
    model.blocks.iter().for_each(|(_, block)| store.apply_block(block).and_then(|()| store.sync()).unwrap());
    let ledger = CountingLedger { reader, inspected_count: Cell::new(0) };
    let (mut attestor, signing_key) = (HoldingAttestor::default(), derive_test_keys("node").signing_key);
    let ledger_time_ms = model.blocks[15].1.certificate.header.ledger_time_ms;
    let notes =
        Vec::from_iter(classify_notes(&model, ledger_time_ms).into_values().filter(|(_, is_held)| *is_held));

    for (note, _) in &notes {
        let query = HoldingQuery {
            account: note.owner,
            ledger_time_ms,
            notes: vec![note.body],
            origins: OriginRange::FULL,
        };
        let result =
            attestor.attest_holdings(&ledger, model.configuration.get_network_id(), &signing_key, &query);
        assert!(matches!(result.unwrap(), ReadResult::Holdings(_)), "{note:?}");
    }

    // A scan reads the latest header, and the blocks that create its note, end its claim and spend it.
    let (inspected_count, max_count) = (ledger.inspected_count.get(), model.blocks.len() + 4 * notes.len());
    assert!(
        notes.len() > 10 && inspected_count <= max_count,
        "{inspected_count} reads for {} notes",
        notes.len()
    );
}

#[test]
fn attest_the_same_notes_while_checkpoints_are_being_written() {
    let (model, directory) = (Model::new(5, 60), tempfile::tempdir().unwrap());
    let options = StoreOptions { checkpoint_blocks: 1, ..SMALL_OPTIONS };
    let (mut store, reader) =
        Store::open_with(directory.path(), model.configuration.clone(), options).unwrap();
    let (network_id, signing_key) =
        (model.configuration.get_network_id(), derive_test_keys("node").signing_key);
    let ledger_time_ms = model.blocks[15].1.certificate.header.ledger_time_ms;
    let notes = classify_notes(&model, ledger_time_ms);
    for (index, (_, block)) in model.blocks.iter().enumerate() {
        store.apply_block(block).and_then(|()| store.sync()).unwrap();
        // From block index 40 on, the claims that were pending at the record time are final.
        for (note, is_held) in notes.values().filter(|_| index >= 40) {
            let query = HoldingQuery {
                account: note.owner,
                ledger_time_ms,
                notes: vec![note.body],
                origins: OriginRange::FULL,
            };
            let result =
                HoldingAttestor::default().attest_holdings(&reader, network_id, &signing_key, &query);
            assert_eq!(
                matches!(result.unwrap(), ReadResult::Holdings(_)),
                *is_held,
                "{note:?} at index {index}"
            );
        }
    }
}

#[test]
fn continue_a_scan_beyond_the_record_limit_with_each_repeated_query() {
    let (model, directory) = (Model::new(5, 60), tempfile::tempdir().unwrap());
    let (mut store, reader) = model.open_store(directory.path());
    let (mut attestor, signing_key) = (HoldingAttestor::new(1), derive_test_keys("node").signing_key);
    let ledger_time_ms = model.blocks[15].1.certificate.header.ledger_time_ms;
    let notes = classify_notes(&model, ledger_time_ms);
    let account = notes.values().find(|(_, is_held)| *is_held).unwrap().0.owner;
    let list_notes = |expected: bool| {
        let selected =
            notes.values().filter(move |(note, is_held)| note.owner == account && *is_held == expected);
        selected.map(|(note, _)| note.body)
    };
    let queries = [0, 1].map(|false_note_count| HoldingQuery {
        account,
        ledger_time_ms,
        notes: list_notes(true).chain(list_notes(false).take(false_note_count)).collect(),
        origins: OriginRange::FULL,
    });
    let mut apply_block = |block| store.apply_block(block).and_then(|()| store.sync()).unwrap();
    let mut blocks = model.blocks.iter().map(|(_, block)| block);
    blocks.by_ref().take(55).for_each(&mut apply_block);

    // Each query visits one block, and the ledger grows meanwhile.
    let answers = [(); 60].map(|()| {
        blocks.next().into_iter().for_each(&mut apply_block);
        queries.each_ref().map(|query| {
            let result =
                attestor.attest_holdings(&reader, model.configuration.get_network_id(), &signing_key, query);
            matches!(result.unwrap(), ReadResult::Holdings(_))
        })
    });

    assert_eq!([answers[0], answers[59]], [[false, false], [true, false]]);
    assert!(answers.is_sorted() && answers.iter().all(|[_, is_attested]| !is_attested), "{answers:?}");
}

#[test]
fn attest_a_note_only_within_the_range_of_its_origin() {
    let (model, directory) = (Model::new(5, 20), tempfile::tempdir().unwrap());
    let (mut store, reader) =
        Store::open_with(directory.path(), model.configuration.clone(), SMALL_OPTIONS).unwrap();
    for (_, block) in &model.blocks {
        store.apply_block(block).and_then(|()| store.sync()).unwrap();
    }
    let ledger_time_ms = model.blocks[10].1.certificate.header.ledger_time_ms;
    let (note, _) =
        classify_notes(&model, ledger_time_ms).into_values().find(|(_, is_held)| *is_held).unwrap();
    let signing_key = vireo_crypto::SigningKey::from_secret(&vireo_crypto::Secret::from_bytes([1; 32]));
    let prefix = note.body.get_origin_prefix();
    for (first, last, expected) in
        [(prefix, prefix, true), (0, prefix - 1, false), (prefix + 1, u64::MAX, false)]
    {
        let origins = OriginRange { first, last };
        let query = HoldingQuery { account: note.owner, ledger_time_ms, notes: vec![note.body], origins };
        let network_id = model.configuration.get_network_id();
        let result = HoldingAttestor::default().attest_holdings(&reader, network_id, &signing_key, &query);
        assert_eq!(matches!(result.unwrap(), ReadResult::Holdings(_)), expected, "{origins:?}");
    }
}

#[test]
fn report_exactly_the_unspent_notes_after_every_block() {
    let (model, directory) = (Model::new(5, 60), tempfile::tempdir().unwrap());
    let (mut store, reader) =
        Store::open_with(directory.path(), model.configuration.clone(), SMALL_OPTIONS).unwrap();
    let mut ledger = Ledger::new(model.configuration.clone(), MemoryStorage::default());
    let note_ids: Vec<_> = classify_notes(&model, 0).into_keys().collect();
    for (_, block) in &model.blocks {
        store.apply_block(block).and_then(|()| store.sync()).unwrap();
        ledger.apply_block(block).unwrap();

        let expected = note_ids.iter().map(|id| ledger.get_storage().notes.contains(id)).collect();
        assert_eq!(
            reader.answer_query(&Query::Notes(note_ids.clone())).unwrap(),
            Some(ReadResult::Notes(expected))
        );
    }
}
