//! Writes the state after one certified block to the tables, and loads it again.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use vireo_ledger_rules::{Claim, LedgerState, SetHash, StateTree};
use vireo_protocol::{CertifiedHeader, Configuration, StateKey};
use vireo_runtime::LogPosition;

use crate::{
    backfill::BackfillProgress,
    cache::Changes,
    entry::Format,
    error::{Result, StoreError},
    history::History,
    tables::{ONLY_KEY, Table, Tables, WriteBatch},
};

/// The keys of [`Table::Summary`]. The format has its own row, so that it decodes in every version.
const FORMAT_KEY: u8 = 0;
pub(crate) const SUMMARY_KEY: u8 = 1;

/// Identifies the block whose state the tables hold.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct CheckpointSummary {
    pub certificate: CertifiedHeader,
    pub set_hash: SetHash,
    /// The log entry after which replay starts.
    pub replay_position: LogPosition,
}

/// The last block whose rows the permanent tree holds. After a crash it can be later than the checkpoint's.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent {
    pub height: u64,
    /// The log entry that the log must reach, or it is older than the tables.
    pub synced_position: LogPosition,
}

impl Extent {
    pub fn load(tables: &Tables) -> Result<Option<Self>> {
        tables.get_row(Table::Extent, &ONLY_KEY)
    }

    pub fn add_row(&self, batch: &mut WriteBatch) {
        batch.insert(Table::Extent, &ONLY_KEY, self);
    }
}

impl CheckpointSummary {
    pub fn add_rows(&self, format: Format, batch: &mut WriteBatch) {
        batch.insert(Table::Summary, &FORMAT_KEY, &format);
        batch.insert(Table::Summary, &SUMMARY_KEY, self);
    }
}

/// The changes between two checkpoints.
pub(crate) struct Checkpoint {
    pub format: Format,
    pub summary: CheckpointSummary,
    pub extent: Extent,
    pub changes: Changes,
    pub tree: StateTree,
    /// The height of the previous checkpoint, or zero.
    pub previous_height: u64,
    /// The entries of the state tree that the tables hold.
    pub previous_tree: StateTree,
}

impl Checkpoint {
    pub fn write(self, tables: &Tables, history: &RwLock<History>) -> Result<()> {
        let mut batch = WriteBatch::default();
        self.summary.add_rows(self.format, &mut batch);
        if Extent::load(tables)?.is_none_or(|extent| extent.height < self.extent.height) {
            self.extent.add_row(&mut batch);
        }
        // The salt exists from rules 2 on. Under rules 1, the tables keep the bytes of release 0.1.
        let first_height = self.tree.get_value(&StateKey::Salt).map(|_| self.previous_height + 1);
        self.changes.add_rows(first_height, &mut batch);
        for entry in self.tree.list_changes_since(&self.previous_tree) {
            batch.insert(Table::State, &entry.0, &entry);
        }
        history
            .read()
            .add_rows(self.previous_height + 1..=self.summary.certificate.header.height, &mut batch);
        tables.write_batch(batch)
    }
}

/// The part of a checkpoint that stays in memory.
pub(crate) struct LoadedCheckpoint {
    pub summary: Option<CheckpointSummary>,
    pub state: LedgerState,
    pub claims: Vec<Arc<Claim>>,
    pub backfill: BackfillProgress,
}

impl LoadedCheckpoint {
    /// Loads the latest checkpoint, or the state at genesis if there is none.
    pub fn load(tables: &Tables, configuration: &Configuration) -> Result<Self> {
        let Some(format) = tables.get_row::<Format>(Table::Summary, &FORMAT_KEY)? else {
            return Ok(Self {
                summary: None,
                state: LedgerState::from_genesis(configuration),
                claims: Vec::new(),
                backfill: BackfillProgress::default(),
            });
        };
        format.check(configuration)?;
        let summary: CheckpointSummary = tables
            .get_row(Table::Summary, &SUMMARY_KEY)?
            .ok_or_else(|| StoreError::Corrupt("the tables have no checkpoint summary".to_owned()))?;
        let (header, set_hash) = (summary.certificate.header, summary.set_hash.clone());
        if Extent::load(tables)?.is_none_or(|extent| extent.height < header.height) {
            return Err(StoreError::Corrupt(format!(
                "the nullifiers are older than the checkpoint at height {}",
                header.height
            )));
        }
        let tree = StateTree::default().update(tables.list_values(Table::State)?);
        if (tree.get_root(), set_hash.compute_digest()) != (header.state_root, header.set_digest) {
            let message = format!("the checkpoint at height {} does not match its header", header.height);
            return Err(StoreError::Corrupt(message));
        }
        Ok(Self {
            summary: Some(summary),
            state: LedgerState { header, tree, set_hash },
            claims: tables.list_values(Table::Claims)?,
            backfill: BackfillProgress::load(tables)?,
        })
    }
}
