//! The cursors, checkpoints and archives that programs have stored, after a recovery that has discarded blocks.

use serde_json::{Value, json};
use vireo_harness::{
    network::{Profile, ReplicaCount},
    sandbox::{create_sandbox_spec, fund_sandbox},
};

use crate::{
    Committee, format_config,
    http::call_api,
    support::{TestDirectory, TestNetwork, wait_until},
};

const FEED: &str = "drop-copy feed --venue 0 --key-file reader.key --allow-missing-terms";

/// What the programs of `client-1`, of its issuer and of the venue have stored at one time.
struct Positions {
    event_cursor: String,
    movement_cursor: String,
    feed_cursor: String,
    height: u64,
}

/// Calls the REST API of `client-1` for `section` "gateways", or that of the first issuer for "issuers".
fn call_node(test: &TestNetwork, section: &str, method: &str, path: &str, body: &str) -> (u16, Value) {
    let endpoints: Value = serde_json::from_str(&test.read_file("net/endpoints.json")).unwrap();
    let mut nodes = endpoints[section].as_array().unwrap().iter();
    let node = nodes.find(|node| section == "issuers" || node["member_id"] == "client-1").unwrap();
    let url = format!("{}{path}", node["rest_url"].as_str().unwrap());
    call_api(method, &url, &serde_json::from_value(node["token"].clone()).unwrap(), body)
}

fn read_page(test: &TestNetwork, section: &str, path: &str) -> Value {
    let (status, page) = call_node(test, section, "GET", path, "");
    assert_eq!(status, 200, "{path}: {page}");
    page
}

fn submit_deposit(test: &TestNetwork, id: &str) -> u64 {
    let body =
        json!({ "deposit_id": id, "member_id": "client-1", "asset": "USD", "amount": "7" }).to_string();
    let mut height = None;
    // An issuer that has just started is busy.
    wait_until(|| {
        let (status, response) = call_node(test, "issuers", "POST", "/v1/deposits", &body);
        assert!([200, 429, 503].contains(&status), "{response}");
        height = response["height"].as_u64();
        height.is_some()
    });
    height.unwrap()
}

/// Settles a trade and a deposit, and saves the checkpoint `{name}.checkpoint` and the archive `{name}.archive`.
fn store_positions(test: &TestNetwork, name: &str, trade_count: usize) -> Positions {
    test.run_vireo(&format!(
        "order submit --id {name} --side buy --quantity 1000 --instrument ZZ0000000016 --mode proven"
    ));
    let height = submit_deposit(test, name);
    read_page(test, "gateways", &format!("/v1/balances?min_height={height}"));
    let read_cursor =
        |section, path| read_page(test, section, path)["next_cursor"].as_str().unwrap().to_owned();
    wait_until(|| read_lowest_height(test) >= height);
    let feed = test.run_vireo(FEED);
    assert_eq!(feed.lines().count(), trade_count);
    let last_trade: Value = serde_json::from_str(feed.lines().last().unwrap()).unwrap();
    test.run_vireo(&format!("statement --output {name}.statement --save-checkpoint {name}.checkpoint"));
    let archive = test.read_json(&format!("history archive --output {name}.archive"), 0);
    Positions {
        event_cursor: read_cursor("gateways", "/v1/events"),
        movement_cursor: read_cursor("issuers", "/v1/movements?limit=1000"),
        feed_cursor: last_trade["cursor"].as_str().unwrap().to_owned(),
        height: archive["height"].as_u64().unwrap(),
    }
}

fn read_lowest_height(test: &TestNetwork) -> u64 {
    let rows = test.read_json("history status", 0);
    rows.as_array().unwrap().iter().map(|row| row["certified_height"].as_u64().unwrap_or(0)).min().unwrap()
}

/// Returns `cursor` as an earlier release has written it.
fn remove_history(cursor: &str) -> &str {
    cursor.split_once('.').unwrap().0
}

fn check_refusal(test: &TestNetwork, section: &str, path: &str) {
    let (status, response) = call_node(test, section, "GET", path, "");
    assert!(status == 400 && response.to_string().contains("a recovery has discarded"), "{path}: {response}");
}

fn list_field(page: &Value, field: &str) -> Vec<Value> {
    page["items"].as_array().unwrap().iter().map(|item| item[field].clone()).collect()
}

/// Gives the issuer another node's URL, as a discarded replacement of its key does, and checks that `change list` restores it.
fn check_issuer_endpoint_refresh(test: &TestNetwork) {
    let read_endpoints = || serde_json::from_str::<Value>(&test.read_file("net/endpoints.json")).unwrap();
    let mut endpoints = read_endpoints();
    let expected_issuers = endpoints["issuers"].clone();
    endpoints["issuers"][0]["rest_url"] = endpoints["gateways"][0]["rest_url"].clone();
    std::fs::write(test.get_path("net/endpoints.json"), endpoints.to_string()).unwrap();

    test.run_vireo("change list");

    assert_eq!(read_endpoints()["issuers"], expected_issuers);
}

#[test]
fn refuse_exactly_the_positions_that_a_recovery_has_discarded() {
    let directory = TestDirectory::for_member("client-1");
    let mut spec = create_sandbox_spec(Profile::parse_argument("1x1x1").unwrap());
    // `call_node` knows one address of each node, and a slow disk would move a replicated gateway to another.
    (spec.topology.replica_count, spec.quote_timeout_ms) = (Some(ReplicaCount::One), 4_000);
    directory.create_network(&spec);
    let key = directory.run_vireo("drop-copy create-key --output reader.key");
    for index in 0..7 {
        directory.run_vireo(&format!(
            "ceremony configure-node --directory net --name decision-0-{index} --set drop_copy_keys=[{:?}]",
            key.trim()
        ));
    }
    let test = directory.start_network();
    test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
    let mut committee = Committee::new(&test);
    let names = committee.names.clone();
    let kept = store_positions(&test, "kept", 1);
    wait_until(|| read_lowest_height(&test) > kept.height);
    for name in &names {
        test.run_vireo(&format!("backup create {} --output backup-{name}", format_config(name)));
    }
    let lost = store_positions(&test, "lost", 2);
    let page_cursor = read_page(&test, "gateways", "/v1/receipts?limit=1")["next_cursor"].take();

    committee.kill_nodes(&names);
    for name in &names {
        committee.delete_data(name);
        test.run_vireo(&format!("backup restore backup-{name} {}", format_config(name)));
    }
    committee.approve_recovery(&names, &[], " --accept-loss");
    committee.run_step("sign", &names);
    committee.run_step("finish", &names);
    committee.start_nodes(&names);
    let nodes = test.network.get_endpoints().nodes.iter().map(|node| node.name.clone());
    let other_names = Vec::from_iter(nodes.filter(|name| !names.contains(name)));
    for name in ["gateway-client-0", "issuer-0"] {
        wait_until(|| test.read_logs(name).contains("ledger_fork"));
    }
    drop(committee);
    other_names.iter().for_each(|name| test.network.kill_node(name).unwrap());
    other_names.iter().for_each(|name| test.delete_data(name));
    let test = test.restart_network();
    check_issuer_endpoint_refresh(&test);

    // The new history then has as many events and movements as the discarded one.
    let height = [submit_deposit(&test, "new-1"), submit_deposit(&test, "new-2")][1];
    read_page(&test, "gateways", &format!("/v1/balances?min_height={height}"));
    wait_until(|| read_lowest_height(&test) >= height);
    check_refusal(&test, "gateways", &format!("/v1/events?cursor={}", lost.event_cursor));
    check_refusal(&test, "gateways", &format!("/v1/receipts?cursor={}", page_cursor.as_str().unwrap()));
    let events = read_page(&test, "gateways", &format!("/v1/events?cursor={}", kept.event_cursor));
    assert_eq!(list_field(&events, "payment_id"), ["new-1", "new-2"]);
    let path = format!("/v1/events?cursor={}", events["items"][0]["cursor"].as_str().unwrap());
    assert_eq!(list_field(&read_page(&test, "gateways", &path), "payment_id"), ["new-2"]);
    for convert_cursor in [|cursor| cursor, remove_history] {
        let format_path = |cursor| format!("/v1/movements?cursor={}", convert_cursor(cursor));
        check_refusal(&test, "issuers", &format_path(&lost.movement_cursor));
        let movements = read_page(&test, "issuers", &format_path(&kept.movement_cursor));
        assert_eq!(list_field(&movements, "id"), ["new-1", "new-2"]);
        let path = format!("/v1/movements?cursor={}", movements["items"][0]["cursor"].as_str().unwrap());
        assert_eq!(list_field(&read_page(&test, "issuers", &path), "id"), ["new-2"]);
        let format_feed = |cursor| format!("{FEED} --after {}", convert_cursor(cursor));
        test.check_error(&format_feed(&lost.feed_cursor), 2, "a recovery has discarded");
        assert_eq!(test.run_vireo(&format_feed(&kept.feed_cursor)), "");
    }
    let old_feed = format!("{FEED} --after {}", remove_history(&lost.feed_cursor));
    test.check_error(&old_feed, 2, "it is of an earlier release");
    let statement = "statement --output new.statement --after-checkpoint";
    test.check_error(&format!("{statement} lost.checkpoint"), 2, "a recovery has discarded");
    assert_eq!(test.read_json(&format!("{statement} kept.checkpoint"), 0)["movement_count"], 2);
    for options in ["", " --follow"] {
        test.check_error(&format!("history archive --output lost.archive{options}"), 1, "ledger_fork");
    }
    test.run_vireo("history archive --output kept.archive");
    test.run_vireo("history archive --output new.archive --archive lost.archive");
    test.run_vireo("history export --output history.bin --archive lost.archive");
    for history in ["new.archive", "history.bin"] {
        let report = test.read_json(&format!("audit {history} --genesis net/genesis.json"), 0);
        assert_eq!((&report["verdict"], &report["trade_count"]), (&json!("verified"), &json!(1)));
    }
}
