//! Decodes a Quote. It is signed as a firm price for the whole request, so any other term is refused.

use vireo_gateway::api::{QuoteRequest, RequestedLine};
use vireo_market::{MemberId, invert_side};
use vireo_protocol::Side;

use crate::{
    codec::{Message, UtcTimestamp, tag},
    context::Context,
    instruments::{NO_SYMBOL, format_side, get_dealt_currency},
    settlement::Scope,
    terms::{
        LEG_LINE_TAGS, SINGLE_LINE_TAGS, TermsError, check_number, check_package, check_value,
        create_unsupported_error, create_value_error, decode_counterparties, decode_instrument,
        decode_quantity,
    },
};

/// A package has these terms only in its legs.
const SINGLE_LINE_ONLY_TAGS: [u32; 11] = [
    tag::SECURITY_ID,
    tag::SECURITY_ID_SOURCE,
    tag::PRODUCT,
    tag::COUPON_RATE,
    tag::MATURITY_DATE,
    tag::CURRENCY,
    tag::PRICE_TYPE,
    tag::BID_PX,
    tag::OFFER_PX,
    tag::BID_SIZE,
    tag::OFFER_SIZE,
];

pub(crate) struct NewQuote {
    pub prices: Vec<u64>,
    pub expiry: Option<UtcTimestamp>,
}

pub(crate) fn decode_quote(
    context: &Context,
    dealer: &MemberId,
    request: &QuoteRequest,
    quote: &Message,
) -> Result<NewQuote, TermsError> {
    // The quote must be tradeable.
    check_number(quote, tag::QUOTE_TYPE, &[1])?;
    if decode_counterparties(quote, dealer)?.iter().any(|firm| ![dealer, &request.client].contains(&firm)) {
        return Err(create_unsupported_error(format!("tag 448 must be {dealer} or {}", request.client)));
    }
    let expiry = quote.find_timestamp(tag::VALID_UNTIL_TIME)?;
    let prices = match &request.lines[..] {
        [line] => {
            check_number(quote, tag::NO_LEGS, &[0])?;
            check_value(quote, tag::LEG_SYMBOL, &[])?;
            vec![decode_price(context, request, line, quote, false)?]
        }
        _ => decode_package_prices(context, request, quote)?,
    };
    Ok(NewQuote { prices, expiry })
}

fn decode_package_prices(
    context: &Context,
    request: &QuoteRequest,
    quote: &Message,
) -> Result<Vec<u64>, TermsError> {
    SINGLE_LINE_ONLY_TAGS.into_iter().try_for_each(|tag| check_value(quote, tag, &[]))?;
    check_value(quote, tag::SYMBOL, &[NO_SYMBOL])?;
    check_package(quote)?;
    let instruments = Vec::from_iter(
        request.lines.iter().filter_map(|line| context.market.get_instrument(&line.instrument)),
    );
    Scope { fields: quote, tags: &SINGLE_LINE_TAGS, instruments: &instruments }
        .check_quote(context, request)?;
    let legs = quote.list_entries(tag::NO_LEGS, tag::LEG_SYMBOL)?;
    if legs.len() != request.lines.len() {
        return Err(create_unsupported_error(format!("NoLegs (555) must be {}", request.lines.len())));
    }
    let decode_leg = |(line, leg)| decode_price(context, request, line, leg, true);
    request.lines.iter().zip(&legs).map(decode_leg).collect()
}

/// Returns the dealer's price for the client's side, if `fields` state no other terms than those of `line`.
fn decode_price(
    context: &Context,
    request: &QuoteRequest,
    line: &RequestedLine,
    fields: &Message,
    is_leg: bool,
) -> Result<u64, TermsError> {
    let tags = if is_leg { &LEG_LINE_TAGS } else { &SINGLE_LINE_TAGS };
    let instrument = (context.market.get_instrument(&line.instrument))
        .ok_or_else(|| create_unsupported_error(format!("instrument {} is not listed", line.instrument)))?;
    let pair = context.market.find_listed_pair(&line.instrument);
    let listed_id = &pair.unwrap_or(instrument).id;
    if decode_instrument(context, fields, tags)?.id != *listed_id {
        return Err(create_unsupported_error(format!("the request is for instrument {listed_id}")));
    }
    check_value(fields, tags.currency, &[get_dealt_currency(instrument)])?;
    // An engine that ignores the request's Currency has misread its side and its amount.
    if pair.is_some() && fields.find_text(tags.currency)?.is_none() {
        return Err(create_unsupported_error("tag 15 is required for an amount in the terms currency"));
    }
    Scope { fields, tags, instruments: &[instrument] }.check_quote(context, request)?;
    check_value(fields, tags.side, &[&format_side(line.side).to_string()])?;
    // A bid and an offer are always for the base currency.
    let base_side = if pair.is_some() { invert_side(line.side) } else { line.side };
    let (price_tag, size_tag) = match base_side {
        Side::Buy => (tags.offer_price, tag::OFFER_SIZE),
        Side::Sell => (tags.bid_price, tag::BID_SIZE),
    };
    for tag in [tags.quantity, size_tag] {
        if decode_quantity(fields, tag, instrument)?.is_some_and(|size| size < line.quantity) {
            return Err(create_unsupported_error(format!("tag {tag} must cover the requested quantity")));
        }
    }
    let price = (fields.find_text(price_tag)?)
        .ok_or_else(|| create_unsupported_error(format!("tag {price_tag} is required")))?;
    instrument.parse_price(price).map_err(|error| create_value_error(price_tag, error))
}
