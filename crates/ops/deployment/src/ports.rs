//! Loopback ports that neither another network nor an outgoing connection takes.
//!
//! A network reserves an aligned block of ports outside the kernel's ephemeral range. The reservation is a socket
//! bound to the block's first port, which every node inherits as its standard input. It therefore lasts exactly as
//! long as any of the network's processes, and covers the ports of nodes that are down.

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
use vireo_genesis::NodeAddresses;
use vireo_identity::Token;
use vireo_protocol::limits::SETTLEMENT_NODE_COUNT;
use vireo_runtime::{
    Addresses, NodeConfig, Role, read_json, read_toml, write_json, write_secret_json, write_toml,
};

use crate::{
    Endpoints, GatewayEndpoint, Layout, MemberEndpoint, NodeEndpoint, NodeId, discovery::update_front_ends,
};

const MAX_NODE_COUNT: usize = 255;
const MAX_GATEWAY_COUNT: usize = 64;
const BLOCK_PORT_COUNT: u16 = PortRange::for_block(0).count_ports() as u16;
const FIRST_PORT: u16 = 16 * BLOCK_PORT_COUNT;
const EPHEMERAL_RANGE_FILE: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// Assigns each node its ports, by its index in the profile.
#[derive(Clone, Copy)]
pub struct PortRange {
    first_port: u16,
    max_node_count: usize,
    max_gateway_count: usize,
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
        let (first_ephemeral_port, last_ephemeral_port) =
            read_ephemeral_range().with_context(|| format!("cannot read {EPHEMERAL_RANGE_FILE}"))?;
        let mut first_ports: Vec<_> =
            (FIRST_PORT..=u16::MAX - BLOCK_PORT_COUNT).step_by(BLOCK_PORT_COUNT.into()).collect();
        first_ports.shuffle(&mut rand::rng());
        first_ports.sort_by_key(|&port| {
            port <= last_ephemeral_port && port + BLOCK_PORT_COUNT > first_ephemeral_port
        });
        let block = first_ports.into_iter().find_map(|first_port| Self::reserve(first_port).ok());
        block.with_context(|| format!("no block of {BLOCK_PORT_COUNT} loopback ports is free"))
    }

    /// Reserves the block of a stopped network again. If it is taken, moves the network to another block.
    pub(crate) fn reserve_for_network(layout: &Layout) -> Result<Self> {
        let mut endpoints: Endpoints = read_json(layout.get_endpoints_file())?;
        let first_node = endpoints.nodes.first().context("the network has no node")?;
        let port = first_node.address.parse::<SocketAddr>().context("the network is not local")?.port();
        let block = Self::reserve(port - port % BLOCK_PORT_COUNT).or_else(|_| Self::reserve_any())?;
        // Each file is compared separately, which also completes a move that was interrupted.
        endpoints.nodes.par_iter().enumerate().try_for_each(|(index, node)| {
            let path = layout.get_config_file(&node.name);
            let stored_config: NodeConfig = read_toml(&path)?;
            let config = NodeConfig {
                listen_address: block.get_rpc_address(index),
                consensus_listen_address: block.get_consensus_address(index, node.role),
                rest_listen_address: stored_config.rest_listen_address.map(|_| block.get_rest_address(index)),
                fix_listen_address: stored_config.fix_listen_address.map(|_| block.get_fix_address(index)),
                metrics_listen_address: Some(block.get_metrics_address(index)),
                console_listen_address: stored_config
                    .console_listen_address
                    .map(|_| block.get_console_address()),
                ..stored_config.clone()
            };
            if config == stored_config { Ok(()) } else { write_toml(&path, &config) }
        })?;
        let (path, addresses) = (layout.get_addresses_file(), block.create_addresses(&endpoints.nodes));
        if read_json::<Addresses>(&path)? != addresses {
            write_json(&path, &addresses)?;
        }
        if endpoints.create_address_book() != addresses.rpc {
            for (index, node) in endpoints.nodes.iter_mut().enumerate() {
                node.address = addresses.rpc[&node.key].clone();
                node.metrics_url = Some(block.get_metrics_url(index));
            }
            endpoints.console_url = Some(block.get_console_url());
            update_front_ends(layout, &mut endpoints)?;
            write_secret_json(layout.get_endpoints_file(), &endpoints)?;
        }
        Ok(block)
    }

    fn reserve(first_port: u16) -> io::Result<Self> {
        let bind_port = |offset| TcpListener::bind((Ipv4Addr::LOCALHOST, first_port.saturating_add(offset)));
        let reservation = bind_port(0)?;
        (1..BLOCK_PORT_COUNT).try_for_each(|offset| bind_port(offset).map(drop))?;
        Ok(Self { range: PortRange::for_block(first_port), reservation })
    }

    /// Returns a standard input that keeps the block reserved.
    pub fn share_reservation(&self) -> io::Result<Stdio> {
        Ok(OwnedFd::from(self.reservation.try_clone()?).into())
    }
}

impl PortRange {
    const fn for_block(first_port: u16) -> Self {
        Self { first_port, max_node_count: MAX_NODE_COUNT, max_gateway_count: MAX_GATEWAY_COUNT }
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

    /// Fails if `nodes` do not fit in a block.
    pub fn check_capacity(nodes: &[NodeId]) -> Result<()> {
        let gateway_count =
            nodes.iter().filter(|id| matches!(id.get_role(), Role::Gateway | Role::Issuer)).count();
        ensure!(
            nodes.len() <= MAX_NODE_COUNT && gateway_count <= MAX_GATEWAY_COUNT,
            "one machine runs at most {MAX_NODE_COUNT} nodes with {MAX_GATEWAY_COUNT} gateways and issuers, got {} with {gateway_count}",
            nodes.len()
        );
        Ok(())
    }

    /// The reservation, the consensus ports and one port for each node come first.
    const fn get_front_end_offset(&self) -> usize {
        1 + SETTLEMENT_NODE_COUNT + self.max_node_count
    }

    /// Two ports for each gateway precede the console's, and one for each node's metrics follows it.
    const fn get_console_offset(&self) -> usize {
        self.get_front_end_offset() + 2 * self.max_gateway_count
    }

    const fn count_ports(&self) -> usize {
        self.get_console_offset() + 1 + self.max_node_count
    }

    pub fn get_node_addresses(&self, node_index: usize, role: Role) -> NodeAddresses {
        NodeAddresses {
            address: self.get_rpc_address(node_index).to_string(),
            consensus_address: self
                .get_consensus_address(node_index, role)
                .map(|address| address.to_string()),
        }
    }

    /// Sets the addresses that no descriptor holds. REST and FIX have no TLS here, so they stay on loopback.
    pub fn set_service_addresses(&self, node_index: usize, config: &mut NodeConfig) {
        let interface = config.listen_address.ip();
        let move_to_interface = |address: SocketAddr| SocketAddr::new(interface, address.port());
        config.metrics_listen_address = Some(move_to_interface(self.get_metrics_address(node_index)));
        // No trade depends on a challenger, and it sees only public data.
        if config.name == NodeId::Challenger(0).to_string() {
            config.console_listen_address = Some(move_to_interface(self.get_console_address()));
        }
        if matches!(config.role, Role::Gateway | Role::Issuer) {
            config.rest_listen_address = Some(self.get_rest_address(node_index));
        }
        if config.role == Role::Gateway {
            config.fix_listen_address = Some(self.get_fix_address(node_index));
        }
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

    pub(crate) fn get_metrics_url(&self, node_index: usize) -> String {
        format!("http://{}/metrics", self.get_metrics_address(node_index))
    }

    pub(crate) fn get_console_address(&self) -> SocketAddr {
        self.get_address(self.get_console_offset())
    }

    pub(crate) fn get_console_url(&self) -> String {
        format!("http://{}/", self.get_console_address())
    }

    /// `tokens` are in the order of `members`.
    pub fn list_gateways(
        &self,
        nodes: &[NodeEndpoint],
        members: &[MemberEndpoint],
        tokens: impl IntoIterator<Item = Token>,
    ) -> Result<Vec<GatewayEndpoint>> {
        let create_gateway = |(member, token): (&MemberEndpoint, Token)| {
            let index = nodes.iter().position(|node| node.name == member.gateway);
            let index = index.with_context(|| format!("no node is named {:?}", member.gateway))?;
            Ok(GatewayEndpoint {
                member_id: member.id.clone(),
                role: member.role,
                rest_url: format!("http://{}", self.get_rest_address(index)),
                token,
                fix_address: self.get_fix_address(index).to_string(),
            })
        };
        std::iter::zip(members, tokens).map(create_gateway).collect()
    }

    fn get_address(&self, offset: usize) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.first_port.saturating_add(offset as u16)).into()
    }

    pub(crate) fn create_addresses(&self, nodes: &[NodeEndpoint]) -> Addresses {
        let mut addresses = Addresses::default();
        for (index, node) in nodes.iter().enumerate() {
            addresses.rpc.insert(node.key, self.get_rpc_address(index).to_string());
            let consensus_address = self.get_consensus_address(index, node.role);
            addresses.consensus.extend(consensus_address.map(|address| (node.key, address.to_string())));
        }
        addresses
    }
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
        assert!(PortBlock::reserve(first_port).is_err());
        assert_ne!(PortBlock::reserve_any().unwrap().first_port, first_port);
        drop(shared_reservation);
    }
}
