//! The firms of a ceremony operate their network, without editing a node's file.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use serde_json::Value;
use tokio::runtime::Runtime;
use vireo_deployment::{Endpoints, Network};
use vireo_harness::challenger::{ChallengerCall, Flood, FloodTiming, call_challenger};

use crate::{
    EXECUTABLE, Firm, RunDirectory, run_ceremony, run_concurrently, settle_a_trade, support::wait_until,
};

fn find_settlement_executable() -> PathBuf {
    let path = Path::new(EXECUTABLE).with_file_name("vireo-settlement");
    assert!(
        path.exists(),
        "{} is missing; test with --workspace, or build vireo-settlement-cli",
        path.display()
    );
    path
}

pub(crate) fn copy_files(sender: &Firm, recipient: &Firm, relative_paths: &[&str]) {
    for path in relative_paths {
        fs::copy(sender.directory.join(path), recipient.directory.join(path)).unwrap();
    }
}

/// Returns the body of a successful response.
pub(crate) fn fetch_text(url: &str, token: &str) -> Option<String> {
    let output = Command::new("curl")
        .args(["--silent", "--fail", "--noproxy", "*", "--oauth2-bearer", token, url])
        .output()
        .unwrap();
    output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
}

fn list_process_ids(firm: &Firm) -> Vec<i32> {
    Network::attach(&firm.directory)
        .unwrap()
        .measure_usage()
        .iter()
        .filter_map(|usage| usage.process_id)
        .collect()
}

fn format_sign_command(operator_index: usize) -> String {
    format!("change sign change.json --key keys/operator-{operator_index}.key --genesis genesis.json --yes")
}

/// The first firm proposes and submits. `signers` hold the first operator keys.
pub(crate) fn apply_change(signers: [&Firm; 3], proposal: &str) {
    signers[0].run_command(&format!("change propose --output change.json {proposal}"));
    for (index, signer) in signers.iter().enumerate() {
        signer.run_command(&format_sign_command(index));
        copy_files(signer, signers[(index + 1) % signers.len()], &["change.json"]);
    }
    signers[0].run_command("change submit change.json");
}

#[test]
fn trade_on_settlement_nodes_that_only_the_settlement_executable_operates() {
    let root = RunDirectory::new();
    let firms = run_ceremony(root.path(), &find_settlement_executable());
    let (firm, host) = (&firms[10], &firms[10].host);
    let client = &firms[7];
    client.run_command(&format!(
        "ceremony configure-node --name gateway-client-0 --rest-address {}:7100",
        client.host
    ));
    let configure_node = "ceremony configure-node --name settlement-0";
    firm.run_command(&format!(
        "{configure_node} --metrics-address {host}:7100 --console-address {host}:7101 --set log_format=json --set worker_thread_count=2"
    ));
    firm.check_error(
        &format!("{configure_node} --set worker_threads=2"),
        &["unknown field `worker_threads`"],
    );
    firm.check_error(
        &format!("{configure_node} --set market_file=market.json"),
        &["must not have a market_file"],
    );
    for arguments in [
        &format!("ceremony create-node --name gateway --role gateway --address {host}:7102"),
        "node --config ../firm-0/nodes/decision-0-0/config.toml",
    ] {
        firm.check_error(arguments, &["requires the vireo executable"]);
    }

    run_concurrently(&firms, |_| "network up --directory .".into());
    assert!(
        fetch_text(&format!("http://{host}:7100/metrics"), "none").unwrap().contains("vireo_consensus_view")
    );
    let console_url = Endpoints::load(&firm.directory).unwrap().console_url.unwrap();
    fetch_text(&format!("{console_url}api/overview"), "none").unwrap();
    assert!(fs::read_to_string(firm.directory.join("nodes/settlement-0/node.log")).unwrap().starts_with('{'));
    firm.run_command("backup create --config nodes/settlement-0/config.toml --output backup");
    firm.run_command("backup verify backup");

    let old_ids = list_process_ids(firm);
    assert!(firm.run_command("network restart --directory .").ends_with("Restarted 8 processes\n"));
    assert_eq!(list_process_ids(firm).iter().filter(|id| !old_ids.contains(id)).count(), 8);

    copy_files(&firms[2], firm, &["keys/operator-2.key"]);
    apply_change(
        [&firms[0], &firms[1], firm],
        "replace-operators --threshold 2 --operators operator-0 operator-1 operator-2",
    );
    settle_a_trade(client, &firms[8], &firms[9]);
    let gateway = Endpoints::load(&client.directory).unwrap().gateways.remove(0);
    fetch_text(&format!("{}/v1/orders/A1", gateway.rest_url), gateway.token.expose_text()).unwrap();
    let (member, fix_token) = (&gateway.member_id, gateway.fix_token.unwrap());
    let token = client.run_command(&format!("user create security --scopes admin --member {member}"));
    let fetch_path = |path, token| fetch_text(&format!("{}/v1/{path}", gateway.rest_url), token);
    assert!(fetch_path("orders/A1", fix_token.expose_text()).is_some());
    assert!(fetch_path("audit-log", fix_token.expose_text()).is_none());
    assert!(fetch_path("audit-log", token.trim()).unwrap().contains("create_user"));
}

#[test]
fn refuse_lying_nodes_and_floods_outside_a_test_network() {
    let root = RunDirectory::new();
    let firms = run_ceremony(root.path(), Path::new(EXECUTABLE));
    run_concurrently(&firms[9..], |_| "network up --directory .".into());
    let custodian = &firms[9];
    fs::write(custodian.directory.join("faults.json"), "{}").unwrap();
    let expected = "runs only on a test network";
    custodian
        .check_error("faulty-node --config nodes/issuer-0/config.toml --faults faults.json", &[expected]);

    let node = Endpoints::load(&custodian.directory).unwrap().get_node("challenger-0").unwrap().clone();
    let flood = Flood {
        duration_ms: 1,
        fraction: 0.0,
        timing: FloodTiming::Immediate,
        invalid_per_second: 0,
        invalid_batch_size: 1,
    };
    let call = call_challenger(
        node.read_operator_key().unwrap(),
        node.key,
        node.address,
        ChallengerCall::StartFlood(flood),
    );
    assert!(Runtime::new().unwrap().block_on(call).unwrap_err().to_string().contains(expected));
}

#[test]
fn serve_the_commands_of_a_firm_that_joined_after_genesis() {
    let root = RunDirectory::new();
    let firms = run_ceremony(root.path(), Path::new(EXECUTABLE));
    run_concurrently(&firms, |_| "network up --directory .".into());
    let (operator, custodian, joiner) = (&firms[0], &firms[9], Firm::new(root.path().join("joiner")));
    let host = &joiner.host;
    joiner.run_command(&format!(
        "ceremony create-node --name late --role gateway --address {host}:7000 --rest-address {host}:7001"
    ));
    joiner.run_command("ceremony add-member --gateway late --id C2 --role client");
    copy_files(operator, &joiner, &["genesis.json", "addresses.json", "market.json"]);
    joiner.run_command("network up --directory .");
    for firm in [operator, custodian] {
        copy_files(&joiner, firm, &["descriptors/late.json", "members/late.json"]);
    }
    apply_change([operator, &firms[1], &firms[2]], "admit-member C2 --gateway late");

    custodian.run_command("issuer top-up-bond --account late --amount 1000 --id late-bond");
    custodian.run_command("issuer deposit --id late-cash --to C2 --asset USD --amount 5000");
    wait_until(|| joiner.run_command("wallet balances --member C2 --json").contains("5000.00"));
    for arguments in [
        "market fetch --member C2",
        "wallet transfer --member C2 --id T1 --to C1 --asset USD --amount 1000",
        "receipt export --member C2 --payment T1 --output receipt.json",
        "statement --member C2 --output statement",
        "trade list --member C2",
        "change list",
        "backup create --config nodes/late/config.toml --output backup",
        "network restart --directory .",
    ] {
        joiner.run_command(arguments);
    }
    // Only a gateway's own firm sees its replicas.
    for (firm, row) in [(&joiner, "\nlate.0 "), (operator, "\nlate ")] {
        let status = firm.run_command("network status --directory .");
        assert!(status.contains(row) && status.ends_with("35 of 35 nodes are ready\n"), "{status}");
    }

    // Python's `Client.from_network` reads these fields.
    let endpoints: Value =
        serde_json::from_slice(&fs::read(joiner.directory.join("endpoints.json")).unwrap()).unwrap();
    let [id, url, token] =
        ["member_id", "rest_url", "token"].map(|key| endpoints["gateways"][0][key].as_str().unwrap());
    assert_eq!(id, "C2");
    wait_until(|| {
        fetch_text(&format!("{url}/v1/balances"), token).is_some_and(|body| body.contains("4000.00"))
    });
}
