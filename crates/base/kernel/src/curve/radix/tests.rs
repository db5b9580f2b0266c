//! Bounds every limb by interval arithmetic, and compares the vector fields with fiat-crypto.

use rand::rngs::ChaCha12Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::{Multiplier32, Multiplier52, Radix, Radix26, Radix51};
use crate::Backend;
use crate::backend::InstructionSet;
use crate::curve::Encoding;
use crate::curve::element::{Element, Words};
use crate::curve::simd::{Arithmetic, Portable, Simd};

const MAX_STORED_WORD: u64 = (1 << 51) + (1 << 45) - 1;

/// The least and the greatest value of a lane.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Interval(u64, u64);

/// Panics if an operation can wrap, or if a multiplier can ignore a set bit of a factor.
#[derive(Clone, Copy)]
struct Intervals;

impl Arithmetic for Intervals {
    type Vector = Interval;

    fn splat(self, word: u64) -> Interval {
        Interval(word, word)
    }

    fn add(self, left: Interval, right: Interval) -> Interval {
        Interval(left.0.strict_add(right.0), left.1.strict_add(right.1))
    }

    fn subtract(self, left: Interval, right: Interval) -> Interval {
        Interval(left.0.strict_sub(right.1), left.1.strict_sub(right.0))
    }

    fn shift_left(self, vector: Interval, bit_count: usize) -> Interval {
        Interval(vector.0 << bit_count, vector.1.strict_mul(1 << bit_count))
    }

    fn shift_right(self, vector: Interval, bit_count: usize) -> Interval {
        Interval(vector.0 >> bit_count, vector.1 >> bit_count)
    }

    fn keep_low_bits(self, vector: Interval, bit_count: usize) -> Interval {
        Interval(0, vector.1.min((1 << bit_count) - 1))
    }
}

fn compute_max_product(left: Interval, right: Interval, factor_bits: u32) -> u128 {
    assert!(left.1.max(right.1) < 1 << factor_bits, "a factor exceeds the multiplier: {left:?}, {right:?}");
    u128::from(left.1) * u128::from(right.1)
}

impl Multiplier52 for Intervals {
    fn add_low_product(self, sum: Interval, left: Interval, right: Interval) -> Interval {
        self.add(sum, Interval(0, compute_max_product(left, right, 52).min((1 << 52) - 1) as u64))
    }

    fn add_high_product(self, sum: Interval, left: Interval, right: Interval) -> Interval {
        self.add(sum, Interval(0, (compute_max_product(left, right, 52) >> 52) as u64))
    }
}

impl Multiplier32 for Intervals {
    fn multiply_low_halves(self, left: Interval, right: Interval) -> Interval {
        Interval(0, compute_max_product(left, right, 32) as u64)
    }

    /// The remaining products grow with every limb, so they are greatest where both operands are.
    fn remove_terms(self, sum: Interval, terms: Interval) -> Interval {
        Interval(0, sum.1.strict_sub(terms.1))
    }

    fn run_out_of_line<T>(self, operation: impl FnOnce() -> T) -> T {
        operation()
    }
}

/// Returns the bounds that cover all of `bounds`.
fn join_bounds<R: Radix<Intervals>>(bounds: &[R::Limbs]) -> R::Limbs {
    let mut joined = bounds[0];
    for (index, limb) in joined.as_mut().iter_mut().enumerate() {
        *limb = Interval(0, bounds.iter().map(|limbs| limbs.as_ref()[index].1).max().unwrap());
    }
    joined
}

/// Checks by induction that no sequence of the operations that [`Element`] admits can overflow. Returns the bounds of
/// a sum.
fn check_limb_bounds<R: Radix<Intervals>>() -> R::Limbs {
    let (simd, tight) = (Intervals, &R::load(Intervals, &[Interval(0, MAX_STORED_WORD); 5]));
    assert!(R::store(simd, tight).iter().all(|word| word.1 <= MAX_STORED_WORD));
    // All limbs of a lane come from one operation, so each kind of loose element has its own bounds.
    let list_loose_bounds = |summand: &R::Limbs| {
        [*tight, R::negate(simd, tight), R::add(simd, summand, summand), R::subtract(simd, summand, summand)]
    };
    let list_summand_bounds = |loose: &[R::Limbs]| {
        let mut summands = vec![*tight];
        for left in loose {
            summands.extend(loose.iter().map(|right| R::multiply_uncarried(simd, left, right)));
            summands.push(R::square_uncarried(simd, left));
        }
        join_bounds::<R>(&summands)
    };
    let first_summand = list_summand_bounds(&list_loose_bounds(tight));
    let summand = list_summand_bounds(&list_loose_bounds(&first_summand));
    let loose = list_loose_bounds(&summand);
    assert_eq!(list_summand_bounds(&loose).as_ref(), summand.as_ref());
    let mut results = vec![*tight];
    for left in &loose {
        results.extend(loose.iter().map(|right| R::multiply(simd, left, right)));
        results.extend([R::carry(simd, left), R::square(simd, left)]);
    }
    assert_eq!(join_bounds::<R>(&results).as_ref(), tight.as_ref());
    loose[2]
}

#[test]
fn keep_every_limb_within_its_bounds() {
    check_limb_bounds::<Radix51>();
    check_limb_bounds::<Radix26>();
}

#[test]
#[should_panic(expected = "a factor exceeds the multiplier")]
fn detect_a_sum_of_loose_limbs() {
    let loose = check_limb_bounds::<Radix26>();
    Radix26::square(Intervals, &Radix26::add(Intervals, &loose, &loose));
}

fn apply_operations<S: Simd>(simd: S, left: &Words, right: &Words) -> Vec<(Encoding, [u64; 2])> {
    let (a, b) = (Element::splat(simd, left), Element::splat(simd, right));
    let (sum, difference) = (a + b).square_to_summand().add_and_subtract(&(-a).multiply_to_summand(&b));
    let results = [
        a,
        (a + b).carry(),
        (a - b).carry(),
        (-a).carry(),
        a * b,
        (a + b) * (a - b),
        (a - b).square(),
        -a * -b,
        sum.carry(),
        difference.carry(),
    ];
    let describe = |result: &Element<S>| {
        (
            result.encode()[0],
            [result.find_zeros(), result.find_negatives()].map(|mask| simd.split_lanes(mask)[0]),
        )
    };
    results.iter().map(describe).collect()
}

#[test]
fn match_fiat_crypto_on_extreme_limbs() {
    const RADIX: u64 = 1 << 51;
    let rng = &mut ChaCha12Rng::seed_from_u64(1);
    let extremes =
        [0, 1, (1 << 26) - 1, 1 << 26, RADIX - 20, RADIX - 19, RADIX - 18, RADIX - 1, RADIX, MAX_STORED_WORD];
    let mut elements: Vec<Words> =
        extremes.iter().flat_map(|&low| extremes.map(|high| [low, high, high, high, high])).collect();
    elements.extend((0..60).map(|_| [(); 5].map(|()| *extremes.choose(rng).unwrap())));
    elements.extend((0..40).map(|_| [(); 5].map(|()| rng.random_range(0..=MAX_STORED_WORD))));
    let backends = Backend::list_available();
    for (left, right) in elements.iter().flat_map(|left| elements.iter().map(move |right| (left, right))) {
        let expected = apply_operations(Portable, left, right);
        for backend in &backends {
            assert_eq!(
                dispatch!(backend, apply_operations, left, right),
                expected,
                "{backend:?}, {left:x?}, {right:x?}"
            );
        }
    }
}
