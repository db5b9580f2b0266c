//! `vireo recovery`: the steps that restart a ledger after the loss of more than five settlement disks.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use vireo_crypto::SigningKey;
use vireo_deployment::request_statuses;
use vireo_genesis::Layout;
use vireo_protocol::{Configuration, limits::SETTLEMENT_QUORUM};
use vireo_runtime::{
    NodeConfig, Role, encode_json, raise_open_file_limit, read_bytes, read_configuration, read_json,
    read_key_file, write_json,
};
use vireo_settlement::{Recovery, Seal, StoppedNode};

use crate::{
    change::{SignArguments, describe_change, read_node},
    output::{check_absent, print_text},
};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Subcommand)]
pub enum RecoveryCommand {
    /// Step 1, on each survivor: end its voting, and write where its ledger ends
    Seal {
        #[command(flatten)]
        node: NodeArgument,
        /// The file to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Seal a node whose disk is restored, wiped or rolled back. Final receipts may then be lost
        #[arg(long = "accept-loss")]
        is_loss_accepted: bool,
    },
    /// Step 2: write the recovery file from the survivors' seals
    Propose {
        /// A directory with the network's genesis.json, and the new nodes' descriptors
        #[arg(long, value_name = "DIR", env = "VIREO_NETWORK")]
        network: PathBuf,
        /// The seal of each survivor
        #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
        seals: Vec<PathBuf>,
        /// A descriptor for each index without a seal, in ascending order of index
        #[arg(long, value_name = "NAME", num_args = 1..)]
        new_nodes: Vec<String>,
        /// The file to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Allow fewer than six survivors, or restored ones. Final receipts may then be lost
        #[arg(long = "accept-loss")]
        is_loss_accepted: bool,
    },
    /// Step 3, by a threshold of operators: show the recovery, and add a signature to its file
    Approve(SignArguments),
    /// Step 4, on each survivor in order of index: execute the recovery, which cannot be undone, and add the node's signatures to its file
    Sign(SignerArguments),
    /// Step 5, until 11 nodes have signed: add the signatures of a lost node's key, after `backup import-keys`
    SignOffline {
        #[command(flatten)]
        arguments: SignerArguments,
        /// Sign although fewer than six survivors have. Final receipts may then be lost
        #[arg(long = "accept-loss")]
        is_loss_accepted: bool,
    },
    /// Step 6, on each survivor: store the certificates
    Finish(FileArguments),
}

#[derive(clap::Args)]
pub struct NodeArgument {
    /// The configuration file of a settlement node, which must be stopped
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl NodeArgument {
    fn open_node(&self) -> Result<StoppedNode> {
        StoppedNode::open(&NodeConfig::load(&self.config)?)
    }
}

#[derive(clap::Args)]
pub struct FileArguments {
    /// The recovery file
    file: PathBuf,
    #[command(flatten)]
    node: NodeArgument,
}

#[derive(clap::Args)]
pub struct SignerArguments {
    #[command(flatten)]
    files: FileArguments,
    /// The indexes of survivors that cannot or will not sign. Each counts as a lost node
    #[arg(long = "absent", value_name = "INDEX", value_delimiter = ',')]
    absent_indexes: Vec<u8>,
}

impl SignerArguments {
    fn add_signatures(
        self,
        sign: impl FnOnce(StoppedNode, &mut Recovery, &BTreeSet<u8>) -> Result<()>,
    ) -> Result<()> {
        let (FileArguments { file, node }, absent_indexes) =
            (self.files, BTreeSet::from_iter(self.absent_indexes));
        let mut recovery = read_json(&file)?;
        sign(node.open_node()?, &mut recovery, &absent_indexes)
            .with_context(|| format!("cannot sign {}", file.display()))?;
        write_json(&file, &recovery)?;
        let signers = recovery.list_signers();
        let missing_indexes = &(&recovery.survivors - &absent_indexes) - &signers;
        let next_step = match SETTLEMENT_QUORUM.saturating_sub(signers.len()) {
            _ if !missing_indexes.is_empty() => {
                format!("`recovery sign` on survivors {missing_indexes:?}, in that order")
            }
            0 => "`recovery finish` on each survivor".to_owned(),
            key_count => format!("`recovery sign-offline` with the keys of {key_count} more lost nodes"),
        };
        print_text(&format!(
            "Signed by {} nodes, of {SETTLEMENT_QUORUM} needed. Next: {next_step}",
            signers.len()
        ))
    }
}

pub fn run_command(command: RecoveryCommand) -> Result<()> {
    raise_open_file_limit()?;
    match command {
        RecoveryCommand::Seal { node, output, is_loss_accepted } => {
            let config = NodeConfig::load(&node.config)?;
            let mut node = StoppedNode::open(&config)?;
            if !node.is_sealed() {
                check_absent(&output)?;
                check_quorum_lost(&config, node.get_configuration())?;
            }
            for change in if is_loss_accepted { node.discard_later_changes()? } else { Vec::new() } {
                print_text(&format!(
                    "Discarded change {} of height {} from {}, since this node's ledger ends below it",
                    change.get_change().number,
                    change.get_header().height,
                    config.get_changes_file().display()
                ))?;
            }
            let seal = node.seal(is_loss_accepted)?;
            write_output(&output, &seal)?;
            let (state, path) = (seal.state, output.display());
            print_text(&format!(
                "Sealed in epoch {} at height {}, header {:.16}. Wrote {path}",
                state.epoch,
                state.executed_header.height,
                state.executed_header.compute_digest(&state.network_id)
            ))
        }
        RecoveryCommand::Propose { network, seals, new_nodes, output, is_loss_accepted } => {
            propose_recovery(&Layout::new(&network)?, &seals, &new_nodes, &output, is_loss_accepted)
        }
        RecoveryCommand::Approve(arguments) => approve_recovery(&arguments),
        RecoveryCommand::Sign(arguments) => arguments.add_signatures(StoppedNode::sign_as_survivor),
        RecoveryCommand::SignOffline { arguments, is_loss_accepted } => {
            arguments.add_signatures(|node, recovery, absent_indexes| {
                node.sign_offline(recovery, absent_indexes, is_loss_accepted)
            })
        }
        RecoveryCommand::Finish(FileArguments { file, node }) => {
            let recovery: Recovery = read_json(&file)?;
            let configuration = (node.open_node()?.finish_recovery(&recovery))
                .with_context(|| format!("cannot finish {}", file.display()))?;
            let epoch = configuration.get_current_epoch();
            print_text(&match recovery.change {
                Some(_) => format!(
                    "Epoch {} begins after height {}. Next: start the survivors and the new nodes",
                    epoch.number,
                    epoch.get_base_height()
                ),
                None => {
                    "The pending change is certified. Next: `recovery seal` on each survivor again".to_owned()
                }
            })
        }
    }
}

/// Creates `output`, unless an earlier run of the step has written the same.
fn write_output(output: &Path, value: &impl Serialize) -> Result<()> {
    if !read_bytes(output).is_ok_and(|content| content == encode_json(value)) {
        check_absent(output)?;
        write_json(output, value)?;
    }
    Ok(())
}

/// Fails if the stopped node of `config` and the ready nodes form a quorum.
#[tokio::main(flavor = "current_thread")]
async fn check_quorum_lost(config: &NodeConfig, configuration: &Configuration) -> Result<()> {
    let mut addresses = config.load_addresses()?.rpc;
    for node in configuration.list_addresses() {
        addresses.entry(node.key).or_insert_with(|| node.address.clone());
    }
    let statuses = request_statuses(addresses, &configuration.settlement_nodes, STATUS_TIMEOUT).await?;
    let ready_count = statuses.values().filter(|status| status.is_ready).count();
    ensure!(
        ready_count + 1 < SETTLEMENT_QUORUM,
        "{ready_count} other settlement nodes are ready, so the ledger needs no recovery; start {} again",
        config.name
    );
    Ok(())
}

fn describe_recovery(configuration: &Configuration, recovery: &Recovery) -> String {
    match &recovery.change {
        Some(signed) => describe_change(configuration, &signed.change),
        None => format!(
            "The ledger has halted at height {} in the middle of a change, and this file only certifies that change.",
            recovery.parent.height
        ),
    }
}

fn propose_recovery(
    layout: &Layout,
    seal_files: &[PathBuf],
    new_names: &[String],
    output: &Path,
    is_loss_accepted: bool,
) -> Result<()> {
    let mut configuration = read_configuration(layout.get_genesis_file())?;
    let seals = seal_files.iter().map(read_json).collect::<Result<Vec<Seal>, _>>()?;
    let new_nodes =
        new_names.iter().map(|name| read_node(layout, name, Role::Settlement)).collect::<Result<_>>()?;
    let recovery = Recovery::propose(&mut configuration, &seals, new_nodes, is_loss_accepted)?;
    write_output(output, &recovery)?;
    let next_step = match recovery.change {
        Some(_) => format!("`recovery approve` by {} operators", configuration.operators.threshold),
        None => "`recovery sign` on each survivor".to_owned(),
    };
    print_text(&format!(
        "{}\nWrote {}. Next: {next_step}",
        describe_recovery(&configuration, &recovery),
        output.display()
    ))
}

fn approve_recovery(arguments: &SignArguments) -> Result<()> {
    let mut recovery: Recovery = read_json(&arguments.file)?;
    let mut configuration = read_configuration(&arguments.genesis)?;
    let operator_key = SigningKey::from_secret(&read_key_file(&arguments.key)?);
    (recovery.verify(&mut configuration).and_then(|()| recovery.approve(&configuration, &operator_key)))
        .with_context(|| format!("cannot approve {}", arguments.file.display()))?;
    arguments.request_confirmation(&describe_recovery(&configuration, &recovery))?;
    write_json(&arguments.file, &recovery)?;
    let approval_count = recovery.change.map_or(0, |signed| signed.signatures.len());
    print_text(&format!("Approved by {approval_count} of {} operators", configuration.operators.threshold))
}
