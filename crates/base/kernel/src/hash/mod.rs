//! BLAKE3 of many short messages at once. The `blake3` crate uses vector lanes only within one long message.
//!
//! Branches and memory accesses depend only on the lengths of the messages.

mod compression;
mod transposition;

use std::cell::Cell;

pub use pulp::Arch;
use zeroize::Zeroize;

use self::compression::{BLOCK_BYTES, Compressor, ExpansionSum, IV, LANE_COUNT, Node, read_words};

const CHAINING_VALUE_BYTES: usize = 32;
const CHUNK_BYTES: usize = 1024;
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const PARENT: u32 = 4;
const ROOT: u32 = 8;
const KEYED_HASH: u32 = 16;
/// The length of the extended output of [`HashBatch::sum_expansions`], in 16-bit words.
pub const EXPANSION_WORD_COUNT: usize = 1024;
const EXPANSION_GROUP_COUNT: usize = 2 * EXPANSION_WORD_COUNT / (BLOCK_BYTES * LANE_COUNT);

/// The largest buffer of messages that a thread keeps between batches.
const MAX_RETAINED_BYTES: usize = 1 << 20;

thread_local! {
    /// The emptied `bytes` of the last batch. A batch cannot foresee its length, and growing it copies and faults.
    static RETAINED_BYTES: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Messages that are hashed together. If any has a secret key, the buffers are erased on drop.
pub struct HashBatch {
    arch: Arch,
    /// The messages, each padded with zeros to at least one whole block.
    bytes: Vec<u8>,
    /// The root of each message, or a placeholder until [`Self::reduce_trees`] has run.
    roots: Vec<Node>,
    /// The index of each message of several chunks, with the number of its nodes in `tree_nodes`.
    trees: Vec<(usize, usize)>,
    /// The highest level so far of each of `trees`.
    tree_nodes: Vec<Node>,
    compressor: Compressor,
    is_secret: bool,
}

impl HashBatch {
    /// Creates a batch with capacity for `message_count` short messages, which uses the instructions of `arch`.
    pub fn new(arch: Arch, message_count: usize) -> Self {
        Self {
            arch,
            bytes: RETAINED_BYTES.take(),
            roots: Vec::with_capacity(message_count),
            trees: Vec::new(),
            tree_nodes: Vec::new(),
            compressor: Compressor::default(),
            is_secret: false,
        }
    }

    /// Queues the public message that `append_message` appends to its argument. It is hashed under `key` if there is one.
    #[inline]
    pub fn push_public(&mut self, key: Option<&[u8; 32]>, append_message: impl FnOnce(&mut Vec<u8>)) {
        assert!(!self.is_secret, "a growing buffer would leave copies of the batch's secret messages");
        let start = self.bytes.len();
        append_message(&mut self.bytes);
        self.finish_message(key, start);
    }

    /// Queues `message` for the keyed hash, where `key` or `message` is secret. No public message may follow.
    pub fn push_secret(&mut self, key: &[u8; 32], message: &[u8]) {
        self.is_secret = true;
        reserve_erasing(&mut self.bytes, message.len() + BLOCK_BYTES);
        reserve_erasing(&mut self.roots, 1);
        reserve_erasing(&mut self.tree_nodes, message.len().saturating_sub(1) / CHUNK_BYTES * 2);
        let start = self.bytes.len();
        self.bytes.extend_from_slice(message);
        self.finish_message(Some(key), start);
    }

    /// Returns the first `N` bytes of each message's output, in order. `N` is a multiple of 4, and at most 64.
    pub fn finalize<const N: usize>(mut self) -> Vec<[u8; N]> {
        self.reduce_trees();
        let mut outputs = vec![[0; N]; self.roots.len()];
        self.compressor.hash_nodes(self.arch, &self.bytes, &self.roots, &mut outputs);
        outputs
    }

    /// Reads each message's extended output as little-endian 16-bit words, and returns their wrapping sums by index.
    /// The messages must be public.
    pub fn sum_expansions(mut self) -> [u16; EXPANSION_WORD_COUNT] {
        self.reduce_trees();
        let prefixes = Vec::from_iter(self.roots.iter().filter_map(Node::find_prefix));
        let mut prefix_outputs = vec![[0; CHAINING_VALUE_BYTES]; prefixes.len()];
        self.compressor.hash_nodes(self.arch, &self.bytes, &prefixes, &mut prefix_outputs);
        let mut chaining_values = prefix_outputs.iter().map(|output| read_words(output));
        let roots = Vec::from_iter(
            self.roots.iter().map(|root| root.create_last_input(&self.bytes, &mut chaining_values)),
        );
        let mut sums = [0; EXPANSION_WORD_COUNT];
        for (group, sums) in sums.chunks_mut(EXPANSION_WORD_COUNT / EXPANSION_GROUP_COUNT).enumerate() {
            let first_counter = (group * LANE_COUNT) as u32;
            let [low_sums, high_sums] = self.arch.dispatch(ExpansionSum { roots: &roots, first_counter });
            for (index, pair) in sums.as_chunks_mut().0.iter_mut().enumerate() {
                *pair = [low_sums[index % 16][index / 16] as u16, high_sums[index % 16][index / 16] as u16];
            }
        }
        sums
    }

    /// Pads the message from `start` to the end of `bytes`, and adds its chunks.
    #[inline]
    fn finish_message(&mut self, key: Option<&[u8; 32]>, start: usize) {
        let end = self.bytes.len();
        // A constant length makes this a few stores instead of a call.
        self.bytes.extend_from_slice(&[0; BLOCK_BYTES]);
        self.bytes.truncate(start + (end - start).max(1).next_multiple_of(BLOCK_BYTES));
        let (key, mode) = key.map_or((IV, 0), |key| (read_words(key), KEYED_HASH));
        let create_chunk = |index: usize, last_flags| Node {
            key,
            start: start + index * CHUNK_BYTES,
            byte_count: CHUNK_BYTES.min(end - start - index * CHUNK_BYTES) as u32,
            counter: index as u32,
            flags: mode,
            first_flags: CHUNK_START,
            last_flags,
        };
        if let chunk_count @ 2.. = (end - start).div_ceil(CHUNK_BYTES) {
            self.trees.push((self.roots.len(), chunk_count));
            self.tree_nodes.extend((0..chunk_count).map(|index| create_chunk(index, CHUNK_END)));
        }
        self.roots.push(create_chunk(0, CHUNK_END | ROOT));
    }

    /// Replaces each pair of a tree's nodes by their parent, level by level, until only its root is left.
    fn reduce_trees(&mut self) {
        let mut children = Vec::with_capacity(self.tree_nodes.len());
        while !self.trees.is_empty() {
            let mut unread_nodes = &self.tree_nodes[..];
            children.clear();
            for &(_, node_count) in &self.trees {
                children.extend_from_slice(&unread_nodes[..node_count - node_count % 2]);
                unread_nodes = &unread_nodes[node_count..];
            }
            let start = self.append_chaining_values(&children);
            self.replace_children(start);
        }
        if self.is_secret {
            children.zeroize();
        }
    }

    /// Appends the outputs of `nodes` to `bytes`, where each pair is the block of its parent, and returns their start.
    fn append_chaining_values(&mut self, nodes: &[Node]) -> usize {
        let (start, byte_count) = (self.bytes.len(), nodes.len() * CHAINING_VALUE_BYTES);
        if self.is_secret {
            reserve_erasing(&mut self.bytes, byte_count);
        }
        self.bytes.resize(start + byte_count, 0);
        let (inputs, outputs) = self.bytes.split_at_mut(start);
        self.compressor.hash_nodes(
            self.arch,
            inputs,
            nodes,
            outputs.as_chunks_mut::<CHAINING_VALUE_BYTES>().0,
        );
        start
    }

    /// Moves each tree one level up. The parents' blocks are in `bytes` from `start` on.
    fn replace_children(&mut self, mut start: usize) {
        let (nodes, mut read_index, mut write_index) = (&mut self.tree_nodes, 0, 0);
        self.trees.retain_mut(|(message_index, node_count)| {
            let first_index = write_index;
            for offset in (0..*node_count).step_by(2) {
                let mut node = nodes[read_index + offset];
                if offset + 1 < *node_count {
                    let (byte_count, flags) = (BLOCK_BYTES as u32, node.flags | PARENT);
                    node = Node { key: node.key, start, byte_count, flags, ..Node::default() };
                    start += BLOCK_BYTES;
                }
                nodes[write_index] = node;
                write_index += 1;
            }
            read_index += std::mem::replace(node_count, write_index - first_index);
            if *node_count == 1 {
                write_index = first_index;
                self.roots[*message_index] = Node { last_flags: ROOT, ..nodes[first_index] };
            }
            *node_count > 1
        });
    }
}

impl Drop for HashBatch {
    fn drop(&mut self) {
        if self.is_secret {
            self.bytes.as_mut_slice().zeroize();
            self.roots.as_mut_slice().zeroize();
            self.tree_nodes.as_mut_slice().zeroize();
            self.compressor.zeroize();
        }
        if self.bytes.capacity() <= MAX_RETAINED_BYTES {
            self.bytes.clear();
            RETAINED_BYTES.set(std::mem::take(&mut self.bytes));
        }
    }
}

/// Like [`Vec::reserve`], but leaves no copy of the items in freed memory.
fn reserve_erasing<T: zeroize::DefaultIsZeroes>(items: &mut Vec<T>, additional_count: usize) {
    if items.len() + additional_count > items.capacity() {
        let mut previous = std::mem::replace(items, Vec::with_capacity(2 * (items.len() + additional_count)));
        items.extend_from_slice(&previous);
        previous.as_mut_slice().zeroize();
    }
}
