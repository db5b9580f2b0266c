//! Times the export and the import of a snapshot: `cargo bench -p vireo-store --bench snapshot -- --help`.
//!
//! The nullifiers are written directly into the tables, so the import ends with a mismatch of `set_digest`, which is
//! its last check. The two sides run one after the other here, and overlap between nodes.
#![allow(clippy::print_stdout, reason = "it is no part of the product")]

#[allow(dead_code, reason = "the other benchmarks use the rest")]
mod support;

use std::{
    path::Path,
    time::{Duration, Instant},
};

use clap::Parser;
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use vireo_crypto::Digest;
use vireo_protocol::{Nullifier, wire::encode};
use vireo_store::{BlockInput, SnapshotImport, Store, StoreOptions, StoreReader};

use crate::support::*;

const NULLIFIERS_PER_RUN: usize = 2_000_000;

#[derive(Parser)]
struct Arguments {
    /// A trade consumes its order's nullifier, and its batch's if it is alone in that batch
    #[arg(long, default_value_t = 20_000_000)]
    nullifier_count: usize,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

fn create_store(directory: &Path, nullifier_count: usize) -> (Store, StoreReader) {
    let options = StoreOptions { checkpoint_blocks: 1, ..StoreOptions::default() };
    let (mut store, reader) =
        Store::open_with(directory, create_genesis(Default::default()), options).unwrap();
    let input = BlockInput {
        block_digest: Digest::default(),
        wall_time_ms: 1,
        certified_height: 0,
        submissions: &[],
    };
    let header = store.execute_block(input).unwrap();
    store.add_certificate(create_certificate(header)).unwrap();
    store.sync().unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for first_index in (0..nullifier_count).step_by(NULLIFIERS_PER_RUN) {
        let count = NULLIFIERS_PER_RUN.min(nullifier_count - first_index);
        store.load_nullifiers((0..count).map(|_| Nullifier(rng.random()))).unwrap();
    }
    (store, reader)
}

fn main() {
    let Arguments { nullifier_count, .. } = Arguments::parse();
    vireo_runtime::raise_open_file_limit().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let (_store, reader) = create_store(&directory.path().join("source"), nullifier_count);
    let mut export = reader.export_snapshot().unwrap().unwrap();
    let (target_directory, certificate) = (directory.path().join("target"), export.get_certificate().clone());
    let mut import =
        SnapshotImport::begin(&target_directory, create_genesis(Default::default()), certificate).unwrap();
    let (mut export_time, mut import_time, mut byte_count) = (Duration::ZERO, Duration::ZERO, 0);
    loop {
        let start = Instant::now();
        let Some(chunk) = export.read_chunk().unwrap() else { break };
        let bytes = encode(&chunk);
        export_time += start.elapsed();
        byte_count += bytes.len();
        let start = Instant::now();
        import.add_chunk(borsh::from_slice(&bytes).unwrap()).unwrap();
        import_time += start.elapsed();
    }
    assert!(import.estimate_progress() > 0.99);
    assert!(import.finish().unwrap_err().to_string().contains("set_digest"));
    println!(
        "{nullifier_count} nullifiers, {} MB: export {export_time:.1?}, import {import_time:.1?}, peak {} MiB",
        byte_count / 1_000_000,
        read_process_counter("status", "VmHWM:") >> 10,
    );
}
