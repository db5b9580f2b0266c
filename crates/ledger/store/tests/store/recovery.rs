//! Restarts, lost writes and damaged files.

use std::{fs, path::Path, sync::Arc};

use lsm_tree::{AbstractTree, Guard, SeqNo};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use tempfile::{TempDir, tempdir};
use vireo_crypto::hash;
use vireo_protocol::Parameters;
use vireo_prover::testing::create_genesis_spec;
use vireo_runtime::{Log, LogEntry, LogError, LogOptions, LogPosition};
use vireo_store::{LedgerLogEntry, Store, StoreError, StoreOptions, verify_tables};

use crate::model::{Model, SMALL_OPTIONS, list_paths};

const NO_CHECKPOINTS: StoreOptions =
    StoreOptions { checkpoint_rows: usize::MAX, checkpoint_blocks: u64::MAX, segment_bytes: u32::MAX };

fn create_store_directory(model: &Model, options: StoreOptions) -> TempDir {
    let directory = tempdir().unwrap();
    let (mut store, _) = Store::open_with(&directory, model.configuration.clone(), options).unwrap();
    model.advance_store(&mut store, model.blocks.len() as u64);
    directory
}

/// Returns the length of a log file without the zeros that the log writes ahead of its entries.
fn find_content_length(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|byte| *byte != 0).unwrap() + 1
}

fn flip_middle_byte(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let index = find_content_length(&bytes) / 2;
    bytes[index] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Dropping a store loses its unsynced writes, as a crash does.
#[test]
fn resume_with_identical_headers_after_a_crash_at_any_point() {
    const BLOCK_COUNT: u64 = 120;
    for seed in 0..6 {
        let (model, directory) = (Model::new(seed, BLOCK_COUNT), tempdir().unwrap());
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut store, mut reader) = model.open_store(&directory);
        let (mut synced_executed_height, mut synced_certified_height) = (0, 0);
        while synced_certified_height < BLOCK_COUNT {
            let (executed_height, certified_height) =
                (store.get_executed_header().height, store.get_certified_height());
            match rng.random_range(0..20) {
                0..6 if executed_height < BLOCK_COUNT => model.execute_next_block(&mut store),
                6..11 if certified_height < executed_height => model.certify_next_block(&mut store),
                11..13 if certified_height < BLOCK_COUNT => {
                    store.apply_block(model.get_block(certified_height + 1)).unwrap()
                }
                13..17 => {
                    store.sync().unwrap();
                    (synced_executed_height, synced_certified_height) = (executed_height, certified_height);
                }
                17 => {
                    drop((store, reader));
                    (store, reader) = model.open_store(&directory);
                    assert!(store.get_executed_header().height >= synced_executed_height, "seed {seed}");
                    assert!(store.get_certified_height() >= synced_certified_height, "seed {seed}");
                    synced_executed_height = store.get_executed_header().height;
                    synced_certified_height = store.get_certified_height();
                    let heights = synced_certified_height + 1..=synced_executed_height;
                    let expected: Vec<_> =
                        heights.map(|height| model.get_block(height).certificate.header).collect();
                    assert_eq!(store.list_uncertified_headers(), expected);
                }
                _ => model.check_random_read(&reader, &mut rng),
            }
            let visible_height = reader.get_certificate().map_or(0, |certificate| certificate.header.height);
            assert_eq!(visible_height, synced_certified_height);
        }
        model.check_complete_store(&reader);
    }
}

#[test]
fn heal_a_tail_that_is_torn_at_any_length() {
    let model = Model::new(1, 6);
    let directory = create_store_directory(&model, NO_CHECKPOINTS);
    let path = list_paths(&directory.path().join("log")).remove(0);
    let bytes = fs::read(&path).unwrap();
    let mut previous_height = 0;
    let content_length = find_content_length(&bytes);
    let lengths = (20..content_length).step_by(701).chain([content_length - 1]);
    for (length, zero_count) in lengths.flat_map(|length| [(length, 0), (length, bytes.len() - length)]) {
        fs::write(&path, [&bytes[..length], &vec![0; zero_count]].concat()).unwrap();
        let (mut store, reader) =
            Store::open_with(&directory, model.configuration.clone(), NO_CHECKPOINTS).unwrap();
        assert!((previous_height..6).contains(&store.get_certified_height()));
        previous_height = store.get_certified_height();
        model.advance_store(&mut store, 6);
        model.check_complete_store(&reader);
    }
    assert_eq!(previous_height, 5);
}

#[test]
fn stop_at_damage_in_the_replayed_part_of_the_log() {
    let model = Model::new(1, 10);
    let directory = create_store_directory(&model, NO_CHECKPOINTS);
    flip_middle_byte(&list_paths(&directory.path().join("log"))[0]);
    assert!(matches!(model.try_open_store(&directory), Err(StoreError::Log(LogError::Corrupt { .. }))));
}

/// Damages each entry of the first segment in turn. Exactly its own block, and those that copy from it, are unreadable.
#[test]
fn replay_only_the_tail_and_report_older_damage_when_it_is_read() {
    let model = Model::new(1, 60);
    let directory = create_store_directory(&model, SMALL_OPTIONS);
    let (log_directory, mut entries) = (directory.path().join("log"), Vec::new());
    let add_entry = |entry: LogEntry| {
        entries.push((entry.position, LedgerLogEntry::decode(&entry.bytes)?));
        Ok::<_, StoreError>(())
    };
    Log::open_with(&log_directory, LogOptions::default(), add_entry).unwrap();
    let path = &list_paths(&log_directory)[0];
    let (original_bytes, segment_index) = (fs::read(path).unwrap(), entries[0].0.segment_index);
    let positions = entries.iter().map(|(position, _)| *position);
    let positions: Vec<_> =
        positions.take_while(|position| position.segment_index == segment_index).collect();
    let mut single_block_count = 0;
    // The first entry holds the format, which every start reads.
    for pair in positions[1..].windows(2) {
        let mut bytes = original_bytes.clone();
        bytes[pair[0].offset.midpoint(pair[1].offset) as usize] ^= 1;
        fs::write(path, bytes).unwrap();
        let find_affected_height = |(position, entry): &(LogPosition, LedgerLogEntry)| match entry {
            LedgerLogEntry::Block { header, records } => (*position == pair[0]
                || records.list_sources().any(|source| source == pair[0]))
            .then_some(header.height),
            LedgerLogEntry::Certificate { height, .. } => (*position == pair[0]).then_some(*height),
            _ => None,
        };
        let affected_heights: Vec<_> = entries.iter().filter_map(find_affected_height).collect();
        single_block_count += usize::from(affected_heights.len() == 1);

        let (store, reader) = model.open_store(&directory);

        assert_eq!(store.get_certified_height(), 60);
        for height in 1..=60 {
            match reader.read_block(height) {
                Err(StoreError::Log(LogError::Corrupt { .. })) => assert!(affected_heights.contains(&height)),
                result => {
                    assert_eq!(result.unwrap().as_ref(), Some(model.get_block(height)));
                    assert!(!affected_heights.contains(&height), "height {height} hides the damage");
                }
            }
        }
    }
    assert!(single_block_count > 0);
}

#[test]
fn stop_if_the_log_is_older_than_the_tables() {
    let model = Model::new(1, 60);
    let directory = create_store_directory(&model, SMALL_OPTIONS);
    list_paths(&directory.path().join("log"))[1..].iter().for_each(|path| fs::remove_file(path).unwrap());
    assert!(matches!(model.try_open_store(&directory), Err(StoreError::Corrupt(_))));
}

#[test]
fn stop_at_damaged_tables_and_rebuild_deleted_ones() {
    let model = Model::new(1, 60);
    let directory = create_store_directory(&model, SMALL_OPTIONS);
    let tables_directory = directory.path().join("tables");
    for path in list_paths(&tables_directory.join("live/tables")) {
        let mut bytes = fs::read(&path).unwrap();
        bytes[100] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    assert!(matches!(model.try_open_store(&directory), Err(StoreError::Tables(_))));
    fs::remove_dir_all(tables_directory).unwrap();
    for _ in 0..2 {
        let (_store, reader) = model.open_store(&directory);
        model.check_complete_store(&reader);
        assert!(reader.export_snapshot().unwrap().is_some(), "the replay must write checkpoints");
    }
}

#[test]
fn rebuild_the_tables_at_the_first_start_without_a_current_version_file() {
    let model = Model::new(1, 60);
    for path in ["tables/live/current", "tables/permanent/current"] {
        // No compaction has deleted the first table, whose id a new tree uses again.
        let options = StoreOptions { checkpoint_blocks: 20, ..NO_CHECKPOINTS };
        let directory = create_store_directory(&model, options);
        fs::remove_file(directory.path().join(path)).unwrap();
        for _ in 0..2 {
            let (mut store, reader) = model.open_store(&directory);
            store.sync().unwrap();
            model.check_complete_store(&reader);
            drop(store);
            assert!(reader.export_snapshot().unwrap().is_some(), "no checkpoint is written without {path}");
        }
    }
}

#[test]
fn recover_from_a_crash_between_the_two_trees_and_stop_if_the_nullifiers_are_older() {
    let model = Model::new(1, 100);
    let (newer, older) = (tempdir().unwrap(), tempdir().unwrap());
    model.advance_store(&mut model.open_store(&newer).0, 40);
    for entry in walkdir::WalkDir::new(&newer).min_depth(1).into_iter().map(Result::unwrap) {
        let destination = older.path().join(entry.path().strip_prefix(&newer).unwrap());
        if entry.file_type().is_dir() {
            fs::create_dir(destination)
        } else {
            fs::copy(entry.path(), destination).map(drop)
        }
        .unwrap();
    }
    model.advance_store(&mut model.open_store(&newer).0, 70);
    let [older_tree, newer_tree] = [&older, &newer].map(|directory| directory.path().join("tables/live"));
    let backup_path = older.path().join("backup");
    for (source, destination) in
        [(&older_tree, &backup_path), (&newer_tree, &older_tree), (&backup_path, &newer_tree)]
    {
        fs::rename(source, destination).unwrap();
    }
    assert!(matches!(model.try_open_store(&older), Err(StoreError::Corrupt(_))));

    // The replay cuts the stream index into other chunks than those that the permanent tree already holds.
    let options = StoreOptions { checkpoint_rows: 170, ..SMALL_OPTIONS };
    let (mut store, reader) = Store::open_with(&newer, model.configuration.clone(), options).unwrap();
    model.advance_store(&mut store, 100);
    model.check_complete_store(&reader);
    drop((store, reader));
    model.check_complete_store(&model.open_store(&newer).1);
}

#[test]
fn refuse_a_damaged_list_of_tables_and_delete_none() {
    let model = Model::new(1, 40);
    let directory = create_store_directory(&model, SMALL_OPTIONS);
    for tree in ["tables/permanent", "tables/live"].map(|name| directory.path().join(name)) {
        let version: u64 = borsh::from_slice(&fs::read(tree.join("current")).unwrap()[..8]).unwrap();
        let path = tree.join(format!("v{version}"));
        let original = fs::read(&path).unwrap();
        for index in 0..original.len() {
            let mut damaged = original.clone();
            damaged[index] ^= 1;
            fs::write(&path, damaged).unwrap();
            assert!(model.try_open_store(&directory).is_err(), "damage at byte {index} is not detected");
        }
        fs::write(&path, original).unwrap();
    }
    model.check_complete_store(&model.open_store(&directory).1);
}

#[test]
fn refuse_old_and_repeated_nullifiers_in_blocks_that_are_large_enough_to_prefetch() {
    let options = vireo_ledger_rules::testing::TrafficOptions { trades_per_block: 80, ..Default::default() };
    let (model, directory) = (Model::with_traffic(1, 12, options), tempdir().unwrap());
    // After a restart, only the tables hold the nullifiers of the previous block, some of which the next repeats.
    for height in 1..=12 {
        model.advance_store(&mut model.open_store(&directory).0, height);
    }
    model.check_hints(&model.open_store(&directory).1);
}

#[test]
fn name_a_foreign_entry_among_the_tables() {
    let model = Model::new(1, 3);
    let directory = create_store_directory(&model, StoreOptions::default());
    let path = directory.path().join("tables/live/tables/lost+found");
    fs::create_dir(&path).unwrap();
    let error = Store::open(directory.path(), model.configuration.clone()).err().unwrap();
    assert!(format!("{error:?}").contains("tables/live/tables/lost+found"), "{error:?}");
}

#[test]
fn refuse_a_second_writer_and_another_network() {
    let other_genesis = Arc::new(create_genesis_spec(Parameters::default()).try_into().unwrap());
    for block_count in [0, 30] {
        let model = Model::new(1, block_count);
        let directory = create_store_directory(&model, SMALL_OPTIONS);
        assert!(matches!(
            Store::open(&directory, Arc::clone(&other_genesis)),
            Err(StoreError::WrongNetwork { .. })
        ));
        let _first_writer = model.open_store(&directory);
        assert!(matches!(
            model.try_open_store(&directory),
            Err(StoreError::File(vireo_runtime::FileError::Locked { .. }))
        ));
    }
}

#[test]
fn refuse_another_format_version() {
    let (model, directory) = (Model::new(1, 0), tempdir().unwrap());
    let (mut log, _) = Log::open(directory.path().join("log")).unwrap();
    log.append(&[&[0, 9, 0, 0, 0][..], &model.configuration.get_network_id().0].concat(), 0).unwrap();
    log.sync().unwrap();
    assert!(matches!(
        model.try_open_store(&directory),
        Err(StoreError::UnsupportedVersion { expected: 3, actual: 9 })
    ));
}

/// A change to either digest needs a new format version, unless only the compressor's output has changed.
#[test]
fn keep_the_encoding_of_log_entries_and_table_rows() {
    let options = StoreOptions { checkpoint_blocks: 20, ..NO_CHECKPOINTS };
    let directory = create_store_directory(&Model::with_first_rules(1, 20), options);
    let entries: Vec<_> = Log::open(directory.path().join("log")).unwrap().1.collect();
    let rows = ["tables/live", "tables/permanent"].into_iter().flat_map(|path| {
        let config =
            lsm_tree::Config::new(directory.path().join(path), Default::default(), Default::default());
        config.open().unwrap().iter(SeqNo::MAX, None).map(|guard| guard.into_inner().unwrap())
    });
    let rows: Vec<_> = rows.map(|(key, value)| (key.to_vec(), value.to_vec())).collect();
    let summaries = [
        format!("{} {:.16}", entries.len(), hash("snapshot", &entries)),
        format!("{} {:.16}", rows.len(), hash("snapshot", &rows)),
    ];
    expect_test::expect![[r#"
        42 7d5747b209d71c1c
        531 97b09a86c00b4185
    "#]]
    .assert_eq(&(summaries.join("\n") + "\n"));
}

#[test]
fn find_damage_to_any_table_without_a_change_of_the_files() {
    let model = Model::new(1, 120);
    // No checkpoint starts while one is running, so the store is closed after each. That fixes the number of tables.
    let (directory, options) = (tempdir().unwrap(), StoreOptions { checkpoint_blocks: 60, ..NO_CHECKPOINTS });
    for height in [60, 120] {
        let (mut store, _) = Store::open_with(&directory, model.configuration.clone(), options).unwrap();
        model.advance_store(&mut store, height);
    }
    let tables_directory = directory.path().join("tables");
    let paths =
        ["live/tables", "permanent/tables"].map(|name| list_paths(&tables_directory.join(name))).concat();
    let unlisted_path = tables_directory.join("live/tables/99999");
    fs::write(&unlisted_path, "an unfinished table").unwrap();

    assert!(paths.len() > 2);
    for path in paths {
        verify_tables(directory.path()).unwrap();
        let original = fs::read(&path).unwrap();
        flip_middle_byte(&path);
        assert!(verify_tables(directory.path()).is_err(), "damage to {} is not detected", path.display());
        fs::write(path, original).unwrap();
    }
    assert!(unlisted_path.exists());
}
