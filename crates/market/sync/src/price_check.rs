//! Finds out whether a gateway has the latest price publication, which the ledger does not record.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::PublicKey;
use vireo_market::Market;
use vireo_protocol::{Configuration, limits::DECISION_QUORUM, wire::Outbox};

use crate::{MarketMessage, market::list_decision_nodes};

const PROBE_INTERVAL_MS: u64 = 500;
/// Allows one fetch for the answers to a probe, since a publication can have megabytes.
const MIN_FETCH_INTERVAL_MS: u64 = PROBE_INTERVAL_MS / 2;

#[derive(Default)]
pub(crate) struct PriceCheck {
    /// The publisher to which the other fields refer.
    publisher: Option<PublicKey>,
    /// The time of the publication that each decision node has last reported.
    reported_times_ms: BTreeMap<PublicKey, u64>,
    /// Each is asked once while the market has the publication of `own_time_ms`, so that a node which withholds its
    /// publication is passed over.
    fetched_nodes: BTreeSet<PublicKey>,
    own_time_ms: u64,
    next_fetch_ms: u64,
    /// `None` once the check has passed.
    next_probe_ms: Option<u64>,
}

impl PriceCheck {
    /// Returns whether a quorum of one venue has no later publication than `market`. It stays true until the publisher changes.
    pub fn update_result(&mut self, configuration: &Configuration, market: &Market) -> bool {
        if self.publisher != market.price_publisher {
            let (publisher, next_probe_ms) = (market.price_publisher, market.price_publisher.map(|_| 0));
            *self = Self { publisher, next_probe_ms, ..Self::default() };
        }
        let has_no_later_publication = |node: &&PublicKey| {
            self.reported_times_ms
                .get(*node)
                .is_some_and(|time_ms| *time_ms <= market.get_published_unix_ms())
        };
        self.next_probe_ms.take_if(|_| {
            (configuration.venues.iter()).any(|venue| {
                venue.decision_nodes.iter().filter(has_no_later_publication).count() >= DECISION_QUORUM
            })
        });
        self.next_probe_ms.is_none()
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.next_probe_ms
    }

    pub fn send_due_probe(&mut self, now_ms: u64, configuration: &Configuration, outbox: &mut Outbox) {
        if self.next_probe_ms.is_some_and(|probe_ms| probe_ms <= now_ms) {
            self.next_probe_ms = Some(now_ms + PROBE_INTERVAL_MS);
            Self::send_probe(configuration, outbox);
        }
    }

    /// Probes once more if the check has passed, since every node of a random sample may be down.
    pub fn send_poll(&mut self, configuration: &Configuration, outbox: &mut Outbox) {
        if self.next_probe_ms.is_none() {
            self.fetched_nodes.clear();
            Self::send_probe(configuration, outbox);
        }
    }

    /// Sends each decision node an empty list of updates, which it answers with [`MarketMessage::Stored`].
    fn send_probe(configuration: &Configuration, outbox: &mut Outbox) {
        let probe = MarketMessage::Updates { first_index: u64::MAX, updates: Vec::new() };
        outbox.broadcast(list_decision_nodes(configuration), &probe);
    }

    /// Records that the decision node `node` has the publication of `reported_ms`, and fetches it if `market` lacks it.
    pub fn handle_report(
        &mut self,
        now_ms: u64,
        node: PublicKey,
        reported_ms: u64,
        market: &Market,
        outbox: &mut Outbox,
    ) {
        let (first_index, published_unix_ms) = (market.get_update_count(), market.get_published_unix_ms());
        self.reported_times_ms.insert(node, reported_ms);
        if std::mem::replace(&mut self.own_time_ms, published_unix_ms) != published_unix_ms {
            self.fetched_nodes.clear();
        }
        if reported_ms > published_unix_ms && now_ms >= self.next_fetch_ms && self.fetched_nodes.insert(node)
        {
            self.next_fetch_ms = now_ms + MIN_FETCH_INTERVAL_MS;
            outbox.send(node, &MarketMessage::Fetch { first_index, published_unix_ms });
        }
    }
}
