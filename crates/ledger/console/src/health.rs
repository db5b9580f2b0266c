//! What each node says of itself. A status is authenticated but not certified, so a faulty node can lie in its own.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    time::Duration,
};

use serde::Serialize;
use tokio::time::Instant;
use vireo_crypto::PublicKey;
use vireo_protocol::{Configuration, Header};
use vireo_runtime::Status;
use vireo_transport::AddressBook;

use crate::ledger_view::LedgerView;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// An idle venue node reads a header every 2 s.
const MAX_HEALTHY_LAG_MS: u64 = 5_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum NodeState {
    /// The first request is in flight.
    Unknown,
    Unreachable,
    CatchingUp,
    Lagging,
    Ready,
}

#[derive(Serialize)]
pub(crate) struct NodeHealth {
    key: PublicKey,
    state: NodeState,
    height: Option<u64>,
    lag_blocks: Option<u64>,
    /// A lower bound if the node is behind the blocks that the console holds.
    lag_ms: Option<u64>,
}

#[derive(Default)]
struct NodeReport {
    /// When the oldest unanswered request was sent.
    requested_at: Option<Instant>,
    /// The head at the latest request.
    requested_head: Option<Header>,
    /// The latest status, with the head at its request.
    answer: Option<(Status, Option<Header>)>,
    is_disconnected: bool,
}

/// Has an entry only for a node that was asked.
#[derive(Default)]
pub(crate) struct NodeReports(HashMap<PublicKey, NodeReport>);

/// Returns the members of every committee that a change has not replaced.
pub(crate) fn list_committee_keys(configuration: &Configuration) -> impl Iterator<Item = PublicKey> {
    let venue_nodes = configuration
        .venues
        .iter()
        .flat_map(|venue| venue.decision_nodes.iter().chain(&venue.instruction_nodes));
    configuration.settlement_nodes.iter().chain(venue_nodes).copied()
}

/// Returns the gateways, issuers and challengers: the nodes with an address that have never been in a committee.
pub(crate) fn list_other_keys(configuration: &Configuration, addresses: &AddressBook) -> Vec<PublicKey> {
    let original = configuration.get_genesis_spec();
    let original_venue_nodes =
        original.venues.iter().flat_map(|venue| venue.decision_nodes.iter().chain(&venue.instruction_nodes));
    let mut members: BTreeSet<_> =
        original.settlement_nodes.iter().chain(original_venue_nodes).copied().collect();
    members.extend(list_committee_keys(configuration));
    let mut keys: Vec<_> = addresses.keys().filter(|key| !members.contains(key)).copied().collect();
    keys.sort_unstable();
    keys
}

pub(crate) fn list_node_keys(configuration: &Configuration, addresses: &AddressBook) -> Vec<PublicKey> {
    list_committee_keys(configuration).chain(list_other_keys(configuration, addresses)).collect()
}

impl NodeReports {
    /// Returns the nodes that can sign, or `None` until each has answered or timed out.
    pub fn list_ready_keys(&self, ledger: &LedgerView) -> Option<HashSet<PublicKey>> {
        let states: Vec<_> = self.0.keys().map(|&key| (key, self.get_health(key, ledger).state)).collect();
        let is_known = !states.is_empty() && states.iter().all(|(_, state)| *state != NodeState::Unknown);
        let ready_nodes =
            states.into_iter().filter(|(_, state)| matches!(state, NodeState::Ready | NodeState::Lagging));
        is_known.then(|| ready_nodes.map(|(key, _)| key).collect())
    }

    pub fn record_request(&mut self, key: PublicKey, head: Option<Header>) {
        let report = self.0.entry(key).or_default();
        report.requested_at.get_or_insert_with(Instant::now);
        report.requested_head = head;
    }

    pub fn record_answer(&mut self, key: &PublicKey, status: Status) {
        if let Some(report) = self.0.get_mut(key) {
            report.answer = Some((status, report.requested_head));
            (report.requested_at, report.is_disconnected) = (None, false);
        }
    }

    pub fn record_disconnect(&mut self, key: &PublicKey) {
        if let Some(report) = self.0.get_mut(key) {
            report.is_disconnected = true;
        }
    }

    pub fn get_health(&self, key: PublicKey, ledger: &LedgerView) -> NodeHealth {
        let mut health =
            NodeHealth { key, state: NodeState::Unknown, height: None, lag_blocks: None, lag_ms: None };
        let Some(report) = self.0.get(&key) else { return health };
        if report.is_disconnected || report.requested_at.is_some_and(|time| time.elapsed() >= ANSWER_TIMEOUT)
        {
            health.state = NodeState::Unreachable;
        } else if let Some((status, head)) = report.answer {
            health.height = status.height;
            if let Some((head, height)) = head.zip(status.height) {
                health.lag_blocks = Some(head.height.saturating_sub(height));
                // The node became late when the first block that it lacks was proposed.
                health.lag_ms = if height >= head.height {
                    Some(0)
                } else {
                    ledger
                        .find_wall_time_ms(height + 1)
                        .map(|time_ms| head.wall_time_ms.saturating_sub(time_ms))
                };
            }
            health.state = match health.lag_ms {
                _ if !status.is_ready => NodeState::CatchingUp,
                Some(lag_ms) if lag_ms > MAX_HEALTHY_LAG_MS => NodeState::Lagging,
                _ => NodeState::Ready,
            };
        }
        health
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger_view::tests::create_block;

    #[tokio::test(start_paused = true)]
    async fn derive_each_state_from_a_nodes_answers() {
        let (key, mut reports, mut ledger) =
            (PublicKey([1; 32]), NodeReports::default(), LedgerView::default());
        (1..=10).for_each(|height| ledger.apply_block(&create_block(height, []), None));
        let head = Some(create_block(10, []).certificate.header);
        reports.record_request(key, head);
        assert_eq!(reports.get_health(key, &ledger).state, NodeState::Unknown);

        for (is_ready, height, expected_state, expected_lag_ms) in [
            (false, 0, NodeState::CatchingUp, 9_000),
            (true, 3, NodeState::Lagging, 6_000),
            (true, 8, NodeState::Ready, 1_000),
            (true, u64::MAX, NodeState::Ready, 0),
        ] {
            reports.record_answer(&key, Status::new(is_ready, Some(height)));
            let health = reports.get_health(key, &ledger);
            assert_eq!((health.state, health.lag_ms), (expected_state, Some(expected_lag_ms)));
        }

        reports.record_request(key, head);
        tokio::time::sleep(ANSWER_TIMEOUT).await;
        assert_eq!(reports.get_health(key, &ledger).state, NodeState::Unreachable);
    }
}
