//! The verifier, which folds all equations of all proofs into one multiscalar multiplication.

use std::cmp::Reverse;
use std::ops::Range;

use rand::CryptoRng;

use super::constraints::{Folding, evaluate_constraints};
use super::layout::{EQUATION_COUNT, FIXED_POINT_COUNT, Layout};
use super::transcript::{Challenger, Transcript};
use crate::field::{FieldElement, WideSum};
use crate::group::{Integer, generate_weight, is_zero_combination};
use crate::proof::encoding::ProofReader;
use crate::proof::{Product, Proof, ProofError, Relation};
use crate::{Commitment, DecodingHint, Digest, Point, decompress_with_hints};

/// The random weight of one equation, as two little-endian words.
pub type EquationWeight = [u64; 2];

/// Draws the weights of one part. 127 bits halve the cost of the terms that have no other factor.
pub fn generate_equation_weights(rng: &mut impl CryptoRng) -> [EquationWeight; EQUATION_COUNT] {
    std::array::from_fn(|_| {
        let [low, high, ..] = generate_weight(rng);
        [low, high]
    })
}

/// Returns the points of `proof` in the order in which [`Verifier::add`] decodes them.
pub fn list_points<T>(relation: &Relation<T>, proof: &Proof) -> Result<Vec<Commitment>, ProofError> {
    let layout = Layout::new(relation);
    let (mut reader, mut points) = (ProofReader::new(proof, layout.get_proof_size())?, Vec::new());
    for rows in layout.iterate_parts() {
        points.extend(reader.read_elements(rows.len() + FIXED_POINT_COUNT)?.iter().copied().map(Commitment));
        reader.read_elements(layout.get_response_count(rows.len()))?;
    }
    Ok(points)
}

struct QueuedPart {
    rows: Range<usize>,
    folding: Folding,
    x: FieldElement,
    /// `f(x)`.
    evaluation: FieldElement,
    /// `z`, `z'` and the blinding response of each equation.
    responses: Vec<FieldElement>,
}

struct QueuedProof {
    layout: Layout,
    products: Vec<Product>,
    parts: Vec<QueuedPart>,
}

#[derive(Default)]
pub struct Verifier {
    proofs: Vec<QueuedProof>,
    /// For each proof, the relation's commitments and then the points of each part.
    points: Vec<Point>,
}

impl Verifier {
    pub fn add(
        &mut self,
        context: &Digest,
        relation: &Relation<Point>,
        proof: &Proof,
        hints: &[DecodingHint],
    ) -> Result<(), ProofError> {
        self.add_with(
            Layout::new(relation),
            Transcript::new(&relation.hash_statement(context)),
            relation,
            proof,
            hints,
        )
    }

    pub(super) fn add_with(
        &mut self,
        layout: Layout,
        mut challenger: impl Challenger,
        relation: &Relation<Point>,
        proof: &Proof,
        hints: &[DecodingHint],
    ) -> Result<(), ProofError> {
        let mut reader = ProofReader::new(proof, layout.get_proof_size())?;
        let (mut encodings, mut parts) = (Vec::new(), Vec::with_capacity(layout.part_count));
        for rows in layout.iterate_parts() {
            let (row_count, offset) = (rows.len(), encodings.len());
            encodings
                .extend(reader.read_elements(row_count + FIXED_POINT_COUNT)?.iter().copied().map(Commitment));
            let responses = reader.read_responses(layout.get_response_count(row_count))?;
            let (row_points, other_points) = encodings[offset..].split_at(row_count);
            let (quotient_point, mask_points) = other_points.split_at(1);
            let weights = challenger.derive_weights(layout, row_points);
            let folding = challenger.derive_folding(layout, row_count, quotient_point);
            let x = challenger.derive_response_challenge(mask_points);
            let evaluation = evaluate_constraints(layout, &weights, &folding, x, &responses);
            parts.push(QueuedPart { rows, folding, x, evaluation, responses });
        }
        let points = decompress_with_hints(&encodings, hints).map_err(|_| ProofError::InvalidEncoding)?;
        self.points.extend(relation.values.iter().chain(&points));
        self.proofs.push(QueuedProof { layout, products: relation.products.clone(), parts });
        Ok(())
    }

    pub fn verify(self, rng: &mut impl CryptoRng) -> Result<(), ProofError> {
        self.verify_with(|| generate_equation_weights(rng))
    }

    /// Calls `draw_weights` once for each part.
    pub(super) fn verify_with(
        self,
        mut draw_weights: impl FnMut() -> [EquationWeight; EQUATION_COUNT],
    ) -> Result<(), ProofError> {
        let (mut scalars, mut vectors) = (Vec::with_capacity(self.points.len()), Vec::new());
        let (mut value, mut blinding) = (FieldElement::ZERO, FieldElement::ZERO);
        for QueuedProof { layout, products, parts } in &self.proofs {
            let value_offset = scalars.len();
            scalars.resize(value_offset + layout.value_count, FieldElement::ZERO);
            for &QueuedPart { ref rows, ref folding, x, evaluation, ref responses } in parts {
                let weight_words = draw_weights();
                let weights @ [row_weight, quotient_weight, value_weight] =
                    weight_words.map(FieldElement::from_montgomery);
                let (row, responses) = responses.split_at(layout.get_column_count());
                let (quotient, blindings) = responses.split_at(rows.len());
                vectors.extend([row, quotient].into_iter().zip(weight_words));
                value += value_weight * evaluation;
                blinding += weights.iter().zip(blindings).map(|(&weight, &response)| weight * response).sum();

                let (row_factor, linear_factor) = (row_weight * x, value_weight * x);
                folding.visit_value_weights(
                    *layout,
                    products,
                    rows.clone(),
                    linear_factor * x,
                    |index, weight| {
                        scalars[value_offset + index] += weight;
                    },
                );
                scalars.extend(folding.row_weights.iter().map(|&weight| row_factor * weight));
                scalars.extend([
                    quotient_weight * x,
                    row_weight,
                    quotient_weight,
                    value_weight,
                    linear_factor,
                ]);
            }
        }
        // Taking every Montgomery form as the scalar multiplies the whole sum by 2^256, and needs no conversion.
        let scalars: Vec<_> = scalars.into_iter().map(FieldElement::to_montgomery).collect();
        let [value, blinding] = [-value, -blinding].map(FieldElement::to_montgomery);
        let is_valid = is_zero_combination(
            &scalars,
            &self.points,
            &compute_generator_scalars(vectors),
            &value,
            &blinding,
        );
        is_valid.then_some(()).ok_or(ProofError::VerificationFailed)
    }
}

/// Returns the Montgomery forms of `−Σ weight·vector`, with one reduction for each generator.
fn compute_generator_scalars(mut vectors: Vec<(&[FieldElement], EquationWeight)>) -> Vec<Integer> {
    vectors.sort_unstable_by_key(|(vector, _)| Reverse(vector.len()));
    let sum_column = |column: usize| {
        let terms = vectors.iter().map_while(|&(vector, weight)| Some((*vector.get(column)?, weight)));
        (-WideSum::from_iter(terms).divide_by_radix()).to_montgomery()
    };
    (0..vectors.first().map_or(0, |(vector, _)| vector.len())).map(sum_column).collect()
}
