//! Copies a consistent state out of a data directory that its node may be changing.

use std::{
    collections::BTreeMap,
    error::Error,
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::PermissionsExt,
    path::{self, Path, PathBuf},
    time::UNIX_EPOCH,
};

use vireo_crypto::SigningKey;
use vireo_runtime::{
    NodeConfig, RAFT_DIRECTORY, Role, SUPERSEDED_PREFIX, SystemClock, TABLE_DIRECTORY, WallClock,
    create_private_directory, is_segment_path, measure_segment, sync_directory,
};
use walkdir::{DirEntryExt, WalkDir};

use crate::{
    BackupFile, Manifest,
    error::{BackupError, Result},
    keys::list_key_files,
    manifest::{DATA_DIRECTORY, get_log_path},
};

/// The settlement node's tables refer to its logs, so they are copied first.
const STORE_PATH: &str = "ledger";
const TABLES_PATH: &str = "ledger/tables";
/// A replica's logs and table are being replaced while it exists.
const INSTALLING_PATH: &str = "raft/installing";
const MAX_OPEN_ATTEMPTS: usize = 1_000;

/// Applies the Raft log in the given copy of a replica's data directory to its logs, files and table, and deletes it.
pub type ApplyRaftLog = fn(&NodeConfig, &Path) -> std::result::Result<(), Box<dyn Error + Send + Sync>>;

/// Returns the paths that a node of `role` does better without than with an old copy of.
fn list_excluded_paths(role: Role) -> &'static [&'static str] {
    match role {
        // Without its votes, a node abstains until it cannot repeat one. It fetches the latest proofs again.
        Role::Settlement => &["consensus", "blocks", "pending", "proofs/progress", "ledger/import"],
        // It is a part of a peer's state.
        Role::Gateway => &["raft/incoming"],
        _ => &[],
    }
}

struct Copier<'a> {
    source: &'a Path,
    destination: PathBuf,
    excluded_paths: Vec<PathBuf>,
    /// Canonical, since a link can give a key file any other path.
    key_paths: Vec<PathBuf>,
    files: Vec<BackupFile>,
    copied_byte_count: u64,
    /// An estimate, since the node may be running.
    total_byte_count: u64,
    report_progress: &'a dyn Fn(u64, u64),
}

impl Copier<'_> {
    /// A name that starts with a dot is that of a temporary file.
    fn is_included(&self, path: &Path) -> bool {
        let has_prefix = |prefix: &str| {
            path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(prefix.as_bytes()))
        };
        !has_prefix(".")
            && !has_prefix(SUPERSEDED_PREFIX)
            && !path.ends_with("lost+found")
            && !self.excluded_paths.iter().any(|excluded| excluded == path)
            && !fs::canonicalize(path).is_ok_and(|target| self.key_paths.contains(&target))
    }

    fn copy_file(&mut self, path: &Path, content: impl Read) -> Result<()> {
        let relative_path =
            path.strip_prefix(self.source).expect("every path is below the source").to_owned();
        (self.report_progress)(self.copied_byte_count, self.total_byte_count.max(self.copied_byte_count));
        let file = BackupFile::create(&self.destination, relative_path, content)?;
        self.copied_byte_count += file.byte_count;
        self.files.push(file);
        Ok(())
    }

    fn estimate_byte_count(&self) -> u64 {
        let entries = WalkDir::new(self.source).follow_links(true).into_iter();
        let entries = entries.filter_entry(|entry| self.is_included(entry.path())).flatten();
        entries.flat_map(|entry| entry.metadata()).filter(fs::Metadata::is_file).map(|file| file.len()).sum()
    }

    /// Returns the inode of each file below `directory`.
    fn list_inodes(&self, directory: &Path) -> Result<BTreeMap<PathBuf, u64>> {
        let entries = WalkDir::new(directory)
            .follow_links(true)
            .into_iter()
            .filter_entry(|entry| self.is_included(entry.path()));
        let mut inodes = BTreeMap::new();
        for entry in entries {
            let entry = entry.map_err(|error| BackupError::from_io(directory)(error.into()))?;
            inodes.extend(entry.file_type().is_file().then(|| (entry.path().to_owned(), entry.ino())));
        }
        Ok(inodes)
    }

    /// Opens the files that are below `directory` at one moment. They stay readable when the node deletes them.
    fn open_files(&self, directory: &Path) -> Result<BTreeMap<PathBuf, File>> {
        let mut files = BTreeMap::<PathBuf, (u64, File)>::new();
        for _ in 0..MAX_OPEN_ATTEMPTS {
            let inodes = self.list_inodes(directory)?;
            if inodes.iter().eq(files.iter().map(|(path, (inode, _))| (path, inode))) {
                return Ok(files.into_iter().map(|(path, (_, file))| (path, file)).collect());
            }
            files.retain(|path, (inode, _)| inodes.get(path) == Some(inode));
            for (path, inode) in inodes {
                if !files.contains_key(&path)
                    && let Some(file) = open_if_present(&path)?
                {
                    // The file may have been replaced since the listing. The next listing then shows another inode.
                    files.insert(path, (inode, file));
                }
            }
        }
        Err(BackupError::Unstable(directory.to_owned()))
    }

    /// Copies any LSM trees in `directory`, and excludes it from later copies.
    fn copy_tables(&mut self, directory: PathBuf) -> Result<()> {
        // The listing of a link without a target fails.
        if directory.is_dir() || directory.is_symlink() {
            self.open_files(&directory)?
                .into_iter()
                .try_for_each(|(path, file)| self.copy_file(&path, file))?;
        }
        self.excluded_paths.push(directory);
        Ok(())
    }

    /// Copies each segment up to its last complete entry, and fails if an entry before that is damaged.
    fn copy_log(&mut self, directory: &Path) -> Result<()> {
        let mut files = self.open_files(directory)?;
        files.retain(|path, _| is_segment_path(path));
        self.copy_open_files(files)
    }

    fn copy_open_files(&mut self, mut files: BTreeMap<PathBuf, File>) -> Result<()> {
        while let Some((path, file)) = files.pop_first() {
            let mut length = u64::MAX;
            if is_segment_path(&path) {
                let has_successor = (files.keys().next()).is_some_and(|next_path| {
                    is_segment_path(next_path) && next_path.parent() == path.parent()
                });
                let duplicate = file.try_clone().map_err(BackupError::from_io(&path))?;
                length = measure_segment(&path, duplicate, !has_successor)?;
            }
            self.copy_file(&path, file.take(length))?;
        }
        Ok(())
    }

    /// Copies the files of one moment, as a crash would leave them. The logs therefore reach the checkpoint in `raft/`,
    /// and the Raft log has every later write.
    fn copy_replica(&mut self) -> Result<()> {
        let raft_directory = self.source.join(RAFT_DIRECTORY);
        for _ in 0..MAX_OPEN_ATTEMPTS {
            let (raft_files, other_files): (BTreeMap<_, _>, _) = self
                .open_files(self.source)?
                .into_iter()
                .partition(|(path, _)| path.starts_with(&raft_directory));
            let raft_paths = Vec::from_iter(raft_files.keys().cloned());
            if raft_paths.iter().any(|path| path.starts_with(self.source.join(INSTALLING_PATH))) {
                return Err(BackupError::Installing(self.source.to_owned()));
            }
            let result = self.copy_open_files(raft_files);
            // A purged segment of the Raft log is renamed, and then overwritten.
            if raft_paths.iter().all(|path| path.exists()) {
                return result.and_then(|()| self.copy_open_files(other_files));
            }
            for file in std::mem::take(&mut self.files) {
                let path = self.destination.join(file.path);
                fs::remove_file(&path).map_err(BackupError::from_io(&path))?;
            }
        }
        Err(BackupError::Unstable(raft_directory))
    }

    fn copy_node(&mut self, role: Role) -> Result<()> {
        self.copy_tables(self.source.join(TABLES_PATH))?;
        // A node prunes an entry of its log once an archive or its table has it, so those are copied after the log.
        let log_directory = self.source.join(get_log_path(role));
        self.copy_directory(&log_directory)?;
        self.excluded_paths.push(log_directory);
        self.copy_tables(self.source.join(TABLE_DIRECTORY))?;
        self.copy_directory(self.source)
    }

    fn copy_directory(&mut self, directory: &Path) -> Result<()> {
        let list_paths =
            || fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>();
        let mut paths = match list_paths() {
            Err(error) if error.kind() == io::ErrorKind::NotFound && directory != self.source => {
                return Ok(());
            }
            result => result.map_err(BackupError::from_io(directory))?,
        };
        paths.retain(|path| self.is_included(path));
        paths.sort();
        if paths.iter().any(|path| is_segment_path(path)) {
            return self.copy_log(directory);
        }
        for path in paths {
            if path.is_dir() {
                self.copy_directory(&path)?;
            } else if let Some(file) = open_if_present(&path)? {
                self.copy_file(&path, file)?;
            }
        }
        Ok(())
    }
}

/// Verifies any tables in `data_directory`. An error names those in `origin_directory`.
pub(crate) fn check_tables(data_directory: &Path, origin_directory: &Path) -> Result<()> {
    vireo_lsm::verify_tree(&data_directory.join(TABLE_DIRECTORY)).map_err(|error| {
        BackupError::DamagedTables { path: origin_directory.join(TABLE_DIRECTORY), source: error.into() }
    })?;
    let directory = data_directory.join(STORE_PATH);
    if !directory.is_dir() {
        return Ok(());
    }
    vireo_store::verify_tables(&directory)
        .map_err(|source| BackupError::DamagedTables { path: origin_directory.join(TABLES_PATH), source })
}

fn describe_files(directory: &Path) -> Result<Vec<BackupFile>> {
    let mut files = Vec::new();
    for entry in WalkDir::new(directory).sort_by_file_name() {
        let entry = entry.map_err(|error| BackupError::from_io(directory)(error.into()))?;
        if entry.file_type().is_file() {
            let path = entry.path().strip_prefix(directory).expect("every path is below the directory");
            files.push(BackupFile::read(directory, path.to_owned())?);
        }
    }
    Ok(files)
}

fn open_if_present(path: &Path) -> Result<Option<File>> {
    match File::open(path) {
        // A node deletes its files, but a link without a target is data that cannot be reached.
        Err(error) if error.kind() == io::ErrorKind::NotFound && !path.is_symlink() => Ok(None),
        result => result.map(Some).map_err(BackupError::from_io(path)),
    }
}

/// Returns the current Unix time, or for one of three replicas that of its log's last write, since it may be cut off.
fn find_data_time_ms(config: &NodeConfig) -> u64 {
    let log_directory = config.replica_index.map(|_| config.data_directory.join(get_log_path(config.role)));
    let entries = log_directory.into_iter().flat_map(fs::read_dir).flatten().flatten();
    let times =
        entries.filter_map(|entry| entry.metadata().ok()?.modified().ok()?.duration_since(UNIX_EPOCH).ok());
    times.max().map_or(u64::MAX, |time| time.as_millis() as u64).min(SystemClock.get_unix_time_ms())
}

/// Writes a backup of the node's data to `output_directory`, which appears only once it is complete and durable.
///
/// Before each file, `report_progress` gets the bytes so far and an estimate of their total.
pub fn create_backup(
    config: &NodeConfig,
    output_directory: &Path,
    apply_raft_log: ApplyRaftLog,
    report_progress: impl Fn(u64, u64),
) -> Result<Manifest> {
    let signing_key = SigningKey::from_secret(&config.load_secret()?);
    let (network_id, started_at_ms) =
        (*config.load_configuration()?.get_network_id(), find_data_time_ms(config));
    let source =
        fs::canonicalize(&config.data_directory).map_err(BackupError::from_io(&config.data_directory))?;
    if output_directory.symlink_metadata().is_ok() {
        return Err(BackupError::AlreadyExists(output_directory.to_owned()));
    }
    let output_error = BackupError::from_io(output_directory);
    let output_path = path::absolute(output_directory).map_err(&output_error)?;
    let parent = output_path.parent().unwrap_or(&output_path);
    let parent =
        create_private_directory(parent).and_then(|()| fs::canonicalize(parent)).map_err(&output_error)?;
    if parent.starts_with(&source) {
        return Err(BackupError::InsideDataDirectory(output_directory.to_owned()));
    }
    let permissions = fs::Permissions::from_mode(0o700);
    let staging = tempfile::Builder::new().prefix(".backup").permissions(permissions).tempdir_in(&parent);
    let mut staging = staging.map_err(&output_error)?;

    let key_paths = list_key_files(config)?.into_iter().filter_map(|(_, path)| fs::canonicalize(path).ok());
    let mut copier = Copier {
        source: &source,
        destination: staging.path().join(DATA_DIRECTORY),
        excluded_paths: list_excluded_paths(config.role).iter().map(|path| source.join(path)).collect(),
        key_paths: key_paths.collect(),
        files: Vec::new(),
        copied_byte_count: 0,
        total_byte_count: 0,
        report_progress: &report_progress,
    };
    copier.total_byte_count = copier.estimate_byte_count();
    let is_replica = config.role == Role::Gateway && source.join(RAFT_DIRECTORY).exists();
    if is_replica { copier.copy_replica() } else { copier.copy_node(config.role) }?;
    check_tables(&copier.destination, &source)?;

    let (name, role, node_key) = (config.name.clone(), config.role, signing_key.get_public_key());
    let mut manifest = Manifest { name, role, node_key, network_id, started_at_ms, files: copier.files };
    manifest.check_log(&source)?;
    // A replica syncs only its Raft log, and a restored one starts a new group or receives the state of its peers.
    if is_replica {
        apply_raft_log(config, &copier.destination)
            .map_err(|error| BackupError::RaftLog { path: source.join(RAFT_DIRECTORY), source: error })?;
        manifest.files = describe_files(&copier.destination)?;
    }
    manifest.write(staging.path(), &signing_key)?;
    fs::rename(staging.path(), &output_path).and_then(|()| sync_directory(&parent)).map_err(&output_error)?;
    staging.disable_cleanup(true);
    Ok(manifest)
}
