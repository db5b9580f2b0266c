//! Finds nodes and members in the files of a directory.
//!
//! What runs on every load skips the files that it cannot read, so that a damaged directory's processes can be stopped.

use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
    path::PathBuf,
};

use anyhow::Result;
use vireo_crypto::PublicKey;
use vireo_genesis::{MemberDescriptor, NodeDescriptor, Signed, read_descriptor};
use vireo_identity::{Member, Token};
use vireo_protocol::{Configuration, VenueCommittee};
use vireo_runtime::{Addresses, NodeConfig, Role, read_json, read_key_file};

use crate::{
    Endpoints, GatewayEndpoint, IssuerEndpoint, Layout, MemberEndpoint, NodeEndpoint,
    membership::{list_file_stems, load_latest_configuration},
};

/// A node without a descriptor is named by this many hexadecimal digits of its key.
const KEY_DIGITS_IN_NAME: usize = 8;

/// Returns the `host:port` of `listener`, which belongs to the node at `node_address`.
fn format_address(node_address: &str, listener: SocketAddr) -> String {
    match node_address.rsplit_once(':') {
        Some((host, _)) if listener.ip().is_unspecified() => format!("{host}:{}", listener.port()),
        _ => listener.to_string(),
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
    let console_url =
        console_address.map(|listener| format!("http://{}/", format_address(&address, listener)));
    let command_key_file = Some(layout.get_command_key_file(&name)).filter(|path| path.exists());
    let node = NodeEndpoint {
        name,
        role,
        committee: role,
        metrics_url: metrics_address
            .map(|listener| format!("http://{}/metrics", format_address(&address, listener))),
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

pub(crate) fn read_node_descriptors(
    layout: &Layout,
    is_selected: impl Fn(&str) -> bool,
) -> Vec<NodeDescriptor> {
    let names =
        list_file_stems(layout, Layout::DESCRIPTORS_DIRECTORY).into_iter().filter(|name| is_selected(name));
    names.filter_map(|name| read_descriptor(&layout.get_descriptor_file(&name)).ok()).collect()
}

/// Describes the node with `key` at `address`. If `descriptors` lacks it and it holds no slot, it counts as a gateway.
fn infer_descriptor(
    configuration: &Configuration,
    descriptors: &[NodeDescriptor],
    key: PublicKey,
    address: String,
) -> NodeDescriptor {
    if let Some(descriptor) = descriptors.iter().find(|descriptor| descriptor.key == key) {
        return NodeDescriptor { address, ..descriptor.clone() };
    }
    let role = match configuration.find_slot(&key).map(|slot| slot.committee) {
        Some(VenueCommittee::Decision) => Role::Decision,
        Some(VenueCommittee::Instruction) => Role::Instruction,
        None if configuration.issuers.contains(&key) => Role::Issuer,
        None if configuration.is_node_key(&key) => Role::Settlement,
        None => Role::Gateway,
    };
    let name = format!("{role}-{}", &key.to_string()[..KEY_DIGITS_IN_NAME]);
    NodeDescriptor { name, role, key, address, consensus_address: None, encryption_key: None }
}

/// Returns the nodes of the address file, by role and name.
pub(crate) fn list_addressed_nodes(layout: &Layout, genesis: &Configuration) -> Result<Vec<NodeDescriptor>> {
    let descriptors = read_node_descriptors(layout, |_| true);
    let addresses = read_json::<Addresses>(layout.get_addresses_file())?.rpc.into_iter();
    let mut nodes: Vec<_> =
        addresses.map(|(key, address)| infer_descriptor(genesis, &descriptors, key, address)).collect();
    nodes.sort_by_cached_key(|node| (node.role, node.name.clone()));
    Ok(nodes)
}

/// Appends what `nodes` lacks: this directory's own nodes, the gateways whose descriptors it holds, and the nodes that
/// a saved change introduces.
pub(crate) fn add_joined_nodes(layout: &Layout, nodes: &mut Vec<NodeEndpoint>) {
    let descriptors = read_node_descriptors(layout, |name| nodes.iter().all(|node| node.name != name));
    let mut joined_nodes = descriptors.clone();
    joined_nodes.retain(|node| node.role == Role::Gateway || layout.has_node(&node.name));
    if let Ok(configuration) = load_latest_configuration(layout) {
        let addresses = configuration.list_addresses();
        joined_nodes.extend(
            addresses
                .map(|node| infer_descriptor(&configuration, &descriptors, node.key, node.address.clone())),
        );
    }
    for descriptor in joined_nodes {
        if nodes.iter().all(|node| node.key != descriptor.key) {
            nodes.extend(describe_node(layout, &descriptor).map(|(node, _)| node));
        }
    }
}

/// Gives each of `nodes` that another firm runs its entry in the address file, as this directory's own nodes do.
pub(crate) fn apply_address_file(layout: &Layout, nodes: &mut [NodeEndpoint]) {
    let Ok(addresses) = read_json::<Addresses>(layout.get_addresses_file()) else { return };
    for node in nodes.iter_mut().filter(|node| !layout.has_node(&node.name)) {
        if let Some(address) = addresses.rpc.get(&node.key) {
            node.address.clone_from(address);
        }
    }
}

/// Appends the members of this directory's gateways that `endpoints` lacks.
pub(crate) fn add_hosted_members(layout: &Layout, endpoints: &mut Endpoints) {
    let mut ids: HashSet<_> = endpoints.members.iter().map(|member| member.id.clone()).collect();
    for gateway in
        endpoints.nodes.iter().filter(|node| node.role == Role::Gateway && layout.has_node(&node.name))
    {
        let descriptors =
            read_json::<Vec<Signed<MemberDescriptor>>>(layout.get_member_descriptors_file(&gateway.name));
        let members = descriptors.into_iter().flatten().map(|signed| signed.into_unverified().to_member());
        let new_members = members.filter(|member| ids.insert(member.id.clone()));
        endpoints.members.extend(new_members.map(|member| describe_member(layout, &gateway.name, member)));
    }
}

fn format_rest_url(config: &NodeConfig, node_address: &str, listener: SocketAddr) -> String {
    let scheme = if config.tls_certificate_file.is_some() { "https" } else { "http" };
    format!("{scheme}://{}", format_address(node_address, listener))
}

pub(crate) fn update_issuers(layout: &Layout, endpoints: &mut Endpoints) -> Result<()> {
    endpoints.issuers.clear();
    for issuer in
        endpoints.nodes.iter().filter(|node| node.role == Role::Issuer && layout.has_node(&node.name))
    {
        let config = NodeConfig::load(layout.get_config_file(&issuer.name))?;
        if let Some((listener, operator_key)) = config.rest_listen_address.zip(config.operator_key) {
            let token = Token::for_issuer(&config.load_secret()?, &operator_key);
            endpoints.issuers.push(IssuerEndpoint {
                rest_url: format_rest_url(&config, &issuer.address, listener),
                token,
            });
        }
    }
    Ok(())
}

/// Sets `gateways` and `issuers` from the configurations of this directory's nodes. A stored token is kept.
pub(crate) fn update_front_ends(layout: &Layout, endpoints: &mut Endpoints) -> Result<()> {
    let mut entries: HashMap<_, _> =
        endpoints.gateways.drain(..).map(|entry| (entry.member_id.clone(), entry)).collect();
    for gateway in
        endpoints.nodes.iter().filter(|node| node.role == Role::Gateway && layout.has_node(&node.name))
    {
        let config = NodeConfig::load(layout.get_config_file(&gateway.name))?;
        let Some(rest_listener) = config.rest_listen_address else { continue };
        for member in endpoints.members.iter().filter(|member| member.gateway == gateway.name) {
            let api_key_file = layout.resolve_path(&member.api_key_file);
            let token = match entries.remove(&member.id) {
                Some(entry) => entry.token,
                None if api_key_file.exists() => Token::from_api_key(&read_key_file(api_key_file)?),
                None => continue,
            };
            let entry = GatewayEndpoint {
                member_id: member.id.clone(),
                role: member.role,
                rest_url: format_rest_url(&config, &gateway.address, rest_listener),
                token,
                fix_address: config
                    .fix_listen_address
                    .map(|listener| format_address(&gateway.address, listener))
                    .unwrap_or_default(),
            };
            entries.insert(member.id.clone(), entry);
        }
    }
    endpoints.gateways = endpoints.members.iter().filter_map(|member| entries.remove(&member.id)).collect();
    update_issuers(layout, endpoints)
}
