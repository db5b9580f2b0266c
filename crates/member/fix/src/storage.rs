//! The acceptor's log: changes to each member's records, in generations.
//!
//! There is no checkpoint. When a generation is about to be deleted, the records in it that are still needed are
//! appended again. Few records live that long, so the log writes most of them once.

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{path::Path, sync::Arc};
use vireo_market::MemberId;
use vireo_protocol::{NetworkId, Nullifier, wire::encode};
use vireo_runtime::{EntryGeneration, LogCommand, check_segments};

use crate::{
    ACCEPTOR_COMP_ID, Action,
    codec::UtcTimestamp,
    member::{PendingTrade, Query, QueryId, StoredOrder, StoredOrderV1, TradeCursor},
    session::{SentMessage, SequenceNumbers},
};

/// Within the gateway's data directory.
pub(crate) const LOG_DIRECTORY: &str = "fix";
/// Version 2 appends [`LogRecord::Order`] and version 3 the variants after it, so one decoder reads all.
const LOG_VERSION: u32 = 3;
/// An entry with this many changes takes no further input, which keeps it below the log's limit on its size.
const MAX_ENTRY_CHANGES: usize = 16_384;
const RETAINED_GENERATION_COUNT: u64 = 8;

/// A value of `None` deletes the record.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum LogRecord {
    Sequences(SequenceNumbers),
    /// Deletes every sent message.
    SequencesReset,
    Message(u64, Arc<SentMessage>),
    Cursor(TradeCursor),
    OrderV1(Nullifier, Option<StoredOrderV1>),
    Trade(Nullifier, Option<Arc<PendingTrade>>),
    Order(Nullifier, Option<Arc<StoredOrder>>),
    /// Stands for the cursor until that has a sequence.
    FirstLogon(UtcTimestamp),
    /// The first outbound number since a start that no confirmation has followed.
    FirstUnverified(Option<u64>),
    Query(QueryId, Option<Arc<Query>>),
    /// See [`LogWriter::backup_time`]. It belongs to no member, and is repeated in each generation.
    BackupRestored(UtcTimestamp),
}

/// A record with the generation of its latest copy in the log.
pub(crate) struct Logged<T> {
    pub value: Arc<T>,
    pub generation: u64,
}

impl<T> Logged<T> {
    /// Returns the value if it must be appended again to outlive the generations below `first_generation`.
    pub fn renew_record(&mut self, log: &LogWriter, first_generation: u64) -> Option<Arc<T>> {
        (self.generation < first_generation).then(|| {
            self.generation = log.header.generation;
            self.value.clone()
        })
    }
}

/// Precedes the changes of each entry.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct EntryHeader {
    version: u32,
    network_id: NetworkId,
    /// Also the entry's retention key.
    generation: u64,
    /// The generations from this one on hold every record that is still needed.
    first_generation: u64,
}

pub(crate) struct LogWriter {
    header: EntryHeader,
    changes: Vec<(MemberId, LogRecord)>,
    generation_bytes: usize,
    /// The size of the current generation, without the records that it renews.
    written_bytes: usize,
    /// The start of the earliest backup from which this log was restored. It may lack any later first Logon.
    pub backup_time: Option<UtcTimestamp>,
}

impl LogWriter {
    /// Passes each retained change in `entries` to `restore_change`, oldest first, with its generation.
    pub fn recover(
        network_id: NetworkId,
        generation_bytes: usize,
        entries: &[Vec<u8>],
        mut restore_change: impl FnMut(&MemberId, LogRecord, u64),
    ) -> anyhow::Result<Self> {
        let header = match entries.last() {
            Some(entry) => EntryHeader { version: LOG_VERSION, ..split_entry(entry, network_id)?.0 },
            None => EntryHeader { version: LOG_VERSION, network_id, generation: 0, first_generation: 0 },
        };
        let (mut written_bytes, mut backup_time) = (0, None);
        for entry in entries {
            let (EntryHeader { generation, .. }, body) = split_entry(entry, network_id)?;
            if generation < header.first_generation {
                continue;
            }
            // The decoder's own message is omitted, as it can quote the entry.
            let changes: Vec<(MemberId, LogRecord)> = (borsh::from_slice(body).ok())
                .with_context(|| format!("a FIX log entry of {} bytes is malformed", entry.len()))?;
            for (member, change) in changes {
                match change {
                    LogRecord::BackupRestored(time) => backup_time = Some(time),
                    change => restore_change(&member, change, generation),
                }
            }
            written_bytes += if generation == header.generation { entry.len() } else { 0 };
        }
        Ok(Self { header, changes: Vec::new(), generation_bytes, written_bytes, backup_time })
    }

    pub fn append_backup_time(&mut self) {
        if let Some(time) = self.backup_time {
            let acceptor_id = ACCEPTOR_COMP_ID.parse().expect("ACCEPTOR_COMP_ID is a valid member id");
            self.append_change(&acceptor_id, LogRecord::BackupRestored(time));
        }
    }

    pub fn append_change(&mut self, member: &MemberId, change: LogRecord) {
        self.changes.push((member.clone(), change));
    }

    pub fn is_entry_full(&self) -> bool {
        self.changes.len() >= MAX_ENTRY_CHANGES
    }

    /// Appends the change that `create_change` makes of `value`.
    pub fn append_record<T>(
        &mut self,
        member: &MemberId,
        value: T,
        create_change: impl FnOnce(Arc<T>) -> LogRecord,
    ) -> Logged<T> {
        let value = Arc::new(value);
        self.append_change(member, create_change(value.clone()));
        Logged { value, generation: self.header.generation }
    }

    /// Writes the appended changes as one entry, whose sync releases `actions`.
    pub fn flush_entry(&mut self, actions: Vec<Action>, commands: &mut Vec<LogCommand<Vec<Action>>>) {
        if !self.changes.is_empty() || !actions.is_empty() {
            self.write_entry((!actions.is_empty()).then_some(actions), commands);
        }
    }

    /// Starts a generation if the current one is full, and returns the first generation to retain. The caller
    /// renews the older records and then calls [`LogWriter::delete_generations`].
    pub fn start_generation(&mut self) -> Option<u64> {
        (self.written_bytes >= self.generation_bytes).then(|| {
            self.header.generation += 1;
            (self.header.generation + 1).saturating_sub(RETAINED_GENERATION_COUNT)
        })
    }

    pub fn delete_generations(&mut self, first_generation: u64, commands: &mut Vec<LogCommand<Vec<Action>>>) {
        self.header.first_generation = first_generation;
        self.append_backup_time();
        self.write_entry(None, commands);
        self.written_bytes = 0;
        // The previous generation stays, and so shows that the log has the whole first one.
        commands.push(LogCommand::Prune { below_retention_key: first_generation.saturating_sub(1) });
    }

    fn write_entry(&mut self, on_synced: Option<Vec<Action>>, commands: &mut Vec<LogCommand<Vec<Action>>>) {
        let entry = encode(&(self.header, &self.changes));
        self.changes.clear();
        self.written_bytes += entry.len();
        commands.push(LogCommand::Append { entry, retention_key: self.header.generation, on_synced });
    }
}

/// Fails if the FIX log in `data_directory` lacks a segment of a retained generation.
pub fn check_log_segments(data_directory: &Path) -> anyhow::Result<()> {
    check_segments(&data_directory.join(LOG_DIRECTORY), |mut entry| {
        let EntryHeader { version, generation, first_generation, .. } =
            EntryHeader::deserialize(&mut entry).context("a FIX log entry has no header")?;
        Ok(EntryGeneration {
            generation,
            first_needed_generation: first_generation,
            keeps_predecessor: version > 2,
        })
    })
}

fn split_entry(mut entry: &[u8], network_id: NetworkId) -> anyhow::Result<(EntryHeader, &[u8])> {
    let header = EntryHeader::deserialize(&mut entry).context("a FIX log entry has no header")?;
    let version = header.version;
    ensure!(
        (1..=LOG_VERSION).contains(&version),
        "FIX log version {version} is not supported, expected 1 to {LOG_VERSION}"
    );
    ensure!(
        header.network_id == network_id,
        "the FIX log is of network {}, expected {network_id}",
        header.network_id
    );
    Ok((header, entry))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use vireo_runtime::{Log, LogError, LogOptions};

    use super::*;

    #[test]
    fn refuse_a_log_that_lacks_a_segment_of_a_retained_generation() {
        let directory = tempfile::tempdir().unwrap();
        let (log_directory, moved_path) =
            (directory.path().join(LOG_DIRECTORY), directory.path().join("moved"));
        // Each entry has a segment of its own.
        let options = LogOptions { segment_bytes: 40, ..LogOptions::default() };
        let mut log = Log::open_with(&log_directory, options, |_| Ok::<_, LogError>(())).unwrap();
        let mut writer = LogWriter::recover(NetworkId([1; 32]), 1, &[], |_, _, _| {}).unwrap();
        let (mut commands, mut segments) = (Vec::new(), Vec::new());
        for _ in 0..RETAINED_GENERATION_COUNT + 3 {
            writer.append_change(&"member".parse().unwrap(), LogRecord::SequencesReset);
            writer.flush_entry(Vec::new(), &mut commands);
            let first_generation = writer.start_generation().unwrap();
            writer.delete_generations(first_generation, &mut commands);
            for command in commands.drain(..) {
                match command {
                    LogCommand::Append { entry, retention_key, .. } => segments
                        .push((log.append(&entry, retention_key).unwrap().segment_index, retention_key)),
                    LogCommand::Prune { below_retention_key } => log.prune(below_retention_key).unwrap(),
                }
            }
            log.sync().unwrap();

            check_log_segments(directory.path()).unwrap();
            for (index, _) in segments.iter().rev().skip(1).filter(|(_, key)| *key >= first_generation) {
                let path = log_directory.join(format!("{index:010}.segment"));
                fs::rename(&path, &moved_path).unwrap();
                let message = check_log_segments(directory.path()).unwrap_err().to_string();
                assert!(message.starts_with(&format!("{} is missing", path.display())), "{message}");
                fs::rename(&moved_path, &path).unwrap();
            }
        }
    }
}
