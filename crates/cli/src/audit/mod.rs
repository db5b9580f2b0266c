//! The commands that export evidence from a network, and those that verify it offline.

pub mod disclosure;
pub mod history;
pub mod receipt;

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use vireo_protocol::Genesis;
use vireo_runtime::read_json;

#[derive(clap::Args)]
pub struct GenesisArgument {
    /// The network's genesis.json, from a source that you trust
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
}

impl GenesisArgument {
    fn load_genesis(&self) -> Result<Arc<Genesis>> {
        Ok(Arc::new(read_json(&self.genesis)?))
    }
}
