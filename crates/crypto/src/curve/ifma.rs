//! Eight field elements in AVX-512 IFMA registers.
//!
//! # Safety
//!
//! The intrinsics require `avx512dq` and `avx512ifma`. [`Lanes`] is private, and its code is reachable only through
//! [`Processor::run_kernel`]; a [`Processor`] exists only after both features were detected.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::ops::{Add, Mul, Sub};

use super::Kernel;
use super::field::{Coordinate, Field, LaneMask};

const LIMB_BITS: u32 = 51;
const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;

/// Selects the five limbs of a [`Coordinate`] among the eight words of a register.
const COORDINATE_WORDS: __mmask8 = 0b1_1111;

/// Evidence that the CPU supports the intrinsics.
pub struct Processor(());

impl Processor {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")).then_some(Self(()))
    }

    pub fn run_kernel<K: Kernel>(self, kernel: K) -> K::Output {
        #[target_feature(enable = "avx512dq,avx512ifma")]
        fn run<K: Kernel>(kernel: K) -> K::Output {
            kernel.run::<8, Lanes>()
        }
        // SAFETY: `self` shows that both features are available.
        unsafe { run(kernel) }
    }
}

/// Register `k` holds limb `k` of each lane. Limbs are below `2^51 + 2^18`, and IFMA reads 52 bits.
#[derive(Clone, Copy)]
struct Lanes([__m512i; 5]);

#[inline(always)]
fn create_zero_words() -> __m512i {
    // SAFETY: see the module documentation.
    unsafe { _mm512_setzero_si512() }
}

/// Adds `19·carry` to `limb`, because `2^255 = 19 (mod p)`. The product must be below `2^52`.
#[inline(always)]
fn add_wrapped_carry(limb: __m512i, carry: __m512i) -> __m512i {
    // SAFETY: see the module documentation.
    unsafe { _mm512_madd52lo_epu64(limb, carry, _mm512_set1_epi64(19)) }
}

/// Returns the low 51 bits of `limb`, and the rest.
#[inline(always)]
fn split_limb(limb: __m512i) -> (__m512i, __m512i) {
    // SAFETY: see the module documentation.
    unsafe { (_mm512_and_si512(limb, _mm512_set1_epi64(LIMB_MASK)), _mm512_srli_epi64::<LIMB_BITS>(limb)) }
}

#[inline(always)]
fn add_words(left: __m512i, right: __m512i) -> __m512i {
    // SAFETY: see the module documentation.
    unsafe { _mm512_add_epi64(left, right) }
}

/// Transposes an 8 × 8 matrix of words.
#[inline(always)]
fn transpose_words(mut rows: [__m512i; 8]) -> [__m512i; 8] {
    // SAFETY: see the module documentation.
    unsafe {
        // Interleaving the two halves three times is a transposition.
        let low = _mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11);
        let high = _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15);
        for _ in 0..3 {
            let previous = rows;
            for index in 0..4 {
                rows[2 * index] = _mm512_permutex2var_epi64(previous[index], low, previous[index + 4]);
                rows[2 * index + 1] = _mm512_permutex2var_epi64(previous[index], high, previous[index + 4]);
            }
        }
    }
    rows
}

/// The ten columns of a product. A high half has weight `2^52`, twice that of the column which holds it.
#[derive(Clone, Copy)]
struct Columns {
    low: [__m512i; 10],
    high: [__m512i; 10],
}

impl Columns {
    #[inline(always)]
    fn new() -> Self {
        Self { low: [create_zero_words(); 10], high: [create_zero_words(); 10] }
    }

    #[inline(always)]
    fn add_product(&mut self, factors: [&Lanes; 2], indexes: [usize; 2]) {
        let (left, right, column) =
            (factors[0].0[indexes[0]], factors[1].0[indexes[1]], indexes[0] + indexes[1]);
        // SAFETY: see the module documentation.
        unsafe {
            self.low[column] = _mm512_madd52lo_epu64(self.low[column], left, right);
            self.high[column + 1] = _mm512_madd52hi_epu64(self.high[column + 1], left, right);
        }
    }

    /// A column sums at most five halves of each kind, so it is below `2^56`.
    #[inline(always)]
    fn sum_column(&self, column: usize) -> __m512i {
        add_words(self.low[column], add_words(self.high[column], self.high[column]))
    }

    /// Adds 19 times the upper columns to the lower ones, which leaves them below `2^61`, and carries.
    #[inline(always)]
    fn reduce(&self) -> Lanes {
        let mut limbs = [create_zero_words(); 5];
        for (index, limb) in limbs.iter_mut().enumerate() {
            // SAFETY: see the module documentation.
            let wrapped = unsafe { _mm512_mullo_epi64(self.sum_column(index + 5), _mm512_set1_epi64(19)) };
            *limb = add_words(self.sum_column(index), wrapped);
        }
        Lanes::carry_limbs(limbs)
    }
}

impl Lanes {
    /// Carries all limbs in parallel. Carries are below `2^13`, so any input meets the bound of the type.
    #[inline(always)]
    fn carry_limbs(limbs: [__m512i; 5]) -> Self {
        let mut result = limbs;
        result[0] = add_wrapped_carry(split_limb(limbs[0]).0, split_limb(limbs[4]).1);
        for index in 1..5 {
            result[index] = add_words(split_limb(limbs[index]).0, split_limb(limbs[index - 1]).1);
        }
        Self(result)
    }
}

impl Add for Lanes {
    type Output = Self;

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        for index in 0..5 {
            self.0[index] = add_words(self.0[index], other.0[index]);
        }
        Self::carry_limbs(self.0)
    }
}

impl Sub for Lanes {
    type Output = Self;

    #[inline(always)]
    fn sub(mut self, other: Self) -> Self {
        // Each limb of 2·p exceeds any limb of `other`.
        const DOUBLE_MODULUS: [i64; 5] =
            [2 * (LIMB_MASK - 18), 2 * LIMB_MASK, 2 * LIMB_MASK, 2 * LIMB_MASK, 2 * LIMB_MASK];
        for (index, limb) in self.0.iter_mut().enumerate() {
            // SAFETY: see the module documentation.
            *limb = unsafe {
                _mm512_sub_epi64(add_words(*limb, _mm512_set1_epi64(DOUBLE_MODULUS[index])), other.0[index])
            };
        }
        Self::carry_limbs(self.0)
    }
}

impl Mul for Lanes {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        let mut columns = Columns::new();
        for left in 0..5 {
            for right in 0..5 {
                columns.add_product([&self, &other], [left, right]);
            }
        }
        columns.reduce()
    }
}

impl Field<8> for Lanes {
    #[inline(always)]
    fn broadcast(value: &Coordinate) -> Self {
        let mut limbs = [create_zero_words(); 5];
        for (limb, &word) in limbs.iter_mut().zip(&value.0) {
            // SAFETY: see the module documentation.
            *limb = unsafe { _mm512_set1_epi64(word as i64) };
        }
        Self(limbs)
    }

    #[inline(always)]
    fn gather(sources: [&Coordinate; 8]) -> Self {
        let mut rows = [create_zero_words(); 8];
        for lane in 0..8 {
            // SAFETY: the mask limits the load to the five words of the coordinate.
            rows[lane] =
                unsafe { _mm512_maskz_loadu_epi64(COORDINATE_WORDS, sources[lane].0.as_ptr().cast()) };
        }
        let [a, b, c, d, e, ..] = transpose_words(rows);
        Self([a, b, c, d, e])
    }

    #[inline(always)]
    fn scatter(self, destinations: [&mut Coordinate; 8]) {
        // A sequential carry that wraps around once meets the tighter bound of `Coordinate`.
        let mut limbs = self.0;
        for index in [0, 1, 2, 3, 4, 0] {
            let carry;
            (limbs[index], carry) = split_limb(limbs[index]);
            match index {
                4 => limbs[0] = add_wrapped_carry(limbs[0], carry),
                _ => limbs[index + 1] = add_words(limbs[index + 1], carry),
            }
        }
        let [a, b, c, d, e] = limbs;
        let rows = transpose_words([a, b, c, d, e, a, a, a]);
        for lane in 0..8 {
            // SAFETY: the mask limits the store to the five words of the coordinate.
            unsafe {
                _mm512_mask_storeu_epi64(
                    destinations[lane].0.as_mut_ptr().cast(),
                    COORDINATE_WORDS,
                    rows[lane],
                )
            };
        }
    }

    #[inline(always)]
    fn square(self) -> Self {
        let mut columns = Columns::new();
        for (left, right) in [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)]
        {
            columns.add_product([&self; 2], [left, right]);
        }
        for column in 0..10 {
            columns.low[column] = add_words(columns.low[column], columns.low[column]);
            columns.high[column] = add_words(columns.high[column], columns.high[column]);
        }
        for index in 0..5 {
            columns.add_product([&self; 2], [index; 2]);
        }
        columns.reduce()
    }

    #[inline(always)]
    fn select(mask: LaneMask, if_set: Self, mut if_clear: Self) -> Self {
        for index in 0..5 {
            // SAFETY: see the module documentation.
            if_clear.0[index] = unsafe { _mm512_mask_blend_epi64(mask, if_clear.0[index], if_set.0[index]) };
        }
        if_clear
    }

    #[inline(always)]
    fn match_lanes(values: [u8; 8], target: u8) -> LaneMask {
        // SAFETY: see the module documentation.
        unsafe {
            let values = _mm512_cvtepu8_epi64(_mm_cvtsi64_si128(i64::from_le_bytes(values)));
            _mm512_cmpeq_epi64_mask(values, _mm512_set1_epi64(target.into()))
        }
    }
}
