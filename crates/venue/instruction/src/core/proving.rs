//! This member's part as the leader: taking over its predecessors' batches, and proving.

use std::{collections::BTreeMap, sync::Arc};

use rand::{SeedableRng, rngs::ChaCha12Rng};
use vireo_protocol::limits::MAX_INSTRUCTIONS_PER_BATCH;
use vireo_runtime::{Effects, Priority};

use super::{Completion, InstructionCore};
use crate::{backlog::Entry, selection::Selection, submitter::ProofResult};

/// A new leader without a batch of its own waits for one for this fraction of the timeout.
const IDLE_TIMEOUT_DIVISOR: u64 = 5;

impl InstructionCore {
    /// A former leader still completes the batches that it has proposed.
    pub(super) fn advance_proving(&mut self, now_ms: u64, effects: &mut Effects<Completion>) {
        let cancelled = (self.submitter).cancel_unsigned_batches(|proposal| {
            proposal.parts.iter().any(|part| {
                self.backlog.is_closed(&part.batch) || self.backlog.get_entry(&part.batch).is_none()
            })
        });
        for part in cancelled.iter().flat_map(|proposal| &proposal.parts) {
            self.backlog.release_batch(now_ms, &part.batch);
        }
        if self.election.is_leader() {
            self.take_over_batches(now_ms);
            while now_ms >= self.get_handover_end_ms()
                && self.submitter.can_start_batch()
                && let Some(selection) = self.select_trades(now_ms)
            {
                self.propose_batch(now_ms, selection, effects);
            }
        }
        self.coordinator.retain_sessions(|batch_digest| self.submitter.has_batch(batch_digest));
        self.coordinator.advance(now_ms, self.liveness.get_round_trip_ms(), &mut effects.outbox);
    }

    /// Proposes an earlier term's batches again once it is evident that they will not execute.
    ///
    /// Their age is no such evidence, since under an overload all batches are old. So unless their prover is absent,
    /// a later batch of this member must have overtaken them, or this member must have none.
    fn take_over_batches(&mut self, now_ms: u64) {
        let (term, timeout_ms) = (self.election.get_term(), self.history.get_timeout_ms());
        let mut oldest_batches = BTreeMap::new();
        for entry in
            self.backlog.list_open_entries().take_while(|entry| entry.arrival.now_ms <= term.started.now_ms)
        {
            if let Some(earlier) = entry.proposal_term.filter(|earlier| earlier.number != term.number) {
                oldest_batches
                    .entry(earlier.number)
                    .or_insert((earlier.leader, entry.get_start_time(earlier)));
            }
        }
        for (number, (prover, started)) in oldest_batches {
            let has_comparison = self.history.has_leader_executed()
                || (now_ms >= term.started.now_ms + timeout_ms / IDLE_TIMEOUT_DIVISOR
                    && !self.backlog.list_open_entries().any(|entry| entry.is_proposed_in(term.number)));
            let is_abandoned = if self.liveness.get_absent_members()[prover] {
                self.is_overdue(now_ms, started, self.history.get_expected_latency_ms(prover))
            } else {
                has_comparison && self.is_overdue(now_ms, started, timeout_ms)
            };
            if is_abandoned {
                let entries = self.backlog.list_open_entries().filter(|entry| entry.is_proposed_in(number));
                let keys: Vec<_> = entries.map(Entry::get_key).collect();
                tracing::warn!(prover, batch_count = keys.len(), "proving an earlier leader's batches again");
                self.metrics.repeated_batch_count += keys.len() as u64;
                keys.iter().for_each(|key| self.backlog.release_batch(now_ms, key));
            }
        }
    }

    /// Merges waiting batches, oldest first.
    fn select_trades(&mut self, now_ms: u64) -> Option<Selection> {
        let provable = self.backlog.list_waiting_entries().filter(|entry| entry.body.is_some());
        let keys: Vec<_> = provable.map(Entry::get_key).take(MAX_INSTRUCTIONS_PER_BATCH).collect();
        let (in_flight, ledger_time_ms) =
            (self.backlog.get_claims_in_flight(), self.get_time(now_ms).ledger_ms);
        let mut selection =
            Selection::new(self.capacity.compute_headroom(&self.configuration, ledger_time_ms, in_flight));
        for key in keys {
            self.refresh_batch(now_ms, &key);
            if !selection.add_batch(self.backlog.get_entry(&key)?) {
                break;
            }
        }
        Some(selection).filter(|selection| !selection.is_empty())
    }

    /// Starts the proof and the signature of `selection`.
    fn propose_batch(&mut self, now_ms: u64, selection: Selection, effects: &mut Effects<Completion>) {
        let (term, venue) = (self.election.get_term(), self.venue_id);
        let proposal = Arc::new(selection.create_proposal(&self.configuration, venue, term.number));
        self.backlog.record_proposal(now_ms, term, &proposal);
        let Some(batch_digest) = self.register_proposal(now_ms, self.member_index, &proposal) else { return };
        tracing::debug!(%batch_digest, instruction_count = proposal.count_instructions(), "proposing");
        self.coordinator.open_session(batch_digest, proposal.clone());
        self.submitter.start_batch(now_ms, batch_digest, proposal);
        let (configuration, mut rng) = (self.configuration.clone(), ChaCha12Rng::from_rng(&mut self.rng));
        effects.spawn_job(Priority::Normal, move || {
            let batch = selection.prove_batch(&configuration, venue, &mut rng).map(Box::new);
            Completion::Proof(ProofResult { batch_digest, batch })
        });
    }
}
