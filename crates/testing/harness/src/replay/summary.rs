//! `summary.json`, and its form for a terminal.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::{Deserialize, Serialize};

use super::{
    NettingSummary,
    statistics::{Percentiles, Statistics},
};
use crate::{
    faults::FaultReport,
    network::{Network, NodeUsage, read_cpu_time, read_peak_memory_bytes},
};

/// The role under which the replay reports its own process.
pub(crate) const REPLAY_ROLE: &str = "replay";

/// The figures of a complete replay. A package counts as one order and as one trade, and a booking as a
/// settlement except in `status_counts` and `netting`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub order_count: u64,
    /// By the value of the `status` column of `trades.csv`.
    pub status_counts: BTreeMap<String, u64>,
    pub settled_count: u64,
    /// Over the time from the first order to the last, or over one second if that is longer.
    pub offered_per_second: f64,
    /// Over the time from the first order to the last receipt, which includes one challenge window.
    pub settled_per_second: f64,
    /// The orders with a quote that is within every limit and faster than the timeout, funded or not.
    pub tradable_count: u64,
    /// Of tradable orders: the receipt was verified within 1 s of the auction's close and the order's window.
    pub on_time_share: Option<f64>,
    /// Of tradable orders: settled at the best quote.
    pub best_quote_share: Option<f64>,
    /// Of tradable orders: both. Peak rate is the highest rate at which this is at least 0.999.
    pub on_time_best_quote_share: Option<f64>,
    /// The same share, of the orders that are due 3 s or more after the start of the scenario's last fault.
    #[serde(default)]
    pub recovered_share: Option<f64>,
    /// The optimistic orders that settled as proven.
    pub mode_change_count: u64,
    /// The submissions that a gateway refused with a retry hint.
    pub overloaded_reply_count: u64,
    /// The orders that were not submitted again after such a refusal. Their status is `rejected`.
    pub dropped_count: u64,
    /// The longest time in which some gateway had an order to acknowledge, and acknowledged none.
    #[serde(default)]
    pub longest_acknowledgement_gap_ms: f64,
    /// The longest time in which no client obtained a receipt, of those that start before the last order.
    pub longest_receipt_gap_ms: f64,
    /// From each order's time to its verified receipt, by the order's mode. An `_overhead` entry is net of the
    /// slowest dealer's think time and of the challenge window.
    pub latency_ms: BTreeMap<String, Percentiles>,
    /// The time in each stage, also net of think time and window. `challenged_to_defended` is on ledger time.
    pub stage_ms: BTreeMap<String, Percentiles>,
    pub process_count: usize,
    /// To create the keys and start the processes, until every node is ready.
    pub startup_seconds: f64,
    /// From then until every gateway has all of its members' opening holdings.
    pub funding_seconds: f64,
    /// From replay time zero until the last order is final, by role, for the processes on this machine.
    pub cpu_ms_per_trade: BTreeMap<String, f64>,
    /// The largest peak resident size of one process, by role.
    pub peak_memory_bytes: BTreeMap<String, u64>,
    pub bond_total_start: u64,
    pub bond_total_end: u64,
    /// The workload's claims that were challenged.
    pub challenge_count: u64,
    pub forfeited_claim_count: u64,
    /// The notes that `balances.csv` omits, because their memos do not open them.
    pub unreadable_note_count: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub netting: Option<NettingSummary>,
    #[serde(flatten)]
    pub injected: FaultReport,
}

/// What a replay measures before and after its orders.
pub(super) struct RunFigures {
    pub process_count: usize,
    pub startup_duration: Duration,
    pub funding_duration: Duration,
    /// At the start and at the end.
    pub bond_totals: (u64, u64),
    pub unreadable_note_count: u64,
}

/// The CPU time and peak memory of the network's processes and of the replay itself.
pub(super) struct Usage {
    /// By process name, each with its role.
    cpu_ms: BTreeMap<String, (String, f64)>,
    peak_memory_bytes: BTreeMap<String, u64>,
}

impl Usage {
    pub fn measure(network: &Network) -> Self {
        let mut usage = Self { cpu_ms: BTreeMap::new(), peak_memory_bytes: BTreeMap::new() };
        let is_local = |node: &NodeUsage| node.process_id.is_some() || !node.cpu_time.is_zero();
        for node in network.measure_usage().into_iter().filter(is_local) {
            usage.add_process(node.name, node.role.to_string(), node.cpu_time, node.peak_memory_bytes);
        }
        if let Ok(process) = procfs::process::Process::myself()
            && let (Some(cpu_time), Some(peak_bytes)) =
                (read_cpu_time(&process), read_peak_memory_bytes(&process))
        {
            usage.add_process(REPLAY_ROLE.into(), REPLAY_ROLE.into(), cpu_time, peak_bytes);
        }
        usage
    }

    fn add_process(&mut self, name: String, role: String, cpu_time: Duration, peak_memory_bytes: u64) {
        let role_peak_bytes = self.peak_memory_bytes.entry(role.clone()).or_default();
        *role_peak_bytes = peak_memory_bytes.max(*role_peak_bytes);
        self.cpu_ms.insert(name, (role, cpu_time.as_secs_f64() * 1000.0));
    }

    pub fn subtract_cpu_time(mut self, earlier: &Self) -> Self {
        for (name, (_, cpu_ms)) in &mut self.cpu_ms {
            *cpu_ms =
                (*cpu_ms - earlier.cpu_ms.get(name).map_or(0.0, |(_, earlier_ms)| *earlier_ms)).max(0.0);
        }
        self
    }
}

impl Summary {
    pub(super) fn new(
        statistics: Statistics,
        usage: &Usage,
        figures: RunFigures,
        injected: FaultReport,
    ) -> Self {
        let RunFigures {
            process_count,
            bond_totals: (bond_total_start, bond_total_end),
            unreadable_note_count,
            ..
        } = figures;
        let Statistics { order_count, settled_count, tradable_count, .. } = statistics;
        let first_due_ms = statistics.first_due_ms.unwrap_or(0.0);
        let compute_rate = |count: u64, end_ms: f64| {
            round_to_digits(count as f64 * 1000.0 / (end_ms - first_due_ms).max(1000.0), 1)
        };
        let compute_share = |count: u64| (tradable_count > 0).then(|| count as f64 / tradable_count as f64);
        let mut cpu_ms_per_trade = BTreeMap::<String, f64>::new();
        for (role, cpu_ms) in usage.cpu_ms.values() {
            *cpu_ms_per_trade.entry(role.clone()).or_default() += cpu_ms / settled_count.max(1) as f64;
        }
        cpu_ms_per_trade.values_mut().for_each(|cpu_ms| *cpu_ms = round_to_digits(*cpu_ms, 3));
        Self {
            order_count,
            status_counts: statistics
                .status_counts
                .iter()
                .map(|(&status, &count)| (status.into(), count))
                .collect(),
            settled_count,
            offered_per_second: compute_rate(order_count, statistics.last_due_ms),
            settled_per_second: compute_rate(settled_count, statistics.last_settled_ms),
            tradable_count,
            on_time_share: compute_share(statistics.on_time_count),
            best_quote_share: compute_share(statistics.best_quote_count),
            on_time_best_quote_share: compute_share(statistics.on_time_best_quote_count),
            recovered_share: (statistics.recovered_tradable_count > 0).then(|| {
                1.0 - statistics.recovered_miss_count as f64 / statistics.recovered_tradable_count as f64
            }),
            mode_change_count: statistics.mode_change_count,
            overloaded_reply_count: statistics.overloaded_reply_count,
            dropped_count: statistics.dropped_count,
            longest_acknowledgement_gap_ms: round_to_digits(statistics.longest_acknowledgement_gap_ms, 1),
            longest_receipt_gap_ms: round_to_digits(statistics.longest_receipt_gap_ms, 1),
            latency_ms: statistics.latencies.compute_percentiles(),
            stage_ms: statistics.stages.compute_percentiles(),
            process_count,
            startup_seconds: round_to_digits(figures.startup_duration.as_secs_f64(), 1),
            funding_seconds: round_to_digits(figures.funding_duration.as_secs_f64(), 1),
            cpu_ms_per_trade,
            peak_memory_bytes: usage.peak_memory_bytes.clone(),
            bond_total_start,
            bond_total_end,
            challenge_count: statistics.challenge_count,
            forfeited_claim_count: statistics.forfeited_claim_count,
            unreadable_note_count,
            netting: statistics.netting,
            injected,
        }
    }
}

pub(crate) fn round_to_digits(value: f64, digit_count: i32) -> f64 {
    (value * 10f64.powi(digit_count)).round() / 10f64.powi(digit_count)
}

/// Rounds down, so that a share that misses a threshold does not appear to meet it.
pub(crate) fn format_share(share: Option<f64>) -> String {
    share.map_or("n/a".to_owned(), |share| format!("{:.2}%", (share * 10_000.0).floor() / 100.0))
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_counts = |counts: &BTreeMap<String, u64>| {
            Vec::from_iter(counts.iter().map(|(status, count)| format!("{count} {status}"))).join(", ")
        };
        let (on_time, best_quote) = (format_share(self.on_time_share), format_share(self.best_quote_share));
        let rows = [
            ("Orders", format!("{} ({})", self.order_count, format_counts(&self.status_counts))),
            ("Rate", format!("{}/s offered, {}/s settled", self.offered_per_second, self.settled_per_second)),
            (
                "Tradable",
                format!("{} ({on_time} on time, {best_quote} at the best quote)", self.tradable_count),
            ),
            (
                "Throttled",
                format!(
                    "{} proven instead, {} overloaded replies, {} dropped",
                    self.mode_change_count, self.overloaded_reply_count, self.dropped_count
                ),
            ),
            (
                "Disputes",
                format!("{} challenged, {} forfeited", self.challenge_count, self.forfeited_claim_count),
            ),
            ("Bonds", format!("{} at the start, {} at the end", self.bond_total_start, self.bond_total_end)),
            (
                "Gaps",
                format!(
                    "at most {} ms in acknowledgements and {} ms in receipts",
                    self.longest_acknowledgement_gap_ms, self.longest_receipt_gap_ms
                ),
            ),
            (
                "Processes",
                format!(
                    "{}, started in {} s and funded in {} s",
                    self.process_count, self.startup_seconds, self.funding_seconds
                ),
            ),
        ];
        rows.iter().try_for_each(|(label, text)| writeln!(formatter, "{label:<11}{text}"))?;
        if let Some(NettingSummary { status_counts, due_to_settled_ms }) = &self.netting {
            let delays = due_to_settled_ms.map(|Percentiles { p50, p999, max, .. }| {
                format!("; from due to settled {p50} ms at p50, {p999} ms at p99.9, at most {max} ms")
            });
            writeln!(formatter, "Netted     {}{}", format_counts(status_counts), delays.unwrap_or_default())?;
        }
        write!(formatter, "{}", self.injected)?;
        if self.recovered_share.is_some() {
            let share = format_share(self.recovered_share);
            writeln!(
                formatter,
                "Recovered  {share} on time at the best quote, from 3 s after the last fault began"
            )?;
        }

        for (title, durations) in [("Latency (ms)", &self.latency_ms), ("Stage (ms)", &self.stage_ms)] {
            writeln!(formatter, "\n{title:<22}{:>10}{:>10}{:>10}{:>10}", "p50", "p99", "p99.9", "max")?;
            for (name, Percentiles { p50, p99, p999, max, .. }) in durations {
                writeln!(formatter, "{name:<22}{p50:>10.1}{p99:>10.1}{p999:>10.1}{max:>10.1}")?;
            }
        }

        writeln!(formatter, "\n{:<22}{:>20}{:>20}", "Role", "CPU ms per trade", "peak MiB")?;
        for (role, cpu_ms) in &self.cpu_ms_per_trade {
            let peak_mebibytes = self.peak_memory_bytes.get(role).map_or(0, |bytes| bytes >> 20);
            writeln!(formatter, "{role:<22}{cpu_ms:>20.3}{peak_mebibytes:>20}")?;
        }
        write!(formatter, "{:<22}{:>20.3}", "total", self.cpu_ms_per_trade.values().sum::<f64>())
    }
}
