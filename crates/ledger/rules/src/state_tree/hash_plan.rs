//! The hashes of one update to the state tree, deferred so that each level is one batch.

use vireo_crypto::Digest;
use vireo_protocol::{StateValue, hash_state_branches, hash_state_leaves};

/// Names a digest that a [`HashPlan`] holds or will compute.
pub(super) type DigestIndex = usize;

pub(super) const EMPTY_SUBTREE: DigestIndex = 0;

pub(super) struct HashPlan<'a> {
    digests: Vec<Digest>,
    leaves: Vec<(DigestIndex, Digest, StateValue)>,
    /// For each depth, the branches with their children.
    levels: Vec<Vec<(DigestIndex, [DigestIndex; 2])>>,
    outputs: Vec<(DigestIndex, &'a mut Digest)>,
}

impl<'a> HashPlan<'a> {
    pub fn new() -> Self {
        Self { digests: vec![Digest::default()], leaves: Vec::new(), levels: Vec::new(), outputs: Vec::new() }
    }

    pub fn add_digest(&mut self, digest: Digest) -> DigestIndex {
        self.digests.push(digest);
        self.digests.len() - 1
    }

    pub fn add_leaf(&mut self, path: Digest, value: StateValue) -> DigestIndex {
        let index = self.add_digest(Digest::default());
        self.leaves.push((index, path, value));
        index
    }

    pub fn add_branch(&mut self, depth: usize, children: [DigestIndex; 2]) -> DigestIndex {
        let index = self.add_digest(Digest::default());
        self.levels.resize_with(self.levels.len().max(depth + 1), Vec::new);
        self.levels[depth].push((index, children));
        index
    }

    /// Makes [`Self::compute_outputs`] write the digest at `index` to `output`, and returns `index`.
    pub fn add_output(&mut self, index: DigestIndex, output: &'a mut Digest) -> DigestIndex {
        self.outputs.push((index, output));
        index
    }

    pub fn compute_outputs(self) {
        let Self { mut digests, leaves, levels, outputs } = self;
        let leaf_digests = hash_state_leaves(leaves.iter().map(|(_, path, value)| (path, value)));
        leaves.iter().zip(leaf_digests).for_each(|((index, ..), digest)| digests[*index] = digest);
        for level in levels.iter().rev() {
            let branch_digests =
                hash_state_branches(level.iter().map(|(_, children)| children.map(|child| digests[child])));
            level.iter().zip(branch_digests).for_each(|((index, _), digest)| digests[*index] = digest);
        }
        outputs.into_iter().for_each(|(index, output)| *output = digests[index]);
    }
}
