//! Compares an empty store with one that holds a year's nullifiers:
//! `cargo bench -p vireo-store --bench year -- --help`.
//!
//! Each measurement is a process of its own, which starts with none of the store in the page cache. The exit status
//! is not zero if a store accepts a duplicate of its first nullifier.
#![allow(clippy::print_stdout, reason = "it is no part of the product")]

mod support;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use clap::Parser;
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use rustix::{fs::Advice, time::ClockId};
use vireo_crypto::{Digest, PublicKey};
use vireo_ledger_rules::testing::{BOND_ASSET, CASH_ASSET, SubmissionBuilder, Traffic};
use vireo_protocol::{Event, Mode, Nullifier, Record, Refusal, Submission};
use vireo_store::{BlockInput, Store, StoreReader};

use crate::support::*;

/// Enough for the wallets to be funded and for claims to settle as fast as they arrive.
const WARM_UP_TRADE_COUNT: usize = 200_000;
/// The nullifiers of one run of the load. They are in random order, so the levels fill as they do over a year.
const NULLIFIERS_PER_RUN: usize = 2_000_000;

#[derive(Parser)]
struct Arguments {
    /// Holds the loaded store, which a later run reuses [default: a temporary directory]
    #[arg(long)]
    directory: Option<PathBuf>,
    /// A trade consumes its order's nullifier, and its batch's if it is alone in that batch
    #[arg(long, default_value_t = 200_000_000)]
    nullifier_count: usize,
    /// The timed trades of each measurement
    #[arg(long, default_value_t = 1_000_000)]
    trade_count: usize,
    /// The measurements of each store, which alternate
    #[arg(long, default_value_t = 3)]
    round_count: u64,
    /// Measure the store in this directory, and exit
    #[arg(long, hide = true)]
    measure: Option<PathBuf>,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

struct Node {
    store: Store,
    reader: StoreReader,
}

impl Node {
    fn open(directory: &Path) -> Self {
        let (store, reader) = Store::open(directory, create_genesis(Default::default())).unwrap();
        Self { store, reader }
    }

    /// Executes, certifies and syncs a block, `interval_ms` after the previous one.
    fn execute_block(&mut self, input: BlockInput<'_>, interval_ms: u64) {
        let wall_time_ms = self.store.get_executed_header().wall_time_ms + interval_ms;
        let certified_height = self.store.get_certified_height();
        let header =
            self.store.execute_block(BlockInput { wall_time_ms, certified_height, ..input }).unwrap();
        self.store.add_certificate(create_certificate(header)).unwrap();
        self.store.sync().unwrap();
    }

    fn read_latest_records(&self) -> Vec<Record> {
        self.reader.read_block(self.store.get_certified_height()).unwrap().unwrap().records
    }

    /// Submits the ledger's first order, with new notes, and returns its event.
    fn submit_first_order(&mut self) -> Event {
        let mut builder = SubmissionBuilder::new(
            create_genesis(Default::default()),
            u64::MAX - self.store.get_certified_height(),
        );
        let (cash_deposit, cash) = builder.create_deposit(PublicKey([1; 32]), CASH_ASSET, 1);
        let (bond_deposit, bonds) = builder.create_deposit(PublicKey([2; 32]), BOND_ASSET, 1);
        let mut trade = builder.create_trade(&cash, &bonds);
        trade.order.body.order_tag = Digest::default();
        let submissions: [Submission; 3] =
            [cash_deposit, bond_deposit, builder.create_batch(0, &[trade], Mode::Proven)];
        let submissions = submissions.map(|submission| builder.derive_submission(&submission));
        self.execute_block(
            BlockInput {
                block_digest: Digest::default(),
                wall_time_ms: 0,
                certified_height: 0,
                submissions: &submissions,
            },
            1,
        );
        let mut events = self.read_latest_records().into_iter().map(|record| record.event);
        events.find(|event| event.find_trade().is_some()).unwrap()
    }

    /// Lets every open claim settle.
    fn settle_claims(&mut self) {
        let input = BlockInput {
            block_digest: Digest::default(),
            wall_time_ms: 0,
            certified_height: 0,
            submissions: &[],
        };
        (0..60).for_each(|_| self.execute_block(input, 1_000));
    }
}

fn create_store(directory: &Path, nullifier_count: usize) {
    let (mut node, mut rng) = (Node::open(directory), ChaCha8Rng::seed_from_u64(0));
    assert!(matches!(node.submit_first_order(), Event::TradeSettled(_)));
    // Idle blocks cause a checkpoint, which puts the first nullifier below all the others.
    (0..17).for_each(|_| node.settle_claims());
    for first_index in (0..nullifier_count).step_by(NULLIFIERS_PER_RUN) {
        let count = NULLIFIERS_PER_RUN.min(nullifier_count - first_index);
        node.store.load_nullifiers((0..count).map(|_| Nullifier(rng.random()))).unwrap();
    }
}

fn evict_from_page_cache(directory: &Path) {
    for entry in walkdir::WalkDir::new(directory) {
        rustix::fs::fadvise(File::open(entry.unwrap().path()).unwrap(), 0, None, Advice::DontNeed).unwrap();
    }
}

fn measure_store(directory: &Path, trade_count: usize) {
    evict_from_page_cache(directory);
    let start = Instant::now();
    let mut node = Node::open(directory);
    let restart_time = start.elapsed();
    let event = node.submit_first_order();
    assert!(
        matches!(event, Event::InstructionRefused { refusal: Refusal::DuplicateNullifier, .. }),
        "{event:?}"
    );

    let mut traffic =
        Traffic::new(create_genesis(Default::default()), node.store.get_certified_height(), TRAFFIC_OPTIONS);
    let mut execute_trades = |trade_count: usize| {
        let (mut wall_time, mut writer_time, mut slowest_block) = <(Duration, Duration, Duration)>::default();
        let start_background_time = read_background_cpu_time();
        for _ in 0..trade_count / TRADES_PER_BLOCK {
            let block = traffic.create_block();
            let (start, start_cpu_time) = (Instant::now(), read_cpu_time(ClockId::ThreadCPUTime));
            node.execute_block(block.as_input(), TRAFFIC_OPTIONS.block_interval_ms);
            writer_time += read_cpu_time(ClockId::ThreadCPUTime) - start_cpu_time;
            wall_time += start.elapsed();
            slowest_block = slowest_block.max(start.elapsed());
            traffic.observe_records(&node.read_latest_records());
        }
        let times =
            [wall_time, writer_time, read_background_cpu_time().saturating_sub(start_background_time)];
        (times.map(|time| time.as_secs_f64() * 1e6 / trade_count as f64), slowest_block)
    };
    execute_trades(WARM_UP_TRADE_COUNT);
    let ([wall_us, writer_us, background_us], slowest_block) = execute_trades(trade_count);
    node.settle_claims();
    println!(
        "{:6} {wall_us:8.1} {writer_us:10.1} {background_us:14.1} {:17} {:9} {:10.2} {:10}",
        directory.file_name().unwrap().to_string_lossy(),
        slowest_block.as_millis(),
        read_process_counter("status", "VmHWM:") >> 10,
        restart_time.as_secs_f64(),
        sum_file_bytes(&directory.join("tables")) / 1_000_000,
    );
}

fn main() {
    let Arguments { directory, nullifier_count, trade_count, round_count, measure, .. } = Arguments::parse();
    vireo_runtime::raise_open_file_limit().unwrap();
    if let Some(directory) = measure {
        return measure_store(&directory, trade_count);
    }
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = directory.unwrap_or_else(|| temporary_directory.path().to_owned());
    let (empty_directory, loaded_directory) = (directory.join("empty"), directory.join("loaded"));
    if !Store::exists(&loaded_directory) {
        let (start, partial_directory) = (Instant::now(), directory.join("partial"));
        create_store(&partial_directory, nullifier_count);
        fs::rename(partial_directory, &loaded_directory).unwrap();
        println!("loaded {nullifier_count} nullifiers in {:.0?}", start.elapsed());
    }
    println!("store   wall us  writer us  background us  slowest block ms  peak MiB  restart s  tables MB");
    for _ in 0..round_count {
        create_store(&empty_directory, 0);
        for directory in [&empty_directory, &loaded_directory] {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.arg("--measure").arg(directory).arg(format!("--trade-count={trade_count}"));
            assert!(command.status().unwrap().success());
        }
        fs::remove_dir_all(&empty_directory).unwrap();
    }
}
