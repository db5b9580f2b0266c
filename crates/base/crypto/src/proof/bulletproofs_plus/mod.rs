//! The `bulletproofs-plus` scheme: library range proofs and one sigma protocol for each product.
//!
//! For each product the prover commits to the rounding remainder `E`, and shows that it knows `q`, `γ` and
//! `δ` with
//!
//! ```text
//! V_quantity = q·G + γ·H
//! 10^12·(V_cash − V_accrued) − 5·10^11·G + E = q·V_price + δ·H
//! ```
//!
//! The range proofs cover every value, each `E`, and each `(10^12 − 1)·G − E`.

#[cfg(test)]
pub(super) mod forgery;

use std::ops::Range;
use std::sync::LazyLock;

use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::rngs::ChaCha20Rng;
use rand::{CryptoRng, RngExt, SeedableRng};
use rayon::prelude::*;
use tari_bulletproofs_plus::PedersenGens;
use tari_bulletproofs_plus::commitment_opening::CommitmentOpening;
use tari_bulletproofs_plus::generators::pedersen_gens::ExtensionDegree;
use tari_bulletproofs_plus::range_parameters::RangeParameters;
use tari_bulletproofs_plus::range_proof::VerifyAction;
use tari_bulletproofs_plus::range_statement::RangeStatement;
use tari_bulletproofs_plus::range_witness::RangeWitness;
use tari_bulletproofs_plus::ristretto::RistrettoRangeProof;
use tari_merlin::Transcript;
use zeroize::Zeroizing;

use super::encoding::{ELEMENT_SIZE, ProofReader};
use super::{PRICE_SCALE, Proof, ProofError, Relation};
use crate::generators::{BLINDING_GENERATOR, VALUE_GENERATOR};
use crate::{Blinding, Digest, Opening, Point};

const VALUE_BITS: usize = 64;

/// Values in one range proof. The library's verification time per value grows above this.
const MAX_CHUNK_VALUES: usize = 8;

/// Size of `E` and the two nonce commitments.
const PRODUCT_POINTS_SIZE: usize = 3 * ELEMENT_SIZE;

/// Size of the points and the three responses.
const PRODUCT_PROOF_SIZE: usize = PRODUCT_POINTS_SIZE + 3 * ELEMENT_SIZE;

static PARAMETERS: LazyLock<RangeParameters<RistrettoPoint>> = LazyLock::new(|| {
    // The library calls the value generator `h` and the blinding generator `g`.
    let generators = PedersenGens {
        h_base: *VALUE_GENERATOR,
        h_base_compressed: VALUE_GENERATOR.compress(),
        g_base_vec: vec![BLINDING_GENERATOR],
        g_base_compressed_vec: vec![BLINDING_GENERATOR.compress()],
        extension_degree: ExtensionDegree::DefaultPedersen,
    };
    RangeParameters::init(VALUE_BITS, MAX_CHUNK_VALUES, generators).expect("both sizes are powers of two")
});

/// Splits `0..value_count` into ranges whose lengths are powers of two, as the library requires.
fn split_chunks(value_count: usize) -> Vec<Range<usize>> {
    let mut chunks = Vec::new();
    let mut start = 0;
    while start < value_count {
        let end = start + MAX_CHUNK_VALUES.min(1 << (value_count - start).ilog2());
        chunks.push(start..end);
        start = end;
    }
    chunks
}

/// Returns the size of a range proof: a tag byte, six elements, and two points for each folding round.
fn get_range_proof_size(chunk: &Range<usize>) -> usize {
    1 + ELEMENT_SIZE * (6 + 2 * (VALUE_BITS * chunk.len()).ilog2() as usize)
}

fn create_transcript(statement: &Digest, label: &'static [u8], index: usize) -> Transcript {
    let mut transcript = Transcript::new(b"vireo/bulletproofs-plus/v1");
    transcript.append_message(b"statement", &statement.0);
    transcript.append_u64(label, index as u64);
    transcript
}

fn derive_product_challenge(statement: &Digest, index: usize, encoded_points: &[u8]) -> Scalar {
    let mut transcript = create_transcript(statement, b"product", index);
    transcript.append_message(b"points", encoded_points);
    let mut bytes = [0; 64];
    transcript.challenge_bytes(b"challenge", &mut bytes);
    Scalar::from_bytes_mod_order_wide(&bytes)
}

fn create_range_statement(points: Vec<RistrettoPoint>) -> RangeStatement<RistrettoPoint> {
    let minimum_values = vec![None; points.len()];
    RangeStatement::init(PARAMETERS.clone(), points, minimum_values, None)
        .expect("split_chunks yields supported lengths")
}

pub(super) fn prove(
    context: &Digest,
    relation: &Relation<Opening>,
    remainders: &[u64],
    rng: &mut impl CryptoRng,
) -> Result<Proof, ProofError> {
    let statement = relation.hash_statement(context);
    let mut bytes = Vec::new();
    let mut openings = Zeroizing::new(Vec::with_capacity(relation.values.len() + 2 * remainders.len()));
    openings.extend(&relation.values);
    for (index, &remainder) in remainders.iter().enumerate() {
        let remainder = Opening::new(remainder, Blinding::generate(rng));
        bytes.extend(prove_product(&statement, relation, index, &remainder, rng));
        openings.extend([remainder, Opening::new(PRICE_SCALE - 1, Blinding::default()) - remainder]);
    }
    bytes.extend(prove_ranges(&statement, &openings, rng)?);
    Ok(Proof(bytes))
}

fn prove_product(
    statement: &Digest,
    relation: &Relation<Opening>,
    index: usize,
    remainder: &Opening,
    rng: &mut impl CryptoRng,
) -> Vec<u8> {
    let [quantity, price, cash, accrued] = relation.products[index].get_indexes().map(|i| relation.values[i]);
    let quantity_value = quantity.get_value_scalar();
    let product_blinding = Scalar::from(PRICE_SCALE) * (cash - accrued).blinding.0 + remainder.blinding.0;
    let secrets = [quantity_value, quantity.blinding.0, product_blinding - quantity_value * price.blinding.0];
    let nonces = Zeroizing::new(secrets.map(|_| Scalar::random(rng)));
    let points = [
        remainder.compute_point().to_library(),
        *VALUE_GENERATOR * nonces[0] + RistrettoPoint::mul_base(&nonces[1]),
        price.compute_point().to_library() * nonces[0] + RistrettoPoint::mul_base(&nonces[2]),
    ];
    let mut bytes: Vec<u8> = points.iter().flat_map(|point| point.compress().0).collect();
    let challenge = derive_product_challenge(statement, index, &bytes);
    bytes.extend(
        nonces.iter().zip(secrets).flat_map(|(nonce, secret)| (nonce + challenge * secret).to_bytes()),
    );
    bytes
}

fn prove_ranges(
    statement: &Digest,
    openings: &[Opening],
    rng: &mut impl CryptoRng,
) -> Result<Vec<u8>, ProofError> {
    let jobs: Vec<_> =
        split_chunks(openings.len()).into_iter().map(|chunk| (chunk, ChaCha20Rng::from_rng(rng))).collect();
    let proofs = jobs.into_par_iter().map(|(chunk, mut rng)| {
        let mut transcript = create_transcript(statement, b"range", chunk.start);
        let openings = &openings[chunk];
        let statement = create_range_statement(
            openings.iter().map(|opening| opening.compute_point().to_library()).collect(),
        );
        let witness =
            openings.iter().map(|item| CommitmentOpening::new(item.value as u64, vec![item.blinding.0]));
        RangeWitness::init(witness.collect())
            .and_then(|witness| {
                RistrettoRangeProof::prove_with_rng(&mut transcript, &statement, &witness, &mut rng)
            })
            .map(|proof| proof.to_bytes())
            .map_err(|_| ProofError::VerificationFailed)
    });
    Ok(proofs.collect::<Result<Vec<_>, _>>()?.concat())
}

/// A decoded product proof with its statement.
struct ProductClaim {
    /// `V_quantity`, `V_price`, `V_cash − V_accrued`, `E` and the two nonce commitments.
    points: [RistrettoPoint; 6],
    challenge: Scalar,
    responses: [Scalar; 3],
}

/// A decoded range proof with its statement.
struct RangeClaim {
    transcript: Transcript,
    points: Vec<RistrettoPoint>,
    proof: RistrettoRangeProof,
}

#[derive(Default)]
pub(super) struct Verifier {
    products: Vec<ProductClaim>,
    ranges: Vec<RangeClaim>,
}

impl Verifier {
    /// Range proofs in one library call. Each statement copies the generators, so this bounds memory.
    const MAX_RANGE_BATCH_SIZE: usize = 64;

    pub fn add(
        &mut self,
        context: &Digest,
        relation: &Relation<Point>,
        proof: &Proof,
    ) -> Result<(), ProofError> {
        let product_count = relation.products.len();
        let chunks = split_chunks(relation.values.len() + 2 * product_count);
        let size =
            product_count * PRODUCT_PROOF_SIZE + chunks.iter().map(get_range_proof_size).sum::<usize>();
        let mut reader = ProofReader::new(proof, size)?;
        let statement = relation.hash_statement(context);
        let max_remainder = *VALUE_GENERATOR * Scalar::from(PRICE_SCALE - 1);

        let mut points: Vec<_> = relation.values.iter().map(|point| point.to_library()).collect();
        let mut products = Vec::with_capacity(product_count);
        for (index, product) in relation.products.iter().enumerate() {
            let [quantity, price, cash, accrued] = product.get_indexes().map(|index| points[index]);
            let challenge =
                derive_product_challenge(&statement, index, reader.peek_bytes(PRODUCT_POINTS_SIZE)?);
            let remainder = reader.read_point()?;
            products.push(ProductClaim {
                points: [
                    quantity,
                    price,
                    cash - accrued,
                    remainder,
                    reader.read_point()?,
                    reader.read_point()?,
                ],
                challenge,
                responses: [reader.read_scalar()?, reader.read_scalar()?, reader.read_scalar()?],
            });
            points.extend([remainder, max_remainder - remainder]);
        }
        let ranges = chunks.into_iter().map(|chunk| {
            let bytes = reader.read_bytes(get_range_proof_size(&chunk))?;
            Ok(RangeClaim {
                transcript: create_transcript(&statement, b"range", chunk.start),
                points: points[chunk].to_vec(),
                proof: RistrettoRangeProof::from_bytes(bytes).map_err(|_| ProofError::InvalidEncoding)?,
            })
        });
        self.ranges.extend(ranges.collect::<Result<Vec<_>, ProofError>>()?);
        self.products.extend(products);
        Ok(())
    }

    pub fn verify(mut self, rng: &mut impl CryptoRng) -> Result<(), ProofError> {
        self.verify_products(rng)?;
        while !self.ranges.is_empty() {
            let start = self.ranges.len().saturating_sub(Self::MAX_RANGE_BATCH_SIZE);
            let (mut transcripts, statements, proofs): (Vec<_>, Vec<_>, Vec<_>) =
                (self.ranges.drain(start..))
                    .map(|claim| (claim.transcript, create_range_statement(claim.points), claim.proof))
                    .collect();
            RistrettoRangeProof::verify_batch(
                &mut transcripts,
                &statements,
                &proofs,
                VerifyAction::VerifyOnly,
            )
            .map_err(|_| ProofError::VerificationFailed)?;
        }
        Ok(())
    }

    /// Checks both equations of every product, each under its own random weight.
    fn verify_products(&self, rng: &mut impl CryptoRng) -> Result<(), ProofError> {
        let (scale, half_scale) = (Scalar::from(PRICE_SCALE), Scalar::from(PRICE_SCALE / 2));
        let mut scalars = vec![Scalar::ZERO; 2];
        let mut points = vec![*VALUE_GENERATOR, BLINDING_GENERATOR];
        for claim in &self.products {
            let [first, second] = rng.random::<[u128; 2]>().map(Scalar::from);
            let (challenge, [quantity, quantity_blinding, product_blinding]) =
                (claim.challenge, claim.responses);
            scalars[0] -= first * quantity + second * challenge * half_scale;
            scalars[1] -= first * quantity_blinding + second * product_blinding;
            let remainder_weight = second * challenge;
            scalars.extend([
                first * challenge,
                -second * quantity,
                remainder_weight * scale,
                remainder_weight,
            ]);
            scalars.extend([first, second]);
            points.extend(claim.points);
        }
        let is_valid = RistrettoPoint::vartime_multiscalar_mul(scalars, points).is_identity();
        is_valid.then_some(()).ok_or(ProofError::VerificationFailed)
    }
}
