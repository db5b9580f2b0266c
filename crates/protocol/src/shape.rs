//! Structural rules for authorizations. The ledger enforces them, and venues apply them on admission so that
//! one malformed order cannot invalidate a batch.

use crate::{
    InputNote, OrderAuthorization, QuoteAuthorization, VenueId,
    limits::{MAX_INPUT_NOTES, MAX_LINES_PER_ORDER, MAX_VENUES_PER_ORDER},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ShapeError {
    #[error("the number of {field} must be from {min} to {max}, got {actual}")]
    CountOutOfRange { field: &'static str, min: usize, max: usize, actual: usize },
    #[error("an input note is listed twice")]
    DuplicateInput,
    #[error("the order does not allow venue {0}")]
    VenueNotAllowed(VenueId),
    #[error("the dealer is the order's own client")]
    SelfTrade,
}

pub fn check_count(field: &'static str, actual: usize, min: usize, max: usize) -> Result<(), ShapeError> {
    if (min..=max).contains(&actual) {
        Ok(())
    } else {
        Err(ShapeError::CountOutOfRange { field, min, max, actual })
    }
}

/// Checks that `inputs` is a non-empty, bounded list of distinct notes. A note's origin is unique to it.
pub fn check_inputs(inputs: &[InputNote]) -> Result<(), ShapeError> {
    check_count("input notes", inputs.len(), 1, MAX_INPUT_NOTES)?;
    let mut origins: Vec<_> = inputs.iter().map(|input| &input.origin).collect();
    origins.sort_unstable();
    if origins.windows(2).any(|pair| pair[0] == pair[1]) { Err(ShapeError::DuplicateInput) } else { Ok(()) }
}

impl OrderAuthorization {
    pub fn check_shape(&self, venue: VenueId) -> Result<(), ShapeError> {
        check_count("lines", self.lines.len(), 1, MAX_LINES_PER_ORDER)?;
        check_count("venues", self.venues.len(), 1, MAX_VENUES_PER_ORDER)?;
        if !self.venues.contains(&venue) {
            return Err(ShapeError::VenueNotAllowed(venue));
        }
        check_inputs(&self.inputs)
    }
}

impl QuoteAuthorization {
    pub fn check_shape(&self, order: &OrderAuthorization) -> Result<(), ShapeError> {
        check_count("prices", self.prices.len(), order.lines.len(), order.lines.len())?;
        if self.dealer == order.client {
            return Err(ShapeError::SelfTrade);
        }
        check_inputs(&self.inputs)
    }
}
