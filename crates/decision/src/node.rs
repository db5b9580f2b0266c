//! Runs a decision node as a process.

use std::sync::Arc;

use anyhow::Context;
use vireo_market::Market;
use vireo_runtime::{NodeConfig, read_json, run_node};

use crate::DecisionCore;

/// Runs the decision node that `config` describes until the process is told to stop.
pub fn run_decision_node(config: &NodeConfig) -> anyhow::Result<()> {
    let market_file = config.market_file.as_ref().context("role decision requires market_file")?;
    let market: Arc<Market> = Arc::new(read_json(market_file)?);
    let gateways: Vec<_> = market.members.iter().map(|member| member.gateway).collect();
    run_node(config, gateways, |context| {
        Ok(DecisionCore::new(context.genesis, market, context.signing_key, &context.seed, context.entries)?)
    })
}
