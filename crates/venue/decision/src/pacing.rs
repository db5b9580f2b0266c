//! The least times between two batches of each kind, which trade latency for CPU time. See `journal/rounds.md`.
//!
//! The first item after a pause never waits.

use vireo_market::messages::VenueLoad;
use vireo_rounds::Saturation;
use vireo_runtime::CpuPressure;

/// For batches, the venue's load in percent counts as pressure up to this much, since each also costs time at 16
/// settlement nodes whose pressure is unknown. A round costs a gateway one message, and that paces its own jobs and commits.
const MAX_LOAD_PRESSURE_PERCENT: u16 = 30;

#[derive(Clone, Copy)]
pub(crate) struct Pacing {
    pressure: CpuPressure,
    load_pressure: CpuPressure,
}

impl Pacing {
    pub fn new(pressure: CpuPressure, load: VenueLoad) -> Self {
        let load_percent = u64::from(load.percent.min(MAX_LOAD_PRESSURE_PERCENT));
        Self { pressure, load_pressure: CpuPressure::from_percent(load_percent) }
    }

    /// For batches of auctions that are not full. Each costs five syncs, a threshold signature and a proof.
    pub fn get_batch_interval_ms(self) -> u64 {
        self.pressure.max(self.load_pressure).scale_interval_ms(5, 100)
    }

    /// The least time that a batch's five signers have. Asking two more costs CPU time, which may be why one is late.
    pub fn get_min_widen_timeout_ms(self) -> u64 {
        self.pressure.scale_interval_ms(80, 250)
    }

    /// How much longer a batch waits before it goes to further members, or to the same ones again.
    pub fn get_repeat_delay_ms(self) -> u64 {
        Saturation::from_pressure_percent(self.pressure.get_percent()).scale_delay_ms(500)
    }

    /// For the requests to one gateway.
    pub fn get_request_interval_ms(self) -> u64 {
        self.pressure.scale_interval_ms(1, 50)
    }

    /// For the awards to one gateway, which are fewer than its requests.
    pub fn get_award_interval_ms(self) -> u64 {
        self.pressure.scale_interval_ms(0, 25)
    }

    /// For checks of clients' notes. Each costs a job and a read.
    pub fn get_note_check_interval_ms(self) -> u64 {
        self.pressure.scale_interval_ms(1, 20)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lengthen_batches_with_the_load_on_an_idle_machine_and_further_under_pressure() {
        let intervals_ms = [(0, 0), (0, 20), (0, 500), (100, 0)].map(|(pressure_percent, percent)| {
            let load = VenueLoad { percent, is_slow: false };
            Pacing::new(CpuPressure::from_percent(pressure_percent), load).get_batch_interval_ms()
        });
        assert_eq!(intervals_ms, [5, 24, 33, 100]);
    }

    #[test]
    fn delay_rounds_and_further_signers_only_under_pressure() {
        let list_intervals_ms = |pressure| {
            let pacing = Pacing::new(pressure, VenueLoad { percent: 100, is_slow: false });
            [
                pacing.get_request_interval_ms(),
                pacing.get_note_check_interval_ms(),
                pacing.get_award_interval_ms(),
                pacing.get_min_widen_timeout_ms(),
            ]
        };
        assert_eq!(list_intervals_ms(CpuPressure::NONE), [1, 1, 0, 80]);
        assert_eq!(list_intervals_ms(CpuPressure::MAX), [50, 20, 25, 250]);
    }
}
