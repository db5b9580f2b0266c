//! Generators of ristretto255 with unknown mutual discrete logarithms.

use std::sync::LazyLock;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use subtle::{ConditionallySelectable, ConstantTimeEq};

/// `H`, which multiplies blindings. It is the base point, because the library has a table for that.
pub(crate) const BLINDING_GENERATOR: RistrettoPoint = RISTRETTO_BASEPOINT_POINT;

/// `G`, which multiplies values.
pub(crate) static VALUE_GENERATOR: LazyLock<RistrettoPoint> = LazyLock::new(|| derive_generator("value", 0));

/// Hashes `family` and `index` to the group.
pub(crate) fn derive_generator(family: &str, index: usize) -> RistrettoPoint {
    let mut bytes = [0; 64];
    blake3::Hasher::new_derive_key("vireo/generator/v1")
        .update(&(index as u64).to_le_bytes())
        .update(family.as_bytes())
        .finalize_xof()
        .fill(&mut bytes);
    RistrettoPoint::from_uniform_bytes(&bytes)
}

/// Computes `value·G` in constant time, with one addition for each four bits.
pub(crate) fn multiply_value_generator(value: u64) -> RistrettoPoint {
    /// Entry `[i][j]` is `j·16^i·G`.
    static TABLE: LazyLock<Vec<[RistrettoPoint; 16]>> = LazyLock::new(|| {
        let mut base = *VALUE_GENERATOR;
        let mut table = vec![[RistrettoPoint::default(); 16]; 16];
        for row in &mut table {
            for digit in 1..16 {
                row[digit] = row[digit - 1] + base;
            }
            base += row[15];
        }
        table
    });
    let terms = TABLE.iter().enumerate().map(|(index, row)| {
        let digit = (value >> (4 * index)) as u8 & 15;
        let mut term = row[0];
        for candidate in 1..16u8 {
            term.conditional_assign(&row[usize::from(candidate)], digit.ct_eq(&candidate));
        }
        term
    });
    terms.sum()
}
