//! The state of gateways' replicas, as their monitors report it.

use std::collections::{HashMap, HashSet};

use serde::Serialize;
use tokio::task::JoinSet;
use vireo_crypto::PublicKey;
use vireo_runtime::{ReplicaState, ReplicaStatus};

use crate::{NodeEndpoint, ProcessEndpoint};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "kebab-case")]
pub enum ReplicaHealth {
    Active,
    /// It votes, and holds what the active replica has committed.
    Standby,
    Starting,
    /// It runs, but cannot take over yet.
    CatchingUp,
    Recovering,
    Unresponsive,
    /// This directory knows neither its monitor nor that of the active replica, as for another firm's gateway.
    Unknown,
}

impl ReplicaHealth {
    /// Returns whether the replica counts towards its group's quorum.
    pub fn is_current(self) -> bool {
        matches!(self, Self::Active | Self::Standby)
    }
}

/// By process name, for the replicas that have answered.
#[derive(Debug, Default)]
pub struct ReplicaStatuses(pub(crate) HashMap<String, ReplicaStatus>);

impl ReplicaStatuses {
    /// Asks every replica of `nodes` whose monitor is known.
    pub async fn fetch<'a>(nodes: impl IntoIterator<Item = &'a NodeEndpoint>) -> Self {
        let mut requests = JoinSet::new();
        for process in nodes.into_iter().flat_map(NodeEndpoint::list_processes) {
            if let Some(url) = process.metrics_url.filter(|_| process.replica_index.is_some()) {
                let address = url.trim_start_matches("http://").trim_end_matches("/metrics").to_owned();
                let name = process.name;
                requests.spawn(async move { Some((name, ReplicaStatus::fetch(&address).await.ok()?)) });
            }
        }
        Self(requests.join_all().await.into_iter().flatten().collect())
    }

    /// Returns why `replica` cannot recover or take over.
    pub fn get_obstacle(&self, replica: &ProcessEndpoint) -> Option<&str> {
        self.0.get(&replica.name)?.obstacle.as_deref()
    }

    /// Returns whether `process` counts towards a quorum, given the keys of the nodes that are ready. The replicas of a
    /// ready gateway that cannot be observed are assumed to.
    pub fn is_working(&self, process: &ProcessEndpoint, ready_keys: &HashSet<PublicKey>) -> bool {
        match process.replica_index.map(|_| self.get_health(process)) {
            None | Some(ReplicaHealth::Unknown) => ready_keys.contains(&process.node.key),
            Some(health) => health.is_current(),
        }
    }

    pub fn get_health(&self, replica: &ProcessEndpoint) -> ReplicaHealth {
        let group = replica.node.list_processes();
        let mut statuses = group.iter().filter_map(|process| self.0.get(&process.name));
        let leader =
            statuses.find(|status| matches!(status.state, ReplicaState::Starting | ReplicaState::Active));
        let index = replica.replica_index.unwrap_or_default();
        let is_current =
            leader.map(|leader| leader.voters.contains(&index) && leader.current_replicas.contains(&index));
        match (self.0.get(&replica.name), is_current) {
            (Some(status), _) => match status.state {
                ReplicaState::Active => ReplicaHealth::Active,
                ReplicaState::Starting => ReplicaHealth::Starting,
                ReplicaState::Recovering => ReplicaHealth::Recovering,
                ReplicaState::Standby if is_current.unwrap_or(status.voters.contains(&index)) => {
                    ReplicaHealth::Standby
                }
                ReplicaState::Standby => ReplicaHealth::CatchingUp,
            },
            // Its monitor may be out of this machine's reach.
            (None, Some(true)) => ReplicaHealth::Standby,
            (None, None) if replica.metrics_url.is_none() => ReplicaHealth::Unknown,
            (None, _) => ReplicaHealth::Unresponsive,
        }
    }
}
