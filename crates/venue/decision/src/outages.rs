//! Tells a client that a dealer without a response may only be restarting, so that the client repeats the auction.

use std::collections::HashMap;

use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    Market,
    messages::{OrderRefusal, ToMember},
};

use crate::{DecisionCore, machine::Effects};

/// How long after its disconnect a gateway counts as restarting. It includes the time to catch up with the ledger.
const RESTART_WINDOW_MS: u64 = 10_000;

struct Outage {
    start_ms: u64,
    has_reconnected: bool,
}

/// The latest outage of each gateway of the market.
#[derive(Default)]
pub(crate) struct GatewayOutages(HashMap<PublicKey, Outage>);

impl GatewayOutages {
    pub fn handle_connect(&mut self, peer: PublicKey) {
        self.0.entry(peer).and_modify(|outage| outage.has_reconnected = true);
    }

    /// Each failed dial repeats the disconnect, and starts no new outage.
    pub fn handle_disconnect(&mut self, now_ms: u64, market: &Market, peer: PublicKey) {
        let is_gateway = || market.members.iter().any(|member| member.gateway == peer);
        if self.0.get(&peer).map_or_else(is_gateway, |outage| outage.has_reconnected) {
            self.0.insert(peer, Outage { start_ms: now_ms, has_reconnected: false });
        }
    }
}

impl DecisionCore {
    /// Only for an auction that has timed out. The report does not depend on the other dealers' responses.
    pub(crate) fn report_dealer_outage(&self, now_ms: u64, order_digest: Digest, effects: &mut Effects) {
        let Some(tracked) = self.book.get(&order_digest) else { return };
        let has_outage = (tracked.entry.auction.order.terms.dealers.iter())
            .filter(|dealer| tracked.is_awaiting(dealer))
            .filter_map(|dealer| self.outages.0.get(&self.committee.find_gateway(dealer)?))
            .any(|outage| now_ms < outage.start_ms + RESTART_WINDOW_MS);
        if has_outage {
            let message = ToMember::Refused { order_digest, refusal: OrderRefusal::DealerDisconnected };
            self.send_to_client(&order_digest, &message, effects);
        }
    }
}
