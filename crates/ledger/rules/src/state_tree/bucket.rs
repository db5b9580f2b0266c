//! A small subtree in flat arrays. Copying those costs less than allocating a node for each changed branch.

use std::sync::Arc;

use vireo_crypto::Digest;
use vireo_protocol::{StateKey, StateValue, is_right_child};

use super::{
    Entry,
    hash_plan::{DigestIndex, EMPTY_SUBTREE, HashPlan},
    split_entries,
};

pub(super) const MAX_BUCKET_ENTRIES: usize = 32;

/// The arrays are in path order.
#[derive(Clone, Debug, Default)]
pub(super) struct Bucket {
    paths: Arc<[Digest]>,
    keys: Arc<[StateKey]>,
    values: Vec<StateValue>,
    /// For each two adjacent entries, the digests of the children of the branch that separates them.
    child_digests: Vec<[Digest; 2]>,
}

impl Bucket {
    /// Returns a bucket without digests, to which [`Self::update`] must apply all of `entries`.
    pub fn new(entries: &[Entry]) -> Self {
        Self {
            paths: entries.iter().map(|entry| entry.path).collect(),
            keys: entries.iter().map(|entry| entry.key).collect(),
            values: entries.iter().map(|entry| entry.value).collect(),
            child_digests: vec![Default::default(); entries.len() - 1],
        }
    }

    pub fn find_value(&self, path: &Digest) -> Option<StateValue> {
        self.paths.iter().position(|other| other == path).map(|index| self.values[index])
    }

    /// `entries` must be sorted.
    pub fn contains_paths(&self, entries: &[Entry]) -> bool {
        let mut paths = self.paths.iter();
        entries.iter().all(|entry| paths.any(|path| *path == entry.path))
    }

    pub fn list_entries(&self) -> impl ExactSizeIterator<Item = Entry> {
        (0..self.paths.len()).map(|index| Entry {
            path: self.paths[index],
            key: self.keys[index],
            value: self.values[index],
        })
    }

    /// Replaces the values of `entries`, whose paths this subtree at `depth` must have, and returns its digest.
    pub fn update<'a>(&'a mut self, entries: &[Entry], depth: usize, plan: &mut HashPlan<'a>) -> DigestIndex {
        let Self { paths, values, child_digests, .. } = self;
        Subtree { paths, values, child_digests }.update(entries, depth, plan)
    }
}

/// A range of a bucket's entries, with the branches between them.
struct Subtree<'a> {
    paths: &'a [Digest],
    values: &'a mut [StateValue],
    child_digests: &'a mut [[Digest; 2]],
}

impl<'a> Subtree<'a> {
    fn update(self, entries: &[Entry], depth: usize, plan: &mut HashPlan<'a>) -> DigestIndex {
        if let [path] = *self.paths {
            self.values[0] = entries[0].value;
            return plan.add_leaf(path, entries[0].value);
        }
        let left_count = self.paths.partition_point(|path| !is_right_child(path, depth));
        if left_count == 0 || left_count == self.paths.len() {
            let mut children = [EMPTY_SUBTREE; 2];
            children[usize::from(left_count == 0)] = self.update(entries, depth + 1, plan);
            return plan.add_branch(depth, children);
        }
        let (left_paths, right_paths) = self.paths.split_at(left_count);
        let (left_values, right_values) = self.values.split_at_mut(left_count);
        let (left_digests, right_digests) = self.child_digests.split_at_mut(left_count);
        let ([left_digest, right_digest], left_digests) =
            left_digests.split_last_mut().expect("left_count is positive");
        let left = Self { paths: left_paths, values: left_values, child_digests: left_digests };
        let right = Self { paths: right_paths, values: right_values, child_digests: right_digests };
        let mut update_child = |child: Self, entries: &[Entry], digest: &'a mut Digest| {
            if entries.is_empty() {
                return plan.add_digest(*digest);
            }
            let index = child.update(entries, depth + 1, plan);
            plan.add_output(index, digest)
        };
        let (left_entries, right_entries) = split_entries(entries, depth);
        let children =
            [update_child(left, left_entries, left_digest), update_child(right, right_entries, right_digest)];
        plan.add_branch(depth, children)
    }
}
