//! `endpoints.json`: how a client reaches a network.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_genesis::{NodeDescriptor, NodeDescriptors};
use vireo_identity::{MemberId, MemberRole, Token};
use vireo_protocol::Configuration;
use vireo_runtime::{FormatVersion, Role, lock_directory, read_json, read_key_file, write_secret_json};
use vireo_transport::AddressBook;

use crate::{
    Layout, Profile, ReplicaCount, ReplicaEndpoint,
    discovery::{
        add_hosted_members, add_joined_nodes, apply_address_file, apply_sites, describe_node,
        find_current_issuer, list_addressed_nodes, read_node_descriptors, update_front_ends, update_issuers,
    },
};

/// It holds tokens, so only its owner may read the file. In the file, a relative path starts at the network's directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoints {
    pub version: FormatVersion<1>,
    pub profile: Profile,
    /// Whether every node runs from this directory, on loopback ports that the launcher replaces if they are taken.
    pub has_movable_ports: bool,
    /// With `has_movable_ports`: the replicas that the launcher gives each gateway. `None` is the default count.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replica_count: Option<ReplicaCount>,
    /// The issuer that the commands of `vireo issuer` address: this directory's own, or else the bond issuer.
    /// The file names its first node, and [`Endpoints::load`] its current one.
    pub issuer: String,
    /// `None` unless a node of this directory serves the console.
    pub console_url: Option<String>,
    pub nodes: Vec<NodeEndpoint>,
    pub members: Vec<MemberEndpoint>,
    /// One for each of `members` whose gateway serves REST, in the same order.
    pub gateways: Vec<GatewayEndpoint>,
    /// One for each issuer of this directory that serves REST.
    #[serde(default)]
    pub issuers: Vec<IssuerEndpoint>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IssuerEndpoint {
    pub rest_url: String,
    pub token: Token,
}

/// How one member reaches its gateway through REST and FIX.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayEndpoint {
    pub member_id: MemberId,
    pub role: MemberRole,
    pub rest_url: String,
    pub token: Token,
    /// It may only read, and trade or quote. A member that an earlier release has created has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fix_token: Option<Token>,
    /// `host:port`, or empty if the gateway accepts no FIX session.
    pub fix_address: String,
    /// One for each replica. Only the active one answers.
    #[serde(default)]
    pub rest_urls: Vec<String>,
    #[serde(default)]
    pub fix_addresses: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEndpoint {
    pub name: String,
    pub role: Role,
    /// The kind of committee, as a fault scenario names it. Outside the three kinds it equals `role` too.
    pub committee: Role,
    pub key: PublicKey,
    /// `host:port`. The file has that of the first of `replicas`, and [`Endpoints::load`] lists all, with commas.
    pub address: String,
    /// `None` for a node of another firm. With `replicas`, it is that of the first one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_url: Option<String>,
    /// The key that commands an issuer, a challenger or a gateway. A gateway's also acts for all of its members.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operator_key_file: Option<PathBuf>,
    /// `None` if the plan names none, and with `replicas`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    /// Empty unless the node is a gateway with several replicas.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replicas: Vec<ReplicaEndpoint>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberEndpoint {
    pub id: MemberId,
    pub role: MemberRole,
    /// The name of the node that hosts the member.
    pub gateway: String,
    /// The key that acts for this member alone.
    pub api_key_file: PathBuf,
}

impl NodeEndpoint {
    pub fn read_operator_key(&self) -> Result<SigningKey> {
        let path =
            self.operator_key_file.as_ref().with_context(|| format!("{} has no operator key", self.name))?;
        Ok(SigningKey::from_secret(&read_key_file(path)?))
    }
}

impl Endpoints {
    /// Lists every node of `descriptors`, and the members and command keys that the directory of `layout` holds.
    pub fn describe_directory(layout: &Layout, descriptors: &NodeDescriptors) -> Result<Self> {
        let plan = &descriptors.plan;
        Self::from_nodes(layout, &descriptors.nodes, Profile::from_plan(plan), &plan.bond_issuer)
    }

    fn from_nodes(
        layout: &Layout,
        descriptors: &[NodeDescriptor],
        profile: Profile,
        bond_issuer: &str,
    ) -> Result<Self> {
        let own_issuer =
            descriptors.iter().find(|node| node.role == Role::Issuer && layout.has_node(&node.name));
        let mut endpoints = Self {
            version: FormatVersion,
            profile,
            has_movable_ports: false,
            replica_count: None,
            issuer: own_issuer.map_or(bond_issuer, |node| &node.name).to_owned(),
            console_url: None,
            nodes: Vec::new(),
            members: Vec::new(),
            gateways: Vec::new(),
            issuers: Vec::new(),
        };
        descriptors.iter().try_for_each(|descriptor| endpoints.insert_node(layout, descriptor))?;
        add_hosted_members(layout, &mut endpoints);
        apply_sites(layout, &mut endpoints.nodes);
        update_issuers(layout, &mut endpoints)?;
        Ok(endpoints)
    }

    /// Lists how each of `members` reaches its gateway, with its entry of `tokens`.
    pub fn list_gateways(&mut self, layout: &Layout, tokens: &HashMap<MemberId, Token>) -> Result<()> {
        update_front_ends(layout, self)?;
        self.gateways.iter_mut().for_each(|entry| entry.token = tokens[&entry.member_id].clone());
        Ok(())
    }

    /// Replaces the entry with the same key, if there is one.
    fn insert_node(&mut self, layout: &Layout, descriptor: &NodeDescriptor) -> Result<()> {
        let (node, console_url) = describe_node(layout, descriptor)?;
        self.console_url = self.console_url.take().or(console_url);
        match self.nodes.iter_mut().find(|entry| entry.key == node.key) {
            Some(entry) => *entry = node,
            None => self.nodes.push(node),
        }
        Ok(())
    }

    /// Writes the endpoints of a firm's directory. Those that the launcher wrote for a test network are kept.
    pub fn update_directory(layout: &Layout, descriptors: &NodeDescriptors) -> Result<()> {
        if layout.get_endpoints_file().exists() {
            let stored = Self::read_stored(layout)?;
            if stored.has_movable_ports
                || stored.members.iter().any(|member| !layout.has_node(&member.gateway))
            {
                return Ok(());
            }
        }
        Self::describe_directory(layout, descriptors)?.write(layout)?;
        Self::refresh_file(layout)
    }

    /// Saves the listeners of the directory's own nodes, and its gateways and members, if it already has a network.
    pub fn refresh_file(layout: &Layout) -> Result<()> {
        if !Layout::has_network(layout.get_directory()) {
            return Ok(());
        }
        let mut endpoints = Self::read_stored(layout)?;
        let stored_console_url = endpoints.console_url.take();
        for descriptor in read_node_descriptors(layout, |name| layout.has_node(name)) {
            // The launcher moves a test network to other ports without signing new descriptors.
            match endpoints
                .nodes
                .iter()
                .find(|node| node.key == descriptor.key)
                .map(NodeEndpoint::join_addresses)
            {
                Some(address) => endpoints.insert_node(layout, &NodeDescriptor { address, ..descriptor })?,
                None if descriptor.role == Role::Gateway => endpoints.insert_node(layout, &descriptor)?,
                None => {}
            }
        }
        endpoints.console_url = endpoints.console_url.or(stored_console_url);
        add_hosted_members(layout, &mut endpoints);
        apply_sites(layout, &mut endpoints.nodes);
        update_front_ends(layout, &mut endpoints)?;
        endpoints.write(layout)
    }

    /// Records how many replicas the next start of a stopped test network gives each gateway. It removes none.
    pub fn save_replica_count(directory: &Path, replica_count: ReplicaCount) -> Result<()> {
        let layout = Layout::new(directory)?;
        let _lock = lock_directory(directory)?;
        let mut endpoints = Self::read_stored(&layout)?;
        for name in endpoints.nodes.iter().filter(|node| node.role == Role::Gateway).map(|node| &node.name) {
            let Some(process) = layout.list_processes(name).pop() else { continue };
            let has_replicas = process != *name;
            match replica_count {
                ReplicaCount::One => {
                    ensure!(!has_replicas, "{name} has 3 replicas, but --replica-count is 1")
                }
                ReplicaCount::Three => ensure!(
                    has_replicas || endpoints.has_movable_ports,
                    "{name} has 1 replica, but --replica-count is 3; run `vireo ceremony add-replicas`"
                ),
            }
        }
        if endpoints.has_movable_ports && endpoints.replica_count != Some(replica_count) {
            endpoints.replica_count = Some(replica_count);
            endpoints.write(&layout)?;
        }
        Ok(())
    }

    /// Saves the new address of one of the directory's own nodes, if the directory already has a network.
    pub fn save_moved_node(layout: &Layout, descriptor: &NodeDescriptor) -> Result<()> {
        if Layout::has_network(layout.get_directory()) {
            let mut endpoints = Self::read_stored(layout)?;
            endpoints.insert_node(layout, descriptor)?;
            endpoints.write(layout)?;
        }
        Self::refresh_file(layout)
    }

    pub fn write(&self, layout: &Layout) -> Result<()> {
        Ok(write_secret_json(layout.get_endpoints_file(), self)?)
    }

    /// Reads `endpoints.json`, or else the genesis and address files, which a firm that joined later has copied.
    pub(crate) fn read_stored(layout: &Layout) -> Result<Self> {
        let path = layout.get_endpoints_file();
        if path.exists() {
            let endpoints: Self = read_json(&path)?;
            endpoints
                .get_node(&endpoints.issuer)
                .with_context(|| format!("{} is invalid", path.display()))?;
            return Ok(endpoints);
        }
        let genesis: Configuration = read_json(layout.get_genesis_file())?;
        let nodes = list_addressed_nodes(layout, &genesis)?;
        let bond_issuer = (nodes.iter().find(|node| node.key == genesis.bond_issuer)).with_context(|| {
            format!("{} has no address for the bond issuer", layout.get_addresses_file().display())
        })?;
        let client_gateway_count = nodes.iter().filter(|node| node.role == Role::Gateway).count();
        let profile = Profile::Custom {
            venue_count: genesis.venues.len(),
            dealer_gateway_count: 0,
            client_gateway_count,
        };
        Self::from_nodes(layout, &nodes, profile, &bond_issuer.name)
    }

    /// Reads the endpoints of the network in `directory`, with the nodes and members that have joined since the file was
    /// written, and makes their paths absolute. It writes the file if that is absent, for programs that read only it.
    pub fn load(directory: &Path) -> Result<Self> {
        ensure!(Layout::has_network(directory), "{} holds no network", directory.display());
        let layout = Layout::new(directory)?;
        if !layout.get_endpoints_file().exists() {
            Self::refresh_file(&layout)?;
        }
        let mut endpoints = Self::read_stored(&layout)?;
        if let Some(configuration) = add_joined_nodes(&layout, &mut endpoints.nodes)
            && let Some(issuer) =
                find_current_issuer(&configuration, &endpoints.nodes, endpoints.get_issuer())
        {
            endpoints.issuer = issuer.name.clone();
        }
        apply_address_file(&layout, &mut endpoints.nodes);
        apply_sites(&layout, &mut endpoints.nodes);
        add_hosted_members(&layout, &mut endpoints);
        endpoints.nodes.iter_mut().for_each(|node| node.address = node.join_addresses());
        let operator_key_files =
            endpoints.nodes.iter_mut().filter_map(|node| node.operator_key_file.as_mut());
        for key_file in
            operator_key_files.chain(endpoints.members.iter_mut().map(|member| &mut member.api_key_file))
        {
            *key_file = layout.resolve_path(&key_file);
        }
        Ok(endpoints)
    }

    pub fn get_node(&self, name: &str) -> Result<&NodeEndpoint> {
        self.get_node_index(name).map(|index| &self.nodes[index])
    }

    pub fn get_issuer(&self) -> &NodeEndpoint {
        self.get_node(&self.issuer).expect("loading checks that the issuer is a node")
    }

    pub fn create_address_book(&self) -> AddressBook {
        self.nodes.iter().map(|node| (node.key, node.join_addresses())).collect()
    }

    pub(crate) fn get_node_index(&self, name: &str) -> Result<usize> {
        self.nodes
            .iter()
            .position(|node| node.name == name)
            .with_context(|| format!("no node is named {name:?}"))
    }
}
