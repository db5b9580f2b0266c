//! Finds open requests by a key that several of them can share.

use std::{collections::hash_map::Entry, hash::Hash};

use foldhash::HashMap;
use smallvec::SmallVec;
use vireo_crypto::Digest;

/// Order digests in ascending order.
type Digests = SmallVec<[Digest; 1]>;

pub(super) struct DigestIndex<K>(HashMap<K, Digests>);

impl<K> Default for DigestIndex<K> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<K: Eq + Hash> DigestIndex<K> {
    pub fn insert(&mut self, key: K, order_digest: Digest) {
        let digests = self.0.entry(key).or_default();
        if let Err(index) = digests.binary_search(&order_digest) {
            digests.insert(index, order_digest);
        }
    }

    pub fn remove(&mut self, key: K, order_digest: Digest) {
        if let Entry::Occupied(mut entry) = self.0.entry(key) {
            entry.get_mut().retain(|digest| *digest != order_digest);
            if entry.get().is_empty() {
                entry.remove();
            }
        }
    }

    pub fn list_digests(&self, key: K) -> Digests {
        self.0.get(&key).cloned().unwrap_or_default()
    }
}
