//! Brings the nodes into the state that the set of active faults implies, so that faults may overlap freely.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use rayon::prelude::*;
use vireo_runtime::{Role, write_json};
use vireo_workload::{Fault, FaultAction};

use super::{
    CounterFile, NodeFaults,
    cpu_throttle::CpuThrottle,
    links::Relays,
    snapshot::{copy_directory, remove_directory},
    targets::list_targets,
};
use crate::network::Network;

/// Every method that takes the network blocks.
pub(super) struct FaultState {
    /// Each fault with the names of its nodes.
    faults: Vec<(Fault, BTreeSet<String>)>,
    active_faults: BTreeSet<usize>,
    directory: PathBuf,
    relays: Relays,
    clock_offset_files: BTreeMap<String, CounterFile>,
    disk_rate_files: BTreeMap<String, CounterFile>,
    cpu_throttle: CpuThrottle,
}

impl FaultState {
    /// Starts the relays, and adds to `node_faults` what the nodes must be started with.
    pub fn new(
        faults: &[Fault],
        network: &Network,
        directory: &Path,
        node_faults: &mut BTreeMap<String, NodeFaults>,
    ) -> Result<Self> {
        let endpoints = network.get_endpoints();
        let mut state = Self {
            faults: faults
                .iter()
                .map(|fault| (fault.clone(), list_targets(fault, endpoints.profile)))
                .collect(),
            active_faults: BTreeSet::new(),
            directory: directory.to_owned(),
            relays: Relays::default(),
            clock_offset_files: BTreeMap::new(),
            disk_rate_files: BTreeMap::new(),
            cpu_throttle: CpuThrottle::default(),
        };
        let disk_rates = state.list_lowest_limits(0..faults.len(), |fault| fault.disk_operations_per_second);
        let skewed_nodes = state.list_nodes(0..faults.len(), &[FaultAction::ClockSkew]);
        let direct_addresses = network.load_addresses()?;
        for node in &endpoints.nodes {
            let name = &node.name;
            if let Some(addresses) =
                state.relays.route_node(node, &endpoints.nodes, &state.faults, &direct_addresses)?
            {
                let path = directory.join(format!("{name}-addresses.json"));
                write_json(&path, &addresses)?;
                node_faults.entry(name.clone()).or_default().addresses_file = Some(path);
            }
            if disk_rates.contains_key(name) {
                let path = directory.join(format!("{name}-disk-rate"));
                state.disk_rate_files.insert(name.clone(), CounterFile::create(&path)?);
                node_faults.entry(name.clone()).or_default().disk_rate_file = Some(path);
            }
            // No other role reads a wall clock.
            if node.role == Role::Settlement && skewed_nodes.contains(name) {
                let path = directory.join(format!("{name}-clock-offset"));
                state.clock_offset_files.insert(name.clone(), CounterFile::create(&path)?);
                node_faults.entry(name.clone()).or_default().clock_offset_file = Some(path);
            }
        }
        Ok(state)
    }

    pub fn get_targets(&self, fault_index: usize) -> &BTreeSet<String> {
        &self.faults[fault_index].1
    }

    /// Saves what a crash at this moment would leave of the data of each node that is rolled back later.
    pub fn save_snapshots(&self, network: &Network) -> Result<()> {
        for name in self.list_nodes(0..self.faults.len(), &[FaultAction::Rollback]) {
            network.pause_node(&name)?;
            let result = network.wait_until_paused(&name).and_then(|()| {
                copy_directory(
                    &network.get_layout().get_data_directory(&name),
                    &self.get_snapshot_directory(&name),
                )
            });
            network.resume_node(&name)?;
            result?;
        }
        Ok(())
    }

    /// Starts the faults with `fault_indexes` together.
    pub fn start_faults(&mut self, network: &Arc<Network>, fault_indexes: &[usize]) -> Result<()> {
        self.active_faults.extend(fault_indexes);
        self.update_relays_and_counters()?;
        // The throttle must release a node before a fault pauses it.
        self.update_cpu_throttle(network)?;
        let list_started = |actions| self.list_nodes(fault_indexes.iter().copied(), actions);
        network.kill_nodes(&list_started(STOPPING_ACTIONS))?;
        let stopped_nodes = self.list_active_nodes(STOPPING_ACTIONS);
        list_started(&[FaultAction::Pause])
            .difference(&stopped_nodes)
            .try_for_each(|name| network.pause_node(name))?;
        let rolled_back_nodes = list_started(&[FaultAction::Rollback]);
        list_started(&[FaultAction::Wipe, FaultAction::Rollback]).par_iter().try_for_each(|name| {
            let data_directory = network.get_layout().get_data_directory(name);
            remove_directory(&data_directory)?;
            if rolled_back_nodes.contains(name) {
                copy_directory(&self.get_snapshot_directory(name), &data_directory)?;
            }
            Ok(())
        })
    }

    /// Ends the faults with `fault_indexes` together. A node stays down or paused while another fault says so.
    pub fn end_faults(&mut self, network: &Arc<Network>, fault_indexes: &[usize]) -> Result<()> {
        self.active_faults.retain(|fault_index| !fault_indexes.contains(fault_index));
        self.update_relays_and_counters()?;
        let list_ended = |actions| self.list_nodes(fault_indexes.iter().copied(), actions);
        let (stopped_nodes, paused_nodes) =
            (self.list_active_nodes(STOPPING_ACTIONS), self.list_active_nodes(&[FaultAction::Pause]));
        for name in list_ended(STOPPING_ACTIONS).difference(&stopped_nodes) {
            network.restart_node(name)?;
            if paused_nodes.contains(name) {
                network.pause_node(name)?;
            }
        }
        let resumed_nodes = &(&list_ended(&[FaultAction::Pause]) - &stopped_nodes) - &paused_nodes;
        resumed_nodes.iter().try_for_each(|name| network.resume_node(name))?;
        self.update_cpu_throttle(network)
    }

    fn update_cpu_throttle(&mut self, network: &Arc<Network>) -> Result<()> {
        let halted_nodes =
            &self.list_active_nodes(STOPPING_ACTIONS) | &self.list_active_nodes(&[FaultAction::Pause]);
        let mut cpu_percents =
            self.list_lowest_limits(self.active_faults.iter().copied(), |fault| fault.cpu_percent);
        cpu_percents.retain(|name, _| !halted_nodes.contains(name));
        self.cpu_throttle.set_limits(network, cpu_percents)
    }

    fn update_relays_and_counters(&self) -> Result<()> {
        self.relays.update_links(&self.active_faults);
        for (name, file) in &self.clock_offset_files {
            let faults = self.active_faults.iter().map(|&fault_index| &self.faults[fault_index]);
            let offsets =
                faults.filter(|(_, nodes)| nodes.contains(name)).filter_map(|(fault, _)| fault.offset_ms);
            file.write_value(offsets.sum())?;
        }
        let disk_rates = self
            .list_lowest_limits(self.active_faults.iter().copied(), |fault| fault.disk_operations_per_second);
        for (name, file) in &self.disk_rate_files {
            file.write_value(disk_rates.get(name).map_or(0, |rate| rate.cast_signed()))?;
        }
        Ok(())
    }

    /// Returns, by node name, the lowest value of `get_limit` among the faults with `fault_indexes`.
    fn list_lowest_limits(
        &self,
        fault_indexes: impl Iterator<Item = usize>,
        get_limit: fn(&Fault) -> Option<u64>,
    ) -> BTreeMap<String, u64> {
        let mut limits = BTreeMap::new();
        for (fault, nodes) in fault_indexes.map(|fault_index| &self.faults[fault_index]) {
            let Some(limit) = get_limit(fault) else { continue };
            for name in nodes {
                limits.entry(name.clone()).and_modify(|lowest| *lowest = limit.min(*lowest)).or_insert(limit);
            }
        }
        limits
    }

    fn list_nodes(
        &self,
        fault_indexes: impl Iterator<Item = usize>,
        actions: &[FaultAction],
    ) -> BTreeSet<String> {
        (fault_indexes.map(|fault_index| &self.faults[fault_index]))
            .filter(|(fault, _)| actions.contains(&fault.action))
            .flat_map(|(_, nodes)| nodes.iter().cloned())
            .collect()
    }

    fn list_active_nodes(&self, actions: &[FaultAction]) -> BTreeSet<String> {
        self.list_nodes(self.active_faults.iter().copied(), actions)
    }

    fn get_snapshot_directory(&self, name: &str) -> PathBuf {
        self.directory.join(format!("{name}-snapshot"))
    }
}

const STOPPING_ACTIONS: &[FaultAction] = &[FaultAction::Kill, FaultAction::Wipe, FaultAction::Rollback];
