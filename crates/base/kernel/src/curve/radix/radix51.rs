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

/// Repeats `$body` for each pair of limbs. Limb 0 comes last, because its carry has the longest latency.
macro_rules! unroll_pairs {
    (($i:ident, $j:ident), $body:expr) => { unroll!($i, unroll!($j, $body, 4 3 2 1 0), 4 3 2 1 0) };
}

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

/// The sums of partial products. A high half starts at bit 52, so it counts twice in the next column: callers add the
/// halves in order of falling weight, and double the sums in between.
struct Columns<A: Multiplier52> {
    simd: A,
    left: Limbs<A>,
    right: Limbs<A>,
    sums: [A::Vector; 10],
}

impl<A: Multiplier52> Columns<A> {
    #[inline(always)]
    fn new(simd: A, left: &Limbs<A>, right: &Limbs<A>) -> Self {
        Self { simd, left: *left, right: *right, sums: [simd.splat(0); _] }
    }

    #[inline(always)]
    fn add_high_halves(&mut self, is_included: impl Fn(usize, usize) -> bool) {
        unroll_pairs!(
            (i, j),
            if is_included(i, j) {
                self.sums[i + j + 1] =
                    self.simd.add_high_product(self.sums[i + j + 1], self.left[i], self.right[j]);
            }
        );
    }

    #[inline(always)]
    fn add_low_halves(&mut self, is_included: impl Fn(usize, usize) -> bool) {
        unroll_pairs!(
            (i, j),
            if is_included(i, j) {
                self.sums[i + j] = self.simd.add_low_product(self.sums[i + j], self.left[i], self.right[j]);
            }
        );
    }

    #[inline(always)]
    fn double_sums(&mut self) {
        unroll!(index < 10, self.sums[index] = self.simd.shift_left(self.sums[index], 1));
    }

    /// Reduces the ten columns to five, without carrying.
    #[inline(always)]
    fn fold_sums(&self) -> Limbs<A> {
        let (simd, mut limbs) = (self.simd, self.left);
        unroll!(
            index < 5,
            limbs[index] = simd.add(self.sums[index], simd.multiply_by_19(self.sums[index + 5]))
        );
        limbs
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
            // This multiple of `p` exceeds an uncarried product in every limb.
            negated[index] = simd.subtract(simd.splat(1024 * modulus_limb), right[index]);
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
        propagate_carries(simd, Self::multiply_uncarried(simd, left, right))
    }

    #[inline(always)]
    fn square(simd: A, limbs: &Limbs<A>) -> Limbs<A> {
        propagate_carries(simd, Self::square_uncarried(simd, limbs))
    }

    #[inline(always)]
    fn multiply_uncarried(simd: A, left: &Limbs<A>, right: &Limbs<A>) -> Limbs<A> {
        let mut columns = Columns::new(simd, left, right);
        columns.add_high_halves(|_, _| true);
        columns.double_sums();
        columns.add_low_halves(|_, _| true);
        columns.fold_sums()
    }

    /// A product of different limbs occurs twice, which doubles its weight.
    #[inline(always)]
    fn square_uncarried(simd: A, limbs: &Limbs<A>) -> Limbs<A> {
        let mut columns = Columns::new(simd, limbs, limbs);
        columns.add_high_halves(|i, j| i > j);
        columns.double_sums();
        columns.add_low_halves(|i, j| i > j);
        columns.add_high_halves(|i, j| i == j);
        columns.double_sums();
        columns.add_low_halves(|i, j| i == j);
        columns.fold_sums()
    }
}
