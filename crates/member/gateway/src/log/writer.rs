//! Groups changes into log entries, and appends checkpoints in parts.

use std::{collections::BTreeMap, ops::RangeInclusive};

use borsh::BorshSerialize;
use vireo_crypto::PublicKey;
use vireo_protocol::{Header, HeldHeader, NetworkId, wire::encode};
use vireo_runtime::{CpuPressure, Effects, Priority};

use super::{
    Checkpoint, CheckpointState, EntryHeader, EntryKind, LOG_VERSION, LogRecord,
    checkpoint_parts::CheckpointParts,
};
use crate::{
    batch_pacer::BatchPacer,
    context::{Completed, Completion, SyncAction},
    copies::CopyProgress,
};

/// The least mean time between two entries of changes, without CPU pressure and with the most. A commit costs more CPU time
/// than the rest of an order, and the attempts of one entry also share their signing job and their messages.
const MIN_ENTRY_INTERVAL_MS: u64 = 5;
const MAX_ENTRY_INTERVAL_MS: u64 = 100;
/// A checkpoint follows one change for each [`CHECKPOINT_BYTES_PER_CHANGE`] of the previous one, within this range. Its
/// end bounds the work of a restart.
const CHECKPOINT_CHANGES: RangeInclusive<usize> = 20_000..=120_000;
const CHECKPOINT_BYTES_PER_CHANGE: usize = 30;
/// A checkpoint that would exceed this follows more changes than that range allows.
const MAX_CHECKPOINT_BYTES_PER_CHANGE: usize = 200;
/// A restart reads an event from the ledger again and opens it, which costs at least this many changes.
const CHANGES_PER_EVENT: usize = 5;
/// To serve one old event, a settlement node decodes and hashes its whole block. A checkpoint therefore also follows this
/// many records in the blocks of the events, which is about what a node keeps in memory, or one for each
/// [`CHECKPOINT_BYTES_PER_BLOCK_RECORD`] of the previous checkpoint. See `journal/power-loss.md`.
const MIN_CHECKPOINT_BLOCK_RECORDS: usize = 70_000;
const CHECKPOINT_BYTES_PER_BLOCK_RECORD: usize = 20;

pub(crate) enum CheckpointProgress {
    /// The encoding so far.
    Encoded(Box<CheckpointParts>),
    PartSynced,
}

enum CheckpointStage {
    Idle,
    EncodingFunds(Box<CheckpointState>),
    EncodingState,
    /// These follow a part that is unsynced.
    Writing(Box<CheckpointParts>),
    WritingLastPart,
}

pub(crate) struct LogWriter {
    network_id: NetworkId,
    changes: Vec<LogRecord>,
    actions: Vec<SyncAction>,
    is_sync_requested: bool,
    is_entry_urgent: bool,
    pacer: BatchPacer,
    /// Whether `pacer` has already counted the next entry.
    is_entry_reserved: bool,
    generation: u64,
    change_count: usize,
    /// The records of all blocks that have had an event since the latest checkpoint.
    block_record_count: usize,
    /// That of the latest event's block.
    event_height: u64,
    /// That of the latest header that [`Self::append_header`] has logged.
    held_height: u64,
    /// Whether a ledger event was applied since the latest [`Self::append_header`].
    has_new_events: bool,
    /// The size of the latest checkpoint.
    checkpoint_bytes: usize,
    stage: CheckpointStage,
    /// That of the latest entry with one. It is repeated before the earlier generations are pruned.
    pub copy_progress: CopyProgress,
    /// The latest [`LogRecord::KillSwitchEnded`] of each account, which is repeated likewise.
    pub kill_switch_end_times_ms: BTreeMap<PublicKey, u64>,
    /// The next [`LogRecord::ClockRead`].
    pub clock_us: u64,
}

impl LogWriter {
    pub fn new(network_id: NetworkId) -> Self {
        Self {
            network_id,
            changes: Vec::new(),
            actions: Vec::new(),
            is_sync_requested: false,
            is_entry_urgent: false,
            pacer: BatchPacer::default(),
            is_entry_reserved: false,
            generation: 0,
            change_count: 0,
            block_record_count: 0,
            event_height: 0,
            held_height: 0,
            has_new_events: false,
            checkpoint_bytes: 0,
            stage: CheckpointStage::Idle,
            copy_progress: CopyProgress::default(),
            kill_switch_end_times_ms: BTreeMap::new(),
            clock_us: 0,
        }
    }

    /// Continues a recovered log, in which `change_count` changes follow a checkpoint of `checkpoint_bytes`.
    pub fn resume_log(&mut self, generation: u64, checkpoint_bytes: usize, change_count: usize) {
        (self.generation, self.checkpoint_bytes, self.change_count) =
            (generation, checkpoint_bytes, change_count);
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

    /// Counts a ledger event, which a restart reads again unless a checkpoint follows it. Its block has `record_count` records.
    pub fn count_event(&mut self, height: u64, record_count: u32) {
        if std::mem::replace(&mut self.event_height, height) != height {
            self.block_record_count += record_count as usize;
        }
        self.change_count += CHANGES_PER_EVENT;
        self.has_new_events = true;
    }

    /// Logs `header` if a new event or a due entry may depend on it, so that a restart notices if a recovery has discarded it.
    ///
    /// After an event it waits for no interval, since the FIX log may record that event at once.
    pub fn append_header(&mut self, now_ms: u64, header: &Header, effects: &mut Effects<Completion>) {
        let (has_new_events, is_entry_due) =
            (std::mem::take(&mut self.has_new_events), self.is_entry_due(now_ms));
        if header.height <= self.held_height || !(has_new_events || is_entry_due) {
            return;
        }
        self.held_height = header.height;
        let record = LogRecord::HeaderHeld(HeldHeader::new(header, &self.network_id));
        if is_entry_due {
            self.changes.push(record);
        } else {
            let changes = vec![record, LogRecord::ClockRead(self.clock_us)];
            effects.append_entry(
                encode(&(self.create_header(EntryKind::Changes), changes)),
                self.generation,
                None,
            );
        }
    }

    pub fn run_after_sync(&mut self, action: SyncAction) {
        self.actions.push(action);
        self.request_sync();
    }

    /// Like [`Self::run_after_sync`], but does not wait for the interval between entries.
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

    /// Returns the generations from that of the last complete checkpoint to the current one.
    pub fn list_live_generations(&self) -> std::ops::RangeInclusive<u64> {
        self.generation - u64::from(!matches!(self.stage, CheckpointStage::Idle))..=self.generation
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        let due_ms = if self.is_entry_urgent { 0 } else { self.get_next_entry_ms() };
        (self.is_sync_requested || !self.changes.is_empty()).then_some(due_ms)
    }

    /// Returns the time from which an entry keeps to the interval between entries.
    pub fn get_next_entry_ms(&self) -> u64 {
        self.pacer.get_next_batch_ms()
    }

    pub fn is_entry_due(&self, now_ms: u64) -> bool {
        self.get_next_deadline_ms().is_some_and(|due_ms| due_ms <= now_ms)
    }

    /// Counts the next entry from now on. The caller makes it urgent once its changes are ready, and other changes wait to
    /// join it instead of taking a commit of their own.
    pub fn reserve_entry(&mut self, now_ms: u64, pressure: CpuPressure) {
        if !std::mem::replace(&mut self.is_entry_reserved, true) {
            self.pacer.record_batch(
                now_ms,
                pressure.scale_interval_ms(MIN_ENTRY_INTERVAL_MS, MAX_ENTRY_INTERVAL_MS),
            );
        }
    }

    pub fn advance(&mut self, now_ms: u64, pressure: CpuPressure, effects: &mut Effects<Completion>) {
        if !self.is_entry_due(now_ms) {
            return;
        }
        self.reserve_entry(now_ms, pressure);
        self.is_entry_reserved = false;
        self.is_entry_urgent = false;
        self.changes.push(LogRecord::ClockRead(self.clock_us));
        let entry = encode(&(self.create_header(EntryKind::Changes), &self.changes));
        for change in self.changes.drain(..) {
            if let LogRecord::Copied(progress) = change {
                self.copy_progress = progress;
            }
        }
        let on_synced = std::mem::take(&mut self.is_sync_requested)
            .then(|| Completion(Completed::Synced(std::mem::take(&mut self.actions))));
        effects.append_entry(entry, self.generation, on_synced);
    }

    /// A change that the checkpoint includes must not follow it in the log.
    pub fn is_checkpoint_due(&self) -> bool {
        let max_record_count =
            MIN_CHECKPOINT_BLOCK_RECORDS.max(self.checkpoint_bytes / CHECKPOINT_BYTES_PER_BLOCK_RECORD);
        matches!(self.stage, CheckpointStage::Idle)
            && self.changes.is_empty()
            && (self.change_count >= compute_checkpoint_changes(self.checkpoint_bytes)
                || self.block_record_count >= max_record_count)
    }

    pub fn start_checkpoint(&mut self, checkpoint: Checkpoint, effects: &mut Effects<Completion>) {
        // This empty entry outlasts its generation, and so shows that the log has the whole next one.
        let entry = encode(&(self.create_header(EntryKind::Changes), Vec::<LogRecord>::new()));
        (self.generation, self.change_count, self.block_record_count) = (self.generation + 1, 0, 0);
        effects.append_entry(entry, self.generation, None);
        self.stage = CheckpointStage::EncodingFunds(Box::new(checkpoint.state));
        let parts = Box::new(CheckpointParts::new(self.create_header(EntryKind::CheckpointPart)));
        spawn_encoding(checkpoint.funds, parts, Priority::Urgent, effects);
    }

    pub fn continue_checkpoint(&mut self, progress: CheckpointProgress, effects: &mut Effects<Completion>) {
        self.stage = match (std::mem::replace(&mut self.stage, CheckpointStage::Idle), progress) {
            (CheckpointStage::EncodingFunds(state), CheckpointProgress::Encoded(parts)) => {
                spawn_encoding(state, parts, Priority::Normal, effects);
                CheckpointStage::EncodingState
            }
            (_, CheckpointProgress::Encoded(parts)) => {
                self.checkpoint_bytes = parts.byte_count;
                self.write_part(parts, effects)
            }
            (CheckpointStage::Writing(parts), CheckpointProgress::PartSynced) => {
                self.write_part(parts, effects)
            }
            (_, CheckpointProgress::PartSynced) => CheckpointStage::Idle,
        };
    }

    fn write_part(
        &self,
        mut parts: Box<CheckpointParts>,
        effects: &mut Effects<Completion>,
    ) -> CheckpointStage {
        let on_synced = Some(Completion(Completed::Checkpoint(CheckpointProgress::PartSynced)));
        if let Some(entry) = parts.take_full_entry() {
            effects.append_entry(entry, self.generation, on_synced);
            return CheckpointStage::Writing(parts);
        }
        let mut changes =
            vec![LogRecord::Copied(self.copy_progress.clone()), LogRecord::ClockRead(self.clock_us)];
        let end_times_ms = self.kill_switch_end_times_ms.iter();
        changes.extend(end_times_ms.map(|(key, end_ms)| LogRecord::KillSwitchEnded(*key, *end_ms)));
        effects.append_entry(
            encode(&(self.create_header(EntryKind::Changes), changes)),
            self.generation,
            None,
        );
        effects.append_entry(parts.into_last_entry(), self.generation, on_synced);
        effects.prune_log(self.generation);
        CheckpointStage::WritingLastPart
    }

    fn create_header(&self, kind: EntryKind) -> EntryHeader {
        EntryHeader { version: LOG_VERSION, network_id: self.network_id, generation: self.generation, kind }
    }
}

/// Returns the number of changes between a checkpoint of `checkpoint_bytes` and the next one.
fn compute_checkpoint_changes(checkpoint_bytes: usize) -> usize {
    (checkpoint_bytes / CHECKPOINT_BYTES_PER_CHANGE)
        .clamp(*CHECKPOINT_CHANGES.start(), *CHECKPOINT_CHANGES.end())
        .max(checkpoint_bytes / MAX_CHECKPOINT_BYTES_PER_CHANGE)
}

/// Appends the encoding of `value` to `parts` on a worker.
fn spawn_encoding(
    value: impl BorshSerialize + Send + 'static,
    mut parts: Box<CheckpointParts>,
    priority: Priority,
    effects: &mut Effects<Completion>,
) {
    effects.spawn_job(priority, move || {
        value.serialize(&mut *parts).expect("encoding into memory cannot fail");
        Completion(Completed::Checkpoint(CheckpointProgress::Encoded(parts)))
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn space_checkpoints_by_their_size() {
        let change_counts = [0, 3_000_000, 12_000_000, 40_000_000].map(compute_checkpoint_changes);
        assert_eq!(change_counts, [20_000, 100_000, 120_000, 200_000]);
    }

    #[test]
    fn bound_the_blocks_that_a_restart_reads_for_few_events_of_a_busy_ledger() {
        let count_blocks = |checkpoint_bytes, events_per_block, record_count| {
            let mut writer = LogWriter::new(NetworkId([1; 32]));
            writer.resume_log(1, checkpoint_bytes, 0);
            (1..).find(|&height| {
                (0..events_per_block).for_each(|_| writer.count_event(height, record_count));
                writer.is_checkpoint_due()
            })
        };
        assert_eq!(count_blocks(0, 1, 500), Some(140));
        assert_eq!(count_blocks(0, 10, 500), Some(140));
        assert_eq!(count_blocks(3_000_000, 1, 500), Some(300));
        assert_eq!(count_blocks(0, 1, 2), Some(4_000));
    }

    #[test]
    fn join_a_waiting_change_to_a_reserved_entry() {
        let (mut writer, mut effects) = (LogWriter::new(NetworkId([1; 32])), Effects::default());
        while writer.get_next_entry_ms() <= 1_000 {
            writer.request_sync();
            writer.advance(1_000, CpuPressure::MAX, &mut effects);
        }
        let (due_ms, entry_count) = (writer.get_next_entry_ms(), effects.log_commands.len());
        writer.request_sync();

        writer.reserve_entry(due_ms, CpuPressure::MAX);
        writer.advance(due_ms, CpuPressure::MAX, &mut effects);
        writer.append_urgent_change(LogRecord::Restored);
        writer.advance(due_ms + 1, CpuPressure::MAX, &mut effects);

        assert_eq!(effects.log_commands.len(), entry_count + 1);
        assert_eq!(writer.get_next_entry_ms(), due_ms + MAX_ENTRY_INTERVAL_MS);
    }
}
