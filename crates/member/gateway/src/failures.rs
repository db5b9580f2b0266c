//! The orders that finally failed. The ledger has no record of them, so a reader that missed one finds it here.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;
use vireo_protocol::Nullifier;

use crate::{
    api::{FailedOrder, Failure, MAX_FAILURES_PER_CALL},
    log::StoredOrder,
};

/// For one member. All together keep twice as many, and past that the member with the most loses its oldest.
const MAX_FAILURES: usize = 1 << 17;
/// More than the orders that can be open at once.
const TAGS_PER_MS: u64 = 1 << 18;

#[derive(Clone, Default)]
struct ClientFailures {
    /// Oldest first.
    orders: Arc<VecDeque<FailedOrder>>,
    /// The number of `orders` at the end that are not yet synced, and that no reader may see.
    unsynced_count: usize,
}

/// A clone shares the entries, which are copied on write.
#[derive(Clone, Default)]
pub(crate) struct FailureLog {
    clients: BTreeMap<PublicKey, ClientFailures>,
    entry_count: usize,
    last_tags: BTreeMap<PublicKey, u64>,
    /// The client of each unsynced entry, oldest first.
    unsynced_clients: VecDeque<PublicKey>,
    /// No checkpoint has them.
    pub tag_aliases: Arc<TagAliases>,
}

/// A failure of log version 3 can have two tags: its count, and the higher one that the release of version 4 gave it. By client
/// and by either tag, the other one.
pub(crate) type TagAliases = BTreeMap<(PublicKey, u64), u64>;

/// The encoding of a [`FailureLog`].
#[derive(BorshSerialize, BorshDeserialize)]
struct StoredFailures<Entry> {
    /// Each is a client's account and a [`FailedOrder`]. Those of one client are oldest first.
    entries: Vec<Entry>,
    last_tags: BTreeMap<PublicKey, u64>,
}

impl BorshSerialize for FailureLog {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let entries = (self.clients.iter())
            .flat_map(|(client, own)| own.orders.iter().map(move |order| (client, order)));
        StoredFailures { entries: entries.collect(), last_tags: self.last_tags.clone() }.serialize(writer)
    }
}

impl BorshDeserialize for FailureLog {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let StoredFailures { entries, last_tags } = StoredFailures::deserialize_reader(reader)?;
        let mut log = Self { entry_count: entries.len(), last_tags, ..Self::default() };
        for (client, order) in entries {
            Arc::make_mut(&mut log.clients.entry(client).or_default().orders).push_back(order);
        }
        Ok(log)
    }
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

impl FailureLog {
    /// Unlike [`Self::get_last_tag`], it covers unsynced and evicted entries. It is 0 without any.
    pub fn get_highest_tag(&self, client: &PublicKey) -> u64 {
        self.last_tags.get(client).copied().unwrap_or(0)
    }

    /// Appends `order`, and returns it with its tag raised above the client's earlier ones.
    pub fn push_order(&mut self, client: PublicKey, mut order: FailedOrder) -> FailedOrder {
        let last_tag = self.last_tags.entry(client).or_default();
        order.tag = order.tag.max(*last_tag + 1);
        *last_tag = order.tag;
        let own = self.clients.entry(client).or_default();
        Arc::make_mut(&mut own.orders).push_back(order.clone());
        own.unsynced_count += 1;
        self.entry_count += 1;
        self.unsynced_clients.push_back(client);
        order
    }

    /// Appends `order` under the next tag in sequence, and keeps as an alias the tag that [`Self::push_order`] would have
    /// given it if it had appended all of them.
    pub fn push_counted_order(&mut self, client: PublicKey, order: FailedOrder) {
        let last_alias = self.tag_aliases.range((client, 0)..=(client, u64::MAX)).next_back();
        let alias = order.tag.max(last_alias.map_or(0, |((_, alias), _)| alias + 1));
        let tag = self.push_order(client, FailedOrder { tag: 0, ..order }).tag;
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
    fn resolve_alias(&self, client: &PublicKey, tag: u64) -> u64 {
        let Some(&alias) = self.tag_aliases.get(&(*client, tag)) else { return tag };
        let (lower_tag, higher_tag) = (tag.min(alias), tag.max(alias));
        let has_higher_tag = (self.clients.get(client))
            .is_some_and(|own| own.orders.binary_search_by_key(&higher_tag, |order| order.tag).is_ok());
        if has_higher_tag { higher_tag } else { lower_tag }
    }

    /// Marks the oldest unsynced entry as synced.
    pub fn confirm_failure(&mut self) {
        let count_synced = |own: &ClientFailures| own.orders.len() - own.unsynced_count;
        let client = self.unsynced_clients.pop_front().expect("an entry is unsynced");
        let own = self.clients.entry(client).or_default();
        own.unsynced_count -= 1;
        let evicted = if count_synced(own) > MAX_FAILURES {
            own
        } else if self.entry_count - self.unsynced_clients.len() > 2 * MAX_FAILURES {
            self.clients.values_mut().max_by_key(|own| count_synced(own)).expect("there are entries")
        } else {
            return;
        };
        Arc::make_mut(&mut evicted.orders).pop_front();
        self.entry_count -= 1;
    }

    pub fn get_last_tag(&self, client: &PublicKey) -> Option<u64> {
        self.list_newest_first(client).next().map(|order| order.tag)
    }

    /// Returns the oldest failures of `client` whose tags are above `after_tag`, which may be an alias.
    pub fn list_failures(&self, client: &PublicKey, after_tag: Option<u64>) -> Vec<FailedOrder> {
        let after_tag = after_tag.map(|tag| self.resolve_alias(client, tag));
        let later_orders = self.list_newest_first(client).take_while(|order| Some(order.tag) > after_tag);
        later_orders.collect::<Vec<_>>().into_iter().rev().take(MAX_FAILURES_PER_CALL).cloned().collect()
    }

    /// Returns every entry with its client, in the order of their tags.
    pub fn list_entries(&self) -> Vec<(PublicKey, &FailedOrder)> {
        let mut entries: Vec<_> = (self.clients.iter())
            .flat_map(|(client, own)| own.orders.iter().map(|order| (*client, order)))
            .collect();
        entries.sort_by_key(|(_, order)| order.tag);
        entries
    }

    fn list_newest_first(&self, client: &PublicKey) -> impl Iterator<Item = &FailedOrder> {
        self.clients.get(client).into_iter().flat_map(|own| own.orders.iter().rev().skip(own.unsynced_count))
    }
}

#[cfg(test)]
mod tests {
    use vireo_protocol::wire::encode;

    use super::*;

    #[test]
    fn keep_a_members_failure_however_many_orders_of_others_fail() {
        let mut log = FailureLog::default();
        let order = FailedOrder {
            order_id: "a".into(),
            nullifier: Nullifier([0; 32]),
            failure: Failure::Unfunded,
            tag: 1,
        };
        for (client, order_count) in [(0, 1), (1, MAX_FAILURES + 1), (2, MAX_FAILURES + 1)] {
            for _ in 0..order_count {
                log.push_order(PublicKey([client; 32]), order.clone());
                log.confirm_failure();
            }
        }

        let log: FailureLog = borsh::from_slice(&encode(&log)).unwrap();

        assert_eq!(log.list_failures(&PublicKey([0; 32]), None), [order]);
        assert_eq!(log.entry_count, 2 * MAX_FAILURES);
    }
}
