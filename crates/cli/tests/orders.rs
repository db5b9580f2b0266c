//! Orders on real processes, while the ledger halts or the gateway returns with an old or empty disk.

mod http;
mod support;

use std::{fs, process::Command, thread, time::Duration};

use serde_json::Value;
use vireo_harness::{
    network::Profile,
    sandbox::{create_sandbox_spec, fund_sandbox},
};

use self::{
    http::call_api,
    support::{KillOnDrop, TestDirectory, TestNetwork, wait_until},
};

const GATEWAY: &str = "gateway-client-0";
const TERMS: &str = "--instrument ZZ0000000016 --dealer auto-dealer-1";
const BUY: &str = "--side buy --quantity 1000";
/// More than the client holds at first.
const SELL: &str = "--side sell --quantity 1000";
const ORDER_FILE: &str =
    "order_id,instrument_id,side,quantity,limit_price,dealers\na,EURUSD,buy,1000,,\nb,EURUSD,buy,1000,,\n";

impl TestNetwork {
    fn start(profile: &str) -> Self {
        let directory = TestDirectory::for_member("client-1");
        directory.create_network(&create_sandbox_spec(Profile::parse_argument(profile).unwrap()));
        directory.start_network()
    }

    #[track_caller]
    fn submit_order(&self, order_id: &str, options: &str, expected_status: i32) -> Value {
        self.read_json(&format!("order submit --id {order_id} {TERMS} {options}"), expected_status)[0].take()
    }

    /// Kills the gateway, and starts each replica on its data in the directory `<copy>-<replica>`, or on none.
    fn replace_data(&self, copy: Option<&str>) {
        self.network.kill_node(GATEWAY).unwrap();
        self.delete_data(GATEWAY);
        for name in self.list_processes(GATEWAY) {
            let data_directory = self.network.get_layout().get_data_directory(&name);
            copy.inspect(|copy| {
                fs::rename(self.get_path(&format!("{copy}-{name}")), data_directory).unwrap()
            });
        }
        self.network.restart_node(GATEWAY).unwrap();
        self.runtime.block_on(self.network.wait_until_ready()).unwrap();
    }

    /// Halts the ledger, and returns a command that waits for an order which the gateway has accepted.
    fn start_waiting_order(&self) -> KillOnDrop {
        (0..6).for_each(|index| self.network.pause_node(&format!("settlement-{index}")).unwrap());
        fs::write(self.get_path("orders.csv"), ORDER_FILE).unwrap();
        let mut command = self.create_command("order submit-file orders.csv --timeout 20");
        let child =
            KillOnDrop(command.stderr(fs::File::create(self.get_path("stderr")).unwrap()).spawn().unwrap());
        wait_until(|| self.read_file("stderr").contains("waiting for 2 of 2"));
        child
    }

    /// Returns the ids of the final failures among the REST events after `cursor`, and moves it past them.
    fn read_failures(&self, cursor: &mut String) -> Vec<String> {
        let gateways = &self.network.get_endpoints().gateways;
        let gateway = gateways.iter().find(|gateway| gateway.member_id.as_str() == "client-1").unwrap();
        let mut events = Vec::new();
        loop {
            let (_, page) = call_api(
                "GET",
                &format!("{}/v1/events?cursor={cursor}", gateway.rest_url),
                &gateway.token,
                "",
            );
            *cursor = page["next_cursor"].as_str().unwrap().to_owned();
            match page["items"].as_array().unwrap().as_slice() {
                [] => break,
                items => events.extend_from_slice(items),
            }
        }
        let failures = events.iter().filter(|event| event["status"] == "failed" && event["is_final"] == true);
        failures.map(|event| event["order_id"].as_str().unwrap().to_owned()).collect()
    }
}

#[test]
fn trade_no_order_that_was_stopped_during_a_halt() {
    let test = TestNetwork::start("1x1x1");
    test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
    let long_buy = format!("{BUY} --lifetime-ms 600000");
    test.submit_order("before", &long_buy, 0);
    let nodes: Vec<_> = (0..6).map(|index| format!("settlement-{index}")).collect();
    nodes.iter().for_each(|node| test.network.pause_node(node).unwrap());

    test.submit_order("default", &format!("{BUY} --no-wait --member client-2"), 0);
    test.submit_order("cancelled", &format!("{long_buy} --no-wait"), 0);
    test.submit_order("kept", &format!("{long_buy} --no-wait"), 0);
    // The venue can match the orders before one is cancelled and the default lifetime ends.
    thread::sleep(Duration::from_secs(1));
    let cancellation = test.run_vireo("order cancel cancelled --no-wait");
    assert!(cancellation.contains("can still trade"), "{cancellation}");
    wait_until(|| {
        !test.create_command("order status default --member client-2").output().unwrap().status.success()
    });
    nodes.iter().for_each(|node| test.network.resume_node(node).unwrap());

    assert_eq!(test.read_json("order cancel cancelled", 0)[0]["status"], "cancelled");
    assert_eq!(test.read_json("order status default --follow --member client-2", 1)[0]["status"], "expired");
    assert_eq!(test.read_json("order status kept --follow", 0)[0]["status"], "settled");
    assert_eq!(test.read_json("order cancel kept", 1)[0]["status"], "settled");
}

#[test]
fn keep_final_answers_ids_cursors_and_venue_lists_on_an_old_or_empty_disk() {
    let test = TestNetwork::start("2x1x1");
    let deposit = |member: &str, asset: &str| {
        test.run_vireo(&format!("issuer deposit --id {member} --to {member} --asset {asset} --amount 10000"))
    };
    deposit("auto-dealer-1", "USD");
    test.run_vireo("order venues --set 1");
    test.submit_order("failed", &format!("{SELL} --no-wait"), 0);
    test.network.pause_node(GATEWAY).and_then(|()| test.network.wait_until_paused(GATEWAY)).unwrap();
    for name in test.list_processes(GATEWAY) {
        let paths =
            [test.network.get_layout().get_data_directory(&name), test.get_path(&format!("copy-{name}"))];
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    }
    test.network.resume_node(GATEWAY).unwrap();
    test.submit_order("lost", SELL, 1);
    let mut cursor = "start".to_owned();
    // Failures become final in the order of their lease ends, which need not be the order of submission.
    let mut order_ids = test.read_failures(&mut cursor);
    order_ids.sort();
    assert_eq!(order_ids, ["failed", "lost"]);
    deposit("client-1", "ZZ0000000016");
    let long_sell = format!("{SELL} --lifetime-ms 600000");
    let trade = test.submit_order("traded", &long_sell, 0);
    assert_eq!(test.read_json("trade list", 0)[0]["mode"], "proven");

    for (copy, order_id) in [(Some("copy"), "after-rollback"), (None, "after-wipe")] {
        test.replace_data(copy);

        assert!(test.submit_order("traded", BUY, 1).to_string().contains("in use with other arguments"));
        assert_eq!(test.submit_order("traded", &long_sell, 0), trade);
        test.submit_order(order_id, "--side sell --quantity 9001000", 1);
        assert_eq!(test.read_failures(&mut cursor), [order_id]);
        assert_eq!(test.read_json("trade list", 0).as_array().unwrap().len(), 1);
        assert!(test.run_vireo("order venues").ends_with("venues: 1\n"));
    }

    let arguments = format!("--config net/nodes/{GATEWAY}/config.toml --wrapping-key-file wrapping.key");
    test.run_vireo(&format!("backup export-keys {arguments} --output backup.keys"));
    for name in test.list_processes(GATEWAY) {
        fs::remove_file(test.network.get_layout().get_node_directory(&name).join("venues.json")).unwrap();
    }
    test.run_vireo(&format!("backup import-keys backup.keys {arguments}"));
    test.replace_data(None);
    assert!(test.run_vireo("order venues").ends_with("venues: 1\n"));
    assert!(test.run_vireo("order venues --clear").contains("no venue list"));
}

#[test]
fn refuse_to_back_up_or_start_a_gateway_whose_log_lacks_its_first_segment() {
    let test = TestNetwork::start("1x1x1");
    test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
    for (node, log_path, cause) in
        [(GATEWAY, "log", ": No such file"), ("settlement-0", "ledger/log", " is missing")]
    {
        test.network.kill_node(node).unwrap();
        let directory = test.network.get_layout().get_data_directory(node).join(log_path);
        fs::rename(directory.join("0000000000.segment"), directory.join("0000000001.segment")).unwrap();

        let command = format!("backup create --config net/nodes/{node}/config.toml --output backup");
        test.check_error(&command, 1, &format!("log/0000000000.segment{cause}"));

        assert!(!test.get_path("backup").exists());
    }
    test.run_with_status(&format!("node --config net/nodes/{GATEWAY}/config.toml"), 1);
    let log = fs::read_to_string(test.network.get_layout().get_log_file(GATEWAY)).unwrap();
    assert!(log.contains("log/0000000000.segment: No such file"), "{log}");
}

#[test]
fn end_a_waiting_command_whose_gateway_is_down_and_report_invalid_options() {
    let test = TestNetwork::start("1x1x1");
    test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
    for option in ["--no-wait", "--dry-run"] {
        test.run_with_status(&format!("order submit --id a {TERMS} {BUY} --lifetime-ms 1 {option}"), 2);
    }
    test.run_with_status("wallet transfer --id a --asset USD --amount 1 --to client-1", 2);

    let mut child = test.start_waiting_order();
    test.network.kill_node(GATEWAY).unwrap();
    wait_until(|| child.0.try_wait().unwrap().is_some());
    assert_eq!(child.0.wait().unwrap().code(), Some(1));
}

#[test]
fn submit_no_order_again_that_the_gateway_has_lost() {
    let test = TestNetwork::start("1x1x1");
    let mut child = test.start_waiting_order();
    test.network.kill_node(GATEWAY).unwrap();
    (0..6).for_each(|index| test.network.resume_node(&format!("settlement-{index}")).unwrap());
    test.replace_data(None);
    wait_until(|| child.0.try_wait().unwrap().is_some());
    assert!(test.read_file("stderr").contains("is unknown"));
    test.check_error("order status a", 1, "is unknown");
}

#[test]
fn apply_no_row_of_a_file_again_under_a_rewritten_id_and_none_of_a_truncated_file() {
    let test = TestNetwork::start("1x1x1");
    test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
    for (command, header, terms, expected_total) in [
        (
            "order submit-file",
            "order_id,instrument_id,side,limit_price,dealers,quantity",
            "EURUSD,buy,,",
            "buy 2000.00 EUR",
        ),
        ("issuer deposit --file", "deposit_id,member_id,asset,amount", "client-1,USD", "deposit 2000.00 USD"),
    ] {
        let check_rows = |rows: &[(&str, u32)], options: &str, expected_status, expected_text: &str| {
            let rows: String = rows.iter().map(|(id, amount)| format!("\n{id},{terms},{amount}")).collect();
            fs::write(test.get_path("rows.csv"), format!("{header}{rows}")).unwrap();
            test.check_error(
                format!("{command} rows.csv {options}").trim_end(),
                expected_status,
                expected_text,
            );
        };
        let original = [("Zürich-1", 1_000), ("1-Jänner", 1_000)];
        check_rows(&original[..1], "--row-count 2", 2, "has 1 data rows, but --row-count is 2");
        for _ in 0..2 {
            check_rows(&original, "--row-count 2", 0, expected_total);
        }

        check_rows(&[("ZГјrich-1", 1_000)], "", 2, "\"Zürich-1\", whose id a program may have rewritten");
        check_rows(&[("01.Jän", 1_000)], "", 2, "\"1-Jänner\", whose id a program may have rewritten");
        check_rows(
            &[("Genève-1", 1_000), ("01.Jän", 2_000)],
            "",
            0,
            "2 data rows, the last without a line end",
        );
    }
}

#[test]
fn refuse_an_id_in_another_encoding_after_the_gateway_has_lost_its_disk() {
    let test = TestNetwork::start("1x1x1");
    test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
    let submit_row = |id: &str, expected_status, expected_text: &str| {
        let text = format!(
            "order_id,instrument_id,side,quantity,limit_price,dealers,mode\n{id},EURUSD,buy,1000,,,proven\n"
        );
        fs::write(test.get_path("rows.csv"), text).unwrap();
        test.check_error("order submit-file rows.csv", expected_status, expected_text);
    };
    submit_row("Zürich-1", 0, "1 data rows");

    test.replace_data(None);

    submit_row("ZГјrich-1", 2, "\"Zürich-1\", whose id a program may have rewritten");
}
