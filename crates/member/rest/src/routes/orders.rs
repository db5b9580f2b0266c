//! A client's orders.

use std::time::Duration;

use axum::Json;
use serde::Deserialize;
use utoipa::IntoParams;
use vireo_gateway::api::{Call, OrderReport};
use vireo_protocol::Nullifier;

use super::parameters::{MAX_PAGE_ITEMS, parse_wait};
use crate::{
    error::{Error, ErrorCode, ErrorResponse, Result},
    events::Subscription,
    extract::{Body, Caller, EmptyBody, Path, Query},
    model::{NewOrder, Order, Receipt},
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct OrderParameters {
    /// Waits up to this long for a final status, and then answers with the current one.
    #[param(maximum = 60000)]
    wait_ms: Option<u64>,
    /// The answer reflects at least this block.
    min_height: Option<u64>,
}

/// Submit an order or a package
///
/// Answers once the order is durable. Repeating it, also after a restart of the gateway, returns the current
/// status of the original and never causes a second trade.
#[utoipa::path(post, path = "/v1/orders", tag = "orders", params(OrderParameters), request_body = NewOrder,
    responses(
        (status = 200, description = "The order's status.", body = Order),
        (status = 409, description = "`conflict`: `order_id` is in use with other terms.", body = ErrorResponse),
        (status = 422, description = "`refused`: the member's kill switch is on.", body = ErrorResponse),
    ))]
pub(super) async fn submit_order(
    caller: Caller,
    Query(parameters): Query<OrderParameters>,
    Body(order): Body<NewOrder>,
) -> Result<Json<Order>> {
    let client = caller.create_dated_client();
    // An outdated market would refuse valid terms.
    if !caller.is_ready() {
        client
            .send_call(Call::AnnounceOrder { member: caller.get_member(), order_id: order.order_id.clone() })
            .await?;
        caller.wait_until_ready().await?;
    }
    let market = caller.wait_for_market(&caller.identity.member, parameters.min_height).await?;
    let order = order.parse(&market)?;
    report_order(&caller, parameters, async { Ok(client.submit_order(caller.get_member(), order).await?) })
        .await
}

/// Get an order's status
#[utoipa::path(get, path = "/v1/orders/{order_id}", tag = "orders",
    params(("order_id" = String, Path), OrderParameters),
    responses(
        (status = 200, description = "The order's status.", body = Order),
        (status = 404, description = "`not_found`: the member has no such order.", body = ErrorResponse),
    ))]
pub(super) async fn get_order(
    caller: Caller,
    Path(order_id): Path<String>,
    Query(parameters): Query<OrderParameters>,
) -> Result<Json<Order>> {
    report_order(&caller, parameters, async {
        Ok(caller.client.get_order(caller.get_member(), order_id).await?)
    })
    .await
}

/// Cancel an order
///
/// Answers once the cancellation is durable. An auction that has already started can still end in a trade, so the
/// status `failed` is provisional until `is_final`. An order that has traded or failed keeps its status.
#[utoipa::path(post, path = "/v1/orders/{order_id}/cancel", tag = "orders",
    params(("order_id" = String, Path), OrderParameters),
    responses(
        (status = 200, description = "The order's status.", body = Order),
        (status = 404, description = "`not_found`: the member has no such order.", body = ErrorResponse),
    ))]
pub(super) async fn cancel_order(
    caller: Caller,
    Path(order_id): Path<String>,
    Query(parameters): Query<OrderParameters>,
    _: EmptyBody,
) -> Result<Json<Order>> {
    let send_cancellation =
        async || Ok(caller.client.cancel_order(caller.get_member(), order_id.clone()).await?);
    if caller.is_ready() {
        let without_wait = OrderParameters { wait_ms: None, ..parameters };
        return match report_order(&caller, parameters, send_cancellation()).await {
            // The limit on waits must not refuse a cancellation.
            Err(Error { code: ErrorCode::Overloaded, .. }) => {
                report_order(&caller, without_wait, send_cancellation()).await
            }
            result => result,
        };
    }
    // Both parameters wait for the catch-up, after which a restored order resumes.
    parse_wait(parameters.wait_ms)?;
    if let Err(error @ Error { code: ErrorCode::Unavailable, .. }) = send_cancellation().await {
        return Err(error);
    }
    report_order(&caller, parameters, send_cancellation()).await.map_err(|error| match error.code {
        // These promise that the request had no effect.
        ErrorCode::HeightNotReached | ErrorCode::Overloaded => {
            Error::new(ErrorCode::Unavailable, error.message)
        }
        _ => error,
    })
}

/// Everything that can refuse the request runs before `call`, so that a refusal means that it had no effect.
pub(super) async fn report_order(
    caller: &Caller,
    parameters: OrderParameters,
    call: impl Future<Output = Result<OrderReport>>,
) -> Result<Json<Order>> {
    let wait = parse_wait(parameters.wait_ms)?;
    caller.wait_for_height(&caller.identity.member, parameters.min_height).await?;
    let report = match wait {
        Some(wait) => wait_for_final_report(caller, wait, call).await?,
        None => call.await?,
    };
    let receipt = report.receipt.map(|receipt| Receipt::new(caller.identity.account, &receipt));
    Ok(Json(Order::new(&caller.get_market(), report.status, receipt)))
}

async fn wait_for_final_report(
    caller: &Caller,
    wait: Duration,
    call: impl Future<Output = Result<OrderReport>>,
) -> Result<OrderReport> {
    let _permit = caller.acquire_stream_permit(&caller.identity.member)?;
    let subscription = Subscription::start(caller, None).await?;
    let report = call.await?;
    if report.status.is_final() {
        return Ok(report);
    }
    caller
        .input
        .run_until_closed(wait, wait_for_final_event(subscription, report.status.nullifier))
        .await
        .unwrap_or(Ok(()))?;
    Ok(caller.client.get_order(caller.get_member(), report.status.order_id).await?)
}

async fn wait_for_final_event(mut subscription: Subscription, nullifier: Nullifier) -> Result<()> {
    loop {
        let events = subscription.receive_events(MAX_PAGE_ITEMS).await?;
        if events.iter().any(|event| event.body.get_finished_order() == Some(nullifier)) {
            return Ok(());
        }
    }
}
