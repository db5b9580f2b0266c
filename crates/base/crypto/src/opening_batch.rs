//! Checks many openings at once.

use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::backend::get_kernel;
use crate::field::FieldElement;
use crate::group::{combine_public, commit_openings, commit_scalar, generate_weight};
use crate::{Commitment, InvalidOpening, Opening, Point, decompress_all};

/// Up to this many vectors of openings, computing each commitment is faster than a random linear combination.
const MAX_RECOMPUTED_VECTOR_COUNT: usize = 3;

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
        match_openings(&self.compute_targets()?, &self.openings, rng).then_some(()).ok_or(InvalidOpening)
    }

    fn compute_targets(&self) -> Result<Vec<Point>, InvalidOpening> {
        let mut terms = decompress_all(&self.commitments).map_err(|_| InvalidOpening)?.into_iter();
        let mut points = self.points.iter();
        let compute_target = |target: &Target| match *target {
            Target::Sum { term_count } => terms.by_ref().take(term_count).sum(),
            Target::Point => *points.next().expect("each such target has a point"),
        };
        Ok(self.targets.iter().map(compute_target).collect())
    }
}

fn match_openings(points: &[Point], openings: &[Opening], rng: &mut dyn CryptoRng) -> bool {
    if openings.len()
        <= MAX_RECOMPUTED_VECTOR_COUNT * get_kernel().map_or(1, |kernel| kernel.get_lane_count())
    {
        return commit_openings(openings) == points;
    }
    let weights: Vec<_> = openings.iter().map(|_| generate_weight(rng)).collect();
    let mut sums = Zeroizing::new([FieldElement::ZERO; 2]);
    for (&weight, opening) in weights.iter().zip(openings) {
        let weight = FieldElement::from_integer(weight);
        sums[0] += weight * opening.get_value_scalar().into();
        sums[1] += weight * opening.blinding.0.into();
    }
    combine_public(&weights, points) == commit_scalar(&sums[0].to_integer(), &sums[1].to_integer())
}
