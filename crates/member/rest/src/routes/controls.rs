//! A member's limits, kill switch and venues.

use axum::Json;
use vireo_gateway::api::Scopes;

use crate::{
    error::Result,
    extract::{Body, Caller, NoFields, Query},
    model::{Controls, KillSwitch, Limits, Venues},
};

/// Get the member's limits and kill switch
#[utoipa::path(get, path = "/v1/controls", tag = "dealers",
    responses((status = 200, description = "The controls in force.", body = Controls)))]
pub(super) async fn get_controls(caller: Caller) -> Result<Json<Controls>> {
    let controls = caller.client.get_controls(caller.get_member()).await?;
    Ok(Json(Controls::new(&caller.get_market(), controls)))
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
    Ok(Json(Controls::new(&caller.get_market(), controls)))
}

/// Turn the kill switch on or off
///
/// While it is on, the gateway declines every request to the member, refuses its new orders and cancels its open
/// ones. A quote that is already signed, or an auction that has already started, can still end in a trade.
///
/// Turning it off needs the scope `controls`.
#[utoipa::path(put, path = "/v1/controls/kill-switch", tag = "dealers", request_body = KillSwitch,
    responses((status = 200, description = "The controls in force, which are durable.", body = Controls)))]
pub(super) async fn set_kill_switch(
    caller: Caller,
    _: Query<NoFields>,
    Body(switch): Body<KillSwitch>,
) -> Result<Json<Controls>> {
    caller.access.require_scopes(Scopes::for_kill_switch(switch.is_on))?;
    let controls = caller.create_user_client().set_kill_switch(caller.get_member(), switch.is_on).await?;
    Ok(Json(Controls::new(&caller.get_market(), controls)))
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
