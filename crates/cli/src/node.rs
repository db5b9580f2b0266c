//! The subcommands that run as one node.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Result, ensure};
use vireo_ceremony::check_test_network;
use vireo_commands::{console::start_hosted_console, node::NodeArguments};
use vireo_gateway::front_end::{FrontEnd, Protocol};
use vireo_harness::faults::NodeFaults;
use vireo_replication::StartMode;
use vireo_runtime::{NodeConfig, Role, SystemClock, WallClock};

#[derive(clap::Args)]
pub struct StartArguments {
    #[command(flatten)]
    node: NodeArguments,
    /// Run a gateway's replica without its two peers. The gateway loses what this disk lacks, and the peers move their data
    /// aside when they return. Use it for one start only, while both peers are stopped
    #[arg(long)]
    start_alone: bool,
}

#[derive(clap::Args)]
pub struct FaultyNodeArguments {
    #[command(flatten)]
    node: NodeArguments,
    /// The file that describes the node's faults
    #[arg(long, value_name = "FILE")]
    faults: PathBuf,
}

pub fn run_node(arguments: &StartArguments) -> Result<()> {
    let config = arguments.node.initialize_node()?;
    ensure!(
        !arguments.start_alone || config.replica_index.is_some(),
        "--start-alone requires one of a gateway's three replicas, but {} has no replica_index",
        config.name
    );
    let start_mode = if arguments.start_alone { StartMode::Alone } else { StartMode::WithPeers };
    run_role(&config, Arc::new(SystemClock), start_mode)
}

pub fn run_faulty_node(arguments: &FaultyNodeArguments) -> Result<()> {
    let config = arguments.node.initialize_process()?;
    check_test_network(&config, "a faulty node")?;
    NodeFaults::run_node(&arguments.faults, config, |config, clock| {
        run_role(config, clock, StartMode::WithPeers)
    })
}

fn run_role(config: &NodeConfig, clock: Arc<dyn WallClock>, start_mode: StartMode) -> Result<()> {
    let _console = start_hosted_console(config)?;
    match config.role {
        Role::Settlement => vireo_settlement::run_settlement_node(config, clock),
        Role::Decision => vireo_decision::run_decision_node(config),
        Role::Gateway => vireo_gateway::run_gateway_node(config, start_mode, serve_front_end),
        Role::Instruction => vireo_instruction::run_instruction_node(config),
        Role::Issuer => vireo_issuer::run_issuer_node(config, async |front_end| {
            vireo_rest::serve_issuer(config, front_end).await
        }),
        Role::Quoter => vireo_harness::sandbox::run_quoter_node(config),
        Role::Challenger => vireo_harness::run_challenger_node(config),
    }
}

async fn serve_front_end(front_end: FrontEnd) -> Result<()> {
    match front_end.protocol {
        Protocol::Fix => vireo_fix::serve(front_end).await,
        Protocol::Rest => vireo_rest::serve(front_end).await,
    }
}
