//! QuickFIX and REST follow takeovers: the client through the example's HAProxy, and the dealer through three hosts.

use std::{
    fs,
    io::{ErrorKind, Read},
    net::{Ipv4Addr, TcpStream},
    process::Command,
    time::Duration,
};

use vireo_harness::{
    network::{GatewayEndpoint, NetworkSpec, Profile, ReplicaCount},
    sandbox::{create_sandbox_spec, fund_sandbox},
};

use crate::{
    CLIENT, DEALER, DEALER_PRICES, EXAMPLE_DIRECTORY, Engine, ONE_DEALER, compile_engine, get_gateway,
    http::fetch_url,
    support::{KillOnDrop, TestDirectory, TestNetwork, reserve_ports, wait_until},
    write_settings,
};

const ORDERS_PER_BURST: usize = 4;

fn get_endpoint<'a>(test: &'a TestNetwork, member: &str) -> &'a GatewayEndpoint {
    test.network
        .get_endpoints()
        .gateways
        .iter()
        .find(|endpoint| endpoint.member_id.as_str() == member)
        .unwrap()
}

/// Returns HAProxy's REST and FIX server of each replica of the client's gateway.
fn list_replica_servers(test: &TestNetwork) -> [[String; 2]; 3] {
    let gateway = test.network.get_endpoints().get_node(&get_gateway(&test.network, CLIENT)).unwrap();
    let GatewayEndpoint { rest_urls, fix_addresses, .. } = get_endpoint(test, CLIENT);
    std::array::from_fn(|index| {
        let metrics_url = gateway.replicas[index].metrics_url.as_ref().unwrap();
        let metrics_port = metrics_url.trim_end_matches("/metrics").rsplit(':').next().unwrap();
        let rest_server = format!("{} port {metrics_port}", rest_urls[index].trim_start_matches("http://"));
        [rest_server, fix_addresses[index].clone()]
    })
}

/// Changes only the example's addresses.
fn start_haproxy(
    directory: &TestDirectory,
    [rest_port, fix_port, closed_port]: [u16; 3],
    servers: [[String; 2]; 3],
) -> KillOnDrop {
    let mut config = (fs::read_to_string(format!("{EXAMPLE_DIRECTORY}/../../deploy/haproxy.cfg")).unwrap())
        .replace("bind :8443", &format!("bind 127.0.0.1:{rest_port}"))
        .replace("bind :9878", &format!("bind 127.0.0.1:{fix_port}"))
        .replace("none 127.0.0.1:1 ", &format!("none 127.0.0.1:{closed_port} "));
    for (letter, [rest_server, fix_server]) in ["a", "b", "c"].iter().zip(servers) {
        config = config
            .replace(&format!("gateway-{letter}.example.com:8443"), &rest_server)
            .replace(&format!("gateway-{letter}.example.com:9878"), &fix_server);
    }
    fs::write(directory.get_path("haproxy.cfg"), config).unwrap();
    let mut command = Command::new("/usr/sbin/haproxy");
    KillOnDrop(
        command
            .args(["-n", "64", "-f"])
            .arg(directory.get_path("haproxy.cfg"))
            .spawn()
            .expect("scripts/test.sh installs HAProxy"),
    )
}

fn list_failover_hosts(test: &TestNetwork) -> String {
    let format_host = |(address, suffix): (&String, &str)| {
        let (host, port) = address.split_once(':').unwrap();
        format!("SocketConnectHost{suffix}={host}\nSocketConnectPort{suffix}={port}\n")
    };
    get_endpoint(test, DEALER).fix_addresses.iter().zip(["", "1", "2"]).map(format_host).collect()
}

/// QuickFIX delivers messages in the order of their numbers, so a reset or a reuse shows as one that does not rise.
fn check_sequence_numbers(engine: &Engine) {
    let find_number = |message: &String| {
        message.split('|').find_map(|field| field.strip_prefix("34=")?.parse::<u64>().ok())
    };
    let numbers: Vec<_> = engine.messages.iter().filter_map(find_number).collect();
    assert!(numbers.is_sorted_by(|left, right| left < right), "{:#?}", engine.messages);
    assert_eq!(engine.count_messages("35=5"), 0, "{:#?}", engine.messages);
}

/// QuickFIX would wait a second before it dials again.
#[test]
fn hold_a_connection_in_haproxy_while_no_replica_serves() {
    let (directory, (_reservation, ports)) = (TestDirectory::new(), reserve_ports(3));
    let ports @ [rest_port, fix_port, closed_port] = [0, 1, 2].map(|offset| ports.start + offset);
    let servers = [format!("127.0.0.1:{closed_port} port {closed_port}"), format!("127.0.0.1:{closed_port}")];
    let _haproxy = start_haproxy(&directory, ports, std::array::from_fn(|_| servers.clone()));

    for port in [rest_port, fix_port] {
        // HAProxy closes connections at its start, until it has checked each replica.
        wait_until(|| {
            let Ok(mut stream) = TcpStream::connect((Ipv4Addr::LOCALHOST, port)) else { return false };
            stream.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
            stream.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        });
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Kill,
    Pause,
    Wipe,
}

#[test]
fn fill_each_order_once_through_takeovers() {
    let (directory, mut spec) =
        (TestDirectory::new(), create_sandbox_spec(Profile::parse_argument("1x1x1").unwrap()));
    spec.topology.replica_count = Some(ReplicaCount::Three);
    let program = compile_engine(directory.get_root());
    // An auction closes at its last response, so the long timeout only covers a slow machine.
    directory.create_network(&NetworkSpec { quote_timeout_ms: 10_000, ..spec });
    let test = directory.start_network();
    let (network, (_reservation, ports)) = (&test.network, reserve_ports(3));
    test.runtime.block_on(fund_sandbox(network)).unwrap();
    let ports @ [rest_port, fix_port, _] = [0, 1, 2].map(|offset| ports.start + offset);
    let _haproxy = start_haproxy(&test, ports, list_replica_servers(&test));
    let start_engine = |member, settings: String, prices| {
        let mut engine =
            Engine::start(&program, &write_settings(network, member, test.get_root(), &settings), prices);
        engine.wait_for_messages("35=A", 1);
        engine
    };
    let mut client = start_engine(CLIENT, format!("SocketConnectPort={fix_port}"), &[]);
    let mut dealer = start_engine(DEALER, list_failover_hosts(&test), &DEALER_PRICES);

    let mut order_count = 0;
    let mut send_orders = |client: &mut Engine| {
        for index in order_count..order_count + ORDERS_PER_BURST {
            client.send_message(&format!("35=D|11={index}|55=EUR/USD|54=1|38=1000|40=1|{ONE_DEALER}"));
        }
        order_count += ORDERS_PER_BURST;
        order_count
    };
    for (member, fault) in
        [(CLIENT, Fault::Kill), (CLIENT, Fault::Pause), (CLIENT, Fault::Wipe), (DEALER, Fault::Kill)]
    {
        let is_paused = fault == Fault::Pause;
        let replica =
            test.runtime.block_on(network.wait_for_active_replica(&get_gateway(network, member))).unwrap();
        let logon_count = dealer.count_messages("35=A");
        let first_index = send_orders(&mut client) - ORDERS_PER_BURST;
        client.wait_for_messages(&format!("150=0|11={first_index}"), 1);
        if is_paused { network.pause_node(&replica) } else { network.kill_node(&replica) }.unwrap();
        if fault == Fault::Wipe {
            test.delete_data(&replica);
        }
        if member == DEALER {
            dealer.wait_for_messages("35=A", logon_count + 1);
        }
        let expected_count = send_orders(&mut client);
        client.wait_for_messages("35=AK", expected_count);
        dealer.wait_for_messages("35=AK", expected_count);
        wait_until(|| {
            fetch_url(&format!("http://127.0.0.1:{rest_port}/openapi.json"))
                .is_ok_and(|(status, _)| status == 200)
        });
        if is_paused { network.resume_node(&replica) } else { network.restart_node(&replica) }.unwrap();
        test.runtime.block_on(network.wait_until_ready()).unwrap();
    }

    for engine in [&mut client, &mut dealer] {
        engine.send_message("35=H|11=unknown|790=last|55=[N/A]|54=1");
        engine.wait_for_messages("790=last", 1);
        assert_eq!(
            ["150=F", "35=AK"].map(|pattern| engine.count_messages(pattern)),
            [order_count; 2],
            "{:#?}",
            engine.messages
        );
        check_sequence_numbers(engine);
    }
    assert!((0..order_count).all(|index| client.count_messages(&format!("150=F|11={index}")) == 1));
}
