//! The nodes that changes have added to a network or removed from it since `endpoints.json` was written.

use std::{collections::HashMap, fs, sync::Arc};

use vireo_genesis::{NodeDescriptor, read_descriptor};
use vireo_protocol::{Configuration, VenueCommittee};
use vireo_runtime::{CHANGES_FILE, FileError, Role, read_changes, read_configuration};

use crate::{Layout, NodeEndpoint, endpoints::describe_node};

/// A node without a descriptor is named by this many hexadecimal digits of its key.
const KEY_DIGITS_IN_NAME: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Membership {
    /// The directory holds its files, but no saved change admits its key.
    Candidate,
    Current,
    Replaced,
    /// Its venue is retired.
    Retired,
}

impl Membership {
    /// Gateways, issuers and challengers hold no slot, and are always current.
    pub(crate) fn find(configuration: &Configuration, node: &NodeEndpoint) -> Self {
        if !matches!(node.role, Role::Settlement | Role::Decision | Role::Instruction)
            || configuration.settlement_nodes.contains(&node.key)
        {
            return Self::Current;
        }
        let Some(slot) = configuration.find_slot(&node.key) else {
            return if configuration.is_node_key(&node.key) { Self::Replaced } else { Self::Candidate };
        };
        let venue = &configuration.venues[usize::from(slot.venue)];
        if ![venue.decision_nodes[slot.index], venue.instruction_nodes[slot.index]].contains(&node.key) {
            Self::Replaced
        } else if configuration.is_venue_active(slot.venue) {
            Self::Current
        } else {
            Self::Retired
        }
    }
}

/// Returns the sorted file stems in the subdirectory `name`, which may be absent.
pub(crate) fn list_file_stems(layout: &Layout, name: &str) -> Vec<String> {
    let paths =
        fs::read_dir(layout.resolve_path(name)).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut stems: Vec<_> = paths.filter_map(|path| Some(path.file_stem()?.to_str()?.to_owned())).collect();
    stems.sort_unstable();
    stems
}

/// Reads the genesis file, with every change that the directory or one of its nodes has saved.
pub(crate) fn load_latest_configuration(layout: &Layout) -> Result<Arc<Configuration>, FileError> {
    let mut configuration = read_configuration(layout.get_genesis_file())?;
    for name in list_file_stems(layout, Layout::NODES_DIRECTORY) {
        // A node's copy is only a cache, and that node reports a damaged one when it starts.
        let _ = read_changes(&layout.get_data_directory(&name).join(CHANGES_FILE), &mut configuration);
    }
    Ok(configuration)
}

/// Returns the nodes that `listed_nodes` lacks: those of this directory, and those that a saved change introduces.
///
/// It skips files that it cannot read, so that a damaged directory's processes can still be stopped.
pub(crate) fn list_added_nodes(layout: &Layout, listed_nodes: &[NodeEndpoint]) -> Vec<NodeEndpoint> {
    let names = list_file_stems(layout, Layout::DESCRIPTORS_DIRECTORY).into_iter();
    let descriptors: Vec<NodeDescriptor> = names
        .filter(|name| listed_nodes.iter().all(|node| node.name != *name))
        .filter_map(|name| read_descriptor(&layout.get_descriptor_file(&name)).ok())
        .collect();
    let mut nodes: Vec<_> = (descriptors.iter().filter(|descriptor| layout.has_node(&descriptor.name)))
        .filter_map(|descriptor| Some(describe_node(layout, descriptor).ok()?.0))
        .collect();
    let Ok(configuration) = load_latest_configuration(layout) else { return nodes };
    let names_by_key: HashMap<_, _> = descriptors.into_iter().map(|node| (node.key, node.name)).collect();
    for address in configuration.list_addresses() {
        let key = address.key;
        if listed_nodes.iter().chain(&nodes).any(|node| node.key == key) {
            continue;
        }
        let role = match configuration.find_slot(&key).map(|slot| slot.committee) {
            Some(VenueCommittee::Decision) => Role::Decision,
            Some(VenueCommittee::Instruction) => Role::Instruction,
            None => Role::Settlement,
        };
        let create_name = || format!("{role}-{}", &key.to_string()[..KEY_DIGITS_IN_NAME]);
        nodes.push(NodeEndpoint {
            name: names_by_key.get(&key).cloned().unwrap_or_else(create_name),
            role,
            committee: role,
            key,
            address: address.address.clone(),
            metrics_url: None,
            operator_key_file: None,
        });
    }
    nodes
}
