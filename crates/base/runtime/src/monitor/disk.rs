//! Tests a node's disks with writes of its own, so that readiness depends on no thread that a disk can block.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, ErrorKind, Write as _},
    os::unix::fs::MetadataExt as _,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::DiskFault;

const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// With the interval, a stall shows within 25 s.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);
/// The depth of `ledger/log`, which is the deepest directory that may have a volume of its own.
const MAX_VOLUME_DEPTH: usize = 2;
/// More than a file system keeps in an inode, so the write needs a free block.
const CHECK_BYTES: usize = 4096;

#[derive(Default)]
struct State {
    /// When the running check began.
    started_at: Option<Instant>,
    /// The result of the last finished check.
    fault: Option<DiskFault>,
}

/// The result of the checks, which end when the last clone is dropped.
#[derive(Clone)]
pub struct DiskHealth {
    state: Arc<Mutex<State>>,
    _stop_sender: mpsc::Sender<()>,
}

impl DiskHealth {
    pub(super) fn start(data_directory: PathBuf) -> io::Result<Self> {
        Self::start_checks(CHECK_INTERVAL, move || check_volumes(&data_directory))
    }

    pub(super) fn start_checks(
        interval: Duration,
        mut check_disk: impl FnMut() -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let (state, (_stop_sender, stop)) = (Arc::<Mutex<State>>::default(), mpsc::channel());
        let health = Self { state: state.clone(), _stop_sender };
        thread::Builder::new().name("disk-check".into()).spawn(move || {
            while stop.recv_timeout(interval) == Err(mpsc::RecvTimeoutError::Timeout) {
                state.lock().started_at = Some(Instant::now());
                let error = check_disk().err();
                let fault = error.as_ref().map(|error| match error.kind() {
                    ErrorKind::StorageFull | ErrorKind::QuotaExceeded => DiskFault::Full,
                    _ => DiskFault::Failed,
                });
                let previous = std::mem::replace(&mut *state.lock(), State { started_at: None, fault });
                if let Some(error) = error.filter(|_| previous.fault != fault) {
                    tracing::warn!(%error, "cannot write to data_directory");
                }
            }
        })?;
        Ok(health)
    }

    pub fn get_fault(&self) -> Option<DiskFault> {
        self.get_fault_at(Instant::now())
    }

    fn get_fault_at(&self, now: Instant) -> Option<DiskFault> {
        let state = self.state.lock();
        let is_stalled = state.started_at.is_some_and(|started_at| now >= started_at + STALL_TIMEOUT);
        is_stalled.then_some(DiskFault::Stalled).or(state.fault)
    }
}

/// Adds the first directory of each file system at or below `directory` to `volumes`, by device.
fn find_volumes(directory: &Path, max_depth: usize, volumes: &mut BTreeMap<u64, PathBuf>) {
    let Some(metadata) = fs::metadata(directory).ok().filter(fs::Metadata::is_dir) else { return };
    volumes.entry(metadata.dev()).or_insert_with(|| directory.to_owned());
    if max_depth > 0 {
        let entries = fs::read_dir(directory).into_iter().flatten().flatten();
        entries
            .filter(|entry| entry.file_type().is_ok_and(|kind| !kind.is_file()))
            .for_each(|entry| find_volumes(&entry.path(), max_depth - 1, volumes));
    }
}

/// The file has no name, so no listing or backup sees it.
fn write_block(directory: &Path) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(directory)?;
    file.write_all(&[1; CHECK_BYTES]).and_then(|()| file.sync_data())
}

fn check_volumes(data_directory: &Path) -> io::Result<()> {
    write_block(data_directory)?;
    let mut volumes = BTreeMap::new();
    find_volumes(data_directory, MAX_VOLUME_DEPTH, &mut volumes);
    volumes.values().filter(|volume| *volume != data_directory).try_for_each(|volume| {
        write_block(volume).or_else(|error| match error.kind() {
            // An operator may link older files from a volume that the node never writes.
            ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem | ErrorKind::NotFound => Ok(()),
            _ => Err(error),
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_a_stalled_full_or_failed_disk_until_a_write_succeeds() {
        let ((start_sender, starts), (results, result_receiver)) = (mpsc::channel(), mpsc::channel());
        let check_disk = move || {
            let _ = start_sender.send(());
            result_receiver.recv().unwrap_or(Ok(()))
        };
        let health = DiskHealth::start_checks(Duration::ZERO, check_disk).unwrap();
        starts.recv().unwrap();
        assert_eq!(health.get_fault_at(Instant::now() + STALL_TIMEOUT), Some(DiskFault::Stalled));
        for (result, expected) in [
            (Ok(()), None),
            (Err(ErrorKind::StorageFull.into()), Some(DiskFault::Full)),
            (Err(ErrorKind::ReadOnlyFilesystem.into()), Some(DiskFault::Failed)),
            (Ok(()), None),
        ] {
            let finished_at = Instant::now();
            results.send(result).unwrap();
            starts.recv().unwrap();
            assert_eq!(health.get_fault_at(finished_at), expected);
        }
    }

    #[test]
    fn check_each_volume_once_and_leave_no_file() {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir_all(directory.path().join("ledger/tables")).unwrap();
        check_volumes(directory.path()).unwrap();
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
        assert!(check_volumes(&directory.path().join("absent")).is_err());

        // `/proc` is a file system of its own on every machine, and this only lists it.
        let link = directory.path().join("ledger/log");
        std::os::unix::fs::symlink("/proc", &link).unwrap();
        let mut volumes = BTreeMap::new();
        find_volumes(directory.path(), MAX_VOLUME_DEPTH, &mut volumes);
        assert!(volumes.len() == 2 && volumes.values().any(|volume| *volume == link), "{volumes:?}");
    }
}
