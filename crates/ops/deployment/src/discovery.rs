//! Finds nodes and members in the files of a directory.
//!
//! What runs on every load skips the files that it cannot read, so that a damaged directory's processes can be stopped.

use std::{
    cell::LazyCell,
    collections::{HashMap, HashSet},
    net::SocketAddr,
    path::PathBuf,
    sync::Arc,
};

use anyhow::Result;
use serde::Deserialize;
use vireo_crypto::{Digest, PublicKey};
use vireo_genesis::{MemberDescriptor, NodeDescriptor, Plan, Signed, format_replica_name, read_descriptor};
use vireo_identity::{Member, MemberId, Token};
use vireo_protocol::{Configuration, VenueCommittee};
use vireo_runtime::{Addresses, NodeConfig, REPLICA_COUNT, Role, read_json, read_key_file, read_secret_json};

use crate::{
    Endpoints, GatewayEndpoint, IssuerEndpoint, Layout, MemberEndpoint, NodeEndpoint, ReplicaEndpoint,
    membership::{list_file_stems, load_latest_configuration},
};

/// A node without a descriptor is named by this many hexadecimal digits of its key.
const KEY_DIGITS_IN_NAME: usize = 8;

/// Returns the `host:port` of `listener`, which belongs to the process at the first of `node_addresses`.
fn format_address(node_addresses: &str, listener: SocketAddr) -> String {
    match vireo_transport::split_addresses(node_addresses).next().and_then(|address| address.rsplit_once(':'))
    {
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
    let command_key_file = Some(layout.get_command_key_file(&name)).filter(|path| path.exists());
    let mut node = NodeEndpoint {
        name,
        role,
        committee: role,
        metrics_url: None,
        key,
        address: String::new(),
        operator_key_file: command_key_file.map(|path| to_relative_path(layout, path)),
        site: None,
        replicas: Vec::new(),
    };
    let config = update_addresses(layout, &mut node, &address)?;
    let console_url = config
        .and_then(|config| config.console_listen_address)
        .map(|listener| format!("http://{}/", format_address(&node.address, listener)));
    Ok((node, console_url))
}

fn load_local_config(layout: &Layout, name: &str) -> Result<Option<NodeConfig>> {
    Ok(layout.has_node(name).then(|| NodeConfig::load(layout.get_config_file(name))).transpose()?)
}

/// Sets the addresses of `node` and its replicas, from its entry in an address book and its configurations in this
/// directory. Returns the first of those.
pub(crate) fn update_addresses(
    layout: &Layout,
    node: &mut NodeEndpoint,
    address_list: &str,
) -> Result<Option<NodeConfig>> {
    let (addresses, config) =
        (Vec::from_iter(address_list.split(',')), load_local_config(layout, &node.name)?);
    // A replica on another machine is assumed to use the same port, if this one listens on all interfaces.
    let common_listener = config.as_ref().and_then(|config| config.metrics_listen_address);
    let common_listener = common_listener.filter(|listener| listener.ip().is_unspecified());
    let find_metrics_url = |name: &str, address: &str| -> Result<_> {
        let listener =
            load_local_config(layout, name)?.map_or(common_listener, |config| config.metrics_listen_address);
        Ok(listener.map(|listener| format!("http://{}/metrics", format_address(address, listener))))
    };
    let has_replicas = node.role == Role::Gateway
        && config.as_ref().map_or(addresses.len() > 1, |config| config.replica_index.is_some());
    let describe_replica = |index: u8| {
        let address = *addresses.get(usize::from(index)).unwrap_or(&addresses[0]);
        Ok(ReplicaEndpoint {
            address: address.to_owned(),
            replica_address: config
                .as_ref()
                .map(|config| config.replica_addresses[usize::from(index)].clone()),
            metrics_url: find_metrics_url(&format_replica_name(&node.name, index), address)?,
            site: node.replicas.get(usize::from(index)).and_then(|replica| replica.site.clone()),
        })
    };
    node.replicas =
        (0..REPLICA_COUNT).filter(|_| has_replicas).map(describe_replica).collect::<Result<_>>()?;
    (node.address, node.metrics_url) = match node.replicas.first() {
        Some(replica) => (replica.address.clone(), replica.metrics_url.clone()),
        None => (address_list.to_owned(), find_metrics_url(&node.name, addresses[0])?),
    };
    Ok(config)
}

/// Gives each process the site that the plan names. A gateway's own name there stands for all of its replicas.
pub(crate) fn apply_sites(layout: &Layout, nodes: &mut [NodeEndpoint]) {
    let Ok(plan) = Plan::load(&layout.get_plan_file()) else { return };
    let sites: HashMap<_, _> =
        plan.sites.iter().flat_map(|(site, names)| names.iter().map(move |name| (name, site))).collect();
    for node in nodes {
        let find_site = |name: &String| sites.get(name).or(sites.get(&node.name)).map(|&site| site.clone());
        for (replica, index) in node.replicas.iter_mut().zip(0..) {
            replica.site = find_site(&format_replica_name(&node.name, index));
        }
        node.site = find_site(&format_replica_name(&node.name, 0)).filter(|_| node.replicas.is_empty());
    }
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
        None if configuration.get_accounts().find_issuer_account(&key).is_some() => Role::Issuer,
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

/// Returns the nodes that a directory's public files and configurations describe. It reads no key and no token.
pub fn list_public_nodes(layout: &Layout) -> Result<Vec<NodeEndpoint>> {
    let descriptors = list_addressed_nodes(layout, &read_json(layout.get_genesis_file())?)?;
    let nodes = descriptors.iter().map(|descriptor| Ok(describe_node(layout, descriptor)?.0));
    let mut nodes = nodes.collect::<Result<_>>()?;
    add_joined_nodes(layout, &mut nodes);
    apply_sites(layout, &mut nodes);
    Ok(nodes)
}

/// Appends what `nodes` lacks: this directory's own nodes, the gateways whose descriptors it holds, and the nodes that
/// a saved change introduces. Returns the configuration with those changes, if the genesis file can be read.
pub(crate) fn add_joined_nodes(layout: &Layout, nodes: &mut Vec<NodeEndpoint>) -> Option<Arc<Configuration>> {
    let descriptors = read_node_descriptors(layout, |name| nodes.iter().all(|node| node.name != name));
    let mut joined_nodes = descriptors.clone();
    joined_nodes.retain(|node| node.role == Role::Gateway || layout.has_node(&node.name));
    let configuration = load_latest_configuration(layout).ok();
    if let Some(configuration) = &configuration {
        let addresses = configuration.list_addresses();
        joined_nodes.extend(
            addresses
                .map(|node| infer_descriptor(configuration, &descriptors, node.key, node.address.clone())),
        );
    }
    for descriptor in joined_nodes {
        if nodes.iter().all(|node| node.key != descriptor.key) {
            nodes.extend(describe_node(layout, &descriptor).map(|(node, _)| node));
        }
    }
    configuration
}

/// Returns the node that has the current key of the issuer to which `node` belongs or has belonged.
pub(crate) fn find_current_issuer<'a>(
    configuration: &Configuration,
    nodes: &'a [NodeEndpoint],
    node: &NodeEndpoint,
) -> Option<&'a NodeEndpoint> {
    let accounts = configuration.get_accounts();
    let key = accounts.get_issuer_key(accounts.find_issuer_account(&node.key)?);
    nodes.iter().find(|node| node.key == key)
}

/// Gives each of `nodes` that another firm runs its entry in the address file, as this directory's own nodes do.
pub(crate) fn apply_address_file(layout: &Layout, nodes: &mut [NodeEndpoint]) {
    let Ok(addresses) = read_json::<Addresses>(layout.get_addresses_file()) else { return };
    for node in nodes.iter_mut().filter(|node| !layout.has_node(&node.name)) {
        if let Some(address) =
            addresses.rpc.get(&node.key).filter(|&address| *address != node.join_addresses())
        {
            // It reads no file of a node that is not here, and so cannot fail.
            let _ = update_addresses(layout, node, address);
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
    let mut nodes = endpoints.nodes.clone();
    let configuration = add_joined_nodes(layout, &mut nodes);
    // Each successor takes the index of the node that it replaces.
    let current_nodes = endpoints.nodes.iter().filter(|node| node.role == Role::Issuer).map(|node| {
        configuration
            .as_ref()
            .and_then(|configuration| find_current_issuer(configuration, &nodes, node))
            .unwrap_or(node)
    });
    for issuer in current_nodes.filter(|node| layout.has_node(&node.name)) {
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

/// The addresses in a [`GatewayEndpoint`].
#[derive(Clone)]
struct FrontEnds {
    rest_url: String,
    fix_address: String,
    rest_urls: Vec<String>,
    fix_addresses: Vec<String>,
}

impl FrontEnds {
    /// Returns `None` if `gateway` serves no REST. A replica that is not here is assumed to listen as `config` does.
    fn find(layout: &Layout, gateway: &NodeEndpoint, config: &NodeConfig) -> Result<Option<Self>> {
        let (mut rest_urls, mut fix_addresses) = (Vec::new(), Vec::new());
        for process in gateway.list_processes() {
            let own_config = load_local_config(layout, &process.name)?;
            let config = own_config.as_ref().unwrap_or(config);
            rest_urls.extend(
                config.rest_listen_address.map(|listener| format_rest_url(config, process.address, listener)),
            );
            fix_addresses
                .extend(config.fix_listen_address.map(|listener| format_address(process.address, listener)));
        }
        rest_urls.dedup();
        fix_addresses.dedup();
        let shared_url =
            config.shared_rest_address.map(|listener| format_rest_url(config, &gateway.address, listener));
        let Some(rest_url) = shared_url.or(rest_urls.first().cloned()) else { return Ok(None) };
        let shared_address = config.shared_fix_address.map(|listener| listener.to_string());
        let fix_address = shared_address.or(fix_addresses.first().cloned()).unwrap_or_default();
        Ok(Some(Self { rest_url, fix_address, rest_urls, fix_addresses }))
    }
}

#[derive(Deserialize)]
struct MembersFileTokens {
    members: Vec<MemberTokens>,
}

#[derive(Deserialize)]
struct MemberTokens {
    id: MemberId,
    #[serde(default)]
    fix_token_hashes: Vec<Digest>,
}

/// Returns the members of a gateway that have a token for FIX.
fn list_fix_members(config: &NodeConfig) -> HashSet<MemberId> {
    let file = config.members_file.as_ref().and_then(|path| read_secret_json::<MembersFileTokens>(path).ok());
    let members = file.into_iter().flat_map(|file| file.members);
    members.filter(|member| !member.fix_token_hashes.is_empty()).map(|member| member.id).collect()
}

/// Sets `gateways` and `issuers` from the configurations of this directory's nodes. A stored token is kept.
pub(crate) fn update_front_ends(layout: &Layout, endpoints: &mut Endpoints) -> Result<()> {
    let mut entries: HashMap<_, _> =
        endpoints.gateways.drain(..).map(|entry| (entry.member_id.clone(), entry)).collect();
    for gateway in
        endpoints.nodes.iter().filter(|node| node.role == Role::Gateway && layout.has_node(&node.name))
    {
        let config = NodeConfig::load(layout.get_config_file(&gateway.name))?;
        let Some(front_ends) = FrontEnds::find(layout, gateway, &config)? else { continue };
        let fix_members = LazyCell::new(|| list_fix_members(&config));
        for member in endpoints.members.iter().filter(|member| member.gateway == gateway.name) {
            let api_key_file = layout.resolve_path(&member.api_key_file);
            let (token, fix_token) = match entries.remove(&member.id) {
                Some(entry) => (entry.token, entry.fix_token),
                None if api_key_file.exists() => {
                    let api_key = read_key_file(&api_key_file)?;
                    (
                        Token::from_api_key(&api_key),
                        fix_members.contains(&member.id).then(|| Token::for_fix_user(&api_key)),
                    )
                }
                None => continue,
            };
            let FrontEnds { rest_url, fix_address, rest_urls, fix_addresses } = front_ends.clone();
            let entry = GatewayEndpoint {
                member_id: member.id.clone(),
                role: member.role,
                rest_url,
                token,
                fix_token,
                fix_address,
                rest_urls,
                fix_addresses,
            };
            entries.insert(member.id.clone(), entry);
        }
    }
    endpoints.gateways = endpoints.members.iter().filter_map(|member| entries.remove(&member.id)).collect();
    update_issuers(layout, endpoints)
}
