//! Keeps a leader from proposing instructions that have outlived their orders and quotes in real time.
//!
//! A halt stops ledger time, so the ledger would still execute them at prices that are as old as the halt.

use vireo_protocol::{Header, Instruction};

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

/// Returns the last block timestamp at which execution can accept one of `instructions`, or `None` if an order or a
/// quote has no signed bound on wall time.
pub(super) fn find_signed_bound_ms(instructions: &[Instruction]) -> Option<u64> {
    instructions.iter().try_fold(0, |bound_ms: u64, Instruction { trade, .. }| {
        let order_bound_ms = trade.order.body.date_bound?.max_wall_time_ms;
        Some(bound_ms.max(order_bound_ms.min(trade.quote.body.max_wall_time_ms?)))
    })
}

impl Freshness {
    /// The estimate from block timestamps is too early directly after a slowdown, and a signed bound is exact.
    pub fn extend_to(self, signed_bound_ms: Option<u64>) -> Self {
        let signed_end_ms = signed_bound_ms.map_or(0, |bound_ms| bound_ms.saturating_add(1));
        Self { wall_end_ms: self.wall_end_ms.max(signed_end_ms), ..self }
    }

    pub fn has_ended(self, now_ms: u64, wall_time_ms: u64) -> bool {
        now_ms >= self.local_end_ms || wall_time_ms >= self.wall_end_ms
    }
}

#[cfg(test)]
mod tests {
    use vireo_ledger_rules::testing::{BOND_ASSET, CASH_ASSET, SubmissionBuilder};
    use vireo_protocol::{DateBound, Mode};

    use super::*;
    use crate::{mempool::Mempool, test_support::create_genesis};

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

    /// Returns the freshness of a batch that arrives while blocks are certified 7 s after their timestamps, the last at
    /// 57,000 ms. Each trade has the `max_wall_time_ms` of its order and of its quote.
    fn start_freshness_after_a_slowdown(bounds_ms: &[(Option<u64>, Option<u64>)]) -> Freshness {
        let mut mempool = Mempool::new(0, 1, 0);
        mempool.ledger_clock.set_slowdown(Slowdown::from_view_ms(3_500));
        for wall_time_ms in [43_000, 46_500, 50_000] {
            let header = Header { ledger_time_ms: 1_000, wall_time_ms, ..Header::default() };
            mempool.ledger_clock.record_certified(wall_time_ms + 7_000, &[header]);
        }
        let mut builder = SubmissionBuilder::new(create_genesis(), 0);
        builder.expiry_ms = 8_000;
        let owner = builder.create_account();
        let [cash, bonds] = [CASH_ASSET, BOND_ASSET].map(|asset| builder.create_deposit(owner, asset, 1).1);
        let trades = Vec::from_iter(bounds_ms.iter().map(|&(order_bound_ms, quote_bound_ms)| {
            let mut trade = builder.create_trade(&cash, &bonds);
            trade.order.body.date_bound =
                order_bound_ms.map(|max_wall_time_ms| DateBound { max_change_count: 0, max_wall_time_ms });
            trade.quote.body.max_wall_time_ms = quote_bound_ms;
            trade
        }));
        mempool.start_freshness(0, &builder.create_batch(0, &trades, Mode::Optimistic)).unwrap()
    }

    #[test]
    fn take_a_new_batch_as_fresh_directly_after_a_slowdown() {
        let bounds_ms = [(Some(67_000), Some(62_000)), (Some(60_000), Some(65_000))];

        let freshness = start_freshness_after_a_slowdown(&bounds_ms);

        assert!(!freshness.has_ended(5_000, 62_000), "a batch is stale within its signed bounds");
        assert!(freshness.has_ended(5_000, 62_001) && freshness.has_ended(7_000, 62_000));
    }

    #[test]
    fn keep_the_estimate_if_an_order_or_a_quote_has_no_signed_bound() {
        let bound_ms = Some(62_000);
        for bounds_ms in [(None, bound_ms), (bound_ms, None)] {
            let freshness = start_freshness_after_a_slowdown(&[(bound_ms, bound_ms), bounds_ms]);
            assert!(!freshness.has_ended(0, 56_999) && freshness.has_ended(0, 57_000), "{bounds_ms:?}");
        }
    }

    #[test]
    #[should_panic(expected = "a new batch is stale")]
    fn take_a_new_batch_of_rules_2_as_fresh_directly_after_a_slowdown() {
        let freshness = start_freshness_after_a_slowdown(&[(Some(67_000), None)]);

        assert!(!freshness.has_ended(1_000, 58_000), "a new batch is stale after 1000 ms");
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
