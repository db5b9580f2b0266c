//! Reads the plaintext of trades from a venue's decision nodes, which also grant the right to list those trades.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};
use vireo_crypto::{Digest, PublicKey, SignatureBatch, SigningKey};
use vireo_decision::drop_copy::{DropCopyRequest, PERIOD_MS, TermsRequest, TermsResponse, TradeTerms};
use vireo_protocol::{
    Configuration, VenueId,
    limits::{DECISION_FAULT_BOUND, DECISION_QUORUM, DECISION_WEAK_QUORUM, VENUE_COMMITTEE_SIZE},
    rpc::{ReadCapability, ReadScope},
    wire::Envelope,
};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

use crate::connection::NetworkFiles;

/// How many periods a trade's signatures may precede its acceptance: one day.
const MAX_EARLIER_PERIODS: u64 = 86_400_000 / PERIOD_MS;
const RESEND_INTERVAL: Duration = Duration::from_secs(1);

/// Accepts the terms of a trade once enough nodes have sent the same.
#[derive(Default)]
struct Tally {
    /// Each node's copy of each trade that is not yet confirmed.
    copies: BTreeMap<Digest, BTreeMap<PublicKey, TradeTerms>>,
    confirmed: BTreeMap<Digest, TradeTerms>,
}

impl Tally {
    fn new(trade_tags: impl IntoIterator<Item = Digest>) -> Self {
        Self { copies: trade_tags.into_iter().map(|tag| (tag, BTreeMap::new())).collect(), ..Self::default() }
    }

    fn add_copy(&mut self, node: PublicKey, terms: TradeTerms) {
        let Some(copies) = self.copies.get_mut(&terms.trade_tag) else { return };
        copies.insert(node, terms.clone());
        if copies.values().filter(|copy| **copy == terms).count() >= DECISION_WEAK_QUORUM {
            self.copies.remove(&terms.trade_tag);
            self.confirmed.insert(terms.trade_tag, terms);
        }
    }
}

pub(super) struct TermsReader {
    endpoint: Endpoint,
    events: mpsc::Receiver<TransportEvent>,
    venue: VenueId,
    request_id: u64,
    timeout: Duration,
}

impl TermsReader {
    pub async fn start(network: &NetworkFiles, venue: VenueId, signing_key: SigningKey) -> Result<Self> {
        let config = EndpointConfig {
            addresses: network.endpoints.create_address_book(),
            ..EndpointConfig::new(signing_key)
        };
        let (endpoint, events) = Endpoint::start(config).await?;
        Ok(Self {
            endpoint,
            events,
            venue,
            request_id: rand::random::<u32>().into(),
            timeout: network.timeout,
        })
    }

    pub fn list_nodes(&self, configuration: &Configuration) -> Result<[PublicKey; VENUE_COMMITTEE_SIZE]> {
        Ok(configuration.get_venue(self.venue).context("the venue does not exist")?.decision_nodes)
    }

    fn check_refusals(&self, refusal_count: usize) -> Result<()> {
        ensure!(
            refusal_count < DECISION_WEAK_QUORUM,
            "the decision nodes of venue {} do not list key {} in drop_copy_keys",
            self.venue,
            self.endpoint.get_public_key()
        );
        Ok(())
    }

    /// Returns the first valid capability with which the transport key `reader` can list the venue's trades
    /// until at least the ledger time `min_expiry_ms`.
    pub async fn request_capability(
        &mut self,
        configuration: &Configuration,
        reader: PublicKey,
        min_expiry_ms: u64,
    ) -> Result<ReadCapability> {
        self.endpoint.add_changed_peers(configuration);
        let (nodes, deadline) = (self.list_nodes(configuration)?, Instant::now() + self.timeout);
        let is_valid = |capability: &ReadCapability, node| {
            let mut batch = SignatureBatch::new();
            capability.add_signatures(configuration.get_network_id(), &reader, &mut batch);
            capability.grantor == node
                && matches!(capability.scope, ReadScope::VenueTrades { expiry_ms } if expiry_ms >= min_expiry_ms)
                && batch.verify(&mut rand::rng()).is_ok()
        };
        let mut refusing_nodes = BTreeSet::new();
        while Instant::now() < deadline {
            for node in nodes {
                self.endpoint.send(Envelope::new(node, &DropCopyRequest::Capability { reader }));
            }
            let resend_at = Instant::now() + RESEND_INTERVAL;
            while let Ok(Some(event)) = timeout_at(resend_at, self.events.recv()).await {
                let TransportEvent::Message(envelope) = event else { continue };
                match envelope.decode() {
                    _ if !nodes.contains(&envelope.peer) => {}
                    Ok(TermsResponse::Capability(capability)) if is_valid(&capability, envelope.peer) => {
                        return Ok(capability);
                    }
                    Ok(TermsResponse::Unauthorized) if refusing_nodes.insert(envelope.peer) => {
                        self.check_refusals(refusing_nodes.len())?
                    }
                    _ => {}
                }
            }
        }
        bail!("no decision node of venue {} has granted a capability within {:?}", self.venue, self.timeout)
    }

    /// Returns the terms that the nodes confirm within the timeout, of trades that the ledger accepted in `last_period`.
    ///
    /// It omits a trade only if a quorum has answered, since nodes that are down may have its terms.
    pub async fn read_terms(
        &mut self,
        configuration: &Configuration,
        last_period: u64,
        trade_tags: impl IntoIterator<Item = Digest>,
    ) -> Result<BTreeMap<Digest, TradeTerms>> {
        self.endpoint.add_changed_peers(configuration);
        self.request_id += 1;
        let nodes = self.list_nodes(configuration)?;
        let (mut tally, mut refusing_nodes, started_at) =
            (Tally::new(trade_tags), BTreeSet::new(), Instant::now());
        // The number of periods that each node has answered, backwards from `last_period`, and when to ask it next.
        let (mut period_counts, mut send_times) =
            ([0; VENUE_COMMITTEE_SIZE], [started_at; VENUE_COMMITTEE_SIZE]);
        let max_offset = MAX_EARLIER_PERIODS.min(last_period);
        while !tally.copies.is_empty()
            && started_at.elapsed() < self.timeout
            && period_counts.iter().any(|count| *count <= max_offset)
        {
            // A node that has not signed a trade opens an earlier period only once a quorum has answered the later one.
            let mut sorted_counts = period_counts;
            sorted_counts.sort_unstable();
            let open_offset = sorted_counts[DECISION_FAULT_BOUND].min(max_offset);
            for ((node, offset), send_time) in nodes.iter().zip(period_counts).zip(&mut send_times) {
                if offset <= open_offset && *send_time <= Instant::now() {
                    *send_time = Instant::now() + RESEND_INTERVAL;
                    let (period, trade_tags) = (last_period - offset, tally.copies.keys().copied().collect());
                    self.endpoint.send(Envelope::new(
                        *node,
                        &DropCopyRequest::Terms(TermsRequest {
                            request_id: self.request_id,
                            period,
                            trade_tags,
                        }),
                    ));
                }
            }
            let event = timeout_at(Instant::now() + RESEND_INTERVAL, self.events.recv()).await;
            let Ok(Some(TransportEvent::Message(envelope))) = event else { continue };
            let Some(index) = nodes.iter().position(|node| *node == envelope.peer) else { continue };
            match envelope.decode() {
                Ok(TermsResponse::Trades { request_id, period, trades })
                    if request_id == self.request_id
                        && last_period.checked_sub(period) == Some(period_counts[index]) =>
                {
                    (period_counts[index], send_times[index]) = (period_counts[index] + 1, started_at);
                    trades.into_iter().for_each(|terms| tally.add_copy(envelope.peer, terms));
                }
                Ok(TermsResponse::Unauthorized) if refusing_nodes.insert(index) => {
                    self.check_refusals(refusing_nodes.len())?
                }
                _ => {}
            }
        }
        let answer_count = period_counts.iter().filter(|count| **count > max_offset).count();
        ensure!(
            tally.copies.is_empty() || answer_count >= DECISION_QUORUM,
            "only {answer_count} decision nodes of venue {} have answered within {:?}, expected at least \
             {DECISION_QUORUM}",
            self.venue,
            self.timeout
        );
        Ok(tally.confirmed)
    }
}

#[cfg(test)]
mod tests {
    use vireo_prover::testing::{TestNetwork, derive_test_key, derive_test_keys};

    use super::*;

    /// Nodes 0 to 2 have signed the trade in period 7, nodes 3 and 4 have not, and the other two are down.
    #[tokio::test]
    async fn find_terms_that_were_signed_in_an_earlier_period() {
        let (trade_tag, key) = (Digest([1; 32]), derive_test_key("client"));
        let terms = TradeTerms { trade_tag, client: key, dealer: key, lines: Vec::new() };
        let mut reader_config = EndpointConfig::new(derive_test_keys("reader").signing_key);
        for index in 0..5 {
            let config = EndpointConfig {
                listen_address: "127.0.0.1:0".parse().ok(),
                ..EndpointConfig::new(derive_test_keys(&format!("decision-0-{index}")).signing_key)
            };
            let (endpoint, mut events) = Endpoint::start(config).await.unwrap();
            reader_config
                .addresses
                .insert(endpoint.get_public_key(), endpoint.get_listen_address().unwrap().to_string());
            let terms = terms.clone();
            tokio::spawn(async move {
                while let Some(event) = events.recv().await {
                    let TransportEvent::Message(envelope) = event else { continue };
                    let Ok(DropCopyRequest::Terms(TermsRequest { request_id, period, .. })) =
                        envelope.decode()
                    else {
                        panic!("expected a request for terms")
                    };
                    let trades = Vec::from_iter((index < 3 && period == 7).then(|| terms.clone()));
                    endpoint.send(Envelope::new(
                        envelope.peer,
                        &TermsResponse::Trades { request_id, period, trades },
                    ));
                }
            });
        }
        let (endpoint, events) = Endpoint::start(reader_config).await.unwrap();
        let mut reader =
            TermsReader { endpoint, events, venue: 0, request_id: 0, timeout: Duration::from_secs(60) };
        let confirmed =
            reader.read_terms(&TestNetwork::default().configuration, 9, [trade_tag]).await.unwrap();
        assert!(confirmed[&trade_tag] == terms);
    }

    #[test]
    fn confirm_no_terms_that_only_two_nodes_have_sent() {
        let trade_tag = Digest([1; 32]);
        let create_terms = |dealer| TradeTerms {
            trade_tag,
            client: derive_test_key("client"),
            dealer: derive_test_key(dealer),
            lines: Vec::new(),
        };
        let mut tally = Tally::new([trade_tag]);
        for (node, dealer) in
            [("0", "false"), ("1", "false"), ("1", "false"), ("2", "true"), ("3", "true"), ("4", "true")]
        {
            assert!(tally.confirmed.is_empty());
            tally.add_copy(derive_test_key(node), create_terms(dealer));
        }
        assert!(tally.confirmed[&trade_tag] == create_terms("true"));
    }
}
