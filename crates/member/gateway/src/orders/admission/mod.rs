//! Starts orders at once until a stage of the pipeline is full, and then by credits.
//!
//! A venue earns a credit for each attempt that it completes, so a gateway's share follows its own rate. The excess
//! is refused here, where it costs nothing. See `journal/admission.md`.

mod backlog;
mod base_latency;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use backlog::{AUCTION_SHARE, BASE_CREDITS, Backlog, Decay};
use base_latency::BaseLatency;
use vireo_protocol::{Nullifier, VenueId};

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
/// With a shorter average, a burst of trades earns a larger burst of credits, and the gateways oscillate.
const MAX_AVERAGED_PERIODS: f64 = 4.0;
/// In a sustained overload, credits cover this much less than a period. A full stage must be detected with a margin,
/// but a queue of that length adds only latency.
const MAX_CREDIT_REDUCTION_MS: f64 = 350.0;
/// Reduced credits still cover this multiple of the base latency. With less than 1, the rate would keep falling.
const BASE_LATENCY_RATIO: f64 = 1.15;
const MIN_QUEUE_LENGTH: usize = 4;
/// Refusals keep the queue near its limit, so a queue above this multiple of it was admitted during an outage.
const OUTAGE_QUEUE_RATIO: usize = 2;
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
    /// A period after a match last waited longer than a prompt one. A slow dealer's matches come in bursts.
    queued_until_ms: u64,
    base_latency: BaseLatency,
    /// The orders that wait for notes, each with its account and the time at which it asked.
    note_waiters: BTreeSet<(AccountIndex, u64, Nullifier)>,
    period_ms: u64,
    advanced_ms: u64,
    /// Until this time every order needs a credit. It is a period after a stage was last full.
    metered_until_ms: u64,
    metered_since_ms: u64,
    /// Until this time the queue is attributed to a pause of the network, and not to an overload.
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
        } else if self.is_in_outage(now_ms) {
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

    pub fn push_order(&mut self, account: AccountIndex, nullifier: Nullifier) {
        self.queue.push_order(account, nullifier, false);
    }

    /// Queues an order that has already had an attempt, ahead of its member's others.
    pub fn push_retry(&mut self, account: AccountIndex, nullifier: Nullifier) {
        self.queue.push_order(account, nullifier, true);
    }

    /// Removes the orders that may start at any of `venues`.
    pub fn take_orders(&mut self, now_ms: u64, venues: impl Iterator<Item = VenueId>) -> Vec<Nullifier> {
        let mut venues = venues.peekable();
        let is_blocked = self.queue.is_empty() || self.is_stalled(now_ms) || venues.peek().is_none();
        let credit_count = match self.is_metered(now_ms) {
            _ if is_blocked => 0,
            true => self.count_credits(now_ms, venues),
            false => usize::MAX,
        };
        self.has_waiting_order = credit_count < self.queue.len();
        if self.has_waiting_order && (is_blocked || self.may_fill_stage(now_ms)) {
            self.require_credits(now_ms);
        }
        std::iter::from_fn(|| self.queue.pop_order()).take(credit_count).collect()
    }

    /// Returns whether a stage could become full without credits, because a match was queued or an outage has left orders.
    ///
    /// A waiting order alone does not show that: auctions that wait for a dealer earn no credit, however idle the network is.
    fn may_fill_stage(&self, now_ms: u64) -> bool {
        now_ms < self.queued_until_ms
            || self.queue.len() > OUTAGE_QUEUE_RATIO * self.compute_max_queue_length(now_ms)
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
            self.metered_since_ms = now_ms;
            if self.outcome_ms.is_some_and(|outcome_ms| now_ms >= outcome_ms + self.period_ms / 2) {
                self.grace_until_ms = now_ms + 2 * self.period_ms;
            }
        }
        self.metered_until_ms = now_ms + self.period_ms;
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
        if elapsed_ms > 0 {
            let decay =
                Decay::new(elapsed_ms as f64 / self.period_ms as f64, self.count_averaged_periods(now_ms));
            self.backlogs.values_mut().for_each(|backlog| backlog.apply_decay(&decay));
        }
        let prompt_latency_ms = self.compute_prompt_latency_ms(now_ms);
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
        if are_matches_late || (self.is_stalled(now_ms) && self.height > 0 && !self.queue.is_empty()) {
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

    pub fn count_start(&mut self, venue: VenueId) {
        self.backlogs.entry(venue).or_default().count_start();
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
    pub fn record_ledger_latency(&mut self, now_ms: u64, venue: VenueId, latency_ms: u64) {
        self.base_latency.add_sample(now_ms, latency_ms);
        if latency_ms < self.compute_prompt_latency_ms(now_ms) {
            self.backlogs.entry(venue).or_default().count_prompt_trade();
            self.prompt_until_ms = now_ms + self.period_ms / 2;
        }
    }

    /// Counts a trade or a no-match result.
    pub fn count_outcome(&mut self, now_ms: u64, venue: VenueId) {
        let averaged_period_count = self.count_averaged_periods(now_ms);
        self.backlogs.entry(venue).or_default().count_outcome(averaged_period_count);
        self.outcome_ms = Some(now_ms);
    }

    /// The venues' credits are pooled, so that each client's orders can stay at its own venue.
    fn count_credits(&self, now_ms: u64, venues: impl Iterator<Item = VenueId>) -> usize {
        let venues = venues.filter(|venue| !self.is_venue_late(now_ms, *venue));
        let credit_share = self.compute_credit_share(now_ms);
        let count_credits = |backlog: &Backlog| backlog.count_credits(credit_share);
        venues.map(|venue| self.backlogs.get(&venue).map_or(BASE_CREDITS, count_credits)).sum::<f64>()
            as usize
    }

    /// Returns the time from its match within which a trade that meets no queue has its receipt.
    fn compute_prompt_latency_ms(&self, now_ms: u64) -> u64 {
        (self.period_ms as f64 * self.compute_credit_share(now_ms) / 2.0).ceil() as u64
    }

    /// Returns the share of a period that credits cover. It falls gradually, since brief metering is no overload.
    fn compute_credit_share(&self, now_ms: u64) -> f64 {
        let progress = (self.count_averaged_periods(now_ms) - 1.0) / (MAX_AVERAGED_PERIODS - 1.0);
        let period_ms = self.period_ms.max(MIN_PERIOD_MS) as f64;
        let required_ms = self.base_latency.get_latency_ms().unwrap_or(period_ms) * BASE_LATENCY_RATIO;
        let spare_ms = (1.0 - AUCTION_SHARE) * period_ms - required_ms;
        1.0 - progress * spare_ms.clamp(0.0, MAX_CREDIT_REDUCTION_MS) / period_ms
    }

    /// The rate before a stage became full is that of the orders, not its capacity, so the average starts short.
    fn count_averaged_periods(&self, now_ms: u64) -> f64 {
        let metered_ms = if self.is_metered(now_ms) { now_ms - self.metered_since_ms } else { 0 };
        MAX_AVERAGED_PERIODS.min(1.0 + metered_ms as f64 / self.period_ms.max(MIN_PERIOD_MS) as f64)
    }

    /// The queue holds half a period of orders while the cause may be a pause. It then shrinks to an eighth, which
    /// bridges the gap between two blocks.
    fn compute_max_queue_length(&self, now_ms: u64) -> usize {
        let outcome_count: usize = self.backlogs.values().map(Backlog::get_outcome_count).sum();
        let venues = self.backlogs.keys().copied().filter(|_| !self.has_waiting_order);
        MIN_QUEUE_LENGTH
            + outcome_count / (2.0 * self.count_averaged_periods(now_ms)) as usize
            + self.count_credits(now_ms, venues)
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
        now_ms < self.grace_until_ms
            || self.outcome_ms.is_none_or(|outcome_ms| now_ms >= outcome_ms + STALL_TIMEOUT_MS)
            || self.block_ms.is_none_or(|block_ms| now_ms >= block_ms + self.period_ms)
    }

    fn is_metered(&self, now_ms: u64) -> bool {
        now_ms < self.metered_until_ms
    }
}
