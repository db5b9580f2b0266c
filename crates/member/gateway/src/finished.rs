//! A compact index of finished orders and payments, which makes their calls idempotent.
//!
//! An entry points into its account's stream, from which the receipts are read again on demand. The ledger's
//! nullifiers, not this index, are what limit an id to one trade or payment.

use std::{
    collections::{BTreeMap, VecDeque},
    num::NonZeroU64,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::hash;
use vireo_protocol::Nullifier;

use crate::api::{ApiError, ErrorCode, Failure};

/// Past this count the oldest entry is dropped. Its id can then be used again if it had no trade, and otherwise ends
/// in [`Failure::Duplicate`] when the ledger refuses it.
const MAX_FINISHED_ENTRIES: usize = 1 << 20;

/// A short hash of a call's arguments, which tells a repeated call from a reused id.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fingerprint(NonZeroU64);

impl Fingerprint {
    pub fn new(arguments: &impl BorshSerialize) -> Self {
        let digest = hash("vireo/call-fingerprint", arguments);
        Self(NonZeroU64::MIN | u64::from_le_bytes(std::array::from_fn(|index| digest.0[index])))
    }

    /// Fails if `original` is known and differs. `field` and `id` name the call in the error.
    pub fn check_duplicate(self, original: Option<Self>, field: &str, id: &str) -> Result<(), ApiError> {
        if original.is_none_or(|original| original == self) {
            Ok(())
        } else {
            Err(ApiError::new(ErrorCode::Conflict, format!("{field} {id:?} is in use with other arguments")))
        }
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

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Finished {
    /// `None` if the gateway knows the outcome only from the ledger.
    pub fingerprint: Option<Fingerprint>,
    pub outcome: Outcome,
}

type Key = [u8; 16];

/// The text is the id of an order that traded, which the ledger holds only as a hash.
type Entry = (Key, Finished, Option<Box<str>>);

/// Oldest first. They are copied on write while a checkpoint shares them.
pub(crate) type FinishedEntries = Arc<VecDeque<Entry>>;

fn create_key(nullifier: &Nullifier) -> Key {
    std::array::from_fn(|index| nullifier.0[index])
}

pub(crate) struct FinishedIndex {
    /// A hash map would stall the core whenever it grows.
    positions: BTreeMap<Key, u64>,
    /// The front has position `dropped_count`.
    entries: FinishedEntries,
    dropped_count: u64,
    pub max_entry_count: usize,
}

impl Default for FinishedIndex {
    fn default() -> Self {
        Self::from_entries(FinishedEntries::default())
    }
}

impl FinishedIndex {
    pub fn from_entries(mut entries: FinishedEntries) -> Self {
        // Growing the queue would copy it. The reserved pages take no memory until they are used.
        let spare_count = MAX_FINISHED_ENTRIES.saturating_sub(entries.len());
        Arc::make_mut(&mut entries).reserve_exact(spare_count);
        let positions = entries.iter().map(|(key, ..)| *key).zip(0..).collect();
        Self { positions, entries, dropped_count: 0, max_entry_count: MAX_FINISHED_ENTRIES }
    }

    pub fn share_entries(&self) -> FinishedEntries {
        self.entries.clone()
    }

    pub fn get(&self, nullifier: &Nullifier) -> Option<Finished> {
        let position = self.positions.get(&create_key(nullifier))?;
        Some(self.entries[(position - self.dropped_count) as usize].1)
    }

    pub fn find_order_id(&self, nullifier: &Nullifier) -> Option<&str> {
        let position = self.positions.get(&create_key(nullifier))?;
        self.entries[(position - self.dropped_count) as usize].2.as_deref()
    }

    /// Adds an entry, or replaces the outcome of an existing one.
    pub fn insert(&mut self, nullifier: &Nullifier, finished: Finished) {
        self.insert_trade(nullifier, finished, None);
    }

    /// Like [`Self::insert`], and keeps `order_id`.
    pub fn insert_trade(&mut self, nullifier: &Nullifier, finished: Finished, order_id: Option<Box<str>>) {
        let (key, entries) = (create_key(nullifier), Arc::make_mut(&mut self.entries));
        if let Some(position) = self.positions.get(&key) {
            let (_, entry, known_order_id) = &mut entries[(position - self.dropped_count) as usize];
            *entry = Finished { fingerprint: finished.fingerprint.or(entry.fingerprint), ..finished };
            *known_order_id = order_id.or(known_order_id.take());
            return;
        }
        while entries.len() >= self.max_entry_count
            && let Some((oldest_key, ..)) = entries.pop_front()
        {
            self.positions.remove(&oldest_key);
            self.dropped_count += 1;
        }
        self.positions.insert(key, self.dropped_count + entries.len() as u64);
        entries.push_back((key, finished, order_id));
    }
}
