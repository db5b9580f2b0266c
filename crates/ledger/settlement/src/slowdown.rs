//! Measures how slow the committee is, so that the timeouts of consensus grow with the duration of its views.
//!
//! A view that times out lasts its timeout, so failing views raise the timeouts exponentially. Views that are slow but
//! succeed raise them before any fails. Only the sixth longest of the 16 leaders' latest views counts, so five faulty
//! leaders cannot raise them. `journal/consensus.md` has the measurements.

use std::time::Duration;

use vireo_protocol::limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT};

use crate::IDLE_BLOCK_INTERVAL_MS;

/// The longest view for which the timeouts keep their configured values.
const NOMINAL_VIEW_MS: u64 = IDLE_BLOCK_INTERVAL_MS + 100;
const MAX_VIEW_MS: u64 = 32 * NOMINAL_VIEW_MS;

/// The factor, from 1 to 32, by which the timeouts of consensus are multiplied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slowdown {
    view_ms: u64,
}

impl Slowdown {
    pub const NONE: Self = Self { view_ms: NOMINAL_VIEW_MS };

    pub fn from_view_ms(view_ms: u64) -> Self {
        Self { view_ms: view_ms.clamp(NOMINAL_VIEW_MS, MAX_VIEW_MS) }
    }

    pub fn get_factor(self) -> f64 {
        self.view_ms as f64 / NOMINAL_VIEW_MS as f64
    }

    pub fn scale_ms(self, duration_ms: u64) -> u64 {
        duration_ms * self.view_ms / NOMINAL_VIEW_MS
    }
}

#[derive(Default)]
pub(crate) struct ViewDurations {
    /// The highest view that has ended, and the time at which it did.
    last_end: Option<(u64, Duration)>,
    /// Indexed by view modulo the committee's size, which is one entry for each leader.
    durations_ms: [u64; SETTLEMENT_NODE_COUNT],
}

impl ViewDurations {
    /// Records that the node obtained a certificate for `view` at the monotonic time `now`.
    pub fn record_certificate(&mut self, now: Duration, view: u64) {
        match self.last_end {
            Some((last_view, _)) if view <= last_view => return,
            Some((last_view, ended_at)) => {
                let leader_index = (last_view + 1) as usize % SETTLEMENT_NODE_COUNT;
                self.durations_ms[leader_index] = (now - ended_at).as_millis() as u64;
            }
            None => {}
        }
        self.last_end = Some((view, now));
    }

    pub fn compute_slowdown(&self) -> Slowdown {
        let mut durations_ms = self.durations_ms;
        durations_ms.sort_unstable();
        Slowdown::from_view_ms(durations_ms[SETTLEMENT_NODE_COUNT - 1 - SETTLEMENT_FAULT_BOUND])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEADER_TIMEOUT_MS: u64 = 750;

    /// Appends `view_count` views, whose durations `get_duration_ms` returns for each view and the current slowdown.
    fn run_views(
        durations: &mut ViewDurations,
        view_count: u64,
        get_duration_ms: impl Fn(u64, Slowdown) -> u64,
    ) -> Slowdown {
        durations.record_certificate(Duration::ZERO, 0);
        for _ in 0..view_count {
            let (view, ended_at) = durations.last_end.unwrap();
            let duration = Duration::from_millis(get_duration_ms(view + 1, durations.compute_slowdown()));
            durations.record_certificate(ended_at + duration, view + 1);
        }
        durations.compute_slowdown()
    }

    #[test]
    fn keep_the_timeouts_despite_five_slow_leaders() {
        let get_duration_ms = |view, _| if view % 16 < 5 { 60_000 } else { IDLE_BLOCK_INTERVAL_MS + 20 };
        assert_eq!(run_views(&mut ViewDurations::default(), 100, get_duration_ms), Slowdown::NONE);
    }

    #[test]
    fn raise_the_timeouts_until_views_succeed_and_lower_them_again() {
        const REQUIRED_MS: u64 = 3_000;
        let mut durations = ViewDurations::default();
        let get_duration_ms = |_, slowdown: Slowdown| REQUIRED_MS.min(slowdown.scale_ms(LEADER_TIMEOUT_MS));
        assert!(run_views(&mut durations, 48, get_duration_ms).scale_ms(LEADER_TIMEOUT_MS) > REQUIRED_MS);
        assert_eq!(run_views(&mut durations, 11, |_, _| 100), Slowdown::NONE);
    }

    #[test]
    fn count_a_halt_or_a_jump_as_one_view() {
        let mut durations = ViewDurations::default();
        for (seconds, view) in [(0, 1), (120, 50), (240, 50), (360, 40), (480, 41), (600, 42), (720, 43)] {
            durations.record_certificate(Duration::from_secs(seconds), view);
        }
        assert_eq!(durations.compute_slowdown(), Slowdown::NONE);
    }
}
