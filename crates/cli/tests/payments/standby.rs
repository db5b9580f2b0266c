//! The issuer's standby takes over during deposits, refunds and a half-paid coupon.

use std::{fs, net::TcpStream, sync::mpsc, thread};

use serde_json::{Value, json};
use vireo_harness::{
    network::{Endpoints, Profile},
    sandbox::{create_sandbox_spec, fund_sandbox},
};
use vireo_runtime::{Addresses, NodeConfig, read_json, read_toml, write_json, write_toml};

use crate::{
    ISSUER,
    distributions::{DEALER_GATEWAY, INSTRUMENTS},
    select_fields,
    support::{KillOnDrop, TestDirectory, TestNetwork, reserve_ports, wait_until},
};

const OPERATION_COUNT: usize = 3;

/// Starts a network whose gateways and commands know `standby_address`, and the standby there.
fn start_with_standby(standby_address: &str) -> (TestNetwork, KillOnDrop) {
    let directory = TestDirectory::for_member("client-1");
    directory.create_network(&create_sandbox_spec(Profile::parse_argument("1x1x1").unwrap()));
    let test = directory.start_network_with(|network| {
        let (layout, issuer) = (network.get_layout(), network.get_endpoints().get_issuer());
        let (mut addresses, mut endpoints): (Addresses, Endpoints) =
            (network.load_addresses()?, read_json(layout.get_endpoints_file())?);
        let address_list = format!("{},{standby_address}", issuer.address);
        addresses.rpc.insert(issuer.key, address_list.clone());
        endpoints.nodes.iter_mut().find(|node| node.key == issuer.key).unwrap().address = address_list;
        write_json(layout.get_addresses_file(), &addresses)?;
        endpoints.write(layout)
    });
    let config = NodeConfig {
        is_standby: true,
        data_directory: "standby".into(),
        listen_address: standby_address.parse().unwrap(),
        rest_listen_address: None,
        metrics_listen_address: None,
        log_file: Some("standby.log".into()),
        ..read_toml(test.network.get_layout().get_config_file(ISSUER)).unwrap()
    };
    let path = format!("net/nodes/{ISSUER}/standby.toml");
    write_toml(test.get_path(&path), &config).unwrap();
    let standby = KillOnDrop(test.create_command(&format!("node --config {path}")).spawn().unwrap());
    test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
    (test, standby)
}

#[test]
fn pay_each_deposit_refund_and_coupon_once_across_a_takeover() {
    let (_reservation, ports) = reserve_ports(1);
    let standby_address = format!("127.0.0.1:{}", ports.start);
    let (test, mut standby) = start_with_standby(&standby_address);
    fs::write(test.get_path("instruments.csv"), INSTRUMENTS).unwrap();
    test.apply_change("list-instruments instruments.csv");
    for (member, face) in [("client-1", 1_000), ("dealer-1", 3_000)] {
        let deposit = format!("issuer deposit --id {member} --to {member} --asset NOTE --amount {face}");
        wait_until(|| test.create_command(&deposit).output().unwrap().status.success());
    }
    let create_commands = |index| {
        let withdrawal = test.read_json(&format!("wallet withdraw --id W{index} --asset USD --amount 30"), 0);
        [
            format!("issuer deposit --id D{index} --to client-1 --asset USD --amount 100"),
            format!("issuer reject-withdrawal {}", withdrawal["nullifier"].as_str().unwrap()),
        ]
    };
    let commands: Vec<_> = (0..OPERATION_COUNT).flat_map(create_commands).collect();
    test.apply_change("roll-date 2027-01-28");
    test.network.kill_node(DEALER_GATEWAY).unwrap();
    test.run_vireo("issuer pay-coupon --instrument NOTE --date 2027-01-20");
    test.wait_for_distribution(json!(["coupon-NOTE-2027-01-20", "15.00", "3000.00"]));
    assert!(standby.0.try_wait().unwrap().is_none() && TcpStream::connect(&standby_address).is_err());

    // A paused issuer keeps its listener and its connections, and may hold a signed attempt.
    let (sender, receiver) = mpsc::channel();
    thread::scope(|scope| {
        scope.spawn(|| {
            let sender = sender;
            commands.iter().try_for_each(|command| sender.send(test.read_json(command, 0)))
        });
        let mut replies: Vec<Value> = receiver.iter().take(2).collect();
        test.network.pause_node(ISSUER).unwrap();
        test.network.restart_node(DEALER_GATEWAY).unwrap();
        wait_until(|| TcpStream::connect(&standby_address).is_ok());
        test.network.resume_node(ISSUER).unwrap();
        replies.extend(&receiver);
        wait_until(|| {
            test.read_file(&format!("net/nodes/{ISSUER}/node.log")).contains("has replaced this one")
        });
        assert_eq!(Vec::from_iter(commands.iter().map(|command| test.read_json(command, 0))), replies);
    });

    test.wait_for_distribution(json!(["coupon-NOTE-2027-01-20", "60.00", "0.00"]));
    let supplies = select_fields(&test.read_json("issuer supply", 0), ["asset", "outstanding"]);
    assert!(supplies.contains(&json!(["USD", "44000000360.00"])), "{supplies:?}");
    // The client's gateway has had a connection to the first issuer, and now needs the standby's countersignature.
    test.run_vireo("wallet withdraw --id last --asset USD --amount 1");
    assert_eq!(test.read_available("client-1", "USD"), "1000000314.00");
    wait_until(|| test.read_available("dealer-1", "USD") == "10000000045.00");
}
