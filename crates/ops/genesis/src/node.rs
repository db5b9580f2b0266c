//! Creates a firm's own nodes and keys, and their descriptors.

use std::{
    fs,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
};

use vireo_crypto::{PublicKey, Secret, SigningKey};
use vireo_identity::EncryptionKey;
use vireo_runtime::{
    FileError, NodeConfig, Role, create_private_directory, lock_directory, read_key_file, read_toml,
    sync_directory, write_json, write_key_file, write_private_file, write_toml,
};

use crate::{
    Descriptor, KeyDescriptor, KeyPurpose, Layout, NodeDescriptor, Signed,
    descriptor::{check_name, split_address},
    error::{CeremonyError, Result},
    split_process_name,
};

pub(crate) const KEY_FILE: &str = "node.key";
pub(crate) const MEMBERS_FILE: &str = "members.json";
const ACCOUNT_KEY_FILE: &str = "account.key";
const KEY_SHARE_FILE: &str = "key_share.json";

/// Where other nodes reach a node. It listens on the same ports: on all interfaces, unless the host is loopback.
#[derive(Clone, Debug)]
pub struct NodeAddresses {
    /// For a gateway, it may list one address for each replica, separated by commas.
    pub address: String,
    /// For a settlement node.
    pub consensus_address: Option<String>,
}

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub name: String,
    pub role: Role,
    pub addresses: NodeAddresses,
}

/// The parts of an issuer's and a gateway's setup that need crates which see plaintext.
pub trait PlaintextRoles {
    fn derive_encryption_key(issuer_secret: &Secret) -> Result<EncryptionKey>;

    fn create_gateway_files(
        layout: &Layout,
        name: &str,
        members_file: &Path,
        command_key: PublicKey,
    ) -> Result<()>;
}

pub fn generate_secret() -> Secret {
    Secret::generate(&mut rand::rng())
}

fn check_absent(path: &Path) -> Result<()> {
    path.symlink_metadata().map_or(Ok(()), |_| Err(CeremonyError::FileExists(path.to_owned())))
}

/// Generates a key in `path`, which must not exist.
pub fn create_key_file(path: &Path) -> Result<Secret> {
    check_absent(path)?;
    let secret = generate_secret();
    write_key_file(path, &secret)?;
    Ok(secret)
}

/// Writes `keys/<name>.key` and its descriptor.
pub fn create_key(layout: &Layout, name: &str, purpose: KeyPurpose) -> Result<KeyDescriptor> {
    check_name(name).map_err(|reason| CeremonyError::from_option("key", reason))?;
    let path = layout.get_descriptor_file(name);
    check_absent(&path)?;
    let signing_key = SigningKey::from_secret(&create_key_file(&layout.get_key_file(name))?);
    let descriptor = KeyDescriptor { name: name.to_owned(), purpose, key: signing_key.get_public_key() };
    write_json(path, &Signed::new(descriptor.clone(), &signing_key))?;
    Ok(descriptor)
}

/// Writes a node's key, configuration and descriptor. `adjust_config` may change the defaults of its role.
pub fn create_node<Roles: PlaintextRoles>(
    layout: &Layout,
    options: &NodeOptions,
    adjust_config: impl FnOnce(&mut NodeConfig),
) -> Result<NodeDescriptor> {
    let NodeOptions { ref name, role, ref addresses } = *options;
    let secret = generate_secret();
    let descriptor = describe_node::<Roles>(name, role, addresses, &secret)?;
    let (listen_address, consensus_listen_address) = derive_listen_addresses(addresses, None)?;
    let command_secret =
        matches!(role, Role::Gateway | Role::Issuer | Role::Challenger).then(generate_secret);
    let command_key = command_secret.as_ref().map(|secret| SigningKey::from_secret(secret).get_public_key());
    let get_shared_path = |file_name| Path::new("../..").join(file_name);
    let mut config = NodeConfig {
        key_file: KEY_FILE.into(),
        data_directory: Layout::DATA_DIRECTORY.into(),
        genesis_file: get_shared_path(Layout::GENESIS_FILE),
        addresses_file: get_shared_path(Layout::ADDRESSES_FILE),
        consensus_listen_address,
        market_file: (!matches!(role, Role::Settlement | Role::Instruction))
            .then(|| get_shared_path(Layout::MARKET_FILE)),
        key_share_file: (role == Role::Instruction).then(|| KEY_SHARE_FILE.into()),
        members_file: (role == Role::Gateway).then(|| MEMBERS_FILE.into()),
        operator_key: command_key.filter(|_| role != Role::Gateway),
        ..NodeConfig::new(name.clone(), role, listen_address)
    };
    adjust_config(&mut config);
    config.check_fields().map_err(|reason| CeremonyError::from_option("node", reason))?;

    let directory = layout.get_node_directory(name);
    let _lock = lock_directory(&directory)?;
    check_absent(&directory.join(KEY_FILE))?;
    check_absent(&layout.get_descriptor_file(name))?;
    if let Some(command_secret) = &command_secret {
        check_absent(&layout.get_command_key_file(name))?;
        write_key_file(layout.get_command_key_file(name), command_secret)?;
    }
    if let Some(command_key) = command_key.filter(|_| role == Role::Gateway) {
        Roles::create_gateway_files(layout, name, &directory.join(MEMBERS_FILE), command_key)?;
    }
    if role == Role::Settlement {
        create_first_start_file(&resolve_first_start_file(layout, &config, &descriptor.key))?;
    }
    write_key_file(directory.join(KEY_FILE), &secret)?;
    write_toml(layout.get_config_file(name), &config)?;
    publish_node(layout, descriptor, &secret)
}

/// The paths of `config` are as in its file.
fn resolve_first_start_file(layout: &Layout, config: &NodeConfig, key: &PublicKey) -> PathBuf {
    layout.get_node_directory(&config.name).join(config.get_first_start_file(key))
}

fn create_first_start_file(path: &Path) -> Result<()> {
    let directory = path.parent().expect("the file is in a data directory");
    create_private_directory(directory).map_err(FileError::from_io(directory))?;
    Ok(write_private_file(path, &[])?)
}

/// Moves the proof that settlement node `name` has never voted to the data directory of its edited `config`.
fn move_first_start_file(layout: &Layout, name: &str, config: &NodeConfig) -> Result<()> {
    let stored_config = NodeConfig::load(layout.get_config_file(name))?;
    if stored_config.data_directory == layout.get_node_directory(name).join(&config.data_directory) {
        return Ok(());
    }
    let key = SigningKey::from_secret(&stored_config.load_secret()?).get_public_key();
    let (source, destination) =
        (stored_config.get_first_start_file(&key), resolve_first_start_file(layout, config, &key));
    // Both paths may lead to one file.
    if source.exists() && !destination.exists() {
        create_first_start_file(&destination)?;
        fs::remove_file(&source)
            .and_then(|()| source.parent().map_or(Ok(()), sync_directory))
            .map_err(FileError::from_io(&source))?;
    }
    Ok(())
}

/// Like [`create_node`], for an issuer's node with a new key. It gets a copy of the account key of `predecessor`.
pub fn create_issuer_successor<Roles: PlaintextRoles>(
    layout: &Layout,
    options: &NodeOptions,
    predecessor: &str,
    adjust_config: impl FnOnce(&mut NodeConfig),
) -> Result<NodeDescriptor> {
    check_name(predecessor).map_err(|reason| CeremonyError::from_option("node", reason))?;
    let previous_config = NodeConfig::load(layout.get_config_file(predecessor))?;
    for (name, role) in [(predecessor, previous_config.role), (options.name.as_str(), options.role)] {
        if role != Role::Issuer {
            let reason = format!("--replaces requires role issuer, but {name} has role {role}");
            return Err(CeremonyError::from_option("node", reason));
        }
    }
    let account_secret = read_key_file(previous_config.account_key_file.unwrap_or(previous_config.key_file))?;
    let descriptor = create_node::<Roles>(layout, options, |config| {
        adjust_config(config);
        config.account_key_file = Some(ACCOUNT_KEY_FILE.into());
    })?;
    write_key_file(layout.get_node_directory(&options.name).join(ACCOUNT_KEY_FILE), &account_secret)?;
    Ok(descriptor)
}

/// Gives node `name` other addresses, and signs a new descriptor. Its key, and so the network id, stay the same.
pub fn move_node<Roles: PlaintextRoles>(
    layout: &Layout,
    name: &str,
    addresses: &NodeAddresses,
    adjust_config: impl Fn(&mut NodeConfig),
) -> Result<NodeDescriptor> {
    check_name(name).map_err(|reason| CeremonyError::from_option("node", reason))?;
    let stored_config = NodeConfig::load(layout.get_config_file(name))?;
    let secret = stored_config.load_secret()?;
    let descriptor = describe_node::<Roles>(name, stored_config.role, addresses, &secret)?;
    edit_configs(layout, name, |config| {
        (config.listen_address, config.consensus_listen_address) =
            derive_listen_addresses(addresses, config.replica_index)?;
        adjust_config(config);
        Ok(())
    })?;
    publish_node(layout, descriptor, &secret)
}

/// Rewrites the configuration of the process `name`, or of each process of the node `name` that is here.
pub fn configure_node(layout: &Layout, name: &str, adjust_config: impl Fn(&mut NodeConfig)) -> Result<()> {
    edit_configs(layout, name, |config| {
        adjust_config(config);
        Ok(())
    })
}

/// Writes nothing if any result is invalid.
fn edit_configs(layout: &Layout, name: &str, edit: impl Fn(&mut NodeConfig) -> Result<()>) -> Result<()> {
    let (node, replica_index) = split_process_name(name);
    check_name(node).map_err(|reason| CeremonyError::from_option("node", reason))?;
    let mut names = layout.list_processes(node);
    if replica_index.is_some() || names.is_empty() {
        names = vec![name.to_owned()];
    }
    let edit_config = |name: String| {
        let mut config: NodeConfig = read_toml(layout.get_config_file(&name))?;
        edit(&mut config)?;
        config.check_fields().map_err(|reason| CeremonyError::from_option("node", reason))?;
        Ok((name, config))
    };
    let configs = names.into_iter().map(edit_config).collect::<Result<Vec<_>>>()?;
    for (name, config) in configs {
        if config.role == Role::Settlement {
            move_first_start_file(layout, &name, &config)?;
        }
        write_toml(layout.get_config_file(&name), &config)?;
    }
    Ok(())
}

fn describe_node<Roles: PlaintextRoles>(
    name: &str,
    role: Role,
    addresses: &NodeAddresses,
    secret: &Secret,
) -> Result<NodeDescriptor> {
    let descriptor = NodeDescriptor {
        name: name.to_owned(),
        role,
        key: SigningKey::from_secret(secret).get_public_key(),
        address: addresses.address.clone(),
        consensus_address: addresses.consensus_address.clone(),
        encryption_key: (role == Role::Issuer).then(|| Roles::derive_encryption_key(secret)).transpose()?,
    };
    descriptor.check_fields().map_err(|reason| CeremonyError::from_option("node", reason))?;
    Ok(descriptor)
}

fn publish_node(layout: &Layout, descriptor: NodeDescriptor, secret: &Secret) -> Result<NodeDescriptor> {
    let signed = Signed::new(descriptor.clone(), &SigningKey::from_secret(secret));
    write_json(layout.get_descriptor_file(&descriptor.name), &signed)?;
    Ok(descriptor)
}

/// Returns where a process listens that others reach at `address`: on all interfaces, unless the host is loopback.
pub(crate) fn derive_listen_address(address: &str) -> Result<SocketAddr> {
    let (_, port) =
        split_address("address", address).map_err(|reason| CeremonyError::from_option("node", reason))?;
    let interface: IpAddr = match address.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => address.ip(),
        Ok(SocketAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        Ok(SocketAddr::V4(_)) | Err(_) => Ipv4Addr::UNSPECIFIED.into(),
    };
    Ok(SocketAddr::new(interface, port))
}

/// Replicas that have a single address share it, since only the active one listens.
fn derive_listen_addresses(
    addresses: &NodeAddresses,
    replica_index: Option<u8>,
) -> Result<(SocketAddr, Option<SocketAddr>)> {
    let address =
        addresses.address.split(',').cycle().nth(replica_index.unwrap_or(0).into()).unwrap_or_default();
    let consensus_address = addresses.consensus_address.as_deref().map(derive_listen_address);
    Ok((derive_listen_address(address)?, consensus_address.transpose()?))
}
