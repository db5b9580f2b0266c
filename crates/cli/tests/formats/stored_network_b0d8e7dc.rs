//! A network that commit `b0d8e7dc` created under rules 3 and recovered from six lost settlement disks. It was killed with
//! a pending claim, an unanswered challenge, an open quote and a half-paid coupon, and each gateway's log has a checkpoint.
//!
//! `network-b0d8e7dc.tar.zst` holds the keys of that network. They protect nothing.

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use serde_json::Value;
use vireo_harness::network::{Endpoints, Layout, Network, ReplicaCount};
use vireo_runtime::{Log, read_json, write_json, write_secret_json};

use crate::{
    stored_network::*,
    stored_network_5b38156::start_other_nodes,
    stored_network_47127f6::*,
    support::{KillOnDrop, TestDirectory, TestNetwork, reserve_ports, wait_until},
};

const FIXTURE_FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/network-b0d8e7dc.tar.zst");
/// Rules 3 pay half of 6% on 1,000 to each holder, also in February.
const EXPECTED_COUPON_TOTAL: &str = "60.00";
/// The two trades before the roll cost 996.92 each, and the three after it 1,002.20.
const EXPECTED_CASH: &str = "4899.56";
/// The nodes from `settlement-16` on have taken these indexes.
const LOST_INDEXES: Range<usize> = 10..16;
/// The client of the order `open`, which only `DEALERS[0]` has quoted.
const OPEN_ORDER_CLIENT: &str = "client-3";

fn format_successor(index: usize) -> String {
    format!("settlement-{}", index + LOST_INDEXES.len())
}

fn format_config(name: &str) -> String {
    format!("--config net/nodes/{name}/config.toml")
}

fn wait_until_ready(directory: &TestDirectory) {
    wait_until(|| {
        directory.create_command("network status --directory net").output().unwrap().status.success()
    });
}

/// Starts the settlement nodes of `names` with the clock of [`start_backdated_nodes`].
fn start_settlement_nodes(
    directory: &TestDirectory,
    scratch_directory: &Path,
    names: &[String],
) -> Vec<KillOnDrop> {
    let spawn_node = |name: &String| {
        let mut command = directory.create_command(&format!("faulty-node {} --faults", format_config(name)));
        KillOnDrop(command.arg(scratch_directory.join("faults.json")).spawn().unwrap())
    };
    names.iter().map(spawn_node).collect()
}

/// Replaces [`LOST_INDEXES`] of the running `nodes`, and returns the new committee's processes.
fn recover_committee(
    directory: &TestDirectory,
    scratch_directory: &Path,
    mut nodes: Vec<KillOnDrop>,
    mut ports: Range<u16>,
) -> Vec<KillOnDrop> {
    let survivors = Vec::from_iter((0..LOST_INDEXES.start).map(|index| format!("settlement-{index}")));
    let successors = Vec::from_iter(LOST_INDEXES.map(format_successor));
    nodes.truncate(survivors.len());
    for (index, name) in LOST_INDEXES.zip(&successors) {
        fs::remove_dir_all(directory.get_path(&format!("net/nodes/settlement-{index}/data"))).unwrap();
        let [address, consensus_address] = [(); 2].map(|()| format!("127.0.0.1:{}", ports.next().unwrap()));
        directory.run_vireo(&format!(
            "ceremony create-node --name {name} --role settlement --address {address} --consensus-address {consensus_address}"
        ));
    }
    // The survivors reach the same header.
    thread::sleep(Duration::from_secs(5));
    drop(nodes);
    let run_step = |create_arguments: &dyn Fn(&str) -> String| {
        for name in &survivors {
            directory.run_vireo(&format!("recovery {} {}", create_arguments(name), format_config(name)));
        }
    };
    run_step(&|name| format!("seal --output {name}.seal"));
    directory.run_vireo(&format!(
        "recovery propose --output recovery.json --seals {}.seal --new-nodes {}",
        survivors.join(".seal "),
        successors.join(" ")
    ));
    for index in 0..3 {
        directory.run_vireo(&format!(
            "recovery approve recovery.json --key net/keys/operator-{index}.key {GENESIS} --yes"
        ));
    }
    run_step(&|_| "sign recovery.json".to_owned());
    directory.run_vireo(&format!("recovery sign-offline recovery.json {}", format_config("settlement-10")));
    run_step(&|_| "finish recovery.json".to_owned());
    let [source, target] = ["net/nodes/settlement-0/data/changes.json", "net/changes.json"];
    fs::copy(directory.get_path(source), directory.get_path(target)).unwrap();
    start_settlement_nodes(directory, scratch_directory, &[survivors, successors].concat())
}

/// Sets a control of `member` to its present value `call_count` times. A checkpoint follows 10,000 calls.
fn fill_gateway_log(directory: &TestDirectory, member: &str, call_count: usize) {
    const THREAD_COUNT: usize = 50;
    let send_calls = || {
        for _ in 0..call_count / THREAD_COUNT {
            call_gateway(directory, member, "PUT", "/v1/controls/kill-switch", r#"{"is_on": false}"#);
        }
    };
    thread::scope(|scope| (0..THREAD_COUNT).for_each(|_| _ = scope.spawn(send_calls)));
}

/// Leaves a quote that has won its auction, and that no instruction node submits.
fn open_quote(test: &TestNetwork) {
    (0..7).for_each(|index| test.network.kill_node(&format!("instruction-0-{index}")).unwrap());
    test.run_vireo(&format!(
        "order submit --member {OPEN_ORDER_CLIENT} --id open --instrument {BOND} --side buy --quantity 1000 --dealer {} --no-wait",
        DEALERS[0]
    ));
    let has_reservation = |balance: &Value| balance["asset"] == BOND && balance["reserved"] != "0.00";
    wait_until(|| {
        let balances = call_gateway(test, DEALERS[0], "GET", "/v1/balances", "")["balances"].take();
        balances.as_array().unwrap().iter().any(has_reservation)
    });
}

pub fn regenerate_fixture(executable: PathBuf) {
    let (directory, scratch_directory) = (create_empty_sandbox(executable), tempfile::tempdir().unwrap());
    let (layout, (_reservation, ports)) =
        (Layout::new(&directory.get_path("net")).unwrap(), reserve_ports(12));
    // The claims stay pending while the dealers' gateway reaches its checkpoint.
    let mut genesis: Value = read_json(layout.get_genesis_file()).unwrap();
    genesis["parameters"]["challenge_window_ms"] = 20_000.into();
    write_json(layout.get_genesis_file(), &genesis).unwrap();
    let settlement_nodes = start_backdated_nodes(&directory, &layout, scratch_directory.path());
    let mut other_nodes = start_other_nodes(&directory, &layout);
    wait_until_ready(&directory);
    directory
        .run_vireo(&format!("issuer deposit --id open --to {OPEN_ORDER_CLIENT} --asset USD --amount 2000"));
    let settlement_nodes = recover_committee(&directory, scratch_directory.path(), settlement_nodes, ports);
    wait_until_ready(&directory);

    let mut test = directory.attach_network();
    create_history(&test, |test| {
        distribute_note(test, "6,2,30E/360,2025-08-31,2030-08-31");
        apply_change(test, "roll-date 2027-02-08");
        apply_change(test, "roll-date 2027-03-01");
        test.run_vireo("issuer pay-coupon --instrument NOTE --date 2027-02-28");
        wait_until(|| read_coupon(test) == ["30.00", "1000.00"]);
        test.network.kill_node("issuer-0").unwrap();
        let process = test.create_command(&format!("node {}", format_config(DEALER_GATEWAY))).spawn();
        other_nodes.insert(DEALER_GATEWAY.to_owned(), KillOnDrop(process.unwrap()));
        test.run_vireo(&format!("wallet balances --member {}", DEALERS[0]));
        fill_gateway_log(test, "client-4", 10_000);
        fill_gateway_log(test, DEALERS[1], 8_000);
    });
    // The dealers' gateway has a new process.
    test.network = Network::attach(layout.get_directory()).unwrap();
    open_quote(&test);
    fill_gateway_log(&test, DEALERS[1], 2_000);
    leave_unanswered_challenge(&test);
    drop((settlement_nodes, other_nodes));
    write_fixture(test.get_root(), FIXTURE_FILE);
}

/// Gives the recovery's nodes the entries of the lost ones in `endpoints.json`, so that their ports can move too.
fn unpack_network() -> TestDirectory {
    let directory = unpack_fixture(FIXTURE_FILE);
    let path = directory.get_path("net/endpoints.json");
    let mut endpoints: Value = read_json(&path).unwrap();
    for index in LOST_INDEXES {
        let descriptor_file = format!("net/descriptors/{}.json", format_successor(index));
        let descriptor: Value = read_json(directory.get_path(&descriptor_file)).unwrap();
        for field in ["name", "key"] {
            endpoints["nodes"][index][field] = descriptor["descriptor"][field].clone();
        }
    }
    write_secret_json(path, &endpoints).unwrap();
    directory
}

/// The order's wall time has passed, so it fails, and its quote frees the dealer's notes.
fn check_open_order(test: &TestNetwork) {
    let read_status = || call_gateway(test, OPEN_ORDER_CLIENT, "GET", "/v1/orders/open", "");
    wait_until(|| read_status()["is_final"] == true);
    assert_eq!(read_status()["reason"], "expired");
    for member in [OPEN_ORDER_CLIENT, DEALERS[0]] {
        wait_until(|| {
            let balances = call_gateway(test, member, "GET", "/v1/balances", "")["balances"].take();
            balances.as_array().unwrap().iter().all(|balance| balance["reserved"] == "0.00")
        });
    }
}

#[test]
fn hold_a_checkpoint_of_version_6_in_each_gateway_log_of_b0d8e7dc() {
    const LAST_CHECKPOINT_PART: u8 = 2;
    let directory = unpack_network();
    for gateway in [CLIENT_GATEWAY, &format!("net/nodes/{DEALER_GATEWAY}")] {
        let (_log, mut entries) = Log::open(directory.get_path(&format!("{gateway}/data/log"))).unwrap();
        assert!(
            entries.any(|entry| entry.starts_with(&6u32.to_le_bytes()) && entry[44] == LAST_CHECKPOINT_PART)
        );
    }
}

#[test]
fn open_the_network_of_b0d8e7dc_and_trade_with_one_replica_with_three_and_under_the_latest_rules() {
    let directory = unpack_network();
    directory.run_vireo(&format!("trade verify disclosure.json {GENESIS} --market net/market.json"));
    assert_eq!(directory.read_json(&format!("audit archive {GENESIS}"), 0)["trade_count"], 2);
    Endpoints::save_replica_count(&directory.get_path("net"), ReplicaCount::One).unwrap();
    let test = directory.start_network();

    check_stored_answers(&test);
    assert_eq!(log_on_to_fix(&test, 2), 2);
    check_open_order(&test);
    check_continued_trading(&test, EXPECTED_COUPON_TOTAL, EXPECTED_CASH);
    check_continued_events(&test);

    test.network.stop().unwrap();
    Endpoints::save_replica_count(&test.get_path("net"), ReplicaCount::Three).unwrap();
    let test = test.restart_network();
    assert_eq!(test.list_processes(DEALER_GATEWAY).len(), 3);
    assert_eq!(read_order(&test, "new")["status"], "settled");
    check_balances(&test, EXPECTED_CASH, "5000.00");

    let freeze = "freeze-member client-2";
    test.check_error(&format!("change propose --output refused.json {freeze}"), 2, "requires ledger rules 4");
    check_adoption(&test);
    apply_change(&test, freeze);
    test.network.check_processes().unwrap();
}

#[test]
fn verify_the_signed_recovery_file_of_b0d8e7dc() {
    let directory = unpack_network();
    let recovery: vireo_settlement::Recovery = read_json(directory.get_path("recovery.json")).unwrap();
    let mut genesis = std::sync::Arc::new(read_json(directory.get_path("net/genesis.json")).unwrap());

    recovery.verify(&mut genesis).unwrap();

    assert_eq!(recovery.list_signers(), (0..11).collect());
}

#[test]
fn migrate_the_gateways_of_b0d8e7dc_after_crashes() {
    let test = start_after_gateway_crashes(unpack_network());

    check_stored_answers(&test);
    assert_eq!(log_on_to_fix(&test, 2), 2);
    check_open_order(&test);
    check_continued_trading(&test, EXPECTED_COUPON_TOTAL, EXPECTED_CASH);
    check_continued_events(&test);
}

#[test]
fn restore_a_gateway_backup_of_b0d8e7dc_and_continue_trading() {
    let directory = unpack_network();
    fs::remove_dir_all(directory.get_path(&format!("{CLIENT_GATEWAY}/data"))).unwrap();
    restore_client_gateway(&directory);
    let test = directory.start_network();

    check_stored_answers(&test);
    check_continued_trading(&test, EXPECTED_COUPON_TOTAL, EXPECTED_CASH);
}

/// The controls and the failure come from the copies that the stored settlement nodes hold.
#[test]
fn read_the_registers_of_b0d8e7dc_on_empty_gateway_disks() {
    let directory = unpack_network();
    for gateway in [CLIENT_GATEWAY, &format!("net/nodes/{DEALER_GATEWAY}")] {
        fs::remove_dir_all(directory.get_path(&format!("{gateway}/data"))).unwrap();
    }
    let test = directory.start_network();

    check_stored_answers(&test);
    check_continued_trading(&test, EXPECTED_COUPON_TOTAL, EXPECTED_CASH);
}
