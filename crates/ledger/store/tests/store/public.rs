//! The public feed, and confirmations of other nodes' answers.

use tempfile::{TempDir, tempdir};
use vireo_protocol::{
    Event, StateKey, StateValue, Stream,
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

/// Returns the height and the public part of each record of a claim whose streams `is_selected` accepts.
fn list_records(model: &Model, is_selected: impl Fn(&[Stream]) -> bool) -> Vec<(u64, PublicRecord)> {
    let events = (1..=BLOCK_COUNT).flat_map(|height| {
        let claim_events =
            list_events(model, height).filter(|event| PublicRecord::new(0, event).kind.is_claim());
        (0..).zip(claim_events).map(move |(index, event)| (height, index, event))
    });
    let selected = events.filter(|(_, _, event)| is_selected(&event.list_streams()));
    selected.map(|(height, index, event)| (height, PublicRecord::new(index, event))).collect()
}

fn list_events(model: &Model, height: u64) -> impl Iterator<Item = &Event> {
    model.get_block(height).records.iter().map(|record| &record.event)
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
fn list_every_claim_and_a_venues_disputes_since_genesis() {
    let (model, _store, reader, _directory) = create_store();
    let disputes = list_records(&model, |streams| streams.contains(&Stream::Disputes(0)));

    assert!(!disputes.is_empty());
    assert_eq!(read_records(&reader, Selection::Disputes { venue: 0, first_sequence: 0 }), disputes);
    let mut feed = read_records(&reader, Selection::Blocks { first_height: 1 });
    feed.retain(|(_, record)| record.kind != EventKind::TradeSettled);
    assert_eq!(feed, list_records(&model, |_| true));
    assert!(feed.iter().all(|(_, record)| record.nullifier.is_some() && record.venue.is_some()));
}

#[test]
fn list_only_the_count_of_proven_trades_after_the_claims() {
    let (model, _store, reader, _directory) = create_store();
    let (claims, mut total_trade_count) = (list_records(&model, |_| true), 0);
    for height in 1..=BLOCK_COUNT {
        let result = reader.answer_query(&Query::Public(PublicQuery::for_block(height)));
        let Ok(Some(ReadResult::Public(Some(page)))) = result else {
            panic!("expected a page, got {result:?}")
        };
        let claim_count = claims.iter().filter(|claim| claim.0 == height).count();
        let trade_count =
            list_events(&model, height).filter(|event| matches!(event, Event::TradeSettled(_))).count();
        let indexes = claim_count as u32..(claim_count + trade_count) as u32;

        assert_eq!(page.blocks[0].record_count, indexes.end);
        assert_eq!(
            page.blocks[0].records[claim_count..],
            Vec::from_iter(indexes.map(PublicRecord::for_proven_trade))
        );
        total_trade_count += trade_count;
    }
    assert!(total_trade_count > 0);
}

#[test]
fn find_a_proven_trade_or_a_payment_by_its_nullifier_without_its_venue_or_index() {
    let (model, _store, reader, _directory) = create_store();
    for kind in [EventKind::TradeSettled, EventKind::PaymentApplied] {
        let events = (1..=BLOCK_COUNT).flat_map(|height| list_events(&model, height));
        let nullifiers = events
            .map(|event| PublicRecord::new(0, event))
            .filter(|record| record.kind == kind)
            .filter_map(|record| record.nullifier);
        let selection = Selection::Nullifier { nullifier: nullifiers.last().unwrap(), first_height: 1 };

        let (_, record) =
            read_records(&reader, selection).into_iter().find(|(_, record)| record.kind == kind).unwrap();

        assert_eq!((record.venue, record.index, record.trade_tag), (None, 0, None));
    }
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
