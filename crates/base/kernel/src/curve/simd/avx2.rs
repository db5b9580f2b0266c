//! Four lanes with AVX2 and its 32-bit multiplier.

use std::arch::x86_64::__m256i;

use pulp::bytemuck::{cast, cast_slice, pod_read_unaligned};

use super::{Arithmetic, Simd, TableWords};
use crate::curve::radix::{Multiplier32, Radix26};

pulp::simd_type! {
    pub(crate) struct Avx2 {
        avx: "avx",
        avx2: "avx2",
        bmi2: "bmi2",
    }
}

impl Arithmetic for Avx2 {
    type Vector = __m256i;

    #[inline(always)]
    fn splat(self, word: u64) -> __m256i {
        self.avx._mm256_set1_epi64x(word as i64)
    }

    #[inline(always)]
    fn add(self, left: __m256i, right: __m256i) -> __m256i {
        self.avx2._mm256_add_epi64(left, right)
    }

    #[inline(always)]
    fn subtract(self, left: __m256i, right: __m256i) -> __m256i {
        self.avx2._mm256_sub_epi64(left, right)
    }

    #[inline(always)]
    fn shift_left(self, vector: __m256i, bit_count: usize) -> __m256i {
        self.avx2._mm256_sllv_epi64(vector, self.splat(bit_count as u64))
    }

    #[inline(always)]
    fn shift_right(self, vector: __m256i, bit_count: usize) -> __m256i {
        self.avx2._mm256_srlv_epi64(vector, self.splat(bit_count as u64))
    }

    #[inline(always)]
    fn keep_low_bits(self, vector: __m256i, bit_count: usize) -> __m256i {
        self.avx2._mm256_and_si256(vector, self.splat((1 << bit_count) - 1))
    }
}

impl Multiplier32 for Avx2 {
    #[inline(always)]
    fn multiply_low_halves(self, left: __m256i, right: __m256i) -> __m256i {
        self.avx2._mm256_mul_epu32(left, right)
    }

    #[inline(never)]
    fn run_out_of_line<T>(self, operation: impl FnOnce() -> T) -> T {
        self.vectorize(operation)
    }
}

impl Simd for Avx2 {
    const LANE_COUNT: usize = 4;
    const MIN_POWER_COUNT: usize = 2;
    type Radix = Radix26;

    #[inline(always)]
    fn run_with_features<T>(self, operation: impl FnOnce() -> T) -> T {
        self.vectorize(operation)
    }

    #[inline(always)]
    fn read_vector(self, words: &[u64]) -> __m256i {
        pod_read_unaligned(cast_slice(&words[..4]))
    }

    #[inline(always)]
    fn write_vector(self, vector: __m256i, words: &mut [u64]) {
        words.as_chunks_mut::<4>().0[0] = cast(vector);
    }

    #[inline(always)]
    fn copy_masked(self, mask: __m256i, source: &[__m256i], target: &mut [__m256i]) {
        for index in 0..target.len() {
            target[index] = self.avx2._mm256_blendv_epi8(target[index], source[index], mask);
        }
    }

    #[inline(always)]
    fn transpose(self, rows: &mut [__m256i]) {
        for index in [0, 2] {
            let (upper, lower) = (rows[index], rows[index + 1]);
            rows[index] = self.avx2._mm256_unpacklo_epi64(upper, lower);
            rows[index + 1] = self.avx2._mm256_unpackhi_epi64(upper, lower);
        }
        for index in 0..2 {
            let (upper, lower) = (rows[index], rows[index + 2]);
            rows[index] = self.avx2._mm256_permute2x128_si256::<0x20>(upper, lower);
            rows[index + 2] = self.avx2._mm256_permute2x128_si256::<0x31>(upper, lower);
        }
    }

    #[inline(always)]
    fn read_entries(self, table: &TableWords, indexes: __m256i) -> [__m256i; 15] {
        // The permutation moves 32-bit halves, so entry `i` of a register is at `2·i` and `2·i + 1`.
        let doubled = self.shift_left(self.keep_low_bits(indexes, 2), 1);
        let permutation = self.add(doubled, self.shift_left(self.add(doubled, self.splat(1)), 32));
        let is_in_second = self.create_mask(self.keep_low_bits(self.shift_right(indexes, 2), 1));
        let mut words = [indexes; _];
        for index in 0..table.len() {
            let [first, second]: [__m256i; 2] = cast(table[index]);
            words[index] = self.avx2._mm256_blendv_epi8(
                self.avx2._mm256_permutevar8x32_epi32(first, permutation),
                self.avx2._mm256_permutevar8x32_epi32(second, permutation),
                is_in_second,
            );
        }
        words
    }
}
