//! A dealer's answers, and the controls that guard them.

use axum::Json;
use vireo_crypto::Digest;

use crate::{
    error::{ErrorResponse, Result},
    extract::{Body, Caller, Path},
    model::{Controls, KillSwitch, Limits, NewQuote, Quote},
};

/// Answer a request with a quote
///
/// A request takes one answer. If the dealer cannot fund the quote, or it breaks one of the dealer's limits, the
/// gateway declines the request instead and the status says why.
#[utoipa::path(post, path = "/v1/requests/{request_id}/quote", tag = "dealers",
    params(("request_id" = String, Path, pattern = "^[0-9a-f]{64}$")), request_body = NewQuote,
    responses(
        (status = 200, description = "The quote's status.", body = Quote),
        (status = 404, description = "`not_found`: the request has expired.", body = ErrorResponse),
        (status = 409, description = "`conflict`: the request has another answer.", body = ErrorResponse),
    ))]
pub(super) async fn submit_quote(
    caller: Caller,
    Path(request_id): Path<Digest>,
    Body(quote): Body<NewQuote>,
) -> Result<Json<Quote>> {
    let instruments = caller.client.list_request_instruments(caller.get_member(), request_id).await?;
    let prices = quote.parse_prices(&caller.market, &instruments)?;
    let state = caller
        .client
        .submit_expiring_quote(caller.get_member(), request_id, prices, quote.lifetime_ms)
        .await?;
    Ok(Json(Quote::new(request_id, state)))
}

/// Decline a request
///
/// An auction closes as soon as every dealer has answered, so a decline saves the client the quote timeout.
#[utoipa::path(post, path = "/v1/requests/{request_id}/decline", tag = "dealers",
    params(("request_id" = String, Path, pattern = "^[0-9a-f]{64}$")),
    responses(
        (status = 200, description = "The request is declined.", body = Quote),
        (status = 404, description = "`not_found`: the request has expired.", body = ErrorResponse),
        (status = 409, description = "`conflict`: the request has a quote.", body = ErrorResponse),
    ))]
pub(super) async fn decline_request(caller: Caller, Path(request_id): Path<Digest>) -> Result<Json<Quote>> {
    Ok(Json(Quote::new(request_id, caller.client.decline_request(caller.get_member(), request_id).await?)))
}

/// Get the member's limits and kill switch
#[utoipa::path(get, path = "/v1/controls", tag = "dealers",
    responses((status = 200, description = "The controls in force.", body = Controls)))]
pub(super) async fn get_controls(caller: Caller) -> Result<Json<Controls>> {
    Ok(Json(Controls::new(&caller.market, caller.client.get_controls(caller.get_member()).await?)))
}

/// Replace all the dealer's limits
#[utoipa::path(put, path = "/v1/controls/limits", tag = "dealers", request_body = Limits,
    responses((status = 200, description = "The controls in force, which are durable.", body = Controls)))]
pub(super) async fn set_limits(caller: Caller, Body(limits): Body<Limits>) -> Result<Json<Controls>> {
    let controls =
        caller.client.set_dealer_limits(caller.get_member(), limits.parse(&caller.market)?).await?;
    Ok(Json(Controls::new(&caller.market, controls)))
}

/// Turn the kill switch on or off
///
/// While it is on, the gateway declines every request to the member and refuses its new orders. A quote or an
/// order that was accepted earlier can still trade.
#[utoipa::path(put, path = "/v1/controls/kill-switch", tag = "dealers", request_body = KillSwitch,
    responses((status = 200, description = "The controls in force, which are durable.", body = Controls)))]
pub(super) async fn set_kill_switch(
    caller: Caller,
    Body(switch): Body<KillSwitch>,
) -> Result<Json<Controls>> {
    let controls = caller.client.set_kill_switch(caller.get_member(), switch.is_on).await?;
    Ok(Json(Controls::new(&caller.market, controls)))
}
