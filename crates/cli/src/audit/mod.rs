//! The commands that export evidence from a network, and those that verify it offline.

mod archive;
pub mod disclosure;
pub mod history;
pub mod receipt;
mod source;

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use vireo_protocol::Configuration;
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
