//! The trades that the ledger has executed, by which a member recognizes a batch that arrives late or again.

use std::{
    collections::{HashSet, VecDeque},
    hash::Hash,
};

use vireo_crypto::Digest;

use crate::proposals::push_bounded;

const MAX_APPLIED_TRADES: usize = 16_384;
/// Above the number of trades that a decision member keeps for sending again.
const MAX_REFUSED_TRADES: usize = 65_536;

/// The latest `MAX_LENGTH` distinct items.
pub struct RecentSet<T, const MAX_LENGTH: usize> {
    items: HashSet<T>,
    /// Oldest first.
    queue: VecDeque<T>,
}

impl<T, const MAX_LENGTH: usize> Default for RecentSet<T, MAX_LENGTH> {
    fn default() -> Self {
        Self { items: HashSet::new(), queue: VecDeque::new() }
    }
}

impl<T: Copy + Eq + Hash, const MAX_LENGTH: usize> RecentSet<T, MAX_LENGTH> {
    pub fn contains(&self, item: &T) -> bool {
        self.items.contains(item)
    }

    pub fn insert(&mut self, item: T) {
        if self.items.insert(item)
            && let Some(oldest) = push_bounded(&mut self.queue, item, MAX_LENGTH)
        {
            self.items.remove(&oldest);
        }
    }
}

/// Refused trades have their own bound. One that is submitted again can succeed, at a time that its client chooses, so
/// the flow of applied trades must not displace it.
#[derive(Default)]
pub struct ExecutedTrades {
    applied: RecentSet<Digest, MAX_APPLIED_TRADES>,
    refused: RecentSet<Digest, MAX_REFUSED_TRADES>,
}

impl ExecutedTrades {
    pub fn contains(&self, trade_digest: &Digest) -> bool {
        self.applied.contains(trade_digest) || self.refused.contains(trade_digest)
    }

    pub fn insert(&mut self, trade_digest: Digest, is_refused: bool) {
        if is_refused { self.refused.insert(trade_digest) } else { self.applied.insert(trade_digest) }
    }
}

#[cfg(test)]
mod tests {
    use vireo_crypto::hash;

    use super::*;

    #[test]
    fn remember_a_refused_trade_after_any_number_of_applied_ones() {
        let (mut trades, compute_digest) =
            (ExecutedTrades::default(), |index: usize| hash("vireo/testing", &index));
        (0..2 * MAX_APPLIED_TRADES).for_each(|index| trades.insert(compute_digest(index), index == 0));
        assert_eq!([0, 1].map(|index| trades.contains(&compute_digest(index))), [true, false]);
    }
}
