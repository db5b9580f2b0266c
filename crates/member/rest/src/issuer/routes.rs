//! The issuer's routes.

use std::{sync::Arc, time::Duration};

use axum::{Extension, Json, extract::State};
use serde::Deserialize;
use utoipa::IntoParams;
use vireo_gateway::front_end::InputMonitor;
use vireo_issuer::api::MovementFilter;
use vireo_protocol::Nullifier;

use super::{IssuerService, model::*};
use crate::{
    error::{Error, ErrorResponse, Result},
    extract::{Body, NoFields, Path, Query},
    model::Page,
    routes::parameters::{ReadParameters, parse_limit, parse_wait},
};

/// How often a request that waits for a movement asks the core.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

type Service = State<Arc<IssuerService>>;

/// Credit a member with cash or bonds that the issuer has received
#[utoipa::path(post, path = "/v1/deposits", tag = "deposits", request_body = NewDeposit,
    responses(
        (status = 200, description = "The deposit is final.", body = Applied),
        (status = 409, description = "`conflict`: `deposit_id` is in use with other terms.", body = ErrorResponse),
        (status = 422, description = "`refused`: the supply would exceed its limit.", body = ErrorResponse),
    ))]
pub(super) async fn submit_deposit(
    service: Service,
    _: Query<NoFields>,
    Body(deposit): Body<NewDeposit>,
) -> Result<Json<Applied>> {
    let deposits = vec![deposit.parse(&service.get_market())?];
    Ok(Json(Applied { height: service.client.submit_deposits(deposits).await? }))
}

/// Credit many deposits
///
/// If one is invalid or in conflict, none is accepted. Accepted deposits may become final in different blocks.
#[utoipa::path(post, path = "/v1/deposits/batch", tag = "deposits", request_body = DepositBatch,
    responses(
        (status = 200, description = "All deposits are final.", body = Applied),
        (status = 409, description = "`conflict`: a `deposit_id` is in use with other terms.", body = ErrorResponse),
        (status = 422, description = "`refused`: a supply would exceed its limit.", body = ErrorResponse),
    ))]
pub(super) async fn submit_deposit_batch(
    service: Service,
    _: Query<NoFields>,
    Body(batch): Body<DepositBatch>,
) -> Result<Json<Applied>> {
    let market = service.get_market();
    let deposits = batch.deposits.into_iter().enumerate().map(|(index, deposit)| {
        deposit.parse(&market).map_err(|error| Error::for_field(format!("deposits[{index}]"), error.message))
    });
    let deposits = deposits.collect::<Result<_>>()?;
    Ok(Json(Applied { height: service.client.submit_deposits(deposits).await? }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct WithdrawalParameters {
    /// The default is any.
    status: Option<WithdrawalStatus>,
    /// The `next_cursor` of the previous page.
    cursor: Option<String>,
    /// The default is 100.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
    /// The answer reflects at least this block.
    min_height: Option<u64>,
}

/// List members' withdrawals, oldest first
///
/// A member is debited when it withdraws. The withdrawal is then `pending` until the issuer approves or rejects it.
#[utoipa::path(get, path = "/v1/withdrawals", tag = "withdrawals", params(WithdrawalParameters),
    responses((status = 200, description = "A page of withdrawals.", body = Page<Withdrawal>)))]
pub(super) async fn list_withdrawals(
    service: Service,
    Query(parameters): Query<WithdrawalParameters>,
) -> Result<Json<Page<Withdrawal>>> {
    let (first_index, limit) =
        (service.resolve_cursor(parameters.cursor.as_deref()).await?, parse_limit(parameters.limit)?);
    let filter = MovementFilter::Withdrawals(parameters.status.map(Into::into));
    service.client.get_supply(parameters.min_height.unwrap_or(0)).await?;
    let movements = service.client.list_movements(first_index, limit as u32 + 1, filter).await?;
    let (market, history) = (service.get_market(), service.get_history());
    Ok(Json(Page {
        next_cursor: movements.get(limit).map(|movement| history.format_cursor(movement.index)),
        items: movements
            .into_iter()
            .take(limit)
            .map(|movement| Withdrawal::new(&market, history, movement))
            .collect::<Result<_>>()?,
    }))
}

/// Approve a withdrawal
///
/// Once this succeeds, the withdrawal can never be refunded, so it is safe to pay it out.
#[utoipa::path(post, path = "/v1/withdrawals/{nullifier}/approve", tag = "withdrawals", request_body = Decision,
    params(("nullifier" = String, Path, description = "The withdrawal's `nullifier`.")),
    responses(
        (status = 200, description = "The approval is final.", body = Applied),
        (status = 404, description = "`not_found`: no such withdrawal takes a decision.", body = ErrorResponse),
        (status = 409, description = "`conflict`: the withdrawal is rejected, or was approved with another `reference`. `GET /v1/withdrawals` shows which.", body = ErrorResponse),
    ))]
pub(super) async fn approve_withdrawal(
    service: Service,
    Path(withdrawal): Path<Nullifier>,
    _: Query<NoFields>,
    Body(decision): Body<Decision>,
) -> Result<Json<Applied>> {
    Ok(Json(Applied {
        height: service.client.decide_withdrawal(withdrawal, true, decision.reference).await?,
    }))
}

/// Reject a withdrawal, and refund it to its member
#[utoipa::path(post, path = "/v1/withdrawals/{nullifier}/reject", tag = "withdrawals", request_body = Decision,
    params(("nullifier" = String, Path, description = "The withdrawal's `nullifier`.")),
    responses(
        (status = 200, description = "The refund is final.", body = Applied),
        (status = 404, description = "`not_found`: no such withdrawal takes a decision.", body = ErrorResponse),
        (status = 409, description = "`conflict`: the withdrawal is approved, or was rejected with another `reference`. `GET /v1/withdrawals` shows which.", body = ErrorResponse),
    ))]
pub(super) async fn reject_withdrawal(
    service: Service,
    Path(withdrawal): Path<Nullifier>,
    _: Query<NoFields>,
    Body(decision): Body<Decision>,
) -> Result<Json<Applied>> {
    Ok(Json(Applied {
        height: service.client.decide_withdrawal(withdrawal, false, decision.reference).await?,
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct MovementParameters {
    /// The `cursor` of the last movement that you have. The default is the start.
    cursor: Option<String>,
    /// The default is 100.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
    /// Waits up to this long if there is no movement yet.
    #[param(maximum = 60000)]
    wait_ms: Option<u64>,
    /// The answer reflects at least this block.
    min_height: Option<u64>,
}

/// List every change of the supply in ledger order, or wait for the next
///
/// A reader that resumes from its cursor gets each movement exactly once.
#[utoipa::path(get, path = "/v1/movements", tag = "book", params(MovementParameters),
    responses((status = 200, description = "A page of movements.", body = MovementPage)))]
pub(super) async fn list_movements(
    service: Service,
    Extension(input): Extension<InputMonitor>,
    Query(parameters): Query<MovementParameters>,
) -> Result<Json<MovementPage>> {
    let (first_index, limit) =
        (service.resolve_cursor(parameters.cursor.as_deref()).await?, parse_limit(parameters.limit)?);
    let wait = parse_wait(parameters.wait_ms)?;
    service.client.get_supply(parameters.min_height.unwrap_or(0)).await?;
    let read_page = || service.client.list_movements(first_index, limit as u32, MovementFilter::All);
    let mut movements = read_page().await?;
    if let Some(wait) = wait {
        let poll_movements = async {
            while movements.is_empty() {
                tokio::time::sleep(POLL_INTERVAL).await;
                movements = read_page().await?;
            }
            Ok::<_, Error>(())
        };
        input.run_until_closed(wait, poll_movements).await.transpose()?;
    }
    let (market, history) = (service.get_market(), service.get_history());
    let next_cursor = history.format_cursor(first_index + movements.len() as u64);
    let items = movements
        .into_iter()
        .map(|movement| Movement::new(&market, history, movement))
        .collect::<Result<_>>()?;
    Ok(Json(MovementPage { items, next_cursor }))
}

/// Get the outstanding amount of each asset
#[utoipa::path(get, path = "/v1/supply", tag = "book", params(ReadParameters),
    responses((status = 200, description = "Each asset that has had a movement.", body = Supply)))]
pub(super) async fn get_supply(
    service: Service,
    Query(parameters): Query<ReadParameters>,
) -> Result<Json<Supply>> {
    let (height, supplies) = service.client.get_supply(parameters.min_height.unwrap_or(0)).await?;
    let market = service.get_market();
    let assets = supplies
        .iter()
        .map(|(asset, supply)| AssetSupply::new(&market, asset, supply))
        .collect::<Result<_>>()?;
    Ok(Json(Supply { height, assets }))
}
