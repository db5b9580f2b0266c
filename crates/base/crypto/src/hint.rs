//! Square roots that one node computes, so that the many nodes which decode the same points only check them.

use std::collections::HashMap;

use vireo_kernel::curve::{Encoding, Format};

use crate::backend::get_kernel;
use crate::{Commitment, Signature};

crate::define_bytes!(
    /// The inverse square root with which a point is decoded. It is a public function of the encoding, and needs no
    /// trust: a wrong hint, such as the default, costs only the time of a decoding without one.
    #[derive(Default)]
    pub struct DecodingHint([u8; 32])
);

/// The `library` backend has no access to roots, so it returns the default.
fn compute_hints(format: Format, encodings: &[Encoding]) -> Vec<DecodingHint> {
    match get_kernel() {
        Some(kernel) => kernel.compute_hints(format, encodings).into_iter().map(DecodingHint).collect(),
        None => vec![DecodingHint::default(); encodings.len()],
    }
}

/// Computes the hint of each of `commitments`, for [`crate::decompress_with_hints`].
pub fn compute_commitment_hints(commitments: &[Commitment]) -> Vec<DecodingHint> {
    compute_hints(Format::Ristretto, &Vec::from_iter(commitments.iter().map(|commitment| commitment.0)))
}

/// Computes the hint of each of `signatures`, for [`crate::SignatureBatch::add_with_hint`].
pub fn compute_signature_hints(signatures: impl Iterator<Item = Signature>) -> Vec<DecodingHint> {
    compute_hints(Format::Edwards, &Vec::from_iter(signatures.map(get_nonce_point)))
}

fn get_nonce_point(signature: Signature) -> Encoding {
    signature.0.as_chunks().0[0]
}

/// The signatures and commitments of a message, in the order of its hints.
#[derive(Default)]
pub struct EncodedPoints {
    /// Each has one hint, for its nonce point.
    pub signatures: Vec<Signature>,
    /// Their hints follow those of `signatures`.
    pub commitments: Vec<Commitment>,
}

impl EncodedPoints {
    /// Computes one hint for each point.
    pub fn compute_hints(&self) -> Vec<DecodingHint> {
        let mut hints = compute_signature_hints(self.signatures.iter().copied());
        hints.extend(compute_commitment_hints(&self.commitments));
        hints
    }

    /// Pairs each point with the hint at its index. `hints` may have any length.
    pub fn create_hint_table(&self, hints: &[DecodingHint]) -> HintTable {
        let nonce_points = self.signatures.iter().copied().map(get_nonce_point);
        let encodings = nonce_points.chain(self.commitments.iter().map(|commitment| commitment.0));
        HintTable(encodings.zip(hints.iter().copied()).collect())
    }
}

/// Hints by encoding, for a verifier that takes the points of a message in another order.
#[derive(Default)]
pub struct HintTable(HashMap<Encoding, DecodingHint>);

impl HintTable {
    pub(crate) fn find_signature_hint(&self, signature: Signature) -> Option<DecodingHint> {
        self.0.get(&get_nonce_point(signature)).copied()
    }

    /// Returns the hints of `commitments`, or none if the table is empty.
    pub(crate) fn list_commitment_hints(&self, commitments: &[Commitment]) -> Vec<DecodingHint> {
        let commitments = if self.0.is_empty() { &[] } else { commitments };
        commitments.iter().map(|commitment| self.0.get(&commitment.0).copied().unwrap_or_default()).collect()
    }
}
