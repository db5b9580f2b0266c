//! Symmetric secrets and key derivation.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::Scalar;
use rand::CryptoRng;
use subtle::ConstantTimeEq;
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::bytes::impl_redacted_debug;
use crate::hash::with_encoding;
use crate::{Blinding, Digest};

/// 32 secret bytes from which other secrets derive. Erased on drop.
#[derive(Clone, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct Secret([u8; 32]);

impl_redacted_debug!(Secret);

/// Separates the derivations, so that a published digest reveals nothing about a secret of the same domain.
#[derive(BorshSerialize)]
enum OutputKind {
    Secret,
    Digest,
    Blinding,
}

impl Secret {
    /// Draws a uniform secret.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut secret = Self([0; 32]);
        rng.fill_bytes(&mut secret.0);
        secret
    }

    /// Wraps `bytes`, which must be uniform and secret.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Returns the secret bytes.
    pub fn expose_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Derives an independent secret for each `domain` and `value`.
    pub fn derive_secret(&self, domain: &'static str, value: &(impl BorshSerialize + ?Sized)) -> Secret {
        Self(self.derive_bytes(&(OutputKind::Secret, domain, value)))
    }

    /// Computes a keyed hash of `value` that is safe to publish.
    pub fn derive_digest(&self, domain: &'static str, value: &(impl BorshSerialize + ?Sized)) -> Digest {
        Digest(self.derive_bytes(&(OutputKind::Digest, domain, value)))
    }

    /// Derives an independent uniform blinding for each `domain` and `value`.
    pub fn derive_blinding(&self, domain: &'static str, value: &(impl BorshSerialize + ?Sized)) -> Blinding {
        Blinding(Scalar::from_bytes_mod_order_wide(&self.derive_bytes(&(
            OutputKind::Blinding,
            domain,
            value,
        ))))
    }

    fn derive_bytes<const N: usize>(&self, input: &impl BorshSerialize) -> [u8; N] {
        with_encoding(input, |bytes| {
            let mut output = [0; N];
            blake3::Hasher::new_keyed(&self.0).update(bytes).finalize_xof().fill(&mut output);
            bytes.zeroize();
            output
        })
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

impl Eq for Secret {}
