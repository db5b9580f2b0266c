//! `plan.toml`: who holds each slot, and the network's parameters. It is agreed before any key exists.

use std::{
    collections::{BTreeMap, HashSet},
    path::Path,
};

use serde::{Deserialize, Serialize};
use vireo_protocol::{
    Parameters,
    limits::{SETTLEMENT_NODE_COUNT, VENUE_COMMITTEE_SIZE},
};
use vireo_runtime::{FormatVersion, NodeConfig, REPLICA_COUNT, Role, read_toml};

use crate::{
    KeyPurpose, Layout,
    descriptor::check_name,
    error::{CeremonyError, Result},
    split_process_name,
};

/// Each string is the name of a descriptor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    pub version: FormatVersion<1>,
    /// The rules under which the network starts. The plan of an earlier release lacks it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rules_version: Option<u32>,
    pub operators: Vec<String>,
    /// How many of `operators` sign a change of the running network.
    pub operator_threshold: u8,
    pub settlement_nodes: Vec<String>,
    pub gateways: Vec<String>,
    pub issuers: Vec<String>,
    /// One of `issuers`.
    pub bond_issuer: String,
    pub challengers: Vec<String>,
    /// The opening balance of the bond account of each gateway and challenger.
    pub challenger_opening_bond: u64,
    /// Nodes of any role that get an entry in the address file, and nothing else.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_nodes: Vec<String>,
    /// Permits lying nodes, floods, and windows that five faulty settlement nodes could outlast. A network that
    /// holds anything of value must not set it. See `journal/claim-windows.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_test_network: bool,
    pub parameters: Parameters,
    pub venues: Vec<VenuePlan>,
    /// The processes at each site: nodes by their names, and replicas as `<gateway>.<index>`. It is not part of the
    /// genesis, so it can change, and can name nodes that have joined since.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sites: BTreeMap<String, Vec<String>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VenuePlan {
    pub decision_nodes: Vec<String>,
    pub instruction_nodes: Vec<String>,
    pub bond_account: String,
    pub opening_bond: u64,
}

impl Plan {
    pub fn load(path: &Path) -> Result<Self> {
        let plan: Self = read_toml(path)?;
        plan.check_fields().map_err(|reason| CeremonyError::from_content(path, reason))?;
        Ok(plan)
    }

    fn check_fields(&self) -> Result<(), String> {
        let check_count = |field: &str, names: &[String], expected: usize| match names.len() {
            actual if actual == expected => Ok(()),
            actual => Err(format!("{field} must have {expected} names, got {actual}")),
        };
        check_count("settlement_nodes", &self.settlement_nodes, SETTLEMENT_NODE_COUNT)?;
        for (index, venue) in self.venues.iter().enumerate() {
            for (field, names) in
                [("decision_nodes", &venue.decision_nodes), ("instruction_nodes", &venue.instruction_nodes)]
            {
                check_count(&format!("venues[{index}].{field}"), names, VENUE_COMMITTEE_SIZE)?;
            }
        }
        let mut seen_names = HashSet::new();
        for name in self.list_nodes().map(|(name, _)| name).chain(self.list_keys().map(|(name, _)| name)) {
            check_name(name)?;
            if !seen_names.insert(name) {
                return Err(format!("name {name} occurs twice"));
            }
        }
        self.check_sites()?;
        if !self.issuers.contains(&self.bond_issuer) {
            return Err(format!("bond_issuer {:?} is not one of issuers", self.bond_issuer));
        }
        if !self.is_test_network {
            self.parameters.check_windows().map_err(|error| error.to_string())?;
        }
        Ok(())
    }

    fn check_sites(&self) -> Result<(), String> {
        let mut sites_by_process = BTreeMap::new();
        for (site, names) in &self.sites {
            check_name(site).map_err(|reason| format!("sites: {reason}"))?;
            for name in names {
                let (node, replica_index) = split_process_name(name);
                check_name(node).map_err(|reason| format!("sites.{site}: {reason}"))?;
                if replica_index.is_some_and(|index| index >= REPLICA_COUNT) {
                    return Err(format!(
                        "sites.{site} lists {name}, expected an index below {REPLICA_COUNT}"
                    ));
                }
                if let Some(other_site) = sites_by_process.insert(name, site) {
                    return Err(format!("{name} is in sites.{other_site} and in sites.{site}"));
                }
            }
        }
        Ok(())
    }

    /// Returns each node's name, and the role that its slot requires.
    pub(crate) fn list_nodes(&self) -> impl Iterator<Item = (&str, Option<Role>)> {
        let venue_slots = self.venues.iter().flat_map(|venue| {
            [
                (&venue.decision_nodes, Some(Role::Decision)),
                (&venue.instruction_nodes, Some(Role::Instruction)),
            ]
        });
        let other_slots = [
            (&self.gateways, Some(Role::Gateway)),
            (&self.issuers, Some(Role::Issuer)),
            (&self.challengers, Some(Role::Challenger)),
            (&self.other_nodes, None),
        ];
        let slots = [(&self.settlement_nodes, Some(Role::Settlement))].into_iter().chain(venue_slots);
        slots.chain(other_slots).flat_map(|(names, role)| names.iter().map(move |name| (name.as_str(), role)))
    }

    pub fn list_keys(&self) -> impl Iterator<Item = (&str, KeyPurpose)> {
        let operators = self.operators.iter().map(|name| (name.as_str(), KeyPurpose::Operator));
        operators.chain(self.venues.iter().map(|venue| (venue.bond_account.as_str(), KeyPurpose::Bond)))
    }
}

/// Fails unless the plan beside the genesis file of `config` sets `is_test_network`. `feature` is what requires that.
///
/// The genesis file cannot hold the flag, since every field of it changes the network id.
pub fn check_test_network(config: &NodeConfig, feature: &'static str) -> Result<()> {
    let plan_file = config.genesis_file.with_file_name(Layout::PLAN_FILE);
    if plan_file.exists() && Plan::load(&plan_file)?.is_test_network {
        return Ok(());
    }
    Err(CeremonyError::NotTestNetwork { feature, plan_file })
}
