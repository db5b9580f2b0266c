//! Balances, payments, receipts and challenges.

use std::time::Duration;

use axum::{Json, http::StatusCode};
use vireo_gateway::api::{self, ApiError, NewPayment};

use super::parameters::{PageParameters, ReadParameters};
use crate::{
    error::{Error, ErrorCode, ErrorResponse, Result},
    extract::{Body, Caller, NoFields, Path, Query},
    model::{Balances, Challenges, NewTransfer, NewWithdrawal, Page, Receipt},
};

/// On a running ledger, the gateway knows sooner whether a challenge is stored or has expired.
const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(8);

/// Get the member's balances
#[utoipa::path(get, path = "/v1/balances", tag = "account", params(ReadParameters),
    responses(
        (status = 200, description = "Each asset that the member holds or awaits.", body = Balances),
        (status = 412, description = "`height_not_reached`: repeat after `Retry-After`.", body = ErrorResponse),
    ))]
pub(super) async fn get_balances(
    caller: Caller,
    Query(parameters): Query<ReadParameters>,
) -> Result<Json<Balances>> {
    caller.wait_for_height(&caller.identity.member, parameters.min_height).await?;
    let balances = caller.client.get_balances(caller.get_member(), 0).await?;
    Ok(Json(Balances::new(&caller.get_market(), balances)?))
}

async fn submit_payment(caller: &Caller, payment: NewPayment) -> Result<Json<Receipt>> {
    let receipt = caller.create_user_client().submit_payment(caller.get_member(), payment).await?;
    Ok(Json(Receipt::new(caller.identity.account, &receipt)))
}

/// Transfer cash or bonds to another member
#[utoipa::path(post, path = "/v1/transfers", tag = "account", request_body = NewTransfer,
    responses(
        (status = 200, description = "The transfer is final.", body = Receipt),
        (status = 409, description = "`conflict`: `payment_id` is in use with other terms.", body = ErrorResponse),
        (status = 422, description = "`insufficient_funds` or `refused`: nothing moved.", body = ErrorResponse),
    ))]
pub(super) async fn submit_transfer(
    caller: Caller,
    _: Query<NoFields>,
    Body(transfer): Body<NewTransfer>,
) -> Result<Json<Receipt>> {
    submit_payment(&caller, transfer.parse(&caller.get_market())?).await
}

/// Withdraw cash or bonds to their issuer
#[utoipa::path(post, path = "/v1/withdrawals", tag = "account", request_body = NewWithdrawal,
    responses(
        (status = 200, description = "The withdrawal is final.", body = Receipt),
        (status = 409, description = "`conflict`: `payment_id` is in use with other terms.", body = ErrorResponse),
        (status = 422, description = "`insufficient_funds` or `refused`: nothing moved.", body = ErrorResponse),
    ))]
pub(super) async fn submit_withdrawal(
    caller: Caller,
    _: Query<NoFields>,
    Body(withdrawal): Body<NewWithdrawal>,
) -> Result<Json<Receipt>> {
    submit_payment(&caller, withdrawal.parse(&caller.get_market())?).await
}

/// List the receipts of the member's account, oldest first
#[utoipa::path(get, path = "/v1/receipts", tag = "account", params(PageParameters),
    responses((status = 200, description = "A page of consecutive receipts.", body = Page<Receipt>)))]
pub(super) async fn list_receipts(
    caller: Caller,
    Query(page): Query<PageParameters>,
) -> Result<Json<Page<Receipt>>> {
    let (first_sequence, limit) = page.parse_in_history(&caller)?;
    caller.wait_for_height(&caller.identity.member, page.min_height).await?;
    let event_count = caller.client.get_stream_head(caller.get_member(), 0).await?.event_count;
    let read = caller.client.list_receipts(caller.get_member(), first_sequence, limit as u32);
    let receipts = caller.read_history(&caller.identity.member, read).await?;
    // A page that starts at a withheld record is empty.
    let next_sequence = first_sequence.saturating_add(receipts.len().max(1) as u64);
    Ok(Json(Page {
        items: receipts.iter().map(|receipt| Receipt::new(caller.identity.account, receipt)).collect(),
        next_cursor: (next_sequence < event_count).then(|| caller.format_page_cursor(next_sequence)),
    }))
}

/// Get one receipt of the member's account
#[utoipa::path(get, path = "/v1/receipts/{sequence}", tag = "account",
    params(("sequence" = u64, Path, description = "The `sequence` of an event."), ReadParameters),
    responses(
        (status = 200, description = "The receipt.", body = Receipt),
        (status = 404, description = "`not_found`: the account has fewer events.", body = ErrorResponse),
    ))]
pub(super) async fn get_receipt(
    caller: Caller,
    Path(sequence): Path<u64>,
    Query(parameters): Query<ReadParameters>,
) -> Result<Json<Receipt>> {
    caller.wait_for_height(&caller.identity.member, parameters.min_height).await?;
    let receipts = caller.client.list_receipts(caller.get_member(), sequence, 1).await?;
    let receipt = (receipts.first())
        .ok_or_else(|| Error::new(ErrorCode::NotFound, format!("the account has no receipt {sequence}")))?;
    Ok(Json(Receipt::new(caller.identity.account, receipt)))
}

/// Challenge any pending claims
///
/// Each challenge stakes the gateway's bond, which goes to the venue if it defends the claim. A challenge of a
/// claim that is already challenged or final has no effect.
#[utoipa::path(post, path = "/v1/challenges", tag = "account", request_body = Challenges,
    responses(
        (status = 202, description = "Eleven settlement nodes have stored the challenges.", body = Challenges),
        (status = 403, description = "`forbidden`: the user lacks the scope pay, or the member may not stake the bond.", body = ErrorResponse),
        (status = 409, description = "`challenge_not_stored`: it has had no effect, and probably no claim is pending.", body = ErrorResponse),
        (status = 503, description = "`unavailable`: the challenges may apply.", body = ErrorResponse),
    ))]
pub(super) async fn challenge_claims(
    caller: Caller,
    _: Query<NoFields>,
    Body(challenges): Body<Challenges>,
) -> Result<(StatusCode, Json<Challenges>)> {
    if !caller.identity.may_challenge {
        let message =
            format!("may_challenge is false for {} in the gateway's members file", caller.identity.member);
        return Err(Error::new(ErrorCode::Forbidden, message));
    }
    let call = caller.client.challenge_for_member(caller.get_member(), challenges.claims.clone());
    let result = tokio::time::timeout(CHALLENGE_TIMEOUT, call).await.unwrap_or_else(|_| {
        let message = format!("no quorum stored the challenges within {CHALLENGE_TIMEOUT:?}");
        Err(ApiError::new(api::ErrorCode::Timeout, message))
    });
    result.map_err(|error| match error.code {
        api::ErrorCode::NotFound => Error::new(ErrorCode::ChallengeNotStored, error.message),
        _ => error.into(),
    })?;
    Ok((StatusCode::ACCEPTED, Json(challenges)))
}
