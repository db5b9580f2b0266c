//! Makes a leader's timestamps give every claim its whole challenge window, and no more.
//!
//! A window runs from its block's timestamp, but nobody can see a claim until that block is certified. After a slow
//! certification, leaders therefore keep their timestamps just below the deadline for a little longer, which keeps
//! the claim open to challenges. All times here are wall times.

use std::collections::VecDeque;

/// The delay between a block's timestamp and its certificate that is not made up for.
const CERTIFICATION_ALLOWANCE_MS: u64 = 150;
/// The most that a timestamp trails the leader's clock. It leaves room within [`super::MAX_CLOCK_SKEW_MS`].
const MAX_EXTENSION_MS: u64 = 320;
/// How far below a deadline timestamps stop. Each further block must still advance by a millisecond.
const HELD_MARGIN_MS: u64 = 8;

struct Window {
    deadline_ms: u64,
    /// The clock reading from which a timestamp may reach `deadline_ms`.
    release_ms: u64,
}

/// The windows of the certified blocks that have submissions, in ascending order of deadline.
#[derive(Default)]
pub(super) struct ClaimWindows(VecDeque<Window>);

impl ClaimWindows {
    /// Records a block with `timestamp_ms`, whose certificate this node obtained at `clock_ms`.
    pub fn add_block(&mut self, clock_ms: u64, timestamp_ms: u64, challenge_window_ms: u64) {
        self.0.drain(..self.count_closed(timestamp_ms));
        let extension_ms =
            clock_ms.saturating_sub(timestamp_ms + CERTIFICATION_ALLOWANCE_MS).min(MAX_EXTENSION_MS);
        let deadline_ms = timestamp_ms + challenge_window_ms;
        self.0.push_back(Window { deadline_ms, release_ms: deadline_ms + extension_ms });
    }

    /// Returns the clock reading at which a block can close the next window, so that an idle leader proposes one.
    pub fn get_next_release_ms(&self, parent_timestamp_ms: u64) -> Option<u64> {
        self.0.get(self.count_closed(parent_timestamp_ms)).map(|window| window.release_ms)
    }

    pub fn select_timestamp_ms(&self, clock_ms: u64, parent_timestamp_ms: u64) -> u64 {
        let mut open_windows = self.0.range(self.count_closed(parent_timestamp_ms)..);
        let held_window = open_windows.find(|window| clock_ms < window.release_ms);
        held_window
            .map_or(clock_ms, |window| clock_ms.min(window.deadline_ms.saturating_sub(HELD_MARGIN_MS)))
            .max(parent_timestamp_ms + 1)
    }

    fn count_closed(&self, timestamp_ms: u64) -> usize {
        self.0.partition_point(|window| window.deadline_ms <= timestamp_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stay_below_a_deadline_for_as_long_as_its_certificate_was_late() {
        for (certification_delay_ms, expected_extension_ms) in
            [(40, 0), (400, 250), (5_000, MAX_EXTENSION_MS)]
        {
            let mut windows = ClaimWindows::default();
            windows.add_block(1_000 + certification_delay_ms, 1_000, 20_000);
            let release_ms = 21_000 + expected_extension_ms;
            assert_eq!(windows.get_next_release_ms(20_900), Some(release_ms));
            assert!(windows.select_timestamp_ms(release_ms - 1, 20_900) < 21_000);
            assert_eq!(windows.select_timestamp_ms(release_ms, 20_900), release_ms);
            assert_eq!(windows.get_next_release_ms(21_000), None);
        }
    }

    #[test]
    fn leave_room_for_several_blocks_below_a_held_deadline() {
        let mut windows = ClaimWindows::default();
        windows.add_block(2_000, 1_000, 20_000);
        let mut timestamp_ms = 20_900;
        for clock_ms in [21_000, 21_100, 21_200, 21_300] {
            let next_ms = windows.select_timestamp_ms(clock_ms, timestamp_ms);
            assert!((timestamp_ms + 1..21_000).contains(&next_ms));
            timestamp_ms = next_ms;
        }
    }
}
