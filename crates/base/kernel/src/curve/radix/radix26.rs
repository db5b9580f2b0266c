//! Ten limbs of 26 and 25 bits in turn, for a multiplier that reads 32 bits of each factor.
//!
//! Limb `i` has the weight `2^⌈25.5·i⌉`, so the product of two limbs with odd indexes counts twice.

use std::hint::black_box;

use super::Radix;
use crate::curve::simd::Arithmetic;

pub(in crate::curve) trait Multiplier32: Arithmetic {
    /// Multiplies bits 0 to 31 of `left` and of `right`.
    fn multiply_low_halves(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    /// Compiles `operation` as a function of its own. Two operands do not fit in registers, so inlining gains nothing.
    fn run_out_of_line<T>(self, operation: impl FnOnce() -> T) -> T;
}

pub(in crate::curve) struct Radix26;

type Limbs<A> = [<A as Arithmetic>::Vector; 10];

#[inline(always)]
const fn get_limb_bits(index: usize) -> usize {
    26 - index % 2
}

/// Carries along two interleaved chains. Only limbs 1 and 5 can remain above their width.
#[inline(always)]
fn propagate_carries<A: Multiplier32>(simd: A, mut limbs: Limbs<A>) -> Limbs<A> {
    unroll!(index, {
        let (carry, next) = (simd.shift_right(limbs[index], get_limb_bits(index)), (index + 1) % 10);
        limbs[index] = simd.keep_low_bits(limbs[index], get_limb_bits(index));
        limbs[next] = simd.add(limbs[next], if next == 0 { simd.multiply_by_19(carry) } else { carry });
    }, 0 4 1 5 2 6 3 7 4 8 9 0);
    limbs
}

/// Returns the factors of the products that wrap around `2^255`.
#[inline(always)]
fn multiply_limbs_by_19<A: Multiplier32>(simd: A, limbs: &Limbs<A>) -> Limbs<A> {
    // With a visible constant, the compiler emulates a 64-bit multiplication.
    let (factor, mut products) = (black_box(simd.splat(19)), *limbs);
    unroll!(index < 10, products[index] = simd.multiply_low_halves(limbs[index], factor));
    products
}

#[inline(always)]
fn multiply_limbs<A: Multiplier32>(simd: A, left: &Limbs<A>, right: &Limbs<A>) -> Limbs<A> {
    let (wrapped, mut columns) = (multiply_limbs_by_19(simd, right), *left);
    unroll!(column < 10, {
        let mut sums_by_parity = [simd.splat(0); 2];
        unroll!(i < 10, {
            let factor = (if i > column { &wrapped } else { right })[(10 + column - i) % 10];
            sums_by_parity[i % 2] =
                simd.add(sums_by_parity[i % 2], simd.multiply_low_halves(left[i], factor));
        });
        columns[column] = simd.add(sums_by_parity[0], simd.shift_left(sums_by_parity[1], 1 - column % 2));
    });
    propagate_carries(simd, columns)
}

#[inline(always)]
fn square_limbs<A: Multiplier32>(simd: A, limbs: &Limbs<A>) -> Limbs<A> {
    let (wrapped, mut columns) = (multiply_limbs_by_19(simd, limbs), [simd.splat(0); 10]);
    unroll!(column < 10, {
        unroll!(i < 10, {
            let j = (10 + column - i) % 10;
            if i <= j {
                let multiple = simd.shift_left(limbs[i], usize::from(i < j) + i * j % 2);
                let factor = (if i > column { &wrapped } else { limbs })[j];
                columns[column] = simd.add(columns[column], simd.multiply_low_halves(multiple, factor));
            }
        });
    });
    propagate_carries(simd, columns)
}

impl<A: Multiplier32> Radix<A> for Radix26 {
    type Limbs = Limbs<A>;

    #[inline(always)]
    fn load(simd: A, words: &[A::Vector; 5]) -> Limbs<A> {
        let mut limbs = [words[0]; 10];
        unroll!(index < 5, {
            limbs[2 * index] = simd.keep_low_bits(words[index], 26);
            limbs[2 * index + 1] = simd.shift_right(words[index], 26);
        });
        limbs
    }

    #[inline(always)]
    fn store(simd: A, limbs: &Limbs<A>) -> [A::Vector; 5] {
        let mut words = [limbs[0]; 5];
        unroll!(
            index < 5,
            words[index] = simd.add(limbs[2 * index], simd.shift_left(limbs[2 * index + 1], 26))
        );
        words
    }

    #[inline(always)]
    fn add(simd: A, left: &Limbs<A>, right: &Limbs<A>) -> Limbs<A> {
        let mut sum = *left;
        unroll!(index < 10, sum[index] = simd.add(left[index], right[index]));
        sum
    }

    #[inline(always)]
    fn negate(simd: A, limbs: &Limbs<A>) -> Limbs<A> {
        let mut negated = *limbs;
        unroll!(index < 10, {
            let modulus_limb = (1 << get_limb_bits(index)) - if index == 0 { 19 } else { 1 };
            negated[index] = simd.subtract(simd.splat(2 * modulus_limb), limbs[index]);
        });
        negated
    }

    #[inline(always)]
    fn carry(simd: A, limbs: &Limbs<A>) -> Limbs<A> {
        propagate_carries(simd, *limbs)
    }

    #[inline(always)]
    fn multiply(simd: A, left: &Limbs<A>, right: &Limbs<A>) -> Limbs<A> {
        simd.run_out_of_line(
            #[inline(always)]
            move || multiply_limbs(simd, left, right),
        )
    }

    #[inline(always)]
    fn square(simd: A, limbs: &Limbs<A>) -> Limbs<A> {
        simd.run_out_of_line(
            #[inline(always)]
            move || square_limbs(simd, limbs),
        )
    }
}
