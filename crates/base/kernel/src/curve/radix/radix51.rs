//! Five 51-bit limbs, for a multiplier that reads 52 bits of each factor.

use super::Radix;
use crate::curve::simd::Arithmetic;

pub(in crate::curve) trait Multiplier52: Arithmetic {
    /// Adds bits 0 to 51 of `left·right` to `sum`.
    fn add_low_product(self, sum: Self::Vector, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    /// Adds bits 52 to 103 of `left·right` to `sum`.
    fn add_high_product(self, sum: Self::Vector, left: Self::Vector, right: Self::Vector) -> Self::Vector;
}

pub(in crate::curve) struct Radix51;

type Limbs<A> = [<A as Arithmetic>::Vector; 5];

const LIMB_BITS: usize = 51;

/// Moves the excess of every limb to the next one at once, which leaves each just above `2^51` at most.
#[inline(always)]
fn propagate_carries<A: Multiplier52>(simd: A, limbs: Limbs<A>) -> Limbs<A> {
    let mut result = limbs;
    unroll!(index < 5, {
        let remainder = simd.keep_low_bits(limbs[index], LIMB_BITS);
        let carry = simd.shift_right(limbs[(index + 4) % 5], LIMB_BITS);
        result[index] = match index {
            0 => simd.add_low_product(remainder, carry, simd.splat(19)),
            _ => simd.add(remainder, carry),
        };
    });
    result
}

/// The sums of partial products. Column `k` is `low[k] + 2·high[k]`, since a high half starts at bit 52.
struct Columns<A: Multiplier52> {
    simd: A,
    low: [A::Vector; 10],
    high: [A::Vector; 10],
}

impl<A: Multiplier52> Columns<A> {
    #[inline(always)]
    fn new(simd: A) -> Self {
        Self { simd, low: [simd.splat(0); _], high: [simd.splat(0); _] }
    }

    #[inline(always)]
    fn add_product(&mut self, column: usize, left: A::Vector, right: A::Vector) {
        self.low[column] = self.simd.add_low_product(self.low[column], left, right);
        self.high[column + 1] = self.simd.add_high_product(self.high[column + 1], left, right);
    }

    #[inline(always)]
    fn get_sum(&self, column: usize) -> A::Vector {
        self.simd.add(self.low[column], self.simd.shift_left(self.high[column], 1))
    }

    #[inline(always)]
    fn reduce(&self) -> Limbs<A> {
        let (simd, mut limbs) = (self.simd, [self.low[0]; 5]);
        unroll!(
            index < 5,
            limbs[index] = simd.add(self.get_sum(index), simd.multiply_by_19(self.get_sum(index + 5)))
        );
        propagate_carries(simd, limbs)
    }
}

impl<A: Multiplier52> Radix<A> for Radix51 {
    type Limbs = Limbs<A>;

    #[inline(always)]
    fn load(_: A, words: &Limbs<A>) -> Limbs<A> {
        *words
    }

    #[inline(always)]
    fn store(_: A, limbs: &Limbs<A>) -> Limbs<A> {
        *limbs
    }

    /// A sum of two limbs can exceed the multiplier's 52 bits, so even a loose result is carried.
    #[inline(always)]
    fn add(simd: A, left: &Limbs<A>, right: &Limbs<A>) -> Limbs<A> {
        let mut sum = *left;
        unroll!(index < 5, sum[index] = simd.add(left[index], right[index]));
        propagate_carries(simd, sum)
    }

    #[inline(always)]
    fn subtract(simd: A, left: &Limbs<A>, right: &Limbs<A>) -> Limbs<A> {
        let mut negated = *right;
        unroll!(index < 5, {
            let modulus_limb = (1 << LIMB_BITS) - if index == 0 { 19 } else { 1 };
            negated[index] = simd.subtract(simd.splat(2 * modulus_limb), right[index]);
        });
        Self::add(simd, left, &negated)
    }

    #[inline(always)]
    fn negate(simd: A, limbs: &Limbs<A>) -> Limbs<A> {
        Self::subtract(simd, &[simd.splat(0); 5], limbs)
    }

    #[inline(always)]
    fn carry(_: A, limbs: &Limbs<A>) -> Limbs<A> {
        *limbs
    }

    #[inline(always)]
    fn multiply(simd: A, left: &Limbs<A>, right: &Limbs<A>) -> Limbs<A> {
        let mut columns = Columns::new(simd);
        // Limb 0 comes last, because its carry has the longest latency.
        unroll!(i < 5, unroll!(j < 5, columns.add_product(8 - i - j, left[4 - i], right[4 - j])));
        columns.reduce()
    }

    #[inline(always)]
    fn square(simd: A, limbs: &Limbs<A>) -> Limbs<A> {
        let mut columns = Columns::new(simd);
        unroll!(i < 5, {
            unroll!(j < 5, {
                if i < j {
                    columns.add_product(8 - i - j, limbs[4 - i], limbs[4 - j]);
                }
            });
        });
        unroll!(index < 10, {
            columns.low[index] = simd.shift_left(columns.low[index], 1);
            columns.high[index] = simd.shift_left(columns.high[index], 1);
        });
        unroll!(index < 5, columns.add_product(2 * index, limbs[index], limbs[index]));
        columns.reduce()
    }
}
