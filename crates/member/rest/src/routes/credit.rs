//! A member's credit limits, holds and exposures.

use axum::Json;
use vireo_gateway::api;
use vireo_market::MemberId;

use super::parameters::PageParameters;
use crate::{
    error::{ErrorResponse, Result},
    extract::{Body, Caller, NoFields, Query},
    model::{Credit, Exposure, Holds, Page},
};

/// The market of a starting gateway may still lack a member.
async fn wait_for_members(caller: &Caller, mut ids: impl Iterator<Item = &MemberId>) -> Result<()> {
    let market = caller.get_market();
    if ids.all(|id| market.get_member(id).is_some()) { Ok(()) } else { caller.wait_until_ready().await }
}

/// Get the credit that the member grants
#[utoipa::path(get, path = "/v1/controls/credit", tag = "netting",
    responses((status = 200, description = "The limits in force.", body = Credit)))]
pub(super) async fn get_credit(caller: Caller, _: Query<NoFields>) -> Result<Json<Credit>> {
    Ok(Json(caller.client.get_credit(caller.get_member()).await?.into()))
}

/// Replace all the member's credit limits
///
/// A netted trade needs credit from both parties. An omitted counterparty keeps its entry with a `max_open_value` of 0,
/// so its obligations still settle. A member that grants credit gets the status `booked` and `obligation` events.
#[utoipa::path(put, path = "/v1/controls/credit", tag = "netting", request_body = Credit,
    responses((status = 200, description = "The limits in force, which are durable.", body = Credit)))]
pub(super) async fn set_credit(
    caller: Caller,
    _: Query<NoFields>,
    Body(credit): Body<Credit>,
) -> Result<Json<Credit>> {
    let limits = credit.parse()?;
    wait_for_members(&caller, limits.keys()).await?;
    Ok(Json(caller.create_user_client().set_credit_limits(caller.get_member(), limits).await?.into()))
}

/// Get the member's holds
#[utoipa::path(get, path = "/v1/controls/holds", tag = "netting",
    responses((status = 200, description = "The holds in force.", body = Holds)))]
pub(super) async fn get_holds(caller: Caller, _: Query<NoFields>) -> Result<Json<Holds>> {
    Ok(Json(caller.client.get_credit(caller.get_member()).await?.into()))
}

/// Replace all the member's holds
///
/// A hold withdraws no set that the gateway has already tendered.
#[utoipa::path(put, path = "/v1/controls/holds", tag = "netting", request_body = Holds,
    responses(
        (status = 200, description = "The holds in force, which are durable.", body = Holds),
        (status = 409, description = "`conflict`: a submitted settlement of a held obligation can still apply.", body = ErrorResponse),
    ))]
pub(super) async fn set_holds(
    caller: Caller,
    _: Query<NoFields>,
    Body(Holds { counterparties, obligations }): Body<Holds>,
) -> Result<Json<Holds>> {
    wait_for_members(&caller, counterparties.iter()).await?;
    let holds = api::Holds { counterparties, obligations };
    Ok(Json(caller.create_user_client().set_holds(caller.get_member(), holds).await?.into()))
}

/// List what each counterparty uses of its credit, in order of id
#[utoipa::path(get, path = "/v1/exposures", tag = "netting", params(PageParameters),
    responses((status = 200, description = "A page of exposures.", body = Page<Exposure>)))]
pub(super) async fn list_exposures(
    caller: Caller,
    Query(page): Query<PageParameters>,
) -> Result<Json<Page<Exposure>>> {
    caller.wait_for_height(&caller.identity.member, page.min_height).await?;
    let exposures = caller.client.list_exposures(caller.get_member()).await?;
    Ok(Json(page.select_page(&exposures, Exposure::from)?))
}
