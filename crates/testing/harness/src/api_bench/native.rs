//! The benchmark's client of the native API.

use anyhow::{Context, Result};
use vireo_crypto::SigningKey;
use vireo_gateway::api::{
    ClientConfig, EventKind, GatewayClient, MemberEvent, OrderState, StreamItem, TradeStage,
};
use vireo_protocol::Mode;
use vireo_runtime::read_key_file;

use super::{ClientContext, Milestone};

pub(super) async fn run_client(context: ClientContext) -> Result<()> {
    let ClientContext { endpoints, member, mut orders, observer, .. } = context;
    let endpoint =
        endpoints.members.iter().find(|endpoint| endpoint.id == member).context("the member is unknown")?;
    let (gateway, api_key) = (
        endpoints.get_node(&endpoint.gateway)?,
        SigningKey::from_secret(&read_key_file(&endpoint.api_key_file)?),
    );
    let client =
        GatewayClient::start(ClientConfig::new(api_key, gateway.key, gateway.address.clone())).await?;
    let mut events = client.subscribe_events(false);
    client.get_balances(member.clone(), 0).await?;
    observer.report_connection();
    loop {
        tokio::select! {
            Some(order) = orders.recv() => {
                let (client, member, observer) = (client.clone(), member.clone(), observer.clone());
                tokio::spawn(async move {
                    let order_id = order.order_id.clone();
                    let is_accepted = client.submit_order(member, order).await.is_ok();
                    observer.report_reply(order_id, is_accepted);
                });
            }
            item = events.receive_item() => {
                if let StreamItem::Event(MemberEvent { kind: EventKind::Order(status), .. }) = item? {
                    for &milestone in list_milestones(&status.state) {
                        observer.report_milestone(status.order_id.clone(), milestone);
                    }
                }
            }
        }
    }
}

fn list_milestones(state: &OrderState) -> &'static [Milestone] {
    match state {
        OrderState::Traded(trade) => match trade.stage {
            TradeStage::Pending => &[Milestone::Traded],
            TradeStage::Settled(_) if trade.mode == Mode::Proven => &[Milestone::Traded, Milestone::Settled],
            TradeStage::Settled(_) => &[Milestone::Settled],
            TradeStage::Rejected(_) => &[Milestone::Failed],
            TradeStage::Challenged { .. } | TradeStage::Defended => &[],
        },
        OrderState::Failed { is_final: true, .. } => &[Milestone::Failed],
        _ => &[],
    }
}
