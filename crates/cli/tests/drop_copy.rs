//! A venue's drop copy on real processes that are killed or wiped.

mod support;

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
    time::Duration,
};

use serde_json::{Value, json};
use vireo_decision::drop_copy::{CAPABILITY_LIFETIME_MS, DropCopyRequest, TermsResponse};
use vireo_harness::{
    network::Profile,
    sandbox::{create_sandbox_spec, fund_sandbox},
};
use vireo_protocol::{
    rpc::{LedgerRequest, LedgerResponse, Query, ReadRequest, ReadResult, ReadScope},
    wire::Envelope,
};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

use self::support::{KillOnDrop, TestDirectory, TestNetwork};

const BOND: &str = "--instrument ZZ0000000016 --side buy";
const SOURCE: &str = "--venue 0 --key-file reader.key";

impl TestNetwork {
    /// Starts two venues, of which only the first has a drop copy. `client-1` trades there, and `client-2` at the other.
    fn start() -> Self {
        let directory = TestDirectory::for_member("client-1");
        let mut spec = create_sandbox_spec(Profile::parse_argument("2x1x1").unwrap());
        spec.parameters.challenge_window_ms = 4_000;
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
        test.run_vireo("order venues --set 0");
        test.run_vireo("order venues --set 1 --member client-2");
        test
    }

    fn submit_order(&self, order_id: &str, options: &str) {
        self.run_vireo(&format!(
            "order submit --id {order_id} --dealer auto-dealer-1 --lifetime-ms 600000 {options}"
        ));
    }

    fn read_feed(&self, options: &str) -> Vec<Value> {
        let output = self.run_vireo(format!("drop-copy feed {SOURCE} {options}").trim_end());
        output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Kills the first venue's nodes with `indexes`, deletes `subdirectory` of their data, and starts them again.
    fn restart_nodes(&self, indexes: std::ops::Range<usize>, subdirectory: Option<&str>) {
        // All stop first, since a restarted node would fetch its terms from those that still have them.
        let names = indexes.map(|index| format!("decision-0-{index}")).collect();
        self.network.kill_nodes(&names).unwrap();
        for name in names {
            let path =
                subdirectory.map(|path| self.network.get_layout().get_data_directory(&name).join(path));
            path.filter(|path| path.exists()).into_iter().for_each(|path| fs::remove_dir_all(path).unwrap());
            self.network.restart_node(&name).unwrap();
        }
        self.runtime.block_on(self.network.wait_until_ready()).unwrap();
    }
}

#[test]
fn report_each_final_trade_of_a_venue_once_while_two_nodes_are_wiped_or_down() {
    let test = TestNetwork::start();
    test.submit_order("first", &format!("{BOND} --quantity 1000"));
    // As after a power loss that the archives' unsynced writes did not survive.
    test.restart_nodes(0..7, Some("drop-copy"));
    test.submit_order("elsewhere", &format!("{BOND} --quantity 7000 --member client-2"));
    let mut command = test.create_command(&format!("drop-copy feed {SOURCE} --follow"));
    let mut follower = KillOnDrop(command.stdout(Stdio::piped()).spawn().unwrap());
    test.submit_order("claim", &format!("{BOND} --quantity 2000 --mode optimistic --no-wait"));
    test.submit_order("fx", "--instrument EURUSD --side sell --quantity 3000");
    test.run_vireo("order status claim --follow");
    let lines = BufReader::new(follower.0.stdout.take().unwrap()).lines().take(3);
    let feed: Vec<Value> = lines.map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect();
    drop(follower);

    let blotter = test.read_json("trade list", 0);
    assert_eq!([feed.len(), blotter.as_array().unwrap().len()], [3, 3]);
    for expected in blotter.as_array().unwrap() {
        let row = feed
            .iter()
            .map(|trade| &trade["lines"][0])
            .find(|row| row["nullifier"] == expected["nullifier"])
            .unwrap();
        for (name, value) in row.as_object().unwrap() {
            let blotter_name = match name.as_str() {
                "venue" | "final_time" => continue,
                "client" => "account",
                "dealer" => "counterparty",
                "client_side" => "side",
                "cash" => "net",
                name => name,
            };
            assert_eq!(*value, expected[blotter_name], "{name}");
        }
    }

    test.restart_nodes(0..2, Some(""));
    test.restart_nodes(2..7, None);
    assert_eq!(test.read_feed(""), feed);
    ["decision-0-0", "decision-0-1"].iter().for_each(|name| test.network.kill_node(name).unwrap());
    for (index, trade) in feed.iter().enumerate() {
        assert_eq!(
            test.read_feed(&format!("--after {}", trade["cursor"].as_str().unwrap())),
            feed[index + 1..]
        );
    }
    let get_date = |trade: &Value| trade["lines"][0]["trade_time"].as_str().unwrap()[..10].to_owned();
    test.run_vireo(&format!("drop-copy export {SOURCE} --date {} --output day.csv", get_date(&feed[0])));
    let nullifiers: Vec<_> =
        test.read_file("day.csv").lines().skip(1).map(|row| json!(row.split(',').nth(1))).collect();
    let same_day_trades = feed.iter().filter(|trade| get_date(trade) == get_date(&feed[0]));
    assert_eq!(
        nullifiers,
        Vec::from_iter(same_day_trades.map(|trade| trade["lines"][0]["nullifier"].clone()))
    );
    assert_eq!(
        test.read_json(&format!("drop-copy export {SOURCE} --date 2020-01-01 --output empty.csv"), 0),
        json!({ "trade_count": 0, "last_height": 0, "has_day_ended": true })
    );
}

#[test]
fn keep_the_terms_while_each_node_is_wiped_once_the_previous_one_is_ready() {
    let test = TestNetwork::start();
    test.submit_order("first", &format!("{BOND} --quantity 1000"));
    let feed = test.read_feed("");

    (0..7).for_each(|index| test.restart_nodes(index..index + 1, Some("")));

    assert_eq!(test.read_feed(""), feed);
}

/// Returns the expiry of a new capability, and the ledger time after it was granted.
async fn request_capability_expiry_ms(test: &TestNetwork) -> (u64, u64) {
    let endpoints = test.network.get_endpoints();
    let signing_key = vireo_crypto::SigningKey::from_secret(
        &vireo_runtime::read_key_file(test.get_path("reader.key")).unwrap(),
    );
    let config = EndpointConfig {
        addresses: endpoints.create_address_book(),
        max_queue_age: Duration::from_secs(60),
        ..EndpointConfig::new(signing_key)
    };
    let (endpoint, mut events) = Endpoint::start(config).await.unwrap();
    let mut send_request = async |request| {
        endpoint.send(request);
        loop {
            if let TransportEvent::Message(response) = events.recv().await.unwrap() {
                return response;
            }
        }
    };
    let [decision_node, settlement_node] =
        ["decision-0-0", "settlement-0"].map(|name| endpoints.get_node(name).unwrap().key);
    let request = DropCopyRequest::Capability { reader: endpoint.get_public_key() };
    let response = send_request(Envelope::new(decision_node, &request)).await;
    let Ok(TermsResponse::Capability(capability)) = response.decode() else {
        panic!("expected a capability")
    };
    let ReadScope::VenueTrades { expiry_ms } = capability.scope else {
        panic!("expected the scope VenueTrades")
    };
    let query = Query::State { keys: Vec::new() };
    let request = LedgerRequest::Read(ReadRequest {
        request_id: 0,
        min_height: 1,
        max_wait_ms: 0,
        query,
        held_header: None,
    });
    let response = send_request(Envelope::new(settlement_node, &request)).await;
    let Ok(LedgerResponse::Read { result: ReadResult::State(state), .. }) = response.decode() else {
        panic!("expected a state")
    };
    (expiry_ms, state.certificate.header.ledger_time_ms)
}

#[test]
fn grant_a_capability_that_expires() {
    let test = TestNetwork::start();
    let (expiry_ms, ledger_time_ms) = test.runtime.block_on(request_capability_expiry_ms(&test));
    // The two nodes' latest headers can differ.
    assert!(
        expiry_ms.abs_diff(ledger_time_ms + CAPABILITY_LIFETIME_MS) < CAPABILITY_LIFETIME_MS / 2,
        "expiry_ms {expiry_ms}, ledger_time_ms {ledger_time_ms}"
    );
}

#[test]
fn refuse_an_unlisted_key_and_omit_no_trade_whose_terms_are_lost() {
    let test = TestNetwork::start();
    test.submit_order("first", &format!("{BOND} --quantity 1000"));
    test.submit_order("elsewhere", &format!("{BOND} --quantity 7000 --member client-2"));

    test.run_vireo("drop-copy create-key --output other.key");
    test.check_error("drop-copy feed --venue 0 --key-file other.key", 1, "do not list key");
    test.check_error("drop-copy feed --venue 1 --key-file reader.key", 1, "do not list key");
    test.check_error("drop-copy feed --venue 2 --key-file reader.key", 2, "no venue 2");
    test.check_error(
        &format!("drop-copy feed {SOURCE} --from-date 2999-01-01"),
        2,
        "is after the ledger's current date",
    );
    assert!(
        (0..7).all(|index| !test.get_path(&format!("net/nodes/decision-1-{index}/data/drop-copy")).exists())
    );

    test.restart_nodes(0..5, Some(""));
    test.check_error(&format!("drop-copy feed {SOURCE}"), 1, "fewer than three decision nodes");
    let [trade] = &test.read_feed("--allow-missing-terms")[..] else { panic!("expected one trade") };
    assert_eq!(
        [&trade["lines"][0]["status"], &trade["lines"][0]["client"]],
        [&json!("settled"), &Value::Null]
    );
}

#[test]
fn return_to_no_ended_day_after_a_change_of_the_time_zone() {
    let test = TestNetwork::start();
    // These zones are 25 hours apart, so the second always shows an earlier date.
    for (index, zone) in ["Pacific/Kiritimati", "Pacific/Pago_Pago"].into_iter().enumerate() {
        let file = format!("change-{index}.json");
        test.run_vireo(&format!("change propose --output {file} change-calendar --time-zone {zone}"));
        for key in (0..3).map(|index| format!("net/keys/operator-{index}.key")) {
            test.run_vireo(&format!("change sign {file} --key {key} --genesis net/genesis.json --yes"));
        }
        test.run_vireo(&format!("change submit {file}"));
        test.submit_order(&format!("order-{index}"), &format!("{BOND} --quantity 1000"));
    }
    let time: jiff::Timestamp =
        test.read_feed("")[0]["lines"][0]["trade_time"].as_str().unwrap().parse().unwrap();
    // The two days that had ended in the first zone, which is 14 hours ahead of UTC.
    for date in
        [14 - 24, 14 - 48].map(|hours| (time + jiff::SignedDuration::from_hours(hours)).strftime("%F"))
    {
        let result =
            test.read_json(&format!("drop-copy export {SOURCE} --date {date} --output {date}.csv"), 0);
        assert_eq!([&result["trade_count"], &result["has_day_ended"]], [&json!(0), &json!(true)], "{date}");
    }
    // A search for a date first reads the highest power of two, which must therefore follow the change.
    let read_height = |name: &str| {
        test.read_json(&format!("statement --output {name}"), 0)["closing_height"].as_u64().unwrap()
    };
    let mut height = read_height("changed");
    let min_height = height.next_power_of_two();
    while height < min_height {
        test.run_vireo(&format!("wallet transfer --id {height} --to client-2 --asset USD --amount 1"));
        height = read_height(&format!("after-{height}"));
    }
    let date = (time + jiff::SignedDuration::from_hours(14)).strftime("%F");
    let statement = test.read_json(&format!("statement --output last --date {date} --height {height}"), 0);
    assert!(statement["opening_height"].as_u64().unwrap() < min_height, "{statement}");
}

#[test]
fn stop_at_an_outage_of_the_decision_nodes_and_resume_with_all_terms() {
    let test = TestNetwork::start();
    ["first", "second"].iter().for_each(|id| test.submit_order(id, &format!("{BOND} --quantity 1000")));
    let feed = test.read_feed("");
    let options = format!("--allow-missing-terms --after {}", feed[0]["cursor"].as_str().unwrap());

    for (down_count, error) in
        [(5, "decision nodes of venue 0 have answered"), (7, "has granted a capability")]
    {
        (0..down_count).for_each(|index| test.network.kill_node(&format!("decision-0-{index}")).unwrap());
        let arguments = format!("drop-copy feed {SOURCE} {options} --timeout 15");
        let output = test.create_command(&arguments).output().unwrap();

        assert_eq!(
            (output.status.code(), String::from_utf8(output.stdout).unwrap()),
            (Some(1), String::new())
        );
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(message.contains(error), "{message}");
    }

    test.restart_nodes(0..7, None);
    assert_eq!(test.read_feed(&options), feed[1..]);
}
