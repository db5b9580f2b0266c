//! Reference data.

use axum::Json;

use super::parameters::{PageParameters, ReadParameters};
use crate::{
    error::Result,
    extract::{Caller, Query},
    model::{CurrencyValue, Instrument, Member, Page, Status},
};

/// Get the token's member and the state of the network
#[utoipa::path(get, path = "/v1/status", tag = "market", params(ReadParameters),
    responses((status = 200, description = "The status.", body = Status)))]
pub(super) async fn get_status(
    caller: Caller,
    Query(parameters): Query<ReadParameters>,
) -> Result<Json<Status>> {
    let market = caller.wait_for_market(&caller.identity.member, parameters.min_height).await?;
    let head = caller.client.get_stream_head(caller.get_member(), 0).await?;
    let (member, frozen_accounts) =
        (market.get_member(&caller.identity.member), caller.client.list_frozen_accounts().await?);
    Ok(Json(Status {
        member_id: caller.identity.member.to_string(),
        role: caller.identity.role.into(),
        is_suspended: member.is_some_and(|member| member.is_suspended),
        is_frozen: member.is_some_and(|member| frozen_accounts.contains(&member.address.account)),
        network_id: caller.configuration.get_network_id().to_string(),
        complete: head.complete.into(),
        settlement_date: market.settlement_date.to_string(),
        time_zone: market.calendar.time_zone.as_str().to_owned(),
        currency_values: (market.reference_data.currency_values.iter())
            .map(|(&currency, &value)| CurrencyValue { currency, value })
            .collect(),
        quote_timeout_ms: market.quote_timeout_ms,
        challenge_window_ms: caller.configuration.parameters.challenge_window_ms,
        response_window_ms: caller.configuration.parameters.response_window_ms,
    }))
}

/// List the bonds and currency pairs
#[utoipa::path(get, path = "/v1/instruments", tag = "market", params(PageParameters),
    responses((status = 200, description = "A page of instruments.", body = Page<Instrument>)))]
pub(super) async fn list_instruments(
    caller: Caller,
    Query(page): Query<PageParameters>,
) -> Result<Json<Page<Instrument>>> {
    let market = caller.wait_for_market(&caller.identity.member, page.min_height).await?;
    page.select_page(&market.instruments, |instrument| Instrument::new(&market, instrument)).map(Json)
}

/// List the dealers and clients
#[utoipa::path(get, path = "/v1/members", tag = "market", params(PageParameters),
    responses((status = 200, description = "A page of members.", body = Page<Member>)))]
pub(super) async fn list_members(
    caller: Caller,
    Query(page): Query<PageParameters>,
) -> Result<Json<Page<Member>>> {
    let market = caller.wait_for_market(&caller.identity.member, page.min_height).await?;
    let frozen_accounts = caller.client.list_frozen_accounts().await?;
    page.select_page(&market.members, |member| {
        Member::new(member, frozen_accounts.contains(&member.address.account))
    })
    .map(Json)
}
