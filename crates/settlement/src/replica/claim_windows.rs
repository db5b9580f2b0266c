//! Makes a leader's timestamps give every claim its whole challenge window, and no more.
//!
//! A window runs from its block's timestamp, but nobody can see a claim until that block is certified. After a slow
//! certification, leaders therefore keep their timestamps just below the deadline for a little longer, which keeps
//! the claim open to challenges.

use std::collections::VecDeque;

use vireo_protocol::Header;

/// The delay between a block's timestamp and its certificate that is not made up for, unless the mean delay is
/// longer. The block that settles a claim has the mean delay too.
const MIN_ALLOWANCE_MS: u64 = 150;
/// A held timestamp makes its own block late one window on. This much of each such hold is not passed on, so that
/// holds decay under any load.
const HOLD_DECAY_MS: u64 = 25;
/// The number of blocks over which the mean delay is taken.
const MEAN_BLOCK_COUNT: u64 = 64;
/// The most that a timestamp trails the leader's clock. With the least allowance it is the default `max_time_step_ms`,
/// which is all the ledger time that a stall of any length takes from a window. It leaves room within
/// [`super::duty::MAX_TIMESTAMP_AGE_MS`].
const MAX_EXTENSION_MS: u64 = 850;
/// How far below a deadline timestamps stop. Each further block must still advance by a millisecond.
const HELD_MARGIN_MS: u64 = 16;

struct Window {
    deadline_ledger_ms: u64,
    /// The clock reading at which a whole window has passed since the certificate.
    end_ms: u64,
}

#[derive(Default)]
pub(super) struct ClaimWindows {
    /// Those of the certified blocks that have submissions, in ascending order of deadline.
    windows: VecDeque<Window>,
    /// Wall time minus ledger time at the latest certified header. Each stall raises it.
    offset_ms: u64,
    /// The mean time from a block's arrival to its certificate, times [`MEAN_BLOCK_COUNT`].
    delay_sum_ms: u64,
}

impl ClaimWindows {
    pub fn record_header(&mut self, header: &Header) {
        self.offset_ms = header.wall_time_ms.saturating_sub(header.ledger_time_ms);
        self.windows.drain(..self.count_closed(header.wall_time_ms));
    }

    /// Records a block whose certificate this node obtained at `clock_ms`, `delay_ms` after the block.
    pub fn add_block(&mut self, clock_ms: u64, delay_ms: u64, header: &Header, challenge_window_ms: u64) {
        let mean_delay_ms = self.delay_sum_ms / MEAN_BLOCK_COUNT;
        self.delay_sum_ms = self.delay_sum_ms - mean_delay_ms + delay_ms.min(MAX_EXTENSION_MS);
        let allowance_ms = MIN_ALLOWANCE_MS.max(mean_delay_ms + HOLD_DECAY_MS);
        self.windows.push_back(Window {
            deadline_ledger_ms: header.ledger_time_ms + challenge_window_ms,
            end_ms: (clock_ms + challenge_window_ms).saturating_sub(allowance_ms),
        });
    }

    /// Returns the clock reading at which a block can close the next window, so that an idle leader proposes one.
    pub fn get_next_release_ms(&self, parent_timestamp_ms: u64) -> Option<u64> {
        self.windows.get(self.count_closed(parent_timestamp_ms)).map(|window| self.get_release_ms(window))
    }

    pub fn select_timestamp_ms(&self, clock_ms: u64, parent_timestamp_ms: u64) -> u64 {
        let mut open_windows = self.windows.range(self.count_closed(parent_timestamp_ms)..);
        let held_window = open_windows.find(|window| clock_ms < self.get_release_ms(window));
        held_window
            .map_or(clock_ms, |window| {
                clock_ms.min(self.get_deadline_ms(window).saturating_sub(HELD_MARGIN_MS))
            })
            .max(parent_timestamp_ms + 1)
    }

    /// Returns the timestamp that closes `window`, unless the ledger stalls before.
    fn get_deadline_ms(&self, window: &Window) -> u64 {
        window.deadline_ledger_ms + self.offset_ms
    }

    /// Returns the clock reading from which a timestamp may close `window`.
    fn get_release_ms(&self, window: &Window) -> u64 {
        let deadline_ms = self.get_deadline_ms(window);
        window.end_ms.clamp(deadline_ms, deadline_ms + MAX_EXTENSION_MS)
    }

    fn count_closed(&self, timestamp_ms: u64) -> usize {
        self.windows.partition_point(|window| self.get_deadline_ms(window) <= timestamp_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_header(wall_time_ms: u64, ledger_time_ms: u64) -> Header {
        Header { wall_time_ms, ledger_time_ms, ..Header::default() }
    }

    /// Returns the window of a block with timestamp 1,000.
    fn create_windows(certification_delay_ms: u64) -> ClaimWindows {
        let (mut windows, header) = (ClaimWindows::default(), create_header(1_000, 300));
        windows.record_header(&header);
        windows.add_block(1_000 + certification_delay_ms, certification_delay_ms, &header, 20_000);
        windows
    }

    #[test]
    fn stay_below_a_deadline_for_as_long_as_its_certificate_was_late() {
        for (certification_delay_ms, expected_extension_ms) in
            [(40, 0), (400, 250), (5_000, MAX_EXTENSION_MS)]
        {
            let windows = create_windows(certification_delay_ms);
            let release_ms = 21_000 + expected_extension_ms;
            assert_eq!(windows.get_next_release_ms(20_900), Some(release_ms));
            assert!(windows.select_timestamp_ms(release_ms - 1, 20_900) < 21_000);
            assert_eq!(windows.select_timestamp_ms(release_ms, 20_900), release_ms);
            assert_eq!(windows.get_next_release_ms(21_000), None);
        }
    }

    #[test]
    fn give_a_whole_window_to_a_block_whose_certificate_a_stall_delayed() {
        for stall_ms in [1_000, 1_500, 120_000] {
            let mut windows = create_windows(stall_ms);
            windows.record_header(&create_header(1_000 + stall_ms, 1_300));
            let (deadline_ms, release_ms) = (20_000 + stall_ms, 21_000 + stall_ms - MIN_ALLOWANCE_MS);
            assert!(windows.select_timestamp_ms(release_ms - 1, deadline_ms - 100) < deadline_ms);
            assert_eq!(windows.select_timestamp_ms(release_ms, deadline_ms - 100), release_ms);
        }
    }

    #[test]
    fn let_timestamps_catch_up_although_every_certificate_is_slow() {
        const DELAY_MS: u64 = 400;
        let (mut windows, mut timestamp_ms) = (ClaimWindows::default(), 0);
        for clock_ms in (100..=600_000).step_by(100) {
            timestamp_ms = windows.select_timestamp_ms(clock_ms, timestamp_ms);
            let header = create_header(timestamp_ms, timestamp_ms);
            windows.record_header(&header);
            windows.add_block(clock_ms + DELAY_MS, DELAY_MS, &header, 20_000);
            assert!(clock_ms < 500_000 || clock_ms - timestamp_ms <= 100, "{timestamp_ms} at {clock_ms}");
        }
    }

    #[test]
    fn leave_room_for_several_blocks_below_a_held_deadline() {
        let (windows, mut timestamp_ms) = (create_windows(1_000), 20_900);
        for clock_ms in (21_000..21_000 + MAX_EXTENSION_MS).step_by(100) {
            let next_ms = windows.select_timestamp_ms(clock_ms, timestamp_ms);
            assert!((timestamp_ms + 1..21_000).contains(&next_ms));
            timestamp_ms = next_ms;
        }
    }
}
