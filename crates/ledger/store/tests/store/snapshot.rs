//! Starting a store from another store's checkpoint.

use std::{fs, path::Path};

use tempfile::{TempDir, tempdir};
use vireo_protocol::{
    CertifiedHeader, Nullifier, StateValue, Stream,
    rpc::{Cursor, Query, ReadResult},
};
use vireo_store::{MAX_ROWS_PER_CHUNK, SnapshotChunk, SnapshotImport, StoreError, verify_tables};

use crate::model::Model;

/// Starts an export at about height 40, and reads it after the store has reached height 100.
fn export_snapshot(model: &Model) -> (TempDir, CertifiedHeader, SnapshotChunk) {
    let directory = tempdir().unwrap();
    let (mut store, reader) = model.open_store(&directory);
    assert!(reader.export_snapshot().unwrap().is_none());
    model.advance_store(&mut store, 40);
    drop((store, reader));
    let (mut store, reader) = model.open_store(&directory);
    let mut export = reader.export_snapshot().unwrap().unwrap();
    model.advance_store(&mut store, 100);
    let chunk = export.read_chunk().unwrap().unwrap();
    assert_eq!(export.read_chunk().unwrap(), None);
    (directory, export.get_certificate().clone(), chunk)
}

/// Imports `chunk` in two parts.
fn import_snapshot(
    model: &Model,
    directory: &Path,
    certificate: &CertifiedHeader,
    mut chunk: SnapshotChunk,
) -> Result<(), StoreError> {
    let mut import = SnapshotImport::begin(directory, model.configuration.clone(), certificate.clone())?;
    let second_chunk = SnapshotChunk {
        notes: chunk.notes.split_off(10),
        state_entries: chunk.state_entries.split_off(5),
        ..SnapshotChunk::default()
    };
    import.add_chunk(chunk)?;
    import.add_chunk(second_chunk)?;
    import.finish()
}

#[test]
fn continue_the_chain_from_a_snapshot() {
    let (model, directory) = (Model::new(1, 100), tempdir().unwrap());
    let (source_directory, certificate, chunk) = export_snapshot(&model);
    let result = import_snapshot(&model, source_directory.path(), &certificate, chunk.clone());
    assert!(matches!(result, Err(StoreError::AlreadyExists { .. })));
    import_snapshot(&model, directory.path(), &certificate, chunk).unwrap();

    let (mut store, reader) = model.open_store(&directory);
    assert_eq!(
        (store.get_executed_header(), reader.get_certificate().as_deref()),
        (certificate.header, Some(&certificate))
    );
    model.advance_store(&mut store, 100);
    drop((store, reader));
    let (_store, reader) = model.open_store(&directory);
    model.check_hints(&reader);

    let (height, stream) = (certificate.header.height, Stream::Batches(0));
    let sequence = model.count_records(height)[&stream];
    assert!(!model.check_read(&reader, &[Cursor { stream, sequence }], 1_000).is_empty());
    assert_eq!(reader.read_block(height + 1).unwrap().as_ref(), Some(model.get_block(height + 1)));
    let cursors = vec![Cursor { stream, sequence: sequence - 1 }];
    for query in [
        Query::Records { cursors, max_record_count: 10, with_counts: false },
        Query::Blocks { first_height: height },
    ] {
        assert_eq!(reader.answer_query(&query).unwrap(), Some(ReadResult::Unavailable));
    }
}

#[test]
fn serve_every_receipt_after_an_interrupted_backfill() {
    let (model, directory) = (Model::new(1, 100), tempdir().unwrap());
    let (_, certificate, chunk) = export_snapshot(&model);
    import_snapshot(&model, directory.path(), &certificate, chunk).unwrap();
    let blocks: Vec<_> = model.blocks.iter().map(|(_, block)| block.clone()).collect();

    let (mut store, reader) = model.open_store(&directory);
    let mut backfill = store.take_backfill().unwrap();
    assert!(matches!(backfill.add_blocks(&blocks[1..]), Err(StoreError::OutOfOrder { .. })));
    backfill.add_blocks(&blocks[..20]).unwrap();
    model.advance_store(&mut store, 70);
    let missing_height = reader.find_missing_height().unwrap();
    assert!((2..=21).contains(&missing_height));
    drop((store, reader, backfill));

    let (mut store, reader) = model.open_store(&directory);
    let mut backfill = store.take_backfill().unwrap();
    assert_eq!(backfill.get_next_height(), Some(missing_height));
    backfill.add_blocks(&blocks[missing_height as usize - 1..]).unwrap();
    model.advance_store(&mut store, 100);
    model.check_complete_store(&reader);
    drop((store, reader, backfill));

    let (mut store, reader) = model.open_store(&directory);
    assert!(store.take_backfill().is_none() && reader.find_missing_height().is_none());
    model.check_complete_store(&reader);
}

#[test]
fn refuse_an_altered_snapshot_and_then_accept_the_true_one() {
    let (model, directory) = (Model::new(1, 100), tempdir().unwrap());
    let (_, certificate, chunk) = export_snapshot(&model);
    let changes: [fn(&mut SnapshotChunk); 7] = [
        |chunk| chunk.notes.push(Nullifier([0xff; 32])),
        |chunk| chunk.notes.insert(10, chunk.notes[9]),
        |chunk| chunk.nullifiers.truncate(chunk.nullifiers.len() - 1),
        |chunk| chunk.nullifiers.resize(MAX_ROWS_PER_CHUNK, Nullifier([0xff; 32])),
        |chunk| chunk.claims[0].challenge_deadline_ms += 1,
        |chunk| chunk.state_entries[0].1 = StateValue::RecordCount(u64::MAX),
        |chunk| chunk.state_entries.truncate(chunk.state_entries.len() - 1),
    ];
    for change in changes {
        let mut altered_chunk = chunk.clone();
        change(&mut altered_chunk);
        let result = import_snapshot(&model, directory.path(), &certificate, altered_chunk);
        assert!(matches!(result, Err(StoreError::InvalidSnapshot { .. })));
    }
    import_snapshot(&model, directory.path(), &certificate, chunk).unwrap();
}

#[test]
fn refuse_an_endless_sequence_of_state_entries() {
    use vireo_protocol::{CertifiedHeader, StateKey, StateValue, Stream};

    let (model, directory) = (Model::new(1, 0), tempfile::tempdir().unwrap());
    let certificate = CertifiedHeader::new(Default::default(), Vec::new());
    let mut import = SnapshotImport::begin(&directory, model.configuration.clone(), certificate).unwrap();
    let entry = (StateKey::RecordCount(Stream::Changes), StateValue::RecordCount(1));
    let chunk = SnapshotChunk { state_entries: vec![entry; 65_536], ..SnapshotChunk::default() };
    let result = (0..33).try_for_each(|_| import.add_chunk(chunk.clone()));
    assert!(matches!(result, Err(StoreError::InvalidSnapshot { .. })));
}

#[test]
fn refuse_missing_tables_of_a_store_that_began_with_a_snapshot_and_delete_none() {
    let (model, directory) = (Model::new(1, 100), tempdir().unwrap());
    let (_, certificate, chunk) = export_snapshot(&model);
    import_snapshot(&model, directory.path(), &certificate, chunk).unwrap();
    drop(model.open_store(&directory));

    for name in ["tables/live/current", "tables/permanent/current", "tables"] {
        let (path, moved_path) = (directory.path().join(name), directory.path().join("moved"));
        fs::rename(&path, &moved_path).unwrap();
        assert!(matches!(verify_tables(directory.path()), Err(StoreError::Corrupt(_))), "without {name}");
        assert!(model.try_open_store(&directory).is_err(), "without {name}");

        fs::rename(moved_path, path).unwrap();
        verify_tables(directory.path()).unwrap();
        assert_eq!(model.open_store(&directory).0.get_executed_header(), certificate.header);
    }
}
