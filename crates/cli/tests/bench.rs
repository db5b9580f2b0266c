//! `vireo bench`, run as a user runs it.

mod support;

use std::fs;

use serde_json::Value;

use self::support::TestDirectory;

/// Every claim is challenged, and one settlement node is paused.
const SCENARIO: &str = "settlement_date = 2027-01-29\nchallenge_window_ms = 5000\nresponse_window_ms = 60000\n\
                        quote_timeout_ms = 10000\n\
                        [[challenge_floods]]\nat_ms = 0\nduration_ms = 60000\nfraction = 1.0\n\
                        [[faults]]\nat_ms = 1000\nduration_ms = 1000\naction = \"pause\"\n\
                        committee = \"settlement\"\nnodes = [3]\n";

#[test]
fn measure_one_rate_and_keep_only_the_report() {
    let directory = TestDirectory::new();
    fs::write(directory.get_path("scenario.toml"), SCENARIO).unwrap();
    let arguments = "bench --output output --rate 5 --seconds 4 --dealers 3 --clients 5 --instruments 6 \
                     --scenario scenario.toml";
    let summary = directory.run_vireo(arguments);
    assert!(summary.starts_with("Profile small. 5/s for 4 s") && summary.lines().count() == 1, "{summary}");

    let output_directory = directory.get_path("output");
    assert_eq!(fs::read_dir(&output_directory).unwrap().count(), 2);
    let result: Value =
        serde_json::from_slice(&fs::read(output_directory.join("bench.json")).unwrap()).unwrap();
    let run = &result["runs"][0];
    let checks = run["checks"].as_object().unwrap();
    assert!(checks.len() == 7 && checks.values().all(|check| check["violation_count"] == 0), "{checks:?}");
    assert_eq!(checks["winner"]["checked_count"], 20);
    let samples = run["series"]["orders"].as_array().unwrap();
    for field in ["offered_count", "accepted_count", "settled_count"] {
        assert_eq!(samples.iter().map(|sample| sample[field].as_u64().unwrap()).sum::<u64>(), 20, "{field}");
    }
    assert_eq!(samples.last().unwrap()["pending_claim_count"], 0);
    assert!(run["measurement"]["slowest_defence_ms"].is_number());

    let report = fs::read_to_string(output_directory.join("report.html")).unwrap();
    assert!(report.contains("Pause of settlement-3") && report.contains("100% of claims challenged"));
    assert!(["<script", "src=", "href=", "url("].iter().all(|reference| !report.contains(reference)));

    directory.run_with_status(arguments, 2);
    assert_eq!(fs::read_to_string(output_directory.join("report.html")).unwrap(), report);
}

/// The clients' active replica is paused, and later wiped.
const TAKEOVER_SCENARIO: &str = r#"
settlement_date = 2027-01-29
challenge_window_ms = 1000
response_window_ms = 5000
quote_timeout_ms = 5000
faults = [
    { at_ms = 100, duration_ms = 1500, action = "pause", committee = "gateway", nodes = [2], replica = "active" },
    { at_ms = 2500, duration_ms = 0, action = "wipe", committee = "gateway", nodes = [2], replica = "active" },
]
"#;

/// The command itself fails if an order is lost, an event is repeated or a FIX number is reused.
#[test]
fn settle_every_order_of_each_api_across_takeovers() {
    let directory = TestDirectory::new();
    fs::write(directory.get_path("scenario.toml"), TAKEOVER_SCENARIO).unwrap();
    let output = directory
        .run_vireo("bench-api --api rest,fix --rounds 1 --rate 30 --seconds 4 --replica-count 3 --scenario scenario.toml");

    assert_eq!(output.matches(" of gateway-client-0.").count(), 4, "{output}");
    for api in ["rest", "fix"] {
        let mut rows = output.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
        let row = rows.find(|row| row.get(1) == Some(&api)).unwrap();
        let [order_count, settled_count, worse_quote_count, gap_ms] =
            [2, 3, 4, 5].map(|index| row[index].parse::<f64>().unwrap());
        assert!(order_count > 0.0 && settled_count == order_count && worse_quote_count == 0.0, "{output}");
        // An election takes at least this long.
        assert!(gap_ms >= 150.0, "{output}");
    }
}

#[test]
fn refuse_invalid_options_before_writing_anything() {
    let directory = TestDirectory::new();
    for (arguments, expected_message) in [
        ("--rate 0", "rate must be from 1"),
        ("--seconds 0", "seconds must be from 1"),
        ("--rate 10 --start-rate 20", "cannot be used with"),
        ("--min-rate 30 --max-rate 20", "min_rate must be from 1 to max_rate 20, got 30"),
        ("--precision NaN", "precision must be from"),
        ("--scenario absent.toml", "absent.toml"),
    ] {
        directory.check_error(&format!("bench --output output {arguments}"), 2, expected_message);
    }
    assert!(!directory.get_path("output").exists());
}
