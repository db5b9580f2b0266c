//! The orders that finally failed. The ledger has no record of them, so a reader that missed one finds it here.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
};

use vireo_crypto::PublicKey;
use vireo_protocol::Nullifier;

use crate::{
    api::{FailedOrder, Failure, MAX_FAILURES_PER_CALL},
    history::{History, RecentRows, Section},
    log::StoredOrder,
};

/// More than the orders that can be open at once.
const TAGS_PER_MS: u64 = 1 << 18;

/// A tag of each client that has a failure.
pub(crate) type FailureTags = BTreeMap<PublicKey, u64>;

/// A failure of log version 3 can have two tags: its count, and the higher one that the release of version 4 gave it. By client
/// and by either tag, the other one.
pub(crate) type TagAliases = BTreeMap<(PublicKey, u64), u64>;

/// The failures themselves are rows of the [`History`], by client and tag.
#[derive(Default)]
pub(crate) struct FailureLog {
    highest_tags: FailureTags,
    /// No reader may see a failure with a higher tag.
    synced_tags: FailureTags,
    /// The client and the tag of each unsynced failure, oldest first.
    unsynced_failures: VecDeque<(PublicKey, u64)>,
    /// No checkpoint has them.
    pub tag_aliases: Arc<TagAliases>,
}

/// The tag derives from the end of the order's lease, so it also rises across disks that share no failure.
pub(crate) fn create_failed_order(
    stored: &StoredOrder,
    nullifier: Nullifier,
    failure: Failure,
) -> FailedOrder {
    let tag = stored.lifetime.lease_end_ms * TAGS_PER_MS;
    FailedOrder { order_id: stored.order.order_id.clone(), nullifier, failure, tag }
}

fn create_row_key(client: &PublicKey, tag: u64) -> (PublicKey, [u8; 8]) {
    (*client, tag.to_be_bytes())
}

pub(crate) fn insert_failure_row(rows: &mut RecentRows, client: &PublicKey, order: &FailedOrder) {
    rows.insert_row(Section::Failures, &create_row_key(client, order.tag), order);
}

fn scan_failures(
    history: &History,
    client: PublicKey,
    tags: RangeInclusive<u64>,
) -> impl Iterator<Item = FailedOrder> {
    let keys = create_row_key(&client, *tags.start())..=create_row_key(&client, *tags.end());
    history.scan_rows(Section::Failures, keys)
}

impl FailureLog {
    pub fn from_tags(tags: FailureTags) -> Self {
        Self { synced_tags: tags.clone(), highest_tags: tags, ..Self::default() }
    }

    pub fn get_highest_tags(&self) -> &FailureTags {
        &self.highest_tags
    }

    /// Unlike [`Self::get_last_tag`], it covers unsynced failures. It is 0 without any.
    pub fn get_highest_tag(&self, client: &PublicKey) -> u64 {
        self.highest_tags.get(client).copied().unwrap_or(0)
    }

    /// Appends `order`, and returns it with its tag raised above the client's earlier ones.
    pub fn push_order(
        &mut self,
        history: &mut History,
        client: PublicKey,
        mut order: FailedOrder,
    ) -> FailedOrder {
        order.tag = order.tag.max(self.get_highest_tag(&client) + 1);
        self.highest_tags.insert(client, order.tag);
        self.unsynced_failures.push_back((client, order.tag));
        insert_failure_row(&mut history.recent, &client, &order);
        order
    }

    /// Appends `order` under the next tag in sequence, and keeps as an alias the tag that [`Self::push_order`] would have
    /// given it if it had appended all of them.
    pub fn push_counted_order(&mut self, history: &mut History, client: PublicKey, order: FailedOrder) {
        let last_alias = self.tag_aliases.range((client, 0)..=(client, u64::MAX)).next_back();
        let alias = order.tag.max(last_alias.map_or(0, |((_, alias), _)| alias + 1));
        let tag = self.push_order(history, client, FailedOrder { tag: 0, ..order }).tag;
        if alias > tag {
            self.insert_alias(client, tag, alias);
        }
    }

    /// Records that two tags name the same failure of `client`, unless `tag` has an alias. Returns whether the pair is new.
    pub fn insert_alias(&mut self, client: PublicKey, tag: u64, alias: u64) -> bool {
        let is_new = !self.tag_aliases.contains_key(&(client, tag));
        if is_new {
            Arc::make_mut(&mut self.tag_aliases).extend([((client, tag), alias), ((client, alias), tag)]);
        }
        is_new
    }

    /// Returns the tag under which this log has the failure that `tag` names. If it has neither, the lower one skips nothing.
    fn resolve_alias(&self, history: &History, client: &PublicKey, tag: u64) -> u64 {
        let Some(&alias) = self.tag_aliases.get(&(*client, tag)) else { return tag };
        let (lower_tag, higher_tag) = (tag.min(alias), tag.max(alias));
        let order = history.get_row::<FailedOrder>(Section::Failures, &create_row_key(client, higher_tag));
        if order.is_some() { higher_tag } else { lower_tag }
    }

    /// Marks the oldest unsynced failure as synced.
    pub fn confirm_failure(&mut self) {
        let (client, tag) = self.unsynced_failures.pop_front().expect("a failure is unsynced");
        self.synced_tags.insert(client, tag);
    }

    pub fn get_last_tag(&self, client: &PublicKey) -> Option<u64> {
        self.synced_tags.get(client).copied()
    }

    /// Returns the oldest failures of `client` whose tags are above `after_tag`, which may be an alias.
    pub fn list_failures(
        &self,
        history: &History,
        client: &PublicKey,
        after_tag: Option<u64>,
    ) -> Vec<FailedOrder> {
        let first_tag = after_tag.map_or(0, |tag| self.resolve_alias(history, client, tag).saturating_add(1));
        let Some(last_tag) = self.get_last_tag(client) else { return Vec::new() };
        scan_failures(history, *client, first_tag..=last_tag).take(MAX_FAILURES_PER_CALL).collect()
    }

    /// Returns the failures of `client` that only a table has which is newer than the log.
    pub fn list_unlogged_failures(&self, history: &History, client: PublicKey) -> Vec<FailedOrder> {
        scan_failures(history, client, self.get_highest_tag(&client) + 1..=u64::MAX).collect()
    }

    /// Returns the last `max_count` failures with their clients, in the order of their tags. It reads all failures.
    pub fn list_latest_failures(&self, history: &History, max_count: usize) -> Vec<(PublicKey, FailedOrder)> {
        let mut orders = BTreeMap::new();
        for (&client, &highest_tag) in &self.highest_tags {
            for order in scan_failures(history, client, 0..=highest_tag) {
                orders.insert((order.tag, client), order);
                if orders.len() > max_count {
                    orders.pop_first();
                }
            }
        }
        orders.into_iter().map(|((_, client), order)| (client, order)).collect()
    }
}

#[cfg(test)]
mod tests {
    use vireo_runtime::Rows;

    use super::*;

    #[test]
    fn keep_a_members_failure_however_many_orders_of_others_fail() {
        let (mut log, mut history) = (FailureLog::default(), History::new(Arc::new(Rows::new())));
        let order = FailedOrder {
            order_id: "a".into(),
            nullifier: Nullifier([0; 32]),
            failure: Failure::Unfunded,
            tag: 1,
        };
        for (client, order_count) in [(0, 1), (1, 140_000), (2, 140_000)] {
            for _ in 0..order_count {
                log.push_order(&mut history, PublicKey([client; 32]), order.clone());
                log.confirm_failure();
            }
        }
        // No reader sees an unsynced failure.
        log.push_order(&mut history, PublicKey([0; 32]), order.clone());

        assert_eq!(log.list_failures(&history, &PublicKey([0; 32]), None), [order]);
        let tags = log.list_failures(&history, &PublicKey([1; 32]), None).into_iter().map(|order| order.tag);
        assert!(tags.eq(1..=MAX_FAILURES_PER_CALL as u64));
    }
}
