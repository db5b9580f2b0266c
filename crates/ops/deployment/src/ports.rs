//! Loopback ports that neither another network nor an outgoing connection takes.
//!
//! A network reserves an aligned block of ports outside the kernel's ephemeral range. The reservation is a socket
//! bound to the block's first port, which every node inherits as its standard input. It therefore lasts exactly as
//! long as any of the network's processes, and covers the ports of nodes that are down.
//!
//! A network that one block cannot hold also takes the next one, for its replicas. Only their listeners keep it taken.

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    ops::Deref,
    os::fd::OwnedFd,
    process::Stdio,
};

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use rayon::prelude::*;
use vireo_genesis::{NodeAddresses, ReplicaPlacement, add_replicas};
use vireo_protocol::limits::SETTLEMENT_NODE_COUNT;
use vireo_runtime::{
    Addresses, NodeConfig, REPLICA_COUNT, Role, read_json, read_toml, write_json, write_toml,
};

use crate::{
    Endpoints, Layout, NodeEndpoint, NodeId, ReplicaCount,
    discovery::{apply_sites, update_addresses, update_front_ends},
};

const NODES_PER_BLOCK: usize = 255;
const GATEWAYS_PER_BLOCK: usize = 64;
const MAX_BLOCK_COUNT: usize = 2;
const PORTS_PER_REPLICA: usize = 5;
const PORTS_PER_GATEWAY: usize = PORTS_PER_REPLICA * REPLICA_COUNT as usize;
const BLOCK_PORT_COUNT: u16 = PortRange::for_blocks(0, 1).count_ports() as u16;
const FIRST_PORT: u16 = 8 * BLOCK_PORT_COUNT;
const EPHEMERAL_RANGE_FILE: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// Assigns each node its ports, by its index in the profile.
#[derive(Clone, Copy)]
pub struct PortRange {
    first_port: u16,
    max_node_count: usize,
    max_gateway_count: usize,
}

/// The loopback addresses of one replica.
pub struct ReplicaPorts {
    pub rpc: SocketAddr,
    pub metrics: SocketAddr,
    pub rest: SocketAddr,
    pub fix: SocketAddr,
    /// Where the other replicas reach it.
    pub replica: SocketAddr,
}

pub struct PortBlock {
    range: PortRange,
    reservation: TcpListener,
}

impl Deref for PortBlock {
    type Target = PortRange;

    fn deref(&self) -> &PortRange {
        &self.range
    }
}

impl PortBlock {
    /// Reserves a free block at random. It overlaps the ephemeral range only if no other block is free.
    pub fn reserve_any() -> Result<Self> {
        Self::reserve_any_blocks(1)
    }

    /// Like [`Self::reserve_any`], with ports for all of `nodes`.
    pub fn reserve_for_nodes(nodes: &[NodeId]) -> Result<Self> {
        Self::reserve_any_blocks(count_blocks(nodes.iter().map(|id| id.get_role()))?)
    }

    fn reserve_any_blocks(block_count: usize) -> Result<Self> {
        let port_count = BLOCK_PORT_COUNT * block_count as u16;
        let (first_ephemeral_port, last_ephemeral_port) =
            read_ephemeral_range().with_context(|| format!("cannot read {EPHEMERAL_RANGE_FILE}"))?;
        let mut first_ports: Vec<_> =
            (FIRST_PORT..=u16::MAX - port_count).step_by(BLOCK_PORT_COUNT.into()).collect();
        first_ports.shuffle(&mut rand::rng());
        first_ports
            .sort_by_key(|&port| port <= last_ephemeral_port && port + port_count > first_ephemeral_port);
        let block =
            first_ports.into_iter().find_map(|first_port| Self::reserve(first_port, block_count).ok());
        block.with_context(|| format!("no block of {port_count} loopback ports is free"))
    }

    /// Reserves the block of a stopped network again. If it is taken, moves the network to another block.
    pub(crate) fn reserve_for_network(layout: &Layout) -> Result<Self> {
        let mut endpoints: Endpoints = read_json(layout.get_endpoints_file())?;
        let first_node = endpoints.nodes.first().context("the network has no node")?;
        let port = first_node.address.parse::<SocketAddr>().context("the network is not local")?.port();
        let first_port = port.saturating_sub(PortRange::for_blocks(0, 1).get_rpc_address(0).port());
        let block_count = count_blocks(endpoints.nodes.iter().map(|node| node.role))?;
        let block =
            Self::reserve(first_port, block_count).or_else(|_| Self::reserve_any_blocks(block_count))?;
        // Each file is compared separately, which also completes a move that was interrupted.
        let (stored_endpoints, replica_count) =
            (endpoints.clone(), endpoints.replica_count.unwrap_or_default());
        endpoints.nodes.par_iter_mut().enumerate().try_for_each(|(index, node)| {
            let address_list = block.move_node(layout, index, &node.name, replica_count)?;
            update_addresses(layout, node, &address_list).map(drop)
        })?;
        let (path, addresses) = (layout.get_addresses_file(), block.create_addresses(&endpoints.nodes));
        if read_json::<Addresses>(&path)? != addresses {
            write_json(&path, &addresses)?;
        }
        if endpoints != stored_endpoints || endpoints.gateways.iter().any(|entry| entry.rest_urls.is_empty())
        {
            endpoints.console_url = Some(block.get_console_url());
            apply_sites(layout, &mut endpoints.nodes);
            update_front_ends(layout, &mut endpoints)?;
            endpoints.write(layout)?;
        }
        Ok(block)
    }

    /// Gives the processes of node `name` their ports in this block, after it has added any replicas that a gateway
    /// lacks. Returns the node's entry in an address book.
    fn move_node(
        &self,
        layout: &Layout,
        index: usize,
        name: &str,
        replica_count: ReplicaCount,
    ) -> Result<String> {
        let stored_config: NodeConfig = read_toml(layout.get_config_file(name))?;
        let has_replicas = stored_config.replica_index.is_some();
        if stored_config.role == Role::Gateway && !has_replicas && replica_count == ReplicaCount::Three {
            add_replicas(layout, name, ReplicaPlacement::OneDirectory, |_, config| {
                self.set_listeners(index, config)
            })?;
        }
        let mut addresses = Vec::new();
        for process in layout.list_processes(name) {
            let path = layout.get_config_file(&process);
            let stored_config: NodeConfig = read_toml(&path)?;
            let mut config = stored_config.clone();
            self.set_listeners(index, &mut config);
            if config != stored_config {
                write_toml(&path, &config)?;
            }
            addresses.push(config.listen_address.to_string());
        }
        Ok(addresses.join(","))
    }

    fn reserve(first_port: u16, block_count: usize) -> io::Result<Self> {
        let end_port = first_port.checked_add(BLOCK_PORT_COUNT * block_count as u16);
        let end_port = end_port.ok_or(io::ErrorKind::AddrNotAvailable)?;
        let bind_port = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        let reservation = bind_port(first_port)?;
        (first_port + 1..end_port).try_for_each(|port| bind_port(port).map(drop))?;
        Ok(Self { range: PortRange::for_blocks(first_port, block_count), reservation })
    }

    /// Returns a standard input that keeps the block reserved.
    pub fn share_reservation(&self) -> io::Result<Stdio> {
        Ok(OwnedFd::from(self.reservation.try_clone()?).into())
    }
}

impl PortRange {
    const fn for_blocks(first_port: u16, block_count: usize) -> Self {
        let (max_node_count, max_gateway_count) =
            (NODES_PER_BLOCK * block_count, GATEWAYS_PER_BLOCK * block_count);
        Self { first_port, max_node_count, max_gateway_count }
    }

    /// Returns a range that nothing reserves, for `node_count` nodes of any role.
    pub fn new(first_port: u16, node_count: usize) -> Result<Self> {
        let range = Self { first_port, max_node_count: node_count, max_gateway_count: node_count };
        let max_first_port = usize::from(u16::MAX) - range.count_ports();
        ensure!(
            usize::from(first_port) <= max_first_port,
            "first_port must be at most {max_first_port}, got {first_port}"
        );
        Ok(range)
    }

    /// Fails if `nodes` do not fit on one machine.
    pub fn check_capacity(nodes: &[NodeId]) -> Result<()> {
        count_blocks(nodes.iter().map(|id| id.get_role())).map(drop)
    }

    /// The reservation, the consensus ports and one port for each node come first.
    const fn get_front_end_offset(&self) -> usize {
        1 + SETTLEMENT_NODE_COUNT + self.max_node_count
    }

    /// Two ports for each gateway precede the console's, and one for each node's metrics follows it.
    const fn get_console_offset(&self) -> usize {
        self.get_front_end_offset() + 2 * self.max_gateway_count
    }

    /// The ports of replicas come last, so that the others are those of a network with one replica.
    const fn get_replica_offset(&self) -> usize {
        self.get_console_offset() + 1 + self.max_node_count
    }

    const fn count_ports(&self) -> usize {
        self.get_replica_offset() + self.max_gateway_count * PORTS_PER_GATEWAY
    }

    /// Replica 0 keeps the gateway's ports for calls and metrics.
    pub fn get_replica_ports(&self, node_index: usize, replica_index: u8) -> ReplicaPorts {
        let offset = self.get_replica_offset()
            + node_index % self.max_gateway_count * PORTS_PER_GATEWAY
            + usize::from(replica_index) * PORTS_PER_REPLICA;
        let [rpc, metrics, rest, fix, replica]: [_; PORTS_PER_REPLICA] =
            std::array::from_fn(|index| self.get_address(offset + index));
        let (rpc, metrics) = match replica_index {
            0 => (self.get_rpc_address(node_index), self.get_metrics_address(node_index)),
            _ => (rpc, metrics),
        };
        ReplicaPorts { rpc, metrics, rest, fix, replica }
    }

    /// Moves each listener of `config` to its loopback port.
    pub fn set_listeners(&self, node_index: usize, config: &mut NodeConfig) {
        let (rpc, metrics, rest, fix) = match config.replica_index {
            Some(replica_index) => {
                let ports = self.get_replica_ports(node_index, replica_index);
                config.shared_rest_address =
                    config.rest_listen_address.map(|_| self.get_rest_address(node_index));
                config.shared_fix_address =
                    config.fix_listen_address.map(|_| self.get_fix_address(node_index));
                config.replica_listen_address = Some(ports.replica);
                config.replica_addresses = (0..REPLICA_COUNT)
                    .map(|index| self.get_replica_ports(node_index, index).replica.to_string())
                    .collect();
                (ports.rpc, ports.metrics, ports.rest, ports.fix)
            }
            None => (
                self.get_rpc_address(node_index),
                self.get_metrics_address(node_index),
                self.get_rest_address(node_index),
                self.get_fix_address(node_index),
            ),
        };
        config.listen_address = rpc;
        config.consensus_listen_address = self.get_consensus_address(node_index, config.role);
        config.metrics_listen_address = Some(metrics);
        config.rest_listen_address = config.rest_listen_address.map(|_| rest);
        config.fix_listen_address = config.fix_listen_address.map(|_| fix);
        config.console_listen_address = config.console_listen_address.map(|_| self.get_console_address());
    }

    pub fn get_node_addresses(&self, node_index: usize, role: Role) -> NodeAddresses {
        NodeAddresses {
            address: self.get_rpc_address(node_index).to_string(),
            consensus_address: self
                .get_consensus_address(node_index, role)
                .map(|address| address.to_string()),
        }
    }

    /// Turns on the services of a new node's role, at their loopback ports.
    pub fn enable_services(&self, node_index: usize, config: &mut NodeConfig) {
        // No trade depends on a challenger, and it sees only public data.
        let has_console = config.name == NodeId::Challenger(0).to_string();
        config.console_listen_address = has_console.then(|| self.get_console_address());
        config.rest_listen_address =
            matches!(config.role, Role::Gateway | Role::Issuer).then(|| self.get_rest_address(node_index));
        config.fix_listen_address = (config.role == Role::Gateway).then(|| self.get_fix_address(node_index));
        self.set_listeners(node_index, config);
    }

    pub fn get_rpc_address(&self, node_index: usize) -> SocketAddr {
        self.get_address(1 + SETTLEMENT_NODE_COUNT + node_index)
    }

    /// The settlement nodes come first in every profile.
    pub fn get_consensus_address(&self, node_index: usize, role: Role) -> Option<SocketAddr> {
        (role == Role::Settlement).then(|| self.get_address(1 + node_index))
    }

    /// The gateways and the issuer are consecutive in every profile, so their indexes differ modulo `max_gateway_count`.
    pub(crate) fn get_rest_address(&self, node_index: usize) -> SocketAddr {
        self.get_address(self.get_front_end_offset() + node_index % self.max_gateway_count)
    }

    pub(crate) fn get_fix_address(&self, node_index: usize) -> SocketAddr {
        self.get_address(
            self.get_front_end_offset() + self.max_gateway_count + node_index % self.max_gateway_count,
        )
    }

    pub(crate) fn get_metrics_address(&self, node_index: usize) -> SocketAddr {
        self.get_address(self.get_console_offset() + 1 + node_index)
    }

    pub(crate) fn get_console_address(&self) -> SocketAddr {
        self.get_address(self.get_console_offset())
    }

    pub(crate) fn get_console_url(&self) -> String {
        format!("http://{}/", self.get_console_address())
    }

    fn get_address(&self, offset: usize) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.first_port + offset as u16).into()
    }

    pub(crate) fn create_addresses(&self, nodes: &[NodeEndpoint]) -> Addresses {
        let mut addresses = Addresses::default();
        for (index, node) in nodes.iter().enumerate() {
            addresses.rpc.insert(node.key, node.join_addresses());
            let consensus_address = self.get_consensus_address(index, node.role);
            addresses.consensus.extend(consensus_address.map(|address| (node.key, address.to_string())));
        }
        addresses
    }
}

/// Returns the number of blocks that nodes of `roles` need.
fn count_blocks(roles: impl ExactSizeIterator<Item = Role>) -> Result<usize> {
    let node_count = roles.len();
    let gateway_count = roles.filter(|role| matches!(role, Role::Gateway | Role::Issuer)).count();
    let block_count = node_count.div_ceil(NODES_PER_BLOCK).max(gateway_count.div_ceil(GATEWAYS_PER_BLOCK));
    ensure!(
        block_count <= MAX_BLOCK_COUNT,
        "one machine runs at most {} nodes with {} gateways and issuers, got {node_count} with {gateway_count}",
        NODES_PER_BLOCK * MAX_BLOCK_COUNT,
        GATEWAYS_PER_BLOCK * MAX_BLOCK_COUNT
    );
    Ok(block_count)
}

fn read_ephemeral_range() -> Result<(u16, u16)> {
    let text = fs::read_to_string(EPHEMERAL_RANGE_FILE)?;
    let (first, last) = text.trim().split_once('\t').context("expected two ports")?;
    Ok((first.parse()?, last.parse()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_a_block_reserved_while_a_shared_reservation_exists() {
        let block = PortBlock::reserve_any().unwrap();
        let (first_port, shared_reservation) = (block.first_port, block.share_reservation().unwrap());
        drop(block);
        assert!(PortBlock::reserve(first_port, 1).is_err());
        assert_ne!(PortBlock::reserve_any().unwrap().first_port, first_port);
        drop(shared_reservation);
    }

    #[test]
    fn reserve_no_block_that_ends_beyond_the_last_port() {
        let error = PortBlock::reserve(u16::MAX - BLOCK_PORT_COUNT / 2, 1).err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::AddrNotAvailable);
    }

    #[test]
    fn give_each_listener_of_75_dealers_gateways_its_own_port() {
        let nodes = crate::Profile::parse_argument("12x75x16").unwrap().list_nodes();
        let block_count = count_blocks(nodes.iter().map(|id| id.get_role())).unwrap();
        let range = PortRange::for_blocks(FIRST_PORT, block_count);
        let mut addresses = vec![range.get_console_address()];
        for (index, id) in nodes.iter().enumerate() {
            addresses.extend(range.get_consensus_address(index, id.get_role()));
            if matches!(id.get_role(), Role::Gateway | Role::Issuer) {
                addresses.extend([range.get_rest_address(index), range.get_fix_address(index)]);
                for replica_index in 0..REPLICA_COUNT {
                    let ReplicaPorts { rpc, metrics, rest, fix, replica } =
                        range.get_replica_ports(index, replica_index);
                    addresses.extend([rpc, metrics, rest, fix, replica]);
                }
            } else {
                addresses.extend([range.get_rpc_address(index), range.get_metrics_address(index)]);
            }
        }

        let ports = std::collections::BTreeSet::from_iter(addresses.iter().map(SocketAddr::port));
        assert_eq!(ports.len(), addresses.len());
        assert!(ports.iter().all(|port| (FIRST_PORT + 1..FIRST_PORT + 2 * BLOCK_PORT_COUNT).contains(port)));
    }
}
