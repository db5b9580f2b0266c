//! The ledger updates that are verified and not yet applied.

use std::collections::VecDeque;

use vireo_ledger_client::LedgerUpdate;
use vireo_wallet::EventOpenings;

/// A slice takes about as long as a sync, and holds a whole block's updates for all but the busiest gateways.
const MAX_UPDATES_PER_SLICE: usize = 128;
/// Before the gateway has caught up it serves no member, and several threads open the memos of a slice.
const MAX_UPDATES_PER_CATCH_UP_SLICE: usize = 1_024;
/// A cached update needs no cryptography.
const MAX_CACHED_UPDATES_PER_SLICE: usize = 512;
/// No read of the ledger starts while this many updates are queued, which bounds the queue.
const MAX_QUEUED_UPDATES: usize = 4_096;
/// No attempt starts once updates have been queued for this long, so the core catches up with its receipts first.
const MAX_BACKLOG_MS: u64 = 150;

/// An update of the [`crate::EventCache`], with the openings of its receipt.
pub(super) type CachedUpdate = (LedgerUpdate, Option<EventOpenings>);

pub(super) struct UpdateQueue {
    /// They precede `updates`. The ledger is read meanwhile, so they do not count towards [`MAX_QUEUED_UPDATES`].
    cached_updates: VecDeque<CachedUpdate>,
    /// Oldest first, each with its time of arrival.
    updates: VecDeque<(u64, LedgerUpdate)>,
}

impl UpdateQueue {
    pub fn new(cached_updates: Vec<CachedUpdate>) -> Self {
        Self { cached_updates: cached_updates.into(), updates: VecDeque::new() }
    }

    pub fn has_cached_updates(&self) -> bool {
        !self.cached_updates.is_empty()
    }

    pub fn take_cached_slice(&mut self) -> Vec<CachedUpdate> {
        let update_count = self.cached_updates.len().min(MAX_CACHED_UPDATES_PER_SLICE);
        self.cached_updates.drain(..update_count).collect()
    }

    pub fn push_update(&mut self, now_ms: u64, update: LedgerUpdate) {
        self.updates.push_back((now_ms, update));
    }

    pub fn take_slice(&mut self, is_catching_up: bool) -> Vec<LedgerUpdate> {
        let max_count = if is_catching_up { MAX_UPDATES_PER_CATCH_UP_SLICE } else { MAX_UPDATES_PER_SLICE };
        let update_count = self.updates.len().min(max_count);
        self.updates.drain(..update_count).map(|(_, update)| update).collect()
    }

    pub fn retain(&mut self, mut is_retained: impl FnMut(&LedgerUpdate) -> bool) {
        self.cached_updates.retain(|(update, _)| is_retained(update));
        self.updates.retain(|(_, update)| is_retained(update));
    }

    pub fn iter(&self) -> impl Iterator<Item = &LedgerUpdate> {
        let cached_updates = self.cached_updates.iter().map(|(update, _)| update);
        cached_updates.chain(self.updates.iter().map(|(_, update)| update))
    }

    pub fn is_empty(&self) -> bool {
        self.updates.is_empty() && !self.has_cached_updates()
    }

    pub fn is_full(&self) -> bool {
        self.updates.len() >= MAX_QUEUED_UPDATES
    }

    pub fn is_late(&self, now_ms: u64) -> bool {
        self.updates.front().is_some_and(|(arrival_ms, _)| now_ms >= arrival_ms + MAX_BACKLOG_MS)
            || self.is_full()
    }
}
