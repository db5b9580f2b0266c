//! A network that release 0.1, commit `5b38156`, created, killed with a pending claim and an unanswered challenge. That
//! release pays no coupons.
//!
//! `network-5b38156.tar.zst` holds the keys of that network. They protect nothing.

use std::{collections::BTreeMap, fs, path::PathBuf};

use serde_json::json;
use vireo_harness::network::Layout;

use crate::{
    stored_network::*,
    stored_network_47127f6::*,
    support::{KillOnDrop, TestDirectory, TestNetwork, wait_until},
};

const FIXTURE_FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/network-5b38156.tar.zst");
/// Five trades cost 996.92 each, and the transfer 100.
const EXPECTED_CASH: &str = "4915.40";

/// Starts every node but the settlement nodes, since this build's harness cannot reach those of that release.
pub fn start_other_nodes(directory: &TestDirectory, layout: &Layout) -> BTreeMap<String, KillOnDrop> {
    let entries = fs::read_dir(directory.get_path("net/nodes")).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let spawn_node = |name: String| {
        let process = directory.create_command("node --config").arg(layout.get_config_file(&name)).spawn();
        (name, KillOnDrop(process.unwrap()))
    };
    names.filter(|name| !name.starts_with("settlement-")).map(spawn_node).collect()
}

fn create_history(directory: &TestDirectory, mut nodes: BTreeMap<String, KillOnDrop>) {
    deposit_cash(directory);
    for dealer in DEALERS {
        directory
            .run_vireo(&format!("issuer deposit --id {dealer} --to {dealer} --asset {BOND} --amount 10000"));
    }
    transfer_cash(directory);
    call_gateway(directory, "client-2", "PUT", "/v1/controls/kill-switch", r#"{"is_on": true}"#);
    submit_order(directory, "before-cursor", "--mode proven");
    wait_until(|| list_final_events(directory, "start").iter().any(|event| event[1] == "before-cursor"));
    let cursor = call_gateway(directory, CLIENT, "GET", "/v1/events", "")["next_cursor"].take();
    fs::write(directory.get_path("cursor"), cursor.as_str().unwrap()).unwrap();
    submit_order(directory, "proven", "--mode proven");
    submit_failing_order(directory);
    wait_until(|| list_final_events(directory, cursor.as_str().unwrap()).len() == 2);
    directory.run_vireo("wallet export-seed --output seed.key");
    directory.run_vireo("history archive --output archive");
    directory.run_vireo(&format!("backup create --config {CLIENT_GATEWAY}/config.toml --output backup"));
    for order_id in ["challenged", "pending"] {
        submit_order(directory, order_id, "--mode optimistic --no-wait");
        wait_until(|| read_order(directory, order_id)["status"] == "pending");
    }
    let nullifier = read_order(directory, "challenged")["nullifier"].take();
    // Nobody remains that could defend the claim.
    nodes.retain(|name, _| name == DEALER_GATEWAY);
    directory.run_vireo(&format!("trade challenge {} --member {}", nullifier.as_str().unwrap(), DEALERS[0]));
    drop(nodes);
    wait_until(|| directory.run_vireo("trade list --json").contains("challenged"));
}

pub fn regenerate_fixture(executable: PathBuf) {
    let (directory, scratch_directory) = (create_empty_sandbox(executable), tempfile::tempdir().unwrap());
    let layout = Layout::new(&directory.get_path("net")).unwrap();
    let settlement_nodes = start_backdated_nodes(&directory, &layout, scratch_directory.path());
    create_history(&directory, start_other_nodes(&directory, &layout));
    drop(settlement_nodes);
    write_fixture(directory.get_root(), FIXTURE_FILE);
}

fn check_trading_after_upgrade(test: &TestNetwork) {
    assert_eq!(call_gateway(test, "client-2", "GET", "/v1/controls", "")["is_kill_switch_on"], true);
    let failure = call_gateway(test, CLIENT, "GET", "/v1/orders/failed", "");
    assert_eq!(json!([failure["reason"], failure["is_final"]]), json!(["no_trade", true]));
    for order_id in ["challenged", "pending"] {
        let read_status = || call_gateway(test, CLIENT, "GET", &format!("/v1/orders/{order_id}"), "");
        wait_until(|| read_status()["is_final"] == true);
        assert_eq!(read_status()["status"], "settled");
    }
    adopt_rules(test);
    // The stored ids are in use, so only the last of these commands has an effect.
    deposit_cash(test);
    transfer_cash(test);
    for (order_id, options) in [("proven", "--mode proven"), ("new", "--limit 101")] {
        assert_eq!(submit_order(test, order_id, options)["status"], "settled");
    }
    check_balances(test, EXPECTED_CASH, "5000.00");
    test.run_vireo("history archive --output archive");
    assert_eq!(test.read_json(&format!("audit archive {GENESIS}"), 0)["trade_count"], 5);
    test.network.check_processes().unwrap();
}

#[test]
fn open_the_network_of_5b38156_and_continue_trading() {
    let test = unpack_fixture(FIXTURE_FILE).start_network();

    check_trading_after_upgrade(&test);
    check_continued_events(&test);
}

#[test]
fn migrate_the_gateways_of_5b38156_after_crashes() {
    let test = start_after_gateway_crashes(unpack_fixture(FIXTURE_FILE));

    check_trading_after_upgrade(&test);
    check_continued_events(&test);
}

#[test]
fn restore_a_gateway_backup_of_5b38156_and_continue_trading() {
    let directory = unpack_fixture(FIXTURE_FILE);
    fs::remove_dir_all(directory.get_path(&format!("{CLIENT_GATEWAY}/data"))).unwrap();
    directory.run_vireo(&format!("backup restore backup --config {CLIENT_GATEWAY}/config.toml"));

    check_trading_after_upgrade(&directory.start_network());
}
