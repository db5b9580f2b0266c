//! Verifies a replay's history and the settlement nodes' logs against each promise of `docs/concepts/promises.md`.
//!
//! The checker has its own model of the ledger and of a wallet. It shares wire types, cryptography and log formats
//! with the nodes, and the two hash structures behind a header's roots, but no validation and no state transition.
//!
//! Files are streamed in windows. All cryptography runs in parallel ahead of the sequential models, which keep a
//! few hundred bytes for each order.

mod auctions;
mod audit;
mod block;
mod clocks;
mod deliveries;
mod failures;
mod logs;
mod market_changes;
mod model;
mod netting_submissions;
mod observations;
mod orders;
mod paths;
mod pipeline;
mod privacy;
mod report;
mod scanner;
mod submissions;
mod wallets;

use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use vireo_harness::{history::HISTORY_FILE_NAME, network::Layout};
use vireo_market::Market;
use vireo_protocol::Configuration;
use vireo_runtime::{CHANGES_FILE, read_changes, read_configuration};

use self::{logs::Logs, observations::Observations, report::Findings};
pub use self::{
    report::{Promise, PromiseReport, Report, Verdict},
    scanner::{Plaintext, Scanner},
};

/// What every part of a check shares.
#[derive(Clone, Copy)]
struct Context<'a> {
    /// With every change that a settlement node has saved.
    configuration: &'a Configuration,
    market: &'a Market,
    has_constant_reference_data: bool,
    findings: &'a Findings,
}

/// Checks the history in `output_directory` and the nodes in `network_directory`. It changes no file.
///
/// An error means that the input cannot be read. A violation is part of the report.
pub fn check_run(output_directory: &Path, network_directory: &Path) -> Result<Report> {
    let history_path = output_directory.join(HISTORY_FILE_NAME);
    ensure!(history_path.exists(), "{} is missing; expected the output of a replay", history_path.display());
    ensure!(
        network_directory.join("nodes").is_dir(),
        "{} has no nodes directory; name the network's directory with --network",
        network_directory.display()
    );
    let layout = Layout::new(network_directory)?;
    let mut configuration = read_configuration(network_directory.join("genesis.json"))?;
    for name in (0..logs::count_settlement_nodes(&layout)).map(logs::get_settlement_node_name) {
        read_changes(&layout.get_data_directory(&name).join(CHANGES_FILE), &mut configuration)?;
    }
    let market = vireo_market_sync::read_market(&layout.get_market_file())?;
    let findings = Findings::default();
    let context = Context {
        configuration: &configuration,
        market: &market,
        has_constant_reference_data: market_changes::has_constant_reference_data(&market),
        findings: &findings,
    };

    let (observations, logs) = pipeline::run_concurrently(
        || Observations::read(context, &history_path),
        || Logs::read(context, &layout),
    );
    let mut observations = observations.with_context(|| format!("cannot read {}", history_path.display()))?;
    observations.add_external_faults(&output_directory.join(observations::EXTERNAL_FAULTS_FILE_NAME))?;
    observations.add_replica_outages();
    observations.add_gateway_accounts(context, &layout)?;
    clocks::check_chain_times(context, &logs, &observations);
    clocks::check_partitions(context, &logs, &observations);

    let leak_search = privacy::LeakSearch::new(context, &observations)?;
    let seeds = wallets::load_viewing_keys(&layout)?;
    let (audit_result, scan_result) = pipeline::run_concurrently(
        || audit::audit_chain(context, &logs, &observations, &seeds, &leak_search),
        || leak_search.scan_settlement_files(&layout),
    );
    audit_result.and(scan_result)?;
    leak_search.finish();
    Ok(findings.into_report())
}
