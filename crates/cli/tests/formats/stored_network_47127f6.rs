//! A network that commit `47127f6` created, stopped with a pending claim, an unanswered challenge and a half-paid coupon.
//!
//! `network-47127f6.tar.zst` holds the keys of that network. They protect nothing.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, Instant, SystemTime},
};

use serde_json::{Value, json};
use vireo_harness::network::Layout;

use crate::{
    http::call_api,
    stored_network::*,
    support::{KillOnDrop, TestDirectory, TestNetwork, wait_until},
};

const FIXTURE_FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/network-47127f6.tar.zst");
/// The two trades before the roll cost 996.92 each, and the three after it 997.27.
const EXPECTED_CASH: &str = "4914.35";
pub const DEALER_GATEWAY: &str = "gateway-dealer-0";
pub const CLIENT_GATEWAY: &str = "net/nodes/gateway-client-0";

#[track_caller]
pub fn call_gateway(test: &TestDirectory, member: &str, method: &str, path: &str, body: &str) -> Value {
    let endpoints: Value = serde_json::from_str(&test.read_file("net/endpoints.json")).unwrap();
    let gateways = endpoints["gateways"].as_array().unwrap();
    let gateway = gateways.iter().find(|gateway| gateway["member_id"] == member).unwrap();
    let url = format!("{}{path}", gateway["rest_url"].as_str().unwrap());
    let (status, body) =
        call_api(method, &url, &serde_json::from_value(gateway["token"].clone()).unwrap(), body);
    assert_eq!(status, 200, "{path}: {body}");
    body
}

pub fn change_note(test: &TestNetwork, kind: &str, terms: &str) {
    let header =
        "instrument_id,kind,currency,coupon_percent,coupon_frequency,day_count,issue_date,maturity_date";
    fs::write(test.get_path("note.csv"), format!("{header}\nNOTE,bond,EUR,{terms}\n")).unwrap();
    apply_change(test, &format!("{kind} note.csv"));
}

/// Returns the coupon's paid amount and unpaid face.
pub fn read_coupon(test: &TestNetwork) -> [Value; 2] {
    let rows = test.read_json("issuer distributions --instrument NOTE", 0);
    ["paid_amount", "unpaid_face"].map(|field| rows[0][field].clone())
}

/// Lists a bond with `terms`, deposits it to the client and a dealer, and stops that dealer's gateway.
pub fn distribute_note(test: &TestNetwork, terms: &str) {
    change_note(test, "list-instruments", terms);
    for member in [CLIENT, DEALERS[0]] {
        test.run_vireo(&format!(
            "issuer deposit --id note-{member} --to {member} --asset NOTE --amount 1000"
        ));
    }
    test.network.kill_node(DEALER_GATEWAY).unwrap();
}

/// Pays `amount` to the client, and stops the issuer before it pays the dealer.
pub fn pay_half_of_coupon(test: &TestNetwork, date: &str, amount: &str) {
    test.run_vireo(&format!("issuer pay-coupon --instrument NOTE --date {date}"));
    wait_until(|| read_coupon(test) == [amount, "1000.00"]);
    test.network.kill_node("issuer-0").unwrap();
    test.network.restart_node(DEALER_GATEWAY).unwrap();
    test.run_vireo(&format!("wallet balances --member {}", DEALERS[0]));
}

pub fn submit_failing_order(test: &TestDirectory) -> Value {
    let terms = format!("--instrument {BOND} --side buy --quantity 1000 --limit 90 --dealer {}", DEALERS[0]);
    test.read_json(&format!("order submit --id failed {terms}"), 1)[0].take()
}

fn list_events(test: &TestDirectory, cursor: &str) -> Vec<Value> {
    let page = call_gateway(test, CLIENT, "GET", &format!("/v1/events?cursor={cursor}"), "");
    let mut events = page["items"].as_array().unwrap().clone();
    if !events.is_empty() {
        events.extend(list_events(test, page["next_cursor"].as_str().unwrap()));
    }
    events
}

/// Returns the type, order id and status of each of the client's events after `cursor` that ends an order.
pub fn list_final_events(test: &TestDirectory, cursor: &str) -> Vec<Value> {
    let events = list_events(test, cursor).into_iter().filter(|event| event["is_final"] == true);
    events.map(|event| json!([event["type"], event["order_id"], event["status"]])).collect()
}

/// The rate is corrected after the record time.
fn pay_corrected_coupon(test: &TestNetwork) {
    distribute_note(test, "4,2,30E/360,2025-01-18,2030-01-18");
    apply_change(test, "roll-date 2027-01-18");
    change_note(test, "correct-instruments", "6,2,30E/360,2025-01-18,2030-01-18");
    pay_half_of_coupon(test, "2027-01-18", "30.00");
}

/// Ends with the pending claims of the orders `challenged` and `pending`.
pub fn create_history(test: &TestNetwork, pay_coupon: impl FnOnce(&TestNetwork)) {
    log_on_to_fix(test, 1);
    deposit_cash(test);
    for dealer in DEALERS {
        test.run_vireo(&format!("issuer deposit --id {dealer} --to {dealer} --asset {BOND} --amount 10000"));
    }
    transfer_cash(test);
    call_gateway(test, "client-2", "PUT", "/v1/controls/kill-switch", r#"{"is_on": true}"#);
    let limits = json!({ "instruments": [{ "instrument": BOND, "max_quantity": "1000" }] });
    call_gateway(test, CLIENT, "PUT", "/v1/controls/limits", &limits.to_string());
    submit_order(test, "before-cursor", "--mode proven");
    let cursor = call_gateway(test, CLIENT, "GET", "/v1/events", "")["next_cursor"].take();
    fs::write(test.get_path("cursor"), cursor.as_str().unwrap()).unwrap();
    submit_order(test, "proven", "--mode proven");
    submit_failing_order(test);
    pay_coupon(test);
    wait_until(|| list_final_events(test, cursor.as_str().unwrap()).len() == 2);
    for command in [
        "trade disclose --order proven --output disclosure.json",
        "wallet export-seed --output seed.key",
        "history archive --output archive",
        &format!("backup create --config {CLIENT_GATEWAY}/config.toml --output backup"),
    ] {
        test.run_vireo(command);
    }
    let statement = test.run_vireo("statement --output statement --save-checkpoint checkpoint --json");
    fs::write(test.get_path("statement.json"), statement).unwrap();
    for order_id in ["challenged", "pending"] {
        submit_order(test, order_id, "--mode optimistic --no-wait");
        wait_until(|| read_order(test, order_id)["status"] == "pending");
    }
}

pub fn leave_unanswered_challenge(test: &TestNetwork) {
    let nullifier = read_order(test, "challenged")["nullifier"].take();
    // Nobody remains that could defend the claim.
    test.network.kill_node("gateway-client-0").unwrap();
    for role in ["decision", "instruction"] {
        (0..7).for_each(|index| test.network.kill_node(&format!("{role}-0-{index}")).unwrap());
    }
    test.run_vireo(&format!("trade challenge {} --member {}", nullifier.as_str().unwrap(), DEALERS[0]));
    test.network.kill_node(DEALER_GATEWAY).unwrap();
    wait_until(|| test.run_vireo("trade list --json").contains("challenged"));
}

pub fn regenerate_fixture(executable: PathBuf) {
    write_release_fixture(executable, FIXTURE_FILE, pay_corrected_coupon);
}

/// Creates a stopped sandbox without data, which can start backdated and without the sandbox's thousands of notes.
pub fn create_empty_sandbox(executable: PathBuf) -> TestDirectory {
    let directory = TestDirectory::for_member(CLIENT).with_executable(executable);
    directory.run_vireo("network up --directory net --sandbox --profile 1x1x1");
    directory.run_vireo("network down --directory net");
    for node in fs::read_dir(directory.get_path("net/nodes")).unwrap() {
        let data_directory = node.unwrap().path().join("data");
        if data_directory.exists() {
            fs::remove_dir_all(data_directory).unwrap();
        }
    }
    directory
}

pub fn write_release_fixture(executable: PathBuf, fixture_file: &str, pay_coupon: fn(&TestNetwork)) {
    let directory = create_empty_sandbox(executable);
    let (layout, scratch_directory) =
        (Layout::new(&directory.get_path("net")).unwrap(), tempfile::tempdir().unwrap());
    let settlement_nodes = start_backdated_nodes(&directory, &layout, scratch_directory.path());
    let test = directory.start_network();
    create_history(&test, pay_coupon);
    leave_unanswered_challenge(&test);
    drop(settlement_nodes);
    test.network.stop().unwrap();
    write_fixture(test.get_root(), fixture_file);
}

pub fn check_stored_answers(test: &TestNetwork) {
    assert_eq!(call_gateway(test, "client-2", "GET", "/v1/controls", "")["is_kill_switch_on"], true);
    let controls = call_gateway(test, CLIENT, "GET", "/v1/controls", "");
    assert_eq!(controls["limits"]["instruments"][0]["max_quantity"], "1000.00");
    let failure = call_gateway(test, CLIENT, "GET", "/v1/orders/failed", "");
    assert_eq!(json!([failure["reason"], failure["is_final"]]), json!(["no_trade", true]));
    assert_eq!(submit_failing_order(test)["status"], "no_trade");
    let stored: Value = serde_json::from_str(&test.read_file("statement.json")).unwrap();
    test.run_vireo(&format!("statement --output repeated --height {}", stored["closing_height"]));
    for file in ["blotter.csv", "balances.csv", "semt.002.xml"] {
        assert_eq!(test.read_file(&format!("repeated/{file}")), test.read_file(&format!("statement/{file}")));
    }
    let files = ["movements.csv", "camt.053.xml"];
    let [movements, cash_statement] = files.map(|file| test.read_file(&format!("statement/{file}")));
    assert_eq!(
        files.map(|file| test.read_file(&format!("repeated/{file}"))),
        convert_coupon(&movements, &cash_statement)
    );
}

/// Gives the one coupon of a stored statement its own kind and transaction code, instead of a deposit's.
fn convert_coupon(movements: &str, cash_statement: &str) -> [String; 2] {
    let entry = cash_statement.split("<Ntry>").find(|entry| entry.contains("<EndToEndId>coupon-")).unwrap();
    let reference = entry.split_once("<AcctSvcrRef>").unwrap().1.split_once('<').unwrap().0;
    let converted_entry =
        entry.replace(">PMNT<", ">SECU<").replace(">RCDT<", ">CUST<").replace(">OTHR<", ">INTR<");
    [
        movements.replacen(&format!(",deposit,{reference},"), &format!(",coupon,{reference},"), 1),
        cash_statement.replacen(entry, &converted_entry, 1),
    ]
}

pub fn check_continued_trading(test: &TestNetwork, expected_coupon_total: &str, expected_cash: &str) {
    for order_id in ["challenged", "pending"] {
        let read_status = || call_gateway(test, CLIENT, "GET", &format!("/v1/orders/{order_id}"), "");
        wait_until(|| read_status()["is_final"] == true);
        assert_eq!(read_status()["status"], "settled");
    }
    wait_until(|| read_coupon(test)[1] == "0.00");
    assert_eq!(read_coupon(test)[0], expected_coupon_total);
    // The stored ids are in use, so only the last of these commands has an effect.
    deposit_cash(test);
    transfer_cash(test);
    for order_id in ["proven", "new"] {
        assert_eq!(submit_order(test, order_id, "--mode proven")["status"], "settled");
    }
    check_balances(test, expected_cash, "5000.00");
    assert_eq!(test.read_json("statement --output next --after-checkpoint checkpoint", 0)["trade_count"], 3);
    test.run_vireo("history archive --output archive");
    assert_eq!(test.read_json(&format!("audit archive {GENESIS}"), 0)["trade_count"], 5);
    test.network.check_processes().unwrap();
}

pub fn check_continued_events(test: &TestNetwork) {
    wait_until(|| list_final_events(test, &test.read_file("cursor")).len() >= 5);
    let mut events = list_final_events(test, &test.read_file("cursor"));
    events.sort_by_key(Value::to_string);
    assert_eq!(events[0], json!(["order", "failed", "failed"]));
    assert_eq!(
        events[1..],
        ["challenged", "new", "pending", "proven"].map(|id| json!(["trade", id, "settled"]))
    );
    let mut later_events = list_events(test, "start");
    // The stored blocks are backdated, so these show that both claims and the challenge were open.
    later_events.retain(|event| event["type"] == "trade" && event["time"].as_str() > Some("2025-01-02"));
    let count_events = |status| later_events.iter().filter(|event| event["status"] == status).count();
    assert_eq!(count_events("settled"), 3, "{later_events:?}");
    assert!(count_events("defended") > 0, "{later_events:?}");
    test.run_vireo("trade disclose --order pending --output pending.json");
    test.run_vireo(&format!("trade verify pending.json {GENESIS} --market net/market.json"));
}

/// Restores the stored backup, and checks that the command names exactly the controls that it brings back.
pub fn restore_client_gateway(directory: &TestDirectory) {
    let output =
        directory.run_with_status(&format!("backup restore backup --config {CLIENT_GATEWAY}/config.toml"), 0);
    let stderr = String::from_utf8(output.stderr).unwrap();
    let reports =
        stderr.lines().filter_map(|line| Some(line.split_once("controls of ")?.1.split_once('.')?.0));
    assert_eq!(
        BTreeSet::from_iter(reports),
        ["client-1: kill switch off, own limits", "client-2: kill switch on, default limits"].into()
    );
}

/// Adopts the latest rules while a claim of the stored rules is pending, and trades under them.
pub fn check_adoption(test: &TestNetwork) {
    submit_order(test, "straddling", "--mode optimistic --no-wait");
    wait_until(|| read_order(test, "straddling")["status"] == "pending");
    adopt_rules(test);
    assert_eq!(submit_order(test, "adopted", "--mode proven")["status"], "settled");
    wait_until(|| read_order(test, "straddling")["status"] == "settled");
    test.run_vireo("history archive --output archive");
    assert_eq!(test.read_json(&format!("audit archive {GENESIS}"), 0)["trade_count"], 7);
}

/// Returns the size and modification time of each file below `directory`.
fn list_file_versions(directory: &Path) -> BTreeSet<(PathBuf, u64, Option<SystemTime>)> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let list_versions = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_file() => {
            [(entry.path(), metadata.len(), metadata.modified().ok())].into()
        }
        _ => list_file_versions(&entry.path()),
    };
    entries.flat_map(list_versions).collect()
}

/// Starts the replicas of gateway `name` without the network, and kills them once their files have changed `change_count`
/// times, or have not changed for `timeout`. Returns the number of changes.
fn crash_gateway(layout: &Layout, name: &str, change_count: usize, timeout: Duration) -> usize {
    let names = layout.list_processes(name);
    let list_versions = || {
        let directories = names.iter().map(|name| layout.get_node_directory(name).join("data"));
        BTreeSet::from_iter(directories.flat_map(|directory| list_file_versions(&directory)))
    };
    let spawn_replica = |name: &String| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_vireo"));
        KillOnDrop(command.args(["node", "--config"]).arg(layout.get_config_file(name)).spawn().unwrap())
    };
    let mut versions = list_versions();
    let _processes = Vec::from_iter(names.iter().map(spawn_replica));
    let wait_for_change = |_: &usize| {
        let started_at = Instant::now();
        while started_at.elapsed() < timeout {
            let previous_versions = std::mem::replace(&mut versions, list_versions());
            if versions != previous_versions {
                return true;
            }
            thread::sleep(Duration::from_micros(200));
        }
        false
    };
    (0..change_count).take_while(wait_for_change).count()
}

/// Starts the network after both gateways have crashed at several points of their migration.
pub fn start_after_gateway_crashes(directory: TestDirectory) -> TestNetwork {
    directory.start_network_with(|network| {
        for name in ["gateway-client-0", DEALER_GATEWAY] {
            assert_eq!(crash_gateway(network.get_layout(), name, 1, Duration::from_secs(120)), 1);
            for change_count in [1, 2, 3, 5, 8, 13, 21, 34] {
                crash_gateway(network.get_layout(), name, change_count, Duration::from_secs(3));
            }
        }
        Ok(())
    })
}

#[test]
fn migrate_the_gateways_of_47127f6_after_crashes() {
    let test = start_after_gateway_crashes(unpack_fixture(FIXTURE_FILE));

    check_stored_answers(&test);
    assert_eq!(log_on_to_fix(&test, 2), 2);
    check_continued_trading(&test, "60.00", EXPECTED_CASH);
    check_continued_events(&test);
}

#[test]
fn open_the_network_of_47127f6_and_continue_trading() {
    let directory = unpack_fixture(FIXTURE_FILE);
    directory.run_vireo(&format!("trade verify disclosure.json {GENESIS} --market net/market.json"));
    let test = directory.start_network();

    check_stored_answers(&test);
    assert_eq!(log_on_to_fix(&test, 2), 2);
    check_continued_trading(&test, "60.00", EXPECTED_CASH);
    check_continued_events(&test);
    check_adoption(&test);
}

#[test]
fn restore_a_gateway_backup_of_47127f6_and_continue_trading() {
    let directory = unpack_fixture(FIXTURE_FILE);
    fs::remove_dir_all(directory.get_path(&format!("{CLIENT_GATEWAY}/data"))).unwrap();
    restore_client_gateway(&directory);
    let test = directory.start_network();

    check_stored_answers(&test);
    check_continued_trading(&test, "60.00", EXPECTED_CASH);
}
