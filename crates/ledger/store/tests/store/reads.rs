//! What readers see, and when.

use std::sync::atomic::{AtomicBool, Ordering};

use rand::{SeedableRng, rngs::ChaCha8Rng};
use tempfile::tempdir;
use vireo_ledger_rules::testing::TrafficOptions;
use vireo_protocol::{
    StateKey, Stream,
    limits::MAX_CURSORS_PER_READ,
    rpc::{Cursor, Query, ReadResult},
    wire::encode,
};
use vireo_store::{MAX_RESULT_BYTES, Store, StoreError, StoreOptions};

use crate::model::Model;

const FIRST_BATCH: Cursor = Cursor { stream: Stream::Batches(0), sequence: 0 };

#[test]
fn show_a_block_only_once_its_certificate_is_synced() {
    let (model, directory) = (Model::new(1, 5), tempdir().unwrap());
    let (mut store, reader) = model.open_store(&directory);
    let queries = [
        Query::Records { cursors: vec![FIRST_BATCH], max_record_count: 10, with_counts: true },
        Query::State { keys: vec![StateKey::Venue(0)] },
        Query::Blocks { first_height: 1 },
    ];
    (0..5).for_each(|_| model.execute_next_block(&mut store));
    store.sync().unwrap();
    model.certify_next_block(&mut store);
    model.check_hints(&reader);
    assert_eq!((reader.get_certificate(), reader.read_block(1).unwrap()), (None, None));
    assert!(queries.iter().all(|query| reader.answer_query(query).unwrap().is_none()));

    store.sync().unwrap();
    assert_eq!(reader.get_certificate().as_deref(), Some(&model.get_block(1).certificate));
    assert_eq!(model.check_read(&reader, &[FIRST_BATCH], 10).len(), 1);
    assert_eq!(
        reader.answer_query(&queries[2]).unwrap(),
        Some(ReadResult::Blocks(vec![model.get_block(1).clone()]))
    );
    let Some(ReadResult::State(state)) = reader.answer_query(&queries[1]).unwrap() else { panic!() };
    assert_eq!((&state.certificate, state.values.len()), (&model.get_block(1).certificate, 1));

    let cursors = vec![Cursor { sequence: 1, ..FIRST_BATCH }, Cursor { sequence: u64::MAX, ..FIRST_BATCH }];
    for query in [
        Query::Records { cursors, max_record_count: 10, with_counts: false },
        Query::Blocks { first_height: 2 },
    ] {
        assert_eq!(reader.answer_query(&query).unwrap(), None);
    }
}

#[test]
fn refuse_queries_past_the_limit() {
    let (model, directory) = (Model::new(1, 1), tempdir().unwrap());
    let (mut store, reader) = model.open_store(&directory);
    model.advance_store(&mut store, 1);
    for count in [MAX_CURSORS_PER_READ, MAX_CURSORS_PER_READ + 1] {
        for query in [
            Query::Records {
                cursors: vec![FIRST_BATCH; count],
                max_record_count: u32::MAX,
                with_counts: true,
            },
            Query::State { keys: vec![StateKey::Venue(0); count] },
        ] {
            let result = reader.answer_query(&query).unwrap().unwrap();
            assert_eq!(result == ReadResult::Unavailable, count > MAX_CURSORS_PER_READ);
        }
    }
}

#[test]
fn refuse_certificates_and_blocks_that_do_not_fit() {
    let (model, other_model, directory) = (Model::new(1, 4), Model::new(2, 4), tempdir().unwrap());
    let (mut store, _) = model.open_store(&directory);
    let mut add_certificate =
        |model: &Model, height| store.add_certificate(model.get_block(height).certificate.clone());
    assert!(matches!(add_certificate(&model, 1), Err(StoreError::OutOfOrder { height: 1, local_height: 0 })));
    model.advance_store(&mut store, 1);
    assert!(
        matches!(store.apply_block(other_model.get_block(2)), Err(StoreError::Fork(fork)) if fork.held.height == 1)
    );
    model.execute_next_block(&mut store);
    store.apply_block(model.get_block(1)).unwrap();
    assert!(matches!(
        store.apply_block(model.get_block(3)),
        Err(StoreError::OutOfOrder { height: 3, local_height: 1 })
    ));
    assert!(matches!(
        store.apply_block(other_model.get_block(2)),
        Err(StoreError::Fork(fork)) if fork.held.height == 2
    ));
    assert_eq!((store.get_executed_header().height, store.get_certified_height()), (2, 1));
}

#[test]
fn answer_correctly_while_the_writer_runs() {
    let (model, directory) = (Model::new(3, 150), tempdir().unwrap());
    let (mut store, reader) = model.open_store(&directory);
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut rng = ChaCha8Rng::seed_from_u64(1);
            while !is_finished.load(Ordering::Relaxed) {
                model.check_random_read(&reader, &mut rng);
            }
        });
        let result = scope.spawn(|| model.advance_store(&mut store, 150)).join();
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    model.check_complete_store(&reader);
}

#[test]
fn page_through_a_history_that_exceeds_memory_and_the_size_limit() {
    let traffic = TrafficOptions {
        dealer_count: 1,
        trades_per_block: 1_000,
        is_adversarial: false,
        ..Default::default()
    };
    let (model, directory) = (Model::with_traffic(1, 30, traffic), tempdir().unwrap());
    let options = StoreOptions { checkpoint_rows: 20_000, ..StoreOptions::default() };
    let (mut store, reader) = Store::open_with(&directory, model.configuration.clone(), options).unwrap();
    model.advance_store(&mut store, 30);

    let (stream, count) = model.count_records(30).into_iter().max_by_key(|(_, count)| *count).unwrap();
    let (mut sequence, mut page_count) = (0, 0);
    while sequence < count {
        sequence += model.check_read(&reader, &[Cursor { stream, sequence }], u32::MAX).len() as u64;
        page_count += 1;
    }
    assert!(page_count > 5);
    let mut first_height = 1;
    while let Some(ReadResult::Blocks(blocks)) = reader.answer_query(&Query::Blocks { first_height }).unwrap()
    {
        assert!(encode(&blocks).len() <= MAX_RESULT_BYTES);
        for block in blocks {
            assert_eq!(&block, model.get_block(first_height));
            first_height += 1;
        }
    }
    assert_eq!(first_height, 31);
}
