//! The limits and the ranking that P12 promises. It shares no code with the auction rule.

use vireo_gateway::api::{NewOrder, NewOrderLine};
use vireo_protocol::Side;

use crate::directory::{COLLAR_PERCENT, CURRENCIES, get_listing};

/// Returns the line's own limit price, or else the edge of its instrument's collar.
fn compute_limit(line: &NewOrderLine) -> u64 {
    let percent = if line.side == Side::Buy { 100 + COLLAR_PERCENT } else { 100 - COLLAR_PERCENT };
    line.limit_price.unwrap_or(get_listing(line.instrument.as_str()).reference_price / 100 * percent)
}

pub fn is_within_limits(order: &NewOrder, prices: &[u64]) -> bool {
    order.lines.iter().zip(prices).all(|(line, &price)| match line.side {
        Side::Buy => price <= compute_limit(line),
        Side::Sell => price >= compute_limit(line),
    })
}

/// Returns the value of the net cash that the client pays at `prices`. Accrued interest is equal for all quotes.
pub fn compute_cost(order: &NewOrder, prices: &[u64]) -> f64 {
    let compute_line_cost = |(line, &price): (&NewOrderLine, &u64)| {
        let code = get_listing(line.instrument.as_str()).currency;
        let currency =
            CURRENCIES.iter().find(|currency| currency.code == code).expect("the currency is listed");
        let own_value = order.currency_values.iter().find(|(currency, _)| currency.to_string() == code);
        let scaled_value = own_value.map_or(currency.scaled_value, |(_, value)| value.get_scaled());
        let cost =
            line.quantity as f64 * price as f64 * scaled_value as f64 / currency.minor_unit_count as f64;
        if line.side == Side::Buy { cost } else { -cost }
    };
    order.lines.iter().zip(prices).map(compute_line_cost).sum()
}
