//! Starts, inspects, restarts and stops the nodes of a directory.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    time::Instant,
};

use anyhow::{Result, bail, ensure};
use vireo_deployment::{Layout, Membership, Network};
use vireo_protocol::limits::SETTLEMENT_FAULT_BOUND;
use vireo_runtime::{Abstention, Status, lock_directory, wait_for_termination};

use crate::output::print_text;

#[derive(clap::Subcommand)]
pub enum ControlCommand {
    /// Show each node's state. The exit status is 0 only if every current node is ready
    Status(DirectoryArgument),
    /// Stop the directory's nodes, and keep the network's data
    Down(DirectoryArgument),
    /// Restart the directory's running nodes one at a time, each once all the others are ready
    Restart(DirectoryArgument),
}

#[derive(clap::Args)]
pub struct DirectoryArgument {
    /// The directory that holds the network's keys, configuration and data
    #[arg(long, value_name = "DIR")]
    pub directory: PathBuf,
}

impl ControlCommand {
    pub async fn run(self) -> Result<ExitCode> {
        match self {
            Self::Status(location) => return print_status(&location.directory).await,
            Self::Down(location) => stop_network(&location.directory)?,
            Self::Restart(location) => restart_nodes(&location.directory).await?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Drops `start` on SIGTERM or SIGINT, which kills the processes that it has not yet detached.
pub async fn run_until_interrupted(start: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::select! {
        biased;
        () = wait_for_termination()? => bail!("interrupted, and stopped the processes started so far"),
        result = start => result,
    }
}

pub fn print_start_summary(network: &Network, outcome: &str, started_at: Instant) -> Result<()> {
    print_text(&format!(
        "{outcome}: {} processes ready in {:.1} s\nEndpoints: {}",
        network.measure_usage().iter().filter(|usage| usage.process_id.is_some()).count(),
        started_at.elapsed().as_secs_f64(),
        network.get_layout().get_endpoints_file().display(),
    ))?;
    network.get_endpoints().console_url.iter().try_for_each(|url| print_text(&format!("Console: {url}")))
}

async fn restart_nodes(directory: &Path) -> Result<()> {
    ensure!(Layout::has_network(directory), "{} holds no network", directory.display());
    let _lock = lock_directory(directory)?;
    let network = Network::attach(directory)?;
    let restart_in_turn = async {
        let names = network.list_restartable_nodes()?;
        network.wait_until_ready().await?;
        for name in &names {
            network.stop_node(name)?;
            network.restart_node(name)?;
            network.wait_until_ready().await?;
            print_text(&format!("{name} is ready"))?;
        }
        print_text(&format!("Restarted {} processes", names.len()))
    };
    // Nothing is awaited between a node's stop and its start, so an interrupt leaves no node stopped.
    tokio::select! {
        biased;
        () = wait_for_termination()? => bail!("interrupted; the remaining nodes were not restarted"),
        result = restart_in_turn => result,
    }
}

async fn print_status(directory: &Path) -> Result<ExitCode> {
    let network = Network::attach(directory)?;
    let (nodes, statuses) = (&network.get_endpoints().nodes, network.request_statuses().await?);
    let memberships = network.list_memberships()?;
    let (mut ready_count, mut node_count, mut abstention_count) = (0, 0, 0);
    let print_row = |[name, state, process_id, address, height, cpu, memory]: [&str; 7]| {
        print_text(&format!(
            "{name:<18} {state:<12} {process_id:>8}  {address:<21} {height:>9} {cpu:>8} {memory:>9}"
        ))
    };
    print_row(["NODE", "STATE", "PID", "ADDRESS", "HEIGHT", "CPU_S", "PEAK_MIB"])?;
    for (((node, status), usage), membership) in
        nodes.iter().zip(&statuses).zip(network.measure_usage()).zip(memberships)
    {
        let state = match (usage.process_id, status) {
            _ if membership == Membership::Candidate => "candidate",
            _ if membership == Membership::Replaced => "replaced",
            _ if membership == Membership::Retired => "retired",
            (None, _) if !network.is_remote(&node.name) => "stopped",
            (_, None) => "unresponsive",
            (_, Some(status)) if status.is_ready => "ready",
            (_, Some(Status { abstention: Some(Abstention::LostVotes), .. })) => "lost-votes",
            (_, Some(Status { abstention: Some(Abstention::Sealed), .. })) => "sealed",
            (_, Some(_)) => "catching-up",
        };
        abstention_count += usize::from(["lost-votes", "sealed"].contains(&state));
        node_count += usize::from(membership == Membership::Current);
        ready_count += usize::from(state == "ready");
        let [process_id, height, cpu, memory] = [
            usage.process_id.map(|id| id.to_string()),
            status.and_then(|status| status.height).map(|height| height.to_string()),
            usage.process_id.map(|_| format!("{:.2}", usage.cpu_time.as_secs_f64())),
            usage.process_id.map(|_| (usage.peak_memory_bytes >> 20).to_string()),
        ]
        .map(|cell| cell.unwrap_or("-".into()));
        print_row([&node.name, state, &process_id, &node.address, &height, &cpu, &memory])?;
    }
    if abstention_count > SETTLEMENT_FAULT_BOUND {
        print_text(&format!(
            "The ledger is halted and needs a recovery: {abstention_count} settlement nodes have lost their votes or are sealed. See docs/recovery.md"
        ))?;
    }
    print_text(&format!("{ready_count} of {node_count} nodes are ready"))?;
    Ok(if ready_count == node_count { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn stop_network(directory: &Path) -> Result<()> {
    ensure!(Layout::has_network(directory), "{} holds no network", directory.display());
    let _lock = lock_directory(directory)?;
    print_text(&format!("Stopped {} processes", Network::attach(directory)?.stop()?))?;
    Ok(())
}
