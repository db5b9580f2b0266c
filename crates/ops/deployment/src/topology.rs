//! How many replicas a new network's gateways have, and at which site each process runs.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};
use vireo_genesis::format_replica_name;
use vireo_runtime::{REPLICA_COUNT, Role};

use crate::NodeId;

const MAX_SITE_COUNT: i64 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(try_from = "u8", into = "u8")]
pub enum ReplicaCount {
    #[value(name = "1")]
    One,
    #[default]
    #[value(name = "3")]
    Three,
}

impl TryFrom<u8> for ReplicaCount {
    type Error = String;

    fn try_from(count: u8) -> Result<Self, String> {
        match count {
            1 => Ok(Self::One),
            REPLICA_COUNT => Ok(Self::Three),
            _ => Err(format!("replica_count must be 1 or {REPLICA_COUNT}, got {count}")),
        }
    }
}

impl From<ReplicaCount> for u8 {
    fn from(count: ReplicaCount) -> Self {
        match count {
            ReplicaCount::One => 1,
            ReplicaCount::Three => REPLICA_COUNT,
        }
    }
}

// An absent value is the default for a new network, and the stored one otherwise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::Args)]
pub struct Topology {
    /// The replicas of each gateway. With 1, a lost disk loses what the gateway has acknowledged [default: 3]
    #[arg(long, value_name = "COUNT", env = "VIREO_REPLICA_COUNT")]
    pub replica_count: Option<ReplicaCount>,
    /// Spread a new network's processes evenly over this many sites. With 4, it survives the loss of any one
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..=MAX_SITE_COUNT))]
    pub site_count: Option<u8>,
}

impl Topology {
    /// Returns the names of the processes of node `id`.
    pub fn list_processes(self, id: NodeId) -> Vec<String> {
        let name = id.to_string();
        if id.get_role() == Role::Gateway && self.replica_count.unwrap_or_default() == ReplicaCount::Three {
            (0..REPLICA_COUNT).map(|index| format_replica_name(&name, index)).collect()
        } else {
            vec![name]
        }
    }

    /// Assigns the processes of `nodes` round robin, which spreads each committee and each gateway's replicas evenly.
    ///
    /// An instruction node shares the site of the decision node with its index, since both lead at the same time.
    pub fn assign_sites(self, nodes: &[NodeId]) -> BTreeMap<String, Vec<String>> {
        let (mut sites, mut node_sites) = (BTreeMap::<_, Vec<_>>::new(), HashMap::new());
        let processes =
            nodes.iter().flat_map(|&id| self.list_processes(id).into_iter().map(move |name| (id, name)));
        for ((id, name), next_site) in processes.zip((0..self.site_count.unwrap_or(0)).cycle()) {
            let site_owner = match id {
                NodeId::Instruction(venue, index) => NodeId::Decision(venue, index),
                _ => id,
            };
            let site = if id.get_role() == Role::Gateway {
                next_site
            } else {
                *node_sites.entry(site_owner).or_insert(next_site)
            };
            sites.entry(format!("site-{site}")).or_default().push(name);
        }
        sites
    }
}
