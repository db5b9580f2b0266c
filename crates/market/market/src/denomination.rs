//! The face amounts in which a bond trades.

use std::num::NonZeroU64;

use crate::{Instrument, InstrumentKind};

/// The listing term that a quantity breaks, in major units. It never holds the confidential quantity.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DenominationError {
    #[error("quantity is below the bond's min_denomination of {minimum}")]
    BelowMinimum { minimum: String },
    #[error("quantity must be {minimum} plus a multiple of the bond's denomination_increment of {increment}")]
    NotMultiple { minimum: String, increment: String },
}

impl Instrument {
    /// Checks that `quantity` is a bond's `min_denomination` plus a multiple of its `denomination_increment`.
    ///
    /// The default increment is one minor unit, and the default minimum is the increment.
    pub fn check_denomination(&self, quantity: u64) -> Result<(), DenominationError> {
        let InstrumentKind::Bond(bond) = &self.kind else { return Ok(()) };
        let increment = bond.denomination_increment.map_or(1, NonZeroU64::get);
        let minimum = bond.min_denomination.map_or(increment, NonZeroU64::get);
        match quantity.checked_sub(minimum) {
            None => Err(DenominationError::BelowMinimum { minimum: self.format_quantity(minimum) }),
            Some(excess) if excess.is_multiple_of(increment) => Ok(()),
            Some(_) => Err(DenominationError::NotMultiple {
                minimum: self.format_quantity(minimum),
                increment: self.format_quantity(increment),
            }),
        }
    }
}
