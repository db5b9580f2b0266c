//! `endpoints.json`: how a client reaches a network.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_genesis::{NodeDescriptor, NodeDescriptors, read_descriptor};
use vireo_identity::{Member, MemberId, MemberRole, Token};
use vireo_runtime::{FormatVersion, NodeConfig, Role, read_json, read_key_file, write_secret_json};
use vireo_transport::AddressBook;

use crate::{Layout, Profile};

/// It holds tokens, so only its owner may read the file. In the file, a relative path starts at the network's directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoints {
    pub version: FormatVersion<1>,
    pub profile: Profile,
    /// Whether every node runs from this directory, on loopback ports that the launcher replaces if they are taken.
    pub has_movable_ports: bool,
    /// The issuer that the commands of `vireo issuer` address: this directory's own, or else the bond issuer.
    pub issuer: String,
    /// `None` unless a node of this directory serves the console.
    pub console_url: Option<String>,
    pub nodes: Vec<NodeEndpoint>,
    pub members: Vec<MemberEndpoint>,
    /// In the order of `members`. Only a test network lists them, and only for the members that it began with,
    /// since no other token is stored.
    pub gateways: Vec<GatewayEndpoint>,
}

/// How one member reaches its gateway through REST and FIX.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayEndpoint {
    pub member_id: MemberId,
    pub role: MemberRole,
    pub rest_url: String,
    pub token: Token,
    /// `host:port`.
    pub fix_address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEndpoint {
    pub name: String,
    pub role: Role,
    /// The kind of committee, as a fault scenario names it. Outside the three kinds it equals `role` too.
    pub committee: Role,
    pub key: PublicKey,
    /// `host:port`.
    pub address: String,
    /// `None` for a node of another firm.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_url: Option<String>,
    /// The key that commands an issuer, a challenger or a gateway. A gateway's also acts for all of its members.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operator_key_file: Option<PathBuf>,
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

/// Returns the URL of `listener`, which belongs to the node at `node_address`.
fn format_url(node_address: &str, listener: SocketAddr, path: &str) -> String {
    match node_address.rsplit_once(':') {
        Some((host, _)) if listener.ip().is_unspecified() => {
            format!("http://{host}:{}{path}", listener.port())
        }
        _ => format!("http://{listener}{path}"),
    }
}

fn to_relative_path(layout: &Layout, path: PathBuf) -> PathBuf {
    path.strip_prefix(layout.get_directory()).unwrap_or(&path).to_owned()
}

/// Returns the node's entry, and the URL of the console if it serves one from this directory.
pub(crate) fn describe_node(
    layout: &Layout,
    descriptor: &NodeDescriptor,
) -> Result<(NodeEndpoint, Option<String>)> {
    let NodeDescriptor { name, role, key, address, .. } = descriptor.clone();
    let config =
        layout.has_node(&name).then(|| NodeConfig::load(layout.get_config_file(&name))).transpose()?;
    let (metrics_address, console_address) =
        config.map_or((None, None), |config| (config.metrics_listen_address, config.console_listen_address));
    let console_url = console_address.map(|listener| format_url(&address, listener, "/"));
    let command_key_file = Some(layout.get_command_key_file(&name)).filter(|path| path.exists());
    let node = NodeEndpoint {
        name,
        role,
        committee: role,
        metrics_url: metrics_address.map(|listener| format_url(&address, listener, "/metrics")),
        key,
        address,
        operator_key_file: command_key_file.map(|path| to_relative_path(layout, path)),
    };
    Ok((node, console_url))
}

fn describe_member(layout: &Layout, gateway: &str, member: Member) -> MemberEndpoint {
    MemberEndpoint {
        api_key_file: to_relative_path(layout, layout.get_api_key_file(&member.address.account)),
        id: member.id,
        role: member.role,
        gateway: gateway.to_owned(),
    }
}

impl Endpoints {
    /// Lists every node of `descriptors`, and the members and command keys that the directory of `layout` holds.
    pub fn describe_directory(layout: &Layout, descriptors: &NodeDescriptors) -> Result<Self> {
        let (mut nodes, mut console_url) = (Vec::new(), None);
        for descriptor in &descriptors.nodes {
            let (node, node_console_url) = describe_node(layout, descriptor)?;
            console_url = console_url.or(node_console_url);
            nodes.push(node);
        }
        let mut members = Vec::new();
        for gateway in descriptors.plan.gateways.iter().filter(|gateway| layout.has_node(gateway)) {
            let listed_members = descriptors.list_members(gateway)?.into_iter();
            members.extend(listed_members.map(|member| describe_member(layout, gateway, member)));
        }
        let issuer = descriptors.plan.issuers.iter().find(|issuer| layout.has_node(issuer));
        Ok(Self {
            version: FormatVersion,
            profile: Profile::from_plan(&descriptors.plan),
            has_movable_ports: false,
            issuer: issuer.unwrap_or(&descriptors.plan.bond_issuer).clone(),
            console_url,
            nodes,
            members,
            gateways: Vec::new(),
        })
    }

    /// Writes the endpoints of a firm's directory. Those of a test network hold its tokens, and are kept.
    pub fn update_directory(layout: &Layout, descriptors: &NodeDescriptors) -> Result<()> {
        let directory = layout.get_directory();
        if Layout::has_network(directory) && !Self::load(directory)?.gateways.is_empty() {
            return Ok(());
        }
        Self::describe_directory(layout, descriptors)?.write(layout)
    }

    /// Lets the commands of `vireo` act for a new `member` of `gateway`, if the directory already has a network.
    pub fn add_member(layout: &Layout, gateway: &str, member: Member) -> Result<()> {
        if !Layout::has_network(layout.get_directory()) {
            return Ok(());
        }
        let mut endpoints: Self = read_json(layout.get_endpoints_file())?;
        if endpoints.get_node(gateway).is_err() {
            let (node, _) = describe_node(layout, &read_descriptor(&layout.get_descriptor_file(gateway))?)?;
            endpoints.nodes.push(node);
        }
        endpoints.members.push(describe_member(layout, gateway, member));
        endpoints.write(layout)
    }

    pub fn write(&self, layout: &Layout) -> Result<()> {
        Ok(write_secret_json(layout.get_endpoints_file(), self)?)
    }

    /// Reads the endpoints of the network in `directory`, and makes their paths absolute.
    pub fn load(directory: &Path) -> Result<Self> {
        ensure!(Layout::has_network(directory), "{} holds no network", directory.display());
        let layout = Layout::new(directory)?;
        let path = layout.get_endpoints_file();
        let mut endpoints: Self = read_json(&path)?;
        endpoints.get_node(&endpoints.issuer).with_context(|| format!("{} is invalid", path.display()))?;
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
        self.nodes.iter().map(|node| (node.key, node.address.clone())).collect()
    }

    pub(crate) fn get_node_index(&self, name: &str) -> Result<usize> {
        self.nodes
            .iter()
            .position(|node| node.name == name)
            .with_context(|| format!("no node is named {name:?}"))
    }
}
