//! `vireo replay` on real processes under every kind of fault.

mod support;

use std::{fs, path::Path};

use vireo_harness::{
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
    directory
        .run_vireo(&format!("workload generate workload --dealers 4 --clients 8 --instruments 20 {options}"));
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
        ("settlement-2", "the disk lacks a vote of this node"),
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

/// Checks that the ledger accepted no order of the period from `started_ms` to `ended_ms` within that period.
fn check_halt(output: &Path, started_ms: u64, ended_ms: u64) {
    let workload = Workload::load(&output.with_file_name("workload")).unwrap();
    let trades = fs::read_to_string(output.join("trades.csv")).unwrap();
    let orders: Vec<_> =
        workload.orders.iter().filter(|order| (started_ms..ended_ms).contains(&order.time_ms)).collect();
    assert!(!orders.is_empty());
    for order in orders {
        let row = trades.lines().find(|row| row.starts_with(&format!("{},", order.id))).unwrap();
        let accepted_ms = row.split(',').nth(11).unwrap().parse().unwrap_or(u64::MAX);
        assert!(accepted_ms >= ended_ms, "the ledger accepted a trade without a quorum: {row}");
    }
}
