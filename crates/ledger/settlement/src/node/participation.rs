//! Whether a node is part of consensus, which its readiness depends on.
//!
//! It is not if the ledger advances without its votes, or if it hears from too few peers to know. A halt of the whole
//! ledger excludes no node.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;
use vireo_crypto::Digest;
use vireo_protocol::limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT};

use crate::{Input, ReplicaMessage};

/// Two rounds of leaders.
const MAX_MISSED_BLOCKS: usize = 2 * SETTLEMENT_NODE_COUNT;
/// A peer reports its progress twice a second.
const PEER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Participation(Mutex<State>);

#[derive(Default)]
struct State {
    recent_votes: VecDeque<Digest>,
    /// The blocks certified since one of `recent_votes` was last finalized.
    missed_block_count: usize,
    store_synced_at: Option<Instant>,
    /// The time and the certified height of each peer's latest report.
    peer_reports: [Option<(Instant, u64)>; SETTLEMENT_NODE_COUNT],
}

impl Participation {
    /// Records a vote for another leader's block.
    pub fn record_vote(&self, digest: Digest) {
        let recent_votes = &mut self.0.lock().recent_votes;
        recent_votes.push_front(digest);
        recent_votes.truncate(SETTLEMENT_NODE_COUNT);
    }

    pub fn record_input(&self, input: &Input, is_voting: bool) {
        match input {
            Input::Finalized { digest, .. } => {
                let mut state = self.0.lock();
                if state.recent_votes.contains(digest) {
                    state.missed_block_count = 0;
                }
            }
            Input::StoreSynced { certified, .. } => {
                let mut state = self.0.lock();
                state.store_synced_at = Some(Instant::now());
                state.missed_block_count += if is_voting { certified.len() } else { 0 };
            }
            Input::Message { peer, message: ReplicaMessage::Progress { certified_height, .. } } => {
                self.0.lock().peer_reports[*peer] = Some((Instant::now(), *certified_height));
            }
            _ => {}
        }
    }

    /// A node whose store has stopped counts no missed block, so the peers' heights are compared with `certified_height` too.
    pub fn is_active(&self, certified_height: u64) -> bool {
        let state = self.0.lock();
        let recent_reports =
            state.peer_reports.iter().flatten().filter(|(time, _)| time.elapsed() < PEER_TIMEOUT);
        let has_store_stopped = state.store_synced_at.is_none_or(|time| time.elapsed() >= PEER_TIMEOUT);
        let max_height = certified_height + MAX_MISSED_BLOCKS as u64;
        let leading_count = recent_reports.clone().filter(|(_, height)| *height > max_height).count();
        state.missed_block_count <= MAX_MISSED_BLOCKS
            && recent_reports.count() > SETTLEMENT_FAULT_BOUND
            && !(has_store_stopped && leading_count > SETTLEMENT_FAULT_BOUND)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn leave_consensus_once_six_peers_lead_a_stopped_store_by_over_32_blocks() {
        let participation = Participation::default();
        let report_height = |peer, certified_height| {
            let message = ReplicaMessage::Progress { certified_height, signatures: Vec::new() };
            participation.record_input(&Input::Message { peer, message }, true)
        };
        (1..16).for_each(|peer| report_height(peer, if peer <= 5 { u64::MAX } else { 37 }));
        assert!(participation.is_active(5));
        report_height(6, 38);
        assert!(!participation.is_active(5));
        assert!(participation.is_active(6));
        participation.record_input(&Input::StoreSynced { executed: Vec::new(), certified: Vec::new() }, true);
        assert!(participation.is_active(5));
        tokio::time::advance(PEER_TIMEOUT).await;
        (1..16).for_each(|peer| report_height(peer, 38));
        assert!(!participation.is_active(5));
    }
}
