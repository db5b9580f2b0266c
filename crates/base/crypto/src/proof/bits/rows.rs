//! The prover's secret rows. No branch or memory index depends on their content.

use std::hint::black_box;
use std::ops::Range;

use subtle::{Choice, ConditionallySelectable};
use vireo_kernel::distance::{Arch, WeightedDistance};
use zeroize::Zeroizing;

use super::constraints::{ConstraintWeights, Folding};
use super::lagrange::{INVERSES, iterate_node_weights};
use super::layout::{Layout, REMAINDER_BITS, TOP_BIT_WEIGHT, VALUE_BITS};
use crate::backend::get_kernel;
use crate::field::{FieldElement, WideSum};
use crate::group::{Integer, commit_bit_rows};
use crate::proof::{PRICE_SCALE, Relation};
use crate::{Opening, Point};

/// Returns the bits that represent `remainder`, which must be below `PRICE_SCALE`.
pub fn encode_remainder(remainder: u64) -> u64 {
    const TOP_BIT: u64 = 1 << (REMAINDER_BITS - 1);
    let needs_top_bit = Choice::from((remainder >> (REMAINDER_BITS - 1)) as u8);
    u64::conditional_select(&remainder, &(remainder.wrapping_sub(TOP_BIT_WEIGHT) | TOP_BIT), needs_top_bit)
}

/// The rows of one part. Each has one word for each slot, and then one for the remainder if there are products.
pub struct Rows {
    layout: Layout,
    row_word_count: usize,
    words: Zeroizing<Vec<u64>>,
}

impl Rows {
    pub fn new(layout: Layout, relation: &Relation<Opening>, remainders: &[u64], rows: Range<usize>) -> Self {
        let row_word_count = layout.get_slot_count() + usize::from(layout.has_products);
        let mut words = Zeroizing::new(vec![0; rows.len() * row_word_count]);
        for (row, words) in rows.zip(words.chunks_exact_mut(row_word_count)) {
            for (slot, index) in layout.iterate_slots(&relation.products, row) {
                words[slot] = relation.values[index].value as u64;
            }
            if let Some(word) = words.get_mut(layout.get_slot_count()) {
                // A row without a product holds the product of zeros.
                *word = encode_remainder(remainders.get(row).copied().unwrap_or(PRICE_SCALE / 2));
            }
        }
        Self { layout, row_word_count, words }
    }

    fn iterate_rows(&self) -> impl ExactSizeIterator<Item = &[u64]> {
        self.words.chunks_exact(self.row_word_count)
    }

    /// Computes each `D_k`.
    pub fn commit_rows(&self, blindings: &[Integer]) -> Vec<Point> {
        commit_bit_rows(self.layout.get_factor_count(), self.layout.get_bit_count(), &self.words, blindings)
    }

    /// Adds `h_k = Σ w_j·W_jk/(k − j)`, the value of `Q(b(X))/Z(X)` at node `k`, to each `quotient[k]`. `−W_jk` is
    /// the quadratic part of `Q` at `b_j − b_k`, and the square of a difference of bits is their exclusive or.
    pub fn add_quotient(&self, weights: &ConstraintWeights, quotient: &mut [FieldElement]) {
        let factor_count = self.layout.get_factor_count();
        let arch = get_kernel().map_or(Arch::Scalar, |kernel| kernel.get_hash_arch());
        let mut distance = WeightedDistance::new(arch, &weights.bits);
        // Reading an integer as a Montgomery form divides it by the radix, which the node weights undo.
        let node_weights: Vec<_> =
            iterate_node_weights(quotient.len()).map(|weight| weight * FieldElement::RADIX).collect();
        let convert_factors = |row: &[u64]| match row[..factor_count] {
            [quantity, price, ..] => {
                [weights.product * FieldElement::from_montgomery([quantity]), FieldElement::from_u64(price)]
            }
            _ => Default::default(),
        };
        let factors = Zeroizing::new(Vec::from_iter(self.iterate_rows().map(convert_factors)));
        for (k, row) in self.iterate_rows().enumerate() {
            for (j, earlier_row) in self.iterate_rows().enumerate().take(k) {
                let bit_term = distance.compute_distance(&row[factor_count..], &earlier_row[factor_count..]);
                let mut cross_term = FieldElement::from_montgomery(bit_term);
                if self.layout.has_products {
                    cross_term =
                        cross_term - (factors[j][0] - factors[k][0]) * (factors[j][1] - factors[k][1]);
                }
                let slope = cross_term * INVERSES[k - j];
                quotient[k] += node_weights[j] * slope;
                quotient[j] = quotient[j] - node_weights[k] * slope;
            }
        }
    }

    /// Writes `b(β) = Σ L_k(β)·b_k` to `folded_row`.
    pub fn fold_rows(&self, folding: &Folding, folded_row: &mut [FieldElement]) {
        for (column, element) in folded_row.iter_mut().enumerate() {
            let (word_index, shift, mask) = match column.checked_sub(self.layout.get_factor_count()) {
                Some(bit) => (self.layout.get_factor_count() + bit / VALUE_BITS, bit % VALUE_BITS, 1),
                None => (column, 0, u64::MAX),
            };
            // The optimizer must not learn that a digit is a bit, or it could branch on it.
            let mask = black_box(mask);
            let digits = self.iterate_rows().map(|row| [row[word_index] >> shift & mask]);
            *element = WideSum::from_iter(folding.row_weights.iter().copied().zip(digits)).reduce();
        }
    }
}
