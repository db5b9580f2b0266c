//! Tells a front end the core's wall time, against which the core measures an order's age.

use std::{
    sync::{Arc, Mutex},
    time::Instant,
};

/// A reading can wait this long in the core's thread without setting the clock back.
const MAX_READING_AGE_MS: u64 = 250;

/// A reading of the core's wall clock, and the instant at which it was stored.
#[derive(Clone, Default)]
pub struct LedgerClock(Arc<Mutex<Option<(u64, Instant)>>>);

impl LedgerClock {
    pub(crate) fn set_time_ms(&self, wall_time_ms: u64) {
        let range_ms = wall_time_ms..=wall_time_ms + MAX_READING_AGE_MS;
        if !self.estimate_time_ms().is_some_and(|time_ms| range_ms.contains(&time_ms)) {
            *self.0.lock().expect("no holder of the lock panics") = Some((wall_time_ms, Instant::now()));
        }
    }

    /// Returns the settlement nodes' Unix time, or `None` until the core has caught up.
    pub fn estimate_time_ms(&self) -> Option<u64> {
        let (wall_time_ms, stored_at) = (*self.0.lock().expect("no holder of the lock panics"))?;
        Some(wall_time_ms + stored_at.elapsed().as_millis() as u64)
    }
}
