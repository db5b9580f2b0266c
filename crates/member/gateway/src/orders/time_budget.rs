//! The time that an order needs to trade despite one dishonest dealer. See `journal/order-deadlines.md`.
//!
//! The unit is the longest attempt. No fault can lengthen it, because an attempt ends at its expiry.

use vireo_market::Market;

use crate::{
    api::{MAX_LIFETIME_MS, NewOrder},
    context::{Context, ORDER_EXPIRY_MARGIN_MS},
};

/// How many attempts of one order any dealer may spoil, with a winning quote that is refused or expires. A correct
/// dealer's quote is refused when it shared its notes, so one refusal must not cost the client the best price.
pub(super) const MIN_SPOILED_ATTEMPTS: u64 = 2;
/// How many attempts a correct dealer's quote may need. An attempt outlasts its quote timeout by 6 s. Two lying
/// coordinators (about 1 s) and two lying instruction leaders (1.5 s and at most 3 s) take less, so both leaders are
/// penalized before it expires. With three proofs and five faulty settlement leaders (up to 1.1 s each) they can
/// outlast it, but they cannot delay a second attempt. Lying members at each further venue can cost one more.
const CLEAN_ATTEMPT_COUNT: u64 = 2;
/// From an attempt's expiry to the start of the next: an idle ledger's block interval.
const ATTEMPT_GAP_MS: u64 = 500;

/// Returns the longest time for `spoiled_count` spoiled attempts and then a trade with a correct dealer.
pub(super) fn compute_time_budget_ms(context: &Context, spoiled_count: u64) -> u64 {
    compute_attempts_duration_ms(&context.market, spoiled_count)
}

fn compute_attempts_duration_ms(market: &Market, spoiled_count: u64) -> u64 {
    (spoiled_count + CLEAN_ATTEMPT_COUNT)
        * (market.quote_timeout_ms + ORDER_EXPIRY_MARGIN_MS + ATTEMPT_GAP_MS)
}

impl NewOrder {
    /// Returns `lifetime_ms` or its default.
    pub fn get_lifetime_ms(&self, market: &Market) -> u64 {
        (self.lifetime_ms)
            .unwrap_or(compute_attempts_duration_ms(market, MIN_SPOILED_ATTEMPTS).min(MAX_LIFETIME_MS))
    }
}
