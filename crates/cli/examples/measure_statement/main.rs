//! Times `vireo statement` for a dealer's whole day, which a real network would need that day to produce.
//!
//! The ledger is generated into one production store, which 16 TLS endpoints serve in place of the settlement nodes.
//! `scripts/bench-statement.sh` builds and runs this program.
#![allow(clippy::print_stderr, clippy::print_stdout, reason = "it is no part of the product")]

mod day;

use std::{
    path::{Path, PathBuf},
    process::Command,
    time::Instant,
};

use anyhow::{Result, ensure};
use clap::Parser;
use vireo_crypto::SigningKey;
use vireo_harness::network::{Endpoints, Layout, NodeEndpoint, Profile};
use vireo_protocol::{
    limits::SETTLEMENT_NODE_COUNT,
    rpc::{LedgerRequest, LedgerResponse, Query, ReadResult},
    wire::Envelope,
};
use vireo_prover::testing::{TestNetwork, create_market_spec, derive_test_secret};
use vireo_reports::Viewer;
use vireo_runtime::{FormatVersion, Role, write_json};
use vireo_store::{Store, StoreReader};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// The vireo executable
    executable: PathBuf,
    #[arg(long, default_value_t = 400_000)]
    trades: u64,
    /// The trades are spread evenly over this many blocks. The default is 8 hours at 10 blocks a second
    #[arg(long, default_value_t = 288_000)]
    blocks: u64,
    #[arg(long, default_value_t = 3)]
    runs: u32,
    /// Keep the ledger here, and use it again if it exists [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let (arguments, temporary_directory) = (Arguments::parse(), tempfile::tempdir()?);
    let directory = arguments.directory.as_deref().unwrap_or(temporary_directory.path());
    let mut network = TestNetwork::default();
    let (mut store, reader) = Store::open(directory.join("ledger"), network.configuration.clone())?;
    if store.get_certified_height() == 0 {
        eprintln!("Generating {} trades in {} blocks", arguments.trades, arguments.blocks);
        day::generate_day(&mut network, &mut store, &reader, arguments.trades, arguments.blocks)?;
    }
    write_network_files(directory, &network, start_nodes(&reader).await?)?;
    for _ in 0..arguments.runs {
        let (output_directory, started_at) = (tempfile::tempdir()?, Instant::now());
        let output = Command::new(&arguments.executable)
            .args(["statement", "--json", "--network"])
            .arg(directory)
            .arg("--viewing-key")
            .arg(directory.join("dealer.json"))
            .arg("--output")
            .arg(output_directory.path())
            .output()?;
        let (elapsed, stderr) = (started_at.elapsed(), String::from_utf8_lossy(&output.stderr));
        ensure!(output.status.success() && stderr.is_empty(), "vireo statement has failed: {stderr}");
        let summary: serde_json::Value = serde_json::from_slice(&output.stdout)?;
        let (trade_count, height) = (&summary["trade_count"], &summary["closing_height"]);
        ensure!(*trade_count == arguments.trades, "expected {} trades, got {trade_count}", arguments.trades);
        println!("A statement of {trade_count} trades in {height} blocks took {elapsed:.2?}");
    }
    Ok(())
}

/// Answers the reads of each node on one thread, as a settlement node does for unknown keys.
async fn start_nodes(reader: &StoreReader) -> Result<Vec<NodeEndpoint>> {
    let mut nodes = Vec::new();
    for name in (0..SETTLEMENT_NODE_COUNT).map(|index| format!("settlement-{index}")) {
        let signing_key = SigningKey::from_secret(&derive_test_secret(&name));
        let (key, listen_address) = (signing_key.get_public_key(), Some("127.0.0.1:0".parse()?));
        let (endpoint, mut events) =
            Endpoint::start(EndpointConfig { listen_address, ..EndpointConfig::new(signing_key) }).await?;
        let address = endpoint.get_listen_address().expect("the endpoint has a listener").to_string();
        nodes.push(NodeEndpoint {
            name,
            role: Role::Settlement,
            key,
            address,
            operator_key_file: None,
            committee: Role::Settlement,
            metrics_url: None,
        });
        let reader = reader.clone();
        std::thread::spawn(move || {
            while let Some(event) = events.blocking_recv() {
                if let TransportEvent::Message(envelope) = event
                    && let Ok(LedgerRequest::Read(request)) = envelope.decode()
                {
                    let result = answer_query(&reader, &request.query);
                    let response = LedgerResponse::Read { request_id: request.request_id, result };
                    endpoint.send(Envelope::new(envelope.peer, &response));
                }
            }
        });
    }
    Ok(nodes)
}

fn answer_query(reader: &StoreReader, query: &Query) -> ReadResult {
    reader.answer_query(query).expect("the store is readable").unwrap_or(ReadResult::Unavailable)
}

fn write_network_files(directory: &Path, network: &TestNetwork, nodes: Vec<NodeEndpoint>) -> Result<()> {
    let (layout, issuer) = (Layout::new(directory)?, nodes[0].name.clone());
    let (members, gateways) = Default::default();
    let endpoints = Endpoints {
        issuers: Vec::new(),
        version: FormatVersion,
        profile: Profile::Small,
        issuer,
        nodes,
        members,
        gateways,
        has_movable_ports: false,
        console_url: None,
    };
    write_json(layout.get_endpoints_file(), &endpoints)?;
    write_json(layout.get_genesis_file(), &*network.configuration)?;
    write_json(layout.get_market_file(), &create_market_spec())?;
    Ok(Viewer::from_seed(&derive_test_secret(day::DEALER)).write_file(&directory.join("dealer.json"))?)
}
