//! Multiplication of fixed bases by secret scalars, with Hamburg's signed comb. Branches and addresses depend only on
//! the number of scalars.
//!
//! An odd scalar `k` of `n + 1` bits is `Σ ±2^i` over `i < n`, where the signs are the bits of `(k − 1)/2 + 2^(n − 1)`.
//! One lookup supplies [`TOOTH_COUNT`] of those terms, so no digit is zero. An even scalar is computed as `(k + 1) − 1`.

use zeroize::Zeroizing;

use super::point::{Point, PointVector};
use super::simd::{PerLane, Simd};
use super::table::{LOOKUP_BITS, SignedTable, Table, add_signed_entry, load_addend, read_entries};
use super::{Integer, read_window_bits};
use crate::Backend;

/// The bits of a scalar that one lookup consumes.
const TOOTH_COUNT: usize = LOOKUP_BITS;
/// The distance between those bits, and so the number of lookups in each block.
const SPACING: usize = 4;
/// The consecutive bits of a scalar that share the entries of one block.
const BLOCK_BITS: usize = TOOTH_COUNT * SPACING;
/// The blocks of a 256-bit scalar.
const BLOCK_COUNT: usize = 256usize.div_ceil(BLOCK_BITS);

/// The sums `Σ ±2^(BLOCK_BITS·block + SPACING·tooth)·base` of each block, in 42 KiB.
pub struct CombTable {
    blocks: Vec<SignedTable>,
    /// By the lowest bit of a scalar, the negated base or the identity.
    corrections: [Table; 1],
}

impl CombTable {
    /// Creates the table of `base`.
    pub fn new(backend: Backend, base: Point) -> Self {
        let blocks = backend.create_signed_tables(&list_entries::<TOOTH_COUNT>(base, SPACING, BLOCK_COUNT));
        let corrections = [[Point::IDENTITY - base, Point::IDENTITY]; 4];
        Self { blocks, corrections: [backend.create_tables(corrections.as_flattened()).remove(0)] }
    }
}

/// Lists the entries of each block. The bits of an entry's index are the signs of all its teeth but the top one.
pub(super) fn list_entries<const TOOTH_COUNT: usize>(
    base: Point,
    spacing: usize,
    block_count: usize,
) -> Vec<Point> {
    let (mut entries, mut power) = (Vec::with_capacity(block_count << (TOOTH_COUNT - 1)), [base]);
    for _ in 0..block_count {
        let teeth = [(); TOOTH_COUNT].map(|()| {
            let tooth = power[0];
            Backend::PORTABLE.double_points(&mut power, spacing);
            tooth
        });
        let (low_teeth, start) = (&teeth[..TOOTH_COUNT - 1], entries.len());
        entries.push(low_teeth.iter().fold(teeth[TOOTH_COUNT - 1], |sum, &tooth| sum - tooth));
        for &tooth in low_teeth {
            let step = tooth + tooth;
            (start..entries.len()).for_each(|index| entries.push(entries[index] + step));
        }
    }
    entries
}

/// One block of a comb, with the signs that each lane's scalar has in it.
struct Column<'a> {
    table: &'a SignedTable,
    base_index: usize,
    /// The block's first bit in a scalar.
    offset: usize,
    /// The bit of the block to which `2^(n − 1)` adds, if it is the last block.
    top_bit: u64,
    signs: Zeroizing<PerLane<u64>>,
}

pub(super) fn combine_rows<S: Simd>(
    simd: S,
    bases: &[(&CombTable, usize)],
    scalars: &[Integer],
) -> Vec<Point> {
    assert!(scalars.len().is_multiple_of(bases.len()), "each row must have one scalar for each base");
    let mut columns = Vec::with_capacity(bases.len() * BLOCK_COUNT);
    for (base_index, (comb, bit_count)) in bases.iter().enumerate() {
        let block_count = (bit_count - 1).div_ceil(BLOCK_BITS).max(1);
        let blocks = comb.blocks.iter().take(block_count).enumerate();
        columns.extend(blocks.map(|(block, table)| Column {
            table,
            base_index,
            offset: block * BLOCK_BITS,
            top_bit: u64::from(block + 1 == block_count) << (BLOCK_BITS - 1),
            signs: Zeroizing::default(),
        }));
    }
    let mut points = Vec::with_capacity(scalars.len() / bases.len());
    for rows in scalars.chunks(S::LANE_COUNT * bases.len()) {
        // If the rows leave lanes free, each row is split into parts that take some lookups of every block.
        let row_count = rows.len() / bases.len();
        let stride = row_count.next_power_of_two().max(S::LANE_COUNT / SPACING);
        let part_bits = SPACING * stride / S::LANE_COUNT;
        let get_row = |lane: usize| &rows[(lane % stride).min(row_count - 1) * bases.len()..];
        for lane in 0..S::LANE_COUNT {
            for column in &mut columns {
                let signs =
                    read_halved_bits(&get_row(lane)[column.base_index], column.offset) ^ column.top_bit;
                column.signs[lane] = signs >> (lane / stride * part_bits);
            }
        }
        let mut sum = sum_columns(simd, &columns, part_bits);
        for (base_index, (comb, _)) in bases.iter().enumerate() {
            let mut indexes: Zeroizing<PerLane<u64>> = Zeroizing::new([1; _]);
            (0..stride).for_each(|lane| indexes[lane] = get_row(lane)[base_index][0]);
            vectorize!(simd, {
                let words = read_entries(simd, &comb.corrections, simd.read_vector(&*indexes));
                sum.add_affine(&load_addend(simd, &words), simd.splat(0));
            });
        }
        points.extend_from_slice(&sum.fold_lanes(stride, part_bits)[..row_count]);
    }
    points
}

/// Returns [`BLOCK_BITS`] or more bits of `⌊scalar/2⌋` in two's complement, from bit `offset`.
#[inline(always)]
fn read_halved_bits(scalar: &Integer, offset: usize) -> u64 {
    let sign_extension = (scalar[3] as i64 >> 63) as u64;
    read_window_bits(scalar, offset + 2) as u64 | sign_extension.unbounded_shl(255 - offset as u32)
}

/// Sums the entries that the teeth select, at each of the first `shift_count` bits of `columns`.
fn sum_columns<S: Simd>(simd: S, columns: &[Column], shift_count: usize) -> PointVector<S> {
    let mut sum = PointVector::create_identity(simd);
    vectorize!(simd, {
        for shift in (0..shift_count).rev() {
            for column in columns {
                let signs = simd.shift_right(simd.read_vector(&*column.signs), shift);
                let mut indexes = simd.splat(0);
                for tooth in (0..TOOTH_COUNT).rev() {
                    let sign = simd.keep_low_bits(simd.shift_right(signs, SPACING * tooth), 1);
                    indexes = simd.add(simd.shift_left(indexes, 1), sign);
                }
                add_signed_entry(&mut sum, column.table, indexes);
            }
            if shift > 0 {
                sum.double(1);
            }
        }
    });
    sum
}
