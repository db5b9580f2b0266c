//! The benchmark's client of the native API.

use std::collections::HashSet;

use anyhow::Result;
use vireo_crypto::SigningKey;
use vireo_gateway::api::{
    ApiError, ClientConfig, ErrorCode, EventKind, GatewayClient, MemberEvent, OrderState, StreamItem,
    TradeStage, TradeStatus,
};
use vireo_protocol::Mode;
use vireo_runtime::read_key_file;

use super::{ClientContext, Milestone};

pub(super) async fn run_client(context: ClientContext) -> Result<()> {
    let endpoint = context.get_member_endpoint()?.clone();
    let ClientContext { endpoints, member, mut orders, observer, .. } = context;
    let (gateway, api_key) = (
        endpoints.get_node(&endpoint.gateway)?,
        SigningKey::from_secret(&read_key_file(&endpoint.api_key_file)?),
    );
    let client =
        GatewayClient::start(ClientConfig::new(api_key, gateway.key, gateway.join_addresses())).await?;
    let mut events = client.subscribe_events(false);
    client.get_balances(member.clone(), 0).await?;
    observer.report_connection();
    // After a reset, the stream may repeat the status of an open order.
    let (mut milestones, mut has_reset) = (HashSet::new(), false);
    loop {
        tokio::select! {
            Some(order) = orders.recv() => {
                let (client, member, observer) = (client.clone(), member.clone(), observer.clone());
                tokio::spawn(async move {
                    let order_id = order.order_id.clone();
                    match client.submit_order(member, order).await {
                        Err(ApiError { code: ErrorCode::Overloaded, .. }) => observer.request_retry(order_id),
                        result => observer.report_reply(order_id, result.is_ok()),
                    }
                });
            }
            item = events.receive_item() => match item? {
                StreamItem::Reset => has_reset = !milestones.is_empty(),
                StreamItem::Event(MemberEvent { kind: EventKind::Order(status), .. }) => {
                    if let OrderState::Traded(TradeStatus { counterparty: Some(dealer), .. }) = &status.state {
                        observer.report_dealer(&status.order_id, dealer.as_str());
                    }
                    for &milestone in list_milestones(&status.state) {
                        if milestones.insert((status.order_id.clone(), milestone)) || !has_reset {
                            observer.report_milestone(status.order_id.clone(), milestone);
                        }
                    }
                }
                StreamItem::Event(_) => {}
            },
        }
    }
}

fn list_milestones(state: &OrderState) -> &'static [Milestone] {
    match state {
        OrderState::Traded(trade) => match trade.stage {
            TradeStage::Pending | TradeStage::Booked(_) => &[Milestone::Traded],
            TradeStage::Settled(_) if trade.mode == Mode::Proven => &[Milestone::Traded, Milestone::Settled],
            TradeStage::Settled(_) => &[Milestone::Settled],
            TradeStage::Rejected(_) => &[Milestone::Failed],
            TradeStage::Challenged { .. } | TradeStage::Defended => &[],
        },
        OrderState::Failed { is_final: true, .. } => &[Milestone::Failed],
        _ => &[],
    }
}
