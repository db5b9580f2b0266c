//! Forgeries that the verifier must refuse, and mutants of the verifier which show that the forgeries are effective.

mod forger;
mod mutant;
mod witness;

use self::forger::{Forger, Strategy};
use self::mutant::{Equation, Message, Mutant};
use self::witness::{Defect, Witness};
use super::layout::{EQUATION_COUNT, Layout, TOP_BIT_WEIGHT};
use crate::Opening;
use crate::field::FieldElement;
use crate::proof::encoding::ELEMENT_SIZE;
use crate::proof::tests::{
    CONTEXT, SCALE, compute_exact_remainders, create_proof, create_relation, create_trades, verify_batch,
};
use crate::proof::{Product, Proof, ProofError, ProofScheme, Relation};

const ZERO: FieldElement = FieldElement::ZERO;
const ONE: FieldElement = FieldElement::ONE;

/// Row counts and part counts.
const SHAPES: [(usize, usize); 5] = [(1, 1), (2, 1), (3, 1), (9, 1), (4, 2)];

fn to_field(value: i128) -> FieldElement {
    let magnitude =
        FieldElement::from_integer([value.unsigned_abs() as u64, (value.unsigned_abs() >> 64) as u64, 0, 0]);
    if value < 0 { -magnitude } else { magnitude }
}

fn divide(numerator: FieldElement, denominator: FieldElement) -> FieldElement {
    let mut inverse = [denominator];
    FieldElement::invert_batch(&mut inverse);
    numerator * inverse[0]
}

/// Follows the protocol with digits that represent the values and `remainders` exactly, in range or not.
pub fn forge_proof(relation: &Relation<Opening>, remainders: &[i128]) -> Proof {
    let forger = Forger::new(Witness::new(Layout::new(relation), relation, remainders));
    forger.forge_proof(&CONTEXT, Mutant::None, Strategy::FollowProtocol).1
}

fn verify_proof(relation: &Relation<Opening>, proof: &Proof) -> Result<(), ProofError> {
    verify_batch(ProofScheme::Bits, &[(relation, proof)])
}

/// Creates `product_count` products of the first of two values, which is zero.
fn create_shared_products(product_count: usize, second_value: i128) -> Relation<Opening> {
    let products = vec![Product { quantity: 0, price: 0, cash: 0, accrued: 0 }; product_count];
    Relation { products, ..create_relation(&[], &[0, second_value]) }
}

#[test]
fn refuse_every_defect_under_every_strategy() {
    for (row_count, part_count) in SHAPES {
        for defect in Defect::ALL {
            let forger = Forger::new(Witness::with_defect(row_count, part_count, defect));
            for strategy in Strategy::list_all() {
                assert!(
                    !forger.is_accepted(Mutant::None, strategy),
                    "{row_count} rows, {defect:?}, {strategy:?}"
                );
            }
        }
    }
}

#[test]
fn forge_a_proof_for_every_mutant_of_the_verifier() {
    let defect_cases = [
        (Mutant::ZeroBitWeights, Defect::DigitTwo),
        (Mutant::ZeroBitWeights, Defect::DigitMinusOne),
        (Mutant::ZeroRemainderBitWeights, Defect::RemainderDigitTwo),
        (Mutant::ZeroRemainderBitWeights, Defect::RemainderDigitMinusOne),
        (Mutant::EqualBitWeights, Defect::CancellingDigits),
        (Mutant::ZeroProductWeight, Defect::CashPlusOne),
        (Mutant::ZeroProductWeight, Defect::CashMinusOne),
        (Mutant::ProductWeightOfBit, Defect::DigitCancelsProduct),
        (Mutant::LargerTopBitWeight, Defect::RemainderAboveBits),
        (Mutant::BetaOnNode, Defect::DigitMinusOne),
        (Mutant::ZeroSlotWeights, Defect::BitsOfOtherValue),
        (Mutant::ZeroSlotWeights, Defect::CancellingRows),
        (Mutant::ZeroSlotWeights, Defect::NonzeroUnusedSlot),
        (Mutant::ZeroFactorWeights, Defect::FactorOfOtherValue),
        (Mutant::EqualSlotWeights, Defect::CancellingSlots),
        (Mutant::DroppedEquation(Equation::Value), Defect::RowGeneratorInValue),
        (Mutant::FirstPartOnly, Defect::DigitMinusOne),
    ];
    let mut cases = defect_cases.map(|(mutant, defect)| (mutant, defect, Strategy::FollowProtocol)).to_vec();
    let mut strategy_cases = vec![
        (Mutant::ShortBitWeights, Strategy::Grind),
        (Mutant::HashedLate(Message::Row), Strategy::RowAfterWeights),
        (Mutant::HashedLate(Message::Quotient), Strategy::QuotientAfterFolding),
        (Mutant::SharedWeight(Equation::Row, Equation::Quotient), Strategy::ExchangeResponses),
    ];
    strategy_cases
        .extend(Message::ALL.map(|message| (Mutant::Unhashed(message), Strategy::SolveLast(message))));
    for equation in [Equation::Row, Equation::Quotient] {
        let shared_weight = Mutant::SharedWeight(equation, Equation::Value);
        strategy_cases.push((Mutant::DroppedEquation(equation), Strategy::FreeResponse(equation)));
        strategy_cases.push((shared_weight, Strategy::CorrectInLinear(equation)));
        cases.push((shared_weight, Defect::None, Strategy::AddValueGenerator(equation)));
    }
    cases.extend(
        strategy_cases.into_iter().map(|(mutant, strategy)| (mutant, Defect::DigitMinusOne, strategy)),
    );

    for (row_count, part_count) in SHAPES {
        let honest = Forger::new(Witness::with_defect(row_count, part_count, Defect::None));
        assert!(honest.is_accepted(Mutant::None, Strategy::FollowProtocol));
        for &(mutant, defect, strategy) in &cases {
            let is_unsound = match mutant {
                Mutant::BetaOnNode => row_count > 1,
                Mutant::FirstPartOnly => part_count > 1,
                _ => true,
            };
            let forger = Forger::new(Witness::with_defect(row_count, part_count, defect));
            assert_eq!(
                [mutant, Mutant::None].map(|mutant| forger.is_accepted(mutant, strategy)),
                [is_unsound, false],
                "{row_count} rows, {mutant:?}, {defect:?}, {strategy:?}"
            );
        }
    }
}

#[test]
fn refuse_errors_that_cancel_between_parts_or_proofs() {
    let forger = Forger::new(Witness::with_defect(4, 2, Defect::None));
    let (layout, honest) =
        (forger.witness.layout, forger.forge_bound_proof(Mutant::None, Strategy::FollowProtocol));
    let part_size = layout.get_proof_size() / 2;
    for distance in 1..=EQUATION_COUNT {
        for (other_proof, other_part) in [(0, 1), (1, 0)] {
            let mut proofs = [honest.clone(), honest.clone()];
            for (proof, part, error) in [(0, 0, ONE), (other_proof, other_part, -ONE)] {
                let offset = (part + 1) * part_size - distance * ELEMENT_SIZE;
                let element = proofs[proof].1.0[offset..].first_chunk_mut().unwrap();
                *element = (FieldElement::decode(element).unwrap() + error).encode();
            }
            assert!(Mutant::RepeatedWeights.accepts_proofs(layout, &proofs));
            assert!(!Mutant::None.accepts_proofs(layout, &proofs));
        }
    }
}

#[test]
fn refuse_forgeries_with_more_rows_than_columns() {
    let relation = create_shared_products(110, -1);
    let layout = Layout::new(&relation);
    assert!(layout.part_count == 1 && layout.row_count > layout.get_column_count());
    let forger = Forger::new(Witness::new(layout, &relation, &compute_exact_remainders(&relation)));
    for strategy in [Strategy::FollowProtocol, Strategy::ExchangeResponses, Strategy::QuotientAfterFolding] {
        assert!(!forger.is_accepted(Mutant::None, strategy), "{strategy:?}");
    }
}

#[test]
fn accept_remainders_at_each_boundary_of_their_encoding() {
    let top_weight = i128::from(TOP_BIT_WEIGHT);
    let remainders = [0, 1, top_weight - 1, top_weight, (1 << 39) - 1, 1 << 39, SCALE - 1];
    let relation = create_relation(&remainders.map(|remainder| [1, SCALE / 2 + remainder, 1, 0]), &[]);
    assert_eq!(compute_exact_remainders(&relation), remainders);
    assert_eq!(verify_proof(&relation, &create_proof(ProofScheme::Bits, &relation)), Ok(()));
}

#[test]
fn check_every_product_of_a_shared_value() {
    for (cash, expected) in [(0, Ok(())), (1, Err(ProofError::VerificationFailed))] {
        let mut relation = create_shared_products(3, 1);
        relation.products[2].cash = cash;
        assert_eq!(verify_proof(&relation, &forge_proof(&relation, &[SCALE / 2; 3])), expected);
    }
}

#[test]
fn accept_relations_of_several_parts_in_one_batch() {
    let outputs: Vec<_> = (0..4096).map(|index| i128::from(u64::MAX) / (index + 1)).collect();
    let relations = [
        create_shared_products(128, 1),
        create_trades(129),
        create_shared_products(257, 1),
        create_relation(&[], &outputs),
    ];
    assert_eq!(relations.each_ref().map(|relation| Layout::new(relation).part_count), [1, 2, 3, 4]);
    let proofs = relations.each_ref().map(|relation| create_proof(ProofScheme::Bits, relation));
    assert_eq!(verify_batch(ProofScheme::Bits, &Vec::from_iter(relations.iter().zip(&proofs))), Ok(()));
}

#[test]
fn bind_each_part_to_its_index_and_share_no_mask_between_parts() {
    // The last two parts have equal rows and commitments.
    let relation = create_shared_products(258, 0);
    let proof = create_proof(ProofScheme::Bits, &relation);
    let elements: std::collections::BTreeSet<_> = proof.0.chunks(ELEMENT_SIZE).collect();
    assert_eq!(elements.len() * ELEMENT_SIZE, proof.0.len());
    let parts: Vec<_> = proof.0.chunks(proof.0.len() / 3).collect();
    for indexes in [&[0, 1, 2][..], &[0, 2, 1], &[0, 1, 1], &[0, 1], &[0, 1, 2, 2]] {
        let forged = Proof(indexes.iter().flat_map(|&index| parts[index]).copied().collect());
        assert_eq!(verify_proof(&relation, &forged).is_ok(), indexes == [0, 1, 2], "{indexes:?}");
    }
}

#[test]
fn refuse_a_change_to_any_column_of_a_used_or_unused_slot() {
    let relation = create_relation(&[[3, 2 * SCALE, 7, 1]], &[5; 13]);
    let (layout, remainders) = (Layout::new(&relation), compute_exact_remainders(&relation));
    assert!(layout.row_count * layout.row_value_count > layout.value_count);
    for row in [0, layout.row_count - 1] {
        for column in (0..layout.get_column_count()).map(Some).chain([None]) {
            let mut witness = Witness::new(layout, &relation, &remainders);
            // A bit remains a bit, so only its slot or its product can refuse it.
            if let Some(column) = column {
                witness.rows[row][column] = ONE - witness.rows[row][column];
            }
            let is_accepted = Forger::new(witness).is_accepted(Mutant::None, Strategy::FollowProtocol);
            assert_eq!(is_accepted, column.is_none(), "row {row}, column {column:?}");
        }
    }
}

#[test]
fn refuse_negative_factors_whose_range_slots_are_in_another_part() {
    let create_witness = |sign: i128| {
        let mut relation = create_relation(&[], &[0, sign, sign * SCALE, 1]);
        relation.products = create_shared_products(128, 0).products;
        relation.products.push(Product { quantity: 1, price: 2, cash: 3, accrued: 0 });
        Witness::new(Layout::new(&relation), &relation, &compute_exact_remainders(&relation))
    };
    for signs in 0..8 {
        let [mut witness, first_part, last_part] =
            [0, 1, 2].map(|bit| create_witness(1 - 2 * (signs >> bit & 1)));
        let part_row_count = witness.layout.row_count / 2;
        witness.rows = [&first_part.rows[..part_row_count], &last_part.rows[part_row_count..]].concat();
        let is_accepted = Forger::new(witness).is_accepted(Mutant::None, Strategy::FollowProtocol);
        assert_eq!(is_accepted, signs == 0, "signs {signs:03b}");
    }
}
