//! The benchmark's REST client: a pool of HTTP/1.1 connections for orders, and a WebSocket for their events.
//!
//! After a takeover it resumes from its cursor, and repeats only the orders that have had no reply.

use std::{collections::BTreeMap, convert::Infallible};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream::FuturesUnordered};
use http_body_util::BodyExt;
use hyper::{Request, StatusCode, header::AUTHORIZATION};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use serde::Deserialize;
use serde_json::json;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use vireo_gateway::api::NewOrder;
use vireo_market::Market;
use vireo_protocol::Side;

use super::{
    ClientContext, Milestone,
    replicas::{ConnectionLost, ReplicaClient, follow_active_replica},
};

/// Bounds the connections while a replica does not answer.
const MAX_CONCURRENT_REQUESTS: usize = 1024;

#[derive(Deserialize)]
struct Event {
    cursor: String,
    order_id: Option<String>,
    status: Option<String>,
    #[serde(default)]
    is_final: bool,
    trade: Option<Trade>,
}

#[derive(Deserialize)]
struct Trade {
    counterparty: String,
}

struct RestClient {
    context: ClientContext,
    cursor: Option<String>,
    /// The orders that have had no reply, by the number of their submission.
    open_submissions: BTreeMap<u64, NewOrder>,
    submission_count: u64,
}

pub(super) async fn run_client(context: ClientContext) -> Result<()> {
    let monitor_addresses = context.list_monitor_addresses()?;
    let mut client =
        RestClient { context, cursor: None, open_submissions: BTreeMap::new(), submission_count: 0 };
    follow_active_replica(&monitor_addresses, &mut client).await
}

impl ReplicaClient for RestClient {
    async fn serve_connection(&mut self, replica_index: usize) -> Result<Infallible> {
        let endpoint = self.context.get_gateway_endpoint()?;
        let (url, authorization) =
            (&endpoint.rest_urls[replica_index], format!("Bearer {}", endpoint.token.expose_text()));
        let query = self.cursor.as_ref().map_or(String::new(), |cursor| format!("?cursor={cursor}"));
        let mut upgrade =
            format!("{}/v1/stream{query}", url.replacen("http", "ws", 1)).into_client_request()?;
        upgrade.headers_mut().insert(AUTHORIZATION, authorization.parse()?);
        let (mut events, _) = tokio_tungstenite::connect_async(upgrade).await.or(Err(ConnectionLost))?;
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        let (url, mut requests, mut next_number) = (format!("{url}/v1/orders"), FuturesUnordered::new(), 0);
        loop {
            let free_count = MAX_CONCURRENT_REQUESTS - requests.len();
            for (&number, order) in self.open_submissions.range(next_number..).take(free_count) {
                let request = Request::post(&url).header(AUTHORIZATION, &authorization);
                let response = client.request(request.body(create_order_body(&self.context.market, order)?)?);
                requests.push(async move {
                    let (head, body) = response.await.ok()?.into_parts();
                    body.collect().await.ok().map(|_| (number, head.status))
                });
                next_number = number + 1;
            }
            tokio::select! {
                Some(order) = self.context.orders.recv() => {
                    self.open_submissions.insert(self.submission_count, order);
                    self.submission_count += 1;
                }
                Some(reply) = requests.next() => {
                    let (number, status) = reply.ok_or(ConnectionLost)?;
                    self.handle_reply(number, status);
                }
                message = events.next() => match message {
                    Some(Ok(message)) if !message.is_close() => {
                        self.handle_event(serde_json::from_slice(&message.into_data())?);
                    }
                    _ => bail!(ConnectionLost),
                },
            }
        }
    }
}

impl RestClient {
    fn handle_reply(&mut self, number: u64, status: StatusCode) {
        let Some(NewOrder { order_id, .. }) = self.open_submissions.remove(&number) else { return };
        if status == StatusCode::TOO_MANY_REQUESTS || status.is_server_error() {
            self.context.observer.request_retry(order_id);
        } else {
            self.context.observer.report_reply(order_id, status.is_success());
        }
    }

    fn handle_event(&mut self, Event { cursor, order_id, status, is_final, trade }: Event) {
        let observer = &self.context.observer;
        if self.cursor.replace(cursor).is_none() {
            observer.report_connection();
        }
        let Some(order_id) = order_id else { return };
        if let Some(trade) = trade {
            observer.report_dealer(&order_id, &trade.counterparty);
        }
        match status.as_deref() {
            Some("pending") => observer.report_milestone(order_id, Milestone::Traded),
            Some("settled") => observer.report_milestone(order_id, Milestone::Settled),
            _ if is_final => observer.report_milestone(order_id, Milestone::Failed),
            _ => {}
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
