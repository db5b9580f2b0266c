//! Ed25519 signatures, alone and in batches.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};
use sha2::{Digest as _, Sha512};
use vireo_crypto::{
    Backend, Digest, PublicKey, Secret, Signature, SignatureBatch, SigningKey, compute_signature_hints,
    encode_signed_message, hash, sign_all,
};

type Item = (PublicKey, Digest, Signature);

fn create_item(index: u8) -> Item {
    let key = SigningKey::from_secret(&Secret::from_bytes([index % 3; 32]));
    let digest = hash("message", &index);
    (key.get_public_key(), digest, key.sign(&digest))
}

/// Returns the result of `operation`, and asserts that every backend agrees.
fn compare_backends<T: PartialEq + std::fmt::Debug>(operation: impl Fn() -> T) -> T {
    let expected = Backend::Library.run_operation(&operation);
    for kernel in vireo_kernel::Backend::list_available() {
        assert_eq!(Backend::Kernel(kernel).run_operation(&operation), expected, "{kernel:?}");
    }
    expected
}

fn is_batch_valid(items: &[Item]) -> bool {
    compare_backends(|| {
        let [mut plain, mut hinted, mut committee] = [(); 3].map(|()| SignatureBatch::new());
        let hints = compute_signature_hints(items.iter().map(|item| item.2));
        for ((public_key, digest, signature), hint) in items.iter().zip(hints) {
            plain.add(public_key, digest, signature);
            hinted.add_with_hint(public_key, digest, signature, Some(hint));
            committee.add_of_committee_member(public_key, digest, signature);
        }
        let results =
            [plain, hinted, committee].map(|batch| batch.verify(&mut ChaCha20Rng::seed_from_u64(1)));
        assert_eq!(results, [results[0]; 3]);
        results[0].is_ok()
    })
}

/// Returns whether `item` is valid, and asserts that batch verification agrees.
fn is_valid(item: Item) -> bool {
    let is_valid = compare_backends(|| item.0.verify(&item.1, &item.2).is_ok());
    assert_eq!(is_batch_valid(&[item]), is_valid);
    let large_batch: Vec<_> = (0..4).map(create_item).chain([item]).chain((4..10).map(create_item)).collect();
    assert_eq!(is_batch_valid(&large_batch), is_valid);
    is_valid
}

fn encode_signature(nonce_point: EdwardsPoint, response: Scalar) -> Signature {
    Signature([nonce_point.compress().0, response.to_bytes()].as_flattened().try_into().unwrap())
}

#[test]
fn sign_with_the_same_bytes_on_every_backend() {
    for count in (0..=18).chain([300]) {
        let items: Vec<Item> = compare_backends(|| {
            let rng = &mut ChaCha20Rng::seed_from_u64(count);
            let keys: Vec<_> = (0..count).map(|_| SigningKey::generate(rng)).collect();
            let requests: Vec<_> = keys.iter().map(|key| (key, Digest(rng.random()))).collect();
            let signed = requests.iter().zip(sign_all(&requests));
            signed.map(|((key, digest), signature)| (key.get_public_key(), *digest, signature)).collect()
        });
        assert_eq!(items.len() as u64, count);
        assert!(is_batch_valid(&items));
    }
}

#[test]
fn verify_under_cached_and_new_keys() {
    let (rng, digest) = (&mut ChaCha20Rng::seed_from_u64(4), Digest([1; 32]));
    let keys = (0..1_200).map(|_| SigningKey::generate(rng));
    let items: Vec<Item> = keys.map(|key| (key.get_public_key(), digest, key.sign(&digest))).collect();
    for window in items.windows(12).step_by(7) {
        assert!(!is_batch_valid(&[window[0], (window[11].0, digest, window[10].2)]));
        assert!(is_batch_valid(window));
    }
}

#[test]
fn verify_under_more_keys_than_the_cache_holds() {
    // The cache holds two generations of 4,096 keys, and a batch adds up to 16.
    let (rng, digest) = (&mut ChaCha20Rng::seed_from_u64(6), Digest([1; 32]));
    let keys = (0..9_000).map(|_| SigningKey::generate(rng));
    let items: Vec<Item> = keys.map(|key| (key.get_public_key(), digest, key.sign(&digest))).collect();
    let chunks = Vec::from_iter(items.chunks(15));
    // The second pass uses keys of the current generation, of the previous one, and evicted ones.
    for chunk in chunks.iter().chain(chunks.iter().rev().step_by(10)) {
        let mut batch = SignatureBatch::new();
        chunk.iter().for_each(|(public_key, digest, signature)| batch.add(public_key, digest, signature));
        assert_eq!(batch.verify(rng), Ok(()));
        assert!(chunk[0].0.verify(&digest, &chunk[1].2).is_err());
    }
}

#[test]
fn verify_under_more_new_keys_than_one_batch_caches() {
    let (rng, digest) = (&mut ChaCha20Rng::seed_from_u64(5), Digest([1; 32]));
    for forged_index in (0..300).step_by(37).map(Some).chain([None]) {
        let keys = (0..300).map(|_| SigningKey::generate(rng));
        let mut items: Vec<Item> =
            keys.map(|key| (key.get_public_key(), digest, key.sign(&digest))).collect();
        forged_index.into_iter().for_each(|index| items[index].1 = Digest([2; 32]));
        assert_eq!(is_batch_valid(&items), forged_index.is_none());
    }
}

#[test]
fn verify_under_the_base_point_as_a_key() {
    let (public_key, digest) =
        (PublicKey(EdwardsPoint::mul_base(&Scalar::ONE).compress().0), Digest([2; 32]));
    let response = Scalar::ONE + compute_challenge(&public_key.0, &public_key, &digest);
    for (error, expected) in [(Scalar::ZERO, true), (Scalar::ONE, false)] {
        let signature = encode_signature(EdwardsPoint::mul_base(&Scalar::ONE), response + error);
        assert_eq!(is_valid((public_key, digest, signature)), expected);
    }
}

#[test]
fn refuse_any_changed_byte() {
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
fn refuse_a_response_that_is_not_reduced() {
    let mut item = create_item(0);
    let mut carry = 1;
    for (byte, addend) in item.2.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(addend);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    assert!(!is_valid(item));
}

#[test]
fn refuse_errors_that_cancel() {
    let items = [Scalar::ONE, -Scalar::ONE].map(|error| {
        let mut item = create_item(0);
        let response = item.2.0.last_chunk_mut().unwrap();
        *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        item
    });
    assert!(!is_batch_valid(&items));
    assert!(!is_batch_valid(&(1..10).map(create_item).chain(items).collect::<Vec<_>>()));
}

#[test]
fn refuse_every_encoding_of_a_small_order_key() {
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
fn accept_torsion_components_as_zip_215_requires() {
    let (secret, nonce, digest) = (Scalar::from(5u8), Scalar::from(9u8), Digest([3; 32]));
    for key_torsion in EIGHT_TORSION {
        for nonce_torsion in EIGHT_TORSION {
            let public_key = PublicKey((EdwardsPoint::mul_base(&secret) + key_torsion).compress().0);
            let nonce_point = EdwardsPoint::mul_base(&nonce) + nonce_torsion;
            let input = [&nonce_point.compress().0[..], &public_key.0, b"\x05vireo", &digest.0];
            let challenge = Scalar::from_hash(Sha512::new_with_prefix(input.concat()));
            assert!(is_valid((
                public_key,
                digest,
                encode_signature(nonce_point, nonce + challenge * secret)
            )));
        }
    }
}

fn compute_challenge(nonce: &[u8; 32], public_key: &PublicKey, digest: &Digest) -> Scalar {
    let input = [&nonce[..], &public_key.0, &encode_signed_message(digest)];
    Scalar::from_hash(Sha512::new_with_prefix(input.concat()))
}

/// Applies ZIP-215 and the rule on small orders directly, with the group operations of curve25519-dalek.
fn verify_with_reference((public_key, digest, signature): Item) -> Option<()> {
    let [nonce, response] = signature.0.as_chunks().0 else { unreachable!() };
    let key_point = CompressedEdwardsY(public_key.0).decompress().filter(|point| !point.is_small_order())?;
    let residue = EdwardsPoint::mul_base(&Scalar::from_canonical_bytes(*response).into_option()?)
        - CompressedEdwardsY(*nonce).decompress()?
        - compute_challenge(nonce, &public_key, &digest) * key_point;
    residue.is_small_order().then_some(())
}

/// Nodes batch differently, so they diverge unless a result is independent of the batch's size and order.
#[test]
fn agree_with_the_reference_on_unusual_encodings_at_any_index_of_a_batch() {
    let rng = &mut ChaCha20Rng::seed_from_u64(2);
    let valid_items: Vec<_> = (0..=u8::MAX).map(create_item).collect();
    let mut encodings = EIGHT_TORSION.map(|point| point.compress().0).to_vec();
    for low_byte in 0..19 {
        encodings.push(std::array::from_fn(|index| if index == 0 { low_byte } else { 0 }));
        encodings.push(std::array::from_fn(|index| if index == 0 { 0xed + low_byte } else { 0xff }));
    }
    let mut result_counts = [0; 2];
    for (mut encoding, sign_bit) in encodings.into_iter().flat_map(|bytes| [(bytes, 0), (bytes, 0x80)]) {
        encoding[31] ^= sign_bit;
        let [secret, nonce] = [(); 2].map(|()| Scalar::random(rng));
        let [key_bytes, nonce_bytes] = [secret, nonce].map(|scalar| {
            (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[rng.random_range(0..8)]).compress().0
        });
        for (key_bytes, nonce_bytes, nonce) in [
            (key_bytes, nonce_bytes, nonce),
            (key_bytes, encoding, Scalar::ZERO),
            (encoding, nonce_bytes, nonce),
        ] {
            let (public_key, digest) = (PublicKey(key_bytes), Digest(rng.random()));
            let response = nonce + compute_challenge(&nonce_bytes, &public_key, &digest) * secret;
            let signature = Signature([nonce_bytes, response.to_bytes()].as_flattened().try_into().unwrap());
            let item = (public_key, digest, signature);
            let expected = verify_with_reference(item).is_some();
            result_counts[usize::from(expected)] += 1;
            assert_eq!(is_valid(item), expected, "{item:?}");
            for other_count in [1, 3, 4, 7, 8, 16, rng.random_range(17..=valid_items.len())] {
                let mut items = valid_items[..other_count].to_vec();
                items.insert(rng.random_range(0..=other_count), item);
                assert_eq!(is_batch_valid(&items), expected, "{item:?} among {other_count}");
            }
        }
    }
    assert!(result_counts.iter().all(|&count| count > 100), "{result_counts:?}");
}

#[test]
fn verify_signatures_with_the_frost_library() {
    let (public_key, digest, signature) = create_item(0);
    let key = frost_ed25519::VerifyingKey::deserialize(&public_key.0).unwrap();
    assert_eq!(
        key.verify(
            &encode_signed_message(&digest),
            &frost_ed25519::Signature::deserialize(&signature.0).unwrap()
        ),
        Ok(())
    );
}

#[test]
fn expose_the_seed_of_a_signing_key_only_on_request() {
    let key = SigningKey::from_secret(&Secret::from_bytes([9; 32]));
    assert_eq!(key.expose_seed(), [9; 32]);
    assert_eq!(format!("{key:?}"), "SigningKey(<redacted>)");
}

/// A round verifies several batches of 512 instructions together, so the libraries use their widest windows.
#[test]
fn agree_with_the_reference_in_batches_of_thousands() {
    let rng = &mut ChaCha20Rng::seed_from_u64(3);
    let create_torsion_item = |rng: &mut ChaCha20Rng| {
        let [secret, mut nonce] = [(); 2].map(|()| Scalar::random(rng));
        if rng.random_bool(0.1) {
            nonce = Scalar::ZERO;
        }
        let [key_bytes, nonce_bytes] = [secret, nonce].map(|scalar| {
            (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[rng.random_range(0..8)]).compress().0
        });
        let (public_key, digest) = (PublicKey(key_bytes), Digest(rng.random()));
        let response = nonce + compute_challenge(&nonce_bytes, &public_key, &digest) * secret;
        (public_key, digest, Signature([nonce_bytes, response.to_bytes()].as_flattened().try_into().unwrap()))
    };
    let valid_items: Vec<Item> = (0..8_200usize)
        .map(|index| if index % 2 == 0 { create_torsion_item(rng) } else { create_item(index as u8) })
        .collect();
    for item_count in (1..70).chain([127, 128, 129, 511, 512, 513, 1_023, 1_024, 1_025, 2_049, 4_097, 8_200])
    {
        let items = &valid_items[..item_count];
        assert!(is_batch_valid(items), "item_count {item_count}");
        for index in [0, item_count - 1, rng.random_range(0..item_count), rng.random_range(0..item_count)] {
            let mut items = items.to_vec();
            let (public_key, digest, signature) = &mut items[index];
            let mut bytes = public_key.0.iter_mut().chain(&mut digest.0).chain(&mut signature.0);
            *bytes.nth(rng.random_range(0..128)).unwrap() ^= 1 << rng.random_range(0..8);
            assert_eq!(is_batch_valid(&items), verify_with_reference(items[index]).is_some());
        }
    }
}
