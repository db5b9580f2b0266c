//! Whether a node's votes are part of consensus, which its readiness depends on.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;
use vireo_crypto::Digest;
use vireo_protocol::limits::SETTLEMENT_NODE_COUNT;

/// It outlasts the views of five consecutive faulty leaders.
const PARTICIPATION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Participation(Mutex<State>);

#[derive(Default)]
struct State {
    recent_votes: VecDeque<Digest>,
    /// When a block of `recent_votes` was last finalized.
    finalized_at: Option<Instant>,
}

impl Participation {
    /// Records a vote for another leader's block.
    pub fn record_vote(&self, digest: Digest) {
        let recent_votes = &mut self.0.lock().recent_votes;
        recent_votes.push_front(digest);
        recent_votes.truncate(SETTLEMENT_NODE_COUNT);
    }

    pub fn record_finalization(&self, digest: &Digest) {
        let mut state = self.0.lock();
        if state.recent_votes.contains(digest) {
            state.finalized_at = Some(Instant::now());
        }
    }

    pub fn is_active(&self) -> bool {
        self.0.lock().finalized_at.is_some_and(|time| time.elapsed() < PARTICIPATION_TIMEOUT)
    }
}
