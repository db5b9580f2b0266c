//! The subcommands that run as one node.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_gateway::front_end::{FrontEnd, Protocol};
use vireo_harness::{faults::NodeFaults, network::exit_with_parent};
use vireo_instruction::{KeyGenerationConfig, run_key_generation};
use vireo_runtime::{NodeConfig, Role, SystemClock, WallClock, initialize_node_process};

const KEY_GENERATION_TIMEOUT: Duration = Duration::from_secs(100);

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

#[derive(clap::Args)]
pub struct KeyGenerationArguments {
    #[command(flatten)]
    node: NodeArguments,
    /// The node keys of the quorum, in genesis order
    #[arg(long, value_delimiter = ',', required = true)]
    participants: Vec<PublicKey>,
}

impl NodeArguments {
    fn initialize_process(&self) -> Result<NodeConfig> {
        self.parent_id.map_or(Ok(()), exit_with_parent)?;
        let config = NodeConfig::load(&self.config)?;
        initialize_node_process(&config)?;
        Ok(config)
    }
}

pub fn run_node(arguments: &NodeArguments) -> Result<()> {
    run_role(&arguments.initialize_process()?, Arc::new(SystemClock))
}

pub fn run_faulty_node(arguments: &FaultyNodeArguments) -> Result<()> {
    NodeFaults::run_node(&arguments.faults, arguments.node.initialize_process()?, run_role)
}

fn run_role(config: &NodeConfig, clock: Arc<dyn WallClock>) -> Result<()> {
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

#[tokio::main(flavor = "current_thread")]
pub async fn generate_key_share(arguments: &KeyGenerationArguments) -> Result<()> {
    let config = arguments.node.initialize_process()?;
    let participants = arguments.participants.as_slice();
    let group_key = run_key_generation(KeyGenerationConfig {
        signing_key: SigningKey::from_secret(&config.load_secret()?),
        listen_address: config.listen_address,
        members: participants
            .try_into()
            .with_context(|| format!("expected 7 participants, got {}", participants.len()))?,
        addresses: config.load_addresses()?.rpc,
        key_share_file: config.key_share_file.context("the configuration has no key_share_file")?,
        timeout: KEY_GENERATION_TIMEOUT,
    })
    .await?;
    println!("{group_key}");
    Ok(())
}
