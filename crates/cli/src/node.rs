//! The subcommands that run as one node.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use vireo_ceremony::check_test_network;
use vireo_commands::{console::start_hosted_console, node::NodeArguments};
use vireo_gateway::front_end::{FrontEnd, Protocol};
use vireo_harness::faults::NodeFaults;
use vireo_runtime::{NodeConfig, Role, SystemClock, WallClock};

#[derive(clap::Args)]
pub struct FaultyNodeArguments {
    #[command(flatten)]
    node: NodeArguments,
    /// The file that describes the node's faults
    #[arg(long, value_name = "FILE")]
    faults: PathBuf,
}

pub fn run_node(arguments: &NodeArguments) -> Result<()> {
    run_role(&arguments.initialize_node()?, Arc::new(SystemClock))
}

pub fn run_faulty_node(arguments: &FaultyNodeArguments) -> Result<()> {
    let config = arguments.node.initialize_process()?;
    check_test_network(&config, "a faulty node")?;
    NodeFaults::run_node(&arguments.faults, config, run_role)
}

fn run_role(config: &NodeConfig, clock: Arc<dyn WallClock>) -> Result<()> {
    let _console = start_hosted_console(config)?;
    match config.role {
        Role::Settlement => vireo_settlement::run_settlement_node(config, clock),
        Role::Decision => vireo_decision::run_decision_node(config),
        Role::Gateway => vireo_gateway::run_gateway_node(config, serve_front_end),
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
