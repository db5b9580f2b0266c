//! Ends the view of a slow or failed leader before Simplex's timeout.
//!
//! Safety depends on no timeout. Inclusion does: while five liars abstain, one correct node that leaves a view early
//! defeats a correct leader. So a node skips no leader that it still hears from while a dispute, any other submission
//! or the ledger itself has waited too long. Every leader then gets its full timeouts.
//!
//! Nodes disagree on skipping, and one that has voted to nullify a view cannot notarize it. Such a *split* view may reach
//! neither quorum, so a node joins the votes to nullify once the remaining nodes are too few to notarize.

use vireo_protocol::limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT};

use super::{Command, Effects, Replica, peers::RETRANSMIT_INTERVAL_MS};
use crate::{NodeIndex, Slowdown, node_set::NodeSet};

/// The mean lag at which a peer is slow, beyond the time that this node takes to execute a block.
const MAX_LAG_MS: u64 = 30;
/// The delay of a correct node's message, for which Simplex's leader timeout allows too.
const MAX_MESSAGE_DELAY_MS: u64 = 250;
/// How long a leader may leave a submission unproposed, or a split view may last after its proposal, beyond twice the
/// time from a proposal to its certificate.
pub(super) const PROPOSAL_TIMEOUT_MS: u64 = 250;
/// Counted from the admission, so that it overlaps the time for storage in [`vireo_protocol::INCLUSION_MARGIN_MS`].
pub(super) const MAX_DISPUTE_WAIT_MS: u64 = 300;
/// The wait of any other submission, and the time without a finalization, at which skipping stops.
pub(super) const MAX_WAIT_MS: u64 = 1_000;

/// The current view of consensus, until this node skips it.
#[derive(Clone, Copy)]
pub(super) struct OpenView {
    pub view: u64,
    pub leader: NodeIndex,
    pub slowdown: Slowdown,
    pub started_at_ms: u64,
    pub deadline_ms: Option<u64>,
    /// Whether the leader has sent its block, which precedes the vote that proposes it.
    pub has_block: bool,
}

/// The votes that decide whether to skip a view. Each may arrive before the view starts here.
#[derive(Default)]
pub(super) struct ViewVotes {
    /// The last view whose proposal has arrived, and the time at which it did.
    pub proposal: (u64, u64),
    /// The highest view that each node has voted to nullify.
    nullified_views: [u64; SETTLEMENT_NODE_COUNT],
}

impl ViewVotes {
    pub fn add_nullify_vote(&mut self, view: u64, voter: NodeIndex) {
        self.nullified_views[voter] = view.max(self.nullified_views[voter]);
    }

    fn list_nullifying_nodes(&self, view: u64) -> NodeSet {
        NodeSet::ALL.filter(|voter| self.nullified_views[voter] == view)
    }
}

impl Replica {
    fn compute_max_lag_ms(&self) -> u64 {
        MAX_LAG_MS + self.execution_timer.get_mean().get_ms()
    }

    pub(super) fn list_slow_peers(&self, now_ms: u64) -> NodeSet {
        self.peer_monitor.list_slow_peers(now_ms, self.compute_max_lag_ms())
    }

    pub(super) fn list_silent_peers(&self) -> NodeSet {
        let slowdown = self.open_view.map_or(Slowdown::NONE, |open| open.slowdown);
        let timeout_ms = slowdown.scale_ms(RETRANSMIT_INTERVAL_MS + MAX_MESSAGE_DELAY_MS);
        self.peer_monitor.list_silent_peers(timeout_ms)
    }

    pub(super) fn skip_failed_view(&mut self, now_ms: u64, effects: &mut Effects) {
        let Some(open) = self.open_view else { return };
        self.open_view = match self.find_skip_time_ms(now_ms, open) {
            Some(time_ms) if time_ms <= now_ms => {
                effects.commands.push(Command::SkipView { view: open.view });
                None
            }
            deadline_ms => Some(OpenView { deadline_ms, ..open }),
        }
    }

    fn find_skip_time_ms(&self, now_ms: u64, open: OpenView) -> Option<u64> {
        let OpenView { view, leader, slowdown, started_at_ms, .. } = open;
        let (proposed_view, proposed_at_ms) = self.view_votes.proposal;
        let is_awaiting_proposal = view > proposed_view && leader != self.own_index;
        let (silent_peers, nullifying_nodes) =
            (self.list_silent_peers(), self.view_votes.list_nullifying_nodes(view));
        if silent_peers.union(nullifying_nodes).len() > SETTLEMENT_FAULT_BOUND
            || (is_awaiting_proposal && silent_peers.contains(leader))
        {
            return Some(now_ms);
        }
        // If most leaders are slow, the next is no better.
        if slowdown != Slowdown::NONE {
            return None;
        }
        let oldest_submission_ms = self.mempool.find_oldest_proposable_ms();
        let timeout_ms = PROPOSAL_TIMEOUT_MS + 2 * self.certification_timer.get_mean().get_ms();
        let skip_time_ms = if is_awaiting_proposal {
            let proposal_deadline_ms =
                oldest_submission_ms.map(|time_ms| time_ms.max(started_at_ms) + timeout_ms);
            self.find_lag_deadline_ms(now_ms, leader).into_iter().chain(proposal_deadline_ms).min()?
        } else {
            // The missing voters are not silent yet, or they answer and do not vote.
            (view == proposed_view && nullifying_nodes.len() > 0).then_some(proposed_at_ms + timeout_ms)?
        };
        let skip_time_ms = skip_time_ms.max(now_ms);
        let waits = [
            (self.mempool.find_oldest_dispute_ms(), MAX_DISPUTE_WAIT_MS),
            (oldest_submission_ms, MAX_WAIT_MS),
            (Some(self.finalized_at_ms), MAX_WAIT_MS),
        ];
        let is_overdue = |(start_ms, max_ms): (Option<u64>, u64)| {
            start_ms.is_some_and(|start_ms| skip_time_ms >= start_ms + max_ms)
        };
        (!waits.into_iter().any(is_overdue)).then_some(skip_time_ms)
    }

    /// Returns the time from which `leader` is among the slow peers.
    fn find_lag_deadline_ms(&self, now_ms: u64, leader: NodeIndex) -> Option<u64> {
        match self.list_slow_peers(now_ms).contains(leader) {
            true => Some(now_ms),
            false => (self.peer_monitor.find_lag_deadline_ms(leader, self.compute_max_lag_ms()))
                .filter(|&deadline_ms| deadline_ms > now_ms),
        }
    }
}
