//! The verification equation `8·(Σ z·R + Σ z·k·A − (Σ z·s)·B) = 0`, with a random weight `z` for each signature.

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use rand::CryptoRng;
use vireo_kernel::Backend as Kernel;
use vireo_kernel::curve::{Encoding, Integer, Point};

use super::key_cache::KeyCache;
use super::{SignedDigest, encode_signed_message, hash_message};
use crate::backend::get_kernel;
use crate::field::FieldElement;
use crate::group::generate_weight;

/// Under more keys than this, doublings are too small a part of a batch for [`KeyCache`] to gain.
const MAX_SPLIT_KEY_COUNT: usize = 20;

/// Returns whether `entry` satisfies ZIP-215.
pub(super) fn verify_single(entry @ (key, digest, signature): &SignedDigest) -> bool {
    match get_kernel() {
        Some(kernel) => {
            Equation::new(&mut [entry], Vec::new()).is_some_and(|equation| equation.is_satisfied(kernel))
        }
        None => ed25519_zebra::VerificationKey::try_from(key.0)
            .and_then(|key| key.verify(&signature.0.into(), &encode_signed_message(digest)))
            .is_ok(),
    }
}

/// Returns whether all of `entries` satisfy ZIP-215.
pub(super) fn verify_batch(entries: &[SignedDigest], rng: &mut dyn CryptoRng) -> bool {
    if entries.len() < 2 {
        return entries.iter().all(verify_single);
    }
    let Some(kernel) = get_kernel() else {
        let mut verifier = ed25519_zebra::batch::Verifier::new();
        for (key, digest, signature) in entries {
            verifier.queue((key.0.into(), signature.0.into(), &encode_signed_message(digest)));
        }
        return verifier.verify(rng).is_ok();
    };
    let weights = (1..entries.len()).map(|_| generate_weight(rng)).collect();
    Equation::new(&mut Vec::from_iter(entries), weights).is_some_and(|equation| equation.is_satisfied(kernel))
}

struct Equation {
    /// `R` of each signature.
    nonce_points: Vec<Encoding>,
    /// The weight of each signature but the first. That one has the weight 1, which only scales the equation.
    weights: Vec<Integer>,
    /// Each distinct public key, and the base point.
    keys: Vec<Encoding>,
    key_scalars: Vec<Integer>,
}

impl Equation {
    /// Returns `None` if a signature's `s` is not below the group order.
    fn new(entries: &mut [&SignedDigest], weights: Vec<Integer>) -> Option<Self> {
        let [mut nonce_points, mut keys] = [(); 2].map(|()| Vec::with_capacity(entries.len() + 1));
        let (mut key_scalars, mut response_sum) = (Vec::with_capacity(entries.len() + 1), FieldElement::ZERO);
        entries.sort_unstable_by_key(|(key, ..)| key);
        for group in entries.chunk_by(|left, right| left.0 == right.0) {
            let mut challenge_sum = FieldElement::ZERO;
            for (key, digest, signature) in group {
                let halves = signature.0.as_chunks().0;
                let weight_index = nonce_points.len().checked_sub(1);
                let weight = weight_index
                    .map_or(FieldElement::ONE, |index| FieldElement::from_integer(weights[index]));
                challenge_sum += weight * hash_message(&[&halves[0], &key.0], digest);
                response_sum += weight * FieldElement::decode(&halves[1])?;
                nonce_points.push(halves[0]);
            }
            keys.push(group[0].0.0);
            key_scalars.push(challenge_sum.to_integer());
        }
        keys.push(ED25519_BASEPOINT_COMPRESSED.0);
        // `decode` took each `s` as a Montgomery form, so the sum's Montgomery form is the integer.
        key_scalars.push((-response_sum).to_montgomery());
        Some(Self { nonce_points, weights, keys, key_scalars })
    }

    fn is_satisfied(&self, kernel: Kernel) -> bool {
        let sum = if self.keys.len() <= MAX_SPLIT_KEY_COUNT {
            KeyCache::with_current(|cache| self.sum_with_split_scalars(kernel, cache))
        } else {
            self.sum_with_whole_scalars(kernel)
        };
        sum.is_some_and(|sum| sum.has_small_order())
    }

    fn sum_with_whole_scalars(&self, kernel: Kernel) -> Option<Point> {
        let points = kernel.decode_edwards(&[&self.nonce_points[..], &self.keys].concat())?;
        let (nonce_points, key_points) = points.split_at(self.nonce_points.len());
        Some(self.sum_terms(
            kernel,
            nonce_points,
            self.key_scalars.iter().copied().zip(key_points.iter().copied()),
        ))
    }

    /// Splits each key's scalar into halves, which are as long as the weights, or into quarters if there are no weights.
    fn sum_with_split_scalars(&self, kernel: Kernel, cache: &mut KeyCache) -> Option<Point> {
        let missing_keys = cache.reserve_missing(&self.keys);
        let mut points = kernel.decode_edwards(&[&self.nonce_points[..], &missing_keys].concat())?;
        let (nonce_points, missing_points) = points.split_at_mut(self.nonce_points.len());
        cache.insert_keys(kernel, &missing_keys, missing_points);

        let word_count = if self.weights.is_empty() { 1 } else { 2 };
        let key_terms = self.keys.iter().zip(&self.key_scalars).flat_map(|(key, scalar)| {
            scalar.chunks(word_count).zip(cache.get_multiples(key).iter().step_by(word_count)).map(
                |(words, &point)| {
                    (std::array::from_fn(|index| words.get(index).copied().unwrap_or(0)), point)
                },
            )
        });
        Some(self.sum_terms(kernel, nonce_points, key_terms))
    }

    fn sum_terms(
        &self,
        kernel: Kernel,
        nonce_points: &[Point],
        key_terms: impl Iterator<Item = (Integer, Point)>,
    ) -> Point {
        let nonce_terms = self.weights.iter().copied().zip(nonce_points[1..].iter().copied());
        nonce_points[0] + kernel.combine_public(&mut key_terms.chain(nonce_terms))
    }
}
