//! A gateway's replicas as real processes: takeovers, lost and older disks, and the operator's last resorts.

mod fix_engine;
mod gateway;
mod handovers;
#[path = "../http/mod.rs"]
mod http;
#[path = "../support/mod.rs"]
mod support;
mod users;

use std::{
    collections::BTreeMap,
    fs,
    net::{TcpListener, TcpStream},
    path::Path,
};

use serde_json::{Value, json};
use vireo_runtime::{NodeConfig, ReplicaState, write_toml};

use self::{
    fix_engine::{Connection, format_current_time},
    gateway::{Gateway, start_network},
    support::{KillOnDrop, TestNetwork},
};

const CLIENT_GATEWAY: &str = "gateway-client-0";
const DEALER_GATEWAY: &str = "gateway-dealer-0";
const CLIENT: &str = "client-1";
const DEALERS: [&str; 2] = ["dealer-1", "dealer-2"];
const FIX_ORDER: &str = "55=EUR/USD|54=1|38=1000|15=EUR|40=1|453=1|448=auto-dealer-1|447=D|452=35";
const SET_KILL_SWITCH: &str = "PUT /v1/controls/kill-switch";

fn submit_order(gateway: &Gateway, index: u8, order_id: &str, dealers: &[&str]) -> Value {
    let lines = [json!({ "instrument": "EURUSD", "side": "buy", "quantity": "1000" })];
    let order = json!({ "order_id": order_id, "lines": lines, "dealers": dealers, "lifetime_ms": 600_000 });
    gateway.read_api(index, CLIENT, "POST /v1/orders", &order.to_string())
}

fn wait_for_outcome(test: &TestNetwork, order_id: &str) -> Value {
    test.read_json(&format!("order status {order_id} --follow"), 0)[0].take()
}

/// Returns the id of the first request that `dealer` gets after `cursor`.
fn wait_for_request(gateway: &Gateway, index: u8, dealer: &str, cursor: &Value) -> String {
    let mut page = json!({ "next_cursor": cursor });
    loop {
        let request = format!("GET /v1/events?wait_ms=5000&cursor={}", page["next_cursor"].as_str().unwrap());
        page = gateway.read_api(index, dealer, &request, "");
        if let Some(event) = page["items"].as_array().unwrap().iter().find(|event| event["type"] == "request")
        {
            return event["request_id"].as_str().unwrap().to_owned();
        }
    }
}

/// The order is open at both gateways when their active replicas lose their disks.
fn keep_an_open_order_and_its_quote(client: &Gateway, dealer: &Gateway) {
    let ([client_index, client_standbys @ ..], [dealer_index, dealer_standbys @ ..]) =
        (client.wait_until_complete(), dealer.wait_until_complete());
    let cursors = DEALERS
        .map(|id| dealer.read_api(dealer_index, id, "GET /v1/events?wait_ms=1", "")["next_cursor"].take());
    submit_order(client, client_index, "open", &DEALERS);
    let request_id = wait_for_request(dealer, dealer_index, DEALERS[0], &cursors[0]);
    let send_quote = |index, price: &str| {
        let request = format!("POST /v1/requests/{request_id}/quote");
        dealer.call_api(index, DEALERS[0], &request, &json!({ "prices": [price] }).to_string())
    };
    assert_eq!(send_quote(dealer_index, "1.1001").1["status"], "sent");

    client.wipe_replica(client_index);
    dealer.wipe_replica(dealer_index);
    let successor = dealer.wait_for_state(&dealer_standbys, ReplicaState::Active);

    assert_eq!(send_quote(successor, "1.0999").0, 409);
    assert_eq!(send_quote(successor, "1.1001").1["status"], "sent");
    let rival_request_id = wait_for_request(dealer, successor, DEALERS[1], &cursors[1]);
    let request = format!("POST /v1/requests/{rival_request_id}/quote");
    dealer.read_api(successor, DEALERS[1], &request, r#"{"prices": ["1.1002"]}"#);
    client.wait_for_state(&client_standbys, ReplicaState::Active);
    let outcome = wait_for_outcome(client.test, "open").to_string();
    assert!(outcome.contains(r#""settled""#) && outcome.contains("1.1001"), "{outcome}");
    client.start_replica(client_index);
    dealer.start_replica(dealer_index);
}

fn continue_a_fix_session_with_an_order_in_flight(gateway: &Gateway) {
    let ([active, standbys @ ..], endpoint) = (gateway.wait_until_complete(), gateway.get_endpoint(CLIENT));
    let mut connection = Connection::log_on(endpoint, active, 1);
    connection.expect_message("35=A|34=1");
    connection.send_message(2, "D", &format!("11=before|60={}|{FIX_ORDER}", format_current_time()));
    connection.expect_message("11=before|150=0");
    let fill_sequence = connection.expect_message("11=before|150=F");
    let sending_time = format_current_time();

    // The order with the number 3 is lost with the replica.
    gateway.wipe_replica(active);
    let mut connection =
        Connection::log_on(endpoint, gateway.wait_for_state(&standbys, ReplicaState::Active), 4);

    assert!(connection.expect_message("35=A") > fill_sequence);
    connection.expect_message("35=2|7=3");
    connection.send_message(
        3,
        "D",
        &format!("43=Y|122={sending_time}|11=in-flight|60={sending_time}|{FIX_ORDER}"),
    );
    connection.expect_message("11=in-flight|150=0");
    connection.expect_message("11=in-flight|150=F");
    connection.send_message(4, "4", &format!("43=Y|122={sending_time}|123=Y|36=5"));
    connection.send_message(5, "2", &format!("7={fill_sequence}|16={fill_sequence}"));
    connection.expect_message(&format!("34={fill_sequence}|43=Y|11=before|150=F"));
    gateway.start_replica(active);
}

/// No settlement quorum can store a copy meanwhile.
fn keep_a_cancellation_and_a_kill_switch_from_a_halt(gateway: &Gateway) {
    let ([active, standbys @ ..], network) = (gateway.wait_until_complete(), &gateway.test.network);
    let nodes = Vec::from_iter((0..6).map(|index| format!("settlement-{index}")));
    nodes.iter().for_each(|node| network.pause_node(node).unwrap());
    // No answer ends the auction before the cancellation.
    network.pause_node(DEALER_GATEWAY).unwrap();
    submit_order(gateway, active, "cancelled", &DEALERS);
    gateway.read_api(active, CLIENT, "POST /v1/orders/cancelled/cancel", "");
    gateway.read_api(active, "client-2", SET_KILL_SWITCH, r#"{"is_on": true}"#);

    gateway.wipe_replica(active);
    let successor = gateway.wait_for_state(&standbys, ReplicaState::Starting);
    let rest_address = gateway.load_config(successor).rest_listen_address.unwrap();
    support::wait_until(|| TcpStream::connect(rest_address).is_ok());
    assert_eq!(gateway.read_api(successor, "client-2", "GET /v1/controls", "")["is_kill_switch_on"], true);
    nodes.iter().for_each(|node| network.resume_node(node).unwrap());
    gateway.wait_for_state(&[successor], ReplicaState::Active);

    assert_eq!(gateway.read_api(successor, "client-2", "GET /v1/controls", "")["is_kill_switch_on"], true);
    assert_eq!(gateway.read_api(successor, CLIENT, "GET /v1/orders/cancelled", "")["reason"], "cancelled");
    gateway.start_replica(active);
}

#[test]
fn keep_orders_quotes_fix_numbers_and_controls_when_the_active_replica_loses_its_disk() {
    let test = start_network();
    let [client, dealer] = [CLIENT_GATEWAY, DEALER_GATEWAY].map(|name| Gateway { test: &test, name });
    keep_an_open_order_and_its_quote(&client, &dealer);
    continue_a_fix_session_with_an_order_in_flight(&client);
    keep_a_cancellation_and_a_kill_switch_from_a_halt(&client);
}

#[test]
fn lose_no_acknowledgement_after_a_site_loss_and_a_restart_on_an_older_disk() {
    let test = start_network();
    let gateway = Gateway { test: &test, name: CLIENT_GATEWAY };
    let [lost, survivors @ ..] = gateway.wait_until_complete();
    gateway.kill_replica(lost);
    gateway.wait_for_status(&survivors, |status| status.voters.len() == 2);
    // The next commit follows the marker of the two voters.
    let active = gateway.wait_for_state(&survivors, ReplicaState::Active);
    submit_order(&gateway, active, "first", &["auto-dealer-1"]);
    wait_for_outcome(&test, "first");

    for (order_id, restarted) in [("second", survivors[0]), ("third", survivors[1])] {
        gateway.kill_replica(restarted);
        gateway.copy_disk(restarted, "older");
        gateway.start_replica(restarted);
        gateway.wait_for_status(&survivors, |status| status.current_replicas.len() == 2);
        let active = gateway.wait_for_state(&survivors, ReplicaState::Active);
        // The dealer never answers, so the ledger has no trace of this order.
        submit_order(&gateway, active, order_id, &DEALERS);

        gateway.replace_disk(restarted, "older");
        survivors.iter().for_each(|index| gateway.start_replica(*index));

        let active = gateway.wait_for_state(&survivors, ReplicaState::Active);
        gateway.read_api(active, CLIENT, &format!("GET /v1/orders/{order_id}"), "");
    }
    gateway.start_replica(lost);
    gateway.wait_until_complete();
}

fn read_files(directory: &Path) -> BTreeMap<String, Vec<u8>> {
    let entries = walkdir::WalkDir::new(directory).into_iter().map(Result::unwrap);
    let files = entries.filter(|entry| entry.file_type().is_file());
    files.map(|file| (file.path().display().to_string(), fs::read(file.path()).unwrap())).collect()
}

fn refuse_wrong_disks_and_addresses(gateway: &Gateway, foreign_gateway: &Gateway) {
    let ([_, index, other_index], test) = (gateway.wait_until_complete(), gateway.test);
    gateway.kill_replica(index);
    foreign_gateway.kill_replica(0);
    let config = gateway.load_config(index);
    let single = NodeConfig {
        replica_index: None,
        replica_listen_address: None,
        replica_addresses: Vec::new(),
        ..config.clone()
    };
    let single = NodeConfig { shared_rest_address: None, shared_fix_address: None, ..single };
    let foreign_directory = foreign_gateway.load_config(0).data_directory;
    for (wrong_config, expected) in [
        (NodeConfig { replica_index: Some(other_index), ..config.clone() }, "belongs to replica"),
        (NodeConfig { data_directory: foreign_directory, ..config.clone() }, "another key or network"),
        (
            NodeConfig { replica_addresses: vec!["a:1".into()], ..config.clone() },
            "expected 3 different addresses",
        ),
        (single, "holds one of three replicas"),
    ] {
        let files = read_files(&wrong_config.data_directory);
        write_toml(test.get_path("wrong.toml"), &NodeConfig { log_file: None, ..wrong_config.clone() })
            .unwrap();
        test.check_error("node --config wrong.toml", 1, expected);
        assert!(read_files(&wrong_config.data_directory) == files, "{expected}: a file has changed");
    }
    foreign_gateway.start_replica(0);

    // The peers cannot reach this process either, as on a new machine whose address they do not know.
    let (_reservation, mut ports) = support::reserve_ports(1);
    let replica_listen_address = Some(([127, 0, 0, 1], ports.next().unwrap()).into());
    let replica_addresses = foreign_gateway.load_config(index).replica_addresses;
    let wrong_config = NodeConfig { replica_addresses, replica_listen_address, ..config };
    write_toml(test.get_path("wrong.toml"), &wrong_config).unwrap();
    let process = KillOnDrop(test.create_command("node --config wrong.toml").spawn().unwrap());
    gateway.wait_for_status(&[index], |status| {
        let mut addresses = wrong_config.replica_addresses.iter();
        status.obstacle.as_ref().is_some_and(|text| addresses.any(|address| text.contains(address)))
    });
    assert_eq!(gateway.fetch_status(index).unwrap().state, ReplicaState::Recovering);
    drop(process);
    gateway.start_replica(index);
}

fn report_a_members_file_that_differs(gateway: &Gateway) {
    let [_, index, _] = gateway.wait_until_complete();
    let path = gateway.load_config(index).members_file.unwrap();
    let original: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let mut changed = original.clone();
    changed["members"][0]["token_hashes"] = json!([]);

    fs::write(&path, changed.to_string()).unwrap();
    gateway.wait_for_status(&[index], |status| {
        status.obstacle.as_ref().is_some_and(|text| text.contains("differs"))
    });
    fs::write(&path, original.to_string()).unwrap();
    gateway.wait_for_status(&[index], |status| status.obstacle.is_none());
}

fn pass_the_session_on_while_a_port_is_in_use(gateway: &Gateway) {
    let [active, standbys @ ..] = gateway.wait_until_complete();
    let mut listeners = standbys.map(|index| {
        Some(TcpListener::bind(gateway.load_config(index).rest_listen_address.unwrap()).unwrap())
    });
    gateway.kill_replica(active);
    let first = gateway.wait_for_state(&standbys, ReplicaState::Starting);

    let other_position = usize::from(first == standbys[0]);
    listeners[other_position] = None;

    gateway.wait_for_state(&[standbys[other_position]], ReplicaState::Active);
    gateway.wait_for_state(&[first], ReplicaState::Standby);
    gateway.start_replica(active);
}

/// Replica 0 founds the new group, and has missed both changes.
fn keep_controls_and_venue_lists_without_any_disk(gateway: &Gateway) {
    gateway.wait_until_complete();
    let network = &gateway.test.network;
    network.pause_node(&gateway.get_process_name(0)).unwrap();
    let active = gateway.wait_for_state(&[1, 2], ReplicaState::Active);
    gateway.read_api(active, "client-2", SET_KILL_SWITCH, r#"{"is_on": true}"#);
    gateway.read_api(active, CLIENT, "PUT /v1/controls/venues", r#"{"venues": [1]}"#);

    [1, 2, 0].into_iter().for_each(|index| gateway.wipe_replica(index));
    network.restart_node(gateway.name).unwrap();

    let [active, ..] = gateway.wait_until_complete();
    assert_eq!(gateway.read_api(active, "client-2", "GET /v1/controls", "")["is_kill_switch_on"], true);
    assert_eq!(gateway.read_api(active, CLIENT, "GET /v1/controls/venues", "")["venues"], json!([1]));
}

fn restore_a_standbys_backup_and_start_it_alone(gateway: &Gateway) {
    let ([active, standby, other], test) = (gateway.wait_until_complete(), gateway.test);
    submit_order(gateway, active, "backed-up", &DEALERS);
    let config_argument = |index| format!("--config {}", gateway.get_config_file(index).display());
    let log_directory = gateway.load_config(standby).data_directory.join("log");
    support::wait_until(|| {
        read_files(&log_directory).values().any(|bytes| bytes.windows(9).any(|id| id == b"backed-up"))
    });
    test.run_vireo(&format!("backup create {} --output backup", config_argument(standby)));
    submit_order(gateway, active, "superseded", &DEALERS);

    // Beside intact peers, the restore says what will happen, a start alone is refused, and a plain one keeps both states.
    gateway.wipe_replica(other);
    test.check_error(&format!("backup restore backup {}", config_argument(other)), 0, "it is moved aside");
    let config = NodeConfig { log_file: None, ..gateway.load_config(other) };
    write_toml(test.get_path("alone.toml"), &config).unwrap();
    test.check_error("node --start-alone --config alone.toml", 1, "its data may be newer");
    gateway.start_replica(other);
    gateway.wait_for_state(&[other], ReplicaState::Standby);
    assert!(read_files(&config.data_directory).keys().any(|path| path.contains("/superseded-")));
    gateway.read_api(gateway.wait_until_complete()[0], CLIENT, "GET /v1/orders/superseded", "");
    test.network.kill_node(gateway.name).unwrap();

    gateway.wipe_replica(other);
    test.run_vireo(&format!("backup restore backup {}", config_argument(other)));
    let mut command = test.create_command(&format!("node --start-alone {}", config_argument(other)));
    let _process = KillOnDrop(command.spawn().unwrap());
    gateway.wait_for_state(&[other], ReplicaState::Active);
    [active, standby].into_iter().for_each(|index| gateway.start_replica(index));

    let [new_active, ..] = gateway.wait_until_complete();
    let find_order = |id| gateway.call_api(new_active, CLIENT, &format!("GET /v1/orders/{id}"), "").0;
    assert_eq!(["backed-up", "superseded"].map(find_order), [200, 404]);
    let files = read_files(&gateway.load_config(active).data_directory);
    assert!(files.keys().any(|path| path.contains("/superseded-")), "the peer has not kept its data");
}

#[test]
fn back_up_the_writes_that_only_the_raft_log_of_a_restarted_replica_holds() {
    let test = start_network();
    let gateway = Gateway { test: &test, name: CLIENT_GATEWAY };
    let [active, ..] = gateway.wait_until_complete();
    submit_order(&gateway, active, "backed-up", &DEALERS);
    let config = gateway.load_config(active);
    let has_order = |directory: &Path| {
        read_files(directory).values().any(|bytes| bytes.windows(9).any(|id| id == b"backed-up"))
    };
    // The other two replicas may have committed it.
    let mut paths =
        fs::read_dir(config.data_directory.join("raft")).unwrap().map(|entry| entry.unwrap().path());
    let raft_log = paths.find(|path| path.to_str().unwrap().contains("raft/log-")).unwrap();
    support::wait_until(|| has_order(&raft_log));
    test.network.kill_node(gateway.name).unwrap();
    let kill_time = jiff::Timestamp::now();

    // A start truncates the logs to their checkpoint, and without a peer no entry is applied again.
    gateway.start_replica(active);
    gateway.wait_for_status(&[active], |status| status.obstacle.is_some());
    let config_argument = format!("--config {}", gateway.get_config_file(active).display());
    let manifest = test.read_json(&format!("backup create {config_argument} --output backup"), 0);

    assert!(has_order(&test.get_path("backup")), "the backup lacks an acknowledged order");
    let backup_time: jiff::Timestamp = manifest["time"].as_str().unwrap().parse().unwrap();
    assert!(backup_time <= kill_time, "backup_time {backup_time} follows kill_time {kill_time}");
    (0..3).for_each(|index| gateway.wipe_replica(index));
    test.run_vireo(&format!("backup restore backup {config_argument}"));
    test.network.restart_node(gateway.name).unwrap();
    gateway.read_api(gateway.wait_until_complete()[0], CLIENT, "GET /v1/orders/backed-up", "");
}

#[test]
fn refuse_wrong_input_and_recover_from_the_loss_of_every_replica() {
    let test = start_network();
    let [client, dealer] = [CLIENT_GATEWAY, DEALER_GATEWAY].map(|name| Gateway { test: &test, name });
    refuse_wrong_disks_and_addresses(&client, &dealer);
    report_a_members_file_that_differs(&client);
    pass_the_session_on_while_a_port_is_in_use(&client);
    keep_controls_and_venue_lists_without_any_disk(&client);
    restore_a_standbys_backup_and_start_it_alone(&client);
}
