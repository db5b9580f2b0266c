//! The tables of the report.

use maud::{Markup, html};

use super::{
    ROLES,
    format::{format_bytes, format_count, format_duration, format_number, format_optional},
};
use crate::{
    bench::{BenchResult, Measurement, RunResult, Verdict},
    replay::{Percentiles, format_share},
};

/// The summary's names of durations, with their labels.
const LATENCIES: [(&str, &str); 2] = [
    ("optimistic_overhead", "Optimistic: order to receipt"),
    ("proven_overhead", "Proven: order to receipt"),
];
const STAGES: [(&str, &str); 7] = [
    ("due_to_sent", "Lag of the load generator"),
    ("sent_to_matched", "Sent to matched"),
    ("matched_to_accepted", "Matched to claim on the ledger"),
    ("accepted_to_settled", "End of the window to receipt"),
    ("matched_to_proven", "Matched to proven receipt"),
    ("challenged_to_defended", "Challenged to defended"),
    ("sent_to_refused", "Sent to refused"),
];

pub(super) fn render_verdict(verdict: &Verdict) -> Markup {
    html! { span class={ "verdict " (verdict.get_name()) } { (verdict.get_name()) } }
}

/// Renders a bar of the share `value / max_value` of its cell.
fn render_bar(value: f64, max_value: f64, colour: &str) -> Markup {
    let percent = (100.0 * value / max_value.max(f64::EPSILON)).clamp(0.0, 100.0);
    html! { i style=(format!("width:{percent:.1}%;color:var(--{colour})")) {} }
}

pub(super) fn render_stages(measurement: &Measurement) -> Markup {
    let replay = &measurement.replay;
    let latencies =
        LATENCIES.iter().filter_map(|(name, label)| Some((*label, replay.latency_ms.get(*name)?, true)));
    let stages = STAGES.iter().filter_map(|(name, label)| Some((*label, replay.stage_ms.get(*name)?, false)));
    let rows: Vec<(&str, &Percentiles, bool)> = stages.chain(latencies).collect();
    let max_p99 = rows.iter().map(|(_, durations, _)| f64::from(durations.p99)).fold(0.0, f64::max);
    html! {
        table {
            tr { th.text { "Stage" } th { "Orders" } th { "Median" } th { "p99" } th { "p99.9" } th { "Maximum" } th.text { "Median and p99" } }
            @for (label, durations, is_total) in rows {
                tr.total[is_total] {
                    td.text { (label) }
                    td { (format_count(durations.count as u64)) }
                    @for duration_ms in [durations.p50, durations.p99, durations.p999, durations.max] {
                        td { (format_duration(duration_ms.into())) }
                    }
                    td.bar { div { (render_bar(durations.p99.into(), max_p99, "accent-light")) (render_bar(durations.p50.into(), max_p99, "accent")) } }
                }
            }
        }
    }
}

pub(super) fn render_roles(measurement: &Measurement) -> Markup {
    let max_cpu_ms = measurement.roles.values().map(|role| role.cpu_ms_per_trade).fold(0.0, f64::max);
    html! {
        table {
            tr { th.text { "Role" } th { "Processes" } th { "Peak memory" } th { "Stored per trade" } th { "CPU per trade" } th {} }
            @for (name, role) in ROLES.iter().filter_map(|&name| Some((name, measurement.roles.get(name)?))) {
                tr {
                    td.text { (name) }
                    td { (role.process_count) }
                    td { (format_bytes(role.peak_memory_bytes as f64)) }
                    td { (format_bytes(role.stored_bytes_per_trade)) }
                    td { (format!("{:.2} ms", role.cpu_ms_per_trade)) }
                    td.bar { div { (render_bar(role.cpu_ms_per_trade, max_cpu_ms, name)) } }
                }
            }
            tr.total {
                td.text { "Total" }
                td { (measurement.roles.values().map(|role| role.process_count).sum::<usize>()) }
                td {}
                td { (format_bytes(measurement.stored_bytes_per_trade)) }
                td { (format!("{:.2} ms", measurement.cpu_ms_per_trade)) }
                td {}
            }
        }
    }
}

pub(super) fn render_checks(run: &RunResult) -> Markup {
    html! {
        table {
            tr { th.text { "Rule" } th { "Checked" } th { "Violations" } }
            @for (rule, result) in &run.checks {
                tr {
                    td.text { (rule.get_description()) @if let Some(violation) = &result.first_violation { pre { (violation) } } }
                    td { (format_count(result.checked_count)) }
                    td.(if result.violation_count == 0 { "good" } else { "bad" }) { (format_count(result.violation_count)) }
                }
            }
        }
    }
}

pub(super) fn render_runs(result: &BenchResult, main_run: &RunResult) -> Markup {
    html! {
        table {
            tr {
                th { "Orders/s" } th { "Duration" } th.text { "Result" } th { "On time, best quote" } th { "p99" }
                th { "CPU per trade" } th { "Load average" }
            }
            @for run in &result.runs {
                tr.total[std::ptr::eq(run, main_run)] {
                    td { (format_count(run.rate)) }
                    td { (run.seconds) " s" }
                    td.text { (render_verdict(&run.verdict)) }
                    @if let Some(measurement) = &run.measurement {
                        td { (format_share(measurement.replay.on_time_best_quote_share)) }
                        td { (format_optional(measurement.p99_overhead_ms.map(f64::from), format_duration)) }
                        td { (format!("{:.2} ms", measurement.cpu_ms_per_trade)) }
                        td { (format_number(measurement.max_load_average.into())) }
                    } @else {
                        td.note colspan="4" { (run.verdict.get_reason().and_then(|reason| reason.lines().next()).unwrap_or("")) }
                    }
                }
            }
        }
    }
}
