//! The disk of a settlement node: three logs that sync independently.

use std::sync::Arc;

use rand::{Rng, RngExt};
use vireo_crypto::Digest;
use vireo_ledger_rules::ExecutedBlock;
use vireo_protocol::CertifiedHeader;
use vireo_settlement::{Block, SubmissionRecord};

pub const STORE_LOG: usize = 0;
pub const BLOCK_LOG: usize = 1;
pub const SUBMISSION_LOG: usize = 2;
pub const LOG_COUNT: usize = 3;

#[derive(Clone)]
pub enum Entry {
    Executed(Arc<ExecutedBlock>),
    Certificate(CertifiedHeader),
    Block(Digest, Arc<Block>),
    Submission(SubmissionRecord),
    /// Deletes the earlier submissions below this sequence.
    SubmissionsPruned(u64),
}

#[derive(Default)]
pub struct Log {
    /// Each with the time at which it was appended.
    pub entries: Vec<(u64, Entry)>,
    pub synced_count: usize,
}

#[derive(Default)]
pub struct Disk {
    pub logs: [Log; LOG_COUNT],
    pub registers: vireo_runtime::Registers,
}

impl Disk {
    pub fn append_entry(&mut self, time_ms: u64, entry: Entry) {
        let log_index = match entry {
            Entry::Executed(_) | Entry::Certificate(_) => STORE_LOG,
            Entry::Block(..) => BLOCK_LOG,
            Entry::Submission(_) | Entry::SubmissionsPruned(_) => SUBMISSION_LOG,
        };
        self.logs[log_index].entries.push((time_ms, entry));
    }

    /// Keeps a random prefix of each log's unsynced entries, and returns how many are lost.
    pub fn lose_power(&mut self, rng: &mut impl Rng) -> usize {
        let truncate_log = |log: &mut Log| {
            log.synced_count = rng.random_range(log.synced_count..=log.entries.len());
            log.entries.drain(log.synced_count..).count()
        };
        self.logs.iter_mut().map(truncate_log).sum()
    }

    /// Keeps only what was appended before `time_ms`, and no register.
    pub fn roll_back(&mut self, time_ms: u64) {
        self.registers = Default::default();
        for log in &mut self.logs {
            log.entries.retain(|(appended_ms, _)| *appended_ms < time_ms);
            log.synced_count = log.entries.len();
        }
    }

    /// Returns the height of the last synced certificate.
    pub fn get_certified_height(&self) -> u64 {
        let Log { entries, synced_count } = &self.logs[STORE_LOG];
        let get_height = |(_, entry): &(u64, Entry)| match entry {
            Entry::Certificate(certificate) => Some(certificate.header.height),
            _ => None,
        };
        entries[..*synced_count].iter().rev().find_map(get_height).unwrap_or(0)
    }
}
