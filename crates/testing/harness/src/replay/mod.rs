//! Drives a network from a workload through the members' API, and writes what the clients observed.
//!
//! A replay acts as every client and as every dealer's pricing engine. It is open loop: each order is sent at its
//! time whatever became of earlier ones, and every latency counts from that time.

mod accounts;
mod acknowledgements;
mod connection_thread;
mod dealers;
mod funding;
mod netting;
mod observer;
mod outcome;
mod plan;
mod receipts;
mod session;
mod statistics;
mod summary;
mod trades_file;
mod trading;
mod venue_lists;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

pub(crate) use acknowledgements::AcknowledgementGaps;
use anyhow::Context;
pub use netting::NettingSummary;
pub(crate) use observer::Observer;
pub(crate) use outcome::Outcome;
pub(crate) use plan::read_topology;
pub use plan::{InvalidReplay, NetworkChoice, OverloadPolicy, ReplayOptions, ReplayPlan};
pub(crate) use session::{ReplayClock, Session};
pub use statistics::Percentiles;
pub(crate) use statistics::{LATENCY_OBJECTIVE_MS, Score, compute_auction_ms, is_within_limit};
pub use summary::Summary;
pub(crate) use summary::{REPLAY_ROLE, format_share, round_to_digits};
pub(crate) use trading::create_new_order;

use self::{
    statistics::Statistics,
    summary::{RunFigures, Usage},
    trading::Trader,
};
use crate::{
    faults::FaultInjector,
    network::{Network, NetworkSpec, create_network},
};

pub const TRADES_FILE_NAME: &str = "trades.csv";
pub const OBLIGATIONS_FILE_NAME: &str = "obligations.csv";
pub const BALANCES_FILE_NAME: &str = "balances.csv";
pub const SUMMARY_FILE_NAME: &str = "summary.json";

/// What a replay is doing. Funding reports each deposit, and trading reports four times a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    StartingNetwork,
    Funding { deposited_count: usize, note_count: usize },
    Trading { sent_count: usize, final_count: usize, order_count: usize },
    ReadingBalances,
}

impl ReplayPlan {
    /// Runs the replay and writes its output files. `executable` is the program that runs the nodes.
    ///
    /// A network that the replay starts is stopped before this returns, and also if the future is dropped.
    pub async fn run(
        &self,
        executable: &Path,
        report_progress: &dyn Fn(Progress),
    ) -> anyhow::Result<Summary> {
        self.run_observed(executable, &report_progress).await
    }

    pub(crate) async fn run_observed(
        &self,
        executable: &Path,
        observer: &dyn Observer,
    ) -> anyhow::Result<Summary> {
        let start_time = Instant::now();
        let output_directory = &self.options.output_directory;
        std::fs::create_dir_all(output_directory)
            .with_context(|| format!("cannot create {}", output_directory.display()))?;
        let prepare_faults = |network: &mut Network| FaultInjector::prepare(&self.workload.scenario, network);
        match self.options.network {
            NetworkChoice::Running(ref directory) => {
                let mut network = Network::attach(directory)?;
                let injector = prepare_faults(&mut network)?;
                self.run_on(&Arc::new(network), executable, &injector, observer, start_time).await
            }
            NetworkChoice::New { profile, proof_scheme } => {
                observer.report_progress(Progress::StartingNetwork);
                let mut spec = NetworkSpec::from_workload(profile, &self.workload);
                spec.topology = self.options.topology;
                spec.parameters.proof_scheme = proof_scheme;
                spec.parameters.max_evidence_weight =
                    vireo_protocol::get_default_evidence_weight(proof_scheme);
                spec.discard_proofs_above_bytes = self.options.discards_proofs.then_some(0);
                create_network(output_directory, &spec, executable).await?;
                let (network, injector) =
                    Network::start_with(output_directory, executable, prepare_faults).await?;
                let network = Arc::new(network);
                let result = match (
                    self.run_on(&network, executable, &injector, observer, start_time).await,
                    network.check_processes(),
                ) {
                    (Err(error), Err(exit)) => Err(error.context(exit)),
                    (Ok(summary), Err(exit)) => {
                        tracing::warn!("{exit}");
                        Ok(summary)
                    }
                    (result, Ok(())) => result,
                };
                network.stop()?;
                result
            }
        }
    }

    async fn run_on(
        &self,
        network: &Arc<Network>,
        executable: &Path,
        injector: &FaultInjector<'_>,
        observer: &dyn Observer,
        start_time: Instant,
    ) -> anyhow::Result<Summary> {
        let startup_duration = start_time.elapsed();
        let (session, event_streams) = Session::connect(self, network, observer).await?;
        let funded_height = session.deposit_holdings().await?;
        session.grant_credit().await?;
        session.assign_venue_lists().await?;
        // A gateway answers once it has every deposit, so this read also waits until the wallets can trade.
        session.read_balances(funded_height).await?;
        let funding_duration = start_time.elapsed() - startup_duration;
        let bond_total_start = session.read_bond_total(funded_height).await?;
        injector.save_snapshots(network).await?;
        let start_usage = Usage::measure(network);

        let clock = session.start_clock()?;
        let trader = Trader::new(&session, clock)?;
        let trading = async {
            let ((mut statistics, traded_height), roll_times) =
                tokio::try_join!(trader.run(event_streams), session.roll_dates(executable, clock))?;
            let booked_orders = std::mem::take(&mut statistics.booked_orders);
            if booked_orders.is_empty() {
                return Ok((statistics, traded_height));
            }
            let (netting, settled_height) =
                session.write_obligations(booked_orders, &roll_times, clock).await?;
            Ok((Statistics { netting: Some(netting), ..statistics }, traded_height.max(settled_height)))
        };
        let ((statistics, traded_height), injected) =
            injector.run_with(network, &session.history, clock, trading).await?;

        let usage = Usage::measure(network).subtract_cpu_time(&start_usage);
        observer.report_progress(Progress::ReadingBalances);
        let final_height = traded_height.max(funded_height);
        let unreadable_note_count = session.write_balances(final_height).await?;
        let bond_totals = (bond_total_start, session.read_bond_total(final_height).await?);
        session.history.finish().context("cannot write the history")?;
        observer.inspect_network(network).await;
        let figures = RunFigures {
            process_count: network.get_endpoints().list_processes().len(),
            startup_duration,
            funding_duration,
            bond_totals,
            unreadable_note_count,
        };
        let summary = Summary::new(statistics, &usage, figures, injected);
        vireo_runtime::write_json(self.get_output_path(SUMMARY_FILE_NAME), &summary)?;
        Ok(summary)
    }

    fn get_output_path(&self, file_name: &str) -> PathBuf {
        self.options.output_directory.join(file_name)
    }
}
