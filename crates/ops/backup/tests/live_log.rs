//! Backups of a node's keys, and of a log that another thread extends and prunes meanwhile.

use std::{
    os::unix::fs::symlink,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    thread,
};

use vireo_backup::{
    ApplyRaftLog, BackupError, StagedRestore, create_backup, export_keys, import_keys, verify_backup,
};
use vireo_crypto::Secret;
use vireo_protocol::{Configuration, Nullifier, Parameters};
use vireo_prover::testing::create_genesis_spec;
use vireo_runtime::{Log, LogError, LogOptions, NodeConfig, TABLE_DIRECTORY, write_json, write_key_file};
use vireo_store::Store;

const RETAINED_ENTRY_COUNT: u64 = 20;
const OPTIONS: LogOptions = LogOptions { segment_bytes: 4 << 10, first_recovered_position: None };
const REFUSE_RAFT_LOG: ApplyRaftLog = |_, _| Err("the node is not a replica".into());

/// The key file is inside the data directory.
fn create_config(directory: &Path) -> NodeConfig {
    let text = "name = 'node'\nrole = 'decision'\nkey_file = 'data/node.key'\ndata_directory = 'data'\n\
                genesis_file = 'genesis.json'\naddresses_file = 'addresses.json'\nmarket_file = 'market.json'\n\
                worker_thread_count = 1\nlisten_address = '127.0.0.1:1'\n";
    std::fs::write(directory.join("config.toml"), text).unwrap();
    std::fs::create_dir(directory.join("data")).unwrap();
    write_key_file(directory.join("data/node.key"), &Secret::from_bytes([1; 32])).unwrap();
    let configuration = Configuration::try_from(create_genesis_spec(Parameters::default())).unwrap();
    write_json(directory.join("genesis.json"), &configuration).unwrap();
    NodeConfig::load(directory.join("config.toml")).unwrap()
}

fn open_log(directory: &Path) -> (Log, Vec<u64>) {
    let mut keys = Vec::new();
    let log = Log::open_with(directory.join("log"), OPTIONS, |entry| {
        keys.push(entry.retention_key);
        Ok::<_, LogError>(())
    });
    (log.unwrap(), keys)
}

fn ignore_progress(_byte_count: u64, _total_byte_count: u64) {}

#[test]
fn restore_every_synced_and_unpruned_entry_without_a_gap() {
    let directory = tempfile::tempdir().unwrap();
    let (config, synced_key) = (create_config(directory.path()), AtomicU64::new(0));
    let (mut log, _) = open_log(&config.data_directory);
    thread::scope(|scope| {
        let backups = scope.spawn(|| {
            for round in 0..20 {
                let (min_key, backup) =
                    (synced_key.load(SeqCst), directory.path().join(format!("backup-{round}")));
                let manifest = create_backup(&config, &backup, REFUSE_RAFT_LOG, ignore_progress).unwrap();
                assert!(manifest.files.iter().all(|file| file.path.starts_with("log")));
                let data_directory = directory.path().join(format!("restored-{round}"));
                StagedRestore::new(
                    &NodeConfig { data_directory: data_directory.clone(), ..config.clone() },
                    &backup,
                    ignore_progress,
                )
                .and_then(StagedRestore::commit)
                .unwrap();
                let (_, keys) = open_log(&data_directory);
                let last_key = keys.last().copied().unwrap_or(0);
                assert!(last_key >= min_key && keys.len() as u64 >= last_key.min(RETAINED_ENTRY_COUNT));
                assert!(keys.windows(2).all(|pair| pair[0] + 1 == pair[1]));
            }
        });
        for key in (1..).take_while(|_| !backups.is_finished()) {
            log.append(&[1; 1_000], key).and_then(|_| log.sync()).unwrap();
            synced_key.store(key, SeqCst);
            log.prune(key.saturating_sub(RETAINED_ENTRY_COUNT)).unwrap();
        }
    });
}

#[test]
fn refuse_a_damaged_log_and_an_output_inside_the_data_directory() {
    let directory = tempfile::tempdir().unwrap();
    let config = create_config(directory.path());
    let (mut log, _) = open_log(&config.data_directory);
    (1..10).for_each(|key| log.append(&[1; 1_000], key).and_then(|_| log.sync()).unwrap());
    let result =
        create_backup(&config, &config.data_directory.join("backup"), REFUSE_RAFT_LOG, ignore_progress);
    assert!(matches!(result, Err(BackupError::InsideDataDirectory(_))));

    let (path, backup) =
        (config.data_directory.join("log/0000000000.segment"), directory.path().join("backup"));
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[500] ^= 1;
    std::fs::write(path, bytes).unwrap();
    assert!(matches!(
        create_backup(&config, &backup, REFUSE_RAFT_LOG, ignore_progress),
        Err(BackupError::Log(LogError::Corrupt { .. }))
    ));
    assert!(!backup.exists());
}

#[test]
fn refuse_a_data_directory_without_a_log() {
    let directory = tempfile::tempdir().unwrap();
    let (config, backup) = (create_config(directory.path()), directory.path().join("backup"));
    assert!(
        create_backup(&config, &backup, REFUSE_RAFT_LOG, ignore_progress)
            .unwrap_err()
            .to_string()
            .contains("has no log segment")
    );
    assert!(!backup.exists());
}

#[test]
fn copy_a_linked_segment_and_refuse_a_link_without_a_target() {
    let directory = tempfile::tempdir().unwrap();
    let (config, backup) = (create_config(directory.path()), directory.path().join("backup"));
    let (mut log, _) = open_log(&config.data_directory);
    log.append(&[1], 7).and_then(|_| log.sync()).unwrap();
    let (segment, target) =
        (config.data_directory.join("log/0000000000.segment"), directory.path().join("moved"));
    std::fs::rename(&segment, &target).and_then(|()| symlink(&target, &segment)).unwrap();
    create_backup(&config, &backup, REFUSE_RAFT_LOG, ignore_progress).unwrap();
    assert_eq!(open_log(&backup.join("data")).1, [7]);

    symlink(directory.path().join("unmounted"), config.data_directory.join("drop-copy")).unwrap();
    let result = create_backup(&config, &directory.path().join("second"), REFUSE_RAFT_LOG, ignore_progress);
    assert!(matches!(result, Err(BackupError::Io { path, .. }) if path.ends_with("drop-copy")));
}

#[test]
fn refuse_a_link_to_tables_that_has_no_target() {
    let directory = tempfile::tempdir().unwrap();
    let config = create_config(directory.path());
    drop(open_log(&config.data_directory));
    std::fs::create_dir(config.data_directory.join("ledger")).unwrap();
    create_backup(&config, &directory.path().join("first"), REFUSE_RAFT_LOG, ignore_progress).unwrap();
    symlink(directory.path().join("unmounted"), config.data_directory.join("ledger/tables")).unwrap();

    let result = create_backup(&config, &directory.path().join("second"), REFUSE_RAFT_LOG, ignore_progress);

    assert!(matches!(result, Err(BackupError::Io { path, .. }) if path.ends_with("ledger/tables")));
}

#[test]
fn copy_the_log_before_the_archive_that_receives_its_pruned_entries() {
    let directory = tempfile::tempdir().unwrap();
    let config = create_config(directory.path());
    let log_paths = ["log", "drop-copy/0000000001"].map(Path::new);
    log_paths.iter().for_each(|path| drop(Log::open(config.data_directory.join(path)).unwrap()));
    // The manifest lists the files in the order in which they were copied.
    let manifest =
        create_backup(&config, &directory.path().join("backup"), REFUSE_RAFT_LOG, ignore_progress).unwrap();
    assert_eq!(Vec::from_iter(manifest.files.iter().map(|file| file.path.parent().unwrap())), log_paths);
}

#[test]
fn copy_the_fix_log_of_a_gateway_after_its_own_log() {
    let directory = tempfile::tempdir().unwrap();
    let config = NodeConfig { role: vireo_runtime::Role::Gateway, ..create_config(directory.path()) };
    let log_paths = ["log", "fix"].map(Path::new);
    log_paths.iter().for_each(|path| drop(Log::open(config.data_directory.join(path)).unwrap()));
    let manifest =
        create_backup(&config, &directory.path().join("backup"), REFUSE_RAFT_LOG, ignore_progress).unwrap();
    assert_eq!(Vec::from_iter(manifest.files.iter().map(|file| file.path.parent().unwrap())), log_paths);
}

#[test]
fn export_every_renewed_key_share_and_keep_it_out_of_the_data_backup() {
    for names in [&["share.json", "share.json.1", "share.json.12"][..], &["share.json.2"]] {
        let directory = tempfile::tempdir().unwrap();
        let mut config = create_config(directory.path());
        config.key_share_file = Some(config.data_directory.join("share.json"));
        let get_path = |name| config.data_directory.join(name);
        names.iter().for_each(|name| std::fs::write(get_path(name), name).unwrap());
        let (wrapping_key, export) = (Secret::from_bytes([2; 32]), directory.path().join("node.keys"));
        export_keys(&config, &wrapping_key, &export).unwrap();
        names.iter().for_each(|name| std::fs::remove_file(get_path(name)).unwrap());
        import_keys(&config, &wrapping_key, &export).unwrap();
        names.iter().for_each(|name| assert_eq!(std::fs::read_to_string(get_path(name)).unwrap(), *name));

        open_log(&config.data_directory);
        assert_eq!(
            create_backup(&config, &directory.path().join("backup"), REFUSE_RAFT_LOG, ignore_progress)
                .unwrap()
                .files
                .len(),
            1
        );
    }
}

/// Checks that an export succeeds beside `tls_key`, and fails once the command key has the content `damaged_key`.
fn check_export_beside_tls_key(tls_key: &[u8], damaged_key: &[u8]) {
    let directory = tempfile::tempdir().unwrap();
    let (mut config, secret) = (create_config(directory.path()), Secret::from_bytes([3; 32]));
    config.operator_key = Some(vireo_crypto::SigningKey::from_secret(&secret).get_public_key());
    let get_path = |name| directory.path().join(name);
    std::fs::create_dir(get_path("keys")).unwrap();
    write_key_file(get_path("keys/operator.key"), &secret).unwrap();
    std::fs::write(get_path("keys/tls.key"), tls_key).unwrap();

    let fields = export_keys(&config, &secret, &get_path("first.keys")).unwrap();

    assert_eq!(fields, ["key_file", "command keys"]);
    std::fs::write(get_path("keys/operator.key"), damaged_key).unwrap();
    assert!(export_keys(&config, &secret, &get_path("second.keys")).is_err());
}

#[test]
fn export_a_command_key_beside_a_pem_file_but_not_beside_a_damaged_key() {
    check_export_beside_tls_key(b"-----BEGIN PRIVATE KEY-----\n", b"03");
}

#[test]
fn export_a_command_key_beside_a_der_file_but_not_beside_a_key_with_a_flipped_bit() {
    // An Ed25519 key in PKCS #8.
    let prefix = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];
    let mut damaged_key = b"03".repeat(32);
    damaged_key[1] ^= 0x80;
    check_export_beside_tls_key(&[&prefix[..], &[0xff; 32]].concat(), &damaged_key);
}

#[test]
fn report_the_bytes_before_each_file() {
    let directory = tempfile::tempdir().unwrap();
    let (config, backup) = (create_config(directory.path()), directory.path().join("backup"));
    let (mut log, _) = open_log(&config.data_directory);
    (0..3).for_each(|key| log.append(&[1; 3_000], key).and_then(|_| log.sync()).unwrap());
    let reports = std::cell::RefCell::new(Vec::new());
    let record_progress =
        |byte_count, total_byte_count| reports.borrow_mut().push((byte_count, total_byte_count));

    let manifest = create_backup(&config, &backup, REFUSE_RAFT_LOG, record_progress).unwrap();
    let creation_reports = reports.take();
    verify_backup(&backup, record_progress).unwrap();
    let verification_reports = reports.take();
    let config = NodeConfig { data_directory: directory.path().join("restored"), ..config };
    StagedRestore::new(&config, &backup, record_progress).unwrap();

    assert!(manifest.files.len() > 1);
    assert_eq!(verification_reports.len(), manifest.files.len());
    assert_eq!(verification_reports[1], (manifest.files[0].byte_count, manifest.count_bytes()));
    assert_eq!(reports.take(), verification_reports);
    assert_eq!(creation_reports[1].0, manifest.files[0].byte_count);
    assert!(creation_reports[1].1 >= manifest.count_bytes());
}

#[test]
fn start_no_node_on_an_interrupted_restore_and_let_it_be_repeated() {
    let directory = tempfile::tempdir().unwrap();
    let (config, backup) = (create_config(directory.path()), directory.path().join("backup"));
    let (mut log, _) = open_log(&config.data_directory);
    log.append(&[1], 7).and_then(|_| log.sync()).unwrap();
    create_backup(&config, &backup, REFUSE_RAFT_LOG, ignore_progress).unwrap();
    let config = NodeConfig { data_directory: directory.path().join("restored"), ..config };
    let staged = StagedRestore::new(&config, &backup, ignore_progress).unwrap();
    // A directory with content at the log's path makes its rename fail.
    std::fs::create_dir_all(config.data_directory.join("log/other")).unwrap();
    assert!(staged.commit().is_err());
    assert!(config.lock_data_directory().unwrap_err().to_string().contains("was interrupted"));

    StagedRestore::new(&config, &backup, ignore_progress).and_then(StagedRestore::commit).unwrap();
    config.lock_data_directory().unwrap();
    assert_eq!(open_log(&config.data_directory).1, [7]);
}

#[test]
fn copy_no_key_file_through_a_link() {
    let directory = tempfile::tempdir().unwrap();
    let mut config = create_config(directory.path());
    let key_directory = directory.path().join("secrets");
    std::fs::create_dir(&key_directory).unwrap();
    std::fs::rename(&config.key_file, key_directory.join("node.key")).unwrap();
    symlink(key_directory.join("node.key"), &config.key_file).unwrap();
    symlink(&key_directory, config.data_directory.join("keys")).unwrap();
    config.key_file = config.data_directory.join("keys/node.key");
    open_log(&config.data_directory);
    let manifest =
        create_backup(&config, &directory.path().join("backup"), REFUSE_RAFT_LOG, ignore_progress).unwrap();
    let paths = Vec::from_iter(manifest.files.iter().map(|file| file.path.as_path()));
    assert_eq!(paths, [Path::new("log/0000000000.segment")]);
}

#[test]
fn refuse_to_back_up_a_damaged_table() {
    let directory = tempfile::tempdir().unwrap();
    let config = create_config(directory.path());
    let (mut log, _) = open_log(&config.data_directory);
    log.append(b"entry", 0).and_then(|_| log.sync()).unwrap();
    let ledger_directory = config.data_directory.join("ledger");
    let (mut store, _) = Store::open(&ledger_directory, config.load_configuration().unwrap()).unwrap();
    store.load_nullifiers((0..=u8::MAX).map(|byte| Nullifier([byte; 32]))).unwrap();
    create_backup(&config, &directory.path().join("intact"), REFUSE_RAFT_LOG, ignore_progress).unwrap();
    verify_backup(&directory.path().join("intact"), ignore_progress).unwrap();
    let mut entries = std::fs::read_dir(ledger_directory.join("tables/permanent/tables")).unwrap();
    let path = entries.next().unwrap().unwrap().path();
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[100] ^= 1;
    std::fs::write(path, bytes).unwrap();

    let result = create_backup(&config, &directory.path().join("damaged"), REFUSE_RAFT_LOG, ignore_progress);

    assert!(matches!(result, Err(BackupError::DamagedTables { .. })), "the damage is not detected");
    assert!(!directory.path().join("damaged").exists());
}

#[test]
fn restore_every_row_that_the_log_refers_to_during_puts_and_merges() {
    let settings = vireo_lsm::TreeSettings {
        cache_bytes: 0,
        filter_bits_per_key: 10.0,
        pins_filters: false,
        max_unmerged_run_count: 2,
    };
    let open_tree = |data_directory: &Path| {
        vireo_lsm::Tree::open(&data_directory.join(TABLE_DIRECTORY), &settings).unwrap()
    };
    let directory = tempfile::tempdir().unwrap();
    let config = create_config(directory.path());
    let ((mut log, _), tree) = (open_log(&config.data_directory), open_tree(&config.data_directory));
    thread::scope(|scope| {
        let backups = scope.spawn(|| {
            for round in 0..8 {
                let [backup, data_directory] =
                    ["backup", "restored"].map(|name| directory.path().join(format!("{name}-{round}")));
                create_backup(&config, &backup, REFUSE_RAFT_LOG, ignore_progress).unwrap();
                let restored_config = NodeConfig { data_directory: data_directory.clone(), ..config.clone() };
                StagedRestore::new(&restored_config, &backup, ignore_progress)
                    .and_then(StagedRestore::commit)
                    .unwrap();
                let restored_tree = open_tree(&data_directory);
                for key in open_log(&data_directory).1 {
                    assert!(restored_tree.contains_key(&key.to_le_bytes()).unwrap(), "row {key} is missing");
                }
            }
        });
        for key in (1u64..).take_while(|_| !backups.is_finished()) {
            tree.ingest_rows([(key.to_le_bytes().into(), Some([1].into()))].into_iter()).unwrap();
            log.append(b"entry", key).and_then(|_| log.sync()).unwrap();
            tree.merge_runs().unwrap();
        }
    });
}
