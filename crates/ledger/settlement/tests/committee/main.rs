//! The 16-node committee over real sockets and disks, with stops, wipes, rollbacks, skewed clocks and liars.

mod byzantine;
mod epochs;
mod fixtures;
mod halt_observer;
mod lost_disks;
mod network;
mod peer_link;
mod readiness;

use std::{thread, time::Duration};

use vireo_crypto::Digest;
use vireo_protocol::{
    EncodedSubmission, HeaderId,
    rpc::{Query, ReadRequest, ReadResult, SubmitStatus},
};
use vireo_runtime::{SystemClock, WallClock};

use crate::{
    fixtures::{ACCOUNT_INDEX, sign_top_up},
    halt_observer::HaltObserver,
    network::{ALL_NODES, Network},
};

#[test]
fn order_certify_and_serve_submissions() {
    let mut network = Network::start();
    for _ in 0..5 {
        network.submit_top_ups(20);
    }
    let sent_to_one_node = network.create_top_up();
    assert_eq!(network.submit_to_node(3, &sent_to_one_node), SubmitStatus::Stored);
    network.check_convergence();

    // A repetition is acknowledged, and is not ordered again.
    assert_eq!(network.submit_to_node(4, &sent_to_one_node), SubmitStatus::Stored);
    for invalid in [sign_top_up(0, ACCOUNT_INDEX), EncodedSubmission(vec![0xff; 100].into())] {
        assert!(matches!(network.submit_to_node(5, &invalid), SubmitStatus::Invalid { .. }));
    }
    network.wait_for_blocks(0, 2);
    let height = network.check_convergence().len() as u64;

    let future_blocks = Query::Blocks { first_height: height + 10_000 };
    assert_eq!(network.read(0, 0, 10, &future_blocks), ReadResult::Blocks(Vec::new()));
    assert_eq!(
        network.read(0, height + 10_000, 10, &Query::State { keys: Vec::new() }),
        ReadResult::Unavailable
    );
    let ReadResult::State(state) = network.read(0, height + 3, 30_000, &Query::State { keys: Vec::new() })
    else {
        panic!("a read that waits for min_height must be answered");
    };
    assert!(state.certificate.header.height >= height + 3);
}

#[test]
fn keep_running_after_reads_that_name_a_forged_header() {
    let mut network = Network::start();
    let certificate = network.read_blocks(0, 2).remove(0).certificate;
    let certified = certificate.header.compute_id(network.configuration.get_network_id());
    let mut read_state = |index, held| {
        let query = Query::State { keys: Vec::new() };
        let request =
            ReadRequest { request_id: 0, min_height: 2, max_wait_ms: 500, query, held_header: Some(held) };
        network.send_read(index, &request)
    };
    let forge_header = |height| HeaderId { height, digest: Digest([1; 32]) };
    assert_eq!(read_state(0, forge_header(1)), ReadResult::Fork(certificate));
    for height in [0, u64::MAX] {
        assert_eq!(read_state(0, forge_header(height)), ReadResult::Unavailable);
    }
    assert!(matches!(read_state(0, certified), ReadResult::State(_)));
    network.submit_top_ups(10);
    network.check_convergence();
}

#[test]
fn keep_stored_submissions_across_restarts_of_all_nodes() {
    let mut network = Network::start();
    // The delays stop the nodes at different stages of the pipeline.
    for delay_ms in [0, 20, 60, 110] {
        network.submit_top_ups(10);
        network.submit_top_ups(10);
        thread::sleep(Duration::from_millis(delay_ms));
        network.stop_nodes(ALL_NODES);
        network.start_nodes(ALL_NODES);
        network.check_convergence();
    }
}

#[test]
fn continue_without_five_nodes_and_halt_without_six() {
    let mut network = Network::start();
    network.submit_top_ups(10);
    network.stop_nodes(0..5);
    network.submit_top_ups(10);
    network.wait_for_blocks(15, 16);
    network.check_convergence();

    network.stop_nodes(5..6);
    let halted_balance = network.read_balance(15);
    network.submit_top_ups(10);
    HaltObserver::start(&network, 5).wait_for_halt(&mut network, 6..ALL_NODES.end, 0..0);
    assert_eq!(network.read_balance(15), halted_balance);

    // The quorum now needs a node that has missed blocks whose submissions its peers have dropped.
    network.start_nodes(0..1);
    network.check_convergence();
    network.start_nodes(1..6);
    network.wait_until_ready(ALL_NODES);
    network.check_convergence();
}

#[test]
fn rejoin_five_wiped_or_rolled_back_nodes() {
    let mut network = Network::start();
    network.submit_top_ups(10);
    network.stop_nodes(0..2);
    (0..2).for_each(|index| network.back_up_disk(index));
    network.start_nodes(0..2);
    network.wait_until_ready(0..2);
    network.submit_top_ups(10);
    network.check_convergence();

    network.stop_nodes(0..5);
    (0..2).for_each(|index| network.roll_back_disk(index));
    (2..5).for_each(|index| network.wipe_disk(index));
    network.start_nodes(0..5);
    for index in 0..5 {
        let first_balance = network.retry_until(|network| network.read_balance(index));
        assert_eq!(first_balance, 20, "node {index} must catch up before it answers");
    }
    network.wait_until_ready(0..5);

    // Every quorum now includes the five recovered nodes.
    network.stop_nodes(5..10);
    network.submit_top_ups(10);
    network.check_convergence();
}

#[test]
fn abstain_after_losing_votes_even_if_all_peers_restart() {
    let mut network = Network::start();
    network.stop_nodes(0..1);
    network.back_up_disk(0);
    network.start_nodes(0..1);
    network.wait_until_ready(0..1);
    network.submit_top_ups(10);
    network.wait_for_blocks(0, 4);
    network.stop_nodes(ALL_NODES);
    network.roll_back_disk(0);
    network.wipe_disk(1);

    // Twelve nodes run, but only ten of them may vote.
    let observer = HaltObserver::start(&network, 15);
    network.start_nodes(0..12);
    network.wait_until_ready(2..12);
    let halted_height = network.check_convergence().len();
    network.submit_top_ups(10);
    observer.wait_for_halt(&mut network, 2..12, 0..2);
    assert!(!network.get_status(0).is_ready && !network.get_status(1).is_ready);
    assert_eq!(network.read_balance(2), Some(10));

    network.start_nodes(12..13);
    network.wait_until_ready(0..2);
    assert!(network.check_convergence().len() > halted_height);
}

#[test]
fn continue_while_every_view_outlasts_the_initial_timeouts() {
    let mut network = Network::start();
    // A view takes two steps of its leader and two of each voter, which is more than any initial timeout.
    network.delay_replicas(400);
    network.submit_top_ups(10);
    network.wait_for_blocks(0, 4);
    network.check_convergence();

    network.delay_replicas(0);
    network.submit_top_ups(10);
    network.check_convergence();
}

#[test]
fn keep_wall_time_with_five_skewed_clocks() {
    const HOUR_MS: i64 = 3_600_000;
    let started_at_ms = SystemClock.get_unix_time_ms();
    let mut network = Network::start();
    for (index, skew_ms) in [HOUR_MS, -HOUR_MS, 5_000, -5_000, HOUR_MS].into_iter().enumerate() {
        network.skew_clock(index, skew_ms);
    }
    let last_height = network.get_height(15) + 20;
    while network.get_height(15) < last_height {
        network.submit_top_ups(1);
    }
    let headers = network.check_convergence();
    let real_time_ms = started_at_ms..=SystemClock.get_unix_time_ms();
    for pair in headers.windows(2) {
        assert!(real_time_ms.contains(&pair[1].wall_time_ms));
        assert!(pair[1].wall_time_ms > pair[0].wall_time_ms);
        assert_eq!(
            pair[1].ledger_time_ms - pair[0].ledger_time_ms,
            (pair[1].wall_time_ms - pair[0].wall_time_ms).min(1_000)
        );
    }
}

#[test]
fn keep_receipts_and_proofs_while_every_node_restarts_from_a_snapshot() {
    let mut network = Network::start();
    network.submit_top_ups(10);
    let height = network.check_convergence().len() as u64;
    let blocks = network.read_blocks(15, height);
    network.stop_nodes(15..16);
    network.write_checkpoints(15, &blocks);
    network.start_nodes(15..16);
    network.wait_until_ready(15..16);

    for index in ALL_NODES {
        network.submit_top_ups(2);
        network.stop_nodes(index..index + 1);
        network.wipe_disk(index);
        network.start_nodes(index..index + 1);
        network.wait_until_ready(index..index + 1);
        assert!(
            network.has_file(index, "ledger/backfill"),
            "node {index} must have started from the snapshot"
        );
    }
    network.check_convergence();
    network.wait_for_proof_copies();
}

#[test]
fn store_six_copies_of_the_proofs_without_five_nodes_and_backfill_their_share() {
    let mut network = Network::start();
    network.stop_nodes(0..5);
    network.submit_top_ups(10);
    network.check_convergence();
    network.wait_for_proof_copies();

    // The first pack belongs to nodes 0 to 5. It now survives only if the first five fetch it.
    network.start_nodes(0..5);
    network.wait_until_ready(0..5);
    network.stop_nodes(5..11);
    (5..11).for_each(|index| network.delete_proofs(index));
    network.start_nodes(5..11);
    network.wait_for_proof_copies();
}

#[test]
fn heal_torn_writes_and_stop_at_a_corrupt_block() {
    let mut network = Network::start();
    for _ in 0..3 {
        network.submit_top_ups(10);
        network.check_convergence();
    }
    network.stop_nodes(0..3);
    network.damage_log(0, "ledger/log", |bytes| bytes.truncate(bytes.len() - 7));
    network.damage_log(1, "blocks", |bytes| bytes.truncate(bytes.len() - 7));
    network.damage_log(2, "ledger/log", |bytes| {
        let index = bytes.len() / 2;
        bytes[index] ^= 1;
    });
    let error = network.start_failing_node(2);
    assert!(error.contains("ledger/log"), "the error must name the damaged file: {error}");

    network.wipe_disk(2);
    network.start_nodes(0..3);
    network.submit_top_ups(10);
    network.wait_until_ready(0..3);
    network.check_convergence();
}
