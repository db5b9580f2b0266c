//! One obligation of a member, its cancellation, and the member's funding.

use axum::Json;
use serde::Deserialize;
use utoipa::IntoParams;
use vireo_gateway::api::CancellationAction;
use vireo_market::Date;
use vireo_protocol::Nullifier;

use super::parameters::ReadParameters;
use crate::{
    error::{ErrorResponse, Result},
    extract::{Caller, EmptyBody, NoFields, Path, Query},
    model::{Funding, Obligation, ObligationReceipt},
};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct ObligationPath {
    /// That of the booked order or trade.
    #[param(value_type = String, pattern = "^[0-9a-f]{64}$")]
    nullifier: Nullifier,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct FundingParameters {
    /// The default is the business date.
    #[param(value_type = Option<String>, format = Date)]
    date: Option<Date>,
    /// The answer reflects at least this block.
    min_height: Option<u64>,
}

/// Get an open, settled or cancelled obligation
#[utoipa::path(get, path = "/v1/obligations/{nullifier}", tag = "netting", params(ObligationPath, ReadParameters),
    responses(
        (status = 200, description = "The obligation.", body = Obligation),
        (status = 404, description = "`not_found`: the member has no such obligation.", body = ErrorResponse),
    ))]
pub(super) async fn get_obligation(
    caller: Caller,
    Path(path): Path<ObligationPath>,
    Query(parameters): Query<ReadParameters>,
) -> Result<Json<Obligation>> {
    caller.wait_for_market(&caller.identity.member, parameters.min_height).await?;
    let status = caller.client.get_obligation(caller.get_member(), path.nullifier).await?;
    Ok(Json(Obligation::new(&caller.get_market(), &status)))
}

/// Get the proof that an obligation has settled
#[utoipa::path(get, path = "/v1/obligations/{nullifier}/receipt", tag = "netting",
    params(ObligationPath, ReadParameters),
    responses(
        (status = 200, description = "The receipt.", body = ObligationReceipt),
        (status = 404, description = "`not_found`: the obligation is unknown or has not settled.", body = ErrorResponse),
    ))]
pub(super) async fn get_obligation_receipt(
    caller: Caller,
    Path(path): Path<ObligationPath>,
    Query(parameters): Query<ReadParameters>,
) -> Result<Json<ObligationReceipt>> {
    caller.wait_for_height(&caller.identity.member, parameters.min_height).await?;
    let read = caller.client.get_settlement_receipt(caller.get_member(), path.nullifier);
    let settlement = caller.read_history(&caller.identity.member, read).await?;
    Ok(Json(ObligationReceipt::new(caller.identity.account, &settlement)))
}

/// Get what the member needs of each asset by a date
#[utoipa::path(get, path = "/v1/funding", tag = "netting", params(FundingParameters),
    responses((status = 200, description = "Each asset's net and shortfall.", body = Funding)))]
pub(super) async fn get_funding(
    caller: Caller,
    Query(parameters): Query<FundingParameters>,
) -> Result<Json<Funding>> {
    caller.wait_for_market(&caller.identity.member, parameters.min_height).await?;
    let report = caller.client.get_funding(caller.get_member(), parameters.date).await?;
    Ok(Json(Funding::new(&caller.get_market(), report)?))
}

async fn update_cancellation(
    caller: Caller,
    path: ObligationPath,
    action: CancellationAction,
) -> Result<Json<Obligation>> {
    let status = caller.client.update_cancellation(caller.get_member(), path.nullifier, action).await?;
    Ok(Json(Obligation::new(&caller.get_market(), &status)))
}

/// Propose to cancel an obligation
///
/// Answers once the proposal is on the ledger. It lasts 24 hours, or 10 minutes for a due obligation. If the
/// counterparty has proposed it already, this accepts.
#[utoipa::path(post, path = "/v1/obligations/{nullifier}/cancel", tag = "netting", params(ObligationPath),
    responses(
        (status = 200, description = "The obligation.", body = Obligation),
        (status = 404, description = "`not_found`: the member has no such obligation.", body = ErrorResponse),
        (status = 409, description = "`conflict`: it has settled.", body = ErrorResponse),
    ))]
pub(super) async fn cancel_obligation(
    caller: Caller,
    Path(path): Path<ObligationPath>,
    _: Query<NoFields>,
    _: EmptyBody,
) -> Result<Json<Obligation>> {
    update_cancellation(caller, path, CancellationAction::Propose).await
}

/// Accept the counterparty's proposal to cancel an obligation
#[utoipa::path(post, path = "/v1/obligations/{nullifier}/accept-cancellation", tag = "netting",
    params(ObligationPath),
    responses(
        (status = 200, description = "The cancelled obligation.", body = Obligation),
        (status = 404, description = "`not_found`: the member has no such obligation.", body = ErrorResponse),
        (status = 409, description = "`conflict`: it has settled, or has no such proposal.", body = ErrorResponse),
    ))]
pub(super) async fn accept_cancellation(
    caller: Caller,
    Path(path): Path<ObligationPath>,
    _: Query<NoFields>,
    _: EmptyBody,
) -> Result<Json<Obligation>> {
    update_cancellation(caller, path, CancellationAction::Accept).await
}

/// Reject the counterparty's proposal to cancel an obligation
#[utoipa::path(post, path = "/v1/obligations/{nullifier}/reject-cancellation", tag = "netting",
    params(ObligationPath),
    responses(
        (status = 200, description = "The obligation, without a proposal of the counterparty.", body = Obligation),
        (status = 404, description = "`not_found`: the member has no such obligation.", body = ErrorResponse),
        (status = 409, description = "`conflict`: it is cancelled.", body = ErrorResponse),
    ))]
pub(super) async fn reject_cancellation(
    caller: Caller,
    Path(path): Path<ObligationPath>,
    _: Query<NoFields>,
    _: EmptyBody,
) -> Result<Json<Obligation>> {
    update_cancellation(caller, path, CancellationAction::Reject).await
}
