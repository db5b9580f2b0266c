//! Private keys, and signing by RFC 8032.

use curve25519_dalek::Scalar;
use curve25519_dalek::scalar::clamp_integer;
use rand::CryptoRng;
use sha2::{Digest as _, Sha512};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::{PublicKey, Signature, encode_signed_message, hash_message};
use crate::backend::get_kernel;
use crate::bytes::impl_redacted_debug;
use crate::field::{FieldElement, write_limbs};
use crate::group::multiply_base_point;
use crate::{Digest, Secret};

/// An Ed25519 private key. Erased on drop.
#[derive(Clone, ZeroizeOnDrop)]
pub struct SigningKey {
    seed: [u8; 32],
    scalar: FieldElement,
    nonce_prefix: [u8; 32],
    #[zeroize(skip)]
    public_key: PublicKey,
}

impl_redacted_debug!(SigningKey);

impl SigningKey {
    /// Uses the bytes of `secret` as the RFC 8032 seed.
    pub fn from_secret(secret: &Secret) -> Self {
        let seed = secret.expose_bytes();
        let expansion = Zeroizing::new(<[u8; 64]>::from(Sha512::digest(seed)));
        let halves = expansion.as_chunks().0;
        let scalar = FieldElement::from(Scalar::from_bytes_mod_order(clamp_integer(halves[0])));
        let public_key = PublicKey(match get_kernel() {
            Some(kernel) => kernel.encode_edwards(&multiply_base_point(kernel, &[scalar.to_integer()]))[0],
            None => ed25519_zebra::VerificationKeyBytes::from(&ed25519_zebra::SigningKey::from(*seed)).into(),
        });
        Self { seed: *seed, scalar, nonce_prefix: halves[1], public_key }
    }

    /// Draws a key whose secret is not kept.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_secret(&Secret::generate(rng))
    }

    /// Returns the public key, which is cached.
    pub fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Signs `digest` deterministically.
    pub fn sign(&self, digest: &Digest) -> Signature {
        sign_all(&[(self, *digest)])[0]
    }

    /// Returns the RFC 8032 seed.
    pub fn expose_seed(&self) -> [u8; 32] {
        self.seed
    }
}

/// Computes [`SigningKey::sign`] of each key and digest together, which is faster than one by one.
pub fn sign_all(requests: &[(&SigningKey, Digest)]) -> Vec<Signature> {
    let Some(kernel) = get_kernel() else {
        return requests.iter().map(|(key, digest)| sign_with_library(key, digest)).collect();
    };
    let nonces = requests.iter().map(|(key, digest)| hash_message(&[&key.nonce_prefix], digest).to_integer());
    let nonces = Zeroizing::new(Vec::from_iter(nonces));
    let nonce_points = kernel.encode_edwards(&multiply_base_point(kernel, &nonces));
    let complete_signature = |(index, (key, digest)): (usize, &(&SigningKey, Digest))| {
        let challenge = hash_message(&[&nonce_points[index], &key.public_key.0], digest);
        let response = FieldElement::from_integer(nonces[index]) + challenge * key.scalar;
        let mut signature = Signature([0; _]);
        signature
            .0
            .copy_from_slice([nonce_points[index], write_limbs(&response.to_integer())].as_flattened());
        signature
    };
    requests.iter().enumerate().map(complete_signature).collect()
}

fn sign_with_library(key: &SigningKey, digest: &Digest) -> Signature {
    let key = Zeroizing::new(ed25519_zebra::SigningKey::from(key.seed));
    Signature(key.sign(&encode_signed_message(digest)).into())
}
