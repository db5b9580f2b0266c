//! The benchmark's REST client: a pool of HTTP/1.1 connections for orders, and a WebSocket for their events.

use anyhow::{Context, Result};
use futures_util::StreamExt;
use http_body_util::BodyExt;
use hyper::{Request, header::AUTHORIZATION};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use serde::Deserialize;
use serde_json::json;
use tokio::task::JoinSet;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use vireo_gateway::api::NewOrder;
use vireo_market::Market;
use vireo_protocol::Side;

use super::{ClientContext, Milestone};

#[derive(Deserialize)]
struct Event {
    order_id: Option<String>,
    status: Option<String>,
    #[serde(default)]
    is_final: bool,
}

pub(super) async fn run_client(context: ClientContext) -> Result<()> {
    let endpoint = context.get_gateway_endpoint()?.clone();
    let ClientContext { market, mut orders, observer, .. } = context;
    let authorization = format!("Bearer {}", endpoint.token.expose_text());
    let mut upgrade =
        format!("{}/v1/stream", endpoint.rest_url.replacen("http", "ws", 1)).into_client_request()?;
    upgrade.headers_mut().insert(AUTHORIZATION, authorization.parse()?);
    let (mut events, _) = tokio_tungstenite::connect_async(upgrade).await?;
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    let client = Client::builder(TokioExecutor::new()).build(connector);
    let (url, mut requests) = (format!("{}/v1/orders", endpoint.rest_url), JoinSet::<Result<()>>::new());
    observer.report_connection();
    loop {
        tokio::select! {
            Some(order) = orders.recv() => {
                let request = Request::post(&url).header(AUTHORIZATION, &authorization);
                let response = client.request(request.body(create_order_body(&market, &order)?)?);
                let observer = observer.clone();
                requests.spawn(async move {
                    let response = response.await?;
                    let is_accepted = response.status().is_success();
                    response.into_body().collect().await?;
                    observer.report_reply(order.order_id, is_accepted);
                    Ok(())
                });
            }
            Some(result) = requests.join_next() => result??,
            message = events.next() => {
                let message = message.context("the gateway has closed the WebSocket")??;
                let Event { order_id, status, is_final } = serde_json::from_slice(&message.into_data())?;
                let milestone = match status.as_deref() {
                    Some("pending") => Some(Milestone::Traded),
                    Some("settled") => Some(Milestone::Settled),
                    _ => is_final.then_some(Milestone::Failed),
                };
                if let Some((order_id, milestone)) = order_id.zip(milestone) {
                    observer.report_milestone(order_id, milestone);
                }
            }
        }
    }
}

/// `order` is optimistic, and has one line without a limit.
fn create_order_body(market: &Market, order: &NewOrder) -> Result<String> {
    let line = &order.lines[0];
    let instrument = market.get_instrument(&line.instrument).context("the instrument is not listed")?;
    let line = json!({
        "instrument": line.instrument,
        "side": if line.side == Side::Buy { "buy" } else { "sell" },
        "quantity": instrument.format_quantity(line.quantity),
    });
    Ok(json!({ "order_id": order.order_id, "dealers": order.dealers, "mode": "optimistic", "lines": [line] })
        .to_string())
}
