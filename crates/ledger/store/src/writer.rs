//! Moves each block from executed to certified to readable to checkpointed, both live and during replay.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::AtomicU64},
    thread::JoinHandle,
};

use parking_lot::RwLock;
use vireo_ledger_rules::{ExecutedBlock, Ledger, LedgerState, StateTree};
use vireo_protocol::{CertifiedHeader, Configuration, Header, NetworkId};
use vireo_runtime::LogPosition;

use crate::{
    StoreOptions,
    cache::{Cache, Changes, IdSet, OpenClaims},
    checkpoint::{Checkpoint, CheckpointSummary, Extent, LoadedCheckpoint},
    entry::Format,
    error::{Result, StoreError},
    history::{BLOCK_OVERHEAD_BYTES, Block, BlockLocation, History},
    tables::Tables,
};

/// Execution waits for a running checkpoint once this many checkpoints' worth of changes have accumulated.
const MAX_CHECKPOINT_BACKLOG: usize = 3;

/// What the writer shares with readers.
pub(crate) struct SharedState {
    pub network_id: NetworkId,
    pub tables: Tables,
    pub history: RwLock<History>,
    pub claims: Arc<OpenClaims>,
    pub notes: Arc<IdSet>,
    pub record_counts: parking_lot::Mutex<crate::metrics::RecordCounts>,
    /// The header and the state tree of the latest executed block.
    pub executed: RwLock<(Header, StateTree)>,
    /// The height at which the store began. The blocks up to it are in the backfill's log.
    pub snapshot_height: u64,
    /// The last of those blocks that readers see.
    pub backfilled_height: AtomicU64,
}

/// A block in the log that readers do not see yet.
struct PendingBlock {
    executed: ExecutedBlock,
    record_bytes: usize,
    position: LogPosition,
    tree: StateTree,
}

/// Changes that wait for the certificate of their last block.
struct FrozenChanges {
    changes: Changes,
    state: LedgerState,
    /// Set once readers see that block.
    certificate: Option<(Arc<CertifiedHeader>, BlockLocation)>,
}

enum CheckpointStage {
    Idle,
    Frozen(Box<FrozenChanges>),
    Writing(JoinHandle<Result<()>>),
}

pub(crate) struct Writer {
    pub ledger: Ledger<Cache>,
    pub shared: Arc<SharedState>,
    options: StoreOptions,
    uncertified_blocks: VecDeque<PendingBlock>,
    /// Certified blocks that wait for a sync.
    unpublished_blocks: Vec<(Block, BlockLocation, StateTree)>,
    stage: CheckpointStage,
    /// The height and the state tree of the latest checkpoint that was started.
    checkpoint: (u64, StateTree),
}

impl Writer {
    pub fn new(
        configuration: Arc<Configuration>,
        options: StoreOptions,
        tables: Tables,
        loaded: LoadedCheckpoint,
    ) -> Self {
        let LoadedCheckpoint { summary, state, claims, backfill } = loaded;
        let stored_tree = summary.as_ref().map(|_| state.tree.clone()).unwrap_or_default();
        let cache = Cache::new(tables.clone(), claims);
        let shared = Arc::new(SharedState {
            network_id: *configuration.get_network_id(),
            record_counts: Default::default(),
            tables,
            history: RwLock::new(History::new(
                summary.map(|summary| summary.certificate),
                state.tree.clone(),
            )),
            claims: cache.claims.clone(),
            notes: cache.notes.clone(),
            snapshot_height: backfill.snapshot_height,
            backfilled_height: backfill.indexed_height.into(),
            executed: RwLock::new((state.header, state.tree.clone())),
        });
        Self {
            checkpoint: (state.header.height, stored_tree),
            ledger: Ledger::restore(configuration, cache, state),
            shared,
            options,
            uncertified_blocks: VecDeque::new(),
            unpublished_blocks: Vec::new(),
            stage: CheckpointStage::Idle,
        }
    }

    pub fn get_certified_height(&self) -> u64 {
        self.ledger.get_header().height - self.uncertified_blocks.len() as u64
    }

    pub fn list_uncertified_headers(&self) -> impl Iterator<Item = Header> {
        self.uncertified_blocks.iter().map(|block| block.executed.header)
    }

    /// Registers the block that the ledger has just executed or applied, and that the log holds at `position`.
    pub fn add_block(
        &mut self,
        executed: ExecutedBlock,
        record_bytes: usize,
        position: LogPosition,
    ) -> Result<()> {
        let tree = self.ledger.get_state().tree.clone();
        *self.shared.executed.write() = (executed.header, tree.clone());
        self.uncertified_blocks.push_back(PendingBlock { executed, record_bytes, position, tree });

        let changed_rows = self.ledger.get_storage().count_changed_rows();
        let is_backlogged =
            changed_rows >= MAX_CHECKPOINT_BACKLOG.saturating_mul(self.options.checkpoint_rows);
        if matches!(&self.stage, CheckpointStage::Writing(thread) if is_backlogged || thread.is_finished()) {
            self.finish_checkpoint()?;
        }
        let block_count = self.ledger.get_header().height - self.checkpoint.0;
        let is_due =
            changed_rows >= self.options.checkpoint_rows || block_count >= self.options.checkpoint_blocks;
        if is_due && matches!(self.stage, CheckpointStage::Idle) {
            let changes = self.ledger.get_storage_mut().freeze_changes();
            let state = self.ledger.get_state().clone();
            self.stage =
                CheckpointStage::Frozen(Box::new(FrozenChanges { changes, state, certificate: None }));
        }
        Ok(())
    }

    /// Registers the certificate of the lowest uncertified block, which the log may hold at `position`.
    pub fn add_certificate(
        &mut self,
        certificate: CertifiedHeader,
        position: Option<LogPosition>,
    ) -> Result<()> {
        let height = certificate.header.height;
        let local_height = self.get_certified_height();
        let pending =
            self.uncertified_blocks.pop_front_if(|block| block.executed.header == certificate.header);
        let pending = pending.ok_or(StoreError::OutOfOrder { height, local_height })?;
        let ExecutedBlock { records, record_tree, .. } = pending.executed;
        let certificate = Arc::new(certificate);
        let byte_count = pending.record_bytes + BLOCK_OVERHEAD_BYTES;
        let location = BlockLocation::new(pending.position, position);
        self.unpublished_blocks.push((
            Block { certificate, records, record_tree, byte_count },
            location,
            pending.tree,
        ));
        Ok(())
    }

    /// Shows the certified blocks to readers. Their certificates must be synced before any reader exists.
    pub fn publish_blocks(&mut self) {
        for (block, location, tree) in self.unpublished_blocks.drain(..) {
            if let CheckpointStage::Frozen(frozen) = &mut self.stage
                && frozen.state.header == block.certificate.header
            {
                frozen.certificate = Some((block.certificate.clone(), location));
            }
            self.shared.history.write().append_block(block, location, tree);
        }
    }

    /// Starts writing the frozen changes if their last block is published, which must then be synced too.
    pub fn start_checkpoint(&mut self) {
        let CheckpointStage::Frozen(frozen) = &mut self.stage else { return };
        let Some((certificate, location)) = &frozen.certificate else { return };
        let LedgerState { header, tree, set_hash } = frozen.state.clone();
        let (previous_height, previous_tree) =
            std::mem::replace(&mut self.checkpoint, (header.height, tree.clone()));
        let checkpoint = Checkpoint {
            format: Format::new(self.ledger.get_configuration()),
            summary: CheckpointSummary {
                certificate: CertifiedHeader::clone(certificate),
                set_hash,
                replay_position: location.block,
            },
            extent: Extent { height: header.height, synced_position: location.certificate },
            changes: std::mem::take(&mut frozen.changes),
            tree,
            previous_height,
            previous_tree,
        };
        let shared = self.shared.clone();
        self.stage = CheckpointStage::Writing(std::thread::spawn(move || {
            vireo_runtime::lower_thread_priority();
            checkpoint.write(&shared.tables, &shared.history)?;
            // The index of the blocks just written stays in memory, for readers that are slightly behind.
            shared.history.write().prune_index(previous_height);
            Ok(())
        }));
    }

    /// Waits for the checkpoint that is being written, if there is one.
    pub fn finish_checkpoint(&mut self) -> Result<()> {
        match std::mem::replace(&mut self.stage, CheckpointStage::Idle) {
            CheckpointStage::Writing(thread) => {
                thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))?;
                self.ledger.get_storage_mut().mark_stored();
            }
            stage => self.stage = stage,
        }
        Ok(())
    }
}

impl Drop for Writer {
    /// A checkpoint must not outlive the lock on the directory. Its failure loses nothing: the log has it all.
    fn drop(&mut self) {
        if let CheckpointStage::Writing(thread) = std::mem::replace(&mut self.stage, CheckpointStage::Idle) {
            let _ = thread.join();
        }
    }
}
