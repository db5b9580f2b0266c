//! BLAKE3 of many short messages at once. The `blake3` crate uses vector lanes only within one long message.
//!
//! Branches and memory accesses depend only on the lengths of the messages.

mod compression;
mod transposition;

use std::cell::Cell;
use std::ops::Range;

pub use pulp::Arch;
use zeroize::Zeroize;

use self::compression::{Compressor, ExpansionSum, IV, Input, LANE_COUNT};

const BLOCK_BYTES: usize = 64;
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
    /// For each chunk, the range of `bytes` that its node has yet to take.
    unread_ranges: Vec<Range<usize>>,
    /// For each chunk, its next compression. A parent replaces the first node of its subtree.
    nodes: Vec<Input>,
    /// For each message, its range of `nodes`.
    messages: Vec<Range<usize>>,
    compressor: Compressor,
    is_secret: bool,
}

impl HashBatch {
    /// Creates a batch with capacity for `message_count` short messages, which uses the instructions of `arch`.
    pub fn new(arch: Arch, message_count: usize) -> Self {
        Self {
            arch,
            bytes: RETAINED_BYTES.take(),
            unread_ranges: Vec::with_capacity(message_count),
            nodes: Vec::with_capacity(message_count),
            messages: Vec::with_capacity(message_count),
            compressor: Compressor::default(),
            is_secret: false,
        }
    }

    /// Queues `message` for the plain hash.
    pub fn push(&mut self, message: &[u8]) {
        self.push_chunks(IV, 0, message);
    }

    /// Queues `message` for the keyed hash, under a public `key`.
    pub fn push_keyed(&mut self, key: &[u8; 32], message: &[u8]) {
        self.push_chunks(read_words(key), KEYED_HASH, message);
    }

    /// Queues `message` for the keyed hash, where `key` or `message` is secret.
    pub fn push_secret(&mut self, key: &[u8; 32], message: &[u8]) {
        self.is_secret = true;
        self.push_keyed(key, message);
    }

    /// Returns the first `N` bytes of each message's output, in order. `N` is a multiple of 4, and at most 64.
    pub fn finalize<const N: usize>(mut self) -> Vec<[u8; N]> {
        const { assert!(N <= BLOCK_BYTES && N.is_multiple_of(4)) };
        let mut outputs = vec![[0; N]; self.messages.len()];
        self.write_outputs(outputs.as_flattened_mut(), N);
        outputs
    }

    fn write_outputs(&mut self, outputs: &mut [u8], byte_count: usize) {
        self.reduce_to_roots();
        for (messages, outputs) in
            self.messages.chunks(LANE_COUNT).zip(outputs.chunks_mut(LANE_COUNT * byte_count))
        {
            let mut indexes = [0; LANE_COUNT];
            indexes.iter_mut().zip(messages).for_each(|(index, message)| *index = message.start);
            self.compressor.compress_nodes(
                self.arch,
                &self.nodes,
                &indexes[..messages.len()],
                byte_count / 4,
            );
            for (output, row) in outputs.chunks_mut(byte_count).zip(&self.compressor.rows) {
                for (bytes, word) in output.as_chunks_mut().0.iter_mut().zip(row.as_flattened()) {
                    *bytes = word.to_le_bytes();
                }
            }
        }
    }

    /// Reads each message's extended output as little-endian 16-bit words, and returns their wrapping sums by index.
    pub fn sum_expansions(mut self) -> [u16; EXPANSION_WORD_COUNT] {
        self.reduce_to_roots();
        let roots: Vec<_> = self.messages.iter().map(|message| self.nodes[message.start]).collect();
        let mut sums = [0; EXPANSION_WORD_COUNT];
        for (group, sums) in sums.chunks_mut(EXPANSION_WORD_COUNT / EXPANSION_GROUP_COUNT).enumerate() {
            let first_counter = (group * LANE_COUNT) as u32;
            let [low_sums, high_sums] = self.arch.dispatch(ExpansionSum { roots: &roots, first_counter });
            for (index, pair) in sums.as_chunks_mut().0.iter_mut().enumerate() {
                *pair = [&low_sums, &high_sums].map(|sums| sums[index % 16][index / 16] as u16);
            }
        }
        sums
    }

    fn push_chunks(&mut self, key: [u32; 8], mode: u32, message: &[u8]) {
        let padded_byte_count = message.len().max(1).next_multiple_of(BLOCK_BYTES);
        let chunk_count = padded_byte_count.div_ceil(CHUNK_BYTES);
        if self.is_secret {
            reserve_erasing(&mut self.bytes, padded_byte_count);
            reserve_erasing(&mut self.nodes, chunk_count + 1);
        }
        let (start, end) = (self.bytes.len(), self.bytes.len() + message.len());
        self.bytes.extend_from_slice(message);
        self.bytes.resize(start + padded_byte_count, 0);
        self.messages.push(self.nodes.len()..self.nodes.len() + chunk_count);
        for chunk_index in 0..chunk_count {
            let chunk_start = start + chunk_index * CHUNK_BYTES;
            let mut unread = chunk_start..end.min(chunk_start + CHUNK_BYTES);
            let (counter, flags) = (chunk_index as u32, mode | CHUNK_START);
            let node = self.nodes.push_mut(Input { chaining_value: key, counter, flags, ..Input::default() });
            take_block(node, &self.bytes, &mut unread);
            self.unread_ranges.push(unread);
        }
        if chunk_count > 1 {
            // The node after a message's chunks is the template of its parents.
            let (byte_count, flags) = (BLOCK_BYTES as u32, mode | PARENT);
            self.nodes.push(Input { chaining_value: key, byte_count, flags, ..Input::default() });
            self.unread_ranges.push(0..0);
        }
    }

    /// Leaves the last compression of each message in its first node.
    fn reduce_to_roots(&mut self) {
        self.absorb_chunks();
        let max_chunk_count = self.messages.iter().map(Range::len).max().unwrap_or(1);
        for level in 0..max_chunk_count.next_power_of_two().ilog2() {
            self.merge_subtrees(1 << level);
        }
        self.messages.iter().for_each(|message| self.nodes[message.start].flags |= ROOT);
    }

    /// Compresses all but the last block of each chunk. A lane takes the next chunk as soon as its own ends.
    fn absorb_chunks(&mut self) {
        let (mut indexes, mut lane_count, mut next_indexes) = ([0; LANE_COUNT], 0, 0..self.nodes.len());
        loop {
            let unread_indexes = next_indexes.by_ref().filter(|&index| !self.unread_ranges[index].is_empty());
            for index in unread_indexes.take(LANE_COUNT - lane_count) {
                indexes[lane_count] = index;
                lane_count += 1;
            }
            if lane_count == 0 {
                return;
            }
            self.compressor.compress_nodes(self.arch, &self.nodes, &indexes[..lane_count], IV.len());
            for lane in 0..std::mem::take(&mut lane_count) {
                let (node, unread) = (&mut self.nodes[indexes[lane]], &mut self.unread_ranges[indexes[lane]]);
                node.chaining_value = self.compressor.rows[lane][0];
                node.flags &= !CHUNK_START;
                take_block(node, &self.bytes, unread);
                indexes[lane_count] = indexes[lane];
                lane_count += usize::from(unread.start < unread.end);
            }
        }
    }

    /// Joins each subtree of `chunk_count` chunks that has an even index to the next one, if there is one.
    fn merge_subtrees(&mut self, chunk_count: usize) {
        let pairs: Vec<_> = (self.messages.iter().filter(|message| message.len() > chunk_count))
            .flat_map(|message| {
                let left_indexes = (message.start..message.end - chunk_count).step_by(2 * chunk_count);
                left_indexes.map(|left_index| (left_index, message.end))
            })
            .collect();
        for pairs in pairs.chunks(LANE_COUNT / 2) {
            let mut indexes = [[0; 2]; LANE_COUNT / 2];
            for (children, &(left_index, _)) in indexes.iter_mut().zip(pairs) {
                *children = [left_index, left_index + chunk_count];
            }
            self.compressor.compress_nodes(
                self.arch,
                &self.nodes,
                indexes[..pairs.len()].as_flattened(),
                IV.len(),
            );
            for (&(left_index, template_index), [left, right]) in
                pairs.iter().zip(self.compressor.rows.as_chunks().0)
            {
                let block = pulp::cast([left[0], right[0]]);
                self.nodes[left_index] = Input { block, ..self.nodes[template_index] };
            }
        }
    }
}

impl Drop for HashBatch {
    fn drop(&mut self) {
        if self.is_secret {
            self.bytes.as_mut_slice().zeroize();
            self.nodes.as_mut_slice().zeroize();
            self.compressor.zeroize();
        }
        if self.bytes.capacity() <= MAX_RETAINED_BYTES {
            self.bytes.clear();
            RETAINED_BYTES.set(std::mem::take(&mut self.bytes));
        }
    }
}

/// Moves the first block of `unread` into `node`.
#[inline(always)]
fn take_block(node: &mut Input, bytes: &[u8], unread: &mut Range<usize>) {
    let byte_count = unread.len().min(BLOCK_BYTES);
    node.block = read_words(&bytes[unread.start..][..BLOCK_BYTES]);
    node.byte_count = byte_count as u32;
    unread.start += byte_count;
    if unread.start == unread.end {
        node.flags |= CHUNK_END;
    }
}

#[inline(always)]
fn read_words<const N: usize>(bytes: &[u8]) -> [u32; N] {
    std::array::from_fn(|index| u32::from_le_bytes(bytes.as_chunks().0[index]))
}

/// Like [`Vec::reserve`], but leaves no copy of the items in freed memory.
fn reserve_erasing<T: zeroize::DefaultIsZeroes>(items: &mut Vec<T>, additional_count: usize) {
    if items.len() + additional_count > items.capacity() {
        let mut previous = std::mem::replace(items, Vec::with_capacity(2 * (items.len() + additional_count)));
        items.extend_from_slice(&previous);
        previous.as_mut_slice().zeroize();
    }
}
