//! Backup, restore, archive and pruning at the command line, on one network of real processes.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Child, Command, Output},
    thread,
    time::{Duration, Instant},
};

use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use vireo_crypto::{Secret, SigningKey};
use vireo_harness::{
    network::{Network, Profile, create_network},
    sandbox::{create_sandbox_spec, fund_sandbox},
};
use vireo_runtime::{NodeConfig, read_toml, write_key_file, write_toml};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_vireo");
const TIMEOUT: Duration = Duration::from_secs(120);
const GATEWAY: &str = "gateway-client-0";
/// One node of each role that trades.
const RESTORED_NODES: [&str; 6] =
    [GATEWAY, "gateway-dealer-0", "settlement-0", "decision-0-0", "instruction-0-0", "issuer-0"];
const ORDER: &str = "order submit --instrument ZZ0000000016 --side buy --quantity 1000 --mode proven";
const GENESIS: &str = "--genesis net/genesis.json";

/// The fields are dropped in order: the network, its directory.
struct TestNetwork {
    runtime: Runtime,
    network: Network,
    directory: TempDir,
}

struct KillOnDrop(Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[track_caller]
fn wait_until(mut is_true: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_true() {
        assert!(Instant::now() < deadline, "the condition does not hold within {TIMEOUT:?}");
        thread::sleep(Duration::from_millis(100));
    }
}

impl TestNetwork {
    /// Starts a funded sandbox whose settlement nodes accept acknowledgements from `archiver.key`.
    fn start() -> Self {
        let (directory, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
        let (network_directory, executable) = (directory.path().join("net"), Path::new(EXECUTABLE));
        runtime
            .block_on(create_network(&network_directory, &create_sandbox_spec(Profile::Small), executable))
            .unwrap();
        let archiver_secret = Secret::from_bytes([7; 32]);
        write_key_file(directory.path().join("archiver.key"), &archiver_secret).unwrap();
        for index in 0..16 {
            let path = network_directory.join(format!("nodes/settlement-{index}/config.toml"));
            let archiver_keys = vec![SigningKey::from_secret(&archiver_secret).get_public_key()];
            write_toml(&path, &NodeConfig { archiver_keys, ..read_toml(&path).unwrap() }).unwrap();
        }
        let network = runtime.block_on(Network::start(&network_directory, executable)).unwrap();
        runtime.block_on(fund_sandbox(&network)).unwrap();
        Self { runtime, network, directory }
    }

    fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split(' ')).envs([("VIREO_NETWORK", "net"), ("VIREO_MEMBER", "client-1")]);
        command.current_dir(&self.directory);
        command
    }

    fn run_vireo(&self, arguments: &str, expected_status: i32) -> Output {
        let output = self.create_command(arguments).output().unwrap();
        let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        assert_eq!(output.status.code(), Some(expected_status), "vireo {arguments}\n{stdout}{stderr}");
        output
    }

    fn read_json(&self, arguments: &str, expected_status: i32) -> Value {
        serde_json::from_slice(&self.run_vireo(&format!("{arguments} --json"), expected_status).stdout)
            .unwrap()
    }

    fn check_error(&self, arguments: &str, expected_text: &str) {
        let stderr = String::from_utf8(self.run_vireo(arguments, 1).stderr).unwrap();
        assert!(stderr.contains(expected_text), "vireo {arguments}: {stderr}");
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
    test.run_vireo(&format!("{ORDER} --id open --dealer dealer-1 --no-wait"), 0);
    for name in RESTORED_NODES {
        let config = format_config(name);
        test.run_vireo(&format!("backup create {config} --output backups/{name}"), 0);
        test.run_vireo(
            &format!("backup export-keys {config} --output {name}.keys --wrapping-key-file wrapping.key"),
            0,
        );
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
    wait_until(|| test.read_order("open")["detail"] == "no quote within the limit");
}

fn refuse_unsafe_restores(test: &TestNetwork) {
    let config = format_config("settlement-0");
    test.check_error(&format!("backup restore backups/settlement-0 {config}"), "in use by another process");
    test.network.kill_node("settlement-0").unwrap();
    test.check_error(&format!("backup restore backups/settlement-0 {config}"), "is not empty");
    test.check_error(
        &format!("backup restore backups/settlement-0 {}", format_config("settlement-1")),
        "node_key",
    );
    test.check_error(
        &format!("backup import-keys issuer-0.keys {config} --wrapping-key-file wrapping.key"),
        "already exists",
    );
    test.check_error(
        &format!("backup import-keys issuer-0.keys {config} --wrapping-key-file archiver.key"),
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
        test.check_error("backup verify backups/settlement-0", error);
        test.check_error(&format!("backup restore backups/settlement-0 {config}"), error);
        fs::write(path, original).unwrap();
    }
}

fn restore_lost_nodes(test: &TestNetwork) {
    let balances = test.read_holdings();
    for name in RESTORED_NODES {
        test.network.kill_node(name).unwrap();
        let lost = NodeConfig::load(test.network.get_layout().get_config_file(name)).unwrap();
        fs::remove_dir_all(lost.data_directory).unwrap();
        for path in [Some(lost.key_file), lost.key_share_file, lost.members_file].into_iter().flatten() {
            fs::remove_file(path).unwrap();
        }
        let config = format_config(name);
        test.run_vireo(
            &format!("backup import-keys {name}.keys {config} --wrapping-key-file wrapping.key"),
            0,
        );
        test.run_vireo(&format!("backup restore backups/{name} {config}"), 0);
        test.network.restart_node(name).unwrap();
    }
    test.runtime.block_on(test.network.wait_until_ready()).unwrap();
    assert_eq!(test.read_holdings(), balances);

    // A second auction would end in `no_trade` again.
    wait_until(|| test.read_order("open")["status"] != "open");
    assert_eq!(test.read_order("open")["status"], "refused");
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
    assert_eq!(test.read_json(&format!("audit archive {GENESIS}"), 0)["trade_count"], 3);
    drop(follower);
    wait_until(|| test.list_files("net/nodes").iter().all(|path| path.extension() != Some("pack".as_ref())));
    test.settle_trade("pruned");

    test.run_vireo("history export --output partial.bin", 0);
    assert_eq!(test.read_json(&format!("audit partial.bin {GENESIS}"), 3)["unproved_trade_count"], 3);
    test.check_error("history archive --output late", "--allow-gaps");
    test.run_vireo("history export --output whole.bin --archive archive", 0);
    test.run_vireo(archive, 0);
    for history in ["whole.bin", "archive"] {
        assert_eq!(test.read_json(&format!("audit {history} {GENESIS}"), 0)["trade_count"], 4);
    }
    test.run_vireo("wallet export-seed --output seed.key", 0);
    let restored = test.read_json("wallet restore --seed-file seed.key", 0);
    let bond = restored["balances"].as_array().unwrap().iter().find(|row| row["asset"] == "ZZ0000000016");
    assert_eq!(bond.unwrap()["spendable"], "1000004000.00");
}

#[test]
fn restore_every_role_and_audit_a_pruned_network() {
    let test = TestNetwork::start();
    back_up_running_nodes(&test);
    refuse_unsafe_restores(&test);
    restore_lost_nodes(&test);
    archive_and_prune(&test);
}
