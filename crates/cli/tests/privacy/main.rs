//! P8 on real processes: planted values appear nowhere in the traffic, files or memory of the settlement nodes,
//! during challenges and net settlement too. Nor are they in any node's metrics or log, or in the console's responses.
//! The same scanner finds them at the decision nodes.
#![allow(clippy::print_stderr, reason = "it is no part of the product")]

#[path = "../http/mod.rs"]
mod http;
mod monitoring;
#[path = "../support/run_directory.rs"]
mod run_directory;
mod taps;
mod workload;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    os::unix::fs::FileExt,
    path::Path,
    time::Duration,
};

use anyhow::{Context as _, Result, ensure};
use commonware_runtime::{
    Runner as _,
    tokio::{Config, Context, Runner},
};
use procfs::process::{MMPermissions, MemoryPageFlags, PageInfo, Process};
use vireo_ceremony::LoadMarket;
use vireo_harness::{
    challenger::{ChallengerCall, Flood, FloodTiming, call_challenger},
    faults::NodeFaults,
    network::{Layout, Network, NetworkSpec, NodeEndpoint, Profile, create_network},
};
use vireo_history_checker::{Plaintext, Promise, Scanner, check_run};
use vireo_protocol::{Event, Header, Record, wire::encode};
use vireo_runtime::{LogReader, Role};
use vireo_store::{LedgerLogEntry, RecordDecoder};
use vireo_workload::Workload;
use walkdir::WalkDir;

use self::{
    run_directory::RunDirectory,
    taps::{Link, Taps},
    workload::{BOOKING_COUNT, CLAIM_COUNT, Kind, TRADE_COUNT, list_planted_values, write_workload},
};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_vireo");
const LEDGER_POLL_INTERVAL: Duration = Duration::from_millis(50);
const LEDGER_TIMEOUT: Duration = Duration::from_secs(240);
/// The settlement node whose log the test follows, and whose memory it dumps.
const OBSERVED_NODE: &str = "settlement-0";

/// Returns the resident and swapped pages of a node that this test has started, which is paused meanwhile.
fn dump_memory(network: &Network, name: &str) -> Result<Vec<u8>> {
    network.pause_node(name)?;
    network.wait_until_paused(name)?;
    let usage = network.measure_usage().into_iter().find(|usage| usage.name == name);
    let process = Process::new(usage.and_then(|usage| usage.process_id).context("the node is not running")?)?;
    let memory = process.mem()?;
    let (mut page_map, page_bytes) = (process.pagemap()?, procfs::page_size());
    let mut dump = Vec::new();
    for mapping in process.maps()?.into_iter().filter(|mapping| mapping.perms.contains(MMPermissions::WRITE))
    {
        let page_indexes =
            (mapping.address.0 / page_bytes) as usize..(mapping.address.1 / page_bytes) as usize;
        for (page_index, page) in page_indexes.clone().zip(page_map.get_range_info(page_indexes)?) {
            if !matches!(page, PageInfo::MemoryPage(flags) if !flags.contains(MemoryPageFlags::PRESENT)) {
                let offset = dump.len();
                dump.resize(offset + page_bytes as usize, 0);
                memory.read_exact_at(&mut dump[offset..], page_index as u64 * page_bytes)?;
            }
        }
    }
    Ok(dump)
}

fn read_ledger(layout: &Layout, name: &str) -> Result<Vec<(Header, Vec<Record>)>> {
    let mut blocks = Vec::new();
    let reader = LogReader::default();
    reader.scan_directory(&layout.get_data_directory(name).join("ledger/log"), |entry| {
        if let LedgerLogEntry::Block { header, records } = LedgerLogEntry::decode(&entry.bytes)? {
            blocks.push((header, RecordDecoder::new(reader.clone()).decompress(&records)?));
        }
        anyhow::Ok(())
    })?;
    Ok(blocks)
}

/// Waits until the ledger has `expected_count` events that `is_counted` selects, and returns them.
async fn wait_for_events(
    layout: &Layout,
    expected_count: usize,
    is_counted: fn(&Event) -> bool,
) -> Result<Vec<Event>> {
    let poll_ledger = async {
        loop {
            // A read that races with an append can fail.
            let records =
                read_ledger(layout, OBSERVED_NODE).unwrap_or_default().into_iter().flat_map(|block| block.1);
            let events: Vec<_> = records.map(|record| record.event).filter(is_counted).collect();
            if events.len() >= expected_count {
                return events;
            }
            tokio::time::sleep(LEDGER_POLL_INTERVAL).await;
        }
    };
    let result = tokio::time::timeout(LEDGER_TIMEOUT, poll_ledger).await;
    result.with_context(|| format!("the ledger has fewer than {expected_count} of the expected events"))
}

fn list_nodes(network: &Network, role: Role) -> impl Iterator<Item = &NodeEndpoint> {
    network.get_endpoints().nodes.iter().filter(move |node| node.role == role)
}

/// The bytes that each medium of a committee held.
#[derive(Default)]
struct Exposure(BTreeMap<&'static str, Vec<Vec<u8>>>);

impl Exposure {
    fn add_streams(&mut self, medium: &'static str, streams: impl IntoIterator<Item = Vec<u8>>) {
        self.0.entry(medium).or_default().extend(streams);
    }

    fn add_traffic_and_files(&mut self, network: &Network, taps: &Taps, role: Role) -> Result<()> {
        for node in list_nodes(network, role) {
            self.add_streams("rpc", taps.list_streams(node.key, Link::Rpc));
            for entry in WalkDir::new(network.get_layout().get_node_directory(&node.name)) {
                let path = entry?.into_path();
                self.add_streams("files", path.is_file().then(|| fs::read(&path)).transpose()?);
            }
            if role == Role::Settlement {
                let streams = taps.list_streams(node.key, Link::Consensus);
                ensure!(streams.len() >= 2 * 15, "the taps missed a consensus link of {}", node.name);
                self.add_streams("consensus", streams);
                let blocks = read_ledger(network.get_layout(), &node.name)?;
                self.add_streams("decompressed ledger", blocks.iter().map(encode));
            }
        }
        Ok(())
    }

    fn find_values<'a>(&self, scanner: &'a Scanner) -> BTreeMap<&'static str, BTreeSet<&'a Plaintext>> {
        let scan_streams =
            |streams: &[Vec<u8>]| streams.iter().flat_map(|bytes| scanner.scan_bytes(bytes)).collect();
        self.0.iter().map(|(medium, streams)| (*medium, scan_streams(streams))).collect()
    }
}

/// Holds every claim under an open challenge while it dumps memory, and then lets the venues answer.
async fn dump_during_challenges(
    network: &Network,
    settlement: &mut Exposure,
    decision: &mut Exposure,
    monitored: &mut Exposure,
) -> Result<()> {
    let layout = network.get_layout();
    let is_trade = |event: &Event| {
        matches!(event, Event::ClaimAccepted { .. } | Event::TradeSettled(_) | Event::TradeBooked(_))
    };
    wait_for_events(layout, TRADE_COUNT, is_trade).await?;
    let venue_nodes = || list_nodes(network, Role::Decision).chain(list_nodes(network, Role::Instruction));
    // A gateway challenges a claim whose decision it lacks, so the venues get time to deliver their decisions.
    tokio::time::sleep(Duration::from_secs(2)).await;
    venue_nodes().try_for_each(|node| network.pause_node(&node.name))?;

    let challenger = list_nodes(network, Role::Challenger).next().context("the network has no challenger")?;
    let timing = FloodTiming::Immediate;
    let flood =
        Flood { duration_ms: 10_000, fraction: 1.0, timing, invalid_per_second: 20, invalid_batch_size: 4 };
    let call = ChallengerCall::StartFlood(flood);
    call_challenger(challenger.read_operator_key()?, challenger.key, challenger.address.clone(), call)
        .await?;
    wait_for_events(layout, CLAIM_COUNT, |event| matches!(event, Event::ClaimChallenged { .. })).await?;

    monitoring::scrape_nodes(network, |node| node.role == Role::Settlement, monitored).await?;
    monitoring::read_overview(network, monitored).await?;
    settlement.add_streams("memory during challenges", [dump_memory(network, OBSERVED_NODE)?]);
    network.resume_node(OBSERVED_NODE)?;
    decision.add_streams(
        "memory",
        [dump_memory(network, "decision-0-0")?, dump_memory(network, "decision-1-1")?],
    );
    venue_nodes().try_for_each(|node| network.resume_node(&node.name))?;

    wait_for_events(layout, CLAIM_COUNT, |event| matches!(event, Event::ClaimDefended { .. })).await?;
    settlement.add_streams("memory after evidence", [dump_memory(network, OBSERVED_NODE)?]);
    network.resume_node(OBSERVED_NODE)
}

async fn replay_workload(directory: &Path) -> Result<()> {
    let mut command = tokio::process::Command::new(EXECUTABLE);
    command.args("replay workload --output output --network network".split(' '));
    let output = command.current_dir(directory).kill_on_drop(true).output().await?;
    ensure!(output.status.success(), "the replay failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

fn create_prefix(bytes: &[u8; 32]) -> Plaintext {
    Plaintext::Number(u64::from_le_bytes(std::array::from_fn(|index| bytes[index])))
}

/// Checks that each medium was captured in plaintext, by finding public values that it must hold.
fn check_captures(layout: &Layout, settlement: &Exposure) -> Result<()> {
    let blocks = read_ledger(layout, OBSERVED_NODE)?;
    let claims = blocks.iter().flat_map(|(_, records)| records).filter_map(|record| match &record.event {
        Event::ClaimChallenged { reference, .. } => Some(create_prefix(&reference.nullifier.0)),
        _ => None,
    });
    for (medium, found) in settlement.find_values(&Scanner::new(claims)?) {
        assert!(
            medium == "consensus" || found.len() == CLAIM_COUNT,
            "a challenged claim is not in: {medium}"
        );
    }
    let bookings = blocks.iter().flat_map(|(_, records)| records).filter_map(|record| match &record.event {
        Event::TradeBooked(_) => record.event.find_trade().map(|trade| create_prefix(&trade.nullifier.0)),
        _ => None,
    });
    let bookings = Scanner::new(bookings)?;
    let found = settlement.find_values(&bookings);
    for medium in ["rpc", "decompressed ledger", "memory after net settlement"] {
        assert_eq!(found[medium].len(), BOOKING_COUNT, "a booked trade is not in: {medium}");
    }
    let block_digests = Scanner::new(blocks.iter().map(|(header, _)| create_prefix(&header.block_digest.0)))?;
    assert_eq!(settlement.find_values(&block_digests)["consensus"].len(), blocks.len());
    Ok(())
}

/// Checks that a settlement node sees the members' accounts only under keys that no descriptor names.
fn check_anonymous_gateways(network: &Network, taps: &Taps) -> Result<()> {
    let (node, nodes) =
        (network.get_endpoints().get_node(OBSERVED_NODE)?.key, &network.get_endpoints().nodes);
    let is_gateway = |key: &_| list_nodes(network, Role::Gateway).any(|gateway| gateway.key == *key);
    let mut exposure = Exposure::default();
    exposure.add_streams("published", taps.list_streams_with(node, is_gateway));
    exposure.add_streams(
        "unnamed",
        taps.list_streams_with(node, |key| nodes.iter().all(|other| other.key != *key)),
    );
    let market = network.load_market()?;
    let accounts =
        Scanner::new(market.members.iter().map(|member| create_prefix(&member.address.account.0)))?;
    let found = exposure.find_values(&accounts);
    assert!(!exposure.0["published"].is_empty());
    assert_eq!([found["published"].len(), found["unnamed"].len()], [0, market.members.len()]);
    Ok(())
}

async fn run_privacy_test(context: Context, directory: &Path) -> Result<()> {
    let (network_directory, executable) = (directory.join("network"), Path::new(EXECUTABLE));
    write_workload(&directory.join("workload"))?;
    let workload = Workload::load(&directory.join("workload"))?;
    create_network(&network_directory, &NetworkSpec::from_workload(Profile::Small, &workload), executable)
        .await?;
    let taps = Taps::start(&context, &Layout::new(&network_directory)?).await?;
    let (network, ()) = Network::start_with(&network_directory, executable, |network| {
        for name in [OBSERVED_NODE, "decision-0-0", "decision-1-1"] {
            NodeFaults::allow_dump(network, name)?;
        }
        taps.route_network(network)
    })
    .await?;

    let (mut settlement, mut decision) = (Exposure::default(), Exposure::default());
    let mut monitored = Exposure::default();
    tokio::try_join!(
        replay_workload(directory),
        dump_during_challenges(&network, &mut settlement, &mut decision, &mut monitored)
    )?;
    wait_for_events(network.get_layout(), 1, |event| matches!(event, Event::SetSettled(_))).await?;
    settlement.add_streams("memory after net settlement", [dump_memory(&network, OBSERVED_NODE)?]);
    network.resume_node(OBSERVED_NODE)?;
    monitoring::add_final_outputs(&network, &mut monitored).await?;
    network.stop()?;
    settlement.add_traffic_and_files(&network, &taps, Role::Settlement)?;
    decision.add_traffic_and_files(&network, &taps, Role::Decision)?;
    check_captures(network.get_layout(), &settlement)?;
    check_anonymous_gateways(&network, &taps)?;

    let mut planted = list_planted_values(&workload)?;
    planted.insert(create_prefix(&network.load_market()?.asset_salt.0), Kind::AssetSalt);
    let scanner = Scanner::new(planted.keys().cloned())?;
    assert_eq!(scanner.get_values().len(), planted.len(), "a planted value is too short to search for");
    for (medium, found) in settlement.find_values(&scanner) {
        let byte_count: usize = settlement.0[medium].iter().map(Vec::len).sum();
        eprintln!("settlement, {medium}: {} of {} values in {byte_count} bytes", found.len(), planted.len());
        assert!(found.is_empty(), "settlement nodes saw {found:?} in: {medium}");
    }

    for (medium, found) in monitored.find_values(&scanner) {
        assert!(found.is_empty(), "an operator saw {found:?} in: {medium}");
    }

    let found = decision.find_values(&scanner);
    let list_kinds = |medium| found[medium].iter().map(|value| planted[*value]).collect::<BTreeSet<_>>();
    for (medium, expected) in [
        ("rpc", &[Kind::Price, Kind::Quantity, Kind::Limit, Kind::Isin, Kind::OrderId][..]),
        ("files", &[Kind::Price]),
        ("memory", &[Kind::Price, Kind::Isin, Kind::MemberName, Kind::AssetSalt]),
    ] {
        let kinds = list_kinds(medium);
        eprintln!("decision, {medium}: {kinds:?}");
        assert!(
            expected.iter().all(|kind| kinds.contains(kind)),
            "the scanner found only {kinds:?} in: {medium}"
        );
    }
    for (value, kind) in &planted {
        let is_sent =
            matches!((value, kind), (Plaintext::Number(_), Kind::Price | Kind::Quantity | Kind::Limit));
        assert!(
            !is_sent || found["rpc"].contains(value),
            "the scanner missed {value:?} at the decision nodes"
        );
    }

    let report = check_run(&directory.join("output"), &network_directory)?;
    assert!(!report.has_violation(), "{report}");
    assert_eq!(report.get_promise(Promise::P5).counts["defences"], CLAIM_COUNT as u64);
    Ok(())
}

#[test]
fn hide_planted_values_from_settlement_nodes_during_challenges() -> Result<()> {
    let directory = RunDirectory::new();
    let config = Config::new().with_worker_threads(4).with_storage_directory(directory.path().join("taps"));
    Runner::new(config).start(|context| run_privacy_test(context, directory.path()))
}
