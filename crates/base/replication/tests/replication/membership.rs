//! The demotion and promotion of a replica, and an operator's start of one replica alone.

use std::{collections::BTreeSet, fs, time::Duration};

use crate::{
    cluster::{ALL, Cluster, OBSERVATION_PERIOD, list_peers, read_files, read_log},
    replica::{Command, MAIN_LOG},
};

fn start_cluster() -> Cluster {
    Cluster::start_with(|options| options.demotion_timeout = Duration::from_millis(1_500))
}

/// Waits until each of `voters` knows that exactly they vote, and that they are marked unless they are all three.
fn wait_for_voters(cluster: &Cluster, voters: &[usize]) {
    let expected = BTreeSet::from_iter(voters.iter().map(|index| *index as u8));
    let expected_marker = if voters.len() < 3 { expected.clone() } else { BTreeSet::new() };
    for index in voters {
        cluster.wait_for_report(*index, |report| {
            report.voters == expected && report.marked_voters == expected_marker
        });
    }
}

#[test]
fn lose_no_acknowledgement_after_a_site_loss_and_a_restart_on_an_older_disk() {
    let mut cluster = start_cluster();
    let older_disks = ALL.map(|index| cluster.save_disk_in_restart(index));
    wait_for_voters(&cluster, &ALL);
    cluster.set_load(true);
    let lost_index = cluster.write_records(20, 0);
    cluster.kill_replicas(&[lost_index]);
    let survivors = list_peers(lost_index);
    wait_for_voters(&cluster, &survivors);

    // First the leader returns with an older disk, and then the other voter with an empty one.
    let leader = cluster.write_records(20, 0);
    for index in [leader, 3 - leader - lost_index] {
        cluster.kill_replicas(&[index]);
        if index == leader {
            cluster.restore_disk(index, &older_disks[index])
        } else {
            cluster.wipe_disk(index)
        }
        cluster.start_replicas(&[index]);
        cluster.wait_until_recovered();
        cluster.write_records(20, 0);
        cluster.check_records();
    }

    cluster.start_replicas(&[lost_index]);
    wait_for_voters(&cluster, &ALL);
    cluster.check_disks();
}

#[test]
fn need_both_peers_again_after_a_promotion() {
    let mut cluster = start_cluster();
    let demoted_index = list_peers(cluster.wait_for_leader())[0];
    let [first, second] = list_peers(demoted_index);
    cluster.kill_replicas(&[demoted_index]);
    wait_for_voters(&cluster, &[first, second]);
    let older_disk = cluster.save_disk_in_restart(first);
    cluster.start_replicas(&[demoted_index]);
    wait_for_voters(&cluster, &ALL);

    // No further demotion follows, so the records are only on `first` and the promoted replica.
    cluster.kill_replicas(&ALL);
    cluster.options.iter_mut().for_each(|options| options.demotion_timeout = Duration::from_secs(3_600));
    cluster.start_replicas(&ALL);
    cluster.wait_until_converged();
    wait_for_voters(&cluster, &ALL);
    cluster.kill_replicas(&[second]);
    cluster.write_records(20, 0);
    cluster.kill_replicas(&[first, demoted_index]);
    cluster.restore_disk(first, &older_disk);
    cluster.start_replicas(&[first, second]);
    assert_eq!(cluster.find_leader(&ALL, OBSERVATION_PERIOD), None);
    cluster.start_replicas(&[demoted_index]);
    cluster.check_disks();
}

#[test]
#[should_panic(expected = "the two running replicas have elected no leader")]
fn elect_a_leader_with_a_demoted_replica_after_the_loss_of_a_voter() {
    let mut cluster = start_cluster();
    let leader = cluster.write_records(20, 0);
    let [demoted_index, voter] = list_peers(leader);
    cluster.set_isolated(demoted_index, true);
    wait_for_voters(&cluster, &[leader, voter]);

    cluster.kill_replicas(&[leader]);
    cluster.set_isolated(demoted_index, false);

    assert!(
        cluster.find_leader(&[demoted_index, voter], OBSERVATION_PERIOD).is_some(),
        "the two running replicas have elected no leader"
    );
}

#[test]
fn elect_a_leader_with_a_replica_that_has_not_caught_up_since_its_demotion() {
    let mut cluster = start_cluster();
    let demoted_index = list_peers(cluster.wait_for_leader())[0];
    let voters = list_peers(demoted_index);
    cluster.set_isolated(demoted_index, true);
    wait_for_voters(&cluster, &voters);
    cluster.send_command(demoted_index, &Command::SetDiskStalled(true));
    cluster.probe_replica(demoted_index);
    cluster.write_records(20, 0);

    cluster.set_isolated(demoted_index, false);
    for index in voters {
        cluster.wait_for_report(index, |report| report.voters.len() == ALL.len());
    }
    cluster.kill_replicas(&[cluster.wait_for_leader()]);
    cluster.send_command(demoted_index, &Command::SetDiskStalled(false));

    cluster.write_records(20, 0);
    cluster.check_records();
}

#[test]
fn keep_the_session_through_a_pause_of_either_of_two_voters() {
    let mut cluster = start_cluster();
    cluster.kill_replicas(&[2]);
    wait_for_voters(&cluster, &[0, 1]);
    cluster.kill_replicas(&[0, 1]);
    cluster.options.iter_mut().for_each(|options| options.demotion_timeout = Duration::from_secs(3_600));
    cluster.start_replicas(&[0, 1]);
    cluster.write_records(20, 0);
    let expected_session = cluster.wait_for_session();

    for paused_index in [0, 1] {
        cluster.set_paused(paused_index, true);
        std::thread::sleep(OBSERVATION_PERIOD);
        cluster.set_paused(paused_index, false);
        cluster.write_records(20, 0);
        assert_eq!(cluster.wait_for_session(), expected_session, "paused_index {paused_index}");
    }
    cluster.check_records();
}

#[test]
fn pass_the_session_on_from_a_leader_whose_disk_has_stalled() {
    let mut cluster = Cluster::start_with(|options| options.demotion_timeout = Duration::from_secs(5));
    wait_for_voters(&cluster, &ALL);
    let leader = cluster.wait_for_leader();

    cluster.send_command(leader, &Command::SetDiskStalled(true));
    cluster.set_load(true);

    cluster.wait_for("a session of a peer", |view| {
        list_peers(leader).into_iter().find_map(|index| view.reports[index].as_ref()?.session)
    });
    assert!(cluster.probe_replica(leader).is_fenced);
    cluster.send_command(leader, &Command::SetDiskStalled(false));
    cluster.wait_until_converged();
    cluster.check_disks();
}

#[test]
fn start_alone_with_every_entry_of_the_raft_log() {
    let mut cluster = start_cluster();
    let leader = cluster.write_records(20, 0);
    let follower = list_peers(leader)[0];
    cluster.wait_until_converged();
    cluster.kill_replicas(&ALL);
    cluster.start_alone(follower);
    cluster.write_records(20, 0);
    cluster.check_records();
    wait_for_voters(&cluster, &[follower]);

    // Its disk may be older than what a later group has committed, so a plain restart waits for the peers.
    cluster.kill_replicas(&[follower]);
    cluster.start_replicas(&[follower]);
    assert_eq!(cluster.find_leader(&ALL, OBSERVATION_PERIOD), None);
    cluster.start_replicas(&list_peers(follower));
    wait_for_voters(&cluster, &ALL);
    cluster.check_disks();
}

#[test]
fn move_the_data_of_running_peers_aside_after_a_start_alone_on_an_older_disk() {
    let mut cluster = start_cluster();
    let older_disk = cluster.save_disk_in_restart(0);
    cluster.kill_replicas(&[0]);
    wait_for_voters(&cluster, &[1, 2]);
    cluster.write_records(20, 0);
    let superseded_records = cluster.check_records();
    cluster.wait_until_converged();
    cluster.restore_disk(0, &older_disk);
    cluster.set_isolated(0, true);
    cluster.start_alone(0);
    cluster.wait_for_report(0, |report| report.session.is_some());
    cluster.set_connected(0, 1, true);
    wait_for_voters(&cluster, &[0, 1]);
    cluster.set_connected(0, 2, true);
    wait_for_voters(&cluster, &ALL);

    cluster.accept_loss();
    let records = cluster.check_records();
    assert!(
        superseded_records.starts_with(&records)
            && (5..=superseded_records.len() - 20).contains(&records.len())
    );
    for index in [1, 2] {
        let mut paths =
            fs::read_dir(cluster.get_directory(index)).unwrap().map(|entry| entry.unwrap().path());
        let path = paths.find(|path| path.to_str().unwrap().contains("superseded-")).unwrap();
        assert_eq!(read_log(&path.join(MAIN_LOG)), superseded_records);
    }
    cluster.check_disks();
}

#[test]
fn refuse_a_start_alone_beside_a_running_peer_or_on_an_empty_disk() {
    let mut cluster = start_cluster();
    let older_disk = cluster.save_disk_in_restart(0);
    cluster.kill_replicas(&[0]);
    cluster.write_records(20, 0);
    cluster.restore_disk(0, &older_disk);
    cluster.set_connected(0, 1, false);
    let files = read_files(cluster.get_directory(0));

    cluster.start_alone(0);
    let message = cluster.wait_for_refusal(0);
    assert!(message.contains("replica 2 runs at"), "{message}");
    assert!(read_files(cluster.get_directory(0)) == files);

    cluster.wipe_disk(0);
    cluster.set_isolated(0, true);
    cluster.start_alone(0);
    let message = cluster.wait_for_refusal(0);
    assert!(message.contains("has no data"), "{message}");

    cluster.set_isolated(0, false);
    cluster.start_replicas(&[0]);
    wait_for_voters(&cluster, &ALL);
    cluster.check_disks();
}

#[test]
fn refuse_a_second_process_with_the_index_of_a_running_replica() {
    let mut cluster = Cluster::start();
    let index = list_peers(cluster.wait_for_leader())[0];
    assert!(!cluster.probe_replica(index).is_recovering);
    // It has its own listener and an empty directory, and dials the peers of `cluster`.
    let mut duplicate = Cluster::new();
    duplicate.options[index].replica_addresses = cluster.options[index].replica_addresses.clone();

    duplicate.start_replicas(&[index]);

    let message = duplicate.find_refusal(index, OBSERVATION_PERIOD);
    assert!(
        message.is_some(),
        "a second process runs with replica_index {index}: {:?}",
        duplicate.probe_replica(index)
    );
    assert!(message.is_some_and(|message| message.contains(&format!("replica {index} already runs"))));
    cluster.check_disks();
}

#[test]
fn stop_a_replica_whose_replacement_runs_at_another_address() {
    let mut cluster = Cluster::start();
    let index = cluster.write_records(20, 0);
    let mut replacement = Cluster::new();
    for peer_index in list_peers(index) {
        let address = cluster.options[index].replica_addresses[peer_index].clone();
        replacement.options[index].replica_addresses[peer_index] = address;
    }

    replacement.start_replicas(&[index]);

    let message = cluster.wait_for_refusal(index);
    assert!(
        message.contains(&format!("a later process has started with replica_index {index}")),
        "{message}"
    );
    replacement.wait_until_recovered();
    // The replacement may be elected, and only `cluster` records acknowledgements.
    replacement.stop_replica(index);
    cluster.write_records(5, 0);
    cluster.check_records();
}
