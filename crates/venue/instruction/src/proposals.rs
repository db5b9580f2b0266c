//! Matches the members' proposals with the ledger's executions, which name a batch only by its digest. Either may
//! arrive first.

use std::{collections::VecDeque, sync::Arc};

use vireo_crypto::Digest;
use vireo_protocol::{Refusal, limits::VENUE_COMMITTEE_SIZE};

use crate::messages::Proposal;

const MAX_PROPOSALS_PER_MEMBER: usize = 256;
const MAX_REMEMBERED_EXECUTIONS: usize = 1_024;

/// Instruction indexes in ascending order, each with the reason for its refusal.
pub type Refusals = [(u16, Refusal)];

#[derive(Default)]
pub struct Proposals {
    /// Each member's unexecuted proposals, oldest first.
    pending: [VecDeque<(Digest, Arc<Proposal>)>; VENUE_COMMITTEE_SIZE],
    executed: VecDeque<(Digest, Box<Refusals>)>,
}

impl Proposals {
    /// Returns the refusals if the ledger has already executed the batch. It would ignore the same digest again.
    pub fn add_proposal(
        &mut self,
        proposer: usize,
        batch_digest: Digest,
        proposal: &Arc<Proposal>,
    ) -> Option<Box<Refusals>> {
        if let Some((_, refusals)) = self.executed.iter().find(|(digest, _)| *digest == batch_digest) {
            return Some(refusals.clone());
        }
        let pending = &mut self.pending[proposer];
        if pending.iter().all(|(digest, held)| *digest != batch_digest || held.parts != proposal.parts) {
            push_bounded(pending, (batch_digest, proposal.clone()), MAX_PROPOSALS_PER_MEMBER);
        }
        None
    }

    /// Returns every member's proposal of the batch.
    pub fn add_execution(&mut self, batch_digest: Digest, refusals: &Refusals) -> Vec<Arc<Proposal>> {
        push_bounded(&mut self.executed, (batch_digest, refusals.into()), MAX_REMEMBERED_EXECUTIONS);
        let mut proposals = Vec::new();
        for pending in &mut self.pending {
            while let Some(index) = pending.iter().position(|(digest, _)| *digest == batch_digest) {
                proposals.extend(pending.remove(index).map(|(_, proposal)| proposal));
            }
        }
        proposals
    }
}

/// Appends `item`. If `queue` already has `max_length`, it removes and returns the oldest.
pub fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, max_length: usize) -> Option<T> {
    let oldest = if queue.len() >= max_length { queue.pop_front() } else { None };
    queue.push_back(item);
    oldest
}
