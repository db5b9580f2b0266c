//! Eight lanes with AVX-512 and its 52-bit multiplier.

use std::arch::x86_64::__m512i;

use pulp::bytemuck::{cast, cast_slice, pod_read_unaligned};

use super::{Arithmetic, Simd, TableWords};
use crate::curve::radix::{Multiplier52, Radix51};

pulp::simd_type! {
    pub(crate) struct Ifma {
        avx512f: "avx512f",
        avx512dq: "avx512dq",
        avx512vl: "avx512vl",
        avx512ifma: "avx512ifma",
        bmi2: "bmi2",
    }
}

impl Arithmetic for Ifma {
    type Vector = __m512i;

    #[inline(always)]
    fn splat(self, word: u64) -> __m512i {
        self.avx512f._mm512_set1_epi64(word as i64)
    }

    #[inline(always)]
    fn add(self, left: __m512i, right: __m512i) -> __m512i {
        self.avx512f._mm512_add_epi64(left, right)
    }

    #[inline(always)]
    fn subtract(self, left: __m512i, right: __m512i) -> __m512i {
        self.avx512f._mm512_sub_epi64(left, right)
    }

    #[inline(always)]
    fn shift_left(self, vector: __m512i, bit_count: usize) -> __m512i {
        self.avx512f._mm512_sllv_epi64(vector, self.splat(bit_count as u64))
    }

    #[inline(always)]
    fn shift_right(self, vector: __m512i, bit_count: usize) -> __m512i {
        self.avx512f._mm512_srlv_epi64(vector, self.splat(bit_count as u64))
    }

    #[inline(always)]
    fn keep_low_bits(self, vector: __m512i, bit_count: usize) -> __m512i {
        self.avx512f._mm512_and_si512(vector, self.splat((1 << bit_count) - 1))
    }
}

impl Multiplier52 for Ifma {
    #[inline(always)]
    fn add_low_product(self, sum: __m512i, left: __m512i, right: __m512i) -> __m512i {
        self.avx512ifma._mm512_madd52lo_epu64(sum, left, right)
    }

    #[inline(always)]
    fn add_high_product(self, sum: __m512i, left: __m512i, right: __m512i) -> __m512i {
        self.avx512ifma._mm512_madd52hi_epu64(sum, left, right)
    }
}

impl Simd for Ifma {
    const LANE_COUNT: usize = 8;
    const MIN_POWER_COUNT: usize = 2;
    type Radix = Radix51;

    #[inline(always)]
    fn run_with_features<T>(self, operation: impl FnOnce() -> T) -> T {
        self.vectorize(operation)
    }

    #[inline(always)]
    fn read_vector(self, words: &[u64]) -> __m512i {
        pod_read_unaligned(cast_slice(&words[..8]))
    }

    #[inline(always)]
    fn write_vector(self, vector: __m512i, words: &mut [u64]) {
        words.as_chunks_mut::<8>().0[0] = cast(vector);
    }

    #[inline(always)]
    fn copy_masked(self, mask: __m512i, source: &[__m512i], target: &mut [__m512i]) {
        /// The truth table of `if first { second } else { third }`.
        const SELECT: i32 = 0b1100_1010;
        for index in 0..target.len() {
            target[index] =
                self.avx512f._mm512_ternarylogic_epi64::<SELECT>(mask, source[index], target[index]);
        }
    }

    #[inline(always)]
    fn transpose(self, rows: &mut [__m512i]) {
        self.swap_blocks(rows, 1, [[0, 8, 2, 10, 4, 12, 6, 14], [1, 9, 3, 11, 5, 13, 7, 15]]);
        self.swap_blocks(rows, 2, [[0, 1, 8, 9, 4, 5, 12, 13], [2, 3, 10, 11, 6, 7, 14, 15]]);
        self.swap_blocks(rows, 4, [[0, 1, 2, 3, 8, 9, 10, 11], [4, 5, 6, 7, 12, 13, 14, 15]]);
    }

    #[inline(always)]
    fn read_entries(self, table: &TableWords, indexes: __m512i) -> [__m512i; 15] {
        let mut words = [indexes; _];
        for index in 0..table.len() {
            words[index] = self.avx512f._mm512_permutexvar_epi64(indexes, cast(table[index]));
        }
        words
    }
}

impl Ifma {
    /// Exchanges blocks of `width` lanes between the rows that are `width` apart.
    #[inline(always)]
    fn swap_blocks(self, rows: &mut [__m512i], width: usize, permutations: [[u64; 8]; 2]) {
        for pair in 0..4 {
            let index = pair / width * 2 * width + pair % width;
            let (upper, lower) = (rows[index], rows[index + width]);
            rows[index] = self.avx512f._mm512_permutex2var_epi64(upper, cast(permutations[0]), lower);
            rows[index + width] = self.avx512f._mm512_permutex2var_epi64(upper, cast(permutations[1]), lower);
        }
    }
}
