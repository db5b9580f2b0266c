//! Admits orders and responses from gateways, and closes the auctions that this member coordinates.

use std::{collections::BTreeSet, sync::Arc};

use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    Auction, Order, Response, check_order, check_response,
    messages::{
        MAX_EXTENSION_MS, MAX_FETCHED_DECISIONS, MAX_ORDER_LIFETIME_MS, OrderRefusal, ToMember, ToVenue,
    },
};

use crate::{
    DecisionCore,
    batch::{BatchEntry, is_valid_response},
    book::{AuctionState, count_bytes},
    late_gateways::{EXTENSION_STEP_MS, GatewayPair},
    machine::Effects,
    quotas::{MAX_UNCOUNTED_RESPONSE_BYTES, VERIFICATION_COST, estimate_auction_bytes},
};

/// The least time that dealers get to answer a member, however old the order is when it reaches that member.
const MIN_COLLECTION_MS: u64 = 150;
/// A coordinator closes this long after its deadline, by when the other members' timers have run out too.
const CLOSE_DELAY_MS: u64 = 10;
/// Beyond its first step, an extension leaves this much of the order's lifetime for settlement.
const SETTLEMENT_RESERVE_MS: u64 = 3_000;
/// The least time between two requests to the dealers of one order.
const REQUEST_INTERVAL_MS: u64 = 250;
/// A request of 128 lines with the longest instrument ids takes about 11 KiB.
const MAX_PRICE_MESSAGE_BYTES: usize = 16 << 10;
const BUSY_RETRY_MS: u32 = 200;
const MARKET_RETRY_MS: u32 = 50;

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum ExpiryError {
    #[error("expiry_ms {expiry_ms} is not after ledger_time_ms {ledger_time_ms}")]
    Expired { expiry_ms: u64, ledger_time_ms: u64 },
    #[error("expiry_ms {expiry_ms} is after the limit of {max_expiry_ms}")]
    TooDistant { expiry_ms: u64, max_expiry_ms: u64 },
}

impl DecisionCore {
    pub(crate) fn handle_gateway_message(
        &mut self,
        now_ms: u64,
        sender: PublicKey,
        message: ToVenue,
        effects: &mut Effects,
    ) {
        match message {
            ToVenue::Order { order, age_ms, is_escalated } => {
                if self.committee.find_gateway(&order.get_authorization().client) == Some(sender) {
                    self.handle_order(now_ms, sender, order, age_ms.into(), is_escalated, effects);
                }
            }
            ToVenue::Response { order_digest, response } => {
                if self.committee.find_gateway(response.get_dealer()) == Some(sender) {
                    // The coordinator may be waiting for a response that cannot reach it.
                    if self.book.get(&order_digest).is_some_and(|tracked| {
                        tracked.get_state() == AuctionState::Watching
                            && now_ms + EXTENSION_STEP_MS >= tracked.deadline_ms
                    }) {
                        let coordinator =
                            self.committee.list_peers().find(|peer| self.committee.get_rank(*peer) == 0);
                        let message = ToVenue::Response { order_digest, response: response.clone() };
                        effects
                            .outbox
                            .broadcast(coordinator.map(|peer| self.committee.get_key(peer)), &message);
                    }
                    self.handle_response(now_ms, sender, order_digest, response);
                } else if self.committee.find_peer(&sender).is_some() {
                    self.handle_relayed_response(now_ms, sender, order_digest, response);
                }
            }
            ToVenue::FetchDecisions { claims } => {
                if claims.len() <= MAX_FETCHED_DECISIONS {
                    let (claims, unsigned): (Vec<_>, Vec<_>) = (claims.into_iter())
                        .partition(|(_, trade_digest)| self.store.list_roots(*trade_digest).next().is_some());
                    if !unsigned.is_empty() {
                        let claims = unsigned.into_iter().map(|(claim, _)| claim).collect();
                        effects.outbox.send(sender, &ToMember::Unsigned { claims });
                    }
                    let trade_digests: BTreeSet<_> =
                        claims.into_iter().map(|(_, trade_digest)| trade_digest).collect();
                    let roots = trade_digests.iter().flat_map(|digest| self.store.list_roots(*digest));
                    for root in roots.copied().collect::<BTreeSet<_>>() {
                        self.request_certificate(now_ms, root, effects);
                    }
                    self.send_decisions(sender, trade_digests, effects);
                }
            }
            ToVenue::Price(message) => {
                if self.committee.find_gateway(&message.body.sender) == Some(sender)
                    && let Some(gateway) = self.committee.find_gateway(&message.body.recipient)
                    && count_bytes(&message) <= MAX_PRICE_MESSAGE_BYTES
                {
                    effects.outbox.send(gateway, &ToMember::Price(message));
                }
            }
            ToVenue::Certificate(certificate) => {
                if self.committee.get_venue().instruction_nodes.contains(&sender) {
                    self.handle_certificate(now_ms, certificate, effects);
                }
            }
        }
    }

    pub(crate) fn check_expiry(&self, order: &Order) -> Result<(), ExpiryError> {
        let (expiry_ms, ledger_time_ms) =
            (order.get_authorization().expiry_ms, self.disputes.get_ledger_time_ms());
        let lifetime_ms = self.committee.market.quote_timeout_ms.saturating_add(MAX_ORDER_LIFETIME_MS);
        let max_expiry_ms = ledger_time_ms.saturating_add(lifetime_ms);
        if expiry_ms <= ledger_time_ms {
            Err(ExpiryError::Expired { expiry_ms, ledger_time_ms })
        } else if expiry_ms > max_expiry_ms {
            Err(ExpiryError::TooDistant { expiry_ms, max_expiry_ms })
        } else {
            Ok(())
        }
    }

    fn handle_order(
        &mut self,
        now_ms: u64,
        gateway: PublicKey,
        order: Order,
        age_ms: u64,
        is_escalated: bool,
        effects: &mut Effects,
    ) {
        let order_digest =
            order.get_authorization().compute_digest(self.committee.configuration.get_network_id());
        if let Some(dealer) = self.find_expired_winner(now_ms, order_digest, &order) {
            let refusal = OrderRefusal::QuoteExpired { dealer };
            effects.outbox.send(gateway, &ToMember::Refused { order_digest, refusal });
        }
        if self.repeat_certified_outcome(now_ms, gateway, order_digest, effects) {
            return;
        }
        let was_idle = self.book.get_state(&order_digest) == AuctionState::Idle;
        if was_idle && let Err(refusal) = self.check_admission(now_ms, &gateway, &order, is_escalated) {
            self.metrics.count_refusal(&refusal);
            return effects.outbox.send(gateway, &ToMember::Refused { order_digest, refusal });
        }
        let byte_count = estimate_auction_bytes(count_bytes(&order), order.terms.dealers.len());
        self.track_order(now_ms, order_digest, order, age_ms);
        self.ask_dealers(now_ms, &order_digest, effects);
        if is_escalated {
            self.handle_escalation(now_ms, gateway, order_digest, effects);
        } else {
            effects.outbox.send(gateway, &ToMember::Opened { order_digest });
            if self.book.get_state(&order_digest) != AuctionState::Proposing {
                self.collect_responses(now_ms, order_digest);
            }
        }
        if was_idle && self.book.get_state(&order_digest) != AuctionState::Idle {
            self.book.charge_gateway(&order_digest, gateway, byte_count);
        }
    }

    /// Returns the winner of `order` if each decision that this member has signed for it has expired before the order.
    ///
    /// Provers and leaders drop such a trade, so the ledger has no refusal that would tell the client.
    fn find_expired_winner(&self, now_ms: u64, order_digest: Digest, order: &Order) -> Option<PublicKey> {
        let trade = self.store.list_trades(order_digest).max_by_key(|trade| trade.expiry_ms)?;
        let has_expired = trade.expiry_ms <= self.disputes.estimate_ledger_time_ms(now_ms);
        trade.get_winner().filter(|_| has_expired && trade.expiry_ms < order.get_authorization().expiry_ms)
    }

    /// An escalated order is admitted under overload too, since watching it costs no verification.
    fn check_admission(
        &self,
        now_ms: u64,
        gateway: &PublicKey,
        order: &Order,
        is_escalated: bool,
    ) -> Result<(), OrderRefusal> {
        let shares = self.book.get_shares();
        let is_overloaded =
            !is_escalated && self.coordinator.is_overloaded(now_ms) && !shares.has_minor_share(gateway);
        // A retired venue completes the auctions that it has opened, also by a takeover.
        let is_closed = !self.committee.has_slot()
            || !(is_escalated || self.committee.configuration.is_venue_active(self.committee.venue));
        let is_witness_store_full =
            order.get_authorization().is_claim_allowed && !self.disputes.get_defender().can_admit_claims();
        if is_overloaded
            || is_closed
            || is_witness_store_full
            || !shares.can_add_order(gateway)
            || !self.has_caught_up
        {
            return Err(OrderRefusal::Busy { retry_after_ms: BUSY_RETRY_MS });
        }
        let market = &self.committee.market;
        match check_order(market, order, self.committee.venue) {
            Ok(()) => {
                self.check_expiry(order).map_err(|error| OrderRefusal::Invalid { reason: error.to_string() })
            }
            // Either the gateway or this member lacks a market update, so another attempt may be valid.
            Err(_) if order.request.terms.market_sequence != market.get_sequence() => {
                Err(OrderRefusal::Busy { retry_after_ms: MARKET_RETRY_MS })
            }
            Err(error) => Err(OrderRefusal::Invalid { reason: error.to_string() }),
        }
    }

    /// Dates the auction from `age_ms`. That only ever brings the deadline of a tracked auction forward.
    fn track_order(&mut self, now_ms: u64, order_digest: Digest, order: Order, age_ms: u64) {
        let timeout_ms = self.committee.market.quote_timeout_ms;
        let compute_deadline_ms = |asked_ms: u64| {
            let timeout_end_ms = now_ms.saturating_add(timeout_ms).saturating_sub(age_ms);
            timeout_end_ms.max(asked_ms + MIN_COLLECTION_MS.min(timeout_ms))
        };
        let Some(tracked) = self.book.get_mut(&order_digest) else {
            let entry = BatchEntry::new(order_digest, Arc::new(Auction { order, responses: Vec::new() }));
            return self.book.insert(now_ms, entry, compute_deadline_ms(now_ms));
        };
        let deadline_ms = compute_deadline_ms(tracked.asked_ms.unwrap_or(now_ms));
        if deadline_ms < tracked.deadline_ms {
            tracked.deadline_ms = deadline_ms;
            self.signer.wake_held_reviews(deadline_ms);
        }
    }

    /// Sends the request to each dealer from which this member has no response, while there is time to answer.
    pub(crate) fn ask_dealers(&mut self, now_ms: u64, order_digest: &Digest, effects: &mut Effects) {
        let Some(tracked) = self.book.get_mut(order_digest) else { return };
        let was_just_asked = tracked.asked_ms.is_some_and(|asked_ms| now_ms < asked_ms + REQUEST_INTERVAL_MS);
        if was_just_asked || now_ms >= tracked.deadline_ms {
            return;
        }
        tracked.asked_ms = Some(now_ms);
        let order = &tracked.entry.auction.order;
        let mut request = order.request.clone();
        request.authorization.body.withhold_inputs();
        for &dealer in order.terms.dealers.iter().filter(|dealer| tracked.is_awaiting(dealer)) {
            if let Some(gateway) = self.committee.find_gateway(&dealer)
                && (tracked.max_deadline_ms.is_none() || self.late_gateways.admit_repeat(now_ms, gateway))
            {
                effects.outbox.send(gateway, &ToMember::Request { dealer, request: request.clone() });
            }
        }
    }

    /// Moves the deadline of an incomplete auction if it has passed, and returns whether it has done so.
    pub(crate) fn extend_deadline(
        &mut self,
        now_ms: u64,
        order_digest: &Digest,
        effects: &mut Effects,
    ) -> bool {
        let Some(tracked) = self.book.get_mut(order_digest) else { return false };
        let order = &tracked.entry.auction.order;
        let spare_ms = (order.get_authorization().expiry_ms)
            .saturating_sub(self.disputes.estimate_ledger_time_ms(now_ms) + SETTLEMENT_RESERVE_MS);
        let max_deadline_ms =
            tracked.max_deadline_ms.unwrap_or(now_ms + spare_ms.clamp(EXTENSION_STEP_MS, MAX_EXTENSION_MS));
        let client_gateway = self.committee.find_gateway(&order.get_authorization().client);
        let is_due = (tracked.get_response_deadline_ms()..max_deadline_ms).contains(&now_ms);
        let Some(client_gateway) = client_gateway.filter(|_| is_due) else { return false };
        let is_first_step = tracked.max_deadline_ms.is_none();
        let granted_count = (order.terms.dealers.iter().filter(|dealer| tracked.is_awaiting(dealer)))
            .filter_map(|dealer| self.committee.find_gateway(dealer))
            .map(|dealer_gateway| GatewayPair { dealer_gateway, client_gateway })
            .filter(|pair| self.late_gateways.grant_extension(now_ms, *pair, is_first_step))
            .count();
        tracked.max_deadline_ms = Some(if granted_count > 0 { max_deadline_ms } else { now_ms });
        if granted_count > 0 {
            tracked.deadline_ms = max_deadline_ms.min(now_ms + EXTENSION_STEP_MS);
            self.ask_dealers(now_ms, order_digest, effects);
        }
        granted_count > 0
    }

    /// Only for an auction that has timed out. The report does not depend on the other dealers' responses.
    pub(crate) fn report_dealer_outage(&self, now_ms: u64, order_digest: Digest, effects: &mut Effects) {
        let Some(tracked) = self.book.get(&order_digest) else { return };
        let has_outage = (tracked.entry.auction.order.terms.dealers.iter())
            .filter(|dealer| tracked.is_awaiting(dealer))
            .filter_map(|dealer| self.committee.find_gateway(dealer))
            .any(|gateway| self.late_gateways.is_restarting(now_ms, &gateway));
        if has_outage {
            let message = ToMember::Refused { order_digest, refusal: OrderRefusal::DealerDisconnected };
            self.send_to_client(&order_digest, &message, effects);
        }
    }

    /// Stores a response from its dealer's own gateway. It is verified with the batch.
    fn handle_response(&mut self, now_ms: u64, gateway: PublicKey, order_digest: Digest, response: Response) {
        self.late_gateways.record_response(&gateway);
        let Some(tracked) = self.book.get(&order_digest) else { return };
        let is_late = tracked.max_deadline_ms.is_some_and(|max_deadline_ms| now_ms >= max_deadline_ms);
        if !tracked.is_awaiting(response.get_dealer()) || is_late {
            return;
        }
        if let Err(error) = check_response(&tracked.entry.auction.order, &response) {
            self.book.exclude_dealer(&order_digest, *response.get_dealer());
            return tracing::debug!(%order_digest, %error, "ignoring an invalid response");
        }
        let byte_count = count_bytes(&response);
        if byte_count > MAX_UNCOUNTED_RESPONSE_BYTES {
            if !self.book.get_shares().can_add_response(&gateway) {
                return tracing::debug!(%gateway, byte_count, "ignoring a response past its gateway's share");
            }
            self.book.charge_gateway(&order_digest, gateway, byte_count);
        }
        self.book.insert_response(&order_digest, response, false);
        self.handle_new_response(now_ms, order_digest);
    }

    /// Verifies at once a response that another member supplies, so that a forged one cannot mask the real one.
    ///
    /// Returns `false` if it is invalid. It may be late, since that member received it before its own deadline.
    pub(crate) fn handle_relayed_response(
        &mut self,
        now_ms: u64,
        sender: PublicKey,
        order_digest: Digest,
        response: Response,
    ) -> bool {
        let Some(tracked) = self.book.get(&order_digest) else { return true };
        if tracked.entry.get_response(response.get_dealer()).is_some() {
            return true;
        }
        self.quotas.add_cost(now_ms, sender, VERIFICATION_COST);
        let is_valid = is_valid_response(&self.committee, &tracked.entry, &response, &mut self.rng);
        if is_valid {
            self.book.insert_response(&order_digest, response, true);
            self.handle_new_response(now_ms, order_digest);
        }
        is_valid
    }

    pub(crate) fn handle_new_response(&mut self, now_ms: u64, order_digest: Digest) {
        self.check_funding(order_digest);
        let Some(tracked) = self.book.get_mut(&order_digest) else { return };
        tracked.record_response_time(now_ms);
        match tracked.get_state() {
            AuctionState::Collecting if tracked.is_complete() => self.collect_responses(now_ms, order_digest),
            AuctionState::Watching => self.schedule_certificate_query(now_ms, order_digest),
            _ => {}
        }
    }

    /// Makes this member the auction's coordinator, and closes the auction if that is due.
    pub(crate) fn collect_responses(&mut self, now_ms: u64, order_digest: Digest) {
        let Some(tracked) = self.book.get_mut(&order_digest) else { return };
        tracked.is_coordinated = true;
        let close_ms = (tracked.find_early_close_ms(now_ms))
            .unwrap_or_else(|| tracked.get_response_deadline_ms().saturating_add(CLOSE_DELAY_MS));
        if now_ms >= close_ms {
            self.close_auction(now_ms, order_digest);
        } else {
            self.book.set_state(&order_digest, AuctionState::Collecting, Some(close_ms));
        }
    }

    pub(crate) fn close_auction(&mut self, now_ms: u64, order_digest: Digest) {
        if !self.defer_until_checked(order_digest) {
            self.book.set_state(&order_digest, AuctionState::Proposing, None);
            self.coordinator.enqueue_auction(now_ms, order_digest);
        }
    }

    /// Returns whether the auction cannot be proposed yet. It then closes when the check of its funding ends.
    pub(crate) fn defer_until_checked(&mut self, order_digest: Digest) -> bool {
        let is_checking = self.check_funding(order_digest);
        if is_checking {
            self.book.set_state(&order_digest, AuctionState::Collecting, None);
        }
        is_checking
    }
}
