//! Why a step of the ceremony fails.

use std::path::{Path, PathBuf};

use vireo_runtime::FileError;

#[derive(Debug, thiserror::Error)]
pub enum CeremonyError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("invalid {option}: {reason}")]
    InvalidOption { option: &'static str, reason: String },
    #[error("{0} already exists, and the ceremony never replaces a key")]
    FileExists(PathBuf),
    #[error("{feature} runs only on a test network, and {plan_file} does not set is_test_network")]
    NotTestNetwork { feature: &'static str, plan_file: PathBuf },
}

impl CeremonyError {
    pub fn from_content(path: &Path, reason: impl ToString) -> Self {
        Self::File(FileError::Invalid { path: path.to_owned(), reason: reason.to_string() })
    }

    pub fn from_option(option: &'static str, reason: impl ToString) -> Self {
        Self::InvalidOption { option, reason: reason.to_string() }
    }
}

pub(crate) type Result<T, E = CeremonyError> = std::result::Result<T, E>;
