//! Tells a front end the Unix time of the certified headers, against which the core measures an order's age.

use std::{
    sync::{Arc, Mutex},
    time::Instant,
};

/// The core's Unix time at the arrival of the latest header, and the instant of that arrival.
#[derive(Clone, Default)]
pub struct LedgerClock(Arc<Mutex<Option<(u64, Instant)>>>);

impl LedgerClock {
    pub(crate) fn record_header(&self, wall_time_ms: u64) {
        let mut sample = self.0.lock().expect("no holder of the lock panics");
        if sample.is_none_or(|(previous_ms, _)| previous_ms != wall_time_ms) {
            *sample = Some((wall_time_ms, Instant::now()));
        }
    }

    /// Returns a lower bound on Unix time, or `None` until the core has caught up.
    pub fn estimate_time_ms(&self) -> Option<u64> {
        let (wall_time_ms, arrival) = (*self.0.lock().expect("no holder of the lock panics"))?;
        Some(wall_time_ms + arrival.elapsed().as_millis() as u64)
    }
}
