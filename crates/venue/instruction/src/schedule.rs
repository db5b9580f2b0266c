//! Decides which member has the lease to prove each open batch.
//!
//! The root selects a [`Rotation`], so members agree without a message while they agree on who is absent. A lease
//! passes on at once if its owner is absent. An owner that is present but achieves nothing loses it only when the
//! delay is evidently its own: ledger time has advanced by twice what leases usually take, and this member's
//! batches of the same age have executed. A member without recent batches compares with those of three others.

use std::collections::{BTreeMap, BTreeSet};

use vireo_protocol::limits::{INSTRUCTION_THRESHOLD, VENUE_COMMITTEE_SIZE};
use vireo_prover::Rotation;

use crate::backlog::BatchId;

/// The least time for the owner to propose, and then again for the ledger to execute the proposal.
const LEASE_MS: u64 = 1_500;
/// Replaces [`LEASE_MS`] for an owner under a penalty.
const SHORT_LEASE_MS: u64 = 50;
/// A lease ends after this much ledger time even if everything is slow.
const MAX_LEASE_MS: u64 = 10_000;
/// An own lease that began at most this much later than another shows how long that one may take.
const COMPARISON_MARGIN_MS: u64 = 500;
const RECHECK_INTERVAL_MS: u64 = 200;
/// A penalty doubles if the previous one ended less than the maximum ago.
const MIN_PENALTY_MS: u64 = 4_000;
const MAX_PENALTY_MS: u64 = 64_000;

#[derive(Clone, Copy)]
pub struct Time {
    pub now_ms: u64,
    /// An estimate of the current ledger time.
    pub ledger_ms: u64,
}

/// What this member has seen of another's leases.
#[derive(Clone, Copy, Default)]
struct ProverBackoff {
    /// The ledger time that the member's latest completed lease took, and when it ended.
    lease_duration_ms: u64,
    lease_end_ms: u64,
    penalty_ms: u64,
    penalty_end_ms: u64,
    /// The penalty is for a missing proposal, so the next proposal ends it. No execution can end a penalty, since
    /// the ledger does not say who submitted a batch.
    is_ended_by_proposal: bool,
}

struct ProverLease {
    rotation: Rotation,
    owner: usize,
    has_had_lease: [bool; VENUE_COMMITTEE_SIZE],
    has_proposal: bool,
    is_short: bool,
    started: Time,
    timer_ms: u64,
}

pub struct Schedule {
    member_index: usize,
    is_absent: [bool; VENUE_COMMITTEE_SIZE],
    backoffs: [ProverBackoff; VENUE_COMMITTEE_SIZE],
    leases: BTreeMap<BatchId, ProverLease>,
    timers: BTreeSet<(u64, BatchId)>,
    /// This member's leases, by their start.
    own_leases: BTreeSet<(u64, BatchId)>,
    /// This member's leases that have trades left to propose.
    ready: BTreeSet<BatchId>,
}

impl Schedule {
    pub fn new(member_index: usize) -> Self {
        Self {
            member_index,
            is_absent: Default::default(),
            backoffs: Default::default(),
            leases: BTreeMap::new(),
            timers: BTreeSet::new(),
            own_leases: BTreeSet::new(),
            ready: BTreeSet::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.leases.is_empty()
    }

    pub fn open_batch(&mut self, time: Time, id: BatchId, rotation: Rotation) {
        self.start_next_lease(time, id, rotation, Default::default());
    }

    pub fn close_batch(&mut self, time: Time, id: BatchId) {
        if let Some(lease) = self.remove_lease(id).filter(|lease| lease.has_proposal) {
            let backoff = &mut self.backoffs[lease.owner];
            backoff.lease_duration_ms = time.ledger_ms.saturating_sub(lease.started.ledger_ms);
            backoff.lease_end_ms = time.now_ms;
        }
    }

    /// Ends the lease at an expired or invalid batch, whose duration says nothing about how long leases take.
    pub fn discard_batch(&mut self, id: BatchId) {
        self.remove_lease(id);
    }

    pub fn get_owner(&self, id: BatchId) -> Option<usize> {
        self.leases.get(&id).map(|lease| lease.owner)
    }

    pub fn list_own_batches(&self) -> BTreeSet<BatchId> {
        self.own_leases.iter().map(|(_, id)| *id).collect()
    }

    /// Returns the oldest batch that this member should propose.
    pub fn get_ready_batch(&self) -> Option<BatchId> {
        self.ready.first().copied()
    }

    /// Notes that this member has proposed every open trade of the batch.
    pub fn mark_drafted(&mut self, id: BatchId) {
        self.ready.remove(&id);
    }

    /// Passes on the leases of absent members.
    pub fn set_absent_members(&mut self, time: Time, is_absent: [bool; VENUE_COMMITTEE_SIZE]) {
        if std::mem::replace(&mut self.is_absent, is_absent) == is_absent {
            return;
        }
        let abandoned = self.leases.iter().filter(|(_, lease)| is_absent[lease.owner]);
        for id in abandoned.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.pass_lease(time, id);
        }
    }

    /// Extends the lease, once, if `proposer` owns it.
    ///
    /// Another member's takeover can execute before this member has the header that ends the lease, so an owner
    /// whose lease is overdue by the estimate gets its penalty here.
    pub fn record_proposal(&mut self, time: Time, id: BatchId, proposer: usize) {
        if self.backoffs[proposer].is_ended_by_proposal {
            self.backoffs[proposer].penalty_end_ms = self.backoffs[proposer].penalty_end_ms.min(time.now_ms);
        }
        if self.leases.get(&id).is_some_and(|lease| lease.owner == proposer && !lease.has_proposal) {
            let is_ready = self.ready.contains(&id);
            self.restart_lease(time, id, true, is_ready);
        } else if self.leases.get(&id).is_some_and(|lease| {
            lease.owner != proposer
                && time.ledger_ms >= lease.started.ledger_ms + self.compute_timeout_ms(time.now_ms)
        }) {
            self.penalize_owner(time, id);
        }
    }

    /// Gives the owner a new lease, in which to send throttled claims as proven, or to sign with a new key.
    pub fn renew_lease(&mut self, time: Time, id: BatchId) {
        self.restart_lease(time, id, false, true);
    }

    /// Passes on a lease in which this member has failed.
    pub fn abandon_lease(&mut self, time: Time, id: BatchId) {
        if self.leases.get(&id).is_some_and(|lease| lease.owner == self.member_index) {
            self.pass_lease(time, id);
        }
    }

    /// Returns the batches whose lease is over, for [`Self::time_out_lease`], and whether a lease awaits a header
    /// that is later than `certified_ledger_ms`.
    ///
    /// The ledger drops an expired batch without an event, and its lease would make every later one look equally slow.
    pub fn list_overdue_batches(
        &mut self,
        now_ms: u64,
        certified_ledger_ms: u64,
        is_expired: impl Fn(BatchId) -> bool,
    ) -> (Vec<BatchId>, bool) {
        let (mut overdue, mut needs_header) = (Vec::new(), false);
        let mut oldest_correct_ms = None;
        while let Some(&(timer_ms, id)) = self.timers.first()
            && timer_ms <= now_ms
        {
            let timeout_ms = self.compute_timeout_ms(now_ms);
            let oldest_correct_ms =
                *oldest_correct_ms.get_or_insert_with(|| self.find_oldest_correct_lease_ms(now_ms));
            let lease = self.leases.get_mut(&id).expect("every timer has a lease");
            self.timers.pop_first();
            lease.timer_ms = now_ms + RECHECK_INTERVAL_MS;
            self.timers.insert((lease.timer_ms, id));
            let elapsed_ms = certified_ledger_ms.saturating_sub(lease.started.ledger_ms);
            let oldest_own_ms = self.own_leases.first().map_or(u64::MAX, |(started_ms, _)| *started_ms);
            let is_equally_slow =
                oldest_own_ms.min(oldest_correct_ms) <= lease.started.now_ms + COMPARISON_MARGIN_MS;
            let is_overloaded = now_ms.saturating_sub(oldest_own_ms) > LEASE_MS;
            // A penalty also shortens the leases that its owner already had.
            lease.is_short |= now_ms < self.backoffs[lease.owner].penalty_end_ms;
            if (lease.is_short && !is_overloaded)
                || is_expired(id)
                || elapsed_ms >= if is_equally_slow { MAX_LEASE_MS } else { timeout_ms }
            {
                overdue.push(id);
            } else {
                needs_header |= !is_equally_slow;
            }
        }
        (overdue, needs_header)
    }

    /// Returns the earliest time since which three members have had a lease open. One of them is correct.
    ///
    /// It is `u64::MAX` if this member has recently completed a lease, which is the better comparison.
    fn find_oldest_correct_lease_ms(&self, now_ms: u64) -> u64 {
        let ProverBackoff { lease_end_ms, .. } = self.backoffs[self.member_index];
        if lease_end_ms > 0 && now_ms < lease_end_ms + MAX_LEASE_MS {
            return u64::MAX;
        }
        let mut starts_ms = [u64::MAX; VENUE_COMMITTEE_SIZE];
        for lease in self.leases.values().filter(|lease| lease.has_proposal) {
            starts_ms[lease.owner] = starts_ms[lease.owner].min(lease.started.now_ms);
        }
        starts_ms.sort_unstable();
        starts_ms[INSTRUCTION_THRESHOLD - 1]
    }

    /// Penalizes the owner, and passes its turn on.
    pub fn time_out_lease(&mut self, time: Time, id: BatchId) {
        self.penalize_owner(time, id);
        self.pass_lease(time, id);
    }

    fn penalize_owner(&mut self, time: Time, id: BatchId) {
        let Some(lease) = self.leases.get(&id) else { return };
        let backoff = &mut self.backoffs[lease.owner];
        if lease.owner != self.member_index && !lease.is_short && time.now_ms >= backoff.penalty_end_ms {
            let is_repeated = time.now_ms < backoff.penalty_end_ms + MAX_PENALTY_MS;
            let penalty_ms =
                (2 * backoff.penalty_ms * u64::from(is_repeated)).clamp(MIN_PENALTY_MS, MAX_PENALTY_MS);
            tracing::warn!(
                member_index = lease.owner,
                has_proposal = lease.has_proposal,
                penalty_ms,
                "a lease timed out"
            );
            let penalty_end_ms = time.now_ms + penalty_ms;
            *backoff = ProverBackoff {
                penalty_ms,
                penalty_end_ms,
                is_ended_by_proposal: !lease.has_proposal,
                ..*backoff
            };
        }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.timers.first().map(|(timer_ms, _)| *timer_ms)
    }

    /// Returns twice this member's latest lease, or twice the third longest of all members' latest leases if that is
    /// more. Two faulty members can inflate neither.
    fn compute_timeout_ms(&self, now_ms: u64) -> u64 {
        let mut durations_ms = self.backoffs.map(|backoff| {
            backoff.lease_duration_ms * u64::from(now_ms < backoff.lease_end_ms + MAX_LEASE_MS)
        });
        let own_duration_ms = durations_ms[self.member_index];
        durations_ms.sort_unstable();
        (2 * durations_ms[VENUE_COMMITTEE_SIZE - INSTRUCTION_THRESHOLD].max(own_duration_ms))
            .clamp(LEASE_MS, MAX_LEASE_MS)
    }

    fn pass_lease(&mut self, time: Time, id: BatchId) {
        if let Some(lease) = self.remove_lease(id) {
            self.start_next_lease(time, id, lease.rotation, lease.has_had_lease);
        }
    }

    /// Once every present member has had a lease, the rotation starts again.
    fn start_next_lease(
        &mut self,
        time: Time,
        id: BatchId,
        rotation: Rotation,
        mut has_had_lease: [bool; VENUE_COMMITTEE_SIZE],
    ) {
        let Some(owner) =
            rotation.list_members().find(|&index| !has_had_lease[index] && !self.is_absent[index])
        else {
            return self.open_batch(time, id, rotation);
        };
        has_had_lease[owner] = true;
        let lease = ProverLease {
            rotation,
            owner,
            has_had_lease,
            has_proposal: false,
            is_short: false,
            started: time,
            timer_ms: 0,
        };
        self.insert_lease(id, lease, true);
    }

    fn restart_lease(&mut self, time: Time, id: BatchId, has_proposal: bool, is_ready: bool) {
        if let Some(lease) = self.remove_lease(id) {
            self.insert_lease(id, ProverLease { has_proposal, started: time, ..lease }, is_ready);
        }
    }

    /// Derives the lease's length and its timer. `is_ready` matters only if this member is the owner.
    fn insert_lease(&mut self, id: BatchId, mut lease: ProverLease, is_ready: bool) {
        let now_ms = lease.started.now_ms;
        lease.is_short = now_ms < self.backoffs[lease.owner].penalty_end_ms;
        lease.timer_ms = now_ms + if lease.is_short { SHORT_LEASE_MS } else { LEASE_MS };
        self.timers.insert((lease.timer_ms, id));
        if lease.owner == self.member_index {
            self.own_leases.insert((now_ms, id));
            self.ready.extend(is_ready.then_some(id));
        }
        self.leases.insert(id, lease);
    }

    fn remove_lease(&mut self, id: BatchId) -> Option<ProverLease> {
        let lease = self.leases.remove(&id)?;
        self.timers.remove(&(lease.timer_ms, id));
        self.own_leases.remove(&(lease.started.now_ms, id));
        self.ready.remove(&id);
        Some(lease)
    }
}
