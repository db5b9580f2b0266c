//! The prover. No branch or memory index depends on a value, a blinding or a mask.

use std::sync::LazyLock;

use rand::CryptoRng;
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::compression::{Folding, NormForm, compute_norm};
use super::constraints::{COMMITTED_DEGREES, CONSTRAINT_DEGREE, Constraints, DEGREE};
use super::layout::Layout;
use super::{ROW_GENERATORS, VECTOR_COUNT, Vector, derive_challenges};
use crate::curve::{CurvePoint, Encoding, MultipleTable, combine_fixed_bases, encode_points};
use crate::generators::{combine_generators, multiply_base_point};
use crate::proof::{MAX_RELATION_PRODUCTS, MAX_RELATION_VALUES, Proof, Relation};
use crate::scalar_field::FieldElement;
use crate::{Digest, Opening};

static ROW_TABLES: LazyLock<Vec<MultipleTable>> =
    LazyLock::new(|| ROW_GENERATORS.iter().copied().map(MultipleTable::new).collect());

/// Bytes that hold a digit, a multiplicity and a field element as signed integers. The cost of a commitment is
/// proportional to them.
const DIGIT_SIZE: usize = 2;
const MULTIPLICITY_SIZE: usize = 3;
const SCALAR_SIZE: usize = 32;

// A value has 8 digits in base 256, and a remainder 6.
const _: () = assert!(8 * (MAX_RELATION_VALUES + MAX_RELATION_PRODUCTS) < 1 << (8 * MULTIPLICITY_SIZE - 1));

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
    let mut digits = Zeroizing::new(Vec::with_capacity(layout.get_digit_count()));
    digits.extend(relation.values.iter().flat_map(|opening| layout.split_value(opening.value as u64)));
    digits.extend(remainders.iter().flat_map(|&remainder| layout.split_remainder(remainder)));

    let multiplicities =
        collect_secrets((0..=layout.get_max_digit() as u8).map(|digit| count_digit(&digits, digit)));
    let digits = collect_secrets(digits.iter().map(|&digit| FieldElement::from_u64(digit.into())));
    prover.send_commitments(Vector::Digits, combine_rows(layout, &digits, DIGIT_SIZE), rng);
    prover.send_commitments(
        Vector::Multiplicities,
        combine_rows(layout, &multiplicities, MULTIPLICITY_SIZE),
        rng,
    );
    let [shift] = prover.derive_challenges();

    let mut reciprocals = collect_secrets(digits.iter().map(|&digit| shift + digit));
    FieldElement::invert_batch(&mut reciprocals);
    prover.send_commitments(Vector::Reciprocals, combine_rows(layout, &reciprocals, SCALAR_SIZE), rng);
    prover.finish_proof(shift, [&digits, &reciprocals, &multiplicities], rng)
}

/// Counts the occurrences of `digit` without comparing.
fn count_digit(digits: &[u8], digit: u8) -> FieldElement {
    let is_equal = |other: &u8| u32::from(other ^ digit).wrapping_sub(1) >> 31;
    FieldElement::from_u64(digits.iter().map(is_equal).fold(0, u32::wrapping_add).into())
}

/// Computes `<row, g>` for each row of `vector`, whose elements fit in `scalar_size` bytes.
fn combine_rows(layout: Layout, vector: &[FieldElement], scalar_size: usize) -> Vec<CurvePoint> {
    let combine = |row: &[FieldElement]| {
        let mut bytes = Zeroizing::new(Vec::with_capacity(row.len() * scalar_size));
        for element in row {
            bytes.extend_from_slice(&element.to_integer_bytes()[..scalar_size]);
        }
        combine_fixed_bases(&ROW_TABLES, &bytes, scalar_size)
    };
    vector.par_chunks(layout.get_row_length()).map(combine).collect()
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
    pub fn send_commitments(&mut self, vector: Vector, rows: Vec<CurvePoint>, rng: &mut impl CryptoRng) {
        let blind = |(point, blindings): (CurvePoint, &mut [FieldElement; VECTOR_COUNT])| {
            blindings[vector as usize] = FieldElement::generate(rng);
            point + multiply_base_point(&blindings[vector as usize].to_integer_bytes())
        };
        let points: Vec<_> = rows.into_iter().zip(self.blindings.iter_mut()).map(blind).collect();
        self.send_points(&points);
    }

    fn send_points(&mut self, points: &[CurvePoint]) {
        self.bytes.extend(encode_points(Encoding::Ristretto, points).as_flattened());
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
            || combine_rows(layout, &masks, SCALAR_SIZE),
            || expand_constraints(&constraints, (0..digits.len()).map(get_coefficients)),
        );
        self.send_commitments(Vector::Masks, mask_rows, rng);

        let mut coefficient_blindings = Zeroizing::new([FieldElement::ZERO; DEGREE + 1]);
        let value_blindings =
            relation.values.iter().zip(constraints.iterate_value_weights(FieldElement::ONE));
        coefficient_blindings[CONSTRAINT_DEGREE] =
            value_blindings.map(|(opening, weight)| weight * opening.blinding.0.into()).sum();
        self.send_points(&COMMITTED_DEGREES.map(|degree| {
            coefficient_blindings[degree] = FieldElement::generate(rng);
            combine_generators(
                &coefficients[degree].to_integer_bytes(),
                &coefficient_blindings[degree].to_integer_bytes(),
            )
        }));
        let [x] = self.derive_challenges();

        let evaluate =
            |polynomial: [FieldElement; VECTOR_COUNT]| x.evaluate_polynomial(polynomial.into_iter());
        self.bytes.extend(self.blindings.iter().flat_map(|&polynomial| evaluate(polynomial).encode()));
        self.bytes.extend(x.evaluate_polynomial(coefficient_blindings.iter().copied()).encode());
        let z: Vec<_> = (0..digits.len()).map(get_coefficients).map(evaluate).collect();
        let (base, width) = (FieldElement::from_u64(layout.get_base() as u64), layout.get_value_width());
        let join_digits =
            |index: usize| base.evaluate_polynomial(z[index * width..][..width].iter().copied());
        let quantities: Vec<_> =
            relation.products.iter().map(|product| join_digits(product.quantity)).collect();
        self.bytes.extend(quantities.iter().flat_map(|quantity| quantity.encode()));
        let [eta] = self.derive_challenges();

        let offsets = NormForm::new(&constraints, x, &quantities, eta).offsets;
        let shifted: Vec<_> = z.iter().zip(offsets).map(|(&element, offset)| element + offset).collect();
        let y = constraints.get_norm_weight();
        self.bytes
            .extend(shifted.chunks(layout.get_row_length()).flat_map(|row| compute_norm(y, row).encode()));
        let prove_row = |(index, row)| {
            Folding::new(&self.statement, &self.bytes, index, constraints.combiners[2]).prove_row(row)
        };
        let rows: Vec<_> = shifted.par_chunks(layout.get_row_length()).enumerate().map(prove_row).collect();
        self.bytes.extend(rows.concat().as_flattened());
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
