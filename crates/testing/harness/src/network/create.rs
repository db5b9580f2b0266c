//! Creates a test network, by taking every firm's steps of the ceremony in one directory.

use std::{
    collections::HashMap,
    fs::{self, File},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use vireo_ceremony::{
    AllRoles, MarketPlan, NewMember, NodeDescriptors, NodeOptions, add_members, create_key, create_node,
    write_market,
};
use vireo_deployment::Profile;
use vireo_deployment::{NodeId, PortBlock, PortRange, remove_incomplete_marker};
use vireo_gateway::api::Token;
use vireo_market::MemberId;
use vireo_runtime::{NodeConfig, Role, lock_directory, raise_open_file_limit, write_toml};

use super::{Endpoints, Layout, NetworkSpec, hosts::Placement, key_generation::generate_key_shares};
use crate::sandbox::derive_api_key;

const NETWORK_FILES: [&str; 11] = [
    Layout::ENDPOINTS_FILE,
    Layout::GENESIS_FILE,
    Layout::MARKET_FILE,
    Layout::ADDRESSES_FILE,
    Layout::PLAN_FILE,
    Layout::MARKET_PLAN_FILE,
    Layout::DESCRIPTORS_DIRECTORY,
    Layout::MEMBERS_DIRECTORY,
    Layout::KEYS_DIRECTORY,
    Layout::NODES_DIRECTORY,
    Placement::HOSTS_DIRECTORY,
];

/// Creates a stopped network in `directory`, which may hold other files but no network. `executable` is the
/// `vireo` program, which each instruction node runs to generate its key share. The first start adds the replicas.
pub async fn create_network(directory: &Path, spec: &NetworkSpec, executable: &Path) -> Result<()> {
    PortRange::check_capacity(&spec.list_nodes())?;
    create_network_at(directory, spec, None, executable).await
}

/// Like [`create_network`], but for the machines of `placement`, each of which gets a directory of its own.
pub async fn create_distributed_network(
    directory: &Path,
    spec: &NetworkSpec,
    placement: &Placement,
    executable: &Path,
) -> Result<()> {
    create_network_at(directory, spec, Some(placement), executable).await
}

async fn create_network_at(
    directory: &Path,
    spec: &NetworkSpec,
    placement: Option<&Placement>,
    executable: &Path,
) -> Result<()> {
    raise_open_file_limit()?;
    let _lock = lock_directory(directory)?;
    let layout = begin_creation(directory)?;
    let mut plan = spec.create_plan();
    let ports = match placement {
        Some(_) => PortBlock::reserve_any()?,
        None => PortBlock::reserve_for_nodes(&spec.list_nodes())?,
    };
    plan.sites = placement.map_or(plan.sites, Placement::list_sites);
    write_toml(layout.get_plan_file(), &plan)?;
    MarketPlan::generate(spec.settlement_date, spec.quote_timeout_ms, spec.currencies.clone())
        .create_files(&layout)?;

    plan.list_keys()
        .par_bridge()
        .try_for_each(|(name, purpose)| create_key(&layout, name, purpose).map(drop))?;
    spec.list_nodes().into_par_iter().enumerate().try_for_each(|(index, id)| {
        // Key generation runs on this machine, where a network of any size has a port for each instruction node.
        let index = if placement.is_some() { id.get_instruction_index().unwrap_or(0) } else { index };
        let role = id.get_role();
        let options =
            NodeOptions { name: id.to_string(), role, addresses: ports.get_node_addresses(index, role) };
        let adjust_config = |config: &mut NodeConfig| {
            config.worker_thread_count = id.get_worker_thread_count();
            config.prefaulted_heap_bytes =
                id.get_prefaulted_heap_bytes().filter(|_| spec.profile != Profile::Small);
            config.log_file = Some(Layout::LOG_FILE.into());
            config.discard_proofs_above_bytes =
                spec.discard_proofs_above_bytes.filter(|_| role == Role::Settlement);
            ports.enable_services(index, config);
        };
        create_node::<AllRoles>(&layout, &options, adjust_config).map(drop)
    })?;
    let tokens = create_members(&layout, spec)?;
    generate_key_shares(executable, &layout, &ports, &plan).await?;
    placement.map_or(Ok(()), |placement| placement.move_nodes(&layout))?;

    let descriptors = NodeDescriptors::load(&layout)?;
    descriptors.write_genesis()?;
    write_market(&descriptors, spec.instruments.clone(), Default::default(), spec.reference_data.clone())?;

    let mut endpoints = Endpoints::describe_directory(&layout, &descriptors)?;
    let member_indexes: HashMap<_, _> = spec.members.iter().map(|(id, _)| id).zip(0..).collect();
    endpoints.members.sort_by_key(|member| member_indexes[&member.id]);
    endpoints.list_gateways(&layout, &tokens)?;
    endpoints.profile = spec.profile;
    endpoints.has_movable_ports = placement.is_none();
    endpoints.replica_count = spec.topology.replica_count;
    placement.map_or(Ok(()), |placement| placement.write_host_directories(&layout, &endpoints))?;
    endpoints.write(&layout)?;
    remove_incomplete_marker(&layout)
}

/// Spreads the members over the gateways of their role, and returns their tokens.
fn create_members(layout: &Layout, spec: &NetworkSpec) -> Result<HashMap<MemberId, Token>> {
    let (mut counts_by_role, mut members_by_gateway) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
    for (id, role) in spec.members.iter().cloned() {
        let count = counts_by_role.entry(role).and_modify(|count| *count += 1).or_insert(0);
        let gateway = NodeId::Gateway(role, *count % spec.profile.get_gateway_count(role));
        let mut api_keys = Vec::new();
        if spec.automatic_dealers.contains(&id) {
            let quoter = NodeConfig::load(layout.get_config_file(&NodeId::Quoter.to_string()))?;
            api_keys.push(derive_api_key(&quoter.load_secret()?).get_public_key());
        }
        members_by_gateway.entry(gateway).or_default().push(NewMember {
            id,
            role,
            may_challenge: true,
            api_keys,
        });
    }
    let added_members = (members_by_gateway.par_iter())
        .map(|(gateway, members)| add_members(layout, &gateway.to_string(), members))
        .collect::<Result<Vec<_>, _>>()?;
    Ok(added_members.into_iter().flatten().map(|member| (member.descriptor.id, member.token)).collect())
}

/// Clears the remains of an interrupted creation, and refuses to overwrite anything else.
fn begin_creation(directory: &Path) -> Result<Layout> {
    let marker_path = directory.join(Layout::INCOMPLETE_MARKER_FILE);
    let is_incomplete = marker_path.exists() && !Layout::has_network(directory);
    for path in NETWORK_FILES.map(|name| directory.join(name)).into_iter().filter(|path| path.exists()) {
        ensure!(is_incomplete, "cannot create a network, because {} already exists", path.display());
        let result = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
        result.with_context(|| format!("cannot remove {}", path.display()))?;
    }
    File::create(&marker_path).with_context(|| format!("cannot create {}", marker_path.display()))?;
    Ok(Layout::create(directory)?)
}
