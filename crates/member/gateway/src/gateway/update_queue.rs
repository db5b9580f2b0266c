//! The ledger updates that are verified and not yet applied.

use std::collections::VecDeque;

use vireo_ledger_client::LedgerUpdate;

/// A slice takes about as long as a sync, and holds a whole block's updates for all but the busiest gateways.
const MAX_UPDATES_PER_SLICE: usize = 128;
/// No read of the ledger starts while this many updates are queued, which bounds the queue.
const MAX_QUEUED_UPDATES: usize = 4_096;
/// No attempt starts once updates have been queued for this long, so the core catches up with its receipts first.
const MAX_BACKLOG_MS: u64 = 150;

#[derive(Default)]
pub(super) struct UpdateQueue {
    /// Oldest first, each with its time of arrival.
    updates: VecDeque<(u64, LedgerUpdate)>,
}

impl UpdateQueue {
    pub fn push_update(&mut self, now_ms: u64, update: LedgerUpdate) {
        self.updates.push_back((now_ms, update));
    }

    pub fn take_slice(&mut self) -> Vec<LedgerUpdate> {
        let update_count = self.updates.len().min(MAX_UPDATES_PER_SLICE);
        self.updates.drain(..update_count).map(|(_, update)| update).collect()
    }

    pub fn retain(&mut self, mut is_retained: impl FnMut(&LedgerUpdate) -> bool) {
        self.updates.retain(|(_, update)| is_retained(update));
    }

    pub fn iter(&self) -> impl Iterator<Item = &LedgerUpdate> {
        self.updates.iter().map(|(_, update)| update)
    }

    pub fn is_empty(&self) -> bool {
        self.updates.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.updates.len() >= MAX_QUEUED_UPDATES
    }

    pub fn is_late(&self, now_ms: u64) -> bool {
        self.updates.front().is_some_and(|(arrival_ms, _)| now_ms >= arrival_ms + MAX_BACKLOG_MS)
            || self.is_full()
    }
}
