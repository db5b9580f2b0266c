//! One lane in a general-purpose register.

use std::hint::black_box;

use super::{Arithmetic, Simd, TableWords};
use crate::curve::radix::Fiat;

#[derive(Clone, Copy)]
pub(crate) struct Portable;

impl Arithmetic for Portable {
    type Vector = u64;

    #[inline(always)]
    fn splat(self, word: u64) -> u64 {
        word
    }

    #[inline(always)]
    fn add(self, left: u64, right: u64) -> u64 {
        left.wrapping_add(right)
    }

    #[inline(always)]
    fn subtract(self, left: u64, right: u64) -> u64 {
        left.wrapping_sub(right)
    }

    #[inline(always)]
    fn shift_left(self, vector: u64, bit_count: usize) -> u64 {
        vector << bit_count
    }

    #[inline(always)]
    fn shift_right(self, vector: u64, bit_count: usize) -> u64 {
        vector >> bit_count
    }

    #[inline(always)]
    fn keep_low_bits(self, vector: u64, bit_count: usize) -> u64 {
        vector & ((1 << bit_count) - 1)
    }
}

impl Simd for Portable {
    const LANE_COUNT: usize = 1;
    type Radix = Fiat;

    #[inline(always)]
    fn run_with_features<T>(self, operation: impl FnOnce() -> T) -> T {
        operation()
    }

    #[inline(always)]
    fn read_vector(self, words: &[u64]) -> u64 {
        words[0]
    }

    #[inline(always)]
    fn write_vector(self, vector: u64, words: &mut [u64]) {
        words[0] = vector;
    }

    #[inline(always)]
    fn copy_masked(self, mask: u64, source: &[u64], target: &mut [u64]) {
        // The compiler may branch on a mask that it knows to have two values.
        let mask = black_box(mask);
        for index in 0..target.len() {
            target[index] ^= (target[index] ^ source[index]) & mask;
        }
    }

    #[inline(always)]
    fn transpose(self, _: &mut [u64]) {}

    #[inline(always)]
    fn read_entries(self, table: &TableWords, indexes: u64) -> [u64; 15] {
        let masks: [u64; 8] =
            black_box(std::array::from_fn(|entry| self.find_zeros(entry as u64 ^ (indexes & 7))));
        table
            .each_ref()
            .map(|words| words.iter().zip(&masks).fold(0, |selected, (word, mask)| selected | word & mask))
    }
}
