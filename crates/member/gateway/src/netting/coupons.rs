//! Finds the coupons that the buyer of a booked trade has paid for.
//!
//! A coupon follows the notes at its record time, and the amounts of an obligation are fixed. The operators see no value
//! date, so only the parties' gateways can compare the two. See `journal/bug-netted-coupon-moved.md`.

use vireo_market::{Date, Instrument, Market, PricedCoupons};
use vireo_protocol::LineAssets;
use vireo_prover::LineAmounts;
use vireo_wallet::BookedObligation;

/// Returns `None` if no delivery of the line from its value date to `last_date` can differ from its price in any coupon.
pub(crate) fn find_priced_coupons<'a>(
    market: &'a Market,
    assets: &LineAssets,
    amounts: LineAmounts,
    last_date: Date,
) -> Option<PricedCoupons<'a>> {
    let is_priced_under = |terms: &Instrument| {
        terms.compute_cash(amounts.quantity, amounts.price, amounts.settlement_date) == Ok(amounts.cash)
    };
    let instrument = market.get_instrument_by_assets(assets)?;
    market.find_priced_coupons(instrument, (amounts.settlement_date, last_date), is_priced_under)
}

/// Returns whether a settlement of `booked` on `business_date`, or on a later `due_date`, would give the buyer a coupon
/// that its price excludes. It then waits for that coupon's record time.
pub(super) fn is_coupon_changed(
    market: &Market,
    booked: &BookedObligation,
    due_date: Date,
    business_date: Date,
) -> bool {
    let delivery_date = due_date.max(business_date);
    booked.obligation.lines.iter().zip(booked.lines.iter().flatten()).any(|(legs, line)| {
        find_priced_coupons(market, &legs.assets, line.amounts, delivery_date)
            .is_some_and(|priced| priced.excludes_attached_coupon(delivery_date))
    })
}
