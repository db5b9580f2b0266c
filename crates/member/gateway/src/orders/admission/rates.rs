//! Compares the rate of new orders with that of outcomes, which tells an overload from the backlog of a stall.

/// The rate of new orders counts up to this multiple of the tolerated one, so that a large burst is soon forgotten.
const MAX_ARRIVAL_RATIO: f64 = 1.1;
/// The peak rate decays with a time constant of this many periods.
const PEAK_PERIOD_COUNT: f64 = 20.0;
/// A steady load exceeds the peak of its own outcomes by at most this factor, plus [`ARRIVAL_MARGIN`].
const PEAK_TOLERANCE: f64 = 1.25;
const ARRIVAL_MARGIN: f64 = 12.0;
/// Outcomes below this share of their peak show a stall.
const MAX_STALLED_SHARE: f64 = 0.75;
/// With new orders above this share of the outcomes, a queue drains too slowly.
const MAX_DRAINING_SHARE: f64 = 0.9;

/// Moving averages, each in orders a period.
#[derive(Default)]
pub(super) struct Rates {
    /// It includes the refused orders.
    arrival_rate: f64,
    outcome_rate: f64,
    peak_rate: f64,
}

impl Rates {
    pub fn count_arrival(&mut self) {
        self.arrival_rate = (self.arrival_rate + 1.0).min(MAX_ARRIVAL_RATIO * self.compute_tolerated_rate());
    }

    pub fn add_outcomes(&mut self, outcome_count: usize) {
        self.outcome_rate += outcome_count as f64;
        self.peak_rate = self.peak_rate.max(self.outcome_rate);
    }

    pub fn get_outcome_rate(&self) -> f64 {
        self.outcome_rate
    }

    pub fn get_peak_rate(&self) -> f64 {
        self.peak_rate
    }

    /// Lets `period_count` periods pass. An outage shows nothing about the capacity, and keeps the peak.
    pub fn apply_decay(&mut self, period_count: f64, is_in_outage: bool) {
        self.arrival_rate *= (-period_count).exp();
        self.outcome_rate *= (-period_count).exp();
        if !is_in_outage {
            self.peak_rate *= (-period_count / PEAK_PERIOD_COUNT).exp();
        }
    }

    /// Returns whether more orders arrive than the network has recently completed at its best.
    pub fn exceeds_peak(&self) -> bool {
        self.arrival_rate > self.compute_tolerated_rate()
    }

    pub fn has_dropped(&self) -> bool {
        self.outcome_rate < MAX_STALLED_SHARE * self.peak_rate
    }

    pub fn is_draining(&self) -> bool {
        self.arrival_rate < MAX_DRAINING_SHARE * self.outcome_rate
    }

    fn compute_tolerated_rate(&self) -> f64 {
        PEAK_TOLERANCE * self.peak_rate + ARRIVAL_MARGIN
    }
}
