//! Multiscalar multiplication in variable time: Straus's method for few terms, and Pippenger's for many.

use std::cell::Cell;

use super::element::{Element, Words};
use super::point::{
    AffineAddend, Point, PointVector, Slot, create_affine_addends, gather_coordinates, list_indexes,
    scatter_coordinates,
};
use super::simd::{PerLane, Simd};
use super::{Integer, read_window_bits};

const STRAUS_WINDOW_BITS: usize = 4;
const STRAUS_MULTIPLE_COUNT: usize = 1 << (STRAUS_WINDOW_BITS - 1);

/// The buckets of all lanes take at most 192 KiB, which stays in the second-level cache.
const MAX_BUCKET_COUNT: usize = 1024;

/// The cost of an inversion, in additions of points.
const INVERSION_COST: usize = 30;

/// A thread keeps the buffers of a multiplication of at most this many terms, which take 312 bytes each.
const MAX_RETAINED_TERM_COUNT: usize = 1 << 14;

/// The terms and the working memory of a multiplication. A thread reuses them, since fresh pages cause faults.
#[derive(Default)]
struct Buffers {
    scalars: Vec<Integer>,
    points: Vec<Point>,
    addends: Vec<AffineAddend<Words>>,
    slots: Vec<Slot>,
    /// For each vector of terms, the length of its longest scalar with a sign bit.
    bit_counts: Vec<usize>,
}

pub(super) fn combine_terms<S: Simd>(simd: S, terms: &mut dyn Iterator<Item = (Integer, Point)>) -> Point {
    thread_local!(static BUFFERS: Cell<Buffers> = Cell::default());
    let mut buffers = BUFFERS.take();
    buffers.set_terms(terms, S::LANE_COUNT);
    let sum = match buffers.select_bucket_window(S::LANE_COUNT) {
        Some(window_bits) => buffers.combine_with_buckets(simd, window_bits),
        None => buffers.combine_with_multiples(simd),
    };
    if buffers.scalars.len() <= MAX_RETAINED_TERM_COUNT {
        BUFFERS.set(buffers);
    }
    sum
}

fn count_signed_bits(scalar: &Integer) -> usize {
    let top_index = scalar.iter().rposition(|&word| word != 0);
    top_index.map_or(0, |index| 64 * index + scalar[index].ilog2() as usize + 2)
}

/// Returns the magnitude and the sign mask of the digit in the low `window_bits + 1` of `bits`.
#[inline(always)]
fn decode_digit(bits: u64, window_bits: usize) -> (usize, u64) {
    let negative_mask = (bits >> window_bits & 1).wrapping_neg();
    let magnitude = ((bits ^ negative_mask) & ((1 << window_bits) - 1)).div_ceil(2);
    (magnitude as usize, negative_mask)
}

impl Buffers {
    fn set_terms(&mut self, terms: &mut dyn Iterator<Item = (Integer, Point)>, lane_count: usize) {
        self.scalars.clear();
        self.points.clear();
        self.bit_counts.clear();
        for (scalar, point) in terms {
            self.scalars.push(scalar);
            self.points.push(point);
        }
        let vectors = self.scalars.chunks(lane_count);
        self.bit_counts
            .extend(vectors.map(|scalars| scalars.iter().map(count_signed_bits).fold(0, usize::max)));
    }

    fn get_max_bit_count(&self) -> usize {
        self.bit_counts.iter().copied().fold(0, usize::max)
    }

    /// Returns the window with which Pippenger's method needs the fewest additions, unless Straus's needs fewer.
    fn select_bucket_window(&self, lane_count: usize) -> Option<usize> {
        let count_steps =
            |step_bits| self.bit_counts.iter().map(|count| count.div_ceil(step_bits)).sum::<usize>();
        let straus_cost = count_steps(STRAUS_WINDOW_BITS) + STRAUS_MULTIPLE_COUNT * self.bit_counts.len();
        let max_window_bits = (MAX_BUCKET_COUNT / lane_count).ilog2() as usize + 1;
        let costs = (STRAUS_WINDOW_BITS..=max_window_bits).map(|window_bits| {
            let pass_bits = lane_count * window_bits;
            let bucket_cost = self.get_max_bit_count().div_ceil(pass_bits) << window_bits;
            (lane_count * count_steps(pass_bits) + bucket_cost + INVERSION_COST, window_bits)
        });
        costs.min().filter(|&(cost, _)| cost < straus_cost).map(|(_, window_bits)| window_bits)
    }

    /// Straus's method, with one term in each lane.
    fn combine_with_multiples<S: Simd>(&mut self, simd: S) -> Point {
        let window_count = self.get_max_bit_count().div_ceil(STRAUS_WINDOW_BITS);
        let Self { scalars, points, slots, bit_counts, .. } = self;
        // Slot 0 serves every zero digit.
        let get_first_slot =
            |vector: usize, factor: usize| 1 + (vector * STRAUS_MULTIPLE_COUNT + factor - 1) * S::LANE_COUNT;
        slots.resize(slots.len().max(get_first_slot(bit_counts.len(), 1)), Slot::IDENTITY);
        slots[0] = Slot::IDENTITY_ADDEND;
        let mut sum = PointVector::create_identity(simd);
        vectorize!(simd, {
            for vector in 0..bit_counts.len() {
                let mut multiple = PointVector::load(simd, &points[vector * S::LANE_COUNT..]);
                let base = multiple.create_addend();
                for factor in 1..=STRAUS_MULTIPLE_COUNT {
                    if factor > 1 {
                        multiple.add_projective(&base, simd.splat(0));
                    }
                    scatter_coordinates(
                        &multiple.create_addend(),
                        slots,
                        &list_indexes(get_first_slot(vector, factor)),
                    );
                }
            }
            for window in (0..window_count).rev() {
                let offset = window * STRAUS_WINDOW_BITS;
                for (vector, scalars) in scalars.chunks(S::LANE_COUNT).enumerate() {
                    if offset >= bit_counts[vector] {
                        continue;
                    }
                    let (mut indexes, mut negative_masks) = (PerLane::default(), PerLane::default());
                    for lane in 0..scalars.len() {
                        let (factor, mask) =
                            decode_digit(read_window_bits(&scalars[lane], offset) as u64, STRAUS_WINDOW_BITS);
                        indexes[lane] =
                            usize::from(factor > 0) * (get_first_slot(vector, factor.max(1)) + lane);
                        negative_masks[lane] = mask;
                    }
                    sum.add_projective(
                        &gather_coordinates(simd, slots, &indexes),
                        simd.read_vector(&negative_masks),
                    );
                }
                if window > 0 {
                    sum.double(STRAUS_WINDOW_BITS);
                }
            }
        });
        sum.fold_lanes(1, 0)[0]
    }

    /// Pippenger's method, with one window in each lane, so that no two lanes share a bucket.
    fn combine_with_buckets<S: Simd>(&mut self, simd: S, window_bits: usize) -> Point {
        create_affine_addends(simd, &self.points, &mut self.addends);
        let offsets = (0..self.get_max_bit_count()).step_by(S::LANE_COUNT * window_bits);
        let window_sums = offsets.rev().map(|offset| {
            self.fill_buckets(simd, offset, window_bits);
            self.sum_buckets(simd)
        });
        PointVector::join_windows(window_sums, window_bits)
    }

    /// Adds each point to slot `|digit|·LANE_COUNT + lane`, for the digits that start at bit `offset`.
    fn fill_buckets<S: Simd>(&mut self, simd: S, offset: usize, window_bits: usize) {
        self.slots.clear();
        self.slots.resize(((1 << (window_bits - 1)) + 1) * S::LANE_COUNT, Slot::IDENTITY);
        let (scalars, addends, buckets) = (&self.scalars[..], &self.addends[..], &mut self.slots[..]);
        vectorize!(simd, {
            for (scalar, addend) in scalars.iter().zip(addends) {
                let bits = read_window_bits(scalar, offset);
                if bits == 0 {
                    continue;
                }
                let (mut indexes, mut negative_masks) = (PerLane::default(), PerLane::default());
                for lane in 0..S::LANE_COUNT {
                    let (magnitude, mask) =
                        decode_digit((bits >> (lane * window_bits % 64)) as u64, window_bits);
                    (indexes[lane], negative_masks[lane]) = (magnitude * S::LANE_COUNT + lane, mask);
                }
                let mut sum = PointVector(gather_coordinates(simd, buckets, &indexes));
                sum.add_affine(
                    &[
                        Element::splat(simd, &addend[0]),
                        Element::splat(simd, &addend[1]),
                        Element::splat(simd, &addend[2]),
                    ],
                    simd.read_vector(&negative_masks),
                );
                scatter_coordinates(&sum.0, buckets, &indexes);
            }
        });
    }

    /// Computes `Σ magnitude·bucket[magnitude]` in each lane, as the sum of all suffix sums.
    fn sum_buckets<S: Simd>(&self, simd: S) -> PointVector<S> {
        let [mut suffix_sum, mut total] = [PointVector::create_identity(simd); 2];
        vectorize!(simd, {
            for buckets in self.slots[S::LANE_COUNT..].rchunks_exact(S::LANE_COUNT) {
                suffix_sum.add_vector(&PointVector(gather_coordinates(simd, buckets, &list_indexes(0))));
                total.add_vector(&suffix_sum);
            }
        });
        total
    }
}
