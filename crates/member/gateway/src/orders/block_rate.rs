//! Measures how much slower than normal the settlement committee certifies its blocks.

use vireo_market::timing::AWARD_TIMEOUT_MS;
use vireo_protocol::Header;

use crate::clock::MAX_DRIFT_MS;

/// The number of recent intervals between blocks that show whether the committee is slow.
const BLOCK_INTERVAL_COUNT: usize = 4;
/// Bounds a header's age at its arrival, as a multiple of the time by which ledger time falls behind in one block.
const MAX_DELAY_FACTOR: u64 = 8;

#[derive(Default)]
pub(super) struct BlockRate {
    latest_header: Header,
    /// The monotonic time of that header's arrival, and its age then.
    arrival_ms: u64,
    arrival_age_ms: u64,
    /// When a header last arrived [`AWARD_TIMEOUT_MS`] or more after the one before.
    late_arrival_ms: Option<u64>,
    /// By how much each recent interval between two blocks exceeded its step of ledger time.
    excess_intervals_ms: [u64; BLOCK_INTERVAL_COUNT],
}

impl BlockRate {
    pub fn record_header(&mut self, now_ms: u64, wall_time_ms: u64, header: &Header) {
        let previous = self.latest_header;
        if header.height <= previous.height {
            return;
        }
        let excess_ms = (header.wall_time_ms.saturating_sub(previous.wall_time_ms))
            .saturating_sub(header.ledger_time_ms.saturating_sub(previous.ledger_time_ms));
        self.excess_intervals_ms.rotate_right(1);
        self.excess_intervals_ms[0] =
            if previous.height == 0 { 0 } else { excess_ms / (header.height - previous.height) };
        if previous.height > 0 && now_ms >= self.arrival_ms + AWARD_TIMEOUT_MS {
            self.late_arrival_ms = Some(now_ms);
        }
        (self.latest_header, self.arrival_ms) = (*header, now_ms);
        self.arrival_age_ms = wall_time_ms.saturating_sub(header.wall_time_ms);
    }

    /// Returns whether a dealer's award can be overdue only because its split or its change waits for a block.
    pub fn is_ledger_delayed(&self, now_ms: u64) -> bool {
        now_ms >= self.arrival_ms + AWARD_TIMEOUT_MS
            || self.late_arrival_ms.is_some_and(|arrival_ms| now_ms < arrival_ms + AWARD_TIMEOUT_MS)
    }

    /// Returns the time from a block's timestamp to its certificate, as far as slow blocks explain it. A halt has no effect.
    pub fn estimate_delay_ms(&self) -> u64 {
        self.arrival_age_ms.min(MAX_DELAY_FACTOR * self.compute_excess_interval_ms())
    }

    /// Returns the ledger time at `now_ms` if the ledger has kept running since the latest header.
    pub fn compute_max_ledger_time_ms(&self, now_ms: u64) -> u64 {
        let is_header_old = self.arrival_age_ms > self.estimate_delay_ms() + MAX_DRIFT_MS;
        let age_ms = now_ms - self.arrival_ms + if is_header_old { self.arrival_age_ms } else { 0 };
        self.latest_header.ledger_time_ms + age_ms
    }

    /// Returns the second longest of the recent excess intervals, which a single halt does not affect.
    pub fn compute_excess_interval_ms(&self) -> u64 {
        let mut intervals_ms = self.excess_intervals_ms;
        intervals_ms.sort_unstable();
        intervals_ms[BLOCK_INTERVAL_COUNT - 2]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn assume_a_delayed_ledger_until_a_dealer_has_had_an_award_timeout_with_blocks() {
        let mut rate = BlockRate::default();
        let mut record_block = |height, now_ms| {
            let was_delayed = rate.is_ledger_delayed(now_ms);
            rate.record_header(now_ms, 0, &Header { height, ..Header::default() });
            was_delayed
        };

        let delays = [(1, 500), (2, 1_000), (3, 2_500), (4, 3_000), (5, 3_500)]
            .map(|(height, now_ms)| record_block(height, now_ms));

        assert_eq!(delays, [false, false, true, true, false]);
    }

    #[test]
    fn count_the_age_of_a_header_only_as_far_as_slow_blocks_explain_it() {
        for (intervals_ms, expected_delay_ms) in [
            (&[500, 500, 500, 500][..], 0),
            (&[60_000], 0),
            (&[500, 500, 500, 60_000], 0),
            (&[1_100, 1_100, 1_100, 1_100], 800),
            (&[500, 500, 3_500, 3_500], 7_000),
            (&[3_500, 3_500, 500, 500, 500], 0),
        ] {
            let mut rate = BlockRate::default();
            let mut header = Header { height: 1, wall_time_ms: 1_000_000, ..Header::default() };
            rate.record_header(0, header.wall_time_ms, &header);
            for &interval_ms in intervals_ms {
                header.height += 1;
                header.wall_time_ms += interval_ms;
                header.ledger_time_ms += u64::min(interval_ms, 1_000);
                rate.record_header(0, header.wall_time_ms + 7_000, &header);
            }
            assert_eq!(rate.estimate_delay_ms(), expected_delay_ms, "{intervals_ms:?}");
        }
    }
}
