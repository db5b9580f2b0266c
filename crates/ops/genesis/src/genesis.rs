//! Builds the genesis and address files. They depend only on the plan and the descriptors.

use std::{collections::HashMap, fs, path::Path};

use rayon::prelude::*;
use vireo_crypto::{Digest, PublicKey, hash};
use vireo_identity::Member;
use vireo_protocol::{
    Configuration, GENESIS_VERSION, GenesisSpec, OpeningBond, Operators, Venue, limits::VENUE_COMMITTEE_SIZE,
};
use vireo_runtime::{Addresses, FileError, Role, read_json, write_json};

use crate::{
    GroupKeyAttestation, KeyDescriptor, KeyPurpose, Layout, NodeDescriptor, Plan, VenuePlan,
    descriptor::check_name,
    error::{CeremonyError, Result},
    read_descriptor, read_member_descriptors,
};

/// A plan, and the verified descriptor of each name in it.
pub struct NodeDescriptors {
    pub layout: Layout,
    pub plan: Plan,
    /// Settlement nodes, then each venue's nodes, gateways, issuers, challengers and other nodes.
    pub nodes: Vec<NodeDescriptor>,
    keys: HashMap<String, PublicKey>,
}

impl NodeDescriptors {
    pub fn load(layout: &Layout) -> Result<Self> {
        let plan = Plan::load(&layout.get_plan_file())?;
        let slots: Vec<_> = plan.list_nodes().collect();
        // Collected first, so that the error is that of the first slot on every machine.
        let nodes: Vec<_> = slots.par_iter().map(|&(name, role)| read_node(layout, name, role)).collect();
        let nodes: Vec<_> = nodes.into_iter().collect::<Result<_>>()?;
        let other_keys = plan.list_keys().map(|(name, purpose)| Ok((name, read_key(layout, name, purpose)?)));
        let (mut names_by_key, mut names_by_address) = (HashMap::new(), HashMap::new());
        let create_error =
            |name: &str, reason| CeremonyError::from_content(&layout.get_descriptor_file(name), reason);
        for entry in
            nodes.iter().map(|node| Ok::<_, CeremonyError>((node.name.as_str(), node.key))).chain(other_keys)
        {
            let (name, key) = entry?;
            if let Some(other) = names_by_key.insert(key, name) {
                return Err(create_error(name, format!("key {key} is also the key of {other}")));
            }
        }
        for NodeDescriptor { name, address, consensus_address, .. } in &nodes {
            for address in address.split(',').chain(consensus_address.as_deref()) {
                if let Some(other) = names_by_address.insert(address, name) {
                    return Err(create_error(name, format!("{address} is also an address of {other}")));
                }
            }
        }
        let keys = names_by_key.into_iter().map(|(key, name)| (name.to_owned(), key)).collect();
        Ok(Self { layout: layout.clone(), plan, nodes, keys })
    }

    /// `name` must be in the plan.
    pub(crate) fn get_key(&self, name: &str) -> PublicKey {
        self.keys[name]
    }

    /// Returns the members of the plan's `gateway`, each of which has signed its choice of that gateway.
    pub fn list_members(&self, gateway: &str) -> Result<Vec<Member>> {
        let (path, gateway_key) = (self.layout.get_member_descriptors_file(gateway), self.get_key(gateway));
        let members = read_member_descriptors(&path)?;
        if let Some(member) = members.iter().find(|member| member.gateway != gateway_key) {
            let reason =
                format!("member {} names gateway {}, expected {gateway_key}", member.id, member.gateway);
            return Err(CeremonyError::from_content(&path, reason));
        }
        Ok(members.iter().map(|member| member.to_member()).collect())
    }

    /// Returns the plan's `rules_version`, or else that of the stored genesis file. The network id covers it.
    pub fn find_rules_version(&self) -> Result<u32> {
        let genesis_file = self.layout.get_genesis_file();
        match self.plan.rules_version {
            Some(version) => Ok(version),
            None if genesis_file.exists() => Ok(read_json::<Configuration>(genesis_file)?.version),
            None => {
                let reason = format!(
                    "it lacks rules_version, which the network id covers; add `rules_version = {GENESIS_VERSION}` as \
                     its first line for a new network, or the `version` of genesis.json for an existing one"
                );
                Err(CeremonyError::from_content(&self.layout.get_plan_file(), reason))
            }
        }
    }

    fn build_genesis(&self) -> Result<Configuration> {
        let plan = &self.plan;
        let list_keys = |names: &[String]| names.iter().map(|name| self.get_key(name)).collect::<Vec<_>>();
        let venue_bonds = plan.venues.iter().map(|venue| (&venue.bond_account, venue.opening_bond));
        let challenger_bonds =
            plan.gateways.iter().chain(&plan.challengers).map(|name| (name, plan.challenger_opening_bond));
        let venues: Vec<_> =
            plan.venues.par_iter().map(|venue| assemble_venue(&self.layout, venue)).collect();
        let spec = GenesisSpec {
            version: self.find_rules_version()?,
            parameters: plan.parameters.clone(),
            operators: Operators { keys: list_keys(&plan.operators), threshold: plan.operator_threshold },
            settlement_nodes: std::array::from_fn(|index| self.get_key(&plan.settlement_nodes[index])),
            venues: venues.into_iter().collect::<Result<_>>()?,
            issuers: list_keys(&plan.issuers),
            bond_issuer: self.get_key(&plan.bond_issuer),
            opening_bonds: (venue_bonds.chain(challenger_bonds))
                .map(|(name, amount)| OpeningBond { account: self.get_key(name), amount })
                .collect(),
        };
        Configuration::try_from(spec)
            .map_err(|error| CeremonyError::from_content(&self.layout.get_plan_file(), error))
    }

    pub fn build_addresses(&self) -> Addresses {
        let mut addresses = Addresses::default();
        for node in &self.nodes {
            addresses.rpc.insert(node.key, node.address.clone());
            addresses.consensus.extend(node.consensus_address.clone().map(|address| (node.key, address)));
        }
        addresses
    }

    /// Writes the genesis and address files. It refuses to replace the genesis file of another network.
    pub fn write_genesis(&self) -> Result<Configuration> {
        let path = self.layout.get_genesis_file();
        let stored = path.exists().then(|| read_json::<Configuration>(&path)).transpose()?;
        let genesis = self.build_genesis()?;
        if let Some(stored) = stored {
            let stored_id = *stored.get_network_id();
            let built_id = *genesis.get_network_id();
            if stored_id != built_id {
                let reason = format!(
                    "its network id is {stored_id}, but the plan and the descriptors give {built_id}; remove it \
                     only if no node has run on it"
                );
                return Err(CeremonyError::from_content(&path, reason));
            }
        }
        // The stored file may override the addresses of nodes that joined after genesis.
        let (addresses_file, built) = (self.layout.get_addresses_file(), self.build_addresses());
        let mut addresses: Addresses = if path.exists() && addresses_file.exists() {
            read_json(&addresses_file)?
        } else {
            Addresses::default()
        };
        addresses.rpc.extend(built.rpc);
        addresses.consensus.extend(built.consensus);
        write_json(addresses_file, &addresses)?;
        write_json(path, &genesis)?;
        Ok(genesis)
    }
}

fn read_node(layout: &Layout, name: &str, expected_role: Option<Role>) -> Result<NodeDescriptor> {
    check_name(name).map_err(|reason| CeremonyError::from_option("node", reason))?;
    let path = layout.get_descriptor_file(name);
    let node: NodeDescriptor = read_descriptor(&path)?;
    let (actual, expected) = ((node.name.as_str(), node.role), (name, expected_role.unwrap_or(node.role)));
    if actual != expected {
        let reason =
            format!("it describes {} node {}, expected {} node {name}", actual.1, actual.0, expected.1);
        return Err(CeremonyError::from_content(&path, reason));
    }
    Ok(node)
}

fn read_key(layout: &Layout, expected_name: &str, expected_purpose: KeyPurpose) -> Result<PublicKey> {
    check_name(expected_name).map_err(|reason| CeremonyError::from_option("key", reason))?;
    let path = layout.get_descriptor_file(expected_name);
    let KeyDescriptor { name, purpose, key } = read_descriptor(&path)?;
    if (name.as_str(), purpose) != (expected_name, expected_purpose) {
        let reason =
            format!("it describes {purpose} key {name}, expected {expected_purpose} key {expected_name}");
        return Err(CeremonyError::from_content(&path, reason));
    }
    Ok(key)
}

/// Builds a venue from the descriptors of its 14 nodes and of its bond account, and from seven equal attestations.
pub fn assemble_venue(layout: &Layout, plan: &VenuePlan) -> Result<Venue> {
    let read_committee = |names: &[String], role| -> Result<[PublicKey; VENUE_COMMITTEE_SIZE]> {
        let keys = names.iter().map(|name| Ok(read_node(layout, name, Some(role))?.key));
        keys.collect::<Result<Vec<_>>>()?.try_into().map_err(|_| {
            let reason = format!("expected {VENUE_COMMITTEE_SIZE} {role} nodes, got {}", names.len());
            CeremonyError::from_option("venue", reason)
        })
    };
    let instruction_nodes = read_committee(&plan.instruction_nodes, Role::Instruction)?;
    let mut agreed_key = None;
    for (name, expected_node_key) in std::iter::zip(&plan.instruction_nodes, instruction_nodes) {
        let path = layout.get_attestation_file(name);
        let GroupKeyAttestation { node_key, quorum, group_key } = read_descriptor(&path)?;
        let expected_group_key = *agreed_key.get_or_insert(group_key);
        let reason = if node_key != expected_node_key {
            format!("node_key is {node_key}, but the key of {name} is {expected_node_key}")
        } else if quorum != instruction_nodes {
            format!("quorum is not the keys of {}, in this order", plan.instruction_nodes.join(", "))
        } else if group_key != expected_group_key {
            format!(
                "group_key is {group_key}, but {} attests {expected_group_key}",
                plan.instruction_nodes[0]
            )
        } else {
            continue;
        };
        return Err(CeremonyError::from_content(&path, reason));
    }
    Ok(Venue {
        decision_nodes: read_committee(&plan.decision_nodes, Role::Decision)?,
        instruction_nodes,
        instruction_key: agreed_key.expect("a quorum has members"),
        bond_account: read_key(layout, &plan.bond_account, KeyPurpose::Bond)?,
    })
}

/// Returns the digest by which firms compare a file that each has built.
pub fn compute_file_digest(path: &Path) -> Result<Digest> {
    Ok(hash("vireo/ceremony-file", &fs::read(path).map_err(FileError::from_io(path))?))
}
