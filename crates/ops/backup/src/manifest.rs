//! The signed list of a backup's files.
//!
//! ```text
//! manifest.json
//! data/          the files, at their paths within the node's data directory
//! ```

use std::{
    fs::File,
    io::{self, BufReader, Read},
    os::unix::fs::OpenOptionsExt,
    path::{Component, Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, PublicKey, Signature, SigningKey, hash};
use vireo_protocol::NetworkId;
use vireo_runtime::{
    FormatVersion, Role, create_private_directory, is_segment_path, read_json, sync_directory, write_json,
};

use crate::error::{BackupError, Result};

pub const DATA_DIRECTORY: &str = "data";
const MANIFEST_FILE: &str = "manifest.json";
const BUFFER_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupFile {
    pub path: PathBuf,
    pub byte_count: u64,
    pub blake3: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub name: String,
    pub role: Role,
    pub node_key: PublicKey,
    pub network_id: NetworkId,
    /// The backup holds everything that the node had synced by this Unix time.
    pub started_at_ms: u64,
    pub files: Vec<BackupFile>,
}

#[derive(Serialize, Deserialize)]
struct SignedManifest<M> {
    version: FormatVersion<1>,
    signature: Signature,
    manifest: M,
}

/// Returns the log that every node of `role` creates at its first start, within its data directory.
pub(crate) fn get_log_path(role: Role) -> &'static Path {
    Path::new(if role == Role::Settlement { "ledger/log" } else { "log" })
}

impl Manifest {
    /// Refuses a copy of `data_directory` that lacks the node's log.
    pub(crate) fn check_log(&self, data_directory: &Path) -> Result<()> {
        let log_path = get_log_path(self.role);
        let has_log =
            self.files.iter().any(|file| file.path.starts_with(log_path) && is_segment_path(&file.path));
        if has_log { Ok(()) } else { Err(BackupError::MissingLog(data_directory.join(log_path))) }
    }

    pub fn count_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.byte_count).sum()
    }

    /// Returns each file, after it has reported the bytes of the earlier files and of all.
    pub(crate) fn visit_files(
        &self,
        report_progress: impl Fn(u64, u64),
    ) -> impl Iterator<Item = &BackupFile> {
        let (mut byte_count, total_byte_count) = (0, self.count_bytes());
        self.files.iter().inspect(move |file| {
            report_progress(byte_count, total_byte_count);
            byte_count += file.byte_count;
        })
    }

    fn compute_digest(&self) -> Digest {
        hash("vireo/backup-manifest", &serde_json::to_vec(self).unwrap_or_default())
    }

    pub(crate) fn write(&self, directory: &Path, signing_key: &SigningKey) -> Result<()> {
        let signature = signing_key.sign(&self.compute_digest());
        let signed = SignedManifest { version: FormatVersion, signature, manifest: self };
        Ok(write_json(directory.join(MANIFEST_FILE), &signed)?)
    }

    /// Reads the manifest of the backup in `directory`, and checks that its `node_key` signed it.
    pub(crate) fn read(directory: &Path) -> Result<Self> {
        let path = directory.join(MANIFEST_FILE);
        let SignedManifest::<Self> { signature, manifest, .. } = read_json(&path)?;
        if manifest.node_key.verify(&manifest.compute_digest(), &signature).is_err() {
            return Err(BackupError::InvalidSignature(path));
        }
        manifest.check_log(&directory.join(DATA_DIRECTORY))?;
        let is_inside =
            |path: &Path| path.components().all(|component| matches!(component, Component::Normal(_)));
        match manifest.files.iter().find(|file| !is_inside(&file.path)) {
            Some(file) => Err(BackupError::InvalidPath(file.path.clone())),
            None => Ok(manifest),
        }
    }
}

impl BackupFile {
    /// Copies `content` durably to `path` within `directory`, and describes what the copy then holds.
    pub(crate) fn create(directory: &Path, path: PathBuf, content: impl Read) -> Result<Self> {
        let destination = directory.join(&path);
        let parent = destination.parent().unwrap_or(directory);
        let write_file = || {
            create_private_directory(parent)?;
            let mut file = File::options().write(true).create_new(true).mode(0o600).open(&destination)?;
            io::copy(&mut BufReader::with_capacity(BUFFER_BYTES, content), &mut file)?;
            file.sync_all()?;
            sync_directory(parent)
        };
        write_file().map_err(BackupError::from_io(&destination))?;
        Self::read(directory, path)
    }

    /// Describes the file at `path` within `directory`.
    pub(crate) fn read(directory: &Path, path: PathBuf) -> Result<Self> {
        let (source, mut hasher) = (directory.join(&path), blake3::Hasher::new());
        File::open(&source)
            .and_then(|file| hasher.update_reader(file))
            .map_err(BackupError::from_io(&source))?;
        Ok(Self { path, byte_count: hasher.count(), blake3: Digest(hasher.finalize().into()) })
    }
}
