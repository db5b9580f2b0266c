//! Leases one note to each request for quote, and keeps enough notes for that.
//!
//! No function here takes a requested amount. A client can observe splits and the times of its own trades, so any
//! comparison of an unfilled request's amount with the notes would let it measure them.

use std::collections::{BTreeMap, VecDeque};

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};

use super::{
    HELD_WEIGHT, MIN_FREE_TARGET, NotePool, PoolOutcome,
    splitting::{GROWTH_CHECK_INTERVAL_MS, collect_inputs},
};
use crate::GroupId;

/// A loaded network matches a winner by this age, so a pool that has no note to lease or split reuses those of an older lease.
const STALE_AGE_MS: u64 = 400;
/// How long a lease prefers the outputs of a split in progress to the note of a stale lease.
const SPLIT_WAIT_MS: u64 = 100;
/// A proof has a fixed cost, so one split into this many notes is cheaper than several into fewer.
const MIN_SPLIT_OUTPUTS: u64 = 8;
const MAX_SPLIT_OUTPUTS: u64 = 512;
const MAX_SPLIT_INPUTS: usize = 128;
/// The open leases should hold the total divided by this. The rest is for quotes that exceed their leased note.
const TOTAL_TO_LEASED_RATIO: usize = 8;
/// With fewer open leases than this, waiting for a stale one is cheaper than a split.
const MIN_SPLIT_LEASES: usize = 3;
/// With this many open leases, one waits for the split in progress and leaves large notes for the next split.
const MIN_BUSY_LEASES: usize = 8;
/// A busy pool with at most this many notes does not merge, since a package's other assets seldom need more inputs.
const MIN_BUSY_MERGE_NOTES: usize = 512;
/// A pool keeps one useful note free for this many open leases.
const LEASES_PER_SPARE_NOTE: usize = 2;
/// The leases of this period, which is about the duration of a split, give the current rate of requests.
const RATE_WINDOW_MS: u64 = 200;
/// A busy pool keeps this many notes free for each lease of [`RATE_WINDOW_MS`], so it splits early in a rise in demand.
const SPARE_NOTES_PER_RECENT_LEASE: usize = 2;

#[derive(Clone, Copy)]
pub(crate) struct LeaseRequest {
    pub ticket: u64,
    pub since_ms: u64,
    /// When the lease stops waiting for a note.
    pub wait_end_ms: u64,
    pub max_input_count: usize,
    /// Determines the amounts of a split that the lease starts.
    pub seed: u64,
}

pub(super) struct Lease {
    pub stale_ms: u64,
    /// One note, followed by any dust that its trade should merge.
    pub inputs: Vec<GroupId>,
}

#[derive(Default)]
pub(super) struct Leases {
    /// The number of leases that have not ended, with or without notes.
    pub open_count: usize,
    /// In order of ticket.
    pub waiting: VecDeque<LeaseRequest>,
    /// By ticket, and so oldest first.
    pub granted: BTreeMap<u64, Lease>,
    /// The amount and id of the latest leased note. An auction can outlast its lease, so the next leases continue from
    /// it instead of taking the notes that have just been released.
    cursor: (u64, GroupId),
    /// The start times of the leases within [`RATE_WINDOW_MS`] of the latest, counted while the pool is busy.
    recent_times_ms: VecDeque<u64>,
    /// Until when an answer without a lease has the surplus notes merged.
    pub merge_end_ms: Option<u64>,
}

impl Leases {
    fn compute_spare_count(&self) -> usize {
        (self.open_count / LEASES_PER_SPARE_NOTE)
            .max(SPARE_NOTES_PER_RECENT_LEASE * self.recent_times_ms.len())
    }
}

impl<H: Copy> NotePool<H> {
    pub fn add_lease(&mut self, request: LeaseRequest) {
        self.leases.open_count += 1;
        self.leases.waiting.push_back(request);
        let times_ms = &mut self.leases.recent_times_ms;
        while times_ms.pop_front_if(|time_ms| *time_ms + RATE_WINDOW_MS <= request.since_ms).is_some() {}
        times_ms.extend((self.leases.open_count >= MIN_BUSY_LEASES).then_some(request.since_ms));
    }

    pub fn end_lease(&mut self, ticket: u64) {
        self.leases.open_count -= 1;
        if let Some(lease) = self.leases.granted.remove(&ticket) {
            self.notes.release(&lease.inputs, HELD_WEIGHT);
        } else if let Some(index) = self.find_waiting_lease(ticket) {
            self.leases.waiting.remove(index);
        }
    }

    pub fn request_merge(&mut self, end_ms: u64) {
        self.leases.merge_end_ms = Some(end_ms);
    }

    /// Returns whether the quote on lease `ticket` waits for its note, or has none and waits for a merge.
    pub fn is_delaying_quote(&self, ticket: u64) -> bool {
        self.find_waiting_lease(ticket).is_some()
            || (self.leases.merge_end_ms.is_some() && !self.leases.granted.contains_key(&ticket))
    }

    pub(super) fn serve_merge_request(&mut self, now_ms: u64, outcomes: &mut Vec<PoolOutcome<H>>) {
        self.leases.merge_end_ms = (self.leases.merge_end_ms)
            .filter(|end_ms| now_ms < *end_ms && self.merge_surplus_notes(MIN_BUSY_MERGE_NOTES, outcomes));
    }

    fn find_waiting_lease(&self, ticket: u64) -> Option<usize> {
        self.leases.waiting.binary_search_by_key(&ticket, |request| request.ticket).ok()
    }

    /// Returns the total of the leased notes that no match is about to spend.
    pub(super) fn sum_unmatched_leases(&self) -> u128 {
        let groups = self.leases.granted.values().flat_map(|lease| &lease.inputs);
        groups.filter_map(|group| self.notes.find_unmatched_amount(group)).map(u128::from).sum()
    }

    /// Grants notes to the waiting leases, and returns the time at which to call again even if nothing changes.
    pub(super) fn serve_leases(&mut self, now_ms: u64, outcomes: &mut Vec<PoolOutcome<H>>) -> Option<u64> {
        loop {
            let request = *self.leases.waiting.front()?;
            if now_ms >= request.wait_end_ms {
                self.leases.waiting.pop_front();
                continue;
            }
            if self.has_overdue_waiter(now_ms) {
                return Some(request.wait_end_ms);
            }
            if self.merge_surplus_notes(request.max_input_count, outcomes) {
                return Some(request.wait_end_ms);
            }
            // After a slow split, a second one would outlast the quote's wait.
            let is_urgent = now_ms >= request.since_ms + SPLIT_WAIT_MS
                && self.notes.get_free_count() >= self.leases.waiting.len()
                && self.list_useful_notes().next().is_some();
            if self.split_inputs.is_none() && !is_urgent {
                self.split_for_leases(now_ms, request.seed, outcomes);
            }
            let mut note = self.list_useful_notes().next();
            let is_splitting = self.split_inputs.is_some();
            let is_busy = is_splitting && self.leases.open_count >= MIN_BUSY_LEASES;
            if note.is_none_or(|(amount, _)| is_busy && amount / 2 >= self.compute_lease_amount()) {
                let split_wait_end_ms = request.since_ms + SPLIT_WAIT_MS;
                if is_splitting && now_ms < split_wait_end_ms {
                    return Some(split_wait_end_ms);
                }
                if self.reclaim_stale_lease(now_ms) {
                    continue;
                }
                note = self.notes.list_free_notes().next().filter(|(amount, _)| *amount > 0 && !is_splitting);
            }
            let Some((amount, group)) = note else {
                return self.find_next_stale_ms();
            };
            self.leases.cursor = (amount, group);
            self.grant_lease(now_ms, &request, group);
        }
    }

    /// Returns the free notes that are large enough for a lease, in the order in which leases get them.
    pub(super) fn list_useful_notes(&self) -> impl Iterator<Item = (u64, GroupId)> {
        let lease_amount = self.compute_lease_amount();
        let large_amount = lease_amount.saturating_mul(2);
        (self.notes.cycle_free_range(lease_amount.div_ceil(2), large_amount - 1, self.leases.cursor))
            .chain(self.notes.list_free_range(large_amount, u64::MAX))
    }

    /// Returns the amount that a leased note should have, which is at most the mean note.
    fn compute_lease_amount(&self) -> u64 {
        let divisor = (TOTAL_TO_LEASED_RATIO * self.leases.open_count).max(self.notes.get_count()).max(1);
        u64::try_from(self.notes.get_total() / divisor as u128).unwrap_or(u64::MAX).max(1)
    }

    fn grant_lease(&mut self, now_ms: u64, request: &LeaseRequest, group: GroupId) {
        let mut inputs = vec![group];
        self.notes.hold(&inputs, HELD_WEIGHT);
        let free_target = MIN_FREE_TARGET + self.leases.open_count;
        for free_limit in [free_target, 2 * free_target].into_iter().take(request.max_input_count - 1) {
            let has_surplus = self.notes.get_free_count() > free_limit;
            let max_amount = if has_surplus { self.compute_lease_amount() / 2 } else { 0 };
            self.notes.hold_smallest(max_amount, &mut inputs);
        }
        self.leases.waiting.pop_front();
        self.leases.granted.insert(request.ticket, Lease { stale_ms: now_ms + STALE_AGE_MS, inputs });
    }

    fn find_next_stale_ms(&self) -> Option<u64> {
        self.leases.granted.values().next().map(|lease| lease.stale_ms)
    }

    /// Frees the notes of the oldest lease if it is stale, and returns whether it was.
    pub(super) fn reclaim_stale_lease(&mut self, now_ms: u64) -> bool {
        let oldest = self.leases.granted.first_entry().filter(|entry| entry.get().stale_ms <= now_ms);
        oldest.map(|entry| self.notes.release(&entry.remove().inputs, HELD_WEIGHT)).is_some()
    }

    /// Merges the smallest notes if one quote could not spend them all. Returns whether to wait for that.
    ///
    /// A busy pool keeps the notes that its next leases need, and those leases do not wait.
    fn merge_surplus_notes(&mut self, max_input_count: usize, outcomes: &mut Vec<PoolOutcome<H>>) -> bool {
        let (free_count, is_busy) = (self.notes.get_free_count(), self.leases.open_count >= MIN_BUSY_LEASES);
        let (has_surplus, kept_count) = if is_busy {
            let max_count = max_input_count.max(MIN_BUSY_MERGE_NOTES);
            let demand_count = self.leases.waiting.len() + 2 * self.leases.compute_spare_count();
            let has_surplus = self.notes.get_count() > max_count && free_count > 2 * demand_count;
            (has_surplus, demand_count.max((max_count / 2).saturating_sub(self.notes.get_held_count())))
        } else {
            (free_count >= max_input_count, max_input_count / 2)
        };
        if !has_surplus || self.split_inputs.is_some() {
            return has_surplus && !is_busy;
        }
        let input_count = free_count.saturating_sub(kept_count);
        let notes = self.notes.list_free_range(0, u64::MAX).take(input_count);
        let inputs = collect_inputs(notes, u64::MAX);
        let is_mergeable = inputs.len() > 1;
        if is_mergeable {
            self.start_split(inputs, &[], 1, outcomes);
        }
        is_mergeable && !is_busy
    }

    /// Splits large free notes if the useful ones are too few for the waiting leases and some spares.
    fn split_for_leases(&mut self, now_ms: u64, seed: u64, outcomes: &mut Vec<PoolOutcome<H>>) {
        let (open_count, waiting_count) = (self.leases.open_count, self.leases.waiting.len());
        let has_useful_notes = |count: usize| self.list_useful_notes().nth(count - 1).is_some();
        let is_periodic_check = now_ms >= self.next_growth_check_ms;
        if open_count < MIN_SPLIT_LEASES || (!is_periodic_check && has_useful_notes(4)) {
            return;
        }
        let target_count = waiting_count + self.leases.compute_spare_count();
        let is_due = !has_useful_notes(target_count);
        if is_periodic_check {
            self.next_growth_check_ms = now_ms + GROWTH_CHECK_INTERVAL_MS;
        }
        if !is_due {
            return;
        }
        let (lease_amount, max_count) =
            (self.compute_lease_amount(), (target_count as u64).clamp(MIN_SPLIT_OUTPUTS, MAX_SPLIT_OUTPUTS));
        // Leases from before a rise in demand have the notes that are worth splitting.
        let lacks_large_notes = open_count >= MIN_BUSY_LEASES
            || self.notes.list_free_range(lease_amount.saturating_mul(2), u64::MAX).next().is_none();
        let is_oversized = |lease: &Lease| self.notes.sum_amounts(&lease.inputs) / 4 >= lease_amount.into();
        let oversized_leases: Vec<_> = (self.leases.granted)
            .extract_if(.., |_, lease| lease.stale_ms <= now_ms && is_oversized(lease))
            .take(if is_periodic_check && lacks_large_notes { usize::MAX } else { 0 })
            .collect();
        oversized_leases.iter().for_each(|(_, lease)| self.notes.release(&lease.inputs, HELD_WEIGHT));
        let large_notes = self.notes.list_free_range(lease_amount.saturating_mul(2), u64::MAX).rev();
        let inputs =
            collect_inputs(large_notes.take(MAX_SPLIT_INPUTS), lease_amount.saturating_mul(max_count));
        if !inputs.is_empty() {
            let total =
                u64::try_from(self.notes.sum_amounts(&inputs)).expect("collect_inputs bounds the total");
            let amounts = divide_randomly(total, max_count.min(total / lease_amount), seed);
            self.emit_split(inputs, amounts, outcomes);
        }
    }
}

/// Returns `count` amounts that total `amount` and differ by a factor of up to 2, so that one does not give the total.
fn divide_randomly(mut amount: u64, count: u64, seed: u64) -> Vec<u64> {
    let mut rng = ChaCha12Rng::seed_from_u64(seed);
    let weights: Vec<u128> = (0..count).map(|_| rng.random_range(1 << 62..1 << 63)).collect();
    let mut total_weight: u128 = weights.iter().sum();
    let take_share = |weight: u128| {
        let share = (u128::from(amount) * weight / total_weight) as u64;
        (amount, total_weight) = (amount - share, total_weight - weight);
        share
    };
    weights.into_iter().map(take_share).collect()
}
