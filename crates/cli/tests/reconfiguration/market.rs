//! Members, instruments and the business date change while a replay trades.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
};

use serde_json::Value;
use walkdir::WalkDir;

use crate::{SCENARIO, TIMEOUT, TestNetwork, reserve_ports};

const INSTRUMENTS: &str = "instrument_id,kind,currency,base_currency,coupon_percent,coupon_frequency,day_count,issue_date,maturity_date\n\
                           NEWLY-LISTED-NOTE,bond,USD,,4,2,30/360-US,2020-05-15,2030-05-15\n";

/// The admitted members trade the listed instrument. The scenario has the date after the roll.
const SECOND_WORKLOAD: [(&str, &str); 5] = [
    ("members.csv", "member_id,role\nNEW-DEALER,dealer\nNEW-CLIENT,client\n"),
    ("instruments.csv", INSTRUMENTS),
    ("holdings.csv", "member_id,asset,amount\nNEW-CLIENT,USD,2000000\nNEW-DEALER,NEWLY-LISTED-NOTE,900000\n"),
    (
        "orders.csv",
        "order_id,line,time_ms,client_id,instrument_id,side,quantity,limit_price,mode,path_count\n\
         first,1,0,NEW-CLIENT,NEWLY-LISTED-NOTE,buy,900000,,proven,1\n",
    ),
    ("quotes.csv", "order_id,line,dealer_id,price,delay_ms\nfirst,1,NEW-DEALER,100,0\n"),
];

const ORDER: &str = "order submit --member NEW-CLIENT --id second --instrument NEWLY-LISTED-NOTE --side sell \
                     --quantity 1000 --dealer NEW-DEALER --no-wait";

/// Sends `request`, and returns the answer up to the first read that contains `terminator`.
fn exchange_text(address: &str, request: &str, terminator: &str) -> String {
    let (mut stream, mut answer, mut buffer) =
        (TcpStream::connect(address).unwrap(), String::new(), [0; 4096]);
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(request.as_bytes()).unwrap();
    while !answer.contains(terminator)
        && let byte_count @ 1.. = stream.read(&mut buffer).unwrap()
    {
        answer += str::from_utf8(&buffer[..byte_count]).unwrap();
    }
    answer
}

fn get_rest_body(url: &str, path: &str, token: &str) -> Value {
    let request = format!(
        "GET {path} HTTP/1.1\r\nHost: vireo\r\nAuthorization: Bearer {token}\r\nConnection: close\r\n\r\n"
    );
    let answer = exchange_text(url.trim_start_matches("http://"), &request, "\0");
    serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap()
}

/// Returns whether the acceptor answers a Logon with a Logon.
fn log_on_to_fix(address: &str, member: &str, token: &str) -> bool {
    let time = jiff::Timestamp::now().strftime("%Y%m%d-%H:%M:%S");
    let body = format!("35=A|49={member}|56=VIREO|34=1|52={time}|98=0|108=30|141=Y|554={token}|");
    let message = format!("8=FIX.4.4|9={}|{body}", body.len()).replace('|', "\x01");
    let checksum = message.bytes().fold(0, u8::wrapping_add);
    exchange_text(address, &format!("{message}10={checksum:03}\x01"), "\x0110=").contains("\x0135=A\x01")
}

/// Returns the member's token.
fn add_member(test: &TestNetwork, gateway: &str, id: &str, role: &str) -> String {
    let output = test.run_vireo(&format!("ceremony add-member --gateway {gateway} --id {id} --role {role}"));
    output.split_whitespace().find(|word| word.starts_with("vireo_")).unwrap().to_owned()
}

#[test]
fn admit_members_list_an_instrument_and_roll_the_date_under_load() {
    let test = TestNetwork::start(8);
    let (path, endpoints) = (test.get_root(), test.network.get_endpoints());
    let client_index = endpoints.members.iter().position(|member| member.gateway.contains("client")).unwrap();
    let (old_client, front_end) = (&endpoints.members[client_index], &endpoints.gateways[client_index]);
    let (_reservation, ports) = reserve_ports(1);
    test.create_node("new-gateway", "gateway", ports.start);
    add_member(&test, "new-gateway", "NEW-DEALER", "dealer");
    let token = add_member(&test, &old_client.gateway, "NEW-CLIENT", "client");
    let _new_replicas = ["new-gateway", "new-gateway.1", "new-gateway.2"].map(|name| test.spawn_node(name));
    fs::create_dir(path.join("second")).unwrap();
    SECOND_WORKLOAD.iter().for_each(|(name, text)| fs::write(path.join("second").join(name), text).unwrap());
    fs::write(path.join("second/scenario.toml"), SCENARIO.replace("2027-01-29", "2027-02-01")).unwrap();
    assert!(!log_on_to_fix(&front_end.fix_address, "NEW-CLIENT", &token));
    test.check_error("change propose --output bad.json roll-date 2027-01-28", 2, "must be after");

    let orders = test.read_file("workload/orders.csv");
    let first_row: Vec<_> = orders.lines().nth(1).unwrap().split(',').collect();
    let (order_id, client) = (first_row[0], first_row[3]);
    test.replay_during(|| {
        let is_first_trade =
            |line: &str| line.contains(&format!("\"{order_id}\"")) && line.contains("settlement_date\":\"");
        test.wait_for_line("output/history.jsonl", is_first_trade);
        assert!(test.apply_change("roll-date 2027-02-01").contains("from 2027-01-29 to 2027-02-01"));
        test.apply_change("list-instruments second/instruments.csv");
        test.apply_change(&format!("admit-member NEW-CLIENT --gateway {}", old_client.gateway));
        test.apply_change("admit-member NEW-DEALER --gateway new-gateway");
    });
    test.run_vireo("change submit change.json");
    fs::write(path.join("forged.json"), test.read_file("change.json").replace("NEW-DEALER", "OTHER"))
        .unwrap();
    test.check_error("change submit forged.json", 1, "is not the one that its change commits to");

    test.run_vireo("replay second --network net --output second-output");
    // 76 days at 4% under 30/360.
    assert!(test.read_file("second-output/trades.csv").contains("first,1,settled,NEW-DEALER,100,907600.00"));
    assert!(log_on_to_fix(&front_end.fix_address, "NEW-CLIENT", &token));
    let status = get_rest_body(&front_end.rest_url, "/v1/status", &token);
    assert_eq!(
        (&status["member_id"], &status["settlement_date"]),
        (&"NEW-CLIENT".into(), &"2027-02-01".into())
    );

    // A wiped gateway has only the first market file, and fetches every update from the decision nodes.
    test.network.kill_node(&old_client.gateway).unwrap();
    test.delete_data(&old_client.gateway);
    test.apply_change("suspend-member NEW-CLIENT");
    test.network.restart_node(&old_client.gateway).unwrap();
    test.runtime.block_on(test.network.wait_until_ready()).unwrap();
    let line = &get_rest_body(&front_end.rest_url, "/v1/orders/first", &token)["trade"]["lines"][0];
    assert_eq!((&line["accrued"], &line["settlement_date"]), (&"7600.00".into(), &"2027-02-01".into()));
    assert!(String::from_utf8_lossy(&test.run_with_status(ORDER, 1).stdout).contains("suspended"));
    test.apply_change("reinstate-member NEW-CLIENT");
    test.run_vireo(&ORDER.replace(" --no-wait", " --dry-run --limit 1"));
    assert_eq!(get_rest_body(&front_end.rest_url, "/v1/status", &token)["is_suspended"], false);

    // A trade from before the roll keeps its date and its price.
    let rows: Vec<Value> =
        serde_json::from_str(&test.run_vireo(&format!("trade list --member {client} --json"))).unwrap();
    assert!(rows.iter().all(|row| row["price"].is_string()), "{rows:?}");
    assert!(rows.iter().any(|row| row["settlement_date"] == "2027-01-29"), "{rows:?}");
    test.run_vireo(&format!(
        "trade disclose --member {client} --order {order_id} --without-quotes --output trade.json"
    ));
    let verify = "trade verify trade.json --genesis net/genesis.json --market net/market.json --json";
    assert!(test.run_vireo(verify).contains("2027-01-29"));

    // A directory without the updates gets them from a gateway.
    fs::remove_file(path.join("net/market-updates.json")).unwrap();
    // Commands also read the updates in the nodes' data directories, which a workstation lacks.
    let entries =
        WalkDir::new(path.join("net")).into_iter().filter_entry(|entry| entry.file_name() != "data");
    for entry in entries.map(Result::unwrap).filter(|entry| entry.path().is_file()) {
        let copy = path.join("workstation").join(entry.path().strip_prefix(path.join("net")).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(entry.path(), copy).unwrap();
    }
    let rows = test.read_json("order status first --member NEW-CLIENT --network workstation", 0);
    assert_eq!(rows[0]["net"], "907600.00");
    assert!(test.run_vireo("market fetch --member NEW-CLIENT --json").contains("\"update_count\": 6"));
    test.run_vireo("check output --network net");
    test.run_vireo("check second-output --network net");
}
