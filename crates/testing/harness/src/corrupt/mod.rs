//! Three colluding instruction members that claim trades at losing quotes.
//!
//! Two of them give their key shares to the third, which runs the production core and beside it a forger. The forger
//! proves and signs the trade of an auction's runner-up. That instruction is valid,
//! since both owners signed it, so the ledger accepts it if it arrives before the honest one. Only a challenge can
//! stop it: no decision certificate covers it, so nobody can defend it.
//!
//! A losing quote has no funding and reaches no instruction member, so the auction's coordinator awards it too,
//! discloses it, and delays the honest decision.

mod forgery;
mod leak;
mod node;

use std::{
    fs::File,
    io::BufReader,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use vireo_crypto::Digest;
use vireo_protocol::{
    Nullifier, VenueId,
    limits::{INSTRUCTION_THRESHOLD, VENUE_COMMITTEE_SIZE},
};
use vireo_runtime::NodeConfig;

pub(crate) use self::{leak::run_leaking_node, node::run_forging_node};
use crate::{
    faults::CounterFile,
    network::{Layout, NodeId},
};

/// The colluding members' indexes in their quorum. The first runs the forger.
pub const CORRUPT_MEMBER_INDEXES: [usize; INSTRUCTION_THRESHOLD] = [6, 5, 4];

/// A forged claim that the ledger has accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FalseClaim {
    pub venue: VenueId,
    pub nullifier: Nullifier,
    pub trade_digest: Digest,
    pub height: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ForgerConfig {
    venue: VenueId,
    key_share_files: Vec<PathBuf>,
    /// A [`CounterFile`] with the number of false claims that the ledger is to accept in total.
    target_count_file: PathBuf,
    /// One [`FalseClaim`] a line, appended by the node.
    claims_file: PathBuf,
    /// One forged batch a line, appended before its submission, since the ledger can execute it after a restart of the node.
    batches_file: PathBuf,
}

impl ForgerConfig {
    fn read_claims(&self) -> Result<Vec<FalseClaim>> {
        read_json_lines(&self.claims_file)
    }
}

/// Stops at a line that is still being written.
fn read_json_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    Ok(serde_json::Deserializer::from_reader(BufReader::new(file))
        .into_iter()
        .map_while(Result::ok)
        .collect())
}

/// The harness's control of one venue's forger.
pub(crate) struct Forger {
    config: ForgerConfig,
    target_count: CounterFile,
}

impl Forger {
    /// Creates the forger's files in `directory`. It forges nothing until it has a target count.
    pub fn create(layout: &Layout, venue: VenueId, directory: &Path) -> Result<Self> {
        let get_key_share_file = |index| {
            let name = NodeId::Instruction(venue.into(), index).to_string();
            let config = NodeConfig::load(layout.get_config_file(&name))?;
            config.key_share_file.with_context(|| format!("{name} has no key_share_file"))
        };
        let config = ForgerConfig {
            venue,
            key_share_files: CORRUPT_MEMBER_INDEXES
                .into_iter()
                .map(get_key_share_file)
                .collect::<Result<_>>()?,
            target_count_file: directory.join(format!("venue-{venue}-false-claim-target")),
            claims_file: directory.join(format!("venue-{venue}-false-claims.jsonl")),
            batches_file: directory.join(format!("venue-{venue}-forged-batches.jsonl")),
        };
        File::create_new(&config.claims_file)?;
        File::create_new(&config.batches_file)?;
        Ok(Self { target_count: CounterFile::create(&config.target_count_file)?, config })
    }

    /// Returns the forger's node, and the decision nodes, any of which may coordinate.
    pub fn list_node_names(&self) -> Vec<String> {
        let venue = self.config.venue.into();
        let coordinators = (0..VENUE_COMMITTEE_SIZE).map(|index| NodeId::Decision(venue, index));
        coordinators
            .chain([NodeId::Instruction(venue, CORRUPT_MEMBER_INDEXES[0])])
            .map(|id| id.to_string())
            .collect()
    }

    pub fn get_config(&self) -> &ForgerConfig {
        &self.config
    }

    /// Makes the node forge until the ledger has accepted `count` of its claims in total.
    pub fn set_target_count(&self, count: u64) -> Result<()> {
        Ok(self.target_count.write_value(count.try_into()?)?)
    }

    pub fn read_claims(&self) -> Result<Vec<FalseClaim>> {
        self.config.read_claims()
    }
}
