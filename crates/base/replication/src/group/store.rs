//! The state machine on disk: the logs and files, with the checkpoint to which a start returns.

use std::{
    fs,
    path::Path,
    sync::Arc,
    time::{Instant, SystemTime},
};

use vireo_runtime::{Log, RAFT_DIRECTORY, get_segment_path};

use super::{
    directory::{Checkpoint, Directory, list_paths},
    raft_log::RaftLog,
    types::{AppliedState, Command, Entry, Lineage, Payload, Voters},
};
use crate::{
    GroupConfig, REPLICA_COUNT, StorageConfig, StorageError,
    streams::{Operation, Streams},
};

/// Turns a copy of a replica's directory into that of a node without peers, with every write of its Raft log.
pub fn apply_raft_log(config: StorageConfig) -> Result<(), StorageError> {
    let (path, raft_path) = (config.data_directory.clone(), config.data_directory.join(RAFT_DIRECTORY));
    let group = config.group.clone().ok_or(StorageError::ReplicatedDirectory { path })?;
    Store::found_lineage(Arc::new(Directory::open(Arc::new(config), &group)?), &group, false)?;
    fs::remove_dir_all(&raft_path).map_err(StorageError::from_io(&raft_path))
}

/// Returns the time of the last write to the log in `directory`.
fn find_write_time(directory: &Path) -> Result<Option<SystemTime>, StorageError> {
    let read_time =
        |path: &_| fs::metadata(path).and_then(|file| file.modified()).map_err(StorageError::from_io(path));
    list_paths(directory)?.iter().try_fold(None, |time, path| Ok(time.max(Some(read_time(path)?))))
}

pub struct Store {
    pub directory: Arc<Directory>,
    pub streams: Streams,
    state: AppliedState,
    durable: Checkpoint,
}

impl Store {
    /// Truncates the logs to `checkpoint`, and opens them. Each keeps the time of its last write, which dates a backup.
    pub fn open(directory: Arc<Directory>, checkpoint: Checkpoint) -> Result<Self, StorageError> {
        let get_log_path = |name| {
            Ok::<_, StorageError>(directory.config.data_directory.join(directory.config.find_log(name)?.name))
        };
        let mut write_times = Vec::new();
        for (name, end) in &checkpoint.log_ends {
            let path = get_log_path(name)?;
            write_times.extend(
                find_write_time(&path)?.map(|time| (get_segment_path(&path, end.segment_index), time)),
            );
            Log::truncate(&path, *end)?;
        }
        let streams = Streams::open(directory.config.clone())?;
        for (path, time) in write_times {
            fs::File::open(&path)
                .and_then(|file| file.set_modified(time))
                .map_err(StorageError::from_io(&path))?;
        }
        let log_ends = streams.list_log_ends();
        if let Some((name, end)) = checkpoint.log_ends.iter().find(|(name, end)| log_ends[*name] != **end) {
            return Err(StorageError::from_damage(
                &get_log_path(name)?,
                format!("it does not end at {end:?}"),
            ));
        }
        let mut store = Self { directory, streams, state: checkpoint.state.clone(), durable: checkpoint };
        // A log that the checkpoint does not list needs an end before its first append.
        store.write_checkpoint()?;
        Ok(store)
    }

    /// Makes this replica's data the first state of a new lineage, with itself as the only voter if `is_forced`.
    ///
    /// That includes the entries of its Raft log that are not known to be committed, since some may have been.
    pub fn found_lineage(
        directory: Arc<Directory>,
        group: &GroupConfig,
        is_forced: bool,
    ) -> Result<(), StorageError> {
        let previous = directory.recover_checkpoint()?;
        let lineage = Lineage::generate(is_forced, previous.as_ref().map(|checkpoint| checkpoint.lineage));
        let mut streams = match previous {
            Some(checkpoint) => {
                let (path, applied_id) =
                    (directory.get_raft_log_path(checkpoint.lineage), checkpoint.state.last_id);
                let (raft_log, _writer) = RaftLog::open(&path, group.retained_raft_bytes, applied_id)?;
                let mut store = Self::open(directory.clone(), checkpoint)?;
                for entry in
                    raft_log.read_entries(applied_id.map_or(0, |id| id.index + 1)..u64::MAX, usize::MAX)?
                {
                    store.apply_entry(&entry, Instant::now())?;
                }
                store.streams
            }
            None => Streams::open(directory.config.clone())?,
        };
        streams.sync_logs(|_| true)?;
        let state = if is_forced {
            AppliedState::create_initial([group.replica_index].into(), [group.replica_index].into())
        } else {
            AppliedState::create_initial((0..REPLICA_COUNT).collect(), Voters::new())
        };
        directory.write_checkpoint(&Checkpoint { lineage, state, log_ends: streams.list_log_ends() })
    }

    pub fn apply_entry(&mut self, entry: &Entry, receipt_time: Instant) -> Result<(), StorageError> {
        if let Payload::Command(Command::Write(bytes)) = &entry.payload {
            let operations: Vec<Operation> = borsh::from_slice(bytes).map_err(|_| {
                let path = self.directory.get_raft_log_path(self.durable.lineage);
                StorageError::from_damage(&path, format!("entry {} has an unknown operation", entry.id.index))
            })?;
            operations
                .iter()
                .try_for_each(|operation| self.streams.apply_operation(operation, receipt_time))?;
        }
        self.state.record_entry(entry);
        Ok(())
    }

    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.durable
    }

    /// Makes the applied entries durable, and only then runs their prunes.
    pub fn write_checkpoint(&mut self) -> Result<(), StorageError> {
        let (state, log_ends) = (self.state.clone(), self.streams.list_log_ends());
        let checkpoint = Checkpoint { lineage: self.durable.lineage, state, log_ends };
        if checkpoint != self.durable {
            self.streams.sync_logs(|_| true)?;
            self.directory.write_checkpoint(&checkpoint)?;
            self.durable = checkpoint;
            self.streams.delete_obsolete_segments()?;
        }
        Ok(())
    }

    pub fn install_snapshot(&mut self, checkpoint: Checkpoint) -> Result<(), StorageError> {
        self.streams.table.close()?;
        self.directory.install_incoming(&checkpoint)?;
        *self = Self::open(self.directory.clone(), checkpoint)?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use vireo_protocol::wire::encode;

    use super::*;
    use crate::group::{test_support::create_configs, types::EntryId};

    /// Returns an entry that fills one segment, and permits the deletion of all earlier ones.
    fn create_entry(index: u64) -> Entry {
        let operations = vec![
            Operation::Append { log: "first".into(), entry: vec![index as u8; 200], retention_key: index },
            Operation::Prune { log: "first".into(), below_retention_key: index },
        ];
        let payload = Payload::Command(Command::Write(encode(&operations).into()));
        Entry { id: EntryId { term: 1, leader_index: 0, index }, payload }
    }

    fn list_keys(store: &mut Store) -> Vec<u64> {
        store.streams.flush_logs().unwrap();
        store.streams.read_log("first").unwrap().iter().map(|entry| entry.retention_key).collect()
    }

    #[test]
    fn keep_the_time_of_the_last_write_across_a_start() {
        let root = tempfile::tempdir().unwrap();
        let (config, group) = create_configs(root.path());
        let directory = Arc::new(Directory::open(config, &group).unwrap());
        Store::found_lineage(directory.clone(), &group, false).unwrap();
        let open_store =
            || Store::open(directory.clone(), directory.recover_checkpoint().unwrap().unwrap()).unwrap();
        let (mut store, log_path) = (open_store(), root.path().join("first"));
        (2..4).for_each(|index| store.apply_entry(&create_entry(index), Instant::now()).unwrap());
        assert_eq!(list_keys(&mut store), [2, 3]);
        let get_time = |seconds| SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(seconds);
        for (index, seconds) in [(0, 100), (1, 200)] {
            fs::File::open(get_segment_path(&log_path, index))
                .unwrap()
                .set_modified(get_time(seconds))
                .unwrap();
        }

        open_store();

        assert_eq!(find_write_time(&log_path).unwrap(), Some(get_time(200)));
    }

    #[test]
    fn return_to_the_checkpoint_after_a_crash_and_prune_only_after_a_later_one() {
        let root = tempfile::tempdir().unwrap();
        let (config, group) = create_configs(root.path());
        let directory = Arc::new(Directory::open(config, &group).unwrap());
        Store::found_lineage(directory.clone(), &group, false).unwrap();
        let open_store =
            || Store::open(directory.clone(), directory.recover_checkpoint().unwrap().unwrap()).unwrap();

        let mut store = open_store();
        store.apply_entry(&create_entry(2), Instant::now()).unwrap();
        store.write_checkpoint().unwrap();
        (3..6).for_each(|index| store.apply_entry(&create_entry(index), Instant::now()).unwrap());
        assert_eq!(list_keys(&mut store), [2, 3, 4, 5]);

        let mut store = open_store();
        assert_eq!(
            (store.get_checkpoint().state.last_id, list_keys(&mut store)),
            (Some(create_entry(2).id), vec![2])
        );
        (3..6).for_each(|index| store.apply_entry(&create_entry(index), Instant::now()).unwrap());
        store.write_checkpoint().unwrap();
        assert_eq!(list_keys(&mut open_store()), [5]);
    }
}
