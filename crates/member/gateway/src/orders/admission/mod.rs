//! Starts orders at once until a stage of the pipeline is full, and then within a window of attempts in flight.
//!
//! The excess waits here, where it costs nothing, and is refused unless a stall explains it. See `journal/admission.md`.

mod backlog;
mod base_latency;
mod rates;
#[cfg(test)]
mod tests;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use backlog::Backlog;
use base_latency::BaseLatency;
use rates::Rates;
use vireo_protocol::{Nullifier, VenueId};
use window::{INITIAL_WINDOW, Window};

use super::member_queue::MemberQueue;
use crate::{
    accounts::AccountIndex,
    api::{ApiError, ErrorCode},
    shares::Shares,
    venues::OVERLOAD_WINDOW_MS,
};

/// The bound on one account's orders that have neither a trade nor a final failure.
const MAX_OPEN_ORDERS: usize = 1 << 17;
/// A venue may hold the matches of one period, which lasts this long on a network without delay.
const MIN_PERIOD_MS: u64 = 1_000;
/// The round trips from a match to its receipt, with a margin.
const PERIOD_ROUND_TRIP_COUNT: u64 = 10;
/// A window's target latency is a period, and at least this multiple of the base latency.
const BASE_LATENCY_RATIO: f64 = 1.25;
/// It exceeds the base latency by at most this many periods.
const MAX_TARGET_PERIOD_COUNT: f64 = 2.0;
/// A new window has at least this share of the attempts in flight, since a new load has had few outcomes.
const MIN_WINDOW_SHARE: f64 = 1.0 / 3.0;
/// On a saturated machine the stages wait for larger batches, and the target is this much longer.
pub(super) const MAX_BATCHING_DELAY_MS: u64 = 250;
/// For this many periods after an outage, or a drop in the outcomes that has started the metering, the queue may be
/// that of a stall.
const STALL_PERIOD_COUNT: u64 = 5;
/// In an overload the queue holds this share of a period's outcomes, which bridges the gap between two blocks.
const QUEUE_PERIOD_SHARE: f64 = 0.125;
/// An auction holds its slot of the window for at most this many periods. A longer one waits for a dealer, which has a
/// window of its own.
const MAX_AUCTION_PERIOD_COUNT: f64 = 1.25;
/// The attempts in flight of a surge, as a multiple of the most outcomes in a period.
const MIN_SURGE_RATIO: f64 = 1.5;
/// The late auctions of a surge are at least this many, and this share of the attempts in flight.
const MIN_LATE_AUCTIONS: usize = 64;
const MIN_LATE_SHARE: f64 = 0.0625;
const MIN_QUEUE_LENGTH: usize = 4;
/// Fewer late matches than this do not show a full stage: they may be lost, or a faulty node's false reports.
const MIN_EXCESS_MATCHES: usize = 8;
/// With this many orders that have waited a period for notes, an account's notes are a full stage.
const MAX_LATE_NOTE_WAITERS: usize = 256;
/// Without a new block for this long, no attempt starts: it would hold dealers' notes without settling.
pub(super) const STALL_TIMEOUT_MS: u64 = 3_000;
/// Only credits hide an overload, so it is assumed for no longer than this after its last sign or their last use.
const UNMETERED_OVERLOAD_MS: u64 = 5_000;
/// Credits also return with time alone.
const CREDIT_POLL_INTERVAL_MS: u64 = 20;

#[derive(Default)]
pub(super) struct Admission {
    queue: MemberQueue,
    /// Whether [`Self::take_orders`] last left an order in `queue`.
    has_waiting_order: bool,
    backlogs: BTreeMap<VenueId, Backlog>,
    /// The time of the latest trade or no-match result.
    outcome_ms: Option<u64>,
    /// Until this time, a recent trade shows that the ledger has no queue.
    prompt_until_ms: u64,
    /// A period after an attempt last met a queue. A slow dealer's matches come in bursts.
    queued_until_ms: u64,
    base_latency: BaseLatency,
    rates: Rates,
    /// The start times of the open auctions, oldest first.
    auction_times_ms: VecDeque<u64>,
    /// That of the current or the latest metering.
    window: Option<Window>,
    /// The orders that wait for notes, each with its account and the time at which it asked.
    note_waiters: BTreeSet<(AccountIndex, u64, Nullifier)>,
    period_ms: u64,
    advanced_ms: u64,
    /// Until this time every order needs a credit. It is a period after a stage was last full.
    metered_until_ms: u64,
    /// Until this time a queue may be that of a stall.
    grace_until_ms: u64,
    ledger_overloaded_until_ms: u64,
    /// Its value when `height` arrived. The matches that wait through a stall show no overload, so a stall restores it.
    overloaded_at_block_until_ms: u64,
    /// The times of the backlogs' matches that came after the quote timeout, oldest first. A late dealer can make their
    /// quotes expire, so they show no overload of the ledger.
    extended_match_times_ms: VecDeque<u64>,
    height: u64,
    /// When `height` arrived.
    block_ms: Option<u64>,
    /// When a block last ended a stall.
    pub stall_end_ms: u64,
    /// How much longer than usual a slow committee takes for each block. It at most doubles [`STALL_TIMEOUT_MS`].
    pub excess_interval_ms: u64,
    /// The share of [`MAX_BATCHING_DELAY_MS`] at this machine's CPU pressure.
    pub batching_delay_ms: u64,
}

impl Admission {
    /// During an outage orders are not refused: they wait for its end, up to their deadlines.
    pub fn check_capacity(
        &self,
        now_ms: u64,
        account: AccountIndex,
        open_orders: &Shares,
    ) -> Result<(), ApiError> {
        let message = if !open_orders.has_capacity(account, MAX_OPEN_ORDERS) {
            format!("the member has its share of open orders, at most {MAX_OPEN_ORDERS}")
        } else if self.is_in_outage(now_ms) || (self.is_metered(now_ms) && !self.is_load_excessive(now_ms)) {
            return Ok(());
        } else if self.is_metered(now_ms)
            && !self.queue.has_capacity(account, self.compute_max_queue_length(now_ms))
            && !self.is_backlog_of_another_member(account, open_orders)
        {
            format!(
                "{} orders are waiting for the network, and the member has its share of them",
                self.queue.len()
            )
        } else if self.is_short_of_notes(now_ms, account) {
            format!(
                "{MAX_LATE_NOTE_WAITERS} orders of the member have waited {} ms for notes",
                self.period_ms
            )
        } else {
            return Ok(());
        };
        Err(ApiError::new(ErrorCode::Overloaded, message))
    }

    /// Counts a new order, whether or not it is accepted.
    pub fn count_arrival(&mut self) {
        self.rates.count_arrival();
    }

    pub fn push_order(&mut self, account: AccountIndex, nullifier: Nullifier) {
        self.queue.push_order(account, nullifier, false);
    }

    /// Queues an order that has already had an attempt, ahead of its member's others.
    pub fn push_retry(&mut self, account: AccountIndex, nullifier: Nullifier) {
        self.queue.push_order(account, nullifier, true);
    }

    /// Removes the orders that may start at any of `venues`.
    pub fn take_orders(&mut self, now_ms: u64, mut venues: impl Iterator<Item = VenueId>) -> Vec<Nullifier> {
        let is_blocked = self.queue.is_empty() || self.is_stalled(now_ms) || venues.next().is_none();
        let credit_count = if is_blocked { 0 } else { self.count_credits(now_ms) };
        self.has_waiting_order = credit_count < self.queue.len();
        if self.has_waiting_order && (is_blocked || self.may_fill_stage(now_ms)) {
            self.require_credits(now_ms);
        }
        let nullifiers = Vec::from_iter(std::iter::from_fn(|| self.queue.pop_order()).take(credit_count));
        if let Some(window) = self.window.as_mut().filter(|_| now_ms < self.metered_until_ms) {
            window.record_starts(now_ms, nullifiers.len());
        }
        nullifiers
    }

    /// Returns whether a stage could become full without credits, because an attempt has met a queue or an outage has left orders.
    ///
    /// A waiting order alone does not show that: auctions that wait for a dealer earn no credit, however idle the network is.
    fn may_fill_stage(&self, now_ms: u64) -> bool {
        now_ms < self.queued_until_ms
            || self.queue.len() > INITIAL_WINDOW + self.rates.get_peak_rate() as usize
    }

    /// Ends the metering of a gateway whose orders have all ended, so that it holds no part of any stage.
    pub fn record_idle(&mut self, now_ms: u64) {
        self.metered_until_ms = self.metered_until_ms.min(now_ms);
    }

    pub fn get_next_deadline_ms(&self, now_ms: u64) -> Option<u64> {
        let delay_ms = if self.is_metered(now_ms) { CREDIT_POLL_INTERVAL_MS } else { 0 };
        (!self.queue.is_empty() && !self.is_stalled(now_ms)).then_some(now_ms + delay_ms)
    }

    /// Returns whether the matches of `venue` are late although the ledger is prompt. Only then may a client's orders
    /// leave it, since a venue that sees an account's notes before and after a trade elsewhere learns the amounts.
    pub fn is_venue_late(&self, now_ms: u64, venue: VenueId) -> bool {
        let is_late =
            |backlog: &Backlog| backlog.count_excess_matches(now_ms, self.period_ms) >= MIN_EXCESS_MATCHES;
        now_ms < self.prompt_until_ms && self.backlogs.get(&venue).is_some_and(is_late)
    }

    /// Makes the queued orders start by credits, and not all at once.
    pub fn require_credits(&mut self, now_ms: u64) {
        if !self.is_metered(now_ms) {
            let period_ms = self.period_ms.max(MIN_PERIOD_MS) as f64;
            let base_ms = self.base_latency.get_latency_ms().unwrap_or(0.0);
            let min_ms = (period_ms + self.batching_delay_ms as f64).max(base_ms * BASE_LATENCY_RATIO);
            let range_ms = [min_ms, min_ms.max(base_ms + MAX_TARGET_PERIOD_COUNT * period_ms)];
            let attempt_count = (self.rates.get_outcome_rate() * min_ms / period_ms)
                .max(self.count_attempts(now_ms) as f64 * MIN_WINDOW_SHARE);
            self.window = Some(Window::new(now_ms, attempt_count, range_ms));
        }
        self.metered_until_ms = now_ms + self.period_ms;
    }

    /// Estimates the rate of an earlier process from its `attempt_count` attempts in flight, each of half a period.
    pub fn restore_rate(&mut self, attempt_count: usize) {
        self.rates.add_outcomes(2 * attempt_count);
        if let Some(window) = &mut self.window {
            window.raise_size(self.rates.get_outcome_rate());
        }
    }

    /// Returns whether matches have been late so recently that a dealer's gateway may still have a backlog.
    pub fn was_ledger_overloaded(&self, now_ms: u64) -> bool {
        now_ms < self.ledger_overloaded_until_ms
    }

    pub fn is_ledger_overloaded(&self, now_ms: u64) -> bool {
        self.was_ledger_overloaded(now_ms) && self.may_hide_overload(now_ms, 0)
    }

    /// Returns whether an overload that last showed at `overload_ms` may still last.
    pub fn may_hide_overload(&self, now_ms: u64, overload_ms: u64) -> bool {
        now_ms < overload_ms.max(self.metered_until_ms) + UNMETERED_OVERLOAD_MS
    }

    pub fn is_stalled(&self, now_ms: u64) -> bool {
        let timeout_ms = STALL_TIMEOUT_MS + self.excess_interval_ms.min(STALL_TIMEOUT_MS);
        self.block_ms.is_none_or(|block_ms| now_ms >= block_ms + timeout_ms)
    }

    /// `height` is the ledger's, and `round_trip_ms` is the network's without any queue.
    pub fn advance(&mut self, now_ms: u64, height: u64, round_trip_ms: u64) {
        self.period_ms = MIN_PERIOD_MS + PERIOD_ROUND_TRIP_COUNT * round_trip_ms;
        let elapsed_ms = now_ms - std::mem::replace(&mut self.advanced_ms, now_ms);
        // A gateway without orders has no outcomes either, but is not metered.
        let is_in_outage = self.is_metered(now_ms) && self.is_in_outage(now_ms);
        if elapsed_ms > 0 {
            let period_count = elapsed_ms as f64 / self.period_ms as f64;
            let factor = (-period_count).exp();
            self.backlogs.values_mut().for_each(|backlog| backlog.outcome_count *= factor);
            self.rates.apply_decay(period_count, is_in_outage);
        }
        if let Some(window) = self.window.as_mut().filter(|_| is_in_outage) {
            window.start_ms = now_ms;
        }
        if let Some(window) =
            self.find_new_window(now_ms).filter(|_| is_in_outage || self.rates.has_dropped())
        {
            self.grace_until_ms = window.start_ms + STALL_PERIOD_COUNT * self.period_ms;
        }
        let prompt_latency_ms = self.period_ms / 2;
        if self.backlogs.values().any(|backlog| backlog.count_old_matches(now_ms, prompt_latency_ms) > 0) {
            self.queued_until_ms = now_ms + self.period_ms;
        }
        let excess_counts =
            self.backlogs.values().map(|backlog| backlog.count_excess_matches(now_ms, self.period_ms));
        let excess_count = excess_counts.sum::<usize>();
        let are_matches_late = excess_count >= MIN_EXCESS_MATCHES;
        let extended_count =
            self.extended_match_times_ms.partition_point(|matched_ms| matched_ms + self.period_ms <= now_ms);
        if self.is_stalled(now_ms) {
            self.ledger_overloaded_until_ms = self.overloaded_at_block_until_ms;
        } else if excess_count >= MIN_EXCESS_MATCHES + extended_count
            && now_ms >= self.stall_end_ms + self.period_ms
        {
            self.ledger_overloaded_until_ms = now_ms + OVERLOAD_WINDOW_MS;
        }
        if are_matches_late
            || self.is_surge_late(now_ms)
            || (self.is_stalled(now_ms) && self.height > 0 && !self.queue.is_empty())
        {
            self.require_credits(now_ms);
        }
        if height > self.height {
            if self.is_stalled(now_ms) {
                self.stall_end_ms = now_ms;
            }
            (self.height, self.block_ms) = (height, Some(now_ms));
            self.overloaded_at_block_until_ms = self.ledger_overloaded_until_ms;
        }
    }

    pub fn add_note_waiter(&mut self, now_ms: u64, account: AccountIndex, nullifier: Nullifier) {
        self.note_waiters.insert((account, now_ms, nullifier));
    }

    pub fn remove_note_waiter(&mut self, requested_ms: u64, account: AccountIndex, nullifier: Nullifier) {
        self.note_waiters.remove(&(account, requested_ms, nullifier));
    }

    pub fn add_auction(&mut self, start_ms: u64) {
        let index = self.auction_times_ms.partition_point(|time_ms| *time_ms <= start_ms);
        self.auction_times_ms.insert(index, start_ms);
    }

    pub fn remove_auction(&mut self, start_ms: u64) {
        if let Ok(index) = self.auction_times_ms.binary_search(&start_ms) {
            self.auction_times_ms.remove(index);
        }
    }

    pub fn add_match(&mut self, now_ms: u64, venue: VenueId) {
        self.backlogs.entry(venue).or_default().add_match(now_ms);
    }

    /// Records that the match that was just added came after the quote timeout.
    pub fn mark_match_extended(&mut self, now_ms: u64) {
        self.extended_match_times_ms.push_back(now_ms);
    }

    pub fn remove_match(&mut self, matched_ms: u64, venue: VenueId) {
        if let Ok(index) = self.extended_match_times_ms.binary_search(&matched_ms) {
            self.extended_match_times_ms.remove(index);
        }
        self.backlogs.entry(venue).or_default().remove_match(matched_ms);
    }

    /// Records that a trade took `latency_ms` from its match to its receipt.
    pub fn record_ledger_latency(&mut self, now_ms: u64, latency_ms: u64) {
        if latency_ms < self.period_ms / 2 {
            self.prompt_until_ms = now_ms + self.period_ms / 2;
        }
    }

    /// Counts the trade or the no-match result of an attempt whose auction was open during `auction_ms`.
    pub fn count_outcome(&mut self, now_ms: u64, venue: VenueId, auction_ms: Range<u64>) {
        let excess_ms = (auction_ms.end - auction_ms.start).saturating_sub(self.compute_max_auction_ms());
        let latency_ms = now_ms - auction_ms.start - excess_ms;
        self.backlogs.entry(venue).or_default().outcome_count += 1.0;
        self.rates.add_outcomes(1);
        self.outcome_ms = Some(now_ms);
        match self.window.as_mut().filter(|_| now_ms < self.metered_until_ms) {
            Some(window) if auction_ms.start < window.start_ms => {
                window.raise_size(self.rates.get_outcome_rate())
            }
            Some(window) => {
                window.record_outcome(latency_ms, self.has_waiting_order);
                if excess_ms == 0 && !window.is_prompt() {
                    self.queued_until_ms = now_ms + self.period_ms;
                }
            }
            None => self.base_latency.add_sample(now_ms, latency_ms),
        }
    }

    /// Returns whether far more attempts are in flight than a period has ever completed, many auctions are late, and the
    /// matches meet a queue too, so that no dealer is the cause.
    ///
    /// The auctions can take all the CPU time, so that no match is late until seconds of orders have started.
    fn is_surge_late(&self, now_ms: u64) -> bool {
        let Some(base_ms) = self.base_latency.get_latency_ms() else { return false };
        let min_age_ms = self.period_ms.max(2 * base_ms as u64);
        let late_count = (self.count_recent_auctions(now_ms, self.compute_max_auction_ms()))
            .saturating_sub(self.count_recent_auctions(now_ms, min_age_ms));
        let attempt_count = self.count_attempts(now_ms) as f64;
        now_ms < self.queued_until_ms
            && attempt_count > MIN_SURGE_RATIO * self.rates.get_peak_rate()
            && late_count >= MIN_LATE_AUCTIONS.max((MIN_LATE_SHARE * attempt_count) as usize)
    }

    /// Returns the attempts that hold a slot of the window.
    fn count_attempts(&self, now_ms: u64) -> usize {
        self.count_recent_auctions(now_ms, self.compute_max_auction_ms())
            + self.backlogs.values().map(Backlog::count_matches).sum::<usize>()
    }

    fn count_recent_auctions(&self, now_ms: u64, max_age_ms: u64) -> usize {
        let times_ms = &self.auction_times_ms;
        times_ms.len() - times_ms.partition_point(|start_ms| start_ms + max_age_ms <= now_ms)
    }

    fn compute_max_auction_ms(&self) -> u64 {
        (MAX_AUCTION_PERIOD_COUNT * self.period_ms as f64) as u64
    }

    fn count_credits(&self, now_ms: u64) -> usize {
        (self.window.as_ref().filter(|_| self.is_metered(now_ms)))
            .map_or(usize::MAX, |window| window.count_credits(now_ms, self.count_attempts(now_ms)))
    }

    /// Returns whether the queue would keep its length. While a stall may explain it, only orders beyond the earlier
    /// rate count, and only once the network holds a queue too.
    fn is_load_excessive(&self, now_ms: u64) -> bool {
        match now_ms < self.grace_until_ms {
            true => self.rates.exceeds_peak() && now_ms < self.queued_until_ms,
            false => !self.rates.is_draining(),
        }
    }

    /// The queue first holds half a window, since the cause may be the slow first second of a new load.
    fn compute_max_queue_length(&self, now_ms: u64) -> usize {
        let credit_count = if self.has_waiting_order { 0 } else { self.count_credits(now_ms) };
        let order_count = match self.find_new_window(now_ms) {
            Some(window) => window.get_size().saturating_sub(INITIAL_WINDOW) / 2,
            None => (self.rates.get_outcome_rate() * QUEUE_PERIOD_SHARE) as usize,
        };
        (MIN_QUEUE_LENGTH + order_count).saturating_add(credit_count)
    }

    /// Returns the window during its first two periods.
    fn find_new_window(&self, now_ms: u64) -> Option<&Window> {
        self.window.as_ref().filter(|window| now_ms < window.start_ms + 2 * self.period_ms)
    }

    /// Returns whether another member has started more orders than all the rest have open. Its burst has then taken the
    /// credits, and `account` waits for its turn, within that bound on the queue.
    fn is_backlog_of_another_member(&self, account: AccountIndex, open_orders: &Shares) -> bool {
        open_orders.find_majority().is_some_and(|(other, open_count, remaining_count)| {
            other != account && open_count > remaining_count + self.queue.count_orders(other)
        })
    }

    fn is_short_of_notes(&self, now_ms: u64, account: AccountIndex) -> bool {
        let [start, end] =
            [0, now_ms.saturating_sub(self.period_ms)].map(|time_ms| (account, time_ms, Nullifier([0; 32])));
        self.note_waiters.range(start..end).nth(MAX_LATE_NOTE_WAITERS - 1).is_some()
    }

    fn is_in_outage(&self, now_ms: u64) -> bool {
        self.outcome_ms.is_none_or(|outcome_ms| now_ms >= outcome_ms + STALL_TIMEOUT_MS)
            || self.block_ms.is_none_or(|block_ms| now_ms >= block_ms + self.period_ms)
    }

    fn is_metered(&self, now_ms: u64) -> bool {
        now_ms < self.metered_until_ms
    }
}
