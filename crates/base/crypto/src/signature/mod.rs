//! Ed25519 signatures over digests, under the ZIP-215 validation rules.
//!
//! ZIP-215 makes batch and single verification agree on every input. Small-order public keys, for which
//! anyone can sign, are refused by both.

mod committee;
mod key_cache;
mod signing;
mod verification;

use rand::CryptoRng;
use sha2::{Digest as _, Sha512};
use zeroize::Zeroizing;

pub use self::committee::confirm_committee_signatures;
pub use self::signing::{SigningKey, sign_all};
pub(crate) use self::verification::ExtraTerms;
use self::verification::{verify_batch, verify_single};
use crate::backend::get_kernel;
use crate::field::FieldElement;
use crate::small_order::is_small_order_edwards;
use crate::{DecodingHint, Digest, HintTable, define_bytes};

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
const MESSAGE_PREFIX: &[u8] = b"\x05vireo";

/// Returns the RFC 8032 message of a signature of `digest`: the byte 5, `vireo`, and the digest.
pub fn encode_signed_message(digest: &Digest) -> Vec<u8> {
    [MESSAGE_PREFIX, &digest.0].concat()
}

/// Hashes `prefixes` and the message of `digest` to a nonce or a challenge.
fn hash_message(prefixes: &[&[u8; 32]], digest: &Digest) -> FieldElement {
    hash_parts(prefixes, &[MESSAGE_PREFIX, &digest.0])
}

fn hash_parts(prefixes: &[&[u8; 32]], message_parts: &[&[u8]]) -> FieldElement {
    let mut hasher = Sha512::new();
    prefixes.iter().for_each(|prefix| hasher.update(prefix));
    message_parts.iter().for_each(|part| hasher.update(part));
    FieldElement::from_wide(&Zeroizing::new(hasher.finalize().into()))
}

type SignedDigest = (PublicKey, Digest, Signature, Option<DecodingHint>);

impl PublicKey {
    /// Verifies that `signature` signs `digest` under this key.
    pub fn verify(&self, digest: &Digest, signature: &Signature) -> Result<(), InvalidSignature> {
        let is_valid = !self.is_small_order() && verify_single(&(*self, *digest, *signature, None));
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
    entries: Vec<SignedDigest>,
    has_small_order_key: bool,
    /// How many of `entries` are under the key of a committee member.
    committee_count: usize,
}

impl SignatureBatch {
    /// Creates an empty batch, which is valid.
    pub fn new() -> Self {
        Self::default()
    }

    /// Queues one signature.
    pub fn add(&mut self, public_key: &PublicKey, digest: &Digest, signature: &Signature) {
        self.add_with_hint(public_key, digest, signature, None);
    }

    /// Queues one signature under the key of a committee member. The process keeps a table of 32 KiB for such a key.
    pub fn add_of_committee_member(
        &mut self,
        public_key: &PublicKey,
        digest: &Digest,
        signature: &Signature,
    ) {
        self.committee_count += 1;
        self.add(public_key, digest, signature);
    }

    /// Queues one signature. `hint` affects only the time that verification takes.
    pub fn add_with_hint(
        &mut self,
        public_key: &PublicKey,
        digest: &Digest,
        signature: &Signature,
        hint: Option<DecodingHint>,
    ) {
        self.has_small_order_key |= public_key.is_small_order();
        self.entries.push((*public_key, *digest, *signature, hint));
    }

    /// Succeeds exactly when [`PublicKey::verify`] accepts every queued signature. Signers must not be able
    /// to predict `rng`.
    pub fn verify(self, rng: &mut impl CryptoRng) -> Result<(), InvalidSignature> {
        let has_tables = self.committee_count == self.entries.len()
            && (1..committee::MAX_SIGNATURE_COUNT).contains(&self.committee_count);
        let is_exactly_valid = || {
            get_kernel()
                .is_some_and(|kernel| has_tables && committee::is_exactly_valid(kernel, &self.entries))
        };
        let is_valid = !self.has_small_order_key && (is_exactly_valid() || verify_batch(&self.entries, rng));
        is_valid.then_some(()).ok_or(InvalidSignature)
    }

    pub(crate) fn apply_hints(&mut self, hints: &HintTable) {
        for (_, _, signature, hint) in &mut self.entries {
            *hint = hint.or_else(|| hints.find_signature_hint(*signature));
        }
    }

    /// Returns whether [`Self::verify`] succeeds and `extra_terms` sum to the identity of ristretto255.
    pub(crate) fn is_valid_with(
        &self,
        kernel: vireo_kernel::Backend,
        extra_terms: &ExtraTerms,
        rng: &mut dyn CryptoRng,
    ) -> bool {
        !self.has_small_order_key && verification::verify_with_terms(kernel, &self.entries, extra_terms, rng)
    }
}
