//! Watches the leader. A member probes its peers once a batch is late, and votes for another leader if this one is
//! absent, answers more slowly than its peers, is steadily late, or lets a batch time out.

use vireo_protocol::{limits::VENUE_COMMITTEE_SIZE, wire::Outbox};

use super::InstructionCore;
use crate::{
    backlog::Entry,
    messages::{BatchKey, MAX_PROBED_BATCHES, PeerMessage, Probe, ProbeAnswer},
    term::Time,
};

/// How long a batch may lack its proposal or its signature, besides two round trips, before this member probes.
const PROBE_DELAY_MS: u64 = 80;
/// A member also probes once a batch has been open for this fraction of the timeout.
const PROBE_TIMEOUT_DIVISOR: u64 = 3;
/// How often a member checks its timeouts while something is late.
const CHECK_INTERVAL_MS: u64 = 25;
/// Bounds the rate at which two faulty members and one that suspects every leader can change the term.
const MIN_TERM_MS: u64 = 50;
/// An idle ledger has a block every 500 ms. Timeouts run on estimated time this far past the latest header, and then
/// stop, so that neither the gaps between blocks lengthen a term nor a halt ends one.
const MAX_HEADER_AGE_MS: u64 = 600;
/// A batch that expires this long after its arrival counts against the leader. Short-lived quotes end before its timeout.
const MIN_EXPIRED_AGE_MS: u64 = 1_000;

impl InstructionCore {
    /// Returns the time of the next check, if there is anything to watch.
    pub(super) fn supervise_leader(&mut self, now_ms: u64, outbox: &mut Outbox) -> Option<u64> {
        let late_ms = self.find_late_time_ms(now_ms);
        let is_late = late_ms.is_some_and(|late_ms| late_ms <= now_ms);
        self.advance_probes(now_ms, is_late, outbox);
        if is_late && self.resume_ms.is_none() {
            self.judge_leader(now_ms, outbox);
            self.advance_probes(now_ms, is_late, outbox);
        }
        let is_absent = self.liveness.get_absent_members();
        self.coordinator.set_absent_members(is_absent);
        self.defender.set_absent_members(is_absent);
        let check_ms = if is_late { Some(now_ms + CHECK_INTERVAL_MS) } else { late_ms };
        check_ms.into_iter().chain(self.liveness.get_next_deadline_ms()).min()
    }

    /// Returns whether `timeout_ms` has passed since `started` on both clocks, and asks for a header if that is all it lacks.
    pub(super) fn is_overdue(&mut self, now_ms: u64, started: Time, timeout_ms: u64) -> bool {
        if now_ms < started.now_ms + timeout_ms {
            return false;
        }
        let ledger_ms = self.get_time(now_ms).ledger_ms.min(self.get_certified_time_ms() + MAX_HEADER_AGE_MS);
        let is_overdue = ledger_ms.saturating_sub(started.ledger_ms) >= timeout_ms;
        if !is_overdue {
            self.client.request_audit(now_ms);
        }
        is_overdue
    }

    pub(super) fn answer_probe(
        &mut self,
        now_ms: u64,
        peer_index: usize,
        probe: &Probe,
        outbox: &mut Outbox,
    ) {
        self.record_vote(now_ms, peer_index, probe.vote, outbox);
        if !self.is_subscribed || !self.is_signer() {
            return;
        }
        if self.liveness.get_absent_members()[peer_index] || !self.coordinator.has_commitments(peer_index) {
            self.liveness.request_probe();
        }
        let count = probe.missing_commitment_count.into();
        let keys = probe.batches.iter().copied().take(MAX_PROBED_BATCHES);
        let (closed_batches, mut missing_batches): (Vec<_>, _) =
            keys.partition(|key| self.backlog.is_closed(key));
        missing_batches.retain(|key| self.backlog.get_entry(key).is_none());
        let answer = ProbeAnswer {
            probe_sent_ms: probe.sent_ms,
            vote: self.election.get_own_vote(),
            commitments: self.nonce_pool.create_commitments(now_ms, &self.key_share, peer_index, count),
            missing_batches,
            closed_batches,
        };
        outbox.send(self.venue.instruction_nodes[peer_index], &PeerMessage::ProbeAnswer(answer));
    }

    /// A faulty coordinator can withhold a batch from the leader or the signers, so their peers forward it.
    pub(super) fn handle_probe_answer(
        &mut self,
        now_ms: u64,
        peer_index: usize,
        answer: &ProbeAnswer,
        outbox: &mut Outbox,
    ) {
        self.record_vote(now_ms, peer_index, answer.vote, outbox);
        self.coordinator.add_commitments(peer_index, &answer.commitments);
        for key in answer.closed_batches.iter().take(MAX_PROBED_BATCHES) {
            self.backlog.record_closed_report(now_ms, peer_index, key);
        }
        if self.liveness.record_answer(now_ms, peer_index, answer.probe_sent_ms) {
            let is_leader = peer_index == self.election.get_term().leader;
            let keys = answer.missing_batches.iter().take(MAX_PROBED_BATCHES);
            for entry in
                keys.filter_map(|key| self.backlog.get_entry(key)).filter(|entry| !entry.is_awaiting_body())
            {
                outbox.send(self.venue.instruction_nodes[peer_index], &entry.create_message(is_leader));
            }
        }
    }

    /// Returns the time from which this member probes, unless the leader makes progress first.
    fn find_late_time_ms(&self, now_ms: u64) -> Option<u64> {
        // The defender skips absent members.
        if self.defender.get_challenge_count() > 0 {
            return Some(0);
        }
        let open_ms = self.backlog.list_open_entries().next()?.arrival.now_ms;
        if !self.election.has_voted() && self.is_leader_unfit(now_ms) {
            return Some(0);
        }
        let waiting_ms = self.backlog.list_waiting_entries().next().map(|entry| entry.arrival.now_ms);
        (self.submitter.list_unsigned_batches().map(|assembly| assembly.started_ms).chain(waiting_ms))
            .map(|since_ms| since_ms + PROBE_DELAY_MS + 2 * self.liveness.get_round_trip_ms())
            .chain([open_ms + self.history.get_timeout_ms() / PROBE_TIMEOUT_DIVISOR])
            .min()
    }

    fn advance_probes(&mut self, now_ms: u64, is_late: bool, outbox: &mut Outbox) {
        if !self.liveness.advance(now_ms, is_late) {
            return;
        }
        let mut batches = self.list_probed_batches();
        batches.iter().for_each(|key| self.review_batch(now_ms, key));
        batches.retain(|key| !self.backlog.is_closed(key));
        for index in (0..VENUE_COMMITTEE_SIZE).filter(|index| *index != self.member_index) {
            let probe = Probe {
                sent_ms: now_ms,
                vote: self.election.get_own_vote(),
                missing_commitment_count: self.coordinator.count_missing_commitments(index),
                batches: batches.clone(),
            };
            outbox.send(self.venue.instruction_nodes[index], &PeerMessage::Probe(probe));
        }
    }

    /// Returns the oldest batches that a signer or the leader may lack, and the oldest of all.
    fn list_probed_batches(&self) -> Vec<BatchKey> {
        let unsigned = self.submitter.list_unsigned_batches().flat_map(|assembly| &assembly.proposal.parts);
        let waiting = self.backlog.list_waiting_entries().map(Entry::get_key);
        let mut keys: Vec<_> =
            unsigned.map(|part| part.batch).chain(waiting).take(MAX_PROBED_BATCHES - 1).collect();
        keys.extend(
            self.backlog.list_open_entries().map(Entry::get_key).take(MAX_PROBED_BATCHES - keys.len()),
        );
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    fn judge_leader(&mut self, now_ms: u64, outbox: &mut Outbox) {
        let term = self.election.get_term();
        let has_timed_out = self.has_leader_timed_out(now_ms);
        if has_timed_out {
            self.history.penalize_leader(now_ms);
        }
        let is_suspected = has_timed_out
            || self.liveness.get_absent_members()[term.leader]
            || (self.liveness.is_current(now_ms)
                && (self.liveness.is_slow(now_ms, term.leader) || self.is_leader_unfit(now_ms)));
        // A member to which nearly all peers seem slow is slow itself.
        let can_vote =
            !self.election.has_voted() && (has_timed_out || self.liveness.has_prompt_quorum(now_ms));
        if is_suspected && can_vote && now_ms >= term.started.now_ms + MIN_TERM_MS {
            let (vote, successor) = self.select_next_term(now_ms);
            tracing::info!(leader = term.leader, successor, has_timed_out, "voting to replace the leader");
            self.metrics.suspicion_count += 1;
            self.record_vote(now_ms, self.member_index, vote, outbox);
        }
    }

    /// Refreshes the batch. If it has expired after [`MIN_EXPIRED_AGE_MS`] of this term, the leader is penalized.
    fn review_batch(&mut self, now_ms: u64, key: &BatchKey) {
        let term = self.election.get_term();
        let expired_entry = self.backlog.get_entry(key).filter(|entry| {
            !self.backlog.is_closed(key)
                && (entry.body.is_some() || entry.is_proposed_in(term.number))
                && self.backlog.has_expired(now_ms, self.get_certified_time_ms(), entry)
        });
        if let Some(started) = expired_entry.map(|entry| entry.get_start_time(term))
            && self.resume_ms.is_none()
            && self.is_overdue(now_ms, started, MIN_EXPIRED_AGE_MS)
        {
            self.history.penalize_leader(now_ms);
        }
        self.refresh_batch(now_ms, key);
    }

    /// No trade that has expired, has executed from another batch, or has no body makes the leader time out.
    fn has_leader_timed_out(&mut self, now_ms: u64) -> bool {
        let term = self.election.get_term();
        let is_provable = |entry: &&Entry| entry.body.is_some() || entry.is_proposed_in(term.number);
        loop {
            let Some(entry) = self.backlog.list_open_entries().find(is_provable) else { return false };
            let (key, started) = (entry.get_key(), entry.get_start_time(term));
            if !self.is_overdue(now_ms, started, self.history.get_timeout_ms()) {
                return false;
            }
            self.review_batch(now_ms, &key);
            if !self.backlog.is_closed(&key) {
                return true;
            }
        }
    }

    /// Returns whether the leader is absent, steadily late, or penalized while another member is not.
    fn is_leader_unfit(&self, now_ms: u64) -> bool {
        let leader = self.election.get_term().leader;
        let is_penalized = |index| self.history.get_remaining_penalty_ms(now_ms, index) > 0;
        self.liveness.get_absent_members()[leader]
            || self.history.is_leader_late()
            || (is_penalized(leader) && !is_penalized(self.select_next_term(now_ms).1))
    }

    /// Returns the number and the leader of the first later term whose leader is as good as any.
    fn select_next_term(&self, now_ms: u64) -> (u64, usize) {
        let is_absent = self.liveness.get_absent_members();
        let compute_rank = |&(_, index): &(u64, usize)| {
            (
                is_absent[index],
                self.liveness.is_slow(now_ms, index),
                self.history.get_remaining_penalty_ms(now_ms, index),
            )
        };
        self.election.list_next_terms().min_by_key(compute_rank).expect("there are six other members")
    }

    fn record_vote(&mut self, now_ms: u64, member_index: usize, vote: u64, outbox: &mut Outbox) {
        let previous_vote = self.election.get_own_vote();
        if self.election.record_vote(self.get_time(now_ms), member_index, vote) {
            self.history.start_term(self.election.get_term().leader);
            self.retry_parked_proposals(now_ms, outbox);
        }
        if self.election.get_own_vote() != previous_vote {
            self.liveness.request_immediate_probe();
        }
    }
}
