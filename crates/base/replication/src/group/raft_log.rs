//! The Raft log, which is the only log that a commit syncs.
//!
//! A change takes effect in memory at once, and reaches the disk in order on a thread of its own. The replication of an
//! entry therefore runs in parallel with its local sync.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt::Debug,
    io,
    ops::{Bound, Range, RangeBounds},
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::Instant,
};

use borsh::{BorshDeserialize, BorshSerialize};
use openraft::{
    RaftLogReader,
    storage::{IOFlushed, LogState, RaftLogStorage},
    type_config::TypeConfigExt,
    type_config::alias::{EntryOf, LogIdOf, VoteOf},
};
use parking_lot::Mutex;
use vireo_protocol::wire::encode;
use vireo_runtime::{Log, LogOptions, LogPosition, LogReader};

use super::types::{Command, Entry, EntryId, Payload, Types, Vote, Voters};
use crate::StorageError;

/// Older synced entries are read from the disk.
const MAX_CACHED_BYTES: usize = 4 << 20;
/// A request to a follower takes no further entry at this size.
const MAX_REQUEST_BYTES: usize = 1 << 20;
const SEGMENT_BYTES: std::ops::RangeInclusive<u64> = 4 << 10..=16 << 20;

#[derive(BorshSerialize, BorshDeserialize)]
enum Record {
    Vote(Vote),
    Entry(Entry),
    /// Deletes the entries from this index on.
    Truncation(u64),
    /// Deletes this entry and the earlier ones.
    Purge(EntryId),
}

/// Returns whether the Raft log in `directory` has an entry. It changes no file.
pub fn has_raft_entries(directory: &Path) -> Result<bool, StorageError> {
    let mut has_entries = false;
    LogReader::default().scan_directory(directory, |stored| {
        has_entries = has_entries || matches!(borsh::from_slice(&stored.bytes), Ok(Record::Entry(_)));
        Ok::<_, StorageError>(())
    })?;
    Ok(has_entries)
}

struct Slot {
    id: EntryId,
    byte_count: usize,
    /// Set once the entry is synced.
    position: Option<LogPosition>,
    /// When this process appended or read the entry.
    receipt_time: Instant,
}

#[derive(Default)]
struct Content {
    vote: Option<Vote>,
    purged_id: Option<EntryId>,
    /// With consecutive indexes.
    slots: VecDeque<Slot>,
    slot_bytes: usize,
    /// The entries of the last slots, including all without a position.
    cache: VecDeque<Entry>,
    cached_bytes: usize,
    /// Each [`Command::MarkVoters`] by index.
    markers: BTreeMap<u64, Voters>,
}

impl Content {
    fn get_last_id(&self) -> Option<EntryId> {
        self.slots.back().map(|slot| slot.id).or(self.purged_id)
    }

    fn find_offset(&self, index: u64) -> Option<usize> {
        let offset = index.checked_sub(self.slots.front()?.id.index)? as usize;
        (offset < self.slots.len()).then_some(offset)
    }

    fn apply_record(&mut self, record: &Record) {
        match record {
            Record::Vote(vote) => self.vote = Some(*vote),
            Record::Entry(entry) => {
                if let Payload::Command(Command::MarkVoters(voters)) = &entry.payload {
                    self.markers.insert(entry.id.index, voters.clone());
                }
                let byte_count = entry.estimate_bytes();
                self.slots.push_back(Slot {
                    id: entry.id,
                    byte_count,
                    position: None,
                    receipt_time: Instant::now(),
                });
                self.cache.push_back(entry.clone());
                self.slot_bytes += byte_count;
                self.cached_bytes += byte_count;
            }
            Record::Truncation(index) => {
                while let Some(slot) = self.slots.pop_back_if(|slot| slot.id.index >= *index) {
                    self.slot_bytes -= slot.byte_count;
                    self.cached_bytes -= self.cache.pop_back().map_or(0, |_| slot.byte_count);
                }
                self.markers.split_off(index);
            }
            Record::Purge(id) => {
                while let Some(slot) = self.slots.pop_front_if(|slot| slot.id.index <= id.index) {
                    self.slot_bytes -= slot.byte_count;
                }
                while self.cache.len() > self.slots.len() {
                    self.evict_entry();
                }
                self.markers = self.markers.split_off(&(id.index + 1));
                self.purged_id = Some(*id);
            }
        }
    }

    fn evict_entry(&mut self) {
        self.cached_bytes -= self.cache.pop_front().map_or(0, |entry| entry.estimate_bytes());
    }

    fn record_position(&mut self, id: EntryId, position: LogPosition) {
        if let Some(offset) = self.find_offset(id.index).filter(|offset| self.slots[*offset].id == id) {
            self.slots[offset].position = Some(position);
        }
        while self.cached_bytes > MAX_CACHED_BYTES
            && self.slots[self.slots.len() - self.cache.len()].position.is_some()
        {
            self.evict_entry();
        }
    }
}

enum Task {
    Write(Vec<Record>, IOFlushed<Types>),
    Stop,
}

/// The part of the log that its thread owns.
pub struct RaftLogWriter {
    log: Log,
    /// The highest index so far. It never falls, so that only a prefix of the records is pruned.
    retention_key: u64,
    content: Arc<Mutex<Content>>,
    tasks: mpsc::Receiver<Task>,
}

impl RaftLogWriter {
    /// Returns after [`RaftLog::stop_writer`] or a storage error.
    pub fn run(mut self) -> Result<(), StorageError> {
        while let Ok(first_task) = self.tasks.recv() {
            let (mut records, mut callbacks, mut is_stopping) = (Vec::new(), Vec::new(), false);
            for task in [first_task].into_iter().chain(self.tasks.try_iter()) {
                match task {
                    Task::Write(new_records, callback) => {
                        records.extend(new_records);
                        callbacks.push(callback);
                    }
                    Task::Stop => is_stopping = true,
                }
            }
            let positions = self.sync_records(&records)?;
            // The newest notification covers the others. A second one would make openraft wait for a timer.
            callbacks.into_iter().rev().for_each(|callback| callback.io_completed(Ok(())));
            for (record, position) in records.iter().zip(positions) {
                match record {
                    Record::Entry(entry) => self.content.lock().record_position(entry.id, position),
                    Record::Purge(id) => self.log.prune(id.index + 1)?,
                    Record::Vote(_) | Record::Truncation(_) => {}
                }
            }
            if is_stopping {
                break;
            }
        }
        Ok(())
    }

    fn sync_records(&mut self, records: &[Record]) -> Result<Vec<LogPosition>, StorageError> {
        let append_record = |record: &Record| {
            // The key of a purge exceeds its index, so it does not prune itself or the vote that follows it.
            self.retention_key = self.retention_key.max(match record {
                Record::Entry(entry) => entry.id.index,
                Record::Purge(id) => id.index + 1,
                Record::Vote(_) | Record::Truncation(_) => 0,
            });
            self.log.append(&encode(record), self.retention_key)
        };
        let positions = records.iter().map(append_record).collect::<Result<_, _>>()?;
        self.log.sync()?;
        Ok(positions)
    }
}

#[derive(Clone)]
pub struct RaftLog {
    directory: Arc<PathBuf>,
    content: Arc<Mutex<Content>>,
    reader: LogReader,
    tasks: mpsc::Sender<Task>,
}

impl RaftLog {
    /// Opens the log of a state machine that durably holds the entries up to `applied_id`.
    pub fn open(
        directory: &Path,
        retained_bytes: u64,
        applied_id: Option<EntryId>,
    ) -> Result<(Self, RaftLogWriter), StorageError> {
        let segment_bytes = (retained_bytes / 4).clamp(*SEGMENT_BYTES.start(), *SEGMENT_BYTES.end()) as u32;
        let options = LogOptions { segment_bytes, ..LogOptions::default() };
        let (mut content, mut retention_key) = (Content::default(), 0);
        let log = Log::open_with(directory, options, |stored| {
            let record = borsh::from_slice(&stored.bytes)
                .map_err(|error| StorageError::from_damage(directory, error))?;
            content.apply_record(&record);
            if let Record::Entry(entry) = record {
                content.record_position(entry.id, stored.position);
            }
            retention_key = stored.retention_key;
            Ok::<_, StorageError>(())
        })?
        .recycle_segments()?;
        let first_index = content.purged_id.map_or(0, |id| id.index + 1);
        if content.purged_id > applied_id
            || content.slots.iter().zip(first_index..).any(|(slot, index)| slot.id.index != index)
        {
            return Err(StorageError::from_damage(directory, "entries are missing"));
        }
        // After a snapshot, or entries that were committed before their local sync, the log may not reach `applied_id`, or
        // may conflict with it. None of its later entries can then be committed.
        let detached_id = applied_id.filter(|id| {
            content.purged_id != Some(*id)
                && content.find_offset(id.index).is_none_or(|offset| content.slots[offset].id != *id)
        });
        let (content, (sender, tasks)) = (Arc::new(Mutex::new(content)), mpsc::channel());
        let directory = Arc::new(directory.to_owned());
        let raft_log = Self { directory, content: content.clone(), reader: log.get_reader(), tasks: sender };
        if let Some(id) = detached_id {
            raft_log.write_records(vec![Record::Truncation(0)], IOFlushed::noop());
            raft_log.purge_entries(id);
        }
        Ok((raft_log, RaftLogWriter { log, retention_key, content, tasks }))
    }

    pub fn stop_writer(&self) {
        _ = self.tasks.send(Task::Stop);
    }

    pub fn get_vote(&self) -> Option<Vote> {
        self.content.lock().vote
    }

    /// Includes entries that are not yet synced.
    pub fn get_last_id(&self) -> Option<EntryId> {
        self.content.lock().get_last_id()
    }

    /// Returns when this process got the entry `index`, or the present if it no longer has it.
    pub fn get_receipt_time(&self, index: u64) -> Instant {
        let content = self.content.lock();
        content.find_offset(index).map_or_else(Instant::now, |offset| content.slots[offset].receipt_time)
    }

    /// Returns the last marker after `applied_id`.
    pub fn find_marker(&self, applied_id: Option<EntryId>) -> Option<Voters> {
        let first_index = applied_id.map_or(0, |id| id.index + 1);
        self.content.lock().markers.range(first_index..).next_back().map(|(_, voters)| voters.clone())
    }

    /// Returns the index up to which a purge leaves `retained_bytes`, once the log exceeds that by a quarter.
    pub fn find_purge_index(&self, retained_bytes: u64) -> Option<u64> {
        let content = self.content.lock();
        let mut byte_count =
            Some(content.slot_bytes as u64).filter(|bytes| *bytes > retained_bytes / 4 * 5)?;
        let last_purged_slot = content.slots.iter().find(|slot| {
            byte_count -= slot.byte_count as u64;
            byte_count <= retained_bytes
        });
        last_purged_slot.map(|slot| slot.id.index)
    }

    /// Returns the stored entries of `indexes`, but no further one once they have `max_bytes`.
    pub fn read_entries(&self, indexes: Range<u64>, max_bytes: usize) -> Result<Vec<Entry>, StorageError> {
        let (content, mut entries, mut byte_count) = (self.content.lock(), Vec::new(), 0);
        let first_index = content.slots.front().map_or(0, |slot| slot.id.index).max(indexes.start);
        let first_cached_offset = content.slots.len() - content.cache.len();
        for offset in (first_index..indexes.end).map_while(|index| content.find_offset(index)) {
            if byte_count >= max_bytes {
                break;
            }
            byte_count += content.slots[offset].byte_count;
            entries.push(match offset.checked_sub(first_cached_offset) {
                Some(cache_offset) => content.cache[cache_offset].clone(),
                None => self.read_evicted_entry(&content.slots[offset])?,
            });
        }
        Ok(entries)
    }

    fn read_evicted_entry(&self, slot: &Slot) -> Result<Entry, StorageError> {
        let bytes = self.reader.read(slot.position.expect("only a synced entry is evicted"))?;
        match bytes.and_then(|bytes| borsh::from_slice(&bytes).ok()) {
            Some(Record::Entry(entry)) => Ok(entry),
            _ => {
                Err(StorageError::from_damage(&self.directory, format!("entry {} is missing", slot.id.index)))
            }
        }
    }

    fn read_raft_entries(&self, indexes: Range<u64>, max_bytes: usize) -> io::Result<Vec<EntryOf<Types>>> {
        Ok(self
            .read_entries(indexes, max_bytes)
            .map_err(io::Error::other)?
            .into_iter()
            .map(Into::into)
            .collect())
    }

    pub async fn sync_vote(&self, vote: Vote) -> io::Result<()> {
        let (sender, receiver) = Types::oneshot();
        self.write_records(vec![Record::Vote(vote)], IOFlushed::signal(sender));
        receiver.await.map_err(io::Error::other)?
    }

    fn purge_entries(&self, last_id: EntryId) {
        // The segment with the earlier record of the vote may be pruned.
        let records = [Record::Purge(last_id)].into_iter().chain(self.get_vote().map(Record::Vote));
        self.write_records(records.collect(), IOFlushed::noop());
    }

    fn write_records(&self, records: Vec<Record>, callback: IOFlushed<Types>) {
        let mut content = self.content.lock();
        records.iter().for_each(|record| content.apply_record(record));
        drop(content);
        // If the thread has failed, its error stops the replica.
        _ = self.tasks.send(Task::Write(records, callback));
    }
}

impl RaftLogReader<Types> for RaftLog {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        let start = match range.start_bound() {
            Bound::Included(index) => *index,
            Bound::Excluded(index) => index + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(index) => index + 1,
            Bound::Excluded(index) => *index,
            Bound::Unbounded => u64::MAX,
        };
        self.read_raft_entries(start..end, usize::MAX)
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<EntryOf<Types>>> {
        self.read_raft_entries(start..end, MAX_REQUEST_BYTES)
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        Ok(self.get_vote().map(Into::into))
    }
}

impl RaftLogStorage<Types> for RaftLog {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let content = self.content.lock();
        Ok(LogState {
            last_purged_log_id: content.purged_id.map(Into::into),
            last_log_id: content.get_last_id().map(Into::into),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        self.sync_vote((*vote).into()).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>> + Send,
        I::IntoIter: Send,
    {
        self.write_records(entries.into_iter().map(|entry| Record::Entry(entry.into())).collect(), callback);
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogIdOf<Types>>) -> io::Result<()> {
        let first_index = last_log_id.map_or(0, |id| id.index + 1);
        self.write_records(vec![Record::Truncation(first_index)], IOFlushed::noop());
        Ok(())
    }

    async fn purge(&mut self, log_id: LogIdOf<Types>) -> io::Result<()> {
        self.purge_entries(log_id.into());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RETAINED_BYTES: u64 = 16 << 10;
    const VOTE: Vote = Vote { term: 7, candidate_index: 2, is_committed: true };

    fn create_id(term: u64, index: u64) -> EntryId {
        EntryId { term, leader_index: 0, index }
    }

    fn append_entries(log: &RaftLog, term: u64, indexes: Range<u64>, byte_count: usize) {
        let create_record = |index| {
            let payload = Payload::Command(Command::Write(vec![index as u8; byte_count].into()));
            Record::Entry(Entry { id: create_id(term, index), payload })
        };
        log.write_records(indexes.map(create_record).collect(), IOFlushed::noop());
    }

    /// Opens the log, passes it to `change_log`, writes the changes, and returns the log.
    fn update_log(directory: &Path, applied_id: EntryId, change_log: impl FnOnce(&RaftLog)) -> RaftLog {
        let (log, writer) = RaftLog::open(directory, RETAINED_BYTES, Some(applied_id)).unwrap();
        change_log(&log);
        log.stop_writer();
        writer.run().unwrap();
        log
    }

    fn list_ids(log: &RaftLog) -> Vec<EntryId> {
        log.read_entries(0..u64::MAX, usize::MAX).unwrap().into_iter().map(|entry| entry.id).collect()
    }

    #[test]
    fn keep_the_vote_and_the_entries_across_a_truncation_a_purge_and_an_eviction() {
        let directory = tempfile::tempdir().unwrap();
        let log = update_log(directory.path(), create_id(0, 1), |log| {
            log.write_records(vec![Record::Vote(VOTE)], IOFlushed::noop());
            append_entries(log, 1, 2..40, 256 << 10);
            log.write_records(vec![Record::Truncation(30)], IOFlushed::noop());
            append_entries(log, 2, 30..35, 256 << 10);
            log.purge_entries(create_id(1, 5));
        });
        assert!(!vireo_runtime::get_segment_path(directory.path(), 0).exists());
        let expected = Vec::from_iter((6..35).map(|index| create_id(if index < 30 { 1 } else { 2 }, index)));
        for log in [log, update_log(directory.path(), create_id(1, 9), |_| {})] {
            assert!(log.content.lock().cache.len() < expected.len());
            assert_eq!((log.get_vote(), list_ids(&log)), (Some(VOTE), expected.clone()));
        }
    }

    #[test]
    fn drop_a_log_that_conflicts_with_an_installed_snapshot() {
        let directory = tempfile::tempdir().unwrap();
        update_log(directory.path(), create_id(0, 1), |log| append_entries(log, 1, 2..10, 10));
        for _ in 0..2 {
            let log = update_log(directory.path(), create_id(2, 5), |_| {});
            assert_eq!((log.get_last_id(), list_ids(&log)), (Some(create_id(2, 5)), Vec::new()));
        }
    }

    #[test]
    fn refuse_a_log_that_lacks_a_segment() {
        let directory = tempfile::tempdir().unwrap();
        update_log(directory.path(), create_id(0, 1), |log| append_entries(log, 1, 2..10, 4 << 10));
        std::fs::remove_file(vireo_runtime::get_segment_path(directory.path(), 3)).unwrap();
        let result = RaftLog::open(directory.path(), RETAINED_BYTES, Some(create_id(0, 1)));
        assert!(matches!(result, Err(StorageError::Damaged { .. })));
    }
}
