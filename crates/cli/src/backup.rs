//! `vireo backup`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::json;
use vireo_backup::{Manifest, StagedRestore, create_backup, export_keys, import_keys, verify_backup};
use vireo_reports::format_time;
use vireo_runtime::{NodeConfig, Role, raise_open_file_limit, read_key_file};
use vireo_store::Store;

use crate::{
    connection::read_or_create_key,
    output::{OutputFormat, check_absent, print_text},
};

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Copy the data of a running or stopped node, without its keys
    Create {
        #[command(flatten)]
        node: NodeArgument,
        /// The directory to create. Only a settlement node's backup shows no amount or price
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
        #[command(flatten)]
        format: OutputFormat,
    },
    /// Check a backup's signature, and the digest of each of its files
    Verify {
        #[arg(value_name = "BACKUP_DIR")]
        backup: PathBuf,
        #[command(flatten)]
        format: OutputFormat,
    },
    /// Verify a backup and make it the data of a stopped node, whose data directory must be empty
    Restore {
        #[arg(value_name = "BACKUP_DIR")]
        backup: PathBuf,
        #[command(flatten)]
        node: NodeArgument,
        #[command(flatten)]
        format: OutputFormat,
    },
    /// Encrypt a node's key, key share, member seeds and TLS key into one file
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

pub fn run_command(command: BackupCommand) -> Result<()> {
    raise_open_file_limit()?;
    match command {
        BackupCommand::Create { node, output, format } => {
            check_absent(&output)?;
            print_manifest("Created", &create_backup(&NodeConfig::load(node.config)?, &output)?, format)
        }
        BackupCommand::Verify { backup, format } => {
            let manifest =
                verify_backup(&backup).with_context(|| format!("{} is NOT verified", backup.display()))?;
            print_manifest("Verified", &manifest, format)
        }
        BackupCommand::Restore { backup, node, format } => {
            print_manifest("Restored", &restore_node(&NodeConfig::load(node.config)?, &backup)?, format)
        }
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

fn restore_node(config: &NodeConfig, backup_directory: &Path) -> Result<Manifest> {
    let (staged, configuration) =
        (StagedRestore::new(config, backup_directory)?, config.load_configuration()?);
    match config.role {
        Role::Settlement => {
            Store::open(staged.get_directory().join("ledger"), configuration)
                .context("the backup's ledger does not recover")?;
        }
        Role::Gateway => {
            vireo_gateway::abandon_open_orders(staged.get_directory(), *configuration.get_network_id())?;
            eprintln!(
                "Orders that were open at the backup are not sent again. Kill switches and dealer limits are as they \
                 were then. FIX sessions must log on with ResetSeqNumFlag."
            );
        }
        _ => {}
    }
    Ok(staged.commit()?)
}

fn print_manifest(action: &str, manifest: &Manifest, format: OutputFormat) -> Result<()> {
    let Manifest { name, role, node_key, network_id, .. } = manifest;
    let (time, file_count, byte_count) =
        (format_time(manifest.started_at_ms), manifest.files.len(), manifest.count_bytes());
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
    format.print_result(&json, &text)
}
