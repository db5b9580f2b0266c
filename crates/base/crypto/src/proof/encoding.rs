//! Strict decoding of proofs.

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};

use super::{Proof, ProofError};
use crate::field::FieldElement;

/// Size in bytes of an encoded scalar or point.
pub(super) const ELEMENT_SIZE: usize = 32;

/// Reads the elements of a proof in order.
pub(super) struct ProofReader<'a> {
    bytes: &'a [u8],
    offset: usize,
}

impl<'a> ProofReader<'a> {
    /// Starts reading `proof`, which must have exactly `expected` bytes.
    pub fn new(proof: &'a Proof, expected: usize) -> Result<Self, ProofError> {
        let actual = proof.0.len();
        (actual == expected)
            .then_some(Self { bytes: &proof.0, offset: 0 })
            .ok_or(ProofError::InvalidLength { expected, actual })
    }

    pub fn get_consumed_bytes(&self) -> &'a [u8] {
        &self.bytes[..self.offset]
    }

    /// Returns the next `size` bytes without consuming them.
    pub fn peek_bytes(&self, size: usize) -> Result<&'a [u8], ProofError> {
        self.bytes[self.offset..].get(..size).ok_or(ProofError::InvalidEncoding)
    }

    pub fn read_bytes(&mut self, size: usize) -> Result<&'a [u8], ProofError> {
        self.peek_bytes(size).inspect(|_| self.offset += size)
    }

    pub fn read_elements(&mut self, count: usize) -> Result<&'a [[u8; ELEMENT_SIZE]], ProofError> {
        Ok(self.read_bytes(count * ELEMENT_SIZE)?.as_chunks().0)
    }

    /// Reads `count` field elements in Montgomery form.
    pub fn read_responses(&mut self, count: usize) -> Result<Vec<FieldElement>, ProofError> {
        let mut responses = Vec::with_capacity(count);
        for element in self.read_elements(count)? {
            responses.push(FieldElement::decode(element).ok_or(ProofError::InvalidEncoding)?);
        }
        Ok(responses)
    }

    pub fn read_element(&mut self) -> Result<[u8; ELEMENT_SIZE], ProofError> {
        self.read_bytes(ELEMENT_SIZE)?.try_into().map_err(|_| ProofError::InvalidEncoding)
    }

    pub fn read_point(&mut self) -> Result<RistrettoPoint, ProofError> {
        CompressedRistretto(self.read_element()?).decompress().ok_or(ProofError::InvalidEncoding)
    }

    pub fn read_scalar(&mut self) -> Result<Scalar, ProofError> {
        Scalar::from_canonical_bytes(self.read_element()?).into_option().ok_or(ProofError::InvalidEncoding)
    }
}
