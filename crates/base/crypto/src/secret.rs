//! Symmetric secrets and key derivation.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::Scalar;
use rand::CryptoRng;
use subtle::ConstantTimeEq;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::bytes::impl_redacted_debug;
use crate::hash::{create_batch, with_encoding};
use crate::{Blinding, Digest};

/// 32 secret bytes from which other secrets derive. Erased on drop.
#[derive(Clone, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct Secret([u8; 32]);

impl_redacted_debug!(Secret);

/// Separates the derivations, so that a published digest reveals nothing about a secret of the same domain.
#[derive(Clone, Copy, BorshSerialize)]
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

    /// Computes [`Self::derive_secret`] of each secret and value together, which is faster than one by one.
    pub fn derive_secrets<'a, T: BorshSerialize>(
        domain: &'static str,
        inputs: impl IntoIterator<Item = (&'a Self, T)>,
    ) -> Vec<Secret> {
        Self::derive_all(OutputKind::Secret, domain, inputs, |bytes| Self(*bytes))
    }

    /// Computes [`Self::derive_digest`] of each secret and value together, which is faster than one by one.
    pub fn derive_digests<'a, T: BorshSerialize>(
        domain: &'static str,
        inputs: impl IntoIterator<Item = (&'a Self, T)>,
    ) -> Vec<Digest> {
        Self::derive_all(OutputKind::Digest, domain, inputs, |bytes| Digest(*bytes))
    }

    /// Computes [`Self::derive_blinding`] of each secret and value together, which is faster than one by one.
    pub fn derive_blindings<'a, T: BorshSerialize>(
        domain: &'static str,
        inputs: impl IntoIterator<Item = (&'a Self, T)>,
    ) -> Vec<Blinding> {
        Self::derive_all(OutputKind::Blinding, domain, inputs, |bytes| {
            Blinding(Scalar::from_bytes_mod_order_wide(bytes))
        })
    }

    fn derive_all<'a, const N: usize, T: BorshSerialize, Output>(
        kind: OutputKind,
        domain: &'static str,
        inputs: impl IntoIterator<Item = (&'a Self, T)>,
        convert: impl Fn(&[u8; N]) -> Output,
    ) -> Vec<Output> {
        let inputs = inputs.into_iter().map(|(secret, value)| (secret, (kind, domain, value)));
        let Some(mut batch) = create_batch(&inputs) else {
            return inputs.map(|(secret, input)| convert(&secret.derive_bytes(&input))).collect();
        };
        for (secret, input) in inputs {
            with_encoding(&input, |bytes| {
                batch.push_secret(&secret.0, bytes);
                bytes.zeroize();
            });
        }
        Zeroizing::new(batch.finalize()).iter().map(convert).collect()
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
