//! Measures how long a gateway acknowledges nothing while orders wait for it.

/// Follows the orders of one gateway. Times are milliseconds on any one clock.
#[derive(Default)]
pub(crate) struct AcknowledgementGaps {
    waiting_count: usize,
    /// The last acknowledgement, or the later time from which some order has been waiting.
    gap_start_ms: f64,
}

impl AcknowledgementGaps {
    pub fn record_order(&mut self, now_ms: f64) {
        if self.waiting_count == 0 {
            self.gap_start_ms = now_ms;
        }
        self.waiting_count += 1;
    }

    /// Returns the length of the gap that this acknowledgement, or final refusal, ends.
    pub fn record_acknowledgement(&mut self, now_ms: f64) -> f64 {
        self.waiting_count -= 1;
        now_ms - std::mem::replace(&mut self.gap_start_ms, now_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_only_the_time_in_which_an_order_waits() {
        let mut gaps = AcknowledgementGaps::default();
        gaps.record_order(1_000.0);
        gaps.record_order(1_500.0);
        assert_eq!([1_800.0, 1_900.0].map(|now_ms| gaps.record_acknowledgement(now_ms)), [800.0, 100.0]);
        gaps.record_order(5_000.0);
        assert_eq!(gaps.record_acknowledgement(5_020.0), 20.0);
    }
}
