//! Admits the orders of a gateway's round or poll, and grants it credit for more.

use std::sync::Arc;

use vireo_crypto::PublicKey;
use vireo_market::{
    Order, check_order,
    messages::{MAX_CREDIT, OrderRefusal, ToMember},
};

use crate::{auctioneer::Auctioneer, context::Context, notices::Notifier, store::Store};

/// Gateways get no credit while a closed auction has waited this long for its certificate.
pub(crate) const MAX_BACKLOG_MS: u64 = 500;
/// From this multiple of [`MAX_BACKLOG_MS`], orders are refused whatever their credit.
const REFUSAL_BACKLOG_RATIO: u64 = 3;
pub(crate) const BUSY_RETRY_MS: u32 = 200;
const MARKET_RETRY_MS: u32 = 50;

/// What a gateway asks this member to do with an order, apart from repeating a known outcome.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Assignment {
    Leader,
    /// It coordinates an overdue order.
    Backup,
    /// It only refuses an overdue order that is invalid.
    Witness,
}

pub(crate) struct Intake<'a> {
    pub context: &'a mut Context,
    pub auctioneer: &'a mut Auctioneer,
    pub notifier: &'a mut Notifier,
    pub store: &'a Store,
    pub gateway: PublicKey,
    /// How long the oldest closed auction has waited for its certificate.
    pub backlog_ms: u64,
}

impl Intake<'_> {
    pub fn handle_round(mut self, round: u64, orders: Vec<Arc<Order>>, assignment: Assignment) {
        let credit = if self.is_over_share(MAX_BACKLOG_MS) { 0 } else { MAX_CREDIT };
        self.context.send(self.gateway, &ToMember::Acknowledgement { round, credit });
        for order in orders {
            if self.context.committee.find_client_gateway(&order) == Some(self.gateway) {
                self.handle_order(Arc::unwrap_or_clone(order), assignment);
            }
        }
    }

    fn handle_order(&mut self, order: Order, assignment: Assignment) {
        let (gateway, now_ms) = (self.gateway, self.context.now_ms);
        let order_digest =
            order.get_authorization().compute_digest(self.context.committee.configuration.get_network_id());
        if self.notifier.repeat_outcome(self.context, self.store, gateway, order_digest, &order) {
            return;
        }
        let tracked = self.auctioneer.get_book().get(&order_digest);
        if let Some(reason) = tracked.and_then(|tracked| tracked.no_match_reason.clone()) {
            self.context.send(gateway, &ToMember::Unmatched(vec![(order_digest, reason)]));
        }
        if self.auctioneer.is_coordinating(&order_digest) {
            return;
        }
        if let Err(refusal) = self.check_capacity(&order, assignment).and_then(|()| self.check_terms(&order))
        {
            self.context.metrics.count_refusal(&refusal);
            self.context.send(gateway, &ToMember::Refused { order_digest, refusal });
        } else if assignment != Assignment::Witness {
            if let Some(auction) = self.store.find_auction(order_digest) {
                self.auctioneer.restore_match(now_ms, order_digest, auction);
            }
            let is_overdue = assignment == Assignment::Backup;
            self.context.metrics.takeover_count += u64::from(is_overdue);
            self.auctioneer.open_auction(self.context, gateway, order_digest, order, is_overdue);
        }
    }

    /// Returns whether the backlog has reached `max_backlog_ms`, and the gateway has more than a minor share in it.
    fn is_over_share(&self, max_backlog_ms: u64) -> bool {
        self.backlog_ms >= max_backlog_ms
            && !self.auctioneer.get_book().get_shares().has_minor_share(&self.gateway)
    }

    fn check_capacity(&self, order: &Order, assignment: Assignment) -> Result<(), OrderRefusal> {
        let Context { committee, disputes, .. } = &*self.context;
        let is_busy = self.is_over_share(REFUSAL_BACKLOG_RATIO * MAX_BACKLOG_MS)
            // A retired venue completes the auctions that it has opened, also through a backup.
            || (assignment == Assignment::Leader && !committee.configuration.is_venue_active(committee.venue))
            || (order.get_authorization().is_claim_allowed && !disputes.get_defender().can_admit_claims())
            || !self.auctioneer.get_book().get_shares().can_add_order(&self.gateway);
        if is_busy && assignment != Assignment::Witness {
            Err(OrderRefusal::Busy { retry_after_ms: BUSY_RETRY_MS })
        } else {
            Ok(())
        }
    }

    fn check_terms(&mut self, order: &Order) -> Result<(), OrderRefusal> {
        if self.context.report_outdated_collar(order) {
            return Err(OrderRefusal::Busy { retry_after_ms: MARKET_RETRY_MS });
        }
        let committee = &self.context.committee;
        match check_order(&committee.market, order, committee.venue) {
            Ok(()) => self
                .context
                .check_expiry(order)
                .map_err(|error| OrderRefusal::Invalid { reason: error.to_string() }),
            // Either the gateway or this member lacks a market update, so another attempt may be valid.
            Err(_) if u64::from(order.request.terms.market_sequence) != committee.market.get_sequence() => {
                Err(OrderRefusal::Busy { retry_after_ms: MARKET_RETRY_MS })
            }
            Err(error) => Err(OrderRefusal::Invalid { reason: error.to_string() }),
        }
    }
}
