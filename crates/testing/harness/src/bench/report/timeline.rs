//! The charts of one run.

use maud::{Markup, html};
use vireo_workload::ChallengeTiming;

use super::{
    ROLES,
    chart::{Band, Chart, Line, TimeAxis},
    format::{format_count, format_number},
};
use crate::{
    bench::{
        BenchResult, RunResult,
        series::{BondSample, OrderSample, ResourceSample, Series},
    },
    replay::{LATENCY_OBJECTIVE_MS, Percentiles},
};

const MEBIBYTE: f64 = (1 << 20) as f64;
const MAX_NAMES_IN_LABEL: usize = 5;

pub(super) fn render_timeline(result: &BenchResult, run: &RunResult) -> Markup {
    let series = &run.series;
    let end_seconds = series.orders.len().max(series.resources.len()).max(1) as f64;
    let axis = TimeAxis { end_seconds, bands: list_bands(result, run) };
    let charts = create_order_charts(series)
        .into_iter()
        .chain(create_resource_charts(series, result.machine.core_count));
    html! {
        @if !axis.bands.is_empty() {
            ol.bands {
                @for band in &axis.bands {
                    li { i class=(band.class) {} (format_number(band.start_seconds)) " to " (format_number(band.end_seconds)) " s: " (band.label) }
                }
            }
        }
        div.charts { @for chart in charts { (chart.render(&axis)) } }
    }
}

/// Returns the faults as they were applied, and the attacks as they were scheduled, in order of their start.
fn list_bands(result: &BenchResult, run: &RunResult) -> Vec<Band> {
    let mut bands = Vec::new();
    let mut add_band = |class, start_ms: u64, end_ms: u64, label| {
        bands.push(Band {
            start_seconds: start_ms as f64 / 1000.0,
            end_seconds: end_ms as f64 / 1000.0,
            label,
            class,
        });
    };
    for fault in run.measurement.iter().flat_map(|measurement| &measurement.replay.injected.faults) {
        let mut names = fault.nodes[..fault.nodes.len().min(MAX_NAMES_IN_LABEL)].join(", ");
        if fault.nodes.len() > MAX_NAMES_IN_LABEL {
            names += &format!(" and {} more", fault.nodes.len() - MAX_NAMES_IN_LABEL);
        }
        add_band("fault", fault.started_ms, fault.ended_ms, format!("{:?} of {names}", fault.action));
    }
    if let Some(scenario) = &result.settings.scenario {
        for flood in &scenario.challenge_floods {
            let timing = match flood.timing {
                ChallengeTiming::Immediate => "immediately".to_owned(),
                ChallengeTiming::AllAtOnce => "all at once".to_owned(),
                ChallengeTiming::IntervalMs(interval_ms) => format!("every {interval_ms} ms"),
                ChallengeTiming::AgeMs(age_ms) => format!("at age {age_ms} ms"),
            };
            let (percent, invalid_rate) =
                (format_number(flood.fraction * 100.0), format_count(flood.invalid_per_second));
            let label =
                format!("{percent}% of claims challenged {timing}, and {invalid_rate} invalid challenges/s");
            add_band("attack", flood.at_ms, flood.at_ms + flood.duration_ms, label);
        }
        for claims in &scenario.false_claims {
            add_band(
                "attack",
                claims.at_ms,
                claims.at_ms,
                format!("{} false claims at venue {}", claims.count, claims.venue),
            );
        }
    }
    bands.sort_by(|left, right| left.start_seconds.total_cmp(&right.start_seconds));
    // Simultaneous bands are one band, so that their numbers do not overlap.
    bands.dedup_by(|later, earlier| {
        let is_simultaneous = later.class == earlier.class
            && later.start_seconds - earlier.start_seconds < 0.5
            && (later.end_seconds - earlier.end_seconds).abs() < 0.5;
        if is_simultaneous {
            earlier.label += &format!("; {}", later.label);
        }
        is_simultaneous
    });
    bands
}

fn create_order_charts(series: &Series) -> [Chart; 4] {
    let get_time = |sample: &OrderSample| sample.time_seconds as f64 + 0.5;
    let create_count_line = |label, colour, get_count: fn(&OrderSample) -> u64| {
        Line::new(
            label,
            colour,
            series.orders.iter().map(|sample| (get_time(sample), get_count(sample) as f64)),
        )
    };
    let create_latency_line = |label, colour, get_latency_ms: fn(Percentiles) -> f32| {
        let get_point =
            |sample: &OrderSample| Some((get_time(sample), get_latency_ms(sample.overhead_ms?).into()));
        Line::new(label, colour, series.orders.iter().filter_map(get_point))
    };
    let create_bond_line = |label, colour, get_count: fn(&BondSample) -> u64| {
        Line::new(
            label,
            colour,
            series.bonds.iter().map(|sample| (sample.time_seconds, get_count(sample) as f64)),
        )
    };
    let mut throughput_lines = vec![
        create_count_line("offered", "muted", |sample| sample.offered_count),
        create_count_line("on the ledger", "accent", |sample| sample.accepted_count),
        create_count_line("settled", "good", |sample| sample.settled_count),
    ];
    if series.orders.iter().any(|sample| sample.failed_count > 0) {
        throughput_lines
            .push(create_count_line("refused or not traded", "bad", |sample| sample.failed_count));
    }
    [
        Chart { title: "Throughput", unit: "orders/s", lines: throughput_lines, ..Chart::default() },
        Chart {
            title: "Latency",
            unit: "ms net of think time and window, by the time of the order",
            lines: vec![
                create_latency_line("maximum", "muted", |latencies| latencies.max),
                create_latency_line("p99", "warning", |latencies| latencies.p99),
                create_latency_line("median", "accent", |latencies| latencies.p50),
            ],
            limit: Some((LATENCY_OBJECTIVE_MS, "on time")),
            ..Chart::default()
        },
        Chart {
            title: "Pending claims and backlog",
            unit: "orders",
            lines: vec![
                create_count_line("pending claims", "accent", |sample| sample.pending_claim_count),
                create_count_line("not yet on the ledger", "warning", |sample| sample.backlog_count),
            ],
            ..Chart::default()
        },
        Chart {
            title: "Free bond",
            unit: "further claims that a venue can make",
            lines: vec![
                create_bond_line("venue with the most", "muted", |sample| sample.max_free_claim_count),
                create_bond_line("venue with the least", "accent", |sample| sample.min_free_claim_count),
            ],
            ..Chart::default()
        },
    ]
}

fn create_resource_charts(series: &Series, core_count: usize) -> [Chart; 4] {
    let create_line = |label, colour, get_value: &dyn Fn(&ResourceSample) -> Option<f64>| {
        let points =
            series.resources.iter().filter_map(|sample| Some((sample.time_seconds, get_value(sample)?)));
        Line::new(label, colour, points)
    };
    let mut cpu_lines = ROLES
        .map(|role| create_line(role, role, &|sample| sample.cores.get(role).copied()))
        .into_iter()
        .collect::<Vec<_>>();
    cpu_lines.push(create_line("other programs and kernel", "rule", &|sample| Some(sample.other_cores)));
    let memory_lines = ROLES.map(|role| {
        create_line(role, role, &|sample| {
            sample.peak_memory_bytes.get(role).map(|&bytes| bytes as f64 / MEBIBYTE)
        })
    });
    [
        Chart {
            title: "CPU",
            unit: "busy cores",
            lines: cpu_lines,
            is_stacked: true,
            limit: Some((core_count as f64, "all cores")),
        },
        Chart {
            title: "Peak memory",
            unit: "MiB, largest process of each role",
            lines: memory_lines.into(),
            ..Chart::default()
        },
        Chart {
            title: "Bytes",
            unit: "MiB/s",
            lines: vec![
                create_line("sent over loopback", "accent", &|sample| {
                    Some(sample.loopback_bytes_per_second / MEBIBYTE)
                }),
                create_line("written to disk", "warning", &|sample| {
                    Some(sample.written_bytes_per_second? / MEBIBYTE)
                }),
            ],
            ..Chart::default()
        },
        Chart {
            title: "Syncs",
            unit: "per second",
            lines: vec![create_line("cache flushes of the disk", "accent", &|sample| {
                sample.flushes_per_second
            })],
            ..Chart::default()
        },
    ]
}
