//! One venue's matches that have yet to reach the ledger, and the credits that it earns by completing attempts.

use std::collections::VecDeque;

/// The credits of a venue that has completed nothing. Under overload they move the gateways to max-min fair shares.
pub(super) const BASE_CREDITS: usize = 2;
/// A new attempt holds its credit for this share of a period, and again from its match on. Holding it throughout
/// would charge a gateway for its dealers' think time.
const AUCTION_SHARE: f64 = 0.25;
/// With a shorter average, a burst of trades earns a larger burst of credits, and the gateways oscillate.
const AVERAGED_PERIOD_COUNT: f64 = 4.0;

#[derive(Default)]
pub(super) struct Backlog {
    /// Oldest first.
    match_times_ms: VecDeque<u64>,
    /// A moving sum of the attempts that have started within [`AUCTION_SHARE`] of a period.
    start_count: f64,
    /// A moving average of the trades and no-match results within a period.
    outcome_count: f64,
    /// A moving sum of the trades that met no queue. Their credits double the rate after an outage.
    prompt_count: f64,
}

impl Backlog {
    pub fn count_start(&mut self) {
        self.start_count += 1.0;
    }

    pub fn add_match(&mut self, now_ms: u64) {
        self.match_times_ms.push_back(now_ms);
    }

    pub fn remove_match(&mut self, matched_ms: u64) {
        if let Ok(index) = self.match_times_ms.binary_search(&matched_ms) {
            self.match_times_ms.remove(index);
        }
    }

    pub fn count_outcome(&mut self) {
        self.outcome_count += 1.0 / AVERAGED_PERIOD_COUNT;
    }

    pub fn count_prompt_trade(&mut self) {
        self.prompt_count += 1.0;
    }

    pub fn get_outcome_count(&self) -> usize {
        self.outcome_count as usize
    }

    pub fn apply_decay(&mut self, period_count: f64) {
        self.start_count *= (-period_count / AUCTION_SHARE).exp();
        self.prompt_count *= (-period_count).exp();
        self.outcome_count *= (-period_count / AVERAGED_PERIOD_COUNT).exp();
    }

    /// Returns how many attempts may start before the venue holds more than it completes in a period.
    pub fn count_credits(&self) -> usize {
        let credit_count = BASE_CREDITS as f64 + self.outcome_count + self.prompt_count;
        (credit_count - self.start_count - self.match_times_ms.len() as f64).round() as usize
    }

    /// Returns the matches that have waited for a period at a venue without credit.
    ///
    /// A venue that merely gets more orders than before has no credit either, but none of its matches waits long.
    pub fn count_excess_matches(&self, now_ms: u64, period_ms: u64) -> usize {
        let late_count = self.match_times_ms.partition_point(|matched_ms| matched_ms + period_ms <= now_ms);
        if self.count_credits() == 0 { late_count } else { 0 }
    }
}
