//! Variable-time multiscalar multiplication by Pippenger's bucket method, with one window in each lane.

use super::Kernel;
use super::field::Field;
use super::point::{Addend, CurvePoint, Extended, fill_lanes};

/// Wider windows would move the buckets of eight lanes out of the second-level cache.
const MAX_WINDOW_BITS: usize = 8;

/// Computes `Σ scalars[i]·points[i]`.
pub struct Combine<'a> {
    pub scalars: &'a [[u8; 32]],
    pub points: &'a [CurvePoint],
}

/// Returns how many windows the digits of `bit_count` bits need. Two more bits absorb the last carry.
fn count_windows(bit_count: usize, window_bits: usize) -> usize {
    (bit_count + 2).div_ceil(window_bits)
}

/// Fills `digits` with the signed digits of `scalar`, each in `-radix/2..radix/2`.
fn write_digits(scalar: &[u8; 32], window_bits: usize, digits: &mut [i8]) {
    let read_byte = |index: usize| i32::from(*scalar.get(index).unwrap_or(&0));
    let (radix, mut carry) = (1 << window_bits, 0);
    for (window, digit) in digits.iter_mut().enumerate() {
        let (index, shift) = (window * window_bits / 8, window * window_bits % 8);
        let value = ((read_byte(index) | read_byte(index + 1) << 8) >> shift & (radix - 1)) + carry;
        carry = (value + radix / 2) >> window_bits;
        *digit = (value - carry * radix) as i8;
    }
}

impl Kernel for Combine<'_> {
    type Output = CurvePoint;

    #[inline(always)]
    fn run<const N: usize, F: Field<N>>(self) -> CurvePoint {
        let Self { scalars, points } = self;
        let count_bits = |scalar: &[u8; 32]| {
            scalar
                .iter()
                .rposition(|&byte| byte != 0)
                .map_or(0, |top| 8 * top + scalar[top].ilog2() as usize + 1)
        };
        let bit_count = scalars.iter().map(count_bits).max().unwrap_or(0);
        // Each group of windows adds every point once and every bucket twice.
        let count_groups = |window_bits| count_windows(bit_count, window_bits).div_ceil(N);
        let count_additions =
            |&window_bits: &usize| count_groups(window_bits) * (points.len() + (1 << window_bits));
        let window_bits = (2..=MAX_WINDOW_BITS).min_by_key(count_additions).unwrap_or(MAX_WINDOW_BITS);
        let group_count = count_groups(window_bits);

        let mut digits = vec![[0; N]; group_count * points.len()];
        for (scalar, digits) in scalars.iter().zip(digits.chunks_mut(group_count)) {
            write_digits(scalar, window_bits, digits.as_flattened_mut());
        }
        let mut addends = Vec::with_capacity(points.len() + N);
        for chunk in points.chunks(N) {
            addends.extend(Extended::<N, F>::gather(fill_lanes(chunk)).to_addend().split_lanes());
        }

        // A bucket's index is the magnitude of its digit. Bucket 0 absorbs the lanes that have nothing to add.
        let bucket_count = (1 << (window_bits - 1)) + 1;
        let mut buckets = vec![[CurvePoint::default(); N]; bucket_count];
        let mut total = Extended::<N, F>::create_identity();
        for group in (0..group_count).rev() {
            for (addend, digits) in addends.iter().zip(digits.iter().skip(group).step_by(group_count)) {
                if *digits == [0; N] {
                    continue;
                }
                let indexes: [usize; N] =
                    std::array::from_fn(|lane| usize::from(digits[lane].unsigned_abs()) * N + lane);
                let selected = buckets
                    .as_flattened_mut()
                    .get_disjoint_mut(indexes)
                    .expect("lanes have their own buckets");
                let addend = Addend::<N, F>::broadcast(addend)
                    .negate_lanes(F::match_lanes(digits.map(|digit| digit as u8 >> 7), 1));
                Extended::gather(selected.each_ref().map(|bucket| &**bucket))
                    .add_addend(&addend)
                    .scatter(selected);
            }
            let mut suffix_sum = Extended::<N, F>::create_identity();
            for bucket in buckets[1..].iter_mut().rev() {
                suffix_sum = suffix_sum.add_addend(&Extended::gather(bucket.each_ref()).to_addend());
                total = total.add_addend(&suffix_sum.to_addend());
                *bucket = [CurvePoint::default(); N];
            }
            if group > 0 {
                total = total.double_repeatedly(N * window_bits);
            }
        }
        total.sum_lanes(window_bits)
    }
}
