//! The limit price that each line of an order signs, within the member's own controls.

use vireo_market::Market;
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
    let compute_numbered = |(line, line_number): (_, usize)| {
        compute_limit(market, controls, order, line)
            .map_err(|error| ApiError { message: format!("line {line_number}: {}", error.message), ..error })
    };
    order.lines.iter().zip(1..).map(compute_numbered).collect()
}

fn compute_limit(
    market: &Market,
    controls: &DealerLimits,
    order: &NewOrder,
    line: &NewOrderLine,
) -> Result<u64, ApiError> {
    let id = &line.instrument;
    let create_refusal =
        |cause| ApiError::new(ErrorCode::Refused, format!("{cause} in the member's controls for {id}"));
    let bounds = match controls.instruments.get(id) {
        None if controls.is_restricted_to_instruments => return Err(create_refusal("there is no entry")),
        bounds => bounds.copied().unwrap_or_default(),
    };
    if let Some(max_quantity) = bounds.max_quantity {
        let equal_lines = order.lines.iter().filter(|other| other.instrument == *id);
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
