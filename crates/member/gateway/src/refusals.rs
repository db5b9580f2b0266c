//! Excludes a counterparty whose matches keep failing.
//!
//! Only refusals that no other member can cause are counted. A fault can still cause them, by delaying a split or a
//! revocation, but those come in bursts or are few among a member's trades. So a burst counts as one refusal, and trades
//! offset refusals. See `journal/auction-abuse.md`.

use std::hash::Hash;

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
    /// `debt` at the start of the current burst, and what the burst's gravest refusal may add to that.
    initial_debt: u32,
    burst_debt: u32,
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
        self.add_debt(now_ms, key, BURST_DEBT, MAX_DEBT_WITHOUT_TRADE)
    }

    /// Like [`Self::record_refusal`], and also counts the refusal of the same order that this one repeats.
    pub fn record_repeated_refusal(&mut self, now_ms: u64, key: K) -> Option<u64> {
        self.add_debt(now_ms, key, 2 * BURST_DEBT, MAX_DEBT_WITHOUT_TRADE)
    }

    /// Like [`Self::record_refusal`], but with the whole tolerance before the first trade too, since correct dealers sell out.
    pub fn record_shortfall(&mut self, now_ms: u64, key: K) -> Option<u64> {
        self.add_debt(now_ms, key, BURST_DEBT, MAX_DEBT)
    }

    pub fn has_debt(&self, now_ms: u64, key: &K) -> bool {
        self.0
            .get(key)
            .is_some_and(|history| history.debt > 0 && now_ms < history.burst_end_ms + DEBT_LIFETIME_MS)
    }

    fn add_debt(&mut self, now_ms: u64, key: K, debt: u32, max_debt_without_trade: u32) -> Option<u64> {
        let (history, mut exclusion_ms) = (self.0.entry(key).or_default(), None);
        if now_ms >= history.burst_end_ms + DEBT_LIFETIME_MS {
            history.debt = 0;
        }
        if now_ms >= history.burst_end_ms {
            let max_debt = if history.has_traded { MAX_DEBT } else { max_debt_without_trade };
            exclusion_ms = (history.debt.checked_sub(max_debt))
                .map(|excess| MIN_EXCLUSION_MS << MAX_DOUBLING_COUNT.min(excess / BURST_DEBT));
            history.exclusion_end_ms = history.exclusion_end_ms.max(now_ms + exclusion_ms.unwrap_or(0));
            (history.initial_debt, history.burst_debt) = (history.debt, 0);
            history.burst_end_ms = now_ms + BURST_MS;
        }
        history.burst_debt = history.burst_debt.max(debt);
        history.debt = (history.initial_debt + history.burst_debt).min(history.debt + debt);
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
