//! The operators of a ceremony's network freeze a member, and replace the key of its issuer.

use std::{fs, path::Path};

use serde_json::Value;
use vireo_deployment::Endpoints;

use crate::{
    EXECUTABLE, Firm, RunDirectory,
    operation::{apply_change, copy_files, fetch_text},
    run_ceremony, run_concurrently, settle_a_trade,
    support::wait_until,
};

fn read_json(firm: &Firm, arguments: &str) -> Value {
    serde_json::from_str(&firm.run_command(&format!("{arguments} --json"))).unwrap()
}

fn fetch_json(url: &str, token: &str) -> Value {
    fetch_text(url, token).map_or(Value::Null, |body| serde_json::from_str(&body).unwrap())
}

/// Reads `endpoints.json` as a program that follows the manual does.
fn fetch_from_issuer(custodian: &Firm, path: &str) -> Value {
    let endpoints: Value =
        serde_json::from_slice(&fs::read(custodian.directory.join("endpoints.json")).unwrap()).unwrap();
    let [url, token] = ["rest_url", "token"].map(|key| endpoints["issuers"][0][key].as_str().unwrap());
    fetch_json(&format!("{url}{path}"), token)
}

/// Starts the network with REST at the client and the issuer, settles one trade, and leaves a withdrawal of C1 pending.
/// Returns the firms and that withdrawal's nullifier.
fn start_network(root: &Path) -> (Vec<Firm>, String) {
    let firms = run_ceremony(root, Path::new(EXECUTABLE));
    let (client, custodian) = (&firms[7], &firms[9]);
    for (firm, name) in [(client, "gateway-client-0"), (custodian, "issuer-0")] {
        firm.run_command(&format!("ceremony configure-node --name {name} --rest-address {}:7100", firm.host));
    }
    run_concurrently(&firms, |_| "network up --directory .".into());
    settle_a_trade(client, &firms[8], custodian);
    client.run_command("wallet withdraw --member C1 --id W1 --asset USD --amount 10");
    let nullifier = read_json(custodian, "issuer movements --status pending")[0]["nullifier"]
        .as_str()
        .unwrap()
        .to_owned();
    (firms, nullifier)
}

#[test]
fn freeze_and_unfreeze_a_member() {
    let root = RunDirectory::new();
    let (firms, withdrawal) = start_network(root.path());
    let (operators, client, dealer, custodian) =
        ([&firms[0], &firms[1], &firms[2]], &firms[7], &firms[8], &firms[9]);
    let gateway = Endpoints::load(&client.directory).unwrap().gateways.remove(0);
    let fetch_status = || fetch_json(&format!("{}/v1/status", gateway.rest_url), gateway.token.expose_text());
    let transfer = "wallet transfer --member C1 --id T1 --to D1 --asset USD --amount 1";
    operators[0].check_error("change propose --output a.json freeze-member C9", &["C9 is not a member"]);
    operators[0].check_error("change propose --output a.json unfreeze-member C1", &["is not frozen"]);
    operators[0].run_command("change propose --output a.json freeze-member C1");
    copy_files(operators[0], operators[1], &["a.json"]);
    let description =
        operators[1].run_command("change sign a.json --key keys/operator-1.key --genesis genesis.json --yes");
    assert!(description.contains("member        C1"), "{description}");
    assert!(!fs::read_to_string(operators[1].directory.join("a.json")).unwrap().contains("C1"));

    apply_change(operators, "freeze-member C1");

    wait_until(|| fetch_status()["is_frozen"] == true);
    client.check_error(transfer, &["the member is frozen"]);
    client
        .check_error("wallet withdraw --member C1 --id W2 --asset USD --amount 1", &["the member is frozen"]);
    dealer.check_error("wallet transfer --member D1 --id T2 --to C1 --asset USD --amount 1", &["frozen"]);
    assert_eq!(read_json(custodian, "issuer movements --status pending")[0]["member_status"], "frozen");
    assert_eq!(fetch_from_issuer(custodian, "/v1/withdrawals")["items"][0]["is_member_frozen"], true);
    let approval = format!("issuer approve-withdrawal {withdrawal}");
    custodian.check_error(&approval, &["while its member is frozen"]);
    assert_eq!(read_json(operators[0], "market show")["frozen_members"], serde_json::json!(["C1"]));

    fs::remove_file(operators[0].directory.join("change.json")).unwrap();
    operators.iter().for_each(|operator| drop(operator.run_command("change list")));
    apply_change(operators, "unfreeze-member C1");

    wait_until(|| fetch_status()["is_frozen"] == false);
    client.run_command(transfer);
    custodian.run_command(&approval);
}

#[test]
fn replace_the_key_of_an_issuer() {
    let root = RunDirectory::new();
    let (firms, withdrawal) = start_network(root.path());
    let (operators, client, custodian) = ([&firms[0], &firms[1], &firms[2]], &firms[7], &firms[9]);
    let deposit = "issuer deposit --id C1 --to C1 --asset USD --amount 5000";
    let original_deposit = read_json(custodian, deposit);
    let create_node = |name: &str, port: u16| {
        format!("ceremony create-node --name {name} --role issuer --address {}:{port}", custodian.host)
    };
    custodian.run_command(&create_node("stranger", 7300));
    custodian.check_error("node --config nodes/stranger/config.toml", &["account_key_file"]);
    custodian.run_command(&format!(
        "{} --replaces issuer-0 --rest-address {}:7201",
        create_node("issuer-new", 7200),
        custodian.host
    ));
    copy_files(custodian, operators[0], &["descriptors/issuer-new.json"]);

    apply_change(operators, "replace-issuer-key --index 0 --node issuer-new");
    custodian.run_command("change list");
    custodian.run_command("network up --directory .");

    let status = custodian.run_command("network status --directory .");
    let find_row = |name: &str| status.lines().find(|row| row.starts_with(name)).unwrap();
    assert!(
        find_row("issuer-0 ").contains("replaced") && find_row("issuer-new ").contains("ready"),
        "{status}"
    );
    assert_eq!(read_json(custodian, deposit), original_deposit);
    custodian.check_error("issuer deposit --id C1 --to C1 --asset USD --amount 1", &["already used"]);
    custodian.run_command("issuer deposit --id later --to C1 --asset USD --amount 100");
    custodian.run_command("issuer top-up-bond --id bond --account venue-0 --amount 100");
    custodian.run_command(&format!("issuer reject-withdrawal {withdrawal}"));
    client.run_command("wallet withdraw --member C1 --id W2 --asset USD --amount 50");
    let find_outstanding = |supplies: &Value| {
        let supply = supplies.as_array()?.iter().find(|supply| supply["asset"] == "USD")?;
        Some(supply["outstanding"].as_str()?.to_owned())
    };
    assert_eq!(find_outstanding(&read_json(custodian, "issuer supply")).unwrap(), "5050.00");
    assert_eq!(fetch_from_issuer(custodian, "/v1/withdrawals")["items"][1]["status"], "pending");
}
