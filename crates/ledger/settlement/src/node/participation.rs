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
    peer_report_times: [Option<Instant>; SETTLEMENT_NODE_COUNT],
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
            Input::StoreSynced { certified, .. } if is_voting => {
                self.0.lock().missed_block_count += certified.len()
            }
            Input::Message { peer, message: ReplicaMessage::Progress { .. } } => {
                self.0.lock().peer_report_times[*peer] = Some(Instant::now());
            }
            _ => {}
        }
    }

    pub fn is_active(&self) -> bool {
        let state = self.0.lock();
        let recent_reports =
            state.peer_report_times.iter().flatten().filter(|time| time.elapsed() < PEER_TIMEOUT);
        state.missed_block_count <= MAX_MISSED_BLOCKS && recent_reports.count() > SETTLEMENT_FAULT_BOUND
    }
}
