//! The faults that something other than the replay has injected, such as a firewall between machines.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Result, ensure};
use serde::Deserialize;
use vireo_runtime::read_json;
use vireo_workload::FaultAction;

use super::{Fault, Observations};

pub(crate) const EXTERNAL_FAULTS_FILE_NAME: &str = "external-faults.json";

/// The fault is in force for the whole interval, on the clock of the machine that ran the replay.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ExternalFault {
    action: FaultAction,
    nodes: BTreeSet<String>,
    start_unix_ms: u64,
    end_unix_ms: u64,
}

impl Observations {
    /// Adds the faults in `path`, if it exists, to those of the history.
    pub fn add_external_faults(&mut self, path: &Path) -> Result<()> {
        let faults: Vec<ExternalFault> = if path.exists() { read_json(path)? } else { Vec::new() };
        let first_index = self.faults.keys().next_back().map_or(0, |index| index.saturating_add(1));
        for (index, ExternalFault { action, nodes, start_unix_ms, end_unix_ms }) in
            faults.into_iter().enumerate()
        {
            ensure!(
                (self.start_unix_ms..=end_unix_ms).contains(&start_unix_ms),
                "{}, fault {index}: start_unix_ms must be from the history's start {} to end_unix_ms {end_unix_ms}, \
                 got {start_unix_ms}",
                path.display(),
                self.start_unix_ms
            );
            let [started_us, ended_us] = [start_unix_ms, end_unix_ms]
                .map(|unix_ms| (unix_ms - self.start_unix_ms).saturating_mul(1000));
            let fault = Fault { action, nodes, offset_ms: 0, started_us, ended_us };
            self.faults.insert(first_index.saturating_add(index), fault);
        }
        Ok(())
    }
}
