//! The persistent Merkle trie behind `Header::state_root`.
//!
//! Versions share their unchanged subtrees, so a reader keeps the certified version while execution runs ahead.

use std::sync::Arc;

use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::{
    BondBalance, StateKey, StateValue, Stream, VenueId, VenueStatus, hash_state_branch, hash_state_leaf,
    is_right_child,
};

/// One version of the state. Cloning copies a pointer. Entries are never removed.
#[derive(Clone, Debug, Default)]
pub struct StateTree(Option<Arc<Node>>);

#[derive(Debug)]
struct Node {
    digest: Digest,
    entry_count: usize,
    content: Content,
}

#[derive(Debug)]
enum Content {
    Leaf(Entry),
    Branch([StateTree; 2]),
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    path: Digest,
    key: StateKey,
    value: StateValue,
}

impl StateTree {
    pub fn get_root(&self) -> Digest {
        self.0.as_ref().map(|node| node.digest).unwrap_or_default()
    }

    pub fn count_entries(&self) -> usize {
        self.0.as_ref().map_or(0, |node| node.entry_count)
    }

    pub fn get_value(&self, key: &StateKey) -> Option<StateValue> {
        let leaf = self.descend(&key.compute_path());
        leaf.filter(|entry| entry.key == *key).map(|entry| entry.value)
    }

    pub fn get_record_count(&self, stream: Stream) -> u64 {
        read_record_count(self.get_value(&StateKey::RecordCount(stream)))
    }

    pub fn get_bond(&self, account: &PublicKey) -> BondBalance {
        read_bond(self.get_value(&StateKey::Bond(*account)))
    }

    pub fn get_venue_status(&self, venue: VenueId) -> VenueStatus {
        read_venue_status(self.get_value(&StateKey::Venue(venue)))
    }

    /// Returns the version with `changes` applied, hashing each affected node once. If a key is repeated, its
    /// first value counts.
    #[must_use]
    pub fn update(&self, changes: impl IntoIterator<Item = (StateKey, StateValue)>) -> Self {
        let create_entry = |(key, value): (StateKey, _)| Entry { path: key.compute_path(), key, value };
        let mut entries: Vec<Entry> = changes.into_iter().map(create_entry).collect();
        entries.sort_by_key(|entry| entry.path);
        entries.dedup_by_key(|entry| entry.path);
        self.merge(&entries, 0)
    }

    /// Returns every entry, in path order.
    pub fn list_entries(&self) -> Vec<(StateKey, StateValue)> {
        self.list_changes_since(&Self::default())
    }

    /// Returns the entries that differ from those of `older`, in path order. It skips shared subtrees.
    pub fn list_changes_since(&self, older: &Self) -> Vec<(StateKey, StateValue)> {
        let mut changes = Vec::new();
        self.collect_changes(older, &mut changes);
        changes
    }

    fn get_content(&self) -> Option<&Content> {
        self.0.as_ref().map(|node| &node.content)
    }

    /// Follows `path` to a leaf or an empty subtree.
    fn descend(&self, path: &Digest) -> Option<&Entry> {
        let (mut tree, mut depth) = (self, 0);
        loop {
            match tree.get_content()? {
                Content::Leaf(entry) => return Some(entry),
                Content::Branch(children) => {
                    let index = usize::from(is_right_child(path, depth));
                    (tree, depth) = (&children[index], depth + 1);
                }
            }
        }
    }

    /// Merges `entries` into this subtree at `depth`. Their paths are sorted, distinct and within the subtree.
    fn merge(&self, entries: &[Entry], depth: usize) -> Self {
        let children = match (self.get_content(), entries) {
            (_, []) => return self.clone(),
            (None, [entry]) => return Self::create_leaf(*entry),
            (Some(Content::Leaf(leaf)), [entry]) if leaf.path == entry.path => {
                return Self::create_leaf(*entry);
            }
            (Some(Content::Branch(children)), _) => children,
            (Some(Content::Leaf(leaf)), _) if is_right_child(&leaf.path, depth) => {
                &[Self(None), self.clone()]
            }
            (Some(Content::Leaf(_)) | None, _) => &[self.clone(), Self(None)],
        };
        let split_index = entries.partition_point(|entry| !is_right_child(&entry.path, depth));
        let left = children[0].merge(&entries[..split_index], depth + 1);
        let right = children[1].merge(&entries[split_index..], depth + 1);
        let digest = hash_state_branch(&left.get_root(), &right.get_root());
        let entry_count = left.count_entries() + right.count_entries();
        Self(Some(Arc::new(Node { digest, entry_count, content: Content::Branch([left, right]) })))
    }

    fn create_leaf(entry: Entry) -> Self {
        let digest = hash_state_leaf(&entry.path, &entry.value);
        Self(Some(Arc::new(Node { digest, entry_count: 1, content: Content::Leaf(entry) })))
    }

    fn collect_changes(&self, older: &Self, changes: &mut Vec<(StateKey, StateValue)>) {
        if self.get_root() == older.get_root() {
            return;
        }
        match (self.get_content(), older.get_content()) {
            (None, _) => {}
            (Some(Content::Leaf(entry)), _) => changes.push((entry.key, entry.value)),
            (Some(Content::Branch(children)), Some(Content::Branch(older_children))) => {
                for (child, older_child) in children.iter().zip(older_children) {
                    child.collect_changes(older_child, changes);
                }
            }
            // An older leaf has moved down into one of the children.
            (Some(Content::Branch(children)), _) => {
                children.iter().for_each(|child| child.collect_changes(older, changes));
            }
        }
    }
}

pub(crate) fn read_record_count(value: Option<StateValue>) -> u64 {
    if let Some(StateValue::RecordCount(count)) = value { count } else { 0 }
}

pub(crate) fn read_bond(value: Option<StateValue>) -> BondBalance {
    if let Some(StateValue::Bond(balance)) = value { balance } else { BondBalance::default() }
}

pub(crate) fn read_venue_status(value: Option<StateValue>) -> VenueStatus {
    if let Some(StateValue::Venue(status)) = value { status } else { VenueStatus::default() }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};

    use super::*;

    #[test]
    fn match_a_map_in_every_version() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let create_key = |venue| StateKey::RecordCount(Stream::Batches(venue));
        let mut versions = vec![(StateTree::default(), BTreeMap::new())];
        for round in 0..40 {
            let changes: BTreeMap<_, _> = (0..rng.random_range(0..=round))
                .map(|_| (create_key(rng.random_range(0..200)), StateValue::RecordCount(round)))
                .collect();
            let (older, mut expected) = versions.last().unwrap().clone();
            let tree = older.update(changes.clone());
            assert_eq!(BTreeMap::from_iter(tree.list_changes_since(&older)), changes);
            expected.extend(changes);
            versions.push((tree, expected));
        }
        for (tree, expected) in versions {
            assert_eq!(tree.get_root(), StateTree::default().update(expected.clone()).get_root());
            assert_eq!(BTreeMap::from_iter(tree.list_entries()), expected);
            assert_eq!(tree.count_entries(), expected.len());
            for key in (0..200).map(create_key) {
                assert_eq!(tree.get_value(&key), expected.get(&key).copied());
            }
        }
    }
}
