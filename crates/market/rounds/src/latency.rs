//! The estimator from which gateways and decision nodes derive their timeouts.

/// A latency up to this much is never an outlier, since scheduling alone can cause it.
pub(crate) const JITTER_MS: u64 = 30;

/// Returns whether a member with `latency_ms` is slow among members whose median is `median_ms`.
pub fn is_outlier(latency_ms: u64, median_ms: u64) -> bool {
    latency_ms > 2 * median_ms + JITTER_MS
}

/// The smoothed mean and deviation of a latency, with the gains of RFC 6298. Both are 0 until the first sample.
#[derive(Clone, Copy, Default)]
pub struct LatencyEstimator {
    mean_ms: f64,
    deviation_ms: f64,
}

impl LatencyEstimator {
    pub fn add_sample(&mut self, latency_ms: u64) {
        let error_ms = latency_ms as f64 - self.mean_ms;
        self.mean_ms += error_ms / 8.0;
        self.deviation_ms += (error_ms.abs() - self.deviation_ms) / 4.0;
    }

    pub fn get_mean_ms(&self) -> u64 {
        self.mean_ms as u64
    }

    /// Returns a latency that few samples exceed.
    pub fn get_upper_bound_ms(&self) -> u64 {
        (self.mean_ms + (4.0 * self.deviation_ms).max(self.mean_ms)) as u64
    }
}
