//! The notes of one asset, and the queue of requests that wait for them.

mod exclusive;
mod leases;
mod notes;
mod selection;
mod splitting;

use std::collections::{BTreeMap, VecDeque};

use exclusive::ExclusiveNote;
pub(crate) use leases::LeaseRequest;
use leases::Leases;
pub(crate) use notes::{HELD_WEIGHT, NoteSet, SPENDING_WEIGHT};

use crate::GroupId;

/// How long later requests may overtake one that does not fit. After that the queue is strictly in order, so
/// that freed notes accumulate for a large request. It is also how long a request waits for a closer fit.
const OVERTAKE_WINDOW_MS: u64 = 150;
/// How long a request waits for the rest of a burst before it takes the only free note, if that is far larger.
const BURST_WAIT_MS: u64 = 15;
const BURST_NOTE_RATIO: u64 = 16;
/// A pool is under pressure while others hold this many notes, and more than half of its total is held.
const MIN_PRESSURE_COUNT: usize = 2;
/// The number of recent requests from which the sizes of spare notes follow.
const HISTORY_LENGTH: u64 = 32;
/// The recent peak of held notes halves at this interval.
const PEAK_HALF_LIFE_MS: u64 = 10_000;
/// Dust is merged while more notes are free than `MIN_FREE_TARGET + FREE_TARGET_RATIO * peak_held_count`.
const MIN_FREE_TARGET: usize = 16;
const FREE_TARGET_RATIO: usize = 4;

#[derive(Clone, Copy)]
pub(crate) struct Waiter<H> {
    pub holder: H,
    pub minimum: u64,
    pub amount: u64,
    pub max_input_count: usize,
    /// False for a request of several assets. Those are served in one global order, which excludes deadlock.
    pub may_overtake: bool,
    pub since_ms: u64,
}

pub(crate) enum PoolOutcome<H> {
    Granted(H, Vec<GroupId>),
    Insufficient(H),
    Split { inputs: Vec<GroupId>, amounts: Vec<u64> },
}

pub(crate) struct NotePool<H> {
    pub notes: NoteSet,
    /// The amount that holders who have won their auctions are about to spend.
    pub won_total: u128,
    /// By ticket, which is the order of arrival.
    waiters: BTreeMap<u64, Waiter<H>>,
    leases: Leases,
    /// By ticket.
    exclusive_notes: BTreeMap<u64, ExclusiveNote>,
    /// The inputs of the split in progress. A pool has one at a time.
    split_inputs: Option<Vec<GroupId>>,
    /// A moving average of the requested amounts.
    mean_amount: u64,
    /// The latest requested amounts, newest first.
    recent_amounts: VecDeque<u64>,
    peak_held_count: usize,
    peak_since_ms: u64,
    next_growth_check_ms: u64,
}

impl<H> Default for NotePool<H> {
    fn default() -> Self {
        Self {
            notes: NoteSet::default(),
            won_total: 0,
            waiters: BTreeMap::new(),
            leases: Leases::default(),
            exclusive_notes: BTreeMap::new(),
            split_inputs: None,
            mean_amount: 0,
            recent_amounts: VecDeque::new(),
            peak_held_count: 0,
            peak_since_ms: 0,
            next_growth_check_ms: 0,
        }
    }
}

impl<H: Copy> NotePool<H> {
    pub fn add_waiter(&mut self, ticket: u64, waiter: Waiter<H>) {
        let amount = self.cap_amount(waiter.amount);
        self.mean_amount = if self.mean_amount == 0 {
            amount
        } else {
            self.mean_amount - self.mean_amount / HISTORY_LENGTH + amount / HISTORY_LENGTH
        };
        self.recent_amounts.truncate(HISTORY_LENGTH as usize - 1);
        self.recent_amounts.push_front(amount);
        self.waiters.insert(ticket, waiter);
    }

    pub fn remove_waiter(&mut self, ticket: u64) {
        self.waiters.remove(&ticket);
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
            || !self.leases.waiting.is_empty()
            || self.leases.merge_end_ms.is_some()
            || self.lacks_exclusive_note()
    }

    pub fn is_splitting(&self) -> bool {
        self.split_inputs.is_some()
    }

    pub fn finish_split(&mut self) {
        self.notes.release(&self.split_inputs.take().unwrap_or_default(), SPENDING_WEIGHT);
    }

    /// Returns `amount`, or the total of all notes if that is less.
    pub fn cap_amount(&self, amount: u64) -> u64 {
        u64::try_from(self.notes.get_total()).map_or(amount, |total| total.min(amount))
    }

    /// Serves the waiters and the leases, and returns the time at which to call again even if nothing changes.
    pub fn serve_requests(&mut self, now_ms: u64, outcomes: &mut Vec<PoolOutcome<H>>) -> Option<u64> {
        self.split_exclusive_notes(outcomes);
        self.serve_merge_request(now_ms, outcomes);
        [self.serve_waiters(now_ms, outcomes), self.serve_leases(now_ms, outcomes)]
            .into_iter()
            .flatten()
            .min()
    }

    fn has_overdue_waiter(&self, now_ms: u64) -> bool {
        self.waiters.values().next().is_some_and(|waiter| now_ms >= waiter.since_ms + OVERTAKE_WINDOW_MS)
    }

    fn serve_waiters(&mut self, now_ms: u64, outcomes: &mut Vec<PoolOutcome<H>>) -> Option<u64> {
        let (_, first) = self.waiters.first_key_value()?;
        let burst_end_ms = first.since_ms + BURST_WAIT_MS;
        let is_oversized = |amount: u64| amount / BURST_NOTE_RATIO >= first.amount;
        if now_ms < burst_end_ms && self.notes.get_only_free_amount().is_some_and(is_oversized) {
            return Some(burst_end_ms);
        }
        self.split_for_waiters(outcomes);
        let due_ms = self.grant_in_order(now_ms, outcomes);
        let half_life_count = (now_ms - self.peak_since_ms) / PEAK_HALF_LIFE_MS;
        self.peak_since_ms += half_life_count * PEAK_HALF_LIFE_MS;
        self.peak_held_count =
            (self.peak_held_count >> half_life_count.min(31)).max(self.notes.get_held_count());
        self.split_for_demand(now_ms, outcomes);
        due_ms
    }

    /// Returns when to call again, if a waiter has been held back for a split.
    fn grant_in_order(&mut self, now_ms: u64, outcomes: &mut Vec<PoolOutcome<H>>) -> Option<u64> {
        let (mut next_ticket, mut is_overtaking) = (0, false);
        while let Some((&ticket, &waiter)) = self.waiters.range(next_ticket..).next() {
            next_ticket = ticket + 1;
            let amount = self.cap_amount(waiter.amount);
            if amount < waiter.minimum {
                self.waiters.remove(&ticket);
                outcomes.push(PoolOutcome::Insufficient(waiter.holder));
            } else if is_overtaking && !waiter.may_overtake {
                continue;
            } else if let Some(mut inputs) = self.notes.hold_best_fit(amount, waiter.max_input_count) {
                if now_ms < waiter.since_ms + OVERTAKE_WINDOW_MS && self.is_wasteful(&inputs, amount) {
                    self.notes.release(&inputs, HELD_WEIGHT);
                    self.split_free_notes(outcomes);
                    return Some(waiter.since_ms + OVERTAKE_WINDOW_MS);
                }
                self.waiters.remove(&ticket);
                self.add_dust(&mut inputs, waiter.max_input_count);
                outcomes.push(PoolOutcome::Granted(waiter.holder, inputs));
            } else {
                self.merge_for_amount(amount, outcomes);
                if now_ms >= waiter.since_ms + OVERTAKE_WINDOW_MS || self.notes.get_free_total() == 0 {
                    break;
                }
                is_overtaking = true;
            }
        }
        None
    }

    /// Returns whether holding `inputs` for `amount` ties up much of what a pool under pressure has left.
    fn is_wasteful(&self, inputs: &[GroupId], amount: u64) -> bool {
        let (free_total, excess) =
            (self.notes.get_free_total(), self.notes.sum_amounts(inputs) - u128::from(amount));
        self.notes.get_held_count() >= inputs.len() + MIN_PRESSURE_COUNT
            && 2 * free_total < self.notes.get_total()
            && excess > 2 * u128::from(amount.max(self.mean_amount))
    }

    /// Adds up to two of the smallest notes to `inputs`, whose change then merges them.
    ///
    /// Each trade adds a note of proceeds, so one more input holds the note count steady and two reduce it. Every
    /// settlement node decompresses each input, so more would cost more than they save.
    fn add_dust(&mut self, inputs: &mut Vec<GroupId>, max_input_count: usize) {
        let free_target = MIN_FREE_TARGET + FREE_TARGET_RATIO * self.peak_held_count;
        for free_limit in [free_target, 2 * free_target] {
            let has_surplus = self.notes.get_free_count() > free_limit && self.waiters.len() < free_target;
            let max_amount = if has_surplus { self.mean_amount.saturating_mul(4) } else { 0 };
            if inputs.len() < max_input_count {
                self.notes.hold_smallest(max_amount, inputs);
            }
        }
    }
}
