//! How a relation maps to digits, rows and proof bytes. Everything here follows from the relation's shape.

use super::constraints::COMMITTED_DEGREES;
use crate::proof::encoding::ELEMENT_SIZE;
use crate::proof::{PRICE_SCALE, Relation};

/// Most digits under one commitment. A verifier pays for each generator once a batch, and the prover and every
/// verifier pay for each row; `journal/range-proof.md` has the measurements.
pub const MAX_ROW_LENGTH: usize = 1024;

/// The largest base.
pub const MAX_BASE: usize = 256;

// Rows of equal length are more than half full, so the first one has room for the multiplicities.
const _: () = assert!(MAX_ROW_LENGTH >= 2 * MAX_BASE);

/// The digit vector holds each value and then each scaled remainder, least significant digit first.
#[derive(Clone, Copy)]
pub struct Layout {
    digit_bits: u32,
    value_count: usize,
    product_count: usize,
}

impl Layout {
    /// Uses base 256 if that gives as many digits as multiplicities, and otherwise base 16.
    pub fn new<T>(relation: &Relation<T>) -> Self {
        let (value_count, product_count) = (relation.values.len(), relation.products.len());
        let layout = Self { digit_bits: MAX_BASE.ilog2(), value_count, product_count };
        if layout.get_digit_count() >= MAX_BASE { layout } else { Self { digit_bits: 4, ..layout } }
    }

    pub fn get_base(self) -> usize {
        1 << self.digit_bits
    }

    pub fn get_max_digit(self) -> u64 {
        (1 << self.digit_bits) - 1
    }

    /// Returns the number of digits in one value.
    pub fn get_value_width(self) -> usize {
        (u64::BITS / self.digit_bits) as usize
    }

    /// Returns the number of digits in one scaled remainder.
    pub fn get_remainder_width(self) -> usize {
        ((self.get_max_digit() * (PRICE_SCALE - 1)).ilog2() / self.digit_bits + 1) as usize
    }

    /// Returns the weight of a remainder's top digit; the others have powers of the base. The weights sum to
    /// `PRICE_SCALE − 1`, so the digits represent exactly the range `0..=max_digit·(PRICE_SCALE − 1)`.
    pub fn get_top_remainder_weight(self) -> u64 {
        PRICE_SCALE - 1 - self.get_max_low_remainder() / self.get_max_digit()
    }

    /// Returns the largest number that a remainder's digits represent without the top one.
    fn get_max_low_remainder(self) -> u64 {
        (1 << (self.digit_bits * (self.get_remainder_width() as u32 - 1))) - 1
    }

    /// Returns the index of the first remainder digit.
    pub fn get_remainder_offset(self) -> usize {
        self.value_count * self.get_value_width()
    }

    pub fn get_digit_count(self) -> usize {
        self.get_remainder_offset() + self.product_count * self.get_remainder_width()
    }

    pub fn get_row_count(self) -> usize {
        self.get_digit_count().div_ceil(MAX_ROW_LENGTH)
    }

    /// Returns the length of every row but the last, which may be shorter. The relation must not be empty.
    pub fn get_row_length(self) -> usize {
        self.get_digit_count().div_ceil(self.get_row_count())
    }

    /// Returns the size of a proof in bytes. An empty relation has an empty proof.
    pub fn get_proof_size(self) -> usize {
        if self.value_count == 0 {
            return 0;
        }
        let point_count = 3 * self.get_row_count() + 1 + COMMITTED_DEGREES.len();
        let scalar_count = self.get_digit_count() + self.get_row_count() + 1;
        ELEMENT_SIZE * (point_count + scalar_count)
    }

    /// Yields the digits of `value`, in constant time.
    pub fn split_value(self, value: u64) -> impl Iterator<Item = u8> {
        (0..u64::BITS)
            .step_by(self.digit_bits as usize)
            .map(move |shift| (value >> shift & self.get_max_digit()) as u8)
    }

    /// Yields the digits of `max_digit·remainder`, in constant time. `remainder` must be below `PRICE_SCALE`.
    pub fn split_remainder(self, remainder: u64) -> impl Iterator<Item = u8> {
        // Restoring division, because the time of a division instruction depends on its operands.
        let (mut low, mut top) = (self.get_max_digit() * remainder, 0);
        for bit in (0..self.digit_bits).rev() {
            let (difference, has_borrow) = low.overflowing_sub(self.get_top_remainder_weight() << bit);
            let is_set = !subtle::Choice::from(u8::from(has_borrow));
            subtle::ConditionallySelectable::conditional_assign(&mut low, &difference, is_set);
            top |= is_set.unwrap_u8() << bit;
        }
        self.split_value(low).take(self.get_remainder_width() - 1).chain([top])
    }
}

#[cfg(test)]
mod tests {
    use rand::RngExt;

    use super::*;
    use crate::proof::tests::create_rng;

    #[test]
    fn cover_exactly_the_scaled_range_with_remainder_digits() {
        let rng = &mut create_rng();
        for digit_bits in [4, 8] {
            let layout = Layout { digit_bits, value_count: 0, product_count: 0 };
            let mut weights: Vec<u64> =
                (0..layout.get_remainder_width() as u32).map(|i| 1 << (digit_bits * i)).collect();
            *weights.last_mut().unwrap() = layout.get_top_remainder_weight();
            assert_eq!(weights.iter().sum::<u64>(), PRICE_SCALE - 1);
            assert!(
                layout.get_top_remainder_weight() <= layout.get_max_low_remainder() + 1,
                "the range has gaps"
            );
            let random_remainders = (0..1000).map(|_| rng.random_range(0..PRICE_SCALE));
            for remainder in random_remainders.chain(0..300).chain(PRICE_SCALE - 300..PRICE_SCALE) {
                let digits = layout.split_remainder(remainder).map(u64::from);
                let sum: u64 = digits.zip(&weights).map(|(digit, weight)| digit * weight).sum();
                assert_eq!(sum, layout.get_max_digit() * remainder);
            }
        }
    }
}
