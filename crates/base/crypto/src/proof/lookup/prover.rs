//! The prover. No branch or memory index depends on a value, a blinding or a mask.

use std::sync::LazyLock;

use curve25519_dalek::traits::MultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::CryptoRng;
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::constraints::{COMMITTED_DEGREES, CONSTRAINT_DEGREE, Constraints, DEGREE};
use super::histogram::CumulativeHistogram;
use super::layout::{Layout, MAX_BASE};
use super::{ROW_GENERATORS, VECTOR_COUNT, Vector, derive_challenges};
use crate::field::FieldElement;
use crate::generators::{BLINDING_GENERATOR, VALUE_GENERATOR, WindowTable};
use crate::proof::{Proof, Relation};
use crate::{Digest, Opening};

/// Points in one constant-time multiscalar multiplication: enough to share the doublings, and few enough to
/// spread one row over several threads.
const MASK_CHUNK_LENGTH: usize = 128;

type SecretVector = Zeroizing<Vec<FieldElement>>;

fn collect_secrets(elements: impl Iterator<Item = FieldElement>) -> SecretVector {
    Zeroizing::new(elements.collect())
}

/// Proves `relation`, which holds with the given `remainders`.
pub fn prove(
    context: &Digest,
    relation: &Relation<Opening>,
    remainders: &[u64],
    rng: &mut impl CryptoRng,
) -> Proof {
    if relation.values.is_empty() {
        return Proof::default();
    }
    let mut prover = Prover::new(context, relation);
    let layout = prover.layout;
    let base = layout.get_base();
    let mut digits = Zeroizing::new(Vec::with_capacity(layout.get_digit_count()));
    digits.extend(relation.values.iter().flat_map(|opening| layout.split_value(opening.value as u64)));
    digits.extend(remainders.iter().flat_map(|&remainder| layout.split_remainder(remainder)));

    let rows = digits.par_chunks(layout.get_row_length());
    let histograms: Vec<_> = rows.map(|row| CumulativeHistogram::new(row, &ROW_GENERATORS, base)).collect();
    let count_digit =
        |digit| histograms.iter().map(|histogram| u64::from(histogram.count_digit(digit))).sum();
    let counts = Zeroizing::new((0..base).map(count_digit).collect::<Vec<u64>>());
    prover.send_commitments(
        Vector::Digits,
        histograms.par_iter().map(|row| row.combine_digits()).collect(),
        rng,
    );
    prover.send_commitments(Vector::Multiplicities, vec![combine_counts(&counts, digits.len())], rng);
    let [shift] = prover.derive_challenges();

    let digits = collect_secrets(digits.iter().map(|&digit| FieldElement::from_u64(digit.into())));
    let table_digits = (0..base as u64).map(FieldElement::from_u64);
    let mut inverses = collect_secrets(table_digits.chain(digits.iter().copied()).map(|digit| shift + digit));
    FieldElement::invert_batch(&mut inverses);
    let (table, reciprocals) = inverses.split_at(base);
    prover.send_commitments(
        Vector::Reciprocals,
        histograms.par_iter().map(|row| row.combine_table(table)).collect(),
        rng,
    );

    let multiplicities = collect_secrets(counts.iter().map(|&count| FieldElement::from_u64(count)));
    prover.finish_proof(shift, [&digits, reciprocals, &multiplicities], rng)
}

/// Computes `Σ counts[t]·g[t]`, where no count exceeds the public `max_count`.
fn combine_counts(counts: &[u64], max_count: usize) -> RistrettoPoint {
    static TABLES: LazyLock<Vec<WindowTable>> =
        LazyLock::new(|| ROW_GENERATORS[..MAX_BASE].iter().copied().map(WindowTable::new).collect());
    (0..=max_count.ilog2() / WindowTable::BITS).rev().fold(RistrettoPoint::default(), |sum, window| {
        let terms = TABLES.iter().zip(counts).map(|(table, &count)| table.multiply_digit(count, window));
        terms.fold(WindowTable::shift_point(sum), |sum, term| sum + term)
    })
}

/// Computes `Σ masks[i]·g[i]`.
fn combine_masks(masks: &[FieldElement]) -> RistrettoPoint {
    let chunks = masks.par_chunks(MASK_CHUNK_LENGTH).zip(ROW_GENERATORS.par_chunks(MASK_CHUNK_LENGTH));
    let combine = |(masks, generators): (&[FieldElement], &[RistrettoPoint])| {
        RistrettoPoint::multiscalar_mul(
            masks.iter().map(|&mask| Scalar::from(mask)),
            &generators[..masks.len()],
        )
    };
    chunks.map(combine).sum()
}

/// The messages sent so far, and their blindings.
pub struct Prover<'a> {
    pub layout: Layout,
    relation: &'a Relation<Opening>,
    statement: Digest,
    bytes: Vec<u8>,
    /// For each row, the blinding of each [`Vector`].
    blindings: Zeroizing<Vec<[FieldElement; VECTOR_COUNT]>>,
}

impl<'a> Prover<'a> {
    pub fn new(context: &Digest, relation: &'a Relation<Opening>) -> Self {
        let layout = Layout::new(relation);
        Self {
            layout,
            relation,
            statement: relation.hash_statement(context),
            bytes: Vec::with_capacity(layout.get_proof_size()),
            blindings: Zeroizing::new(vec![Default::default(); layout.get_row_count()]),
        }
    }

    pub fn derive_challenges<const N: usize>(&self) -> [FieldElement; N] {
        derive_challenges(&self.statement, &self.bytes)
    }

    /// Blinds and sends one point for each row of `vector`.
    pub fn send_commitments(&mut self, vector: Vector, rows: Vec<RistrettoPoint>, rng: &mut impl CryptoRng) {
        for (point, blindings) in Zeroizing::new(rows).iter().zip(self.blindings.iter_mut()) {
            let blinding = FieldElement::generate(rng);
            blindings[vector as usize] = blinding;
            self.bytes.extend((point + RistrettoPoint::mul_base(&blinding.into())).compress().0);
        }
    }

    /// Sends everything that follows the commitments to the digits, reciprocals and multiplicities.
    pub fn finish_proof(
        mut self,
        shift: FieldElement,
        [digits, reciprocals, multiplicities]: [&[FieldElement]; 3],
        rng: &mut impl CryptoRng,
    ) -> Proof {
        let (layout, relation) = (self.layout, self.relation);
        let constraints =
            Constraints { layout, products: &relation.products, shift, combiners: self.derive_challenges() };
        let masks = collect_secrets(digits.iter().map(|_| FieldElement::generate(rng)));
        let get_coefficients = |index: usize| {
            [
                digits[index],
                reciprocals[index],
                multiplicities.get(index).copied().unwrap_or_default(),
                masks[index],
            ]
        };
        let (mask_rows, coefficients) = rayon::join(
            || masks.par_chunks(layout.get_row_length()).map(combine_masks).collect(),
            || expand_constraints(&constraints, (0..digits.len()).map(get_coefficients)),
        );
        self.send_commitments(Vector::Masks, mask_rows, rng);

        let mut coefficient_blindings = Zeroizing::new([FieldElement::ZERO; DEGREE + 1]);
        let value_blindings =
            relation.values.iter().zip(constraints.iterate_value_weights(FieldElement::ONE));
        coefficient_blindings[CONSTRAINT_DEGREE] =
            value_blindings.map(|(opening, weight)| weight * opening.blinding.0.into()).sum();
        for degree in COMMITTED_DEGREES {
            coefficient_blindings[degree] = FieldElement::generate(rng);
            let scalars = [coefficients[degree], coefficient_blindings[degree]].map(Scalar::from);
            let commitment = RistrettoPoint::multiscalar_mul(scalars, [*VALUE_GENERATOR, BLINDING_GENERATOR]);
            self.bytes.extend(commitment.compress().0);
        }
        let [x] = self.derive_challenges();

        let polynomials = (0..digits.len()).map(get_coefficients).chain(self.blindings.iter().copied());
        self.bytes.extend(
            polynomials.flat_map(|polynomial| x.evaluate_polynomial(polynomial.into_iter()).encode()),
        );
        self.bytes.extend(x.evaluate_polynomial(coefficient_blindings.iter().copied()).encode());
        Proof(self.bytes)
    }
}

/// Computes the coefficients of `F`, given those of each element of `z`, by evaluation at `x = 0..=DEGREE`.
fn expand_constraints(
    constraints: &Constraints,
    polynomials: impl Iterator<Item = [FieldElement; VECTOR_COUNT]>,
) -> SecretVector {
    // Forward differences advance a cubic from x to x + 1 with three additions.
    let to_differences = |[constant, linear, quadratic, cubic]: [FieldElement; VECTOR_COUNT]| {
        let triple_cubic = cubic + cubic + cubic;
        let half_second = quadratic + triple_cubic;
        (constant, [linear + quadratic + cubic, half_second + half_second, triple_cubic + triple_cubic])
    };
    let (z, differences): (Vec<_>, Vec<_>) = polynomials.map(to_differences).unzip();
    let (mut z, mut differences) = (Zeroizing::new(z), Zeroizing::new(differences));
    let mut evaluations = collect_secrets((0..=DEGREE as u64).map(|x| {
        if x > 0 {
            for (element, [first, second, third]) in z.iter_mut().zip(differences.iter_mut()) {
                *element += *first;
                *first += *second;
                *second += *third;
            }
        }
        constraints.evaluate(FieldElement::from_u64(x), &z)
    }));
    interpolate_polynomial(&mut evaluations);
    evaluations
}

/// Replaces a polynomial's evaluations at `0, 1, 2, …` by its coefficients, with Newton's method.
fn interpolate_polynomial(values: &mut [FieldElement]) {
    let nodes: Vec<_> = (0..values.len() as u64).map(FieldElement::from_u64).collect();
    let mut inverse_nodes = nodes.clone();
    FieldElement::invert_batch(&mut inverse_nodes[1..]);
    for (order, &inverse) in inverse_nodes.iter().enumerate().skip(1) {
        for index in (order..values.len()).rev() {
            values[index] = (values[index] - values[index - 1]) * inverse;
        }
    }
    for (order, &node) in nodes.iter().enumerate().rev() {
        for index in order..values.len() - 1 {
            values[index] = values[index] - node * values[index + 1];
        }
    }
}
