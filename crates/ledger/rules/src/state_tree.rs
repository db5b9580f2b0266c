//! The persistent Merkle trie behind `Header::state_root`.
//!
//! Versions share their unchanged subtrees, so a reader keeps the certified version while execution runs ahead.

use std::sync::Arc;

use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::{
    BondBalance, StateKey, StateValue, Stream, VenueId, VenueStatus, compute_state_paths,
    hash_state_branches, hash_state_leaves, is_right_child,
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
    Leaf(Box<Entry>),
    Branch([StateTree; 2]),
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    path: Digest,
    key: StateKey,
    value: StateValue,
}

/// A path, and the tree of its entry alone.
type Leaf = (Digest, StateTree);
/// A child is `None` if it is a new branch too.
type UnhashedBranch = [Option<StateTree>; 2];

impl StateTree {
    pub fn get_root(&self) -> Digest {
        self.0.as_ref().map(|node| node.digest).unwrap_or_default()
    }

    pub fn count_entries(&self) -> usize {
        self.0.as_ref().map_or(0, |node| node.entry_count)
    }

    pub fn get_value(&self, key: &StateKey) -> Option<StateValue> {
        self.find_value(key, &compute_state_paths([key])[0])
    }

    /// Computes [`Self::get_value`] of `keys` together.
    pub fn get_values<'a>(
        &self,
        keys: impl Iterator<Item = &'a StateKey> + Clone,
    ) -> Vec<Option<StateValue>> {
        compute_state_paths(keys.clone())
            .iter()
            .zip(keys)
            .map(|(path, key)| self.find_value(key, path))
            .collect()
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
        let digests = hash_state_leaves(paths.iter().zip(changes.iter().map(|(_, value)| value)));
        let create_leaf = |(((key, value), path), digest)| {
            (path, Self::create_node(digest, 1, Content::Leaf(Box::new(Entry { path, key, value }))))
        };
        let mut leaves: Vec<Leaf> = changes.into_iter().zip(paths).zip(digests).map(create_leaf).collect();
        leaves.sort_by_key(|(path, _)| *path);
        leaves.dedup_by_key(|(path, _)| *path);
        let mut levels = Vec::new();
        let root = self.merge(&mut leaves, 0, &mut levels);
        root.unwrap_or_else(|| levels.into_iter().rfold(Vec::new(), Self::create_branches).remove(0))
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

    /// Follows `path`, which is that of `key`, to a leaf or an empty subtree.
    fn find_value(&self, key: &StateKey, path: &Digest) -> Option<StateValue> {
        let (mut tree, mut depth) = (self, 0);
        loop {
            match tree.get_content()? {
                Content::Leaf(entry) => return (entry.key == *key).then_some(entry.value),
                Content::Branch(children) => {
                    let index = usize::from(is_right_child(path, depth));
                    (tree, depth) = (&children[index], depth + 1);
                }
            }
        }
    }

    /// Moves `leaves` into this subtree at `depth`. Their paths are sorted, distinct and within the subtree.
    ///
    /// If the result is a new branch, appends it to `levels[depth]` and returns `None`.
    fn merge(
        &self,
        leaves: &mut [Leaf],
        depth: usize,
        levels: &mut Vec<Vec<UnhashedBranch>>,
    ) -> Option<Self> {
        let children = match (self.get_content(), &mut *leaves) {
            (_, []) => return Some(self.clone()),
            (None, [(_, leaf)]) => return Some(std::mem::take(leaf)),
            (Some(Content::Leaf(entry)), [(path, leaf)]) if entry.path == *path => {
                return Some(std::mem::take(leaf));
            }
            (Some(Content::Branch(children)), _) => children,
            (Some(Content::Leaf(entry)), _) if is_right_child(&entry.path, depth) => {
                &[Self(None), self.clone()]
            }
            (Some(Content::Leaf(_)) | None, _) => &[self.clone(), Self(None)],
        };
        levels.resize_with(levels.len().max(depth + 1), Vec::new);
        let (left, right) =
            leaves.split_at_mut(leaves.partition_point(|(path, _)| !is_right_child(path, depth)));
        let branch =
            [children[0].merge(left, depth + 1, levels), children[1].merge(right, depth + 1, levels)];
        levels[depth].push(branch);
        None
    }

    /// Hashes the new branches of one `level` together, given those of the level below.
    fn create_branches(deeper_branches: Vec<Self>, level: Vec<UnhashedBranch>) -> Vec<Self> {
        let mut deeper_branches = deeper_branches.into_iter();
        let mut resolve_child = |child: Option<Self>| {
            child.or_else(|| deeper_branches.next()).expect("each new child is in the level below")
        };
        let level: Vec<_> = level.into_iter().map(|children| children.map(&mut resolve_child)).collect();
        let digests =
            hash_state_branches(level.iter().map(|children| children.each_ref().map(Self::get_root)));
        let create_branch = |(children, digest): ([Self; 2], _)| {
            Self::create_node(
                digest,
                children.iter().map(Self::count_entries).sum(),
                Content::Branch(children),
            )
        };
        level.into_iter().zip(digests).map(create_branch).collect()
    }

    fn create_node(digest: Digest, entry_count: usize, content: Content) -> Self {
        Self(Some(Arc::new(Node { digest, entry_count, content })))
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
