//! Operating gateways' replicas: conversion, sites, and a rolling restart.

mod support;

use std::{
    collections::BTreeMap,
    fs,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use vireo_deployment::{Endpoints, Layout, Network};
use vireo_runtime::NodeConfig;

use self::support::{StopOnDrop, TestDirectory};

const GATEWAY: &str = "gateway-client-0";
const UP: &str = "network up --directory net";
const STATUS: &str = "network status --directory net";
const ORDER: &str = "order submit --instrument EURUSD --side buy --quantity 1000 --dealer auto-dealer-1";
const SUBMITTER_COUNT: usize = 3;

/// Returns the state and the process id in each row of `network status`.
fn parse_rows(status: &str) -> BTreeMap<&str, [&str; 2]> {
    let rows = status.lines().skip(1).map(|row| row.split_whitespace().collect::<Vec<_>>());
    (rows.take(status.lines().count() - 2))
        .inspect(|cells| assert!(cells.len() == 8 && cells[3].contains(':'), "{status}"))
        .map(|cells| (cells[0], [cells[1], cells[2]]))
        .collect()
}

#[test]
fn report_the_sites_and_restart_every_process_without_failing_an_order() {
    let directory = TestDirectory::for_member("client-1");
    let _guard = StopOnDrop(&directory);
    directory.run_vireo(&format!("{UP} --sandbox --profile 1x1x1 --site-count 4"));
    let output = directory.run_with_status(STATUS, 0);
    let [old_status, remarks] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(remarks.contains("The loss of any one of 4 sites is survived\n"), "{remarks}");
    assert!(remarks.ends_with("6 of 6 replicas are current\n"), "{remarks}");
    assert!(old_status.ends_with("\n35 of 35 nodes are ready\n"), "{old_status}");

    let is_restarting = AtomicBool::new(true);
    let submit_orders = |submitter: usize| {
        let order_ids = (0..).take_while(|_| is_restarting.load(Ordering::Relaxed));
        let statuses = order_ids.map(|id| {
            directory.read_json(&format!("{ORDER} --id o{submitter}-{id} --mode proven"), 0)[0]["status"]
                .take()
        });
        statuses.inspect(|status| assert_eq!(status, "settled")).count()
    };
    let restart = thread::scope(|scope| {
        let submitters =
            Vec::from_iter((0..SUBMITTER_COUNT).map(|index| scope.spawn(move || submit_orders(index))));
        let restart = directory.create_command("network restart --directory net").output();
        is_restarting.store(false, Ordering::Relaxed);
        assert!(submitters.into_iter().all(|submitter| submitter.join().unwrap() > 1));
        restart.unwrap()
    });
    let restart_log = String::from_utf8([restart.stderr, restart.stdout].concat()).unwrap();
    assert!(restart_log.ends_with("Restarted 39 processes\n"), "{restart_log}");
    let new_status = directory.run_vireo(STATUS);
    let (old_rows, new_rows) = (parse_rows(&old_status), parse_rows(&new_status));
    assert_eq!(old_rows.iter().filter(|(name, [_, id])| new_rows[*name][1] != *id).count(), 39);

    // With one replica gone, the gateway depends on the sites of both others.
    let (standby, _) =
        new_rows.iter().find(|(name, [state, _])| name.starts_with(GATEWAY) && *state == "standby").unwrap();
    Network::attach(&directory.get_path("net")).unwrap().kill_node(standby).unwrap();
    let status = String::from_utf8(directory.run_with_status(STATUS, 1).stderr).unwrap();
    assert_eq!(
        status.matches(&format!("is not survived: {GATEWAY} keeps 1 of 3 and needs 2\n")).count(),
        2,
        "{status}"
    );
    assert!(status.contains("5 of 6 replicas are current\n"), "{status}");
    directory.check_error("network restart --directory net", 1, &format!("{standby} is stopped"));
}

#[test]
fn convert_a_stored_gateway_after_an_interrupted_conversion() {
    let directory = TestDirectory::for_member("client-1");
    let _guard = StopOnDrop(&directory);
    assert!(
        directory
            .run_vireo(&format!("{UP} --sandbox --profile 1x1x1 --replica-count 1"))
            .contains("35 processes")
    );
    let order = directory.read_json(&format!("{ORDER} --id before --mode proven"), 0);
    let (layout, load_gateway) = (Layout::new(&directory.get_path("net")).unwrap(), || {
        Endpoints::load(&directory.get_path("net")).unwrap().gateways.remove(0)
    });
    directory.run_vireo("network down --directory net");

    // Replica 2 is written first, and a file is in the way of replica 1.
    let obstacle = layout.get_node_directory(&format!("{GATEWAY}.1"));
    fs::write(&obstacle, "").unwrap();
    directory.check_error(&format!("{UP} --replica-count 3"), 1, &format!("{GATEWAY}.1"));
    assert!(layout.has_node(&format!("{GATEWAY}.2")) && layout.list_processes(GATEWAY) == [GATEWAY]);
    fs::remove_file(obstacle).unwrap();

    assert!(directory.run_vireo(UP).contains("39 processes"));
    assert_eq!(directory.read_json("order status before", 0), order);
    let gateway = load_gateway();
    assert_eq!((gateway.rest_urls.len(), gateway.fix_addresses.len()), (3, 3));
    directory.check_error(&format!("{UP} --replica-count 1"), 1, "has 3 replicas, but --replica-count is 1");
}

#[test]
fn give_each_replica_its_addresses_and_warn_of_a_shared_host() {
    let directory = TestDirectory::new();
    let create_gateway = |options: &str, expected_status| {
        let output = directory
            .run_with_status(&format!("ceremony create-node --role gateway {options}"), expected_status);
        String::from_utf8(output.stderr).unwrap()
    };
    let addresses = "--address a.example:1,b.example:2,c.example:3";
    for (options, expected_error) in [
        (addresses.to_owned(), "--replica-addresses: it is required"),
        (
            format!("{addresses} --replica-addresses a.example:4,a.example:4,c.example:4"),
            "expected 3 different addresses",
        ),
        (format!("{addresses} --replica-addresses a.example:4,b.example,c.example:4"), "must be host:port"),
        (
            format!("{addresses} --replica-addresses a.example:1,b.example:4,c.example:4"),
            "a.example:1 is also in --address",
        ),
        (format!("{addresses} --replica-count 1"), "one replica has one address"),
    ] {
        let output = directory
            .create_command(&format!("ceremony create-node --role gateway --name bad {options}"))
            .output()
            .unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && message.contains(expected_error), "{options}: {message}");
        assert!(!directory.get_path("net/nodes/bad").exists(), "{options}");
    }
    let links = "--replica-addresses a.example:4,b.example:5,c.example:6";
    assert_eq!(
        create_gateway(&format!("--name spread {addresses} {links} --metrics-address 0.0.0.0:9"), 0),
        ""
    );
    assert!(
        create_gateway("--name local --address a.example:7 --metrics-address 0.0.0.0:8", 0)
            .contains("share a host")
    );
    assert_eq!(create_gateway("--name single --address a.example:1 --replica-count 1", 0), "");
    directory.run_vireo(&format!("ceremony add-replicas --name single {addresses} {links}"));
    directory.run_vireo("ceremony add-member --gateway single --id C1 --role client");

    let layout = Layout::new(&directory.get_path("net")).unwrap();
    let list_ports = |gateway| {
        let configs = layout
            .list_processes(gateway)
            .into_iter()
            .map(|name| NodeConfig::load(layout.get_config_file(&name)).unwrap());
        let list_listeners = |config: NodeConfig| {
            [Some(config.listen_address), config.replica_listen_address, config.metrics_listen_address]
        };
        Vec::from_iter(configs.map(|config| list_listeners(config).map(|listener| listener.unwrap().port())))
    };
    assert_eq!(list_ports("spread"), [[1, 4, 9], [2, 5, 9], [3, 6, 9]]);
    assert_eq!(list_ports("local"), [[7, 6790, 8], [7, 6790, 6791], [7, 6790, 6791]]);
    assert_eq!(list_ports("single"), [[1, 4, 6791], [2, 5, 6791], [3, 6, 6791]]);
    let members_files = ["single", "single.1", "single.2"]
        .map(|name| directory.read_file(&format!("net/nodes/{name}/members.json")));
    assert!(members_files.iter().all(|text| text.contains("C1") && *text == members_files[0]));
}
