//! The statement that every proof scheme proves.

use zeroize::Zeroizing;

use super::ProofError;
use crate::{Digest, Opening, hash};

/// Prices are integers in units of `1 / PRICE_SCALE`.
pub const PRICE_SCALE: u64 = 1_000_000_000_000;

/// Largest number of values in one relation.
pub const MAX_RELATION_VALUES: usize = 1 << 16;

/// Largest number of products in one relation.
pub const MAX_RELATION_PRODUCTS: usize = 1 << 14;

/// States `cash − accrued = round_half_up(quantity × price / PRICE_SCALE)`. Each field is an index into
/// [`Relation::values`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Product {
    /// Index of the quantity.
    pub quantity: usize,
    /// Index of the price.
    pub price: usize,
    /// Index of the cash amount.
    pub cash: usize,
    /// Index of the accrued interest.
    pub accrued: usize,
}

impl Product {
    pub(super) fn get_indexes(&self) -> [usize; 4] {
        [self.quantity, self.price, self.cash, self.accrued]
    }

    /// Computes `quantity·price + PRICE_SCALE/2 − PRICE_SCALE·(cash − accrued)`, which is in
    /// `[0, PRICE_SCALE)` exactly when the product holds. Returns `None` outside that range.
    pub(super) fn compute_remainder(&self, values: &[Opening]) -> Option<u64> {
        let [quantity, price, cash, accrued] = self.get_indexes().map(|index| values[index].get_amount());
        let scale = u128::from(PRICE_SCALE);
        // Two 64-bit factors leave more than PRICE_SCALE of headroom below 2^128.
        let biased_product = u128::from(quantity?) * u128::from(price?) + scale / 2;
        let remainder = biased_product.checked_sub(scale * u128::from(cash?.checked_sub(accrued?)?))?;
        (remainder < scale).then_some(remainder as u64)
    }
}

/// States that every value is in `[0, 2^64)` and that every product holds. The prover's values are
/// [`Opening`]s and the verifier's are [`Point`](crate::Point)s.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Relation<T> {
    /// The committed values.
    pub values: Vec<T>,
    /// The products among `values`.
    pub products: Vec<Product>,
}

impl<T> Default for Relation<T> {
    fn default() -> Self {
        Self { values: Vec::new(), products: Vec::new() }
    }
}

impl<T> Relation<T> {
    /// Hashes everything public: the shape, and through `context` the commitments.
    pub(super) fn hash_statement(&self, context: &Digest) -> Digest {
        let products: Vec<_> = self.products.iter().map(Product::get_indexes).collect();
        hash("vireo/proof/statement/v1", &(context, self.values.len(), products))
    }

    /// Checks the size limits, and that every product refers to existing values.
    pub(super) fn check_shape(&self) -> Result<(), ProofError> {
        let (value_count, product_count) = (self.values.len(), self.products.len());
        if value_count > MAX_RELATION_VALUES || product_count > MAX_RELATION_PRODUCTS {
            return Err(ProofError::RelationTooLarge { value_count, product_count });
        }
        match self.products.iter().flat_map(Product::get_indexes).find(|&index| index >= value_count) {
            Some(index) => Err(ProofError::IndexOutOfBounds { index, value_count }),
            None => Ok(()),
        }
    }
}

impl Relation<Opening> {
    /// Checks in plaintext that the relation holds, and therefore that it can be proved.
    pub fn check(&self) -> Result<(), ProofError> {
        self.compute_remainders().map(drop)
    }

    /// Checks the relation and returns the rounding remainder of each product.
    // Not inlined, so that `scripts/constant-time.supp` exempts only these branches.
    #[inline(never)]
    pub(super) fn compute_remainders(&self) -> Result<Zeroizing<Vec<u64>>, ProofError> {
        self.check_shape()?;
        if let Some(index) = self.values.iter().position(|opening| opening.get_amount().is_none()) {
            return Err(ProofError::ValueOutOfRange { index });
        }
        // A reallocation would leave remainders in freed memory.
        let mut remainders = Zeroizing::new(Vec::with_capacity(self.products.len()));
        for (index, product) in self.products.iter().enumerate() {
            remainders
                .push(product.compute_remainder(&self.values).ok_or(ProofError::ProductMismatch { index })?);
        }
        Ok(remainders)
    }
}
