//! Collects the responses of auctions, and closes those that this member coordinates.

use std::{collections::BTreeSet, sync::Arc};

use rand::RngExt;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    Auction, Order, Response, Unmatched, check_response,
    messages::{NO_MATCH_DELAY_PERCENT, OrderRefusal, REVOCATION_WAIT_MS, RepeatCause, ToMember, ToVenue},
};
use vireo_protocol::rpc::ReadResult;
use vireo_rounds::ROUND_INTERVAL_MS;

use crate::{
    batch::{BatchEntry, InvalidPart, Part, VerifiedAuction, is_valid_response},
    book::{AuctionState, Book, FundingState, TrackedAuction, compute_dealer_mask, count_bytes},
    committee::{Committee, MemberIndex},
    context::Context,
    funding::FundingChecks,
    intake::BUSY_RETRY_MS,
    peer::{DealerMask, RejectReason},
    quotas::{MAX_UNCOUNTED_RESPONSE_BYTES, VERIFICATION_COST, estimate_auction_bytes},
    repeats::Repeats,
    requests::{DealerRequests, find_earlier_deadline_ms, is_attempt_short, is_awaiting_recovery},
    store::Store,
};

/// Past this count, the attempt that expires last is dropped.
const MAX_NO_TRADE_ATTEMPTS: usize = 1 << 20;

pub(crate) struct Auctioneer {
    book: Book,
    requests: DealerRequests,
    repeats: Repeats,
    funding: FundingChecks,
    /// The expiry and the digest of each attempt for which this member has reported that no response can trade. Its
    /// client no longer revokes it, and a dealer's gateway can respond differently to a second auction.
    no_trade_attempts: BTreeSet<(u64, Digest)>,
    round_interval_ms: u64,
}

impl Auctioneer {
    pub fn new(committee: &Committee, rng: &mut impl RngExt) -> Self {
        let retention_ms = committee.get_auction_retention_ms();
        Self {
            book: Book::new(retention_ms),
            requests: DealerRequests::default(),
            repeats: Repeats::default(),
            funding: FundingChecks::new(retention_ms, rng),
            no_trade_attempts: BTreeSet::new(),
            round_interval_ms: ROUND_INTERVAL_MS,
        }
    }

    pub fn get_book(&self) -> &Book {
        &self.book
    }

    pub fn is_coordinating(&self, order_digest: &Digest) -> bool {
        matches!(self.book.get_state(order_digest), AuctionState::Collecting | AuctionState::Proposing)
    }

    pub fn find_closed_auction(&self, order_digest: &Digest) -> Option<&TrackedAuction> {
        self.book.get(order_digest).filter(|tracked| tracked.get_state() == AuctionState::Proposing)
    }

    /// Makes this member a coordinator of an admitted order that it does not coordinate yet.
    pub fn open_auction(
        &mut self,
        context: &Context,
        gateway: PublicKey,
        order_digest: Digest,
        order: Order,
        is_overdue: bool,
    ) {
        let dealer_count = order.terms.dealers.len();
        let auction = Arc::new(Auction { order, responses: Vec::with_capacity(dealer_count) });
        let tracked = self.book.insert(context.now_ms, BatchEntry::new(order_digest, auction));
        tracked.no_match_ms =
            context.now_ms + context.committee.market.quote_timeout_ms * NO_MATCH_DELAY_PERCENT / 100;
        tracked.is_overdue = is_overdue;
        // An attempt that only an overload has made short must not multiply its requests.
        tracked.wait.is_watched_from_start = is_attempt_short(context, tracked)
            && self.repeats.find_cause(context, order_digest, tracked.get_order()).is_some();
        let byte_count = estimate_auction_bytes(tracked.get_byte_count(), dealer_count);
        self.book.charge_gateway(&order_digest, gateway, byte_count);
        self.book.set_state(&order_digest, AuctionState::Collecting, None);
        let tracked = self.book.get_mut(&order_digest).expect("the auction was just added");
        self.requests.ask_dealers(context, tracked, DealerMask::MAX);
        self.update_timer(context.now_ms, &order_digest);
    }

    /// Asks those of `dealers` whose responses `coordinator` lacks in its verified `auction`, and relays what they send.
    pub fn watch_auction(
        &mut self,
        context: &Context,
        coordinator: MemberIndex,
        order_digest: Digest,
        auction: &Arc<Auction>,
        dealers: DealerMask,
    ) {
        self.book.merge_verified(context.now_ms, order_digest, auction);
        let tracked = self.book.get_mut(&order_digest).expect("the auction was just merged");
        tracked.relay_recipients.insert(coordinator);
        self.requests.ask_dealers(context, tracked, dealers);
        if tracked.get_state() == AuctionState::Idle {
            self.book.set_state(&order_digest, AuctionState::Watching, None);
        }
        self.update_timer(context.now_ms, &order_digest);
    }

    /// Adds the parts of a verified auction to the tracked one, if there is one.
    pub fn merge_if_tracked(
        &mut self,
        now_ms: u64,
        VerifiedAuction { order_digest, auction, .. }: &VerifiedAuction,
    ) {
        if self.book.get(order_digest).is_some() {
            self.book.merge_verified(now_ms, *order_digest, auction);
            self.update_timer(now_ms, order_digest);
        }
    }

    /// Tracks an auction whose match this member has signed, so that it keeps those responses in a further proposal.
    pub fn restore_match(&mut self, now_ms: u64, order_digest: Digest, auction: &Arc<Auction>) {
        self.book.merge_verified(now_ms, order_digest, auction);
        self.book.get_mut(&order_digest).expect("the auction was just merged").funding =
            FundingState::Confirmed;
    }

    /// Remembers the result for a poll, and returns whether the outage of a dealer's gateway may have caused it.
    pub fn record_no_match(
        &mut self,
        context: &Context,
        verified: &VerifiedAuction,
        reason: Unmatched,
    ) -> bool {
        if reason == Unmatched::NoTrade && verified.missing_note.is_none() {
            let (attempts, ledger_time_ms) =
                (&mut self.no_trade_attempts, context.disputes.get_ledger_time_ms());
            attempts.insert((verified.auction.order.get_authorization().expiry_ms, verified.order_digest));
            while attempts.first().is_some_and(|(expiry_ms, _)| *expiry_ms <= ledger_time_ms) {
                attempts.pop_first();
            }
            if attempts.len() > MAX_NO_TRADE_ATTEMPTS {
                attempts.pop_last();
            }
        }
        self.book.merge_verified(context.now_ms, verified.order_digest, &verified.auction);
        let tracked = self.book.get_mut(&verified.order_digest).expect("the auction was just merged");
        tracked.no_match_reason = Some(reason);
        self.requests.has_dealer_outage(context, tracked)
    }

    /// Gives the client of an open auction time to spend its notes, once, so that no match of it is refused.
    pub fn await_revocation(&mut self, context: &Context, gateway: PublicKey, order_digest: &Digest) {
        if let Some(tracked) = self.book.get_mut(order_digest)
            && tracked.get_state() == AuctionState::Collecting
            && tracked.revocation_deadline_ms.is_none()
            && context.committee.find_client_gateway(tracked.get_order()) == Some(gateway)
        {
            let deadline_ms = *tracked.revocation_deadline_ms.insert(context.now_ms + REVOCATION_WAIT_MS);
            tracked.no_match_ms = tracked.no_match_ms.max(deadline_ms);
            self.restart_funding_check(context.now_ms, order_digest);
        }
    }

    /// Checks the client's notes of an open auction again, until it closes.
    fn restart_funding_check(&mut self, now_ms: u64, order_digest: &Digest) {
        let tracked = self.book.get_mut(order_digest).expect("the auction is open");
        tracked.may_be_revoked = true;
        if tracked.funding == FundingState::Confirmed {
            tracked.funding = FundingState::Unchecked;
        }
        self.update_timer(now_ms, order_digest);
    }

    pub fn record_repeat(
        &mut self,
        context: &Context,
        gateway: PublicKey,
        order_digest: Digest,
        cause: RepeatCause,
    ) {
        if context.committee.is_gateway(&gateway) {
            self.repeats.insert(context, (gateway, order_digest), cause);
        }
    }

    /// Stops coordinating the auction, until a gateway asks again.
    pub fn release_auction(&mut self, order_digest: &Digest) {
        self.book.set_state(order_digest, AuctionState::Idle, None);
    }

    /// Forgets an auction whose match is certified.
    pub fn remove_auction(&mut self, order_digest: &Digest) {
        self.book.remove(order_digest);
    }

    /// Stores the responses of the dealers that `gateway` hosts. They are verified with their batches.
    pub fn handle_responses(
        &mut self,
        context: &mut Context,
        gateway: PublicKey,
        responses: Vec<(Digest, Response)>,
    ) {
        self.requests.record_response(&gateway);
        for (order_digest, response) in responses {
            if context.committee.find_gateway(response.get_dealer()) == Some(gateway) {
                self.handle_response(context, gateway, order_digest, response);
            }
        }
    }

    /// Takes those of `timeouts` as responses whose orders cannot be repeated. A wait would only let rivals' quotes expire.
    pub fn handle_withheld_timeouts(
        &mut self,
        context: &mut Context,
        gateway: PublicKey,
        mut timeouts: Vec<(Digest, Response)>,
    ) {
        // A quote that counted only for these orders would let a dealer charge urgent clients more.
        timeouts.retain(|(order_digest, response)| {
            response.is_timeout()
                && self.book.get(order_digest).is_some_and(|tracked| {
                    self.repeats.find_cause(context, *order_digest, tracked.get_order())
                        == Some(RepeatCause::ImminentDeadline)
                })
        });
        self.handle_responses(context, gateway, timeouts);
    }

    fn handle_response(
        &mut self,
        context: &mut Context,
        gateway: PublicKey,
        order_digest: Digest,
        response: Response,
    ) {
        let dealer = *response.get_dealer();
        let Some(tracked) = self.book.get(&order_digest) else { return };
        if !response.is_timeout() && context.now_ms > tracked.wait.timeout_ms {
            self.requests.record_answer(context, tracked, &dealer);
        }
        if !tracked.is_awaiting(&dealer) {
            return;
        }
        self.requests.charge_answer(context, tracked, &response);
        let is_relayed = tracked.get_state() == AuctionState::Watching;
        let is_valid = if is_relayed {
            is_valid_response(&context.committee, &tracked.entry, &response, &mut context.rng)
        } else {
            check_response(tracked.get_order(), &response).is_ok()
        };
        if !is_valid {
            tracing::debug!(%order_digest, %dealer, "ignoring an invalid response");
            return self.exclude_dealer(context, &order_digest, dealer);
        }
        if is_relayed {
            let members = tracked.relay_recipients.iter().map(|member| context.committee.get_key(member));
            context
                .effects
                .outbox
                .broadcast(members, &ToVenue::Responses(vec![(order_digest, response.clone())]));
        }
        let byte_count = count_bytes(&response);
        if byte_count > MAX_UNCOUNTED_RESPONSE_BYTES {
            if !self.book.get_shares().can_add_response(&gateway) {
                return tracing::debug!(%gateway, byte_count, "ignoring a response past its gateway's share");
            }
            self.book.charge_gateway(&order_digest, gateway, byte_count);
        }
        self.book.insert_response(&order_digest, response, is_relayed);
        self.update_timer(context.now_ms, &order_digest);
    }

    /// Verifies at once a response that another member supplies, so that a forged one cannot mask the real one.
    ///
    /// Returns `false` if it is invalid. It may be late, since that member received it before its own deadline.
    pub fn handle_relayed_response(
        &mut self,
        context: &mut Context,
        sender: MemberIndex,
        order_digest: Digest,
        response: Response,
    ) -> bool {
        let tracked = self.book.get(&order_digest);
        let Some(tracked) =
            tracked.filter(|tracked| tracked.entry.get_response(response.get_dealer()).is_none())
        else {
            return true;
        };
        context.quotas.add_cost(context.now_ms, context.committee.get_key(sender), VERIFICATION_COST);
        let is_valid = is_valid_response(&context.committee, &tracked.entry, &response, &mut context.rng);
        if is_valid {
            self.requests.charge_answer(context, tracked, &response);
            self.book.insert_response(&order_digest, response, true);
            self.update_timer(context.now_ms, &order_digest);
        }
        is_valid
    }

    /// Refuses each invalid order, and reopens each auction that had an invalid response without it.
    pub fn handle_invalid_parts(&mut self, context: &mut Context, invalid_parts: &[InvalidPart]) {
        for &InvalidPart { order_digest, part, error } in invalid_parts {
            tracing::debug!(%order_digest, ?part, %error, "an auction failed verification");
            if let Part::Response(dealer) | Part::Funding(dealer) = part {
                if self.book.get_state(&order_digest) == AuctionState::Proposing {
                    self.book.set_state(&order_digest, AuctionState::Collecting, None);
                }
                self.exclude_dealer(context, &order_digest, dealer);
                continue;
            }
            self.refuse_auction(context, order_digest, OrderRefusal::Invalid { reason: error.to_string() });
        }
    }

    fn refuse_auction(&mut self, context: &mut Context, order_digest: Digest, refusal: OrderRefusal) {
        self.release_auction(&order_digest);
        context.metrics.count_refusal(&refusal);
        let tracked = self.book.get(&order_digest);
        if let Some(gateway) =
            tracked.and_then(|tracked| context.committee.find_client_gateway(tracked.get_order()))
        {
            context.send(gateway, &ToMember::Refused { order_digest, refusal });
        }
    }

    fn exclude_dealer(&mut self, context: &Context, order_digest: &Digest, dealer: PublicKey) {
        self.book.exclude_dealer(order_digest, dealer);
        if let Some(tracked) = self.book.get_mut(order_digest) {
            self.requests.request_watch(context, tracked, compute_dealer_mask(tracked.get_order(), &dealer));
        }
        self.update_timer(context.now_ms, order_digest);
    }

    /// Returns the time from which this member may sign another's auction, if nothing changes until then.
    pub fn review_auction(
        &mut self,
        context: &mut Context,
        store: &Store,
        verified: &VerifiedAuction,
    ) -> Result<u64, RejectReason> {
        let VerifiedAuction { order_digest, auction, outcome, .. } = verified;
        if outcome.is_ok()
            && self.no_trade_attempts.contains(&(auction.order.get_authorization().expiry_ms, *order_digest))
        {
            return Err(RejectReason::Decided);
        }
        let deadline_ms = if auction.is_complete() { 0 } else { self.review_omissions(context, verified)? };
        if self.repeats.requires_longer_wait(context, store, *order_digest, auction, outcome.is_ok()) {
            return Err(RejectReason::Invalid);
        }
        Ok(deadline_ms.max(self.funding.review_missing_note(context.now_ms, verified)?))
    }

    /// Returns this member's deadline of an incomplete auction, unless it holds a valid response that the auction lacks.
    fn review_omissions(
        &mut self,
        context: &mut Context,
        verified: &VerifiedAuction,
    ) -> Result<u64, RejectReason> {
        let VerifiedAuction { order_digest, auction, .. } = verified;
        let tracked = self.book.get_mut(order_digest).ok_or(RejectReason::Invalid)?;
        // While the proposal was held, the book may have forgotten the auction and added it again without its wait.
        self.requests.ask_dealers(context, tracked, DealerMask::MAX);
        if !tracked.wait.has_ended && tracked.wait.deadline_ms <= context.now_ms {
            self.requests.extend_wait(context, tracked);
        }
        let deadline_ms =
            tracked.wait.deadline_ms.min(find_earlier_deadline_ms(context, tracked).unwrap_or(u64::MAX));
        let is_overloaded =
            deadline_ms <= context.now_ms && self.requests.is_overloaded(context, &self.repeats, tracked);
        let (entry, mut omitted_responses) = (tracked.entry.clone(), Vec::new());
        for response in &entry.auction.responses {
            let dealer = response.get_dealer();
            if auction.responses.iter().any(|proposed| proposed.get_dealer() == dealer) {
                continue;
            }
            if is_valid_response(&context.committee, &entry, response, &mut context.rng) {
                self.book.insert_response(order_digest, response.clone(), true);
                omitted_responses.push(response.clone());
            } else {
                self.exclude_dealer(context, order_digest, *dealer);
            }
        }
        match (omitted_responses.is_empty(), is_overloaded) {
            (true, false) => Ok(deadline_ms),
            (true, true) => Err(RejectReason::Invalid),
            (false, _) => Err(RejectReason::Omitted(omitted_responses)),
        }
    }

    /// Returns whether a closed auction cannot be proposed yet. It then closes again when the check of its funding ends.
    pub fn defer_until_checked(&mut self, order_digest: &Digest) -> bool {
        let is_checking =
            self.book.get_mut(order_digest).is_some_and(|tracked| self.funding.start_check(tracked));
        if is_checking {
            self.book.set_state(order_digest, AuctionState::Collecting, None);
        }
        is_checking
    }

    pub fn handle_verified_orders(&mut self, now_ms: u64, entries: Vec<BatchEntry>) {
        for order_digest in self.funding.handle_verified_orders(now_ms, &mut self.book, entries) {
            self.update_timer(now_ms, &order_digest);
        }
    }

    pub fn handle_note_result(
        &mut self,
        context: &mut Context,
        sender: &PublicKey,
        request_id: u64,
        result: ReadResult,
    ) {
        for order_digest in
            self.funding.handle_note_result(context, &mut self.book, sender, request_id, result)
        {
            self.update_timer(context.now_ms, &order_digest);
        }
    }

    pub fn get_funding_mut(&mut self) -> &mut FundingChecks {
        &mut self.funding
    }

    pub fn record_heartbeat(&mut self, now_ms: u64, gateway: PublicKey, absent_dealers: Vec<PublicKey>) {
        self.requests.record_heartbeat(now_ms, gateway, absent_dealers);
    }

    pub fn handle_connect(&mut self, context: &Context, peer: PublicKey) {
        self.requests.handle_connect(context, &self.book, peer);
        if !context.committee.is_gateway(&peer) {
            return;
        }
        // A gateway that has restarted lacks the digests of its attempts, and cannot announce their revocations.
        let own_auctions = self.book.list_waiting_auctions().filter(|tracked| {
            tracked.get_state() == AuctionState::Collecting
                && context.committee.find_client_gateway(tracked.get_order()) == Some(peer)
        });
        for order_digest in own_auctions.map(|tracked| tracked.entry.order_digest).collect::<Vec<_>>() {
            self.restart_funding_check(context.now_ms, &order_digest);
        }
    }

    pub fn handle_disconnect(&mut self, now_ms: u64, gateway: PublicKey) {
        self.requests.handle_disconnect(now_ms, gateway);
    }

    /// Handles the due timers, and returns the auctions that have closed.
    pub fn close_due_auctions(&mut self, context: &mut Context, store: &Store) -> Vec<Digest> {
        let (now_ms, mut closed_digests) = (context.now_ms, Vec::new());
        self.book.remove_expired(now_ms);
        while let Some(tracked) = self.book.pop_due_timer(now_ms) {
            if tracked.completed_ms.is_none()
                && tracked.wait.watch_ms.take_if(|watch_ms| *watch_ms <= now_ms).is_some()
            {
                let order_digest = tracked.entry.order_digest;
                self.watch_missing_dealers(context, &order_digest);
                continue;
            }
            if tracked.completed_ms.is_none() && !tracked.wait.has_ended && tracked.wait.deadline_ms <= now_ms
            {
                self.requests.extend_wait(context, tracked);
            }
            let order_digest = tracked.entry.order_digest;
            let is_funded = !matches!(tracked.funding, FundingState::Missing(_) | FundingState::InvalidOrder);
            if tracked.get_state() != AuctionState::Collecting
                || (tracked.completed_ms.is_none() && tracked.get_due_ms() > now_ms)
            {
                self.update_timer(now_ms, &order_digest);
            } else if is_awaiting_recovery(context, tracked) {
                self.release_auction(&order_digest);
            } else if self.requests.is_overloaded(context, &self.repeats, tracked) {
                self.refuse_auction(
                    context,
                    order_digest,
                    OrderRefusal::Busy { retry_after_ms: BUSY_RETRY_MS },
                );
            } else if self.requests.lacks_running_gateway(context, &self.repeats, tracked)
                || self.repeats.requires_longer_wait(
                    context,
                    store,
                    order_digest,
                    &tracked.entry.auction,
                    is_funded,
                )
            {
                self.refuse_auction(context, order_digest, OrderRefusal::Busy { retry_after_ms: 0 });
            } else if !self.funding.start_check(tracked) {
                self.book.set_state(&order_digest, AuctionState::Proposing, None);
                closed_digests.push(order_digest);
            }
        }
        closed_digests
    }

    /// Has the other members ask each dealer without a valid response, while their quote timeout still fits the attempt.
    fn watch_missing_dealers(&mut self, context: &mut Context, order_digest: &Digest) {
        let entry = self.book.get(order_digest).expect("the auction has a timer").entry.clone();
        for response in &entry.auction.responses {
            if !is_valid_response(&context.committee, &entry, response, &mut context.rng) {
                self.exclude_dealer(context, order_digest, *response.get_dealer());
            }
        }
        let tracked = self.book.get_mut(order_digest).expect("the auction has a timer");
        let dealers = tracked.list_awaited_dealers(DealerMask::MAX).map(|(mask, _)| mask).sum();
        self.requests.request_watch(context, tracked, dealers);
        self.update_timer(context.now_ms, order_digest);
    }

    /// Sets the least time between two requests to one gateway, and between two checks of notes.
    pub fn set_round_interval(&mut self, interval_ms: u64) {
        self.round_interval_ms = interval_ms;
    }

    pub fn send_messages(&mut self, context: &mut Context) {
        self.requests.send_messages(context, self.round_interval_ms);
        self.funding.advance(context, &self.book, self.round_interval_ms);
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        let deadlines = [
            self.book.get_next_timer_ms(),
            self.requests.get_next_deadline_ms(),
            self.funding.get_next_deadline_ms(),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Must follow every change of an auction's responses, wait or funding.
    fn update_timer(&mut self, now_ms: u64, order_digest: &Digest) {
        let Some(tracked) = self.book.get_mut(order_digest) else { return };
        tracked.completed_ms =
            tracked.entry.auction.is_complete().then(|| tracked.completed_ms.unwrap_or(now_ms));
        let (state, timer_ms) = match tracked.get_state() {
            AuctionState::Collecting => {
                self.funding.start_check(tracked);
                (AuctionState::Collecting, Some(tracked.get_due_ms().max(now_ms)))
            }
            AuctionState::Watching if tracked.completed_ms.is_some() || tracked.wait.has_ended => {
                (AuctionState::Idle, None)
            }
            AuctionState::Watching => (AuctionState::Watching, Some(tracked.wait.deadline_ms.max(now_ms))),
            AuctionState::Idle | AuctionState::Proposing => return,
        };
        self.book.set_state(order_digest, state, timer_ms);
    }
}
