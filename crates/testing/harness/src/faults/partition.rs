//! Routes the links that a scenario's partitions cut through relays. All other links stay direct.
//!
//! Nodes that the same partitions name, and that are equally clients or not, share one relay for each target.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use anyhow::Result;
use vireo_runtime::{Addresses, Role};

use super::relay::Relay;
use crate::network::NodeEndpoint;

pub(super) struct Partition {
    pub fault_index: usize,
    pub side: Option<String>,
    pub nodes: BTreeSet<String>,
}

/// All that decides whether a node's links are cut.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct NodeClass {
    /// Whether the node is outside every committee.
    is_client: bool,
    /// The side of each partition that names the node, by fault index.
    sides: BTreeMap<usize, Side>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Side {
    Named(String),
    /// The partition with this fault index is a side of its own.
    Unnamed(usize),
}

impl NodeClass {
    fn new(node: &NodeEndpoint, partitions: &[Partition]) -> Self {
        let get_side = |partition: &Partition| {
            (
                partition.fault_index,
                partition.side.clone().map_or(Side::Unnamed(partition.fault_index), Side::Named),
            )
        };
        Self {
            is_client: matches!(node.role, Role::Gateway | Role::Issuer | Role::Challenger),
            sides: partitions
                .iter()
                .filter(|partition| partition.nodes.contains(&node.name))
                .map(get_side)
                .collect(),
        }
    }

    fn list_active_sides(&self, is_active: impl Fn(usize) -> bool) -> BTreeSet<&Side> {
        self.sides.iter().filter(|(fault_index, _)| is_active(**fault_index)).map(|(_, side)| side).collect()
    }

    /// A client that no active partition names reaches every side.
    fn is_cut_from(&self, other: &Self, is_active: impl Fn(usize) -> bool) -> bool {
        let (sides, other_sides) = (self.list_active_sides(&is_active), other.list_active_sides(&is_active));
        sides != other_sides
            && !(self.is_client && sides.is_empty() || other.is_client && other_sides.is_empty())
    }

    /// Returns whether the link is cut while some one partition is active, or while one names each end.
    fn can_be_cut_from(&self, other: &Self) -> bool {
        let fault_indexes = || self.sides.keys().chain(other.sides.keys());
        fault_indexes().any(|first| {
            fault_indexes().any(|second| self.is_cut_from(other, |index| index == *first || index == *second))
        })
    }
}

#[derive(Default)]
pub(super) struct Relays {
    /// By the dialer's class and the target's address, each with the target's class.
    relays: BTreeMap<(NodeClass, String), (NodeClass, Relay)>,
}

impl Relays {
    /// Starts the relays that `dialer` needs, and returns its addresses if it needs any.
    pub fn route_node(
        &mut self,
        dialer: &NodeEndpoint,
        nodes: &[NodeEndpoint],
        partitions: &[Partition],
        direct_addresses: &Addresses,
    ) -> Result<Option<Addresses>> {
        let (dialer_class, mut addresses) = (NodeClass::new(dialer, partitions), direct_addresses.clone());
        for target in nodes {
            let target_class = NodeClass::new(target, partitions);
            if !dialer_class.can_be_cut_from(&target_class) {
                continue;
            }
            let consensus_address =
                addresses.consensus.get_mut(&target.key).filter(|_| dialer.role == Role::Settlement);
            for address in addresses.rpc.get_mut(&target.key).into_iter().chain(consensus_address) {
                let (_, relay) = match self.relays.entry((dialer_class.clone(), address.clone())) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => {
                        entry.insert((target_class.clone(), Relay::start(address.clone())?))
                    }
                };
                *address = relay.get_address().to_owned();
            }
        }
        Ok((addresses != *direct_addresses).then_some(addresses))
    }

    /// Cuts exactly the links that the partitions among `active_faults` cut.
    pub fn update_links(&self, active_faults: &BTreeSet<usize>) {
        for ((dialer_class, _), (target_class, relay)) in &self.relays {
            relay.set_open(!dialer_class.is_cut_from(target_class, |index| active_faults.contains(&index)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_class(is_client: bool, sides: &[(usize, Option<&str>)]) -> NodeClass {
        let create_side = |&(index, name): &(usize, Option<&str>)| {
            (index, name.map_or(Side::Unnamed(index), |name| Side::Named(name.into())))
        };
        NodeClass { is_client, sides: sides.iter().map(create_side).collect() }
    }

    #[test]
    fn cut_named_nodes_from_other_nodes_but_not_from_clients() {
        let (named, other, client) =
            (create_class(false, &[(0, None)]), create_class(false, &[]), create_class(true, &[]));
        assert!(named.is_cut_from(&other, |_| true) && other.is_cut_from(&named, |_| true));
        assert!(!named.is_cut_from(&other, |_| false));
        assert!(!named.can_be_cut_from(&named) && !named.can_be_cut_from(&client));
        assert!(create_class(true, &[(0, None)]).can_be_cut_from(&other));
    }

    #[test]
    fn join_the_active_partitions_of_one_side() {
        let (first, second) =
            (create_class(false, &[(0, Some("a"))]), create_class(false, &[(1, Some("a"))]));
        assert!(!first.is_cut_from(&second, |_| true));
        assert!(first.is_cut_from(&second, |index| index == 0));
        assert!(first.is_cut_from(&create_class(false, &[(1, Some("b"))]), |_| true));
    }
}
