//! The prover. No branch or memory index depends on a value, a blinding or a mask.

use std::ops::Range;

use rand::CryptoRng;
use zeroize::Zeroizing;

use super::constraints::evaluate_constraints;
use super::layout::{FIXED_POINT_COUNT, Layout};
use super::rows::Rows;
use super::transcript::{Challenger, Transcript};
use crate::field::FieldElement;
use crate::group::{self, Integer};
use crate::proof::{Proof, Relation};
use crate::{Commitment, Digest, Opening, Point, compress_all};

/// Proves `relation`, which holds with the given `remainders`. Each part continues the stream of `rng`, so no two
/// parts share a mask.
pub fn prove(
    context: &Digest,
    relation: &Relation<Opening>,
    remainders: &[u64],
    rng: &mut impl CryptoRng,
) -> Proof {
    let layout = Layout::new(relation);
    let mut prover = Prover {
        layout,
        relation,
        remainders,
        transcript: Transcript::new(&relation.hash_statement(context)),
        bytes: Vec::with_capacity(layout.get_proof_size()),
    };
    layout.iterate_parts().for_each(|rows| prover.prove_part(rows, rng));
    Proof(prover.bytes)
}

fn generate_secrets(count: usize, rng: &mut impl CryptoRng) -> Zeroizing<Vec<FieldElement>> {
    Zeroizing::new((0..count).map(|_| FieldElement::generate(rng)).collect())
}

fn to_integers(elements: &[FieldElement]) -> Zeroizing<Vec<Integer>> {
    Zeroizing::new(elements.iter().map(|element| element.to_integer()).collect())
}

/// Computes `<vector, g> + blinding·H`.
pub fn commit_vector(vector: &[FieldElement], blinding: FieldElement) -> Point {
    group::commit_vector(&to_integers(vector), &Zeroizing::new(blinding.to_integer()))
}

/// Computes `value·G + blinding·H`.
pub fn commit_scalar(value: FieldElement, blinding: FieldElement) -> Point {
    group::commit_scalar(&Zeroizing::new(value.to_integer()), &Zeroizing::new(blinding.to_integer()))
}

struct Prover<'a> {
    layout: Layout,
    relation: &'a Relation<Opening>,
    remainders: &'a [u64],
    transcript: Transcript,
    bytes: Vec<u8>,
}

impl Prover<'_> {
    fn send_points(&mut self, points: &[Point]) -> Vec<Commitment> {
        let encodings = compress_all(points);
        self.bytes.extend(encodings.iter().flat_map(|encoding| encoding.0));
        encodings
    }

    fn prove_part(&mut self, row_range: Range<usize>, rng: &mut impl CryptoRng) {
        let (layout, relation) = (self.layout, self.relation);
        let (row_count, column_count) = (row_range.len(), layout.get_column_count());
        let rows = Rows::new(layout, relation, self.remainders, row_range.clone());
        let row_blindings = generate_secrets(row_count, rng);
        let blindings = Zeroizing::new([(); FIXED_POINT_COUNT].map(|()| FieldElement::generate(rng)));
        let [
            quotient_blinding,
            row_mask_blinding,
            quotient_mask_blinding,
            constant_blinding,
            linear_blinding,
        ] = &*blindings;

        let message = self.send_points(&rows.commit_rows(&to_integers(&row_blindings)));
        let weights = self.transcript.derive_weights(layout, &message);

        let mut secrets = Zeroizing::new(vec![FieldElement::ZERO; column_count + row_count]);
        let (folded_row, quotient) = secrets.split_at_mut(column_count);
        rows.add_quotient(&weights, quotient);
        let message = self.send_points(&[commit_vector(quotient, *quotient_blinding)]);
        let folding = self.transcript.derive_folding(layout, row_count, &message);

        rows.fold_rows(&folding, folded_row);
        let masks = generate_secrets(secrets.len(), rng);
        let evaluate =
            |x, responses: &[FieldElement]| evaluate_constraints(layout, &weights, &folding, x, responses);
        let sums = Zeroizing::new(Vec::from_iter(
            masks.iter().zip(secrets.iter()).map(|(&mask, &secret)| mask + secret),
        ));
        // `f` is a quadratic form in `x` and the responses, so its `x²` coefficient is its value at 1 and the secrets.
        let constant = Zeroizing::new(evaluate(FieldElement::ZERO, &masks));
        let linear = Zeroizing::new(
            evaluate(FieldElement::ONE, &sums) - evaluate(FieldElement::ONE, &secrets) - *constant,
        );
        let message = self.send_points(&[
            commit_vector(&masks[..column_count], *row_mask_blinding),
            commit_vector(&masks[column_count..], *quotient_mask_blinding),
            commit_scalar(*constant, *constant_blinding),
            commit_scalar(*linear, *linear_blinding),
        ]);
        let x = self.transcript.derive_response_challenge(&message);

        let mut value_response = *constant_blinding + x * *linear_blinding;
        folding.visit_value_weights(layout, &relation.products, row_range, x.square(), |index, weight| {
            value_response += weight * relation.values[index].blinding.0.into();
        });
        let responses = masks.iter().zip(secrets.iter()).map(|(&mask, &secret)| mask + x * secret).chain([
            *row_mask_blinding + x * folding.fold_elements(&row_blindings),
            *quotient_mask_blinding + x * *quotient_blinding,
            value_response,
        ]);
        responses.for_each(|response| self.bytes.extend(response.encode()));
    }
}
