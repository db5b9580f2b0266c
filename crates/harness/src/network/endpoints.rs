//! `endpoints.json`: how a client reaches a network.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_gateway::api::Token;
use vireo_market::{MemberId, MemberRole};
use vireo_runtime::{Role, read_json, read_key_file};
use vireo_transport::AddressBook;

use super::{Layout, Profile};

pub const ENDPOINTS_VERSION: u32 = 1;

/// It holds tokens, so only its owner may read the file. In the file, a relative path starts at the network's directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoints {
    pub version: u32,
    pub profile: Profile,
    /// The name of the node that issues every asset and every bond.
    pub issuer: String,
    pub console_url: String,
    pub nodes: Vec<NodeEndpoint>,
    pub members: Vec<MemberEndpoint>,
    /// In the order of `members`.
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
    pub metrics_url: String,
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

impl Endpoints {
    /// Reads the endpoints of the network in `directory`, and makes their paths absolute.
    pub fn load(directory: &Path) -> Result<Self> {
        ensure!(Layout::has_network(directory), "{} holds no network", directory.display());
        let layout = Layout::new(directory)?;
        let path = layout.get_endpoints_file();
        let mut endpoints: Self = read_json(&path)?;
        let version = endpoints.version;
        ensure!(
            version == ENDPOINTS_VERSION,
            "{} has version {version}, expected {ENDPOINTS_VERSION}",
            path.display()
        );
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

    pub(super) fn get_node_index(&self, name: &str) -> Result<usize> {
        self.nodes
            .iter()
            .position(|node| node.name == name)
            .with_context(|| format!("no node is named {name:?}"))
    }
}
