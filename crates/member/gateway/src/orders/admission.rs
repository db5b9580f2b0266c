//! Paces attempts to what the network settles, and refuses orders that would only wait.

use std::collections::VecDeque;

use vireo_protocol::Nullifier;

use crate::api::{ApiError, ErrorCode};

/// The bound on orders that have neither a trade nor a final failure.
const MAX_OPEN_ORDERS: usize = 1 << 17;
/// A queue that has not been empty for this long is an overload, not a burst.
const MAX_BURST_MS: u64 = 1_000;
/// During an overload the queue holds the window divided by this, which is enough to keep the window full.
const QUEUE_DIVISOR: usize = 4;
/// Without a new block for this long, no attempt starts: it would hold dealers' notes without settling.
const STALL_TIMEOUT_MS: u64 = 3_000;
const MIN_WINDOW: usize = 32;
const INITIAL_WINDOW: usize = 512;
/// The most that matches alone open the window, before the first trade.
const MAX_INITIAL_WINDOW: usize = 2_048;
/// The window with which a backlog starts after a stall or a restart. Every other gateway then has one too.
const RESUMING_WINDOW: usize = 64;
const MAX_WINDOW: usize = 8_192;
/// The latency at which the window neither grows nor shrinks, on a network without delay.
const MIN_TARGET_LATENCY_MS: u64 = 700;
/// The round trips that the target adds, with a margin. The lowest latency of trades would be a more direct base,
/// but a gateway that starts under overload never sees one without a queue.
const TARGET_ROUND_TRIP_COUNT: u64 = 10;
/// An auction has several hops like the one to `Opened`, which the dealers' think time hides from measurement.
const OPEN_LATENCY_WEIGHT: u64 = 3;
const MIN_DECREASE_INTERVAL_MS: u64 = 250;

#[derive(Clone, Copy, Default)]
pub(super) struct TradeLatency {
    /// From the match to the trade on the ledger.
    pub ledger_ms: u64,
    /// The current mean from an order to its `Opened`.
    pub open_ms: u64,
    /// The same without any queue.
    pub round_trip_ms: u64,
}

/// A queue of orders, and a window on the attempts in progress that holds their latency at a target.
///
/// The excess then waits here, where it costs nothing, and not in queues where it would outlast timeouts.
pub(super) struct Admission {
    queue: VecDeque<Nullifier>,
    /// When the queue was last empty or the ledger last stalled.
    queued_since_ms: u64,
    window: f64,
    /// Whether there has been neither a trade nor a backlog yet.
    is_starting: bool,
    /// Whether the window has ever been too large. Until then it doubles at any latency below the target.
    has_decreased: bool,
    next_decrease_ms: u64,
    height: u64,
    /// When the ledger counts as stalled, unless a new block arrives.
    stall_time_ms: u64,
}

impl Default for Admission {
    fn default() -> Self {
        Self {
            queue: VecDeque::new(),
            queued_since_ms: 0,
            window: INITIAL_WINDOW as f64,
            is_starting: true,
            has_decreased: false,
            next_decrease_ms: 0,
            height: 0,
            stall_time_ms: 0,
        }
    }
}

impl Admission {
    pub fn check_capacity(&self, now_ms: u64, open_order_count: usize) -> Result<(), ApiError> {
        let max_queue_length = self.get_window() / QUEUE_DIVISOR;
        let is_overloaded = (self.queued_since_ms + MAX_BURST_MS..self.stall_time_ms).contains(&now_ms);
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

    pub fn push_order(&mut self, now_ms: u64, nullifier: Nullifier) {
        self.record_arrival(now_ms);
        self.queue.push_back(nullifier);
    }

    /// Queues an order that has already had an attempt, ahead of those that have not.
    pub fn push_retry(&mut self, now_ms: u64, nullifier: Nullifier) {
        self.record_arrival(now_ms);
        self.queue.push_front(nullifier);
    }

    pub fn can_start_order(&self, now_ms: u64, attempt_count: usize) -> bool {
        !self.queue.is_empty() && attempt_count < self.get_window() && !self.is_stalled(now_ms)
    }

    pub fn is_stalled(&self, now_ms: u64) -> bool {
        now_ms >= self.stall_time_ms
    }

    pub fn pop_order(&mut self, now_ms: u64, attempt_count: usize) -> Option<Nullifier> {
        self.can_start_order(now_ms, attempt_count).then(|| self.queue.pop_front())?
    }

    pub fn record_height(&mut self, now_ms: u64, height: u64) {
        if height > self.height {
            if now_ms >= self.stall_time_ms && !self.queue.is_empty() {
                self.window = self.window.min(RESUMING_WINDOW as f64);
                (self.queued_since_ms, self.is_starting, self.has_decreased) = (now_ms, false, false);
            }
            (self.height, self.stall_time_ms) = (height, now_ms + STALL_TIMEOUT_MS);
        }
    }

    /// Until the first trade each match admits two more attempts, so that the rate of attempts grows to that of orders.
    pub fn record_match(&mut self) {
        if self.is_starting && self.get_window() < MAX_INITIAL_WINDOW {
            self.set_window(self.window + 2.0);
        }
    }

    /// Records a trade that ends while `attempt_count` attempts are in progress.
    pub fn record_trade(&mut self, now_ms: u64, latency: TradeLatency, attempt_count: usize) {
        self.is_starting = false;
        let target_ms = MIN_TARGET_LATENCY_MS + TARGET_ROUND_TRIP_COUNT * latency.round_trip_ms;
        let ratio = (latency.ledger_ms + OPEN_LATENCY_WEIGHT * latency.open_ms) as f64 / target_ms as f64;
        // One window of trades thus doubles the window at low latency, and divides it by `ratio` at high latency.
        let max_doubling_ratio = if self.has_decreased { 0.5 } else { 1.0 };
        let step = match ratio {
            _ if ratio <= max_doubling_ratio => 1.0,
            ..1.0 => (1.0 - ratio) / 2.0,
            _ => 1.0 / ratio - 1.0,
        };
        if step < 0.0 || (2 * attempt_count >= self.get_window() && now_ms >= self.next_decrease_ms) {
            self.set_window(self.window + step);
        }
    }

    pub fn record_congestion(&mut self, now_ms: u64) {
        if now_ms >= self.next_decrease_ms {
            self.set_window(self.window * 0.75);
            self.next_decrease_ms = now_ms + MIN_DECREASE_INTERVAL_MS;
        }
    }

    fn record_arrival(&mut self, now_ms: u64) {
        if self.queue.is_empty() {
            self.queued_since_ms = now_ms;
        }
    }

    fn get_window(&self) -> usize {
        self.window as usize
    }

    fn set_window(&mut self, window: f64) {
        self.has_decreased |= window < self.window;
        self.window = window.clamp(MIN_WINDOW as f64, MAX_WINDOW as f64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_admission() -> Admission {
        let mut admission = Admission::default();
        admission.record_height(0, 1);
        admission.push_order(0, Nullifier([0; 32]));
        admission
    }

    #[test]
    fn refuse_orders_with_a_retry_hint_while_a_long_queue_outlasts_a_burst() {
        let mut admission = create_admission();
        (1..INITIAL_WINDOW / QUEUE_DIVISOR).for_each(|_| admission.push_order(500, Nullifier([0; 32])));

        assert_eq!(admission.check_capacity(MAX_BURST_MS - 1, 1), Ok(()));
        let error = admission.check_capacity(MAX_BURST_MS, 1).unwrap_err();
        assert!(error.code == ErrorCode::Overloaded && error.retry_after_ms.is_some());
        assert!(admission.pop_order(MAX_BURST_MS, 0).is_some());
        assert_eq!(admission.check_capacity(MAX_BURST_MS, 1), Ok(()));
    }

    #[test]
    fn queue_orders_up_to_the_bound_during_a_stall_and_start_them_after_it() {
        let mut admission = create_admission();

        assert_eq!(admission.pop_order(STALL_TIMEOUT_MS, 0), None);
        assert_eq!(admission.check_capacity(60_000, MAX_OPEN_ORDERS - 1), Ok(()));
        assert!(admission.check_capacity(60_000, MAX_OPEN_ORDERS).is_err());
        admission.record_height(60_000, 2);
        assert_eq!(admission.check_capacity(60_001, 1), Ok(()));
        assert!(admission.pop_order(60_001, 0).is_some());
    }

    #[test]
    fn start_a_backlog_with_a_small_window_that_only_trades_open() {
        let mut admission = create_admission();

        admission.record_height(60_000, 2);
        admission.record_match();
        assert_eq!(admission.get_window(), RESUMING_WINDOW);
        let latency = TradeLatency { ledger_ms: MIN_TARGET_LATENCY_MS, ..TradeLatency::default() };
        (0..RESUMING_WINDOW).for_each(|_| admission.record_trade(60_500, latency, RESUMING_WINDOW));
        assert_eq!(admission.get_window(), 2 * RESUMING_WINDOW);
    }

    #[test]
    fn hold_the_latency_at_the_target_whatever_the_capacity_and_the_round_trip() {
        for (trades_per_second, round_trip_ms, expected_ms) in
            [(100, 0, 700), (5_000, 0, 700), (200, 400, 4_700)]
        {
            let (mut admission, mut ledger_ms) = (create_admission(), 0);
            for _ in 0..40 {
                let attempt_count = admission.get_window();
                ledger_ms = (200 + 6 * round_trip_ms).max(attempt_count as u64 * 1_000 / trades_per_second);
                let latency = TradeLatency { ledger_ms, open_ms: 0, round_trip_ms };
                (0..attempt_count).for_each(|_| admission.record_trade(0, latency, attempt_count));
            }
            assert!(ledger_ms.abs_diff(expected_ms) <= expected_ms / 20, "ledger_ms {ledger_ms}");
        }
    }

    #[test]
    fn correct_the_window_within_one_round_of_a_start_under_overload() {
        let mut admission = create_admission();
        let latency = TradeLatency { ledger_ms: 4 * MIN_TARGET_LATENCY_MS, ..TradeLatency::default() };

        (0..INITIAL_WINDOW).for_each(|_| admission.record_trade(0, latency, INITIAL_WINDOW));

        assert_eq!(admission.get_window(), INITIAL_WINDOW / 4);
    }

    #[test]
    fn keep_the_window_open_on_a_slow_network_with_a_few_fast_trades() {
        let mut admission = create_admission();

        for index in 0..10_000 {
            let ledger_ms = if index % 50 == 0 { 100 } else { 900 };
            admission.record_trade(
                0,
                TradeLatency { ledger_ms, open_ms: 55, round_trip_ms: 80 },
                INITIAL_WINDOW,
            );
        }

        assert!(admission.get_window() >= 2 * INITIAL_WINDOW, "window {}", admission.get_window());
    }

    #[test]
    fn open_the_window_on_matches_only_before_the_first_trade() {
        let mut admission = create_admission();

        (0..100).for_each(|_| admission.record_match());
        admission.record_trade(0, TradeLatency { ledger_ms: 500, ..TradeLatency::default() }, 1);
        admission.record_match();

        assert_eq!(admission.get_window(), INITIAL_WINDOW + 200);
    }

    #[test]
    fn shrink_the_window_once_for_a_burst_of_refusals() {
        let mut admission = create_admission();

        (0..100).for_each(|_| admission.record_congestion(10));

        assert!(admission.can_start_order(10, INITIAL_WINDOW * 3 / 4 - 1));
        assert!(!admission.can_start_order(10, INITIAL_WINDOW * 3 / 4));
    }
}
