//! Ed25519 signatures over digests, under the ZIP-215 validation rules.
//!
//! ZIP-215 makes batch and single verification agree on every input. Small-order public keys, for which
//! anyone can sign, are refused by both.

use commonware_codec::{DecodeExt, EncodeFixed};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as ed25519;
use commonware_parallel::Sequential;
use rand::CryptoRng;

use crate::bytes::impl_redacted_debug;
use crate::small_order::is_small_order_edwards;
use crate::{Digest, Secret, define_bytes};

define_bytes!(
    /// An Ed25519 public key, validated when it verifies a signature.
    pub struct PublicKey([u8; 32])
);

define_bytes!(
    /// An Ed25519 signature over [`encode_signed_message`] of a [`Digest`].
    pub struct Signature([u8; 64])
);

/// A signature does not verify, or its public key is malformed or has small order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid signature")]
pub struct InvalidSignature;

/// Separates these signatures from those that the same node key makes for TLS and for consensus.
const NAMESPACE: &[u8] = b"vireo";

/// Returns the RFC 8032 message of a signature of `digest`: the byte 5, `vireo`, and the digest.
pub fn encode_signed_message(digest: &Digest) -> Vec<u8> {
    commonware_utils::union_unique(NAMESPACE, &digest.0)
}

fn decode_bytes<T: DecodeExt<()>>(bytes: &[u8]) -> T {
    T::decode(commonware_codec::Copying(bytes)).expect("the library accepts any bytes of the right length")
}

type SignedDigest = (PublicKey, Digest, Signature);

/// The library that verifies signatures. Both accept the same signatures; `journal/signatures.md` has their costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignatureBackend {
    /// Faster with AVX-512 IFMA.
    Commonware,
    /// Faster without it.
    Zebra,
}

impl Default for SignatureBackend {
    /// Selects the backend for this CPU.
    fn default() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512vl") {
            return Self::Commonware;
        }
        Self::Zebra
    }
}

impl SignatureBackend {
    /// Fewer signatures than this are faster to verify one by one.
    fn get_min_batch_size(self) -> usize {
        match self {
            Self::Commonware => 5,
            Self::Zebra => 2,
        }
    }

    fn verify_single(self, (public_key, digest, signature): &SignedDigest) -> bool {
        match self {
            Self::Commonware => {
                let key: ed25519::VerifyingKey = decode_bytes(&public_key.0);
                key.verify(NAMESPACE, &digest.0, &decode_bytes(&signature.0))
            }
            Self::Zebra => ed25519_zebra::VerificationKey::try_from(public_key.0)
                .and_then(|key| key.verify(&signature.0.into(), &encode_signed_message(digest)))
                .is_ok(),
        }
    }

    fn verify_batch(self, entries: &[SignedDigest], rng: &mut impl CryptoRng) -> bool {
        if entries.len() < self.get_min_batch_size() {
            return entries.iter().all(|entry| self.verify_single(entry));
        }
        match self {
            Self::Commonware => {
                let decoded_entries: Vec<(ed25519::VerifyingKey, _, ed25519::Signature)> = entries
                    .iter()
                    .map(|(key, digest, signature)| {
                        (decode_bytes(&key.0), *digest, decode_bytes(&signature.0))
                    })
                    .collect();
                ed25519::VerifyingKey::verify_batch(
                    rng,
                    &decoded_entries,
                    |_, (public_key, digest, signature)| BatchEntry {
                        namespace: NAMESPACE,
                        message: &digest.0,
                        public_key,
                        signature,
                    },
                    &Sequential,
                )
            }
            Self::Zebra => {
                let mut verifier = ed25519_zebra::batch::Verifier::new();
                for (key, digest, signature) in entries {
                    verifier.queue((key.0.into(), signature.0.into(), &encode_signed_message(digest)));
                }
                verifier.verify(rng).is_ok()
            }
        }
    }
}

/// An Ed25519 private key.
#[derive(Clone)]
pub struct SigningKey(ed25519::SigningKey);

impl_redacted_debug!(SigningKey);

impl SigningKey {
    /// Uses the bytes of `secret` as the RFC 8032 seed.
    pub fn from_secret(secret: &Secret) -> Self {
        Self(decode_bytes(secret.expose_bytes()))
    }

    /// Draws a key whose secret is not kept.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_secret(&Secret::generate(rng))
    }

    /// Returns the public key, which is cached.
    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().encode_fixed())
    }

    /// Signs `digest` deterministically.
    pub fn sign(&self, digest: &Digest) -> Signature {
        Signature(self.0.sign(NAMESPACE, &digest.0).encode_fixed())
    }

    /// Returns the RFC 8032 seed.
    pub fn expose_seed(&self) -> [u8; 32] {
        self.0.encode_fixed()
    }
}

/// Computes [`SigningKey::sign`] of each key and digest together, which is faster than one by one.
pub fn sign_all(requests: &[(&SigningKey, Digest)]) -> Vec<Signature> {
    requests.iter().map(|(key, digest)| key.sign(digest)).collect()
}

impl PublicKey {
    /// Verifies that `signature` signs `digest` under this key.
    pub fn verify(&self, digest: &Digest, signature: &Signature) -> Result<(), InvalidSignature> {
        let is_valid = !self.is_small_order()
            && SignatureBackend::default().verify_single(&(*self, *digest, *signature));
        is_valid.then_some(()).ok_or(InvalidSignature)
    }

    /// Returns whether any signature can verify under this key.
    pub fn is_valid(&self) -> bool {
        !self.is_small_order() && curve25519_dalek::edwards::CompressedEdwardsY(self.0).decompress().is_some()
    }

    /// Returns whether anyone can sign for this key.
    fn is_small_order(&self) -> bool {
        is_small_order_edwards(self.0)
    }
}

/// Verifies many signatures with one multiscalar multiplication. Signatures under one key share a term.
#[derive(Default)]
pub struct SignatureBatch {
    backend: SignatureBackend,
    entries: Vec<SignedDigest>,
    has_small_order_key: bool,
}

impl SignatureBatch {
    /// Creates an empty batch, which is valid.
    pub fn new() -> Self {
        Self::default()
    }

    /// Creates an empty batch that uses `backend` on any CPU, in order to compare the backends.
    pub fn with_backend(backend: SignatureBackend) -> Self {
        Self { backend, ..Self::default() }
    }

    /// Queues one signature.
    pub fn add(&mut self, public_key: &PublicKey, digest: &Digest, signature: &Signature) {
        self.has_small_order_key |= public_key.is_small_order();
        self.entries.push((*public_key, *digest, *signature));
    }

    /// Succeeds exactly when [`PublicKey::verify`] accepts every queued signature. Signers must not be able
    /// to predict `rng`.
    pub fn verify(self, rng: &mut impl CryptoRng) -> Result<(), InvalidSignature> {
        let is_valid = !self.has_small_order_key && self.backend.verify_batch(&self.entries, rng);
        is_valid.then_some(()).ok_or(InvalidSignature)
    }
}
