//! The one input with which every stage trades latency for CPU time. See `journal/cpu-pressure.md`.

mod controller;
mod meter;

use std::time::Duration;

pub use meter::measure_cpu_pressure;

/// How short of CPU time a node's machine is. A stage starts when its input arrives while there is no pressure, and
/// collects larger batches as it grows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CpuPressure {
    percent: u8,
}

impl CpuPressure {
    pub const NONE: Self = Self { percent: 0 };
    pub const MAX: Self = Self { percent: 100 };

    /// A `percent` above 100 counts as 100.
    pub fn from_percent(percent: u64) -> Self {
        Self { percent: percent.min(100) as u8 }
    }

    pub fn get_percent(self) -> u64 {
        self.percent.into()
    }

    /// Returns the interval between two batches: `min_ms` without pressure, and `max_ms` at [`Self::MAX`].
    pub fn scale_interval_ms(self, min_ms: u64, max_ms: u64) -> u64 {
        min_ms + (max_ms - min_ms) * self.get_percent() / 100
    }

    /// Returns zero without pressure, and `max` at [`Self::MAX`].
    pub fn scale_duration(self, max: Duration) -> Duration {
        max * self.percent.into() / 100
    }
}
