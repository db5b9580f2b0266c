//! Spaces the batches of a stage by what they cost, so that they grow when the CPU is short.
//!
//! Each verification round and each block has a fixed cost in syncs, messages and signatures. `journal/settlement-node.md`
//! has the measurements.

/// The interval as a multiple of a batch's duration, which includes its wait for a core.
const INTERVAL_PER_DURATION: u64 = 4;
/// Under a light load, a round or a block of this size is not deferred.
pub(crate) const MAX_DEFERRED_BYTES: usize = 384 << 10;

/// An exponentially weighted mean of about the last four durations.
#[derive(Clone, Copy, Default)]
pub(crate) struct MeanDuration {
    mean_us: u64,
}

impl MeanDuration {
    pub fn add_sample(&mut self, duration_ms: u64) {
        self.mean_us = (3 * self.mean_us + 1_000 * duration_ms) / 4;
    }

    pub fn get_ms(self) -> u64 {
        self.mean_us / 1_000
    }
}

/// Measures how long blocks take to pass a stage, one block at a time.
#[derive(Default)]
pub(crate) struct StageTimer {
    /// The height and the start of the block that is being measured.
    running: Option<(u64, u64)>,
    mean: MeanDuration,
}

impl StageTimer {
    pub fn start_block(&mut self, now_ms: u64, height: u64) {
        self.running.get_or_insert((height, now_ms));
    }

    pub fn finish_block(&mut self, now_ms: u64, height: u64) {
        if let Some((_, started_at_ms)) = self.running.take_if(|running| running.0 <= height) {
            self.mean.add_sample(now_ms - started_at_ms);
        }
    }

    pub fn get_mean(&self) -> MeanDuration {
        self.mean
    }
}

pub(crate) struct PacingLimits {
    pub min_interval_ms: u64,
    pub max_interval_ms: u64,
    /// The least interval before a batch of under `small_batch_bytes`, whose cost is mostly fixed.
    pub small_batch_interval_ms: u64,
    pub small_batch_bytes: usize,
    /// A batch of this size gains nothing from waiting.
    pub full_batch_bytes: usize,
}

impl PacingLimits {
    /// Returns the least time from the start of a batch to that of the next, which has `byte_count` bytes.
    pub fn compute_interval_ms(&self, batch_duration: MeanDuration, byte_count: usize) -> u64 {
        let min_interval_ms = match byte_count {
            _ if byte_count >= self.full_batch_bytes => return 0,
            _ if byte_count >= self.small_batch_bytes => self.min_interval_ms,
            _ => self.small_batch_interval_ms,
        };
        (INTERVAL_PER_DURATION * batch_duration.get_ms()).clamp(min_interval_ms, self.max_interval_ms)
    }
}
