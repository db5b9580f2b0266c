//! BLAKE3's compression function, in a loop over lanes that the compiler vectorizes.

use pulp::{Arch, Simd, WithSimd};
use zeroize::DefaultIsZeroes;

use super::transposition::{TILE_WIDTH, Tile, Transposer};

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

impl<Word: Copy + Default> DefaultIsZeroes for Input<Word> {}

/// Holds the inputs and outputs of [`LANE_COUNT`] compressions.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(super) struct Compressor {
    input: Input<Lanes>,
    output: [Lanes; 16],
    /// `output` by lane, as far as [`Self::compress_nodes`] was asked for it.
    pub rows: [[[u32; TILE_WIDTH]; 2]; LANE_COUNT],
}

impl DefaultIsZeroes for Compressor {}

impl Compressor {
    /// Compresses `nodes[indexes[lane]]` in each lane, and writes the first `word_count` words of each of `rows`.
    pub fn compress_nodes(&mut self, arch: Arch, nodes: &[Input], indexes: &[usize], word_count: usize) {
        match arch {
            #[cfg(target_arch = "x86_64")]
            Arch::V4(simd) => self.compress_transposed(*simd, arch, nodes, indexes, word_count),
            #[cfg(target_arch = "x86_64")]
            Arch::V3(simd) => self.compress_transposed(simd, arch, nodes, indexes, word_count),
            _ => self.compress_transposed(pulp::Scalar::new(), arch, nodes, indexes, word_count),
        }
    }

    fn compress_transposed(
        &mut self,
        simd: impl Transposer,
        arch: Arch,
        nodes: &[Input],
        indexes: &[usize],
        word_count: usize,
    ) {
        Simd::vectorize(
            simd,
            #[inline(always)]
            || {
                for (tile_index, indexes) in indexes.chunks(TILE_WIDTH).enumerate() {
                    self.load_nodes(simd, tile_index, nodes, indexes);
                }
                self.compress(arch);
                for tile_index in 0..indexes.len().div_ceil(TILE_WIDTH) {
                    for half in 0..word_count.div_ceil(TILE_WIDTH) {
                        self.store_rows(simd, tile_index, half);
                    }
                }
            },
        );
    }

    #[inline(always)]
    fn load_nodes(&mut self, simd: impl Transposer, tile_index: usize, nodes: &[Input], indexes: &[usize]) {
        let (input, mut selected) = (&mut self.input, [&nodes[indexes[0]]; TILE_WIDTH]);
        for (row, &index) in indexes.iter().enumerate() {
            let (node, lane) = (&nodes[index], tile_index * TILE_WIDTH + row);
            (input.counter[lane], input.byte_count[lane], input.flags[lane]) =
                (node.counter, node.byte_count, node.flags);
            selected[row] = node;
        }
        for part in 0..3 {
            let mut tile = Tile::default();
            for (row, node) in tile.iter_mut().zip(&selected) {
                *row = *node.block.as_chunks().0.get(part).unwrap_or(&node.chaining_value);
            }
            let words = input.block.as_chunks_mut().0.get_mut(part).unwrap_or(&mut input.chaining_value);
            for (lanes, column) in words.iter_mut().zip(&simd.transpose_tile(tile)) {
                lanes.as_chunks_mut().0[tile_index] = *column;
            }
        }
    }

    #[inline(always)]
    fn store_rows(&mut self, simd: impl Transposer, tile_index: usize, half: usize) {
        let mut tile = Tile::default();
        for (column, lanes) in tile.iter_mut().zip(&self.output.as_chunks::<TILE_WIDTH>().0[half]) {
            *column = lanes.as_chunks().0[tile_index];
        }
        let rows = &mut self.rows.as_chunks_mut::<TILE_WIDTH>().0[tile_index];
        for (row, words) in rows.iter_mut().zip(&simd.transpose_tile(tile)) {
            row[half] = *words;
        }
    }

    #[inline(never)]
    fn compress(&mut self, arch: Arch) {
        arch.dispatch(self);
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
