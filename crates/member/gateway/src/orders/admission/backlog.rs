//! One venue's matches that have yet to reach the ledger.

use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Backlog {
    /// Oldest first.
    match_times_ms: VecDeque<u64>,
    /// A moving sum of the venue's outcomes within a period.
    pub outcome_count: f64,
}

impl Backlog {
    pub fn add_match(&mut self, now_ms: u64) {
        self.match_times_ms.push_back(now_ms);
    }

    pub fn remove_match(&mut self, matched_ms: u64) {
        if let Ok(index) = self.match_times_ms.binary_search(&matched_ms) {
            self.match_times_ms.remove(index);
        }
    }

    pub fn count_matches(&self) -> usize {
        self.match_times_ms.len()
    }

    /// Returns the matches that have waited for a period, if the venue holds more than it completes in one.
    ///
    /// A venue that merely gets more orders than before also holds that many, but none of its matches waits long.
    pub fn count_excess_matches(&self, now_ms: u64, period_ms: u64) -> usize {
        match self.match_times_ms.len() as f64 > self.outcome_count {
            true => self.count_old_matches(now_ms, period_ms),
            false => 0,
        }
    }

    pub fn count_old_matches(&self, now_ms: u64, min_age_ms: u64) -> usize {
        self.match_times_ms.partition_point(|matched_ms| matched_ms + min_age_ms <= now_ms)
    }
}
