//! A second implementation of the `lookup` verifier, written from `docs/reference/proofs.md` on the curve library's scalars.
//!
//! It pins the format, and solves the verification equations for forgeries that the real verifier must refuse.

use curve25519_dalek::{
    RistrettoPoint, Scalar, constants::RISTRETTO_BASEPOINT_POINT as H, ristretto::CompressedRistretto,
    traits::VartimeMultiscalarMul,
};
use rand::{RngExt, SeedableRng, rngs::ChaCha20Rng};
use vireo_crypto::{
    Blinding, Commitment, Digest, Opening, PRICE_SCALE, Product, Proof, ProofBatch, ProofError, ProofScheme,
    Relation, hash, prove,
};

const COMMITTED_DEGREES: [usize; 8] = [0, 1, 3, 4, 5, 6, 7, 8];
/// Base 16, base 256 in one row, two equal rows, and three rows of which the last is shorter.
const LINE_COUNTS: [usize; 4] = [1, 7, 28, 55];

fn create_rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

fn derive_generator(family: &str, index: u64) -> RistrettoPoint {
    let mut hasher = blake3::Hasher::new_derive_key("vireo/generator/v1");
    let mut bytes = [0; 64];
    hasher.update(&index.to_le_bytes()).update(family.as_bytes()).finalize_xof().fill(&mut bytes);
    RistrettoPoint::from_uniform_bytes(&bytes)
}

fn compute_power(base: Scalar, exponent: usize) -> Scalar {
    std::iter::repeat_n(base, exponent).product()
}

/// Computes `Σ base^i·terms[i]` for `i` from 1.
fn sum_weighted(base: Scalar, terms: impl DoubleEndedIterator<Item = Scalar>) -> Scalar {
    terms.rfold(Scalar::ZERO, |sum, term| (sum + term) * base)
}

#[derive(Clone)]
struct Statement {
    context: Digest,
    values: Vec<RistrettoPoint>,
    /// Line `k` has the quantity, price, cash and accrued interest at `4·k` to `4·k + 3`.
    line_count: usize,
}

#[derive(Clone, Copy)]
struct Challenges {
    alpha: Scalar,
    u: Scalar,
    lambda: Scalar,
    y: Scalar,
    x: Scalar,
}

/// A decoded proof: `D`, `M`, `R`, `S` and `T`, then `z`, each `τ`, and `τ'`.
#[derive(Clone)]
struct Messages {
    points: Vec<RistrettoPoint>,
    responses: Vec<Scalar>,
}

fn list_products(line_count: usize) -> Vec<Product> {
    let create_product =
        |first| Product { quantity: first, price: first + 1, cash: first + 2, accrued: first + 3 };
    (0..line_count).map(|line| create_product(4 * line)).collect()
}

impl Statement {
    fn new(values: Vec<RistrettoPoint>) -> Self {
        let encodings: Vec<_> = values.iter().map(|value| value.compress().0).collect();
        Self { context: hash("test/context", &encodings), line_count: values.len() / 4, values }
    }

    /// Returns the base, and the numbers of digits in a value and in a remainder.
    fn get_widths(&self) -> (u64, usize, usize) {
        if 8 * self.values.len() + 6 * self.line_count >= 256 { (256, 8, 6) } else { (16, 16, 11) }
    }

    fn count_digits(&self) -> usize {
        let (_, value_width, remainder_width) = self.get_widths();
        value_width * self.values.len() + remainder_width * self.line_count
    }

    fn count_rows(&self) -> usize {
        self.count_digits().div_ceil(1024)
    }

    fn decode_proof(&self, proof: &Proof) -> Messages {
        let (points, responses) = proof.0.as_chunks().0.split_at(3 * self.count_rows() + 9);
        assert_eq!(responses.len(), self.count_digits() + self.count_rows() + 1);
        let inverse_radix = compute_power(Scalar::from(2u8), 256).invert();
        let decode_response = |bytes: &_| Scalar::from_canonical_bytes(*bytes).unwrap() * inverse_radix;
        Messages {
            points: points.iter().map(|bytes| CompressedRistretto(*bytes).decompress().unwrap()).collect(),
            responses: responses.iter().map(decode_response).collect(),
        }
    }

    fn derive_challenges(&self, messages: &Messages) -> Challenges {
        let products: Vec<[usize; 4]> =
            (0..self.line_count).map(|line| std::array::from_fn(|field| 4 * line + field)).collect();
        let statement = hash("vireo/proof/statement/v1", &(self.context, self.values.len(), products));
        let derive = |point_count: usize| {
            let mut hasher = blake3::Hasher::new_keyed(b"vireo/lookup/challenge/v1.......");
            hasher.update(&statement.0);
            messages.points[..point_count].iter().for_each(|point| _ = hasher.update(&point.compress().0));
            let mut bytes = [[0; 64]; 3];
            hasher.finalize_xof().fill(bytes.as_flattened_mut());
            bytes.map(|bytes| Scalar::from_bytes_mod_order_wide(&bytes))
        };
        let row_count = self.count_rows();
        let [u, lambda, y] = derive(2 * row_count + 1);
        Challenges { alpha: derive(row_count + 1)[0], u, lambda, y, x: derive(3 * row_count + 9)[0] }
    }

    fn evaluate_constraints(
        &self,
        Challenges { alpha, u, lambda, y, x }: Challenges,
        z: &[Scalar],
    ) -> Scalar {
        let (base, value_width, remainder_width) = self.get_widths();
        let list_weights = |width| (0..width as u32).map(|index| base.pow(index)).collect::<Vec<_>>();
        let mut remainder_weights = list_weights(remainder_width - 1);
        remainder_weights.push(PRICE_SCALE - 1 - remainder_weights.iter().sum::<u64>());
        let join_digits = |digits: &[Scalar], weights: Vec<u64>| -> Vec<Scalar> {
            let join = |digits: &[Scalar]| {
                digits.iter().zip(&weights).map(|(digit, &weight)| digit * Scalar::from(weight)).sum()
            };
            digits.chunks(weights.len()).map(join).collect()
        };
        let (value_digits, remainder_digits) = z.split_at(value_width * self.values.len());
        let values = join_digits(value_digits, list_weights(value_width));
        let remainders = join_digits(remainder_digits, remainder_weights);
        let errors = values.as_chunks().0.iter().zip(remainders).map(
            |([quantity, price, cash, accrued], remainder)| {
                let (scale, half_scale) = (Scalar::from(PRICE_SCALE), Scalar::from(PRICE_SCALE / 2));
                Scalar::from(base - 1) * (quantity * price + half_scale - scale * (cash - accrued))
                    - remainder
            },
        );
        let table = (0..base).map(|digit| alpha + Scalar::from(digit));
        let fractions: Scalar = table.clone().zip(z).map(|(entry, element)| element * entry.invert()).sum();
        x * x * (sum_weighted(u, values.iter().copied()) + sum_weighted(lambda, errors))
            + x * sum_weighted(y, z.iter().map(|element| (element + alpha) * (element + alpha) - x - x))
            + table.product::<Scalar>() * (x * z.iter().sum::<Scalar>() - fractions)
    }

    /// Returns the left side minus the right side of each row's equation, and then of the last equation.
    fn compute_residues(&self, challenges: Challenges, messages: &Messages) -> Vec<RistrettoPoint> {
        let (row_count, x, points) = (self.count_rows(), challenges.x, &messages.points);
        let (z, blindings) = messages.responses.split_at(self.count_digits());
        let row_length = z.len().div_ceil(row_count);
        let generators: Vec<_> =
            (0..row_length as u64).map(|index| derive_generator("lookup", index)).collect();
        let rows = z.chunks(row_length).enumerate().map(|(index, row)| {
            let multiplicities = if index == 0 { points[row_count] } else { RistrettoPoint::default() };
            let (reciprocals, masks) = (points[row_count + 1 + index], points[2 * row_count + 1 + index]);
            RistrettoPoint::vartime_multiscalar_mul(row, &generators[..row.len()]) + blindings[index] * H
                - (points[index] + x * (reciprocals + x * (multiplicities + x * masks)))
        });
        let values =
            (self.values.iter()).rfold(RistrettoPoint::default(), |sum, value| (sum + value) * challenges.u);
        let powers = COMMITTED_DEGREES.map(|degree| compute_power(x, degree));
        let last = self.evaluate_constraints(challenges, z) * derive_generator("value", 0)
            + blindings[row_count] * H
            - (x * x * values
                + RistrettoPoint::vartime_multiscalar_mul(powers, &points[3 * row_count + 1..]));
        rows.chain([last]).collect()
    }

    fn are_equations_true(&self, challenges: Challenges, messages: &Messages) -> bool {
        self.compute_residues(challenges, messages)
            .iter()
            .all(|residue| *residue == RistrettoPoint::default())
    }

    /// Gives `messages` to the real verifier.
    fn verify_messages(&self, messages: &Messages) -> Result<(), ProofError> {
        let radix = compute_power(Scalar::from(2u8), 256);
        let responses = messages.responses.iter().map(|response| (response * radix).to_bytes());
        let proof = Proof(
            messages.points.iter().map(|point| point.compress().0).chain(responses).flatten().collect(),
        );
        let values = self.values.iter().map(|value| Commitment(value.compress().0).decompress().unwrap());
        let relation = Relation { values: values.collect(), products: list_products(self.line_count) };
        let mut batch = ProofBatch::new(ProofScheme::Lookup);
        batch.add(&self.context, &relation, &proof)?;
        batch.verify(&mut create_rng())
    }
}

/// Returns a true statement, and the real prover's proof of it.
fn create_proved_statement(line_count: usize) -> (Statement, Messages) {
    let (rng, scale) = (&mut create_rng(), u128::from(PRICE_SCALE));
    let mut openings = Vec::new();
    for _ in 0..line_count {
        let [quantity, price, accrued] = [45, 55, 40].map(|bits| rng.random_range(0..1u128 << bits));
        let amounts = [quantity, price, (quantity * price + scale / 2) / scale + accrued, accrued];
        openings.extend(amounts.map(|amount| Opening::new(amount as u64, Blinding::generate(rng))));
    }
    let decompress = |opening: &Opening| CompressedRistretto(opening.commit().0).decompress().unwrap();
    let statement = Statement::new(openings.iter().map(decompress).collect());
    let relation = Relation { values: openings, products: list_products(line_count) };
    let messages =
        statement.decode_proof(&prove(ProofScheme::Lookup, &statement.context, &relation, rng).unwrap());
    (statement, messages)
}

#[test]
fn satisfy_each_specified_equation_with_real_proofs() {
    for line_count in LINE_COUNTS {
        let (statement, messages) = create_proved_statement(line_count);
        assert!(
            statement.are_equations_true(statement.derive_challenges(&messages), &messages),
            "{line_count}"
        );
        assert_eq!(statement.verify_messages(&messages), Ok(()));
    }
}

/// This is the simulator of the zero-knowledge argument. It needs no opening, but must know the challenges first.
#[test]
fn refuse_a_proof_whose_last_points_are_solved_after_the_challenge() {
    let rng = &mut create_rng();
    for (line_count, (degree_index, degree)) in
        LINE_COUNTS.into_iter().cycle().zip(COMMITTED_DEGREES.into_iter().enumerate())
    {
        let statement = Statement::new((0..4 * line_count).map(|_| RistrettoPoint::random(rng)).collect());
        let row_count = statement.count_rows();
        let mut messages = Messages {
            points: (0..3 * row_count + 9).map(|_| RistrettoPoint::random(rng)).collect(),
            responses: (0..=statement.count_digits() + row_count).map(|_| Scalar::random(rng)).collect(),
        };
        let challenges = statement.derive_challenges(&messages);
        let mask_terms = (0..row_count).map(|row| (2 * row_count + 1 + row, 3));
        let solved_terms = mask_terms.chain([(3 * row_count + 1 + degree_index, degree)]);
        for ((index, degree), residue) in solved_terms.zip(statement.compute_residues(challenges, &messages))
        {
            messages.points[index] += compute_power(challenges.x, degree).invert() * residue;
        }
        assert!(statement.are_equations_true(challenges, &messages));
        assert_eq!(statement.verify_messages(&messages), Err(ProofError::VerificationFailed));
    }
}

#[test]
fn refuse_any_two_points_of_one_equation_that_are_shifted_to_cancel() {
    let (statement, honest) = create_proved_statement(1);
    let (challenges, shift) = (statement.derive_challenges(&honest), derive_generator("lookup", 0));
    let row_terms: Vec<_> = [0, 2, 1, 3].into_iter().enumerate().collect();
    for terms in [row_terms, (4..).zip(COMMITTED_DEGREES).collect()] {
        for (offset, &first) in terms.iter().enumerate() {
            for &second in &terms[..offset] {
                let mut forged = honest.clone();
                for ((index, degree), shift) in [(first, shift), (second, -shift)] {
                    forged.points[index] += compute_power(challenges.x, degree).invert() * shift;
                }
                assert!(statement.are_equations_true(challenges, &forged));
                assert_eq!(statement.verify_messages(&forged), Err(ProofError::VerificationFailed));
            }
        }
    }
}

/// A shift along `G` mints, and one along a row's generator leaves commitments that nobody can open.
#[test]
fn refuse_commitments_chosen_after_the_challenges_because_the_context_binds_them() {
    let (honest, messages) = create_proved_statement(1);
    for shift in [derive_generator("value", 0), derive_generator("lookup", 0)] {
        let mut forged = honest.clone();
        forged.values[0] -= honest.derive_challenges(&messages).u * shift;
        forged.values[1] += shift;
        assert_eq!(forged.verify_messages(&messages), Ok(()), "only the context binds the commitments");
        assert_eq!(
            Statement::new(forged.values).verify_messages(&messages),
            Err(ProofError::VerificationFailed)
        );
    }
}
