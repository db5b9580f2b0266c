//! Keeps a leader from proposing instructions that have outlived their orders and quotes in real time.
//!
//! A halt stops ledger time, so the ledger would still execute them at prices that are as old as the halt.

use vireo_protocol::Header;

/// The times of the latest certified block.
#[derive(Clone, Copy, Default)]
pub(crate) struct LedgerClock {
    ledger_time_ms: u64,
    /// `None` before the first block.
    wall_time_ms: Option<u64>,
}

impl From<&Header> for LedgerClock {
    fn from(header: &Header) -> Self {
        Self { ledger_time_ms: header.ledger_time_ms, wall_time_ms: Some(header.wall_time_ms) }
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
    /// Returns the freshness of a batch that arrives at `now_ms` and expires at the ledger time `expiry_ms`.
    pub(super) fn start_freshness(self, now_ms: u64, expiry_ms: u64) -> Freshness {
        let add_remainder =
            |time_ms: u64| time_ms.saturating_add(expiry_ms.saturating_sub(self.ledger_time_ms));
        Freshness {
            local_end_ms: add_remainder(now_ms),
            wall_end_ms: self.wall_time_ms.map_or(u64::MAX, add_remainder),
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
    fn end_the_freshness_of_a_batch_on_either_clock() {
        let clock = LedgerClock { ledger_time_ms: 1_000, wall_time_ms: Some(50_000) };

        let freshness = clock.start_freshness(200, 8_000);

        assert!(!freshness.has_ended(7_199, 56_999));
        assert!(freshness.has_ended(7_200, 50_000) && freshness.has_ended(200, 57_000));
    }
}
