//! Keeps a market change between a trade's booking and its settlement from moving a coupon to the other party.
//!
//! A coupon follows the notes at its record time, and the amounts of an obligation are fixed. The operators see no value
//! date, so only the parties' gateways can compare the two. See `journal/bug-netted-coupon-moved.md`.

use vireo_market::{Date, Instrument, Market};
use vireo_wallet::BookedObligation;

/// Returns whether a settlement of `booked` on `business_date`, or on a later `due_date`, must be refused.
///
/// One that would have been right on its due date goes on after a record time, and its seller then owes the coupon.
pub(super) fn is_coupon_changed(
    market: &Market,
    booked: &BookedObligation,
    due_date: Date,
    business_date: Date,
) -> bool {
    let is_right_on = |delivery_date| {
        booked.obligation.lines.iter().zip(booked.lines.iter().flatten()).all(|(legs, line)| {
            let amounts = line.amounts;
            let is_priced_under = |terms: &Instrument| {
                terms.compute_cash(amounts.quantity, amounts.price, amounts.settlement_date)
                    == Ok(amounts.cash)
            };
            market.get_instrument_by_assets(&legs.assets).is_none_or(|instrument| {
                market.are_coupons_as_priced(
                    instrument,
                    (amounts.settlement_date, delivery_date),
                    is_priced_under,
                )
            })
        })
    };
    !is_right_on(due_date) && !is_right_on(due_date.max(business_date))
}
