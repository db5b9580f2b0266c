//! Limits the open auctions that name a late dealer to what that dealer completes. See `journal/dealer-windows.md`.
//!
//! Every further auction would lengthen the queue at its gateway, until all end incomplete and are repeated. An order
//! that waits here instead costs the venues and the dealers nothing.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound,
};

use foldhash::HashMap;
use vireo_crypto::PublicKey;
use vireo_market::timing::{RESTART_WAIT_MS, WAIVER_MARGIN_MS};
use vireo_protocol::Nullifier;

use super::member_queue::MemberQueue;
use crate::accounts::AccountIndex;

/// The smallest window. Each gateway also keeps this many auctions beyond the period, which makes their shares equal.
const BASE_WINDOW: f64 = 64.0;
/// A dealer that completes this many auctions in a period is making progress.
const MIN_COMPLETION_COUNT: usize = 32;
/// A dealer that returns from a stall gets a window of this many periods of its earlier completions, which releases the
/// orders that have waited for its takeover. It can still answer all those auctions before they end.
const STALL_PERIOD_COUNT: usize = 2;
/// A dealer has stalled if the last half of the quote timeout has less than its period's completions, divided by this.
/// Auctions that it had answered before still complete after a venue's failover.
const STALL_DIVISOR: usize = 8;
/// A window that grows by this factor in a period has yet to reach the dealer's capacity.
const MIN_GROWTH_RATIO: f64 = 1.25;
/// The queue of a saturated dealer holds its window, divided by this.
const QUEUE_DIVISOR: usize = 8;

/// The auctions of this gateway that name one dealer.
#[derive(Default)]
struct Auctions {
    open_count: usize,
    /// When auctions have closed with the dealer's response, oldest first. They span the last period if the dealer is late,
    /// and otherwise the period up to the latest.
    completion_times_ms: VecDeque<u64>,
}

impl Auctions {
    fn remove_old_completions(&mut self, now_ms: u64, period_ms: u64) {
        while self.completion_times_ms.pop_front_if(|time_ms| *time_ms + period_ms <= now_ms).is_some() {}
    }

    fn has_progress(&self) -> bool {
        self.completion_times_ms.len() >= MIN_COMPLETION_COUNT
    }
}

/// What the reviews, one in each period, have shown of a dealer's queue.
#[derive(Clone, Copy)]
enum Trend {
    /// The dealer has yet to make progress. Orders wait for its return, and none is refused.
    Outage,
    /// The window at the latest review with progress, and the backlogs at the last two, which count the queue and the open
    /// auctions. One alone would mislead, since a gateway works through requests and awards in alternating bursts.
    Recovering { backlog_lengths: [usize; 2], window: f64 },
    /// At a review, the backlog has been as long as at both of those, and the window has hardly grown.
    Saturated,
    /// It has made no progress for the time of a restart. No order waits for it, so that auctions can waive it.
    Stopped,
}

struct LateDealer {
    /// The limit on its open auctions.
    window: f64,
    /// Its least window from its next completion on, if it has stalled.
    return_window: Option<f64>,
    queue: MemberQueue,
    trend: Trend,
    /// The first advance with progress from this time on is a review.
    next_review_ms: u64,
    /// When the dealer last made progress, or else became late.
    progress_ms: u64,
    /// When it was last reported as overdue, or an order last waited for its window.
    late_ms: u64,
}

impl LateDealer {
    /// Moves the window, over one auction's time, halfway to what the dealer completes in a period plus [`BASE_WINDOW`].
    ///
    /// `speed` is the period divided by the duration of an auction that has just ended.
    fn adjust_window(&mut self, speed: f64, has_responded: bool) {
        let max_step = if has_responded && !self.queue.is_empty() { 1.0 } else { 0.0 };
        let step = (speed - 1.0 + BASE_WINDOW / self.window) / 2.0;
        let min_window = BASE_WINDOW + self.return_window.take_if(|_| has_responded).unwrap_or(0.0);
        self.window = min_window.max(self.window + step.min(max_step));
    }

    fn review_trend(&mut self, open_count: usize) {
        let new_length = self.queue.len() + open_count;
        self.trend = match self.trend {
            Trend::Recovering { backlog_lengths: [older_length, last_length], window }
                if !self.queue.is_empty()
                    && new_length >= older_length.max(last_length)
                    && self.window < window * MIN_GROWTH_RATIO =>
            {
                Trend::Saturated
            }
            Trend::Saturated => Trend::Saturated,
            Trend::Recovering { backlog_lengths: [_, last_length], .. } => {
                Trend::Recovering { backlog_lengths: [last_length, new_length], window: self.window }
            }
            Trend::Outage | Trend::Stopped => {
                Trend::Recovering { backlog_lengths: [usize::MAX, new_length], window: self.window }
            }
        };
    }
}

#[derive(Default)]
pub(super) struct DealerWindows {
    quote_timeout_ms: u64,
    /// Its keys are dealers of the market, whose size bounds them. They include those of `late_dealers`.
    auctions: HashMap<PublicKey, Auctions>,
    late_dealers: BTreeMap<PublicKey, LateDealer>,
}

impl DealerWindows {
    /// A window grows while auctions are shorter than this, so no think time within the quote timeout limits the rate.
    fn get_period_ms(&self) -> u64 {
        self.quote_timeout_ms + WAIVER_MARGIN_MS
    }

    pub fn add_auction(&mut self, dealers: &[PublicKey]) {
        dealers.iter().for_each(|dealer| self.auctions.entry(*dealer).or_default().open_count += 1);
    }

    /// Undoes an [`Self::add_auction`] that no attempt has followed.
    pub fn cancel_auction(&mut self, dealers: &[PublicKey]) {
        dealers.iter().for_each(|dealer| self.auctions.entry(*dealer).or_default().open_count -= 1);
    }

    /// Undoes the [`Self::add_auction`] of `start_ms`. `has_responded` tells whether the auction has closed with a dealer's response.
    pub fn remove_auction(
        &mut self,
        now_ms: u64,
        start_ms: u64,
        dealers: &[PublicKey],
        has_responded: impl Fn(&PublicKey) -> bool,
    ) {
        let period_ms = self.get_period_ms();
        for dealer in dealers {
            let (auctions, has_responded) =
                (self.auctions.get_mut(dealer).expect("the auction was added"), has_responded(dealer));
            auctions.open_count -= 1;
            auctions.completion_times_ms.extend(has_responded.then_some(now_ms));
            auctions.remove_old_completions(now_ms, period_ms);
            if let Some(late) = self.late_dealers.get_mut(dealer) {
                late.adjust_window(period_ms as f64 / (now_ms - start_ms).max(1) as f64, has_responded);
            }
        }
    }

    /// One member's report suffices, since a prompt dealer's window doubles with each round of auctions.
    pub fn record_overdue(&mut self, now_ms: u64, dealer: PublicKey) {
        let period_ms = self.get_period_ms();
        let auctions = self.auctions.entry(dealer).or_default();
        let times_ms = &auctions.completion_times_ms;
        let recent_count = times_ms.len()
            - times_ms.partition_point(|time_ms| time_ms + self.quote_timeout_ms / 2 <= now_ms);
        let period_count = match times_ms.len() {
            // The stall has preceded this process, so only the orders since its start show the rate.
            0 => Some(auctions.open_count),
            count => (recent_count * STALL_DIVISOR < count).then_some(count),
        };
        let return_window = period_count.map(|count| (STALL_PERIOD_COUNT * count) as f64);
        auctions.remove_old_completions(now_ms, period_ms);
        let late = self.late_dealers.entry(dealer).or_insert_with(|| LateDealer {
            window: BASE_WINDOW + auctions.completion_times_ms.len() as f64,
            return_window,
            queue: MemberQueue::default(),
            trend: Trend::Outage,
            next_review_ms: now_ms + period_ms,
            progress_ms: now_ms,
            late_ms: now_ms,
        });
        late.late_ms = now_ms;
    }

    /// Reviews each late dealer, and forgets those that have been prompt for a period.
    pub fn advance(&mut self, now_ms: u64, quote_timeout_ms: u64) {
        self.quote_timeout_ms = quote_timeout_ms;
        let period_ms = self.get_period_ms();
        self.late_dealers.retain(|dealer, late| {
            let auctions = self.auctions.get_mut(dealer).expect("a late dealer has an entry");
            auctions.remove_old_completions(now_ms, period_ms);
            if auctions.has_progress() {
                late.progress_ms = now_ms;
                if now_ms >= late.next_review_ms {
                    late.next_review_ms = now_ms + period_ms;
                    late.review_trend(auctions.open_count);
                }
            } else if now_ms >= late.progress_ms + quote_timeout_ms + RESTART_WAIT_MS {
                late.trend = Trend::Stopped;
            }
            // After a longer stall, its gateway must first work through auctions that have ended.
            late.return_window.take_if(|_| now_ms >= late.progress_ms + period_ms * 3 / 2);
            if !late.queue.is_empty() {
                late.late_ms = now_ms;
            }
            now_ms < late.late_ms + period_ms
        });
    }

    /// Returns the first late dealer whose key is greater than `after`.
    pub fn find_late_dealer(&self, after: Option<PublicKey>) -> Option<PublicKey> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.late_dealers.range((start, Bound::Unbounded)).next().map(|(dealer, _)| *dealer)
    }

    /// Returns whether an order must pass the window of `dealer`.
    ///
    /// A last attempt does not wait for a dealer that may have stopped, since only its auction can waive that dealer.
    pub fn is_limited(&self, dealer: &PublicKey, is_last_attempt: bool) -> bool {
        self.late_dealers.contains_key(dealer) && (!is_last_attempt || self.has_backlog(dealer))
    }

    /// Returns whether so many auctions wait for `dealer` that further requests for each would delay all of them.
    pub fn is_congested(&self, dealer: &PublicKey) -> bool {
        self.late_dealers.get(dealer).is_some_and(|late| {
            !late.queue.is_empty() || self.auctions[dealer].open_count as f64 >= BASE_WINDOW
        })
    }

    /// Returns whether `dealer` is congested and keeps completing auctions, as an overloaded gateway does.
    pub fn has_backlog(&self, dealer: &PublicKey) -> bool {
        self.is_congested(dealer)
            && (self.auctions[dealer].has_progress()
                || matches!(self.late_dealers[dealer].trend, Trend::Saturated))
    }

    /// Returns whether a new order of `account` that names `dealer` exceeds its share of what the dealer completes.
    pub fn is_full(&self, dealer: &PublicKey, account: AccountIndex) -> bool {
        self.late_dealers.get(dealer).is_some_and(|late| {
            matches!(late.trend, Trend::Saturated)
                && !late.queue.has_capacity(account, late.window as usize / QUEUE_DIVISOR)
        })
    }

    /// `dealer` must be late. An order that has had an attempt goes ahead of its member's others.
    pub fn push_order(
        &mut self,
        dealer: &PublicKey,
        account: AccountIndex,
        nullifier: Nullifier,
        is_repeat: bool,
    ) {
        let queue = &mut self.late_dealers.get_mut(dealer).expect("the dealer is late").queue;
        queue.push_order(account, nullifier, is_repeat);
    }

    pub fn pop_order(&mut self, dealer: &PublicKey) -> Option<Nullifier> {
        self.late_dealers.get_mut(dealer)?.queue.pop_order()
    }

    /// Returns how many orders may leave the queue of the late `dealer`.
    pub fn count_credits(&self, dealer: &PublicKey) -> usize {
        match self.late_dealers[dealer] {
            LateDealer { trend: Trend::Stopped, .. } => usize::MAX,
            LateDealer { window, .. } => (window as usize).saturating_sub(self.auctions[dealer].open_count),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_and_release_an_order_beside_another_members_backlog_at_a_saturated_dealer() {
        let (mut windows, dealer) = (DealerWindows::default(), PublicKey([1; 32]));
        let [other_order, own_order] = [1, 2].map(|byte| Nullifier([byte; 32]));
        windows.record_overdue(0, dealer);
        windows.late_dealers.get_mut(&dealer).unwrap().trend = Trend::Saturated;
        (0..10_000).for_each(|_| windows.push_order(&dealer, 1, other_order, false));

        assert_eq!([1, 2].map(|account| windows.is_full(&dealer, account)), [true, false]);
        windows.push_order(&dealer, 2, own_order, false);

        assert_eq!([(); 2].map(|()| windows.pop_order(&dealer)), [other_order, own_order].map(Some));
    }

    #[test]
    fn restore_the_window_of_a_stalled_dealer_at_its_first_completion() {
        let (mut windows, dealers) = (DealerWindows::default(), [PublicKey([1; 32])]);
        let complete_auction = |windows: &mut DealerWindows, start_ms, end_ms| {
            windows.add_auction(&dealers);
            windows.remove_auction(end_ms, start_ms, &dealers, |_| true);
        };
        windows.advance(0, 1_000);
        (0..3_000).for_each(|start_ms| complete_auction(&mut windows, start_ms, start_ms + 1));
        windows.record_overdue(4_500, dealers[0]);
        assert_eq!(windows.count_credits(&dealers[0]), 64);

        complete_auction(&mut windows, 3_000, 5_600);

        assert_eq!(windows.count_credits(&dealers[0]), 64 + 3_000);
    }

    #[test]
    fn count_a_dealer_as_stalled_although_a_few_of_its_auctions_have_just_completed() {
        for (recent_count, expected_window) in [(10, Some(2_020.0)), (500, None)] {
            let (mut windows, dealers) = (DealerWindows::default(), [PublicKey([1; 32])]);
            windows.advance(0, 1_000);
            for end_ms in (1_000..2_000).chain(std::iter::repeat_n(2_400, recent_count)) {
                windows.add_auction(&dealers);
                windows.remove_auction(end_ms, 900, &dealers, |_| true);
            }

            windows.record_overdue(2_500, dealers[0]);

            assert_eq!(windows.late_dealers[&dealers[0]].return_window, expected_window);
        }
    }

    #[test]
    fn derive_the_window_from_the_open_auctions_if_the_stall_has_preceded_the_start() {
        let (mut windows, dealers) = (DealerWindows::default(), [PublicKey([1; 32])]);
        windows.advance(0, 1_000);
        (0..1_000).for_each(|_| windows.add_auction(&dealers));
        windows.record_overdue(1_250, dealers[0]);
        assert_eq!(windows.count_credits(&dealers[0]), 0);

        windows.remove_auction(1_500, 0, &dealers, |_| true);

        assert_eq!(windows.count_credits(&dealers[0]), 64 + 2_000 - 999);
    }
}
