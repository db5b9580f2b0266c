//! Writes each verified submission and each finalized block once, and keeps them until their pack is safe.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    ops::RangeInclusive,
    path::Path,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use vireo_crypto::Digest;
use vireo_protocol::{EncodedSubmission, Header, NetworkId, wire::encode};
use vireo_runtime::{Log, LogOptions, LogPosition, LogReader};

use crate::{Block, BlockProofs, Input, SubmissionLogCommand, SubmissionRecord};

/// Within a node's data directory.
pub const PENDING_DIRECTORY: &str = "pending";
const SEGMENT_BYTES: u32 = if cfg!(test) { 4 << 10 } else { 16 << 20 };

/// An entry of the pending log. The discriminant is the format version: a changed layout takes a new one.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Entry {
    Submission(SubmissionRecord) = 0,
    Block(Arc<Block>) = 1,
}

#[derive(Default)]
struct Index {
    /// By height and digest. After a restart, some may never have been finalized.
    blocks: BTreeMap<(u64, Digest), Arc<Block>>,
    /// The sequence and the position of the latest copy of each submission.
    submissions: HashMap<Digest, (u64, LogPosition)>,
}

/// Reads the pending log from any thread.
pub(crate) struct PendingProofs {
    index: RwLock<Index>,
    log: LogReader,
}

impl PendingProofs {
    pub fn has_any_block(&self, heights: RangeInclusive<u64>) -> bool {
        let keys = (*heights.start(), Digest([0; 32]))..=(*heights.end(), Digest([u8::MAX; 32]));
        self.index.read().blocks.range(keys).next().is_some()
    }

    /// Returns the block that `header` names with its submissions, if the log has all of them.
    pub fn read_proofs(&self, header: &Header) -> anyhow::Result<Option<BlockProofs>> {
        let index = self.index.read();
        let Some(block) = index.blocks.get(&(header.height, header.block_digest)).cloned() else {
            return Ok(None);
        };
        let positions = block.submissions.iter().map(|digest| Some(index.submissions.get(digest)?.1));
        let Some(positions) = positions.collect::<Option<Vec<_>>>() else { return Ok(None) };
        drop(index);
        let mut submissions = Vec::with_capacity(positions.len());
        for position in positions {
            match self.log.read(position)?.map(|bytes| borsh::from_slice(&bytes)).transpose()? {
                Some(Entry::Submission(record)) => submissions.push(record.encoded),
                Some(Entry::Block(_)) | None => return Ok(None),
            }
        }
        Ok(Some(BlockProofs { block: Block::clone(&block), submissions }))
    }
}

pub(super) struct SubmissionLog {
    network_id: NetworkId,
    log: Log,
    pending: Arc<PendingProofs>,
    /// The highest sequence so far, which is the retention key of a block.
    max_sequence: u64,
    /// Ascending pairs of a height, and the sequence below which no later height needs a submission.
    prune_points: VecDeque<(u64, u64)>,
    pruned_height: u64,
}

impl SubmissionLog {
    /// Opens the log under `data_directory`, and passes every submission in it to `restore_record`.
    pub fn open(
        data_directory: &Path,
        network_id: NetworkId,
        mut restore_record: impl FnMut(SubmissionRecord) -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        let (mut max_sequence, mut index) = (0, Index::default());
        let options = LogOptions { segment_bytes: SEGMENT_BYTES, ..LogOptions::default() };
        let log = Log::open_with(data_directory.join(PENDING_DIRECTORY), options, |entry| {
            match borsh::from_slice(&entry.bytes)? {
                Entry::Submission(record) => {
                    max_sequence = record.sequence.max(max_sequence);
                    index.submissions.insert(record.digest, (record.sequence, entry.position));
                    restore_record(record)?;
                }
                Entry::Block(block) => {
                    _ = index.blocks.insert((block.height, block.compute_digest(&network_id)), block)
                }
            }
            anyhow::Ok(())
        })?
        .recycle_segments()?;
        let pending = Arc::new(PendingProofs { index: RwLock::new(index), log: log.get_reader() });
        Ok(Self { network_id, log, pending, max_sequence, prune_points: VecDeque::new(), pruned_height: 0 })
    }

    pub fn get_pending_proofs(&self) -> Arc<PendingProofs> {
        self.pending.clone()
    }

    /// Logs `block` without a sync. The block log has it until long after its pack is filed.
    pub fn add_block(&mut self, block: Arc<Block>) -> anyhow::Result<()> {
        let key = (block.height, block.compute_digest(&self.network_id));
        if !block.submissions.is_empty()
            && self.pending.index.write().blocks.insert(key, block.clone()).is_none()
        {
            self.log.append(&encode(&Entry::Block(block)), self.max_sequence)?;
            self.log.flush()?;
        }
        Ok(())
    }

    /// Logs and syncs a verified submission of a stopped node.
    pub fn append_submission(
        &mut self,
        encoded: EncodedSubmission,
        admission_height: u64,
    ) -> anyhow::Result<()> {
        self.max_sequence += 1;
        let (digest, sequence) = (encoded.compute_digest(), self.max_sequence);
        let record = SubmissionRecord { digest, sequence, admission_height, deadline_ms: u64::MAX, encoded };
        self.log.append(&encode(&Entry::Submission(record)), sequence)?;
        Ok(self.log.sync()?)
    }

    /// `get_heights` returns the certified height, and the height up to which the packs are safe without this log.
    pub fn create_handler(
        mut self,
        get_heights: impl Fn() -> (u64, u64),
    ) -> impl FnMut(Vec<SubmissionLogCommand>) -> anyhow::Result<Option<Input>> {
        move |commands| {
            let mut locations = Vec::new();
            for command in commands {
                match command {
                    SubmissionLogCommand::Append(records) => {
                        for record in records {
                            let (digest, sequence) = (record.digest, record.sequence);
                            self.max_sequence = self.max_sequence.max(sequence);
                            let position = self.log.append(&encode(&Entry::Submission(record)), sequence)?;
                            locations.push((digest, (sequence, position)));
                        }
                    }
                    SubmissionLogCommand::ArchiveBlock(block) => self.add_block(block)?,
                    SubmissionLogCommand::Prune { below_sequence } => {
                        let (certified_height, released_height) = get_heights();
                        self.prune_points.push_back((certified_height, below_sequence));
                        self.prune_entries(released_height)?;
                    }
                }
            }
            if locations.is_empty() {
                return Ok(None);
            }
            self.log.sync()?;
            let digests = locations.iter().map(|(digest, _)| *digest).collect();
            self.pending.index.write().submissions.extend(locations);
            Ok(Some(Input::SubmissionsSynced(digests)))
        }
    }

    fn prune_entries(&mut self, released_height: u64) -> anyhow::Result<()> {
        if std::mem::replace(&mut self.pruned_height, released_height) == released_height {
            return Ok(());
        }
        let point_count = self.prune_points.partition_point(|&(height, _)| height <= released_height);
        let below_sequence =
            self.prune_points.drain(..point_count).next_back().map_or(0, |(_, sequence)| sequence);
        let mut index = self.pending.index.write();
        index.blocks = index.blocks.split_off(&(released_height + 1, Digest([0; 32])));
        index.submissions.retain(|_, (sequence, _)| *sequence >= below_sequence);
        drop(index);
        Ok(self.log.prune(below_sequence)?)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::test_support::create_digest;

    const NETWORK_ID: NetworkId = NetworkId([1; 32]);

    /// Returns the block at `height`, which names one submission that fills a segment.
    fn create_proofs(height: u64) -> (Header, BlockProofs) {
        let encoded = EncodedSubmission(vec![height as u8; SEGMENT_BYTES as usize].into());
        let submissions = vec![encoded.compute_digest()];
        let block = Block {
            view: height,
            parent: create_digest(height),
            height,
            wall_time_ms: 0,
            certified_height: 0,
            submissions,
        };
        let header = Header { height, block_digest: block.compute_digest(&NETWORK_ID), ..Header::default() };
        (header, BlockProofs { block, submissions: vec![encoded] })
    }

    #[test]
    fn keep_certified_submissions_until_their_pack_is_released() {
        let (directory, heights) = (tempfile::tempdir().unwrap(), Cell::new((0, 0)));
        let log = SubmissionLog::open(directory.path(), NETWORK_ID, |_| Ok(())).unwrap();
        let mut handle_commands = log.create_handler(|| heights.get());
        for height in 1..=40 {
            let (_, BlockProofs { block, mut submissions }) = create_proofs(height);
            let (digest, encoded) = (block.submissions[0], submissions.remove(0));
            let record =
                SubmissionRecord { digest, sequence: height, admission_height: 0, deadline_ms: 0, encoded };
            heights.set((height, if height == 40 { 16 } else { 0 }));
            let commands = vec![
                SubmissionLogCommand::Append(vec![record]),
                SubmissionLogCommand::ArchiveBlock(Arc::new(block)),
                SubmissionLogCommand::Prune { below_sequence: height + 1 },
            ];
            handle_commands(commands).unwrap();
        }
        drop(handle_commands);

        let pending =
            SubmissionLog::open(directory.path(), NETWORK_ID, |_| Ok(())).unwrap().get_pending_proofs();
        for (header, proofs) in (1..=40).map(create_proofs) {
            assert_eq!(pending.read_proofs(&header).unwrap(), (header.height > 16).then_some(proofs));
        }
    }
}
