//! The harness's side of the relays: routes every process through them, and publishes the state of the links.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use anyhow::Result;
use vireo_runtime::{Role, write_json};
use vireo_workload::{FaultAction, Scenario};

use super::{
    NodeFaults,
    link_table::LinkTable,
    links::{Links, ProcessLinks},
    relay::{Link, TcpRelay},
    state::ActiveFaults,
};
use crate::network::Network;

pub(super) struct LinkControl {
    /// The links without any fault.
    healthy_links: Links,
    /// In the order of [`Links::processes`].
    process_names: Vec<String>,
    table: Arc<LinkTable>,
    _consensus_relays: Vec<TcpRelay>,
}

impl LinkControl {
    /// Adds to `node_faults` what each process must be started with.
    pub fn start(
        scenario: &Scenario,
        network: &Network,
        directory: &Path,
        node_faults: &mut BTreeMap<String, NodeFaults>,
    ) -> Result<Self> {
        let (mut processes, addresses) =
            (network.get_endpoints().list_processes(), network.load_addresses()?);
        // A quoter is a member's program, like the replay itself.
        processes.retain(|process| process.node.role != Role::Quoter);
        let site_round_trip_ms = scenario.sites.map_or(0, |sites| sites.round_trip_ms);
        let (mut links, mut consensus_indexes) =
            (Links { site_round_trip_ms, ..Links::default() }, BTreeMap::new());
        for (index, process) in processes.iter().enumerate() {
            let node = &process.node;
            links.processes.push(ProcessLinks::new(
                node.name.clone(),
                node.role,
                process.site.map(str::to_owned),
            ));
            let listeners = process.replica_address.into_iter().chain([process.address]);
            links.listeners.extend(listeners.map(|address| (address.to_owned(), index)));
            node_faults.entry(process.name.clone()).or_default().link_table = Some((directory.into(), index));
            if addresses.consensus.contains_key(&node.key) {
                consensus_indexes.insert(node.key, index);
            }
        }
        let (table, mut relays) = (Arc::new(LinkTable::create(directory, &links)?), Vec::new());
        for (dialer_key, &sender_index) in &consensus_indexes {
            let mut relayed_addresses = addresses.clone();
            for (key, address) in relayed_addresses.consensus.iter_mut().filter(|(key, _)| *key != dialer_key)
            {
                let link =
                    Link { table: table.clone(), sender_index, receiver_index: consensus_indexes[key] };
                let relay = TcpRelay::start(address.clone(), link)?;
                *address = relay.get_address().to_owned();
                relays.push(relay);
            }
            let name = &processes[sender_index].name;
            let path = directory.join(format!("{name}-addresses.json"));
            write_json(&path, &relayed_addresses)?;
            node_faults.entry(name.clone()).or_default().addresses_file = Some(path);
        }
        let process_names = processes.into_iter().map(|process| process.name).collect();
        Ok(Self { healthy_links: links, process_names, table, _consensus_relays: relays })
    }

    /// Sets every link to the state that `active_faults` imply.
    pub fn update_links(&self, active_faults: &ActiveFaults) -> Result<()> {
        let mut links = self.healthy_links.clone();
        for (name, process) in self.process_names.iter().zip(&mut links.processes) {
            for (&fault_index, (fault, _)) in
                active_faults.iter().filter(|(_, (_, names))| names.contains(name))
            {
                process.add_fault(fault_index, fault);
            }
        }
        self.table.publish_links(&links)
    }
}

/// Returns whether `scenario` delays or cuts any link.
pub(super) fn has_link_effects(scenario: &Scenario) -> bool {
    scenario.sites.is_some_and(|sites| sites.round_trip_ms > 0)
        || scenario
            .faults
            .iter()
            .any(|fault| fault.action == FaultAction::Partition || fault.link_delay_ms.is_some())
}
