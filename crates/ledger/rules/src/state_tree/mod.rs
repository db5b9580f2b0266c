//! The persistent Merkle trie behind `Header::state_root`.
//!
//! Versions share their unchanged subtrees, so a reader keeps the certified version while execution runs ahead.

mod bucket;
mod hash_plan;

use std::{borrow::Cow, sync::Arc};

use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::{
    BondBalance, StateKey, StateValue, Stream, VenueId, VenueStatus, compute_state_paths, is_right_child,
};

use self::{
    bucket::{Bucket, MAX_BUCKET_ENTRIES},
    hash_plan::{DigestIndex, HashPlan},
};

/// One version of the state. Cloning copies a pointer. Entries are never removed.
#[derive(Clone, Debug, Default)]
pub struct StateTree(Option<Arc<Node>>);

#[derive(Clone, Debug)]
struct Node {
    digest: Digest,
    entry_count: usize,
    content: Content,
}

#[derive(Clone, Debug)]
enum Content {
    Bucket(Bucket),
    Branch([StateTree; 2]),
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    path: Digest,
    key: StateKey,
    value: StateValue,
}

struct MergedSubtree {
    digest_index: DigestIndex,
    entry_count: usize,
}

impl StateTree {
    pub fn get_root(&self) -> Digest {
        self.0.as_ref().map(|node| node.digest).unwrap_or_default()
    }

    pub fn count_entries(&self) -> usize {
        self.0.as_ref().map_or(0, |node| node.entry_count)
    }

    pub fn get_value(&self, key: &StateKey) -> Option<StateValue> {
        self.get_values([key])[0]
    }

    /// Computes [`Self::get_value`] of `keys` together.
    pub fn get_values<'a>(&self, keys: impl IntoIterator<Item = &'a StateKey>) -> Vec<Option<StateValue>> {
        compute_state_paths(keys).iter().map(|path| self.find_value(path, 0)).collect()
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
        let changes = Vec::from_iter(changes);
        let paths = compute_state_paths(changes.iter().map(|(key, _)| key));
        let entries = changes.into_iter().zip(paths).map(|((key, value), path)| Entry { path, key, value });
        let (mut tree, mut plan) = (self.clone(), HashPlan::new());
        tree.merge(&sort_entries(entries), 0, &mut plan);
        plan.compute_outputs();
        tree
    }

    /// Returns every entry, in path order.
    pub fn list_entries(&self) -> Vec<(StateKey, StateValue)> {
        self.list_changes_since(&Self::default())
    }

    /// Returns the entries that differ from those of `older`, in path order. It skips shared subtrees.
    pub fn list_changes_since(&self, older: &Self) -> Vec<(StateKey, StateValue)> {
        let mut changes = Vec::new();
        self.collect_changes(older, 0, &mut changes);
        changes
    }

    fn get_content(&self) -> Option<&Content> {
        self.0.as_ref().map(|node| &node.content)
    }

    /// Follows `path` from this subtree at `depth`.
    fn find_value(&self, path: &Digest, depth: usize) -> Option<StateValue> {
        match self.get_content()? {
            Content::Bucket(bucket) => bucket.find_value(path),
            Content::Branch(children) => {
                children[usize::from(is_right_child(path, depth))].find_value(path, depth + 1)
            }
        }
    }

    /// Merges `entries` into this subtree at `depth`. Their paths are sorted, distinct and within the subtree.
    fn merge<'a>(&'a mut self, entries: &[Entry], depth: usize, plan: &mut HashPlan<'a>) -> MergedSubtree {
        if entries.is_empty() {
            return MergedSubtree {
                digest_index: plan.add_digest(self.get_root()),
                entry_count: self.count_entries(),
            };
        }
        let create_empty_node = || {
            Arc::new(Node {
                digest: Digest::default(),
                entry_count: 0,
                content: Content::Bucket(Bucket::default()),
            })
        };
        let node = Arc::make_mut(self.0.get_or_insert_with(create_empty_node));
        let mut entries = Cow::from(entries);
        if let Content::Bucket(bucket) = &node.content
            && !bucket.contains_paths(&entries)
        {
            entries = sort_entries(entries.iter().copied().chain(bucket.list_entries())).into();
            node.content = match entries.len() {
                ..=MAX_BUCKET_ENTRIES => Content::Bucket(Bucket::new(&entries)),
                _ => Content::Branch(Default::default()),
            };
        }
        let digest_index = match &mut node.content {
            Content::Bucket(bucket) => {
                node.entry_count = bucket.list_entries().len();
                bucket.update(&entries, depth, plan)
            }
            Content::Branch([left, right]) => {
                let (left_entries, right_entries) = split_entries(&entries, depth);
                let (left, right) =
                    (left.merge(left_entries, depth + 1, plan), right.merge(right_entries, depth + 1, plan));
                node.entry_count = left.entry_count + right.entry_count;
                plan.add_branch(depth, [left.digest_index, right.digest_index])
            }
        };
        MergedSubtree {
            digest_index: plan.add_output(digest_index, &mut node.digest),
            entry_count: node.entry_count,
        }
    }

    /// `older` is the subtree at the same position and `depth`, or the bucket that contains it.
    fn collect_changes(&self, older: &Self, depth: usize, changes: &mut Vec<(StateKey, StateValue)>) {
        if self.get_root() == older.get_root() {
            return;
        }
        match (self.get_content(), older.get_content()) {
            (None, _) => {}
            (Some(Content::Bucket(bucket)), _) => {
                let entries = bucket
                    .list_entries()
                    .filter(|entry| older.find_value(&entry.path, depth) != Some(entry.value));
                changes.extend(entries.map(|entry| (entry.key, entry.value)));
            }
            (Some(Content::Branch(children)), Some(Content::Branch(older_children))) => {
                for (child, older_child) in children.iter().zip(older_children) {
                    child.collect_changes(older_child, depth + 1, changes);
                }
            }
            (Some(Content::Branch(children)), _) => {
                children.iter().for_each(|child| child.collect_changes(older, depth + 1, changes));
            }
        }
    }
}

/// Sorts `entries` by path, and keeps the first of each.
fn sort_entries(entries: impl Iterator<Item = Entry>) -> Vec<Entry> {
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_cached_key(|entry| entry.path);
    entries.dedup_by_key(|entry| entry.path);
    entries
}

/// Returns the sorted `entries` of each child of a branch at `depth`.
fn split_entries(entries: &[Entry], depth: usize) -> (&[Entry], &[Entry]) {
    entries.split_at(entries.partition_point(|entry| !is_right_child(&entry.path, depth)))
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

    use vireo_crypto::hash;

    use super::*;

    /// Follows the definition of the trie, without buckets or batches.
    fn compute_root(entries: Vec<(Digest, StateValue)>, depth: usize) -> Digest {
        if entries.len() <= 1 {
            return entries.first().map(|entry| hash("vireo/state-leaf", entry)).unwrap_or_default();
        }
        let (right, left) = entries.into_iter().partition(|(path, _)| is_right_child(path, depth));
        hash("vireo/state-branch", &[left, right].map(|child| compute_root(child, depth + 1)))
    }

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
            let leaves = expected.iter().map(|(key, value)| (hash("vireo/state-key", key), *value));
            assert_eq!(tree.get_root(), compute_root(leaves.collect(), 0));
            assert_eq!(tree.get_root(), StateTree::default().update(expected.clone()).get_root());
            assert_eq!(BTreeMap::from_iter(tree.list_entries()), expected);
            assert_eq!(tree.count_entries(), expected.len());
            for key in (0..200).map(create_key) {
                assert_eq!(tree.get_value(&key), expected.get(&key).copied());
            }
        }
    }
}
