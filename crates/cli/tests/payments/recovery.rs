//! Payments and the issuer's book on real processes that are killed, rolled back, wiped, restored or duplicated.

use std::{
    fs,
    io::{self, BufRead, BufReader},
    process::Stdio,
};

use serde_json::json;
use vireo_runtime::{NodeConfig, read_toml, write_toml};

use crate::{
    GATEWAY, ISSUER, select_fields,
    support::{KillOnDrop, TestNetwork, wait_until},
};

const DEPOSIT: &str = "issuer deposit --id D1 --to client-1 --asset USD --amount 70";
const TRANSFER: &str = "wallet transfer --id T1 --to client-2 --asset USD --amount 1";
const WITHDRAWAL: &str = "wallet withdraw --id W1 --asset USD --amount 30";
const TOP_UP: &str = "issuer top-up-bond --id B1 --account venue-0 --amount 5";

impl TestNetwork {
    /// Starts a process with the key of node `name`, and with another data directory and other ports.
    fn start_copy(&self, name: &str) -> KillOnDrop {
        let original: NodeConfig = read_toml(self.network.get_layout().get_config_file(name)).unwrap();
        let config = NodeConfig {
            data_directory: "copy".into(),
            listen_address: "127.0.0.1:0".parse().unwrap(),
            rest_listen_address: None,
            fix_listen_address: None,
            metrics_listen_address: None,
            console_listen_address: None,
            log_file: None,
            replica_index: None,
            replica_addresses: Vec::new(),
            replica_listen_address: None,
            shared_rest_address: None,
            shared_fix_address: None,
            ..original
        };
        let path = format!("net/nodes/{name}/copy.toml");
        write_toml(self.get_path(&path), &config).unwrap();
        KillOnDrop(
            self.create_command(&format!("node --config {path}")).stderr(Stdio::piped()).spawn().unwrap(),
        )
    }
}

#[test]
fn keep_the_meaning_of_every_id_after_a_restore_and_a_wipe() {
    let test = TestNetwork::start();
    let format_config = |name| format!("--config net/nodes/{name}/config.toml");
    for name in [GATEWAY, ISSUER] {
        test.run_vireo(&format!("backup create {} --output {name}", format_config(name)));
    }
    let run_operations = || [DEPOSIT, TRANSFER, WITHDRAWAL, TOP_UP].map(|command| test.read_json(command, 0));
    let (expected_replies, expected_supply) = (run_operations(), test.read_json("issuer supply", 0));

    for is_restored in [true, false] {
        for name in [GATEWAY, ISSUER] {
            let restore = format!("backup restore {name} {}", format_config(name));
            test.replace_data(name, || drop(is_restored.then(|| test.run_vireo(&restore))));
        }
        for (command, original, replacement) in [
            (TRANSFER, "amount 1", "amount 5000000"),
            (TRANSFER, "client-2", "client-3"),
            (TRANSFER, "USD", "EUR"),
            (WITHDRAWAL, "30", "31"),
            (WITHDRAWAL, "W1", "T1"),
        ] {
            test.check_error(&command.replace(original, replacement), 1, "is in use with other arguments");
        }
        for (command, original, replacement) in [
            (DEPOSIT, "70", "71"),
            (DEPOSIT, "client-1", "client-2"),
            (TOP_UP, "5", "6"),
            (TOP_UP, "venue-0", GATEWAY),
            (TOP_UP, "B1", "D1"),
        ] {
            test.check_error(
                &command.replace(original, replacement),
                1,
                "already used for a different issuance",
            );
        }
        assert_eq!(run_operations(), expected_replies);
        assert_eq!(test.read_json("issuer supply", 0), expected_supply);

        let movements = test.read_json("issuer movements", 0);
        assert_eq!(
            select_fields(&movements, ["kind", "member", "asset", "amount", "id"]).last_chunk().unwrap(),
            &[
                json!(["deposit", "client-1", "USD", "70.00", "D1"]),
                json!(["withdrawal", "client-1", "USD", "30.00", "W1"])
            ]
        );
        let expected_events = [
            json!(["deposit", "D1", "USD", "70.00", "client-1"]),
            json!(["transfer", "T1", "USD", "1.00", "client-2"]),
            json!(["withdrawal", "W1", "USD", "30.00", "issuer"]),
        ];
        let fields = ["kind", "payment_id", "asset", "amount", "payee"];
        assert_eq!(test.list_events("client-1", fields), expected_events);
        assert_eq!(test.list_events("client-2", fields), expected_events[1..2]);
    }
}

#[test]
fn run_commands_after_restoring_the_exported_keys() {
    let test = TestNetwork::start();
    let format_options =
        |name| format!("--config net/nodes/{name}/config.toml --wrapping-key-file wrapping.key");
    for name in [GATEWAY, ISSUER] {
        test.run_vireo(&format!("backup export-keys --output {name}.keys {}", format_options(name)));
    }

    fs::remove_dir_all(test.get_path("net/keys")).unwrap();
    for name in [GATEWAY, ISSUER] {
        test.run_vireo(&format!("backup import-keys {name}.keys {}", format_options(name)));
    }

    test.run_vireo(DEPOSIT);
    test.run_vireo(TRANSFER);
    // Four members and two nodes: no key of another gateway, of an operator or of a venue's bond.
    assert_eq!(fs::read_dir(test.get_path("net/keys")).unwrap().count(), 6);
}

#[test]
fn refuse_a_withdrawal_while_the_issuer_is_down() {
    let test = TestNetwork::start();
    test.network.kill_node(ISSUER).unwrap();

    test.check_error(&format!("{WITHDRAWAL} --timeout 1"), 1, "may still apply");
    let balances = test.read_json("wallet balances", 0);
    assert!(select_fields(&balances, ["asset", "reserved"]).contains(&json!(["USD", "0.00"])), "{balances}");
    test.check_error(WITHDRAWAL, 1, "nothing moved: the issuer did not answer");
}

#[test]
fn refuse_a_second_process_on_a_key_and_allow_a_failover() {
    const REFUSAL: &str = "another process is running with this node's key";
    let test = TestNetwork::start();

    for mut copy in [GATEWAY, ISSUER].map(|name| test.start_copy(name)) {
        wait_until(|| copy.0.try_wait().unwrap().is_some());
        let stderr = io::read_to_string(copy.0.stderr.take().unwrap()).unwrap();
        assert!(stderr.contains(REFUSAL) && !stderr.contains("caught up"), "{stderr}");
    }
    test.run_vireo(WITHDRAWAL);

    // A frozen machine closes no connection, so the copy takes over when the lease expires.
    test.network.pause_node(GATEWAY).unwrap();
    let mut copy = test.start_copy(GATEWAY);
    let mut lines = BufReader::new(copy.0.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("caught up with the ledger")));
    test.network.resume_node(GATEWAY).unwrap();
    wait_until(|| test.read_logs(GATEWAY).contains(REFUSAL));
    assert!(copy.0.try_wait().unwrap().is_none());

    drop(copy);
    test.network.kill_node(GATEWAY).unwrap();
    test.network.restart_node(GATEWAY).unwrap();
    test.run_vireo(TRANSFER);
}
