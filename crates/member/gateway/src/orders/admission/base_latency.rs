//! Estimates the time from a match to its receipt without any queue.

/// Single samples are unreliable: a match notice can arrive just before its receipt.
const SAMPLE_WEIGHT: f64 = 1.0 / 16.0;
/// The estimate rises by this share of the elapsed time, so that it follows a ledger that has become slower.
const DRIFT_RATIO: f64 = 0.005;

/// The recent minimum of a moving average.
#[derive(Default)]
pub(super) struct BaseLatency {
    average_ms: Option<f64>,
    /// The minimum, and the time of the latest sample.
    minimum: Option<(f64, u64)>,
}

impl BaseLatency {
    pub fn add_sample(&mut self, now_ms: u64, latency_ms: u64) {
        let average_ms = self.average_ms.get_or_insert(latency_ms as f64);
        *average_ms += (latency_ms as f64 - *average_ms) * SAMPLE_WEIGHT;
        let (minimum_ms, sampled_ms) = self.minimum.unwrap_or((*average_ms, now_ms));
        self.minimum =
            Some((average_ms.min(minimum_ms + (now_ms - sampled_ms) as f64 * DRIFT_RATIO), now_ms));
    }

    pub fn get_latency_ms(&self) -> Option<f64> {
        self.minimum.map(|(minimum_ms, _)| minimum_ms)
    }
}
