//! `vireo replay` and `vireo workload generate`, run as a user runs them.

mod support;

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsStr,
    fs,
    path::Path,
    process::Command,
    sync::{Mutex, MutexGuard, PoisonError},
};

use vireo_harness::{
    history::{HistoryRecord, read_history},
    replay::Summary,
};

use self::support::TestDirectory;

const SCENARIO: &str = "settlement_date = 2027-01-29\nchallenge_window_ms = 3000\nresponse_window_ms = 30000\n\
                        quote_timeout_ms = 4000\n";

/// One order for each way in which an order can end.
const WORKLOAD_FILES: [(&str, &str); 6] = [
    ("scenario.toml", SCENARIO),
    ("members.csv", "member_id,role\nD1,dealer\nD2,dealer\nEMPTY,dealer\nC1,client\nC2,client\n"),
    (
        "instruments.csv",
        "instrument_id,kind,currency,base_currency,coupon_percent,coupon_frequency,day_count,issue_date,maturity_date\n\
         NOTE,bond,USD,,4,2,30/360-US,2020-05-15,2030-05-15\n\
         USDJPY,fx,JPY,USD,,,,,\n",
    ),
    (
        "holdings.csv",
        "member_id,asset,amount\nC1,USD,5000000\nC2,USD,10\nD1,NOTE,9000000\nD2,NOTE,9000000\nD2,JPY,900000\n",
    ),
    (
        "orders.csv",
        "order_id,line,time_ms,client_id,instrument_id,side,quantity,limit_price,mode,path_count\n\
         best,1,0,C1,NOTE,buy,900000,100,optimistic,1\n\
         package,1,1000,C1,NOTE,buy,90000,,proven,2\n\
         package,2,1000,C1,USDJPY,sell,100.50,,proven,2\n\
         limit,1,2000,C1,NOTE,buy,1000,99,optimistic,1\n\
         unfunded,1,2000,C2,USDJPY,sell,1000,,optimistic,1\n\
         unquoted,1,2000,C1,NOTE,buy,1000,,optimistic,1\n\
         timeout,1,3000,C1,NOTE,buy,9000,,proven,1\n",
    ),
    (
        "quotes.csv",
        "order_id,line,dealer_id,price,delay_ms\n\
         best,1,D1,99-16+,20\nbest,1,D2,99.75,0\nbest,1,EMPTY,90,0\n\
         package,1,D2,100,0\npackage,2,D2,153.125,0\n\
         limit,1,D1,99.5,0\n\
         unfunded,1,D2,150,0\n\
         timeout,1,D1,98,60000\ntimeout,1,D2,101,0\n",
    ),
];

/// The first six columns of `trades.csv`. The note has accrued 74 days at 4% under 30/360.
const EXPECTED_TRADES: &str = "order_id,line,status,dealer_id,price,cash_amount\n\
                               best,1,settled,D1,99.515625,903040.63\n\
                               package,1,settled,D2,100,90740.00\n\
                               package,2,settled,D2,153.125,15389\n\
                               limit,1,no_trade,,,\n\
                               unfunded,1,unfunded,,,\n\
                               unquoted,1,no_trade,,,\n\
                               timeout,1,settled,D2,101,9164.00\n";

const EXPECTED_BALANCES: [&str; 10] = [
    "C1,JPY,15389",
    "C1,NOTE,999000.00",
    "C1,USD,3996954.87",
    "C2,USD,10.00",
    "D1,NOTE,8100000.00",
    "D1,USD,903040.63",
    "D2,JPY,884611",
    "D2,NOTE,8901000.00",
    "D2,USD,100004.50",
    "member_id,asset,amount",
];

impl TestDirectory {
    fn with_workload() -> Self {
        let directory = Self::new();
        fs::create_dir(directory.get_path("workload")).unwrap();
        for (file_name, text) in WORKLOAD_FILES {
            fs::write(directory.get_path("workload").join(file_name), text).unwrap();
        }
        directory
    }

    fn edit_file(&self, relative_path: &str, old: &str, new: &str) {
        fs::write(self.get_path(relative_path), self.read_file(relative_path).replacen(old, new, 1)).unwrap();
    }

    #[track_caller]
    fn run_python(&self, script: impl AsRef<OsStr>, arguments: &str) {
        let mut command = Command::new("python3");
        let output =
            command.arg(script).args(arguments.split(' ')).current_dir(self.get_root()).output().unwrap();
        let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        assert!(output.status.success(), "{}\n{stdout}{stderr}", output.status);
    }

    fn check_results(&self, output_directory: &str) {
        let trades = self.read_file(&format!("{output_directory}/trades.csv"));
        let trades = trades.lines().map(|line| line.split(',').take(6).collect::<Vec<_>>().join(",") + "\n");
        assert_eq!(trades.collect::<String>(), EXPECTED_TRADES);
        let balances = self.read_file(&format!("{output_directory}/balances.csv"));
        assert_eq!(balances.lines().collect::<BTreeSet<_>>(), EXPECTED_BALANCES.into());
    }
}

/// Stops a network that outlives its command, also after a failed assertion.
struct NetworkGuard<'a>(&'a TestDirectory);

impl Drop for NetworkGuard<'_> {
    fn drop(&mut self) {
        drop(self.0.create_command("network down --directory network").output());
    }
}

/// Keeps two networks from competing for the cores of a small machine.
fn lock_machine() -> MutexGuard<'static, ()> {
    static MACHINE: Mutex<()> = Mutex::new(());
    MACHINE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Checks that the history is complete, and that each receipt verifies against a header recorded once before it.
fn check_history(path: &Path, expected_settled_count: usize) {
    let entries: Vec<_> = read_history(path).unwrap().map(Result::unwrap).collect();
    assert!(entries.is_sorted_by_key(|entry| entry.time_us));
    assert_eq!(entries.last().unwrap().record, HistoryRecord::End);
    let HistoryRecord::Start { genesis, .. } = &entries[0].record else { panic!("expected a start record") };
    let (mut headers, mut settled_order_ids) = (BTreeMap::new(), BTreeSet::new());
    for entry in &entries {
        match &entry.record {
            HistoryRecord::Certificate { height, certificate } => {
                certificate.0.verify(genesis, &mut rand::rng()).unwrap();
                assert_eq!(headers.insert(*height, certificate.0.header), None);
            }
            HistoryRecord::OrderStatus { status, receipt: Some(receipt), .. } => {
                assert_eq!(receipt.compute_record_root(), Some(headers[&receipt.height].record_root));
                assert_eq!(receipt.get_proved_record().is_some(), status.is_final());
                settled_order_ids.extend(status.is_final().then_some(&status.order_id));
            }
            _ => {}
        }
    }
    assert_eq!(settled_order_ids.len(), expected_settled_count);
}

#[test]
fn replay_the_sample_workload_past_the_independent_checker() {
    let tools_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/tools");
    if !tools_directory.exists() {
        assert!(std::env::var_os("CI").is_none(), "{} is missing", tools_directory.display());
        eprintln!("skipped: {} is missing", tools_directory.display());
        return;
    }
    let (_lock, directory) = (lock_machine(), TestDirectory::new());
    let arguments = "workload --rate 2 --seconds 20 --dealers 5 --clients 8 --proven-fraction 0.2";
    directory.run_python(tools_directory.join("make_sample_workload.py"), arguments);
    directory.run_vireo("replay workload --output output");
    let arguments = "workload output --max-miss-share 0.001";
    directory.run_python(tools_directory.join("check_replay.py"), arguments);

    let summary: Summary = serde_json::from_str(&directory.read_file("output/summary.json")).unwrap();
    assert_eq!((summary.settled_count, summary.process_count, summary.best_quote_share), (40, 55, Some(1.0)));
    assert!(summary.cpu_ms_per_trade["settlement"] > 0.0 && summary.peak_memory_bytes["gateway"] > 0);
    check_history(&directory.get_path("output/history.jsonl"), 40);
    assert!(directory.get_path("output/nodes/decision-1-6").is_dir());
    let status = directory.run_with_status("network status --directory output", 1);
    assert!(String::from_utf8_lossy(&status.stdout).contains("\n0 of 49 nodes are ready"));
}

#[test]
fn settle_once_when_replayed_twice_on_a_running_network() {
    let (_lock, directory) = (lock_machine(), TestDirectory::with_workload());
    let _network = NetworkGuard(&directory);
    directory.run_vireo("network up --directory network --workload workload");

    directory.run_vireo("replay workload --output first --network network");
    directory.check_results("first");
    check_history(&directory.get_path("first/history.jsonl"), 3);

    directory.run_vireo("replay workload --output second --network network --speed 100");
    directory.check_results("second");

    directory.edit_file("workload/instruments.csv", ",4,2,", ",5,2,");
    directory.check_error("replay workload --output third --network network", 2, "instrument NOTE");
}

/// A dealer without holdings sells a bond for T+1 and buys it from another client. A third trade is for a later date.
const NETTED_FILES: [(&str, &str); 4] = [
    ("holdings.csv", "member_id,asset,amount\nC1,USD,6000000\nC2,NOTE,5000000\n"),
    (
        "credit.csv",
        "member_id,counterparty_id,currency,max_open_value,max_tenor_days\n\
         C1,EMPTY,USD,6000000,7\nEMPTY,C1,USD,6000000,7\nC2,EMPTY,USD,6000000,7\nEMPTY,C2,USD,6000000,7\n",
    ),
    (
        "orders.csv",
        "order_id,line,time_ms,client_id,instrument_id,side,quantity,limit_price,mode,path_count,tenor,settlement_date\n\
         buy,1,0,C1,NOTE,buy,5000000,,netted,1,,2027-02-01\n\
         sell,1,0,C2,NOTE,sell,5000000,,netted,1,,2027-02-01\n\
         forward,1,0,C1,NOTE,buy,1000,,netted,1,,2027-02-03\n",
    ),
    (
        "quotes.csv",
        "order_id,line,dealer_id,price,delay_ms\nbuy,1,EMPTY,100,0\nsell,1,EMPTY,99.9,0\nforward,1,EMPTY,100,0\n",
    ),
];

#[test]
fn settle_netted_orders_after_a_roll_and_report_them() {
    let (_lock, directory) = (lock_machine(), TestDirectory::with_workload());
    for (file_name, text) in NETTED_FILES {
        fs::write(directory.get_path("workload").join(file_name), text).unwrap();
    }
    directory.edit_file(
        "workload/scenario.toml",
        "= 4000",
        "= 4000\n[[rolls]]\nat_ms = 2000\ndate = 2027-02-01",
    );
    directory.run_vireo("replay workload --output network --profile 1x1x1 --replica-count 1");
    let statuses = directory.read_file("network/obligations.csv");
    let statuses = Vec::from_iter(statuses.lines().skip(1).map(|line| line.split(',').nth(2).unwrap()));
    assert_eq!(statuses, ["settled", "settled", "scheduled"]);
    assert!(directory.read_file("network/balances.csv").contains("EMPTY,USD,5000.00\n"));
    assert!(directory.run_vireo("check network").contains("3 booked trades"));

    let _network = NetworkGuard(&directory);
    directory.run_vireo("network up --directory network");
    let run_as_client =
        |arguments: &str| directory.run_vireo(&format!("{arguments} --network network --member C1"));
    run_as_client("statement --output statement --gateway-orders --confirmations");
    let obligations = directory.read_file("statement/obligations.csv");
    assert!(
        obligations.contains("\nbuy,1,") && obligations.contains(",5000000.00,5042222.22,USD,settled,"),
        "{obligations}"
    );
    assert!(run_as_client("trade list").contains("booked"));
    run_as_client("wallet export-seed --output seed.key");
    let restored = directory.read_json("wallet restore --seed-file seed.key --network network", 0);
    assert_eq!(restored["open_obligations"][0]["settlement_date"], "2027-02-03");
    for (order_id, expected_event) in [("buy", "obligation_settled"), ("forward", "trade_booked")] {
        run_as_client(&format!("receipt export --order {order_id} --output {order_id}.json"));
        let receipt =
            directory.read_json(&format!("receipt verify {order_id}.json --genesis network/genesis.json"), 0);
        assert_eq!(receipt["event"], expected_event);
    }
    let [mut forged, settled] = ["forward.json", "buy.json"]
        .map(|name| serde_json::from_str::<serde_json::Value>(&directory.read_file(name)).unwrap());
    forged["inclusion"] = settled["inclusion"].clone();
    fs::write(directory.get_path("forged.json"), forged.to_string()).unwrap();
    directory.check_error(
        "receipt verify forged.json --genesis network/genesis.json",
        1,
        "NOT a valid receipt",
    );
    run_as_client("trade disclose --order buy --output trade.json");
    let trade = directory
        .read_json("trade verify trade.json --genesis network/genesis.json --market network/market.json", 0);
    assert_eq!([&trade["lines"][0]["mode"], &trade["quotes"][0]["outcome"]], ["netted", "won"]);
    directory.run_vireo("history export --output history.bin --network network");
    assert_eq!(directory.read_json("audit history.bin --genesis network/genesis.json", 0)["trade_count"], 3);
}

#[test]
fn refuse_a_malformed_workload_before_creating_anything() {
    for (file_name, old, new, expected_message) in [
        ("orders.csv", "900000", "9x5", "orders.csv, line 2, column 7 (quantity): "),
        ("orders.csv", "side", "direction", "orders.csv, line 1, column side: "),
        ("quotes.csv", "limit,1,D1", "limit,1,D7", "quotes.csv, line 7, column 3 (dealer_id): "),
        ("holdings.csv", "900000\n", "0.5\n", "holdings.csv, line 6, column 3 (amount): "),
        (
            "instruments.csv",
            "2030-05-15",
            "2030-02-30",
            "instruments.csv, line 2, column 9 (maturity_date): ",
        ),
        ("members.csv", "C2,client", "C2,", "members.csv, line 6, column 2 (role): "),
        ("scenario.toml", "= 4000", "= -1", "scenario.toml, line 4, column 20: "),
        (
            "scenario.toml",
            "4000",
            "4000\n[[false_claims]]\nat_ms = 0\nvenue = 2\ncount = 1",
            "line 7, column 9",
        ),
        (
            "scenario.toml",
            "4000",
            "4000\n[[faults]]\nat_ms = 0\nduration_ms = 1\naction = 'kill'\ncommittee = 'gateway'\nnodes = [3]",
            "nodes must be below the gateway count 3, got 3",
        ),
    ] {
        let directory = TestDirectory::with_workload();
        directory.edit_file(&format!("workload/{file_name}"), old, new);
        directory.check_error("replay workload --output output", 2, expected_message);
        assert!(!directory.get_path("output").exists());
    }
}

#[test]
fn refuse_invalid_arguments() {
    let directory = TestDirectory::with_workload();
    fs::create_dir(directory.get_path("earlier")).unwrap();
    fs::write(directory.get_path("earlier/trades.csv"), "earlier results").unwrap();
    for (arguments, expected_message) in [
        ("replay absent --output output", "cannot read the file"),
        ("replay workload --output output --speed 0", "speed must be"),
        ("replay workload --output output --speed NaN", "speed must be"),
        ("replay workload --output output --network workload", "holds no network"),
        ("replay workload --output workload/orders.csv", "not a directory"),
        ("replay workload --output earlier", "exists already"),
        ("workload generate output --rate 0", "rate must be"),
    ] {
        directory.check_error(arguments, 2, expected_message);
        assert!(!directory.get_path("output").exists());
    }
    assert_eq!(directory.read_file("earlier/trades.csv"), "earlier results");
}

#[test]
fn generate_a_workload_that_loads() {
    let directory = TestDirectory::new();
    directory.run_vireo("workload generate generated --rate 50 --seconds 2 --instruments 30");
    let workload = vireo_workload::Workload::load(&directory.get_path("generated")).unwrap();
    assert_eq!((workload.orders.len(), workload.instruments.len(), workload.members.len()), (100, 30, 3040));
}
