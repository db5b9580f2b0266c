//! Binary Merkle trees whose root binds the leaves, their order and their count.
//!
//! A level with an odd number of nodes promotes its last node unchanged. Leaves, inner nodes and the root
//! use different BLAKE3 keys, so each costs one compression.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, hash::hash_all_keyed};

const LEAF_KEY: &[u8; 32] = b"vireo/merkle/leaf/v1............";
const NODE_KEY: &[u8; 32] = b"vireo/merkle/node/v1............";
const ROOT_KEY: &[u8; 32] = b"vireo/merkle/root/v1............";
/// Paths are hashed in groups of this many, which fit in the CPU's cache.
const PATHS_PER_GROUP: usize = 256;

fn hash_leaf(leaf: &Digest) -> Digest {
    Digest(blake3::keyed_hash(LEAF_KEY, &leaf.0).into())
}

fn encode_node(left: &Digest, right: &Digest) -> [u8; 64] {
    *[left.0, right.0].as_flattened().as_array().expect("two digests have 64 bytes")
}

fn hash_node(left: &Digest, right: &Digest) -> Digest {
    Digest(blake3::keyed_hash(NODE_KEY, &encode_node(left, right)).into())
}

fn hash_root(top: &Digest, leaf_count: u32) -> Digest {
    let mut bytes = [0; 36];
    bytes[..32].copy_from_slice(&top.0);
    bytes[32..].copy_from_slice(&leaf_count.to_le_bytes());
    Digest(blake3::keyed_hash(ROOT_KEY, &bytes).into())
}

/// A Merkle tree that keeps every level, so that creating a path hashes nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MerkleTree {
    /// The levels below the top node, starting with the hashed leaves.
    levels: Vec<Vec<Digest>>,
    leaf_count: u32,
    root: Digest,
}

impl MerkleTree {
    /// Builds the tree of `leaves`, which may be empty.
    ///
    /// # Panics
    ///
    /// Panics if there are more than `u32::MAX` leaves.
    pub fn new(leaves: Vec<Digest>) -> Self {
        let leaf_count = u32::try_from(leaves.len()).expect("the leaf count fits in u32");
        let mut level = hash_all_keyed(LEAF_KEY, leaves.iter().map(|leaf| &leaf.0));
        let mut levels = Vec::new();
        while level.len() > 1 {
            let (pairs, promoted) = level.as_chunks();
            let mut parents =
                hash_all_keyed(NODE_KEY, pairs.iter().map(|[left, right]| encode_node(left, right)));
            parents.extend(promoted);
            levels.push(std::mem::replace(&mut level, parents));
        }
        Self { levels, leaf_count, root: hash_root(&level.pop().unwrap_or_default(), leaf_count) }
    }

    /// Returns the root.
    pub fn get_root(&self) -> Digest {
        self.root
    }

    /// Returns the number of leaves.
    pub fn get_leaf_count(&self) -> usize {
        self.leaf_count as usize
    }

    /// Creates the inclusion path of the leaf at `index`.
    ///
    /// # Panics
    ///
    /// Panics if `index` is not less than the leaf count.
    pub fn create_path(&self, index: usize) -> MerklePath {
        assert!(index < self.get_leaf_count(), "index {index} is not below leaf_count {}", self.leaf_count);
        let siblings =
            self.levels.iter().enumerate().filter_map(|(depth, level)| level.get((index >> depth) ^ 1));
        MerklePath { index: index as u32, leaf_count: self.leaf_count, siblings: siblings.copied().collect() }
    }
}

/// Shows that a leaf is at `index` in a tree of `leaf_count` leaves.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize, serde::Deserialize,
)]
pub struct MerklePath {
    /// Index of the leaf.
    pub index: u32,
    /// Number of leaves in the tree.
    pub leaf_count: u32,
    /// Sibling nodes, from the leaf upwards; at most 32 in a valid path.
    pub siblings: Vec<Digest>,
}

impl MerklePath {
    /// Computes the root that this path implies for `leaf`, or `None` if the path is malformed.
    pub fn compute_root(&self, leaf: &Digest) -> Option<Digest> {
        if self.index >= self.leaf_count {
            return None;
        }
        let mut siblings = self.siblings.iter();
        let (mut node, mut index, mut width) = (hash_leaf(leaf), self.index, self.leaf_count);
        while width > 1 {
            if index % 2 == 1 {
                node = hash_node(siblings.next()?, &node);
            } else if index + 1 < width {
                node = hash_node(&node, siblings.next()?);
            }
            (index, width) = (index / 2, width.div_ceil(2));
        }
        siblings.next().is_none().then(|| hash_root(&node, self.leaf_count))
    }
}

/// The state of one path on its way from the leaf to the root.
struct PathWalk<'a> {
    node: Digest,
    index: u32,
    /// The number of nodes in the level of `node`.
    width: u32,
    path: &'a MerklePath,
    unused_siblings: &'a [Digest],
    is_malformed: bool,
}

impl PathWalk<'_> {
    /// Moves up to the next parent that has two children, and returns its encoding. Returns `None` at the top node.
    fn take_next_pair(&mut self) -> Option<[u8; 64]> {
        while self.width > 1 && !self.is_malformed {
            let (index, width) = (self.index, self.width);
            (self.index, self.width) = (index / 2, width.div_ceil(2));
            if index ^ 1 < width {
                let sibling = self.unused_siblings.split_off_first();
                self.is_malformed = sibling.is_none();
                let children = if index % 2 == 1 { [sibling?, &self.node] } else { [&self.node, sibling?] };
                return Some(encode_node(children[0], children[1]));
            }
        }
        None
    }

    /// Returns the top node and the leaf count of a finished walk, or `None` if its path is malformed.
    fn get_top(&self) -> Option<(Digest, u32)> {
        (!self.is_malformed && self.unused_siblings.is_empty()).then_some((self.node, self.path.leaf_count))
    }
}

/// Computes [`MerklePath::compute_root`] of each path and its leaf, together.
///
/// Each level is hashed in vector lanes, and a node that adjacent paths share is hashed once.
pub fn compute_merkle_roots<'a>(
    paths: impl IntoIterator<Item = &'a MerklePath>,
    leaves: &[Digest],
) -> Vec<Option<Digest>> {
    let create_walk = |(path, node): (&'a MerklePath, Digest)| PathWalk {
        node,
        index: path.index,
        width: path.leaf_count,
        path,
        unused_siblings: &path.siblings,
        is_malformed: path.index >= path.leaf_count,
    };
    let (mut paths, mut roots) = (paths.into_iter(), Vec::with_capacity(leaves.len()));
    let (mut pairs, mut pair_indexes) = (Vec::new(), Vec::new());
    for leaves in leaves.chunks(PATHS_PER_GROUP) {
        let nodes = hash_all_keyed(LEAF_KEY, leaves.iter().map(|leaf| &leaf.0));
        let mut walks: Vec<_> = paths.by_ref().take(leaves.len()).zip(nodes).map(create_walk).collect();
        assert_eq!(walks.len(), leaves.len(), "each leaf has a path");
        loop {
            for (walk_index, walk) in walks.iter_mut().enumerate() {
                let Some(pair) = walk.take_next_pair() else { continue };
                if pairs.last() != Some(&pair) {
                    pairs.push(pair);
                }
                pair_indexes.push((walk_index, pairs.len() - 1));
            }
            if pairs.is_empty() {
                break;
            }
            let parents = hash_all_keyed(NODE_KEY, pairs.iter());
            pair_indexes.drain(..).for_each(|(walk_index, index)| walks[walk_index].node = parents[index]);
            pairs.clear();
        }
        for walks in walks.chunk_by(|left, right| left.get_top() == right.get_top()) {
            let root = walks[0].get_top().map(|(top, leaf_count)| hash_root(&top, leaf_count));
            roots.extend(std::iter::repeat_n(root, walks.len()));
        }
    }
    roots
}
