//! A network under rules 2 adopts the latest while its clients trade a bond.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

use serde_json::{Value, json};
use vireo_harness::{
    network::Profile,
    sandbox::{create_sandbox_spec, fund_sandbox},
};
use vireo_protocol::RULES_VERSION;
use vireo_runtime::{read_json, write_json};

use crate::{TestDirectory, TestNetwork, http::call_api, wait_until};

const CLIENTS: [&str; 4] = ["client-1", "client-2", "client-3", "client-4"];
const BEST_DEALER: &str = "auto-dealer-1";
const CHALLENGER: &str = "challenger-0";
const ORDER_INTERVAL: Duration = Duration::from_millis(20);
const MAX_ORDERS_PER_CLIENT: usize = 500;

fn start_sandbox_under_rules_2() -> TestNetwork {
    let (directory, mut spec) =
        (TestDirectory::new(), create_sandbox_spec(Profile::parse_argument("1x2x1").unwrap()));
    // An auction closes at its last response, so this only gives the restart time on a busy machine.
    spec.quote_timeout_ms = 10_000;
    directory.create_network(&spec);
    let genesis_file = directory.get_path("net/genesis.json");
    let mut genesis: Value = read_json(&genesis_file).unwrap();
    genesis["version"] = 2.into();
    write_json(&genesis_file, &genesis).unwrap();
    let test = directory.start_network();
    test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
    test
}

/// Repeats the call after a 429, which has no effect. Orders hold their notes while the best dealer's gateway is down,
/// so a slow restart fills a client's queue.
fn call_gateway(test: &TestNetwork, member: &str, method: &str, path: &str, body: &str) -> Value {
    let gateways = &test.network.get_endpoints().gateways;
    let gateway = gateways.iter().find(|gateway| gateway.member_id.as_str() == member).unwrap();
    let (mut status, mut response) = (0, Value::Null);
    wait_until(|| {
        (status, response) = call_api(method, &format!("{}{path}", gateway.rest_url), &gateway.token, body);
        status != 429
    });
    assert_eq!(status, 200, "{path}: {response}");
    response
}

fn submit_order(test: &TestNetwork, client: &str, index: usize) {
    let line =
        json!({ "instrument": "ZZ0000000016", "side": "buy", "quantity": "1000", "limit_price": "101" });
    let order = json!({ "order_id": index.to_string(), "mode": "proven", "lines": [line] });
    call_gateway(test, client, "POST", "/v1/orders", &order.to_string());
}

#[track_caller]
fn check_best_trade(test: &TestNetwork, client: &str, index: usize) {
    let mut order = Value::Null;
    wait_until(|| {
        order = call_gateway(test, client, "GET", &format!("/v1/orders/{index}"), "");
        order["is_final"] == true
    });
    assert_eq!([&order["status"], &order["trade"]["counterparty"]], ["settled", BEST_DEALER], "{order}");
}

#[test]
fn keep_every_best_quote_across_an_adoption_and_a_restart_of_its_gateway() {
    let test = start_sandbox_under_rules_2();
    let members = &test.network.get_endpoints().members;
    let gateway = &members.iter().find(|member| member.id.as_str() == BEST_DEALER).unwrap().gateway;
    let is_stopped = AtomicBool::new(false);
    let submit_orders = |client| {
        let indexes = (1..MAX_ORDERS_PER_CLIENT).take_while(|_| !is_stopped.load(Ordering::Relaxed));
        indexes
            .inspect(|&index| submit_order(&test, client, index))
            .inspect(|_| thread::sleep(ORDER_INTERVAL))
            .count()
    };
    test.sign_change("adopt-rules");
    test.network.stop_node(CHALLENGER).unwrap();
    test.check_error(
        "change submit change.json",
        1,
        &format!("--without-node:\n  {CHALLENGER} does not answer\n"),
    );
    test.check_error("change submit change.json --without-node nobody", 2, "no node is named");

    let order_counts = thread::scope(|scope| {
        let loads = CLIENTS.map(|client| scope.spawn(move || submit_orders(client)));
        submit_order(&test, CLIENTS[0], 0);
        check_best_trade(&test, CLIENTS[0], 0);
        test.network.stop_node(gateway).unwrap();
        test.run_vireo(&format!(
            "change submit change.json --without-node {CHALLENGER} --without-node {gateway}"
        ));
        test.network.restart_node(gateway).unwrap();
        submit_order(&test, CLIENTS[1], 0);
        check_best_trade(&test, CLIENTS[1], 0);
        is_stopped.store(true, Ordering::Relaxed);
        loads.map(|load| load.join().unwrap())
    });

    for (client, order_count) in CLIENTS.into_iter().zip(order_counts) {
        (1..=order_count).for_each(|index| check_best_trade(&test, client, index));
    }
    let configuration = test.network.load_configuration().unwrap();
    assert_eq!(
        [configuration.get_genesis_spec().version, configuration.get_rules().version],
        [2, RULES_VERSION]
    );
    test.run_vireo("history export --output history.bin");
    let audit = test.read_json("audit history.bin --genesis net/genesis.json", 0);
    assert_eq!(audit["trade_count"], order_counts.iter().sum::<usize>() + 2);
}
