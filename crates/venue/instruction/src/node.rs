//! Runs an instruction node as a process.

use std::sync::Arc;

use anyhow::{Context, ensure};
use vireo_crypto::PublicKey;
use vireo_market_sync::Joining;
use vireo_protocol::Configuration;
use vireo_runtime::{NodeConfig, NodeContext, run_node};

use crate::{InstructionCore, KeyShare};

/// Runs an instruction node until SIGTERM. It waits for its slot, if no change has given it that yet.
pub fn run_instruction_node(config: &NodeConfig) -> anyhow::Result<()> {
    let path = config.key_share_file.clone().context("role instruction requires key_share_file")?;
    ensure!(!KeyShare::load_all(&path)?.is_empty(), "key_share_file {} does not exist", path.display());
    let find_key_share = move |group_key: &PublicKey| {
        let shares = KeyShare::load_all(&path).inspect_err(|error| tracing::error!("{error}")).ok()?;
        shares.into_iter().find(|share| share.get_group_key() == *group_key)
    };
    run_node(config, [], |NodeContext { configuration, signing_key, seed, .. }| {
        let (node_key, core_seed) = (signing_key.get_public_key(), seed.clone());
        let create_core = move |configuration: &Arc<Configuration>| {
            let Some(venue) =
                configuration.venues.iter().find(|venue| venue.instruction_nodes.contains(&node_key))
            else {
                return Ok(None);
            };
            let Some(key_share) = find_key_share(&venue.instruction_key) else {
                tracing::warn!(group_key = %venue.instruction_key, "this member has no share of the venue's group key");
                return Ok(None);
            };
            let core = InstructionCore::new(configuration.clone(), node_key, key_share, &core_seed)?;
            anyhow::Ok(Some(core.with_key_share_source(find_key_share.clone())))
        };
        if let Some(core) = create_core(&configuration)? {
            return Ok(Joining::from_core(core));
        }
        tracing::info!(key = %node_key, "waiting for a change that gives this key a slot and names its group key");
        Ok(Joining::new(configuration, &seed, move |configuration| {
            create_core(configuration).inspect_err(|error| tracing::error!("cannot start: {error}")).ok()?
        }))
    })
}
