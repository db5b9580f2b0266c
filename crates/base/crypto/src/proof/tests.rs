//! Completeness and forgery tests that every scheme must pass.

use curve25519_dalek::Scalar;
use rand::RngExt;

use super::encoding::ELEMENT_SIZE;
use super::*;
use crate::Blinding;

pub const CONTEXT: Digest = Digest([7; 32]);
pub const SCALE: i128 = PRICE_SCALE as i128;
const MAX: i128 = u64::MAX as i128;

pub fn create_rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

/// Creates a relation from `[quantity, price, cash, accrued]` for each line, followed by `other_values`.
pub fn create_relation(lines: &[[i128; 4]], other_values: &[i128]) -> Relation<Opening> {
    let rng = &mut create_rng();
    let values = lines.as_flattened().iter().chain(other_values);
    Relation {
        values: values.map(|&value| Opening { value, blinding: Blinding::generate(rng) }).collect(),
        products: (0..lines.len())
            .map(|line| Product {
                quantity: 4 * line,
                price: 4 * line + 1,
                cash: 4 * line + 2,
                accrued: 4 * line + 3,
            })
            .collect(),
    }
}

/// Creates a true relation with seven values and one product for each trade.
pub fn create_trades(trade_count: usize) -> Relation<Opening> {
    let rng = &mut create_rng();
    let lines: Vec<_> = (0..trade_count)
        .map(|_| {
            let [quantity, price, accrued] = [40, 50, 30].map(|bits| rng.random_range(0..1i128 << bits));
            [quantity, price, (quantity * price + SCALE / 2) / SCALE + accrued, accrued]
        })
        .collect();
    let other_values: Vec<_> = (0..3 * trade_count).map(|_| rng.random_range(0..=MAX)).collect();
    create_relation(&lines, &other_values)
}

pub fn commit_relation(relation: &Relation<Opening>) -> Relation<Point> {
    Relation {
        values: relation.values.iter().map(Opening::compute_point).collect(),
        products: relation.products.clone(),
    }
}

fn verify_proof(
    scheme: ProofScheme,
    context: &Digest,
    relation: &Relation<Point>,
    proof: &Proof,
) -> Result<(), ProofError> {
    let mut batch = ProofBatch::new(scheme);
    batch.add(context, relation, proof)?;
    batch.verify(&mut create_rng())
}

pub fn verify_batch(scheme: ProofScheme, items: &[(&Relation<Opening>, &Proof)]) -> Result<(), ProofError> {
    let mut batch = ProofBatch::new(scheme);
    for (relation, proof) in items {
        batch.add(&CONTEXT, &commit_relation(relation), proof)?;
    }
    batch.verify(&mut create_rng())
}

pub fn create_proof(scheme: ProofScheme, relation: &Relation<Opening>) -> Proof {
    prove(scheme, &CONTEXT, relation, &mut create_rng()).unwrap()
}

fn forge_proof(scheme: ProofScheme, relation: &Relation<Opening>, remainders: &[i128]) -> Proof {
    match scheme {
        ProofScheme::BulletproofsPlus => bulletproofs_plus::forgery::forge_proof(relation, remainders),
        ProofScheme::Lookup => lookup::forgery::forge_proof(relation, remainders),
        ProofScheme::Bits => bits::forgery::forge_proof(relation, remainders),
    }
}

fn list_element_offsets(scheme: ProofScheme, relation: &Relation<Opening>, proof: &Proof) -> Vec<usize> {
    let offsets = match scheme {
        ProofScheme::BulletproofsPlus => bulletproofs_plus::forgery::list_element_offsets(relation),
        ProofScheme::Lookup | ProofScheme::Bits => (0..proof.0.len()).step_by(ELEMENT_SIZE).collect(),
    };
    assert_eq!(offsets.last(), Some(&(proof.0.len() - ELEMENT_SIZE)));
    offsets
}

/// Computes the remainders that satisfy the product equations, whether or not they are in range.
pub fn compute_exact_remainders(relation: &Relation<Opening>) -> Vec<i128> {
    let compute = |product: &Product| {
        let [quantity, price, cash, accrued] =
            product.get_indexes().map(|index| relation.values[index].value);
        quantity * price + SCALE / 2 - SCALE * (cash - accrued)
    };
    relation.products.iter().map(compute).collect()
}

/// Asserts that the honest prover refuses `relation`, and that the cheating prover fails both with exact
/// remainders and with remainders reduced into range, alone and between valid proofs.
fn assert_unprovable(relation: &Relation<Opening>, expected: ProofError) {
    let valid = create_relation(&[], &[5]);
    let exact = compute_exact_remainders(relation);
    let reduced = exact.iter().map(|remainder| remainder.rem_euclid(SCALE)).collect();
    for &scheme in ProofScheme::ALL {
        assert_eq!(prove(scheme, &CONTEXT, relation, &mut create_rng()), Err(expected.clone()));
        let valid = (&valid, &create_proof(scheme, &valid));
        for remainders in [&exact, &reduced] {
            let forged = (relation, &forge_proof(scheme, relation, remainders));
            assert_eq!(verify_batch(scheme, &[forged]), Err(ProofError::VerificationFailed), "{scheme}");
            assert_eq!(
                verify_batch(scheme, &[valid, forged, valid]),
                Err(ProofError::VerificationFailed),
                "{scheme}"
            );
        }
    }
}

#[test]
fn accept_boundary_cases_alone_and_in_one_batch() {
    let mut aliased = create_relation(&[], &[SCALE, 0]);
    aliased.products = vec![Product { quantity: 0, price: 0, cash: 0, accrued: 1 }; 2];
    let relations = [
        Relation::default(),
        Relation { values: vec![Opening::default()], products: Vec::new() },
        create_relation(&[], &[0, 1, 255, 256, MAX]),
        // The remainders are 0 and PRICE_SCALE - 1.
        create_relation(&[[1, SCALE / 2, 1, 0], [1, SCALE / 2 - 1, 0, 0]], &[]),
        create_relation(&[[MAX, SCALE, MAX, 0], [0, MAX, MAX, MAX]], &[]),
        aliased,
        create_trades(5),
    ];
    for &scheme in ProofScheme::ALL {
        let proofs = relations.each_ref().map(|relation| create_proof(scheme, relation));
        let items: Vec<_> = relations.iter().zip(&proofs).collect();
        for (index, item) in items.iter().enumerate() {
            assert_eq!(verify_batch(scheme, &[*item]), Ok(()), "{scheme}, relation {index}");
        }
        assert_eq!(verify_batch(scheme, &items), Ok(()), "{scheme}");
        assert_eq!(verify_batch(scheme, &[]), Ok(()), "{scheme}");
    }
}

#[test]
fn accept_a_true_relation_from_the_cheating_prover() {
    let relation = create_trades(2);
    for &scheme in ProofScheme::ALL {
        let proof = forge_proof(scheme, &relation, &compute_exact_remainders(&relation));
        assert_eq!(verify_batch(scheme, &[(&relation, &proof)]), Ok(()), "{scheme}");
    }
}

#[test]
fn refuse_negative_and_oversized_values() {
    for value in [-1, -MAX - 1, MAX + 1] {
        assert_unprovable(&create_relation(&[], &[3, value]), ProofError::ValueOutOfRange { index: 1 });
    }
    assert_unprovable(&create_relation(&[[-2, -SCALE, 2, 0]], &[]), ProofError::ValueOutOfRange { index: 0 });
}

#[test]
fn refuse_a_product_that_wraps() {
    assert_unprovable(
        &create_relation(&[[1 << 63, 2 * SCALE, 0, 0]], &[]),
        ProofError::ProductMismatch { index: 0 },
    );
    assert_unprovable(&create_relation(&[[MAX, SCALE, 0, 1]], &[]), ProofError::ProductMismatch { index: 0 });
}

#[test]
fn refuse_cash_that_is_off_by_one() {
    // The first two have the remainders PRICE_SCALE and -1.
    for line in [[1, SCALE / 2, 0, 0], [1, SCALE / 2 - 1, 1, 0], [2, 3 * SCALE, 9, 4], [2, 3 * SCALE, 11, 4]]
    {
        assert_unprovable(&create_relation(&[line], &[]), ProofError::ProductMismatch { index: 0 });
    }
}

#[test]
fn refuse_errors_that_cancel_within_a_proof() {
    let lines = [[2, 3 * SCALE, 7, 0], [2, 3 * SCALE, 5, 0]];
    assert_unprovable(&create_relation(&lines, &[]), ProofError::ProductMismatch { index: 0 });
    assert_unprovable(&create_relation(&[], &[-1, MAX + 1]), ProofError::ValueOutOfRange { index: 0 });
}

#[test]
fn refuse_errors_that_cancel_between_proofs() {
    let relation = create_relation(&[[2, 3 * SCALE, 6, 0]], &[]);
    for &scheme in ProofScheme::ALL {
        let proof = create_proof(scheme, &relation);
        for offset in list_element_offsets(scheme, &relation, &proof) {
            let [first, second] = [Scalar::ONE, -Scalar::ONE].map(|error| {
                let mut forged = proof.clone();
                let element = forged.0[offset..].first_chunk_mut().unwrap();
                *element = (Scalar::from_bytes_mod_order(*element) + error).to_bytes();
                forged
            });
            let result = verify_batch(scheme, &[(&relation, &first), (&relation, &second)]);
            assert!(result.is_err(), "{scheme}, offset {offset}");
        }
    }
}

#[test]
fn refuse_a_proof_moved_to_another_statement() {
    let relation = create_trades(1);
    let points = commit_relation(&relation);
    for &scheme in ProofScheme::ALL {
        let proof = create_proof(scheme, &relation);
        assert_eq!(
            verify_proof(scheme, &Digest([8; 32]), &points, &proof),
            Err(ProofError::VerificationFailed)
        );
        for index in 0..points.values.len() {
            let mut changed = points.clone();
            changed.values[index] += Opening::new(1, Blinding::default()).compute_point();
            assert_eq!(verify_proof(scheme, &CONTEXT, &changed, &proof), Err(ProofError::VerificationFailed));
        }
        // The product commutes, so this relation is true as well; it is a different statement all the same.
        let mut swapped = points.clone();
        swapped.products[0] = Product { quantity: 1, price: 0, ..points.products[0] };
        assert_eq!(verify_proof(scheme, &CONTEXT, &swapped, &proof), Err(ProofError::VerificationFailed));
        for &other_scheme in ProofScheme::ALL.iter().filter(|&&other| other != scheme) {
            assert!(verify_proof(other_scheme, &CONTEXT, &points, &proof).is_err());
        }
    }
}

#[test]
fn refuse_every_mutated_or_non_canonical_element() {
    type Element = [u8; ELEMENT_SIZE];
    fn add_group_order(element: &mut Element) {
        let mut carry = 1;
        for (byte, addend) in element.iter_mut().zip((-Scalar::ONE).to_bytes()) {
            carry += u16::from(*byte) + u16::from(addend);
            (*byte, carry) = (carry as u8, carry >> 8);
        }
    }
    let mutations: [fn(&mut Element); 6] = [
        |element| element[0] ^= 2,
        |element| element[31] ^= 0x80,
        |element| element.fill(0),
        |element| element.fill(0xff),
        |element| *element = Opening::new(1, Blinding::default()).commit().0,
        add_group_order,
    ];
    let relation = create_relation(&[[2, 3 * SCALE, 6, 0]], &[]);
    let points = commit_relation(&relation);
    for &scheme in ProofScheme::ALL {
        let proof = create_proof(scheme, &relation);
        for offset in list_element_offsets(scheme, &relation, &proof) {
            for (index, mutate) in mutations.iter().enumerate() {
                let mut forged = proof.clone();
                mutate(forged.0[offset..].first_chunk_mut().unwrap());
                let result = verify_proof(scheme, &CONTEXT, &points, &forged);
                assert!(result.is_err(), "{scheme}, offset {offset}, mutation {index}");
            }
        }
    }
}

#[test]
fn leave_the_batch_unchanged_after_a_refused_proof() {
    let relation = create_trades(1);
    let points = commit_relation(&relation);
    for &scheme in ProofScheme::ALL {
        let proof = create_proof(scheme, &relation);
        let expected = proof.0.len();
        let mut batch = ProofBatch::new(scheme);
        for actual in [0, expected - 1, expected + 1, expected + ELEMENT_SIZE] {
            let mut forged = proof.clone();
            forged.0.resize(actual, 0);
            assert_eq!(
                batch.add(&CONTEXT, &points, &forged),
                Err(ProofError::InvalidLength { expected, actual })
            );
        }
        let mut forged = proof.clone();
        forged.0[expected - 8 * ELEMENT_SIZE..].fill(0xff);
        forged.0[..ELEMENT_SIZE].fill(0xff);
        assert_eq!(batch.add(&CONTEXT, &points, &forged), Err(ProofError::InvalidEncoding));
        assert!(batch.add(&CONTEXT, &Relation::default(), &Proof(vec![0])).is_err());
        batch.add(&CONTEXT, &points, &proof).unwrap();
        assert_eq!(batch.verify(&mut create_rng()), Ok(()));
    }
}

#[test]
fn agree_with_the_plaintext_check_on_random_relations() {
    let rng = &mut create_rng();
    let mut true_count = 0;
    for case in 0..24 {
        let mut relation = create_trades(rng.random_range(1..=2) + 4 * usize::from(case % 6 == 0));
        let index = rng.random_range(0..relation.values.len());
        relation.values[index].value += [0, 1, -1, MAX + 1, -MAX - 1][case % 5];
        let is_true = relation.check().is_ok();
        true_count += usize::from(is_true);
        for &scheme in ProofScheme::ALL {
            let proof = prove(scheme, &CONTEXT, &relation, rng)
                .unwrap_or_else(|_| forge_proof(scheme, &relation, &compute_exact_remainders(&relation)));
            assert_eq!(
                verify_batch(scheme, &[(&relation, &proof)]).is_ok(),
                is_true,
                "{scheme}, case {case}"
            );
        }
    }
    assert!((5..=16).contains(&true_count), "true_count {true_count} leaves one outcome barely tested");
}

#[test]
fn refuse_malformed_relations() {
    let mut dangling = create_trades(1);
    dangling.products[0].accrued = usize::MAX;
    let expected = ProofError::IndexOutOfBounds { index: usize::MAX, value_count: 7 };
    assert_eq!(dangling.check(), Err(expected.clone()));
    let oversized =
        Relation { values: vec![Point::default(); MAX_RELATION_VALUES + 1], products: Vec::new() };
    for &scheme in ProofScheme::ALL {
        assert_eq!(verify_batch(scheme, &[(&dangling, &Proof::default())]), Err(expected.clone()));
        let result = verify_proof(scheme, &CONTEXT, &oversized, &Proof::default());
        assert!(matches!(result, Err(ProofError::RelationTooLarge { .. })));
    }
}

#[test]
fn create_unrelated_proofs_of_different_statements_from_repeated_randomness() {
    let relation = create_trades(1);
    for &scheme in ProofScheme::ALL {
        let proof = create_proof(scheme, &relation);
        assert_eq!(proof, create_proof(scheme, &relation));
        let other = prove(scheme, &Digest([8; 32]), &relation, &mut create_rng()).unwrap();
        for offset in list_element_offsets(scheme, &relation, &proof) {
            assert_ne!(proof.0[offset..][..ELEMENT_SIZE], other.0[offset..][..ELEMENT_SIZE]);
        }
    }
}

#[test]
fn name_each_scheme_equally_in_text_and_serde() {
    for &scheme in ProofScheme::ALL {
        assert_eq!(scheme.to_string().parse(), Ok(scheme));
        assert_eq!(serde_json::to_value(scheme).unwrap(), scheme.to_string());
    }
    assert!("groth16".parse::<ProofScheme>().unwrap_err().to_string().contains("bulletproofs-plus"));
}

/// Two dealers can sign one price commitment, whose margin over itself is the identity.
#[test]
fn accept_commitments_that_are_the_identity_or_equal() {
    let mut relation = create_relation(&[[0; 4]], &[0, 0, 5, 5]);
    relation.values.iter_mut().for_each(|opening| opening.blinding = Blinding::default());
    for &scheme in ProofScheme::ALL {
        assert_eq!(
            verify_batch(scheme, &[(&relation, &create_proof(scheme, &relation))]),
            Ok(()),
            "{scheme}"
        );
    }
}

/// The library takes the number of blindings, and with it the layout of the rest, from a proof's first byte.
#[test]
fn refuse_every_other_tag_of_a_library_proof() {
    let (scheme, relation) = (ProofScheme::BulletproofsPlus, create_relation(&[], &[5]));
    let proof = create_proof(scheme, &relation);
    for tag in (0..=u8::MAX).filter(|tag| *tag != proof.0[0]) {
        // Zero is a canonical scalar, so this body decodes under every layout.
        for body in [proof.0[1..].to_vec(), vec![0; proof.0.len() - 1]] {
            let forged = Proof([vec![tag], body].concat());
            assert!(verify_batch(scheme, &[(&relation, &proof), (&relation, &forged)]).is_err(), "{tag}");
            assert!(verify_batch(scheme, &[(&relation, &forged)]).is_err(), "{tag}");
        }
    }
}
