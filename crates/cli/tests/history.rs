//! Backup, restore, archive and pruning at the command line, on one network of real processes.

mod support;

use std::{fs, os::unix::fs::symlink, path::PathBuf, process::Command, thread};

use serde_json::Value;
use vireo_crypto::{Secret, SigningKey};
use vireo_harness::{
    network::Profile,
    sandbox::{create_sandbox_spec, fund_sandbox},
};
use vireo_runtime::{NodeConfig, read_toml, write_key_file, write_toml};

use self::support::{KillOnDrop, TestDirectory, TestNetwork, wait_until};

const GATEWAY: &str = "gateway-client-0";
/// One node of each role that trades.
const RESTORED_NODES: [&str; 6] =
    [GATEWAY, "gateway-dealer-0", "settlement-0", "decision-0-0", "instruction-0-0", "issuer-0"];
const ORDER: &str = "order submit --instrument ZZ0000000016 --side buy --quantity 1000 --mode proven";
const GENESIS: &str = "--genesis net/genesis.json";

impl TestNetwork {
    /// Starts a funded sandbox whose settlement nodes accept acknowledgements from `archiver.key`.
    fn start() -> Self {
        let directory = TestDirectory::for_member("client-1");
        directory.create_network(&create_sandbox_spec(Profile::Small));
        let archiver_secret = Secret::from_bytes([7; 32]);
        write_key_file(directory.get_path("archiver.key"), &archiver_secret).unwrap();
        for index in 0..16 {
            let path = directory.get_path(&format!("net/nodes/settlement-{index}/config.toml"));
            let archiver_keys = vec![SigningKey::from_secret(&archiver_secret).get_public_key()];
            write_toml(&path, &NodeConfig { archiver_keys, ..read_toml(&path).unwrap() }).unwrap();
        }
        let test = directory.start_network();
        test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
        test
    }

    fn settle_trade(&self, order_id: &str) {
        let rows = self.read_json(&format!("{ORDER} --id {order_id} --dealer auto-dealer-1"), 0);
        assert_eq!(rows[0]["status"], "settled");
    }

    /// The exit status depends on the order's.
    fn read_order(&self, order_id: &str) -> Value {
        let output = self.create_command(&format!("order status {order_id} --json")).output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()[0].take()
    }

    fn read_holdings(&self) -> Vec<[Value; 2]> {
        let rows = self.read_json("wallet balances", 0);
        rows.as_array().unwrap().iter().map(|row| [row["asset"].clone(), row["available"].clone()]).collect()
    }

    /// Returns the lowest `field` of `vireo history status`, or zero if a node does not answer.
    fn read_lowest_height(&self, field: &str) -> u64 {
        let rows = self.read_json("history status", 0);
        rows.as_array().unwrap().iter().map(|row| row[field].as_u64().unwrap_or(0)).min().unwrap()
    }

    fn list_files(&self, relative_path: &str) -> Vec<PathBuf> {
        let entries = walkdir::WalkDir::new(self.get_path(relative_path)).into_iter().flatten();
        entries.filter(|entry| entry.file_type().is_file()).map(walkdir::DirEntry::into_path).collect()
    }
}

fn format_config(name: &str) -> String {
    format!("--config net/nodes/{name}/config.toml")
}

/// The order `open` asks a dealer that never answers, so it fails after the backups.
fn back_up_running_nodes(test: &TestNetwork) {
    test.settle_trade("before");
    test.run_vireo(&format!("{ORDER} --id open --dealer dealer-1 --no-wait"));
    for name in RESTORED_NODES {
        let config = format_config(name);
        test.run_vireo(&format!("backup create {config} --output backups/{name}"));
        test.run_vireo(&format!(
            "backup export-keys {config} --output {name}.keys --wrapping-key-file wrapping.key"
        ));
        assert_eq!(test.read_json(&format!("backup verify backups/{name}"), 0)["name"], name);
    }
    let node_key = fs::read_to_string(
        NodeConfig::load(test.network.get_layout().get_config_file(GATEWAY)).unwrap().key_file,
    );
    let node_key = node_key.unwrap();
    for path in test.list_files("backups").into_iter().chain([test.get_path(&format!("{GATEWAY}.keys"))]) {
        assert!(!String::from_utf8_lossy(&fs::read(path).unwrap()).contains(node_key.trim()));
    }
    test.settle_trade("after");
    wait_until(|| {
        test.read_order("open")["detail"] == "a dealer's answer was late, and no other quote could trade"
    });
}

fn refuse_unsafe_restores(test: &TestNetwork) {
    let mut command = test.create_command("backup verify backups/settlement-0");
    assert!(command.env("TMPDIR", test.get_path("absent")).status().unwrap().success());
    let config = format_config("settlement-0");
    test.check_error(
        &format!("backup restore backups/settlement-0 {config}"),
        1,
        "in use by another process",
    );
    test.network.kill_node("settlement-0").unwrap();
    test.check_error(&format!("backup restore backups/settlement-0 {config}"), 1, "is not empty");
    test.check_error(
        &format!("backup restore backups/settlement-0 {}", format_config("settlement-1")),
        1,
        "node_key",
    );
    test.check_error(
        &format!("backup import-keys issuer-0.keys {config} --wrapping-key-file wrapping.key"),
        1,
        "already exists",
    );
    test.check_error(
        &format!("backup import-keys issuer-0.keys {config} --wrapping-key-file archiver.key"),
        1,
        "another wrapping key",
    );

    fs::remove_dir_all(test.network.get_layout().get_data_directory("settlement-0")).unwrap();
    for (file, error) in [
        ("data/ledger/log/0000000000.segment", "differs from its size"),
        ("manifest.json", "valid signature"),
    ] {
        let path = test.get_path(&format!("backups/settlement-0/{file}"));
        let original = fs::read(&path).unwrap();
        let mut damaged = original.clone();
        damaged[original.iter().rposition(u8::is_ascii_digit).unwrap()] ^= 1;
        fs::write(&path, damaged).unwrap();
        test.check_error("backup verify backups/settlement-0", 1, error);
        test.check_error(&format!("backup restore backups/settlement-0 {config}"), 1, error);
        fs::write(path, original).unwrap();
    }
}

fn restore_lost_nodes(test: &TestNetwork) {
    let balances = test.read_holdings();
    let failed_order = test.read_order("open");
    for name in RESTORED_NODES {
        test.network.kill_node(name).unwrap();
        let lost = NodeConfig::load(test.network.get_layout().get_config_file(name)).unwrap();
        test.delete_data(name);
        for path in [Some(lost.key_file), lost.key_share_file, lost.members_file].into_iter().flatten() {
            fs::remove_file(path).unwrap();
        }
        let config = format_config(name);
        test.run_vireo(&format!("backup import-keys {name}.keys {config} --wrapping-key-file wrapping.key"));
        test.run_vireo(&format!("backup restore backups/{name} {config}"));
        test.network.restart_node(name).unwrap();
    }
    test.runtime.block_on(test.network.wait_until_ready()).unwrap();
    assert_eq!(test.read_holdings(), balances);

    // The backup has this order as open.
    assert_eq!(test.read_order("open"), failed_order);
    // The deposits are repeated under their old ids, and every quorum now includes the restored nodes.
    test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
    assert_eq!(test.read_holdings(), balances);
    let paused_nodes = (1..=5).map(|index| format!("settlement-{index}"));
    paused_nodes.clone().for_each(|name| test.network.pause_node(&name).unwrap());
    test.settle_trade("restored");
    paused_nodes.for_each(|name| test.network.resume_node(&name).unwrap());
}

fn archive_and_prune(test: &TestNetwork) {
    let traded_height =
        test.read_json("history archive --output unacknowledged", 0)["height"].as_u64().unwrap();
    wait_until(|| test.read_lowest_height("proof_height") >= traded_height);
    assert_eq!(test.read_lowest_height("pruned_height"), 0);

    let archive = "history archive --output archive --key-file archiver.key";
    let follower = KillOnDrop(test.create_command(&format!("{archive} --follow")).spawn().unwrap());
    wait_until(|| test.read_lowest_height("pruned_height") >= traded_height);
    let first_audit = test.read_json(&format!("audit archive --state audit {GENESIS}"), 0);
    assert_eq!(first_audit["trade_count"], 3);
    drop(follower);
    wait_until(|| test.list_files("net/nodes").iter().all(|path| path.extension() != Some("pack".as_ref())));
    test.settle_trade("pruned");

    test.run_vireo("history export --output partial.bin");
    assert_eq!(test.read_json(&format!("audit partial.bin {GENESIS}"), 3)["unproved_trade_count"], 3);
    test.check_error("history archive --output late", 1, "--allow-gaps");
    test.run_vireo("history export --output whole.bin --archive archive");
    test.run_vireo(archive);
    for history in ["whole.bin", "archive"] {
        assert_eq!(test.read_json(&format!("audit {history} {GENESIS}"), 0)["trade_count"], 4);
    }
    let resumed = test.read_json(&format!("audit archive --state audit {GENESIS}"), 0);
    assert_eq!([&resumed["trade_count"], &resumed["resumed_height"]], [&4.into(), &first_audit["height"]]);
    test.run_vireo("wallet export-seed --output seed.key");
    let restored = test.read_json("wallet restore --seed-file seed.key", 0);
    let bond = restored["balances"].as_array().unwrap().iter().find(|row| row["asset"] == "ZZ0000000016");
    assert_eq!(bond.unwrap()["spendable"], "1000004000.00");
}

/// The export first finds the blocks of `early`, and then those of `archive`. A FIFO holds it at each opening.
fn export_from_an_archive_that_grows_meanwhile(test: &TestNetwork) {
    let [format_file, blocks_link] =
        ["growing/archive.json", "growing/blocks"].map(|path| test.get_path(path));
    ["growing", "exports"].into_iter().for_each(|path| fs::create_dir(test.get_path(path)).unwrap());
    assert!(Command::new("mkfifo").arg(&format_file).status().unwrap().success());
    symlink(test.get_path("early/blocks"), &blocks_link).unwrap();
    let format = test.read_file("archive/archive.json");
    let mut command = test.create_command("history export --output exports/grown.bin --archive growing");
    let mut export = KillOnDrop(command.spawn().unwrap());
    fs::write(&format_file, &format).unwrap();
    wait_until(|| !test.list_files("exports").is_empty());

    fs::remove_file(&blocks_link).unwrap();
    symlink(test.get_path("archive/blocks"), &blocks_link).unwrap();
    thread::spawn(move || fs::write(format_file, format));

    assert!(export.0.wait().unwrap().success());
    assert_eq!(test.read_json(&format!("audit exports/grown.bin {GENESIS}"), 0)["trade_count"], 4);
}

#[test]
fn restore_every_role_and_audit_a_pruned_network() {
    let test = TestNetwork::start();
    test.run_vireo("history archive --output early");
    back_up_running_nodes(&test);
    refuse_unsafe_restores(&test);
    restore_lost_nodes(&test);
    archive_and_prune(&test);
    export_from_an_archive_that_grows_meanwhile(&test);
}
