//! The executable of a settlement firm. It links no crate that sees plaintext, and no test tooling.

use std::{path::Path, process::ExitCode, sync::Arc, time::Instant};

use anyhow::{Result, ensure};
use clap::{Parser, Subcommand};
use vireo_commands::{
    VERSION,
    backup::{self, BackupCommand},
    ceremony::{CeremonyArguments, NodeStep},
    change::{ChangeFile, SignArguments, describe_change},
    console::{ConsoleArguments, run_console, start_hosted_console},
    network::{ControlCommand, DirectoryArgument, print_start_summary, run_until_interrupted},
    node::NodeArguments,
    output::{INVALID_INPUT_STATUS, InvalidArgument, print_text},
    recovery,
};
use vireo_crypto::{PublicKey, Secret};
use vireo_deployment::Network;
use vireo_genesis::{CeremonyError, Layout, PlaintextRoles};
use vireo_identity::EncryptionKey;
use vireo_protocol::{ChangeAction, SignedChange};
use vireo_runtime::{Role, SystemClock, read_json};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A settlement node of a Vireo network, and the commands of the firm that runs it
#[derive(Parser)]
#[command(name = "vireo-settlement", version = VERSION.as_str())]
enum Command {
    /// Take a settlement firm's steps in the creation of a network
    Ceremony(CeremonyArguments<NodeStep>),
    /// Run one settlement node until SIGTERM
    Node(NodeArguments),
    /// Start, inspect, restart or stop the nodes of a directory
    #[command(subcommand)]
    Network(NetworkCommand),
    /// Sign a change of a running network
    #[command(subcommand)]
    Change(ChangeCommand),
    /// Serve the read-only web console of a network until SIGTERM
    Console(ConsoleArguments),
    /// Back up or restore the data or the keys of a node
    #[command(subcommand)]
    Backup(BackupCommand),
    /// Restart a ledger that has lost more than five settlement disks, as docs/operating/recovery.md describes
    #[command(subcommand)]
    Recovery(recovery::RecoveryCommand),
}

#[derive(Subcommand)]
enum NetworkCommand {
    /// Start the directory's nodes, and return once they are ready
    Up(DirectoryArgument),
    #[command(flatten)]
    Control(ControlCommand),
}

#[derive(Subcommand)]
enum ChangeCommand {
    /// Show what a change does, and add an operator's signature to its file. It needs no network
    Sign(SignArguments),
}

fn create_role_error(role: Role) -> CeremonyError {
    CeremonyError::from_option("role", format!("{role} requires the vireo executable"))
}

struct NoPlaintextRoles;

impl PlaintextRoles for NoPlaintextRoles {
    fn derive_encryption_key(_: &Secret) -> Result<EncryptionKey, CeremonyError> {
        Err(create_role_error(Role::Issuer))
    }

    fn create_gateway_files(_: &Layout, _: &str, _: &Path, _: PublicKey) -> Result<(), CeremonyError> {
        Err(create_role_error(Role::Gateway))
    }
}

fn run_ceremony_step(CeremonyArguments { directory, command }: CeremonyArguments<NodeStep>) -> Result<()> {
    if let NodeStep::CreateNode { role, .. } = command {
        ensure!(role == Role::Settlement, create_role_error(role));
    }
    print_text(&command.run::<NoPlaintextRoles>(&Layout::create(&directory)?)?)
}

fn run_node(arguments: &NodeArguments) -> Result<()> {
    let config = arguments.initialize_node()?;
    ensure!(config.role == Role::Settlement, create_role_error(config.role));
    let _console = start_hosted_console(&config)?;
    vireo_settlement::run_settlement_node(&config, Arc::new(SystemClock))
}

#[tokio::main(flavor = "current_thread")]
async fn run_network_command(command: NetworkCommand) -> Result<ExitCode> {
    let start_nodes = async |directory: &Path| {
        let started_at = Instant::now();
        let network = Network::start_detached(directory, &std::env::current_exe()?).await?;
        print_start_summary(&network, "Started this directory's nodes", started_at)
    };
    match command {
        NetworkCommand::Up(location) => {
            run_until_interrupted(start_nodes(&location.directory)).await.map(|()| ExitCode::SUCCESS)
        }
        NetworkCommand::Control(command) => {
            if let ControlCommand::Restart(location) = &command {
                // This executable could stop such a node, but not start it.
                for usage in Network::attach(&location.directory)?.measure_usage() {
                    ensure!(
                        usage.process_id.is_none() || usage.role == Role::Settlement,
                        create_role_error(usage.role)
                    );
                }
            }
            command.run().await
        }
    }
}

fn sign_change(arguments: &SignArguments) -> Result<()> {
    let ChangeFile::<serde_json::Value> { change, signatures, market_update, .. } =
        read_json(&arguments.file)?;
    ensure!(
        market_update.is_none() && !matches!(change.action, ChangeAction::ChangeMarket { .. }),
        "{} changes the market, so it must be withheld from settlement firms, and signed with the vireo executable",
        arguments.file.display()
    );
    let signed = SignedChange { change, signatures };
    let (configuration, signing_key) = arguments.check_change(&signed)?;
    arguments.confirm_and_sign(
        &describe_change(&configuration, &signed.change),
        &signing_key,
        signed,
        market_update,
    )
}

fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Ceremony(arguments) => run_ceremony_step(arguments)?,
        Command::Node(arguments) => run_node(&arguments)?,
        Command::Network(command) => return run_network_command(command),
        Command::Change(ChangeCommand::Sign(arguments)) => sign_change(&arguments)?,
        Command::Console(arguments) => run_console(&arguments)?,
        Command::Recovery(command) => recovery::run_command(command)?,
        Command::Backup(command) => backup::run_command(
            command,
            |config, _| Err(create_role_error(config.role).into()),
            |_, _| Ok(()),
            |config, _, _| Err(create_role_error(config.role).into()),
        )?,
    }
    Ok(ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    vireo_commands::run_with_backend(|| {
        let result = run_command(Command::parse());
        vireo_runtime::close_log();
        result.unwrap_or_else(|error| {
            vireo_commands::print_diagnostic!("error: {error:#}");
            if error.is::<InvalidArgument>() { INVALID_INPUT_STATUS.into() } else { ExitCode::FAILURE }
        })
    })
}
