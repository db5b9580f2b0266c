//! Limits the rate of batches whose cost barely depends on their size.

/// This many batches may follow a pause without any delay.
const BURST_BATCH_COUNT: u64 = 8;

/// A token bucket. Below its rate, each batch starts when its first input arrives.
#[derive(Default)]
pub(crate) struct BatchPacer {
    next_batch_ms: u64,
}

impl BatchPacer {
    pub fn get_next_batch_ms(&self) -> u64 {
        self.next_batch_ms
    }

    /// `interval_ms` is the least mean time between two batches. One that starts early delays the next by no more.
    pub fn record_batch(&mut self, now_ms: u64, interval_ms: u64) {
        let burst_start_ms = now_ms.saturating_sub((BURST_BATCH_COUNT - 1) * interval_ms);
        self.next_batch_ms = self.next_batch_ms.clamp(burst_start_ms, now_ms) + interval_ms;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_a_batch_only_after_a_burst() {
        let mut pacer = BatchPacer::default();
        for _ in 0..BURST_BATCH_COUNT {
            assert!(pacer.get_next_batch_ms() <= 1_000);
            pacer.record_batch(1_000, 10);
        }
        assert_eq!(pacer.get_next_batch_ms(), 1_010);
        pacer.record_batch(1_004, 40);
        assert_eq!(pacer.get_next_batch_ms(), 1_044);
    }
}
