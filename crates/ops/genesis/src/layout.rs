//! The paths inside a network's directory.
//!
//! A firm's directory and that of a whole test network differ only in whose `keys` and `nodes` they hold:
//!
//! ```text
//! plan.toml, descriptors/          public input of genesis.json and addresses.json
//! market.toml, members/            input of market.json, withheld from settlement nodes
//! endpoints.json                   how the commands of `vireo` reach the network
//! keys/                            operator, bond account and API keys
//! nodes/<name>/                    config.toml, node.key, data/, and members.json or key_share.json
//! nodes/<gateway>.<index>/         the same for replicas 1 and 2 of a gateway
//! ```

use std::{
    fs,
    path::{Path, PathBuf},
};

use vireo_crypto::PublicKey;
use vireo_runtime::{FileError, NodeConfig, REPLICA_COUNT, create_private_directory};

use crate::{format_replica_name, split_process_name};

#[derive(Clone, Debug)]
pub struct Layout {
    directory: PathBuf,
}

impl Layout {
    pub const PLAN_FILE: &str = "plan.toml";
    pub const MARKET_PLAN_FILE: &str = "market.toml";
    pub const GENESIS_FILE: &str = "genesis.json";
    pub const MARKET_FILE: &str = "market.json";
    pub const ADDRESSES_FILE: &str = "addresses.json";
    /// Marks the files beside it as the remains of a test network's interrupted creation, which may be deleted.
    pub const INCOMPLETE_MARKER_FILE: &str = ".incomplete";
    pub const ENDPOINTS_FILE: &str = "endpoints.json";
    pub const DESCRIPTORS_DIRECTORY: &str = "descriptors";
    pub const MEMBERS_DIRECTORY: &str = "members";
    pub const KEYS_DIRECTORY: &str = "keys";
    pub const NODES_DIRECTORY: &str = "nodes";
    pub const DATA_DIRECTORY: &str = "data";
    pub const LOG_FILE: &str = "node.log";

    /// Resolves the existing `directory` to its canonical path, by which its processes are recognized.
    pub fn new(directory: &Path) -> Result<Self, FileError> {
        Ok(Self { directory: fs::canonicalize(directory).map_err(FileError::from_io(directory))? })
    }

    /// Like [`Layout::new`], but creates `directory` and its subdirectories where they are absent.
    pub fn create(directory: &Path) -> Result<Self, FileError> {
        for name in [
            Self::DESCRIPTORS_DIRECTORY,
            Self::MEMBERS_DIRECTORY,
            Self::KEYS_DIRECTORY,
            Self::NODES_DIRECTORY,
        ] {
            let path = directory.join(name);
            create_private_directory(&path).map_err(FileError::from_io(&path))?;
        }
        Self::new(directory)
    }

    /// Returns whether `directory` holds a completely created network. A firm that joins later starts with copies of
    /// the genesis and address files.
    pub fn has_network(directory: &Path) -> bool {
        let has_file = |name| directory.join(name).exists();
        has_file(Self::ENDPOINTS_FILE)
            || has_file(Self::GENESIS_FILE)
                && has_file(Self::ADDRESSES_FILE)
                && !has_file(Self::INCOMPLETE_MARKER_FILE)
    }

    /// Returns whether this directory holds the files of node `name`, as opposed to only its descriptor.
    pub fn has_node(&self, name: &str) -> bool {
        self.get_config_file(name).exists()
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_plan_file(&self) -> PathBuf {
        self.resolve_path(Self::PLAN_FILE)
    }

    pub fn get_market_plan_file(&self) -> PathBuf {
        self.resolve_path(Self::MARKET_PLAN_FILE)
    }

    pub fn get_endpoints_file(&self) -> PathBuf {
        self.resolve_path(Self::ENDPOINTS_FILE)
    }

    pub fn get_genesis_file(&self) -> PathBuf {
        self.resolve_path(Self::GENESIS_FILE)
    }

    pub fn get_addresses_file(&self) -> PathBuf {
        self.resolve_path(Self::ADDRESSES_FILE)
    }

    pub fn get_market_file(&self) -> PathBuf {
        self.resolve_path(Self::MARKET_FILE)
    }

    /// `name` is that of a node or a key.
    pub fn get_descriptor_file(&self, name: &str) -> PathBuf {
        self.resolve_path(Self::DESCRIPTORS_DIRECTORY).join(format!("{name}.json"))
    }

    pub fn get_attestation_file(&self, name: &str) -> PathBuf {
        self.resolve_path(Self::DESCRIPTORS_DIRECTORY).join(format!("{name}.group-key.json"))
    }

    /// Returns the file with the descriptors of the members that `gateway` hosts.
    pub fn get_member_descriptors_file(&self, gateway: &str) -> PathBuf {
        self.resolve_path(Self::MEMBERS_DIRECTORY).join(format!("{gateway}.json"))
    }

    pub fn get_key_file(&self, name: &str) -> PathBuf {
        self.resolve_path(Self::KEYS_DIRECTORY).join(format!("{name}.key"))
    }

    /// Returns the file of the key that commands the issuer, challenger or gateway `name`.
    pub fn get_command_key_file(&self, name: &str) -> PathBuf {
        self.get_key_file(&format!("{name}-operator"))
    }

    /// A member's id is arbitrary text, so its key file is named by its account.
    pub fn get_api_key_file(&self, account: &PublicKey) -> PathBuf {
        self.get_key_file(&format!("member-{account:.24}"))
    }

    /// `name` is that of a process or a node. A gateway's name selects the first of its replicas that is here.
    pub fn get_node_directory(&self, name: &str) -> PathBuf {
        let get_path = |name: &str| self.resolve_path(Self::NODES_DIRECTORY).join(name);
        match split_process_name(name) {
            (gateway, Some(0)) => get_path(gateway),
            (_, None) if !get_path(name).exists() => (1..REPLICA_COUNT)
                .map(|index| get_path(&format_replica_name(name, index)))
                .find(|path| path.exists())
                .unwrap_or_else(|| get_path(name)),
            _ => get_path(name),
        }
    }

    /// Returns the names of the processes of node `name` whose files this directory holds.
    pub fn list_processes(&self, name: &str) -> Vec<String> {
        let config = NodeConfig::load(self.get_config_file(name));
        let mut names = if config.is_ok_and(|config| config.replica_index.is_some()) {
            (0..REPLICA_COUNT).map(|index| format_replica_name(name, index)).collect()
        } else {
            vec![name.to_owned()]
        };
        names.retain(|name| self.has_node(name));
        names
    }

    /// Returns the node's configured `data_directory`, or the default one if it has no configuration here.
    pub fn get_data_directory(&self, name: &str) -> PathBuf {
        NodeConfig::load(self.get_config_file(name)).map_or_else(
            |_| self.get_node_directory(name).join(Self::DATA_DIRECTORY),
            |config| config.data_directory,
        )
    }

    pub fn get_config_file(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join("config.toml")
    }

    pub fn get_log_file(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join(Self::LOG_FILE)
    }

    pub fn resolve_path(&self, relative_path: impl AsRef<Path>) -> PathBuf {
        self.directory.join(relative_path)
    }
}
