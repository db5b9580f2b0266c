//! Sends an auction's request to its dealers, and decides how long to wait for their gateways.

use std::sync::Arc;

use vireo_crypto::PublicKey;
use vireo_market::{
    Order, Request, Response,
    messages::{MAX_EXTENSION_MS, MAX_ITEMS_PER_MESSAGE, RepeatCause, SETTLEMENT_RESERVE_MS, ToMember},
};
use vireo_rounds::RoundQueues;

use crate::{
    book::{AuctionState, Book, TrackedAuction, compute_dealer_mask},
    context::Context,
    late_gateways::{EXTENSION_STEP_MS, GatewayPair, LateGateways, TRANSIT_MS},
    peer::{DealerMask, PeerMessage},
    repeats::Repeats,
};

/// How long after a member's restart a silent gateway may still be recovering from the same outage.
const RECOVERY_WINDOW_MS: u64 = 15_000;
/// The latest start of the signers' quote timeout that ends within the coordinator's longest wait.
const WATCH_DELAY_MS: u64 = MAX_EXTENSION_MS - EXTENSION_STEP_MS;

#[derive(Default)]
pub(crate) struct DealerRequests {
    queues: RoundQueues<(PublicKey, Arc<Request>)>,
    gateways: LateGateways,
    /// The content of the next [`PeerMessage::Watch`].
    watches: Vec<(Order, DealerMask)>,
}

/// Returns the mask and the gateways of each of `dealers` that may still respond.
fn list_awaited_pairs<'a>(
    context: &'a Context,
    tracked: &'a TrackedAuction,
    dealers: DealerMask,
) -> impl Iterator<Item = (DealerMask, GatewayPair)> {
    let client_gateway = context.committee.find_client_gateway(tracked.get_order());
    tracked.list_awaited_dealers(dealers).filter_map(move |(mask, dealer)| {
        Some((
            mask,
            GatewayPair {
                dealer_gateway: context.committee.find_gateway(dealer)?,
                client_gateway: client_gateway?,
            },
        ))
    })
}

/// `mask` must have one bit.
fn get_dealer(tracked: &TrackedAuction, mask: DealerMask) -> PublicKey {
    tracked.get_order().terms.dealers[mask.trailing_zeros() as usize]
}

/// Returns how much longer the auction can last, and still leave its attempt the time for settlement.
fn compute_spare_ms(context: &Context, tracked: &TrackedAuction) -> u64 {
    (tracked.get_order().get_authorization().expiry_ms)
        .saturating_sub(context.estimate_ledger_time_ms() + SETTLEMENT_RESERVE_MS)
}

/// Returns whether the attempt lacks the time for a quote timeout of the signers after that of its coordinator.
pub(crate) fn is_attempt_short(context: &Context, tracked: &TrackedAuction) -> bool {
    compute_spare_ms(context, tracked) < 2 * (context.committee.market.quote_timeout_ms + EXTENSION_STEP_MS)
}

/// Returns the latest end of the wait for the missing responses, if their dealers were asked before `wait.timeout_ms` last moved.
///
/// A member that becomes a backup asks the other dealers too, and a second long quote timeout would outlast the attempt.
pub(crate) fn find_earlier_deadline_ms(context: &Context, tracked: &TrackedAuction) -> Option<u64> {
    let (_, timeout_ms) = (tracked.wait.earlier_timeouts_ms.iter())
        .find(|(dealers, _)| tracked.list_awaited_dealers(!dealers).next().is_none())?;
    let reserve_ms = context.now_ms + compute_spare_ms(context, tracked);
    Some(reserve_ms.clamp(timeout_ms + TRANSIT_MS, timeout_ms + MAX_EXTENSION_MS))
}

/// Returns whether this member must not close the auction, because a missing response may be due to the outage that
/// restarted it. A member that has not restarted closes it as a backup. See `journal/gateway-restarts.md`.
pub(crate) fn is_awaiting_recovery(context: &Context, tracked: &TrackedAuction) -> bool {
    context
        .disputes
        .resumed_ms
        .is_some_and(|resumed_ms| tracked.wait.timeout_ms < resumed_ms + RECOVERY_WINDOW_MS)
        && list_awaited_pairs(context, tracked, DealerMask::MAX).next().is_some()
}

impl DealerRequests {
    /// Asks those of `dealers` that this member has neither asked nor a response of, and gives them the quote timeout.
    pub fn ask_dealers(&mut self, context: &Context, tracked: &mut TrackedAuction, dealers: DealerMask) {
        let timeout_ms = context.now_ms + context.committee.market.quote_timeout_ms;
        let (mut new_dealers, mut watched_dealers) = (0, 0);
        for (mask, pair) in list_awaited_pairs(context, tracked, dealers & !tracked.wait.asked_dealers) {
            new_dealers |= mask;
            watched_dealers |= if tracked.wait.is_watched_from_start
                || self.gateways.is_likely_down(context.now_ms, &pair)
            {
                mask
            } else {
                0
            };
        }
        if new_dealers != 0 {
            let is_coordinator = tracked.get_state() == AuctionState::Collecting;
            let is_timeout_long = context.committee.market.quote_timeout_ms > WATCH_DELAY_MS;
            let wait = &mut tracked.wait;
            if is_timeout_long && wait.asked_dealers != 0 {
                wait.earlier_timeouts_ms.push((wait.asked_dealers, wait.timeout_ms));
            }
            (wait.timeout_ms, wait.deadline_ms, wait.has_ended) = (timeout_ms, timeout_ms, false);
            wait.watch_ms = (is_timeout_long && is_coordinator).then_some(context.now_ms + WATCH_DELAY_MS);
            wait.asked_dealers |= new_dealers;
            self.queue_requests(context, tracked, new_dealers);
            self.request_watch(context, tracked, watched_dealers);
        }
    }

    /// Extends the wait of an auction whose deadline has passed, or ends it.
    pub fn extend_wait(&mut self, context: &Context, tracked: &mut TrackedAuction) {
        let (now_ms, wait) = (context.now_ms, &tracked.wait);
        let is_first_step = wait.deadline_ms == wait.timeout_ms;
        let spare_ms = compute_spare_ms(context, tracked)
            .min((wait.timeout_ms + MAX_EXTENSION_MS).saturating_sub(now_ms));
        let step_ms = if is_first_step { TRANSIT_MS } else { spare_ms.min(EXTENSION_STEP_MS) };
        // The signers need a quote timeout of their own before the last extension ends.
        let is_end_near = spare_ms <= context.committee.market.quote_timeout_ms + EXTENSION_STEP_MS;
        let (mut is_granted, mut repeated_dealers, mut watched_dealers) = (false, 0, 0);
        for (mask, pair) in list_awaited_pairs(context, tracked, wait.asked_dealers) {
            let is_repeated = !is_first_step && self.gateways.admit_repeat(now_ms, pair.dealer_gateway);
            let is_watched = is_end_near || (is_repeated && !self.gateways.is_responding(now_ms, &pair));
            repeated_dealers |= if is_repeated { mask } else { 0 };
            watched_dealers |= if is_watched { mask } else { 0 };
            let dealer = get_dealer(tracked, mask);
            is_granted |=
                step_ms > 0 && self.gateways.grant_extension(now_ms, pair, dealer, now_ms - wait.timeout_ms);
        }
        self.request_watch(context, tracked, watched_dealers);
        (tracked.wait.has_ended, tracked.wait.was_denied_extension) =
            (!is_granted, !is_granted && step_ms > 0);
        if is_granted {
            tracked.wait.deadline_ms = now_ms + step_ms;
            self.queue_requests(context, tracked, repeated_dealers);
        }
    }

    /// Has the other members ask `dealers` now, so that they can sign the auction as soon as it closes without them.
    pub fn request_watch(&mut self, context: &Context, tracked: &mut TrackedAuction, dealers: DealerMask) {
        let dealers = dealers & !tracked.wait.watched_dealers;
        if dealers != 0 && tracked.get_state() == AuctionState::Collecting {
            tracked.wait.watched_dealers |= dealers;
            tracked.wait.peer_timeout_ms = context.now_ms + context.committee.market.quote_timeout_ms;
            self.watches.push((tracked.get_order().clone(), dealers));
        }
    }

    pub fn record_response(&mut self, gateway: &PublicKey) {
        self.gateways.record_response(gateway);
    }

    pub fn record_heartbeat(&mut self, now_ms: u64, gateway: PublicKey, absent_dealers: Vec<PublicKey>) {
        self.gateways.record_heartbeat(now_ms, gateway, absent_dealers);
    }

    /// Returns whether the auction lacks the response of a gateway that is only late, and its client can repeat it.
    pub fn lacks_running_gateway(
        &self,
        context: &Context,
        repeats: &Repeats,
        tracked: &TrackedAuction,
    ) -> bool {
        !tracked.wait.was_denied_extension
            && list_awaited_pairs(context, tracked, DealerMask::MAX).any(|(mask, pair)| {
                self.gateways.is_running(context.now_ms, &pair.dealer_gateway, &get_dealer(tracked, mask))
            })
            && repeats.find_cause(context, tracked.entry.order_digest, tracked.get_order()).is_none()
    }

    /// Returns whether the gateway of a dealer without a response, or with a timeout, may only be restarting.
    pub fn has_dealer_outage(&self, context: &Context, tracked: &TrackedAuction) -> bool {
        list_awaited_pairs(context, tracked, DealerMask::MAX).any(|(_, pair)| {
            self.gateways.is_restarting(context.now_ms, &pair.dealer_gateway)
                || self.gateways.is_recovering(context.now_ms, &pair.dealer_gateway)
        }) || (tracked.entry.auction.responses.iter().filter(|response| response.is_timeout()))
            .filter_map(|response| context.committee.find_gateway(response.get_dealer()))
            .any(|gateway| self.gateways.is_recovering(context.now_ms, &gateway))
    }

    /// Notes how late the first quote or decline of `dealer` is. A correct gateway can defer a timeout.
    pub fn record_answer(&mut self, context: &Context, tracked: &TrackedAuction, dealer: &PublicKey) {
        let dealers = compute_dealer_mask(tracked.get_order(), dealer) & tracked.wait.asked_dealers;
        for (_, pair) in list_awaited_pairs(context, tracked, dealers) {
            self.gateways.record_answer(context.now_ms, pair, tracked.wait.timeout_ms);
        }
    }

    /// Charges the gateway of `response` if that is a quote or decline for which this member has extended its wait.
    pub fn charge_answer(&mut self, context: &Context, tracked: &TrackedAuction, response: &Response) {
        if context.now_ms > tracked.wait.timeout_ms && !tracked.wait.has_ended && !response.is_timeout() {
            let dealers =
                compute_dealer_mask(tracked.get_order(), response.get_dealer()) & tracked.wait.asked_dealers;
            for (_, pair) in list_awaited_pairs(context, tracked, dealers) {
                self.gateways.charge_answer(context.now_ms, pair, tracked.wait.timeout_ms);
            }
        }
    }

    /// Returns whether an overload delays a missing response, so that the auction must not close without it.
    pub fn is_overloaded(&self, context: &Context, repeats: &Repeats, tracked: &TrackedAuction) -> bool {
        list_awaited_pairs(context, tracked, DealerMask::MAX)
            .any(|(_, pair)| self.gateways.is_overloaded(context.now_ms, &pair))
            && repeats.find_cause(context, tracked.entry.order_digest, tracked.get_order())
                != Some(RepeatCause::LateGateways)
    }

    /// Repeats the open requests to a gateway that was disconnected.
    pub fn handle_connect(&mut self, context: &Context, book: &Book, peer: PublicKey) {
        if self.gateways.handle_connect(context.now_ms, peer) {
            for tracked in book.list_waiting_auctions() {
                let pairs = list_awaited_pairs(context, tracked, tracked.wait.asked_dealers);
                let dealers =
                    pairs.filter(|(_, pair)| pair.dealer_gateway == peer).map(|(mask, _)| mask).sum();
                self.queue_requests(context, tracked, dealers);
            }
        }
    }

    pub fn handle_disconnect(&mut self, now_ms: u64, gateway: PublicKey) {
        self.gateways.handle_disconnect(now_ms, gateway);
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.queues.get_next_deadline_ms()
    }

    pub fn send_messages(&mut self, context: &mut Context, round_interval_ms: u64) {
        self.queues.interval_ms = round_interval_ms;
        self.queues.send_due_rounds(context.now_ms, &mut context.effects.outbox, ToMember::Requests);
        let mut watches = self.watches.drain(..);
        while watches.len() > 0 {
            context
                .send_to_peers(&PeerMessage::Watch(watches.by_ref().take(MAX_ITEMS_PER_MESSAGE).collect()));
        }
    }

    fn queue_requests(&mut self, context: &Context, tracked: &TrackedAuction, dealers: DealerMask) {
        if dealers == 0 {
            return;
        }
        let mut request = tracked.get_order().request.clone();
        request.authorization.body.withhold_inputs();
        let request = Arc::new(request);
        for (_, dealer) in tracked.list_awaited_dealers(dealers) {
            if let Some(gateway) = context.committee.find_gateway(dealer) {
                self.queues.push(gateway, (*dealer, request.clone()));
            }
        }
    }
}
