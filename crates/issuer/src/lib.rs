//! The node of a custodian or cash agent, which signs deposits, withdrawals and bond top-ups.

pub mod api;
mod book;
mod client;
mod node;

use std::sync::Arc;

use anyhow::Context;
pub use client::{IssuerClient, IssuerClientError};
pub use node::IssuerCore;
use vireo_runtime::{NodeConfig, read_json, run_node};

pub fn run_issuer_node(config: &NodeConfig) -> anyhow::Result<()> {
    let market =
        Arc::new(read_json(config.market_file.as_ref().context("role issuer requires market_file")?)?);
    let operator = config.operator_key.context("role issuer requires operator_key")?;
    run_node(config, [operator], |context| {
        IssuerCore::new(&context.secret, context.genesis, market, operator, &context.seed, context.entries)
    })
}
