//! Brings the processes into the state that the set of active faults implies, so that faults may overlap freely.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use rayon::prelude::*;
use vireo_runtime::Role;
use vireo_workload::{Fault, FaultAction, Scenario};

use super::{
    CounterFile, NodeFaults,
    cpu_throttle::CpuThrottle,
    link_control::{LinkControl, has_link_effects},
    snapshot::{copy_directory, remove_directory},
    targets::list_possible_processes,
};
use crate::network::Network;

/// By fault index, each fault with the names of its processes.
pub(super) type ActiveFaults = BTreeMap<usize, (Fault, BTreeSet<String>)>;

const STOPPING_ACTIONS: &[FaultAction] = &[FaultAction::Kill, FaultAction::Wipe, FaultAction::Rollback];

/// Every method that takes the network blocks.
pub(super) struct FaultState {
    active_faults: ActiveFaults,
    /// The processes that a rollback may hit.
    snapshot_names: BTreeSet<String>,
    directory: PathBuf,
    links: Option<LinkControl>,
    clock_offset_files: BTreeMap<String, CounterFile>,
    disk_rate_files: BTreeMap<String, CounterFile>,
    cpu_throttle: CpuThrottle,
}

impl FaultState {
    /// Starts the relays, and adds to `node_faults` what the processes must be started with.
    pub fn new(
        scenario: &Scenario,
        network: &Network,
        directory: &Path,
        node_faults: &mut BTreeMap<String, NodeFaults>,
    ) -> Result<Self> {
        let endpoints = network.get_endpoints();
        let resolve_fault = |fault: &Fault| (fault.clone(), list_possible_processes(fault, endpoints));
        let faults: ActiveFaults = scenario.faults.iter().map(resolve_fault).enumerate().collect();
        let start_links = || LinkControl::start(scenario, network, directory, node_faults);
        let mut state = Self {
            active_faults: ActiveFaults::new(),
            snapshot_names: list_processes(&faults, &[FaultAction::Rollback]),
            directory: directory.to_owned(),
            links: has_link_effects(scenario).then(start_links).transpose()?,
            clock_offset_files: BTreeMap::new(),
            disk_rate_files: BTreeMap::new(),
            cpu_throttle: CpuThrottle::default(),
        };
        let disk_rates = list_lowest_limits(&faults, |fault| fault.disk_operations_per_second);
        let skewed_names = list_processes(&faults, &[FaultAction::ClockSkew]);
        for process in endpoints.list_processes() {
            let name = &process.name;
            if disk_rates.contains_key(name) {
                let path = directory.join(format!("{name}-disk-rate"));
                state.disk_rate_files.insert(name.clone(), CounterFile::create(&path)?);
                node_faults.entry(name.clone()).or_default().disk_rate_file = Some(path);
            }
            // No other role reads a wall clock.
            if process.node.role == Role::Settlement && skewed_names.contains(name) {
                let path = directory.join(format!("{name}-clock-offset"));
                state.clock_offset_files.insert(name.clone(), CounterFile::create(&path)?);
                node_faults.entry(name.clone()).or_default().clock_offset_file = Some(path);
            }
        }
        Ok(state)
    }

    /// Saves what a crash at this moment would leave of the data of each process that may be rolled back later.
    /// The replicas of a gateway pause together, so that their snapshots are of one moment.
    pub fn save_snapshots(&self, network: &Network) -> Result<()> {
        for node in &network.get_endpoints().nodes {
            let mut processes = node.list_processes();
            processes.retain(|process| self.snapshot_names.contains(&process.name));
            if processes.is_empty() {
                continue;
            }
            network.pause_node(&node.name)?;
            let result = network.wait_until_paused(&node.name).and_then(|()| {
                processes.iter().try_for_each(|process| {
                    let data_directory = network.get_layout().get_data_directory(&process.name);
                    copy_directory(&data_directory, &self.get_snapshot_directory(&process.name))
                })
            });
            network.resume_node(&node.name)?;
            result?;
        }
        Ok(())
    }

    /// Starts `faults` together.
    pub fn start_faults(&mut self, network: &Arc<Network>, faults: ActiveFaults) -> Result<()> {
        self.active_faults.extend(faults.clone());
        self.update_links_and_counters()?;
        // The throttle must release a node before a fault pauses it.
        self.update_cpu_throttle(network)?;
        network.kill_nodes(&list_processes(&faults, STOPPING_ACTIONS))?;
        list_processes(&faults, &[FaultAction::Pause])
            .difference(&list_processes(&self.active_faults, STOPPING_ACTIONS))
            .try_for_each(|name| network.pause_node(name))?;
        let rolled_back_names = list_processes(&faults, &[FaultAction::Rollback]);
        list_processes(&faults, &[FaultAction::Wipe, FaultAction::Rollback]).par_iter().try_for_each(|name| {
            let data_directory = network.get_layout().get_data_directory(name);
            remove_directory(&data_directory)?;
            if rolled_back_names.contains(name) {
                copy_directory(&self.get_snapshot_directory(name), &data_directory)?;
            }
            Ok(())
        })
    }

    /// Ends the faults with `fault_indexes` together. A process stays down or paused while another fault says so.
    pub fn end_faults(&mut self, network: &Arc<Network>, fault_indexes: &[usize]) -> Result<()> {
        let faults =
            fault_indexes.iter().filter_map(|index| self.active_faults.remove_entry(index)).collect();
        self.update_links_and_counters()?;
        let [stopped_names, paused_names] = [STOPPING_ACTIONS, &[FaultAction::Pause]]
            .map(|actions| list_processes(&self.active_faults, actions));
        for name in list_processes(&faults, STOPPING_ACTIONS).difference(&stopped_names) {
            network.restart_node(name)?;
            if paused_names.contains(name) {
                network.pause_node(name)?;
            }
        }
        let resumed_names =
            &(&list_processes(&faults, &[FaultAction::Pause]) - &stopped_names) - &paused_names;
        resumed_names.iter().try_for_each(|name| network.resume_node(name))?;
        self.update_cpu_throttle(network)
    }

    /// Kills the processes of the faults that are still active, so that nothing waits for them to recover.
    pub fn kill_faulty_processes(&self, network: &Network) -> Result<()> {
        network.kill_nodes(&self.active_faults.values().flat_map(|(_, names)| names.clone()).collect())
    }

    fn update_cpu_throttle(&mut self, network: &Arc<Network>) -> Result<()> {
        let halted_names =
            list_processes(&self.active_faults, &[STOPPING_ACTIONS, &[FaultAction::Pause]].concat());
        let mut cpu_percents = list_lowest_limits(&self.active_faults, |fault| fault.cpu_percent);
        cpu_percents.retain(|name, _| !halted_names.contains(name));
        self.cpu_throttle.set_limits(network, cpu_percents)
    }

    fn update_links_and_counters(&self) -> Result<()> {
        self.links.iter().try_for_each(|links| links.update_links(&self.active_faults))?;
        for (name, file) in &self.clock_offset_files {
            let faults = self.active_faults.values().filter(|(_, names)| names.contains(name));
            file.write_value(faults.filter_map(|(fault, _)| fault.offset_ms).sum())?;
        }
        let disk_rates = list_lowest_limits(&self.active_faults, |fault| fault.disk_operations_per_second);
        for (name, file) in &self.disk_rate_files {
            file.write_value(disk_rates.get(name).map_or(0, |rate| rate.cast_signed()))?;
        }
        Ok(())
    }

    fn get_snapshot_directory(&self, name: &str) -> PathBuf {
        self.directory.join(format!("{name}-snapshot"))
    }
}

/// Returns, by process name, the lowest value of `get_limit` among `faults`.
fn list_lowest_limits(faults: &ActiveFaults, get_limit: fn(&Fault) -> Option<u64>) -> BTreeMap<String, u64> {
    let mut limits = BTreeMap::new();
    for (fault, names) in faults.values() {
        let Some(limit) = get_limit(fault) else { continue };
        for name in names {
            limits.entry(name.clone()).and_modify(|lowest| *lowest = limit.min(*lowest)).or_insert(limit);
        }
    }
    limits
}

/// Returns the names of the processes of those `faults` that have one of `actions`.
fn list_processes(faults: &ActiveFaults, actions: &[FaultAction]) -> BTreeSet<String> {
    let faults = faults.values().filter(|(fault, _)| actions.contains(&fault.action));
    faults.flat_map(|(_, names)| names.iter().cloned()).collect()
}
