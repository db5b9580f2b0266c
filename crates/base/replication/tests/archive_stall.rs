//! A stalled sync of an archive. It has its own executable, since the throttle applies to a whole process.

use std::{
    sync::{
        Barrier,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use tokio::sync::mpsc;
use vireo_replication::{LogSpec, Retention, Storage, StorageConfig};
use vireo_runtime::{Log, LogCommand, Rows, SyncThrottle, install_sync_throttle};

const TIMEOUT: Duration = Duration::from_secs(120);

static STALLS_NEXT_SYNC: AtomicBool = AtomicBool::new(false);
/// The stalled sync passes it once at its start, and once at its end.
static STALL: Barrier = Barrier::new(2);

struct Stall;

impl SyncThrottle for Stall {
    fn reserve_sync(&self, _now: Instant) -> Option<Duration> {
        if STALLS_NEXT_SYNC.swap(false, Ordering::SeqCst) {
            STALL.wait();
            STALL.wait();
        }
        None
    }
}

#[tokio::test]
async fn commit_other_writes_while_the_sync_of_an_archive_is_stalled() {
    install_sync_throttle(Box::new(Stall));
    let directory = tempfile::tempdir().unwrap();
    let retention = Retention::Newest { max_bytes: u64::MAX };
    let logs = vec![LogSpec::new("log"), LogSpec { retention, ..LogSpec::new("archive") }];
    let config =
        StorageConfig { data_directory: directory.path().to_owned(), logs, files: Vec::new(), group: None };
    let storage = Storage::start(config).unwrap();
    let (session, (sender, mut completions)) =
        (storage.wait_for_session().await.unwrap(), mpsc::unbounded_channel());
    let [log, archive] = ["log", "archive"].map(|name| session.open_writer(name, sender.clone()).unwrap());
    let create_append =
        |byte, on_synced| LogCommand::Append { entry: vec![byte], retention_key: 0, on_synced };
    STALLS_NEXT_SYNC.store(true, Ordering::SeqCst);
    archive.send_commands([create_append(1, None)]).unwrap();
    STALL.wait();

    archive.send_commands([create_append(2, None)]).unwrap();
    let rows = Rows::from_iter([(vec![1], vec![1])]).into();
    log.send_commands([LogCommand::PutRows { rows, on_stored: () }]).unwrap();
    log.send_commands([create_append(3, Some(()))]).unwrap();
    let result =
        tokio::time::timeout(TIMEOUT, async { [completions.recv().await, completions.recv().await] }).await;

    STALL.wait();
    assert_eq!(result, Ok([Some(()); 2]));
    storage.stop().unwrap();
    assert_eq!(Vec::from_iter(Log::open(directory.path().join("archive")).unwrap().1), [[1], [2]]);
}
