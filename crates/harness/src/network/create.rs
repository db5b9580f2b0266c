//! Writes the keys, configuration and genesis of a new network.

use std::{
    collections::HashMap,
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use vireo_crypto::{Digest, PublicKey, Secret, SigningKey};
use vireo_gateway::api::{HostedMember, MembersFile, Token, hash_token};
use vireo_market::{MARKET_VERSION, Market, MarketSpec, Member, MemberId};
use vireo_protocol::{GENESIS_VERSION, Genesis, GenesisSpec, OpeningBond, Operators, Venue};
use vireo_prover::AccountKeys;
use vireo_runtime::{
    NodeConfig, Role, create_private_directory, lock_directory, raise_open_file_limit, write_json,
    write_key_file, write_secret_json, write_toml,
};

use super::{
    Endpoints, Layout, MemberEndpoint, NetworkSpec, NodeEndpoint,
    endpoints::ENDPOINTS_VERSION,
    key_generation::generate_group_keys,
    layout::{
        ADDRESSES_FILE, DATA_DIRECTORY, ENDPOINTS_FILE, GENESIS_FILE, KEYS_DIRECTORY, LOG_FILE, MARKET_FILE,
        NODES_DIRECTORY,
    },
    ports::PortBlock,
    spec::NodeId,
};
use crate::sandbox::derive_api_key;

/// Marks the network files beside it as the remains of an interrupted creation, which may be deleted.
const INCOMPLETE_MARKER_FILE: &str = ".incomplete";
const KEY_FILE: &str = "node.key";
const MEMBERS_FILE: &str = "members.json";
const KEY_SHARE_FILE: &str = "key_share.json";

/// Creates a stopped network in `directory`, which may hold other files but no network. `executable` is the
/// `vireo` program, which each instruction node runs to generate its key share.
pub async fn create_network(directory: &Path, spec: &NetworkSpec, executable: &Path) -> Result<()> {
    raise_open_file_limit()?;
    let _lock = lock_directory(directory)?;
    let layout = Layout::new(directory)?;
    begin_creation(&layout)?;
    let ports = PortBlock::reserve_any()?;
    let builder = NetworkBuilder::new(&layout, spec, &ports);

    let tokens: Vec<_> = spec.members.iter().map(|_| Token::generate()).collect();
    let (market_members, members) = builder.write_members(&tokens)?;
    builder.write_market(market_members)?;
    let nodes = spec.list_nodes().into_par_iter().enumerate();
    let nodes: Vec<_> = nodes.map(|(index, id)| builder.write_node(index, id)).collect::<Result<_>>()?;
    write_json(layout.resolve_path(ADDRESSES_FILE), &ports.create_addresses(&nodes))?;

    let list_quorum = |venue| builder.list_keys(|index| NodeId::Instruction(venue, index));
    let quorums: Vec<_> = (0..spec.profile.get_venue_count()).map(list_quorum).collect();
    let group_keys = generate_group_keys(executable, &layout, &ports, &quorums).await?;
    builder.write_genesis(group_keys, &nodes)?;

    let issuer = NodeId::Issuer.to_string();
    let gateways = ports.list_gateways(&nodes, &members, tokens)?;
    let endpoints = Endpoints {
        version: ENDPOINTS_VERSION,
        profile: spec.profile,
        issuer,
        console_url: ports.get_console_url(),
        nodes,
        members,
        gateways,
    };
    write_secret_json(layout.get_endpoints_file(), &endpoints)?;
    remove_incomplete_marker(&layout)
}

/// Clears the remains of an interrupted creation, and refuses to overwrite anything else.
fn begin_creation(layout: &Layout) -> Result<()> {
    let marker_path = layout.resolve_path(INCOMPLETE_MARKER_FILE);
    let is_incomplete = marker_path.exists() && !Layout::has_network(layout.get_directory());
    for name in [ENDPOINTS_FILE, GENESIS_FILE, MARKET_FILE, ADDRESSES_FILE, KEYS_DIRECTORY, NODES_DIRECTORY] {
        let path = layout.resolve_path(name);
        if path.exists() {
            ensure!(is_incomplete, "cannot create a network, because {} already exists", path.display());
            let result = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
            result.with_context(|| format!("cannot remove {}", path.display()))?;
        }
    }
    File::create(&marker_path).with_context(|| format!("cannot create {}", marker_path.display()))?;
    create_private_directory(&layout.resolve_path(KEYS_DIRECTORY))?;
    Ok(create_private_directory(&layout.resolve_path(NODES_DIRECTORY))?)
}

/// Runs before any node has data, so that a later loss of `endpoints.json` cannot make that data deletable.
pub(super) fn remove_incomplete_marker(layout: &Layout) -> Result<()> {
    let marker_path = layout.resolve_path(INCOMPLETE_MARKER_FILE);
    if marker_path.exists() {
        fs::remove_file(&marker_path).with_context(|| format!("cannot remove {}", marker_path.display()))?;
    }
    Ok(())
}

fn generate_secret() -> Secret {
    Secret::generate(&mut rand::rng())
}

fn derive_public_key(secret: &Secret) -> PublicKey {
    SigningKey::from_secret(secret).get_public_key()
}

struct NodeSecrets {
    secret: Secret,
    key: PublicKey,
    /// Used only by the roles that take operator commands.
    operator_secret: Secret,
}

struct NetworkBuilder<'a> {
    layout: &'a Layout,
    spec: &'a NetworkSpec,
    ports: &'a PortBlock,
    nodes: HashMap<NodeId, NodeSecrets>,
}

impl<'a> NetworkBuilder<'a> {
    fn new(layout: &'a Layout, spec: &'a NetworkSpec, ports: &'a PortBlock) -> Self {
        let generate_node = |id| {
            let secret = generate_secret();
            (id, NodeSecrets { key: derive_public_key(&secret), secret, operator_secret: generate_secret() })
        };
        Self { layout, spec, ports, nodes: spec.list_nodes().into_iter().map(generate_node).collect() }
    }

    fn list_keys<const N: usize>(&self, get_id: impl Fn(usize) -> NodeId) -> [PublicKey; N] {
        std::array::from_fn(|index| self.nodes[&get_id(index)].key)
    }

    /// Writes `secret` to the keys directory, and returns its path relative to the network's directory.
    fn write_key(&self, file_stem: &str, secret: &Secret) -> Result<PathBuf> {
        let path = Path::new(KEYS_DIRECTORY).join(format!("{file_stem}.key"));
        write_key_file(self.layout.resolve_path(&path), secret)?;
        Ok(path)
    }

    fn create_node_directory(&self, id: NodeId) -> Result<PathBuf> {
        let directory = self.layout.get_node_directory(&id.to_string());
        create_private_directory(&directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        Ok(directory)
    }

    /// Writes each member's API key and each gateway's members file.
    fn write_members(&self, tokens: &[Token]) -> Result<(Vec<Member>, Vec<MemberEndpoint>)> {
        let mut counts_by_role = HashMap::new();
        let assign_gateway = |&(_, role)| {
            let count = counts_by_role.entry(role).and_modify(|count| *count += 1).or_insert(0);
            NodeId::Gateway(role, *count % self.spec.profile.get_gateway_count(role))
        };
        let gateways: Vec<_> = self.spec.members.iter().map(assign_gateway).collect();

        // A member's id is arbitrary text, so its key file is named by index.
        let create_member = |(index, (id, role)): (usize, &(MemberId, _))| {
            let (gateway, seed, api_secret) =
                (&self.nodes[&gateways[index]], generate_secret(), generate_secret());
            let api_key_file = self.write_key(&format!("member-{index}"), &api_secret)?;
            let address = AccountKeys::from_seed(&seed).address;
            let mut api_keys: Vec<_> = [&api_secret, &gateway.operator_secret].map(derive_public_key).into();
            if self.spec.automatic_dealers.contains(id) {
                api_keys.push(derive_api_key(&self.nodes[&NodeId::Quoter].secret).get_public_key());
            }
            Ok((
                HostedMember {
                    token_hashes: vec![hash_token(tokens[index].expose_text())],
                    may_challenge: true,
                    ..HostedMember::new(id.clone(), seed, api_keys)
                },
                (
                    Member {
                        id: id.clone(),
                        role: *role,
                        address,
                        gateway: gateway.key,
                        is_suspended: false,
                    },
                    MemberEndpoint {
                        id: id.clone(),
                        role: *role,
                        gateway: gateways[index].to_string(),
                        api_key_file,
                    },
                ),
            ))
        };
        let (hosted_members, listings): (Vec<_>, _) =
            self.spec.members.par_iter().enumerate().map(create_member).collect::<Result<_>>()?;

        self.nodes.par_iter().filter(|(id, _)| id.get_role() == Role::Gateway).try_for_each(
            |(id, node)| {
                let members =
                    std::iter::zip(&gateways, &hosted_members).filter(|(gateway, _)| *gateway == id);
                let members = members.map(|(_, member)| member.clone()).collect();
                let members_file = MembersFile::new(members, vec![derive_public_key(&node.operator_secret)]);
                anyhow::Ok(write_secret_json(
                    self.create_node_directory(*id)?.join(MEMBERS_FILE),
                    &members_file,
                )?)
            },
        )?;
        Ok(listings)
    }

    fn write_market(&self, members: Vec<Member>) -> Result<()> {
        let market = Market::try_from(MarketSpec {
            version: MARKET_VERSION,
            settlement_date: self.spec.settlement_date,
            quote_timeout_ms: self.spec.quote_timeout_ms,
            asset_salt: Digest(rand::random()),
            issuers: vec![AccountKeys::from_seed(&self.nodes[&NodeId::Issuer].secret).address],
            issuer_indexes: Default::default(),
            currencies: self.spec.currencies.clone(),
            instruments: self.spec.instruments.clone(),
            members,
            history: Default::default(),
        })?;
        // The market names the members and holds the asset salt, so it is not for everyone to read.
        Ok(write_secret_json::<MarketSpec>(self.layout.resolve_path(MARKET_FILE), &market)?)
    }

    fn write_node(&self, index: usize, id: NodeId) -> Result<NodeEndpoint> {
        let (name, role, node) = (id.to_string(), id.get_role(), &self.nodes[&id]);
        write_key_file(self.create_node_directory(id)?.join(KEY_FILE), &node.secret)?;
        let has_operator_key = matches!(role, Role::Issuer | Role::Challenger);
        let operator_key_file = (has_operator_key || role == Role::Gateway)
            .then(|| self.write_key(&format!("{name}-operator"), &node.operator_secret))
            .transpose()?;
        let get_shared_path = |file_name| Path::new("../..").join(file_name);
        let config = NodeConfig {
            archiver_keys: Vec::new(),
            discard_proofs_above_bytes: self
                .spec
                .discard_proofs_above_bytes
                .filter(|_| role == Role::Settlement),
            start_from_snapshot: false,
            name: name.clone(),
            role,
            key_file: KEY_FILE.into(),
            data_directory: DATA_DIRECTORY.into(),
            genesis_file: get_shared_path(GENESIS_FILE),
            addresses_file: get_shared_path(ADDRESSES_FILE),
            listen_address: self.ports.get_rpc_address(index),
            worker_thread_count: id.get_worker_thread_count(),
            consensus_listen_address: self.ports.get_consensus_address(index, role),
            market_file: (!matches!(role, Role::Settlement | Role::Instruction))
                .then(|| get_shared_path(MARKET_FILE)),
            key_share_file: (role == Role::Instruction).then(|| KEY_SHARE_FILE.into()),
            members_file: (role == Role::Gateway).then(|| MEMBERS_FILE.into()),
            auction_byte_budget: None,
            rest_listen_address: (role == Role::Gateway).then(|| self.ports.get_rest_address(index)),
            fix_listen_address: (role == Role::Gateway).then(|| self.ports.get_fix_address(index)),
            tls_certificate_file: None,
            tls_key_file: None,
            operator_key: has_operator_key.then(|| derive_public_key(&node.operator_secret)),
            metrics_listen_address: Some(self.ports.get_metrics_address(index)),
            // No trade depends on a challenger, and it sees only public data.
            console_listen_address: (id == NodeId::Challenger(0)).then(|| self.ports.get_console_address()),
            log_format: None,
            log_file: Some(LOG_FILE.into()),
        };
        write_toml(self.layout.get_config_file(&name), &config)?;
        Ok(NodeEndpoint {
            name,
            role,
            committee: role,
            key: node.key,
            address: config.listen_address.to_string(),
            metrics_url: self.ports.get_metrics_url(index),
            operator_key_file,
        })
    }

    fn write_genesis(&self, group_keys: Vec<PublicKey>, nodes: &[NodeEndpoint]) -> Result<()> {
        let create_venue = |(venue, instruction_key)| {
            let bond_secret = generate_secret();
            self.write_key(&format!("venue-{venue}-bond"), &bond_secret)?;
            Ok(Venue {
                decision_nodes: self.list_keys(|index| NodeId::Decision(venue, index)),
                instruction_nodes: self.list_keys(|index| NodeId::Instruction(venue, index)),
                instruction_key,
                bond_account: derive_public_key(&bond_secret),
            })
        };
        let venues: Vec<_> = group_keys.into_iter().enumerate().map(create_venue).collect::<Result<_>>()?;
        let venue_bonds = venues.iter().map(|venue| (venue.bond_account, self.spec.compute_venue_bond()));
        let challengers = nodes.iter().filter(|node| matches!(node.role, Role::Gateway | Role::Challenger));
        let bonds =
            venue_bonds.chain(challengers.map(|node| (node.key, self.spec.compute_challenger_bond())));
        let issuer_key = self.nodes[&NodeId::Issuer].key;
        let create_operator = |index| {
            let secret = generate_secret();
            self.write_key(&format!("operator-{index}"), &secret)?;
            Ok(derive_public_key(&secret))
        };
        let operators = Operators { keys: (0..5).map(create_operator).collect::<Result<_>>()?, threshold: 3 };
        let genesis = Genesis::try_from(GenesisSpec {
            version: GENESIS_VERSION,
            parameters: self.spec.parameters.clone(),
            operators,
            settlement_nodes: self.list_keys(NodeId::Settlement),
            opening_bonds: bonds.map(|(account, amount)| OpeningBond { account, amount }).collect(),
            venues,
            issuers: vec![issuer_key],
            bond_issuer: issuer_key,
        })?;
        Ok(write_json(self.layout.resolve_path(GENESIS_FILE), &genesis)?)
    }
}
