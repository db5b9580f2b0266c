//! More than five lost disks halt the ledger, whichever nodes start beside them, and in whichever order.

use std::{collections::BTreeSet, fs};

use rand::{RngExt as _, SeedableRng as _, rngs::StdRng, seq::SliceRandom as _};
use vireo_protocol::limits::{SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM, SETTLEMENT_WEAK_QUORUM};
use vireo_runtime::{Abstention, JOURNAL_DIRECTORY, write_changes};
use vireo_settlement::{Marker, Recovery, StoppedNode};

use crate::{
    fixtures::{OPERATOR_INDEX, create_node_key},
    halt_observer::HaltObserver,
    network::{ALL_NODES, Network, SPARE_NODES},
};

fn start_nodes(network: &mut Network, indexes: &[usize]) {
    indexes.iter().for_each(|&index| network.start_nodes(index..index + 1));
}

fn assert_lost_votes(network: &mut Network, indexes: &[usize]) {
    for &index in indexes {
        assert_eq!(
            network.get_status(index).abstention,
            Some(Abstention::LostVotes),
            "node {index} of {indexes:?}"
        );
    }
}

/// Sets the disk of stopped node `index` aside, and leaves the node a random part of it.
fn lose_disk(network: &Network, index: usize, rng: &mut StdRng) {
    let directory = &network.get_config(index).data_directory;
    let loss = rng.random_range(0..4);
    if loss == 0 {
        return network.unmount_disk(index);
    }
    network.back_up_disk(index);
    fs::remove_dir_all(directory.join(if loss == 1 { "ledger" } else { JOURNAL_DIRECTORY })).unwrap();
    if loss == 3 {
        // This is what `backup restore` leaves.
        ["blocks", "pending"].iter().for_each(|name| fs::remove_dir_all(directory.join(name)).unwrap());
        Marker::for_lost_votes(directory).create().unwrap();
    }
}

/// Takes 6 to 16 disks from the stopped `committee`, and starts a quorum with each of them. The disks then return.
///
/// The last nodes of `committee` are the first to be intact, and the first to start beside the lost ones.
fn check_lost_disks(network: &mut Network, committee: &[usize], seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    for lost_count in SETTLEMENT_WEAK_QUORUM..=SETTLEMENT_NODE_COUNT {
        let (lost_nodes, intact_nodes) = committee.split_at(lost_count);
        lost_nodes.iter().for_each(|&index| lose_disk(network, index, &mut rng));
        let early_count = SETTLEMENT_QUORUM.saturating_sub(lost_count);
        let (late_nodes, early_nodes) = intact_nodes.split_at(intact_nodes.len() - early_count);
        let mut quorum = [lost_nodes, early_nodes].concat();
        quorum.shuffle(&mut rng);
        start_nodes(network, &quorum);
        assert_lost_votes(network, lost_nodes);
        start_nodes(network, late_nodes);
        for &index in intact_nodes {
            assert_eq!(network.get_status(index).abstention, None, "node {index} is intact");
        }
        assert_lost_votes(network, lost_nodes);
        network.stop_nodes(0..SPARE_NODES.end);
        lost_nodes.iter().for_each(|&index| network.roll_back_disk(index));
    }
    start_nodes(network, committee);
    network.submit_top_ups(10);
    network.check_convergence();
}

#[test]
fn halt_with_six_empty_disks_beside_five_nodes_that_have_never_run() {
    let mut network = Network::create(crate::fixtures::create_genesis());
    network.start_nodes(0..11);
    network.submit_top_ups(10);
    network.check_convergence();
    network.stop_nodes(ALL_NODES);
    (5..11).for_each(|index| network.wipe_disk(index));

    let observer = HaltObserver::start(&network, 0);
    network.start_nodes(5..16);
    observer.wait_for_halt(&mut network, 11..16, 0..0);
    assert_lost_votes(&mut network, &[5, 6, 7, 8, 9, 10]);
    assert_eq!(network.get_height(15), 0);
}

#[test]
fn record_six_to_sixteen_lost_disks_in_the_first_epoch() {
    let mut network = Network::start();
    network.submit_top_ups(10);
    network.check_convergence();
    network.stop_nodes(ALL_NODES);
    check_lost_disks(&mut network, &Vec::from_iter(ALL_NODES), 1);
}

#[test]
fn record_six_to_sixteen_lost_disks_after_a_change_that_four_nodes_have_missed() {
    let mut network = Network::start();
    network.stop_nodes(12..16);
    network.start_nodes(SPARE_NODES.start..SPARE_NODES.start + 1);
    network.submit_replacement(0, SPARE_NODES.start);
    network.wait_for_change(1);
    network.wait_until_stopped(0);
    network.stop_nodes(11..12);
    network.submit_top_ups(10);
    network.check_convergence();
    network.stop_nodes(0..SPARE_NODES.end);
    check_lost_disks(&mut network, &Vec::from_iter([SPARE_NODES.start].into_iter().chain(1..16)), 2);
}

#[test]
fn record_six_to_sixteen_lost_disks_after_a_recovery_that_five_nodes_have_not_joined() {
    let mut network = Network::start();
    network.submit_top_ups(10);
    network.check_convergence();
    network.stop_nodes(ALL_NODES);
    for index in 0..SETTLEMENT_WEAK_QUORUM {
        fs::remove_dir_all(network.get_config(index).data_directory.join(JOURNAL_DIRECTORY)).unwrap();
    }
    let open_node = |network: &Network, index| StoppedNode::open(network.get_config(index)).unwrap();
    let seals = network.retry_until(|network| {
        network.stop_nodes(ALL_NODES);
        let seals = Vec::from_iter(ALL_NODES.map(|index| open_node(network, index).seal(true).unwrap()));
        if seals.iter().all(|seal| seal.state.executed_header == seals[0].state.executed_header) {
            return Some(seals);
        }
        network.start_nodes(ALL_NODES);
        let max_height = seals.iter().map(|seal| seal.state.executed_header.height).max().unwrap();
        network.retry_until(|network| {
            ALL_NODES.into_iter().all(|index| network.get_height(index) >= max_height).then_some(())
        });
        None
    });
    let mut recovery =
        Recovery::propose(&mut network.configuration.clone(), &seals, Vec::new(), true).unwrap();
    recovery.approve(&network.configuration, &create_node_key(OPERATOR_INDEX)).unwrap();
    ALL_NODES.for_each(|index| {
        open_node(&network, index).sign_as_survivor(&mut recovery, &BTreeSet::new()).unwrap()
    });
    assert_eq!(recovery.list_signers(), BTreeSet::from_iter(0..16));
    for index in ALL_NODES {
        network.configuration = open_node(&network, index).finish_recovery(&recovery).unwrap();
    }
    write_changes(&network.get_config(0).genesis_file.with_file_name("changes.json"), &network.configuration)
        .unwrap();

    network.start_nodes(0..11);
    network.submit_top_ups(10);
    network.check_convergence();
    network.stop_nodes(ALL_NODES);
    check_lost_disks(&mut network, &Vec::from_iter(ALL_NODES), 3);
}
