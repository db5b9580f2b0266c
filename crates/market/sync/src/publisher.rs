//! Sends committed updates and price publications to the nodes that hold the market.

use std::{collections::BTreeSet, time::Duration};

use tokio::time::{Instant, sleep_until};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_market::Market;
use vireo_protocol::{Configuration, limits::DECISION_QUORUM, wire::Outbox};
use vireo_transport::{AddressBook, Endpoint, EndpointConfig, TransportEvent};

use crate::{MarketMessage, list_market_holders};

/// A node refuses an update until it has read the digest from the ledger. The interval doubles with each send.
const FIRST_RESEND_INTERVAL: Duration = Duration::from_millis(100);
/// Below what a node accepts from an unknown peer: about 31,000 ISINs.
const MAX_PUBLICATION_BYTES: usize = 1_000_000;
/// How long an exchange waits for the nodes that are down, if enough others have answered.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(3);

/// How many holders of the market have answered. The others fetch from the decision nodes that have.
#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    pub stored_count: usize,
    pub holder_count: usize,
}

/// Each method fails unless [`DECISION_QUORUM`] decision nodes answer within `timeout`.
pub struct Publisher<'a> {
    pub configuration: &'a Configuration,
    pub addresses: AddressBook,
    /// The transport key. Only [`Self::fetch_publication`] needs it to be the price publisher's.
    pub signing_key: SigningKey,
    pub timeout: Duration,
}

impl Publisher<'_> {
    /// Sends the updates of `market` from `first_index` on.
    pub async fn send_updates(&self, market: &Market, first_index: u64) -> anyhow::Result<Delivery> {
        let expected = first_index + market.list_updates(first_index).len() as u64;
        let is_stored =
            |reply| matches!(reply, MarketMessage::Stored { sequence, .. } if sequence >= expected);
        self.exchange_messages(market, &MarketMessage::from_market(market, first_index), is_stored).await
    }

    /// Sends the latest publication of `market`.
    pub async fn send_publication(&self, market: &Market) -> anyhow::Result<Delivery> {
        let Some(publication) = market.history.publication.clone() else {
            anyhow::bail!("the market has no publication")
        };
        let byte_count = borsh::object_length(&publication)?;
        anyhow::ensure!(
            byte_count <= MAX_PUBLICATION_BYTES,
            "the publication has {byte_count} bytes, expected at most {MAX_PUBLICATION_BYTES}"
        );
        let expected = publication.published_unix_ms;
        let is_stored = |reply| matches!(reply, MarketMessage::Stored { published_unix_ms, .. } if published_unix_ms == expected);
        self.exchange_messages(market, &MarketMessage::Publication(publication), is_stored).await
    }

    /// Returns `market` with the latest publication that any node has.
    pub async fn fetch_publication(&self, market: Market) -> anyhow::Result<Market> {
        let request =
            MarketMessage::Fetch { first_index: u64::MAX, published_unix_ms: market.get_published_unix_ms() };
        let mut latest = None;
        let handle_reply = |reply| match reply {
            MarketMessage::Publication(publication) => {
                latest = latest.as_ref().unwrap_or(&market).apply_publication(publication).or(latest.take());
                false
            }
            reply => matches!(reply, MarketMessage::Stored { .. }),
        };
        self.exchange_messages(&market, &request, handle_reply).await?;
        Ok(latest.unwrap_or(market))
    }

    /// Repeats `message` to each holder until `handle_reply` returns true for one of its replies.
    async fn exchange_messages(
        &self,
        market: &Market,
        message: &MarketMessage,
        mut handle_reply: impl FnMut(MarketMessage) -> bool,
    ) -> anyhow::Result<Delivery> {
        let config = EndpointConfig {
            addresses: self.addresses.clone(),
            ..EndpointConfig::new(self.signing_key.clone())
        };
        let (endpoint, mut events) = Endpoint::start(config).await?;
        endpoint.add_changed_peers(self.configuration);
        market.history.gateway_addresses.iter().for_each(|(key, address)| endpoint.add_peer(*key, address));
        let mut unconfirmed_keys: BTreeSet<PublicKey> = list_market_holders(self.configuration, market);
        let (holder_count, started_at) = (unconfirmed_keys.len(), Instant::now());
        let (mut decision_node_count, mut resend_at, mut resend_interval) =
            (0, started_at, FIRST_RESEND_INTERVAL);
        while !unconfirmed_keys.is_empty() {
            let timeout =
                if decision_node_count >= DECISION_QUORUM { STRAGGLER_TIMEOUT } else { self.timeout };
            tokio::select! {
                () = sleep_until(started_at + timeout) => break,
                () = sleep_until(resend_at) => {
                    let mut outbox = Outbox::default();
                    outbox.broadcast(unconfirmed_keys.clone(), message);
                    endpoint.send_outbox(&mut outbox);
                    resend_at = Instant::now() + resend_interval;
                    resend_interval = STRAGGLER_TIMEOUT.min(2 * resend_interval);
                }
                Some(event) = events.recv() => {
                    if let TransportEvent::Message(envelope) = event
                        && envelope.decode().is_ok_and(&mut handle_reply)
                        && unconfirmed_keys.remove(&envelope.peer)
                    {
                        decision_node_count += usize::from(self.configuration.find_slot(&envelope.peer).is_some());
                    }
                }
            }
        }
        anyhow::ensure!(
            decision_node_count >= DECISION_QUORUM,
            "only {decision_node_count} decision nodes have confirmed, expected at least {DECISION_QUORUM}"
        );
        Ok(Delivery { stored_count: holder_count - unconfirmed_keys.len(), holder_count })
    }
}
