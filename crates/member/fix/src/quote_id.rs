//! The QuoteID of a price that a client may accept. It holds the quote's terms, so the acceptor stores no quote.
//!
//! It needs no secret: an order with a forged QuoteID is an ordinary limit order to one dealer.

use vireo_crypto::hash;
use vireo_gateway::api::NewOrder;
use vireo_market::{Date, MemberId};

use crate::{
    codec::{UtcTimestamp, tag},
    context::Context,
    order_entry::STALE_RECEIPT_TIME_MS,
    terms::{TermsError, create_value_error},
};

/// `order` is the one that accepts the quote.
pub(crate) fn format_quote_id(
    dealer: &MemberId,
    order: &NewOrder,
    date: Date,
    expiry: UtcTimestamp,
) -> String {
    let digest = hash("vireo/fix-quote-id", &(&order.order_id, &order.dealers, &order.lines, date, expiry));
    format!("{}-{}-{dealer}", &digest.to_string()[..16], expiry.0)
}

/// Returns `order` for the dealer of `quote_id`, if it has that quote's terms. It is stale if the quote has expired.
pub(crate) fn apply_quote_id(
    context: &Context,
    mut order: NewOrder,
    quote_id: &str,
) -> Result<NewOrder, TermsError> {
    let create_error = || {
        create_value_error(tag::QUOTE_ID, "no quote has this id with the order's ClOrdID, terms and price")
    };
    let (expiry_ms, dealer): (u64, MemberId) =
        (quote_id.split_once('-').and_then(|(_, suffix)| suffix.split_once('-')))
            .and_then(|(expiry_ms, dealer)| expiry_ms.parse().ok().zip(dealer.parse().ok()))
            .ok_or_else(create_error)?;
    if order.dealers.is_empty() {
        order.dealers.push(dealer.clone());
    }
    if expiry_ms <= context.get_market_time().0 {
        (order.received_unix_ms, order.lifetime_ms) = (Some(STALE_RECEIPT_TIME_MS), None);
    }
    // An earlier business date passes, so that the gateway recognizes a repeated order. It refuses a new one.
    let earlier_dates = context.market.history.rolls.iter().rev().map(|roll| roll.previous_date);
    let date = (std::iter::once(context.market.settlement_date).chain(earlier_dates))
        .filter(|date| order.settlement_date.is_none_or(|stated| stated == *date))
        .find(|date| format_quote_id(&dealer, &order, *date, UtcTimestamp(expiry_ms)) == quote_id)
        .ok_or_else(create_error)?;
    Ok(NewOrder { settlement_date: Some(date), ..order })
}
