//! The paths inside a network's directory.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};

pub(super) const GENESIS_FILE: &str = "genesis.json";
pub(super) const MARKET_FILE: &str = "market.json";
pub(super) const ADDRESSES_FILE: &str = "addresses.json";
/// Written last, so its presence means that the network is complete.
pub(super) const ENDPOINTS_FILE: &str = "endpoints.json";
pub(super) const KEYS_DIRECTORY: &str = "keys";
pub(super) const NODES_DIRECTORY: &str = "nodes";
pub(super) const DATA_DIRECTORY: &str = "data";
pub(super) const LOG_FILE: &str = "node.log";

#[derive(Clone, Debug)]
pub struct Layout {
    directory: PathBuf,
}

impl Layout {
    /// Resolves the existing `directory` to its canonical path, by which its processes are recognized.
    pub fn new(directory: &Path) -> Result<Self> {
        let canonical_directory = fs::canonicalize(directory);
        Ok(Self {
            directory: canonical_directory
                .with_context(|| format!("cannot access {}", directory.display()))?,
        })
    }

    /// Returns whether `directory` holds a completely created network.
    pub fn has_network(directory: &Path) -> bool {
        directory.join(ENDPOINTS_FILE).exists()
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_endpoints_file(&self) -> PathBuf {
        self.resolve_path(ENDPOINTS_FILE)
    }

    pub fn get_genesis_file(&self) -> PathBuf {
        self.resolve_path(GENESIS_FILE)
    }

    pub fn get_market_file(&self) -> PathBuf {
        self.resolve_path(MARKET_FILE)
    }

    pub fn get_node_directory(&self, name: &str) -> PathBuf {
        self.resolve_path(NODES_DIRECTORY).join(name)
    }

    pub fn get_data_directory(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join(DATA_DIRECTORY)
    }

    pub fn get_config_file(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join("config.toml")
    }

    pub fn get_log_file(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join(LOG_FILE)
    }

    pub(super) fn resolve_path(&self, relative_path: impl AsRef<Path>) -> PathBuf {
        self.directory.join(relative_path)
    }
}
