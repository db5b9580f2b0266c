//! Verifies a few signatures of committee members one by one, with a table for each key.
//!
//! If `s·B − k·A` has the encoding `R`, the equation holds without the cofactor, and so with it. That needs no weights, no
//! square root and few doublings. Any other outcome decides nothing, and the general equation is checked instead.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use vireo_kernel::Backend as Kernel;
use vireo_kernel::curve::{Encoding, Integer, PublicCombTable};

use super::{MESSAGE_PREFIX, PublicKey, Signature, SignedDigest, hash_parts};
use crate::backend::get_kernel;
use crate::field::FieldElement;

/// From this many signatures on, the general equation is as fast.
pub(super) const MAX_SIGNATURE_COUNT: usize = 64;

/// The tables take at most 8 MiB. A network with 12 venues has 100 keys that sign certificates.
const MAX_TABLE_COUNT: usize = 256;

/// Returns `None` if `key` is not on the curve. A table is a function of its key alone, so the cache affects no result.
fn get_table(kernel: Kernel, key: &Encoding) -> Option<Arc<PublicCombTable>> {
    static TABLES: LazyLock<Mutex<HashMap<Encoding, Arc<PublicCombTable>>>> = LazyLock::new(Mutex::default);
    let lock_tables = || TABLES.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(table) = lock_tables().get(key) {
        return Some(table.clone());
    }
    let table = Arc::new(PublicCombTable::new(kernel, kernel.decode_edwards(&[*key])?[0]));
    let mut tables = lock_tables();
    if tables.len() == MAX_TABLE_COUNT {
        tables.clear();
    }
    tables.insert(*key, table.clone());
    Some(table)
}

/// Returns an odd integer that is congruent to `scalar`, which is below the group order.
fn make_odd(mut scalar: Integer) -> Integer {
    if scalar[0].is_multiple_of(2) {
        let mut carry = false;
        for (word, order_word) in scalar.iter_mut().zip(FieldElement::MODULUS) {
            (*word, carry) = word.carrying_add(order_word, carry);
        }
    }
    scalar
}

/// Returns `true` only if all of `entries` satisfy ZIP-215, and always if RFC 8032 made them.
pub(super) fn is_exactly_valid(kernel: Kernel, entries: &[SignedDigest]) -> bool {
    let entries =
        entries.iter().map(|(key, digest, signature, _)| (key, signature, [MESSAGE_PREFIX, &digest.0]));
    check_equations(kernel, entries)
}

/// Returns `true` only if each of `signatures`, which committee members made outside this crate, signs the RFC 8032
/// `message` under ZIP-215. `false` decides nothing.
pub fn confirm_committee_signatures(message: &[u8], signatures: &[(PublicKey, Signature)]) -> bool {
    let entries = signatures.iter().map(|(key, signature)| (key, signature, [message]));
    (1..MAX_SIGNATURE_COUNT).contains(&signatures.len())
        && !signatures.iter().any(|(key, _)| key.is_small_order())
        && get_kernel().is_some_and(|kernel| check_equations(kernel, entries))
}

/// Each of `entries` ends with the parts of its message.
fn check_equations<'a, const N: usize>(
    kernel: Kernel,
    entries: impl Iterator<Item = (&'a PublicKey, &'a Signature, [&'a [u8]; N])> + Clone,
) -> bool {
    let get_terms = |(key, signature, message): (&PublicKey, &Signature, [&[u8]; N])| {
        let halves = signature.0.as_chunks().0;
        let response = FieldElement::decode(&halves[1])?.to_montgomery();
        let challenge = (-hash_parts(&[&halves[0], &key.0], &message)).to_integer();
        Some((make_odd(response), get_table(kernel, &key.0)?, make_odd(challenge)))
    };
    let Some(terms) = entries.clone().map(get_terms).collect::<Option<Vec<_>>>() else { return false };
    let base_table =
        get_table(kernel, &ED25519_BASEPOINT_COMPRESSED.0).expect("the base point is on the curve");
    let rows = terms
        .iter()
        .map(|(response, key_table, challenge)| [(&*base_table, *response), (key_table, *challenge)]);
    let nonce_points = kernel.encode_edwards(&kernel.combine_public_pairs(&Vec::from_iter(rows)));
    nonce_points.iter().zip(entries).all(|(expected, (_, signature, _))| signature.0.starts_with(expected))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::ChaCha20Rng;

    use super::*;
    use crate::{Digest, SigningKey};

    #[test]
    fn decide_ordinary_signatures_under_more_keys_than_the_cache_holds() {
        let rng = &mut ChaCha20Rng::seed_from_u64(1);
        let keys = (0..MAX_TABLE_COUNT + 11).map(|_| SigningKey::generate(rng));
        let digest = Digest::default();
        let entries = Vec::from_iter(keys.map(|key| (key.get_public_key(), digest, key.sign(&digest), None)));
        for kernel in Kernel::list_available() {
            assert!(entries.chunks(11).all(|entries| is_exactly_valid(kernel, entries)), "{kernel:?}");
        }
    }
}
