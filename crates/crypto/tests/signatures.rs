//! Ed25519 signatures, alone and in batches.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::SeedableRng;
use rand::rngs::ChaCha20Rng;
use sha2::{Digest as _, Sha512};
use vireo_crypto::{Digest, PublicKey, Secret, Signature, SignatureBatch, SigningKey, hash};

type Item = (PublicKey, Digest, Signature);

fn create_item(index: u8) -> Item {
    let key = SigningKey::from_secret(&Secret::from_bytes([index % 3; 32]));
    let digest = hash("message", &index);
    (key.get_public_key(), digest, key.sign(&digest))
}

fn is_batch_valid(items: &[Item]) -> bool {
    let mut batch = SignatureBatch::new();
    for (public_key, digest, signature) in items {
        batch.add(public_key, digest, signature);
    }
    batch.verify(&mut ChaCha20Rng::seed_from_u64(1)).is_ok()
}

/// Returns whether `item` is valid, and asserts that batch verification agrees.
fn is_valid(item: Item) -> bool {
    let is_valid = item.0.verify(&item.1, &item.2).is_ok();
    assert_eq!(is_batch_valid(&[item]), is_valid);
    assert_eq!(is_batch_valid(&[create_item(0), item, create_item(1), create_item(3)]), is_valid);
    is_valid
}

fn encode_signature(nonce_point: EdwardsPoint, response: Scalar) -> Signature {
    Signature([nonce_point.compress().0, response.to_bytes()].as_flattened().try_into().unwrap())
}

#[test]
fn refuses_any_changed_byte() {
    let item = create_item(0);
    assert!(is_valid(item));
    assert!(is_batch_valid(&[]));
    for offset in 0..128 {
        let (mut public_key, mut digest, mut signature) = item;
        *public_key.0.iter_mut().chain(&mut digest.0).chain(&mut signature.0).nth(offset).unwrap() ^= 0x80;
        assert!(!is_valid((public_key, digest, signature)), "offset {offset}");
    }
}

#[test]
fn refuses_a_response_that_is_not_reduced() {
    let mut item = create_item(0);
    let mut carry = 1;
    for (byte, addend) in item.2.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(addend);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    assert!(!is_valid(item));
}

#[test]
fn refuses_errors_that_cancel() {
    let items = [Scalar::ONE, -Scalar::ONE].map(|error| {
        let mut item = create_item(0);
        let response = item.2.0.last_chunk_mut().unwrap();
        *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        item
    });
    assert!(!is_batch_valid(&[items[0], items[1], create_item(1), create_item(2)]));
}

#[test]
fn refuses_every_encoding_of_a_small_order_key() {
    // The cofactored equation holds for this signature under any small-order key.
    let signature = encode_signature(EdwardsPoint::mul_base(&Scalar::ONE), Scalar::ONE);
    let non_canonical =
        [0xed, 0xee].map(|low| std::array::from_fn(|index| if index == 0 { low } else { 0xff }));
    for mut bytes in EIGHT_TORSION.map(|point| point.compress().0).into_iter().chain(non_canonical) {
        for _ in 0..2 {
            bytes[31] ^= 0x80;
            assert!(!is_valid((PublicKey(bytes), Digest::default(), signature)));
        }
    }
}

#[test]
fn accepts_torsion_components_as_zip_215_requires() {
    let (secret, nonce, digest) = (Scalar::from(5u8), Scalar::from(9u8), Digest([3; 32]));
    for key_torsion in EIGHT_TORSION {
        for nonce_torsion in EIGHT_TORSION {
            let public_key = PublicKey((EdwardsPoint::mul_base(&secret) + key_torsion).compress().0);
            let nonce_point = EdwardsPoint::mul_base(&nonce) + nonce_torsion;
            let input = [nonce_point.compress().0, public_key.0, digest.0];
            let challenge = Scalar::from_hash(Sha512::new_with_prefix(input.as_flattened()));
            assert!(is_valid((
                public_key,
                digest,
                encode_signature(nonce_point, nonce + challenge * secret)
            )));
        }
    }
}

#[test]
fn signing_matches_the_zebra_library() {
    for index in 0..200u8 {
        let (seed, digest) = (hash("seed", &index).0, hash("message", &index));
        let (key, expected) =
            (SigningKey::from_secret(&Secret::from_bytes(seed)), ed25519_zebra::SigningKey::from(seed));
        assert_eq!(key.get_public_key().0, <[u8; 32]>::from(expected.verification_key()));
        assert_eq!(key.sign(&digest).0, expected.sign(&digest.0).to_bytes());
    }
}

#[test]
fn signatures_verify_in_the_frost_library() {
    let (public_key, digest, signature) = create_item(0);
    let key = frost_ed25519::VerifyingKey::deserialize(&public_key.0).unwrap();
    assert_eq!(key.verify(&digest.0, &frost_ed25519::Signature::deserialize(&signature.0).unwrap()), Ok(()));
}

#[test]
fn signing_key_exposes_its_seed_only_on_request() {
    let key = SigningKey::from_secret(&Secret::from_bytes([9; 32]));
    assert_eq!(key.expose_seed(), [9; 32]);
    assert_eq!(format!("{key:?}"), "SigningKey(<redacted>)");
}
