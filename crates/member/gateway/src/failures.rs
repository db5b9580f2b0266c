//! The orders that finally failed. The ledger has no record of them, so a reader that missed one finds it here.

use std::{collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;

use crate::api::{FailedOrder, MAX_FAILURES_PER_CALL};

/// For all hosted members together. Past this count the oldest entry is dropped.
const MAX_FAILURES: usize = 1 << 17;

/// A clone shares the entries, which are copied on write.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FailureLog {
    /// Oldest first, each with its client's account.
    entries: Arc<VecDeque<(PublicKey, FailedOrder)>>,
    /// The number of entries at the end that are not yet synced, and that no reader may see.
    #[borsh(skip)]
    unsynced_count: usize,
}

impl FailureLog {
    pub fn push_failure(&mut self, client: PublicKey, order: FailedOrder) {
        if self.count_synced_entries() >= MAX_FAILURES {
            Arc::make_mut(&mut self.entries).pop_front();
        }
        Arc::make_mut(&mut self.entries).push_back((client, order));
        self.unsynced_count += 1;
    }

    /// Marks the oldest unsynced entry as synced.
    pub fn confirm_failure(&mut self) {
        self.unsynced_count -= 1;
    }

    pub fn get_last_tag(&self, client: &PublicKey) -> Option<u64> {
        self.list_newest_first(client).next().map(FailedOrder::get_tag)
    }

    /// Returns the oldest failures of `client` after the one that has `after_tag`, or from its first if none has.
    pub fn list_failures(&self, client: &PublicKey, after_tag: Option<u64>) -> Vec<FailedOrder> {
        let later_orders =
            self.list_newest_first(client).take_while(|order| Some(order.get_tag()) != after_tag);
        later_orders.collect::<Vec<_>>().into_iter().rev().take(MAX_FAILURES_PER_CALL).cloned().collect()
    }

    fn count_synced_entries(&self) -> usize {
        self.entries.len() - self.unsynced_count
    }

    fn list_newest_first(&self, client: &PublicKey) -> impl Iterator<Item = &FailedOrder> {
        let entries = self.entries.range(..self.count_synced_entries()).rev();
        entries.filter(move |(account, _)| account == client).map(|(_, order)| order)
    }
}
