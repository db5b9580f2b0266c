//! A cheating prover, and the forgeries that are particular to this scheme.

use super::*;
use crate::proof::tests::{CONTEXT, create_rng, create_trades, verify_batch};
use crate::proof::{ProofScheme, prove};

/// Runs the protocol on a relation that may be false, with the given `remainders`. A value outside the range
/// is replaced by its low 64 bits in the range proof.
pub fn forge_proof(relation: &Relation<Opening>, remainders: &[i128]) -> Proof {
    let rng = &mut create_rng();
    let statement = relation.hash_statement(&CONTEXT);
    let (mut bytes, mut openings) = (Vec::new(), relation.values.clone());
    for (index, &value) in remainders.iter().enumerate() {
        let remainder = Opening { value, blinding: Blinding::generate(rng) };
        bytes.extend(prove_product(&statement, relation, index, &remainder, rng));
        openings.extend([remainder, Opening::new(PRICE_SCALE - 1, Blinding::default()) - remainder]);
    }
    let openings: Vec<_> =
        openings.iter().map(|item| Opening::new(item.value as u64, item.blinding)).collect();
    bytes.extend(prove_ranges(&statement, &openings, rng).unwrap());
    Proof(bytes)
}

/// Returns the offset of every scalar and point in a proof of `relation`.
pub fn list_element_offsets(relation: &Relation<Opening>) -> Vec<usize> {
    let mut start = relation.products.len() * PRODUCT_PROOF_SIZE;
    let mut offsets: Vec<_> = (0..start).step_by(ELEMENT_SIZE).collect();
    for chunk in split_chunks(relation.values.len() + 2 * relation.products.len()) {
        let end = start + get_range_proof_size(&chunk);
        offsets.extend((start + 1..end).step_by(ELEMENT_SIZE));
        start = end;
    }
    offsets
}

#[test]
fn refuse_every_other_range_proof_tag() {
    let relation = create_trades(1);
    let proof = prove(ProofScheme::BulletproofsPlus, &CONTEXT, &relation, &mut create_rng()).unwrap();
    for tag in (0..=u8::MAX).filter(|&tag| tag != proof.0[PRODUCT_PROOF_SIZE]) {
        let mut forged = proof.clone();
        forged.0[PRODUCT_PROOF_SIZE] = tag;
        assert!(verify_batch(ProofScheme::BulletproofsPlus, &[(&relation, &forged)]).is_err(), "tag {tag}");
    }
}

#[test]
fn bind_every_input_to_the_product_challenge() {
    let points = [0; PRODUCT_POINTS_SIZE];
    let challenge = derive_product_challenge(&CONTEXT, 0, &points);
    assert_ne!(challenge, derive_product_challenge(&Digest::default(), 0, &points));
    assert_ne!(challenge, derive_product_challenge(&CONTEXT, 1, &points));
    for offset in 0..PRODUCT_POINTS_SIZE {
        let mut changed = points;
        changed[offset] = 1;
        assert_ne!(challenge, derive_product_challenge(&CONTEXT, 0, &changed));
    }
}
