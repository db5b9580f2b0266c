//! The verifier, which folds all equations of all proofs into one multiscalar multiplication.

use rand::CryptoRng;

use super::compression::{BLOCK_LENGTH, FoldedRow, Folding, NormForm, ROUND_COUNT};
use super::constraints::{COMMITTED_DEGREES, CONSTRAINT_DEGREE, Constraints, DEGREE};
use super::layout::Layout;
use super::{ROW_GENERATORS, Vector, derive_challenges};
use crate::curve::{CurvePoint, Encoding, combine_public_scalars, decode_points};
use crate::generators::{BASE_POINT, VALUE_GENERATOR};
use crate::proof::encoding::ProofReader;
use crate::proof::{Proof, ProofError, Relation};
use crate::scalar_field::FieldElement;
use crate::{Digest, Point};

/// States `Σ terms = <row, g> + value·G + blinding·H`.
struct Equation {
    terms: Vec<(FieldElement, CurvePoint)>,
    row: Vec<FieldElement>,
    value: FieldElement,
    blinding: FieldElement,
}

#[derive(Default)]
pub struct Verifier {
    equations: Vec<Equation>,
}

fn read_responses(reader: &mut ProofReader, count: usize) -> Result<Vec<FieldElement>, ProofError> {
    reader
        .read_elements(count)?
        .iter()
        .map(FieldElement::decode)
        .collect::<Option<_>>()
        .ok_or(ProofError::InvalidEncoding)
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

        reader.read_elements(row_count + 1)?;
        let [shift] = derive_challenges(statement, reader.get_consumed_bytes());
        reader.read_elements(row_count)?;
        let combiners = derive_challenges(statement, reader.get_consumed_bytes());
        reader.read_elements(row_count + COMMITTED_DEGREES.len())?;
        let [x] = derive_challenges(statement, reader.get_consumed_bytes());

        let points = decode_points(Encoding::Ristretto, reader.get_consumed_bytes().as_chunks().0)
            .ok_or(ProofError::InvalidEncoding)?;
        let (digits, rest) = points.split_at(row_count);
        let (multiplicities, rest) = rest.split_at(1);
        let (reciprocals, rest) = rest.split_at(row_count);
        let (masks, coefficients) = rest.split_at(row_count);
        let blindings = read_responses(reader, row_count + 1)?;
        let quantities = read_responses(reader, relation.products.len())?;
        let [eta] = derive_challenges(statement, reader.get_consumed_bytes());
        let norms = read_responses(reader, row_count)?;
        let sent_bytes = reader.get_consumed_bytes();
        let constraints = Constraints { layout, products: &relation.products, shift, combiners };
        let form = NormForm::new(&constraints, x, &quantities, eta);

        let powers: Vec<_> = x.iterate_powers(FieldElement::ONE).take(DEGREE + 1).collect();
        let vectors = [
            (Vector::Digits, digits),
            (Vector::Reciprocals, reciprocals),
            (Vector::Multiplicities, multiplicities),
            (Vector::Masks, masks),
        ];
        let mut equations = Vec::with_capacity(row_count + 1);
        for (index, offsets) in form.offsets.chunks(layout.get_row_length()).enumerate() {
            let elements = reader.read_elements(2 * ROUND_COUNT + offsets.len().div_ceil(BLOCK_LENGTH))?;
            let FoldedRow { mut terms, row, value } =
                Folding::new(statement, sent_bytes, index, combiners[2]).unfold_row(
                    elements,
                    offsets,
                    norms[index],
                )?;
            terms.extend(
                vectors
                    .iter()
                    .filter_map(|(vector, rows)| Some((powers[*vector as usize], *rows.get(index)?))),
            );
            equations.push(Equation { terms, row, value, blinding: blindings[index] });
        }

        let value_weights = constraints.iterate_value_weights(powers[CONSTRAINT_DEGREE]);
        let mut terms = Vec::with_capacity(coefficients.len() + relation.values.len());
        terms
            .extend(COMMITTED_DEGREES.iter().map(|&degree| powers[degree]).zip(coefficients.iter().copied()));
        terms.extend(value_weights.zip(relation.values.iter().map(|point| point.0)));
        let row_weight = constraints.get_norm_weight().raise_to_power(layout.get_row_length());
        let value = x * row_weight.evaluate_polynomial(norms.into_iter()) + form.constant;
        equations.push(Equation { terms, value, blinding: blindings[row_count], row: Vec::new() });
        self.equations.append(&mut equations);
        Ok(())
    }

    pub fn verify(self, rng: &mut impl CryptoRng) -> Result<(), ProofError> {
        let row_length = self.equations.iter().map(|equation| equation.row.len()).max().unwrap_or(0);
        let term_count =
            self.equations.iter().map(|equation| equation.terms.len()).sum::<usize>() + row_length + 2;
        let mut row = vec![FieldElement::ZERO; row_length];
        let (mut value, mut blinding) = (FieldElement::ZERO, FieldElement::ZERO);
        let (mut scalars, mut points) = (Vec::with_capacity(term_count), Vec::with_capacity(term_count));
        for equation in &self.equations {
            let weight = FieldElement::generate(rng);
            for (sum, &element) in row.iter_mut().zip(&equation.row) {
                *sum += weight * element;
            }
            value += weight * equation.value;
            blinding += weight * equation.blinding;
            let negated_weight = -weight;
            scalars.extend(
                equation.terms.iter().map(|&(scalar, _)| (negated_weight * scalar).to_integer_bytes()),
            );
            points.extend(equation.terms.iter().map(|&(_, point)| point));
        }
        scalars.extend(row.into_iter().chain([value, blinding]).map(FieldElement::to_integer_bytes));
        points.extend(ROW_GENERATORS[..row_length].iter().chain([&*VALUE_GENERATOR, &*BASE_POINT]));
        let is_valid = Point(combine_public_scalars(&scalars, &points)) == Point::default();
        is_valid.then_some(()).ok_or(ProofError::VerificationFailed)
    }
}
