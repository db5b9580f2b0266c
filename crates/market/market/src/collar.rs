//! Keeps an order without a limit price from trading under the collar of a replaced price publication.

use vireo_protocol::Side;

use crate::{InstrumentId, Market, Order, convert_limit_rate, find_pair_id, invert_side};

impl Market {
    /// Returns whether a limit of `order` is the collar of an earlier publication than this market's.
    pub fn has_outdated_collar(&self, order: &Order) -> bool {
        order.terms.collar_published_unix_ms.is_some_and(|unix_ms| unix_ms < self.get_published_unix_ms())
    }

    /// Returns whether each of `prices` is within this market's collar for its line of `order`.
    pub fn are_within_collars(&self, order: &Order, prices: &[u64]) -> bool {
        let lines = order.get_authorization().lines.iter().zip(&order.request.terms.lines);
        lines.zip(prices).all(|((signed, line), &price)| {
            let side = signed.assets.side;
            self.find_signed_collar_limit(&line.instrument, side).is_some_and(|limit| match side {
                Side::Buy => price <= limit,
                Side::Sell => price >= limit,
            })
        })
    }

    /// A terms amount has the collar of its pair.
    fn find_signed_collar_limit(&self, id: &InstrumentId, side: Side) -> Option<u64> {
        let Some(pair_id) = find_pair_id(id) else { return self.compute_collar_limit(id, side).ok() };
        let pair_side = invert_side(side);
        convert_limit_rate(self.compute_collar_limit(&pair_id, pair_side).ok()?, pair_side)
    }
}
