//! The public feed, and confirmations of other nodes' answers.

use tempfile::{TempDir, tempdir};
use vireo_protocol::{
    StateKey, StateValue, Stream,
    rpc::{Assertion, Cursor, EventKind, PublicQuery, PublicRecord, Query, ReadResult, Selection},
};
use vireo_store::{Store, StoreReader};

use crate::model::Model;

const BLOCK_COUNT: u64 = 150;

/// Returns a reopened store, so that its older blocks are only on the disk.
fn create_store() -> (Model, Store, StoreReader, TempDir) {
    let (model, directory) = (Model::new(3, BLOCK_COUNT), tempdir().unwrap());
    for height in [50, 100, BLOCK_COUNT - 10] {
        model.advance_store(&mut model.open_store(&directory).0, height);
    }
    let (mut store, reader) = model.open_store(&directory);
    model.advance_store(&mut store, BLOCK_COUNT);
    (model, store, reader, directory)
}

/// Returns the height and the public part of each record whose streams `is_selected` accepts.
fn list_records(model: &Model, is_selected: impl Fn(&[Stream]) -> bool) -> Vec<(u64, PublicRecord)> {
    let records = (1..=BLOCK_COUNT)
        .flat_map(|height| (0..).zip(&model.get_block(height).records).map(move |record| (height, record)));
    let selected = records.filter(|(_, (_, record))| is_selected(&record.event.list_streams()));
    selected.map(|(height, (index, record))| (height, PublicRecord::new(index, &record.event))).collect()
}

fn read_records(reader: &StoreReader, selection: Selection) -> Vec<(u64, PublicRecord)> {
    let result = reader.answer_query(&Query::Public(PublicQuery { selection, max_height: u64::MAX }));
    let Ok(Some(ReadResult::Public(Some(page)))) = result else { panic!("expected a page, got {result:?}") };
    let blocks = page.blocks.iter();
    blocks
        .flat_map(|block| block.records.iter().map(|record| (block.certificate.header.height, *record)))
        .collect()
}

#[test]
fn list_every_record_and_a_venues_disputes_since_genesis() {
    let (model, _store, reader, _directory) = create_store();
    let disputes = list_records(&model, |streams| streams.contains(&Stream::Disputes(0)));

    assert!(!disputes.is_empty());
    assert_eq!(read_records(&reader, Selection::Disputes { venue: 0, first_sequence: 0 }), disputes);
    assert_eq!(read_records(&reader, Selection::Blocks { first_height: 1 }), list_records(&model, |_| true));
}

#[test]
fn find_each_claim_from_the_height_that_the_index_gives() {
    let (model, _store, reader, _directory) = create_store();
    let mut max_first_height = 0;
    for claim in list_records(&model, |_| true)
        .into_iter()
        .filter(|(_, record)| record.kind == EventKind::ClaimAccepted)
        .step_by(7)
    {
        let nullifier = claim.1.nullifier.unwrap();
        let result = reader.answer_query(&Query::Locate(nullifier));
        let Ok(Some(ReadResult::Located { first_height })) = result else {
            panic!("expected a height, got {result:?}")
        };
        let records = read_records(&reader, Selection::Nullifier { nullifier, first_height });
        assert!(
            records.contains(&claim) && records.iter().all(|(_, record)| record.nullifier == Some(nullifier))
        );
        max_first_height = max_first_height.max(first_height);
    }
    assert!(max_first_height > 1);
}

#[test]
fn confirm_only_true_assertions() {
    let (model, _store, reader, _directory) = create_store();
    let (height, stream) = (BLOCK_COUNT - 5, Stream::Batches(0));
    let query = Query::Public(PublicQuery::for_block(height));
    let list_withheld = |height| {
        let records = model.get_block(height).records.iter();
        records.filter_map(move |record| Some((height, record.find_withheld_position()?)))
    };
    let assertion = Assertion {
        entries: vec![(
            StateKey::RecordCount(stream),
            Some(StateValue::RecordCount(model.count_records(height)[&stream])),
        )],
        withheld: (1..=height).flat_map(list_withheld).collect(),
        ..Assertion::from_result(&query, &reader.answer_query(&query).unwrap().unwrap()).unwrap()
    };
    let alterations: [fn(&mut Assertion); 4] = [
        |_| {},
        |assertion| assertion.entries[0].1 = None,
        |assertion| assertion.withheld[0].1 = Cursor { stream: Stream::Disputes(0), sequence: 0 },
        |assertion| assertion.page.as_mut().unwrap().1.0[0] ^= 1,
    ];

    let results = alterations.map(|alter| {
        let mut assertion = Box::new(assertion.clone());
        alter(&mut assertion);
        reader.answer_query(&Query::Confirm(assertion)).unwrap().unwrap()
    });

    assert_eq!(results, [true, false, false, false].map(ReadResult::Confirmed));
}
