//! The process of one node.

use std::path::PathBuf;

use anyhow::Result;
use vireo_deployment::exit_with_parent;
use vireo_runtime::{NodeConfig, initialize_node_process};

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Exit when the parent process, which has this id, dies
    #[arg(long, hide = true)]
    parent_id: Option<i32>,
}

impl NodeArguments {
    pub fn initialize_process(&self) -> Result<NodeConfig> {
        self.parent_id.map_or(Ok(()), exit_with_parent)?;
        let config = NodeConfig::load(&self.config)?;
        initialize_node_process(&config)?;
        Ok(config)
    }

    /// Like [`Self::initialize_process`], and checks that every input file can be read.
    pub fn initialize_node(&self) -> Result<NodeConfig> {
        let config = self.initialize_process()?;
        config.check_files(&self.config)?;
        Ok(config)
    }
}
