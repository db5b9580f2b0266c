//! A member's limits, kill switch and venues.

use axum::Json;
use vireo_gateway::api::{self, Scopes};

use crate::{
    error::{Error, ErrorCode, ErrorResponse, Result},
    extract::{Body, Caller, NoFields, Query},
    model::{Controls, KillSwitch, KillSwitchState, Limits, Venues},
};

/// A response must not omit a limit, since a caller that edits it and sends it back would delete that limit.
fn format_controls(caller: &Caller, controls: api::Controls) -> Result<Json<Controls>> {
    Controls::new(&caller.get_market(), controls).map(Json).ok_or_else(|| {
        Error::new(ErrorCode::Unavailable, "the gateway has yet to read an instrument that the limits name")
    })
}

/// Get the member's limits and kill switch
#[utoipa::path(get, path = "/v1/controls", tag = "dealers",
    responses((status = 200, description = "The controls in force.", body = Controls)))]
pub(super) async fn get_controls(caller: Caller) -> Result<Json<Controls>> {
    let controls = caller.client.get_controls(caller.get_member()).await?;
    format_controls(&caller, controls)
}

/// Replace all the member's limits
#[utoipa::path(put, path = "/v1/controls/limits", tag = "dealers", request_body = Limits,
    responses((status = 200, description = "The controls in force, which are durable.", body = Controls)))]
pub(super) async fn set_limits(
    caller: Caller,
    _: Query<NoFields>,
    Body(limits): Body<Limits>,
) -> Result<Json<Controls>> {
    // The market of a starting gateway may still lack an instrument.
    if limits.clone().parse(&caller.get_market()).is_err() {
        caller.wait_until_ready().await?;
    }
    let controls = caller
        .create_user_client()
        .set_dealer_limits(caller.get_member(), limits.parse(&caller.get_market())?)
        .await?;
    format_controls(&caller, controls)
}

/// Turn the kill switch on or off
///
/// While it is on, the gateway declines every request to the member, refuses its new orders and cancels its open
/// ones. A quote that is already signed, or an auction that has already started, can still end in a trade.
///
/// Turning it off needs the scope `controls`.
#[utoipa::path(put, path = "/v1/controls/kill-switch", tag = "dealers", request_body = KillSwitch,
    responses(
        (status = 200, description = "The controls in force, which are durable.", body = KillSwitchState),
        (status = 409, description = "`conflict`: the switch was turned on after this request to turn it off arrived.", body = ErrorResponse),
    ))]
pub(super) async fn set_kill_switch(
    caller: Caller,
    _: Query<NoFields>,
    Body(switch): Body<KillSwitch>,
) -> Result<Json<KillSwitchState>> {
    caller.access.require_scopes(Scopes::for_kill_switch(switch.is_on))?;
    let api::Controls { is_kill_switch_on, limits } =
        caller.create_user_client().set_kill_switch(caller.get_member(), switch.is_on).await?;
    // The limits and the users share one copy at the settlement nodes.
    let is_copy_read = caller.directory.borrow().credentials.are_users_current();
    let limits = Limits::new(&caller.get_market(), limits).filter(|_| is_copy_read);
    Ok(Json(KillSwitchState { is_kill_switch_on, limits }))
}

/// Get the venues that the member trusts
#[utoipa::path(get, path = "/v1/controls/venues", tag = "account",
    responses((status = 200, description = "The list in force.", body = Venues)))]
pub(super) async fn get_venues(caller: Caller) -> Result<Json<Venues>> {
    Ok(Json(caller.client.get_venues(caller.get_member()).await?.into()))
}

/// Replace the venues that the member trusts
///
/// From then on, no other venue receives an order, a quote or a note of the member.
#[utoipa::path(put, path = "/v1/controls/venues", tag = "account", request_body = Venues,
    responses((status = 200, description = "The list in force, which is durable.", body = Venues)))]
pub(super) async fn set_venues(
    caller: Caller,
    _: Query<NoFields>,
    Body(venues): Body<Venues>,
) -> Result<Json<Venues>> {
    Ok(Json(caller.create_user_client().set_venues(caller.get_member(), venues.parse()?).await?.into()))
}
