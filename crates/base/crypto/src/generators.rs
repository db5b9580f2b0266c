//! Generators of ristretto255 with unknown mutual discrete logarithms.

use std::sync::LazyLock;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use subtle::{ConditionallySelectable, ConstantTimeEq};

/// `H`, which multiplies blindings. It is the base point, because the library has a table for that.
pub(crate) const BLINDING_GENERATOR: RistrettoPoint = RISTRETTO_BASEPOINT_POINT;

/// `G`, which multiplies values.
pub(crate) static VALUE_GENERATOR: LazyLock<RistrettoPoint> = LazyLock::new(|| derive_generator("value", 0));

/// Computes `g[index]`, which multiplies element `index` of a committed vector.
pub(crate) fn derive_row_generator(index: usize) -> RistrettoPoint {
    derive_generator("lookup", index)
}

/// Hashes `family` and `index` to the group.
fn derive_generator(family: &str, index: usize) -> RistrettoPoint {
    let mut bytes = [0; 64];
    blake3::Hasher::new_derive_key("vireo/generator/v1")
        .update(&(index as u64).to_le_bytes())
        .update(family.as_bytes())
        .finalize_xof()
        .fill(&mut bytes);
    RistrettoPoint::from_uniform_bytes(&bytes)
}

/// The first multiples of a point, for constant-time multiplication by short scalars.
pub(crate) struct WindowTable([RistrettoPoint; 1 << Self::BITS]);

impl WindowTable {
    /// Scalar bits that one lookup consumes.
    pub const BITS: u32 = 4;

    pub fn new(point: RistrettoPoint) -> Self {
        let mut multiples = [RistrettoPoint::default(); _];
        for index in 1..multiples.len() {
            multiples[index] = multiples[index - 1] + point;
        }
        Self(multiples)
    }

    /// Multiplies the point by the digit of `scalar` at index `window`, reading every entry.
    pub fn multiply_digit(&self, scalar: u64, window: u32) -> RistrettoPoint {
        let digit = (scalar >> (Self::BITS * window)) as usize % self.0.len();
        let mut product = self.0[0];
        for (index, multiple) in self.0.iter().enumerate().skip(1) {
            product.conditional_assign(multiple, digit.ct_eq(&index));
        }
        product
    }

    /// Multiplies `point` by the radix, `2^BITS`.
    pub fn shift_point(point: RistrettoPoint) -> RistrettoPoint {
        (0..Self::BITS).fold(point, |point, _| point + point)
    }
}
