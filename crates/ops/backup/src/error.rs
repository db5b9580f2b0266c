//! The failures of a backup or a restore.

use std::{
    io,
    path::{Path, PathBuf},
};

use vireo_runtime::{FileError, LogError};

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("cannot access {path}")]
    Io { path: PathBuf, source: io::Error },
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Log(#[from] LogError),
    #[error("{0} already exists")]
    AlreadyExists(PathBuf),
    #[error("{0} is inside the node's data_directory")]
    InsideDataDirectory(PathBuf),
    #[error("data_directory {0} is not empty; move its content aside, since it may be newer than the backup")]
    NotEmpty(PathBuf),
    #[error(
        "{0} has no log segment, so it is not the data of a node that has run; check that its volume is mounted"
    )]
    MissingLog(PathBuf),
    #[error("the files in {0} kept changing during every attempt to open them all")]
    Unstable(PathBuf),
    #[error("{path} has format version {actual}, expected {expected}")]
    UnsupportedVersion { path: PathBuf, expected: u32, actual: u32 },
    #[error("{0} does not have a valid signature of its node_key")]
    InvalidSignature(PathBuf),
    #[error("the manifest lists {0}, which is outside the backup")]
    InvalidPath(PathBuf),
    #[error("{0} differs from its size or digest in the manifest")]
    Damaged(PathBuf),
    #[error("the tables in {path} are damaged")]
    DamagedTables { path: PathBuf, source: vireo_store::StoreError },
    #[error("{0} is being replaced with the data of a peer; let its replica finish, or back up another one")]
    Installing(PathBuf),
    #[error("cannot apply the Raft log in {path} to the copy of its replica's data; back up another replica")]
    RaftLog { path: PathBuf, source: Box<dyn std::error::Error + Send + Sync> },
    #[error("the backup has {field} {actual}, but this node has {expected}")]
    WrongNode { field: &'static str, expected: String, actual: String },
    #[error("{0} is not a key backup, is damaged, or was encrypted with another wrapping key")]
    CannotDecrypt(PathBuf),
    #[error("the key backup holds a {0}, but the configuration has none")]
    MissingField(String),
}

pub(crate) type Result<T> = std::result::Result<T, BackupError>;

impl BackupError {
    pub(crate) fn from_io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |source| Self::Io { path: path.to_owned(), source }
    }
}
