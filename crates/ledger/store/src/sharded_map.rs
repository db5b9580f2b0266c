//! A map of ids whose growth rehashes only a small part at a time.

use foldhash::HashMap;
use vireo_protocol::Nullifier;

pub(crate) const SHARD_COUNT: usize = 64;

/// Shards are in the order of their ids.
pub(crate) fn get_shard_index(id: &Nullifier) -> usize {
    usize::from(id.0[0]) * SHARD_COUNT / 256
}

pub(crate) struct ShardedMap<V> {
    pub shards: Box<[HashMap<Nullifier, V>; SHARD_COUNT]>,
}

impl<V> Default for ShardedMap<V> {
    fn default() -> Self {
        Self { shards: Box::new(std::array::from_fn(|_| HashMap::default())) }
    }
}

impl<V> ShardedMap<V> {
    #[inline]
    pub fn get(&self, id: &Nullifier) -> Option<&V> {
        self.shards[get_shard_index(id)].get(id)
    }

    #[inline]
    pub fn insert(&mut self, id: Nullifier, value: V) {
        self.shards[get_shard_index(&id)].insert(id, value);
    }

    #[inline]
    pub fn remove(&mut self, id: &Nullifier) -> Option<V> {
        self.shards[get_shard_index(id)].remove(id)
    }
}
