//! Groups changes into log entries, and appends checkpoints in parts.

use std::collections::BTreeMap;

use borsh::BorshSerialize;
use vireo_crypto::PublicKey;
use vireo_protocol::{NetworkId, wire::encode};
use vireo_runtime::{Effects, Priority};

use super::{Checkpoint, CheckpointHistory, EntryHeader, EntryKind, LOG_VERSION, LogRecord};
use crate::{
    context::{Completed, Completion, SyncAction},
    replicas::ReplicaProgress,
};

/// The least mean time between two entries of changes. A sync costs as much CPU as the rest of an order, and the attempts of
/// one entry also share their signing job and their messages.
const MIN_ENTRY_INTERVAL_MS: u64 = 20;
/// This many entries may follow a pause without any delay.
const BURST_ENTRY_COUNT: u64 = 8;
/// A checkpoint is written after this many changes and events, or after one for each
/// [`CHECKPOINT_BYTES_PER_CHANGE`] of the previous checkpoint if that is more.
const MIN_CHECKPOINT_CHANGES: usize = 20_000;
const CHECKPOINT_BYTES_PER_CHANGE: usize = 200;
const CHECKPOINT_PART_BYTES: usize = 256 << 10;

pub(crate) enum CheckpointProgress {
    /// The encoding so far.
    Encoded(Vec<u8>),
    PartSynced,
}

enum CheckpointStage {
    Idle,
    EncodingFunds(Box<CheckpointHistory>),
    EncodingHistory,
    /// The part that ends at this offset is unsynced.
    Writing(usize),
}

pub(crate) struct LogWriter {
    network_id: NetworkId,
    changes: Vec<LogRecord>,
    actions: Vec<SyncAction>,
    is_sync_requested: bool,
    is_entry_urgent: bool,
    next_entry_ms: u64,
    generation: u64,
    change_count: usize,
    /// The encoding of the latest checkpoint. The next one reuses its memory.
    checkpoint: Vec<u8>,
    stage: CheckpointStage,
    /// That of the latest entry with one. It is repeated before the earlier generations are pruned.
    pub replica_progress: ReplicaProgress,
    /// The latest [`LogRecord::KillSwitchEnded`] of each account, which is repeated likewise.
    pub kill_switch_end_times_ms: BTreeMap<PublicKey, u64>,
}

impl LogWriter {
    pub fn new(network_id: NetworkId) -> Self {
        Self {
            network_id,
            changes: Vec::new(),
            actions: Vec::new(),
            is_sync_requested: false,
            is_entry_urgent: false,
            next_entry_ms: 0,
            generation: 0,
            change_count: 0,
            checkpoint: Vec::new(),
            stage: CheckpointStage::Idle,
            replica_progress: ReplicaProgress::default(),
            kill_switch_end_times_ms: BTreeMap::new(),
        }
    }

    /// Continues a recovered log, in which `change_count` changes follow `checkpoint`.
    pub fn resume_log(&mut self, generation: u64, checkpoint: Vec<u8>, change_count: usize) {
        (self.generation, self.checkpoint, self.change_count) = (generation, checkpoint, change_count);
    }

    pub fn append_change(&mut self, change: LogRecord) {
        self.changes.push(change);
        self.change_count += 1;
    }

    /// Like [`Self::append_change`], but precedes every part of a checkpoint that has just started.
    pub fn append_urgent_change(&mut self, change: LogRecord) {
        self.append_change(change);
        self.is_entry_urgent = true;
    }

    /// Counts a ledger event, which a restart reads again unless a checkpoint follows it.
    pub fn count_event(&mut self) {
        self.change_count += 1;
    }

    pub fn run_after_sync(&mut self, action: SyncAction) {
        self.actions.push(action);
        self.request_sync();
    }

    /// Like [`Self::run_after_sync`], but does not wait for [`MIN_ENTRY_INTERVAL_MS`].
    pub fn run_after_urgent_sync(&mut self, action: SyncAction) {
        self.run_after_sync(action);
        self.is_entry_urgent = true;
    }

    pub fn request_sync(&mut self) {
        self.is_sync_requested = true;
    }

    /// Returns whether a job shares the state that ledger updates change, so that applying one would copy it.
    pub fn is_encoding_checkpoint(&self) -> bool {
        matches!(self.stage, CheckpointStage::EncodingFunds(_))
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        let due_ms = if self.is_entry_urgent { 0 } else { self.next_entry_ms };
        (self.is_sync_requested || !self.changes.is_empty()).then_some(due_ms)
    }

    /// Returns the time from which an entry keeps to [`MIN_ENTRY_INTERVAL_MS`].
    pub fn get_next_entry_ms(&self) -> u64 {
        self.next_entry_ms
    }

    pub fn is_entry_due(&self, now_ms: u64) -> bool {
        self.get_next_deadline_ms().is_some_and(|due_ms| due_ms <= now_ms)
    }

    pub fn advance(&mut self, now_ms: u64, effects: &mut Effects<Completion>) {
        if !self.is_entry_due(now_ms) {
            return;
        }
        let burst_start_ms = now_ms.saturating_sub((BURST_ENTRY_COUNT - 1) * MIN_ENTRY_INTERVAL_MS);
        self.next_entry_ms = self.next_entry_ms.clamp(burst_start_ms, now_ms) + MIN_ENTRY_INTERVAL_MS;
        self.is_entry_urgent = false;
        let entry = encode(&(self.create_header(EntryKind::Changes), &self.changes));
        for change in self.changes.drain(..) {
            if let LogRecord::Replicated(progress) = change {
                self.replica_progress = progress;
            }
        }
        let on_synced = std::mem::take(&mut self.is_sync_requested)
            .then(|| Completion(Completed::Synced(std::mem::take(&mut self.actions))));
        effects.append_entry(entry, self.generation, on_synced);
    }

    /// A change that the checkpoint includes must not follow it in the log.
    pub fn is_checkpoint_due(&self) -> bool {
        matches!(self.stage, CheckpointStage::Idle)
            && self.changes.is_empty()
            && self.change_count
                >= MIN_CHECKPOINT_CHANGES.max(self.checkpoint.len() / CHECKPOINT_BYTES_PER_CHANGE)
    }

    pub fn start_checkpoint(&mut self, checkpoint: Checkpoint, effects: &mut Effects<Completion>) {
        // This empty entry outlasts its generation, and so shows that the log has the whole next one.
        let entry = encode(&(self.create_header(EntryKind::Changes), Vec::<LogRecord>::new()));
        (self.generation, self.change_count) = (self.generation + 1, 0);
        effects.append_entry(entry, self.generation, None);
        self.stage = CheckpointStage::EncodingFunds(Box::new(checkpoint.history));
        self.checkpoint.clear();
        spawn_encoding(checkpoint.funds, std::mem::take(&mut self.checkpoint), Priority::Urgent, effects);
    }

    pub fn continue_checkpoint(&mut self, progress: CheckpointProgress, effects: &mut Effects<Completion>) {
        if let CheckpointProgress::Encoded(bytes) = progress {
            self.checkpoint = bytes;
        }
        self.stage = match std::mem::replace(&mut self.stage, CheckpointStage::Idle) {
            CheckpointStage::EncodingFunds(history) => {
                spawn_encoding(history, std::mem::take(&mut self.checkpoint), Priority::Normal, effects);
                CheckpointStage::EncodingHistory
            }
            CheckpointStage::EncodingHistory => self.write_part(0, effects),
            CheckpointStage::Writing(offset) if offset < self.checkpoint.len() => {
                self.write_part(offset, effects)
            }
            CheckpointStage::Writing(_) | CheckpointStage::Idle => CheckpointStage::Idle,
        };
    }

    fn write_part(&self, offset: usize, effects: &mut Effects<Completion>) -> CheckpointStage {
        let end = self.checkpoint.len().min(offset + CHECKPOINT_PART_BYTES);
        let is_last = end == self.checkpoint.len();
        if is_last {
            let mut changes = vec![LogRecord::Replicated(self.replica_progress.clone())];
            let end_times_ms = self.kill_switch_end_times_ms.iter();
            changes.extend(end_times_ms.map(|(key, end_ms)| LogRecord::KillSwitchEnded(*key, *end_ms)));
            let entry = encode(&(self.create_header(EntryKind::Changes), changes));
            effects.append_entry(entry, self.generation, None);
        }
        let kind = if is_last { EntryKind::LastCheckpointPart } else { EntryKind::CheckpointPart };
        let entry = [&encode(&self.create_header(kind)), &self.checkpoint[offset..end]].concat();
        let on_synced = Completion(Completed::Checkpoint(CheckpointProgress::PartSynced));
        effects.append_entry(entry, self.generation, Some(on_synced));
        if is_last {
            effects.prune_log(self.generation);
        }
        CheckpointStage::Writing(end)
    }

    fn create_header(&self, kind: EntryKind) -> EntryHeader {
        EntryHeader { version: LOG_VERSION, network_id: self.network_id, generation: self.generation, kind }
    }
}

/// Appends the encoding of `value` to `bytes` on a worker.
fn spawn_encoding(
    value: impl BorshSerialize + Send + 'static,
    mut bytes: Vec<u8>,
    priority: Priority,
    effects: &mut Effects<Completion>,
) {
    effects.spawn_job(priority, move || {
        value.serialize(&mut bytes).expect("encoding into memory cannot fail");
        Completion(Completed::Checkpoint(CheckpointProgress::Encoded(bytes)))
    });
}
