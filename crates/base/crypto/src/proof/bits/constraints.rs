//! The polynomial `f` of one part, which the prover and the verifier both evaluate, in constant time.

use std::ops::Range;

use vireo_kernel::distance::Weight;

use super::lagrange::evaluate_basis;
use super::layout::{Layout, TOP_BIT_WEIGHT, VALUE_BITS};
use crate::field::{FieldElement, WideSum};
use crate::proof::{PRICE_SCALE, Product};

/// The weights that combine a row's constraints into `Q`. They are drawn after the rows are committed.
pub struct ConstraintWeights {
    /// `λ`.
    pub product: FieldElement,
    /// `λ` times the weight of the remainder's top bit.
    pub top_bit: FieldElement,
    /// `y_i` for each column of bits.
    pub bits: Vec<Weight>,
}

impl ConstraintWeights {
    pub fn new(product: FieldElement, bits: Vec<Weight>) -> Self {
        Self { product, top_bit: product * const { FieldElement::from_u64(TOP_BIT_WEIGHT) }, bits }
    }

    /// Evaluates `x²·Q(row/x)`, which is a polynomial in `x` and `row`.
    pub fn evaluate_row(&self, layout: Layout, x: FieldElement, row: &[FieldElement]) -> FieldElement {
        let (factors, bits) = row.split_at(layout.get_factor_count());
        let bit_errors = bits.iter().zip(&self.bits).map(|(&bit, &weight)| (bit * (x - bit), weight));
        let bit_term = WideSum::from_iter(bit_errors).reduce();
        let (&[quantity, price, cash, accrued], [low_bits @ .., top_bit]) =
            (factors, &bits[VALUE_BITS * layout.row_value_count..])
        else {
            return bit_term;
        };
        let (scale, half_scale) =
            const { (FieldElement::from_u64(PRICE_SCALE), FieldElement::from_u64(PRICE_SCALE / 2)) };
        let linear_term = x * half_scale - scale * (cash - accrued) - join_bits(low_bits);
        bit_term + self.product * (quantity * price + x * linear_term) - self.top_bit * x * *top_bit
    }
}

/// The weights that combine the rows and the slots. They are drawn after the quotient is committed.
pub struct Folding {
    /// `L_k(β)` for each row of the part.
    pub row_weights: Vec<FieldElement>,
    /// `Z(β)`.
    pub vanishing: FieldElement,
    /// `u^j` for each slot, with `j` from 1.
    pub slot_weights: Vec<FieldElement>,
}

impl Folding {
    pub fn new(layout: Layout, row_count: usize, beta: FieldElement, u: FieldElement) -> Self {
        let (row_weights, vanishing) = evaluate_basis(row_count, beta);
        Self {
            row_weights,
            vanishing,
            slot_weights: u.iterate_powers(u).take(layout.get_slot_count()).collect(),
        }
    }

    /// Computes `Σ L_k(β)·elements[k]`.
    pub fn fold_elements(&self, elements: &[FieldElement]) -> FieldElement {
        self.row_weights.iter().zip(elements).map(|(&weight, &element)| weight * element).sum()
    }

    /// Calls `visit` with the value's index and `factor·L_k(β)·u^j`, for each used slot of `rows`.
    pub fn visit_value_weights(
        &self,
        layout: Layout,
        products: &[Product],
        rows: Range<usize>,
        factor: FieldElement,
        mut visit: impl FnMut(usize, FieldElement),
    ) {
        let slot_weights: Vec<_> = self.slot_weights.iter().map(|&weight| factor * weight).collect();
        for (row, &row_weight) in rows.zip(&self.row_weights) {
            layout
                .iterate_slots(products, row)
                .for_each(|(slot, index)| visit(index, row_weight * slot_weights[slot]));
        }
    }
}

/// Evaluates `f` at `x`. `responses` starts with `z` and `z'`.
pub fn evaluate_constraints(
    layout: Layout,
    weights: &ConstraintWeights,
    folding: &Folding,
    x: FieldElement,
    responses: &[FieldElement],
) -> FieldElement {
    let (row, quotient) = responses.split_at(layout.get_column_count());
    let (factors, bits) = row.split_at(layout.get_factor_count());
    let slots = factors.iter().copied().chain(bits.chunks_exact(VALUE_BITS).map(join_bits));
    let slot_term: FieldElement = slots.zip(&folding.slot_weights).map(|(slot, &weight)| weight * slot).sum();
    weights.evaluate_row(layout, x, row)
        + x * (slot_term - folding.vanishing * folding.fold_elements(quotient))
}

/// Computes `Σ 2^i·bits[i]` over at most 64 elements.
fn join_bits(bits: &[FieldElement]) -> FieldElement {
    WideSum::from_iter(bits.iter().enumerate().map(|(index, &bit)| (bit, [1 << index]))).reduce()
}
