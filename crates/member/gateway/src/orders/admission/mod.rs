//! Starts orders at once until a stage of the pipeline is full, and then by credits.
//!
//! A venue earns a credit for each attempt that it completes, so a gateway's share follows its own rate. The excess
//! is refused here, where it costs nothing. See `journal/admission.md`.

mod backlog;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use backlog::{BASE_CREDITS, Backlog};
use vireo_protocol::{Nullifier, VenueId};

use crate::api::{ApiError, ErrorCode};

/// The bound on orders that have neither a trade nor a final failure.
const MAX_OPEN_ORDERS: usize = 1 << 17;
/// A venue may hold the matches of one period, which lasts this long on a network without delay.
const MIN_PERIOD_MS: u64 = 1_000;
/// The round trips from a match to its receipt, with a margin.
const PERIOD_ROUND_TRIP_COUNT: u64 = 10;
/// The queue holds the orders of a period divided by this, which bridges the gap between two blocks.
const QUEUE_DIVISOR: usize = 8;
const MIN_QUEUE_LENGTH: usize = 4;
/// Fewer late matches than this do not show a full stage: they may be lost, or a faulty node's false reports.
const MIN_EXCESS_MATCHES: usize = 8;
/// Without a new block for this long, no attempt starts: it would hold dealers' notes without settling.
const STALL_TIMEOUT_MS: u64 = 3_000;
/// Credits also return with time alone.
const CREDIT_POLL_INTERVAL_MS: u64 = 20;

#[derive(Default)]
pub(super) struct Admission {
    queue: VecDeque<Nullifier>,
    /// Whether [`Self::take_orders`] last left an order in `queue`.
    has_waiting_order: bool,
    backlogs: BTreeMap<VenueId, Backlog>,
    /// The time of the latest trade or no-match result.
    outcome_ms: Option<u64>,
    period_ms: u64,
    advanced_ms: u64,
    /// Until this time every order needs a credit. It is a period after a stage was last full.
    metered_until_ms: u64,
    height: u64,
    /// When `height` arrived.
    block_ms: Option<u64>,
}

impl Admission {
    /// During an outage orders are not refused: they wait for its end, up to their deadlines.
    pub fn check_capacity(&self, now_ms: u64, open_order_count: usize) -> Result<(), ApiError> {
        let credit_count: usize = self.backlogs.values().map(Backlog::count_credits).sum();
        let spare_count = if self.has_waiting_order { 0 } else { credit_count };
        let max_queue_length = self.compute_max_queue_length() + spare_count;
        let is_overloaded = self.is_metered(now_ms)
            && self.outcome_ms.is_some_and(|outcome_ms| now_ms < outcome_ms + STALL_TIMEOUT_MS)
            && self.block_ms.is_some_and(|block_ms| now_ms < block_ms + self.period_ms);
        let message = if open_order_count >= MAX_OPEN_ORDERS {
            format!("the gateway has {MAX_OPEN_ORDERS} open orders")
        } else if is_overloaded && self.queue.len() >= max_queue_length {
            format!(
                "{} orders are waiting for the network, and the limit is {max_queue_length}",
                self.queue.len()
            )
        } else {
            return Ok(());
        };
        Err(ApiError::new(ErrorCode::Overloaded, message))
    }

    pub fn push_order(&mut self, nullifier: Nullifier) {
        self.queue.push_back(nullifier);
    }

    /// Queues an order that has already had an attempt, ahead of those that have not.
    pub fn push_retry(&mut self, nullifier: Nullifier) {
        self.queue.push_front(nullifier);
    }

    /// Removes the orders that may start at any of `venues`.
    pub fn take_orders(&mut self, now_ms: u64, venues: impl Iterator<Item = VenueId>) -> Vec<Nullifier> {
        let credit_count = match self.queue.is_empty() || self.is_stalled(now_ms) {
            true => 0,
            false => venues.map(|venue| self.count_credits(now_ms, venue)).fold(0, usize::saturating_add),
        };
        self.has_waiting_order = credit_count < self.queue.len();
        if self.has_waiting_order {
            self.require_credits(now_ms);
        }
        self.queue.drain(..credit_count.min(self.queue.len())).collect()
    }

    pub fn get_next_deadline_ms(&self, now_ms: u64) -> Option<u64> {
        let delay_ms = if self.is_metered(now_ms) { CREDIT_POLL_INTERVAL_MS } else { 0 };
        (!self.queue.is_empty() && !self.is_stalled(now_ms)).then_some(now_ms + delay_ms)
    }

    pub fn count_credits(&self, now_ms: u64, venue: VenueId) -> usize {
        match self.is_metered(now_ms) {
            true => self.backlogs.get(&venue).map_or(BASE_CREDITS, Backlog::count_credits),
            false => usize::MAX,
        }
    }

    /// Makes the queued orders start by credits, and not all at once.
    pub fn require_credits(&mut self, now_ms: u64) {
        self.metered_until_ms = now_ms + self.period_ms;
    }

    pub fn is_stalled(&self, now_ms: u64) -> bool {
        self.block_ms.is_none_or(|block_ms| now_ms >= block_ms + STALL_TIMEOUT_MS)
    }

    /// `height` is the ledger's, and `round_trip_ms` is the network's without any queue.
    pub fn advance(&mut self, now_ms: u64, height: u64, round_trip_ms: u64) {
        self.period_ms = MIN_PERIOD_MS + PERIOD_ROUND_TRIP_COUNT * round_trip_ms;
        let period_count =
            (now_ms - std::mem::replace(&mut self.advanced_ms, now_ms)) as f64 / self.period_ms as f64;
        self.backlogs.values_mut().for_each(|backlog| backlog.apply_decay(period_count));
        let excess_counts =
            self.backlogs.values().map(|backlog| backlog.count_excess_matches(now_ms, self.period_ms));
        if excess_counts.sum::<usize>() >= MIN_EXCESS_MATCHES
            || (self.is_stalled(now_ms) && self.height > 0 && !self.queue.is_empty())
        {
            self.require_credits(now_ms);
        }
        if height > self.height {
            (self.height, self.block_ms) = (height, Some(now_ms));
        }
    }

    pub fn count_start(&mut self, venue: VenueId) {
        self.backlogs.entry(venue).or_default().count_start();
    }

    pub fn add_match(&mut self, now_ms: u64, venue: VenueId) {
        self.backlogs.entry(venue).or_default().add_match(now_ms);
    }

    pub fn remove_match(&mut self, matched_ms: u64, venue: VenueId) {
        self.backlogs.entry(venue).or_default().remove_match(matched_ms);
    }

    /// Records that a trade took `latency_ms` from its match to its receipt.
    pub fn record_ledger_latency(&mut self, venue: VenueId, latency_ms: u64) {
        if latency_ms < self.period_ms / 2 {
            self.backlogs.entry(venue).or_default().count_prompt_trade();
        }
    }

    /// Counts a trade or a no-match result.
    pub fn count_outcome(&mut self, now_ms: u64, venue: VenueId) {
        self.backlogs.entry(venue).or_default().count_outcome();
        self.outcome_ms = Some(now_ms);
    }

    fn compute_max_queue_length(&self) -> usize {
        MIN_QUEUE_LENGTH
            + self.backlogs.values().map(Backlog::get_outcome_count).sum::<usize>() / QUEUE_DIVISOR
    }

    fn is_metered(&self, now_ms: u64) -> bool {
        now_ms < self.metered_until_ms
    }
}
