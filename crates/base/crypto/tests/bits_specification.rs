//! A second implementation of the `bits` verifier, written from `docs/reference/proofs.md` on the curve library alone.
//!
//! It pins the format, and solves the verification equations for forgeries that the real verifier must refuse.

use std::ops::Range;

use curve25519_dalek::{
    RistrettoPoint, Scalar, constants::RISTRETTO_BASEPOINT_POINT as H, ristretto::CompressedRistretto,
    traits::VartimeMultiscalarMul,
};
use rand::{RngExt, SeedableRng, rngs::ChaCha20Rng};
use vireo_crypto::{
    Blinding, Commitment, Digest, Opening, PRICE_SCALE, Product, Proof, ProofBatch, ProofError, ProofScheme,
    Relation, commit_all, hash, prove,
};

/// Value counts and product counts: one row, one trade, an unused slot, more rows than columns, narrowed rows, and
/// two unequal parts.
const SHAPES: [(usize, usize); 6] = [(1, 0), (7, 1), (17, 0), (4, 110), (20, 20), (140, 129)];

fn create_rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

fn derive_generator(family: &str, index: usize) -> RistrettoPoint {
    let mut hasher = blake3::Hasher::new_derive_key("vireo/generator/v1");
    let mut bytes = [0; 64];
    hasher.update(&(index as u64).to_le_bytes()).update(family.as_bytes()).finalize_xof().fill(&mut bytes);
    RistrettoPoint::from_uniform_bytes(&bytes)
}

fn commit_vector(vector: &[Scalar], blinding: Scalar) -> RistrettoPoint {
    let generators = (0..vector.len()).map(|index| derive_generator("lookup", index));
    RistrettoPoint::vartime_multiscalar_mul(vector, generators) + blinding * H
}

fn compute_power(base: Scalar, exponent: usize) -> Scalar {
    std::iter::repeat_n(base, exponent).product()
}

fn join_bits(bits: &[Scalar]) -> Scalar {
    bits.iter().rfold(Scalar::ZERO, |sum, bit| sum + sum + bit)
}

/// Reads an integer of `bit_count` bits from the fewest whole bytes, and reduces it.
fn read_challenge(output: &mut blake3::OutputReader, bit_count: usize) -> Scalar {
    let (mut bytes, size) = ([0; 64], bit_count.div_ceil(8));
    output.fill(&mut bytes[..size]);
    bytes[size - 1] &= u8::MAX >> (8 * size - bit_count);
    Scalar::from_bytes_mod_order_wide(&bytes)
}

struct Statement {
    context: Digest,
    values: Vec<RistrettoPoint>,
    products: Vec<[usize; 4]>,
}

struct Challenges {
    lambda: Scalar,
    y: Vec<Scalar>,
    /// Each `L_k(β)`.
    basis: Vec<Scalar>,
    /// `Z(β)`.
    vanishing: Scalar,
    u: Scalar,
    x: Scalar,
}

#[derive(Clone)]
struct Part {
    rows: Range<usize>,
    /// Each `D_k`, then `E`, `S`, `S'`, `T0` and `T1`.
    points: Vec<RistrettoPoint>,
    /// `z`, `z'`, and the three `τ`.
    responses: [Vec<Scalar>; 3],
}

impl Statement {
    fn new(values: Vec<RistrettoPoint>, product_count: usize) -> Self {
        let encodings: Vec<_> = values.iter().map(|value| value.compress().0).collect();
        let create_product = |index| std::array::from_fn(|field| 4 * (index % (values.len() / 4)) + field);
        let products = (0..product_count).map(create_product).collect();
        Self { context: hash("test/context", &encodings), values, products }
    }

    fn create_relation<T>(&self, values: Vec<T>) -> Relation<T> {
        let to_product =
            |&[quantity, price, cash, accrued]: &[usize; 4]| Product { quantity, price, cash, accrued };
        Relation { values, products: self.products.iter().map(to_product).collect() }
    }

    fn count_rows(&self) -> usize {
        let max_row_values = ((self.values.len() as f64).sqrt() / 4.0).ceil().min(10.0) as usize;
        self.products.len().max(self.values.len().div_ceil(max_row_values))
    }

    fn count_row_values(&self) -> usize {
        self.values.len().div_ceil(self.count_rows())
    }

    /// Returns the numbers of factor columns and of bit columns.
    fn count_columns(&self) -> (usize, usize) {
        let (factor_count, remainder_bits) = if self.products.is_empty() { (0, 0) } else { (4, 40) };
        (factor_count, 64 * self.count_row_values() + remainder_bits)
    }

    fn decode_proof(&self, proof: &Proof) -> Vec<Part> {
        let (row_count, (factor_count, bit_count)) = (self.count_rows(), self.count_columns());
        let (part_count, inverse_radix) = (row_count.div_ceil(128), compute_power(2u8.into(), 256).invert());
        let mut elements = proof.0.as_chunks().0.iter().copied();
        let decode_part = |index: usize| {
            let rows = index * row_count / part_count..(index + 1) * row_count / part_count;
            let decode_point = |bytes| CompressedRistretto(bytes).decompress().unwrap();
            let decode_response = |bytes| Scalar::from_canonical_bytes(bytes).unwrap() * inverse_radix;
            let points = elements.by_ref().take(rows.len() + 5).map(decode_point).collect();
            let responses = [factor_count + bit_count, rows.len(), 3]
                .map(|count| elements.by_ref().take(count).map(decode_response).collect());
            Part { rows, points, responses }
        };
        let parts = (0..part_count).map(decode_part).collect();
        assert_eq!(elements.next(), None);
        parts
    }

    fn derive_challenges(&self, parts: &[Part]) -> Vec<Challenges> {
        let mut hasher = blake3::Hasher::new_keyed(b"vireo/bits/challenge/v1.........");
        hasher
            .update(&hash("vireo/proof/statement/v1", &(self.context, self.values.len(), &self.products)).0);
        let derive_part = |(part, index): (&Part, u64)| {
            let row_count = part.rows.len();
            hasher.update(&index.to_le_bytes());
            let [first, second, third] =
                &mut [0..row_count, row_count..row_count + 1, row_count + 1..row_count + 5].map(|range| {
                    part.points[range].iter().for_each(|point| _ = hasher.update(&point.compress().0));
                    hasher.finalize_xof()
                });
            let lambda = read_challenge(first, 512);
            let y = (0..self.count_columns().1).map(|_| read_challenge(first, 135)).collect();
            let (beta, u) = (read_challenge(second, 512), read_challenge(second, 512));
            let nodes: Vec<_> = (0..row_count as u64).map(Scalar::from).collect();
            let vanishing: Scalar = nodes.iter().map(|node| beta - node).product();
            let evaluate_basis = |node: &Scalar| {
                let differences =
                    nodes.iter().map(|other| if other == node { beta - node } else { node - other });
                vanishing * differences.product::<Scalar>().invert()
            };
            let basis = nodes.iter().map(evaluate_basis).collect();
            Challenges { lambda, y, basis, vanishing, u, x: read_challenge(third, 512) }
        };
        parts.iter().zip(0..).map(derive_part).collect()
    }

    fn evaluate_constraints(&self, challenges: &Challenges, part: &Part) -> Scalar {
        let Challenges { lambda, y, basis, vanishing, u, x } = challenges;
        let (factors, bits) = part.responses[0].split_at(self.count_columns().0);
        let (value_bits, remainder_bits) = bits.split_at(64 * self.count_row_values());
        let mut sum: Scalar = y.iter().zip(bits).map(|(y, z)| y * z * (x - z)).sum();
        if let [quantity, price, cash, accrued] = factors {
            let [scale, half_scale, top_weight] =
                [PRICE_SCALE, PRICE_SCALE / 2, PRICE_SCALE - (1 << 39)].map(Scalar::from);
            let remainder = join_bits(&remainder_bits[..39]) + top_weight * remainder_bits[39];
            sum +=
                lambda * (quantity * price + half_scale * x * x - x * (scale * (cash - accrued) + remainder));
        }
        let slots = factors.iter().copied().chain(value_bits.chunks(64).map(join_bits));
        sum + x * slots.zip(1..).map(|(slot, exponent)| compute_power(*u, exponent) * slot).sum::<Scalar>()
            - x * vanishing
                * basis.iter().zip(&part.responses[1]).map(|(weight, z)| weight * z).sum::<Scalar>()
    }

    /// Computes `Σ u^j·V_kj` for row `k`.
    fn combine_slots(&self, row: usize, u: Scalar) -> RistrettoPoint {
        let factors = (0..self.count_columns().0)
            .map(|field| self.products.get(row).map(|product| self.values[product[field]]));
        let values = (0..self.count_row_values())
            .map(|slot| self.values.get(row * self.count_row_values() + slot).copied());
        let points: Vec<_> = factors.chain(values).map(Option::unwrap_or_default).collect();
        RistrettoPoint::vartime_multiscalar_mul(
            (0..points.len()).map(|slot| compute_power(u, slot + 1)),
            &points,
        )
    }

    /// Returns the left side minus the right side of each equation.
    fn compute_residues(&self, challenges: &Challenges, part: &Part) -> [RistrettoPoint; 3] {
        let (Challenges { basis, u, x, .. }, [row, quotient, blindings]) = (challenges, &part.responses);
        let (row_points, [quotient_point, row_mask, quotient_mask, constant, linear]) =
            part.points.split_last_chunk().unwrap();
        let values = RistrettoPoint::vartime_multiscalar_mul(
            basis,
            part.rows.clone().map(|row| self.combine_slots(row, *u)),
        );
        [
            commit_vector(row, blindings[0])
                - row_mask
                - x * RistrettoPoint::vartime_multiscalar_mul(basis, row_points),
            commit_vector(quotient, blindings[1]) - quotient_mask - x * quotient_point,
            self.evaluate_constraints(challenges, part) * derive_generator("value", 0) + blindings[2] * H
                - (constant + x * linear + x * x * values),
        ]
    }

    /// Gives `parts` to the real verifier.
    fn verify_parts(&self, parts: &[Part]) -> Result<(), ProofError> {
        let (radix, mut bytes) = (compute_power(2u8.into(), 256), Vec::new());
        for part in parts {
            bytes.extend(part.points.iter().flat_map(|point| point.compress().0));
            bytes.extend(part.responses.iter().flatten().flat_map(|response| (response * radix).to_bytes()));
        }
        let values = self.values.iter().map(|value| Commitment(value.compress().0).decompress().unwrap());
        let mut batch = ProofBatch::new(ProofScheme::Bits);
        batch.add(&self.context, &self.create_relation(values.collect()), &Proof(bytes))?;
        batch.verify(&mut create_rng())
    }
}

/// Returns a true statement, and the real prover's proof of it.
fn create_proved_statement((value_count, product_count): (usize, usize)) -> (Statement, Vec<Part>) {
    let (rng, scale) = (&mut create_rng(), u128::from(PRICE_SCALE));
    let mut openings = Vec::new();
    while openings.len() < value_count {
        let [quantity, price, accrued] = [45, 55, 40].map(|bits| rng.random_range(0..1u128 << bits));
        let amounts = [quantity, price, (quantity * price + scale / 2) / scale + accrued, accrued];
        openings.extend(amounts.map(|amount| Opening::new(amount as u64, Blinding::generate(rng))));
    }
    openings.truncate(value_count);
    let decompress = |commitment: Commitment| CompressedRistretto(commitment.0).decompress().unwrap();
    let statement =
        Statement::new(commit_all(&openings).into_iter().map(decompress).collect(), product_count);
    let proof =
        prove(ProofScheme::Bits, &statement.context, &statement.create_relation(openings), rng).unwrap();
    let parts = statement.decode_proof(&proof);
    (statement, parts)
}

#[test]
fn satisfy_each_specified_equation_with_real_proofs() {
    for shape in SHAPES {
        let (statement, parts) = create_proved_statement(shape);
        for (challenges, part) in statement.derive_challenges(&parts).iter().zip(&parts) {
            assert_eq!(
                statement.compute_residues(challenges, part),
                [RistrettoPoint::default(); 3],
                "{shape:?}"
            );
        }
        assert_eq!(statement.verify_parts(&parts), Ok(()));
    }
}

/// This is the simulator of the zero-knowledge argument. It needs no opening, but must know the challenges first.
#[test]
fn refuse_a_simulated_part() {
    let rng = &mut create_rng();
    for shape in SHAPES {
        let (statement, mut parts) = create_proved_statement(shape);
        let last = parts.len() - 1;
        parts[last].points.fill_with(|| RistrettoPoint::random(rng));
        parts[last].responses.iter_mut().for_each(|responses| responses.fill_with(|| Scalar::random(rng)));
        let (challenges, part) = (&statement.derive_challenges(&parts)[last], &mut parts[last]);
        for (offset, residue) in [1, 2, 3].into_iter().zip(statement.compute_residues(challenges, part)) {
            part.points[part.rows.len() + offset] += residue;
        }
        assert_eq!(statement.compute_residues(challenges, part), [RistrettoPoint::default(); 3]);
        assert_eq!(statement.verify_parts(&parts), Err(ProofError::VerificationFailed));
    }
}

#[test]
fn bind_the_quotient_elements_beyond_the_width_of_a_row() {
    let (statement, mut parts) = create_proved_statement((4, 110));
    assert_eq!(parts[0].responses[0].len(), 108);
    let challenges = &statement.derive_challenges(&parts)[0];
    parts[0].responses[1][108] += challenges.basis[109];
    parts[0].responses[1][109] -= challenges.basis[108];
    let residues = statement.compute_residues(challenges, &parts[0]);
    assert_eq!(residues.map(|residue| residue == RistrettoPoint::default()), [true, false, true]);
    assert_eq!(statement.verify_parts(&parts), Err(ProofError::VerificationFailed));
}

#[test]
fn refuse_blinding_errors_that_cancel_between_any_two_equations() {
    let (statement, honest) = create_proved_statement((4, 129));
    for first in 0..6 {
        for second in 0..first {
            let mut parts = honest.clone();
            parts[first / 3].responses[2][first % 3] += Scalar::ONE;
            parts[second / 3].responses[2][second % 3] -= Scalar::ONE;
            assert_eq!(statement.verify_parts(&parts), Err(ProofError::VerificationFailed));
        }
    }
}
