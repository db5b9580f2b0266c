//! Heartbeats, and this member's part as a signer of the other members' proposals.

use vireo_crypto::Digest;
use vireo_protocol::{
    InstructionSummary, VenueRevisions, compute_batch_digest,
    limits::{INSTRUCTION_THRESHOLD, MAX_INSTRUCTIONS_PER_BATCH, VENUE_COMMITTEE_SIZE},
    wire::Outbox,
};

use super::InstructionCore;
use crate::{
    messages::{PeerMessage, Proposal},
    proposals::push_bounded,
    schedule::Time,
};

const MAX_PARKED_PROPOSALS_PER_PEER: usize = 16;

pub(super) struct ReceivedProposal {
    pub batch_digest: Digest,
    proposal: Proposal,
    /// The proposer's lease counts from this time, even if the certified batch arrives later.
    arrival_time: Time,
}

impl InstructionCore {
    pub(super) fn advance_liveness(&mut self, now_ms: u64, outbox: &mut Outbox) {
        let has_work = !self.schedule.is_empty() || self.defender.get_challenge_count() > 0;
        if self.liveness.advance(now_ms, has_work) {
            for index in (0..VENUE_COMMITTEE_SIZE).filter(|index| *index != self.member_index) {
                let missing_commitment_count = self.coordinator.count_missing_commitments(index);
                outbox.send(
                    self.venue.instruction_nodes[index],
                    &PeerMessage::Heartbeat { missing_commitment_count },
                );
            }
        }
        let is_absent = self.liveness.get_absent_members();
        self.schedule.set_absent_members(self.get_time(now_ms), is_absent);
        self.coordinator.set_absent_members(is_absent);
        self.defender.set_absent_members(is_absent);
    }

    pub(super) fn handle_peer_message(
        &mut self,
        now_ms: u64,
        peer_index: usize,
        message: PeerMessage,
        outbox: &mut Outbox,
    ) {
        match message {
            PeerMessage::Heartbeat { missing_commitment_count } => {
                self.liveness.record_heartbeat(now_ms, peer_index);
                let count = if self.is_signer() { missing_commitment_count.into() } else { 0 };
                let commitments =
                    self.nonce_pool.create_commitments(now_ms, &self.key_share, peer_index, count);
                if !commitments.is_empty() {
                    outbox.send(
                        self.venue.instruction_nodes[peer_index],
                        &PeerMessage::Commitments(commitments),
                    );
                }
            }
            PeerMessage::Commitments(commitments) => {
                self.coordinator.add_commitments(peer_index, &commitments)
            }
            PeerMessage::Proposal(proposal) => {
                if !(1..=MAX_INSTRUCTIONS_PER_BATCH).contains(&proposal.summaries.len())
                    || proposal.signers.len() > INSTRUCTION_THRESHOLD
                {
                    return;
                }
                if let Some(batch_digest) =
                    self.register_proposal(now_ms, peer_index, proposal.revisions, &proposal.summaries)
                {
                    let arrival_time = self.get_time(now_ms);
                    let received = ReceivedProposal { batch_digest, proposal, arrival_time };
                    self.answer_proposal(peer_index, received, outbox);
                }
            }
            PeerMessage::Share { batch_digest, commitment, share } => {
                let signature =
                    self.coordinator.handle_share(now_ms, peer_index, &batch_digest, commitment, share);
                let step =
                    signature.and_then(|signature| self.submitter.add_signature(batch_digest, signature));
                self.run_steps(now_ms, step, outbox);
            }
        }
    }

    pub(super) fn retry_parked_proposals(&mut self, outbox: &mut Outbox) {
        for peer_index in 0..VENUE_COMMITTEE_SIZE {
            for received in std::mem::take(&mut self.parked_proposals[peer_index]) {
                self.answer_proposal(peer_index, received, outbox);
            }
        }
    }

    /// Returns the batch digest, or applies the outcome and returns `None` if the ledger has executed that digest.
    pub(super) fn register_proposal(
        &mut self,
        now_ms: u64,
        proposer: usize,
        revisions: VenueRevisions,
        summaries: &[InstructionSummary],
    ) -> Option<Digest> {
        let batch_digest =
            compute_batch_digest(self.configuration.get_network_id(), self.venue_id, revisions, summaries);
        let Some(execution) = self.proposals.add_proposal(proposer, batch_digest, summaries) else {
            return Some(batch_digest);
        };
        self.apply_execution(now_ms, execution);
        None
    }

    /// Counts the proposal's claims as in flight, and gives `proposer` time for the ledger to execute it.
    pub(super) fn extend_leases(
        &mut self,
        proposal_time: Time,
        proposer: usize,
        summaries: &[InstructionSummary],
    ) {
        for id in self.backlog.record_proposal(summaries) {
            self.schedule.record_proposal(proposal_time, id, proposer);
        }
    }

    /// Signs if this member is among the signers, and has verified every instruction against a certified decision.
    fn answer_proposal(&mut self, peer_index: usize, received: ReceivedProposal, outbox: &mut Outbox) {
        let ReceivedProposal { batch_digest, arrival_time, .. } = received;
        let Proposal { revisions, summaries, signers } = &received.proposal;
        if self.backlog.has_trades(summaries) {
            self.extend_leases(arrival_time, peer_index, summaries);
            let Some(&(_, commitment)) =
                signers.iter().find(|(index, _)| usize::from(*index) == self.member_index)
            else {
                return;
            };
            let is_current =
                revisions.instruction == self.configuration.get_revisions(self.venue_id).instruction;
            if is_current
                && self.is_signer()
                && summaries.iter().all(|summary| self.backlog.verify_summary(summary, revisions.decision))
            {
                let share = self.nonce_pool.sign(&self.key_share, peer_index, &batch_digest, signers);
                let message = PeerMessage::Share { batch_digest, commitment, share };
                return outbox.send(self.venue.instruction_nodes[peer_index], &message);
            }
        }
        push_bounded(&mut self.parked_proposals[peer_index], received, MAX_PARKED_PROPOSALS_PER_PEER);
    }
}
