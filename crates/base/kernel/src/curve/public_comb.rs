//! Multiplication of recurring bases by public scalars, in variable time. [`super::comb`] describes the method.

use super::Integer;
use super::comb::list_entries;
use super::point::{Point, PointVector, create_affine_addends};
use super::simd::{PerLane, Simd};
use super::table::load_addend;
use crate::Backend;

const TOOTH_COUNT: usize = 8;
const SPACING: usize = 16;
const BLOCK_COUNT: usize = 256 / (TOOTH_COUNT * SPACING);
const BLOCK_ENTRY_COUNT: usize = 1 << (TOOTH_COUNT - 1);

/// The words of an affine addend, in two cache lines.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Entry([u64; 16]);

/// The multiples of a base with which a product takes 32 additions and 15 doublings, in 32 KiB.
pub struct PublicCombTable(Vec<Entry>);

impl PublicCombTable {
    /// Creates the table of `base`.
    pub fn new(backend: Backend, base: Point) -> Self {
        backend.create_public_comb(&list_entries::<TOOTH_COUNT>(base, SPACING, BLOCK_COUNT))
    }

    /// Returns the entry that the teeth of `signs` select at bit `shift` of `block`, and the mask that negates it.
    fn select_entry(&self, signs: &Integer, block: usize, shift: usize) -> (Entry, u64) {
        let read_sign = |tooth: usize| {
            let bit = (block * TOOTH_COUNT + tooth) * SPACING + shift;
            (signs[bit / 64] >> (bit % 64)) as usize & 1
        };
        let signs = (0..TOOTH_COUNT).fold(0, |signs, tooth| signs | read_sign(tooth) << tooth);
        let negative_mask = (signs / BLOCK_ENTRY_COUNT).wrapping_sub(1);
        (
            self.0[block * BLOCK_ENTRY_COUNT + (signs ^ negative_mask) % BLOCK_ENTRY_COUNT],
            negative_mask as i64 as u64,
        )
    }
}

pub(super) fn create_table<S: Simd>(simd: S, points: &[Point]) -> PublicCombTable {
    let mut addends = Vec::new();
    create_affine_addends(simd, points, &mut addends);
    let create_entry =
        |words: &[u64]| Entry(std::array::from_fn(|index| words.get(index).copied().unwrap_or(0)));
    PublicCombTable(addends.iter().map(|addend| create_entry(addend.as_flattened())).collect())
}

/// Returns the bits that are the signs of `scalar = Σ ±2^i` over `i < 256`.
fn compute_signs(scalar: &Integer) -> Integer {
    assert!(scalar[0] % 2 == 1, "the scalar must be odd");
    std::array::from_fn(|index| scalar[index] >> 1 | scalar.get(index + 1).unwrap_or(&1) << 63)
}

/// Gives each row a lane.
pub(super) fn combine_pairs<S: Simd>(simd: S, rows: &[[(&PublicCombTable, Integer); 2]]) -> Vec<Point> {
    const STEP_ADDITION_COUNT: usize = 2 * BLOCK_COUNT;
    let rows: Vec<_> =
        rows.iter().map(|row| row.map(|(table, scalar)| (table, compute_signs(&scalar)))).collect();
    let mut points = Vec::with_capacity(rows.len());
    let mut entries = Vec::with_capacity(SPACING * STEP_ADDITION_COUNT * S::LANE_COUNT);
    for rows in rows.chunks(S::LANE_COUNT) {
        // Copying all entries first lets their cache misses overlap.
        entries.clear();
        for (shift, index) in
            (0..SPACING).rev().flat_map(|shift| (0..STEP_ADDITION_COUNT).map(move |index| (shift, index)))
        {
            let terms = rows.iter().map(|row| &row[index / BLOCK_COUNT]);
            entries.extend(terms.map(|(table, signs)| table.select_entry(signs, index % BLOCK_COUNT, shift)));
        }
        let mut sum = PointVector::create_identity(simd);
        for (index, entries) in entries.chunks(rows.len()).enumerate() {
            if index > 0 && index % STEP_ADDITION_COUNT == 0 {
                sum.double(1);
            }
            add_entries(&mut sum, entries);
        }
        points.extend_from_slice(&sum.store()[..rows.len()]);
    }
    points
}

/// Adds one of `entries` to each lane. If they are too few, the last one fills the remaining lanes.
fn add_entries<S: Simd>(sum: &mut PointVector<S>, entries: &[(Entry, u64)]) {
    let simd = sum.get_simd();
    vectorize!(simd, {
        let (mut words, mut negative_masks) = ([simd.splat(0); 16], PerLane::default());
        for lane in 0..S::LANE_COUNT {
            let (entry, mask) = &entries[lane.min(entries.len() - 1)];
            negative_masks[lane] = *mask;
            for block in 0..words.len() / S::LANE_COUNT {
                words[block * S::LANE_COUNT + lane] = simd.read_vector(&entry.0[block * S::LANE_COUNT..]);
            }
        }
        for block in 0..words.len() / S::LANE_COUNT {
            simd.transpose(&mut words[block * S::LANE_COUNT..][..S::LANE_COUNT]);
        }
        let [words @ .., _] = &words;
        sum.add_affine(&load_addend(simd, words), simd.read_vector(&negative_masks));
    });
}
