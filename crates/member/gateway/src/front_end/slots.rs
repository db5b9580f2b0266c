//! Decides which connections a front end keeps.
//!
//! A new connection is never refused. It evicts the oldest connection of whoever has the most, and connections
//! without a token are counted apart, so they never evict a member's.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv6Addr},
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use vireo_market::MemberId;

const MAX_UNAUTHENTICATED_CONNECTIONS: usize = 2048;
const MAX_AUTHENTICATED_CONNECTIONS: usize = 8192;
/// One IPv6 host controls a whole /64.
const IPV6_PREFIX_MASK: Ipv6Addr = Ipv6Addr::from_bits(u128::MAX << 64);

/// Dropping it closes its connection.
type EvictionSender = oneshot::Sender<()>;

struct Pool<Owner> {
    max_count: usize,
    max_count_per_owner: usize,
    count: usize,
    /// The connections of each owner by their ids, which increase.
    connections: BTreeMap<Owner, BTreeMap<u64, EvictionSender>>,
    /// Each owner after its connection count and the complement of its oldest id, so the last is evicted first.
    eviction_order: BTreeSet<(usize, u64, Owner)>,
}

impl<Owner: Clone + Ord> Pool<Owner> {
    fn new(max_count: usize, max_count_per_owner: usize) -> Self {
        let (connections, eviction_order) = Default::default();
        Self { max_count, max_count_per_owner, count: 0, connections, eviction_order }
    }

    fn insert_connection(&mut self, owner: &Owner, id: u64, sender: EvictionSender) {
        if self.connections.get(owner).is_some_and(|own| own.len() >= self.max_count_per_owner) {
            self.update_owner(owner, BTreeMap::pop_first);
        } else if self.count >= self.max_count
            && let Some((.., largest_owner)) = self.eviction_order.last().cloned()
        {
            self.update_owner(&largest_owner, BTreeMap::pop_first);
        }
        self.update_owner(owner, |own| own.insert(id, sender));
    }

    fn remove_connection(&mut self, owner: &Owner, id: u64) -> Option<EvictionSender> {
        self.update_owner(owner, |own| own.remove(&id))
    }

    fn update_owner<T>(
        &mut self,
        owner: &Owner,
        update: impl FnOnce(&mut BTreeMap<u64, EvictionSender>) -> T,
    ) -> T {
        let get_rank = |own: &BTreeMap<u64, _>| Some((own.len(), !own.keys().next()?, owner.clone()));
        let mut own = self.connections.remove(owner).unwrap_or_default();
        get_rank(&own).map(|rank| self.eviction_order.remove(&rank));
        self.count -= own.len();
        let result = update(&mut own);
        self.count += own.len();
        if let Some(rank) = get_rank(&own) {
            self.eviction_order.insert(rank);
            self.connections.insert(owner.clone(), own);
        }
        result
    }
}

struct Pools {
    last_id: u64,
    unauthenticated: Pool<IpAddr>,
    authenticated: Pool<MemberId>,
}

#[derive(Clone)]
pub(super) struct SlotTable(Arc<Mutex<Pools>>);

impl SlotTable {
    pub fn new(max_connections_per_member: usize) -> Self {
        Self(Arc::new(Mutex::new(Pools {
            last_id: 0,
            unauthenticated: Pool::new(MAX_UNAUTHENTICATED_CONNECTIONS, MAX_UNAUTHENTICATED_CONNECTIONS),
            authenticated: Pool::new(MAX_AUTHENTICATED_CONNECTIONS, max_connections_per_member),
        })))
    }

    /// Returns the slot of a new connection from `address`, and a receiver that completes when it is evicted.
    pub fn allocate_slot(&self, address: IpAddr) -> (ConnectionSlot, oneshot::Receiver<()>) {
        let source = match address.to_canonical() {
            IpAddr::V6(address) => (address & IPV6_PREFIX_MASK).into(),
            address => address,
        };
        let ((sender, receiver), mut pools) = (oneshot::channel(), self.0.lock());
        pools.last_id += 1;
        let id = pools.last_id;
        pools.unauthenticated.insert_connection(&source, id, sender);
        (ConnectionSlot { table: self.clone(), id, source, member: OnceLock::new() }, receiver)
    }

    pub fn count_connections(&self) -> usize {
        let pools = self.0.lock();
        pools.unauthenticated.count + pools.authenticated.count
    }
}

/// One connection's entry in its front end's limits. Dropping it frees the entry.
pub struct ConnectionSlot {
    table: SlotTable,
    id: u64,
    source: IpAddr,
    member: OnceLock<MemberId>,
}

impl ConnectionSlot {
    /// Counts the connection as one of `member`, whose token it has presented. Only the first call has an effect.
    pub fn assign_member(&self, member: &MemberId) {
        self.member.get_or_init(|| {
            let mut pools = self.table.0.lock();
            if let Some(sender) = pools.unauthenticated.remove_connection(&self.source, self.id) {
                pools.authenticated.insert_connection(member, self.id, sender);
            }
            member.clone()
        });
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        let mut pools = self.table.0.lock();
        match self.member.get() {
            Some(member) => pools.authenticated.remove_connection(member, self.id),
            None => pools.unauthenticated.remove_connection(&self.source, self.id),
        };
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    type TestConnection = (ConnectionSlot, oneshot::Receiver<()>);

    fn open_connections(
        table: &SlotTable,
        count: usize,
        address: &str,
        member: Option<&str>,
    ) -> Vec<TestConnection> {
        let open_connection = |_| {
            let connection = table.allocate_slot(address.parse().unwrap());
            member.inspect(|member| connection.0.assign_member(&member.parse().unwrap()));
            connection
        };
        (0..count).map(open_connection).collect()
    }

    fn list_evicted_indexes(connections: &mut [TestConnection]) -> Vec<usize> {
        (0..connections.len())
            .filter(|&index| connections[index].1.try_recv() == Err(TryRecvError::Closed))
            .collect()
    }

    #[test]
    fn evict_only_the_oldest_unauthenticated_connections_of_the_largest_source() {
        let table = SlotTable::new(1);
        let mut member = open_connections(&table, 1, "2001:db8::1", Some("member"));
        let mut other_source = open_connections(&table, 900, "192.0.2.1", None);
        let mut same_prefix: Vec<_> = (0..MAX_UNAUTHENTICATED_CONNECTIONS - 897)
            .flat_map(|index| open_connections(&table, 1, &format!("2001:db8::{index:x}"), None))
            .collect();

        assert_eq!(list_evicted_indexes(&mut same_prefix), [0, 1, 2]);
        assert!(list_evicted_indexes(&mut other_source).is_empty());
        assert!(list_evicted_indexes(&mut member).is_empty());
        drop((member, other_source, same_prefix));
        assert_eq!(table.count_connections(), 0);
    }

    #[test]
    fn evict_a_connection_of_the_member_at_its_limit_or_else_of_the_largest_member() {
        let table = SlotTable::new(5000);
        let mut largest = open_connections(&table, 5001, "192.0.2.1", Some("largest"));
        assert_eq!(list_evicted_indexes(&mut largest), [0]);

        let mut other =
            open_connections(&table, MAX_AUTHENTICATED_CONNECTIONS - 4998, "192.0.2.1", Some("other"));
        assert_eq!(list_evicted_indexes(&mut largest), [0, 1, 2]);
        assert!(list_evicted_indexes(&mut other).is_empty());
    }
}
