//! Whether a node holds a slot, as far as the changes that a directory has saved show.

use std::{fs, sync::Arc};

use vireo_crypto::PublicKey;
use vireo_genesis::Plan;
use vireo_protocol::Configuration;
use vireo_runtime::{CHANGES_FILE, FileError, Role, read_changes, read_configuration};

use crate::{Layout, NodeEndpoint};

/// In the data directory of each node that follows the market.
const MARKET_UPDATES_FILE: &str = "market-updates.json";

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
    /// Gateways and challengers hold no slot, and count as current. See [`list_candidate_gateways`].
    pub(crate) fn find(configuration: &Configuration, node: &NodeEndpoint) -> Self {
        if node.role == Role::Issuer {
            let accounts = configuration.get_accounts();
            return match accounts.find_issuer_account(&node.key) {
                Some(account) if accounts.get_issuer_key(account) == node.key => Self::Current,
                Some(_) => Self::Replaced,
                None => Self::Candidate,
            };
        }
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

/// Returns the gateways that have joined since genesis, and that none of the markets of the directory's nodes names.
///
/// Such a gateway gets no market update, and so cannot become ready. Without a saved update, it returns none.
pub(crate) fn list_candidate_gateways(layout: &Layout, nodes: &[NodeEndpoint]) -> Vec<PublicKey> {
    let Ok(plan) = Plan::load(&layout.get_plan_file()) else { return Vec::new() };
    let gateways =
        nodes.iter().filter(|node| node.role == Role::Gateway && !plan.gateways.contains(&node.name));
    let mut keys = Vec::from_iter(gateways.map(|node| node.key));
    let names = list_file_stems(layout, Layout::NODES_DIRECTORY);
    let paths = names.iter().map(|name| layout.get_data_directory(name).join(MARKET_UPDATES_FILE));
    let mut has_updates = false;
    for path in paths {
        if keys.is_empty() {
            break;
        }
        // This crate has no market types, and an admission is the only text that holds a gateway's key.
        if let Ok(text) = fs::read_to_string(path) {
            has_updates |= text.contains("ledger_time_ms");
            keys.retain(|key| !text.contains(&key.to_string()));
        }
    }
    if has_updates { keys } else { Vec::new() }
}

/// Returns the sorted names of the directories, and the stems of the files, in the subdirectory `name`, which may be absent.
pub(crate) fn list_file_stems(layout: &Layout, name: &str) -> Vec<String> {
    let paths =
        fs::read_dir(layout.resolve_path(name)).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut stems: Vec<_> = paths
        .filter_map(|path| {
            let name = if path.is_dir() { path.file_name() } else { path.file_stem() };
            Some(name?.to_str()?.to_owned())
        })
        .collect();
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
