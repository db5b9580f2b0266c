//! Chooses the rates to try.
//!
//! Short probes multiply or divide the rate until one has passed and one has failed, then bisect. The highest rate
//! that passed is run for the full duration. Each time that fails, the rate drops by twice the previous step.

/// The ratio between consecutive probes until the peak is bracketed.
const BRACKET_FACTOR: f64 = 1.5;
/// The largest share by which one failed full run lowers the rate.
const MAX_STEP_SHARE: f64 = 0.5;

/// Rates are in orders per second.
#[derive(Clone, Debug, PartialEq, clap::Args)]
#[group(conflicts_with = "rate")]
pub struct SearchOptions {
    /// The rate of the first probe
    #[arg(long, value_name = "RATE", default_value_t = 1_500)]
    pub start_rate: u64,
    /// The lowest rate to try
    #[arg(long, value_name = "RATE", default_value_t = 50)]
    pub min_rate: u64,
    /// The highest rate to try
    #[arg(long, value_name = "RATE", default_value_t = 20_000)]
    pub max_rate: u64,
    /// The duration of a probe's order flow
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    pub probe_seconds: u64,
    /// Stop probing once a failed rate is within this share of a passed rate
    #[arg(long, value_name = "SHARE", default_value_t = 0.05)]
    pub precision: f64,
}

impl SearchOptions {
    pub(super) fn validate(&self) -> Result<(), String> {
        let Self { min_rate, max_rate, probe_seconds, precision, .. } = *self;
        if !(1..=max_rate).contains(&min_rate) {
            return Err(format!("min_rate must be from 1 to max_rate {max_rate}, got {min_rate}"));
        }
        if probe_seconds == 0 {
            return Err("probe_seconds must be at least 1, got 0".into());
        }
        if !(0.001..=MAX_STEP_SHARE).contains(&precision) {
            return Err(format!("precision must be from 0.001 to {MAX_STEP_SHARE}, got {precision}"));
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RunSpec {
    pub rate: u64,
    pub seconds: u64,
}

pub(super) struct Search<'a> {
    options: &'a SearchOptions,
    full_seconds: u64,
    max_passed_rate: Option<u64>,
    min_failed_rate: Option<u64>,
    /// Once the probes have ended: the share by which a failure lowers the rate.
    step_share: Option<f64>,
}

impl<'a> Search<'a> {
    pub fn new(options: &'a SearchOptions, full_seconds: u64) -> Self {
        Self { options, full_seconds, max_passed_rate: None, min_failed_rate: None, step_share: None }
    }

    pub fn get_first_run(&self) -> RunSpec {
        self.create_probe(self.options.start_rate)
    }

    /// Returns the run that follows `spec`, or `None` if the search has ended.
    pub fn record_run(&mut self, spec: RunSpec, has_passed: bool) -> Option<RunSpec> {
        if let Some(step_share) = self.step_share {
            self.step_share = Some((2.0 * step_share).min(MAX_STEP_SHARE));
            let rate = round_rate(spec.rate as f64 * (1.0 - step_share)).min(spec.rate - 1);
            return (!has_passed && spec.rate > self.options.min_rate)
                .then(|| RunSpec { rate: rate.max(self.options.min_rate), ..spec });
        }
        *(if has_passed { &mut self.max_passed_rate } else { &mut self.min_failed_rate }) = Some(spec.rate);
        if let Some(probe) = self.find_next_probe() {
            return Some(probe);
        }
        self.step_share = Some(self.options.precision);
        let rate = self.max_passed_rate.filter(|_| spec.seconds < self.full_seconds)?;
        Some(RunSpec { rate, seconds: self.full_seconds })
    }

    fn find_next_probe(&self) -> Option<RunSpec> {
        let rate = match (
            self.max_passed_rate.map(|rate| rate as f64),
            self.min_failed_rate.map(|rate| rate as f64),
        ) {
            (Some(passed), None) => passed * BRACKET_FACTOR,
            (None, Some(failed)) => failed / BRACKET_FACTOR,
            (Some(passed), Some(failed)) if failed > passed * (1.0 + self.options.precision) => {
                (passed * failed).sqrt()
            }
            _ => return None,
        };
        let probe = self.create_probe(round_rate(rate));
        (![self.max_passed_rate, self.min_failed_rate].contains(&Some(probe.rate))).then_some(probe)
    }

    fn create_probe(&self, rate: u64) -> RunSpec {
        let SearchOptions { min_rate, max_rate, probe_seconds, .. } = *self.options;
        RunSpec { rate: rate.clamp(min_rate, max_rate), seconds: probe_seconds.min(self.full_seconds) }
    }
}

/// Rounds to an integer of at most three significant digits.
fn round_rate(rate: f64) -> u64 {
    let unit = 10f64.powf(rate.log10().floor() - 2.0).max(1.0);
    ((rate / unit).round() * unit) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const OPTIONS: SearchOptions = SearchOptions {
        start_rate: 1_500,
        min_rate: 50,
        max_rate: 20_000,
        probe_seconds: 30,
        precision: 0.05,
    };

    /// Returns the runs of a search on a system with one capacity for probes and one for longer runs.
    fn simulate_search(full_seconds: u64, probe_capacity: u64, full_capacity: u64) -> Vec<(u64, u64)> {
        let mut search = Search::new(&OPTIONS, full_seconds);
        let first_run = search.get_first_run();
        let record_run = |&spec: &RunSpec| {
            let capacity = if spec.seconds > OPTIONS.probe_seconds { full_capacity } else { probe_capacity };
            search.record_run(spec, spec.rate <= capacity)
        };
        std::iter::successors(Some(first_run), record_run).map(|spec| (spec.rate, spec.seconds)).collect()
    }

    #[test]
    fn confirm_a_rate_within_the_precision_of_any_capacity() {
        for capacity in (50..20_000).step_by(7) {
            let runs = simulate_search(300, capacity, capacity);
            let &(rate, seconds) = runs.last().unwrap();
            assert!(seconds == 300 && rate <= capacity && rate as f64 * 1.05 >= capacity as f64, "{runs:?}");
            assert!(runs.len() <= 15, "{runs:?}");
        }
    }

    #[test]
    fn lower_the_rate_in_growing_steps_after_failed_full_runs() {
        let runs = simulate_search(300, 1_500, 1_200);
        assert_eq!(runs[runs.len() - 4..], [(1_500, 300), (1_430, 300), (1_290, 300), (1_030, 300)]);
    }

    #[test]
    fn stop_at_the_rate_limits() {
        assert_eq!(simulate_search(300, 0, 0).last(), Some(&(50, 30)));
        assert_eq!(simulate_search(300, 100, 0).last(), Some(&(50, 300)));
        assert_eq!(simulate_search(300, u64::MAX, u64::MAX).last(), Some(&(20_000, 300)));
    }

    #[test]
    fn repeat_no_probe_that_had_the_full_duration() {
        let mut runs = simulate_search(10, 2_000, 0);
        let run_count = runs.len();
        runs.sort_unstable();
        runs.dedup();
        assert!(runs.len() == run_count && runs.iter().all(|&(_, seconds)| seconds == 10), "{runs:?}");
    }
}
