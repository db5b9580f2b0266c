//! The node of a custodian or cash agent, which signs deposits, withdrawals and bond top-ups.

pub mod api;
mod book;
mod client;
mod node;
mod operation;
mod pending;
mod released_log;
mod requests;
mod signer;

use std::sync::Arc;

use anyhow::Context;
pub use client::{IssuerClient, IssuerClientError};
pub use node::IssuerCore;
use vireo_market_sync::{MarketFollower, UpdatesFile};
use vireo_runtime::{NodeConfig, NodeContext, run_node};

pub fn run_issuer_node(config: &NodeConfig) -> anyhow::Result<()> {
    let (store, market) = UpdatesFile::open(config)?;
    let market = Arc::new(market);
    let operator = config.operator_key.context("role issuer requires operator_key")?;
    run_node(config, [operator], |context| {
        let NodeContext { secret, signing_key, configuration, seed, entries, .. } = context;
        let core = IssuerCore::new(&secret, configuration, market.clone(), operator, &seed, entries)?;
        Ok(MarketFollower::new(core, market, store, signing_key.get_public_key(), &seed))
    })
}
