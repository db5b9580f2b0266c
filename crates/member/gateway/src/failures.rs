//! The orders that finally failed. The ledger has no record of them, so a reader that missed one finds it here.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;
use vireo_protocol::Nullifier;

use crate::{
    api::{FailedOrder, Failure, MAX_FAILURES_PER_CALL},
    storage::StoredOrder,
};

/// For all hosted members together. Past this count the oldest entry is dropped.
const MAX_FAILURES: usize = 1 << 17;
/// More than the orders that can be open at once.
const TAGS_PER_MS: u64 = 1 << 18;

/// A clone shares the entries, which are copied on write.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FailureLog {
    /// Oldest first, each with its client's account.
    entries: Arc<VecDeque<(PublicKey, FailedOrder)>>,
    last_tags: BTreeMap<PublicKey, u64>,
    /// The number of entries at the end that are not yet synced, and that no reader may see.
    #[borsh(skip)]
    unsynced_count: usize,
}

impl FailureLog {
    /// The tag derives from the end of the order's lease. An older disk holds the same lease or an earlier one, so
    /// when it fails the order again, the tag is not after the one that a reader has already passed.
    pub fn push_failure(
        &mut self,
        stored: StoredOrder,
        nullifier: Nullifier,
        failure: Failure,
    ) -> FailedOrder {
        let tag = stored.lifetime.lease_end_ms * TAGS_PER_MS;
        self.push_order(
            stored.client,
            FailedOrder { order_id: stored.order.order_id, nullifier, failure, tag },
        )
    }

    /// Appends `order`, and returns it with its tag raised above the client's earlier ones.
    pub fn push_order(&mut self, client: PublicKey, mut order: FailedOrder) -> FailedOrder {
        if self.count_synced_entries() >= MAX_FAILURES {
            Arc::make_mut(&mut self.entries).pop_front();
        }
        let last_tag = self.last_tags.entry(client).or_default();
        order.tag = order.tag.max(*last_tag + 1);
        *last_tag = order.tag;
        Arc::make_mut(&mut self.entries).push_back((client, order.clone()));
        self.unsynced_count += 1;
        order
    }

    /// Marks the oldest unsynced entry as synced.
    pub fn confirm_failure(&mut self) {
        self.unsynced_count -= 1;
    }

    pub fn get_last_tag(&self, client: &PublicKey) -> Option<u64> {
        self.list_newest_first(client).next().map(|order| order.tag)
    }

    /// Returns the oldest failures of `client` whose tags are above `after_tag`.
    pub fn list_failures(&self, client: &PublicKey, after_tag: Option<u64>) -> Vec<FailedOrder> {
        let later_orders = self.list_newest_first(client).take_while(|order| Some(order.tag) > after_tag);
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
