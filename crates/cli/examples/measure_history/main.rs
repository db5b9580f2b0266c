//! Times the jobs that must not grow with history, on a ledger that a real network would need its days to produce.
//!
//! The ledger and the archive of auctions are generated directly into production stores. Two real gateways restore themselves
//! from that ledger. `scripts/bench-history.sh` builds and runs this program.
#![allow(clippy::print_stderr, clippy::print_stdout, reason = "it is no part of the product")]

mod audit;
mod gateway;
mod ledger;
mod nodes;

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use serde_json::Value;
use vireo_gateway::{AUCTION_DIRECTORY, create_storage_config};
use vireo_protocol::Parameters;
use vireo_prover::testing::{TestNetwork, create_genesis_spec, derive_test_secret};
use vireo_replication::Storage;
use vireo_reports::Viewer;
use vireo_runtime::{Log, LogCommand, LogError, LogOptions, Rows};
use vireo_store::Store;

use self::{
    gateway::Gateway,
    ledger::{CLIENT, DEALER, Generator, get_day_start_ms},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A killed gateway's lease has ended after this.
const LEASE_DELAY: Duration = Duration::from_secs(7);

#[derive(Parser)]
struct Arguments {
    /// The vireo executable
    executable: PathBuf,
    #[arg(long, default_value_t = 10)]
    days: u64,
    #[arg(long, default_value_t = 20_000)]
    trades_per_day: usize,
    #[arg(long, default_value_t = 10)]
    trades_per_block: usize,
    /// At the end, add this many million random outcomes to the client's table, and time it again
    #[arg(long, default_value_t = 0)]
    extra_million_rows: u64,
    #[arg(long, default_value_t = 3)]
    runs: u64,
    /// Time only the dealer's restore from its seed
    #[arg(long)]
    restore_only: bool,
    /// Keep the ledger here, and use it again if it exists [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
}

fn main() -> Result<()> {
    let (arguments, temporary_directory) = (Arguments::parse(), tempfile::tempdir()?);
    let (scratch_directory, runtime) = (temporary_directory.path(), tokio::runtime::Runtime::new()?);
    let directory = &std::path::absolute(arguments.directory.as_deref().unwrap_or(scratch_directory))?;
    let mut network = TestNetwork::new(create_genesis_spec(Parameters {
        claim_bond: 1,
        challenge_bond: 1,
        ..Parameters::default()
    }));
    let (mut store, reader) = Store::open(directory.join("ledger"), network.configuration.clone())?;
    if store.get_certified_height() == 0 {
        let options = LogOptions { segment_bytes: 256 << 20, ..LogOptions::default() };
        let archive = Log::open_with(directory.join(AUCTION_DIRECTORY), options, |_| Ok::<_, LogError>(()))?;
        let mut generator = Generator::start(&mut network, &mut store, &reader, archive)?;
        for day_index in indicatif::ProgressIterator::progress_count(0..arguments.days, arguments.days) {
            generator.generate_day(day_index, arguments.trades_per_day, arguments.trades_per_block)?;
        }
    }
    let unix_time_ms = store.get_executed_header().wall_time_ms;
    let addresses =
        runtime.block_on(nodes::start_nodes(scratch_directory, &network, &reader, unix_time_ms))?;
    let mut gateways = [
        Gateway::create(scratch_directory, directory, CLIENT)?,
        Gateway::create(scratch_directory, directory, DEALER)?,
    ];
    nodes::write_network_files(directory, &network, &addresses, &gateways)?;
    println!(
        "{} trades in {} blocks",
        arguments.days * arguments.trades_per_day as u64,
        store.get_certified_height()
    );
    let (height, network_id) = (store.get_certified_height(), *network.configuration.get_network_id());
    let (genesis_file, heights) =
        (directory.join("genesis.json"), [height + 1 - height / arguments.days, height]);
    if !arguments.restore_only {
        audit::measure_audits(&arguments.executable, &genesis_file, (network_id, &reader), heights)?;
    }

    for gateway in &mut gateways[usize::from(arguments.restore_only)..] {
        let duration = gateway.start_process(&arguments.executable)?;
        println!(
            "{}: restore from the seed {duration:.2?}, peak {} MiB",
            gateway.name,
            gateway.read_peak_memory_mib()?
        );
    }
    if arguments.restore_only {
        return Ok(());
    }
    for run_index in 0..arguments.runs {
        measure_restarts(&arguments, &mut gateways)?;
        // The runs take the last days, and orders that are spread over the history.
        let day_index = arguments.days.saturating_sub(run_index + 1);
        let date = network.market.get_trade_date(get_day_start_ms(day_index)).to_string();
        measure_statements(&arguments, directory, &gateways[1], &date)?;
        let order_index =
            arguments.days * arguments.trades_per_day as u64 * (run_index + 1) / (arguments.runs + 1);
        measure_lookups(&arguments, directory, &gateways[0], order_index)?;
    }
    gateways[0].kill_process();
    runtime.block_on(measure_id_checks(&gateways[0], 0))?;
    if arguments.extra_million_rows > 0 {
        runtime.block_on(measure_id_checks(&gateways[0], arguments.extra_million_rows))?;
        (0..arguments.runs).try_for_each(|_| measure_restarts(&arguments, &mut gateways[..1]))?;
    }
    Ok(())
}

fn measure_restarts(arguments: &Arguments, gateways: &mut [Gateway]) -> Result<()> {
    gateways.iter_mut().for_each(Gateway::kill_process);
    std::thread::sleep(LEASE_DELAY);
    for gateway in gateways {
        let duration = gateway.start_process(&arguments.executable)?;
        println!("{}: restart {duration:.2?}, peak {} MiB", gateway.name, gateway.read_peak_memory_mib()?);
    }
    Ok(())
}

fn measure_job<T>(name: &str, run_job: impl FnOnce() -> Result<T>) -> Result<T> {
    let (started_at, value) = (Instant::now(), run_job()?);
    println!("{name}: {:.2?}", started_at.elapsed());
    Ok(value)
}

/// Runs `vireo` with `words`, and returns the directory in which it has written `output`.
fn run_command(
    arguments: &Arguments,
    directory: &Path,
    member: &str,
    words: &[&str],
) -> Result<tempfile::TempDir> {
    let output_directory = tempfile::tempdir()?;
    let key_file = output_directory.path().join("viewing-key.json");
    Viewer::from_seed(&derive_test_secret(member)).write_file(&key_file)?;
    let mut command = Command::new(&arguments.executable);
    command.args(words).arg("--network").arg(directory).arg("--viewing-key").arg(key_file);
    let output = command.arg("--output").arg(output_directory.path().join("output")).output()?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success() && stderr.is_empty(), "vireo {words:?} has failed: {stderr}");
    Ok(output_directory)
}

/// Also checks that REST and the command give the same files, with every trade of the date.
fn measure_statements(arguments: &Arguments, directory: &Path, gateway: &Gateway, date: &str) -> Result<()> {
    let body = measure_job("a day's statement through REST", || {
        gateway.fetch_path(&format!("/v1/statements?date={date}"))
    })?;
    let words = ["statement", "--date", date];
    let output =
        measure_job("a day's statement by command", || run_command(arguments, directory, DEALER, &words))?;
    let statement: Value = serde_json::from_slice(&body)?;
    for (name, text) in statement["files"].as_object().context("the statement has no files")? {
        ensure!(*text == fs::read_to_string(output.path().join("output").join(name))?, "{name} differs");
    }
    let trade_count = statement["files"]["blotter.csv"].as_str().map_or(0, |text| text.lines().count() - 1);
    ensure!(trade_count == arguments.trades_per_day, "the statement has {trade_count} trades");
    Ok(())
}

fn measure_lookups(
    arguments: &Arguments,
    directory: &Path,
    gateway: &Gateway,
    order_index: u64,
) -> Result<()> {
    let (order_id, archive) = (order_index.to_string(), directory.join(AUCTION_DIRECTORY));
    let order =
        measure_job("an old order through REST", || gateway.fetch_path(&format!("/v1/orders/{order_id}")))?;
    ensure!(
        serde_json::from_slice::<Value>(&order)?["status"] == "settled",
        "order {order_id} is not settled"
    );
    let words = ["receipt", "export", "--order", &order_id];
    measure_job("one receipt's export", || run_command(arguments, directory, CLIENT, &words))?;
    let words = ["trade", "disclose", "--order", &order_id, "--auctions", &archive.to_string_lossy()];
    measure_job("one disclosure", || run_command(arguments, directory, CLIENT, &words)).map(drop)
}

/// Times the lookup of a new order id in the table of a stopped gateway, after it has added random rows.
async fn measure_id_checks(gateway: &Gateway, extra_million_rows: u64) -> Result<()> {
    const FINISHED_SECTION: u8 = 1;
    const LOOKUP_COUNT: u32 = 200_000;
    let create_key = || [&[FINISHED_SECTION][..], &rand::random::<[u8; 16]>()].concat();
    let storage = Storage::start(create_storage_config(&gateway.directory.join("data"), None))?;
    let (session, (sender, mut completions)) =
        (storage.wait_for_session().await?, tokio::sync::mpsc::unbounded_channel());
    let (table, writer) = (session.open_table().await?, session.open_writer("log", sender)?);
    for _ in 0..extra_million_rows {
        let rows = Rows::from_iter((0..1_000_000).map(|_| (create_key(), vec![0; 40])));
        writer.send_commands([LogCommand::PutRows { rows: rows.into(), on_stored: () }])?;
        completions.recv().await;
    }
    for _ in 0..3 {
        let (keys, started_at) = (Vec::from_iter((0..LOOKUP_COUNT).map(|_| create_key())), Instant::now());
        ensure!(keys.iter().all(|key| table.get_value(key).is_none()), "a random key is present");
        let duration = started_at.elapsed() / LOOKUP_COUNT;
        println!("the check of a new order id, with {extra_million_rows} million extra rows: {duration:.2?}");
    }
    Ok(storage.stop()?)
}
