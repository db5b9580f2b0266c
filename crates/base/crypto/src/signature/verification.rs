//! The verification equation `8·(Σ z·R + Σ z·k·A − (Σ z·s)·B) = 0`, with a random weight `z` for each signature.

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use rand::CryptoRng;
use vireo_kernel::Backend as Kernel;
use vireo_kernel::curve::{Encoding, Format, Integer, Point};

use super::key_cache::{KeyCache, compute_multiples, split_term};
use super::{SignedDigest, encode_signed_message, hash_message};
use crate::backend::get_kernel;
use crate::field::FieldElement;
use crate::group::generate_weight;

/// The most keys that one batch adds to the [`KeyCache`]. An entry costs as much as about three uses of it gain, so this
/// bounds the loss if keys do not recur.
const MAX_NEW_KEY_COUNT: usize = 16;

/// Returns whether `entry` satisfies ZIP-215.
pub(super) fn verify_single(entry @ (key, digest, signature, _): &SignedDigest) -> bool {
    match get_kernel() {
        Some(kernel) => Equation::new(&mut [entry], Vec::new())
            .is_some_and(|equation| equation.is_satisfied(kernel, &ExtraTerms::NONE)),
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
        for (key, digest, signature, _) in entries {
            verifier.queue((key.0.into(), signature.0.into(), &encode_signed_message(digest)));
        }
        return verifier.verify(rng).is_ok();
    };
    verify_with_terms(kernel, entries, &ExtraTerms::NONE, rng)
}

/// A sum of ristretto255 elements that joins the equation: `<weights, points> − target`.
///
/// Each weight must be random, so that no term can cancel the error of a signature. The cofactor removes only the
/// torsion by which the representatives of one element differ.
pub(crate) struct ExtraTerms<'a> {
    pub weights: &'a [Integer],
    pub points: &'a [crate::Point],
    /// It enters the sum in constant time.
    pub target: Option<Point>,
}

impl ExtraTerms<'_> {
    const NONE: Self = Self { weights: &[], points: &[], target: None };
}

pub(super) fn verify_with_terms(
    kernel: Kernel,
    entries: &[SignedDigest],
    extra_terms: &ExtraTerms,
    rng: &mut dyn CryptoRng,
) -> bool {
    let weights = (1..entries.len()).map(|_| generate_weight(rng)).collect();
    Equation::new(&mut Vec::from_iter(entries), weights)
        .is_some_and(|equation| equation.is_satisfied(kernel, extra_terms))
}

struct Equation {
    /// `R` of each signature.
    nonce_points: Vec<Encoding>,
    /// The hint of each of `nonce_points`, up to the last that has one.
    hints: Vec<Encoding>,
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
        let mut hints = Vec::new();
        entries.sort_unstable_by_key(|(key, ..)| key);
        for group in entries.chunk_by(|left, right| left.0 == right.0) {
            let mut challenge_sum = FieldElement::ZERO;
            for (key, digest, signature, hint) in group {
                let halves = signature.0.as_chunks().0;
                let weight_index = nonce_points.len().checked_sub(1);
                let weight = weight_index
                    .map_or(FieldElement::ONE, |index| FieldElement::from_integer(weights[index]));
                challenge_sum += weight * hash_message(&[&halves[0], &key.0], digest);
                response_sum += weight * FieldElement::decode(&halves[1])?;
                if let Some(hint) = hint {
                    hints.resize(nonce_points.len(), Encoding::default());
                    hints.push(hint.0);
                }
                nonce_points.push(halves[0]);
            }
            keys.push(group[0].0.0);
            key_scalars.push(challenge_sum.to_integer());
        }
        keys.push(ED25519_BASEPOINT_COMPRESSED.0);
        // `decode` took each `s` as a Montgomery form, so the sum's Montgomery form is the integer.
        key_scalars.push((-response_sum).to_montgomery());
        Some(Self { nonce_points, hints, weights, keys, key_scalars })
    }

    fn is_satisfied(&self, kernel: Kernel, extra_terms: &ExtraTerms) -> bool {
        let Some(Terms { nonce_points, key_terms }) = self.list_terms(kernel) else { return false };
        let nonce_terms = self.weights.iter().copied().zip(nonce_points.iter().copied().skip(1));
        let extra_points = extra_terms.points.iter().map(|point| point.to_kernel());
        let mut terms = key_terms
            .into_iter()
            .chain(nonce_terms)
            .chain(extra_terms.weights.iter().copied().zip(extra_points));
        let sum =
            nonce_points.iter().take(1).fold(kernel.combine_public(&mut terms), |sum, &point| sum + point);
        extra_terms.target.map_or(sum, |target| sum - target).has_small_order()
    }

    /// Splits the scalar of each cached key into halves, which are as long as the weights, or into quarters if there are
    /// no weights. Returns `None` if a point is not on the curve.
    fn list_terms(&self, kernel: Kernel) -> Option<Terms> {
        let step = if self.weights.is_empty() { 1 } else { 2 };
        let mut key_terms = Vec::with_capacity(4 / step * self.keys.len());
        let (mut encodings, mut missing_scalars) = (self.nonce_points.clone(), Vec::new());
        let mut cache = KeyCache::lock();
        for (key, scalar) in self.keys.iter().zip(&self.key_scalars) {
            if let Some(multiples) = cache.find_multiples(key) {
                key_terms.extend(split_term(scalar, &multiples, step));
            } else {
                encodings.push(*key);
                missing_scalars.push(*scalar);
            }
        }
        drop(cache);

        let mut nonce_points = kernel.decode_points(Format::Edwards, &encodings, &self.hints)?;
        let mut missing_points = nonce_points.split_off(self.nonce_points.len());
        let new_count = missing_points.len().min(MAX_NEW_KEY_COUNT);
        let (missing_keys, entries) =
            (&encodings[nonce_points.len()..], compute_multiples(kernel, &mut missing_points[..new_count]));
        for ((key, scalar), multiples) in missing_keys.iter().zip(&missing_scalars).zip(entries) {
            key_terms.extend(split_term(scalar, &multiples, step));
            KeyCache::lock().insert(*key, multiples);
        }
        key_terms.extend(missing_scalars.into_iter().zip(missing_points).skip(new_count));
        Some(Terms { nonce_points, key_terms })
    }
}

/// The decoded points of an [`Equation`].
struct Terms {
    nonce_points: Vec<Point>,
    key_terms: Vec<(Integer, Point)>,
}
