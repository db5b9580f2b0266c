//! How a relation maps to rows, parts and proof bytes. Everything here follows from the relation's shape.

use std::ops::Range;

use crate::group::MAX_ROW_LENGTH;
use crate::proof::encoding::ELEMENT_SIZE;
use crate::proof::{PRICE_SCALE, Product, Relation};

pub const VALUE_BITS: usize = 64;
pub const REMAINDER_BITS: usize = 40;

/// The weight of a remainder's top bit, with which the bits represent exactly `0..PRICE_SCALE`.
pub const TOP_BIT_WEIGHT: u64 = PRICE_SCALE - (1 << (REMAINDER_BITS - 1));

/// The columns that hold a product's quantity, price, cash and accrued interest as whole numbers.
const FACTOR_COUNT: usize = 4;

/// Most values in one row.
const MAX_ROW_VALUES: usize = 10;

/// Most rows in one part. The prover's work is quadratic in them.
pub const MAX_PART_ROWS: usize = 128;

/// The points of a part after the rows' commitments: `E`, `S`, `S'`, `T0` and `T1`.
pub const FIXED_POINT_COUNT: usize = 5;

/// The verification equations of a part. Each has one blinding response.
pub const EQUATION_COUNT: usize = 3;

const _: () = assert!(TOP_BIT_WEIGHT <= 1 << (REMAINDER_BITS - 1));
const _: () = assert!(FACTOR_COUNT + MAX_ROW_VALUES * VALUE_BITS + REMAINDER_BITS <= MAX_ROW_LENGTH);
const _: () = assert!(MAX_PART_ROWS <= MAX_ROW_LENGTH);

/// Row `k` holds the factors of product `k`, the bits of the next `row_value_count` values, and the bits of the
/// remainder of product `k`. A relation without products has only the values' columns.
#[derive(Clone, Copy)]
pub struct Layout {
    pub value_count: usize,
    pub has_products: bool,
    pub row_value_count: usize,
    pub row_count: usize,
    pub part_count: usize,
}

impl Layout {
    pub fn new<T>(relation: &Relation<T>) -> Self {
        let (value_count, product_count) = (relation.values.len(), relation.products.len());
        // About √value_count / 4 values a row balance the cost of the columns against that of the rows.
        let max_row_values =
            (1..MAX_ROW_VALUES).find(|count| 16 * count * count >= value_count).unwrap_or(MAX_ROW_VALUES);
        let row_count = value_count.div_ceil(max_row_values).max(product_count);
        Self {
            value_count,
            has_products: product_count > 0,
            row_value_count: value_count.div_ceil(row_count.max(1)),
            row_count,
            part_count: row_count.div_ceil(MAX_PART_ROWS),
        }
    }

    pub fn get_factor_count(self) -> usize {
        FACTOR_COUNT * usize::from(self.has_products)
    }

    /// Returns the number of a row's slots: one for each factor, and then one for each value.
    pub fn get_slot_count(self) -> usize {
        self.get_factor_count() + self.row_value_count
    }

    /// Returns the number of columns that must hold bits.
    pub fn get_bit_count(self) -> usize {
        VALUE_BITS * self.row_value_count + REMAINDER_BITS * usize::from(self.has_products)
    }

    pub fn get_column_count(self) -> usize {
        self.get_factor_count() + self.get_bit_count()
    }

    /// Returns the number of scalars that follow the points of a part with `row_count` rows.
    pub fn get_response_count(self, row_count: usize) -> usize {
        self.get_column_count() + row_count + EQUATION_COUNT
    }

    /// Returns the size of a proof in bytes. An empty relation has no part, and so an empty proof.
    pub fn get_proof_size(self) -> usize {
        let part_element_count = FIXED_POINT_COUNT + self.get_column_count() + EQUATION_COUNT;
        ELEMENT_SIZE * (2 * self.row_count + self.part_count * part_element_count)
    }

    /// Yields the rows of each part.
    pub fn iterate_parts(self) -> impl Iterator<Item = Range<usize>> {
        let get_first_row = move |part| part * self.row_count / self.part_count;
        (0..self.part_count).map(move |part| get_first_row(part)..get_first_row(part + 1))
    }

    /// Yields each used slot of `row` with the index of its value. The other slots must be zero.
    pub fn iterate_slots(self, products: &[Product], row: usize) -> impl Iterator<Item = (usize, usize)> {
        let factors = products.get(row).into_iter().flat_map(Product::get_indexes).enumerate();
        let value_slots = self.get_factor_count()..self.get_slot_count();
        factors.chain(value_slots.zip(row * self.row_value_count..self.value_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::proof::{MAX_RELATION_PRODUCTS, MAX_RELATION_VALUES};

    #[test]
    fn give_every_value_one_range_slot_and_every_product_one_row() {
        let product = Product { quantity: 0, price: 0, cash: 0, accrued: 0 };
        for value_count in (1..150).chain([1280, 1281, 1297, 4096, MAX_RELATION_VALUES]) {
            for product_count in [0, 1, 20, 128, 129, 257, MAX_RELATION_PRODUCTS] {
                let relation =
                    Relation { values: vec![(); value_count], products: vec![product; product_count] };
                let layout = Layout::new(&relation);
                assert!(layout.row_value_count <= MAX_ROW_VALUES);
                assert!(layout.iterate_parts().all(|rows| (1..=MAX_PART_ROWS).contains(&rows.len())));
                let (factors, values): (Vec<_>, Vec<_>) = (layout.iterate_parts().flatten())
                    .flat_map(|row| layout.iterate_slots(&relation.products, row))
                    .partition(|&(slot, _)| slot < layout.get_factor_count());
                assert_eq!(factors.len(), FACTOR_COUNT * product_count);
                assert!(values.into_iter().map(|(_, index)| index).eq(0..value_count));
            }
        }
    }
}
