//! Defective verifiers: the real equations under altered challenges and weights.

use super::super::constraints::{ConstraintWeights, Folding};
use super::super::layout::{Layout, VALUE_BITS};
use super::super::transcript::{Challenger, Transcript};
use super::super::verifier::{Verifier, generate_equation_weights};
use crate::field::FieldElement;
use crate::proof::tests::create_rng;
use crate::proof::{Proof, Relation};
use crate::{Commitment, Digest, Point, compress_all, hash};

/// A point that a challenge must bind: the last `V`, the last `D_k`, `E`, `S`, `S'`, `T0` or `T1`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Message {
    Value,
    Row,
    Quotient,
    RowMask,
    QuotientMask,
    Constant,
    Linear,
}

impl Message {
    pub const ALL: [Self; 7] = [
        Self::Value,
        Self::Row,
        Self::Quotient,
        Self::RowMask,
        Self::QuotientMask,
        Self::Constant,
        Self::Linear,
    ];
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Equation {
    Row,
    Quotient,
    Value,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutant {
    /// The real verifier.
    None,
    ZeroBitWeights,
    ZeroRemainderBitWeights,
    EqualBitWeights,
    ShortBitWeights,
    ZeroProductWeight,
    ProductWeightOfBit,
    LargerTopBitWeight,
    BetaOnNode,
    ZeroSlotWeights,
    ZeroFactorWeights,
    EqualSlotWeights,
    Unhashed(Message),
    /// Hashes a point with the following message.
    HashedLate(Message),
    DroppedEquation(Equation),
    SharedWeight(Equation, Equation),
    /// Uses the same equation weights for every part of every proof.
    RepeatedWeights,
    FirstPartOnly,
}

impl Mutant {
    /// Hashes the commitments, as a caller's context must.
    pub fn compute_context(self, values: &[Point]) -> Digest {
        let count = values.len() - usize::from(self == Self::Unhashed(Message::Value));
        hash("test/context", &compress_all(&values[..count]))
    }

    pub fn accepts_proofs(self, layout: Layout, proofs: &[(Relation<Point>, Proof)]) -> bool {
        let mut verifier = Verifier::default();
        for (relation, proof) in proofs {
            let statement = relation.hash_statement(&self.compute_context(&relation.values));
            verifier.add_with(layout, MutantChallenger::new(self, &statement), relation, proof, &[]).unwrap();
        }
        let (rng, mut part_count) = (&mut create_rng(), 0);
        let draw_weights = || {
            let mut weights = generate_equation_weights(rng);
            match self {
                Self::DroppedEquation(equation) => weights[equation as usize] = [0; 2],
                Self::SharedWeight(first, second) => weights[first as usize] = weights[second as usize],
                Self::RepeatedWeights => weights = generate_equation_weights(&mut create_rng()),
                Self::FirstPartOnly if part_count > 0 => weights = Default::default(),
                _ => {}
            }
            part_count += 1;
            weights
        };
        verifier.verify_with(draw_weights).is_ok()
    }
}

#[derive(Clone)]
pub struct MutantChallenger {
    mutant: Mutant,
    transcript: Transcript,
    late_point: Option<Commitment>,
}

impl MutantChallenger {
    pub fn new(mutant: Mutant, statement: &Digest) -> Self {
        Self { mutant, transcript: Transcript::new(statement), late_point: None }
    }

    /// Returns what the mutant hashes of `points`, the last of which are `messages`.
    fn select_points(&mut self, points: &[Commitment], messages: &[Message]) -> Vec<Commitment> {
        let mut selected: Vec<_> = points.iter().copied().chain(self.late_point.take()).collect();
        for (index, &message) in (points.len() - messages.len()..).zip(messages) {
            if self.mutant == Mutant::Unhashed(message) {
                selected.remove(index);
            } else if self.mutant == Mutant::HashedLate(message) {
                self.late_point = Some(selected.remove(index));
            }
        }
        selected
    }
}

impl Challenger for MutantChallenger {
    fn derive_weights(&mut self, layout: Layout, rows: &[Commitment]) -> ConstraintWeights {
        let points = self.select_points(rows, &[Message::Row]);
        let mut weights = self.transcript.derive_weights(layout, &points);
        let (first_weight, remainder_offset) = (weights.bits[0], VALUE_BITS * layout.row_value_count);
        match self.mutant {
            Mutant::ZeroBitWeights => weights.bits[..remainder_offset].fill([0; 3]),
            Mutant::ZeroRemainderBitWeights => weights.bits[remainder_offset..].fill([0; 3]),
            Mutant::EqualBitWeights => weights.bits.fill(first_weight),
            Mutant::ShortBitWeights => {
                weights.bits.iter_mut().for_each(|weight| *weight = [weight[0] % 4, 0, 0])
            }
            Mutant::ZeroProductWeight => weights = ConstraintWeights::new(FieldElement::ZERO, weights.bits),
            Mutant::ProductWeightOfBit => {
                let weight =
                    FieldElement::from_montgomery(weights.bits[remainder_offset]) * FieldElement::RADIX;
                weights = ConstraintWeights::new(weight, weights.bits);
            }
            Mutant::LargerTopBitWeight => weights.top_bit += weights.product,
            _ => {}
        }
        weights
    }

    fn derive_folding(&mut self, layout: Layout, row_count: usize, quotient: &[Commitment]) -> Folding {
        let points = self.select_points(quotient, &[Message::Quotient]);
        let mut folding = self.transcript.derive_folding(layout, row_count, &points);
        let u = folding.slot_weights[0];
        let (factor_weights, value_weights) = folding.slot_weights.split_at_mut(layout.get_factor_count());
        match self.mutant {
            Mutant::BetaOnNode => folding = Folding::new(layout, row_count, FieldElement::ZERO, u),
            Mutant::ZeroSlotWeights => value_weights.fill(FieldElement::ZERO),
            Mutant::ZeroFactorWeights => factor_weights.fill(FieldElement::ZERO),
            Mutant::EqualSlotWeights => value_weights.fill(u),
            _ => {}
        }
        folding
    }

    fn derive_response_challenge(&mut self, masks: &[Commitment]) -> FieldElement {
        let points = self.select_points(masks, &Message::ALL[3..]);
        self.transcript.derive_response_challenge(&points)
    }
}
