//! A token bucket for each peer, on a core's own time.

use std::{collections::HashMap, hash::Hash};

const MIN_PRUNED_KEY_COUNT: usize = 1_024;

/// A bucket holds `capacity` tokens, and refills from empty in `period_ms`.
#[derive(Clone, Copy)]
pub struct Budget {
    pub capacity: u64,
    pub period_ms: u64,
}

pub struct Budgets<K> {
    /// When each bucket is full again. A full bucket needs no entry.
    refill_times_ns: HashMap<K, u128>,
    max_key_count: usize,
}

impl<K> Default for Budgets<K> {
    fn default() -> Self {
        Self { refill_times_ns: HashMap::new(), max_key_count: MIN_PRUNED_KEY_COUNT }
    }
}

fn convert_to_ns(time_ms: u64) -> u128 {
    u128::from(time_ms) * 1_000_000
}

impl Budget {
    fn compute_refill_ns(self, token_count: u64) -> u128 {
        convert_to_ns(self.period_ms) * u128::from(token_count) / u128::from(self.capacity.max(1))
    }
}

impl<K: Eq + Hash> Budgets<K> {
    pub fn has_token(&self, now_ms: u64, key: &K, budget: Budget) -> bool {
        self.refill_times_ns.get(key).is_none_or(|refill_ns| {
            refill_ns + budget.compute_refill_ns(1) <= convert_to_ns(now_ms + budget.period_ms)
        })
    }

    /// Takes `token_count` tokens. What the bucket lacks is a debt that later refills pay first.
    pub fn spend_tokens(&mut self, now_ms: u64, key: K, budget: Budget, token_count: u64) {
        let now_ns = convert_to_ns(now_ms);
        if self.refill_times_ns.len() >= self.max_key_count {
            self.refill_times_ns.retain(|_, refill_ns| *refill_ns > now_ns);
            self.max_key_count = MIN_PRUNED_KEY_COUNT.max(2 * self.refill_times_ns.len());
        }
        let refill_ns = self.refill_times_ns.entry(key).or_default();
        *refill_ns = now_ns.max(*refill_ns) + budget.compute_refill_ns(token_count);
    }

    /// Calls [`Self::spend_tokens`] if the bucket has a token, and returns whether it had one.
    pub fn try_spend_tokens(&mut self, now_ms: u64, key: K, budget: Budget, token_count: u64) -> bool {
        let has_token = self.has_token(now_ms, &key, budget);
        if has_token {
            self.spend_tokens(now_ms, key, budget, token_count);
        }
        has_token
    }

    pub fn refill_bucket(&mut self, key: &K) {
        self.refill_times_ns.remove(key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admit_a_burst_and_then_the_refill_rate_for_each_key() {
        let (mut budgets, budget) = (Budgets::default(), Budget { capacity: 10, period_ms: 1_000 });
        let mut count_admitted = |now_ms, key, token_count| {
            (0..100).filter(|_| budgets.try_spend_tokens(now_ms, key, budget, token_count)).count()
        };
        assert_eq!([count_admitted(0, 'a', 1), count_admitted(0, 'b', 30)], [10, 1]);
        assert_eq!([count_admitted(300, 'a', 1), count_admitted(2_000, 'b', 1)], [3, 0]);
        assert_eq!([count_admitted(9_000, 'a', 1), count_admitted(9_000, 'b', 1)], [10, 10]);
    }
}
