//! Acts as the demo's client and dealers, through the members' API.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use futures_util::{
    StreamExt,
    future::try_join_all,
    stream::{self, BoxStream, SelectAll},
};
use vireo_gateway::api::{
    ApiError, ClientConfig, CreditLimit, ErrorCode, EventKind, GatewayClient, MemberEvent, OrderMode,
    OrderState, SettlementReceipt, StreamItem, TradeStatus,
};
use vireo_issuer::IssuerClient;
use vireo_market::{Asset, MemberId, Tenor};
use vireo_protocol::{Nullifier, Receipt};
use vireo_runtime::Role;
use vireo_wallet::split_deposit;
use vireo_workload::{Order, Workload};

use crate::{network::Network, replay::create_new_order};

/// In US cents, for each counterparty.
const MAX_OPEN_VALUE: u64 = 10_000_000_000;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// All that a client saw of one order.
pub(super) struct Observation {
    /// Each state with the time since the order was sent.
    pub states: Vec<(Duration, OrderState)>,
    /// The final status of the trade.
    pub trade: TradeStatus,
    pub receipt: Arc<Receipt>,
}

pub(super) struct Members<'a> {
    workload: &'a Workload,
    gateways: HashMap<MemberId, GatewayClient>,
    events: SelectAll<BoxStream<'static, Result<StreamItem, ApiError>>>,
}

impl<'a> Members<'a> {
    pub async fn connect(network: &Network, workload: &'a Workload) -> Result<Self> {
        let endpoints = network.get_endpoints();
        let (mut gateways, mut events) = (HashMap::new(), SelectAll::new());
        for node in endpoints.nodes.iter().filter(|node| node.role == Role::Gateway) {
            let config = ClientConfig::new(node.read_operator_key()?, node.key, node.join_addresses());
            let client = GatewayClient::start(config).await?;
            let items = stream::unfold(client.subscribe_events(true), |mut items| async move {
                Some((items.receive_item().await, items))
            });
            events.push(items.boxed());
            let hosted_members = endpoints.members.iter().filter(|member| member.gateway == node.name);
            gateways.extend(hosted_members.map(|member| (member.id.clone(), client.clone())));
        }
        Ok(Self { workload, gateways, events })
    }

    pub fn get_gateway(&self, member: &MemberId) -> &GatewayClient {
        &self.gateways[member]
    }

    /// Returns once every member's wallet has its opening holdings.
    pub async fn deposit_holdings(&self, network: &Network) -> Result<()> {
        let node = network.get_endpoints().get_issuer();
        let issuer =
            &IssuerClient::connect(node.read_operator_key()?, node.key, node.address.clone()).await?;
        let deposits = self.workload.holdings.iter().map(|holding| async move {
            let member = self.workload.get_member(holding.member_index);
            let amounts = split_deposit(member.role, &holding.asset, holding.amount);
            let notes = amounts.into_iter().map(|amount| (holding.asset.clone(), amount)).collect();
            let height =
                issuer.deposit(&format!("{}-{}", member.id, holding.asset), &member.id, notes).await?;
            self.read_totals(&member.id, height).await
        });
        try_join_all(deposits).await.map(drop)
    }

    /// Returns the member's settled total of each asset at `min_height` or later.
    pub async fn read_totals(&self, member: &MemberId, min_height: u64) -> Result<BTreeMap<Asset, i128>> {
        let balances = self.get_gateway(member).get_balances(member.clone(), min_height).await?.assets;
        Ok((balances.into_iter())
            .map(|balance| (balance.asset, (balance.available + balance.reserved) as i128))
            .filter(|(_, total)| *total > 0)
            .collect())
    }

    /// Lets the client of `order` and each of its dealers grant each other credit for T+0.
    pub async fn grant_credit(&self, order: &Order) -> Result<()> {
        let limit = CreditLimit {
            currency: "USD".parse()?,
            max_open_value: MAX_OPEN_VALUE,
            max_tenor_days: 0,
            max_overdue_value: None,
        };
        let (client, dealers) = (
            &self.workload.get_member(order.client_index).id,
            create_new_order(self.workload, order).dealers,
        );
        for dealer in &dealers {
            self.get_gateway(dealer)
                .set_credit_limits(dealer.clone(), [(client.clone(), limit)].into())
                .await?;
        }
        let limits = dealers.into_iter().map(|dealer| (dealer, limit)).collect();
        self.get_gateway(client).set_credit_limits(client.clone(), limits).await?;
        Ok(())
    }

    pub async fn wait_for_settlement(
        &self,
        member: &MemberId,
        nullifier: Nullifier,
    ) -> Result<SettlementReceipt> {
        loop {
            match self.get_gateway(member).get_settlement_receipt(member.clone(), nullifier).await {
                Err(ApiError { code: ErrorCode::NotFound, .. }) => tokio::time::sleep(POLL_INTERVAL).await,
                result => return Ok(result?),
            }
        }
    }

    /// Submits `order`, quotes for its dealers, and returns once its trade is final. `handle_first_status` runs
    /// when the trade reaches the ledger. With a `tenor`, the order is netted.
    pub async fn trade_order(
        &mut self,
        order: &Order,
        tenor: Option<Tenor>,
        handle_first_status: impl AsyncFnOnce(&GatewayClient, &TradeStatus) -> Result<()>,
    ) -> Result<Observation> {
        let client = &self.workload.get_member(order.client_index).id;
        let (gateway, sent_at) = (self.get_gateway(client).clone(), Instant::now());
        let mut new_order = create_new_order(self.workload, order);
        if tenor.is_some() {
            new_order.mode = OrderMode::Netted(tenor);
        }
        gateway.submit_order(client.clone(), new_order).await?;
        let (mut states, mut handle_first_status) = (Vec::new(), Some(handle_first_status));
        loop {
            let item = self.events.next().await.context("the network has no gateway")??;
            let StreamItem::Event(MemberEvent { member, kind, receipt }) = item else { continue };
            let status = match kind {
                EventKind::Request(request) if *request.reference == *order.id => {
                    let mut quotes = order.iter_quotes();
                    let quote =
                        quotes.find(|quote| self.workload.get_member(quote.get_dealer_index()).id == member);
                    let prices =
                        quote.with_context(|| format!("{member} has no quote"))?.iter_prices().collect();
                    self.get_gateway(&member).submit_quote(member, request.request_id, prices).await?;
                    continue;
                }
                EventKind::Order(status) if *status.order_id == *order.id => status,
                _ => continue,
            };
            states.push((sent_at.elapsed(), status.state.clone()));
            match status.state {
                OrderState::Failed { failure, is_final: true } => {
                    bail!("order {:?} has failed: {failure:?}", order.id)
                }
                OrderState::Traded(trade) => {
                    if let Some(handle_status) = handle_first_status.take() {
                        handle_status(&gateway, &trade).await?;
                    }
                    if trade.is_final() {
                        let receipt = receipt.context("the final status has no receipt")?;
                        return Ok(Observation { states, trade, receipt });
                    }
                }
                _ => {}
            }
        }
    }
}
