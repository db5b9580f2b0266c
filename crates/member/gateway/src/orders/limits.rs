//! The limit price that each line of an order signs, within the member's own controls.

use vireo_market::{
    InstrumentId, MAX_AMOUNT, Market, RequestLine, compute_principal, convert_limit_rate,
    convert_price_to_rate, find_pair_id, invert_side,
};
use vireo_protocol::Side;

use crate::{
    api::{ApiError, DealerLimits, ErrorCode, NewOrder, NewOrderLine},
    context::create_argument_error,
};

/// Returns each line's own limit or else its collar, unless the order breaks one of `controls`.
pub(super) fn compute_limits(
    market: &Market,
    controls: &DealerLimits,
    order: &NewOrder,
) -> Result<Vec<u64>, ApiError> {
    let compute_numbered = |(line, line_number): (&NewOrderLine, usize)| {
        match find_pair_id(&line.instrument) {
            Some(pair_id) => compute_terms_limit(market, controls, pair_id, line),
            None => compute_limit(market, controls, &order.lines, line),
        }
        .map_err(|error| ApiError { message: format!("line {line_number}: {}", error.message), ..error })
    };
    order.lines.iter().zip(1..).map(compute_numbered).collect()
}

/// Applies the pair's collar and controls to a terms amount, which is its order's only line. `max_quantity` bounds the
/// larger of its base amounts at the limit and at the reference price.
fn compute_terms_limit(
    market: &Market,
    controls: &DealerLimits,
    pair_id: InstrumentId,
    line: &NewOrderLine,
) -> Result<u64, ApiError> {
    let reference_price = market.find_encoded_reference_price(&line.instrument).ok_or_else(|| {
        create_argument_error(format!("a terms amount needs a reference_price for instrument {pair_id}"))
    })?;
    let (side, limit_price) = (invert_side(line.side), line.limit_price.map(convert_price_to_rate));
    let request_line =
        RequestLine { instrument: line.instrument.clone(), quantity: line.quantity, accrued: 0 };
    if line.limit_price.is_some_and(|price| request_line.compute_signed_price(price).is_none()) {
        return Err(create_argument_error(
            "limit_price stands for no rate at which the terms amount can trade",
        ));
    }
    let compute_limit_at = |price| {
        let quantity = compute_principal(line.quantity, price).unwrap_or(MAX_AMOUNT);
        let lines = [NewOrderLine { instrument: pair_id.clone(), side, quantity, limit_price }];
        convert_limit_rate(compute_limit(market, controls, &lines, &lines[0])?, side).ok_or_else(|| {
            create_argument_error("limit_price is outside the range of rates for a terms amount")
        })
    };
    compute_limit_at(compute_limit_at(reference_price)?)
}

fn compute_limit(
    market: &Market,
    controls: &DealerLimits,
    lines: &[NewOrderLine],
    line: &NewOrderLine,
) -> Result<u64, ApiError> {
    let id = &line.instrument;
    let create_refusal =
        |cause| ApiError::new(ErrorCode::Refused, format!("{cause} in the member's controls for {id}"));
    let bounds = match controls.find_bounds(market, id) {
        None if controls.is_restricted_to_instruments => return Err(create_refusal("there is no entry")),
        bounds => bounds.copied().unwrap_or_default(),
    };
    if let Some(max_quantity) = bounds.max_quantity {
        let equal_lines = lines.iter().filter(|other| other.instrument == *id);
        if equal_lines.map(|other| u128::from(other.quantity)).sum::<u128>() > max_quantity.into() {
            return Err(create_refusal("the quantity is above max_quantity"));
        }
    }
    let limit = (line.limit_price.map_or_else(|| market.compute_collar_limit(id, line.side), Ok))
        .map_err(create_argument_error)?;
    let (bounded_limit, cause) = match line.side {
        Side::Buy => (limit.min(bounds.max_price.unwrap_or(u64::MAX)), "limit_price is above max_price"),
        Side::Sell => (limit.max(bounds.min_price.unwrap_or(0)), "limit_price is below min_price"),
    };
    if line.limit_price.is_some_and(|own_limit| own_limit != bounded_limit) {
        return Err(create_refusal(cause));
    }
    Ok(bounded_limit)
}
