//! Keeps a leader from proposing instructions that have outlived their orders and quotes in real time.
//!
//! A halt stops ledger time, so the ledger would still execute them at prices that are as old as the halt.

use vireo_protocol::Header;

use crate::{IDLE_BLOCK_INTERVAL_MS, Slowdown};

/// The samples cover disjoint intervals, so one halt, pause or catch-up inflates at most one of them.
const DELAY_SAMPLE_COUNT: usize = 3;
/// About five views. The delay counts only as far as the [`Slowdown`] prolongs this, which a few halts do not.
const NOMINAL_DELAY_MS: u64 = 6 * IDLE_BLOCK_INTERVAL_MS;

/// The times of the latest certified block.
#[derive(Clone, Copy, Default)]
pub(crate) struct LedgerClock {
    ledger_time_ms: u64,
    /// `None` before the first block.
    wall_time_ms: Option<u64>,
    /// The age of each sampled block at its certification.
    delays_ms: [u64; DELAY_SAMPLE_COUNT],
    /// The time of the latest sample. Only a block with a later timestamp gives the next.
    sampled_at_ms: u64,
    max_delay_ms: u64,
}

impl From<&Header> for LedgerClock {
    fn from(header: &Header) -> Self {
        Self {
            ledger_time_ms: header.ledger_time_ms,
            wall_time_ms: Some(header.wall_time_ms),
            ..Self::default()
        }
    }
}

/// When a batch would expire if ledger time never stopped.
#[derive(Clone, Copy)]
pub(super) struct Freshness {
    local_end_ms: u64,
    /// On block timestamps, which also count the time for which this node was paused or down.
    wall_end_ms: u64,
}

impl LedgerClock {
    pub fn set_slowdown(&mut self, slowdown: Slowdown) {
        self.max_delay_ms = slowdown.scale_ms(NOMINAL_DELAY_MS) - NOMINAL_DELAY_MS;
    }

    /// Records that this node has certified `headers` at `wall_time_ms`.
    pub fn record_certified(&mut self, wall_time_ms: u64, headers: &[Header]) {
        let Some(header) = headers.last() else { return };
        (self.ledger_time_ms, self.wall_time_ms) = (header.ledger_time_ms, Some(header.wall_time_ms));
        // The second condition holds after the clock has stepped back.
        if header.wall_time_ms >= self.sampled_at_ms || wall_time_ms < self.sampled_at_ms {
            self.delays_ms.rotate_right(1);
            self.delays_ms[0] = wall_time_ms.saturating_sub(header.wall_time_ms);
            self.sampled_at_ms = wall_time_ms;
        }
    }

    /// Returns the freshness of a batch that arrives at `now_ms` and expires at the ledger time `expiry_ms`.
    pub(super) fn start_freshness(self, now_ms: u64, expiry_ms: u64) -> Freshness {
        let add_remainder =
            |time_ms: u64| time_ms.saturating_add(expiry_ms.saturating_sub(self.ledger_time_ms));
        // An expiry derives from a header that nobody has before its certificate, however slow the committee is.
        let delay_ms = self.delays_ms.into_iter().min().unwrap_or(0).min(self.max_delay_ms);
        Freshness {
            local_end_ms: add_remainder(now_ms),
            wall_end_ms: self
                .wall_time_ms
                .map_or(u64::MAX, |time_ms| add_remainder(time_ms.saturating_add(delay_ms))),
        }
    }
}

impl Freshness {
    pub fn has_ended(self, now_ms: u64, wall_time_ms: u64) -> bool {
        now_ms >= self.local_end_ms || wall_time_ms >= self.wall_end_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn discount_a_steady_certification_delay_but_not_a_halt() {
        // Each block is certified 10 s after its timestamp. Blocks 100 ms apart are the backlog of one stall.
        // Without a slowdown, most views are short, so the delays are those of several halts.
        let slow = Slowdown::from_view_ms(3_500);
        for (block_interval_ms, slowdown, expected) in
            [(100, slow, true), (2_000, slow, false), (2_000, Slowdown::NONE, true)]
        {
            let mut clock = LedgerClock::default();
            clock.set_slowdown(slowdown);
            for wall_time_ms in (0..20).rev().map(|index| 50_000 - index * block_interval_ms) {
                let header = Header { ledger_time_ms: 1_000, wall_time_ms, ..Header::default() };
                clock.record_certified(wall_time_ms + 10_000, &[header]);
            }
            let freshness = clock.start_freshness(0, 8_000);
            assert_eq!(freshness.has_ended(4_000, 64_000), expected);
            assert!(freshness.has_ended(4_000, 67_000) && freshness.has_ended(7_000, 64_000));
        }
    }

    #[test]
    #[should_panic(expected = "a new batch is stale")]
    fn take_a_new_batch_as_fresh_directly_after_a_slowdown() {
        let mut clock = LedgerClock::default();
        clock.set_slowdown(Slowdown::from_view_ms(3_500));
        for wall_time_ms in [43_000, 46_500, 50_000] {
            let header = Header { ledger_time_ms: 1_000, wall_time_ms, ..Header::default() };
            clock.record_certified(wall_time_ms + 7_000, &[header]);
        }

        assert!(
            !clock.start_freshness(0, 8_000).has_ended(1_000, 58_000),
            "a new batch is stale after 1000 ms"
        );
    }

    #[test]
    fn end_the_freshness_of_a_batch_on_either_clock() {
        let clock =
            LedgerClock { ledger_time_ms: 1_000, wall_time_ms: Some(50_000), ..LedgerClock::default() };

        let freshness = clock.start_freshness(200, 8_000);

        assert!(!freshness.has_ended(7_199, 56_999));
        assert!(freshness.has_ended(7_200, 50_000) && freshness.has_ended(200, 57_000));
    }
}
