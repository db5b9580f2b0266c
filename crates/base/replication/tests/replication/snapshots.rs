//! Replicas that are behind the purged Raft log, and writes that exceed one message.

use std::{fs, time::Duration};

use vireo_replication::RAFT_DIRECTORY;

use crate::cluster::{Cluster, list_peers};

const RETAINED_RAFT_BYTES: u64 = 64 << 10;

fn start_cluster() -> Cluster {
    Cluster::start_with(|options| options.retained_raft_bytes = RETAINED_RAFT_BYTES)
}

/// Waits until the Raft log of the replica is below 1 MiB.
fn wait_for_purge(cluster: &mut Cluster, index: usize) {
    let directory = cluster.get_directory(index).join(RAFT_DIRECTORY);
    cluster.write_records(1, 0);
    cluster.wait_for("a purge", |_| {
        let entries = walkdir::WalkDir::new(&directory).into_iter().flatten();
        let byte_count: u64 = entries.filter_map(|entry| Some(entry.metadata().ok()?.len())).sum();
        (byte_count < 1 << 20).then_some(())
    });
}

#[test]
fn catch_up_from_a_snapshot_after_crashes_in_its_transfer() {
    let mut cluster = start_cluster();
    let index = list_peers(cluster.wait_for_leader())[0];
    cluster.kill_replicas(&[index]);
    cluster.write_records(6, 3 << 19);
    list_peers(index).into_iter().for_each(|peer_index| wait_for_purge(&mut cluster, peer_index));
    let (older_disk, raft_directory) =
        (cluster.save_disk(index), cluster.get_directory(index).join(RAFT_DIRECTORY));
    cluster.set_load(true);
    // Each kill follows the first sight of a stage, or the end of the transfer if the stage passed unseen.
    for stage in ["incoming/logs/log/0000000001.segment", "incoming/applied", "installing"] {
        cluster.restore_disk(index, &older_disk);
        cluster.start_replicas(&[index]);
        cluster.wait_for(stage, |view| {
            let has_recovered = view.reports[index].as_ref().is_some_and(|report| !report.is_recovering);
            (has_recovered || raft_directory.join(stage).exists()).then_some(())
        });
        cluster.kill_replicas(&[index]);
        cluster.start_replicas(&[index]);
        cluster.wait_until_recovered();
        cluster.kill_replicas(&[index]);
    }

    // The sender crashes too.
    cluster.restore_disk(index, &older_disk);
    cluster.start_replicas(&[index]);
    let leader = cluster.wait_for_leader();
    cluster.wait_for("a transfer", |view| {
        let has_recovered = view.reports[index].as_ref().is_some_and(|report| !report.is_recovering);
        (has_recovered || raft_directory.join("incoming").exists()).then_some(())
    });
    cluster.kill_replicas(&[leader]);
    cluster.start_replicas(&[leader]);
    cluster.check_disks();
}

#[test]
fn apply_each_entry_once_across_crashes_between_checkpoints() {
    let mut cluster = start_cluster();
    cluster.set_load(true);
    for round in 0..6 {
        cluster.write_records(10, 20 << 10);
        std::thread::sleep(Duration::from_millis(37 * round));
        let index = round as usize % 3;
        cluster.kill_replicas(&[index]);
        cluster.start_replicas(&[index]);
        cluster.wait_until_recovered();
    }
    cluster.check_disks();
}

#[test]
fn replicate_an_entry_that_exceeds_one_message() {
    let mut cluster = Cluster::start_with(|options| options.election_timeout = Duration::from_secs(1));
    cluster.write_records(1, vireo_protocol::limits::MAX_MESSAGE_BYTES + 1);
    cluster.check_disks();
}

#[test]
fn install_no_snapshot_from_a_damaged_disk() {
    let mut cluster = start_cluster();
    cluster.write_records(3, 100 << 10);
    let index = list_peers(cluster.wait_for_leader())[0];
    cluster.wait_until_converged();
    cluster.stop_replica(index);
    let segment_path = std::path::Path::new("log/0000000000.segment");
    let intact_bytes = fs::read(cluster.get_directory(index).join(segment_path)).unwrap();
    cluster.write_records(3, 1 << 20);
    list_peers(index).into_iter().for_each(|peer_index| wait_for_purge(&mut cluster, peer_index));
    let flip_byte = |cluster: &Cluster| {
        for path in list_peers(index).map(|peer_index| cluster.get_directory(peer_index).join(segment_path)) {
            let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
            std::os::unix::fs::FileExt::read_exact_at(&file, &mut byte, 5_000).unwrap();
            std::os::unix::fs::FileExt::write_all_at(&file, &[!byte[0]], 5_000).unwrap();
        }
    };
    flip_byte(&cluster);
    cluster.start_replicas(&[index]);
    cluster.wait_for_report(index, |report| {
        report.obstacle.as_ref().is_some_and(|text| text.contains("is corrupt"))
    });
    assert!(fs::read(cluster.get_directory(index).join(segment_path)).unwrap() == intact_bytes);
    flip_byte(&cluster);
    cluster.check_disks();
}
