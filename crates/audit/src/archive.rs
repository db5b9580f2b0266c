//! Finds consensus blocks and submissions in the archives of settlement nodes, running or stopped.
//!
//! Everything is indexed by the digest of its content, so a damaged or forged archive can only leave a gap.

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::{Arc, Mutex},
};

use rayon::prelude::*;
use vireo_crypto::Digest;
use vireo_protocol::{CertifiedBlock, EncodedSubmission, NetworkId};
use vireo_runtime::{LogError, LogPosition, LogReader};
use vireo_settlement::{Block, SubmissionLogEntry};

use crate::HistoryBlock;

#[derive(Default)]
struct Index {
    blocks: HashMap<Digest, Arc<Block>>,
    /// The index of an archive, and the position in it.
    submissions: HashMap<Digest, (usize, LogPosition)>,
}

pub struct Archives {
    /// Each keeps its files open, so a running node's pruning does not remove what is indexed.
    readers: Vec<LogReader>,
    index: Index,
}

impl Archives {
    /// Indexes each of `directories` up to its first error, and returns those errors too. It changes no file.
    pub fn scan_directories(directories: &[PathBuf], network_id: &NetworkId) -> (Self, Vec<LogError>) {
        let readers: Vec<_> = directories.iter().map(|_| LogReader::default()).collect();
        let index = Mutex::new(Index::default());
        let lock_index = || index.lock().expect("no holder of the lock panics");
        let scan_directory = |(archive_index, directory): (usize, &PathBuf)| {
            readers[archive_index].scan_directory(directory, |entry| {
                match borsh::from_slice(&entry.bytes) {
                    Ok(SubmissionLogEntry::Block(block)) => {
                        let digest = block.compute_digest(network_id);
                        lock_index().blocks.insert(digest, block);
                    }
                    Ok(SubmissionLogEntry::Submission(record)) => {
                        let digest = record.encoded.compute_digest();
                        lock_index().submissions.insert(digest, (archive_index, entry.position));
                    }
                    Err(_) => {
                        return Err(LogError::Corrupt {
                            path: directory.clone(),
                            offset: entry.position.offset.into(),
                        });
                    }
                }
                Ok(())
            })
        };
        let errors = directories.par_iter().enumerate().map(scan_directory).filter_map(Result::err).collect();
        (Self { readers, index: index.into_inner().expect("no holder of the lock panics") }, errors)
    }

    /// Returns `certified` with whatever the archives hold of its input.
    pub fn complete_block(&self, certified: CertifiedBlock) -> HistoryBlock {
        let consensus = self.index.blocks.get(&certified.certificate.header.block_digest);
        let digests = consensus.iter().flat_map(|block| &block.submissions);
        let submissions = digests.map(|digest| self.read_submission(digest)).collect();
        HistoryBlock { certified, consensus: consensus.map(|block| Block::clone(block)), submissions }
    }

    fn read_submission(&self, digest: &Digest) -> Option<EncodedSubmission> {
        let &(archive_index, position) = self.index.submissions.get(digest)?;
        match borsh::from_slice(&self.readers[archive_index].read(position).ok()??).ok()? {
            SubmissionLogEntry::Submission(record) => Some(record.encoded),
            SubmissionLogEntry::Block(_) => None,
        }
    }
}
