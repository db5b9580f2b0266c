//! Counts a replica's connections to each venue, so that it can pass the session to a peer that has more.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use vireo_protocol::{Configuration, VenueId};
use vireo_transport::Endpoint;

use super::LeaseHolder;

static CONNECTED_COUNTS: Mutex<BTreeMap<VenueId, usize>> = Mutex::new(BTreeMap::new());

impl LeaseHolder {
    /// Returns how many decision nodes of each active venue were connected at the lease's latest renewal.
    pub fn count_venue_connections() -> BTreeMap<VenueId, usize> {
        CONNECTED_COUNTS.lock().clone()
    }
}

#[derive(Default)]
pub(super) struct VenueLinks {
    /// A venue counts from the renewal after its first dial.
    dialed_venues: BTreeSet<VenueId>,
}

impl VenueLinks {
    /// Also sends a request to each node, since only unacknowledged data closes a connection that drops packets.
    pub fn update_counts(&mut self, endpoint: &Endpoint, configuration: &Configuration) {
        let mut counts = BTreeMap::new();
        for (id, venue) in
            (0..).zip(&configuration.venues).filter(|(id, _)| configuration.is_venue_active(*id))
        {
            if !self.dialed_venues.insert(id) {
                counts
                    .insert(id, venue.decision_nodes.iter().filter(|key| endpoint.is_connected(key)).count());
            }
            venue.decision_nodes.into_iter().for_each(|key| endpoint.dial_peer(key));
        }
        *CONNECTED_COUNTS.lock() = counts;
    }
}
