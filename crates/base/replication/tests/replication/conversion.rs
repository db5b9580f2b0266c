//! The conversion of one replica's directory, and the refusal of foreign disks and peers.

use std::{fs, path::Path};

use vireo_replication::{RAFT_DIRECTORY, Storage, StorageError};
use vireo_runtime::Log;

use crate::{
    cluster::{ALL, Cluster, OBSERVATION_PERIOD, read_files, read_log},
    replica::{ARCHIVE_LOG, MAIN_LOG, Record, create_config, create_single_config, encode_record},
};

/// Writes the logs as a node without this crate does, and returns their records.
fn write_unconverted_logs(directory: &Path, session_id: u64) -> Vec<Record> {
    let records = Vec::from_iter((0..10).map(|sequence| (session_id, sequence)));
    for name in [MAIN_LOG, ARCHIVE_LOG] {
        let (mut log, _) = Log::open(directory.join(name)).unwrap();
        records.iter().for_each(|record| _ = log.append(&encode_record(*record, 10), 0).unwrap());
        log.sync().unwrap();
    }
    records
}

#[test]
fn convert_the_first_directory_with_data_and_move_another_one_aside() {
    let mut cluster = Cluster::new();
    let [records, other_records] =
        [1, 2].map(|index| write_unconverted_logs(cluster.get_directory(index), index as u64));
    cluster.start_replicas(&ALL);
    assert_eq!(cluster.check_records(), records);
    cluster.wait_until_converged();
    let mut paths = fs::read_dir(cluster.get_directory(2)).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.to_str().unwrap().contains("superseded-")).unwrap();
    assert_eq!(read_log(&path.join(MAIN_LOG)), other_records);
    cluster.check_disks();
}

#[test]
fn prefer_the_data_of_the_group_to_a_restored_backup() {
    let mut cluster = Cluster::start();
    cluster.kill_replicas(&ALL);
    cluster.wipe_disk(0);
    let backup_records = write_unconverted_logs(cluster.get_directory(0), 7);
    cluster.start_replicas(&ALL);
    assert!(!cluster.check_records().contains(&backup_records[0]));
    cluster.check_disks();
}

#[test]
fn refuse_a_foreign_or_damaged_disk_and_change_nothing() {
    let mut cluster = Cluster::start();
    cluster.kill_replicas(&ALL);
    let (options, directory) = (&cluster.options[0], cluster.get_directory(0));
    let check_refusal = |config, expected: &str| {
        let files = read_files(directory);
        let message = Storage::start(config).err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
        assert_eq!(read_files(directory), files);
    };
    let change_options = |change: fn(&mut crate::replica::Options)| {
        let mut options = options.clone();
        change(&mut options);
        create_config(&options)
    };
    check_refusal(
        change_options(|options| options.secret_byte = 2),
        "belongs to a node with another key or network",
    );
    check_refusal(
        change_options(|options| options.replica_index = 1),
        "belongs to replica 0, but replica_index is 1",
    );
    check_refusal(
        change_options(|options| options.replica_index = 3),
        "replica_index is 3, expected less than 3",
    );
    check_refusal(
        change_options(|options| options.replica_addresses[1] = "host".into()),
        "expected host:port",
    );
    check_refusal(
        change_options(|options| options.replica_addresses[1] = options.replica_addresses[2].clone()),
        "must differ",
    );
    check_refusal(create_single_config(directory), "holds one of three replicas");

    let applied_path = directory.join(RAFT_DIRECTORY).join("applied");
    let mut bytes = fs::read(&applied_path).unwrap();
    bytes[50] ^= 1;
    fs::write(&applied_path, &bytes).unwrap();
    check_refusal(create_config(options), "its checksum does not match");
    bytes[0] = 9;
    fs::write(&applied_path, &bytes).unwrap();
    check_refusal(create_config(options), "has format version 9, expected 1");
    fs::remove_file(&applied_path).unwrap();
    assert!(matches!(Storage::start(create_config(options)), Err(StorageError::Damaged { .. })));
}

#[test]
fn refuse_the_disk_of_an_earlier_group_with_the_same_key() {
    let mut cluster = Cluster::start();
    let earlier_records = cluster.check_records();
    cluster.wait_until_converged();
    cluster.stop_replica(0);
    cluster.kill_replicas(&[1, 2]);
    let earlier_disk = cluster.save_disk(0);
    ALL.into_iter().for_each(|index| cluster.wipe_disk(index));
    cluster.accept_loss();
    cluster.start_replicas(&ALL);
    cluster.write_records(5, 0);
    cluster.wait_until_converged();

    cluster.kill_replicas(&[0]);
    cluster.restore_disk(0, &earlier_disk);
    cluster.start_replicas(&[0]);
    let message = cluster.wait_for_refusal(0);
    assert!(message.contains("belongs to another group than the data of both peers"), "{message}");
    assert_eq!(read_log(&cluster.get_directory(0).join(MAIN_LOG)), earlier_records);
    cluster.wipe_disk(0);
    cluster.start_replicas(&[0]);
    cluster.check_disks();
}

#[test]
fn name_a_wrong_peer_and_convert_nothing() {
    let mut cluster = Cluster::new();
    write_unconverted_logs(cluster.get_directory(0), 7);
    let files = read_files(cluster.get_directory(0));
    let correct_options = cluster.options[2].clone();
    // The process at the address of replica 2 has another node key, and then the index of another replica.
    for (secret_byte, replica_index) in [(2, 2), (1, 1)] {
        (cluster.options[2].secret_byte, cluster.options[2].replica_index) = (secret_byte, replica_index);
        // It is refused if it starts after the replica whose index it has.
        cluster.start_replicas(&[2]);
        cluster.wait_for_report(2, |report| report.obstacle.is_some());
        cluster.start_replicas(&[0, 1]);
        let expected = format!("replica 2 does not answer at {}", cluster.options[0].replica_addresses[2]);
        cluster.wait_for_report(0, |report| {
            report.obstacle.as_ref().is_some_and(|text| text.contains(&expected))
        });
        assert_eq!(cluster.find_leader(&ALL, OBSERVATION_PERIOD / 2), None);
        cluster.kill_replicas(&ALL);
        assert_eq!(read_files(cluster.get_directory(0)), files);
    }
    cluster.options[2] = correct_options;
    cluster.start_replicas(&ALL);
    cluster.check_disks();
}
