//! Checks many openings at once.

use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::backend::get_kernel;
use crate::field::FieldElement;
use crate::group::{
    Integer, combine_public, commit_openings, commit_scalar, encode_openings, generate_weight,
};
use crate::signature::ExtraTerms;
use crate::{Commitment, HintTable, InvalidOpening, Opening, Point, SignatureBatch, decompress_with_hints};

/// Up to this many vectors of openings, computing each commitment is faster than a random linear combination.
const MAX_RECOMPUTED_VECTOR_COUNT: usize = 6;

/// What [`OpeningBatch::verify_with_signatures`] found to be invalid. If both kinds are, it names a signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InvalidItem {
    /// A signature does not verify.
    Signature,
    /// An opening does not match its commitment.
    Opening,
}

/// What an opening is claimed to open.
enum Target {
    /// The sum of the next `term_count` commitments.
    Sum { term_count: usize },
    /// The next point.
    Point,
}

/// Checks many openings together, in constant time in the openings.
#[derive(Default)]
pub struct OpeningBatch {
    commitments: Vec<Commitment>,
    points: Vec<Point>,
    targets: Vec<Target>,
    openings: Zeroizing<Vec<Opening>>,
}

impl OpeningBatch {
    /// Creates an empty batch, which is valid.
    pub fn new() -> Self {
        Self::default()
    }

    /// Queues the claim that `opening` opens `commitment`.
    pub fn add(&mut self, commitment: &Commitment, opening: &Opening) {
        self.add_sum([*commitment], opening);
    }

    /// Queues the claim that `opening` opens the sum of `commitments`.
    pub fn add_sum(&mut self, commitments: impl IntoIterator<Item = Commitment>, opening: &Opening) {
        let previous_count = self.commitments.len();
        self.commitments.extend(commitments);
        self.push_claim(Target::Sum { term_count: self.commitments.len() - previous_count }, opening);
    }

    /// Queues the claim that `opening` opens `point`.
    pub fn add_point(&mut self, point: Point, opening: &Opening) {
        self.points.push(point);
        self.push_claim(Target::Point, opening);
    }

    fn push_claim(&mut self, target: Target, opening: &Opening) {
        // A reallocation would leave the openings in freed memory.
        if self.openings.len() == self.openings.capacity() {
            let mut openings = Vec::with_capacity(2 * self.openings.len() + 4);
            openings.extend_from_slice(&self.openings);
            self.openings = Zeroizing::new(openings);
        }
        self.openings.push(*opening);
        self.targets.push(target);
    }

    /// Succeeds if every opening matches. The authors of the openings must not be able to predict `rng`.
    pub fn verify(self, rng: &mut impl CryptoRng) -> Result<(), InvalidOpening> {
        self.verify_with_hints(&HintTable::default(), rng)
    }

    fn verify_with_hints(self, hints: &HintTable, rng: &mut impl CryptoRng) -> Result<(), InvalidOpening> {
        let is_valid = if !self.is_recomputed() {
            let (weights, commitment) = self.combine_openings(rng);
            combine_public(&weights, &self.compute_targets(hints)?) == commitment
        } else if self.targets.iter().all(|target| matches!(target, Target::Sum { term_count: 1 })) {
            encode_openings(&self.openings) == self.commitments
        } else {
            commit_openings(&self.openings) == self.compute_targets(hints)?
        };
        is_valid.then_some(()).ok_or(InvalidOpening)
    }

    /// Succeeds if this batch and `signatures` both verify. One multiscalar multiplication checks a large pair.
    pub fn verify_with_signatures(
        self,
        mut signatures: SignatureBatch,
        hints: &HintTable,
        rng: &mut impl CryptoRng,
    ) -> Result<(), InvalidItem> {
        signatures.apply_hints(hints);
        if let Some(kernel) = get_kernel().filter(|_| !self.is_recomputed())
            && let Ok(points) = &self.compute_targets(hints)
        {
            let (weights, commitment) = &self.combine_openings(rng);
            if signatures.is_valid_with(
                kernel,
                &ExtraTerms { weights, points, target: Some(commitment.to_kernel()) },
                rng,
            ) {
                return Ok(());
            }
            return Err(signatures.verify(rng).map_or(InvalidItem::Signature, |()| InvalidItem::Opening));
        }
        signatures.verify(rng).map_err(|_| InvalidItem::Signature)?;
        self.verify_with_hints(hints, rng).map_err(|_| InvalidItem::Opening)
    }

    fn is_recomputed(&self) -> bool {
        self.openings.len()
            <= MAX_RECOMPUTED_VECTOR_COUNT * get_kernel().map_or(1, |kernel| kernel.get_lane_count())
    }

    /// Draws a weight for each opening, and returns the weights and the commitment of the weighted sum.
    fn combine_openings(&self, rng: &mut dyn CryptoRng) -> (Vec<Integer>, Point) {
        let weights: Vec<_> = self.openings.iter().map(|_| generate_weight(rng)).collect();
        let mut sums = Zeroizing::new([FieldElement::ZERO; 2]);
        for (&weight, opening) in weights.iter().zip(self.openings.iter()) {
            let weight = FieldElement::from_integer(weight);
            sums[0] += weight * opening.get_value_scalar().into();
            sums[1] += weight * opening.blinding.0.into();
        }
        (weights, commit_scalar(&sums[0].to_integer(), &sums[1].to_integer()))
    }

    fn compute_targets(&self, hints: &HintTable) -> Result<Vec<Point>, InvalidOpening> {
        let mut terms =
            decompress_with_hints(&self.commitments, &hints.list_commitment_hints(&self.commitments))
                .map_err(|_| InvalidOpening)?
                .into_iter();
        let mut points = self.points.iter();
        let compute_target = |target: &Target| match *target {
            Target::Sum { term_count } => terms.by_ref().take(term_count).sum(),
            Target::Point => *points.next().expect("each such target has a point"),
        };
        Ok(self.targets.iter().map(compute_target).collect())
    }
}
