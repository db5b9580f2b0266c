//! Places the nodes of a test network on several machines.

use std::{collections::BTreeMap, fs, net::SocketAddr, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use rayon::prelude::*;
use serde::Deserialize;
use vireo_ceremony::{AllRoles, NodeAddresses, ReplicaPlacement, add_replicas, check_name, move_node};
use vireo_deployment::{NodeId, PortRange};
use vireo_market::messages::get_coordinator_index;
use vireo_protocol::VenueId;
use vireo_runtime::{FileError, NodeConfig, Role, create_private_directory, read_toml};

use super::{Endpoints, Layout, NetworkSpec};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HostsFile {
    /// The network uses the same range of ports on every host.
    first_port: u16,
    groups: Vec<HostGroup>,
    /// The hosts at each site.
    #[serde(default)]
    sites: BTreeMap<String, Vec<String>>,
}

/// Its processes are spread round robin over its hosts, so a gateway's replicas get consecutive ones.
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
    group_index: usize,
    /// The name and the host of each process.
    processes: Vec<(String, String)>,
    worker_thread_count: usize,
}

/// The host of each node of one [`NetworkSpec`].
pub struct Placement {
    ports: PortRange,
    nodes: Vec<PlacedNode>,
    hosts_by_site: BTreeMap<String, Vec<String>>,
}

impl HostsFile {
    fn check_sites(&self) -> Result<()> {
        let hosts: Vec<_> = self.groups.iter().flat_map(|group| &group.hosts).collect();
        for (site, site_hosts) in &self.sites {
            check_name(site).map_err(|reason| anyhow!("sites: {reason}"))?;
            for host in site_hosts {
                ensure!(hosts.contains(&host), "sites.{site} lists {host:?}, which is in no group");
            }
        }
        for host in hosts.into_iter().filter(|_| !self.sites.is_empty()) {
            let site_count = self.sites.values().filter(|site_hosts| site_hosts.contains(host)).count();
            ensure!(site_count == 1, "host {host} is in {site_count} sites, expected 1");
        }
        Ok(())
    }

    fn find_site(&self, host: &String) -> Option<&String> {
        self.sites.iter().find_map(|(site, hosts)| hosts.contains(host).then_some(site))
    }

    /// Rotates each venue's committees over their hosts, so that the first leaders are spread evenly, and a prover is at
    /// the site of its coordinator. Leaders send most of a venue's bytes, and round robin can put all on one host.
    ///
    /// A committee whose members are in several groups keeps its hosts.
    fn spread_leaders(&self, nodes: &mut [PlacedNode]) {
        let get_committee = |node: &PlacedNode| match node.id {
            NodeId::Decision(venue, _) | NodeId::Instruction(venue, _) => Some((node.id.get_role(), venue)),
            _ => None,
        };
        let mut leader_hosts = Vec::<String>::new();
        for members in nodes.chunk_by_mut(|left, right| get_committee(left) == get_committee(right)) {
            let Some((role, venue)) = get_committee(&members[0]) else { continue };
            let leader_index = get_coordinator_index(venue as VenueId);
            let mut hosts = Vec::from_iter(members.iter().map(|member| member.processes[0].1.clone()));
            let is_in_one_group = members.iter().all(|member| member.group_index == members[0].group_index);
            // A venue's instruction quorum follows its decision committee.
            let coordinator_host = leader_hosts.last().filter(|_| role == Role::Instruction);
            let compute_cost = |rotation: &usize| {
                let host = &hosts[(leader_index + rotation) % hosts.len()];
                let is_at_site = |other: &String| self.find_site(other) == self.find_site(host);
                (
                    coordinator_host.is_some_and(|other| !is_at_site(other)),
                    leader_hosts.iter().filter(|other| is_at_site(other)).count(),
                    leader_hosts.iter().filter(|other| *other == host).count(),
                )
            };
            let rotation = (0..hosts.len()).filter(|_| is_in_one_group).min_by_key(compute_cost);
            hosts.rotate_left(rotation.unwrap_or(0));
            leader_hosts.push(hosts[leader_index].clone());
            members.iter_mut().zip(hosts).for_each(|(member, host)| member.processes[0].1 = host);
        }
    }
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
        file.check_sites()?;
        let mut process_counts = vec![0; file.groups.len()];
        let place_node = |id: NodeId| {
            let name = format!("{id}-");
            let is_match =
                |group: &HostGroup| group.nodes.iter().any(|part| name.starts_with(&format!("{part}-")));
            let index =
                file.groups.iter().position(is_match).ok_or_else(|| anyhow!("no group has node {id}"))?;
            let HostGroup { ref hosts, worker_thread_count, .. } = file.groups[index];
            let free_hosts = hosts.iter().cycle().skip(process_counts[index]).cloned();
            let processes: Vec<_> = spec.topology.list_processes(id).into_iter().zip(free_hosts).collect();
            process_counts[index] += processes.len();
            Ok(PlacedNode { id, group_index: index, processes, worker_thread_count })
        };
        let mut nodes: Vec<_> = spec.list_nodes().into_iter().map(place_node).collect::<Result<_>>()?;
        file.spread_leaders(&mut nodes);
        Ok(Self {
            ports: PortRange::new(file.first_port, nodes.len())?,
            nodes,
            hosts_by_site: file.sites.clone(),
        })
    }

    /// Returns each host's processes, and their nodes.
    fn list_hosts(&self) -> BTreeMap<&str, Vec<(&str, NodeId)>> {
        let mut hosts = BTreeMap::<_, Vec<_>>::new();
        for node in &self.nodes {
            for (name, host) in &node.processes {
                hosts.entry(host.as_str()).or_default().push((name.as_str(), node.id));
            }
        }
        hosts
    }

    /// Returns each site's processes.
    pub(super) fn list_sites(&self) -> BTreeMap<String, Vec<String>> {
        let processes = self.list_hosts();
        let list_names = |hosts: &[String]| {
            let site_processes = hosts.iter().filter_map(|host| processes.get(host.as_str())).flatten();
            site_processes.map(|(name, _)| name.to_string()).collect()
        };
        self.hosts_by_site.iter().map(|(site, hosts)| (site.clone(), list_names(hosts))).collect()
    }

    pub fn count_hosts(&self) -> usize {
        self.list_hosts().len()
    }

    pub(super) fn move_nodes(&self, layout: &Layout) -> Result<()> {
        self.nodes.par_iter().enumerate().try_for_each(|(index, node)| self.move_node(layout, index, node))
    }

    fn move_node(&self, layout: &Layout, index: usize, node: &PlacedNode) -> Result<()> {
        let (name, hosts) = (node.id.to_string(), node.processes.iter().map(|(_, host)| host));
        let list_addresses = |get_port: &dyn Fn(u8) -> SocketAddr| -> Vec<_> {
            hosts
                .clone()
                .zip(0..)
                .map(|(host, replica)| format!("{host}:{}", get_port(replica).port()))
                .collect()
        };
        let consensus_address = self.ports.get_consensus_address(index, node.id.get_role());
        let addresses = NodeAddresses {
            address: list_addresses(&|replica| self.ports.get_replica_ports(index, replica).rpc).join(","),
            consensus_address: consensus_address.map(|address| list_addresses(&|_| address).join(",")),
        };
        let replica_addresses =
            list_addresses(&|replica| self.ports.get_replica_ports(index, replica).replica);
        if node.processes.len() > 1 {
            add_replicas(layout, &name, ReplicaPlacement::Movable, |_, config| {
                self.ports.set_listeners(index, config)
            })?;
        }
        // REST and FIX have no TLS here, so they stay on loopback.
        let adjust_config = |config: &mut NodeConfig| {
            let interface = config.listen_address.ip();
            config.worker_thread_count = node.worker_thread_count;
            self.ports.set_listeners(index, config);
            let optional_listeners = [
                &mut config.consensus_listen_address,
                &mut config.replica_listen_address,
                &mut config.metrics_listen_address,
                &mut config.console_listen_address,
            ];
            let listeners = optional_listeners.into_iter().flatten().chain([&mut config.listen_address]);
            listeners.for_each(|listener| listener.set_ip(interface));
            if config.replica_index.is_some() {
                config.replica_addresses.clone_from(&replica_addresses);
            }
        };
        Ok(move_node::<AllRoles>(layout, &name, &addresses, adjust_config).map(drop)?)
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
                for (name, _) in &nodes {
                    fs::rename(layout.get_node_directory(name), host_layout.get_node_directory(name))?;
                }
                let has_market = nodes.iter().any(|(_, id)| id.get_role() != Role::Settlement);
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
            &HostsFile { first_port: 9000, groups: groups.collect(), sites: BTreeMap::new() },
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
        assert_eq!(hosts["a"], [("settlement-1", NodeId::Settlement(1))]);
        assert_eq!(
            hosts["b"][..2],
            [("settlement-0", NodeId::Settlement(0)), ("settlement-3", NodeId::Settlement(3))]
        );
        assert_eq!(hosts.values().map(Vec::len).collect::<Vec<_>>(), [1, 8, 7, 40]);
    }

    #[test]
    fn spread_the_first_leaders_and_put_each_prover_at_the_site_of_its_coordinator() {
        const SITE_COUNT: usize = 4;
        let venue_count = Profile::Full.get_venue_count();
        let shared_group: &[&[&str]] = &[&["decision", "instruction"]];
        for role_groups in [shared_group, &[&["decision"], &["instruction"]]] {
            for host_count in [4, 8, 12, 16] {
                let hosts = Vec::from_iter((0..host_count).map(|index| format!("v{index}")));
                let create_group = |roles: &&[&str]| HostGroup {
                    hosts: hosts.clone(),
                    nodes: roles.iter().map(|role| role.to_string()).collect(),
                    worker_thread_count: 2,
                };
                let other_roles: &[&str] = &["settlement", "gateway", "issuer", "challenger", "quoter"];
                let list_site_hosts = |site| {
                    (format!("site-{site}"), hosts.iter().skip(site).step_by(SITE_COUNT).cloned().collect())
                };
                let file = HostsFile {
                    first_port: 9000,
                    groups: role_groups.iter().chain([&other_roles]).map(create_group).collect(),
                    sites: (0..SITE_COUNT).map(list_site_hosts).collect(),
                };
                let placement = Placement::new(&file, &create_sandbox_spec(Profile::Full)).unwrap();
                let find_host =
                    |id| &placement.nodes.iter().find(|node| node.id == id).unwrap().processes[0].1;

                let mut leader_counts = BTreeMap::<_, usize>::new();
                for venue in 0..venue_count {
                    let index = get_coordinator_index(venue as VenueId);
                    let leader_hosts =
                        [NodeId::Decision(venue, index), NodeId::Instruction(venue, index)].map(find_host);
                    assert_eq!(
                        file.find_site(leader_hosts[0]),
                        file.find_site(leader_hosts[1]),
                        "venue {venue}"
                    );
                    leader_hosts.into_iter().for_each(|host| *leader_counts.entry(host).or_default() += 1);
                }
                // A leader stays among its committee's seven hosts, which can leave one with twice the mean.
                let max_count = 2 * (2 * venue_count).div_ceil(host_count);
                assert!(leader_counts.values().all(|count| *count <= max_count), "{leader_counts:?}");
            }
        }
    }

    #[test]
    fn refuse_an_unplaced_node_and_a_host_that_is_a_path() {
        let describe_error = |groups| assign_nodes(groups).err().unwrap().to_string();
        assert_eq!(describe_error(&[(&["a"], &["settlement"])]), "no group has node decision-0-0");
        assert!(describe_error(&[(&[".."], &["settlement"])]).starts_with("groups[0].hosts has"));
    }
}
