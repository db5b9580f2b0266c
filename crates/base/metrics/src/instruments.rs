//! What a component updates as it works.

use std::{collections::BTreeMap, time::Duration};

/// From a sync on a fast disk to a challenge's response window.
const BUCKET_BOUNDS_US: [u64; 15] = [
    500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000, 2_500_000,
    5_000_000, 10_000_000, 30_000_000,
];

/// A distribution of durations.
#[derive(Clone, Debug, Default)]
pub struct Histogram {
    /// Not cumulative. The last bucket has no upper bound.
    counts: [u64; BUCKET_BOUNDS_US.len() + 1],
    sum: Duration,
}

impl Histogram {
    pub const fn new() -> Self {
        Self { counts: [0; _], sum: Duration::ZERO }
    }

    pub fn record_duration(&mut self, duration: Duration) {
        self.counts[BUCKET_BOUNDS_US.partition_point(|&bound| u128::from(bound) < duration.as_micros())] += 1;
        self.sum = self.sum.saturating_add(duration);
    }

    /// Records the time between two readings of a millisecond clock, or zero if they are out of order.
    pub fn record_interval(&mut self, start_ms: u64, end_ms: u64) {
        self.record_duration(Duration::from_millis(end_ms.saturating_sub(start_ms)));
    }

    pub(crate) fn get_count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub(crate) fn get_sum(&self) -> Duration {
        self.sum
    }

    /// Returns each bucket's upper bound in seconds, with its own count.
    pub(crate) fn list_buckets(&self) -> Vec<(f64, u64)> {
        let bounds = BUCKET_BOUNDS_US.iter().map(|&bound| bound as f64 / 1e6);
        bounds.chain([f64::INFINITY]).zip(self.counts).collect()
    }
}

/// One counter for each of a few names.
#[derive(Clone, Debug)]
pub struct Counts(BTreeMap<&'static str, u64>);

impl Counts {
    /// Each of `names` is exported from zero on, so that a rule sees its first increase.
    pub fn new(names: &[&'static str]) -> Self {
        Self(names.iter().map(|&name| (name, 0)).collect())
    }

    pub fn increment(&mut self, name: impl Into<&'static str>) {
        *self.0.entry(name.into()).or_default() += 1;
    }

    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.iter().map(|(name, count)| (*name, *count))
    }
}
