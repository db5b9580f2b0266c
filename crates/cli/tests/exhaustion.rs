//! A shared gateway with limited memory serves one member, while other callers hold every resource that they can.

mod support;

use std::{
    fs,
    io::{ErrorKind, Read, Write},
    net::TcpStream,
    thread,
};

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit, setrlimit};
use serde_json::{Value, json};
use support::{TIMEOUT, TestDirectory, TestNetwork, wait_until};
use vireo_fix::codec::{Body, Header, MessageType, UtcTimestamp, tag};
use vireo_harness::{
    network::Profile,
    sandbox::{create_sandbox_spec, fund_sandbox},
};
use vireo_runtime::{SystemClock, WallClock};

const MAX_MEMORY_BYTES: u64 = 2 << 30;
const INCOMPLETE_BODY_COUNT: usize = 750;
const BODY_BYTES: usize = 2 << 20;
const IDLE_CONNECTION_COUNT: usize = 8192;
const UNREAD_CONNECTION_COUNT: usize = 100;
const GATEWAY: &str = "gateway-client-0";

struct Member {
    id: &'static str,
    token: String,
    rest_address: String,
    fix_address: String,
}

impl Member {
    fn load(directory: &TestDirectory, id: &'static str) -> Self {
        let endpoints: Value = serde_json::from_str(&directory.read_file("net/endpoints.json")).unwrap();
        let gateway = endpoints["gateways"].as_array().unwrap().iter().find(|item| item["member_id"] == id);
        let [token, rest_address, fix_address] = ["token", "rest_url", "fix_address"]
            .map(|field| gateway.unwrap()[field].as_str().unwrap().replace("http://", ""));
        Self { id, token, rest_address, fix_address }
    }

    /// Returns the header without its final empty line.
    fn format_header(&self, request_line: &str, body_bytes: usize) -> String {
        let token = &self.token;
        format!(
            "{request_line} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {body_bytes}\r\n"
        )
    }

    fn send_request(&self, request_line: &str, body: Value) -> Value {
        let (mut stream, body, mut response) =
            (connect_to(&self.rest_address), body.to_string(), String::new());
        let header = self.format_header(request_line, body.len());
        stream.write_all(format!("{header}Connection: close\r\n\r\n{body}").as_bytes()).unwrap();
        stream.read_to_string(&mut response).unwrap();
        serde_json::from_str(response.split_once("\r\n\r\n").expect("no response").1).unwrap()
    }

    fn submit_order(&self, order_id: &str) -> Value {
        let line = json!({"instrument": "EURUSD", "side": "buy", "quantity": "1000", "limit_price": "1.2"});
        let order =
            json!({"order_id": order_id, "dealers": ["auto-dealer-1"], "mode": "proven", "lines": [line]});
        self.send_request("POST /v1/orders?wait_ms=60000", order)
    }

    fn encode_fix_message(&self, sequence: u64, body: &Body) -> Vec<u8> {
        let header = Header {
            sender: self.id,
            target: vireo_fix::ACCEPTOR_COMP_ID,
            sequence,
            sending_time: UtcTimestamp(SystemClock.get_unix_time_ms()),
            original_sending_time: None,
            is_possible_resend: false,
        };
        let mut frame = Vec::new();
        body.encode_frame(&header, &mut frame);
        frame
    }

    fn log_on_to_fix(&self) -> TcpStream {
        let logon = (Body::new(MessageType::Logon).add_field(tag::ENCRYPT_METHOD, 0))
            .add_field(tag::HEART_BT_INT, 3600)
            .add_field(tag::PASSWORD, &self.token);
        let mut stream = connect_to(&self.fix_address);
        stream.write_all(&self.encode_fix_message(1, &logon)).unwrap();
        read_until(&mut stream, "\x0135=A\x01");
        stream
    }
}

fn connect_to(address: &str) -> TcpStream {
    let stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.set_write_timeout(Some(TIMEOUT)).unwrap();
    stream
}

#[track_caller]
fn read_until(stream: &mut TcpStream, expected_text: &str) {
    let (mut received, mut byte) = (Vec::new(), [0]);
    while !received.ends_with(expected_text.as_bytes()) {
        let result = stream.read_exact(&mut byte);
        assert!(result.is_ok(), "{result:?} after {}", String::from_utf8_lossy(&received));
        received.extend(byte);
    }
}

/// Opens `count` connections and writes `bytes` to each, for as long as the gateway accepts them.
fn open_connections(address: &str, count: usize, bytes: &str) -> Vec<TcpStream> {
    (0..count)
        .map(|_| connect_to(address))
        .inspect(|mut stream| drop(stream.write_all(bytes.as_bytes())))
        .collect()
}

fn limit_gateway(test: &TestNetwork, resource: Resource, maximum: u64) {
    for usage in test.network.measure_usage().iter().filter(|usage| usage.name.starts_with(GATEWAY)) {
        let process_id = Pid::from_raw(usage.process_id.unwrap());
        prlimit(process_id, resource, Rlimit { current: Some(maximum), maximum: Some(maximum) }).unwrap();
    }
}

#[test]
fn save_a_publication_while_idle_connections_exceed_the_limit_on_open_files() {
    const MAX_FILE_COUNT: usize = 512;
    let directory = TestDirectory::new();
    directory.create_network(&create_sandbox_spec(Profile::Small));
    let test = directory.start_network();
    limit_gateway(&test, Resource::Nofile, MAX_FILE_COUNT as u64);
    let _connections = open_connections(&Member::load(&test, "client-1").rest_address, MAX_FILE_COUNT, "");
    let read_file = |path| fs::read_to_string(path).unwrap_or_default();
    wait_until(|| test.read_logs(GATEWAY).contains("cannot accept a connection"));

    fs::write(test.get_path("prices.csv"), "instrument_id,reference_price\nEURUSD,1.1001\n").unwrap();
    test.run_vireo("market publish-prices --prices prices.csv");

    wait_until(|| {
        test.network.check_processes().unwrap();
        let directories = test.network.list_data_directories(GATEWAY).unwrap();
        directories.iter().all(|path| read_file(path.join("market-updates.json")).contains("publication"))
    });
}

#[test]
fn serve_a_member_despite_incomplete_bodies_idle_connections_and_unread_responses() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let directory = TestDirectory::new();
    directory.create_network(&create_sandbox_spec(Profile::Small));
    let test = directory.start_network();
    test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
    limit_gateway(&test, Resource::Data, MAX_MEMORY_BYTES);
    let [faulty, honest] = ["client-1", "client-2"].map(|id| Member::load(&test, id));
    assert_eq!(faulty.rest_address, honest.rest_address);
    let upgrade = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n\
                   Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
    let mut event_stream =
        open_connections(&honest.rest_address, 1, &(honest.format_header("GET /v1/stream", 0) + upgrade))
            .remove(0);
    read_until(&mut event_stream, "heartbeat");

    // The first request makes each connection a member's, which idle connections cannot evict.
    let requests = faulty.format_header("GET /v1/status", 0) + "\r\n";
    let mut unread_connections = open_connections(&faulty.rest_address, UNREAD_CONNECTION_COUNT, &requests);
    unread_connections.iter_mut().for_each(|stream| read_until(stream, "200 OK"));
    let mut unread_session = faulty.log_on_to_fix();
    let incomplete_request =
        faulty.format_header("POST /v1/orders", BODY_BYTES) + "\r\n" + &" ".repeat(BODY_BYTES - 1);
    let _connections = thread::scope(|scope| {
        scope.spawn(|| {
            let request = Body::new(MessageType::TestRequest).add_field(tag::TEST_REQ_ID, "x".repeat(60_000));
            (2..1000).try_for_each(|sequence| {
                unread_session.write_all(&faulty.encode_fix_message(sequence, &request))
            })
        });
        for stream in &mut unread_connections {
            stream.write_all("GET /openapi.json HTTP/1.1\r\n\r\n".repeat(200).as_bytes()).unwrap();
        }
        [
            open_connections(&faulty.rest_address, INCOMPLETE_BODY_COUNT, &incomplete_request),
            open_connections(&faulty.rest_address, IDLE_CONNECTION_COUNT, ""),
            open_connections(&faulty.fix_address, IDLE_CONNECTION_COUNT, ""),
        ]
    });

    let order = honest.submit_order("rest-order");
    assert_eq!(order["status"], "settled", "{order}");
    read_until(&mut event_stream, "rest-order");
    let mut session = honest.log_on_to_fix();
    let fields = [(11, "fix-order"), (55, "EUR/USD"), (54, "1"), (38, "1000"), (40, "2"), (44, "1.2")];
    let order = (fields.into_iter().chain([(453, "1"), (448, "auto-dealer-1"), (452, "35")]))
        .fold(Body::new(MessageType::NewOrderSingle), |body, (tag, value)| body.add_field(tag, value));
    session.write_all(&honest.encode_fix_message(2, &order)).unwrap();
    read_until(&mut session, "\x01150=F\x01");
    for member in [&honest, &faulty] {
        let controls = member.send_request("PUT /v1/controls/kill-switch", json!({"is_on": true}));
        assert_eq!(controls["is_kill_switch_on"], true, "{controls}");
        assert_eq!(member.submit_order("stopped")["error"]["code"], "refused");
    }

    // A write fails once the gateway has given up on the connection.
    for mut stream in unread_connections {
        stream.set_nonblocking(true).unwrap();
        wait_until(|| stream.write(b"\n").is_err_and(|error| error.kind() != ErrorKind::WouldBlock));
    }
}
