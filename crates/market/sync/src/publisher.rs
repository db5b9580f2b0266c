//! Sends market updates and price publications to the nodes that hold the market.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use tokio::time::{Instant, sleep, sleep_until};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_market::{Market, MarketUpdate, ReferenceData};
use vireo_protocol::{
    Configuration, SignedChange, StagedChange, VenueId, limits::DECISION_QUORUM, wire::Envelope,
};
use vireo_transport::{AddressBook, Endpoint, EndpointConfig, TransportEvent};

use crate::{
    MarketMessage, list_market_holders, market::list_decision_nodes, messages::compute_reservation_digest,
    upload::split_publication,
};

/// A node refuses an update until it has read the digest from the ledger. The interval doubles with each send.
const FIRST_RESEND_INTERVAL: Duration = Duration::from_millis(100);
/// How long an exchange waits for the nodes that are down, if enough others have answered.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(3);
/// A publication that met a concurrent one starts again after a random delay of up to this plus four times its duration.
const BASE_BACKOFF: Duration = Duration::from_millis(500);

/// How many holders of the market have answered. The others fetch from the decision nodes that have.
#[derive(Clone, Debug)]
pub struct Delivery {
    pub stored_count: usize,
    pub holder_count: usize,
    /// The active venues of which fewer than [`DECISION_QUORUM`] decision nodes have answered.
    pub unconfirmed_venues: Vec<VenueId>,
}

/// Each method fails unless [`DECISION_QUORUM`] decision nodes answer within `timeout`.
pub struct Publisher<'a> {
    pub configuration: &'a Configuration,
    pub addresses: AddressBook,
    /// The transport key, which no other process may use.
    pub signing_key: SigningKey,
    pub timeout: Duration,
}

/// The decision nodes' answers to one step of a publication.
#[derive(Default)]
struct Votes {
    accepted_count: usize,
    /// The time that each node which refused has reserved.
    reserved_times_ms: Vec<u64>,
}

impl Votes {
    fn is_accepted(&self) -> bool {
        self.accepted_count >= DECISION_QUORUM && self.accepted_count > self.reserved_times_ms.len()
    }
}

impl Publisher<'_> {
    /// Has decision nodes store `update` before the ledger gets `signed`, so that they need nothing from this process afterwards.
    pub async fn stage_update(
        &self,
        market: &Market,
        signed: &SignedChange,
        update: &MarketUpdate,
    ) -> anyhow::Result<StagedChange> {
        let message = MarketMessage::Stage { signed: Box::new(signed.clone()), update: update.clone() };
        let (digest, signatures) = (signed.change.compute_staging_digest(), RefCell::new(Vec::new()));
        let handle_reply = |peer: PublicKey, reply| match reply {
            MarketMessage::Staged { signature } if peer.verify(&digest, &signature).is_ok() => {
                signatures.borrow_mut().push((peer, signature));
                true
            }
            _ => false,
        };
        let find_quorum = || StagedChange::from_signatures(self.configuration, signed, &signatures.borrow());
        self.exchange_messages(market, &[message], handle_reply, || find_quorum().is_some()).await?;
        find_quorum()
            .with_context(|| format!("no venue has {DECISION_QUORUM} decision nodes that have confirmed"))
    }

    /// Sends the updates of `market` from `first_index` on.
    pub async fn send_updates(&self, market: &Market, first_index: u64) -> anyhow::Result<Delivery> {
        let expected = first_index + market.list_updates(first_index).len() as u64;
        let is_stored =
            |_, reply| matches!(reply, MarketMessage::Stored { sequence, .. } if sequence >= expected);
        self.exchange_messages(market, &[MarketMessage::from_market(market, first_index)], is_stored, || true)
            .await
    }

    /// Publishes the latest reference data with the result of `load_changes`, and returns the market that has it.
    ///
    /// As in Paxos, it first reserves its time at a quorum, which returns its latest data and confirms no earlier publication from
    /// then on. Each confirmed publication is therefore part of every later one. It waits up to `timeout` for every active
    /// venue, since one in [`Delivery::unconfirmed_venues`] can still match under the earlier collars.
    pub async fn publish_prices(
        &self,
        mut market: Market,
        publisher_key: &SigningKey,
        start_unix_ms: u64,
        mut load_changes: impl FnMut(&Market) -> anyhow::Result<ReferenceData>,
    ) -> anyhow::Result<(Market, Delivery)> {
        let (started_at, mut reserved_ms) = (Instant::now(), 0u64);
        loop {
            let attempted_at = Instant::now();
            let next_ms = reserved_ms.max(market.get_published_unix_ms()).checked_add(1);
            let next_ms =
                next_ms.context("no publication can follow the latest; appoint another publisher")?;
            let unix_ms = next_ms.max(start_unix_ms + started_at.elapsed().as_millis() as u64);
            let digest = compute_reservation_digest(&market, self.signing_key.get_public_key(), unix_ms);
            let (signature, published_unix_ms) =
                (publisher_key.sign(&digest), market.get_published_unix_ms());
            let request = MarketMessage::Reserve { unix_ms, signature, published_unix_ms };
            let (mut votes, _) = self.collect_votes(&mut market, &[request], unix_ms).await?;
            if votes.is_accepted() && market.get_published_unix_ms() < unix_ms {
                let publication =
                    Arc::new(market.sign_publication(load_changes(&market)?, unix_ms, publisher_key));
                let parts = split_publication(&publication, signature)?;
                let messages = Vec::from_iter(parts.into_iter().map(MarketMessage::PublicationPart));
                let delivery;
                (votes, delivery) = self.collect_votes(&mut market, &messages, unix_ms).await?;
                if votes.is_accepted() {
                    return Ok((market.apply_publication(publication).unwrap_or(market), delivery));
                }
            }
            anyhow::ensure!(
                started_at.elapsed() < self.timeout,
                "the publication is not confirmed, because concurrent ones kept overtaking it"
            );
            // Two faulty nodes must not be able to push the time forward.
            votes.reserved_times_ms.sort_unstable();
            reserved_ms = votes.reserved_times_ms.into_iter().nth_back(2).unwrap_or(unix_ms);
            sleep((BASE_BACKOFF + 4 * attempted_at.elapsed()).mul_f64(rand::random())).await;
        }
    }

    /// Sends one step of the publication at `unix_ms`, and applies to `market` each later publication in the answers.
    async fn collect_votes(
        &self,
        market: &mut Market,
        messages: &[MarketMessage],
        unix_ms: u64,
    ) -> anyhow::Result<(Votes, Delivery)> {
        let (mut votes, mut latest) = (Votes::default(), None);
        let handle_reply = |peer, reply| {
            let is_decision_node = list_decision_nodes(self.configuration).any(|key| key == peer);
            let (reserved_ms, is_granted) = match reply {
                MarketMessage::Stored { published_unix_ms, .. } => (published_unix_ms, true),
                MarketMessage::Reserved { unix_ms, is_granted, publication } => {
                    // A node that grants the reservation has this market's appointment of the publisher.
                    let update_count =
                        if is_decision_node && is_granted { market.get_update_count() } else { 0 };
                    let next = publication.and_then(|publication| {
                        latest.as_ref().unwrap_or(&*market).restore_publication(publication, update_count)
                    });
                    latest = next.or(latest.take());
                    (unix_ms, is_granted)
                }
                _ => return false,
            };
            if is_decision_node && is_granted && reserved_ms == unix_ms {
                votes.accepted_count += 1;
            } else if is_decision_node && reserved_ms >= unix_ms {
                votes.reserved_times_ms.push(reserved_ms);
            }
            reserved_ms >= unix_ms
        };
        let delivery = self
            .exchange_messages(market, messages, handle_reply, || true)
            .await
            .context("the publication is not confirmed")?;
        if let Some(latest) = latest {
            *market = latest;
        }
        Ok((votes, delivery))
    }

    /// Repeats a message to each holder until `handle_reply` returns true for one of its replies. Its first argument is
    /// the sender. The message is the first of `messages`, or the one that the holder has asked for.
    ///
    /// Only decision nodes get an update that is not final. A quorum of them suffices once `is_sufficient` holds.
    async fn exchange_messages(
        &self,
        market: &Market,
        messages: &[MarketMessage],
        mut handle_reply: impl FnMut(PublicKey, MarketMessage) -> bool,
        is_sufficient: impl Fn() -> bool,
    ) -> anyhow::Result<Delivery> {
        let config = EndpointConfig {
            addresses: self.addresses.clone(),
            ..EndpointConfig::new(self.signing_key.clone())
        };
        let (endpoint, mut events) = Endpoint::start(config).await?;
        endpoint.add_changed_peers(self.configuration);
        market.history.gateway_addresses.iter().for_each(|(key, address)| endpoint.add_peer(*key, address));
        let decision_nodes: BTreeSet<PublicKey> = list_decision_nodes(self.configuration).collect();
        let (mut unconfirmed_keys, straggler_timeout) = match messages[0] {
            MarketMessage::Stage { .. } => (decision_nodes.clone(), Duration::ZERO),
            _ => (list_market_holders(self.configuration, market), STRAGGLER_TIMEOUT),
        };
        let (holder_count, started_at) = (unconfirmed_keys.len(), Instant::now());
        let (mut decision_node_count, mut resend_at, mut resend_interval) =
            (0, started_at, FIRST_RESEND_INTERVAL);
        let envelopes = Vec::from_iter(
            messages.iter().map(|message| Envelope::new(self.signing_key.get_public_key(), message)),
        );
        let send_message = |peer, index: usize| endpoint.send(Envelope { peer, ..envelopes[index].clone() });
        let mut message_indexes = BTreeMap::new();
        while !unconfirmed_keys.is_empty() {
            let lacks_venue = matches!(messages[0], MarketMessage::PublicationPart(_))
                && !self.list_unconfirmed_venues(&unconfirmed_keys).is_empty();
            let timeout = if decision_node_count >= DECISION_QUORUM && !lacks_venue && is_sufficient() {
                straggler_timeout
            } else {
                self.timeout
            };
            tokio::select! {
                () = sleep_until(started_at + timeout) => break,
                () = sleep_until(resend_at) => {
                    for peer in &unconfirmed_keys {
                        send_message(*peer, message_indexes.get(peer).copied().unwrap_or(0));
                    }
                    resend_at = Instant::now() + resend_interval;
                    resend_interval = STRAGGLER_TIMEOUT.min(2 * resend_interval);
                }
                Some(event) = events.recv() => {
                    let TransportEvent::Message(envelope) = event else { continue };
                    let (peer, Ok(reply)) = (envelope.peer, envelope.decode()) else { continue };
                    if let MarketMessage::PartsStored { part_count } = reply {
                        let index = part_count as usize;
                        if index < messages.len() && message_indexes.insert(peer, index) != Some(index) {
                            send_message(peer, index);
                        }
                    } else if unconfirmed_keys.contains(&peer) && handle_reply(peer, reply) {
                        unconfirmed_keys.remove(&peer);
                        decision_node_count += usize::from(decision_nodes.contains(&peer));
                    }
                }
            }
        }
        anyhow::ensure!(
            decision_node_count >= DECISION_QUORUM,
            "only {decision_node_count} decision nodes have confirmed, expected at least {DECISION_QUORUM}"
        );
        Ok(Delivery {
            stored_count: holder_count - unconfirmed_keys.len(),
            holder_count,
            unconfirmed_venues: self.list_unconfirmed_venues(&unconfirmed_keys),
        })
    }

    fn list_unconfirmed_venues(&self, unconfirmed_keys: &BTreeSet<PublicKey>) -> Vec<VenueId> {
        let venues = (0..).zip(&self.configuration.venues).filter(|(id, venue)| {
            let confirmed_nodes = venue.decision_nodes.iter().filter(|key| !unconfirmed_keys.contains(key));
            self.configuration.is_venue_active(*id) && confirmed_nodes.count() < DECISION_QUORUM
        });
        venues.map(|(id, _)| id).collect()
    }
}
