//! Admits the orders of a gateway's round or poll, and grants it credit for more.

use std::sync::Arc;

use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    Order, Waiver, check_order,
    messages::{MAX_CREDIT, OrderRefusal, ToMember},
};

use crate::{
    auction_state::{AuctionState, TrackedAuction},
    auctioneer::Auctioneer,
    context::Context,
    endorser::Endorser,
    load::LoadMeter,
    notices::Notifier,
};

/// Gateways get no credit while a closed auction has waited this long for its certificate.
pub(crate) const MAX_BACKLOG_MS: u64 = 500;
/// From this multiple of [`MAX_BACKLOG_MS`], orders are refused whatever their credit.
const REFUSAL_BACKLOG_RATIO: u64 = 3;
const BUSY_RETRY_MS: u32 = 200;
pub(crate) const MARKET_RETRY_MS: u32 = 50;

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
    pub endorser: &'a Endorser,
    pub gateway: PublicKey,
    /// How long the oldest closed auction has waited for its certificate.
    pub backlog_ms: u64,
    pub load_meter: &'a mut LoadMeter,
}

impl Intake<'_> {
    pub fn handle_round(
        mut self,
        round: u64,
        orders: impl IntoIterator<Item = (Arc<Order>, Option<Waiver>)>,
        assignment: Assignment,
    ) {
        let credit = if self.is_over_share(MAX_BACKLOG_MS) { 0 } else { MAX_CREDIT };
        let load = self.load_meter.get_load(self.context.now_ms);
        let silent_dealers = (assignment != Assignment::Leader)
            .then(|| self.auctioneer.heartbeats.list_silent_dealers(self.context));
        self.context.send(self.gateway, &ToMember::Acknowledgement { round, credit, load, silent_dealers });
        for (order, waiver) in orders {
            if self.context.committee.find_client_gateway(&order) == Some(self.gateway) {
                self.handle_order(Arc::unwrap_or_clone(order), waiver, assignment);
            }
        }
    }

    fn handle_order(&mut self, order: Order, waiver: Option<Waiver>, assignment: Assignment) {
        let (gateway, no_trades) = (self.gateway, self.endorser.get_no_trades());
        let order_digest =
            order.get_authorization().compute_digest(self.context.committee.configuration.get_network_id());
        let waiver = waiver.filter(|waiver| waiver.order_digest == order_digest);
        if self.notifier.repeat_outcome(
            self.context,
            self.endorser.get_store(),
            gateway,
            order_digest,
            &order,
        ) {
            return;
        }
        if let Some(reason) = no_trades.find_synced_reason(&order_digest) {
            self.context.send(gateway, &ToMember::Unmatched(vec![(order_digest, reason.clone())]));
        }
        if self.auctioneer.is_coordinating(&order_digest) {
            if assignment != Assignment::Leader {
                self.auctioneer.mark_overdue(&order_digest);
            }
            return self.auctioneer.handle_waivers(self.context, gateway, waiver);
        }
        let is_cancelled = waiver.is_some_and(|waiver| waiver.is_cancellation());
        if let Err(refusal) = self
            .check_capacity(&order, assignment, is_cancelled)
            .and_then(|()| self.check_terms(&order, is_cancelled))
        {
            self.context.metrics.count_refusal(&refusal);
            self.context.send(gateway, &ToMember::Refused { order_digest, refusal });
        } else if assignment != Assignment::Witness {
            let is_overdue = assignment == Assignment::Backup;
            self.context.metrics.takeover_count += u64::from(is_overdue);
            if let Some(tracked) = self.find_signed_auction(order_digest) {
                self.auctioneer.propose_again(self.context.now_ms, gateway, tracked);
            } else if is_cancelled || !no_trades.contains(&order_digest) {
                self.load_meter.record_auction(self.context.now_ms);
                self.auctioneer.open_auction(
                    self.context,
                    gateway,
                    (order_digest, order),
                    waiver,
                    is_overdue,
                );
            }
        }
    }

    /// Returns the auction that this member has recently signed for the attempt, ready to propose.
    fn find_signed_auction(&self, order_digest: Digest) -> Option<TrackedAuction> {
        let (auction, missing_note) = match self.endorser.get_store().find_auction(order_digest) {
            Some(auction) => (auction, None),
            None => {
                let tracked = self.auctioneer.get_book().get(&order_digest)?;
                let AuctionState::Unmatched { missing_note } = tracked.get_state() else { return None };
                (tracked.get_auction(), missing_note)
            }
        };
        Some(TrackedAuction::from_signed(
            order_digest,
            auction.clone(),
            AuctionState::Proposing { missing_note },
        ))
    }

    /// Returns whether the backlog has reached `max_backlog_ms`, and the gateway has more than a minor share in it.
    fn is_over_share(&self, max_backlog_ms: u64) -> bool {
        self.backlog_ms >= max_backlog_ms
            && !self.auctioneer.get_book().get_shares().has_minor_share(&self.gateway)
    }

    /// A cancellation only has to fit into memory, since it frees the client's notes and costs no dealer anything.
    fn check_capacity(
        &self,
        order: &Order,
        assignment: Assignment,
        is_cancelled: bool,
    ) -> Result<(), OrderRefusal> {
        let Context { committee, disputes, .. } = &*self.context;
        let is_overloaded = self.is_over_share(REFUSAL_BACKLOG_RATIO * MAX_BACKLOG_MS)
            // A retired venue completes the auctions that it has opened, also through a backup.
            || (assignment == Assignment::Leader && !committee.configuration.is_venue_active(committee.venue))
            || (order.get_authorization().is_claim_allowed && !disputes.get_defender().can_admit_claims());
        let is_busy = (is_overloaded && !is_cancelled)
            || !self.auctioneer.get_book().get_shares().can_add_order(&self.gateway);
        if is_busy && assignment != Assignment::Witness {
            Err(OrderRefusal::Busy { retry_after_ms: BUSY_RETRY_MS })
        } else {
            Ok(())
        }
    }

    fn check_terms(&mut self, order: &Order, is_cancelled: bool) -> Result<(), OrderRefusal> {
        if !is_cancelled && self.context.report_outdated_collar(order) {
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
