//! The failures of a store.

use std::{io, path::PathBuf};

use vireo_ledger_rules::LedgerError;
use vireo_lsm::TreeError;
use vireo_protocol::{LedgerFork, NetworkId};
use vireo_runtime::{FileError, LogError};

/// After an error from a method of [`crate::Store`], the node must stop.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("cannot access {path}")]
    Io { path: PathBuf, source: io::Error },
    #[error(transparent)]
    File(#[from] FileError),
    #[error("the ledger log failed")]
    Log(#[from] LogError),
    #[error("the ledger tables failed")]
    Tables(#[from] lsm_tree::Error),
    #[error("the store is corrupt: {0}")]
    Corrupt(String),
    #[error("the store has format version {actual}, expected {expected}")]
    UnsupportedVersion { expected: u32, actual: u32 },
    #[error("the store belongs to network {actual}, but the genesis file is of network {expected}")]
    WrongNetwork { expected: NetworkId, actual: NetworkId },
    #[error("height {height} does not extend the local chain at height {local_height}")]
    OutOfOrder { height: u64, local_height: u64 },
    #[error("the local state contradicts the block at height {height}: {cause}")]
    Diverged { height: u64, cause: &'static str },
    #[error(transparent)]
    Fork(#[from] LedgerFork),
    #[error(transparent)]
    UnsupportedRules(vireo_protocol::UnsupportedRules),
    #[error("cannot import a snapshot into {path}, which already holds a store")]
    AlreadyExists { path: PathBuf },
    /// The fault is the sender's. The import must be discarded, and may start again from another peer.
    #[error("the snapshot at height {height} is invalid: {cause}")]
    InvalidSnapshot { height: u64, cause: &'static str },
}

pub(crate) type Result<T, E = StoreError> = std::result::Result<T, E>;

impl From<LedgerError<lsm_tree::Error>> for StoreError {
    fn from(error: LedgerError<lsm_tree::Error>) -> Self {
        match error {
            LedgerError::Storage(source) => Self::Tables(source),
            LedgerError::WrongParent { height, local_height } => Self::OutOfOrder { height, local_height },
            LedgerError::Diverged { height, cause } => Self::Diverged { height, cause },
            LedgerError::UnsupportedRules(rules) => Self::UnsupportedRules(rules),
        }
    }
}

impl From<TreeError> for StoreError {
    fn from(error: TreeError) -> Self {
        match error {
            TreeError::Io { path, source } => Self::Io { path, source },
            TreeError::Corrupt(_) => Self::Corrupt(error.to_string()),
            TreeError::Tree(source) => Self::Tables(source),
        }
    }
}

/// Decodes `bytes`, which the store wrote as `description`.
pub(crate) fn decode<T: borsh::BorshDeserialize>(description: &str, bytes: &[u8]) -> Result<T> {
    borsh::from_slice(bytes)
        .map_err(|error| StoreError::Corrupt(format!("cannot decode {description}: {error}")))
}
