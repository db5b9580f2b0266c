//! The file that holds the market updates which a node or a directory has applied.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, hash};
use vireo_market::{
    CommittedUpdate, Market, MarketUpdate, PricePublication, ScheduledRoll, list_market_commitments,
};
use vireo_protocol::Configuration;
use vireo_runtime::{
    FormatVersion, NodeConfig, encode_json, read_json, read_secret_json, write_private_file,
};

pub const UPDATES_FILE: &str = "market-updates.json";
const RECOVERY_ADVICE: &str = "delete the file, and then restart its node or run `vireo market fetch`";

pub trait MarketStore {
    /// Returns once a restart would recover `market`.
    fn save_market(&mut self, market: &Market) -> anyhow::Result<()>;
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Content {
    version: FormatVersion<1>,
    updates: Vec<CommittedUpdate>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    scheduled_rolls: Vec<ScheduledRoll>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    publication: Option<Arc<PricePublication>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    staged_updates: Vec<MarketUpdate>,
    /// From [`compute_checksum`]. An earlier release wrote none.
    #[serde(default)]
    checksum: Option<Digest>,
}

/// The publication and the staged updates need none, since each is verified before it is applied.
fn compute_checksum(updates: &[CommittedUpdate], rolls: &[ScheduledRoll]) -> Digest {
    let rolls = Vec::from_iter(rolls.iter().map(|roll| (roll.update_count, roll.ledger_time_ms)));
    hash("vireo/market-updates-file", &(updates, rolls))
}

/// The updates and scheduled rolls since the start of the network, and the latest price publication. A market file itself is never written again.
#[derive(Clone)]
pub struct UpdatesFile(PathBuf);

impl UpdatesFile {
    pub fn in_directory(directory: &Path) -> Self {
        Self(directory.join(UPDATES_FILE))
    }

    /// Returns the file in the node's data directory, with the market that the node had when it stopped.
    pub fn open(config: &NodeConfig) -> anyhow::Result<(Self, Market)> {
        let market_file = config
            .market_file
            .as_ref()
            .with_context(|| format!("role {} requires market_file", config.role))?;
        let file = Self::in_directory(&config.data_directory);
        let market = file.update_market(read_json(market_file)?)?;
        Ok((file, market))
    }

    /// Returns the unverified updates in the file beside the market file, if the node has no file of its own.
    pub fn read_spare_updates(config: &NodeConfig) -> anyhow::Result<Vec<MarketUpdate>> {
        let path = config.market_file.as_ref().map(|path| path.with_file_name(UPDATES_FILE));
        let is_empty = !Self::in_directory(&config.data_directory).0.exists();
        let Some(path) = path.filter(|path| is_empty && path.exists()) else { return Ok(Vec::new()) };
        let Content { updates, .. } = read_secret_json(&path)?;
        Ok(updates.into_iter().map(|committed| committed.update).collect())
    }

    /// Applies the updates, the rolls and the publication that `market` lacks. An absent file holds none.
    pub fn update_market(&self, market: Market) -> anyhow::Result<Market> {
        if !self.0.exists() {
            return Ok(market);
        }
        let (Content { updates, scheduled_rolls, publication, staged_updates, checksum, .. }, path) =
            (read_secret_json(&self.0)?, self.0.display());
        ensure!(
            checksum.is_none_or(|checksum| checksum == compute_checksum(&updates, &scheduled_rolls)),
            "{path} is damaged: its checksum does not match; {RECOVERY_ADVICE}"
        );
        ensure!(
            updates.iter().zip(&market.history.updates).all(|(saved, applied)| saved == applied),
            "{path} holds the updates of another market"
        );
        let mut market = market.replay_history(&updates, &scheduled_rolls);
        staged_updates.into_iter().for_each(|update| market.stage_update(update));
        let update_count = updates.len() as u64;
        Ok(publication
            .and_then(|publication| market.restore_publication(publication, update_count))
            .unwrap_or(market))
    }
}

impl MarketStore for UpdatesFile {
    fn save_market(&mut self, market: &Market) -> anyhow::Result<()> {
        Ok(write_private_file(&self.0, &encode_updates(market))?)
    }
}

/// Returns the content of the [`UpdatesFile`] from which `market` is recovered.
pub fn encode_updates(market: &Market) -> Vec<u8> {
    encode_json(&Content {
        version: FormatVersion,
        updates: market.history.updates.clone(),
        scheduled_rolls: market.history.scheduled_rolls.clone(),
        publication: market.history.publication.clone(),
        staged_updates: market.history.staged_updates.clone(),
        checksum: Some(compute_checksum(&market.history.updates, &market.history.scheduled_rolls)),
    })
}

/// Reads a market file, and applies the [`UpdatesFile`] beside it.
pub fn read_market(market_file: &Path) -> anyhow::Result<Market> {
    UpdatesFile(market_file.with_file_name(UPDATES_FILE)).update_market(read_json(market_file)?)
}

/// Fails if an update of `market` differs from the one that `configuration` commits to.
pub fn check_committed_updates(market: &Market, configuration: &Configuration) -> anyhow::Result<()> {
    let commitments = list_market_commitments(configuration);
    for (index, (saved, commitment)) in market.history.updates.iter().zip(commitments).enumerate() {
        ensure!(
            (saved.update.compute_digest(), saved.ledger_time_ms) == commitment,
            "market update {} in {UPDATES_FILE} is not the one on the ledger, so that file is damaged or of another \
             network; {RECOVERY_ADVICE}",
            index + 1
        );
    }
    Ok(())
}
