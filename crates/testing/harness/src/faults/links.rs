//! Which links between processes are cut or delayed.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use vireo_runtime::Role;
use vireo_workload::{Fault, FaultAction};

/// The state of every link, under one set of active faults.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Links {
    pub site_round_trip_ms: u64,
    pub processes: Vec<ProcessLinks>,
    /// The index in `processes` of the process that listens on each address.
    pub listeners: BTreeMap<String, usize>,
}

/// All that decides whether the links of one process are cut or delayed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ProcessLinks {
    /// The name of its node, which a gateway's replicas share.
    node: String,
    /// Whether the node is outside every committee.
    is_client: bool,
    site: Option<String>,
    /// The side of each active partition that names the process.
    sides: BTreeSet<Side>,
    /// Whether one of those partitions has a `site`.
    is_site_cut_off: bool,
    /// The longest `link_delay_ms` of the active faults that name the process.
    send_delay_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Side {
    Named(String),
    /// The partition with this fault index is a side of its own.
    Unnamed(usize),
}

impl ProcessLinks {
    pub fn new(node: String, role: Role, site: Option<String>) -> Self {
        let is_client = matches!(role, Role::Gateway | Role::Issuer | Role::Challenger);
        Self { node, is_client, site, sides: BTreeSet::new(), is_site_cut_off: false, send_delay_ms: 0 }
    }

    pub fn add_fault(&mut self, fault_index: usize, fault: &Fault) {
        if fault.action == FaultAction::Partition {
            self.sides.insert(fault.side.clone().map_or(Side::Unnamed(fault_index), Side::Named));
            self.is_site_cut_off |= fault.site.is_some();
        }
        self.send_delay_ms = self.send_delay_ms.max(fault.link_delay_ms.unwrap_or(0));
    }

    /// A client that no partition names reaches every side, except another site and its own other replicas.
    fn bridges_partition_to(&self, other: &Self) -> bool {
        self.is_client && self.sides.is_empty() && !other.is_site_cut_off && self.node != other.node
    }
}

impl Links {
    pub fn is_cut(&self, first_index: usize, second_index: usize) -> bool {
        let (first, second) = (&self.processes[first_index], &self.processes[second_index]);
        first.sides != second.sides
            && !first.bridges_partition_to(second)
            && !second.bridges_partition_to(first)
    }

    /// Returns the time that a byte takes from the sender to the receiver.
    pub fn compute_delay(&self, sender_index: usize, receiver_index: usize) -> Duration {
        let (sender, receiver) = (&self.processes[sender_index], &self.processes[receiver_index]);
        let round_trip_ms = if sender.site == receiver.site { 0 } else { self.site_round_trip_ms };
        Duration::from_millis(round_trip_ms) / 2 + Duration::from_millis(sender.send_delay_ms)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::{super::targets::tests::parse_fault, *};

    /// Returns two settlement nodes, two replicas of a gateway and the issuer, which alternate between two sites.
    /// Each of `faults` has its keys and the indexes of its processes.
    pub fn create_links(site_round_trip_ms: u64, faults: &[(&str, &[usize])]) -> Links {
        let roles = [Role::Settlement, Role::Settlement, Role::Gateway, Role::Gateway, Role::Issuer];
        let mut processes: Vec<_> = (["first", "second", "gateway", "gateway", "issuer"].into_iter())
            .zip(roles)
            .zip(["a", "b"].into_iter().cycle())
            .map(|((node, role), site)| ProcessLinks::new(node.into(), role, Some(site.into())))
            .collect();
        for (fault_index, (keys, indexes)) in faults.iter().enumerate() {
            let fault = parse_fault(&format!("committee = 'all'\n{keys}"));
            indexes.iter().for_each(|&index| processes[index].add_fault(fault_index, &fault));
        }
        Links { site_round_trip_ms, processes, listeners: BTreeMap::new() }
    }

    fn list_cut_peers(faults: &[(&str, &[usize])], index: usize) -> Vec<usize> {
        let links = create_links(0, faults);
        let peers: Vec<_> = (0..5).filter(|&peer| links.is_cut(index, peer)).collect();
        assert!((0..5).filter(|&peer| links.is_cut(peer, index)).eq(peers.clone()));
        peers
    }

    #[test]
    fn add_the_longest_active_delay_of_the_sender_to_that_between_sites() {
        let links = create_links(
            30,
            &[
                ("action = 'slow'\nlink_delay_ms = 300", &[0]),
                ("action = 'slow'\nlink_delay_ms = 50", &[0, 1]),
            ],
        );
        let delays_ms = [(0, 2), (2, 0), (0, 1), (1, 0), (2, 3)]
            .map(|(sender, receiver)| links.compute_delay(sender, receiver).as_millis());
        assert_eq!(delays_ms, [300, 0, 315, 65, 15]);
        assert!(!links.is_cut(0, 1));
    }

    #[test]
    fn cut_named_nodes_from_other_nodes_but_not_from_clients() {
        assert_eq!(list_cut_peers(&[("action = 'partition'", &[0])], 0), [1]);
        assert_eq!(list_cut_peers(&[("action = 'partition'", &[2, 3])], 2), [0, 1]);
    }

    #[test]
    fn cut_a_named_replica_from_the_other_replicas() {
        assert_eq!(list_cut_peers(&[("action = 'partition'", &[2])], 2), [0, 1, 3]);
    }

    #[test]
    fn cut_a_site_from_the_clients_of_other_sites() {
        let faults = [("action = 'partition'\nsite = 1", &[1, 3][..])];
        assert_eq!([1, 3].map(|index| list_cut_peers(&faults, index)), [[0, 2, 4]; 2]);
    }

    #[test]
    fn join_the_active_partitions_of_one_side() {
        let (side_a, side_b) = ("action = 'partition'\nside = 'a'", "action = 'partition'\nside = 'b'");
        assert!(list_cut_peers(&[(side_a, &[0]), (side_a, &[1])], 0).is_empty());
        assert_eq!(list_cut_peers(&[(side_a, &[0]), (side_b, &[1])], 0), [1]);
    }
}
