//! Which ids each account's records of a block name.
//!
//! After a record time every holder asks at once, and all scans cover the same blocks. With these summaries a node decodes such a block
//! once, and again only for a scan whose notes it names. See `journal/holding-scans.md`.

use std::{collections::BTreeMap, ops::Range};

use vireo_crypto::PublicKey;
use vireo_protocol::{Note, Nullifier, Record, Stream};

use crate::note_visitor::{NoteVisitor, visit_event};

/// About three minutes of blocks at 2,500 trades a second.
const MAX_BYTES: usize = 32 << 20;

/// The start of an id. A collision only makes a scan read the block.
pub(crate) type Fingerprint = [u8; 4];

pub(crate) fn get_fingerprint(id: &Nullifier) -> Fingerprint {
    *id.0.first_chunk().expect("an id has 32 bytes")
}

impl NoteVisitor for Vec<Fingerprint> {
    fn visit_notes(
        &mut self,
        origin: &Nullifier,
        spent_ids: &[Nullifier],
        _: impl Iterator<Item = Note>,
        _: bool,
    ) {
        self.extend(spent_ids.iter().chain([origin]).map(get_fingerprint));
    }

    fn visit_outcome(&mut self, origin: Nullifier, _: bool) {
        self.push(get_fingerprint(&origin));
    }

    fn take_outcome(&mut self, _: &Nullifier) -> Option<bool> {
        None
    }
}

struct BlockSummary {
    ledger_time_ms: u64,
    /// Sorted by account, each with the sequence of its first record and its range of `fingerprints`.
    accounts: Box<[(PublicKey, u64, Range<usize>)]>,
    fingerprints: Box<[Fingerprint]>,
}

impl BlockSummary {
    fn new(ledger_time_ms: u64, records: &[Record]) -> Self {
        let mut summaries = BTreeMap::<_, (u64, Vec<Fingerprint>)>::new();
        for record in records {
            for (stream, sequence) in record.list_positions() {
                let Stream::Account(account) = stream else { continue };
                let (_, fingerprints) = summaries.entry(account).or_insert((sequence, Vec::new()));
                visit_event(fingerprints, account, &record.event, false);
            }
        }
        let mut fingerprints = Vec::new();
        let accounts = summaries.into_iter().map(|(account, (first_sequence, own_fingerprints))| {
            let start = fingerprints.len();
            fingerprints.extend(own_fingerprints);
            (account, first_sequence, start..fingerprints.len())
        });
        Self { ledger_time_ms, accounts: accounts.collect(), fingerprints: fingerprints.into() }
    }

    fn count_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.accounts) + size_of_val(&*self.fingerprints)
    }
}

/// One account's part of a block.
pub(crate) struct AccountSummary<'a> {
    pub ledger_time_ms: u64,
    pub first_sequence: u64,
    /// Of each origin and each spent note that [`visit_event`] reports.
    pub fingerprints: &'a [Fingerprint],
}

/// Keeps the highest blocks, with which every scan starts.
#[derive(Default)]
pub(crate) struct BlockSummaries {
    by_height: BTreeMap<u64, BlockSummary>,
    byte_count: usize,
}

impl BlockSummaries {
    pub fn find_account(&self, height: u64, account: &PublicKey) -> Option<AccountSummary<'_>> {
        let BlockSummary { ledger_time_ms, accounts, fingerprints } = self.by_height.get(&height)?;
        let index = accounts.binary_search_by_key(account, |(key, ..)| *key).ok()?;
        let (_, first_sequence, range) = accounts[index].clone();
        Some(AccountSummary {
            ledger_time_ms: *ledger_time_ms,
            first_sequence,
            fingerprints: &fingerprints[range],
        })
    }

    pub fn add_block(&mut self, height: u64, ledger_time_ms: u64, records: &[Record]) {
        if self.by_height.contains_key(&height) {
            return;
        }
        while self.byte_count >= MAX_BYTES {
            let Some(lowest) = self.by_height.first_entry().filter(|lowest| *lowest.key() < height) else {
                return;
            };
            self.byte_count -= lowest.remove().count_bytes();
        }
        let summary = BlockSummary::new(ledger_time_ms, records);
        self.byte_count += summary.count_bytes();
        self.by_height.insert(height, summary);
    }
}
