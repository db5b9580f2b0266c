//! The `lookup` scheme. `docs/reference/proofs.md` specifies it and argues its soundness. It is unaudited.
//!
//! The prover commits to the digits `d` of all values, their multiplicities `m`, the reciprocals
//! `r = 1/(α + d)` and a mask `s`, and reveals only `z = d + x·r + x²·m + x³·s`. From `z` the verifier evaluates
//! a polynomial in `x`, whose `x²` coefficient combines the committed values exactly if every constraint holds.

mod constraints;
#[cfg(test)]
pub(super) mod forgery;
mod histogram;
mod layout;
mod prover;
mod verifier;

use std::sync::LazyLock;

use curve25519_dalek::{RistrettoPoint, Scalar};

use self::layout::MAX_ROW_LENGTH;
pub(super) use self::prover::prove;
pub(super) use self::verifier::Verifier;
use crate::Digest;
use crate::field::FieldElement;
use crate::generators::derive_row_generator;

/// `g`, under which every row of a vector is committed.
static ROW_GENERATORS: LazyLock<Vec<RistrettoPoint>> =
    LazyLock::new(|| (0..MAX_ROW_LENGTH).map(derive_row_generator).collect());

/// The committed vectors. The discriminant is the power of `x` that multiplies the vector in the response.
#[derive(Clone, Copy)]
enum Vector {
    Digits = 0,
    Reciprocals = 1,
    Multiplicities = 2,
    Masks = 3,
}

const VECTOR_COUNT: usize = 4;

/// Derives challenges from the statement and all proof bytes sent so far. The statement fixes every length.
fn derive_challenges<const N: usize>(statement: &Digest, sent_bytes: &[u8]) -> [FieldElement; N] {
    const KEY: &[u8; 32] = b"vireo/lookup/challenge/v1.......";
    let mut output = blake3::Hasher::new_keyed(KEY).update(&statement.0).update(sent_bytes).finalize_xof();
    std::array::from_fn(|_| {
        let mut bytes = [0; 64];
        output.fill(&mut bytes);
        Scalar::from_bytes_mod_order_wide(&bytes).into()
    })
}
