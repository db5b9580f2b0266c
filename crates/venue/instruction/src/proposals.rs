//! Matches the members' proposals with the ledger's executions, which name a batch only by its digest. Either may
//! arrive first.

use std::collections::VecDeque;

use vireo_crypto::Digest;
use vireo_protocol::{InstructionSummary, Refusal, limits::VENUE_COMMITTEE_SIZE};

const MAX_PROPOSALS_PER_MEMBER: usize = 256;
const MAX_REMEMBERED_EXECUTIONS: usize = 1_024;

/// A proposal that the ledger has executed.
pub struct Execution {
    pub summaries: Vec<InstructionSummary>,
    /// Instruction indexes in ascending order.
    pub refusals: Vec<(u16, Refusal)>,
}

#[derive(Default)]
pub struct Proposals {
    /// Each member's unexecuted proposals, oldest first.
    pending: [VecDeque<(Digest, Vec<InstructionSummary>)>; VENUE_COMMITTEE_SIZE],
    executed: VecDeque<(Digest, Vec<(u16, Refusal)>)>,
}

impl Proposals {
    /// Returns the execution if the ledger has already reported it. It would ignore the same digest again.
    pub fn add_proposal(
        &mut self,
        proposer: usize,
        batch_digest: Digest,
        summaries: &[InstructionSummary],
    ) -> Option<Execution> {
        if let Some((_, refusals)) = self.executed.iter().find(|(digest, _)| *digest == batch_digest) {
            return Some(Execution { summaries: summaries.to_vec(), refusals: refusals.clone() });
        }
        let pending = &mut self.pending[proposer];
        if pending.iter().all(|(digest, _)| *digest != batch_digest) {
            push_bounded(pending, (batch_digest, summaries.to_vec()), MAX_PROPOSALS_PER_MEMBER);
        }
        None
    }

    /// Returns the execution if some member has proposed the batch.
    pub fn add_execution(&mut self, batch_digest: Digest, refusals: &[(u16, Refusal)]) -> Option<Execution> {
        push_bounded(&mut self.executed, (batch_digest, refusals.to_vec()), MAX_REMEMBERED_EXECUTIONS);
        let mut summaries = None;
        for pending in &mut self.pending {
            if let Some(index) = pending.iter().position(|(digest, _)| *digest == batch_digest) {
                summaries = pending.remove(index).map(|(_, summaries)| summaries);
            }
        }
        Some(Execution { summaries: summaries?, refusals: refusals.to_vec() })
    }
}

/// Appends `item`, dropping the oldest one if `queue` already has `max_length`.
pub fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, max_length: usize) {
    if queue.len() >= max_length {
        queue.pop_front();
    }
    queue.push_back(item);
}
