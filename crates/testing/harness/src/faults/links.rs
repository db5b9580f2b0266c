//! Routes the links that a scenario's faults cut or delay through relays. All other links stay direct.
//!
//! Nodes that the same link faults name, and that are equally clients or not, share one relay for each target.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    time::Duration,
};

use anyhow::Result;
use vireo_runtime::{Addresses, Role};
use vireo_workload::{Fault, FaultAction};

use super::relay::{LinkState, Relay};
use crate::network::NodeEndpoint;

/// All that decides whether a node's links are cut or delayed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct NodeClass {
    /// Whether the node is outside every committee.
    is_client: bool,
    /// The side of each partition that names the node, by fault index.
    sides: BTreeMap<usize, Side>,
    /// The `link_delay_ms` of each fault that names the node, by fault index.
    delays_ms: BTreeMap<usize, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Side {
    Named(String),
    /// The partition with this fault index is a side of its own.
    Unnamed(usize),
}

impl NodeClass {
    fn new(node: &NodeEndpoint, faults: &[(Fault, BTreeSet<String>)]) -> Self {
        let (mut sides, mut delays_ms) = (BTreeMap::new(), BTreeMap::new());
        for (index, (fault, _)) in
            faults.iter().enumerate().filter(|(_, (_, nodes))| nodes.contains(&node.name))
        {
            if fault.action == FaultAction::Partition {
                sides.insert(index, fault.side.clone().map_or(Side::Unnamed(index), Side::Named));
            }
            delays_ms.extend(fault.link_delay_ms.map(|delay_ms| (index, delay_ms)));
        }
        Self {
            is_client: matches!(node.role, Role::Gateway | Role::Issuer | Role::Challenger),
            sides,
            delays_ms,
        }
    }

    /// Returns the longest delay that an active fault adds to what the node sends.
    fn compute_send_delay(&self, is_active: impl Fn(usize) -> bool) -> Duration {
        let delays_ms =
            self.delays_ms.iter().filter(|(index, _)| is_active(**index)).map(|(_, delay_ms)| *delay_ms);
        Duration::from_millis(delays_ms.max().unwrap_or(0))
    }

    fn needs_relay_to(&self, other: &Self) -> bool {
        !self.delays_ms.is_empty() || !other.delays_ms.is_empty() || self.can_be_cut_from(other)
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
        faults: &[(Fault, BTreeSet<String>)],
        direct_addresses: &Addresses,
    ) -> Result<Option<Addresses>> {
        let (dialer_class, mut addresses) = (NodeClass::new(dialer, faults), direct_addresses.clone());
        for target in nodes {
            let target_class = NodeClass::new(target, faults);
            if target.key == dialer.key || !dialer_class.needs_relay_to(&target_class) {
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

    /// Sets every link to the state that `active_faults` imply.
    pub fn update_links(&self, active_faults: &BTreeSet<usize>) {
        let is_active = |index| active_faults.contains(&index);
        for ((dialer_class, _), (target_class, relay)) in &self.relays {
            relay.set_state(LinkState {
                is_cut: dialer_class.is_cut_from(target_class, is_active),
                dialer_delay: dialer_class.compute_send_delay(is_active),
                target_delay: target_class.compute_send_delay(is_active),
            });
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
        NodeClass { is_client, sides: sides.iter().map(create_side).collect(), delays_ms: BTreeMap::new() }
    }

    #[test]
    fn relay_every_link_of_a_slow_node_with_its_longest_active_delay() {
        let slow = NodeClass { delays_ms: [(0, 300), (1, 50)].into(), ..create_class(false, &[]) };
        let client = create_class(true, &[]);
        assert!(slow.needs_relay_to(&slow) && slow.needs_relay_to(&client) && client.needs_relay_to(&slow));
        assert!(!client.needs_relay_to(&client) && !slow.can_be_cut_from(&create_class(false, &[])));
        let delays_ms = [0, 1, 2].map(|first| slow.compute_send_delay(|index| index >= first).as_millis());
        assert_eq!(delays_ms, [300, 50, 0]);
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
