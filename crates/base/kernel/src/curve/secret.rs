//! Commitments to secret vectors of ristretto255 scalars or of bits, with one table for every few bases.
//! Branches and addresses depend only on the number of scalars.

use zeroize::Zeroizing;

use super::Integer;
use super::point::{Point, PointVector};
use super::simd::{PerLane, Simd};
use super::table::{LOOKUP_BITS, SignedTable, add_signed_entry};
use crate::Backend;

const WORD_BITS: usize = u64::BITS as usize;

/// The sums of all subsets of some ristretto255 elements, in 4 KiB.
pub struct SubsetTable {
    /// Each sum minus `half_sum`, so that complementary subsets have opposite entries.
    entries: SignedTable,
    /// Half of the sum of all bases.
    half_sum: Point,
}

impl SubsetTable {
    /// The number of bases of one table.
    pub const BASE_COUNT: usize = LOOKUP_BITS;

    /// Creates a table for each [`Self::BASE_COUNT`] of `bases`, whose length must be a multiple of that.
    pub fn create_all(backend: Backend, bases: &[Point]) -> Vec<Self> {
        let (mut entries, mut half_sums) = (Vec::new(), Vec::new());
        for [low_bases @ .., top_base] in bases.as_chunks::<{ Self::BASE_COUNT }>().0 {
            let sum = low_bases.iter().fold(*top_base, |sum, &base| sum + base);
            let (half_sum, start) = (backend.halve_ristretto(sum), entries.len());
            entries.push(*top_base - half_sum);
            for &base in low_bases {
                (start..entries.len()).for_each(|subset| entries.push(entries[subset] + base));
            }
            half_sums.push(half_sum);
        }
        let tables = backend.create_signed_tables(&entries).into_iter().zip(half_sums);
        tables.map(|(entries, half_sum)| Self { entries, half_sum }).collect()
    }
}

/// Returns, in every lane, what one entry of each of `tables` lacks to the sum of the subsets.
fn sum_offsets<S: Simd>(simd: S, tables: &[&SubsetTable]) -> PointVector<S> {
    PointVector::load(simd, &[tables.iter().fold(Point::IDENTITY, |sum, table| sum + table.half_sum)])
}

/// Gives each bit index a lane, so that all terms share the doublings.
pub(super) fn combine_scalars<S: Simd>(simd: S, tables: &[&SubsetTable], scalars: &[Integer]) -> Point {
    assert_eq!(tables.len(), scalars.len().div_ceil(SubsetTable::BASE_COUNT), "each scalar must have a base");
    let (offset, word_vector_count) = (sum_offsets(simd, tables), WORD_BITS / S::LANE_COUNT);
    let mut sums = vec![offset; Integer::default().len() * word_vector_count];
    let mut words = Zeroizing::new([PerLane::<u64>::default(); SubsetTable::BASE_COUNT]);
    for (table, scalars) in tables.iter().zip(scalars.chunks(SubsetTable::BASE_COUNT)) {
        for (word_index, sums) in sums.chunks_mut(word_vector_count).enumerate() {
            for (base, lanes) in words.iter_mut().enumerate() {
                let word = scalars.get(base).map_or(0, |scalar| scalar[word_index]);
                *lanes = std::array::from_fn(|lane| word >> lane);
            }
            vectorize!(simd, {
                for index in 0..sums.len() {
                    let mut bits = simd.splat(0);
                    for base in (0..SubsetTable::BASE_COUNT).rev() {
                        let bit = simd.shift_right(simd.read_vector(&words[base]), index * S::LANE_COUNT);
                        bits = simd.add(simd.shift_left(bits, 1), simd.keep_low_bits(bit, 1));
                    }
                    add_signed_entry(&mut sums[index], &table.entries, bits);
                }
            });
        }
    }
    let result = PointVector::join_windows(sums.iter().rev().copied(), 1);
    // The sum of one bit index over few terms reveals those bits.
    sums.fill(offset);
    zeroize::optimization_barrier(sums.as_slice());
    result
}

/// Gives each row a lane.
pub(super) fn sum_subsets<S: Simd>(
    simd: S,
    tables: &[&SubsetTable],
    first_base: usize,
    rows: &[&[u64]],
) -> Vec<Point> {
    let (mut points, mut bits) = (Vec::with_capacity(rows.len()), Zeroizing::new(PerLane::default()));
    let offset = sum_offsets(simd, tables);
    for rows in rows.chunks(S::LANE_COUNT) {
        let mut sum = offset;
        for (index, table) in tables.iter().enumerate() {
            // A word of zeros precedes each row, for the bases before `first_base`.
            let start = WORD_BITS + index * SubsetTable::BASE_COUNT - first_base;
            for (bits, row) in bits.iter_mut().zip(rows) {
                let read_word =
                    |index: usize| u128::from(row.get(index.wrapping_sub(1)).copied().unwrap_or(0));
                let words = read_word(start / WORD_BITS) | read_word(start / WORD_BITS + 1) << WORD_BITS;
                *bits = (words >> (start % WORD_BITS)) as u64;
            }
            vectorize!(simd, add_signed_entry(&mut sum, &table.entries, simd.read_vector(&*bits)));
        }
        points.extend_from_slice(&sum.store()[..rows.len()]);
    }
    points
}
