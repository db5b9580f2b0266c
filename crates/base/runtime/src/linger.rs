//! Moderates the wake-ups of a busy core's thread, as a network card moderates interrupts.
//!
//! A thread that waits on its sockets is woken for every message, at a cost to the sender and to itself, and runs
//! with cold caches. A thread that sleeps for a fixed time instead finds a burst of inputs, which share system
//! calls, syncs and signature batches. See `journal/system-cpu.md`.
//!
//! Another thread that has an urgent input ends the sleep with [`std::thread::Thread::unpark`].

use std::time::{Duration, Instant};

/// The period over which inputs are counted.
const PERIOD: Duration = Duration::from_millis(100);
/// A core is busy from this many inputs in a period. Below it, most sleeps would collect no input.
const MIN_BUSY_INPUT_COUNT: usize = 16;
/// The least time between the starts of two bursts of a busy core.
const BURST_INTERVAL: Duration = Duration::from_millis(8);

pub(crate) struct Linger {
    period_started_at: Instant,
    input_count: usize,
    was_busy: bool,
    /// The start of the first burst since the thread last had nothing to do.
    burst_started_at: Option<Instant>,
}

impl Linger {
    pub fn new(now: Instant) -> Self {
        Self { period_started_at: now, input_count: 0, was_busy: false, burst_started_at: None }
    }

    pub fn record_input(&mut self, now: Instant) {
        let elapsed = now - self.period_started_at;
        if elapsed >= PERIOD {
            self.was_busy = self.input_count >= MIN_BUSY_INPUT_COUNT && elapsed < 2 * PERIOD;
            (self.period_started_at, self.input_count) = (now, 0);
        }
        self.input_count += 1;
        self.burst_started_at.get_or_insert(now);
    }

    /// Returns how long the thread, which has nothing to do, sleeps before it waits on its sockets.
    pub fn take_delay(&mut self, now: Instant) -> Duration {
        let started_at = self.burst_started_at.take().filter(|_| self.was_busy);
        started_at.map_or(Duration::ZERO, |started_at| BURST_INTERVAL.saturating_sub(now - started_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay after a burst of 1 ms that starts `elapsed` after a burst of `input_count` inputs.
    fn compute_delay(input_count: usize, elapsed: Duration) -> Duration {
        let start = Instant::now();
        let mut linger = Linger::new(start);
        (0..input_count).for_each(|_| linger.record_input(start));
        assert_eq!(linger.take_delay(start), Duration::ZERO);
        linger.record_input(start + elapsed);
        let delay = linger.take_delay(start + elapsed + Duration::from_millis(1));
        assert_eq!(linger.take_delay(start + elapsed), Duration::ZERO);
        delay
    }

    #[test]
    fn sleep_for_the_remainder_of_the_interval_only_after_a_busy_period() {
        assert_eq!(compute_delay(MIN_BUSY_INPUT_COUNT, PERIOD), BURST_INTERVAL - Duration::from_millis(1));
        assert_eq!(compute_delay(MIN_BUSY_INPUT_COUNT - 1, PERIOD), Duration::ZERO);
        assert_eq!(compute_delay(MIN_BUSY_INPUT_COUNT, 2 * PERIOD), Duration::ZERO);
    }
}
