//! Why a write is refused, or why the storage has stopped.

use std::{
    io,
    path::{Path, PathBuf},
};

use vireo_runtime::{FileError, LogError};
use vireo_transport::TransportError;

use crate::MAX_WRITE_BYTES;

const REPLACEMENT_ADVICE: &str = "start this replica on its own data directory, or on an empty one";

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("the session has ended, so this replica may no longer write")]
    SessionEnded,
    #[error("the storage has stopped")]
    Stopped,
    #[error("{0}")]
    InvalidConfig(String),
    #[error("no log or file is configured under the name {0:?}")]
    UnknownName(String),
    #[error("a write of {byte_count} bytes exceeds the limit of {MAX_WRITE_BYTES}")]
    WriteTooLarge { byte_count: usize },
    #[error("{path} belongs to a node with another key or network; {REPLACEMENT_ADVICE}")]
    ForeignNode { path: PathBuf },
    #[error("{path} belongs to replica {actual}, but replica_index is {expected}; {REPLACEMENT_ADVICE}")]
    ForeignReplica { path: PathBuf, actual: u8, expected: u8 },
    #[error("{path} belongs to another group than the data of both peers; {REPLACEMENT_ADVICE}")]
    ForeignHistory { path: PathBuf },
    #[error("{path} holds one of three replicas, whose logs may lack committed entries; configure its peers")]
    ReplicatedDirectory { path: PathBuf },
    #[error(
        "cannot start alone, since {path} has no data; restore a backup there first, or start all three replicas normally"
    )]
    EmptyStartAlone { path: PathBuf },
    #[error(
        "cannot start alone, since replica {replica_index} runs at {address} and its data may be newer; start this replica \
         normally, or stop that one to give up its data"
    )]
    RunningPeer { replica_index: u8, address: String },
    #[error(
        "replica {replica_index} already runs at {address}; stop that process first, or correct this one's replica_index"
    )]
    RunningReplica { replica_index: u8, address: String },
    #[error("a later process has started with replica_index {replica_index}, and has replaced this one")]
    SupersededProcess { replica_index: u8 },
    #[error("{path} has format version {version}, expected {expected}")]
    UnsupportedVersion { path: PathBuf, version: u32, expected: u32 },
    #[error("{path} is damaged: {reason}")]
    Damaged { path: PathBuf, reason: String },
    #[error("cannot start a thread")]
    Thread(#[source] io::Error),
    #[error("Raft has failed: {0}")]
    Raft(String),
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Table(#[from] vireo_lsm::TreeError),
    #[error(transparent)]
    Transport(#[from] TransportError),
}

impl StorageError {
    pub(crate) fn from_io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |source| FileError::from_io(path)(source).into()
    }

    pub(crate) fn from_damage(path: &Path, reason: impl ToString) -> Self {
        Self::Damaged { path: path.to_owned(), reason: reason.to_string() }
    }

    pub(crate) fn from_raft(error: impl ToString) -> Self {
        Self::Raft(error.to_string())
    }
}
