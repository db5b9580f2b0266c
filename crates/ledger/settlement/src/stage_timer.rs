//! Measures recent durations, from which a node tells a slow peer from a slow committee.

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
