//! A client's price requests, and its acceptance of one price.

use std::time::Duration;

use axum::Json;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use vireo_crypto::Digest;
use vireo_gateway::api::{PriceAnswer, PriceReport};
use vireo_market::{Market, MemberId};

use super::orders::{OrderParameters, report_order};
use crate::{
    error::{ErrorResponse, Result},
    extract::{Body, Caller, NoFields, Path, Query},
    model::{NewOrder, Order, Price},
    service::CALL_TIMEOUT,
};

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum PriceStatus {
    Quoted,
    Expired,
    Declined,
    Unanswered,
}

#[derive(Serialize, ToSchema)]
struct DealerPrice {
    dealer: String,
    status: PriceStatus,
    /// Null unless the status is `quoted` or `expired`.
    #[schema(value_type = Option<String>, required)]
    quote_id: Option<Digest>,
    /// One for each line. Empty unless the status is `quoted` or `expired`.
    prices: Vec<Price>,
    /// The time that remains to accept the prices. Zero unless the status is `quoted`.
    valid_for_ms: u64,
}

#[derive(Serialize, ToSchema)]
pub(super) struct PriceRequest {
    order_id: String,
    /// One for each dealer that was asked, in order of dealer id.
    quotes: Vec<DealerPrice>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Acceptance {
    #[schema(value_type = String, example = "auto-dealer-1")]
    dealer: MemberId,
    #[schema(value_type = String, pattern = "^[0-9a-f]{64}$")]
    quote_id: Digest,
}

impl PriceRequest {
    fn new(market: &Market, PriceReport { order, answers }: PriceReport) -> Self {
        let quotes = answers.into_iter().map(|(dealer, answer)| {
            let (status, quote_id, prices, valid_for_ms) = match answer {
                PriceAnswer::Unanswered => (PriceStatus::Unanswered, None, Vec::new(), 0),
                PriceAnswer::Declined => (PriceStatus::Declined, None, Vec::new(), 0),
                PriceAnswer::Quoted { quote_id, prices, valid_for_ms: 0 } => {
                    (PriceStatus::Expired, Some(quote_id), prices, 0)
                }
                PriceAnswer::Quoted { quote_id, prices, valid_for_ms } => {
                    (PriceStatus::Quoted, Some(quote_id), prices, valid_for_ms)
                }
            };
            let prices: Option<_> = (order.lines.iter().zip(prices))
                .map(|(line, price)| Some(Price::new(market.get_instrument(&line.instrument)?, price)))
                .collect();
            DealerPrice {
                dealer: dealer.to_string(),
                status,
                quote_id,
                prices: prices.unwrap_or_default(),
                valid_for_ms,
            }
        });
        Self { quotes: quotes.collect(), order_id: order.order_id }
    }
}

/// Ask dealers for prices
///
/// The body is an order without `limit_price`, which is submitted only by `/accept`. Answers once
/// every dealer has answered, or its quote timeout has passed. A faulty relay can double that time.
#[utoipa::path(post, path = "/v1/price-requests", tag = "orders", request_body = NewOrder,
    responses(
        (status = 200, description = "Each dealer's answer.", body = PriceRequest),
        (status = 409, description = "`conflict`: `order_id` is in use.", body = ErrorResponse),
        (status = 422, description = "`refused`: the member's controls forbid the order.", body = ErrorResponse),
    ))]
pub(super) async fn request_prices(
    caller: Caller,
    _: Query<NoFields>,
    Body(order): Body<NewOrder>,
) -> Result<Json<PriceRequest>> {
    let market = caller.get_market();
    let client = caller
        .client
        .clone()
        .with_call_timeout(Duration::from_millis(2 * market.quote_timeout_ms) + CALL_TIMEOUT);
    let report = client.request_prices(caller.get_member(), order.parse(&market)?).await?;
    Ok(Json(PriceRequest::new(&caller.get_market(), report)))
}

/// Get the answers to a price request
#[utoipa::path(get, path = "/v1/price-requests/{order_id}", tag = "orders", params(("order_id" = String, Path)),
    responses(
        (status = 200, description = "Each dealer's answer so far.", body = PriceRequest),
        (status = 404, description = "`not_found`: the request is unknown or no longer kept.", body = ErrorResponse),
    ))]
pub(super) async fn get_prices(
    caller: Caller,
    Path(order_id): Path<String>,
    _: Query<NoFields>,
) -> Result<Json<PriceRequest>> {
    let report = caller.client.get_prices(caller.get_member(), order_id).await?;
    Ok(Json(PriceRequest::new(&caller.get_market(), report)))
}

/// Accept one dealer's price
///
/// Submits the order `order_id` to that dealer alone, limited at its prices. Repeating it returns the order's status.
#[utoipa::path(post, path = "/v1/price-requests/{order_id}/accept", tag = "orders",
    params(("order_id" = String, Path), OrderParameters), request_body = Acceptance,
    responses(
        (status = 200, description = "The order's status.", body = Order),
        (status = 404, description = "`not_found`: the request is unknown or no longer kept.", body = ErrorResponse),
        (status = 409, description = "`conflict`: another price has been accepted.", body = ErrorResponse),
        (status = 422, description = "`refused`: the dealer has no valid price.", body = ErrorResponse),
    ))]
pub(super) async fn accept_price(
    caller: Caller,
    Path(order_id): Path<String>,
    Query(parameters): Query<OrderParameters>,
    Body(Acceptance { dealer, quote_id }): Body<Acceptance>,
) -> Result<Json<Order>> {
    report_order(&caller, parameters, async {
        Ok(caller.create_dated_client().accept_price(caller.get_member(), order_id, dealer, quote_id).await?)
    })
    .await
}
