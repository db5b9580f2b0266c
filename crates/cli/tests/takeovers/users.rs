//! Users with scopes over REST, WebSocket, FIX and the command line, and their revocation on any disk.

use std::{
    collections::BTreeSet,
    io::{Read, Write},
    net::TcpStream,
};

use serde_json::{Value, json};
use vireo_deployment::GatewayEndpoint;
use vireo_fix::codec::MessageType;
use vireo_gateway::api::Token;
use vireo_runtime::ReplicaState;

use crate::{
    CLIENT, CLIENT_GATEWAY, FIX_ORDER,
    fix_engine::{Connection, format_current_time},
    gateway::{Gateway, start_network},
    http::call_api,
    support::{TIMEOUT, wait_until},
};

const SCOPES: [&str; 7] = ["read", "trade", "quote", "pay", "kill_switch_on", "controls", "admin"];
const ORDER: &str =
    r#"{"order_id": "a", "lines": [{"instrument": "EURUSD", "side": "buy", "quantity": "1000"}]}"#;
const TRANSFER: &str = r#"{"payment_id": "a", "payee": "client-2", "asset": "USD", "amount": "1"}"#;
/// Each operation with the scopes of which it needs one, and a body. That of a write with an effect is valid.
const OPERATIONS: [(&str, &str, &str); 47] = [
    ("GET /v1/status", "read", ""),
    ("GET /v1/instruments", "read", ""),
    ("GET /v1/members", "read", ""),
    ("POST /v1/orders", "trade", ORDER),
    ("GET /v1/orders", "read", ""),
    ("GET /v1/orders/{order_id}", "read", ""),
    ("POST /v1/orders/{order_id}/cancel", "trade", ""),
    ("GET /v1/trades", "read", ""),
    ("GET /v1/trades/{sequence}/disclosure", "read", ""),
    ("GET /v1/statements", "read", ""),
    ("POST /v1/price-requests", "trade", ORDER),
    ("GET /v1/price-requests/{order_id}", "read", ""),
    ("POST /v1/price-requests/{order_id}/accept", "trade", "{}"),
    ("POST /v1/answers", "quote", r#"{"answers": []}"#),
    ("POST /v1/requests/{request_id}/quote", "quote", r#"{"prices": ["1"]}"#),
    ("POST /v1/requests/{request_id}/decline", "quote", ""),
    ("GET /v1/exposures", "read", ""),
    ("GET /v1/funding", "read", ""),
    ("GET /v1/obligations", "read", ""),
    ("GET /v1/obligations/{nullifier}", "read", ""),
    ("GET /v1/obligations/{nullifier}/receipt", "read", ""),
    ("POST /v1/obligations/{nullifier}/cancel", "trade", ""),
    ("POST /v1/obligations/{nullifier}/accept-cancellation", "trade", ""),
    ("POST /v1/obligations/{nullifier}/reject-cancellation", "trade", ""),
    ("GET /v1/balances", "read", ""),
    ("POST /v1/transfers", "pay", TRANSFER),
    ("POST /v1/withdrawals", "pay", r#"{"payment_id": "b", "asset": "USD", "amount": "1"}"#),
    ("GET /v1/receipts", "read", ""),
    ("GET /v1/receipts/{sequence}", "read", ""),
    ("POST /v1/challenges", "pay", "{}"),
    ("GET /v1/events", "read", ""),
    ("GET /v1/stream", "read", ""),
    ("GET /v1/controls", "read", ""),
    ("PUT /v1/controls/limits", "controls", r#"{"max_client_unfilled_requests": 7}"#),
    ("PUT /v1/controls/kill-switch", "kill_switch_on controls", r#"{"is_on": true}"#),
    ("PUT /v1/controls/kill-switch", "controls", r#"{"is_on": false}"#),
    ("GET /v1/controls/venues", "read", ""),
    ("PUT /v1/controls/venues", "controls", r#"{"venues": [0]}"#),
    ("GET /v1/controls/credit", "read", ""),
    ("PUT /v1/controls/credit", "controls", r#"{"limits": []}"#),
    ("GET /v1/controls/holds", "read", ""),
    ("PUT /v1/controls/holds", "controls", r#"{"counterparties": ["dealer-1"], "obligations": []}"#),
    ("GET /v1/users", "admin", ""),
    ("POST /v1/users", "admin", r#"{"user_id": "new", "scopes": ["read"]}"#),
    ("PUT /v1/users/{user_id}", "admin", r#"{"scopes": ["pay"]}"#),
    ("DELETE /v1/users/{user_id}", "admin", ""),
    ("GET /v1/audit-log", "admin", ""),
];
/// Each application message that a member may send, with its scope.
const FIX_MESSAGES: [(&str, &str); 8] = [
    ("D", "trade"),
    ("AB", "trade"),
    ("F", "trade"),
    ("R", "trade"),
    ("S", "quote"),
    ("AG", "quote"),
    ("H", "read"),
    ("AU", "read"),
];
const FIX_SESSION_TYPES: [&str; 7] = ["0", "1", "2", "3", "4", "5", "A"];
const FIX_OUTBOUND_TYPES: [&str; 6] = ["j", "8", "9", "AK", "AI", "AJ"];

/// The client's active replica.
struct Api<'a> {
    gateway: &'a Gateway<'a>,
    index: u8,
    owner: &'a Token,
}

impl<'a> Api<'a> {
    fn new(gateway: &'a Gateway, indexes: &[u8]) -> Self {
        let index = gateway.wait_for_state(indexes, ReplicaState::Active);
        Self { gateway, index, owner: &gateway.get_endpoint(CLIENT).token }
    }

    fn get_url(&self) -> &str {
        &self.gateway.get_endpoint(CLIENT).rest_urls[usize::from(self.index)]
    }

    fn call_as(&self, token: &Token, request: &str, body: &str) -> (u16, Value) {
        let (method, path) = request.split_once(' ').unwrap();
        call_api(method, &format!("{}{path}", self.get_url()), token, body)
    }

    fn create_user(&self, user_id: &str, scopes: &[&str]) -> Token {
        let body = json!({ "user_id": user_id, "scopes": scopes }).to_string();
        let (status, mut user) = self.call_as(self.owner, "POST /v1/users", &body);
        assert_eq!(status, 201, "{user}");
        serde_json::from_value(user["token"].take()).unwrap()
    }

    fn log_on(&self, token: &Token) -> Connection {
        let endpoint = GatewayEndpoint { token: token.clone(), ..self.gateway.get_endpoint(CLIENT).clone() };
        Connection::reset_session(&endpoint, self.index)
    }

    fn start_request(&self, token: &Token, request: &str, headers: &str) -> TcpStream {
        let mut stream = TcpStream::connect(self.get_url().strip_prefix("http://").unwrap()).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let token = token.expose_text();
        write!(stream, "{request} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n{headers}\r\n")
            .unwrap();
        stream
    }

    /// Returns all that a refused write could have changed.
    fn read_state(&self) -> [(u16, Value); 7] {
        let paths = [
            "users",
            "audit-log",
            "orders",
            "controls",
            "controls/venues",
            "controls/credit",
            "controls/holds",
        ];
        paths.map(|path| self.call_as(self.owner, &format!("GET /v1/{path}"), ""))
    }
}

fn read_status(stream: &mut TcpStream) -> String {
    let mut start = [0; "HTTP/1.1 200".len()];
    stream.read_exact(&mut start).unwrap();
    String::from_utf8_lossy(&start[9..]).into_owned()
}

fn check_documented_scopes(api: &Api) {
    let document = api.call_as(api.owner, "GET /openapi.json", "").1;
    let mut requests = BTreeSet::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let request = format!("{} {path}", method.to_uppercase());
            let (_, scopes, _) = OPERATIONS.iter().find(|row| row.0 == request).expect(&request);
            let expected = Value::from_iter(scopes.split(' ').map(|scope| json!({ "token": [scope] })));
            assert_eq!(operation["security"], expected, "{request}");
            assert!(operation["responses"]["403"].is_object(), "{request}");
            requests.insert(request);
        }
    }
    assert_eq!(requests, OPERATIONS.iter().map(|row| row.0.to_owned()).collect());
}

fn send_each_request(api: &Api, tokens: &[Token], is_allowed: bool) {
    let digest = "0".repeat(64);
    let arguments = [
        ("{order_id}", "a"),
        ("{sequence}", "0"),
        ("{user_id}", "new"),
        ("{request_id}", &digest),
        ("{nullifier}", &digest),
    ];
    for (template, accepted_scopes, body) in OPERATIONS {
        let request =
            arguments.iter().fold(template.to_owned(), |text, (name, value)| text.replace(name, value));
        for (scope, token) in SCOPES.iter().zip(tokens) {
            if accepted_scopes.split(' ').any(|accepted| accepted == *scope) == is_allowed {
                let (status, response) = api.call_as(token, &request, body);
                assert!(
                    status != 401 && (status == 403) != is_allowed,
                    "{request} with {scope}: {status} {response}"
                );
            }
        }
    }
}

fn send_each_fix_message(api: &Api, tokens: &[Token], is_allowed: bool) {
    for token in &tokens[1..] {
        api.log_on(token).expect_message("35=5|58=the user of Password (554) lacks the scope read");
    }
    for scope in SCOPES {
        let mut connection = api.log_on(&api.create_user("session", &["read", scope]));
        connection.expect_message("35=A");
        let messages =
            FIX_MESSAGES.iter().filter(|(_, required)| ["read", scope].contains(required) == is_allowed);
        for ((message_type, _), sequence) in messages.zip(2..) {
            // The allowed ones lack a required field.
            let time = format_current_time();
            let (fields, expected) = match (is_allowed, *message_type) {
                (false, "D") => (format!("11=refused|60={time}|{FIX_ORDER}"), "35=j|379=refused|380=6"),
                (false, _) => ("58=text".to_owned(), "35=j|380=6"),
                (true, _) => ("57=desk".to_owned(), "35=3"),
            };
            connection.send_message(sequence, message_type, &fields);
            connection.expect_message(&format!("{expected}|45={sequence}|372={message_type}"));
        }
        assert_eq!(api.call_as(api.owner, "DELETE /v1/users/session", "").0, 200);
        connection.expect_message("35=5|58=user session has been deleted");
    }
}

#[test]
fn check_every_route_and_fix_message_against_every_scope() {
    let test = start_network();
    let gateway = Gateway { test: &test, name: CLIENT_GATEWAY };
    let api = Api::new(&gateway, &[0, 1, 2]);
    let tokens = SCOPES.map(|scope| api.create_user(scope, &[scope]));
    check_documented_scopes(&api);
    let letters = || ('0'..='z').map(String::from);
    let codes =
        letters().chain(letters().flat_map(|first| letters().map(move |second| format!("{first}{second}"))));
    let listed_types =
        FIX_MESSAGES.iter().map(|row| row.0).chain(FIX_SESSION_TYPES).chain(FIX_OUTBOUND_TYPES);
    assert_eq!(
        BTreeSet::from_iter(codes.filter_map(|code| Some(MessageType::from_code(&code)?.as_code()))),
        listed_types.collect()
    );
    let initial_state = api.read_state();

    send_each_request(&api, &tokens, false);
    assert_eq!(api.read_state(), initial_state);
    send_each_fix_message(&api, &tokens, false);
    assert_eq!(api.call_as(api.owner, "GET /v1/orders/refused", "").0, 404);

    send_each_fix_message(&api, &tokens, true);
    send_each_request(&api, &tokens, true);
    let entries = api.call_as(&tokens[6], "GET /v1/audit-log?limit=1000", "").1["items"].take();
    let entries = entries.as_array().unwrap().iter().filter(|entry| entry["user_id"] != "owner");
    let entries = Vec::from_iter(entries);
    let describe_entry =
        |entry: &&Value| format!("{} {}", entry["user_id"], entry["action"]).replace('"', "");
    assert_eq!(
        Vec::from_iter(entries.iter().map(describe_entry)).join(", "),
        "pay transfer, pay withdrawal, controls set_limits, kill_switch_on set_kill_switch, controls set_kill_switch, \
         controls set_kill_switch, controls set_venues, controls set_credit, controls set_holds, admin create_user, \
         admin set_scopes, admin delete_user"
    );
    let payment = &entries[0]["payment"];
    assert_eq!([&payment["payee"], &payment["amount"]], ["client-2", "1.00"]);
    assert!(payment["receipt_sequence"].is_u64(), "{payment}");
}

fn limit_the_fix_token(api: &Api, reader_token: &Token) {
    let fix_token = api.gateway.get_endpoint(CLIENT).fix_token.as_ref().unwrap();
    assert_eq!(api.call_as(fix_token, "POST /v1/transfers", TRANSFER).0, 403);
    assert_eq!(api.call_as(fix_token, "PUT /v1/controls/kill-switch", r#"{"is_on": false}"#).0, 403);
    // A user that can only read does not keep the session from it.
    let mut reader = api.log_on(reader_token);
    reader.expect_message("35=A");
    let mut connection = api.log_on(fix_token);
    connection.expect_message("35=A");
    connection.send_message(2, "D", &format!("11=first|60={}|{FIX_ORDER}", format_current_time()));
    connection.expect_message("11=first|150=0");
    connection.expect_message("11=first|150=F");

    assert_eq!(api.call_as(api.owner, "PUT /v1/users/fix", r#"{"scopes": ["read"]}"#).0, 200);

    connection.send_message(3, "D", &format!("11=second|60={}|{FIX_ORDER}", format_current_time()));
    connection.expect_message("35=j|379=second|380=6");
    assert_eq!(api.call_as(api.owner, "DELETE /v1/users/fix", "").0, 200);
    connection.expect_message("35=5|58=user fix has been deleted");
}

/// None of them has a timer that ends it within its read timeout with the expected result.
fn close_the_requests_of_a_deleted_user(api: &Api, token: &Token) {
    let upgrade = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n\
                   Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n";
    let mut poll = api.start_request(token, "GET /v1/events?wait_ms=60000", "");
    let headers = format!("Content-Length: {}\r\nExpect: 100-continue\r\n", TRANSFER.len());
    let mut transfer = api.start_request(token, "POST /v1/transfers", &headers);
    assert_eq!(read_status(&mut transfer), "100");
    let mut stream = api.start_request(token, "GET /v1/stream", upgrade);
    assert_eq!(read_status(&mut stream), "101");

    api.gateway.test.run_vireo("user delete desk");

    let [mut frames, mut response] = [Vec::new(), Vec::new()];
    stream.read_to_end(&mut frames).unwrap();
    assert!(frames.ends_with(b"the user may no longer read"));
    assert_eq!(read_status(&mut poll), "401");
    transfer.write_all(TRANSFER.as_bytes()).unwrap();
    transfer.read_to_end(&mut response).unwrap();
    assert!(String::from_utf8(response).unwrap().contains("HTTP/1.1 503"));
}

/// Sends the order `held` with the `fix_token`, which the gateway's disks do not show as revoked.
fn start_before_reading_the_copies(gateway: &Gateway) {
    let (network, endpoint) = (&gateway.test.network, gateway.get_endpoint(CLIENT));
    let nodes = Vec::from_iter((0..6).map(|index| format!("settlement-{index}")));
    nodes.iter().for_each(|name| network.pause_node(name).unwrap());
    (0..3).for_each(|index| gateway.start_replica(index));
    let mut index = None;
    wait_until(|| {
        index = endpoint.fix_addresses.iter().position(|address| TcpStream::connect(address).is_ok());
        index.is_some()
    });
    let api = Api { gateway, index: index.unwrap() as u8, owner: &endpoint.token };
    let mut connection = api.log_on(endpoint.fix_token.as_ref().unwrap());
    connection.expect_message("35=A");
    connection.send_message(2, "D", &format!("11=held|60={}|{FIX_ORDER}", format_current_time()));
    connection.send_message(3, "1", "112=received");
    connection.expect_message("35=0|112=received");

    nodes.iter().for_each(|name| network.resume_node(name).unwrap());

    connection.expect_message("35=5|58=user fix has been deleted");
}

#[test]
fn refuse_a_revoked_token_after_a_takeover_and_a_restore() {
    let test = start_network();
    let gateway = Gateway { test: &test, name: CLIENT_GATEWAY };
    let desk = test.run_vireo("user create desk --scopes read,pay").trim().to_owned();
    let transfer = |id: &str| {
        format!("wallet transfer --id {id} --to client-2 --asset USD --amount 1 --user-token {desk}")
    };
    test.run_vireo(&transfer("allowed"));
    test.check_error(&format!("user list --user-token {desk}"), 1, "user desk lacks the scope admin");
    test.check_error(&format!("wallet export-seed --output seed --user-token {desk}"), 2, "--user-token");
    test.check_error(&format!("trade list --user-token {desk}"), 2, "--user-token");
    let writer = test.run_vireo("user create writer --scopes trade,controls");
    let credit = test.run_vireo("credit list");
    for command in [
        "order submit --id unread --side buy --instrument EURUSD --quantity 100",
        "credit set --counterparty dealer-1 --currency USD --max-open-value 5 --max-tenor-days 7",
    ] {
        test.check_error(&format!("{command} --user-token {}", writer.trim()), 1, "lacks the scope read");
    }
    test.check_error("order status unread", 1, "NotFound");
    assert_eq!(test.run_vireo("credit list"), credit);
    test.run_vireo("user delete writer");
    test.check_error("user delete owner", 1, "the last one with the scope admin");
    (0..3).for_each(|index| gateway.kill_replica(index));
    (0..3).for_each(|index| gateway.copy_disk(index, &format!("older-{index}")));
    (0..3).for_each(|index| gateway.start_replica(index));
    let [active, standbys @ ..] = gateway.wait_until_complete();
    let (api, desk_token) = (Api::new(&gateway, &[active]), Token::from(desk.clone()));
    let reader = api.create_user("reader", &["read"]);
    limit_the_fix_token(&api, &reader);
    close_the_requests_of_a_deleted_user(&api, &desk_token);
    let admin = api.create_user("admin", &["admin"]);
    assert_eq!(api.call_as(api.owner, "DELETE /v1/users/owner", "").0, 200);
    let check_users = |api: Api| {
        let endpoint = gateway.get_endpoint(CLIENT);
        for token in [&desk_token, &endpoint.token, endpoint.fix_token.as_ref().unwrap()] {
            assert_eq!(api.call_as(token, "GET /v1/balances", "").0, 401);
            api.log_on(token).expect_message("35=5");
        }
        test.check_error("wallet balances", 1, "user owner has been deleted");
        test.check_error(&transfer("refused"), 1, "may not act for client-1");
        let expected =
            json!([{ "user_id": "admin", "scopes": ["admin"] }, { "user_id": "reader", "scopes": ["read"] }]);
        assert_eq!(api.call_as(&admin, "GET /v1/users", "").1["items"], expected);
    };

    gateway.wipe_replica(active);
    check_users(Api::new(&gateway, &standbys));
    let entries = test.read_json("user audit-log --as-operator", 0);
    let payments = entries.as_array().unwrap().iter().filter(|entry| entry["action"] == "transfer");
    assert_eq!(
        Vec::from_iter(payments.map(|entry| [&entry["user_id"], &entry["subject"]])),
        [["desk", "allowed"]]
    );

    gateway.start_replica(active);
    gateway.wait_until_complete();
    (0..3).for_each(|index| gateway.replace_disk(index, &format!("older-{index}")));
    start_before_reading_the_copies(&gateway);
    let api = Api::new(&gateway, &[0, 1, 2]);
    let mut order = Value::Null;
    wait_until(|| {
        order = api.call_as(&reader, "GET /v1/orders/held", "").1;
        !["open", "matched"].contains(&order["status"].as_str().unwrap_or("open"))
    });
    assert_eq!([&order["status"], &order["reason"]], ["failed", "cancelled"]);
    assert_eq!(api.call_as(&reader, "GET /v1/controls", "").1["is_kill_switch_on"], false);
    check_users(api);
    test.runtime.block_on(vireo_harness::sandbox::fund_sandbox(&test.network)).unwrap();
    let files =
        std::process::Command::new("grep").args(["-rlF", admin.expose_text()]).arg(test.get_root()).output();
    assert_eq!(files.unwrap().stdout, b"");
}

#[test]
fn disclose_quotes_without_the_first_replica() {
    let test = start_network();
    let gateway = Gateway { test: &test, name: CLIENT_GATEWAY };
    gateway.wait_until_complete();
    gateway.wipe_replica(0);
    let active = gateway.wait_for_state(&[1, 2], ReplicaState::Active);
    crate::submit_order(&gateway, active, "a", &["auto-dealer-1"]);
    assert_eq!(crate::wait_for_outcome(&test, "a")["status"], "settled");

    let output = test.run_vireo("trade disclose --order a --output trade.json");

    assert!(output.contains("with 1 quotes"), "{output}");
}

#[test]
fn mark_the_audit_log_once_after_the_restore_of_a_backup() {
    let test = start_network();
    let gateway = Gateway { test: &test, name: CLIENT_GATEWAY };
    let [active, ..] = gateway.wait_until_complete();
    let config_file = gateway.get_config_file(active);
    test.run_vireo(&format!("backup create --config {} --output backup", config_file.display()));
    // No copy at the settlement nodes shows this change.
    test.run_vireo("order venues --set 0");
    test.network.kill_node(CLIENT_GATEWAY).unwrap();
    test.delete_data(CLIENT_GATEWAY);

    test.run_vireo(&format!("backup restore backup --config {}", config_file.display()));

    for _ in 0..2 {
        (0..3).for_each(|index| gateway.start_replica(index));
        let page = gateway.read_api(gateway.wait_until_complete()[0], CLIENT, "GET /v1/audit-log", "");
        assert_eq!(page.to_string().matches(r#""restore""#).count(), 1, "{page}");
        test.network.kill_node(CLIENT_GATEWAY).unwrap();
    }
}
