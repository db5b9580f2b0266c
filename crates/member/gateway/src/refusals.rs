//! Excludes a client, or a decision node for one client, whose matches with a hosted dealer keep failing.
//!
//! A fault can cause such refusals, but those come in bursts or are few among a member's trades. So a burst counts as
//! one refusal, and trades offset refusals. See `journal/auction-abuse.md` and `journal/suspicion.md`.

use std::{cmp::Reverse, hash::Hash};

use foldhash::HashMap;
use vireo_market::timing::BURST_MS;

/// What a burst adds to an account's debt. Each trade subtracts one.
const BURST_DEBT: u32 = 4;
/// A burst that starts at this debt excludes the account.
const MAX_DEBT: u32 = 5 * BURST_DEBT;
/// The same for an account that has not traded since this gateway started.
const MAX_DEBT_WITHOUT_TRADE: u32 = 2 * BURST_DEBT;
/// An exclusion doubles with each further [`BURST_DEBT`], up to 32 minutes.
const MIN_EXCLUSION_MS: u64 = 30_000;
const MAX_DOUBLING_COUNT: u32 = 6;
/// The debt is dropped after this time without a refusal.
const DEBT_LIFETIME_MS: u64 = 3_600_000;

#[derive(Default)]
struct AccountHistory {
    has_traded: bool,
    debt: u32,
    /// `debt` at the start of the current burst.
    initial_debt: u32,
    burst_end_ms: u64,
    exclusion_end_ms: u64,
}

/// `K` names a counterparty, which is a member, so the market's size bounds the entries.
pub(crate) struct RefusalHistory<K>(HashMap<K, AccountHistory>);

impl<K> Default for RefusalHistory<K> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<K: Eq + Hash> RefusalHistory<K> {
    pub fn is_excluded(&self, now_ms: u64, key: &K) -> bool {
        self.0.get(key).is_some_and(|history| now_ms < history.exclusion_end_ms)
    }

    /// Ends the exclusions of `keys`, except the `count` that end last. Their debts remain.
    pub fn retain_longest_exclusions(&mut self, keys: impl IntoIterator<Item = K>, count: usize) {
        let mut keys = Vec::from_iter(keys);
        keys.sort_by_key(|key| Reverse(self.0.get(key).map(|history| history.exclusion_end_ms)));
        for key in keys.into_iter().skip(count) {
            self.0.entry(key).and_modify(|history| history.exclusion_end_ms = 0);
        }
    }

    pub fn record_trade(&mut self, key: K) {
        let history = self.0.entry(key).or_default();
        if !history.has_traded && history.debt <= MAX_DEBT {
            // Only `MAX_DEBT_WITHOUT_TRADE` can have caused an exclusion, and it no longer applies.
            history.exclusion_end_ms = 0;
        }
        (history.has_traded, history.debt) = (true, history.debt.saturating_sub(1));
    }

    /// Returns the duration of the exclusion that this refusal starts, if it starts one.
    pub fn record_refusal(&mut self, now_ms: u64, key: K) -> Option<u64> {
        let (history, mut exclusion_ms) = (self.0.entry(key).or_default(), None);
        if now_ms >= history.burst_end_ms + DEBT_LIFETIME_MS {
            history.debt = 0;
        }
        if now_ms >= history.burst_end_ms {
            let max_debt = if history.has_traded { MAX_DEBT } else { MAX_DEBT_WITHOUT_TRADE };
            exclusion_ms = (history.debt.checked_sub(max_debt))
                .map(|excess| MIN_EXCLUSION_MS << MAX_DOUBLING_COUNT.min(excess / BURST_DEBT));
            history.exclusion_end_ms = history.exclusion_end_ms.max(now_ms + exclusion_ms.unwrap_or(0));
            history.initial_debt = history.debt;
            history.burst_end_ms = now_ms + BURST_MS;
        }
        history.debt = history.debt.min(history.initial_debt) + BURST_DEBT;
        exclusion_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether an account is ever excluded in ten minutes in which every `period`-th match is refused.
    fn is_ever_excluded(interval_ms: usize, period: u64) -> bool {
        let mut history = RefusalHistory::default();
        (0..600_000).step_by(interval_ms).zip(1u64..).any(|(now_ms, number)| {
            if number.is_multiple_of(period) {
                history.record_refusal(now_ms, ());
            } else {
                history.record_trade(());
            }
            history.is_excluded(now_ms, &())
        })
    }

    #[test]
    fn tolerate_the_same_share_of_refusals_at_every_rate() {
        for interval_ms in [1, 100, 5_000] {
            assert_eq!(
                [2, 6].map(|period| is_ever_excluded(interval_ms, period)),
                [true, false],
                "{interval_ms}"
            );
        }
    }

    #[test]
    fn end_an_exclusion_at_the_first_trade_only_within_max_debt() {
        for (burst_count, is_exclusion_expected) in [(3, false), (5, false), (6, true)] {
            let (mut history, now_ms) = (RefusalHistory::default(), burst_count * BURST_MS);
            (1..=burst_count).for_each(|number| _ = history.record_refusal(number * BURST_MS, ()));
            assert!(history.is_excluded(now_ms, &()));

            history.record_trade(());

            assert_eq!(history.is_excluded(now_ms, &()), is_exclusion_expected, "{burst_count}");
        }
    }

    #[test]
    fn count_a_burst_once_and_double_each_exclusion() {
        let mut history = RefusalHistory::default();
        assert!((0..2 * BURST_MS).all(|now_ms| history.record_refusal(now_ms, ()).is_none()));
        let exclusions_ms = [10_000, 40_000, 100_000].map(|now_ms| history.record_refusal(now_ms, ()));
        assert_eq!(exclusions_ms, [30_000, 60_000, 120_000].map(Some));
    }
}
