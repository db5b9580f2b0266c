//! Lengthens the timeouts after which work is repeated, on a machine that has no CPU time left.
//!
//! There a late answer shows no fault, and each repeat delays the other answers further. See `journal/rounds.md`.

/// The CPU pressures at which a machine starts to be saturated, and at which it is fully so.
const MIN_PRESSURE_PERCENT: u64 = 60;
const MAX_PRESSURE_PERCENT: u64 = 80;

#[derive(Clone, Copy, Default)]
pub struct Saturation {
    excess_percent: u64,
}

impl Saturation {
    pub fn from_pressure_percent(percent: u64) -> Self {
        Self {
            excess_percent: percent.clamp(MIN_PRESSURE_PERCENT, MAX_PRESSURE_PERCENT) - MIN_PRESSURE_PERCENT,
        }
    }

    /// Returns 0 on a machine with spare CPU time, and `max_delay_ms` on a saturated one.
    pub fn scale_delay_ms(self, max_delay_ms: u64) -> u64 {
        max_delay_ms * self.excess_percent / (MAX_PRESSURE_PERCENT - MIN_PRESSURE_PERCENT)
    }
}
