//! The challenges, each of which hashes the statement and all earlier points of the proof.

use blake3::{Hasher, OutputReader};
use vireo_kernel::distance::{WEIGHT_BITS, Weight};

use super::constraints::{ConstraintWeights, Folding};
use super::layout::Layout;
use crate::field::FieldElement;
use crate::{Commitment, Digest};

const WEIGHT_SIZE: usize = WEIGHT_BITS.div_ceil(8);

/// Answers the three messages of each part, in order. Tests substitute defective challengers.
pub trait Challenger {
    /// Returns `λ` and `y`, given each `D_k`.
    fn derive_weights(&mut self, layout: Layout, rows: &[Commitment]) -> ConstraintWeights;

    /// Returns what follows from `β` and `u`, given `E`.
    fn derive_folding(&mut self, layout: Layout, row_count: usize, quotient: &[Commitment]) -> Folding;

    /// Returns `x`, given `S`, `S'`, `T0` and `T1`.
    fn derive_response_challenge(&mut self, masks: &[Commitment]) -> FieldElement;
}

/// The statement fixes the length of every message, so no two challenges hash the same bytes.
#[derive(Clone)]
pub struct Transcript {
    hasher: Hasher,
    part_index: u64,
}

impl Transcript {
    pub fn new(statement: &Digest) -> Self {
        let mut hasher = Hasher::new_keyed(b"vireo/bits/challenge/v1.........");
        hasher.update(&statement.0);
        Self { hasher, part_index: 0 }
    }

    fn absorb_points(&mut self, points: &[Commitment]) -> OutputReader {
        for point in points {
            self.hasher.update(&point.0);
        }
        self.hasher.finalize_xof()
    }
}

fn read_challenge(output: &mut OutputReader) -> FieldElement {
    let mut bytes = [0; 64];
    output.fill(&mut bytes);
    FieldElement::from_wide(&bytes)
}

fn decode_weight(&[low @ .., high]: &[u8; WEIGHT_SIZE]) -> Weight {
    let low = u128::from_le_bytes(low);
    [low as u64, (low >> 64) as u64, u64::from(high) % (1 << (WEIGHT_BITS - 128))]
}

impl Challenger for Transcript {
    fn derive_weights(&mut self, layout: Layout, rows: &[Commitment]) -> ConstraintWeights {
        self.hasher.update(&self.part_index.to_le_bytes());
        self.part_index += 1;
        let output = &mut self.absorb_points(rows);
        let product_weight = read_challenge(output);
        let mut encodings = vec![[0; WEIGHT_SIZE]; layout.get_bit_count()];
        output.fill(encodings.as_flattened_mut());
        ConstraintWeights::new(product_weight, encodings.iter().map(decode_weight).collect())
    }

    fn derive_folding(&mut self, layout: Layout, row_count: usize, quotient: &[Commitment]) -> Folding {
        let output = &mut self.absorb_points(quotient);
        let (beta, u) = (read_challenge(output), read_challenge(output));
        Folding::new(layout, row_count, beta, u)
    }

    fn derive_response_challenge(&mut self, masks: &[Commitment]) -> FieldElement {
        read_challenge(&mut self.absorb_points(masks))
    }
}
