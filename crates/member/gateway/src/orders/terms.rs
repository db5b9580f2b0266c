//! Validates an order against the market.

use vireo_crypto::PublicKey;
use vireo_market::{
    Date, Instrument, InstrumentId, MAX_AMOUNT, MAX_COLLAR_DAYS, MAX_REFERENCE_BYTES, Market, MemberId,
    MemberRole,
};
use vireo_protocol::{
    Configuration, check_count,
    limits::{MAX_LINES_PER_ORDER, MAX_QUOTES_PER_ORDER, MAX_VENUES_PER_ORDER},
};

use super::limits::compute_limits;
use crate::{
    accounts::{Account, AccountIndex},
    api::{
        ApiError, DealerLimits, ErrorCode, MAX_LIFETIME_MS, MIN_LIFETIME_MARGIN_MS, NewOrder, NewOrderLine,
        OrderMode,
    },
    context::{Context, check_id, create_argument_error},
    ids::check_new_id,
    venue_lists::check_path_count,
};

/// Returns the accounts of the dealers that `order` of `client` names and that are neither suspended nor frozen.
pub(super) fn list_open_dealers(
    configuration: &Configuration,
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
        .filter(move |account| account != client && !configuration.get_accounts().is_frozen(account))
}

/// Returns whether the bond `id` has another coupon rate or maturity date in `market` than in `previous_listing`.
pub fn is_bond_corrected(previous_listing: Option<&Instrument>, market: &Market, id: &InstrumentId) -> bool {
    let find_terms = |listing: Option<&Instrument>| {
        listing?.get_bond_terms().map(|bond| (bond.coupon_percent, bond.maturity_date))
    };
    find_terms(previous_listing) != find_terms(market.get_instrument(id))
}

/// Returns the date for which an attempt at `order` would now trade. It ignores lines in unlisted instruments.
pub fn resolve_date(market: &Market, order: &NewOrder) -> Result<Date, ApiError> {
    let expected = market.settlement_date;
    match (order.mode, order.settlement_date) {
        (OrderMode::Netted(tenor), date) => {
            let instruments = order.lines.iter().filter_map(|line| market.get_instrument(&line.instrument));
            market
                .resolve_value_date(&Vec::from_iter(instruments), tenor, date)
                .map_err(create_argument_error)
        }
        (_, Some(date)) if date != expected => {
            let hint = if date > expected { "; only a netted order can state a later date" } else { "" };
            Err(create_argument_error(format!("settlement_date is {date}, expected {expected}{hint}")))
        }
        _ => Ok(expected),
    }
}

/// Returns the limit that each line of `order` signs, if the order is valid for a hosted account.
pub(super) fn validate_hosted_order(
    context: &Context,
    account: AccountIndex,
    order: &NewOrder,
) -> Result<Vec<u64>, ApiError> {
    let Account { member, controls, .. } = &context.accounts[account];
    let client = member.as_ref().expect("only members have orders");
    let limits = validate_terms(&context.configuration, &context.market, client, &controls.limits, order)?;
    check_path_count(context, account, order.path_count).map(|()| limits)
}

/// Returns the limit that each line of `order` signs, if `client` may send it as a new order under its own `controls`.
pub fn validate_order(
    configuration: &Configuration,
    market: &Market,
    client: &MemberId,
    controls: &DealerLimits,
    order: &NewOrder,
) -> Result<Vec<u64>, ApiError> {
    check_new_id("order_id", &order.order_id)?;
    validate_terms(configuration, market, client, controls, order)
}

/// Like [`validate_order`], and also accepts an id that only an earlier release took.
fn validate_terms(
    configuration: &Configuration,
    market: &Market,
    client: &MemberId,
    controls: &DealerLimits,
    order: &NewOrder,
) -> Result<Vec<u64>, ApiError> {
    check_id("order_id", &order.order_id)?;
    if !configuration.get_rules().allows_date_bounds() {
        let message = "the network is under ledger rules 1, and takes no order until its operators submit \
                       `vireo change propose adopt-rules`";
        return Err(ApiError::new(ErrorCode::Refused, message));
    }
    let client = (market.get_member(client).filter(|member| !member.is_suspended))
        .ok_or_else(|| ApiError::new(ErrorCode::Refused, "the member is suspended"))?;
    if configuration.get_accounts().is_frozen(&client.address.account) {
        return Err(ApiError::new(ErrorCode::Refused, "the member is frozen"));
    }
    if order.mode.is_netted() && !configuration.get_rules().allows_netting() {
        let message = "the network takes no netted order until its operators adopt ledger rules 4";
        return Err(ApiError::new(ErrorCode::Refused, message));
    }
    let date = resolve_date(market, order)?;
    let min_lifetime_ms = market.quote_timeout_ms + MIN_LIFETIME_MARGIN_MS;
    if let Some(lifetime_ms) =
        order.lifetime_ms.filter(|value| !(min_lifetime_ms..=MAX_LIFETIME_MS).contains(value))
    {
        return Err(create_argument_error(format!(
            "lifetime_ms must be from {min_lifetime_ms} to {MAX_LIFETIME_MS}, got {lifetime_ms}"
        )));
    }
    for (field, count, min, max) in [
        ("reference bytes", order.reference.len(), 0, MAX_REFERENCE_BYTES),
        ("lines", order.lines.len(), 1, MAX_LINES_PER_ORDER),
        ("dealers", order.dealers.len(), 0, MAX_QUOTES_PER_ORDER),
        ("currency_values", order.currency_values.len(), 0, 2 * MAX_LINES_PER_ORDER),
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
    match list_open_dealers(configuration, market, &client.address.account, order).count() {
        0 => {
            return Err(ApiError::new(
                ErrorCode::Refused,
                "every dealer of the order is suspended or frozen",
            ));
        }
        count => check_count("dealers", count, 1, configuration.get_rules().get_max_quote_count())
            .map_err(create_argument_error)?,
    }
    for (line, line_number) in order.lines.iter().zip(1..) {
        validate_line(market, line, order.lines.len(), date)
            .map_err(|message| create_argument_error(format!("line {line_number}: {message}")))?;
    }
    validate_currency_values(market, order)?;
    compute_limits(market, controls, order)
}

fn validate_line(market: &Market, line: &NewOrderLine, line_count: usize, date: Date) -> Result<(), String> {
    let instrument = (market.get_instrument(&line.instrument))
        .ok_or_else(|| format!("instrument {} is not listed", line.instrument))?;
    market.check_tradable(instrument, date).map_err(|error| error.to_string())?;
    if !(1..=MAX_AMOUNT).contains(&line.quantity) {
        return Err(format!("quantity must be from 1 to {MAX_AMOUNT} minor units"));
    }
    instrument.check_denomination(line.quantity).map_err(|error| error.to_string())?;
    instrument.check_terms_amount(line.quantity, line_count).map_err(|error| error.to_string())?;
    if line.limit_price == Some(0) {
        return Err("limit_price must be positive".to_owned());
    }
    if line.limit_price.is_none() && market.settlement_date.count_days_until(date) > MAX_COLLAR_DAYS {
        return Err(format!(
            "settlement_date {date} is more than {MAX_COLLAR_DAYS} days away, so the line needs a limit_price"
        ));
    }
    let accrued = instrument.compute_accrued(line.quantity, date);
    accrued.map(drop).map_err(|error| format!("accrued interest: {error}"))
}

/// `order` must have valid lines.
fn validate_currency_values(market: &Market, order: &NewOrder) -> Result<(), ApiError> {
    let values = &order.currency_values;
    for (index, (currency, _)) in values.iter().enumerate() {
        if values[..index].iter().any(|(other, _)| other == currency) {
            return Err(create_argument_error(format!("currency_values lists {currency} twice")));
        }
    }
    let instruments = order.lines.iter().filter_map(|line| market.get_instrument(&line.instrument));
    let currencies: Vec<_> = instruments.map(|instrument| instrument.currency).collect();
    market.list_currency_values(&currencies, values).map(drop).map_err(create_argument_error)
}
