//! The group law of `−x² + y² = 1 + d·x²·y²`, in the extended coordinates of Hisil, Wong, Carter and Dawson.
//!
//! The formulas are complete: they hold for the identity, for equal points and for points of small order.

use std::ops::{Add, Sub};

use super::element::{CURVE_D, Element, HALF, ONE, Words, ZERO};
use super::power::visit_inverses;
use super::simd::{MAX_LANE_COUNT, PerLane, Portable, Simd};

const POINT_WORD_COUNT: usize = 20;

/// A point of edwards25519, as the words of `X`, `Y`, `Z` and `T`. Every backend uses this form in memory.
#[derive(Clone, Copy, Debug)]
pub struct Point([u64; POINT_WORD_COUNT]);

impl Point {
    /// The neutral element.
    pub const IDENTITY: Self = Self(join_coordinates([0, 1, 1, 0]));

    /// Returns whether both points represent the same ristretto255 element, in constant time.
    pub fn is_ristretto_equal(&self, other: &Self) -> bool {
        let ([x, y, ..], [other_x, other_y, ..]) = (self.to_vector().0, other.to_vector().0);
        let differences = [x * other_y - y * other_x, y * other_y - x * other_x];
        differences[0].carry().find_zeros() | differences[1].carry().find_zeros() != 0
    }

    /// Returns whether the point's order divides the cofactor, 8.
    pub fn has_small_order(&self) -> bool {
        let mut multiple = self.to_vector();
        multiple.double(3);
        multiple.0[0].find_zeros() != 0
    }

    fn to_vector(self) -> PointVector<Portable> {
        PointVector::load(Portable, &[self])
    }

    fn add_signed(self, other: Self, negative_mask: u64) -> Self {
        let (mut sum, mut result) = (self.to_vector(), [self]);
        sum.add_projective(&other.to_vector().create_addend(), negative_mask);
        scatter_coordinates(&sum.0, &mut result, &[0; _]);
        result[0]
    }
}

impl Add for Point {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.add_signed(other, 0)
    }
}

impl Sub for Point {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.add_signed(other, u64::MAX)
    }
}

/// Four coordinates in whole cache lines, for the points that a loop reads and writes at random.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct Slot([u64; 24]);

impl Slot {
    pub const IDENTITY: Self = Self(join_coordinates([0, 1, 1, 0]));
    pub const IDENTITY_ADDEND: Self = Self(join_coordinates([1, 1, 0, 2]));
}

const fn join_coordinates<const WORD_COUNT: usize>(values: [u64; 4]) -> [u64; WORD_COUNT] {
    let mut words = [0; _];
    [words[0], words[5], words[10], words[15]] = values;
    words
}

/// The coordinates of one lane in memory.
pub(super) trait Row: Sized {
    fn get_words(&self) -> &[u64];
    fn get_words_mut(&mut self) -> &mut [u64];

    /// Returns the first word of the square matrix at index `block`. The last one may overlap its predecessor.
    #[inline(always)]
    fn get_block_offset<S: Simd>(block: usize) -> usize {
        (block * S::LANE_COUNT).min(size_of::<Self>() / size_of::<u64>() - S::LANE_COUNT)
    }
}

macro_rules! impl_row {
    ($name:ident) => {
        impl Row for $name {
            #[inline(always)]
            fn get_words(&self) -> &[u64] {
                &self.0
            }

            #[inline(always)]
            fn get_words_mut(&mut self) -> &mut [u64] {
                &mut self.0
            }
        }
    };
}

impl_row!(Point);
impl_row!(Slot);

/// Reads `rows[indexes[lane]]` into each lane.
#[inline(always)]
pub(super) fn gather_coordinates<S: Simd, R: Row>(
    simd: S,
    rows: &[R],
    indexes: &PerLane<usize>,
) -> [Element<S>; 4] {
    let mut words = [simd.splat(0); 24];
    for block in 0..POINT_WORD_COUNT.div_ceil(S::LANE_COUNT) {
        let offset = R::get_block_offset::<S>(block);
        for lane in 0..S::LANE_COUNT {
            words[offset + lane] = simd.read_vector(&rows[indexes[lane]].get_words()[offset..]);
        }
        simd.transpose(&mut words[offset..][..S::LANE_COUNT]);
    }
    let words = words.as_chunks().0;
    [
        Element::load(simd, &words[0]),
        Element::load(simd, &words[1]),
        Element::load(simd, &words[2]),
        Element::load(simd, &words[3]),
    ]
}

/// Writes each lane to `rows[indexes[lane]]`.
#[inline(always)]
pub(super) fn scatter_coordinates<S: Simd, R: Row>(
    coordinates: &[Element<S>; 4],
    rows: &mut [R],
    indexes: &PerLane<usize>,
) {
    let simd = coordinates[0].simd;
    let mut words = [simd.splat(0); 24];
    for index in 0..coordinates.len() {
        words.as_chunks_mut().0[index] = coordinates[index].store();
    }
    for block in 0..POINT_WORD_COUNT.div_ceil(S::LANE_COUNT) {
        let (offset, mut matrix) = (R::get_block_offset::<S>(block), [words[0]; MAX_LANE_COUNT]);
        matrix[..S::LANE_COUNT].copy_from_slice(&words[offset..][..S::LANE_COUNT]);
        simd.transpose(&mut matrix[..S::LANE_COUNT]);
        for lane in 0..S::LANE_COUNT {
            simd.write_vector(matrix[lane], &mut rows[indexes[lane]].get_words_mut()[offset..]);
        }
    }
}

/// Returns `first`, `first + 1` and so on.
#[inline(always)]
pub(super) fn list_indexes(first: usize) -> PerLane<usize> {
    std::array::from_fn(|lane| first + lane)
}

/// `(y + x)/2`, `(y − x)/2` and `d·x·y`, with which an addition takes 7 multiplications.
pub(super) type AffineAddend<T> = [T; 3];

/// `Y + X`, `Y − X`, `2·d·T` and `2·Z`: an [`AffineAddend`] and its denominator.
pub(super) type ProjectiveAddend<S> = [Element<S>; 4];

/// `X`, `Y`, `Z` and `T` of one point in each lane.
///
/// Its operations are not inlined, so that a process with cold caches fetches each formula's code once.
#[derive(Clone, Copy)]
pub(super) struct PointVector<S: Simd>(pub [Element<S>; 4]);

impl<S: Simd> PointVector<S> {
    #[inline(never)]
    pub fn create_identity(simd: S) -> Self {
        vectorize!(simd, {
            let (zero, one) = (Element::splat(simd, &ZERO), Element::splat(simd, &ONE));
            Self([zero, one, one, zero])
        })
    }

    /// Reads the first of `points`. If they are too few, the last one fills the remaining lanes.
    #[inline(never)]
    pub fn load(simd: S, points: &[Point]) -> Self {
        let indexes = list_indexes(0).map(|index| index.min(points.len() - 1));
        vectorize!(simd, Self(gather_coordinates(simd, points, &indexes)))
    }

    #[inline(never)]
    pub fn store(&self) -> PerLane<Point> {
        let mut points = [Point([0; _]); _];
        vectorize!(self.get_simd(), scatter_coordinates(&self.0, &mut points, &list_indexes(0)));
        points
    }

    #[inline(always)]
    pub fn get_simd(&self) -> S {
        self.0[0].simd
    }

    #[inline(never)]
    pub fn create_addend(&self) -> ProjectiveAddend<S> {
        vectorize!(self.get_simd(), {
            let [x, y, z, t] = self.0;
            [(y + x).carry(), (y - x).carry(), (t + t) * Element::splat(x.simd, &CURVE_D), (z + z).carry()]
        })
    }

    /// Adds `addend`, or subtracts it in the lanes of `negative_mask`.
    #[inline(never)]
    pub fn add_affine(&mut self, addend: &AffineAddend<Element<S>>, negative_mask: S::Vector) {
        vectorize!(self.get_simd(), {
            let [x, y, z, t] = &mut self.0;
            // Negating the addend exchanges its first two elements, and the two denominators.
            let sums = (*y + *x).multiply_to_summand(&addend[0].replace_masked(negative_mask, addend[1]));
            let differences =
                (*y - *x).multiply_to_summand(&addend[1].replace_masked(negative_mask, addend[0]));
            let (y_numerator, x_numerator) = sums.add_and_subtract(&differences);
            let (x_denominator, y_denominator) =
                z.to_summand().add_and_subtract(&t.multiply_to_summand(&addend[2]));
            t.assign_product(&x_numerator, &y_numerator);
            x.assign_product(&x_numerator, &y_denominator.replace_masked(negative_mask, x_denominator));
            y.assign_product(&y_numerator, &x_denominator.replace_masked(negative_mask, y_denominator));
            z.assign_product(&x_denominator, &y_denominator);
        });
    }

    /// Adds `addend`, or subtracts it in the lanes of `negative_mask`.
    #[inline(never)]
    pub fn add_projective(&mut self, addend: &ProjectiveAddend<S>, negative_mask: S::Vector) {
        // `Z` is the only term of the affine formula that the numerators do not scale.
        let [numerators @ .., denominator] = addend;
        vectorize!(self.get_simd(), self.0[2] = self.0[2] * *denominator);
        self.add_affine(numerators, negative_mask);
    }

    pub fn add_vector(&mut self, other: &Self) {
        let simd = self.get_simd();
        vectorize!(simd, self.add_projective(&other.create_addend(), simd.splat(0)));
    }

    /// Multiplies by `2^exponent`.
    #[inline(never)]
    pub fn double(&mut self, exponent: usize) {
        vectorize!(self.get_simd(), {
            let [x, y, z, t] = &mut self.0;
            for remaining_count in (0..exponent).rev() {
                let (xx, yy, zz) = (x.square_to_summand(), y.square_to_summand(), z.square_to_summand());
                let (y_numerator, difference) = yy.add_and_subtract(&xx);
                let (x_numerator, x_denominator) = ((*x + *x) * *y, difference.carry());
                let y_denominator = zz.add_and_subtract(&zz).0.carry() - x_denominator;
                y.assign_product(&y_numerator, &x_denominator);
                x.assign_product(&x_numerator, &y_denominator);
                z.assign_product(&x_denominator, &y_denominator);
                // Doubling does not read `T`.
                if remaining_count == 0 {
                    t.assign_product(&x_numerator, &y_numerator);
                }
            }
        });
    }

    /// Returns, for each `index < stride`, the sum over `part` of `2^(part·part_bits)·lane[part·stride + index]`.
    /// `stride` is a power of two.
    pub fn fold_lanes(mut self, stride: usize, part_bits: usize) -> PerLane<Point> {
        let mut lane_count = S::LANE_COUNT;
        while lane_count > stride {
            lane_count /= 2;
            let mut upper_half = Self::load(self.get_simd(), &self.store()[lane_count..]);
            upper_half.double(lane_count / stride * part_bits);
            self.add_vector(&upper_half);
        }
        self.store()
    }

    /// Joins the sums of all windows of a scalar, one in each lane. `vectors` starts with the highest windows.
    pub fn join_windows(vectors: impl Iterator<Item = Self>, window_bits: usize) -> Point {
        let sum = vectors.reduce(|mut sum, vector| {
            sum.double(S::LANE_COUNT * window_bits);
            sum.add_vector(&vector);
            sum
        });
        sum.map_or(Point::IDENTITY, |sum| sum.fold_lanes(1, window_bits)[0])
    }
}

pub(super) fn double_points<S: Simd>(simd: S, points: &mut [Point], exponent: usize) {
    for chunk in points.chunks_mut(S::LANE_COUNT) {
        let mut vector = PointVector::load(simd, chunk);
        vector.double(exponent);
        chunk.copy_from_slice(&vector.store()[..chunk.len()]);
    }
}

/// Calls `convert` with `x` and `y` of each vector of `points`, and with the matching part of `outputs`.
pub(super) fn convert_to_affine<S: Simd, T>(
    simd: S,
    points: &[Point],
    outputs: &mut [T],
    convert: impl Fn(&[Element<S>; 2], &mut [T]),
) {
    let load_vector = |index: usize| PointVector::load(simd, &points[index * S::LANE_COUNT..]).0;
    visit_inverses(
        simd,
        points.len().div_ceil(S::LANE_COUNT),
        |index| load_vector(index)[2],
        |index, z_inverse| {
            let (start, end) = (index * S::LANE_COUNT, points.len().min((index + 1) * S::LANE_COUNT));
            let [x, y, ..] = &load_vector(index);
            convert(&vectorize!(simd, [*x * *z_inverse, *y * *z_inverse]), &mut outputs[start..end]);
        },
    );
}

/// Replaces `addends` by those of `points`.
pub(super) fn create_affine_addends<S: Simd>(
    simd: S,
    points: &[Point],
    addends: &mut Vec<AffineAddend<Words>>,
) {
    addends.resize(points.len(), [ZERO; 3]);
    convert_to_affine(simd, points, addends, |affine, addends| {
        vectorize!(simd, {
            let ([x, y], half) = (*affine, Element::splat(simd, &HALF));
            let elements = [(y + x) * half, (y - x) * half, x * y * Element::splat(simd, &CURVE_D)];
            for element in 0..elements.len() {
                let (vectors, mut lanes) = (elements[element].store(), [PerLane::default(); 5]);
                unroll!(index < 5, lanes[index] = simd.split_lanes(vectors[index]));
                for lane in 0..addends.len() {
                    unroll!(index < 5, addends[lane][element][index] = lanes[index][lane]);
                }
            }
        });
    });
}
