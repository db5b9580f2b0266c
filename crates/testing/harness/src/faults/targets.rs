//! Resolves a fault's committee, venue, indexes, replica and site to processes.

use std::collections::BTreeSet;

use vireo_market::MemberRole;
use vireo_workload::{Committee, Fault, ReplicaChoice, Scenario};

use crate::network::{Endpoints, NodeId, Profile, Topology};

/// Returns the gateways in the order in which a fault indexes them: those of dealers, then those of clients.
fn list_gateways(profile: Profile) -> Vec<NodeId> {
    let list_role =
        |role| (0..profile.get_gateway_count(role)).map(move |index| NodeId::Gateway(role, index));
    [MemberRole::Dealer, MemberRole::Client].into_iter().flat_map(list_role).collect()
}

/// Returns `topology` with the sites of `scenario`, or a message if that names something that the network lacks.
pub(crate) fn fit_topology(
    scenario: &Scenario,
    profile: Profile,
    topology: Topology,
) -> Result<Topology, String> {
    check_gateway_targets(&scenario.faults, profile, topology.replica_count.unwrap_or_default().into())?;
    match (scenario.sites.map(|sites| sites.count), topology.site_count) {
        (Some(count), Some(expected)) if count != expected => {
            Err(format!("sites.count must equal --site-count {expected}, got {count}"))
        }
        (count, site_count) => Ok(Topology { site_count: count.or(site_count), ..topology }),
    }
}

fn check_gateway_targets(faults: &[Fault], profile: Profile, replica_count: u8) -> Result<(), String> {
    let gateway_count = list_gateways(profile).len();
    for (fault, number) in faults.iter().zip(1..).filter(|(fault, _)| fault.committee == Committee::Gateway) {
        if let Some(index) = fault.nodes.iter().find(|&&index| index >= gateway_count) {
            return Err(format!(
                "[[faults]] number {number}: nodes must be below the gateway count {gateway_count}, got {index}"
            ));
        }
        if let Some(ReplicaChoice::Index(index)) = fault.replica
            && index >= replica_count
        {
            return Err(format!(
                "[[faults]] number {number}: replica must be below the replica count {replica_count}, got {index}"
            ));
        }
    }
    Ok(())
}

/// Returns the names of the processes that `fault` applies to. For the active replica, those are all replicas.
pub(super) fn list_possible_processes(fault: &Fault, endpoints: &Endpoints) -> BTreeSet<String> {
    let (nodes, site) =
        (list_nodes(fault, endpoints.profile), fault.site.map(|index| format!("site-{index}")));
    let mut processes = endpoints.list_processes();
    processes.retain(|process| {
        nodes.contains(&process.node.name) && (site.is_none() || process.site == site.as_deref())
    });
    if let Some(ReplicaChoice::Index(index)) = fault.replica {
        processes.retain(|process| process.replica_index.unwrap_or(0) == index);
    }
    processes.into_iter().map(|process| process.name).collect()
}

/// Returns `processes`, with the name of a gateway in place of its replicas if all of them are included.
pub(super) fn merge_replicas(processes: &BTreeSet<String>, endpoints: &Endpoints) -> Vec<String> {
    let (included, omitted): (Vec<_>, Vec<_>) =
        endpoints.list_processes().into_iter().partition(|process| processes.contains(&process.name));
    let partial_nodes: BTreeSet<_> = omitted.iter().map(|process| &process.node.name).collect();
    let names = included.iter().map(|process| match partial_nodes.contains(&process.node.name) {
        true => process.name.clone(),
        false => process.node.name.clone(),
    });
    Vec::from_iter(names.collect::<BTreeSet<_>>())
}

/// Returns the names of the nodes of which `fault` applies to some process.
pub(super) fn list_nodes(fault: &Fault, profile: Profile) -> BTreeSet<String> {
    let gateways = list_gateways(profile);
    let is_in_venue = |venue: usize| fault.venue.is_none_or(|expected| usize::from(expected) == venue);
    let is_target = |id: &NodeId| match (fault.committee, *id) {
        (Committee::All, _) => true,
        (Committee::Settlement, NodeId::Settlement(index)) => fault.nodes.contains(&index),
        (Committee::Decision, NodeId::Decision(venue, index))
        | (Committee::Instruction, NodeId::Instruction(venue, index)) => {
            is_in_venue(venue) && fault.nodes.contains(&index)
        }
        (Committee::Gateway, _) => fault.nodes.iter().any(|&index| gateways.get(index) == Some(id)),
        _ => false,
    };
    profile.list_nodes().into_iter().filter(is_target).map(|id| id.to_string()).collect()
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// `keys` are those of a fault except its times.
    pub fn parse_fault(keys: &str) -> Fault {
        toml::from_str(&format!("at_ms = 0\nduration_ms = 0\n{keys}")).unwrap()
    }

    fn create_fault(committee: Committee, venue: Option<u16>, nodes: &[usize]) -> Fault {
        Fault { committee, venue, nodes: nodes.to_vec(), ..parse_fault("action = 'kill'\ncommittee = 'all'") }
    }

    #[test]
    fn resolve_each_committee() {
        for (committee, venue, nodes, expected) in [
            (Committee::Settlement, None, &[15, 2, 2][..], "settlement-15 settlement-2"),
            (Committee::Decision, None, &[1], "decision-0-1 decision-1-1"),
            (Committee::Instruction, Some(1), &[0, 6], "instruction-1-0 instruction-1-6"),
            (Committee::Gateway, None, &[1, 2], "gateway-client-0 gateway-dealer-1"),
        ] {
            let targets = list_nodes(&create_fault(committee, venue, nodes), Profile::Small);
            assert_eq!(Vec::from_iter(targets).join(" "), expected);
        }
        assert_eq!(list_nodes(&create_fault(Committee::All, None, &[]), Profile::Full).len(), 243);
    }

    #[test]
    fn refuse_a_gateway_that_the_profile_lacks() {
        let faults = [create_fault(Committee::Gateway, None, &[3])];
        assert!(check_gateway_targets(&faults, Profile::Small, 3).unwrap_err().ends_with("count 3, got 3"));
        assert_eq!(check_gateway_targets(&faults, Profile::Full, 3), Ok(()));
    }

    #[test]
    fn refuse_a_replica_that_the_gateways_lack() {
        let faults = [parse_fault("action = 'kill'\ncommittee = 'gateway'\nnodes = [0]\nreplica = 1")];
        let message = check_gateway_targets(&faults, Profile::Small, 1).unwrap_err();
        assert!(message.ends_with("replica count 1, got 1"), "{message}");
        assert_eq!(check_gateway_targets(&faults, Profile::Small, 3), Ok(()));
    }
}
