//! What an order is funded with. It depends on no quote, so a dealer can neither raise it nor show through it.

use vireo_market::{DecimalError, InstrumentId, MAX_AMOUNT, Market, convert_rate_to_price, find_pair_id};
use vireo_protocol::{Party, Side, list_input_assets};
use vireo_prover::Funding;
use vireo_wallet::Need;

use crate::api::NewOrder;

/// Returns the lowest encoded price within the collar of a listed or a terms instrument.
fn find_collar_floor(market: &Market, id: &InstrumentId) -> Option<u64> {
    match find_pair_id(id) {
        Some(pair_id) => convert_rate_to_price(market.compute_collar_limit(&pair_id, Side::Buy).ok()?),
        None => market.compute_collar_limit(id, Side::Sell).ok(),
    }
}

/// Returns what a valid `order` needs in order to trade at `prices`.
///
/// A client with less cash signs all that it holds, and trades if that covers the best quote. With less than the cash at
/// the collar's lower bound it gets no auction, unless its own limit is below that bound.
pub(super) fn compute_needs(market: &Market, order: &NewOrder, prices: &[u64]) -> Vec<Need> {
    let mut needs: Vec<Need> = Vec::new();
    for (line, &price) in order.lines.iter().zip(prices) {
        let instrument = market.get_instrument(&line.instrument).expect("the order is valid");
        let assets = market.get_line_assets(&line.instrument, line.side).expect("the order is valid");
        let compute_cash = |price| instrument.compute_cash(line.quantity, price, market.settlement_date);
        let min_price = find_collar_floor(market, &line.instrument).filter(|min_price| *min_price <= price);
        let min_cash = match min_price.map(compute_cash) {
            Some(Ok(cash)) => cash,
            Some(Err(DecimalError::AmountTooLarge)) => MAX_AMOUNT,
            _ => 0,
        };
        let cash = (min_cash, compute_cash(price).unwrap_or(MAX_AMOUNT));
        let (asset, (minimum, amount)) =
            assets.select_leg(Party::Client, (line.quantity, line.quantity), cash);
        match needs.iter_mut().find(|need| need.asset == asset) {
            Some(need) => {
                need.minimum = need.minimum.saturating_add(minimum);
                need.amount = need.amount.saturating_add(amount).min(MAX_AMOUNT);
            }
            None => needs.push(Need { asset, minimum, amount }),
        }
    }
    needs
}

/// Returns whether `funding` pays for a valid `order` at its reference prices, or at `limits` where those are lower.
pub(super) fn is_funded(market: &Market, order: &NewOrder, limits: &[u64], funding: &Funding) -> bool {
    let prices = order.lines.iter().zip(limits).map(|(line, &limit)| {
        market.find_encoded_reference_price(&line.instrument).map_or(limit, |price| limit.min(price))
    });
    let totals: Vec<_> =
        list_input_assets(funding.get_inputs()).into_iter().zip(funding.get_totals()).collect();
    compute_needs(market, order, &prices.collect::<Vec<_>>()).iter().all(|need| {
        totals.iter().any(|(asset, total)| *asset == need.asset && total.value >= need.amount.into())
    })
}
