//! This member's part as a signer of the other members' proposals.

use std::sync::Arc;

use vireo_crypto::Digest;
use vireo_protocol::{
    compute_batch_digest,
    limits::{INSTRUCTION_THRESHOLD, MAX_INSTRUCTIONS_PER_BATCH, VENUE_COMMITTEE_SIZE},
    wire::Outbox,
};

use super::InstructionCore;
use crate::{
    messages::{PeerMessage, Proposal},
    proposals::push_bounded,
    signing::NonceCommitment,
};

const MAX_PARKED_PROPOSALS_PER_PEER: usize = 16;

pub(super) struct ReceivedProposal {
    pub batch_digest: Digest,
    proposal: Arc<Proposal>,
    /// This member's commitment, while it owes a share.
    commitment: Option<NonceCommitment>,
}

impl InstructionCore {
    pub(super) fn handle_proposal(
        &mut self,
        now_ms: u64,
        peer_index: usize,
        proposal: Proposal,
        outbox: &mut Outbox,
    ) {
        if !(1..=MAX_INSTRUCTIONS_PER_BATCH).contains(&proposal.count_instructions())
            || proposal.parts.iter().any(|part| part.instructions.is_empty())
            || proposal.signers.len() > INSTRUCTION_THRESHOLD
        {
            return;
        }
        if proposal.term != self.election.get_term().number {
            self.liveness.request_probe();
        }
        let own_signer = proposal.signers.iter().find(|(index, _)| usize::from(*index) == self.member_index);
        let (commitment, proposal) = (own_signer.map(|(_, commitment)| *commitment), Arc::new(proposal));
        if let Some(batch_digest) = self.register_proposal(now_ms, peer_index, &proposal) {
            self.answer_proposal(
                now_ms,
                peer_index,
                ReceivedProposal { batch_digest, proposal, commitment },
                outbox,
            );
        }
    }

    pub(super) fn retry_parked_proposals(&mut self, now_ms: u64, outbox: &mut Outbox) {
        for peer_index in 0..VENUE_COMMITTEE_SIZE {
            for received in std::mem::take(&mut self.parked_proposals[peer_index]) {
                self.answer_proposal(now_ms, peer_index, received, outbox);
            }
        }
    }

    /// Returns the batch digest, or applies the outcome and returns `None` if the ledger has executed that digest.
    pub(super) fn register_proposal(
        &mut self,
        now_ms: u64,
        proposer: usize,
        proposal: &Arc<Proposal>,
    ) -> Option<Digest> {
        let (network_id, summaries) =
            (self.configuration.get_network_id(), Vec::from_iter(proposal.list_summaries()));
        let batch_digest = compute_batch_digest(network_id, self.venue_id, proposal.revisions, &summaries);
        let Some(refusals) = self.proposals.add_proposal(proposer, batch_digest, proposal) else {
            return Some(batch_digest);
        };
        self.backlog.record_execution(now_ms, proposal, &refusals);
        None
    }

    /// Signs if this member is among the signers, and holds a certified decision for every instruction.
    fn answer_proposal(
        &mut self,
        now_ms: u64,
        peer_index: usize,
        mut received: ReceivedProposal,
        outbox: &mut Outbox,
    ) {
        let (batch_digest, proposal, term) =
            (received.batch_digest, &received.proposal, self.election.get_term());
        let revision = self.configuration.get_revisions(self.venue_id).instruction;
        let previous_term = self.election.get_previous_term().filter(|_| now_ms < self.get_handover_end_ms());
        let mut terms = [term].into_iter().chain(previous_term);
        if let Some(term) = terms.find(|term| (proposal.term, peer_index) == (term.number, term.leader))
            && proposal.revisions.instruction >= revision
        {
            self.backlog.record_proposal(now_ms, term, proposal);
        }
        let is_certified = proposal.parts.iter().all(|part| {
            (self.backlog.get_entry(&part.batch))
                .is_some_and(|entry| entry.covers_part(part, proposal.revisions.decision))
        });
        let can_sign = is_certified && proposal.revisions.instruction == revision && self.is_signer();
        if let Some(commitment) = received.commitment.take_if(|_| can_sign)
            && !self.is_superseded(proposal)
        {
            let share = self.nonce_pool.sign(&self.key_share, peer_index, &batch_digest, &proposal.signers);
            let new_commitments =
                self.nonce_pool.replace_used_commitments(now_ms, &self.key_share, peer_index);
            let message = PeerMessage::Share { batch_digest, commitment, share, new_commitments };
            outbox.send(self.venue.instruction_nodes[peer_index], &message);
        }
        if !can_sign || proposal.term > term.number {
            push_bounded(&mut self.parked_proposals[peer_index], received, MAX_PARKED_PROPOSALS_PER_PEER);
        }
    }

    /// Returns whether a later leader has proposed every batch of `proposal`, so that the ledger would only refuse it.
    fn is_superseded(&self, proposal: &Proposal) -> bool {
        let mut terms = proposal.parts.iter().map(|part| self.backlog.get_entry(&part.batch)?.proposal_term);
        terms.all(|term| term.is_some_and(|term| term.number > proposal.term))
    }
}
