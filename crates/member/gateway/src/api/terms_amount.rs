//! Shows a trade for an FX terms amount in the convention of its listed pair.

use vireo_market::{convert_price_to_rate, find_pair_id, invert_side};

use super::{ObligationLine, TradeLine};

impl TradeLine {
    /// Returns the line of a terms instrument as the same exchange in its pair, and any other line unchanged.
    pub fn convert_to_listed(&self) -> Self {
        let Some(instrument) = find_pair_id(&self.instrument) else { return self.clone() };
        Self {
            instrument,
            side: invert_side(self.side),
            quantity: self.cash,
            price: convert_price_to_rate(self.price),
            principal: self.quantity,
            cash: self.quantity,
            ..*self
        }
    }
}

impl ObligationLine {
    /// Like [`TradeLine::convert_to_listed`].
    pub fn convert_to_listed(&self) -> Self {
        let Some(instrument) = find_pair_id(&self.instrument) else { return self.clone() };
        let (side, price) = (invert_side(self.side), convert_price_to_rate(self.price));
        Self { instrument, side, quantity: self.cash, price, cash: self.quantity }
    }
}
