//! The commands that export evidence from a network, and those that verify it offline.

mod archive;
pub mod disclosure;
pub mod history;
pub mod receipt;
mod source;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use vireo_protocol::{Configuration, QuorumError, ReceiptError};
use vireo_runtime::read_configuration;

#[derive(clap::Args)]
pub struct GenesisArgument {
    /// The network's genesis.json, from a source that you trust. A changes.json beside it is verified and applied
    #[arg(long, value_name = "FILE")]
    pub genesis: PathBuf,
}

impl GenesisArgument {
    pub fn load_configuration(&self) -> Result<Arc<Configuration>> {
        Ok(read_configuration(&self.genesis)?)
    }
}

/// Returns what to do if `error` shows only that the verifier lacks a change, and not that `file` is invalid.
fn describe_missing_changes(file: &Path, error: &ReceiptError) -> Option<String> {
    matches!(error, ReceiptError::Uncertified { source: QuorumError::UnknownEpoch(_), .. }).then(|| {
        format!(
            "cannot verify {} without the network's later changes; run `vireo change list` in a network directory, \
             and copy its changes.json beside the genesis file",
            file.display()
        )
    })
}
