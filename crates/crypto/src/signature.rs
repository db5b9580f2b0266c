//! Ed25519 signatures over digests, under the ZIP-215 validation rules.
//!
//! ZIP-215 makes batch and single verification agree on every input. Small-order public keys, for which
//! anyone can sign, are refused by both.

use std::{cell::RefCell, collections::HashSet, sync::LazyLock};

use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};
use rand::CryptoRng;

use crate::bytes::impl_redacted_debug;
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

type SignedDigest = (PublicKey, Digest, Signature);

thread_local! {
    /// The signatures that this thread has created or verified, while [`with_signature_cache`] runs.
    static VALID_SIGNATURES: RefCell<Option<HashSet<SignedDigest>>> = const { RefCell::new(None) };
}

/// Runs `run` while this thread remembers each valid signature, and verifies it at most once. No result changes.
///
/// It is for a simulation of many nodes on one thread. The cache is unbounded, so no node uses it.
pub fn with_signature_cache<T>(run: impl FnOnce() -> T) -> T {
    let previous_cache = VALID_SIGNATURES.replace(Some(HashSet::new()));
    let result = run();
    VALID_SIGNATURES.set(previous_cache);
    result
}

fn is_cached(signed: &SignedDigest) -> bool {
    VALID_SIGNATURES.with_borrow(|cache| cache.as_ref().is_some_and(|cache| cache.contains(signed)))
}

fn cache_signature(signed: SignedDigest) {
    VALID_SIGNATURES.with_borrow_mut(|cache| cache.as_mut().map(|cache| cache.insert(signed)));
}

/// An Ed25519 private key.
#[derive(Clone, PartialEq, Eq)]
pub struct SigningKey(ed25519_zebra::SigningKey);

impl_redacted_debug!(SigningKey);

impl SigningKey {
    /// Uses the bytes of `secret` as the RFC 8032 seed.
    pub fn from_secret(secret: &Secret) -> Self {
        Self(ed25519_zebra::SigningKey::from_bytes(secret.expose_bytes()))
    }

    /// Returns the public key, which is cached.
    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    /// Signs `digest` deterministically.
    pub fn sign(&self, digest: &Digest) -> Signature {
        let signature = Signature(self.0.sign(&digest.0).to_bytes());
        cache_signature((self.get_public_key(), *digest, signature));
        signature
    }

    /// Returns the RFC 8032 seed.
    pub fn expose_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }
}

impl PublicKey {
    /// Verifies that `signature` signs `digest` under this key.
    pub fn verify(&self, digest: &Digest, signature: &Signature) -> Result<(), InvalidSignature> {
        if self.is_small_order() {
            return Err(InvalidSignature);
        }
        if is_cached(&(*self, *digest, *signature)) {
            return Ok(());
        }
        VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), &digest.0))
            .map(|()| cache_signature((*self, *digest, *signature)))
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
pub struct SignatureBatch {
    verifier: batch::Verifier,
    is_nonempty: bool,
    has_small_order_key: bool,
}

impl SignatureBatch {
    /// Creates an empty batch, which is valid.
    pub fn new() -> Self {
        Self::default()
    }

    /// Queues one signature.
    pub fn add(&mut self, public_key: &PublicKey, digest: &Digest, signature: &Signature) {
        self.has_small_order_key |= public_key.is_small_order();
        if !is_cached(&(*public_key, *digest, *signature)) {
            self.is_nonempty = true;
            self.verifier.queue((VerificationKeyBytes::from(public_key.0), signature.0.into(), &digest.0));
        }
    }

    /// Succeeds exactly when [`PublicKey::verify`] accepts every queued signature. Signers must not be able
    /// to predict `rng`.
    pub fn verify(self, rng: &mut impl CryptoRng) -> Result<(), InvalidSignature> {
        if self.has_small_order_key {
            return Err(InvalidSignature);
        }
        if !self.is_nonempty {
            return Ok(());
        }
        self.verifier.verify(rng).map_err(|_| InvalidSignature)
    }
}
