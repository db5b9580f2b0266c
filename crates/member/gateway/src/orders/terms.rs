//! Validates a new order, and estimates what it must be funded with.

use std::collections::HashMap;

use vireo_crypto::PublicKey;
use vireo_market::{
    InstrumentId, InstrumentKind, MAX_AMOUNT, MAX_REFERENCE_BYTES, Market, MemberId, MemberRole, PRICE_SCALE,
    compute_principal,
};
use vireo_protocol::{
    AssetId, Party, Side, check_count,
    limits::{MAX_LINES_PER_ORDER, MAX_QUOTES_PER_ORDER, MAX_VENUES_PER_ORDER},
};
use vireo_wallet::Need;

use crate::{
    api::{ApiError, ErrorCode, NewOrder, NewOrderLine, NewOrderV1},
    context::{check_id, create_argument_error},
    finished::Fingerprint,
};

/// A buy is funded for a price that is higher than the last one by this fraction of it.
const PRICE_MARGIN_DIVISOR: u64 = 100;
/// The price for which a bond without a last price is funded: 105% of par.
const DEFAULT_BOND_PRICE: u64 = PRICE_SCALE / 100 * 105;
/// The same for a currency pair: two minor units for one, which covers the major pairs.
const DEFAULT_FX_PRICE: u64 = 2 * PRICE_SCALE;

/// Covers every term of `order`. An order without currency values has the fingerprint that log version 3 gave it.
pub(super) fn compute_fingerprint(order: &NewOrder) -> Fingerprint {
    let (terms, mut currency_values) = (NewOrderV1::from(order.clone()), order.currency_values.clone());
    currency_values.sort();
    if currency_values.is_empty() {
        Fingerprint::new(&terms)
    } else {
        Fingerprint::new(&(terms, currency_values))
    }
}

/// Returns the accounts of the dealers that `order` of `client` names and that are not suspended.
pub(super) fn list_open_dealers(
    market: &Market,
    client: &PublicKey,
    order: &NewOrder,
) -> impl Iterator<Item = PublicKey> {
    let named_dealers = order.dealers.iter().filter_map(|id| market.get_member(id));
    let dealers =
        named_dealers.chain(order.dealers.is_empty().then(|| market.list_dealers()).into_iter().flatten());
    dealers
        .filter(|dealer| !dealer.is_suspended)
        .map(|dealer| dealer.address.account)
        .filter(move |account| account != client)
}

pub(super) fn validate_order(
    market: &Market,
    client: Option<&MemberId>,
    order: &NewOrder,
) -> Result<(), ApiError> {
    check_id("order_id", &order.order_id)?;
    let client = (client.and_then(|id| market.get_member(id)).filter(|member| !member.is_suspended))
        .ok_or_else(|| ApiError::new(ErrorCode::Refused, "the member is suspended"))?;
    if let Some(date) = order.settlement_date.filter(|date| *date != market.settlement_date) {
        let expected = market.settlement_date;
        return Err(create_argument_error(format!("settlement_date is {date}, expected {expected}")));
    }
    for (field, count, min, max) in [
        ("reference bytes", order.reference.len(), 0, MAX_REFERENCE_BYTES),
        ("lines", order.lines.len(), 1, MAX_LINES_PER_ORDER),
        ("dealers", order.dealers.len(), 0, MAX_QUOTES_PER_ORDER),
        ("paths", order.path_count.into(), 1, MAX_VENUES_PER_ORDER),
    ] {
        check_count(field, count, min, max).map_err(create_argument_error)?;
    }
    for dealer in &order.dealers {
        if *dealer == client.id
            || market.get_member(dealer).is_none_or(|member| member.role != MemberRole::Dealer)
        {
            return Err(create_argument_error(format!(
                "dealers lists {dealer}, which is not another dealer"
            )));
        }
    }
    match list_open_dealers(market, &client.address.account, order).count() {
        0 => return Err(ApiError::new(ErrorCode::Refused, "every dealer of the order is suspended")),
        count => check_count("dealers", count, 1, MAX_QUOTES_PER_ORDER).map_err(create_argument_error)?,
    }
    for (line, line_number) in order.lines.iter().zip(1..) {
        validate_line(market, line)
            .map_err(|message| create_argument_error(format!("line {line_number}: {message}")))?;
    }
    Ok(())
}

fn validate_line(market: &Market, line: &NewOrderLine) -> Result<(), String> {
    let instrument = (market.get_instrument(&line.instrument))
        .ok_or_else(|| format!("instrument {} is not listed", line.instrument))?;
    instrument.check_tradable(market.settlement_date).map_err(|error| error.to_string())?;
    if !(1..=MAX_AMOUNT).contains(&line.quantity) {
        return Err(format!("quantity must be from 1 to {MAX_AMOUNT} minor units"));
    }
    if line.limit_price == Some(0) {
        return Err("limit_price must be positive".to_owned());
    }
    let accrued = instrument.compute_accrued(line.quantity, market.settlement_date);
    accrued.map(drop).map_err(|error| format!("accrued interest: {error}"))
}

/// The last matched price of each instrument. A wrong one costs a retry or an oversized reservation.
#[derive(Default)]
pub(super) struct LastPrices(HashMap<InstrumentId, u64>);

impl LastPrices {
    pub fn record_prices(&mut self, order: &NewOrder, prices: &[u64]) {
        self.0.extend(order.lines.iter().map(|line| line.instrument.clone()).zip(prices.iter().copied()));
    }

    /// Returns what a valid `order` needs. `required_amounts` is what a venue found its best quote to require.
    ///
    /// A buy's cash is an estimate and not a minimum, so only a venue's verdict makes a buyer unfunded.
    pub fn estimate_needs(
        &self,
        market: &Market,
        order: &NewOrder,
        required_amounts: &[(AssetId, u64)],
    ) -> Vec<Need> {
        let mut needs: Vec<Need> = Vec::new();
        for line in &order.lines {
            let assets = market.get_line_assets(&line.instrument, line.side).expect("the order is valid");
            let (asset, (minimum, amount)) = assets.select_leg(
                Party::Client,
                (line.quantity, line.quantity),
                (0, self.estimate_cash(market, line)),
            );
            match needs.iter_mut().find(|need| need.asset == asset) {
                Some(need) => {
                    need.minimum = need.minimum.saturating_add(minimum);
                    need.amount = need.amount.saturating_add(amount).min(MAX_AMOUNT);
                }
                None => needs.push(Need { asset, minimum, amount }),
            }
        }
        for &(asset, required_amount) in required_amounts {
            if let Some(need) =
                needs.iter_mut().find(|need| need.asset == asset && need.minimum < required_amount)
            {
                need.minimum = required_amount;
                need.amount = add_margin(required_amount).min(MAX_AMOUNT);
            }
        }
        needs
    }

    fn estimate_cash(&self, market: &Market, line: &NewOrderLine) -> u64 {
        let Some(instrument) = market.get_instrument(&line.instrument).filter(|_| line.side == Side::Buy)
        else {
            return 0;
        };
        let price = match (self.0.get(&line.instrument), line.limit_price, &instrument.kind) {
            (Some(&last_price), limit, _) => add_margin(last_price).min(limit.unwrap_or(u64::MAX)),
            (None, Some(limit), _) => limit,
            (None, None, InstrumentKind::Bond(_)) => DEFAULT_BOND_PRICE,
            (None, None, InstrumentKind::Fx { .. }) => DEFAULT_FX_PRICE,
        };
        let accrued = instrument.compute_accrued(line.quantity, market.settlement_date).unwrap_or(0);
        compute_principal(line.quantity, price)
            .unwrap_or(MAX_AMOUNT)
            .saturating_add_signed(accrued)
            .min(MAX_AMOUNT)
    }
}

fn add_margin(value: u64) -> u64 {
    value.saturating_add(value / PRICE_MARGIN_DIVISOR)
}
