//! A compact index of finished orders and payments, which makes their calls idempotent.
//!
//! An entry points into its account's stream, from which the receipts are read again on demand. The ledger's
//! nullifiers, not this index, are what limit an id to one trade or payment.

mod shared_queue;

use std::num::NonZeroU64;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::hash;
use vireo_protocol::{Nullifier, wire::encode};

pub(crate) use self::shared_queue::Key;
use self::shared_queue::{IndexedQueue, SharedQueue};
use crate::api::Failure;

/// Past this count the oldest entry keeps only its sequences or its failure, in [`OldTrades`].
const MAX_FINISHED_ENTRIES: usize = 1 << 20;
/// No stream reaches this sequence. From it on, the first number of an [`OldTrades`] entry encodes a [`Failure`], and
/// the second is the fingerprint.
const FIRST_FAILURE_CODE: u64 = u64::MAX - u8::MAX as u64;

/// A short hash of a call's arguments, which tells a repeated call from a reused id.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fingerprint(NonZeroU64);

impl Fingerprint {
    pub fn new(arguments: &impl BorshSerialize) -> Self {
        let digest = hash("vireo/call-fingerprint", arguments);
        Self::from_bytes(std::array::from_fn(|index| digest.0[index]))
    }

    pub fn from_bytes(bytes: [u8; 8]) -> Self {
        Self(NonZeroU64::MIN | u64::from_le_bytes(bytes))
    }

    pub fn to_bytes(self) -> [u8; 8] {
        self.0.get().to_le_bytes()
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Outcome {
    Failed(Failure),
    /// The stream sequences of the first and the final event, which are equal except for a claim.
    Recorded {
        first_sequence: u64,
        final_sequence: u64,
    },
}

impl Outcome {
    pub fn get_sequences(self) -> Option<(u64, u64)> {
        match self {
            Self::Failed(_) => None,
            Self::Recorded { first_sequence, final_sequence } => Some((first_sequence, final_sequence)),
        }
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Finished {
    /// `None` if the gateway knows the outcome only from the ledger.
    pub fingerprint: Option<Fingerprint>,
    pub outcome: Outcome,
}

impl Finished {
    fn pack_outcome(self) -> (u64, u64) {
        match self.outcome {
            Outcome::Recorded { first_sequence, final_sequence } => (first_sequence, final_sequence),
            Outcome::Failed(failure) => (
                FIRST_FAILURE_CODE + u64::from(encode(&failure)[0]),
                self.fingerprint.map_or(0, |fingerprint| fingerprint.0.get()),
            ),
        }
    }

    fn unpack_outcome((first_sequence, final_sequence): (u64, u64)) -> Self {
        let code = first_sequence.checked_sub(FIRST_FAILURE_CODE);
        match code.and_then(|code| borsh::from_slice(&[code as u8]).ok()) {
            Some(failure) => Self {
                fingerprint: NonZeroU64::new(final_sequence).map(Fingerprint),
                outcome: Outcome::Failed(failure),
            },
            None => Self { fingerprint: None, outcome: Outcome::Recorded { first_sequence, final_sequence } },
        }
    }
}

/// The text is the id of an order that traded, which the ledger holds only as a hash.
type Entry = (Finished, Option<Box<str>>);

/// Oldest first.
pub(crate) type FinishedEntries = SharedQueue<Entry>;

/// The outcome of each dropped entry, at 32 bytes of a checkpoint each. They are kept for as long as
/// the ledger keeps the receipts, because it finds no event by its nullifier.
pub(crate) type OldTrades = SharedQueue<(u64, u64)>;

pub(crate) fn create_key(nullifier: &Nullifier) -> Key {
    std::array::from_fn(|index| nullifier.0[index])
}

pub(crate) struct FinishedIndex {
    entries: IndexedQueue<Entry>,
    old_trades: IndexedQueue<(u64, u64)>,
    pub max_entry_count: usize,
}

impl Default for FinishedIndex {
    fn default() -> Self {
        Self::from_entries(FinishedEntries::default(), OldTrades::default())
    }
}

impl FinishedIndex {
    pub fn from_entries(entries: FinishedEntries, old_trades: OldTrades) -> Self {
        let (entries, old_trades) = (IndexedQueue::new(entries), IndexedQueue::new(old_trades));
        Self { entries, old_trades, max_entry_count: MAX_FINISHED_ENTRIES }
    }

    pub fn share_entries(&self) -> (FinishedEntries, OldTrades) {
        (self.entries.share_queue(), self.old_trades.share_queue())
    }

    pub fn get(&self, nullifier: &Nullifier) -> Option<Finished> {
        let key = create_key(nullifier);
        (self.entries.get(&key).map(|(finished, _)| *finished))
            .or_else(|| self.old_trades.get(&key).copied().map(Finished::unpack_outcome))
    }

    pub fn list_failure_keys(&self) -> impl Iterator<Item = Key> {
        let entries = self.entries.iter().map(|&(key, (finished, _))| (key, finished));
        let old_entries =
            self.old_trades.iter().map(|&(key, packed)| (key, Finished::unpack_outcome(packed)));
        (entries.chain(old_entries))
            .filter_map(|(key, finished)| matches!(finished.outcome, Outcome::Failed(_)).then_some(key))
    }

    pub fn find_order_id(&self, nullifier: &Nullifier) -> Option<&str> {
        self.entries.get(&create_key(nullifier))?.1.as_deref()
    }

    /// Adds an entry, or replaces the outcome of an existing one.
    pub fn insert(&mut self, nullifier: &Nullifier, finished: Finished) {
        self.insert_trade(nullifier, finished, None);
    }

    /// Like [`Self::insert`], and keeps `order_id`.
    pub fn insert_trade(&mut self, nullifier: &Nullifier, finished: Finished, order_id: Option<Box<str>>) {
        let key = create_key(nullifier);
        if let Some((entry, known_order_id)) = self.entries.get_mut(&key) {
            // A trade that follows a failure comes from another disk, so its terms may be others.
            let known_fingerprint = entry.fingerprint.filter(|_| entry.outcome.get_sequences().is_some());
            *entry = Finished { fingerprint: finished.fingerprint.or(known_fingerprint), ..finished };
            *known_order_id = order_id.or(known_order_id.take());
            return;
        }
        while self.entries.count_entries() >= self.max_entry_count
            && let Some((oldest_key, (oldest, _))) = self.entries.pop_front()
        {
            self.old_trades.push_back(oldest_key, oldest.pack_outcome());
        }
        self.entries.push_back(key, (finished, order_id));
    }
}
