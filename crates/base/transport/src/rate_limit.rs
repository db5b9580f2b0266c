//! A first-come, first-served rate limiter (the generic cell rate algorithm).

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const BURST_DURATION: Duration = Duration::from_secs(1);

pub(crate) struct RateLimiter {
    units_per_second: u64,
    /// The time at which everything reserved so far would have passed at the sustained rate.
    reserved_until: Mutex<Instant>,
}

impl RateLimiter {
    pub(crate) fn new(units_per_second: u64) -> Self {
        Self { units_per_second: units_per_second.max(1), reserved_until: Mutex::new(Instant::now()) }
    }

    /// Waits until `unit_count` units fit the rate.
    pub(crate) async fn acquire(&self, unit_count: u64) {
        let now = Instant::now();
        let reserved_until = {
            let mut reserved_until = self.reserved_until.lock();
            let cost = Duration::from_secs_f64(unit_count as f64 / self.units_per_second as f64);
            *reserved_until = now.max(*reserved_until) + cost;
            *reserved_until
        };
        if reserved_until > now + BURST_DURATION {
            sleep_until(reserved_until - BURST_DURATION).await;
        }
    }
}
