//! `vireo backup`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde_json::json;
use vireo_backup::{
    ApplyRaftLog, DATA_DIRECTORY, Manifest, StagedRestore, create_backup, export_keys, import_keys,
    verify_backup,
};
use vireo_crypto::Secret;
use vireo_runtime::{
    EntryGeneration, FileError, NodeConfig, Role, check_segments, raise_open_file_limit, read_key_file,
    write_key_file,
};
use vireo_settlement::Marker;
use vireo_store::Store;

use crate::output::{check_absent, print_json, print_text};
use crate::progress::create_byte_reporter;

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Copy the data of a running or stopped node, without its keys
    Create {
        #[command(flatten)]
        node: NodeArgument,
        /// The directory to create. Only a settlement node's backup shows no amount or price
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
        /// Print JSON
        #[arg(long = "json")]
        is_json: bool,
    },
    /// Check a backup's signature, and the digest of each of its files
    Verify {
        #[arg(value_name = "BACKUP_DIR")]
        backup: PathBuf,
        /// Print JSON
        #[arg(long = "json")]
        is_json: bool,
    },
    /// Verify a backup and make it the data of a stopped node, whose data directory must be empty
    Restore {
        #[arg(value_name = "BACKUP_DIR")]
        backup: PathBuf,
        #[command(flatten)]
        node: NodeArgument,
        /// Print JSON
        #[arg(long = "json")]
        is_json: bool,
    },
    /// Encrypt a node's key, key shares, member seeds and TLS key into one file
    ExportKeys {
        #[command(flatten)]
        node: NodeArgument,
        /// The file to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// The key that encrypts the file. It is created if absent. Keep it apart from the file
        #[arg(long, value_name = "FILE")]
        wrapping_key_file: PathBuf,
    },
    /// Write the keys of `export-keys` to the paths of a node's configuration. It replaces no file
    ImportKeys {
        #[arg(value_name = "FILE")]
        backup: PathBuf,
        #[command(flatten)]
        node: NodeArgument,
        /// The key that encrypted the file
        #[arg(long, value_name = "FILE")]
        wrapping_key_file: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct NodeArgument {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// Makes the restored data in a directory safe to start from, for a role other than settlement. The last parameter is the
/// backup's `started_at_ms`.
pub type PrepareData = fn(&NodeConfig, &Path, u64) -> Result<()>;

/// Fails if the data in a directory lacks a part of a log, for a role other than settlement.
pub type CheckData = fn(&NodeConfig, &Path) -> Result<()>;

pub fn run_command(
    command: BackupCommand,
    apply_raft_log: ApplyRaftLog,
    check_data: CheckData,
    prepare_data: PrepareData,
) -> Result<()> {
    raise_open_file_limit()?;
    match command {
        BackupCommand::Create { node, output, is_json } => {
            check_absent(&output)?;
            let config = NodeConfig::load(node.config)?;
            let manifest = create_backup(&config, &output, apply_raft_log, create_byte_reporter())?;
            // The copy is checked, since a running node may be pruning the original.
            if let Err(error) = check_copy(&config, &output.join(DATA_DIRECTORY), check_data) {
                fs::remove_dir_all(&output).with_context(|| format!("cannot remove {}", output.display()))?;
                return Err(
                    error.context(format!("the copy of {} is incomplete", config.data_directory.display()))
                );
            }
            print_manifest("Created", &manifest, is_json)
        }
        BackupCommand::Verify { backup, is_json } => {
            let manifest = verify_backup(&backup, create_byte_reporter())
                .with_context(|| format!("{} is NOT verified", backup.display()))?;
            print_manifest("Verified", &manifest, is_json)
        }
        BackupCommand::Restore { backup, node, is_json } => print_manifest(
            "Restored",
            &restore_node(&NodeConfig::load(node.config)?, &backup, prepare_data)?,
            is_json,
        ),
        BackupCommand::ExportKeys { node, output, wrapping_key_file } => {
            check_absent(&output)?;
            let config = NodeConfig::load(node.config)?;
            let fields = export_keys(&config, &read_or_create_key(&wrapping_key_file)?, &output)?;
            print_text(&format!(
                "Encrypted the {} of {} into {}.",
                fields.join(", "),
                config.name,
                output.display()
            ))
        }
        BackupCommand::ImportKeys { backup, node, wrapping_key_file } => {
            let config = NodeConfig::load(node.config)?;
            let fields = import_keys(&config, &read_key_file(wrapping_key_file)?, &backup)?;
            print_text(&format!("Imported the {} of {}.", fields.join(", "), config.name))
        }
    }
}

fn check_copy(config: &NodeConfig, data_directory: &Path, check_data: CheckData) -> Result<()> {
    match config.role {
        // The ledger's log is never pruned.
        Role::Settlement => check_segments(&data_directory.join("ledger/log"), |_| {
            Ok(EntryGeneration { generation: 0, first_needed_generation: 0, keeps_predecessor: true })
        }),
        _ => check_data(config, data_directory),
    }
}

fn restore_node(config: &NodeConfig, backup_directory: &Path, prepare_data: PrepareData) -> Result<Manifest> {
    let (staged, configuration) =
        (StagedRestore::new(config, backup_directory, create_byte_reporter())?, config.load_configuration()?);
    match config.role {
        Role::Settlement => {
            Store::open(staged.get_directory().join("ledger"), configuration)
                .context("the backup's ledger does not recover")?;
            Marker::for_lost_votes(staged.get_directory()).create()?;
        }
        _ => prepare_data(config, staged.get_directory(), staged.get_manifest().started_at_ms)?,
    }
    Ok(staged.commit()?)
}

/// Reads the key file at `path`, which it first creates with a random key if it is absent.
pub fn read_or_create_key(path: &Path) -> Result<Secret> {
    if path.symlink_metadata().is_err() {
        match write_key_file(path, &Secret::generate(&mut rand::rng())) {
            Ok(()) => crate::print_diagnostic!("Created the key file {}.", path.display()),
            // A concurrent command has created it.
            Err(FileError::AlreadyExists { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(read_key_file(path)?)
}

fn print_manifest(action: &str, manifest: &Manifest, is_json: bool) -> Result<()> {
    let Manifest { name, role, node_key, network_id, .. } = manifest;
    let (time, file_count, byte_count) = (
        format!("{:.3}", jiff::Timestamp::from_millisecond(manifest.started_at_ms.try_into()?)?),
        manifest.files.len(),
        manifest.count_bytes(),
    );
    let json = json!({
        "name": name,
        "role": role,
        "node_key": node_key,
        "network_id": network_id,
        "time": time,
        "file_count": file_count,
        "byte_count": byte_count,
    });
    let text = format!(
        "{action} the backup of {name} from {time}: {file_count} files, {byte_count} bytes, signed by {node_key}."
    );
    if is_json { print_json(&json) } else { print_text(&text) }
}

#[cfg(test)]
mod tests {
    use std::{sync::Barrier, thread};

    use super::*;

    #[test]
    fn give_concurrent_commands_the_key_that_the_file_keeps() {
        let (directory, barrier) = (tempfile::tempdir().unwrap(), Barrier::new(8));
        let path = directory.path().join("wrapping.key");
        let read_key = || {
            barrier.wait();
            *read_or_create_key(&path).unwrap().expose_bytes()
        };
        let keys = thread::scope(|scope| {
            [(); 8].map(|()| scope.spawn(read_key)).map(|thread| thread.join().unwrap())
        });
        let replacement = write_key_file(&path, &Secret::from_bytes([1; 32]));
        assert_eq!(keys, [*read_key_file(&path).unwrap().expose_bytes(); 8]);
        assert!(replacement.is_err());
    }
}
