//! Starts, inspects, restarts and stops the nodes of a directory.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    time::Instant,
};

use anyhow::{Result, bail, ensure};
use vireo_deployment::{Layout, Network};
use vireo_runtime::{lock_directory, wait_for_termination};

use crate::output::print_text;

#[derive(clap::Subcommand)]
pub enum ControlCommand {
    /// Show each process's state, and whether the loss of a site is survived. The exit status is 0 only if all are ready
    Status(DirectoryArgument),
    /// Stop the directory's nodes, and keep the network's data
    Down(DirectoryArgument),
    /// Restart the directory's running processes: one of each committee and gateway at a time, and standbys first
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
            Self::Status(location) => return crate::network_status::print_status(&location.directory).await,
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
    let restart = network.restart_in_rounds(|name| print_text(&format!("{name} is ready")));
    tokio::select! {
        biased;
        () = wait_for_termination()? => bail!("interrupted; the remaining nodes were not restarted"),
        result = restart => print_text(&format!("Restarted {} processes", result?)),
    }
}

fn stop_network(directory: &Path) -> Result<()> {
    ensure!(Layout::has_network(directory), "{} holds no network", directory.display());
    let _lock = lock_directory(directory)?;
    print_text(&format!("Stopped {} processes", Network::attach(directory)?.stop()?))?;
    Ok(())
}
