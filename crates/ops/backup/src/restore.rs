//! Verifies a backup, and makes it a stopped node's data.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use vireo_crypto::SigningKey;
use vireo_runtime::{
    DirectoryLock, NodeConfig, create_private_directory, lock_directory, sync_directory, write_private_file,
};

use crate::{
    BackupFile, Manifest,
    create::check_tables,
    error::{BackupError, Result},
    manifest::DATA_DIRECTORY,
};

/// Within the data directory, which may be a file system of its own.
const STAGING_DIRECTORY: &str = ".restore";

/// Checks the signature of the backup in `directory`, the size and digest of every file, and the checksums of its tables.
///
/// Before each file, `report_progress` gets the bytes so far and their total.
pub fn verify_backup(directory: &Path, report_progress: impl Fn(u64, u64)) -> Result<Manifest> {
    let (manifest, data_directory) = (Manifest::read(directory)?, directory.join(DATA_DIRECTORY));
    for file in manifest.visit_files(report_progress) {
        if BackupFile::read(&data_directory, file.path.clone())? != *file {
            return Err(BackupError::Damaged(data_directory.join(&file.path)));
        }
    }
    check_tables(&data_directory, &data_directory)?;
    Ok(manifest)
}

fn check_field<T: PartialEq + ToString>(field: &'static str, expected: T, actual: T) -> Result<()> {
    if expected == actual {
        return Ok(());
    }
    Err(BackupError::WrongNode { field, expected: expected.to_string(), actual: actual.to_string() })
}

fn list_names(directory: &Path) -> Result<Vec<PathBuf>> {
    let list_entries =
        || fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().into())).collect::<io::Result<_>>();
    list_entries().map_err(BackupError::from_io(directory))
}

/// A verified copy of a backup, which the node does not see before [`Self::commit`]. The node cannot start meanwhile.
pub struct StagedRestore {
    manifest: Manifest,
    data_directory: PathBuf,
    staging_directory: PathBuf,
    marker_file: PathBuf,
    _directory_lock: DirectoryLock,
}

impl StagedRestore {
    /// The node must be stopped, have its key, and have no data. `report_progress` is that of [`verify_backup`].
    pub fn new(
        config: &NodeConfig,
        backup_directory: &Path,
        report_progress: impl Fn(u64, u64),
    ) -> Result<Self> {
        let manifest = Manifest::read(backup_directory)?;
        check_field("role", config.role, manifest.role)?;
        check_field("network_id", *config.load_configuration()?.get_network_id(), manifest.network_id)?;
        check_field(
            "node_key",
            SigningKey::from_secret(&config.load_secret()?).get_public_key(),
            manifest.node_key,
        )?;
        let (directory_lock, data_directory) =
            (lock_directory(&config.data_directory)?, config.data_directory.clone());
        let (staging_directory, marker_file) =
            (data_directory.join(STAGING_DIRECTORY), config.get_restore_marker_file());
        let paths = list_names(&data_directory)?.into_iter().map(|name| data_directory.join(name));
        for path in paths.filter(|path| {
            ![&staging_directory, &marker_file].contains(&path) && !path.ends_with("lost+found")
        }) {
            if !marker_file.exists() {
                return Err(BackupError::NotEmpty(data_directory));
            }
            // No node starts beside the marker, so this is a part of an interrupted restore.
            (if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) })
                .map_err(BackupError::from_io(&path))?;
        }
        // An interrupted restore leaves it behind. If it cannot be removed, creating its files fails.
        let _ = fs::remove_dir_all(&staging_directory);
        create_private_directory(&staging_directory).map_err(BackupError::from_io(&staging_directory))?;
        let staged = Self {
            manifest,
            data_directory,
            staging_directory,
            marker_file,
            _directory_lock: directory_lock,
        };
        for file in staged.manifest.visit_files(report_progress) {
            let path = backup_directory.join(DATA_DIRECTORY).join(&file.path);
            let content = File::open(&path).map_err(BackupError::from_io(&path))?;
            if BackupFile::create(&staged.staging_directory, file.path.clone(), content)? != *file {
                return Err(BackupError::Damaged(path));
            }
        }
        Ok(staged)
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns the directory that will become the node's data, for checks and changes that depend on its role.
    pub fn get_directory(&self) -> &Path {
        &self.staging_directory
    }

    /// Moves each log and store into place. The node cannot start before all have moved.
    pub fn commit(self) -> Result<Manifest> {
        write_private_file(&self.marker_file, &[])?;
        for name in list_names(&self.staging_directory)? {
            let path = self.data_directory.join(&name);
            fs::rename(self.staging_directory.join(name), &path).map_err(BackupError::from_io(&path))?;
        }
        (sync_directory(&self.data_directory).and_then(|()| fs::remove_file(&self.marker_file)))
            .and_then(|()| sync_directory(&self.data_directory))
            .map_err(BackupError::from_io(&self.data_directory))?;
        Ok(self.manifest.clone())
    }
}

impl Drop for StagedRestore {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.staging_directory);
    }
}
