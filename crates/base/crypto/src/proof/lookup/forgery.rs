//! A cheating prover, and the forgeries that are particular to this scheme.

use curve25519_dalek::traits::VartimeMultiscalarMul;

use super::layout::Layout;
use super::prover::Prover;
use super::*;
use crate::proof::encoding::ELEMENT_SIZE;
use crate::proof::tests::{CONTEXT, SCALE, create_relation, create_rng, create_trades, verify_batch};
use crate::proof::{MAX_RELATION_VALUES, Proof, ProofError, ProofScheme, Relation};
use crate::{Blinding, Opening};

fn to_field(value: i128) -> FieldElement {
    Opening { value, blinding: Blinding::default() }.get_value_scalar().into()
}

/// Computes digits that sum to the right numbers. The lowest digit absorbs whatever is out of range.
fn split_digits(relation: &Relation<Opening>, remainders: &[i128]) -> Vec<i128> {
    let layout = Layout::new(relation);
    let mut digits = Vec::new();
    let mut append = |in_range: Vec<u8>, excess: i128| {
        digits.push(i128::from(in_range[0]) + excess);
        digits.extend(in_range[1..].iter().map(|&digit| i128::from(digit)));
    };
    for &Opening { value, .. } in &relation.values {
        let clamped = value.clamp(0, u64::MAX.into());
        append(layout.split_value(clamped as u64).collect(), value - clamped);
    }
    for &remainder in remainders {
        let clamped = remainder.clamp(0, SCALE - 1);
        append(
            layout.split_remainder(clamped as u64).collect(),
            (remainder - clamped) * i128::from(layout.get_max_digit()),
        );
    }
    digits
}

/// What the cheating prover does about digits outside the table, which unbalance the lookup.
#[derive(Clone, Copy, Debug)]
enum Strategy {
    /// Commits to their true reciprocals. Only the lookup constraint is violated.
    KeepReciprocals,
    /// Commits to zero reciprocals for them. Only the reciprocal constraints are violated.
    ZeroReciprocals,
    /// Commits to their true reciprocals, and balances the lookup with a multiplicity chosen after `α`.
    LateMultiplicity,
}

/// Runs the protocol on arbitrary `digits`, with plain multiscalar multiplications for the commitments.
fn forge_from_digits(relation: &Relation<Opening>, digits: &[i128], strategy: Strategy) -> Proof {
    let rng = &mut create_rng();
    let mut prover = Prover::new(&CONTEXT, relation);
    let layout = prover.layout;
    let combine_rows = |vector: &[FieldElement]| {
        let combine = |row: &[FieldElement]| {
            RistrettoPoint::vartime_multiscalar_mul(
                row.iter().map(|&e| Scalar::from(e)),
                &ROW_GENERATORS[..row.len()],
            )
        };
        vector.chunks(layout.get_row_length()).map(combine).collect()
    };
    let table = 0..layout.get_base() as i128;
    let count_digit = |digit| to_field(digits.iter().filter(|&&other| other == digit).count() as i128);
    let mut multiplicities: Vec<_> = table.clone().map(count_digit).collect();
    let elements: Vec<_> = digits.iter().copied().map(to_field).collect();
    prover.send_commitments(Vector::Digits, combine_rows(&elements), rng);
    prover.send_commitments(Vector::Multiplicities, combine_rows(&multiplicities), rng);
    let [shift] = prover.derive_challenges();

    let mut reciprocals: Vec<_> = elements.iter().map(|&digit| shift + digit).collect();
    FieldElement::invert_batch(&mut reciprocals);
    for (reciprocal, _) in reciprocals.iter_mut().zip(digits).filter(|(_, digit)| !table.contains(digit)) {
        match strategy {
            Strategy::KeepReciprocals => {}
            Strategy::ZeroReciprocals => *reciprocal = FieldElement::ZERO,
            Strategy::LateMultiplicity => multiplicities[0] += shift * *reciprocal,
        }
    }
    prover.send_commitments(Vector::Reciprocals, combine_rows(&reciprocals), rng);
    prover.finish_proof(shift, [&elements, &reciprocals, &multiplicities], rng)
}

/// Runs the protocol on a relation that may be false, with the given `remainders`.
pub fn forge_proof(relation: &Relation<Opening>, remainders: &[i128]) -> Proof {
    forge_from_digits(relation, &split_digits(relation, remainders), Strategy::KeepReciprocals)
}

fn verify_proof(relation: &Relation<Opening>, proof: &Proof) -> Result<(), ProofError> {
    verify_batch(ProofScheme::Lookup, &[(relation, proof)])
}

#[test]
fn refuse_digits_outside_the_table_under_every_strategy() {
    // The value counts give base 16, base 256, and three rows.
    for value_count in [2, 32, 300] {
        for index in [0, value_count - 1] {
            for value in [-1, 1 << 64] {
                let mut relation = create_relation(&[], &vec![0x0102; value_count]);
                relation.values[index].value = value;
                for strategy in
                    [Strategy::KeepReciprocals, Strategy::ZeroReciprocals, Strategy::LateMultiplicity]
                {
                    let proof = forge_from_digits(&relation, &split_digits(&relation, &[]), strategy);
                    assert_eq!(
                        verify_proof(&relation, &proof),
                        Err(ProofError::VerificationFailed),
                        "{strategy:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn refuse_valid_digits_of_other_values() {
    let digits = split_digits(&create_relation(&[], &[0, 7]), &[]);
    for values in [[1 << 64, 7], [-1, 8], [7, 0]] {
        let relation = create_relation(&[], &values);
        let proof = forge_from_digits(&relation, &digits, Strategy::KeepReciprocals);
        assert_eq!(verify_proof(&relation, &proof), Err(ProofError::VerificationFailed));
    }
}

#[test]
fn bound_the_remainder_at_both_ends_in_base_256() {
    for (price, cash, remainder) in
        [(SCALE / 2, 1, 0), (SCALE / 2 - 1, 0, SCALE - 1), (SCALE / 2, 0, SCALE), (SCALE / 2 - 1, 1, -1)]
    {
        let relation = create_relation(&[[1, price, cash, 0]], &[0; 40]);
        assert_eq!(Layout::new(&relation).get_base(), 256);
        let proof = forge_proof(&relation, &[remainder]);
        assert_eq!(verify_proof(&relation, &proof).is_ok(), (0..SCALE).contains(&remainder));
    }
}

#[test]
fn accept_every_layout_boundary_in_one_batch() {
    let row_values = MAX_ROW_LENGTH / 8;
    let value_counts = [1, 31, 32, row_values, row_values + 1, 2 * row_values + 1, 4000];
    // Equal digits give the largest multiplicities.
    let mut relations: Vec<_> =
        value_counts.iter().map(|&count| create_relation(&[], &vec![0; count])).collect();
    relations.extend([4, 5, 17, 128].map(create_trades));
    let prove = |relation| crate::prove(ProofScheme::Lookup, &CONTEXT, relation, &mut create_rng()).unwrap();
    let proofs: Vec<_> = relations.iter().map(prove).collect();
    assert_eq!(verify_batch(ProofScheme::Lookup, &relations.iter().zip(&proofs).collect::<Vec<_>>()), Ok(()));
}

#[test]
fn tile_the_digits_with_rows_for_every_value_count() {
    let mut relation = Relation::default();
    for _ in 0..MAX_RELATION_VALUES {
        relation.values.push(());
        let layout = Layout::new(&relation);
        assert!((layout.get_base()..=MAX_ROW_LENGTH).contains(&layout.get_row_length()));
        assert_eq!(layout.get_digit_count().div_ceil(layout.get_row_length()), layout.get_row_count());
    }
}

#[test]
fn refuse_blinding_errors_that_cancel_between_equations() {
    let relation = create_trades(20);
    let proof = crate::prove(ProofScheme::Lookup, &CONTEXT, &relation, &mut create_rng()).unwrap();
    assert_eq!(Layout::new(&relation).get_row_count(), 2);
    for [first, second] in [[0, 1], [0, 2], [1, 2]] {
        let mut forged = proof.clone();
        let blindings = forged.0.as_chunks_mut::<ELEMENT_SIZE>().0.last_chunk_mut::<3>().unwrap();
        for (index, error) in [(first, FieldElement::ONE), (second, -FieldElement::ONE)] {
            blindings[index] = (FieldElement::decode(&blindings[index]).unwrap() + error).encode();
        }
        assert_eq!(verify_proof(&relation, &forged), Err(ProofError::VerificationFailed));
    }
}

#[test]
fn derive_distinct_challenges_from_every_input() {
    let derive = |statement, bytes: &[u8]| derive_challenges::<3>(statement, bytes).map(FieldElement::encode);
    let mut challenges = std::collections::BTreeSet::<[u8; 32]>::new();
    challenges.extend([derive(&CONTEXT, &[0; 64]), derive(&Digest([0; 32]), &[0; 64])].as_flattened());
    for offset in 0..64 {
        challenges
            .extend(derive(&CONTEXT, &std::array::from_fn::<u8, 64, _>(|index| (index == offset).into())));
    }
    assert_eq!(challenges.len(), 3 * 66);
}
