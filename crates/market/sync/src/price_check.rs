//! Finds out whether a gateway has the latest price publication, which the ledger does not record.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::PublicKey;
use vireo_market::Market;
use vireo_protocol::{Configuration, limits::DECISION_QUORUM, wire::Outbox};

use crate::{MarketMessage, market::list_decision_nodes};

const PROBE_INTERVAL_MS: u64 = 500;

#[derive(Default)]
pub(crate) struct PriceCheck {
    /// The publisher to which the other fields refer.
    publisher: Option<PublicKey>,
    /// The time of the publication that each decision node has last reported.
    reported_times_ms: BTreeMap<PublicKey, u64>,
    /// Each is asked once, so that a node which withholds its publication is passed over.
    fetched_nodes: BTreeSet<PublicKey>,
    /// Allows one fetch for each probe, since a publication can have 1 MB.
    may_fetch: bool,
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
            self.send_probe(configuration, outbox);
        }
    }

    /// Probes once more if the check has passed, since every node of a random sample may be down.
    pub fn send_poll(&mut self, configuration: &Configuration, outbox: &mut Outbox) {
        if self.next_probe_ms.is_none() {
            self.fetched_nodes.clear();
            self.send_probe(configuration, outbox);
        }
    }

    /// Sends each decision node an empty list of updates, which it answers with [`MarketMessage::Stored`].
    fn send_probe(&mut self, configuration: &Configuration, outbox: &mut Outbox) {
        self.may_fetch = true;
        let probe = MarketMessage::Updates { first_index: u64::MAX, updates: Vec::new() };
        outbox.broadcast(list_decision_nodes(configuration), &probe);
    }

    /// Records that the decision node `node` has the publication of `reported_ms`, and fetches it if `market` lacks it.
    pub fn handle_report(&mut self, node: PublicKey, reported_ms: u64, market: &Market, outbox: &mut Outbox) {
        let (first_index, published_unix_ms) = (market.get_update_count(), market.get_published_unix_ms());
        self.reported_times_ms.insert(node, reported_ms);
        if reported_ms > published_unix_ms && self.may_fetch && self.fetched_nodes.insert(node) {
            self.may_fetch = false;
            outbox.send(node, &MarketMessage::Fetch { first_index, published_unix_ms });
        }
    }
}
