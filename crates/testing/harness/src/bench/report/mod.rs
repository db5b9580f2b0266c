//! `report.html`: one page with inline styles and charts, no script and no reference to another file.

mod chart;
mod format;
mod tables;
mod timeline;

use maud::{DOCTYPE, Markup, PreEscaped, html};

use self::format::{format_bytes, format_count, format_duration, format_number, format_optional};
use super::{BenchResult, Measurement, RESULT_FILE_NAME, RunResult};
use crate::replay::{OverloadPolicy, REPLAY_ROLE, format_share};

const STYLE_SHEET: &str = include_str!("style.css");
/// The roles in the order of the charts and tables. Each is also a colour in the style sheet.
const ROLES: [&str; 7] =
    ["settlement", "decision", "instruction", "gateway", "issuer", "challenger", REPLAY_ROLE];
/// The report warns if other programs used more than this share of the machine's cores.
const MAX_OTHER_CORE_SHARE: f64 = 0.1;

pub(super) fn render_report(result: &BenchResult) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Vireo benchmark" }
                style { (PreEscaped(STYLE_SHEET)) }
            }
            body { @if let Some(run) = result.get_main_run() { (render_body(result, run)) } }
        }
    };
    page.into_string()
}

fn render_body(result: &BenchResult, run: &RunResult) -> Markup {
    html! {
        (render_header(result, run))
        @if let Some(measurement) = &run.measurement { (render_figures(run, measurement)) }
        h2 { "Over time" }
        (timeline::render_timeline(result, run))
        @if let Some(measurement) = &run.measurement {
            h2 { "Time in each stage" }
            p.note { "As the client sees it, net of the slowest dealer's think time and of the challenge window." }
            (tables::render_stages(measurement))
            h2 { "Cost of each role" }
            p.note {
                "From the first order to the last receipt. Peak memory is that of the role's largest process. "
                "Stored bytes are the final size of the data directories. The replay is the load generator, which plays every client and dealer."
            }
            (tables::render_roles(measurement))
        }
        h2 { "Checks" }
        p.note { "Every receipt is also verified against the genesis committee as it arrives." }
        (tables::render_checks(run))
        @if result.settings.is_search {
            h2 { "Search" }
            p.note { "Each run starts a new network. A run is abandoned once it can no longer pass." }
            (tables::render_runs(result, run))
        }
        h2 { "Method" }
        (render_method(result, run))
    }
}

fn render_header(result: &BenchResult, run: &RunResult) -> Markup {
    let (settings, machine) = (&result.settings, &result.machine);
    let rate = format_count(run.rate);
    html! {
        header {
            p.note { "Vireo benchmark · profile " (settings.profile) " · " (machine.core_count) " cores" }
            h1 {
                @match (settings.is_search, result.peak_rate) {
                    (true, Some(_)) => { "Peak rate " (rate) " orders/s, held for " (run.seconds) " s" }
                    (true, None) => { "No peak rate. Last run: " (rate) " orders/s for " (run.seconds) " s" }
                    (false, _) => { (rate) " orders/s for " (run.seconds) " s" }
                }
                " " (tables::render_verdict(&run.verdict))
            }
            p {
                "A rate passes if every result is right, and 99.9% of tradable orders settle at the best quote and on "
                "time: the client holds the verified receipt within 1 s of the auction's close, plus the challenge "
                "window for an optimistic claim."
            }
            @if let Some(reason) = run.verdict.get_reason() { pre.alert { (reason) } }
            @if let Some(measurement) = &run.measurement {
                @if measurement.other_cores > MAX_OTHER_CORE_SHARE * machine.core_count as f64 {
                    p.alert {
                        "Other programs used " (format_number(measurement.other_cores)) " of the " (machine.core_count)
                        " cores during this run. Expect higher latencies than on an idle machine, and more bytes "
                        "and syncs, which are counted for the whole machine."
                    }
                }
            }
        }
    }
}

fn render_figures(run: &RunResult, measurement: &Measurement) -> Markup {
    let replay = &measurement.replay;
    let format_optional_duration =
        |duration_ms: Option<f32>| format_optional(duration_ms.map(f64::from), format_duration);
    let figures = [
        (
            "On time at the best quote",
            format_share(replay.on_time_best_quote_share),
            format!(
                "{} on time, {} best quote",
                format_share(replay.on_time_share),
                format_share(replay.best_quote_share)
            ),
        ),
        (
            "Sustained rate",
            format!("{}/s", format_number(measurement.sustained_per_second)),
            format!(
                "{} settled, {} dropped",
                format_count(replay.settled_count),
                format_count(replay.dropped_count)
            ),
        ),
        (
            "Latency, p99",
            format_optional_duration(measurement.p99_overhead_ms),
            "net of the window, slower mode".into(),
        ),
        (
            "Longest gap in receipts",
            format_duration(replay.longest_receipt_gap_ms),
            "over all clients".into(),
        ),
        (
            "CPU per trade",
            format!("{} ms", format_number(measurement.cpu_ms_per_trade)),
            format!("{} nodes and the load generator", replay.process_count),
        ),
        (
            "Written per trade",
            format_optional(measurement.written_bytes_per_trade, format_bytes),
            format!("in {} syncs", format_optional(measurement.syncs_per_trade, format_number)),
        ),
        (
            "Sent per trade",
            format_bytes(measurement.sent_bytes_per_trade),
            "over loopback, with headers".into(),
        ),
        (
            "Idle CPU",
            format!("{} cores", format_number(measurement.idle_cores)),
            "after the last order".into(),
        ),
        (
            "Most pending claims",
            format_count(measurement.max_pending_claim_count),
            format!("{} orders fell back to proven", format_count(replay.mode_change_count)),
        ),
        (
            "Least free bond",
            format_optional(measurement.min_free_bond_claim_count, format_count),
            "claims, at one venue".into(),
        ),
        (
            "Slowest answer to a challenge",
            format_optional_duration(measurement.slowest_defence_ms),
            format!(
                "{} challenged, {} forfeited",
                format_count(replay.challenge_count),
                format_count(replay.forfeited_claim_count)
            ),
        ),
        (
            "Start and funding",
            format!("{} s", format_number(replay.startup_seconds + replay.funding_seconds)),
            format!(
                "{} s to start, {} holdings",
                replay.startup_seconds,
                format_count(run.holding_count as u64)
            ),
        ),
    ];
    html! {
        dl.figures {
            @for (label, value, detail) in figures { div { dt { (label) } dd { b { (value) } (detail) } } }
        }
    }
}

fn render_method(result: &BenchResult, run: &RunResult) -> Markup {
    let (settings, machine, generator) = (&result.settings, &result.machine, &result.settings.generator);
    let format_percent = |share: f64| format!("{}%", format_number(100.0 * share));
    html! {
        dl.method {
            dt { "Members" }
            dd {
                (format_count(generator.dealers.into())) " dealers, " (format_count(generator.clients.into())) " clients and "
                (format_count(generator.instruments.into())) " instruments, each with Zipf skew"
                @if let Some(share) = generator.top_dealer_share { "; one dealer wins " (format_percent(share)) " of orders" }
                @if generator.tight_funding { "; dealers are funded only for what they win" }
            }
            dt { "Orders" }
            dd {
                "Open loop, Poisson arrivals, seed " (generator.seed) "; " (generator.quotes_per_order) " quotes each; "
                @if generator.burst_factor > 1.0 { "bursts of " (generator.burst_factor) " times the rate for " (generator.burst_seconds) " s; " }
                (format_percent(generator.proven_fraction)) " proven, " (format_percent(generator.package_fraction))
                " packages, " (format_percent(generator.dual_path_fraction)) " sent to two venues; an overloaded order is "
                @match settings.overload_policy { OverloadPolicy::Retry => "retried", OverloadPolicy::Drop => "dropped" }
            }
            dt { "Ledger" }
            dd {
                "Challenge window " (format_duration(generator.challenge_window_ms as f64)) ", response window "
                (format_duration(generator.response_window_ms as f64)) ", quote timeout "
                (format_duration(generator.quote_timeout_ms as f64)) ", proof scheme " (settings.proof_scheme)
            }
            dt { "Machine" }
            dd {
                @if let Some(model) = &machine.cpu_model { (model) ", " }
                (machine.core_count) " cores, " (format_bytes(machine.memory_bytes as f64))
                @if let Some(measurement) = &run.measurement {
                    "; load average up to " (format_number(measurement.max_load_average.into()))
                }
            }
            dt { "Build" }
            dd {
                "Vireo " (machine.version) ", curve backend " (machine.curve_backend)
                @if machine.has_debug_assertions { ", with debug assertions" }
            }
            dt { "Counters" }
            dd {
                "CPU and memory are the kernel's figures for each process. Bytes sent, bytes written and syncs are "
                "those of the loopback interface and the disk, where one cache flush can serve concurrent syncs. "
                code { (RESULT_FILE_NAME) } " has every figure of every run."
            }
        }
    }
}
