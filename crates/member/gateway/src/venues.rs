//! Chooses venues from what this gateway has observed of them, and sends them its orders.

use std::collections::{BTreeSet, HashMap};

use vireo_crypto::{PublicKey, hash};
use vireo_protocol::{Configuration, VenueId, wire::Outbox};
use vireo_rounds::{LatencyEstimator, VenueLink};

use crate::rotation::VenueRotation;

const FIRST_PROBE_DELAY_MS: u64 = 2_000;
const MAX_PROBE_DELAY_MS: u64 = 16_000;
/// Acknowledgements whose mean round trip exceeds the network's by this much show an overload. No dealer can delay them.
const MAX_QUEUEING_DELAY_MS: u64 = 200;
/// How long an overload is assumed after its latest sign. Credits hide it in between.
pub(crate) const OVERLOAD_WINDOW_MS: u64 = 30_000;

/// One member of one decision committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct DecisionNode {
    pub venue: VenueId,
    pub index: usize,
}

/// Whether a venue is suspected. A suspect gets one order as a probe, at growing intervals.
#[derive(Clone, Copy, Default)]
pub(crate) struct Health {
    /// The time of the next probe, and the delay before it.
    probe: Option<(u64, u64)>,
}

impl Health {
    pub fn record_failure(&mut self, now_ms: u64) {
        self.probe.get_or_insert((now_ms + FIRST_PROBE_DELAY_MS, FIRST_PROBE_DELAY_MS));
    }

    pub fn record_success(&mut self) {
        self.probe = None;
    }

    /// Returns whether to send an order, and counts it as the probe if one is due.
    fn admit_order(&mut self, now_ms: u64) -> bool {
        let Some((due_ms, delay_ms)) = &mut self.probe else { return true };
        let is_due = now_ms >= *due_ms;
        if is_due {
            *delay_ms = MAX_PROBE_DELAY_MS.min(2 * *delay_ms);
            *due_ms = now_ms + *delay_ms;
        }
        is_due
    }
}

struct VenueState {
    link: VenueLink,
    health: Health,
    busy_until_ms: u64,
    min_round_trip_ms: Option<u64>,
}

pub(crate) struct Venues {
    nodes: HashMap<PublicKey, DecisionNode>,
    venues: Vec<VenueState>,
    /// Never empty.
    active_venues: Vec<VenueId>,
    /// Selects among `active_venues`.
    rotation: VenueRotation,
    /// From a match to its trade on the ledger.
    pub ledger_latency: LatencyEstimator,
    /// The median of the venues' lowest round trips. Neither load nor a minority of venues can raise it.
    round_trip_ms: u64,
    /// From a round to its acknowledgement, at all venues.
    acknowledgement_latency: LatencyEstimator,
    overloaded_until_ms: u64,
}

impl Venues {
    pub fn new(configuration: &Configuration, first_index: usize) -> Self {
        let mut venues = Self {
            nodes: HashMap::new(),
            venues: Vec::new(),
            active_venues: Vec::new(),
            rotation: VenueRotation::new(first_index),
            ledger_latency: LatencyEstimator::default(),
            round_trip_ms: 0,
            acknowledgement_latency: LatencyEstimator::default(),
            overloaded_until_ms: 0,
        };
        venues.set_configuration(configuration, None);
        venues
    }

    /// A venue or a node that has only just got its slot, at `start_ms`, is avoided while it catches up.
    ///
    /// The nodes of a retired venue stay known, since they hold the decisions behind its pending claims.
    pub fn set_configuration(&mut self, configuration: &Configuration, start_ms: Option<u64>) {
        let previous_nodes = std::mem::take(&mut self.nodes);
        let previous_count = self.venues.len();
        self.venues.extend((previous_count..configuration.venues.len()).map(|venue| VenueState {
            link: VenueLink::new(venue as VenueId),
            health: Health::default(),
            busy_until_ms: 0,
            min_round_trip_ms: None,
        }));
        for ((committee, venue), state) in configuration.venues.iter().zip(0..).zip(&mut self.venues) {
            for (index, key) in committee.decision_nodes.into_iter().enumerate() {
                self.nodes.insert(key, DecisionNode { venue, index });
                if let Some(start_ms) = start_ms.filter(|_| !previous_nodes.contains_key(&key)) {
                    if usize::from(venue) >= previous_count {
                        state.health.record_failure(start_ms);
                    } else {
                        state.link.suspend_member(start_ms, index);
                    }
                }
            }
        }
        self.active_venues = (0..configuration.venues.len() as VenueId)
            .filter(|venue| configuration.is_venue_active(*venue))
            .collect();
    }

    pub fn find_node(&self, key: &PublicKey) -> Option<DecisionNode> {
        self.nodes.get(key).copied()
    }

    /// Returns the active venues in an order that is fixed for `client`, so that its orders stay at one venue.
    ///
    /// A venue that sees an account's notes before and after a trade elsewhere can compute that trade's amounts. The
    /// order is a rendezvous hash, so adding or retiring a venue moves only that venue's clients.
    pub fn rank_venues(&self, client: &PublicKey) -> Vec<VenueId> {
        let mut venues = self.active_venues.clone();
        venues.sort_by_cached_key(|venue| hash("vireo/venue-rank", &(client, venue)));
        venues
    }

    /// Returns the active venues in `list`, in order of preference for the next order.
    pub fn rotate_venues(
        &mut self,
        now_ms: u64,
        ledger_time_ms: u64,
        list: &BTreeSet<VenueId>,
    ) -> Vec<VenueId> {
        let indexes = self.rotation.list_indexes(now_ms, ledger_time_ms, self.active_venues.len());
        indexes
            .into_iter()
            .map(|index| self.active_venues[index])
            .filter(|venue| list.contains(venue))
            .collect()
    }

    /// Returns the coordinators of the first `count` of `venues`, or of all if there are fewer.
    ///
    /// A suspected or busy venue is chosen only if there is no other.
    pub fn select_coordinators(
        &mut self,
        now_ms: u64,
        mut venues: Vec<VenueId>,
        count: usize,
    ) -> Vec<DecisionNode> {
        let mut coordinators = Vec::new();
        while coordinators.len() < count && !venues.is_empty() {
            let is_available = |venue: &VenueId| {
                let venue = &mut self.venues[usize::from(*venue)];
                now_ms >= venue.busy_until_ms && venue.link.has_credit() && venue.health.admit_order(now_ms)
            };
            let venue = venues.remove(venues.iter().position(is_available).unwrap_or(0));
            coordinators.push(DecisionNode { venue, index: self.get_link(venue).get_leader() });
        }
        coordinators
    }

    pub fn handle_acknowledgement(&mut self, now_ms: u64, sender: DecisionNode, round: u64, credit: u16) {
        let VenueState { link, min_round_trip_ms: lowest_ms, .. } =
            &mut self.venues[usize::from(sender.venue)];
        let Some(latency_ms) = link.handle_acknowledgement(now_ms, sender.index, round, credit) else {
            return;
        };
        if lowest_ms.is_none_or(|lowest_ms| latency_ms < lowest_ms) {
            *lowest_ms = Some(latency_ms);
            let mut round_trips_ms: Vec<_> =
                self.venues.iter().filter_map(|venue| venue.min_round_trip_ms).collect();
            round_trips_ms.sort_unstable();
            self.round_trip_ms = round_trips_ms[round_trips_ms.len() / 2];
        }
        self.acknowledgement_latency.add_sample(latency_ms);
        if self.acknowledgement_latency.get_mean_ms() >= self.round_trip_ms + MAX_QUEUEING_DELAY_MS {
            self.overloaded_until_ms = now_ms + OVERLOAD_WINDOW_MS;
        }
    }

    /// Returns whether rounds have recently waited in queues of this gateway or of the venues.
    pub fn is_overloaded(&self, now_ms: u64) -> bool {
        now_ms < self.overloaded_until_ms
    }

    pub fn get_round_trip_ms(&self) -> u64 {
        self.round_trip_ms
    }

    /// Records the size of the batch in which an order of this gateway was matched.
    pub fn record_batch(&mut self, now_ms: u64, batch_size: u32) {
        self.rotation.record_batch(now_ms, self.active_venues.len(), batch_size);
    }

    /// Returns the earliest time at which some venue is not busy.
    pub fn get_idle_time_ms(&self) -> u64 {
        self.active_venues
            .iter()
            .map(|venue| self.venues[usize::from(*venue)].busy_until_ms)
            .min()
            .unwrap_or(0)
    }

    pub fn record_busy(&mut self, venue: VenueId, until_ms: u64) {
        self.venues[usize::from(venue)].busy_until_ms = until_ms;
    }

    pub fn get_venue_health(&mut self, venue: VenueId) -> &mut Health {
        &mut self.venues[usize::from(venue)].health
    }

    pub fn read_link(&self, venue: VenueId) -> &VenueLink {
        &self.venues[usize::from(venue)].link
    }

    pub fn get_link(&mut self, venue: VenueId) -> &mut VenueLink {
        &mut self.venues[usize::from(venue)].link
    }

    /// Returns `false` while orders wait for credit from the leader of `venue`.
    pub fn has_credit(&self, venue: VenueId) -> bool {
        self.venues[usize::from(venue)].link.has_credit()
    }

    pub fn send_rounds(
        &mut self,
        now_ms: u64,
        configuration: &Configuration,
        quote_timeout_ms: u64,
        outbox: &mut Outbox,
    ) {
        for (state, venue) in self.venues.iter_mut().zip(&configuration.venues) {
            state.link.advance(now_ms, &venue.decision_nodes, quote_timeout_ms, outbox);
        }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.venues.iter().filter_map(|venue| venue.link.get_next_deadline_ms()).min()
    }
}
