//! The ceremony's steps for a gateway's replicas.

use anyhow::Result;
use vireo_genesis::{
    Layout, NodeAddresses, NodeDescriptor, PlaintextRoles, ReplicaLinks, ReplicaPlacement, add_replicas,
    format_replica_name, is_first_on_host, move_node,
};
use vireo_runtime::{NodeConfig, REPLICA_COUNT, Role, lock_directory};

use crate::{output::InvalidArgument, print_diagnostic};

/// Replicas with addresses of their own need links. With one address, they share a machine.
pub(super) fn create_links(
    addresses: &NodeAddresses,
    replica_addresses: Vec<String>,
) -> Result<ReplicaLinks> {
    if addresses.address.contains(',') && replica_addresses.is_empty() {
        return Err(
            InvalidArgument::new("--replica-addresses", "it is required if --address lists several").into()
        );
    }
    if let Some(address) =
        addresses.address.split(',').find(|address| replica_addresses.iter().any(|link| link == address))
    {
        return Err(
            InvalidArgument::new("--replica-addresses", format!("{address} is also in --address")).into()
        );
    }
    Ok(ReplicaLinks::new(replica_addresses)?)
}

/// Gives the stopped gateway `name` two more replicas, and signs a descriptor with `addresses`.
pub(super) fn replicate_gateway<Roles: PlaintextRoles>(
    layout: &Layout,
    name: &str,
    addresses: &NodeAddresses,
    links: &ReplicaLinks,
) -> Result<NodeDescriptor> {
    let config = NodeConfig::load(layout.get_config_file(name))?;
    if config.role != Role::Gateway || config.replica_index.is_some() {
        let reason =
            format!("{name} is not a gateway with one replica; `move-node` changes replicas' addresses");
        return Err(InvalidArgument::new("--name", reason).into());
    }
    let data_directory = layout.get_data_directory(name);
    let _lock = data_directory.exists().then(|| lock_directory(&data_directory)).transpose()?;
    // The first move refuses invalid addresses before any replica exists, and the second gives each replica its own.
    move_node::<Roles>(layout, name, addresses, |_| {})?;
    add_replicas(layout, name, ReplicaPlacement::Movable, |_, config| links.configure_replica(config))?;
    Ok(move_node::<Roles>(layout, name, addresses, |_| {})?)
}

/// Says which directory goes to which host, or warns that replicas share one.
pub(super) fn describe_placement(layout: &Layout, name: &str) -> Result<String> {
    let config = NodeConfig::load(layout.get_config_file(name))?;
    let shares_host = |index| !is_first_on_host(&NodeConfig { replica_index: Some(index), ..config.clone() });
    if config.replica_index.is_none() {
        return Ok(String::new());
    } else if (0..REPLICA_COUNT).any(shares_host) {
        print_diagnostic!(
            "warning: replicas of {name} share a host, and fail with it. Give --address and --replica-addresses three hosts"
        );
    }
    let describe_replica = |(address, index): (&String, u8)| {
        let process = format_replica_name(name, index);
        let directory = layout.get_node_directory(&process);
        layout.has_node(&process).then(|| format!("Replica {index} at {address}: {}\n", directory.display()))
    };
    Ok(config.replica_addresses.iter().zip(0..).filter_map(describe_replica).collect())
}
