//! Resolves a fault's committee, venue and indexes to nodes.

use std::collections::BTreeSet;

use vireo_market::MemberRole;
use vireo_workload::{Committee, Fault};

use crate::network::{NodeId, Profile};

/// Returns the gateways in the order in which a fault indexes them: those of dealers, then those of clients.
fn list_gateways(profile: Profile) -> Vec<NodeId> {
    let list_role =
        |role| (0..profile.get_gateway_count(role)).map(move |index| NodeId::Gateway(role, index));
    [MemberRole::Dealer, MemberRole::Client].into_iter().flat_map(list_role).collect()
}

/// Returns a message if a fault names a gateway that `profile` lacks.
pub(crate) fn check_gateway_indexes(faults: &[Fault], profile: Profile) -> Result<(), String> {
    let gateway_count = list_gateways(profile).len();
    for (fault, number) in faults.iter().zip(1..).filter(|(fault, _)| fault.committee == Committee::Gateway) {
        if let Some(index) = fault.nodes.iter().find(|&&index| index >= gateway_count) {
            return Err(format!(
                "[[faults]] number {number}: nodes must be below the gateway count {gateway_count}, got {index}"
            ));
        }
    }
    Ok(())
}

/// Returns the names of the nodes that `fault` applies to.
pub(super) fn list_targets(fault: &Fault, profile: Profile) -> BTreeSet<String> {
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
mod tests {
    use vireo_workload::FaultAction;

    use super::*;

    fn create_fault(committee: Committee, venue: Option<u16>, nodes: &[usize]) -> Fault {
        let (action, nodes) = (FaultAction::Kill, nodes.to_vec());
        Fault {
            at_ms: 0,
            duration_ms: 0,
            action,
            committee,
            venue,
            nodes,
            offset_ms: None,
            side: None,
            cpu_percent: None,
            link_delay_ms: None,
            disk_operations_per_second: None,
        }
    }

    #[test]
    fn resolve_each_committee() {
        for (committee, venue, nodes, expected) in [
            (Committee::Settlement, None, &[15, 2, 2][..], "settlement-15 settlement-2"),
            (Committee::Decision, None, &[1], "decision-0-1 decision-1-1"),
            (Committee::Instruction, Some(1), &[0, 6], "instruction-1-0 instruction-1-6"),
            (Committee::Gateway, None, &[1, 2], "gateway-client-0 gateway-dealer-1"),
        ] {
            let targets = list_targets(&create_fault(committee, venue, nodes), Profile::Small);
            assert_eq!(Vec::from_iter(targets).join(" "), expected);
        }
        assert_eq!(list_targets(&create_fault(Committee::All, None, &[]), Profile::Full).len(), 243);
    }

    #[test]
    fn refuse_a_gateway_that_the_profile_lacks() {
        let faults = [create_fault(Committee::Gateway, None, &[3])];
        assert!(check_gateway_indexes(&faults, Profile::Small).unwrap_err().ends_with("count 3, got 3"));
        assert_eq!(check_gateway_indexes(&faults, Profile::Full), Ok(()));
    }
}
