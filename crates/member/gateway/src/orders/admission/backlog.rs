//! One venue's matches that have yet to reach the ledger, and the credits that it earns by completing attempts.

use std::collections::VecDeque;

/// The credits of a venue that has completed nothing. Under overload they move the gateways to max-min fair shares.
pub(super) const BASE_CREDITS: f64 = 2.0;
/// A new attempt holds its credit for this share of a period, and again from its match on. Holding it throughout
/// would charge a gateway for its dealers' think time.
pub(super) const AUCTION_SHARE: f64 = 0.25;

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

    pub fn count_outcome(&mut self, averaged_period_count: f64) {
        self.outcome_count += 1.0 / averaged_period_count;
    }

    pub fn count_prompt_trade(&mut self) {
        self.prompt_count += 1.0;
    }

    pub fn get_outcome_count(&self) -> usize {
        self.outcome_count as usize
    }

    pub fn apply_decay(&mut self, decay: &Decay) {
        self.start_count *= decay.start_factor;
        self.prompt_count *= decay.prompt_factor;
        self.outcome_count *= decay.outcome_factor;
    }

    /// Returns what the venue completes in `credit_share` of a period, less what it holds. It can be negative.
    pub fn count_credits(&self, credit_share: f64) -> f64 {
        BASE_CREDITS + credit_share * self.outcome_count + self.prompt_count
            - self.start_count
            - self.match_times_ms.len() as f64
    }

    /// Returns the matches that have waited for a period at a venue without credit.
    ///
    /// A venue that merely gets more orders than before has no credit either, but none of its matches waits long.
    pub fn count_excess_matches(&self, now_ms: u64, period_ms: u64) -> usize {
        match self.count_credits(1.0) < 1.0 {
            true => self.count_old_matches(now_ms, period_ms),
            false => 0,
        }
    }

    pub fn count_old_matches(&self, now_ms: u64, min_age_ms: u64) -> usize {
        self.match_times_ms.partition_point(|matched_ms| matched_ms + min_age_ms <= now_ms)
    }
}

/// The factors by which the moving sums fall in some interval.
pub(super) struct Decay {
    start_factor: f64,
    prompt_factor: f64,
    outcome_factor: f64,
}

impl Decay {
    pub fn new(period_count: f64, averaged_period_count: f64) -> Self {
        let [start_factor, prompt_factor, outcome_factor] = [AUCTION_SHARE, 1.0, averaged_period_count]
            .map(|time_constant| (-period_count / time_constant).exp());
        Self { start_factor, prompt_factor, outcome_factor }
    }
}
