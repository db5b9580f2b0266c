//! Divides one stream's long backlog into ranges, which several nodes serve at once. See `journal/parallel-restore.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use vireo_protocol::{
    Receipt, Stream,
    rpc::{Cursor, Query},
};

use crate::{LedgerUpdate, subscription::Subscription, verifier::ResponseError};

/// The ranges that are being read or await an earlier one. Together they are one page, so they load a link as a poll does.
const RANGE_COUNT: u64 = 8;

/// The verified prefix of a range.
struct RangeRead {
    subscription: Subscription,
    updates: Vec<LedgerUpdate>,
    record_count: usize,
}

impl RangeRead {
    fn is_complete(&self) -> bool {
        self.updates.len() == self.record_count
    }
}

pub(crate) struct Backlog {
    stream: Stream,
    /// The sequences that belong to no range yet.
    unassigned_sequences: Range<u64>,
    /// By first sequence.
    ranges: BTreeMap<u64, RangeRead>,
}

impl Backlog {
    pub fn new(stream: Stream, sequences: Range<u64>) -> Self {
        Self { stream, unassigned_sequences: sequences, ranges: BTreeMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty() && self.unassigned_sequences.is_empty()
    }

    /// Starts another range if there is room for one, and returns its first sequence.
    pub fn start_range(&mut self, records_per_page: u32) -> Option<u64> {
        let Range { start, end } = self.unassigned_sequences;
        if start >= end || self.ranges.len() as u64 >= RANGE_COUNT {
            return None;
        }
        let record_count = compute_range_length(records_per_page).min(end - start);
        let mut subscription = Subscription::default();
        subscription.add_cursor(Cursor { stream: self.stream, sequence: start });
        let range = RangeRead { subscription, updates: Vec::new(), record_count: record_count as usize };
        self.ranges.insert(start, range);
        self.unassigned_sequences.start += record_count;
        Some(start)
    }

    /// Returns the query for the missing records of a range that is not complete.
    pub fn create_query(&self, first_sequence: u64, records_per_page: u32) -> Query {
        let RangeRead { subscription, updates, record_count } = &self.ranges[&first_sequence];
        let missing_count = (record_count - updates.len()) as u64;
        Query::Records {
            cursors: subscription.list_cursors(),
            max_record_count: missing_count.min(compute_range_length(records_per_page)) as u32,
            with_counts: false,
        }
    }

    /// Adds verified records to a range that is not complete, and returns whether it now is.
    pub fn add_records(
        &mut self,
        first_sequence: u64,
        receipts: &[Arc<Receipt>],
        withheld: &BTreeSet<Cursor>,
    ) -> Result<bool, ResponseError> {
        let range = self.ranges.get_mut(&first_sequence).expect("a range with a task is not complete");
        let result = range.subscription.deliver(receipts, withheld, &mut range.updates);
        range.updates.truncate(range.record_count);
        if range.is_complete() { Ok(true) } else { result.map(|()| false) }
    }

    /// Removes the first range if it is complete, and returns its updates.
    pub fn take_first_range(&mut self) -> Option<Vec<LedgerUpdate>> {
        let range = self.ranges.first_entry().filter(|range| range.get().is_complete())?;
        Some(range.remove().updates)
    }
}

fn compute_range_length(records_per_page: u32) -> u64 {
    u64::from(records_per_page).div_ceil(RANGE_COUNT)
}
