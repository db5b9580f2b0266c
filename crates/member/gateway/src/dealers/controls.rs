//! Sets and enforces a member's [`Controls`], whichever front end its calls come through.

use std::collections::BTreeSet;

use vireo_market::{
    InstrumentId, MAX_AMOUNT, Market, RequestLine, compute_principal, convert_price_to_rate, find_pair_id,
};

use super::{Dealers, quote_state::Stage};
use crate::{
    accounts::AccountIndex,
    api::{ApiError, Controls, DealerLimits, DeclineReason, InstrumentLimits, MIN_QUOTE_MARGIN_MS, Setting},
    context::{CallResult, Caller, Context, create_argument_error},
};

pub(super) fn check_lifetime(market: &Market, field: &str, lifetime_ms: Option<u64>) -> Result<(), ApiError> {
    let min_ms = market.quote_timeout_ms + MIN_QUOTE_MARGIN_MS;
    match lifetime_ms {
        Some(lifetime_ms) if lifetime_ms < min_ms => {
            Err(create_argument_error(format!("{field} must be at least {min_ms}, got {lifetime_ms}")))
        }
        _ => Ok(()),
    }
}

fn validate_limits(market: &Market, limits: &DealerLimits) -> Result<(), ApiError> {
    check_lifetime(market, "quote_lifetime_ms", limits.quote_lifetime_ms)?;
    let percent = limits.max_client_reserved_percent;
    if percent > 100 {
        return Err(create_argument_error(format!(
            "max_client_reserved_percent must be from 0 to 100, got {percent}"
        )));
    }
    if limits.max_client_unfilled_requests == 0 {
        return Err(create_argument_error("max_client_unfilled_requests must be at least 1, got 0"));
    }
    for (id, InstrumentLimits { min_price, max_price, .. }) in &limits.instruments {
        if market.get_instrument(id).is_none() {
            return Err(create_argument_error(format!("instrument {id} is not listed")));
        }
        if min_price.zip(*max_price).is_some_and(|(min_price, max_price)| min_price > max_price) {
            return Err(create_argument_error(format!(
                "min_price of instrument {id} is above its max_price"
            )));
        }
    }
    Ok(())
}

impl DealerLimits {
    /// Returns the entry of instrument `id`, or else that of an earlier listing of the same pair.
    pub(crate) fn find_bounds(&self, market: &Market, id: &InstrumentId) -> Option<&InstrumentLimits> {
        self.instruments.get(id).or_else(|| self.instruments.get(market.find_inverted_id(id)?))
    }
}

/// Returns the first limit that a quote of `prices` for `lines` breaks.
pub(super) fn find_broken_limit(
    market: &Market,
    limits: &DealerLimits,
    lines: &[RequestLine],
    prices: &[u64],
) -> Option<DeclineReason> {
    // A terms amount is its request's only line. The pair's limits apply to the rate and to the base amount at it.
    if let ([line], &[price]) = (lines, prices)
        && let Some(instrument) = find_pair_id(&line.instrument)
    {
        let quantity = compute_principal(line.quantity, price).unwrap_or(MAX_AMOUNT);
        let pair_line = RequestLine { instrument, quantity, accrued: 0 };
        return find_broken_limit(market, limits, &[pair_line], &[convert_price_to_rate(price)]);
    }
    lines.iter().zip(prices).find_map(|(line, price)| {
        let Some(bounds) = limits.find_bounds(market, &line.instrument) else {
            return limits.is_restricted_to_instruments.then_some(DeclineReason::SizeLimit);
        };
        let equal_lines = lines.iter().filter(|other| other.instrument == line.instrument);
        let quantity: u128 = equal_lines.map(|other| u128::from(other.quantity)).sum();
        if bounds.max_quantity.is_some_and(|max_quantity| quantity > max_quantity.into()) {
            return Some(DeclineReason::SizeLimit);
        }
        let band = bounds.min_price.unwrap_or(0)..=bounds.max_price.unwrap_or(u64::MAX);
        (!band.contains(price)).then_some(DeclineReason::PriceBand)
    })
}

/// Replies once every change so far is synced, so that no caller sees controls that a crash could undo.
pub(crate) fn get_controls(context: &mut Context, caller: Caller, account: AccountIndex) -> CallResult {
    context.report_controls(caller, account);
    Ok(None)
}

fn update_controls(
    context: &mut Context,
    caller: Caller,
    account: AccountIndex,
    setting: Setting,
    update: impl FnOnce(&mut Controls),
) -> CallResult {
    update(&mut context.accounts[account].controls);
    context.save_controls(account, setting);
    get_controls(context, caller, account)
}

pub(crate) fn set_limits(
    context: &mut Context,
    caller: Caller,
    account: AccountIndex,
    limits: DealerLimits,
) -> CallResult {
    validate_limits(&context.market, &limits)?;
    update_controls(context, caller, account, Setting::Limits, |controls| controls.limits = limits)
}

impl Dealers {
    pub fn set_kill_switch(
        &mut self,
        context: &mut Context,
        caller: Caller,
        dealer: AccountIndex,
        is_on: bool,
    ) -> CallResult {
        if is_on && !context.accounts[dealer].controls.is_kill_switch_on {
            self.decline_open_requests(context, dealer);
        }
        update_controls(context, caller, dealer, Setting::KillSwitch, |controls| {
            controls.is_kill_switch_on = is_on
        })
    }

    /// Returns the dealers that may yet fund an award of a venue that their lists exclude, since it has their quote.
    pub fn list_dealers_bound_to_excluded_venues(&self, context: &Context) -> BTreeSet<AccountIndex> {
        let keys = self.quotes.list_keys(|(_, dealer), open| {
            let may_send_notes = match open.get_stage() {
                Stage::Reserving | Stage::Funding => true,
                Stage::Responding | Stage::Quoted | Stage::Funded | Stage::Matched => {
                    context.now_ms < open.times.local_award_deadline_ms
                }
                _ => false,
            };
            let awarders = open.awarders.iter().filter_map(|key| Some(context.venues.find_node(key)?.venue));
            let mut venues = open.requesters.iter().map(|(_, venue)| *venue).chain(awarders);
            may_send_notes && venues.any(|venue| !context.is_venue_trusted(*dealer, venue))
        });
        keys.into_iter().map(|(_, dealer)| dealer).collect()
    }

    /// Declines each unanswered request, since the kill switch has been turned on.
    pub fn decline_open_requests(&mut self, context: &mut Context, dealer: AccountIndex) {
        for key in self.quotes.list_keys(|key, open| key.1 == dealer && open.get_stage() == Stage::Shown) {
            self.decline_request(context, key, DeclineReason::KillSwitch);
        }
    }
}
