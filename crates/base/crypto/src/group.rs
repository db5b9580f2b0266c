//! The group operations of proofs, over `G`, `H` and the row generators `g`.

use std::sync::OnceLock;

use curve25519_dalek::traits::{IsIdentity, MultiscalarMul, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use subtle::ConditionallySelectable;

use crate::Point;
use crate::generators::{BLINDING_GENERATOR, VALUE_GENERATOR, derive_generator};

/// The little-endian words of an integer below the group order.
pub(crate) type Integer = [u64; 4];

/// The number of row generators.
pub(crate) const MAX_ROW_LENGTH: usize = 2048;

fn iterate_row_generators(count: usize) -> impl Iterator<Item = RistrettoPoint> {
    static GENERATORS: [OnceLock<RistrettoPoint>; MAX_ROW_LENGTH] = [const { OnceLock::new() }; _];
    (0..count).map(|index| *GENERATORS[index].get_or_init(|| derive_generator("lookup", index)))
}

fn to_scalar(integer: &Integer) -> Scalar {
    Scalar::from_bytes_mod_order(std::array::from_fn(|index| integer[index / 8].to_le_bytes()[index % 8]))
}

/// Returns whether `<scalars, points> + <row, g> + value·G + blinding·H` is the identity, in variable time.
pub(crate) fn is_zero_combination(
    scalars: &[Integer],
    points: &[Point],
    row: &[Integer],
    value: &Integer,
    blinding: &Integer,
) -> bool {
    let generators = iterate_row_generators(row.len()).chain([*VALUE_GENERATOR, BLINDING_GENERATOR]);
    RistrettoPoint::vartime_multiscalar_mul(
        scalars.iter().chain(row).chain([value, blinding]).map(to_scalar),
        points.iter().map(|point| point.0).chain(generators),
    )
    .is_identity()
}

/// Computes `<row, g> + blinding·H` in constant time.
pub(crate) fn commit_vector(row: &[Integer], blinding: &Integer) -> Point {
    let sum = RistrettoPoint::multiscalar_mul(row.iter().map(to_scalar), iterate_row_generators(row.len()));
    Point(sum + RistrettoPoint::mul_base(&to_scalar(blinding)))
}

/// Computes `value·G + blinding·H` in constant time.
pub(crate) fn commit_scalar(value: &Integer, blinding: &Integer) -> Point {
    Point(*VALUE_GENERATOR * to_scalar(value) + RistrettoPoint::mul_base(&to_scalar(blinding)))
}

/// Computes `<row, g> + blinding·H` for each of `blindings`, in constant time.
///
/// A row takes `factor_count + ⌈bit_count/64⌉` of `words`. Its first `factor_count` elements, which are 0 or 4, are
/// whole words. Its other elements are `bit_count` bits, lowest first. Unused bits must be zero.
pub(crate) fn commit_bit_rows(
    factor_count: usize,
    bit_count: usize,
    words: &[u64],
    blindings: &[Integer],
) -> Vec<Point> {
    let commit_row = |(row, blinding): (&[u64], _)| {
        let (factors, bits) = row.split_at(factor_count);
        let mut sum = commit_vector(&Vec::from_iter(factors.iter().map(|&word| [word, 0, 0, 0])), blinding).0;
        for (index, generator) in
            iterate_row_generators(factor_count + bit_count).skip(factor_count).enumerate()
        {
            sum.conditional_assign(&(sum + generator), ((bits[index / 64] >> (index % 64)) as u8 & 1).into());
        }
        Point(sum)
    };
    words.chunks(factor_count + bit_count.div_ceil(64)).zip(blindings).map(commit_row).collect()
}
