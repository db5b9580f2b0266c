//! The node that answers for a sandbox's automatic dealers, through their gateways' native API.

use std::{collections::HashMap, convert::Infallible};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use vireo_crypto::{Secret, SigningKey};
use vireo_gateway::api::{
    ClientConfig, EventKind, GatewayClient, MemberEvent, QuoteRequest, RequestedLine, StreamItem,
};
use vireo_market::{
    InstrumentId, InstrumentKind, Market, MemberId, convert_rate_to_price, find_pair_id, invert_side,
};
use vireo_protocol::Side;
use vireo_runtime::{Core, Effects, Input, NodeConfig, read_json, run_node_with_services};

use super::{AUTOMATIC_DEALERS, list_automatic_dealers, list_instruments};

/// A currency pair's tick is its mid rate divided by this.
const FX_TICK_DIVISOR: u64 = 10_000;
/// Long enough for a person to accept a price by hand.
const PRICE_LIFETIME_MS: u64 = 31_000;

/// The quoter's connections to gateways need a key other than that of its own listener.
pub(crate) fn derive_api_key(node_secret: &Secret) -> SigningKey {
    SigningKey::from_secret(&node_secret.derive_secret("vireo/quoter-api-key", &()))
}

/// The mid price and the tick of each instrument.
struct PriceList(HashMap<InstrumentId, (u64, u64)>);

impl PriceList {
    fn new() -> Self {
        let entries = list_instruments().into_iter().map(|(instrument, mid_price)| {
            let tick = match instrument.kind {
                InstrumentKind::Bond(_) => 10u64.pow(instrument.get_price_digits()) / 64,
                InstrumentKind::Fx { .. } => mid_price / FX_TICK_DIVISOR,
            };
            (instrument.id, (mid_price, tick))
        });
        Self(entries.collect())
    }

    /// The first automatic dealer is one tick from the mid price, and the second is two.
    fn compute_prices(&self, dealer: &MemberId, request: &QuoteRequest) -> Option<Vec<u64>> {
        let tick_count = 1 + AUTOMATIC_DEALERS.iter().position(|id| *id == dealer.as_str())? as u64;
        let compute_listed_price = |id: &InstrumentId, side| {
            let (mid_price, tick) = self.0.get(id)?;
            Some(if side == Side::Buy {
                mid_price + tick_count * tick
            } else {
                mid_price - tick_count * tick
            })
        };
        let compute_price = |line: &RequestedLine| match find_pair_id(&line.instrument) {
            Some(pair_id) => convert_rate_to_price(compute_listed_price(&pair_id, invert_side(line.side))?),
            None => compute_listed_price(&line.instrument, line.side),
        };
        request.lines.iter().map(compute_price).collect()
    }
}

/// Gives the node a status. Gateways retain requests, so the quoter is ready as soon as it runs.
struct IdleCore;

impl Core for IdleCore {
    type Completion = Infallible;

    fn handle_input(&mut self, _: u64, _: Input<Infallible>, _: &mut Effects<Infallible>) {}

    fn advance(&mut self, _: u64, _: &mut Effects<Infallible>) {}

    fn get_next_deadline_ms(&self) -> Option<u64> {
        None
    }

    fn is_ready(&self) -> bool {
        true
    }
}

/// Runs the quoter that `config` describes until SIGTERM.
pub fn run_quoter_node(config: &NodeConfig) -> Result<()> {
    let market: Market = read_json(config.market_file.as_ref().context("a quoter requires market_file")?)?;
    let (api_key, addresses) = (derive_api_key(&config.load_secret()?), config.load_addresses()?.rpc);
    let mut client_configs = HashMap::new();
    for id in list_automatic_dealers() {
        let gateway =
            market.get_member(&id).with_context(|| format!("the market has no member {id}"))?.gateway;
        let address = addresses.get(&gateway).with_context(|| format!("gateway {gateway} has no address"))?;
        client_configs.insert(gateway, ClientConfig::new(api_key.clone(), gateway, address.clone()));
    }
    let run_services =
        async |_| try_join_all(client_configs.into_values().map(answer_requests)).await.map(drop);
    run_node_with_services(config, [], |_| Ok(IdleCore), run_services)
}

async fn answer_requests(config: ClientConfig) -> Result<()> {
    let (client, price_list) = (GatewayClient::start(config).await?, PriceList::new());
    let mut events = client.subscribe_events(false);
    loop {
        let StreamItem::Event(MemberEvent { member, kind: EventKind::Request(request), .. }) =
            events.receive_item().await?
        else {
            continue;
        };
        let (client, prices) = (client.clone(), price_list.compute_prices(&member, &request));
        tokio::spawn(async move {
            let result = match prices {
                Some(prices) if request.is_price_request => {
                    client
                        .submit_expiring_quote(member, request.request_id, prices, Some(PRICE_LIFETIME_MS))
                        .await
                }
                Some(prices) => client.submit_quote(member, request.request_id, prices).await,
                None => client.decline_request(member, request.request_id).await,
            };
            if let Err(error) = result {
                tracing::debug!(%error, "cannot answer a request");
            }
        });
    }
}
