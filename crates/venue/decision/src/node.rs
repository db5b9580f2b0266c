//! Runs a decision node as a process.

use std::sync::Arc;

use vireo_market_sync::{Joining, MarketFollower, UpdatesFile};
use vireo_protocol::Configuration;
use vireo_runtime::{NodeConfig, NodeContext, run_node};

use crate::DecisionCore;

/// Runs the decision node that `config` describes until the process is told to stop.
pub fn run_decision_node(config: &NodeConfig) -> anyhow::Result<()> {
    let (store, market) = UpdatesFile::open(config)?;
    let market = Arc::new(market);
    let spare_updates = UpdatesFile::read_spare_updates(config)
        .inspect_err(|error| tracing::warn!("ignoring the market updates beside market_file: {error:#}"))
        .unwrap_or_default();
    let trusted_peers: Vec<_> =
        market.get_gateways().iter().copied().chain(config.drop_copy_keys.clone()).collect();
    run_node(config, trusted_peers, |NodeContext { configuration, signing_key, seed, entries, .. }| {
        let own_key = signing_key.get_public_key();
        let joining_seed = seed.clone();
        let (drop_copy_directory, reader_keys) =
            (config.data_directory.join("drop-copy"), config.drop_copy_keys.clone());
        let create_core = move |configuration: &Arc<Configuration>, entries: Vec<Vec<u8>>| {
            let core = DecisionCore::new(
                configuration.clone(),
                market.clone(),
                signing_key.clone(),
                &seed,
                entries,
            )?
            .with_drop_copy(drop_copy_directory.clone(), reader_keys.clone());
            anyhow::Ok(
                MarketFollower::new(core, market.clone(), store.clone(), own_key, &seed)
                    .with_signing_key(signing_key.clone())
                    .with_spare_updates(spare_updates.clone()),
            )
        };
        if configuration.find_slot(&own_key).is_some() {
            return Ok(Joining::from_core(create_core(&configuration, entries.collect())?));
        }
        tracing::info!(key = %own_key, "waiting for a change that gives this key a slot");
        let entries: Vec<_> = entries.collect();
        Ok(Joining::new(configuration, &joining_seed, move |configuration| {
            configuration.find_slot(&own_key)?;
            create_core(configuration, entries.clone())
                .inspect_err(|error| tracing::error!("cannot start: {error}"))
                .ok()
        }))
    })
}
