//! Blocks without records, which are stored in a short form and certified by their descendants.

use std::{fs, path::Path};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use tempfile::tempdir;
use vireo_crypto::hash;
use vireo_ledger_rules::{
    Ledger, MemoryStorage,
    testing::{Traffic, TrafficBlock, TrafficOptions},
};
use vireo_protocol::{CertifiedBlock, CertifiedHeader, QuorumError, SIGNED_HEIGHT_INTERVAL, wire::encode};
use vireo_prover::testing::TestNetwork;
use vireo_store::{RECENT_CERTIFICATES_DIRECTORY, SnapshotImport, Store, StoreOptions, StoreReader};

use crate::model::{Model, list_paths};

/// Returns a chain with real certificates, in which only `trading_heights` have records.
fn create_model(block_count: u64, trading_heights: &[u64]) -> Model {
    let network = TestNetwork::default();
    let configuration = network.configuration.clone();
    let options = TrafficOptions { is_adversarial: false, ..TrafficOptions::default() };
    let mut traffic = Traffic::new(configuration.clone(), 1, options);
    let mut ledger = Ledger::new(configuration.clone(), MemoryStorage::default());
    let blocks = (1..=block_count).map(|height| {
        let submissions = trading_heights.contains(&height).then(|| traffic.create_block().submissions);
        let input = TrafficBlock {
            block_digest: hash("test", &height),
            wall_time_ms: height,
            certified_height: 0,
            submissions: submissions.unwrap_or_default(),
        };
        let block = ledger.execute_block(input.as_input()).unwrap();
        assert_eq!(block.header.has_records(), trading_heights.contains(&height));
        (input, CertifiedBlock { certificate: network.certify_header(block.header), records: block.records })
    });
    Model { blocks: blocks.collect(), configuration, ledger }
}

/// Reads and verifies each block up to `last_height`.
fn read_blocks(model: &Model, reader: &StoreReader, last_height: u64) -> Vec<CertifiedBlock> {
    let read_block = |height| {
        let (block, expected) = (reader.read_block(height).unwrap().unwrap(), model.get_block(height));
        assert_eq!(
            (block.certificate.header, &block.records),
            (expected.certificate.header, &expected.records)
        );
        assert_eq!(block.verify(&model.configuration, &mut rand::rng()), Ok(()), "height {height}");
        assert_eq!(reader.read_header(height).unwrap(), Some(expected.certificate.header));
        borsh::from_slice(&encode(&block)).unwrap()
    };
    (1..=last_height).map(read_block).collect()
}

fn count_stored_bytes(directory: &Path) -> u64 {
    let files = walkdir::WalkDir::new(directory).into_iter().map(Result::unwrap);
    let read_length = |path: &Path| fs::read(path).unwrap().iter().rposition(|byte| *byte != 0).unwrap_or(0);
    files.filter(|file| file.file_type().is_file()).map(|file| read_length(file.path()) as u64).sum()
}

#[test]
fn store_an_idle_block_in_under_180_bytes() {
    const BLOCK_COUNT: u64 = 4_000;
    let (model, directory) = (create_model(BLOCK_COUNT, &[]), tempdir().unwrap());
    let (mut store, _) = Store::open(&directory, model.configuration.clone()).unwrap();
    for blocks in model.blocks.chunks(100) {
        blocks.iter().for_each(|(_, block)| store.apply_block(block).unwrap());
        store.sync().unwrap();
    }
    drop(store);
    let [log_bytes, table_bytes] =
        ["log", "tables"].map(|name| count_stored_bytes(&directory.path().join(name)));
    assert!(log_bytes + table_bytes < 180 * BLOCK_COUNT, "log_bytes {log_bytes}, table_bytes {table_bytes}");
    assert_eq!(list_paths(&directory.path().join(RECENT_CERTIFICATES_DIRECTORY)).len(), 1);
}

#[test]
fn keep_each_synced_certificate_of_an_empty_block_across_crashes() {
    const BLOCK_COUNT: u64 = 150;
    let model = create_model(BLOCK_COUNT, &[3, 5, 6, 47, 64, 81]);
    for seed in 0..4 {
        let (directory, mut rng) = (tempdir().unwrap(), ChaCha8Rng::seed_from_u64(seed));
        let options = StoreOptions { checkpoint_blocks: 7 + 10 * seed, ..StoreOptions::default() };
        let mut synced_height = 0;
        while synced_height < BLOCK_COUNT {
            let (mut store, reader) =
                Store::open_with(&directory, model.configuration.clone(), options).unwrap();
            assert_eq!(store.get_certified_height(), synced_height, "seed {seed}");
            read_blocks(&model, &reader, synced_height);
            synced_height = BLOCK_COUNT.min(synced_height + rng.random_range(1..40));
            model.advance_store(&mut store, synced_height);
            if synced_height < BLOCK_COUNT && rng.random() {
                model.execute_next_block(&mut store);
                store.sync().unwrap();
            }
            read_blocks(&model, &reader, synced_height);
        }
    }
}

#[test]
fn certify_the_last_empty_blocks_again_after_the_loss_of_their_certificates() {
    let (model, directory) = (create_model(40, &[]), tempdir().unwrap());
    let open_store = || Store::open(&directory, model.configuration.clone()).unwrap();
    model.advance_store(&mut open_store().0, 40);
    fs::remove_dir_all(directory.path().join(RECENT_CERTIFICATES_DIRECTORY)).unwrap();
    let (mut store, reader) = open_store();
    assert_eq!((store.get_certified_height(), store.get_executed_header().height), (32, 40));
    model.advance_store(&mut store, 40);
    read_blocks(&model, &reader, 40);
}

#[test]
fn start_from_a_snapshot_and_backfill_with_the_certificates_of_descendants() {
    let (model, [source, directory]) = (create_model(80, &[3, 22]), [(); 2].map(|()| tempdir().unwrap()));
    let options = StoreOptions { checkpoint_blocks: 40, ..StoreOptions::default() };
    let open_store = |directory| Store::open_with(directory, model.configuration.clone(), options).unwrap();
    model.advance_store(&mut open_store(&source).0, 79);
    let (_source_store, source_reader) = open_store(&source);
    let blocks = read_blocks(&model, &source_reader, 79);
    let (mut export, certificate) =
        (source_reader.export_snapshot().unwrap().unwrap(), &blocks[39].certificate);
    assert!(certificate.header == export.get_certificate().header && certificate.descendants.is_some());
    let mut import =
        SnapshotImport::begin(&directory, model.configuration.clone(), certificate.clone()).unwrap();
    import.add_chunk(export.read_chunk().unwrap().unwrap()).unwrap();
    import.finish().unwrap();

    let (mut store, reader) = open_store(&directory);
    store.take_backfill().unwrap().add_blocks(&blocks).unwrap();
    read_blocks(&model, &reader, 40);
    blocks[40..45].iter().for_each(|block| store.apply_block(block).unwrap());
    store.sync().unwrap();
    drop((store, reader));
    let (mut store, reader) = open_store(&directory);
    read_blocks(&model, &reader, 45);
    model.advance_store(&mut store, 80);
    read_blocks(&model, &reader, 80);
}

#[test]
fn refuse_descendants_that_are_altered_or_certify_a_header_that_needs_its_own_signatures() {
    let model = create_model(SIGNED_HEIGHT_INTERVAL + 1, &[3]);
    let certify_through = |height: u64, signed_height: u64| {
        let ancestors =
            (height..signed_height).rev().map(|height| model.get_block(height).certificate.header);
        ancestors.fold(model.get_block(signed_height).certificate.clone(), |child, parent| {
            child.certify_parent(parent)
        })
    };
    let verify = |certificate: &CertifiedHeader| certificate.verify(&model.configuration, &mut rand::rng());
    for (height, signed_height) in [(3, 4), (2, 4), (16, 17), (15, 17)] {
        assert_eq!(
            verify(&certify_through(height, signed_height)),
            Err(QuorumError::InvalidDescendants(height))
        );
    }
    for (height, signed_height) in [(1, 3), (13, 16)] {
        let certificate = certify_through(height, signed_height);
        assert_eq!(verify(&certificate), Ok(()));
        for index in 0..encode(&certificate).len() {
            let mut bytes = encode(&certificate);
            bytes[index] ^= 1;
            assert!(!borsh::from_slice(&bytes).is_ok_and(|forged| verify(&forged).is_ok()), "byte {index}");
        }
    }
}
