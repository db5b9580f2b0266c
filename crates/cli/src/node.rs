//! The subcommands that run as one node.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use vireo_deployment::exit_with_parent;
use vireo_gateway::front_end::{FrontEnd, Protocol};
use vireo_harness::faults::NodeFaults;
use vireo_runtime::{NodeConfig, Role, SystemClock, WallClock, initialize_node_process};

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Exit when the parent process, which has this id, dies
    #[arg(long, hide = true)]
    parent_id: Option<i32>,
}

#[derive(clap::Args)]
pub struct FaultyNodeArguments {
    #[command(flatten)]
    node: NodeArguments,
    /// The file that describes the node's faults
    #[arg(long, value_name = "FILE")]
    faults: PathBuf,
}

impl NodeArguments {
    pub fn initialize_process(&self) -> Result<NodeConfig> {
        self.parent_id.map_or(Ok(()), exit_with_parent)?;
        let config = NodeConfig::load(&self.config)?;
        initialize_node_process(&config)?;
        Ok(config)
    }
}

pub fn run_node(arguments: &NodeArguments) -> Result<()> {
    let config = arguments.initialize_process()?;
    config.check_files(&arguments.config)?;
    run_role(&config, Arc::new(SystemClock))
}

pub fn run_faulty_node(arguments: &FaultyNodeArguments) -> Result<()> {
    NodeFaults::run_node(&arguments.faults, arguments.node.initialize_process()?, run_role)
}

fn run_role(config: &NodeConfig, clock: Arc<dyn WallClock>) -> Result<()> {
    let _console = crate::console::start_hosted_console(config)?;
    match config.role {
        Role::Settlement => vireo_settlement::run_settlement_node(config, clock),
        Role::Decision => vireo_decision::run_decision_node(config),
        Role::Gateway => vireo_gateway::run_gateway_node(config, serve_front_end),
        Role::Instruction => vireo_instruction::run_instruction_node(config),
        Role::Issuer => vireo_issuer::run_issuer_node(config),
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
