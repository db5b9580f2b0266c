//! Writes each verified submission once, and deletes it when this node no longer needs it.
//!
//! A submission's digest selects the 6 nodes that archive it. Those nodes append it to `archive`, where it stays
//! until the byte budget displaces it. The others append it to `pending`, where it stays until its block is
//! certified. The archive also holds the finalized blocks, which tie its submissions to the certified headers.

use std::{collections::VecDeque, path::Path, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::Digest;
use vireo_protocol::{
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT},
    wire::encode,
};
use vireo_runtime::{Log, LogEntry, LogOptions, LogPosition};

use crate::{Block, Input, NodeIndex, SubmissionLogCommand, SubmissionRecord};

/// Within a node's data directory.
pub const ARCHIVE_DIRECTORY: &str = "archive";
/// Enough copies to survive the loss of every faulty node.
const ARCHIVE_COPY_COUNT: usize = SETTLEMENT_FAULT_BOUND + 1;
const SEGMENT_BYTES: u32 = if cfg!(test) { 4 << 10 } else { 16 << 20 };

/// An entry of the `pending` or the `archive` log.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Entry {
    Submission(SubmissionRecord),
    Block(Arc<Block>),
}

fn is_archived_by(digest: &Digest, node_index: NodeIndex) -> bool {
    (usize::from(digest.0[0]) + node_index) % SETTLEMENT_NODE_COUNT < ARCHIVE_COPY_COUNT
}

struct SegmentUsage {
    index: u32,
    max_sequence: u64,
    byte_count: u64,
}

/// The sizes of the archive's segments, oldest first.
#[derive(Default)]
struct ArchiveUsage {
    segments: VecDeque<SegmentUsage>,
    byte_count: u64,
}

impl ArchiveUsage {
    fn add_entry(&mut self, position: LogPosition, sequence: u64, byte_count: usize) {
        let byte_count = byte_count as u64;
        self.byte_count += byte_count;
        match self.segments.back_mut().filter(|segment| segment.index == position.segment_index) {
            Some(segment) => {
                segment.max_sequence = segment.max_sequence.max(sequence);
                segment.byte_count += byte_count;
            }
            None => self.segments.push_back(SegmentUsage {
                index: position.segment_index,
                max_sequence: sequence,
                byte_count,
            }),
        }
    }

    /// Releases the oldest full segments that exceed `byte_budget` and hold no sequence from `below_sequence` on.
    /// Returns the retention key below which the log may be pruned.
    fn release_segments(&mut self, byte_budget: u64, below_sequence: u64) -> u64 {
        let mut below_retention_key = 0;
        while self.byte_count > byte_budget
            && self.segments.len() > 1
            && let Some(oldest) = self.segments.pop_front_if(|segment| segment.max_sequence < below_sequence)
        {
            self.byte_count -= oldest.byte_count;
            below_retention_key = below_retention_key.max(oldest.max_sequence + 1);
        }
        below_retention_key
    }
}

pub(super) struct SubmissionLog {
    own_index: NodeIndex,
    pending: Log,
    archive: Log,
    archive_usage: ArchiveUsage,
    archive_byte_budget: u64,
    /// The highest sequence so far, which is the retention key of a block.
    max_sequence: u64,
}

impl SubmissionLog {
    /// Opens both logs under `data_directory`, and passes every submission in them to `restore_record`.
    pub fn open(
        data_directory: &Path,
        own_index: NodeIndex,
        archive_byte_budget: u64,
        mut restore_record: impl FnMut(SubmissionRecord) -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        let mut max_sequence = 0;
        let mut restore_entry = |entry: LogEntry| match borsh::from_slice(&entry.bytes)? {
            Entry::Submission(record) => {
                max_sequence = record.sequence.max(max_sequence);
                restore_record(record)
            }
            Entry::Block(_) => Ok(()),
        };
        let options = LogOptions { segment_bytes: SEGMENT_BYTES, ..LogOptions::default() };
        let pending = Log::open_with(data_directory.join("pending"), options, &mut restore_entry)?;
        let mut archive_usage = ArchiveUsage::default();
        let archive = Log::open_with(data_directory.join(ARCHIVE_DIRECTORY), options, |entry| {
            archive_usage.add_entry(entry.position, entry.retention_key, entry.bytes.len());
            restore_entry(entry)
        })?;
        Ok(Self { own_index, pending, archive, archive_usage, archive_byte_budget, max_sequence })
    }

    fn append_to_archive(&mut self, entry: &Entry, sequence: u64) -> anyhow::Result<()> {
        let bytes = encode(entry);
        let position = self.archive.append(&bytes, sequence)?;
        self.archive_usage.add_entry(position, sequence, bytes.len());
        Ok(())
    }

    pub fn create_handler(
        mut self,
    ) -> impl FnMut(Vec<SubmissionLogCommand>) -> anyhow::Result<Option<Input>> {
        move |commands| {
            let mut digests = Vec::new();
            for command in commands {
                match command {
                    SubmissionLogCommand::Append(records) => {
                        digests.extend(records.iter().map(|record| record.digest));
                        records.into_iter().try_for_each(|record| self.append_record(record))?;
                    }
                    SubmissionLogCommand::ArchiveBlock(block) => {
                        self.append_to_archive(&Entry::Block(block), self.max_sequence)?;
                        self.archive.flush()?;
                    }
                    SubmissionLogCommand::Prune { below_sequence } => {
                        self.pending.prune(below_sequence)?;
                        self.archive.prune(
                            self.archive_usage.release_segments(self.archive_byte_budget, below_sequence),
                        )?;
                    }
                }
            }
            if digests.iter().any(|digest| is_archived_by(digest, self.own_index)) {
                self.archive.sync()?;
            }
            self.pending.sync()?;
            Ok((!digests.is_empty()).then_some(Input::SubmissionsSynced(digests)))
        }
    }

    fn append_record(&mut self, record: SubmissionRecord) -> anyhow::Result<()> {
        let (sequence, is_archived) = (record.sequence, is_archived_by(&record.digest, self.own_index));
        self.max_sequence = self.max_sequence.max(sequence);
        let entry = Entry::Submission(record);
        if is_archived {
            return self.append_to_archive(&entry, sequence);
        }
        self.pending.append(&encode(&entry), sequence)?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use vireo_protocol::EncodedSubmission;

    use super::*;
    use crate::test_support::create_digest;

    const RECORD_COUNT: u64 = 400;
    const RECORD_BYTES: u64 = SEGMENT_BYTES as u64;

    /// Logs `RECORD_COUNT` submissions on node 0, prunes, and returns the sequences that a restart recovers.
    fn list_recovered_sequences(archive_byte_budget: u64, below_sequence: u64) -> Vec<u64> {
        let directory = tempfile::tempdir().unwrap();
        let mut sequences = Vec::new();
        let mut open_log = || {
            SubmissionLog::open(directory.path(), 0, archive_byte_budget, |record| {
                sequences.push(record.sequence);
                Ok(())
            })
        };
        let records = (0..RECORD_COUNT).map(|sequence| SubmissionRecord {
            digest: create_digest(sequence),
            sequence,
            admission_height: 0,
            deadline_ms: 0,
            encoded: EncodedSubmission(vec![0; RECORD_BYTES as usize].into()),
        });
        let commands = vec![
            SubmissionLogCommand::Append(records.collect()),
            SubmissionLogCommand::Prune { below_sequence },
        ];
        open_log().unwrap().create_handler()(commands).unwrap();
        open_log().unwrap();
        sequences.sort_unstable();
        sequences
    }

    #[test]
    fn assign_each_submission_to_six_archives() {
        for digest in (0..64).map(create_digest) {
            assert_eq!((0..SETTLEMENT_NODE_COUNT).filter(|&index| is_archived_by(&digest, index)).count(), 6);
        }
    }

    #[test]
    fn keep_uncertified_submissions_whatever_the_budget() {
        assert_eq!(list_recovered_sequences(0, 100), (100..RECORD_COUNT).collect::<Vec<_>>());
    }

    #[test]
    fn keep_the_newest_archived_submissions_within_the_budget() {
        let is_archived = |sequence: &u64| is_archived_by(&create_digest(*sequence), 0);
        let archived: Vec<u64> = (0..RECORD_COUNT).filter(is_archived).collect();
        let (recovered_archived, recovered_pending): (Vec<u64>, Vec<u64>) =
            list_recovered_sequences(21 * RECORD_BYTES, RECORD_COUNT).into_iter().partition(is_archived);
        assert_eq!(recovered_archived, archived[archived.len() - 20..]);
        assert_eq!(recovered_pending.len(), 1, "only the active segment remains");
    }
}
