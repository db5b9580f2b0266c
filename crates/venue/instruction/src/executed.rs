//! The trades that the ledger has executed, by which a member recognizes a batch that arrives late or again.

use std::collections::{BTreeSet, VecDeque};

use vireo_crypto::Digest;

const MAX_APPLIED_TRADES: usize = 16_384;
/// Above the number of trades that a decision member keeps for sending again.
const MAX_REFUSED_TRADES: usize = 65_536;

/// Refused trades have their own bound. One that is submitted again can succeed, at a time that its client chooses, so
/// the flow of applied trades must not displace it.
#[derive(Default)]
pub struct ExecutedTrades {
    digests: BTreeSet<Digest>,
    /// Oldest first.
    applied: VecDeque<Digest>,
    refused: VecDeque<Digest>,
}

impl ExecutedTrades {
    pub fn contains(&self, trade_digest: &Digest) -> bool {
        self.digests.contains(trade_digest)
    }

    pub fn insert(&mut self, trade_digest: Digest, is_refused: bool) {
        let (queue, max_length) = if is_refused {
            (&mut self.refused, MAX_REFUSED_TRADES)
        } else {
            (&mut self.applied, MAX_APPLIED_TRADES)
        };
        if self.digests.insert(trade_digest) {
            queue.push_back(trade_digest);
        }
        if queue.len() > max_length
            && let Some(oldest) = queue.pop_front()
        {
            self.digests.remove(&oldest);
        }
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
