//! The part of fault injection that runs in a node's own process.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use serde::{Deserialize, Serialize};
use vireo_runtime::{NodeConfig, Role, SystemClock, WallClock, install_sync_throttle, read_json, write_json};
use vireo_transport::install_dial_interceptor;

use super::{CounterFile, disk_throttle::DiskThrottle, link_table::LinkTable, relay::DialRelay};
use crate::{
    corrupt::{ForgerConfig, run_forging_node, run_leaking_node},
    network::Network,
};

/// How a faulty node differs from a production node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeFaults {
    /// Replaces the network's addresses file, so that a settlement node dials relays for consensus.
    pub(crate) addresses_file: Option<PathBuf>,
    /// The directory of a [`LinkTable`], and the process's index in it.
    pub(crate) link_table: Option<(PathBuf, usize)>,
    /// A [`CounterFile`] with the error of the node's wall clock in milliseconds.
    pub(crate) clock_offset_file: Option<PathBuf>,
    /// A [`CounterFile`] with the node's `disk_operations_per_second`.
    pub(crate) disk_rate_file: Option<PathBuf>,
    pub(crate) forger: Option<ForgerConfig>,
    /// Lets a test without `CAP_SYS_PTRACE` read the node's memory.
    #[serde(default)]
    pub(crate) is_dumpable: bool,
}

struct SkewedClock(CounterFile);

impl WallClock for SkewedClock {
    fn get_unix_time_ms(&self) -> u64 {
        SystemClock.get_unix_time_ms().saturating_add_signed(self.0.read_value())
    }
}

impl NodeFaults {
    /// Makes every later start of node `name` dumpable.
    pub fn allow_dump(network: &mut Network, name: &str) -> Result<()> {
        let directory = network.get_layout().get_directory().to_owned();
        Self { is_dumpable: true, ..Self::default() }.install(network, name, &directory)
    }

    /// Writes these faults to `directory`, and applies them to every later start of node `name`.
    pub(crate) fn install(&self, network: &mut Network, name: &str, directory: &Path) -> Result<()> {
        let path = directory.join(format!("{name}.json"));
        write_json(&path, self)?;
        network.set_faults_file(name, path);
        Ok(())
    }

    /// Runs the node of `config` with the faults in `faults_file`. `run_production_node` runs an unmodified node.
    pub fn run_node(
        faults_file: &Path,
        mut config: NodeConfig,
        run_production_node: impl FnOnce(&NodeConfig, Arc<dyn WallClock>) -> Result<()>,
    ) -> Result<()> {
        let faults: Self = read_json(faults_file)?;
        if faults.is_dumpable {
            set_dumpable_behavior(DumpableBehavior::Dumpable)?;
        }
        if let Some(path) = faults.disk_rate_file {
            install_sync_throttle(Box::new(DiskThrottle::new(CounterFile::open(&path)?)));
        }
        if let Some((directory, process_index)) = faults.link_table {
            let table = Arc::new(LinkTable::open(&directory)?);
            install_dial_interceptor(Box::new(DialRelay { table, process_index }));
        }
        config.addresses_file = faults.addresses_file.unwrap_or(config.addresses_file);
        match (faults.forger, faults.clock_offset_file) {
            (Some(forger), _) if config.role == Role::Decision => run_leaking_node(&config, &forger),
            (Some(forger), _) => run_forging_node(&config, &forger),
            (None, Some(path)) => {
                run_production_node(&config, Arc::new(SkewedClock(CounterFile::open(&path)?)))
            }
            (None, None) => run_production_node(&config, Arc::new(SystemClock)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skew_a_running_clock_in_both_directions() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("offset");
        let (offset_file, clock) =
            (CounterFile::create(&path).unwrap(), SkewedClock(CounterFile::open(&path).unwrap()));
        for offset_ms in [0, 3_600_000, -3_600_000] {
            offset_file.write_value(offset_ms).unwrap();
            let start_ms = SystemClock.get_unix_time_ms();
            let corrected_ms = clock.get_unix_time_ms().saturating_add_signed(-offset_ms);
            assert!((start_ms..=SystemClock.get_unix_time_ms()).contains(&corrected_ms));
        }
    }
}
