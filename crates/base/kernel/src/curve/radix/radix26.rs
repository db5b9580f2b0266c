//! Ten limbs of 26 and 25 bits in turn, for a multiplier that reads 32 bits of each factor.
//!
//! Limb `i` has the weight `2^⌈25.5·i⌉`, so the product of two limbs with odd indexes counts twice.

use std::hint::black_box;

use super::Radix;
use crate::curve::simd::Arithmetic;

pub(in crate::curve) trait Multiplier32: Arithmetic {
    /// Multiplies bits 0 to 31 of `left` and of `right`.
    fn multiply_low_halves(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    /// Subtracts `terms` from `sum`. Both are sums of products of limbs, and `sum` has every product of `terms`.
    #[inline(always)]
    fn remove_terms(self, sum: Self::Vector, terms: Self::Vector) -> Self::Vector {
        self.subtract(sum, terms)
    }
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

/// Returns the limbs whose indexes have `parity`, or else the sum of each pair. Each part is in radix `2^51`.
#[inline(always)]
fn read_part<A: Multiplier32>(simd: A, limbs: &Limbs<A>, parity: Option<usize>) -> [A::Vector; 5] {
    let mut part = [simd.splat(0); 5];
    unroll!(index < 5, {
        part[index] = match parity {
            Some(parity) => limbs[2 * index + parity],
            None => simd.add(limbs[2 * index], limbs[2 * index + 1]),
        };
    });
    part
}

/// Returns the columns of the product of two parts in radix `2^51`.
#[inline(always)]
fn multiply_parts<A: Multiplier32>(
    simd: A,
    [left, right]: [&Limbs<A>; 2],
    parity: Option<usize>,
) -> [A::Vector; 5] {
    let (left, right) = (read_part(simd, left, parity), read_part(simd, right, parity));
    let wrapped = multiply_limbs_by_19::<A, 4>(simd, &[right[1], right[2], right[3], right[4]]);
    let (wrapped, mut columns) = (black_box(&wrapped), [simd.splat(0); 5]);
    unroll!(column < 5, {
        unroll!(i < 5, {
            let factor = if i > column { wrapped[(4 + column - i) % 4] } else { right[(5 + column - i) % 5] };
            columns[column] = simd.add(columns[column], simd.multiply_low_halves(left[i], factor));
        });
    });
    columns
}

/// Karatsuba's method on the even and the odd limbs, with 75 products instead of 100.
#[inline(always)]
fn multiply_limbs<A: Multiplier32>(simd: A, left: &Limbs<A>, right: &Limbs<A>) -> Limbs<A> {
    // One product fills the registers, so each goes to memory before the next one reads its factors.
    let even = multiply_parts(simd, [left, right], Some(0));
    let (even, left, right) = black_box((&even, left, right));
    let odd = multiply_parts(simd, [left, right], Some(1));
    let (odd, left, right) = black_box((&odd, left, right));
    let sums = multiply_parts(simd, [left, right], None);
    reduce_columns(
        simd,
        #[inline(always)]
        |column| match (column / 2, column % 2) {
            (0, 0) => simd.add(even[0], simd.shift_left(simd.multiply_by_19(odd[4]), 1)),
            (index, 0) => simd.add(even[index], simd.shift_left(odd[index - 1], 1)),
            (index, _) => simd.remove_terms(sums[index], simd.add(even[index], odd[index])),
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

    /// Carries out of the even limbs that a product can wrap, since 19 times the sum of a pair must fit in 32 bits.
    #[inline(always)]
    fn subtract(simd: A, left: &Limbs<A>, right: &Limbs<A>) -> Limbs<A> {
        let mut limbs = Self::add(simd, left, &Self::negate(simd, right));
        for index in [2, 4, 6, 8] {
            limbs[index + 1] = simd.add(limbs[index + 1], simd.shift_right(limbs[index], 26));
            limbs[index] = simd.keep_low_bits(limbs[index], 26);
        }
        limbs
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
        simd.run_out_of_line(
            #[inline(always)]
            move || multiply_limbs(simd, left, right),
        )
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
