//! Paces attempts to what the network settles, and refuses orders that would only wait.

use std::collections::VecDeque;

use vireo_protocol::Nullifier;

use crate::api::{ApiError, ErrorCode};

/// The bound on orders that have neither a trade nor a final failure.
const MAX_OPEN_ORDERS: usize = 1 << 17;
/// New orders are refused while the oldest queued one has waited this long for the window.
const MAX_QUEUE_DELAY_MS: u64 = 2_000;
/// Without a new block for this long, no attempt starts: it would hold dealers' notes without settling.
const STALL_TIMEOUT_MS: u64 = 3_000;
const MIN_WINDOW: usize = 32;
const INITIAL_WINDOW: usize = 512;
const MAX_WINDOW: usize = 8_192;
/// A match that takes longer to reach the ledger shows congestion.
const CONGESTED_LATENCY_MS: u64 = 1_500;
/// So does a mean latency of this much until coordinators open auctions.
const CONGESTED_OPEN_LATENCY_MS: u64 = 250;
const MIN_DECREASE_INTERVAL_MS: u64 = 250;

/// A queue of orders, and a window on the attempts in progress that grows additively and shrinks multiplicatively.
pub(super) struct Admission {
    /// Each order with the time at which it joined.
    queue: VecDeque<(u64, Nullifier)>,
    window: usize,
    next_decrease_ms: u64,
    height: u64,
    /// When the ledger counts as stalled, unless a new block arrives.
    stall_time_ms: u64,
    /// The end of the latest stall. Only waiting after it is the window's doing.
    resumed_ms: u64,
}

impl Default for Admission {
    fn default() -> Self {
        let queue = VecDeque::new();
        Self {
            queue,
            window: INITIAL_WINDOW,
            next_decrease_ms: 0,
            height: 0,
            stall_time_ms: 0,
            resumed_ms: 0,
        }
    }
}

impl Admission {
    pub fn check_capacity(&self, now_ms: u64, open_order_count: usize) -> Result<(), ApiError> {
        let is_delayed =
            |(queued_ms, _): &(u64, _)| now_ms >= self.resumed_ms.max(*queued_ms) + MAX_QUEUE_DELAY_MS;
        let message = if open_order_count >= MAX_OPEN_ORDERS {
            format!("the gateway has {MAX_OPEN_ORDERS} open orders")
        } else if now_ms < self.stall_time_ms && self.queue.front().is_some_and(is_delayed) {
            format!("orders are waiting more than {MAX_QUEUE_DELAY_MS} ms for the network")
        } else {
            return Ok(());
        };
        Err(ApiError::new(ErrorCode::Overloaded, message))
    }

    pub fn push_order(&mut self, now_ms: u64, nullifier: Nullifier) {
        self.queue.push_back((now_ms, nullifier));
    }

    /// Queues an order that has already had an attempt, ahead of those that have not.
    pub fn push_retry(&mut self, now_ms: u64, nullifier: Nullifier) {
        let queued_ms = self.queue.front().map_or(now_ms, |(queued_ms, _)| *queued_ms);
        self.queue.push_front((queued_ms, nullifier));
    }

    pub fn can_start_order(&self, now_ms: u64, attempt_count: usize) -> bool {
        !self.queue.is_empty() && attempt_count < self.window && now_ms < self.stall_time_ms
    }

    pub fn pop_order(&mut self, now_ms: u64, attempt_count: usize) -> Option<Nullifier> {
        self.can_start_order(now_ms, attempt_count)
            .then(|| self.queue.pop_front())?
            .map(|(_, nullifier)| nullifier)
    }

    pub fn record_height(&mut self, now_ms: u64, height: u64) {
        if height > self.height {
            if now_ms >= self.stall_time_ms {
                self.resumed_ms = now_ms;
            }
            (self.height, self.stall_time_ms) = (height, now_ms + STALL_TIMEOUT_MS);
        }
    }

    /// Records a trade that took `ledger_latency_ms` from its match, while `attempt_count` attempts are in progress.
    pub fn record_trade(
        &mut self,
        now_ms: u64,
        ledger_latency_ms: u64,
        open_latency_ms: u64,
        attempt_count: usize,
    ) {
        if ledger_latency_ms >= CONGESTED_LATENCY_MS || open_latency_ms >= CONGESTED_OPEN_LATENCY_MS {
            self.record_congestion(now_ms);
        } else if 2 * attempt_count >= self.window && now_ms >= self.next_decrease_ms {
            self.window = MAX_WINDOW.min(self.window + 1);
        }
    }

    pub fn record_congestion(&mut self, now_ms: u64) {
        if now_ms >= self.next_decrease_ms {
            self.window = MIN_WINDOW.max(self.window - self.window / 4);
            self.next_decrease_ms = now_ms + MIN_DECREASE_INTERVAL_MS;
        }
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
    fn refuse_orders_with_a_retry_hint_once_the_queue_is_delayed() {
        let admission = create_admission();

        assert_eq!(admission.check_capacity(MAX_QUEUE_DELAY_MS - 1, 1), Ok(()));
        let error = admission.check_capacity(MAX_QUEUE_DELAY_MS, 1).unwrap_err();
        assert!(error.code == ErrorCode::Overloaded && error.retry_after_ms.is_some());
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
    fn shrink_the_window_once_for_a_burst_of_late_trades() {
        let mut admission = create_admission();

        (0..100).for_each(|_| admission.record_trade(10, CONGESTED_LATENCY_MS, 0, INITIAL_WINDOW));

        assert!(admission.can_start_order(10, INITIAL_WINDOW * 3 / 4 - 1));
        assert!(!admission.can_start_order(10, INITIAL_WINDOW * 3 / 4));
    }
}
