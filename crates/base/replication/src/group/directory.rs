//! The layout of `raft/`, and the atomic replacement of a replica's logs and files.
//!
//! ```text
//! raft/applied       the owner, the lineage, the last applied entry and the end of each log
//! raft/log-<id>/     the Raft log of that lineage
//! raft/incoming/     a replacement that is being written: logs/<name>/, files/<name>, table/, and last its own `applied`
//! raft/installing/   the same, once it has replaced the old state. A start completes the installation.
//! ```

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, PublicKey, hash};
use vireo_protocol::wire::encode;
use vireo_runtime::{
    LogPosition, LogReader, RAFT_DIRECTORY, SUPERSEDED_PREFIX, SystemClock, TABLE_DIRECTORY, WallClock,
    create_private_directory, find_tail_position, read_bytes, sync_directory, write_private_file,
};

use super::types::{AppliedState, Lineage};
use crate::{GroupConfig, StorageConfig, StorageError};

/// Covers `applied` and the Raft log.
const REPLICA_DISK_VERSION: u32 = 1;
const APPLIED_FILE: &str = "applied";
const RAFT_LOG_PREFIX: &str = "log-";
const INCOMING_DIRECTORY: &str = "incoming";
const INSTALLING_DIRECTORY: &str = "installing";

/// A state to which the logs can be truncated.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub lineage: Lineage,
    pub state: AppliedState,
    pub log_ends: BTreeMap<String, LogPosition>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Owner {
    /// The transport key of replica 0, which identifies the node and its network.
    group_key: PublicKey,
    replica_index: u8,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct AppliedFile {
    version: u32,
    owner: Owner,
    checkpoint: Checkpoint,
    checksum: Digest,
}

fn compute_checksum(owner: &Owner, checkpoint: &Checkpoint) -> Digest {
    hash("vireo/replica-checkpoint", &(owner, checkpoint))
}

/// One action of an installation. Repeating all of them after any prefix gives the same result.
enum Step {
    /// Moves `source` to `target`, if `condition` exists and `source` does.
    Move {
        condition: PathBuf,
        source: PathBuf,
        target: PathBuf,
    },
    /// Makes `target` a copy of `source`, or absent if that is.
    CopyFile {
        source: PathBuf,
        target: PathBuf,
    },
    Remove(PathBuf),
}

impl Step {
    fn create_move(source: PathBuf, target: PathBuf) -> Self {
        Self::Move { condition: source.clone(), source, target }
    }

    fn run(&self) -> Result<(), StorageError> {
        match self {
            Self::Move { condition, source, target } if is_present(condition)? && is_present(source)? => {
                move_path(source, target)
            }
            Self::Move { .. } => Ok(()),
            Self::CopyFile { source, target } if is_present(source)? => {
                Ok(write_private_file(target, &read_bytes(source)?)?)
            }
            Self::CopyFile { target: path, .. } | Self::Remove(path) => remove_path(path),
        }
    }
}

pub struct Directory {
    pub config: Arc<StorageConfig>,
    owner: Owner,
    path: PathBuf,
}

impl Directory {
    /// Checks the owner, and changes no file.
    pub fn open(config: Arc<StorageConfig>, group: &GroupConfig) -> Result<Self, StorageError> {
        let owner = Owner {
            group_key: group.derive_signing_key(0).get_public_key(),
            replica_index: group.replica_index,
        };
        let directory = Self { path: config.data_directory.join(RAFT_DIRECTORY), config, owner };
        directory.read_checkpoint(&directory.path.join(INSTALLING_DIRECTORY))?;
        if directory.read_checkpoint(&directory.path)?.is_none() && !directory.list_raft_logs()?.is_empty() {
            return Err(StorageError::from_damage(&directory.path, format!("{APPLIED_FILE} is missing")));
        }
        Ok(directory)
    }

    /// Completes an interrupted installation, deletes leftovers, and returns `None` if the directory is not converted.
    pub fn recover_checkpoint(&self) -> Result<Option<Checkpoint>, StorageError> {
        self.list_installation_steps()?.iter().try_for_each(Step::run)?;
        let Some(checkpoint) = self.read_checkpoint(&self.path)? else { return Ok(None) };
        let used_paths = [self.path.join(APPLIED_FILE), self.get_raft_log_path(checkpoint.lineage)];
        for path in list_paths(&self.path)?.iter().filter(|path| !used_paths.contains(path)) {
            remove_path(path)?;
        }
        Ok(Some(checkpoint))
    }

    pub fn get_raft_log_path(&self, lineage: Lineage) -> PathBuf {
        self.path.join(format!("{RAFT_LOG_PREFIX}{:016x}", lineage.id))
    }

    pub fn list_raft_logs(&self) -> Result<Vec<PathBuf>, StorageError> {
        let mut paths = list_paths(&self.path)?;
        paths.retain(|path| {
            path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(RAFT_LOG_PREFIX))
        });
        Ok(paths)
    }

    pub fn has_log_entries(&self) -> Result<bool, StorageError> {
        for log in &self.config.logs {
            let path = self.config.data_directory.join(log.name);
            if find_tail_position(&path)?.is_some() {
                return Ok(true);
            }
            if is_present(&path)? {
                // `Err(None)` ends the scan.
                match LogReader::default().scan_directory(&path, |_| Err(None::<vireo_runtime::LogError>)) {
                    Err(Some(error)) => return Err(error.into()),
                    Err(None) => return Ok(true),
                    Ok(()) => {}
                }
            }
        }
        Ok(false)
    }

    fn read_checkpoint(&self, directory: &Path) -> Result<Option<Checkpoint>, StorageError> {
        let path = directory.join(APPLIED_FILE);
        if !is_present(&path)? {
            return Ok(None);
        }
        let bytes = read_bytes(&path)?;
        if let Some(version) =
            u32::deserialize(&mut &bytes[..]).ok().filter(|found| *found != REPLICA_DISK_VERSION)
        {
            return Err(StorageError::UnsupportedVersion { path, version, expected: REPLICA_DISK_VERSION });
        }
        let AppliedFile { owner, checkpoint, .. } = borsh::from_slice::<AppliedFile>(&bytes)
            .ok()
            .filter(|file| file.checksum == compute_checksum(&file.owner, &file.checkpoint))
            .ok_or_else(|| StorageError::from_damage(&path, "its checksum does not match"))?;
        let (path, actual, expected) =
            (self.config.data_directory.clone(), owner.replica_index, self.owner.replica_index);
        if owner.group_key != self.owner.group_key {
            Err(StorageError::ForeignNode { path })
        } else if actual != expected {
            Err(StorageError::ForeignReplica { path, actual, expected })
        } else {
            Ok(Some(checkpoint))
        }
    }

    /// The logs must be synced up to `checkpoint`.
    pub fn write_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), StorageError> {
        self.write_checkpoint_in(&self.path, checkpoint)
    }

    fn write_checkpoint_in(&self, directory: &Path, checkpoint: &Checkpoint) -> Result<(), StorageError> {
        let (owner, checksum) = (self.owner, compute_checksum(&self.owner, checkpoint));
        let file =
            AppliedFile { version: REPLICA_DISK_VERSION, owner, checkpoint: checkpoint.clone(), checksum };
        create_directory(directory)?;
        Ok(write_private_file(directory.join(APPLIED_FILE), &encode(&file))?)
    }

    /// Starts a replacement with empty logs, an empty table and no file, in place of an earlier incomplete one.
    pub fn reset_incoming(&self) -> Result<(), StorageError> {
        self.remove_incoming()?;
        create_directory(&self.get_incoming_file_path(""))?;
        create_directory(&self.get_incoming_table_path().join(vireo_lsm::TABLES_DIRECTORY))?;
        self.config.logs.iter().try_for_each(|log| create_directory(&self.get_incoming_log_path(log.name)))
    }

    pub fn remove_incoming(&self) -> Result<(), StorageError> {
        remove_path(&self.path.join(INCOMING_DIRECTORY))
    }

    pub fn get_incoming_log_path(&self, name: &str) -> PathBuf {
        self.path.join(INCOMING_DIRECTORY).join("logs").join(name)
    }

    pub fn get_incoming_file_path(&self, name: &str) -> PathBuf {
        self.path.join(INCOMING_DIRECTORY).join("files").join(name)
    }

    pub fn get_incoming_table_path(&self) -> PathBuf {
        self.path.join(INCOMING_DIRECTORY).join(TABLE_DIRECTORY)
    }

    /// Replaces the state with the incoming one, whose content must be synced. The open logs are obsolete afterwards.
    pub fn install_incoming(&self, checkpoint: &Checkpoint) -> Result<(), StorageError> {
        self.commit_incoming(checkpoint)?;
        self.list_installation_steps()?.iter().try_for_each(Step::run)
    }

    fn commit_incoming(&self, checkpoint: &Checkpoint) -> Result<(), StorageError> {
        let incoming_path = self.path.join(INCOMING_DIRECTORY);
        self.write_checkpoint_in(&incoming_path, checkpoint)?;
        if checkpoint.state.last_id.is_none()
            && (self.has_log_entries()? || !self.list_raft_logs()?.is_empty())
        {
            let name = format!("{SUPERSEDED_PREFIX}{}", SystemClock.get_unix_time_ms());
            let path = self.config.data_directory.join(&name);
            tracing::warn!(path = %path.display(), "moving this replica's data aside, since the group has other data");
            let previous_path = incoming_path.join(name);
            create_directory(&previous_path)?;
            for file in &self.config.files {
                Step::CopyFile { source: file.path.clone(), target: previous_path.join(file.name) }.run()?;
            }
        }
        move_path(&incoming_path, &self.path.join(INSTALLING_DIRECTORY))
    }

    /// Moves the data aside, and leaves an empty replica of `lineage`.
    pub fn adopt_lineage(&self, lineage: Lineage) -> Result<(), StorageError> {
        self.reset_incoming()?;
        self.install_incoming(&Checkpoint {
            lineage,
            state: AppliedState::default(),
            log_ends: BTreeMap::new(),
        })
    }

    fn list_installation_steps(&self) -> Result<Vec<Step>, StorageError> {
        let (root, mut steps) = (self.path.join(INSTALLING_DIRECTORY), Vec::new());
        if let Some(checkpoint) = self.read_checkpoint(&root)? {
            let is_kept = |name: &std::ffi::OsStr| name.to_string_lossy().starts_with(SUPERSEDED_PREFIX);
            let kept_name = list_paths(&root)?
                .iter()
                .filter_map(|path| path.file_name())
                .find(|name| is_kept(name))
                .map(PathBuf::from);
            let previous_path = root.join(kept_name.as_deref().unwrap_or(Path::new("previous")));
            let logs = self.config.logs.iter().map(|log| (log.name, root.join("logs").join(log.name)));
            for (name, staged_path) in logs.chain([(TABLE_DIRECTORY, root.join(TABLE_DIRECTORY))]) {
                let (path, target) = (self.config.data_directory.join(name), previous_path.join(name));
                steps.push(Step::Move { condition: staged_path.clone(), source: path.clone(), target });
                steps.push(Step::create_move(staged_path, path));
            }
            if checkpoint.state.last_id.is_some() {
                steps.extend(self.config.files.iter().map(|file| Step::CopyFile {
                    source: root.join("files").join(file.name),
                    target: file.path.clone(),
                }));
            }
            if let Some(name) = kept_name {
                for path in self.list_raft_logs()? {
                    let target =
                        previous_path.join(RAFT_DIRECTORY).join(path.file_name().unwrap_or_default());
                    steps.push(Step::create_move(path, target));
                }
                steps.push(Step::create_move(previous_path, self.config.data_directory.join(name)));
            }
            steps.push(Step::create_move(root.join(APPLIED_FILE), self.path.join(APPLIED_FILE)));
        }
        steps.push(Step::Remove(root));
        Ok(steps)
    }
}

fn is_present(path: &Path) -> Result<bool, StorageError> {
    path.try_exists().map_err(StorageError::from_io(path))
}

fn create_directory(path: &Path) -> Result<(), StorageError> {
    create_private_directory(path).map_err(StorageError::from_io(path))
}

/// An absent directory is empty. A volume's `lost+found` is omitted, since only root may open it.
pub fn list_paths(directory: &Path) -> Result<Vec<PathBuf>, StorageError> {
    if !is_present(directory)? {
        return Ok(Vec::new());
    }
    let paths = fs::read_dir(directory).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<_> = paths.map_err(StorageError::from_io(directory))?;
    paths.retain(|path: &PathBuf| !path.ends_with("lost+found"));
    Ok(paths)
}

fn sync_parent(path: &Path) -> Result<(), StorageError> {
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    sync_directory(parent).map_err(StorageError::from_io(parent))
}

fn move_path(source: &Path, target: &Path) -> Result<(), StorageError> {
    target.parent().map_or(Ok(()), create_directory)?;
    fs::rename(source, target).map_err(StorageError::from_io(source))?;
    sync_parent(target)?;
    sync_parent(source)
}

fn remove_path(path: &Path) -> Result<(), StorageError> {
    if !is_present(path)? {
        return Ok(());
    }
    (if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) })
        .map_err(StorageError::from_io(path))?;
    sync_parent(path)
}

#[cfg(test)]
mod tests {
    use vireo_runtime::Log;

    use super::*;
    use crate::group::{store::Store, test_support::create_configs};

    fn write_log(path: &Path, entry: &[u8]) -> LogPosition {
        let (mut log, _) = Log::open(path).unwrap();
        log.append(entry, 0).unwrap();
        log.sync().unwrap();
        log.get_end_position()
    }

    fn read_log(path: &Path) -> Vec<Vec<u8>> {
        Log::open(path).unwrap().1.collect()
    }

    /// Returns a converted directory in which both logs and both files hold `old`.
    fn create_directory_with_data(root: &Path) -> Arc<Directory> {
        let (config, group) = create_configs(root);
        config.logs.iter().for_each(|log| _ = write_log(&root.join(log.name), b"old"));
        config.files.iter().for_each(|file| fs::write(&file.path, b"old").unwrap());
        let directory = Arc::new(Directory::open(config, &group).unwrap());
        Store::found_lineage(directory.clone(), &group, false).unwrap();
        directory
    }

    #[test]
    fn install_all_of_a_snapshot_or_none_after_a_crash_at_any_step() {
        for step_count in (0..11).map(Some).chain([None]) {
            let root = tempfile::tempdir().unwrap();
            let directory = create_directory_with_data(root.path());
            let old_checkpoint = directory.recover_checkpoint().unwrap().unwrap();
            directory.reset_incoming().unwrap();
            let mut checkpoint = old_checkpoint.clone();
            checkpoint.state.last_id.as_mut().unwrap().index = 100;
            for (name, end) in &mut checkpoint.log_ends {
                *end = write_log(&directory.get_incoming_log_path(name), b"newer");
            }
            fs::write(directory.get_incoming_file_path("first.json"), b"newer").unwrap();
            if let Some(step_count) = step_count {
                directory.commit_incoming(&checkpoint).unwrap();
                let steps = directory.list_installation_steps().unwrap();
                assert_eq!(steps.len(), 10);
                steps[..step_count].iter().for_each(|step| step.run().unwrap());
            }

            let (expected, content) = if step_count.is_some() {
                (checkpoint, &b"newer"[..])
            } else {
                (old_checkpoint, &b"old"[..])
            };
            assert_eq!(directory.recover_checkpoint().unwrap(), Some(expected.clone()));
            Store::open(directory.clone(), expected).unwrap();
            assert_eq!(
                [read_log(&root.path().join("first")), read_log(&root.path().join("second"))],
                [[content]; 2]
            );
            assert_eq!(fs::read(root.path().join("first.json")).unwrap(), content);
            assert_eq!(root.path().join("second.json").exists(), step_count.is_none());
            assert_eq!(list_paths(&directory.path).unwrap(), [directory.path.join(APPLIED_FILE)]);
        }
    }

    #[test]
    fn list_no_lost_and_found_directory() {
        let root = tempfile::tempdir().unwrap();
        ["lost+found", "log"].iter().for_each(|name| fs::create_dir(root.path().join(name)).unwrap());
        assert_eq!(list_paths(root.path()).unwrap(), [root.path().join("log")]);
    }

    #[test]
    fn keep_superseded_data_after_a_crash_at_any_step() {
        for step_count in 0..10 {
            let root = tempfile::tempdir().unwrap();
            let directory = create_directory_with_data(root.path());
            let lineage = Lineage::generate(true, None);
            let checkpoint =
                Checkpoint { lineage, state: AppliedState::default(), log_ends: BTreeMap::new() };
            directory.reset_incoming().unwrap();
            directory.commit_incoming(&checkpoint).unwrap();
            directory.list_installation_steps().unwrap()[..step_count]
                .iter()
                .for_each(|step| step.run().unwrap());

            assert_eq!(directory.recover_checkpoint().unwrap(), Some(checkpoint));
            assert!(!directory.has_log_entries().unwrap());
            let mut paths = list_paths(root.path()).unwrap();
            paths.retain(|path| path.to_str().unwrap().contains(SUPERSEDED_PREFIX));
            assert_eq!(paths.len(), 1);
            assert_eq!(
                [read_log(&paths[0].join("first")), read_log(&paths[0].join("second"))],
                [[b"old"]; 2]
            );
            assert_eq!(fs::read(paths[0].join("second.json")).unwrap(), b"old");
        }
    }
}
