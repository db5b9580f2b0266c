//! Replicas that have a quorum, and cannot get the gateway's lease or reach its venue.

use std::{fs, thread, time::Duration};

use vireo_runtime::{Addresses, NodeConfig, ReplicaState, write_json, write_toml};

use crate::{
    CLIENT_GATEWAY, DEALERS,
    gateway::{Gateway, start_network},
    submit_order,
    support::reserve_ports,
};

/// It exceeds the lease's 6 s by two probes.
const HALT_DURATION: Duration = Duration::from_secs(11);

fn count_handovers(gateway: &Gateway) -> usize {
    let read_log = |index| fs::read_to_string(gateway.load_config(index).log_file.unwrap()).unwrap();
    (0..3).map(|index| read_log(index).matches("a replica that reaches the settlement nodes").count()).sum()
}

#[test]
fn pass_the_session_only_to_a_replica_that_reaches_the_settlement_nodes() {
    let test = start_network();
    let gateway = Gateway { test: &test, name: CLIENT_GATEWAY };
    let config = gateway.load_config(gateway.wait_until_complete()[0]);
    let nodes = Vec::from_iter((0..16).map(|index| format!("settlement-{index}")));
    nodes.iter().for_each(|node| test.network.pause_node(node).unwrap());
    thread::sleep(HALT_DURATION);
    nodes.iter().for_each(|node| test.network.resume_node(node).unwrap());

    test.run_vireo("wallet transfer --id T1 --to client-2 --asset USD --amount 1");
    assert_eq!(count_handovers(&gateway), 0);

    let mut no_addresses = config.load_addresses().unwrap();
    no_addresses.rpc.clear();
    check_handover(&gateway, &no_addresses, ReplicaState::Starting);
}

#[test]
fn pass_the_session_to_a_replica_that_reaches_the_venue() {
    let test = start_network();
    let gateway = Gateway { test: &test, name: CLIENT_GATEWAY };
    let config = gateway.load_config(gateway.wait_until_complete()[0]);
    let (mut addresses, configuration) =
        (config.load_addresses().unwrap(), config.load_configuration().unwrap());
    addresses.rpc.retain(|key, _| !configuration.venues[0].decision_nodes.contains(key));
    check_handover(&gateway, &addresses, ReplicaState::Active);
}

/// Restarts each replica with `partial_addresses`, and on a port that no node dials, so the elected one stays in
/// `elected_state`. One of its peers then gets all addresses, and must take over.
fn check_handover(gateway: &Gateway, partial_addresses: &Addresses, elected_state: ReplicaState) {
    let (test, addresses) = (gateway.test, gateway.load_config(0).load_addresses().unwrap());
    let get_addresses_file = |index| test.get_path(&format!("addresses-{index}.json"));
    test.network.kill_node(gateway.name).unwrap();
    let (_reservation, ports) = reserve_ports(3);
    for (index, port) in (0..3).zip(ports) {
        write_json(get_addresses_file(index), partial_addresses).unwrap();
        let config = NodeConfig {
            addresses_file: get_addresses_file(index),
            listen_address: ([127, 0, 0, 1], port).into(),
            ..gateway.load_config(index)
        };
        write_toml(gateway.get_config_file(index), &config).unwrap();
    }
    test.network.restart_node(gateway.name).unwrap();
    let elected = gateway.wait_for_state(&[0, 1, 2], elected_state);

    let connected = (elected + 2) % 3;
    write_json(get_addresses_file(connected), &addresses).unwrap();

    gateway.wait_for_state(&[connected], ReplicaState::Active);
    submit_order(gateway, connected, "a", &DEALERS);
}

#[test]
fn draw_a_new_holder_id_when_a_replaced_one_returns_from_a_paused_replica() {
    let test = start_network();
    let gateway = Gateway { test: &test, name: CLIENT_GATEWAY };
    let [first, second, paused] = gateway.wait_until_complete();
    let pair = [first, second];
    test.network.pause_node(&gateway.get_process_name(paused)).unwrap();
    gateway.wait_for_status(&pair, |status| status.voters.len() == 2);
    // The next commit follows the marker of the two voters.
    submit_order(&gateway, gateway.wait_for_state(&pair, ReplicaState::Active), "a", &DEALERS);
    pair.into_iter().for_each(|index| gateway.kill_replica(index));
    pair.into_iter().for_each(|index| gateway.start_replica(index));
    gateway.wait_for_state(&pair, ReplicaState::Active);

    pair.into_iter().for_each(|index| gateway.kill_replica(index));
    test.network.resume_node(&gateway.get_process_name(paused)).unwrap();
    // Without the other voter, it stays in its recovery until it has the id of the paused replica.
    gateway.start_replica(first);
    gateway.wait_for_status(&[first], |status| {
        status.obstacle.as_ref().is_some_and(|text| text.contains(&format!("replica {second}")))
    });
    gateway.start_replica(second);

    let [active, ..] = gateway.wait_until_complete();
    submit_order(&gateway, active, "b", &DEALERS);
}
