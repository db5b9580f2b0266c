//! Bounds a quote's expiry while no block arrives. The ledger is then either halted, or running out of reach.
//!
//! See `journal/bug-stalled-estimate-shortened-quote.md`.

use vireo_market::timing::{EXPIRY_TOLERANCE_MS, REQUIRED_QUOTE_MARGIN_MS, WALL_TIME_MARGIN_MS};
use vireo_protocol::DateBound;

use crate::context::Context;

/// Returns the `max_wall_time_ms` of a quote that starts now, and whose dealer has stated `lifetime_ms`, or `u64::MAX`.
///
/// Without a stated lifetime, the bound outlasts that of every correct client's attempt.
pub(super) fn compute_quote_wall_bound_ms(context: &Context, lifetime_ms: u64) -> Option<u64> {
    let max_lifetime_ms = context.get_attempt_lifetime_ms() + EXPIRY_TOLERANCE_MS + WALL_TIME_MARGIN_MS;
    let is_allowed = context.configuration.get_rules().allows_quote_wall_bounds();
    is_allowed.then(|| context.get_wall_time_ms() + lifetime_ms.min(max_lifetime_ms))
}

/// The times at which the latest block became complete.
#[derive(Default)]
pub(super) struct LatestBlock {
    ledger_time_ms: u64,
    local_time_ms: u64,
}

impl LatestBlock {
    pub fn record_block(&mut self, context: &Context, ledger_time_ms: u64) {
        if ledger_time_ms > self.ledger_time_ms {
            *self = Self { ledger_time_ms, local_time_ms: context.now_ms };
        }
    }

    /// Returns the current time of a ledger that has not halted. A quote's lifetime counts from it.
    pub fn compute_max_ledger_time_ms(&self, context: &Context) -> u64 {
        (self.ledger_time_ms + self.compute_age_ms(context)).max(context.estimate_ledger_time_ms())
    }

    /// Returns the earliest expiry of a quote that every correct client's current attempt accepts.
    pub fn compute_min_expiry_ms(&self, context: &Context) -> u64 {
        self.compute_max_ledger_time_ms(context) + context.market.quote_timeout_ms + REQUIRED_QUOTE_MARGIN_MS
    }

    /// Returns the latest expiry of a quote for an attempt with `date_bound`.
    ///
    /// It assumes a running ledger only if that bound ends the attempt soon on wall time. In a halt, the client would
    /// otherwise get an option that outlasts the halt by its duration.
    pub fn compute_max_expiry_ms(&self, context: &Context, date_bound: Option<DateBound>) -> u64 {
        let max_lifetime_ms = context.get_attempt_lifetime_ms() + EXPIRY_TOLERANCE_MS;
        let max_wall_time_ms = context.get_wall_time_ms() + max_lifetime_ms + WALL_TIME_MARGIN_MS;
        let start_ms = if date_bound.is_some_and(|bound| bound.max_wall_time_ms <= max_wall_time_ms) {
            self.compute_max_ledger_time_ms(context)
        } else {
            context.estimate_ledger_time_ms()
        };
        start_ms + max_lifetime_ms
    }

    fn compute_age_ms(&self, context: &Context) -> u64 {
        context.now_ms - self.local_time_ms
    }
}
