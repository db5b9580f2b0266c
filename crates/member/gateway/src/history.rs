//! The rows that grow with a gateway's history. The latest are in memory and in the checkpoint, and all others in the table.
//!
//! No row is ever deleted, and each follows from the log or from the ledger. A recovery therefore inserts again those that
//! follow its checkpoint, whether or not the table has them. See `journal/gateway-history.md`.

use std::{ops::RangeInclusive, sync::Arc};

use anyhow::ensure;
use borsh::{BorshDeserialize, BorshSerialize};
use vireo_protocol::wire::encode;
use vireo_runtime::{Rows, TableReader};

/// The rows in memory move to the table once they reach either of these.
const BATCH_ROW_COUNT: usize = 16_384;
const BATCH_BYTES: u64 = 1 << 20;
/// A scan reads this many rows at a time.
const PAGE_ROW_COUNT: usize = 1_024;

/// The first byte of a key.
#[derive(Clone, Copy, BorshSerialize)]
pub(crate) enum Section {
    /// One row: the number of the latest batch.
    BatchNumber,
    /// See [`crate::finished`], also for the next.
    Finished,
    FailureKeys,
    /// See [`crate::failures`].
    Failures,
    /// See [`crate::payments`].
    Payments,
    /// See [`crate::netting`], also for the next.
    ObligationUpdates,
    EndedObligations,
    /// See [`crate::wallet_snapshots`], also for the next. The chunks are put first.
    SnapshotChunks,
    Snapshots,
    /// See [`crate::audit_log`], also for the next four.
    AuditEntries,
    AuditCounts,
    /// The index of the latest entry that requests each payment's nullifier.
    AuditedPayments,
    /// The nullifiers whose applied payment has other terms than that entry.
    UnauditedPayments,
    /// The time of each account's latest [`crate::api::AuditAction::Restore`].
    AuditGapTimes,
}

/// The part of a [`History`] that a checkpoint holds.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecentRows {
    /// The table has every other row once it has this batch.
    pub batch_number: u64,
    /// Copied on write while a checkpoint shares them.
    rows: Arc<Rows>,
    /// Of the keys and values in `rows`, and of those that they have replaced.
    byte_count: u64,
}

impl RecentRows {
    pub fn insert_row(&mut self, section: Section, key: &impl BorshSerialize, value: &impl BorshSerialize) {
        let (key, value) = (encode(&(section, key)), encode(value));
        self.byte_count += (key.len() + value.len()) as u64;
        Arc::make_mut(&mut self.rows).insert(key, value);
    }

    /// Takes all rows, or the first if there are enough for several batches, as after a migration or a large wallet.
    fn take_batch(&mut self) -> Rows {
        let (rows, mut batch) = (Arc::make_mut(&mut self.rows), Rows::new());
        if self.byte_count <= 2 * BATCH_BYTES {
            std::mem::swap(rows, &mut batch);
        }
        let remaining_bytes = self.byte_count.saturating_sub(BATCH_BYTES);
        while self.byte_count > remaining_bytes
            && let Some((key, value)) = rows.pop_first()
        {
            self.byte_count -= (key.len() + value.len()) as u64;
            batch.insert(key, value);
        }
        if rows.is_empty() {
            self.byte_count = 0;
        }
        batch
    }

    pub fn count_rows(&self) -> usize {
        self.rows.len()
    }
}

pub(crate) struct History {
    table: Arc<dyn TableReader>,
    /// They override `batch`, which overrides `table`.
    pub recent: RecentRows,
    /// The rows that are on their way to the table.
    batch: Option<Arc<Rows>>,
    pub batch_row_count: usize,
}

fn decode_row<T: BorshDeserialize>(bytes: &[u8]) -> T {
    // The decoder's own message can quote the row.
    borsh::from_slice(bytes).unwrap_or_else(|_| panic!("a row of {} bytes is malformed", bytes.len()))
}

impl History {
    pub fn new(table: Arc<dyn TableReader>) -> Self {
        Self { table, recent: RecentRows::default(), batch: None, batch_row_count: BATCH_ROW_COUNT }
    }

    /// Continues from a checkpoint. It fails if the table lacks rows that `recent` omits.
    pub fn restore_rows(&mut self, recent: RecentRows) -> anyhow::Result<()> {
        let stored_number = self.get_row(Section::BatchNumber, &()).unwrap_or(0);
        ensure!(
            stored_number >= recent.batch_number,
            "the log's checkpoint needs batch {} of the table, which ends at batch {stored_number}; restore a backup, or start \
             on an empty data directory",
            recent.batch_number
        );
        self.recent = RecentRows { batch_number: stored_number, ..recent };
        Ok(())
    }

    pub fn get_row<T: BorshDeserialize>(&self, section: Section, key: &impl BorshSerialize) -> Option<T> {
        let key = encode(&(section, key));
        match self.recent.rows.get(&key).or_else(|| self.batch.as_ref()?.get(&key)) {
            Some(bytes) => Some(decode_row(bytes)),
            None => self.table.get_value(&key).map(|bytes| decode_row(&bytes)),
        }
    }

    /// Returns the values whose keys are within `range`, in the order of the keys' encodings.
    pub fn scan_rows<K: BorshSerialize, T: BorshDeserialize>(
        &self,
        section: Section,
        range: RangeInclusive<K>,
    ) -> impl Iterator<Item = T> + use<'_, K, T> {
        let (first_key, last_key) = (encode(&(section, range.start())), encode(&(section, range.end())));
        let mut next_key = Some(first_key);
        let pages = std::iter::from_fn(move || {
            let range = next_key.take().filter(|key| *key <= last_key)?..=last_key.clone();
            let mut rows = self.table.list_rows(range.clone(), PAGE_ROW_COUNT);
            for newer_rows in self.batch.iter().chain([&self.recent.rows]) {
                rows.extend(newer_rows.list_rows(range.clone(), PAGE_ROW_COUNT));
            }
            // Past this key, one of the three may have rows that it has not listed.
            next_key = rows.keys().nth(PAGE_ROW_COUNT - 1).map(|key| [key, &[0][..]].concat());
            Some(rows.into_values().take(PAGE_ROW_COUNT))
        });
        pages.flatten().map(|bytes| decode_row(&bytes))
    }

    pub fn is_batch_due(&self) -> bool {
        self.batch.is_none()
            && (self.recent.count_rows() >= self.batch_row_count || self.recent.byte_count >= BATCH_BYTES)
    }

    /// Returns whether the table has every row but those of `recent`, which are fewer than a batch.
    pub fn is_ready_for_checkpoint(&self) -> bool {
        self.batch.is_none() && !self.is_batch_due()
    }

    /// Returns the rows to put into the table. [`Self::finish_batch`] must follow once it has them.
    pub fn start_batch(&mut self) -> Arc<Rows> {
        let mut rows = self.recent.take_batch();
        self.recent.batch_number += 1;
        rows.insert(encode(&Section::BatchNumber), encode(&self.recent.batch_number));
        self.batch.insert(Arc::new(rows)).clone()
    }

    pub fn finish_batch(&mut self) {
        self.batch = None;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use parking_lot::RwLock;
    use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};

    use super::*;

    #[test]
    fn match_a_map_before_during_and_after_each_batch() {
        let (table, mut rng) = (Arc::new(RwLock::new(Rows::new())), ChaCha12Rng::seed_from_u64(1));
        let (mut history, mut expected) = (History::new(table.clone()), BTreeMap::<[u8; 2], u32>::new());
        let mut batch = None;
        for round in 0..24u32 {
            // The first round exceeds two batches.
            for _ in 0..if round == 0 { 400_000 } else { rng.random_range(0..3_000) } {
                let (key, value) = (rng.random(), rng.random());
                history.recent.insert_row(Section::Finished, &key, &value);
                expected.insert(key, value);
            }
            match round % 3 {
                0 => batch = Some(history.start_batch()),
                1 => table.write().extend(Rows::clone(batch.as_ref().unwrap())),
                _ => history.finish_batch(),
            }

            let range = [rng.random_range(0..100), 7]..=[rng.random_range(100..=255), 7];
            let values = history.scan_rows::<_, u32>(Section::Finished, range.clone());
            assert!(values.eq(expected.range(range).map(|(_, value)| *value)), "round {round}");
            for key in (0..=u16::MAX).step_by(13).map(u16::to_le_bytes) {
                assert_eq!(history.get_row(Section::Finished, &key), expected.get(&key).copied());
            }
        }
    }
}
