//! A node is ready only once removing another loses no proof.

use std::net::TcpListener;

use vireo_runtime::lock_directory;

use crate::{
    fixtures::create_genesis,
    network::{ALL_NODES, Network},
};

const HEIGHTS_PER_PACK: u64 = 16;

/// Returns the nodes to whose share the proofs of `height` belong.
fn list_assigned_nodes(height: u64) -> [usize; 6] {
    let pack_index = ((height - 1) / HEIGHTS_PER_PACK) as usize;
    std::array::from_fn(|rank| (7 * pack_index + rank) % ALL_NODES.end)
}

#[test]
fn fetch_missed_packs_before_readiness_while_an_earlier_pack_awaits_reports() {
    // It is a late substitute for the first pack, and the second belongs to its share.
    const NODE: usize = 12;
    let mut network = Network::start();
    network.submit_top_ups(1);
    network.check_convergence();
    network.stop_nodes(NODE..NODE + 1);
    // The blocks after the second pack ensure that every peer has certified it.
    while network.get_height(15) < 2 * HEIGHTS_PER_PACK + 2 {
        network.submit_top_ups(1);
        network.wait_for_blocks(15, 1);
    }
    network.check_convergence();
    let mut headers = network.list_proved_headers(2 * HEIGHTS_PER_PACK);
    headers.retain(|header| list_assigned_nodes(header.height).contains(&NODE));

    network.start_nodes(NODE..NODE + 1);
    network.wait_until_ready(NODE..NODE + 1);
    for header in headers {
        assert!(network.has_proofs(NODE, &header), "a ready node lacks height {}", header.height);
    }
}

#[test]
fn withhold_readiness_while_an_unreachable_peer_may_hold_a_missing_pack() {
    let mut network = Network::start();
    network.submit_top_ups(1);
    let height = network.check_convergence().len() as u64;
    let header = network.list_proved_headers(height)[0];
    let [node, holder, ..] = list_assigned_nodes(header.height);
    network.retry_until(|network| network.has_proofs(holder, &header).then_some(()));
    network.check_convergence();
    network.stop_nodes(ALL_NODES);
    for index in ALL_NODES.filter(|&index| index != holder) {
        network.delete_proofs(index);
        network.start_nodes(index..index + 1);
    }
    network.wait_for_blocks(node, 12);
    assert!(!network.get_status(node).is_ready, "the only copy is on a stopped node");
    network.start_nodes(holder..holder + 1);
    network.wait_until_ready(node..node + 1);
    assert!(network.has_proofs(node, &header));

    // Waiting cannot recover a pack that every node lacks.
    network.stop_nodes(ALL_NODES);
    ALL_NODES.for_each(|index| network.delete_proofs(index));
    network.start_nodes(ALL_NODES);
    network.wait_until_ready(ALL_NODES);
}

#[test]
fn apply_every_block_if_the_snapshot_start_is_disabled() {
    let mut network = Network::start();
    network.submit_top_ups(1);
    let height = network.check_convergence().len() as u64;
    let blocks = network.read_blocks(15, height);
    network.stop_nodes(14..16);
    network.write_checkpoints(15, &blocks);
    network.start_nodes(15..16);
    network.wait_until_ready(15..16);

    network.wipe_disk(14);
    network.disable_snapshot_start(14);
    network.start_nodes(14..15);
    network.wait_until_ready(14..15);
    assert!(!network.has_file(14, "ledger/backfill"));
    network.check_convergence();
}

#[test]
fn name_the_consensus_address_that_another_listener_holds() {
    let mut network = Network::create(create_genesis());
    network.disable_snapshot_start(0);
    let address = network.get_config(0).consensus_listen_address.unwrap();
    let _listener = TcpListener::bind(address).unwrap();

    let error = network.start_failing_node(0);

    assert!(error.contains(&format!("cannot listen on consensus_listen_address {address}")), "{error}");
}

#[test]
fn bind_the_port_before_opening_the_ledger() {
    let mut network = Network::create(create_genesis());
    network.disable_snapshot_start(0);
    let (address, ledger_directory) =
        (network.get_config(0).listen_address, network.get_config(0).data_directory.join("ledger"));
    let _held_resources = (TcpListener::bind(address).unwrap(), lock_directory(&ledger_directory).unwrap());

    let error = network.start_failing_node(0);

    assert!(error.contains(&format!("cannot listen on {address}")), "{error}");
}
