//! Whether trading continues after the loss of a site.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use vireo_crypto::PublicKey;
use vireo_protocol::{
    Configuration, VenueId,
    limits::{DECISION_QUORUM, INSTRUCTION_THRESHOLD, SETTLEMENT_QUORUM},
};
use vireo_runtime::Role;

use crate::{NodeEndpoint, ProcessEndpoint};

const MAX_LISTED_ITEMS: usize = 4;

/// Processes of which `quorum` must work.
pub(crate) struct Group<'a> {
    pub name: String,
    pub quorum: usize,
    pub processes: Vec<ProcessEndpoint<'a>>,
}

/// Returns the settlement committee, the committees of each active venue, and each gateway's replicas.
pub(crate) fn list_groups<'a>(configuration: &Configuration, nodes: &'a [NodeEndpoint]) -> Vec<Group<'a>> {
    let create_committee = |name, quorum, keys: &[PublicKey]| {
        let members = nodes.iter().filter(|node| keys.contains(&node.key));
        Group { name, quorum, processes: members.flat_map(NodeEndpoint::list_processes).collect() }
    };
    let mut groups =
        vec![create_committee("settlement".into(), SETTLEMENT_QUORUM, &configuration.settlement_nodes)];
    for (id, venue) in (0..=VenueId::MAX).zip(&configuration.venues) {
        if configuration.is_venue_active(id) {
            groups.push(create_committee(format!("decision-{id}"), DECISION_QUORUM, &venue.decision_nodes));
            groups.push(create_committee(
                format!("instruction-{id}"),
                INSTRUCTION_THRESHOLD,
                &venue.instruction_nodes,
            ));
        }
    }
    for gateway in nodes.iter().filter(|node| node.role == Role::Gateway) {
        let processes = gateway.list_processes();
        groups.push(Group { name: gateway.name.clone(), quorum: processes.len() / 2 + 1, processes });
    }
    groups
}

#[derive(Debug, Serialize)]
pub struct SiteLoss {
    pub site: String,
    pub process_count: usize,
    /// Describes each committee and gateway that the loss would leave without a quorum.
    pub shortfalls: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct SiteReport {
    /// Whether every committee and gateway keeps a quorum after the loss of any one site.
    pub is_survivable: bool,
    pub losses: Vec<SiteLoss>,
    /// The verdict and its reasons, as sentences.
    pub lines: Vec<String>,
}

impl SiteReport {
    /// Counts only the processes that satisfy `is_working`. One without a site could be at any, so it never counts.
    pub fn new(
        configuration: &Configuration,
        nodes: &[NodeEndpoint],
        is_working: impl Fn(&ProcessEndpoint) -> bool,
    ) -> Self {
        Self::from_groups(&list_groups(configuration, nodes), is_working)
    }

    fn from_groups(groups: &[Group], is_working: impl Fn(&ProcessEndpoint) -> bool) -> Self {
        let processes = || groups.iter().flat_map(|group| &group.processes);
        let describe_loss = |site: &str| {
            let is_left = |process: &&ProcessEndpoint| {
                process.site.is_some_and(|own| own != site) && is_working(process)
            };
            let describe_shortfall = |Group { name, quorum, processes }: &Group| {
                let (left_count, count) = (processes.iter().filter(is_left).count(), processes.len());
                (left_count < *quorum)
                    .then(|| format!("{name} keeps {left_count} of {count} and needs {quorum}"))
            };
            SiteLoss {
                site: site.to_owned(),
                process_count: processes().filter(|process| process.site == Some(site)).count(),
                shortfalls: groups.iter().filter_map(describe_shortfall).collect(),
            }
        };
        let sites: BTreeSet<_> = processes().filter_map(|process| process.site).collect();
        if sites.is_empty() {
            let lines = vec!["The loss of a site is not survived: plan.toml names no sites".into()];
            return Self { is_survivable: false, losses: Vec::new(), lines };
        }
        let losses: Vec<_> = sites.into_iter().map(describe_loss).collect();
        let mut lines: Vec<_> = (losses.iter().filter(|loss| !loss.shortfalls.is_empty()))
            .map(|loss| {
                format!("The loss of {} is not survived: {}", loss.site, join_items(&loss.shortfalls))
            })
            .collect();
        let is_survivable = lines.is_empty();
        if is_survivable {
            lines.push(format!("The loss of any one of {} sites is survived", losses.len()));
        }
        let unplaced_names: Vec<_> = processes()
            .filter(|process| process.site.is_none())
            .map(|process| process.name.clone())
            .collect();
        if !unplaced_names.is_empty() {
            lines.push(format!(
                "Without a site in plan.toml, and so not counted: {}",
                join_items(&unplaced_names)
            ));
        }
        let shared_hosts = list_shared_hosts(processes());
        if !shared_hosts.is_empty() {
            lines.push(format!(
                "Several sites share a host, and would fail with it: {}",
                join_items(&shared_hosts)
            ));
        }
        Self { is_survivable, losses, lines }
    }
}

fn list_shared_hosts<'a>(processes: impl Iterator<Item = &'a ProcessEndpoint<'a>>) -> Vec<String> {
    let mut sites_by_host = BTreeMap::<_, BTreeSet<_>>::new();
    for process in processes {
        let host = process.address.rsplit_once(':').map_or(process.address, |(host, _)| host);
        sites_by_host.entry(host).or_default().extend(process.site);
    }
    sites_by_host.into_iter().filter(|(_, sites)| sites.len() > 1).map(|(host, _)| host.to_owned()).collect()
}

pub(crate) fn join_items(items: &[String]) -> String {
    let (listed, omitted) = items.split_at(items.len().min(MAX_LISTED_ITEMS));
    let remainder = if omitted.is_empty() { String::new() } else { format!(", and {} more", omitted.len()) };
    listed.join(", ") + &remainder
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;
    use crate::{NodeId, Profile, ReplicaCount, ReplicaEndpoint, Topology};

    /// Returns the report of `profile`, while the processes with `failed_names` do not work.
    fn report_sites(profile: Profile, topology: Topology, failed_names: &[&str]) -> SiteReport {
        let (ids, mut nodes_by_group) = (profile.list_nodes(), BTreeMap::<_, Vec<_>>::new());
        let assignment = topology.assign_sites(&ids);
        let sites: HashMap<_, _> =
            assignment.iter().flat_map(|(site, names)| names.iter().map(move |name| (name, site))).collect();
        for id in ids {
            let names = topology.list_processes(id);
            let (group, quorum) = match id {
                NodeId::Settlement(_) => ("settlement".into(), SETTLEMENT_QUORUM),
                NodeId::Decision(venue, _) => (format!("decision-{venue}"), DECISION_QUORUM),
                NodeId::Instruction(venue, _) => (format!("instruction-{venue}"), INSTRUCTION_THRESHOLD),
                NodeId::Gateway(..) => (id.to_string(), names.len() / 2 + 1),
                _ => continue,
            };
            let get_site = |name: &String| sites.get(name).map(|&site| site.clone());
            let create_replica = |name| ReplicaEndpoint {
                address: format!("{name}:1"),
                replica_address: None,
                metrics_url: None,
                site: get_site(name),
            };
            nodes_by_group.entry((group, quorum)).or_default().push(NodeEndpoint {
                name: id.to_string(),
                role: id.get_role(),
                committee: id.get_role(),
                key: PublicKey([0; 32]),
                address: format!("{id}:1"),
                metrics_url: None,
                operator_key_file: None,
                site: get_site(&names[0]),
                replicas: names.iter().filter(|_| names.len() > 1).map(create_replica).collect(),
            });
        }
        let groups = nodes_by_group.iter().map(|((name, quorum), nodes)| Group {
            name: name.clone(),
            quorum: *quorum,
            processes: nodes.iter().flat_map(NodeEndpoint::list_processes).collect(),
        });
        SiteReport::from_groups(&Vec::from_iter(groups), |process| {
            !failed_names.contains(&process.name.as_str())
        })
    }

    #[test]
    fn survive_the_loss_of_one_of_four_sites_but_not_of_three() {
        let report =
            |profile, site_count| report_sites(profile, Topology { site_count, replica_count: None }, &[]);
        for profile in [Profile::Small, Profile::Full] {
            assert_eq!(report(profile, Some(4)).lines, ["The loss of any one of 4 sites is survived"]);
            assert!(!report(profile, Some(3)).is_survivable && !report(profile, None).is_survivable);
        }
        assert!(report(Profile::Small, Some(3)).lines[0].ends_with("settlement keeps 10 of 16 and needs 11"));
    }

    #[test]
    fn put_each_instruction_node_at_the_site_of_its_decision_node() {
        let sites =
            Topology { site_count: Some(4), replica_count: None }.assign_sites(&Profile::Full.list_nodes());
        for names in sites.values() {
            let list_slots =
                |prefix| Vec::from_iter(names.iter().filter_map(|name| name.strip_prefix(prefix)));
            assert_eq!(list_slots("decision"), list_slots("instruction"));
            assert!(list_slots("decision").len() >= Profile::Full.get_venue_count());
        }
    }

    #[test]
    fn name_the_quorums_that_a_failed_process_or_a_single_replica_leaves_exposed() {
        let topology = Topology { site_count: Some(4), replica_count: None };
        let report = report_sites(Profile::Small, topology, &["settlement-0", "settlement-4"]);
        let shortfalls = Vec::from_iter(report.losses.iter().map(|loss| loss.shortfalls.join(", ")));
        let expected = "settlement keeps 10 of 16 and needs 11";
        assert_eq!(shortfalls, ["", expected, expected, expected]);

        let report = report_sites(
            Profile::Small,
            Topology { replica_count: Some(ReplicaCount::One), ..topology },
            &[],
        );
        assert_eq!(
            report.lines[0],
            "The loss of site-0 is not survived: gateway-dealer-0 keeps 0 of 1 and needs 1"
        );
    }
}
