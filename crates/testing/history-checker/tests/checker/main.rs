//! The checker passes an honest run, and catches each tampered one under the right promise.

mod account_changes;
mod auctions;
mod deliveries;
mod failures;
mod market_changes;
mod netting;
mod outages;
mod repeated_auctions;
mod run;
mod tampered_history;
mod tampered_ledger;

use std::fs;

use vireo_history_checker::{Promise, Promise::*, Report, Verdict, check_run};

use self::run::Run;

#[track_caller]
fn assert_violation(report: &Report, promise: Promise, expected_message: &str) {
    let violations = &report.get_promise(promise).violations;
    let is_found = violations.iter().any(|message| message.contains(expected_message));
    assert!(is_found && report.has_violation(), "expected {promise:?}: {expected_message}\n{report}");
}

#[test]
fn pass_an_honest_run() {
    let report = Run::new().into_output().check_files();
    for promise in [P1, P2, P3, P4, P5, P6, P8, P9, P10, P11, P12, P13, P15, S2, S3] {
        assert_eq!(report.get_promise(promise).get_verdict(), Verdict::Holds, "{promise:?}\n{report}");
    }
    assert_eq!([P7, S1].map(|promise| report.get_promise(promise).get_verdict()), [Verdict::NotExercised; 2]);
    let get_count = |promise, label| report.get_promise(promise).counts[label];
    assert_eq!(
        (get_count(P2, "trades"), get_count(P5, "challenges"), get_count(P11, "balance reads")),
        (4, 2, 7)
    );
    assert!(report.get_promise(S3).remarks[0].contains("1 with the same notes, 0 with different notes"));
    assert!(report.get_promise(S1).remarks[0].starts_with("at most 3 claims pending"));
    assert!(report.to_string().contains("slowest answer 1000 ms of 3000 ms; honest bonds lost: 0 by venues"));
}

#[test]
fn tolerate_five_lost_disks() {
    let mut output = Run::new().into_output();
    output.logs.truncate(11);
    let report = output.check_files();
    assert!(!report.has_violation() && report.to_string().contains("at least 11 nodes"), "{report}");
}

#[test]
fn report_what_missing_files_leave_unchecked() {
    let mut output = Run::new().into_output();
    output.archive.clear();
    let report = output.check_files();
    assert_eq!(
        [P9, P10].map(|promise| report.get_promise(promise).get_verdict()),
        [Verdict::NotCheckable; 2]
    );
    assert!(!report.has_violation(), "{report}");
}

#[test]
fn catch_a_missing_seed() {
    let output = Run::new().into_output();
    let directory = output.write_files();
    fs::remove_file(directory.join("nodes/gateway/members.json")).unwrap();
    assert_violation(&check_run(directory, directory).unwrap(), P11, "has the seed of account");
}

#[test]
fn name_the_line_of_a_malformed_history() {
    let output = Run::new().into_output();
    let (directory, path) = (output.write_files(), output.directory.path().join("history.jsonl"));
    fs::write(&path, fs::read_to_string(&path).unwrap().replacen("time_zero", "zero", 1)).unwrap();
    let message = format!("{:#}", check_run(directory, directory).unwrap_err());
    assert!(message.contains("history.jsonl: line 2: unknown variant"), "{message}");
}
