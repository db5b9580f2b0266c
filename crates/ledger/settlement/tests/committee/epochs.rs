//! The handover from one settlement committee to the next.

use std::{thread, time::Duration};

use vireo_protocol::QuorumError;

use crate::{
    fixtures::create_genesis,
    halt_observer::HaltObserver,
    network::{ALL_NODES, Network, SPARE_NODES},
};

const FIRST_SPARE: usize = SPARE_NODES.start;
const LAST_NODE: usize = ALL_NODES.end - 1;

#[test]
fn replace_a_node_and_rotate_a_key_while_submissions_arrive() {
    let mut network = Network::start();
    network.start_nodes(FIRST_SPARE..FIRST_SPARE + 1);
    network.submit_top_ups(10);
    assert!(!network.get_status(FIRST_SPARE).is_ready);
    network.submit_replacement(0, FIRST_SPARE);
    while !network.has_saved_next_change() {
        network.submit_top_ups(2);
    }
    network.wait_for_change(LAST_NODE);
    network.wait_until_stopped(0);
    network.wait_until_ready(1..FIRST_SPARE + 1);

    network.submit_replacement(1, FIRST_SPARE + 1);
    network.wait_for_change(LAST_NODE);
    network.wait_until_stopped(1);
    network.move_disk(1, FIRST_SPARE + 1);
    network.start_nodes(FIRST_SPARE + 1..FIRST_SPARE + 2);
    network.wait_until_ready(2..FIRST_SPARE + 2);

    // Every quorum now includes both new keys, and a replaced node that starts again just stops.
    network.stop_nodes(2..7);
    network.start_nodes(0..1);
    network.submit_top_ups(10);
    let headers = network.check_convergence();
    network.start_nodes(2..3);
    network.wait_until_stopped(0);

    assert_eq!(headers.iter().filter(|header| header.is_last_of_epoch).count(), 2);
    for block in network.read_blocks(FIRST_SPARE, headers.len() as u64) {
        let epoch = block.certificate.header.epoch;
        let expected = if epoch == 0 { Ok(()) } else { Err(QuorumError::UnknownEpoch(epoch)) };
        assert_eq!(block.certificate.verify(&create_genesis(), &mut rand::rng()), expected);
    }
}

#[test]
fn hand_over_although_every_node_stops_around_the_boundary() {
    let mut network = Network::start();
    // The delays stop the nodes before the change is final, while it is certified, and as the next epoch starts.
    for (index, delay_ms) in [Some(0), Some(60), Some(130), None].into_iter().enumerate() {
        let spare_index = FIRST_SPARE + index;
        network.submit_top_ups(10);
        network.submit_replacement(index, spare_index);
        match delay_ms {
            Some(delay_ms) => thread::sleep(Duration::from_millis(delay_ms)),
            None => network.retry_until(|network| network.has_saved_next_change().then_some(())),
        }
        network.stop_nodes(0..SPARE_NODES.end);
        network.start_nodes(index..spare_index + 1);
        network.wait_for_change(LAST_NODE);
        network.wait_until_stopped(index);
        network.wait_until_ready(index + 1..spare_index + 1);
    }
    network.submit_top_ups(10);
    network.check_convergence();
}

#[test]
fn rejoin_a_later_epoch_with_an_old_a_wiped_or_a_rolled_back_disk() {
    let mut network = Network::start();
    network.submit_top_ups(10);
    network.stop_nodes(2..5);
    network.back_up_disk(4);
    network.start_nodes(4..5);
    network.wait_until_ready(4..5);
    network.start_nodes(FIRST_SPARE..FIRST_SPARE + 2);
    for index in 0..2 {
        network.submit_replacement(index, FIRST_SPARE + index);
        network.wait_for_change(LAST_NODE);
        network.wait_until_ready(4..FIRST_SPARE + index + 1);
        network.submit_top_ups(10);
    }
    network.wait_for_blocks(4, 4);
    network.check_convergence();

    // Node 4 has voted in epoch 2 and returns to epoch 0. Node 2 has missed both changes, and node 3 is wiped.
    network.stop_nodes(0..SPARE_NODES.end);
    network.roll_back_disk(4);
    network.wipe_disk(3);
    let observer = HaltObserver::start(&network, 5);
    network.start_nodes(8..FIRST_SPARE + 2);
    network.start_nodes(4..5);
    network.wait_until_ready(8..FIRST_SPARE + 2);
    network.check_convergence();
    observer.wait_for_halt(&mut network, 8..FIRST_SPARE + 2, 4..5);
    assert!(!network.get_status(4).is_ready, "a node that has lost votes of the new epoch must abstain");

    network.start_nodes(2..4);
    network.wait_until_ready(2..5);
    network.stop_nodes(8..10);
    network.submit_top_ups(10);
    network.check_convergence();
}

#[test]
fn admit_a_node_from_a_snapshot_of_a_later_epoch() {
    let mut network = Network::start();
    network.submit_replacement(0, FIRST_SPARE);
    network.wait_for_change(LAST_NODE);
    network.submit_top_ups(10);
    let height = network.check_convergence().len() as u64;
    let blocks = network.read_blocks(1, height);
    network.stop_nodes(1..2);
    network.write_checkpoints(1, &blocks);
    network.start_nodes(1..2);
    network.wait_until_ready(1..2);

    network.start_nodes(FIRST_SPARE..FIRST_SPARE + 1);
    network.wait_until_ready(FIRST_SPARE..FIRST_SPARE + 1);
    network.stop_nodes(2..7);
    network.submit_top_ups(10);
    network.retry_until(|network| network.read_balance(FIRST_SPARE).filter(|&balance| balance == 20));
}
