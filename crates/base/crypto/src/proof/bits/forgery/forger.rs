//! A prover that takes any witness, and deviates from the protocol to cancel the witness's error.

use std::ops::Range;

use rand::SeedableRng;
use rand::rngs::ChaCha20Rng;

use super::super::constraints::{ConstraintWeights, evaluate_constraints};
use super::super::lagrange::{INVERSES, iterate_node_weights};
use super::super::layout::{Layout, REMAINDER_BITS};
use super::super::prover::{commit_scalar, commit_vector};
use super::super::transcript::Challenger;
use super::mutant::{Equation, Message, Mutant, MutantChallenger};
use super::witness::Witness;
use super::{ONE, ZERO, divide, to_field};
use crate::field::FieldElement;
use crate::proof::{Proof, Relation};
use crate::{Digest, Point, compress_all};

const GRINDING_ATTEMPTS: usize = 40;

/// How the forger deviates in the last part.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Strategy {
    FollowProtocol,
    /// Blinds the last row again until its constraints sum to zero.
    Grind,
    /// Solves for a digit of the last remainder after `y` and `λ`.
    RowAfterWeights,
    /// Solves for the quotient after `β` and `u`.
    QuotientAfterFolding,
    /// Solves for a point after `x`.
    SolveLast(Message),
    /// Solves for `z` or `z'`, and leaves its equation false.
    FreeResponse(Equation),
    /// Moves an amount from `z'` to `z`.
    ExchangeResponses,
    /// Solves for the folded row or the quotient, and adds the difference to `T1`.
    CorrectInLinear(Equation),
    /// Adds `G` to every `D_k` or to `E`, and subtracts it from `T1`.
    AddValueGenerator(Equation),
}

impl Strategy {
    pub fn list_all() -> Vec<Self> {
        let mut strategies = vec![
            Self::FollowProtocol,
            Self::Grind,
            Self::RowAfterWeights,
            Self::QuotientAfterFolding,
            Self::ExchangeResponses,
        ];
        strategies.extend(Message::ALL.map(Self::SolveLast));
        for create in [Self::FreeResponse, Self::CorrectInLinear, Self::AddValueGenerator] {
            strategies.extend([Equation::Row, Equation::Quotient].map(create));
        }
        strategies
    }
}

/// Uses `ℓ = 5 mod 8`: a root is `square^((ℓ + 3)/8)`, or that times `2^((ℓ − 1)/4)`.
fn find_square_root(square: FieldElement) -> Option<FieldElement> {
    let compute_power = |base: FieldElement, numerator, denominator| {
        let exponent = divide(to_field(numerator), to_field(denominator)).to_integer();
        (0..256).rfold(ONE, |power, bit| {
            power.square() * [ONE, base][(exponent[bit / 64] >> (bit % 64)) as usize % 2]
        })
    };
    let root = compute_power(square, 3, 8);
    [root, root * compute_power(to_field(2), -1, 4)]
        .into_iter()
        .find(|root| root.square().encode() == square.encode())
}

/// Changes one digit of the remainder so that `Q(row) = 0`.
fn solve_row(layout: Layout, weights: &ConstraintWeights, row: &mut [FieldElement]) {
    let solve_column = |column: usize| {
        let [below, constant, above] = [-ONE, ZERO, ONE].map(|digit| {
            let mut row = row.to_vec();
            row[column] = digit;
            weights.evaluate_row(layout, ONE, &row)
        });
        let (double_quadratic, linear) =
            (above + below - constant - constant, divide(above - below, to_field(2)));
        let root = find_square_root(linear.square() - double_quadratic * (constant + constant))?;
        Some((column, divide(root - linear, double_quadratic)))
    };
    let (column, digit) = (row.len() - REMAINDER_BITS..row.len()).find_map(solve_column).unwrap();
    row[column] = digit;
}

/// Divides `Q(b(X))` by `Z(X)`, and drops the remainder of the division.
fn compute_quotient(
    layout: Layout,
    weights: &ConstraintWeights,
    rows: &[Vec<FieldElement>],
) -> Vec<FieldElement> {
    let node_weights: Vec<_> = iterate_node_weights(rows.len()).collect();
    let mut quotient = vec![ZERO; rows.len()];
    for k in 0..rows.len() {
        for j in 0..k {
            let difference: Vec<_> =
                rows[j].iter().zip(&rows[k]).map(|(&left, &right)| left - right).collect();
            let slope = weights.evaluate_row(layout, ZERO, &difference) * INVERSES[k - j];
            quotient[k] += -node_weights[j] * slope;
            quotient[j] += node_weights[k] * slope;
        }
    }
    quotient
}

/// Moves `vector` along `direction`, on which `compute_error` is linear, to its root. Returns the step.
fn cancel_error(
    vector: &mut [FieldElement],
    direction: &[(usize, FieldElement)],
    compute_error: impl Fn(&[FieldElement]) -> FieldElement,
) -> FieldElement {
    let mut move_vector = |step| {
        direction.iter().for_each(|&(index, factor)| vector[index] += factor * step);
        compute_error(vector)
    };
    let error = move_vector(ZERO);
    let step = divide(error, error - move_vector(ONE));
    assert_eq!(move_vector(step - ONE).encode(), ZERO.encode());
    step
}

pub struct Forger {
    pub witness: Witness,
    relation: Relation<Point>,
    /// Each `D_k` without a blinding, which a forger does not need.
    row_points: Vec<Point>,
}

impl Forger {
    pub fn new(witness: Witness) -> Self {
        let mut values: Vec<_> =
            witness.relation.values.iter().map(|&[value, blinding]| commit_scalar(value, blinding)).collect();
        *values.last_mut().unwrap() += commit_vector(&[witness.foreign_component], ZERO);
        let row_points = witness.rows.iter().map(|row| commit_vector(row, ZERO)).collect();
        Self {
            relation: Relation { values, products: witness.relation.products.clone() },
            row_points,
            witness,
        }
    }

    /// Forges under the challenges of `mutant`, and a context that hashes the commitments.
    pub fn forge_bound_proof(&self, mutant: Mutant, strategy: Strategy) -> (Relation<Point>, Proof) {
        self.forge_proof(&mutant.compute_context(&self.relation.values), mutant, strategy)
    }

    pub fn is_accepted(&self, mutant: Mutant, strategy: Strategy) -> bool {
        mutant.accepts_proofs(self.witness.layout, &[self.forge_bound_proof(mutant, strategy)])
    }

    pub fn forge_proof(
        &self,
        context: &Digest,
        mutant: Mutant,
        strategy: Strategy,
    ) -> (Relation<Point>, Proof) {
        let (mut relation, mut bytes) = (self.relation.clone(), Vec::new());
        let challenger = &mut MutantChallenger::new(mutant, &relation.hash_statement(context));
        for rows in self.witness.layout.iterate_parts() {
            let strategy =
                if rows.end == self.row_points.len() { strategy } else { Strategy::FollowProtocol };
            bytes.extend(self.forge_part(challenger, strategy, rows, relation.values.last_mut().unwrap()));
        }
        (relation, Proof(bytes))
    }

    /// Solves along the quantity's column or the quotient's first element: `f` is linear in both, and both use `g[0]`.
    fn forge_part(
        &self,
        challenger: &mut MutantChallenger,
        strategy: Strategy,
        row_range: Range<usize>,
        last_value: &mut Point,
    ) -> Vec<u8> {
        let Witness { layout, ref relation, ref rows, .. } = self.witness;
        let (mut rows, mut points) =
            (rows[row_range.clone()].to_vec(), self.row_points[row_range.clone()].to_vec());
        let (row_count, last_row, column_count) = (rows.len(), rows.len() - 1, layout.get_column_count());
        let get_axis = |equation| [(if equation == Equation::Row { 0 } else { column_count }, ONE)];

        if strategy == Strategy::AddValueGenerator(Equation::Row) {
            points.iter_mut().for_each(|point| *point += commit_scalar(ONE, ZERO));
        }
        let mut last_row_blinding = ZERO;
        for _ in 0..if strategy == Strategy::Grind { GRINDING_ATTEMPTS } else { 0 } {
            let weights = challenger.clone().derive_weights(layout, &compress_all(&points));
            if weights.evaluate_row(layout, ONE, &rows[last_row]).encode() != ZERO.encode() {
                last_row_blinding += ONE;
                points[last_row] += commit_scalar(ZERO, ONE);
            }
        }
        let weights = challenger.clone().derive_weights(layout, &compress_all(&points));
        if strategy == Strategy::RowAfterWeights {
            solve_row(layout, &weights, &mut rows[last_row]);
            points[last_row] = commit_vector(&rows[last_row], ZERO);
        }
        challenger.derive_weights(layout, &compress_all(&points));

        let quotient = compute_quotient(layout, &weights, &rows);
        points.push(commit_vector(&quotient, ZERO));
        if strategy == Strategy::AddValueGenerator(Equation::Quotient) {
            points[row_count] += commit_scalar(ONE, ZERO);
        }
        let folding =
            challenger.clone().derive_folding(layout, row_count, &compress_all(&points[row_count..]));
        let (mut value_sum, mut blinding_sum, mut last_value_weight) = (ZERO, ZERO, ZERO);
        folding.visit_value_weights(layout, &relation.products, row_range, ONE, |index, weight| {
            value_sum += weight * relation.values[index][0];
            blinding_sum += weight * relation.values[index][1];
            last_value_weight += if index + 1 == relation.values.len() { weight } else { ZERO };
        });
        let evaluate =
            |x, vector: &[FieldElement]| evaluate_constraints(layout, &weights, &folding, x, vector);
        let fold_column =
            |column: usize| folding.fold_elements(&Vec::from_iter(rows.iter().map(|row| row[column])));
        let mut secrets: Vec<_> = (0..column_count).map(fold_column).chain(quotient).collect();
        let mut correct_secrets = |equation| {
            let step =
                cancel_error(&mut secrets, &get_axis(equation), |vector| evaluate(ONE, vector) - value_sum);
            commit_vector(&[step], ZERO)
        };
        let mut linear_offset = Point::default();
        match strategy {
            Strategy::QuotientAfterFolding => points[row_count] += correct_secrets(Equation::Quotient),
            Strategy::CorrectInLinear(equation) => linear_offset = correct_secrets(equation),
            Strategy::AddValueGenerator(_) => linear_offset = commit_scalar(-ONE, ZERO),
            _ => {}
        }
        challenger.derive_folding(layout, row_count, &compress_all(&points[row_count..]));

        // Only the first element of each vector is masked, which keeps `S` cheap.
        let rng = &mut ChaCha20Rng::seed_from_u64(2);
        let [row_mask, quotient_mask] = [(); 2].map(|()| FieldElement::generate(rng));
        let compute_responses = |x| {
            let mut responses: Vec<_> = secrets.iter().map(|&secret| secret * x).collect();
            responses[0] += row_mask;
            responses[column_count] += quotient_mask;
            responses
        };
        let constant = evaluate(ZERO, &compute_responses(ZERO));
        let linear = evaluate(ONE, &compute_responses(ONE)) - evaluate(ONE, &secrets) - constant;
        points.extend([row_mask, quotient_mask].map(|mask| commit_vector(&[mask], ZERO)));
        points.extend([commit_scalar(constant, ZERO), commit_scalar(linear, ZERO) + linear_offset]);
        let x = challenger.derive_response_challenge(&compress_all(&points[row_count + 1..]));

        let mut responses = compute_responses(x);
        let compute_error =
            |vector: &[FieldElement]| evaluate(x, vector) - constant - x * (linear + x * value_sum);
        let error = compute_error(&responses);
        let divide_error = |factor| commit_scalar(divide(error, factor), ZERO);
        let mut correct_responses = |equation, factor| {
            commit_vector(
                &[divide(cancel_error(&mut responses, &get_axis(equation), compute_error), factor)],
                ZERO,
            )
        };
        match strategy {
            Strategy::SolveLast(message) => {
                let correction = match message {
                    Message::Value => divide_error(x * x * last_value_weight),
                    Message::Row => correct_responses(Equation::Row, x * folding.row_weights[last_row]),
                    Message::Quotient => correct_responses(Equation::Quotient, x),
                    Message::RowMask => correct_responses(Equation::Row, ONE),
                    Message::QuotientMask => correct_responses(Equation::Quotient, ONE),
                    Message::Constant => divide_error(ONE),
                    Message::Linear => divide_error(x),
                };
                *std::iter::once(last_value).chain(&mut points[last_row..]).nth(message as usize).unwrap() +=
                    correction;
            }
            Strategy::FreeResponse(equation) => _ = correct_responses(equation, ONE),
            Strategy::ExchangeResponses => {
                _ = cancel_error(&mut responses, &[(0, ONE), (column_count, -ONE)], compute_error)
            }
            _ => {}
        }
        responses.extend([x * folding.row_weights[last_row] * last_row_blinding, ZERO, x * x * blinding_sum]);
        let encodings = compress_all(&points).into_iter().map(|point| point.0);
        encodings.chain(responses.into_iter().map(FieldElement::encode)).flatten().collect()
    }
}
