//! The outcomes of finished orders, which make their calls idempotent.
//!
//! A row points into its account's stream, from which the receipts are read again on demand. The ledger's
//! nullifiers, not these rows, are what limit an id to one trade or payment.

use std::{num::NonZeroU64, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::hash;
use vireo_protocol::Nullifier;

use crate::{
    api::Failure,
    copies::find_filter_position,
    history::{History, RecentRows, Section},
};

/// The start of a nullifier.
pub(crate) type Key = [u8; 16];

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

/// The text is the id of an order that traded, which the ledger holds only as a hash.
pub(crate) type FinishedRow = (Finished, Option<Box<str>>);

pub(crate) fn create_key(nullifier: &Nullifier) -> Key {
    std::array::from_fn(|index| nullifier.0[index])
}

/// A failure gets a second row, so that one shard of the filter of failures is one range of keys.
pub(crate) fn insert_finished_row(rows: &mut RecentRows, key: Key, row: &FinishedRow) {
    rows.insert_row(Section::Finished, &key, row);
    if let Outcome::Failed(_) = row.0.outcome {
        rows.insert_row(Section::FailureKeys, &(find_filter_position(key).to_be_bytes(), key), &key);
    }
}

impl History {
    fn get_finished_row(&self, nullifier: &Nullifier) -> Option<FinishedRow> {
        self.get_row(Section::Finished, &create_key(nullifier))
    }

    pub fn get_finished(&self, nullifier: &Nullifier) -> Option<Finished> {
        self.get_finished_row(nullifier).map(|(finished, _)| finished)
    }

    pub fn find_order_id(&self, nullifier: &Nullifier) -> Option<String> {
        self.get_finished_row(nullifier)?.1.map(String::from)
    }

    /// Returns the keys of the failed orders whose shards of the filter are at `positions`.
    pub fn list_failure_keys(&self, positions: RangeInclusive<u16>) -> impl Iterator<Item = Key> {
        let (first, last) = (positions.start().to_be_bytes(), positions.end().to_be_bytes());
        self.scan_rows(Section::FailureKeys, (first, [0u8; 16])..=(last, [u8::MAX; 16]))
    }

    /// Adds an outcome, or replaces an existing one. It keeps a known id unless `order_id` is given.
    pub fn insert_finished(
        &mut self,
        nullifier: &Nullifier,
        mut finished: Finished,
        mut order_id: Option<Box<str>>,
    ) {
        if (finished.fingerprint.is_none() || order_id.is_none())
            && let Some((known, known_order_id)) = self.get_finished_row(nullifier)
        {
            // A trade that follows a failure comes from another disk, so its terms may be others.
            let known_fingerprint = known.fingerprint.filter(|_| known.outcome.get_sequences().is_some());
            (finished.fingerprint, order_id) =
                (finished.fingerprint.or(known_fingerprint), order_id.or(known_order_id));
        }
        insert_finished_row(&mut self.recent, create_key(nullifier), &(finished, order_id));
    }
}
