//! The group operations on curve25519-dalek.

use std::sync::OnceLock;

use curve25519_dalek::traits::{MultiscalarMul, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use subtle::ConditionallySelectable;

use super::{Integer, MAX_ROW_LENGTH};
use crate::field::write_limbs;
use crate::generators::{BLINDING_GENERATOR, VALUE_GENERATOR, derive_row_generator};
use crate::{Commitment, Opening, Point, compress_all};

fn get_row_generator(index: usize) -> RistrettoPoint {
    static GENERATORS: [OnceLock<Box<RistrettoPoint>>; MAX_ROW_LENGTH] = [const { OnceLock::new() }; _];
    **GENERATORS[index].get_or_init(|| derive_row_generator(index).into())
}

fn to_scalar(integer: &Integer) -> Scalar {
    Scalar::from_bytes_mod_order(write_limbs(integer))
}

/// `pedersen_scalars` is empty, or holds the scalars of `G` and `H`.
pub fn combine_public(
    scalars: &[Integer],
    points: &[Point],
    row: &[Integer],
    pedersen_scalars: &[Integer],
) -> Point {
    let pedersen_generators = [*VALUE_GENERATOR, BLINDING_GENERATOR].into_iter().take(pedersen_scalars.len());
    let generators = (0..row.len()).map(get_row_generator).chain(pedersen_generators);
    Point::from_library(RistrettoPoint::vartime_multiscalar_mul(
        scalars.iter().chain(row).chain(pedersen_scalars).map(to_scalar),
        points.iter().map(|point| point.to_library()).chain(generators),
    ))
}

fn add_blinding(point: RistrettoPoint, blinding: &Scalar) -> Point {
    Point::from_library(point + RistrettoPoint::mul_base(blinding))
}

pub fn commit_vector(row: &[Integer], blinding: &Integer) -> Point {
    let sum =
        RistrettoPoint::multiscalar_mul(row.iter().map(to_scalar), (0..row.len()).map(get_row_generator));
    add_blinding(sum, &to_scalar(blinding))
}

pub fn commit_scalar(value: &Integer, blinding: &Integer) -> Point {
    add_blinding(*VALUE_GENERATOR * to_scalar(value), &to_scalar(blinding))
}

pub fn commit_openings(openings: &[Opening]) -> Vec<Point> {
    let commit =
        |opening: &Opening| add_blinding(*VALUE_GENERATOR * opening.get_value_scalar(), &opening.blinding.0);
    openings.iter().map(commit).collect()
}

pub fn encode_openings(openings: &[Opening]) -> Vec<Commitment> {
    compress_all(&commit_openings(openings))
}

pub fn commit_bit_rows(
    factor_count: usize,
    bit_count: usize,
    rows: &[&[u64]],
    blindings: &[Integer],
) -> Vec<Point> {
    let commit_row = |(row, blinding): (&&[u64], _)| {
        let (factors, bits) = row.split_at(factor_count);
        let factors = factors.iter().map(|&factor| Scalar::from(factor));
        let mut sum = RistrettoPoint::multiscalar_mul(factors, (0..factor_count).map(get_row_generator));
        for index in 0..bit_count {
            let bit = (bits[index / 64] >> (index % 64)) as u8 & 1;
            sum.conditional_assign(&(sum + get_row_generator(factor_count + index)), bit.into());
        }
        add_blinding(sum, &to_scalar(blinding))
    };
    rows.iter().zip(blindings).map(commit_row).collect()
}
