//! Precomputed points that a secret index selects in constant time. A table serves every backend.

use super::element::Element;
use super::point::{AffineAddend, Point, PointVector, create_affine_addends};
use super::simd::{Simd, TableWords};

/// The secret bits that one lookup consumes.
pub(super) const LOOKUP_BITS: usize = 6;

const ENTRY_COUNT: usize = 8;

/// The entries whose top bit is set. Each other entry is the negation of the one with the complementary bits.
pub(super) type SignedTable = [Table; (1 << (LOOKUP_BITS - 1)) / ENTRY_COUNT];

/// The affine addends of 8 points, in 960 bytes.
#[repr(align(64))]
pub(super) struct Table(TableWords);

/// Creates a table of each 8 of `entries`.
pub(super) fn create_tables<S: Simd>(simd: S, entries: &[Point]) -> Vec<Table> {
    let mut addends = Vec::new();
    create_affine_addends(simd, entries, &mut addends);
    let chunks = addends.as_chunks::<ENTRY_COUNT>().0.iter();
    chunks
        .map(|chunk| {
            Table(std::array::from_fn(|word| chunk.each_ref().map(|addend| addend.as_flattened()[word])))
        })
        .collect()
}

/// Reads, for each lane, the entry that the low bits of `indexes` select. `COUNT` is a power of two.
#[inline(always)]
pub(super) fn read_entries<S: Simd, const COUNT: usize>(
    simd: S,
    tables: &[Table; COUNT],
    indexes: S::Vector,
) -> [S::Vector; 15] {
    let table_indexes =
        simd.keep_low_bits(simd.shift_right(indexes, ENTRY_COUNT.ilog2() as usize), COUNT.ilog2() as usize);
    let mut words = simd.read_entries(&tables[0].0, indexes);
    for index in 1..COUNT {
        let distance = simd.subtract(table_indexes, simd.splat(index as u64));
        let mask = simd.find_zeros(simd.keep_low_bits(distance, COUNT.ilog2() as usize));
        simd.copy_masked(mask, &simd.read_entries(&tables[index].0, indexes), &mut words);
    }
    words
}

#[inline(always)]
pub(super) fn load_addend<S: Simd>(simd: S, words: &[S::Vector; 15]) -> AffineAddend<Element<S>> {
    let words = words.as_chunks().0;
    [Element::load(simd, &words[0]), Element::load(simd, &words[1]), Element::load(simd, &words[2])]
}

/// Adds to each lane of `sum` the entry that the low [`LOOKUP_BITS`] of `bits` select.
#[inline(always)]
pub(super) fn add_signed_entry<S: Simd>(sum: &mut PointVector<S>, table: &SignedTable, bits: S::Vector) {
    let simd = sum.get_simd();
    let negative_mask = simd.find_zeros(simd.keep_low_bits(simd.shift_right(bits, LOOKUP_BITS - 1), 1));
    let mut indexes = [bits];
    simd.copy_masked(negative_mask, &[simd.subtract(simd.splat(u64::MAX), bits)], &mut indexes);
    sum.add_affine(&load_addend(simd, &read_entries(simd, table, indexes[0])), negative_mask);
}
