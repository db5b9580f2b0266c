//! The constraint polynomial `F`, which the prover and the verifier both evaluate.

use super::layout::Layout;
use crate::field::FieldElement;
use crate::proof::{PRICE_SCALE, Product};

/// The degree of `F` in `x`.
pub const DEGREE: usize = 8;

/// The degree whose coefficient holds the constraints. The verifier derives its commitment from the values.
pub const CONSTRAINT_DEGREE: usize = 2;

/// The degrees whose coefficients the prover commits to.
pub const COMMITTED_DEGREES: [usize; DEGREE] = [0, 1, 3, 4, 5, 6, 7, 8];

/// A relation's constraints, combined under the challenges.
pub struct Constraints<'a> {
    pub layout: Layout,
    pub products: &'a [Product],
    /// `α`, drawn after the digits and multiplicities are committed.
    pub shift: FieldElement,
    /// `u`, `λ` and `y`, drawn after the reciprocals are committed.
    pub combiners: [FieldElement; 3],
}

impl Constraints<'_> {
    /// Yields the weight of each value in the coefficient of `x²`, multiplied by `factor`.
    pub fn iterate_value_weights(&self, factor: FieldElement) -> impl Iterator<Item = FieldElement> + use<> {
        self.combiners[0].iterate_powers(factor * self.combiners[0])
    }

    /// Evaluates `F` at `x`, given the response `z` at `x`.
    pub fn evaluate(&self, x: FieldElement, z: &[FieldElement]) -> FieldElement {
        let (numerator, denominator) = self.sum_table_fractions(z);
        let lookup_term = denominator * z.iter().copied().sum();
        x * (x * self.combine_arithmetic(z) + self.combine_reciprocals(x, z) + lookup_term) - numerator
    }

    /// The constant coefficient is the weighted sum of the values and of the errors of the products.
    fn combine_arithmetic(&self, z: &[FieldElement]) -> FieldElement {
        let [u, lambda, _] = self.combiners;
        let layout = self.layout;
        let [base, max_digit, top_weight] =
            [layout.get_base() as u64, layout.get_max_digit(), layout.get_top_remainder_weight()]
                .map(FieldElement::from_u64);
        let (scale, half_scale) =
            const { (FieldElement::from_u64(PRICE_SCALE), FieldElement::from_u64(PRICE_SCALE / 2)) };
        let join_digits = |digits: &[FieldElement]| base.evaluate_polynomial(digits.iter().copied());

        let (value_digits, remainder_digits) = z.split_at(layout.get_remainder_offset());
        let values: Vec<_> = value_digits.chunks(layout.get_value_width()).map(join_digits).collect();
        let values = zeroize::Zeroizing::new(values);
        let remainders = remainder_digits.chunks(layout.get_remainder_width());
        let errors = self.products.iter().zip(remainders).map(|(product, digits)| {
            let [quantity, price, cash, accrued] = product.get_indexes().map(|index| values[index]);
            let top_index = digits.len() - 1;
            let scaled_remainder = join_digits(&digits[..top_index]) + top_weight * digits[top_index];
            max_digit * (quantity * price + half_scale - scale * (cash - accrued)) - scaled_remainder
        });
        u * u.evaluate_polynomial(values.iter().copied()) + lambda * lambda.evaluate_polynomial(errors)
    }

    /// The coefficient of `x` is the weighted sum of `2·(r·(α + d) − 1)`.
    fn combine_reciprocals(&self, x: FieldElement, z: &[FieldElement]) -> FieldElement {
        let (y, double_x) = (self.combiners[2], x + x);
        y * y.evaluate_polynomial(z.iter().map(|&element| (element + self.shift).square() - double_x))
    }

    /// Returns `Σ z[t]/(α + t)` over every digit `t` as a fraction, which needs no inversion.
    fn sum_table_fractions(&self, z: &[FieldElement]) -> (FieldElement, FieldElement) {
        let (mut numerator, mut denominator, mut entry) = (FieldElement::ZERO, FieldElement::ONE, self.shift);
        for &element in &z[..self.layout.get_base()] {
            numerator = numerator * entry + element * denominator;
            denominator = denominator * entry;
            entry += FieldElement::ONE;
        }
        (numerator, denominator)
    }
}
