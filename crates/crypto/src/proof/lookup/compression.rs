//! Replaces the response `z` by a weighted norm argument for each row, as in Bulletproofs++.
//!
//! The prover reveals each product's `Z_quantity`, which makes `F` a weighted norm of `z` plus a linear form.
//! Completing the square turns that into the norm of `n = z + offsets`. Each round then halves `n`. Because `z` is
//! safe to publish, all of this runs in variable time.

use super::constraints::Constraints;
use super::{ROW_GENERATORS, derive_challenges};
use crate::curve::{CurvePoint, Encoding, combine_public_scalars, decode_points, encode_points};
use crate::generators::VALUE_GENERATOR;
use crate::proof::{PRICE_SCALE, ProofError};
use crate::scalar_field::FieldElement;
use crate::{Digest, hash};

/// Each round halves the response, and costs the prover one and a half multiplications for each digit.
pub const ROUND_COUNT: usize = 2;

/// Elements that fold into one. Rows are padded with zeros to a multiple of it.
pub const BLOCK_LENGTH: usize = 1 << ROUND_COUNT;

/// States `F(x) = x·Σ y^(i+1)·(z[i] + offsets[i])² + constant`, provided that the quantities are right.
pub struct NormForm {
    pub offsets: Vec<FieldElement>,
    pub constant: FieldElement,
}

impl NormForm {
    /// Expands `F`, plus the error of each of the `quantities` under a power of the challenge `eta`.
    pub fn new(
        constraints: &Constraints,
        x: FieldElement,
        quantities: &[FieldElement],
        eta: FieldElement,
    ) -> Self {
        let Constraints { layout, products, shift, combiners: [_, lambda, _] } = *constraints;
        let [base, max_digit, top_weight, scale, half_scale, two] = [
            layout.get_base() as u64,
            layout.get_max_digit(),
            layout.get_top_remainder_weight(),
            PRICE_SCALE,
            PRICE_SCALE / 2,
            2,
        ]
        .map(FieldElement::from_u64);
        let (x_squared, y) = (x.square(), constraints.get_norm_weight());

        let value_count = layout.get_remainder_offset() / layout.get_value_width();
        let mut value_weights: Vec<_> =
            constraints.iterate_value_weights(x_squared).take(value_count).collect();
        let (mut constant, mut remainder_terms) = (FieldElement::ZERO, Vec::new());
        let weights = lambda.iterate_powers(lambda * x_squared).zip(eta.iterate_powers(eta));
        for ((product, &quantity), (weight, check_weight)) in products.iter().zip(quantities).zip(weights) {
            let scaled_weight = weight * max_digit;
            value_weights[product.quantity] += check_weight;
            value_weights[product.price] += scaled_weight * quantity;
            value_weights[product.cash] += -scaled_weight * scale;
            value_weights[product.accrued] += scaled_weight * scale;
            constant += scaled_weight * half_scale - check_weight * quantity;
            remainder_terms.extend(base.iterate_powers(-weight).take(layout.get_remainder_width() - 1));
            remainder_terms.push(-weight * top_weight);
        }
        let value_terms = value_weights
            .iter()
            .flat_map(|&weight| base.iterate_powers(weight).take(layout.get_value_width()));
        let mut linear: Vec<_> = value_terms.chain(remainder_terms).collect();

        let mut inverses: Vec<_> =
            (0..layout.get_base() as u64).map(|digit| shift + FieldElement::from_u64(digit)).collect();
        let denominator = inverses.iter().fold(FieldElement::ONE, |product, &entry| product * entry);
        inverses.extend([two, x, y, y - FieldElement::ONE]);
        FieldElement::invert_batch(&mut inverses);
        let (table, &[half, inverse_x, inverse_y, inverse_y_minus_one]) =
            inverses.split_last_chunk().expect("four were appended");
        for (term, &inverse) in linear.iter_mut().zip(table) {
            *term = *term - denominator * inverse;
        }

        let lookup_weight = denominator * x;
        let (mut linear_sum, mut square_sum) = (FieldElement::ZERO, FieldElement::ZERO);
        for (term, factor) in linear.iter_mut().zip(inverse_y.iterate_powers(half * inverse_x * inverse_y)) {
            let coefficient = *term + lookup_weight;
            let offset = coefficient * factor;
            linear_sum += coefficient;
            square_sum += coefficient * offset;
            *term = offset + shift;
        }
        let weight_sum = y * (y.raise_to_power(linear.len()) - FieldElement::ONE) * inverse_y_minus_one;
        constant = constant - two * x_squared * weight_sum - shift * linear_sum - half * square_sum;
        Self { offsets: linear, constant }
    }
}

/// Computes `Σ weight^(i+1)·elements[i]²`.
pub fn compute_norm(weight: FieldElement, elements: &[FieldElement]) -> FieldElement {
    weight * weight.evaluate_polynomial(elements.iter().map(|element| element.square()))
}

/// The state of one row's argument that the prover and the verifier share.
pub struct Folding {
    transcript: Digest,
    /// Multiplies `G` for the norm, so that a `G` component of the row's commitment cannot offset it.
    norm_scale: FieldElement,
    /// The square root of the current norm's weight.
    root: FieldElement,
    /// Generator `j` of the current round is `Σ factors[i]·g[j·factors.len() + i]`.
    factors: Vec<FieldElement>,
}

/// What an argument adds to the equation `Σ terms = <row, g> + value·G` of its row's commitment.
pub struct FoldedRow {
    pub terms: Vec<(FieldElement, CurvePoint)>,
    pub row: Vec<FieldElement>,
    pub value: FieldElement,
}

impl Folding {
    /// Starts the argument of row `index`. `sent_bytes` ends with the norms of all rows.
    pub fn new(statement: &Digest, sent_bytes: &[u8], index: usize, root: FieldElement) -> Self {
        let transcript = hash("vireo/lookup/row/v1", &(statement, sent_bytes, index));
        let [norm_scale] = derive_challenges(&transcript, &[]);
        Self { transcript, norm_scale, root, factors: vec![FieldElement::ONE] }
    }

    /// Folds the generators and returns the challenge. `sent` holds the points of all rounds so far.
    fn finish_round(&mut self, sent: &[[u8; 32]]) -> FieldElement {
        let [challenge] = derive_challenges(&self.transcript, sent.as_flattened());
        let scale = |scale| self.factors.iter().map(move |&factor| factor * scale);
        self.factors = scale(self.root).chain(scale(challenge)).collect();
        self.root = self.root.square();
        challenge
    }

    /// Computes `norm·norm_scale·G + Σ scalar·(current generator index)`.
    fn commit(&self, norm: FieldElement, terms: impl Iterator<Item = (usize, FieldElement)>) -> CurvePoint {
        let (mut scalars, mut points) =
            (vec![(norm * self.norm_scale).to_integer_bytes()], vec![*VALUE_GENERATOR]);
        for (index, scalar) in terms {
            scalars.extend(self.factors.iter().map(|&factor| (factor * scalar).to_integer_bytes()));
            points.extend(&ROW_GENERATORS[index * self.factors.len()..][..self.factors.len()]);
        }
        combine_public_scalars(&scalars, &points)
    }

    /// Returns two points for each round, and then the folded row.
    pub fn prove_row(mut self, row: &[FieldElement]) -> Vec<[u8; 32]> {
        let (mut row, mut sent) = (row.to_vec(), Vec::new());
        row.resize(row.len().next_multiple_of(BLOCK_LENGTH), FieldElement::ZERO);
        let mut inverse_root = [self.root];
        FieldElement::invert_batch(&mut inverse_root);
        let [mut inverse_root] = inverse_root;
        for _ in 0..ROUND_COUNT {
            let (pairs, weight) = (row.as_chunks::<2>().0, self.root.square().square());
            let cross = weight
                * weight.evaluate_polynomial(pairs.iter().map(|&[even, odd]| even * odd))
                * inverse_root;
            let swapped = pairs.iter().flat_map(|&[even, odd]| [odd * self.root, even * inverse_root]);
            let odd: Vec<_> = pairs.iter().map(|pair| pair[1]).collect();
            let points = [
                self.commit(cross + cross, swapped.enumerate()),
                self.commit(compute_norm(weight, &odd), (1..).step_by(2).zip(odd.iter().copied())),
            ];
            sent.extend(encode_points(Encoding::Ristretto, &points));
            let challenge = self.finish_round(&sent);
            row = pairs.iter().map(|&[even, odd]| even * inverse_root + odd * challenge).collect();
            inverse_root = inverse_root.square();
        }
        sent.extend(row.into_iter().map(FieldElement::encode));
        sent
    }

    /// Unfolds the `elements` that [`Self::prove_row`] returned for `z + offsets`, whose claimed norm is `norm`.
    pub fn unfold_row(
        mut self,
        elements: &[[u8; 32]],
        offsets: &[FieldElement],
        norm: FieldElement,
    ) -> Result<FoldedRow, ProofError> {
        let (sent, folded) = elements.split_at(2 * ROUND_COUNT);
        let points = decode_points(Encoding::Ristretto, sent).ok_or(ProofError::InvalidEncoding)?;
        let folded: Vec<_> = folded
            .iter()
            .map(FieldElement::decode)
            .collect::<Option<_>>()
            .ok_or(ProofError::InvalidEncoding)?;
        let weights = (1..=ROUND_COUNT).flat_map(|round| {
            let challenge = self.finish_round(&sent[..2 * round]);
            [challenge, challenge.square() - FieldElement::ONE]
        });
        let terms = weights.zip(points).collect();
        let mut row: Vec<_> = folded
            .iter()
            .flat_map(|&element| self.factors.iter().map(move |&factor| factor * element))
            .collect();
        for (element, &offset) in row.iter_mut().zip(offsets) {
            *element = *element - offset;
        }
        Ok(FoldedRow {
            terms,
            row,
            value: self.norm_scale * (compute_norm(self.root.square(), &folded) - norm),
        })
    }
}
