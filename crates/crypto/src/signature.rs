//! Ed25519 signatures over digests, under the ZIP-215 validation rules.
//!
//! ZIP-215 makes batch and single verification agree on every input. Small-order public keys, for which
//! anyone can sign, are refused by both.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::scalar::clamp_integer;
use ed25519_zebra::VerificationKey;
use rand::{CryptoRng, RngExt};
use sha2::{Digest as _, Sha512};
use zeroize::Zeroizing;

use crate::bytes::impl_redacted_debug;
use crate::curve::{Encoding, combine_public_scalars, decode_points, encode_points};
use crate::generators::multiply_base_point;
use crate::scalar_field::FieldElement;
use crate::{Digest, Secret, define_bytes};

define_bytes!(
    /// An Ed25519 public key, validated when it verifies a signature.
    pub struct PublicKey([u8; 32])
);

define_bytes!(
    /// An Ed25519 signature over the 32 bytes of a [`Digest`].
    pub struct Signature([u8; 64])
);

/// A signature does not verify, or its public key is malformed or has small order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid signature")]
pub struct InvalidSignature;

fn hash_to_scalar(parts: &[&[u8; 32]]) -> Scalar {
    Scalar::from_hash(parts.iter().fold(Sha512::new(), Sha512::chain_update))
}

fn encode_base_multiple(scalar: &Scalar) -> [u8; 32] {
    encode_points(Encoding::Edwards, &[multiply_base_point(scalar.as_bytes())])[0]
}

/// An Ed25519 private key.
#[derive(Clone, PartialEq, Eq)]
pub struct SigningKey {
    seed: Secret,
    scalar: Zeroizing<Scalar>,
    nonce_prefix: Secret,
    public_key: PublicKey,
}

impl_redacted_debug!(SigningKey);

impl SigningKey {
    /// Uses the bytes of `secret` as the RFC 8032 seed.
    pub fn from_secret(secret: &Secret) -> Self {
        let expanded = Zeroizing::new(<[u8; 64]>::from(Sha512::digest(secret.expose_bytes())));
        let halves = expanded.as_chunks().0;
        let scalar = Zeroizing::new(Scalar::from_bytes_mod_order(clamp_integer(halves[0])));
        let public_key = PublicKey(encode_base_multiple(&scalar));
        Self { seed: secret.clone(), scalar, nonce_prefix: Secret::from_bytes(halves[1]), public_key }
    }

    /// Returns the public key, which is cached.
    pub fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Signs `digest` deterministically.
    pub fn sign(&self, digest: &Digest) -> Signature {
        let nonce = Zeroizing::new(hash_to_scalar(&[self.nonce_prefix.expose_bytes(), &digest.0]));
        let nonce_point = encode_base_multiple(&nonce);
        let response = *nonce + hash_to_scalar(&[&nonce_point, &self.public_key.0, &digest.0]) * *self.scalar;
        let mut signature = Signature([0; 64]);
        signature.0.copy_from_slice([nonce_point, response.to_bytes()].as_flattened());
        signature
    }

    /// Returns the RFC 8032 seed.
    pub fn expose_seed(&self) -> [u8; 32] {
        *self.seed.expose_bytes()
    }
}

impl PublicKey {
    /// Verifies that `signature` signs `digest` under this key.
    pub fn verify(&self, digest: &Digest, signature: &Signature) -> Result<(), InvalidSignature> {
        if self.is_small_order() {
            return Err(InvalidSignature);
        }
        VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), &digest.0))
            .map_err(|_| InvalidSignature)
    }

    /// Recognizes every encoding of the eight torsion points by its y coordinate, without decompression.
    fn is_small_order(&self) -> bool {
        fn clear_sign(mut bytes: [u8; 32]) -> [u8; 32] {
            bytes[31] &= 0x7f;
            bytes
        }
        static COORDINATES: LazyLock<Vec<[u8; 32]>> = LazyLock::new(|| {
            // The field modulus and its successor are the non-canonical encodings of 0 and 1.
            let non_canonical =
                [0xed, 0xee].map(|low| std::array::from_fn(|i| if i == 0 { low } else { 0xff }));
            EIGHT_TORSION
                .iter()
                .map(|point| point.compress().0)
                .chain(non_canonical)
                .map(clear_sign)
                .collect()
        });
        COORDINATES.contains(&clear_sign(self.0))
    }
}

/// Verifies many signatures with one multiscalar multiplication. Signatures under one key share a term.
#[derive(Default)]
pub struct SignatureBatch(Vec<(PublicKey, Digest, Signature)>);

impl SignatureBatch {
    /// Fewer signatures are cheaper to verify one by one.
    const MIN_COMBINED_COUNT: usize = 3;

    /// Creates an empty batch, which is valid.
    pub fn new() -> Self {
        Self::default()
    }

    /// Queues one signature.
    pub fn add(&mut self, public_key: &PublicKey, digest: &Digest, signature: &Signature) {
        self.0.push((*public_key, *digest, *signature));
    }

    /// Succeeds exactly when [`PublicKey::verify`] accepts every queued signature. Signers must not be able
    /// to predict `rng`.
    pub fn verify(self, rng: &mut impl CryptoRng) -> Result<(), InvalidSignature> {
        if self.0.len() < Self::MIN_COMBINED_COUNT {
            return self
                .0
                .iter()
                .try_for_each(|(public_key, digest, signature)| public_key.verify(digest, signature));
        }
        // Checks 8·(Σ w·R + Σ w·challenge·A − Σ w·s·B) = 0, with a random weight w for each signature (R, s).
        let (mut scalars, mut elements) = (Vec::new(), Vec::new());
        let mut key_scalars = BTreeMap::<PublicKey, FieldElement>::new();
        let mut base_scalar = FieldElement::ZERO;
        for (public_key, digest, signature) in &self.0 {
            let halves = signature.0.as_chunks().0;
            let response = Scalar::from_canonical_bytes(halves[1]).into_option().ok_or(InvalidSignature)?;
            let challenge = hash_to_scalar(&[&halves[0], &public_key.0, &digest.0]);
            let weight = FieldElement::from_u128(rng.random());
            base_scalar += weight * response.into();
            *key_scalars.entry(*public_key).or_default() += weight * challenge.into();
            scalars.push(weight.to_integer_bytes());
            elements.push(halves[0]);
        }
        if key_scalars.keys().any(PublicKey::is_small_order) {
            return Err(InvalidSignature);
        }
        scalars.extend(key_scalars.values().map(|scalar| scalar.to_integer_bytes()));
        elements.extend(key_scalars.keys().map(|public_key| public_key.0));
        let points = decode_points(Encoding::Edwards, &elements).ok_or(InvalidSignature)?;
        let error =
            combine_public_scalars(&scalars, &points) - multiply_base_point(&base_scalar.to_integer_bytes());
        error.is_small_order().then_some(()).ok_or(InvalidSignature)
    }
}
