//! Runs a gateway as a process.

use std::sync::Arc;

use anyhow::Context;
use vireo_market::Market;
use vireo_runtime::{NodeConfig, read_json, read_secret_json, run_node};

use crate::{GatewayCore, api::MembersFile};

/// Runs the gateway that `config` describes until SIGTERM.
pub fn run_gateway_node(config: &NodeConfig) -> anyhow::Result<()> {
    let market: Market = read_json(config.market_file.as_ref().context("a gateway requires market_file")?)?;
    let members: MembersFile =
        read_secret_json(config.members_file.as_ref().context("a gateway requires members_file")?)?;
    let api_keys: Vec<_> = members.list_api_keys().collect();
    run_node(config, api_keys, |node| GatewayCore::new(node, Arc::new(market), members))
}
