//! Witnesses whose digits are any field elements.

use super::super::layout::{Layout, REMAINDER_BITS, VALUE_BITS};
use super::super::rows::encode_remainder;
use super::{ONE, ZERO, divide, to_field};
use crate::Opening;
use crate::field::FieldElement;
use crate::proof::tests::{SCALE, compute_exact_remainders, create_relation};
use crate::proof::{Product, Relation};

/// What is wrong with the last row, or with its commitments.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    None,
    DigitTwo,
    DigitMinusOne,
    /// The digits 6/5 and 3/5, whose errors `b·(1 − b)` sum to zero.
    CancellingDigits,
    BitsOfOtherValue,
    FactorOfOtherValue,
    CancellingSlots,
    CancellingRows,
    CashPlusOne,
    CashMinusOne,
    RemainderDigitMinusOne,
    RemainderDigitTwo,
    /// The remainder is `10^12`, and its bits are all ones.
    RemainderAboveBits,
    /// A remainder's digit has the error −2, and the product has the error 2.
    DigitCancelsProduct,
    RowGeneratorInValue,
    NonzeroUnusedSlot,
}

impl Defect {
    pub const ALL: [Self; 15] = [
        Self::DigitTwo,
        Self::DigitMinusOne,
        Self::CancellingDigits,
        Self::BitsOfOtherValue,
        Self::FactorOfOtherValue,
        Self::CancellingSlots,
        Self::CancellingRows,
        Self::CashPlusOne,
        Self::CashMinusOne,
        Self::RemainderDigitMinusOne,
        Self::RemainderDigitTwo,
        Self::RemainderAboveBits,
        Self::DigitCancelsProduct,
        Self::RowGeneratorInValue,
        Self::NonzeroUnusedSlot,
    ];
}

pub struct Witness {
    pub layout: Layout,
    /// The value and the blinding of each commitment.
    pub relation: Relation<[FieldElement; 2]>,
    /// The multiple of `g[0]` in the last commitment.
    pub foreign_component: FieldElement,
    pub rows: Vec<Vec<FieldElement>>,
}

/// Yields `count` digits of `bits`, with `excess` added to the lowest.
fn split_word(bits: u64, count: usize, excess: i128) -> impl Iterator<Item = FieldElement> {
    (0..count).map(move |index| to_field(i128::from(bits >> index & 1) + if index == 0 { excess } else { 0 }))
}

impl Witness {
    /// Represents each value and remainder exactly, with a lowest digit that is no bit if it is out of range.
    pub fn new(layout: Layout, relation: &Relation<Opening>, remainders: &[i128]) -> Self {
        let create_row = |row| {
            let mut slots = vec![0; layout.get_slot_count()];
            for (slot, index) in layout.iterate_slots(&relation.products, row) {
                slots[slot] = relation.values[index].value;
            }
            let mut digits: Vec<_> = slots.drain(..layout.get_factor_count()).map(to_field).collect();
            for value in slots {
                let nearest = value.clamp(0, u64::MAX.into());
                digits.extend(split_word(nearest as u64, VALUE_BITS, value - nearest));
            }
            if layout.has_products {
                let remainder = remainders.get(row).copied().unwrap_or(SCALE / 2);
                let nearest = remainder.clamp(0, SCALE - 1);
                digits.extend(split_word(
                    encode_remainder(nearest as u64),
                    REMAINDER_BITS,
                    remainder - nearest,
                ));
            }
            digits
        };
        let values =
            relation.values.iter().map(|opening| [to_field(opening.value), opening.blinding.0.into()]);
        Self {
            layout,
            relation: Relation { values: values.collect(), products: relation.products.clone() },
            foreign_component: ZERO,
            rows: (0..layout.row_count).map(create_row).collect(),
        }
    }

    /// Creates rows of five values: the factors of the row's product, and one that is in no product.
    pub fn with_defect(row_count: usize, part_count: usize, defect: Defect) -> Self {
        let mut lines: Vec<_> =
            (1..row_count as i128).map(|row| [row, row * SCALE, row * row + 7, 7, row << 59]).collect();
        lines.push(match defect {
            Defect::DigitTwo => [3, 2 * SCALE, 6, 0, 1 << 64],
            Defect::DigitMinusOne => [3, 2 * SCALE, 6, 0, -1],
            Defect::CashPlusOne | Defect::FactorOfOtherValue => [3, 2 * SCALE, 7, 0, 0],
            Defect::CashMinusOne => [3, 2 * SCALE, 5, 0, 0],
            Defect::RemainderDigitMinusOne => [1, SCALE / 2 - 1, 1, 0, 0],
            Defect::RemainderDigitTwo | Defect::RemainderAboveBits => [1, SCALE / 2, 0, 0, 0],
            Defect::DigitCancelsProduct => [1, SCALE / 2 + 2, 0, 0, 0],
            Defect::NonzeroUnusedSlot => [3, 2 * SCALE, 6, 0, 1],
            _ => [3, 2 * SCALE, 6, 0, 0],
        });
        let mut relation = create_relation(&[], lines.as_flattened());
        let create_product =
            |first| Product { quantity: first, price: first + 1, cash: first + 2, accrued: first + 3 };
        relation.products.extend((0..row_count).map(|row| create_product(5 * row)));
        let mut remainders = compute_exact_remainders(&relation);
        let (last_row, last_value) = (row_count - 1, 5 * row_count - 1);
        remainders[last_row] = match defect {
            Defect::CashPlusOne | Defect::CashMinusOne | Defect::FactorOfOtherValue => SCALE / 2,
            Defect::RemainderAboveBits => SCALE - 1,
            Defect::DigitCancelsProduct => SCALE,
            _ => remainders[last_row],
        };

        let layout = Layout { row_value_count: 5, row_count, part_count, ..Layout::new(&relation) };
        let mut witness = Self::new(layout, &relation, &remainders);
        let (factors, bits) = witness.rows[last_row].split_at_mut(layout.get_factor_count());
        let values = &mut witness.relation.values;
        match defect {
            Defect::CancellingDigits => {
                let [low, high, sum] = [6, 3, 12].map(|numerator| divide(to_field(numerator), to_field(5)));
                (bits[4 * VALUE_BITS], bits[4 * VALUE_BITS + 1], values[last_value][0]) = (low, high, sum);
            }
            Defect::CancellingSlots => (values[last_value][0], bits[0]) = (-ONE, ZERO),
            Defect::CancellingRows if row_count > 1 => {
                values[last_value][0] = -ONE;
                values[last_value - 5][0] += ONE;
            }
            Defect::BitsOfOtherValue | Defect::CancellingRows => values[last_value][0] = -ONE,
            Defect::FactorOfOtherValue => factors[2] = to_field(6),
            Defect::RowGeneratorInValue => witness.foreign_component = ONE,
            Defect::NonzeroUnusedSlot => {
                values.pop();
                witness.layout.value_count -= 1;
            }
            _ => {}
        }
        witness
    }
}
