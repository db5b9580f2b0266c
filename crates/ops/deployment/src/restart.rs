//! Restarts every process of a directory while the network trades.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};

use crate::{Network, ProcessEndpoint, ReplicaHealth, ReplicaStatuses, sites::list_groups};

impl Network {
    /// Restarts the running processes in rounds, and returns their number. A round takes one process of each committee
    /// and gateway, and starts once the last round's are ready. An active replica follows its standbys, so each gateway
    /// has one takeover.
    ///
    /// Nothing is awaited between a process's stop and its start, so dropping the future leaves none stopped.
    pub async fn restart_in_rounds(&self, report_ready: impl Fn(&str) -> Result<()>) -> Result<usize> {
        let mut pending_names = BTreeSet::from_iter(self.list_restartable_processes()?);
        let (process_count, nodes) = (pending_names.len(), &self.get_endpoints().nodes);
        let committees = list_groups(&*self.load_latest_configuration()?, nodes);
        let mut groups: Vec<_> = committees.into_iter().map(|group| group.processes).collect();
        // Issuers, challengers and quoters.
        let mut others = self.get_endpoints().list_processes();
        others.retain(|other| groups.iter().flatten().all(|process| process.name != other.name));
        groups.push(others);
        groups.retain(|group| group.iter().any(|process| pending_names.contains(&process.name)));
        let replicas: Vec<_> =
            groups.iter().flatten().filter(|process| process.replica_index.is_some()).cloned().collect();
        for ProcessEndpoint { name, .. } in &replicas {
            ensure!(
                pending_names.contains(name) || self.is_remote(name),
                "{name} is stopped, so a restart of another replica would stop its gateway; start it first"
            );
        }
        let wait_until_complete = async || {
            self.wait_until_ready().await?;
            self.wait_for_replicas(&replicas).await
        };
        let mut statuses = wait_until_complete().await?;
        while !pending_names.is_empty() {
            let round = select_round(&groups, &pending_names, &statuses);
            self.stop_nodes(&round)?;
            round.iter().try_for_each(|name| self.restart_node(name))?;
            statuses = wait_until_complete().await?;
            round.iter().try_for_each(|name| report_ready(name))?;
            pending_names.retain(|name| !round.contains(name));
        }
        Ok(process_count)
    }
}

fn select_round(
    groups: &[Vec<ProcessEndpoint>],
    pending_names: &BTreeSet<String>,
    statuses: &ReplicaStatuses,
) -> BTreeSet<String> {
    let select_process = |group: &Vec<ProcessEndpoint>| {
        let pending_processes = group.iter().filter(|process| pending_names.contains(&process.name));
        let next =
            pending_processes.min_by_key(|process| statuses.get_health(process) == ReplicaHealth::Active);
        next.map(|process| process.name.clone())
    };
    groups.iter().filter_map(select_process).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use vireo_runtime::{ReplicaState, ReplicaStatus};

    use super::*;
    use crate::NodeEndpoint;

    #[test]
    fn take_one_process_of_each_group_and_the_active_replica_last() {
        let create_node = |name: &str, replica_count| -> NodeEndpoint {
            let replicas = vec![json!({ "address": "host:1" }); replica_count];
            let node = json!({ "name": name, "role": "gateway", "committee": "gateway", "key": "0".repeat(64), "address": "host:1", "replicas": replicas });
            serde_json::from_value(node).unwrap()
        };
        let [gateway, first, second] =
            [("g", 3), ("a", 0), ("b", 0)].map(|(name, count)| create_node(name, count));
        let groups = [gateway.list_processes(), [first.list_processes(), second.list_processes()].concat()];
        let active = ReplicaStatus { state: ReplicaState::Active, ..ReplicaStatus::default() };
        let statuses = ReplicaStatuses([("g.0".to_owned(), active)].into());
        let mut pending_names =
            BTreeSet::from_iter(groups.iter().flatten().map(|process| process.name.clone()));

        for expected_names in [&["a", "g.1"][..], &["b", "g.2"], &["g.0"]] {
            let round = select_round(&groups, &pending_names, &statuses);
            assert_eq!(Vec::from_iter(&round), expected_names);
            pending_names.retain(|name| !round.contains(name));
        }
    }
}
