//! This member's part as a prover: ending overdue leases, and drafting the batches whose lease is its own.

use vireo_protocol::{Instruction, wire::Outbox};
use vireo_prover::BatchDraft;
use vireo_runtime::{Effects, Priority};

use super::{Completion, InstructionCore};
use crate::{
    backlog::BatchId,
    submitter::{Selection, Step},
};

/// An idle ledger has a block every 500 ms. Leases run on estimated time this far past the latest header, and then stop,
/// so that neither the gaps between blocks lengthen a lease nor a halt ends one.
const MAX_HEADER_AGE_MS: u64 = 600;

impl InstructionCore {
    pub(super) fn advance_proving(&mut self, now_ms: u64, effects: &mut Effects<Completion>) {
        let steps = self.submitter.advance(now_ms);
        self.run_steps(now_ms, steps, &mut effects.outbox);
        self.end_overdue_leases(now_ms, &mut effects.outbox);
        while !self.submitter.is_proving() && self.schedule.get_ready_batch().is_some() {
            self.propose_batch(now_ms, effects);
        }
        self.coordinator.advance(now_ms, &mut effects.outbox);
    }

    pub(super) fn run_steps(
        &mut self,
        now_ms: u64,
        steps: impl IntoIterator<Item = Step>,
        outbox: &mut Outbox,
    ) {
        for step in steps {
            match step {
                Step::Submit { submission, sources } => {
                    self.deliveries.insert(self.client.submit(now_ms, submission, outbox), sources);
                }
                Step::Forward { sources } => {
                    let peers =
                        self.venue.instruction_nodes.into_iter().filter(|key| self.find_peer(key).is_some());
                    for batch in sources.into_iter().filter_map(|id| self.backlog.get_batch(id)) {
                        outbox.broadcast(peers.clone(), batch);
                    }
                }
                Step::Abandon { batch_digest, sources } => {
                    self.coordinator.close_session(&batch_digest);
                    self.abandon_batches(now_ms, &sources);
                }
            }
        }
    }

    pub(super) fn abandon_batches(&mut self, now_ms: u64, ids: &[BatchId]) {
        for &id in ids {
            self.backlog.clear_drafts(id);
            self.schedule.abandon_lease(self.get_time(now_ms), id);
        }
    }

    fn end_overdue_leases(&mut self, now_ms: u64, outbox: &mut Outbox) {
        let ledger_time_ms = self.get_certified_time_ms();
        let is_expired = |id| self.backlog.is_expired(now_ms, ledger_time_ms, id);
        let lease_time_ms =
            self.get_time(now_ms).ledger_ms.clamp(ledger_time_ms, ledger_time_ms + MAX_HEADER_AGE_MS);
        let (overdue, needs_header) = self.schedule.list_overdue_batches(now_ms, lease_time_ms, is_expired);
        if needs_header {
            self.client.request_audit(now_ms);
        }
        for id in overdue {
            // The owner is not at fault for leaving out what is invalid or expired.
            if self.backlog.prepare_batch(now_ms, ledger_time_ms, id).is_some() {
                self.backlog.clear_drafts(id);
                self.metrics.lease_timeout_count += 1;
                self.schedule.time_out_lease(self.get_time(now_ms), id);
                self.forward_batch_to_owner(id, outbox);
            } else {
                self.schedule.discard_batch(id);
            }
        }
        self.handle_backlog_events(now_ms);
    }

    /// A faulty coordinator may have withheld batch `id` from the member that now has the lease.
    fn forward_batch_to_owner(&self, id: BatchId, outbox: &mut Outbox) {
        if let Some(owner) = self.schedule.get_owner(id).filter(|owner| *owner != self.member_index)
            && let Some(batch) = self.backlog.get_batch(id)
        {
            outbox.send(self.venue.instruction_nodes[owner], batch);
        }
    }

    /// Merges ready batches, oldest first, and starts their proof and their signature.
    fn propose_batch(&mut self, now_ms: u64, effects: &mut Effects<Completion>) {
        let (in_flight, certified_time_ms) =
            (self.backlog.get_claims_in_flight(), self.get_certified_time_ms());
        let headroom =
            self.capacity.compute_headroom(&self.configuration, self.get_time(now_ms).ledger_ms, in_flight);
        let mut selection = Selection::new(headroom);
        while selection.has_room()
            && let Some(id) = self.schedule.get_ready_batch()
        {
            if let Some((batch, leaves)) = self.backlog.prepare_batch(now_ms, certified_time_ms, id)
                && !selection.add_batch(id, batch, leaves)
            {
                break;
            }
            self.schedule.mark_drafted(id);
        }
        self.handle_backlog_events(now_ms);
        if selection.drafts.is_empty() {
            return;
        }
        let draft = BatchDraft::new(&self.configuration, self.venue_id, selection.drafts);
        let summaries: Vec<_> = draft.instructions.iter().map(Instruction::compute_summary).collect();
        let Some(batch_digest) =
            self.register_proposal(now_ms, self.member_index, draft.revisions, &summaries)
        else {
            return;
        };
        tracing::debug!(%batch_digest, instruction_count = summaries.len(), source_count = selection.sources.len(), "proposing");
        self.extend_leases(self.get_time(now_ms), self.member_index, &summaries);
        self.coordinator.open_session(batch_digest, draft.revisions, summaries);
        let prove = self.submitter.start_batch(now_ms, batch_digest, draft, selection.sources);
        effects.spawn_job(Priority::Normal, move || Completion::Proof(prove()));
    }
}
