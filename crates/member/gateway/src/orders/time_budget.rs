//! The time that an order needs to trade despite one dishonest dealer. See `journal/order-deadlines.md`.
//!
//! The unit is the longest attempt. No fault can lengthen it, because an attempt ends at its expiry.

use crate::{api::MAX_LIFETIME_MS, context::Context};

/// How many attempts of one order any dealer may spoil, with a winning quote that is refused or expires. A correct
/// dealer's quote is refused when it shared its notes, so one refusal must not cost the client the best price.
pub(super) const MIN_SPOILED_ATTEMPTS: u64 = 2;
/// How many attempts a correct dealer's quote may need. Two lying coordinators (about 1 s), two lying provers (1.5 to
/// 3 s each) and five faulty leaders (up to 1.1 s each) can together outlast one attempt. The gateway then suspects
/// that venue, and the venue has penalized those provers, so the second attempt does not wait for them.
const CLEAN_ATTEMPT_COUNT: u64 = 2;
/// From an attempt's expiry to the start of the next: an idle ledger's block interval.
const ATTEMPT_GAP_MS: u64 = 500;

/// Returns the longest time for `spoiled_count` spoiled attempts and then a trade with a correct dealer.
pub(super) fn compute_time_budget_ms(context: &Context, spoiled_count: u64) -> u64 {
    (spoiled_count + CLEAN_ATTEMPT_COUNT) * (context.get_attempt_lifetime_ms() + ATTEMPT_GAP_MS)
}

pub(super) fn compute_default_lifetime_ms(context: &Context) -> u64 {
    compute_time_budget_ms(context, MIN_SPOILED_ATTEMPTS).min(MAX_LIFETIME_MS)
}
