//! The acceptor's log: changes to each member's records, in generations.
//!
//! There is no checkpoint. When a generation is about to be deleted, the records in it that are still needed are
//! appended again. Few records live that long, so the log writes most of them once.

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{path::Path, sync::Arc};
use vireo_crypto::Digest;
use vireo_gateway::{api::OrderMode, front_end::FIX_LOG};
use vireo_market::MemberId;
use vireo_protocol::{NetworkId, Nullifier, wire::encode};
use vireo_runtime::{EntryGeneration, LogCommand, LogEntry, check_entries, check_segments};

use crate::{
    ACCEPTOR_COMP_ID, Action,
    codec::UtcTimestamp,
    member::{PendingTrade, Query, QueryId, SentQuote, StoredOrder, StoredOrderV1, TradeCursor},
    session::{SentMessage, SequenceNumbers},
};

/// Version 2 appends [`LogRecord::Order`] and each later version further variants, so one decoder reads all.
const LOG_VERSION: u32 = 4;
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
    /// The later changes were written under this [`vireo_replication::Continuity::id`]. It belongs to no member either,
    /// and is the first change of each start and of each generation.
    ContinuityStarted(u64),
    /// Like [`Self::Trade`], once the member has been told that the trade is past its due date.
    FailingTrade(Nullifier, Arc<PendingTrade>),
    /// The session's numbers are a backup's, until the next [`Self::SequencesReset`].
    ResetRequired,
    /// The other mode that the message of the open order can have meant. See [`crate::settlement::find_earlier_mode`].
    EarlierMode(Nullifier, OrderMode),
    /// The dealer's answer to the request with this id. It ends too soon to be renewed.
    Quote(Digest, Option<SentQuote>),
}

/// Where a recovered change comes from.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub generation: u64,
    /// Whether only takeovers have followed the change, so that the log has all that was written after it.
    pub is_continued: bool,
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
    continuity_id: u64,
    /// The generation to which this writer has last appended a [`LogRecord::ContinuityStarted`].
    marked_generation: Option<u64>,
}

impl LogWriter {
    /// Passes each retained change in `entries` to `restore_change`, oldest first.
    pub fn recover(
        network_id: NetworkId,
        generation_bytes: usize,
        continuity_id: u64,
        entries: &[Vec<u8>],
        mut restore_change: impl FnMut(&MemberId, LogRecord, Origin),
    ) -> anyhow::Result<Self> {
        let header = match entries.last() {
            Some(entry) => EntryHeader { version: LOG_VERSION, ..split_entry(entry, network_id)?.0 },
            None => EntryHeader { version: LOG_VERSION, network_id, generation: 0, first_generation: 0 },
        };
        let (mut written_bytes, mut backup_time, mut is_continued) = (0, None, false);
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
                    LogRecord::ContinuityStarted(id) => is_continued = id == continuity_id,
                    change => restore_change(&member, change, Origin { generation, is_continued }),
                }
            }
            written_bytes += if generation == header.generation { entry.len() } else { 0 };
        }
        Ok(Self {
            header,
            changes: Vec::new(),
            generation_bytes,
            written_bytes,
            backup_time,
            continuity_id,
            marked_generation: None,
        })
    }

    pub fn append_backup_time(&mut self) {
        if let Some(time) = self.backup_time {
            self.append_change(&get_acceptor_id(), LogRecord::BackupRestored(time));
        }
    }

    pub fn append_change(&mut self, member: &MemberId, change: LogRecord) {
        if self.marked_generation.replace(self.header.generation) != Some(self.header.generation) {
            self.changes.push((get_acceptor_id(), LogRecord::ContinuityStarted(self.continuity_id)));
        }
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

    /// Writes the appended copies of older records. They need not be atomic, and only credit limits bound their count.
    pub fn flush_renewals(&mut self, commands: &mut Vec<LogCommand<Vec<Action>>>) {
        let mut changes = std::mem::take(&mut self.changes).into_iter();
        while changes.len() > 0 {
            self.changes.extend(changes.by_ref().take(MAX_ENTRY_CHANGES));
            self.write_entry(None, commands);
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

fn get_acceptor_id() -> MemberId {
    ACCEPTOR_COMP_ID.parse().expect("ACCEPTOR_COMP_ID is a valid member id")
}

/// Fails if the FIX log in `data_directory` lacks a segment of a retained generation.
pub fn check_log_segments(data_directory: &Path) -> anyhow::Result<()> {
    check_segments(&data_directory.join(FIX_LOG), read_generation)
}

/// Like [`check_log_segments`], given the `entries` of that log.
pub(crate) fn check_log_entries(data_directory: &Path, entries: &[LogEntry]) -> anyhow::Result<()> {
    let generations = entries.iter().map(|entry| Ok((entry.position, read_generation(&entry.bytes)?)));
    check_entries(&data_directory.join(FIX_LOG), generations)
}

fn read_generation(mut entry: &[u8]) -> anyhow::Result<EntryGeneration> {
    let EntryHeader { version, generation, first_generation, .. } =
        EntryHeader::deserialize(&mut entry).context("a FIX log entry has no header")?;
    Ok(EntryGeneration {
        generation,
        first_needed_generation: first_generation,
        keeps_predecessor: version > 2,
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
        let (log_directory, moved_path) = (directory.path().join(FIX_LOG), directory.path().join("moved"));
        // Each entry has a segment of its own.
        let options = LogOptions { segment_bytes: 40, ..LogOptions::default() };
        let mut log = Log::open_with(&log_directory, options, |_| Ok::<_, LogError>(())).unwrap();
        let mut writer = LogWriter::recover(NetworkId([1; 32]), 1, 0, &[], |_, _, _| {}).unwrap();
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
                    LogCommand::PutRows { .. } => unreachable!("the writer puts no rows"),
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
