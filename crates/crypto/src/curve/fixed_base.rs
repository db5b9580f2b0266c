//! Constant-time multiscalar multiplication of precomputed points, with one point in each lane.

use super::Kernel;
use super::field::{Coordinate, Field};
use super::point::{Addend, CurvePoint, Extended, fill_lanes};

const WINDOW_BITS: usize = 4;

/// Digits are signed, so the largest magnitude is half the radix.
const MAX_MAGNITUDE: usize = 1 << (WINDOW_BITS - 1);

/// The multiples `1·P` to `8·P` of a point.
pub struct MultipleTable([Addend<1, Coordinate>; MAX_MAGNITUDE]);

impl MultipleTable {
    pub fn new(point: CurvePoint) -> Self {
        let mut multiple = CurvePoint::default();
        Self(std::array::from_fn(|_| {
            multiple += point;
            multiple.to_addend()
        }))
    }

    /// Creates the table of `256^i·point` for each byte `i` of a scalar, which spares the doublings.
    pub fn create_for_each_byte(point: CurvePoint, scalar_size: usize) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(point), |point| Some(point.double_repeatedly(8)))
            .take(scalar_size)
            .map(Self::new)
    }
}

/// Appends the radix-16 digits, each in `-8..=8`, of the little-endian two's complement integer `scalar`.
pub fn append_digits(scalar: &[u8], digits: &mut Vec<i8>) {
    let mut carry = 0;
    let mut balance = |nibble: u8| {
        let digit = (nibble as i8).wrapping_add(carry);
        carry = digit.wrapping_add(8) >> WINDOW_BITS;
        digit.wrapping_sub(carry << WINDOW_BITS)
    };
    let Some((&top_byte, low_bytes)) = scalar.split_last() else { return };
    for &byte in low_bytes {
        digits.extend([balance(byte & 15), balance(byte >> WINDOW_BITS)]);
    }
    digits.push(balance(top_byte & 15));
    digits.push((top_byte as i8 >> WINDOW_BITS).wrapping_add(carry));
}

/// Computes `Σ 16^w·digits[i·window_count + w]·P[i]`.
pub struct Combine<'a> {
    pub tables: &'a [MultipleTable],
    pub digits: &'a [i8],
    pub window_count: usize,
}

impl Kernel for Combine<'_> {
    type Output = CurvePoint;

    #[inline(always)]
    fn run<const N: usize, F: Field<N>>(self) -> CurvePoint {
        let Self { tables, digits, window_count } = self;
        let tables = &tables[..digits.len() / window_count];
        // One sum for each window lets a group of tables serve all windows while it is in the first-level cache.
        let mut window_sums = vec![Extended::<N, F>::create_identity(); window_count];
        let mut multiples = [Addend::<N, F>::create_identity(); MAX_MAGNITUDE];
        for (tables, digits) in tables.chunks(N).zip(digits.chunks(N * window_count)) {
            let tables = fill_lanes::<N, _>(tables);
            for (index, multiple) in multiples.iter_mut().enumerate() {
                *multiple = Addend::gather(tables.map(|table| &table.0[index]));
            }
            for (window, sum) in window_sums.iter_mut().enumerate() {
                let digits: [i8; N] =
                    std::array::from_fn(|lane| *digits.get(lane * window_count + window).unwrap_or(&0));
                let magnitudes = digits.map(|digit| (digit ^ digit >> 7).wrapping_sub(digit >> 7) as u8);
                let mut addend = Addend::create_identity();
                for (index, multiple) in multiples.iter().enumerate() {
                    addend = Addend::select(F::match_lanes(magnitudes, index as u8 + 1), multiple, &addend);
                }
                *sum = sum.add_addend(
                    &addend.negate_lanes(F::match_lanes(digits.map(|digit| digit as u8 >> 7), 1)),
                );
            }
        }
        let mut total = window_sums[window_count - 1];
        for sum in window_sums.iter().rev().skip(1) {
            total = total.double_repeatedly(WINDOW_BITS).add_addend(&sum.to_addend());
        }
        total.sum_lanes(0)
    }
}
