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

/// Carries through the columns in order, so that few are in registers at once. Only limb 1 can remain above its width.
#[inline(always)]
fn reduce_columns<A: Multiplier32>(simd: A, compute_column: impl Fn(usize) -> A::Vector) -> Limbs<A> {
    let (mut limbs, mut carry) = ([simd.splat(0); 10], simd.splat(0));
    unroll!(index < 10, {
        let sum = simd.add(compute_column(index), carry);
        limbs[index] = simd.keep_low_bits(sum, get_limb_bits(index));
        carry = simd.shift_right(sum, get_limb_bits(index));
    });
    let sum = simd.add(limbs[0], simd.multiply_by_19(carry));
    limbs[0] = simd.keep_low_bits(sum, get_limb_bits(0));
    limbs[1] = simd.add(limbs[1], simd.shift_right(sum, get_limb_bits(0)));
    limbs
}

/// Returns the factors of the products that wrap around `2^255`. Callers must hide the result from the compiler, which
/// emulates 64-bit multiplications if it sees that only their low halves are used.
#[inline(always)]
fn multiply_limbs_by_19<A: Multiplier32, const COUNT: usize>(
    simd: A,
    limbs: &[A::Vector; COUNT],
) -> [A::Vector; COUNT] {
    let mut products = *limbs;
    for index in 0..COUNT {
        products[index] = simd.multiply_low_halves(limbs[index], simd.splat(19));
    }
    products
}

#[inline(always)]
fn multiply_limbs<A: Multiplier32>(simd: A, left: &Limbs<A>, right: &Limbs<A>) -> Limbs<A> {
    let (left, wrapped) = (*left, multiply_limbs_by_19(simd, right));
    reduce_columns(
        simd,
        #[inline(always)]
        |column| {
            // `left` stays in registers only if each column reads the other factors from memory.
            let (right, wrapped) = black_box((right, &wrapped));
            let mut sums_by_parity = [simd.splat(0); 2];
            unroll!(i < 10, {
                let factor = (if i > column { wrapped } else { right })[(10 + column - i) % 10];
                let product = simd.multiply_low_halves(left[i], factor);
                sums_by_parity[i % 2] = simd.add(sums_by_parity[i % 2], product);
            });
            simd.add(sums_by_parity[0], simd.shift_left(sums_by_parity[1], 1 - column % 2))
        },
    )
}

#[inline(always)]
fn square_limbs<A: Multiplier32>(simd: A, limbs: &Limbs<A>) -> Limbs<A> {
    let wrapped = multiply_limbs_by_19::<A, 5>(simd, &limbs.as_chunks().0[1]);
    let wrapped = black_box(&wrapped);
    reduce_columns(
        simd,
        #[inline(always)]
        |column| {
            let mut sum = simd.splat(0);
            unroll!(i < 10, {
                let j = (10 + column - i) % 10;
                if i <= j {
                    let multiple = simd.shift_left(limbs[i], usize::from(i < j) + i * j % 2);
                    let factor = if i > column { wrapped[j % 5] } else { limbs[j] };
                    sum = simd.add(sum, simd.multiply_low_halves(multiple, factor));
                }
            });
            sum
        },
    )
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
        reduce_columns(
            simd,
            #[inline(always)]
            |column| limbs[column],
        )
    }

    #[inline(always)]
    fn multiply(simd: A, left: &Limbs<A>, right: &Limbs<A>) -> Limbs<A> {
        let mut product = [simd.splat(0); 10];
        Self::assign_product(simd, &mut product, left, right);
        product
    }

    #[inline(always)]
    fn assign_product(simd: A, product: &mut Limbs<A>, left: &Limbs<A>, right: &Limbs<A>) {
        simd.run_out_of_line(
            #[inline(always)]
            move || *product = multiply_limbs(simd, left, right),
        );
    }

    #[inline(always)]
    fn square_in_place(simd: A, limbs: &mut Limbs<A>) {
        simd.run_out_of_line(
            #[inline(always)]
            move || *limbs = square_limbs(simd, limbs),
        );
    }

    #[inline(always)]
    fn square(simd: A, limbs: &Limbs<A>) -> Limbs<A> {
        simd.run_out_of_line(
            #[inline(always)]
            move || square_limbs(simd, limbs),
        )
    }
}
