//! Structural rules for authorizations. The ledger enforces them, and venues apply them on admission so that
//! one malformed order cannot invalidate a batch.

use smallvec::SmallVec;

use crate::{
    Decision, InputBinding, InputNote, Memo, OrderAuthorization, QuoteAuthorization, Rules, Trade, VenueId,
    limits::{MAX_INPUT_NOTES, MAX_LINES_PER_ORDER, MAX_VENUES_PER_ORDER},
    list_input_assets,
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
    #[error("the rivals of a decision are not sorted by encoding")]
    UnsortedRivals,
    #[error("the rules do not allow the order's input_binding")]
    InputBindingNotAllowed,
    #[error("the rules do not allow an order with a date_bound")]
    DateBoundNotAllowed,
    #[error("the rules do not allow a quote with a max_wall_time_ms")]
    WallTimeBoundNotAllowed,
    #[error("the rules do not allow netting")]
    NettingNotAllowed,
    #[error("a netted order cannot allow a claim")]
    NettedClaim,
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
    let mut origins: SmallVec<[_; 8]> = inputs.iter().map(|input| &input.origin).collect();
    origins.sort_unstable();
    if origins.windows(2).any(|pair| pair[0] == pair[1]) { Err(ShapeError::DuplicateInput) } else { Ok(()) }
}

impl OrderAuthorization {
    pub fn check_shape(&self, venue: VenueId) -> Result<(), ShapeError> {
        self.check_lines_and_venues(venue)?;
        self.check_party_inputs(&self.inputs)
    }

    /// Checks the inputs of the order or of its quote.
    fn check_party_inputs(&self, inputs: &[InputNote]) -> Result<(), ShapeError> {
        if self.is_netted {
            check_count("input notes of a netted trade", inputs.len(), 0, 0)
        } else {
            check_inputs(inputs)
        }
    }

    pub fn check_netting(&self, rules: Rules) -> Result<(), ShapeError> {
        if self.is_netted && !rules.allows_netting() {
            return Err(ShapeError::NettingNotAllowed);
        }
        Ok(())
    }

    pub fn check_input_binding(&self, rules: Rules) -> Result<(), ShapeError> {
        match self.input_binding {
            InputBinding::Direct => Ok(()),
            InputBinding::Salted(_) if rules.allows_salted_inputs() => Ok(()),
            InputBinding::Salted(_) | InputBinding::Withheld(_) => Err(ShapeError::InputBindingNotAllowed),
        }
    }

    pub fn check_date_bound(&self, rules: Rules) -> Result<(), ShapeError> {
        if self.date_bound.is_some() && !rules.allows_date_bounds() {
            return Err(ShapeError::DateBoundNotAllowed);
        }
        Ok(())
    }

    pub fn check_lines_and_venues(&self, venue: VenueId) -> Result<(), ShapeError> {
        check_count("lines", self.lines.len(), 1, MAX_LINES_PER_ORDER)?;
        check_count("venues", self.venues.len(), 1, MAX_VENUES_PER_ORDER)?;
        if !self.venues.contains(&venue) {
            return Err(ShapeError::VenueNotAllowed(venue));
        }
        if self.is_netted && self.is_claim_allowed {
            return Err(ShapeError::NettedClaim);
        }
        Ok(())
    }
}

impl QuoteAuthorization {
    pub fn check_wall_time_bound(&self, rules: Rules) -> Result<(), ShapeError> {
        if self.max_wall_time_ms.is_some() && !rules.allows_quote_wall_bounds() {
            return Err(ShapeError::WallTimeBoundNotAllowed);
        }
        Ok(())
    }

    pub fn check_shape(&self, order: &OrderAuthorization) -> Result<(), ShapeError> {
        check_count("prices", self.prices.len(), order.lines.len(), order.lines.len())?;
        if self.dealer == order.client {
            return Err(ShapeError::SelfTrade);
        }
        order.check_party_inputs(&self.inputs)
    }
}

impl Trade {
    pub fn check_shape(&self, venue: VenueId) -> Result<(), ShapeError> {
        let order = &self.order.body;
        order.check_shape(venue)?;
        self.quote.body.check_shape(order)?;
        let line_count = order.lines.len();
        check_count("cash commitments", self.cash.len(), line_count, line_count)?;
        let memo_length = Memo::get_trade_length(line_count);
        check_count("bytes of client_memo", self.client_memo.0.len(), memo_length, memo_length)?;
        check_count("bytes of dealer_memo", self.dealer_memo.0.len(), memo_length, memo_length)
    }

    /// Returns the number of values that [`crate::TradeValues::append_to`] appends for this trade.
    pub fn count_proved_values(&self) -> usize {
        let (order, quote) = (&self.order.body, &self.quote.body);
        5 * order.lines.len()
            + list_input_assets(&order.inputs).len()
            + list_input_assets(&quote.inputs).len()
    }
}

impl Decision {
    pub fn check_shape(&self, rules: Rules) -> Result<(), ShapeError> {
        check_count("rivals", self.rivals.len(), 0, rules.get_max_quote_count() - 1)?;
        if self.rivals.is_sorted() { Ok(()) } else { Err(ShapeError::UnsortedRivals) }
    }
}

/// Checks that a claim's `evidence_weight` is within the range of [`Decision::get_evidence_weight`].
pub fn check_evidence_weight(evidence_weight: u16, rules: Rules) -> Result<(), ShapeError> {
    check_count("quotes in evidence_weight", evidence_weight.into(), 4, rules.get_max_quote_count())
}
