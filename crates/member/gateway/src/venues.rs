//! Chooses venues and coordinators from what this gateway has observed of them.

use std::collections::{BTreeSet, HashMap};

use vireo_crypto::{PublicKey, hash};
use vireo_market::messages::get_coordinator_index;
use vireo_protocol::{Configuration, VenueId, limits::VENUE_COMMITTEE_SIZE};

use crate::rotation::VenueRotation;

const FIRST_PROBE_DELAY_MS: u64 = 2_000;
const MAX_PROBE_DELAY_MS: u64 = 16_000;
/// The weight of the history in the moving average of the latency.
const LATENCY_SMOOTHING: u64 = 16;

/// One member of one decision committee.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct DecisionNode {
    pub venue: VenueId,
    pub index: usize,
}

/// Whether a venue or a node is suspected. A suspect gets one order as a probe, at growing intervals.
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

/// A moving average of a latency. Timeouts follow it, so that load alone does not multiply the traffic.
#[derive(Default)]
pub(crate) struct MeanLatency {
    /// [`LATENCY_SMOOTHING`] times the mean.
    scaled_ms: u64,
}

impl MeanLatency {
    pub fn add_sample(&mut self, latency_ms: u64) {
        self.scaled_ms = self.scaled_ms - self.get_mean_ms() + latency_ms;
    }

    pub fn get_mean_ms(&self) -> u64 {
        self.scaled_ms / LATENCY_SMOOTHING
    }
}

#[derive(Clone, Default)]
struct VenueHealth {
    health: Health,
    busy_until_ms: u64,
    /// The lowest time from an order to its `Opened`.
    round_trip_ms: Option<u64>,
    members: [Health; VENUE_COMMITTEE_SIZE],
}

pub(crate) struct Venues {
    nodes: HashMap<PublicKey, DecisionNode>,
    venues: Vec<VenueHealth>,
    /// Never empty.
    active_venues: Vec<VenueId>,
    /// Selects among `active_venues`.
    rotation: VenueRotation,
    /// From an order to its coordinator's `Opened`.
    pub open_latency: MeanLatency,
    /// From `Opened` to the same coordinator's `Matched`.
    pub match_latency: MeanLatency,
    /// From a match to its trade on the ledger.
    pub ledger_latency: MeanLatency,
    /// The median of the venues' round trips. Neither load nor a minority of venues can raise it.
    round_trip_ms: u64,
}

impl Venues {
    pub fn new(configuration: &Configuration, first_index: usize) -> Self {
        let mut venues = Self {
            nodes: HashMap::new(),
            venues: Vec::new(),
            active_venues: Vec::new(),
            rotation: VenueRotation::new(first_index),
            open_latency: MeanLatency::default(),
            match_latency: MeanLatency::default(),
            ledger_latency: MeanLatency::default(),
            round_trip_ms: 0,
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
        self.venues.resize(configuration.venues.len(), VenueHealth::default());
        for ((committee, venue), state) in configuration.venues.iter().zip(0..).zip(&mut self.venues) {
            for (index, key) in committee.decision_nodes.into_iter().enumerate() {
                self.nodes.insert(key, DecisionNode { venue, index });
                if let Some(start_ms) = start_ms.filter(|_| !previous_nodes.contains_key(&key)) {
                    let is_new_venue = usize::from(venue) >= previous_count;
                    let health = if is_new_venue { &mut state.health } else { &mut state.members[index] };
                    health.record_success();
                    health.record_failure(start_ms);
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
                now_ms >= venue.busy_until_ms && venue.health.admit_order(now_ms)
            };
            let venue = venues.remove(venues.iter().position(is_available).unwrap_or(0));
            coordinators.push(self.select_member(now_ms, venue));
        }
        coordinators
    }

    /// Records that a coordinator of `venue` took `latency_ms` to open an order.
    pub fn record_opening(&mut self, venue: VenueId, latency_ms: u64) {
        self.open_latency.add_sample(latency_ms);
        let lowest_ms = &mut self.venues[usize::from(venue)].round_trip_ms;
        if lowest_ms.is_none_or(|lowest_ms| latency_ms < lowest_ms) {
            *lowest_ms = Some(latency_ms);
            let mut round_trips_ms: Vec<_> =
                self.venues.iter().filter_map(|venue| venue.round_trip_ms).collect();
            round_trips_ms.sort_unstable();
            self.round_trip_ms = round_trips_ms[round_trips_ms.len() / 2];
        }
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

    pub fn get_node_health(&mut self, node: DecisionNode) -> &mut Health {
        &mut self.venues[usize::from(node.venue)].members[node.index]
    }

    /// Returns the first unsuspected member in the order that all gateways share, which keeps batches large.
    fn select_member(&mut self, now_ms: u64, venue: VenueId) -> DecisionNode {
        let (first_index, members) =
            (get_coordinator_index(venue), &mut self.venues[usize::from(venue)].members);
        let mut indexes =
            (0..VENUE_COMMITTEE_SIZE).map(|offset| (first_index + offset) % VENUE_COMMITTEE_SIZE);
        DecisionNode {
            venue,
            index: indexes.find(|index| members[*index].admit_order(now_ms)).unwrap_or(first_index),
        }
    }
}
