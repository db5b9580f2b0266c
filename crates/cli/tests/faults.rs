//! `vireo replay` on real processes under every kind of fault.

mod support;

use std::{fs, path::Path};

use vireo_harness::{
    faults::AppliedFault,
    history::{HistoryRecord, read_history},
    replay::Summary,
};
use vireo_workload::{FaultAction, Workload};

use self::support::TestDirectory;

const SCENARIO: &str = include_str!("../../../scenarios/every-fault.toml");

#[test]
fn keep_every_promise_under_every_fault() {
    let directory = TestDirectory::new();
    let output = directory.get_path("output");
    let options = SCENARIO.lines().find_map(|line| line.strip_prefix("# workload: ")).unwrap();
    // Random keys assign the clients to the two venues, and the venue with the false claims needs some.
    directory.run_vireo(&format!(
        "workload generate workload --dealers 4 --clients 32 --instruments 20 {options}"
    ));
    fs::write(directory.get_path("workload/scenario.toml"), SCENARIO).unwrap();
    directory.run_vireo("replay workload --output output");
    directory.run_vireo("check output");

    let summary: Summary = serde_json::from_slice(&fs::read(output.join("summary.json")).unwrap()).unwrap();
    assert_eq!((summary.injected.faults.len(), &summary.injected.recovery_error), (8, &None));
    assert_eq!((summary.injected.false_claim_count, summary.forfeited_claim_count), (3, 3));
    assert_eq!(summary.status_counts["rejected"], 3);
    assert!(summary.challenge_count > 3 && summary.settled_count > summary.order_count / 2, "{summary}");
    assert_eq!((summary.bond_total_end, summary.unreadable_note_count), (summary.bond_total_start, 0));

    // Each fault has had its effect.
    for (name, expected) in [
        ("settlement-0", "refusal=wall_time_ms"),
        ("settlement-2", "the disk may lack votes of this node"),
        ("settlement-5", "the disk lacks a vote of this node"),
    ] {
        let log = fs::read_to_string(output.join("nodes").join(name).join("node.log")).unwrap();
        assert!(log.contains(expected), "{expected:?} is missing from the log of {name}:\n{log}");
    }
    let records: Vec<_> =
        read_history(&output.join("history.jsonl")).unwrap().map(|entry| entry.unwrap().record).collect();
    assert!(records.iter().any(|record| matches!(record, HistoryRecord::StreamReset { .. })));
    let partition =
        summary.injected.faults.iter().find(|fault| fault.action == FaultAction::Partition).unwrap();
    check_halt(&output, partition.started_ms, partition.ended_ms);
}

/// Slow links and slow disks on every node, so that no quorum avoids them, and then all kinds overlapped by other faults.
const SLOW_SCENARIO: &str = r#"
settlement_date = 2027-01-29
challenge_window_ms = 5000
response_window_ms = 5000
quote_timeout_ms = 1000
faults = [
    { at_ms = 1000, duration_ms = 2000, action = "slow", committee = "all", link_delay_ms = 150 },
    { at_ms = 4000, duration_ms = 2000, action = "slow", committee = "all", disk_operations_per_second = 5 },
    { at_ms = 7000, duration_ms = 3000, action = "slow", committee = "settlement", nodes = [0, 1, 2, 3, 4, 5], cpu_percent = 10, link_delay_ms = 50, disk_operations_per_second = 20 },
    { at_ms = 7500, duration_ms = 1500, action = "pause", committee = "settlement", nodes = [0, 1, 2, 3, 4] },
    { at_ms = 7500, duration_ms = 1500, action = "kill", committee = "settlement", nodes = [5] },
]
"#;

#[test]
fn keep_every_promise_with_slow_nodes() {
    let directory = TestDirectory::new();
    let output = directory.get_path("output");
    directory.run_vireo(
        "workload generate workload --dealers 4 --clients 8 --instruments 20 --rate 10 --seconds 11",
    );
    fs::write(directory.get_path("workload/scenario.toml"), SLOW_SCENARIO).unwrap();
    directory.run_vireo("replay workload --output output");
    directory.run_vireo("check output");

    let summary: Summary = serde_json::from_slice(&fs::read(output.join("summary.json")).unwrap()).unwrap();
    assert_eq!((summary.injected.faults.len(), &summary.injected.recovery_error), (5, &None));
    assert!(summary.settled_count > summary.order_count / 2, "{summary}");
    // These are lower bounds, which hold on any machine: an order's path has at least 8 hops and 4 syncs in sequence.
    let faults = &summary.injected.faults;
    check_min_latency(&output, &faults[0], 8 * 150);
    check_min_latency(&output, &faults[1], 4 * 200);
    // The CPU throttle has not resumed the paused nodes.
    check_halt(&output, faults[3].started_ms, faults[3].ended_ms);
}

/// Gateway 0 has the busiest dealer, and gateway 2 the clients. Both have a replica at site 0.
const REPLICA_SCENARIO: &str = r#"
settlement_date = 2027-01-29
challenge_window_ms = 2000
response_window_ms = 5000
quote_timeout_ms = 5000
sites = { count = 4, round_trip_ms = 30 }
faults = [
    { at_ms = 1000, duration_ms = 2000, action = "pause", committee = "gateway", nodes = [0], replica = "active" },
    { at_ms = 1000, duration_ms = 1000, action = "wipe", committee = "gateway", nodes = [2], replica = "active" },
    { at_ms = 5000, duration_ms = 2000, action = "partition", committee = "gateway", nodes = [0], replica = "active" },
    { at_ms = 5000, duration_ms = 0, action = "kill", committee = "gateway", nodes = [2] },
    { at_ms = 5000, duration_ms = 0, action = "rollback", committee = "gateway", nodes = [2], replica = "active" },
    { at_ms = 9000, duration_ms = 11000, action = "partition", committee = "all", site = 0 },
    { at_ms = 9000, duration_ms = inf, action = "kill", committee = "settlement", nodes = [1] },
    { at_ms = 17000, duration_ms = 0, action = "kill", committee = "gateway", nodes = [2], replica = "active" },
]
"#;

#[test]
fn settle_every_order_at_the_best_quote_across_takeovers_and_a_lost_site() {
    let directory = TestDirectory::new();
    directory.run_vireo(
        "workload generate workload --dealers 4 --clients 8 --instruments 20 --rate 10 --seconds 20",
    );
    fs::write(directory.get_path("workload/scenario.toml"), REPLICA_SCENARIO).unwrap();
    directory.check_error("replay workload --output output --site-count 3", 2, "must equal --site-count 3");
    directory.run_vireo("replay workload --output output --replica-count 3");
    directory.run_vireo("check output");

    let summary: Summary = serde_json::from_str(&directory.read_file("output/summary.json")).unwrap();
    assert_eq!((summary.best_quote_share, &summary.injected.recovery_error), (Some(1.0), &None), "{summary}");
    let nodes: Vec<_> = summary.injected.faults.iter().map(|fault| &fault.nodes[..]).collect();
    assert_eq!(nodes.iter().map(|names| names.len()).collect::<Vec<_>>(), [1, 1, 1, 1, 1, 15, 1, 1]);
    assert!(nodes[0][0].starts_with("gateway-dealer-0.") && nodes[3] == ["gateway-client-0"], "{nodes:?}");
    // Lower bounds hold on any machine: an election takes 150 ms, and an order crosses between sites 8 times.
    assert!(summary.longest_acknowledgement_gap_ms >= 150.0, "{summary}");
    assert!(summary.latency_ms["optimistic_overhead"].p50 >= 8.0 * 15.0, "{summary}");
}

/// Checks that the ledger accepted each order of the period of `fault` after `min_latency_ms` or after that period.
fn check_min_latency(output: &Path, fault: &AppliedFault, min_latency_ms: u64) {
    for (time_ms, accepted_ms, row) in list_acceptance_times(output, fault.started_ms, fault.ended_ms) {
        assert!(
            accepted_ms >= fault.ended_ms.min(time_ms + min_latency_ms),
            "fault {} did not delay: {row}",
            fault.fault_index
        );
    }
}

/// Checks that the ledger accepted no order of the period from `started_ms` to `ended_ms` within that period.
fn check_halt(output: &Path, started_ms: u64, ended_ms: u64) {
    for (_, accepted_ms, row) in list_acceptance_times(output, started_ms, ended_ms) {
        assert!(accepted_ms >= ended_ms, "the ledger accepted a trade without a quorum: {row}");
    }
}

/// Returns `time_ms`, `accepted_ms` and the row in `trades.csv` of each order from `started_ms` to `ended_ms`.
fn list_acceptance_times(output: &Path, started_ms: u64, ended_ms: u64) -> Vec<(u64, u64, String)> {
    let workload = Workload::load(&output.with_file_name("workload")).unwrap();
    let trades = fs::read_to_string(output.join("trades.csv")).unwrap();
    let orders: Vec<_> =
        workload.orders.iter().filter(|order| (started_ms..ended_ms).contains(&order.time_ms)).collect();
    assert!(!orders.is_empty());
    let mut times = Vec::new();
    for order in orders {
        let row = trades.lines().find(|row| row.starts_with(&format!("{},", order.id))).unwrap();
        let accepted_ms = row.split(',').nth(11).unwrap().parse().unwrap_or(u64::MAX);
        times.push((order.time_ms, accepted_ms, row.to_owned()));
    }
    times
}

#[test]
fn select_the_last_warnings_and_lines_of_each_log() {
    let directory = TestDirectory::new();
    let warnings: String = (0..7).map(|index| format!("WARN {index}\nINFO {index}\n")).collect();
    fs::write(directory.get_path("node.log"), warnings).unwrap();
    fs::write(directory.get_path("config.toml"), "ERROR").unwrap();

    let excerpts = support::run_directory::format_log_excerpts(directory.get_root());

    let lines: Vec<_> = excerpts.lines().map(|line| line.split_once("node.log: ").unwrap().1).collect();
    assert_eq!(lines, ["WARN 1", "WARN 2", "WARN 3", "WARN 4", "WARN 5", "WARN 6", "INFO 6"]);
}
