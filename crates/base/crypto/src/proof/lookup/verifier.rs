//! The verifier, which folds all equations of all proofs into one multiscalar multiplication.

use rand::CryptoRng;

use super::constraints::{COMMITTED_DEGREES, CONSTRAINT_DEGREE, Constraints, DEGREE};
use super::layout::Layout;
use super::{Vector, derive_challenges};
use crate::field::FieldElement;
use crate::group::is_zero_combination;
use crate::proof::encoding::ProofReader;
use crate::proof::{Proof, ProofError, Relation};
use crate::{Commitment, Digest, Point, decompress_all};

/// States `Σ terms = <row, g> + value·G + blinding·H`.
#[derive(Default)]
struct Equation {
    terms: Vec<(FieldElement, Point)>,
    row: Vec<FieldElement>,
    value: FieldElement,
    blinding: FieldElement,
}

#[derive(Default)]
pub struct Verifier {
    equations: Vec<Equation>,
}

fn read_points(reader: &mut ProofReader, count: usize) -> Result<Vec<Point>, ProofError> {
    let encodings: Vec<_> = reader.read_elements(count)?.iter().copied().map(Commitment).collect();
    decompress_all(&encodings).map_err(|_| ProofError::InvalidEncoding)
}

fn read_response(reader: &mut ProofReader) -> Result<FieldElement, ProofError> {
    FieldElement::decode(&reader.read_element()?).ok_or(ProofError::InvalidEncoding)
}

impl Verifier {
    pub fn add(
        &mut self,
        context: &Digest,
        relation: &Relation<Point>,
        proof: &Proof,
    ) -> Result<(), ProofError> {
        let layout = Layout::new(relation);
        let reader = &mut ProofReader::new(proof, layout.get_proof_size())?;
        if relation.values.is_empty() {
            return Ok(());
        }
        let statement = &relation.hash_statement(context);
        let row_count = layout.get_row_count();

        let digits = read_points(reader, row_count)?;
        let multiplicities = read_points(reader, 1)?;
        let [shift] = derive_challenges(statement, reader.get_consumed_bytes());
        let reciprocals = read_points(reader, row_count)?;
        let combiners = derive_challenges(statement, reader.get_consumed_bytes());
        let masks = read_points(reader, row_count)?;
        let coefficients = read_points(reader, COMMITTED_DEGREES.len())?;
        let [x] = derive_challenges(statement, reader.get_consumed_bytes());
        let mut z = Vec::with_capacity(layout.get_digit_count());
        for _ in 0..layout.get_digit_count() {
            z.push(read_response(reader)?);
        }

        let powers: Vec<_> = x.iterate_powers(FieldElement::ONE).take(DEGREE + 1).collect();
        let vectors = [
            (Vector::Digits, digits),
            (Vector::Reciprocals, reciprocals),
            (Vector::Multiplicities, multiplicities),
            (Vector::Masks, masks),
        ];
        let mut equations = Vec::with_capacity(row_count + 1);
        for (index, row) in z.chunks(layout.get_row_length()).enumerate() {
            let terms = vectors
                .iter()
                .filter_map(|(vector, rows)| Some((powers[*vector as usize], *rows.get(index)?)));
            let blinding = read_response(reader)?;
            equations.push(Equation {
                terms: terms.collect(),
                row: row.to_vec(),
                blinding,
                ..Equation::default()
            });
        }

        let constraints = Constraints { layout, products: &relation.products, shift, combiners };
        let value_weights = constraints.iterate_value_weights(powers[CONSTRAINT_DEGREE]);
        let mut terms = Vec::with_capacity(coefficients.len() + relation.values.len());
        terms.extend(COMMITTED_DEGREES.iter().map(|&degree| powers[degree]).zip(coefficients));
        terms.extend(value_weights.zip(relation.values.iter().copied()));
        let blinding = read_response(reader)?;
        equations.push(Equation {
            terms,
            value: constraints.evaluate(x, &z),
            blinding,
            ..Equation::default()
        });
        self.equations.append(&mut equations);
        Ok(())
    }

    pub fn verify(self, rng: &mut impl CryptoRng) -> Result<(), ProofError> {
        let row_length = self.equations.iter().map(|equation| equation.row.len()).max().unwrap_or(0);
        let mut row = vec![FieldElement::ZERO; row_length];
        let (mut value, mut blinding) = (FieldElement::ZERO, FieldElement::ZERO);
        let (mut scalars, mut points) = (Vec::new(), Vec::new());
        for equation in &self.equations {
            let weight = FieldElement::generate(rng);
            for (sum, &element) in row.iter_mut().zip(&equation.row) {
                *sum += weight * element;
            }
            value += weight * equation.value;
            blinding += weight * equation.blinding;
            let negated_weight = -weight;
            scalars.extend(equation.terms.iter().map(|&(scalar, _)| (negated_weight * scalar).to_integer()));
            points.extend(equation.terms.iter().map(|&(_, point)| point));
        }
        let row: Vec<_> = row.into_iter().map(FieldElement::to_integer).collect();
        let is_valid =
            is_zero_combination(&scalars, &points, &row, &value.to_integer(), &blinding.to_integer());
        is_valid.then_some(()).ok_or(ProofError::VerificationFailed)
    }
}
