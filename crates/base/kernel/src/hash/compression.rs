//! BLAKE3's compression function, in a loop over lanes that the compiler vectorizes.

use pulp::{Arch, Simd, WithSimd};
use zeroize::DefaultIsZeroes;

use super::transposition::{TILE_WIDTH, Tile, Transposer};

pub(super) const BLOCK_BYTES: usize = 64;
pub(super) const LANE_COUNT: usize = 16;
pub(super) const IV: [u32; 8] =
    [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a, 0x510e_527f, 0x9b05_688c, 0x1f83_d9ab, 0x5be0_cd19];

/// One word of each lane.
pub(super) type Lanes = [u32; LANE_COUNT];

/// The input of one compression, or with `Word = Lanes` of one in each lane.
#[derive(Clone, Copy, Default)]
pub(super) struct Input<Word = u32> {
    pub chaining_value: [Word; 8],
    pub block: [Word; 16],
    /// The low half of the counter. The high half is zero for any message under 4 TiB.
    pub counter: Word,
    pub byte_count: Word,
    pub flags: Word,
}

/// A chunk or a parent: up to 16 blocks, each of which continues from the output of the one before.
#[derive(Clone, Copy, Default)]
pub(super) struct Node {
    pub key: [u32; 8],
    /// The offset of its blocks in the batch's bytes, where zeros fill the last one.
    pub start: usize,
    pub byte_count: u32,
    pub counter: u32,
    /// Those of every block. The next two add to them.
    pub flags: u32,
    pub first_flags: u32,
    pub last_flags: u32,
}

impl DefaultIsZeroes for Node {}

impl Node {
    #[inline(always)]
    fn get_last_index(&self) -> u32 {
        self.byte_count.saturating_sub(1) / BLOCK_BYTES as u32
    }

    #[inline(always)]
    fn get_flags(&self, block_index: u32) -> u32 {
        self.flags
            | if block_index == 0 { self.first_flags } else { 0 }
            | if block_index == self.get_last_index() { self.last_flags } else { 0 }
    }

    #[inline(always)]
    fn get_block_bytes(&self, block_index: u32) -> u32 {
        (self.byte_count - block_index * BLOCK_BYTES as u32).min(BLOCK_BYTES as u32)
    }

    #[inline(always)]
    fn get_block<'a>(&self, bytes: &'a [u8], block_index: u32) -> &'a [u8; BLOCK_BYTES] {
        bytes[self.start + block_index as usize * BLOCK_BYTES..].first_chunk().expect("each block is padded")
    }

    /// Returns the blocks before the last one, if there are any.
    pub fn find_prefix(&self) -> Option<Self> {
        let byte_count = self.get_last_index() * BLOCK_BYTES as u32;
        (byte_count > 0).then_some(Self { byte_count, last_flags: 0, ..*self })
    }

    /// Takes the next of `prefix_outputs` if the node has a [prefix](Self::find_prefix).
    pub fn create_last_input(
        &self,
        bytes: &[u8],
        prefix_outputs: &mut impl Iterator<Item = [u32; 8]>,
    ) -> Input {
        let index = self.get_last_index();
        Input {
            chaining_value: (index > 0).then(|| prefix_outputs.next()).flatten().unwrap_or(self.key),
            block: read_words(self.get_block(bytes, index)),
            counter: self.counter,
            byte_count: self.get_block_bytes(index),
            flags: self.get_flags(index),
        }
    }
}

#[inline(always)]
pub(super) fn read_words<const N: usize>(bytes: &[u8]) -> [u32; N] {
    let mut words = [0; N];
    for (word, bytes) in words.iter_mut().zip(&bytes.as_chunks().0[..N]) {
        *word = u32::from_le_bytes(*bytes);
    }
    words
}

/// Holds the inputs and outputs of [`LANE_COUNT`] compressions.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(super) struct Compressor {
    input: Input<Lanes>,
    output: [Lanes; 16],
}

impl DefaultIsZeroes for Compressor {}

impl Compressor {
    /// Writes the first `N` bytes of the output of each of `nodes`, whose blocks are in `bytes`.
    pub fn hash_nodes<const N: usize>(
        &mut self,
        arch: Arch,
        bytes: &[u8],
        nodes: &[Node],
        outputs: &mut [[u8; N]],
    ) {
        const { assert!(N <= BLOCK_BYTES && N.is_multiple_of(4)) };
        // A group takes as long as its longest node.
        let mut indexes = Vec::from_iter(0..nodes.len());
        indexes.sort_unstable_by_key(|&index| nodes[index].get_last_index());
        for indexes in indexes.chunks(LANE_COUNT) {
            let mut group = [&nodes[indexes[0]]; LANE_COUNT];
            group.iter_mut().zip(indexes).for_each(|(node, &index)| *node = &nodes[index]);
            let write_output = |lane: usize, offset: usize, words: [u32; TILE_WIDTH]| {
                for (bytes, word) in outputs[indexes[lane]][offset..].as_chunks_mut().0.iter_mut().zip(words)
                {
                    *bytes = word.to_le_bytes();
                }
            };
            let job = GroupJob { arch, bytes, nodes: group, lane_count: indexes.len(), output_bytes: N };
            match arch {
                #[cfg(target_arch = "x86_64")]
                Arch::V4(simd) => self.hash_group(*simd, job, write_output),
                #[cfg(target_arch = "x86_64")]
                Arch::V3(simd) => self.hash_group(simd, job, write_output),
                _ => self.hash_group(pulp::Scalar::new(), job, write_output),
            }
        }
    }

    /// Chaining values stay in their lanes between blocks. A lane that has reached its last block repeats that one.
    fn hash_group(
        &mut self,
        simd: impl Transposer,
        GroupJob { arch, bytes, nodes, lane_count, output_bytes }: GroupJob<'_>,
        mut write_output: impl FnMut(usize, usize, [u32; TILE_WIDTH]),
    ) {
        Simd::vectorize(
            simd,
            #[inline(always)]
            || {
                let tiles = &nodes.as_chunks::<TILE_WIDTH>().0[..lane_count.div_ceil(TILE_WIDTH)];
                let mut last_indexes = Lanes::default();
                for (lane, node) in nodes.iter().enumerate() {
                    (last_indexes[lane], self.input.counter[lane]) = (node.get_last_index(), node.counter);
                }
                for (tile_index, nodes) in tiles.iter().enumerate() {
                    let mut keys = Tile::default();
                    keys.iter_mut().zip(nodes).for_each(|(row, node)| *row = node.key);
                    store_columns(simd, &mut self.input.chaining_value, tile_index, keys);
                }
                for block_index in 0..=last_indexes[lane_count - 1] {
                    if block_index > 0 {
                        self.chain_outputs(block_index, &last_indexes);
                    }
                    for (tile_index, nodes) in tiles.iter().enumerate() {
                        self.load_blocks(simd, bytes, nodes, tile_index, block_index);
                    }
                    self.compress(arch);
                }
                for (half, words) in self
                    .output
                    .as_chunks::<TILE_WIDTH>()
                    .0
                    .iter()
                    .enumerate()
                    .take(output_bytes.div_ceil(size_of::<[u32; TILE_WIDTH]>()))
                {
                    for tile_index in 0..tiles.len() {
                        let mut tile = Tile::default();
                        for (column, lanes) in tile.iter_mut().zip(words) {
                            *column = lanes.as_chunks().0[tile_index];
                        }
                        for (lane, row) in
                            (tile_index * TILE_WIDTH..lane_count).zip(simd.transpose_tile(tile))
                        {
                            write_output(lane, half * size_of_val(&row), row);
                        }
                    }
                }
            },
        );
    }

    /// Continues from the outputs in each lane that has a block at `block_index`.
    #[inline(always)]
    fn chain_outputs(&mut self, block_index: u32, last_indexes: &Lanes) {
        for (words, outputs) in self.input.chaining_value.iter_mut().zip(&self.output) {
            for ((word, &output), &last_index) in words.iter_mut().zip(outputs).zip(last_indexes) {
                let mask = u32::from(block_index <= last_index).wrapping_neg();
                *word = output & mask | *word & !mask;
            }
        }
    }

    #[inline(always)]
    fn load_blocks(
        &mut self,
        simd: impl Transposer,
        bytes: &[u8],
        nodes: &[&Node; TILE_WIDTH],
        tile_index: usize,
        block_index: u32,
    ) {
        let mut halves = [Tile::default(); 2];
        for (row, node) in nodes.iter().enumerate() {
            let (lane, index) = (tile_index * TILE_WIDTH + row, block_index.min(node.get_last_index()));
            (self.input.byte_count[lane], self.input.flags[lane]) =
                (node.get_block_bytes(index), node.get_flags(index));
            let (low_half, high_half) = node.get_block(bytes, index).split_at(BLOCK_BYTES / 2);
            (halves[0][row], halves[1][row]) = (read_words(low_half), read_words(high_half));
        }
        for (words, tile) in self.input.block.as_chunks_mut().0.iter_mut().zip(halves) {
            store_columns(simd, words, tile_index, tile);
        }
    }

    #[inline(never)]
    fn compress(&mut self, arch: Arch) {
        arch.dispatch(self);
    }
}

/// Up to [`LANE_COUNT`] nodes, in ascending order of their block counts.
#[derive(Clone, Copy)]
struct GroupJob<'a> {
    arch: Arch,
    bytes: &'a [u8],
    /// The lanes from `lane_count` on repeat the first node.
    nodes: [&'a Node; LANE_COUNT],
    lane_count: usize,
    output_bytes: usize,
}

/// Writes each row of `tile` to one lane of `words`, from lane `tile_index * TILE_WIDTH` on.
#[inline(always)]
fn store_columns(simd: impl Transposer, words: &mut [Lanes; TILE_WIDTH], tile_index: usize, tile: Tile) {
    for (lanes, column) in words.iter_mut().zip(&simd.transpose_tile(tile)) {
        lanes.as_chunks_mut().0[tile_index] = *column;
    }
}

impl WithSimd for &mut Compressor {
    type Output = ();

    #[inline(always)]
    #[expect(clippy::needless_range_loop, reason = "closures would not inherit the target features")]
    fn with_simd<S: Simd>(self, _: S) {
        let Compressor { input, output, .. } = self;
        for lane in 0..LANE_COUNT {
            let (counter, byte_count, flags) =
                (input.counter[lane], input.byte_count[lane], input.flags[lane]);
            let mut lane_input = Input { chaining_value: [0; 8], block: [0; 16], counter, byte_count, flags };
            for index in 0..8 {
                lane_input.chaining_value[index] = input.chaining_value[index][lane];
            }
            for index in 0..16 {
                lane_input.block[index] = input.block[index][lane];
            }
            let words = compress_input(lane_input);
            for index in 0..16 {
                output[index][lane] = words[index];
            }
        }
    }
}

/// Sums [`LANE_COUNT`] consecutive output blocks of each of `roots`, one block in each lane.
pub(super) struct ExpansionSum<'a> {
    pub roots: &'a [Input],
    pub first_counter: u32,
}

impl WithSimd for ExpansionSum<'_> {
    /// For each word of a block, the sums of the words and the sums of their high halves.
    type Output = [[Lanes; 16]; 2];

    #[inline(always)]
    #[expect(clippy::needless_range_loop, reason = "closures would not inherit the target features")]
    fn with_simd<S: Simd>(self, _: S) -> Self::Output {
        let mut sums = [[Lanes::default(); 16]; 2];
        for root in self.roots {
            for lane in 0..LANE_COUNT {
                let words =
                    compress_input(Input { counter: self.first_counter.wrapping_add(lane as u32), ..*root });
                for index in 0..16 {
                    sums[0][index][lane] = sums[0][index][lane].wrapping_add(words[index]);
                    sums[1][index][lane] = sums[1][index][lane].wrapping_add(words[index] >> 16);
                }
            }
        }
        sums
    }
}

#[inline(always)]
fn compress_input(Input { chaining_value, mut block, counter, byte_count, flags }: Input) -> [u32; 16] {
    let [h0, h1, h2, h3, h4, h5, h6, h7] = chaining_value;
    let mut state =
        [h0, h1, h2, h3, h4, h5, h6, h7, IV[0], IV[1], IV[2], IV[3], counter, 0, byte_count, flags];
    // The compiler vectorizes only an innermost loop, so the rounds cannot be one.
    apply_round(&mut state, &mut block);
    apply_round(&mut state, &mut block);
    apply_round(&mut state, &mut block);
    apply_round(&mut state, &mut block);
    apply_round(&mut state, &mut block);
    apply_round(&mut state, &mut block);
    apply_round(&mut state, &mut block);
    for index in 0..8 {
        state[index] ^= state[index + 8];
        state[index + 8] ^= chaining_value[index];
    }
    state
}

/// Mixes the columns and the diagonals, and permutes `block` for the next round.
#[inline(always)]
fn apply_round(state: &mut [u32; 16], block: &mut [u32; 16]) {
    let m = *block;
    mix_words(state, [0, 4, 8, 12], m[0], m[1]);
    mix_words(state, [1, 5, 9, 13], m[2], m[3]);
    mix_words(state, [2, 6, 10, 14], m[4], m[5]);
    mix_words(state, [3, 7, 11, 15], m[6], m[7]);
    mix_words(state, [0, 5, 10, 15], m[8], m[9]);
    mix_words(state, [1, 6, 11, 12], m[10], m[11]);
    mix_words(state, [2, 7, 8, 13], m[12], m[13]);
    mix_words(state, [3, 4, 9, 14], m[14], m[15]);
    *block = [
        m[2], m[6], m[3], m[10], m[7], m[0], m[4], m[13], m[1], m[11], m[12], m[5], m[9], m[14], m[15], m[8],
    ];
}

#[inline(always)]
fn mix_words(state: &mut [u32; 16], indexes: [usize; 4], first: u32, second: u32) {
    mix_word(state, indexes, first, [16, 12]);
    mix_word(state, indexes, second, [8, 7]);
}

#[inline(always)]
fn mix_word(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], word: u32, rotations: [u32; 2]) {
    state[a] = state[a].wrapping_add(state[b]).wrapping_add(word);
    state[d] = (state[d] ^ state[a]).rotate_right(rotations[0]);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(rotations[1]);
}
