//! Finds open requests by a key that several of them can share.

use std::collections::BTreeSet;

use vireo_crypto::Digest;

pub(super) struct DigestIndex<K>(BTreeSet<(K, Digest)>);

impl<K> Default for DigestIndex<K> {
    fn default() -> Self {
        Self(BTreeSet::new())
    }
}

impl<K: Copy + Ord> DigestIndex<K> {
    pub fn insert(&mut self, key: K, order_digest: Digest) {
        self.0.insert((key, order_digest));
    }

    pub fn remove(&mut self, key: K, order_digest: Digest) {
        self.0.remove(&(key, order_digest));
    }

    pub fn list_digests(&self, key: K) -> Vec<Digest> {
        self.0
            .range((key, Digest([0; 32]))..=(key, Digest([u8::MAX; 32])))
            .map(|(_, digest)| *digest)
            .collect()
    }
}
