//! The member's time, which leaves out its own stalls.
//!
//! A process that was paused or starved finds its timers expired, while quotes that arrived in time still wait in
//! its sockets. If it closed those auctions at once, a worse quote would win.

/// A deadline that is missed by this much shows a stall.
const MIN_STALL_MS: u64 = 100;
/// After a stall, the missed deadline is this far ahead again.
const CATCH_UP_MS: u64 = 100;

#[derive(Default)]
pub(crate) struct Clock {
    /// How far the member's time trails the driver's.
    offset_ms: u64,
    last_time_ms: u64,
    /// The earliest deadline of the core, in the member's time.
    deadline_ms: Option<u64>,
    /// The deadline that the latest stall has deferred. No stall defers it again, so a starved member progresses.
    deferred_deadline_ms: u64,
}

impl Clock {
    /// Returns the member's time at the driver's `now_ms`. It never decreases.
    pub fn advance_to(&mut self, now_ms: u64) -> u64 {
        if let Some(deadline_ms) = self.deadline_ms.take()
            && deadline_ms > self.deferred_deadline_ms
            && self.get_time_ms(now_ms) >= deadline_ms.max(self.last_time_ms).saturating_add(MIN_STALL_MS)
        {
            let time_ms = self.last_time_ms.max(deadline_ms.saturating_sub(CATCH_UP_MS));
            (self.offset_ms, self.deferred_deadline_ms) = (now_ms - time_ms, time_ms + CATCH_UP_MS);
        }
        self.last_time_ms = self.get_time_ms(now_ms);
        self.last_time_ms
    }

    pub fn get_time_ms(&self, now_ms: u64) -> u64 {
        now_ms - self.offset_ms
    }

    pub fn set_deadline(&mut self, deadline_ms: Option<u64>) {
        self.deadline_ms = deadline_ms;
    }

    /// Returns the driver's time at the member's `time_ms`.
    pub fn compute_driver_time_ms(&self, time_ms: u64) -> u64 {
        time_ms.saturating_add(self.offset_ms)
    }
}
