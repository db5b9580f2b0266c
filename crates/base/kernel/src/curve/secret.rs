//! Multiplication of fixed bases by secret scalars. Branches and addresses depend only on the number of scalars.

use zeroize::Zeroizing;

use super::point::{Point, PointVector};
use super::simd::{PerLane, Simd};
use super::table::{CombTable, MultipleTable, SubsetTable, WINDOW_BITS, WINDOW_COUNT, WINDOWS_PER_TABLE};
use super::{Integer, read_window_bits};

/// Gives each window a lane, so that all terms share the doublings.
pub(super) fn combine_multiples<S: Simd>(simd: S, tables: &[&MultipleTable], scalars: &[Integer]) -> Point {
    assert_eq!(tables.len(), scalars.len(), "each scalar must have a table");
    let identity = PointVector::create_identity(simd);
    let mut sums = vec![identity; WINDOW_COUNT / S::LANE_COUNT];
    vectorize!(simd, {
        for term in 0..scalars.len() {
            for index in 0..sums.len() {
                let bits = read_window_bits(&scalars[term], index * S::LANE_COUNT * WINDOW_BITS) as u64;
                let mut windows = PerLane::default();
                for lane in 0..S::LANE_COUNT {
                    windows[lane] = bits >> (lane * WINDOW_BITS);
                }
                tables[term].add_multiple(&mut sums[index], simd.read_vector(&windows));
            }
        }
    });
    let result = PointVector::join_windows(sums.iter().rev().copied(), WINDOW_BITS);
    // The sum of one window over few terms reveals their digits.
    sums.fill(identity);
    zeroize::optimization_barrier(sums.as_slice());
    result
}

pub(super) fn combine_rows<S: Simd>(
    simd: S,
    bases: &[(&CombTable, usize)],
    scalars: &[Integer],
) -> Vec<Point> {
    assert!(scalars.len().is_multiple_of(bases.len()), "each row must have one scalar for each base");
    let mut columns = Vec::with_capacity(bases.len() * WINDOW_COUNT / WINDOWS_PER_TABLE);
    for (base_index, (comb, bit_count)) in bases.iter().enumerate() {
        let offsets = (0..*bit_count).step_by(WINDOWS_PER_TABLE * WINDOW_BITS);
        columns.extend(comb.0.iter().zip(offsets).map(|(table, offset)| CombColumn {
            table,
            base_index,
            offset,
            remaining_bit_count: bit_count - offset,
            bits: Zeroizing::default(),
        }));
    }
    let mut points = Vec::with_capacity(scalars.len() / bases.len());
    for rows in scalars.chunks(S::LANE_COUNT * bases.len()) {
        // If the rows leave lanes free, each row is split into parts that take some windows of every table.
        let row_count = rows.len() / bases.len();
        let stride = row_count.next_power_of_two().max(S::LANE_COUNT / WINDOWS_PER_TABLE);
        let part_bits = WINDOWS_PER_TABLE * stride / S::LANE_COUNT * WINDOW_BITS;
        for lane in 0..S::LANE_COUNT {
            let row = &rows[(lane % stride).min(row_count - 1) * bases.len()..];
            let part_offset = lane / stride * part_bits;
            for column in &mut columns {
                column.bits[lane] =
                    read_window_bits(&row[column.base_index], column.offset + part_offset) as u64;
            }
        }
        let sum = sum_columns(simd, &columns, part_bits);
        points.extend_from_slice(&sum.fold_lanes(stride, part_bits)[..row_count]);
    }
    points
}

/// One table of a comb, with the bits of each lane's scalar that select from it.
struct CombColumn<'a> {
    table: &'a MultipleTable,
    base_index: usize,
    /// The table's first bit in a scalar.
    offset: usize,
    /// The significant bits of a scalar from `offset` on. Higher windows repeat the sign, so their digits are zero.
    remaining_bit_count: usize,
    bits: Zeroizing<PerLane<u64>>,
}

/// Sums the multiples that the windows in the low `bit_count` bits of `columns` select.
fn sum_columns<S: Simd>(simd: S, columns: &[CombColumn], bit_count: usize) -> PointVector<S> {
    let mut sum = PointVector::create_identity(simd);
    vectorize!(simd, {
        for window in (0..bit_count / WINDOW_BITS).rev() {
            let shift = window * WINDOW_BITS;
            for column in columns {
                if shift < column.remaining_bit_count {
                    column
                        .table
                        .add_multiple(&mut sum, simd.shift_right(simd.read_vector(&*column.bits), shift));
                }
            }
            if window > 0 {
                sum.double(WINDOW_BITS);
            }
        }
    });
    sum
}

/// Gives each row a lane.
pub(super) fn sum_subsets<S: Simd>(simd: S, tables: &[&SubsetTable], rows: &[&[u64]]) -> Vec<Point> {
    let (mut points, mut words) = (Vec::with_capacity(rows.len()), Zeroizing::new(PerLane::default()));
    for rows in rows.chunks(S::LANE_COUNT) {
        let mut sum = PointVector::create_identity(simd);
        for (word_index, tables) in tables.chunks(64 / SubsetTable::BASE_COUNT).enumerate() {
            words.iter_mut().zip(rows).for_each(|(word, row)| *word = row[word_index]);
            vectorize!(simd, {
                let mut bits = simd.read_vector(&*words);
                for table in tables {
                    table.add_subset(&mut sum, bits);
                    bits = simd.shift_right(bits, SubsetTable::BASE_COUNT);
                }
            });
        }
        points.extend_from_slice(&sum.store()[..rows.len()]);
    }
    points
}
