//! Ends the view of a slow or failed leader before Simplex's timeout.
//!
//! Safety depends on no timeout. Inclusion does: while five liars abstain, one correct node that leaves a view early
//! defeats a correct leader. So a node skips no leader that it still hears from while a dispute, any other submission
//! or the ledger itself has waited too long. Every leader then gets its full timeouts.

use super::{Command, Effects, Replica, peers::RETRANSMIT_INTERVAL_MS};
use crate::{NodeIndex, Slowdown, node_set::NodeSet};

/// The mean lag at which a peer is slow, beyond the time that this node takes to execute a block.
const MAX_LAG_MS: u64 = 30;
/// The delay of a correct node's message, for which Simplex's leader timeout allows too.
const MAX_MESSAGE_DELAY_MS: u64 = 250;
/// How long a leader may leave a submission unproposed, beyond twice the time from a proposal to its certificate.
pub(super) const PROPOSAL_TIMEOUT_MS: u64 = 250;
/// Counted from the admission, so that it overlaps the time for storage in [`vireo_protocol::INCLUSION_MARGIN_MS`].
pub(super) const MAX_DISPUTE_WAIT_MS: u64 = 300;
/// The wait of any other submission, and the time without a finalization, at which skipping stops.
pub(super) const MAX_WAIT_MS: u64 = 1_000;

/// A view of another leader, whose proposal has not arrived.
#[derive(Clone, Copy)]
pub(super) struct AwaitedProposal {
    pub view: u64,
    pub leader: NodeIndex,
    pub slowdown: Slowdown,
    pub started_at_ms: u64,
    pub deadline_ms: Option<u64>,
}

impl Replica {
    fn compute_max_lag_ms(&self) -> u64 {
        MAX_LAG_MS + self.execution_timer.get_mean().get_ms()
    }

    pub(super) fn list_slow_peers(&self, now_ms: u64) -> NodeSet {
        self.peer_monitor.list_slow_peers(now_ms, self.compute_max_lag_ms())
    }

    pub(super) fn skip_slow_leader(&mut self, now_ms: u64, effects: &mut Effects) {
        let Some(awaited) = self.awaited_proposal.take().filter(|awaited| awaited.view > self.proposed_view)
        else {
            return;
        };
        match self.find_skip_time_ms(now_ms, awaited) {
            Some(time_ms) if time_ms <= now_ms => {
                effects.commands.push(Command::SkipView { view: awaited.view })
            }
            deadline_ms => self.awaited_proposal = Some(AwaitedProposal { deadline_ms, ..awaited }),
        }
    }

    fn find_skip_time_ms(&self, now_ms: u64, awaited: AwaitedProposal) -> Option<u64> {
        let AwaitedProposal { leader, slowdown, started_at_ms, .. } = awaited;
        if self
            .peer_monitor
            .is_silent(leader, slowdown.scale_ms(RETRANSMIT_INTERVAL_MS + MAX_MESSAGE_DELAY_MS))
        {
            return Some(now_ms);
        }
        // If most leaders are slow, the next is no better.
        if slowdown != Slowdown::NONE {
            return None;
        }
        let lag_deadline_ms = match self.list_slow_peers(now_ms).contains(leader) {
            true => Some(now_ms),
            false => (self.peer_monitor.find_lag_deadline_ms(leader, self.compute_max_lag_ms()))
                .filter(|&deadline_ms| deadline_ms > now_ms),
        };
        let oldest_submission_ms = self.mempool.find_oldest_proposable_ms();
        let timeout_ms = PROPOSAL_TIMEOUT_MS + 2 * self.certification_timer.get_mean().get_ms();
        let proposal_deadline_ms =
            oldest_submission_ms.map(|time_ms| time_ms.max(started_at_ms) + timeout_ms);
        let skip_time_ms = lag_deadline_ms.into_iter().chain(proposal_deadline_ms).min()?.max(now_ms);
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
}
