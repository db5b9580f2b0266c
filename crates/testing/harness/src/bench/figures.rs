//! `bench.json`, and its summary line.

use std::{collections::BTreeMap, fmt, num::NonZero, thread::available_parallelism};

use procfs::{CpuInfo, Current, Meminfo};
use serde::Serialize;
use vireo_workload::{GeneratorOptions, Scenario};

use super::{
    BenchOptions, ORDERS_PER_ALLOWED_MISS,
    audit::{Rule, RuleResult},
    counters::{Counters, RoleCounters},
    series::Series,
};
use crate::{
    network::Profile,
    replay::{OverloadPolicy, Summary, format_share, round_to_digits},
};

#[derive(Clone, Debug, Serialize)]
pub struct BenchResult {
    /// The highest rate that passed a run of the full duration, in orders per second.
    pub peak_rate: Option<u64>,
    pub settings: Settings,
    pub machine: Machine,
    /// In the order in which they ran.
    pub runs: Vec<RunResult>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Settings {
    pub is_search: bool,
    pub profile: Profile,
    pub proof_scheme: String,
    pub overload_policy: OverloadPolicy,
    /// Each run has its own `rate` and `seconds`.
    pub generator: GeneratorOptions,
    pub scenario: Option<Scenario>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Machine {
    pub cpu_model: Option<String>,
    pub core_count: usize,
    pub memory_bytes: u64,
    pub curve_backend: String,
    pub version: String,
    pub has_debug_assertions: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "kind", content = "reason")]
pub enum Verdict {
    Passed,
    /// Too many orders were late or missed the best quote.
    Missed,
    /// Stopped early, because it could no longer pass.
    Abandoned(String),
    /// A result violated a rule.
    Invalid(String),
    /// The replay ended with an error.
    Incomplete(String),
}

#[derive(Clone, Debug, Serialize)]
pub struct RunResult {
    pub rate: u64,
    pub seconds: u64,
    pub holding_count: usize,
    pub verdict: Verdict,
    pub checks: BTreeMap<Rule, RuleResult>,
    /// `None` unless every order became final.
    pub measurement: Option<Measurement>,
    pub series: Series,
}

/// Figures for each trade cover the time from the first order to the last receipt.
#[derive(Clone, Debug, Serialize)]
pub struct Measurement {
    /// The rate at which trades reached the ledger during the order flow, after its first second.
    pub sustained_per_second: f64,
    /// The higher of the two modes' 99th percentiles of latency, net of think time and window.
    pub p99_overhead_ms: Option<f32>,
    /// From a challenge to its evidence, on ledger time.
    pub slowest_defence_ms: Option<f32>,
    pub max_pending_claim_count: u64,
    /// The fewest further claims that some venue's bond covered.
    pub min_free_bond_claim_count: Option<u64>,
    pub cpu_ms_per_trade: f64,
    /// The disk space of all nodes at the end, which includes the opening holdings.
    pub stored_bytes_per_trade: f64,
    /// To the disk, by every process on the machine.
    pub written_bytes_per_trade: Option<f64>,
    /// Over the loopback interface, by every process on the machine.
    pub sent_bytes_per_trade: f64,
    /// The disk's cache flushes, caused by every process on the machine.
    pub syncs_per_trade: Option<f64>,
    /// The cores that the nodes used after the last order, with nothing to do.
    pub idle_cores: f64,
    /// The mean number of cores that other programs and kernel threads used.
    pub other_cores: f64,
    /// The highest one-minute load average.
    pub max_load_average: f32,
    pub roles: BTreeMap<String, RoleFigures>,
    pub replay: Summary,
}

#[derive(Clone, Debug, Serialize)]
pub struct RoleFigures {
    pub process_count: usize,
    pub cpu_ms_per_trade: f64,
    pub stored_bytes_per_trade: f64,
    /// Of the largest process.
    pub peak_memory_bytes: u64,
}

/// What is measured after the last order.
pub(super) struct IdleFigures {
    pub idle_cores: f64,
    /// By role.
    pub stored_bytes: BTreeMap<String, u64>,
}

impl BenchResult {
    pub(super) fn new(settings: Settings, machine: Machine) -> Self {
        Self { peak_rate: None, settings, machine, runs: Vec::new() }
    }

    pub(super) fn add_run(&mut self, run: RunResult) {
        if run.verdict == Verdict::Passed && run.seconds == self.settings.generator.seconds {
            self.peak_rate = self.peak_rate.max(Some(run.rate));
        }
        if run.verdict.is_fault() {
            self.peak_rate = None;
        }
        self.runs.push(run);
    }

    /// Returns the run at the peak rate, or the last run if there is no peak rate.
    pub fn get_main_run(&self) -> Option<&RunResult> {
        self.runs.iter().rfind(|run| self.peak_rate.is_none_or(|rate| rate == run.rate))
    }
}

impl Settings {
    pub(super) fn new(options: &BenchOptions, scenario: Option<&Scenario>) -> Self {
        Self {
            is_search: options.search.is_some(),
            profile: options.profile,
            proof_scheme: options.proof_scheme.to_string(),
            overload_policy: options.overload_policy,
            generator: options.generator.clone(),
            scenario: scenario.cloned(),
        }
    }
}

impl Machine {
    pub(super) fn read() -> anyhow::Result<Self> {
        Ok(Self {
            cpu_model: CpuInfo::current()?.model_name(0).map(str::to_owned),
            core_count: available_parallelism().map_or(1, NonZero::get),
            memory_bytes: Meminfo::current()?.mem_total,
            curve_backend: vireo_crypto::get_backend_name().to_string(),
            version: env!("CARGO_PKG_VERSION").into(),
            has_debug_assertions: cfg!(debug_assertions),
        })
    }
}

impl Verdict {
    pub(super) fn from_summary(summary: &Summary) -> Self {
        let share = summary.on_time_best_quote_share.unwrap_or(0.0);
        let miss_count = ((1.0 - share) * summary.tradable_count as f64).round() as u64;
        if miss_count * ORDERS_PER_ALLOWED_MISS <= summary.tradable_count {
            Self::Passed
        } else {
            Self::Missed
        }
    }

    /// Returns whether the run showed a defect, rather than a limit of capacity.
    pub fn is_fault(&self) -> bool {
        matches!(self, Self::Invalid(_) | Self::Incomplete(_))
    }

    pub(super) fn get_name(&self) -> &'static str {
        match self {
            Self::Passed => "passed",
            Self::Missed => "missed",
            Self::Abandoned(_) => "abandoned",
            Self::Invalid(_) => "invalid",
            Self::Incomplete(_) => "incomplete",
        }
    }

    pub(super) fn get_reason(&self) -> Option<&str> {
        match self {
            Self::Passed | Self::Missed => None,
            Self::Abandoned(reason) | Self::Invalid(reason) | Self::Incomplete(reason) => Some(reason),
        }
    }
}

impl Measurement {
    /// Returns `None` if there are no `counters`.
    pub(super) fn new(
        replay: Summary,
        counters: &[Counters],
        series: &Series,
        seconds: u64,
        idle: IdleFigures,
    ) -> Option<Self> {
        let (first, last) = (counters.first()?, counters.last()?);
        let divide_by_trades = |first: u64, last: u64| {
            round_to_digits(last.saturating_sub(first) as f64 / replay.settled_count.max(1) as f64, 2)
        };
        let create_role_figures = |(role, last): (&String, &RoleCounters)| {
            let figures = RoleFigures {
                process_count: last.process_count,
                cpu_ms_per_trade: replay.cpu_ms_per_trade.get(role).copied().unwrap_or(0.0),
                stored_bytes_per_trade: divide_by_trades(
                    0,
                    idle.stored_bytes.get(role).copied().unwrap_or(0),
                )
                .round(),
                peak_memory_bytes: replay.peak_memory_bytes.get(role).copied().unwrap_or(0),
            };
            (role.clone(), figures)
        };
        let roles: BTreeMap<_, _> = last.roles.iter().map(create_role_figures).collect();
        let steady_seconds = u64::from(seconds > 1)..seconds;
        let steady_samples =
            series.orders.iter().filter(|sample| steady_seconds.contains(&sample.time_seconds));
        let accepted_count: u64 = steady_samples.map(|sample| sample.accepted_count).sum();
        let overheads = ["optimistic_overhead", "proven_overhead"].into_iter();
        let other_cores: f64 = series.resources.iter().map(|sample| sample.other_cores).sum();
        Some(Self {
            sustained_per_second: round_to_digits(
                accepted_count as f64 / (seconds - steady_seconds.start) as f64,
                1,
            ),
            p99_overhead_ms: overheads
                .filter_map(|name| Some(replay.latency_ms.get(name)?.p99))
                .reduce(f32::max),
            slowest_defence_ms: replay.stage_ms.get("challenged_to_defended").map(|durations| durations.max),
            max_pending_claim_count: series
                .orders
                .iter()
                .map(|sample| sample.pending_claim_count)
                .max()
                .unwrap_or(0),
            min_free_bond_claim_count: series.bonds.iter().map(|sample| sample.min_free_claim_count).min(),
            cpu_ms_per_trade: round_to_digits(roles.values().map(|role| role.cpu_ms_per_trade).sum(), 3),
            stored_bytes_per_trade: roles.values().map(|role| role.stored_bytes_per_trade).sum(),
            written_bytes_per_trade: first
                .written_bytes
                .zip(last.written_bytes)
                .map(|(first, last)| divide_by_trades(first, last).round()),
            sent_bytes_per_trade: divide_by_trades(first.loopback_bytes, last.loopback_bytes).round(),
            syncs_per_trade: first
                .flush_count
                .zip(last.flush_count)
                .map(|(first, last)| divide_by_trades(first, last)),
            idle_cores: round_to_digits(idle.idle_cores, 2),
            other_cores: round_to_digits(other_cores / series.resources.len().max(1) as f64, 1),
            max_load_average: counters.iter().map(|counters| counters.load_average).fold(0.0, f32::max),
            roles,
            replay,
        })
    }
}

/// One line, except for the reason of an incomplete run.
impl fmt::Display for RunResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/s for {} s {}", self.rate, self.seconds, self.verdict.get_name())?;
        if let Some(reason) = self.verdict.get_reason() {
            return write!(formatter, ": {reason}");
        }
        let Some(measurement) = &self.measurement else { return Ok(()) };
        write!(
            formatter,
            ": {} on time at the best quote, {}/s sustained, p99 {:.0} ms, {:.2} ms of CPU a trade, load average {:.0}",
            format_share(measurement.replay.on_time_best_quote_share),
            measurement.sustained_per_second,
            measurement.p99_overhead_ms.unwrap_or(f32::NAN),
            measurement.cpu_ms_per_trade,
            measurement.max_load_average,
        )
    }
}

/// The summary line.
impl fmt::Display for BenchResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let profile = self.settings.profile;
        match (self.settings.is_search, self.peak_rate) {
            (false, _) => write!(formatter, "Profile {profile}. ")?,
            (true, Some(rate)) => write!(formatter, "Peak rate {rate}/s on profile {profile}. ")?,
            (true, None) => write!(formatter, "No peak rate on profile {profile}. ")?,
        }
        self.get_main_run().map_or(Ok(()), |run| run.fmt(formatter))
    }
}
