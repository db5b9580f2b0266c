//! The names and the directories of a gateway's replicas.

use std::{
    collections::BTreeSet,
    fs,
    net::{Ipv4Addr, SocketAddr},
    os::unix::fs::symlink,
    path::{Component, Path, PathBuf},
};

use vireo_runtime::{
    FileError, NodeConfig, REPLICA_COUNT, Role, create_private_directory, read_toml, write_private_file,
    write_toml,
};

use crate::{
    Layout,
    error::{CeremonyError, Result},
    node::{KEY_FILE, MEMBERS_FILE, derive_listen_address},
};

const LOCAL_REPLICA_PORT: u16 = 6790;
const LOCAL_MONITOR_PORT: u16 = 6791;

/// Returns the name of a replica's process. No node's name has a dot, so it is not that of a node.
pub fn format_replica_name(gateway: &str, replica_index: u8) -> String {
    format!("{gateway}.{replica_index}")
}

/// Splits the name of a process into that of its node and, for a replica, its index.
pub fn split_process_name(name: &str) -> (&str, Option<u8>) {
    let replica =
        name.rsplit_once('.').and_then(|(gateway, index)| Some((gateway, Some(index.parse().ok()?))));
    replica.unwrap_or((name, None))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaPlacement {
    /// Each replica's directory is complete, and can be moved to another machine.
    Movable,
    /// As in a test network. The members file of replica 0 is that of all, so that one edit of it is enough.
    OneDirectory,
}

/// Makes the stopped `gateway` replica 0 of three. `adjust_config` sets the addresses of the replica with an index.
///
/// Replica 0's configuration is written last. An interruption therefore leaves a single gateway, and can be repeated.
pub fn add_replicas(
    layout: &Layout,
    gateway: &str,
    placement: ReplicaPlacement,
    adjust_config: impl Fn(u8, &mut NodeConfig),
) -> Result<()> {
    let config_file = layout.get_config_file(gateway);
    let (stored, resolved): (NodeConfig, _) = (read_toml(&config_file)?, NodeConfig::load(&config_file)?);
    if stored.role != Role::Gateway || stored.replica_index.is_some() {
        return Err(CeremonyError::from_option(
            "node",
            format!("{gateway} is not a gateway with one replica"),
        ));
    }
    let create_config = |index| {
        let mut config = NodeConfig { replica_index: Some(index), ..stored.clone() };
        if index > 0 {
            let data_directory = layout.get_data_directory(&format_replica_name(gateway, index));
            if fs::read_dir(&data_directory)
                .into_iter()
                .flatten()
                .flatten()
                .any(|entry| entry.file_name() != "lost+found")
            {
                let reason = format!(
                    "it holds an earlier replica's data, but {gateway} has one replica; move it away"
                );
                return Err(CeremonyError::from_content(&data_directory, reason));
            }
            config.key_file = KEY_FILE.into();
            config.members_file = Some(MEMBERS_FILE.into());
            config.data_directory = Layout::DATA_DIRECTORY.into();
            config.log_file = config.log_file.map(|_| Layout::LOG_FILE.into());
            config.console_listen_address = None;
        }
        adjust_config(index, &mut config);
        config.check_fields().map_err(|reason| CeremonyError::from_option("node", reason))?;
        Ok((index, config))
    };
    let configs = (0..REPLICA_COUNT).map(create_config).collect::<Result<Vec<_>>>()?;
    for (index, config) in configs.iter().rev() {
        let name = format_replica_name(gateway, *index);
        if *index > 0 {
            copy_files(list_private_files, &resolved, config, &layout.get_node_directory(&name))?;
            if placement == ReplicaPlacement::OneDirectory {
                let (path, target) =
                    (layout.get_node_directory(&name).join(MEMBERS_FILE), Path::new("..").join(gateway));
                let target = target.join(stored.members_file.clone().unwrap_or_default());
                fs::remove_file(&path)
                    .and_then(|()| symlink(target, &path))
                    .map_err(FileError::from_io(&path))?;
            }
        }
        write_toml(layout.get_config_file(&name), config)?;
    }
    Ok(())
}

/// Where a gateway's replicas reach each other.
#[derive(Clone, Debug)]
pub struct ReplicaLinks {
    addresses: Vec<String>,
    listeners: Vec<SocketAddr>,
}

impl ReplicaLinks {
    /// Without `addresses`, the replicas are on one machine. They then get loopback addresses of their own, on which
    /// no other node's port is in the way.
    pub fn new(mut addresses: Vec<String>) -> Result<Self> {
        if addresses.is_empty() {
            addresses = (0..REPLICA_COUNT)
                .map(|_| generate_loopback_address(LOCAL_REPLICA_PORT).to_string())
                .collect();
        }
        if addresses.len() != BTreeSet::from_iter(&addresses).len()
            || addresses.len() != usize::from(REPLICA_COUNT)
        {
            let reason = format!("expected {REPLICA_COUNT} different addresses, got {}", addresses.join(","));
            return Err(CeremonyError::from_option("--replica-addresses", reason));
        }
        let listeners =
            addresses.iter().map(|address| derive_listen_address(address)).collect::<Result<_>>()?;
        Ok(Self { addresses, listeners })
    }

    /// Sets the links of a replica. It gets a monitor on loopback if it has none, or if that of an earlier replica on its
    /// host has the address, since its state is read there.
    pub fn configure_replica(&self, config: &mut NodeConfig) {
        let Some(index) = config.replica_index.map(usize::from) else { return };
        let is_new = config.replica_addresses.is_empty();
        config.replica_addresses.clone_from(&self.addresses);
        config.replica_listen_address = Some(self.listeners[index]);
        if config.metrics_listen_address.is_none() || is_new && !is_first_on_host(config) {
            config.metrics_listen_address = Some(generate_loopback_address(LOCAL_MONITOR_PORT));
        }
    }
}

fn generate_loopback_address(port: u16) -> SocketAddr {
    let [second, third, fourth] = [(); 3].map(|()| rand::random_range(1..u8::MAX));
    (Ipv4Addr::new(127, second, third, fourth), port).into()
}

/// Returns false for a replica that shares its host with an earlier one. All loopback addresses are one host.
pub fn is_first_on_host(config: &NodeConfig) -> bool {
    let get_host = |address: &String| {
        let is_loopback = address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback());
        address.rsplit_once(':').map(|(host, _)| host.to_owned()).filter(|_| !is_loopback)
    };
    let hosts: Vec<_> = config.replica_addresses.iter().map(get_host).collect();
    config.replica_index.map(usize::from).is_none_or(|index| !hosts[..index].contains(&hosts[index]))
}

fn list_tls_files(config: &NodeConfig) -> Vec<Option<PathBuf>> {
    vec![config.tls_certificate_file.clone(), config.tls_key_file.clone()]
}

fn list_private_files(config: &NodeConfig) -> Vec<Option<PathBuf>> {
    [vec![Some(config.key_file.clone()), config.members_file.clone()], list_tls_files(config)].concat()
}

/// Gives the other replicas of `gateway` that are here the TLS files of the first one.
pub fn copy_tls_files(layout: &Layout, gateway: &str) -> Result<()> {
    let source = NodeConfig::load(layout.get_config_file(gateway))?;
    layout.list_processes(gateway).iter().skip(1).try_for_each(|name| {
        let target = read_toml(layout.get_config_file(name))?;
        copy_files(list_tls_files, &source, &target, &layout.get_node_directory(name))
    })
}

/// Copies each existing file of `source` that `target` expects inside its own `directory`.
fn copy_files(
    list_files: fn(&NodeConfig) -> Vec<Option<PathBuf>>,
    source: &NodeConfig,
    target: &NodeConfig,
    directory: &Path,
) -> Result<()> {
    for paths in std::iter::zip(list_files(source), list_files(target)) {
        if let (Some(source_path), Some(relative_path)) = paths
            && source_path.exists()
            && relative_path.components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir))
        {
            let path = directory.join(relative_path);
            let parent = path.parent().unwrap_or(directory);
            create_private_directory(parent).map_err(FileError::from_io(parent))?;
            write_private_file(&path, &fs::read(&source_path).map_err(FileError::from_io(&source_path))?)?;
        }
    }
    Ok(())
}
