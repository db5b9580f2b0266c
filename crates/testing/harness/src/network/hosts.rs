//! Places the nodes of a test network on several machines.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use rayon::prelude::*;
use serde::Deserialize;
use vireo_ceremony::{AllRoles, NodeAddresses, move_node};
use vireo_deployment::{NodeId, PortRange};
use vireo_runtime::{FileError, NodeConfig, Role, create_private_directory, read_toml};

use super::{Endpoints, Layout, NetworkSpec};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HostsFile {
    /// The network uses the same range of ports on every host.
    first_port: u16,
    groups: Vec<HostGroup>,
}

/// Its nodes are spread round robin over its hosts.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HostGroup {
    hosts: Vec<String>,
    /// Names, or their leading parts such as `decision` or `decision-3`. A node is in the first group that matches.
    nodes: Vec<String>,
    worker_thread_count: usize,
}

struct PlacedNode {
    id: NodeId,
    host: String,
    worker_thread_count: usize,
}

/// The host of each node of one [`NetworkSpec`].
pub struct Placement {
    ports: PortRange,
    nodes: Vec<PlacedNode>,
}

impl Placement {
    /// Holds one subdirectory for each host.
    pub const HOSTS_DIRECTORY: &str = "hosts";

    pub fn load(path: &Path, spec: &NetworkSpec) -> Result<Self, FileError> {
        Self::new(&read_toml(path)?, spec)
            .map_err(|error| FileError::Invalid { path: path.to_owned(), reason: error.to_string() })
    }

    fn new(file: &HostsFile, spec: &NetworkSpec) -> Result<Self> {
        for (index, group) in file.groups.iter().enumerate() {
            ensure!(!group.hosts.is_empty(), "groups[{index}].hosts is empty");
            for host in &group.hosts {
                let is_valid = host.starts_with(|first: char| first.is_ascii_alphanumeric())
                    && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
                ensure!(
                    is_valid,
                    "groups[{index}].hosts has {host:?}, expected a host name or an IPv4 address"
                );
            }
        }
        let mut node_counts = vec![0; file.groups.len()];
        let place_node = |id: NodeId| {
            let name = format!("{id}-");
            let is_match =
                |group: &HostGroup| group.nodes.iter().any(|part| name.starts_with(&format!("{part}-")));
            let index =
                file.groups.iter().position(is_match).ok_or_else(|| anyhow!("no group has node {id}"))?;
            let HostGroup { ref hosts, worker_thread_count, .. } = file.groups[index];
            let host = hosts[node_counts[index] % hosts.len()].clone();
            node_counts[index] += 1;
            Ok(PlacedNode { id, host, worker_thread_count })
        };
        let nodes: Vec<_> = spec.list_nodes().into_iter().map(place_node).collect::<Result<_>>()?;
        Ok(Self { ports: PortRange::new(file.first_port, nodes.len())?, nodes })
    }

    pub(super) fn get_ports(&self) -> PortRange {
        self.ports
    }

    /// Returns each host's nodes.
    fn list_hosts(&self) -> BTreeMap<&str, Vec<NodeId>> {
        let mut hosts = BTreeMap::<_, Vec<_>>::new();
        self.nodes.iter().for_each(|node| hosts.entry(node.host.as_str()).or_default().push(node.id));
        hosts
    }

    pub fn count_hosts(&self) -> usize {
        self.list_hosts().len()
    }

    pub(super) fn move_nodes(&self, layout: &Layout) -> Result<()> {
        self.nodes.par_iter().enumerate().try_for_each(|(index, node)| {
            let format_address = |address: std::net::SocketAddr| format!("{}:{}", node.host, address.port());
            let addresses = NodeAddresses {
                address: format_address(self.ports.get_rpc_address(index)),
                consensus_address: self
                    .ports
                    .get_consensus_address(index, node.id.get_role())
                    .map(format_address),
            };
            let adjust_config = |config: &mut NodeConfig| {
                config.worker_thread_count = node.worker_thread_count;
                self.ports.set_service_addresses(index, config);
            };
            Ok(move_node::<AllRoles>(layout, &node.id.to_string(), &addresses, adjust_config).map(drop)?)
        })
    }

    /// Moves each node's files into its host's directory, beside copies of the shared files that it may read.
    pub(super) fn write_host_directories(&self, layout: &Layout, endpoints: &Endpoints) -> Result<()> {
        let mut endpoints =
            Endpoints { members: Vec::new(), gateways: Vec::new(), issuers: Vec::new(), ..endpoints.clone() };
        endpoints.nodes.iter_mut().for_each(|node| node.operator_key_file = None);
        self.list_hosts().into_par_iter().try_for_each(|(host, nodes)| {
            let directory = layout.resolve_path(Self::HOSTS_DIRECTORY).join(host);
            let write_directory = || {
                create_private_directory(&directory.join(Layout::NODES_DIRECTORY))?;
                let host_layout = Layout::new(&directory)?;
                for name in nodes.iter().map(NodeId::to_string) {
                    fs::rename(layout.get_node_directory(&name), host_layout.get_node_directory(&name))?;
                }
                let has_market = nodes.iter().any(|id| id.get_role() != Role::Settlement);
                let market_file = has_market.then_some(Layout::MARKET_FILE);
                for name in [Layout::PLAN_FILE, Layout::GENESIS_FILE, Layout::ADDRESSES_FILE]
                    .into_iter()
                    .chain(market_file)
                {
                    fs::copy(layout.resolve_path(name), host_layout.resolve_path(name))?;
                }
                endpoints.write(&host_layout)
            };
            write_directory().with_context(|| format!("cannot write {}", directory.display()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{network::Profile, sandbox::create_sandbox_spec};

    fn assign_nodes(groups: &[(&[&str], &[&str])]) -> Result<Placement> {
        let to_strings = |texts: &[&str]| texts.iter().map(|text| text.to_string()).collect();
        let groups = groups.iter().map(|(hosts, nodes)| HostGroup {
            hosts: to_strings(hosts),
            nodes: to_strings(nodes),
            worker_thread_count: 2,
        });
        Placement::new(
            &HostsFile { first_port: 9000, groups: groups.collect() },
            &create_sandbox_spec(Profile::Small),
        )
    }

    #[test]
    fn spread_each_node_over_the_hosts_of_its_first_matching_group() {
        let others = ["decision", "instruction", "gateway", "issuer", "challenger", "quoter"];
        let placement =
            assign_nodes(&[(&["a"], &["settlement-1"]), (&["b", "c"], &["settlement"]), (&["d"], &others)])
                .unwrap();
        let hosts = placement.list_hosts();
        assert_eq!(hosts["a"], [NodeId::Settlement(1)]);
        assert_eq!(hosts["b"][..2], [NodeId::Settlement(0), NodeId::Settlement(3)]);
        assert_eq!(hosts.values().map(Vec::len).collect::<Vec<_>>(), [1, 8, 7, 34]);
    }

    #[test]
    fn refuse_an_unplaced_node_and_a_host_that_is_a_path() {
        let describe_error = |groups| assign_nodes(groups).err().unwrap().to_string();
        assert_eq!(describe_error(&[(&["a"], &["settlement"])]), "no group has node decision-0-0");
        assert!(describe_error(&[(&[".."], &["settlement"])]).starts_with("groups[0].hosts has"));
    }
}
