//! Measures execution and storage of optimistic trades: `cargo bench -p vireo-store --bench execution -- --help`.
//!
//! Blocks follow each other without pause and stand for 5,000 trades/s of ledger time. Times are CPU times.
#![allow(clippy::print_stdout, reason = "it is no part of the product")]

mod support;

use std::time::{Duration, Instant};

use clap::Parser;
use rustix::time::ClockId;
use vireo_ledger_rules::testing::Traffic;
use vireo_protocol::{
    Parameters,
    rpc::{Cursor, Query},
};
use vireo_store::{Store, StoreReader};

use crate::support::*;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 500_000)]
    trade_count: usize,
    /// The number of trades between two lines of output.
    #[arg(long, default_value_t = 100_000)]
    report_interval: usize,
    /// The number of pending claims, which sets the challenge window.
    #[arg(long, default_value_t = 100_000)]
    pending_count: u64,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

/// Prints the time of a poll for the records of the block at `height`, on up to `max_cursor_count` streams.
fn measure_poll(reader: &StoreReader, name: &str, height: u64, max_cursor_count: usize) {
    let mut cursors = std::collections::BTreeMap::new();
    // Walking back from `height` gives every stream the cursor of a reader that lacks only that block.
    for block_height in (height.saturating_sub(100).max(1)..=height).rev() {
        for record in reader.read_block(block_height).unwrap().unwrap().records.iter().rev() {
            for (stream, sequence) in record.list_positions() {
                let cursor = cursors.entry(stream).or_insert(sequence + 1);
                *cursor = if block_height == height { sequence } else { *cursor };
            }
        }
    }
    let cursors = cursors.into_iter().map(|(stream, sequence)| Cursor { stream, sequence });
    let cursors: Vec<_> = cursors.take(max_cursor_count).collect();
    let cursor_count = cursors.len();
    let query = Query::Records { cursors, max_record_count: 4_096, with_counts: false };
    let start = read_cpu_time(ClockId::ThreadCPUTime);
    (0..20).for_each(|_| assert!(reader.answer_query(&query).unwrap().is_some()));
    println!("{name}, {cursor_count} cursors: {:.0?}", (read_cpu_time(ClockId::ThreadCPUTime) - start) / 20);
}

fn main() {
    let Arguments { trade_count, report_interval, pending_count, .. } = Arguments::parse();
    let challenge_window_ms = pending_count / TRADES_PER_BLOCK as u64 * TRAFFIC_OPTIONS.block_interval_ms;
    let parameters =
        Parameters { challenge_window_ms, max_evidence_weight: 8 * pending_count, ..Parameters::default() };
    let (directory, configuration) = (tempfile::tempdir().unwrap(), create_genesis(parameters));
    let (mut store, reader) = Store::open(&directory, configuration.clone()).unwrap();
    let mut traffic = Traffic::new(configuration.clone(), 1, TRAFFIC_OPTIONS);

    println!("   trades  writer us  checkpoint us  slowest block ms  log B  tables B  written B  peak MB");
    let (mut writer_time, mut slowest_block) = (Duration::ZERO, Duration::ZERO);
    let mut reported_background_time = Duration::ZERO;
    for executed_count in (TRADES_PER_BLOCK..=trade_count).step_by(TRADES_PER_BLOCK) {
        let block = traffic.create_block();
        let (start, start_cpu_time) = (Instant::now(), read_cpu_time(ClockId::ThreadCPUTime));
        let header = store.execute_block(block.as_input()).unwrap();
        store.add_certificate(create_certificate(header)).unwrap();
        slowest_block = slowest_block.max(start.elapsed());
        store.sync().unwrap();
        writer_time += read_cpu_time(ClockId::ThreadCPUTime) - start_cpu_time;
        traffic.observe_records(&reader.read_block(header.height).unwrap().unwrap().records);

        if executed_count % report_interval == 0 {
            let background_time = read_background_cpu_time();
            let compute_trade_us = |time: Duration| time.as_secs_f64() * 1e6 / report_interval as f64;
            let compute_trade_bytes =
                |name| sum_file_bytes(&directory.path().join(name)) / executed_count as u64;
            println!(
                "{executed_count:9} {:10.1} {:14.1} {:17} {:6} {:9} {:10} {:8}",
                compute_trade_us(std::mem::take(&mut writer_time)),
                compute_trade_us(background_time.saturating_sub(reported_background_time)),
                std::mem::take(&mut slowest_block).as_millis(),
                compute_trade_bytes("log"),
                compute_trade_bytes("tables"),
                read_process_counter("io", "wchar:") / executed_count as u64,
                read_process_counter("status", "VmHWM:") / 1_000,
            );
            reported_background_time = background_time;
        }
    }

    let height = store.get_certified_height();
    measure_poll(&reader, "poll for the latest block", height, 3_000);
    measure_poll(&reader, "poll for the latest block", height, 200);
    measure_poll(&reader, "page of old records", height / 2, 200);
    drop((store, reader, traffic));
    let start = Instant::now();
    let (store, _) = Store::open(&directory, configuration).unwrap();
    assert_eq!(store.get_certified_height(), height);
    println!("restart: {:.0?} of wall time", start.elapsed());
}
