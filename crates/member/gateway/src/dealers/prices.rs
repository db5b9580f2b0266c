//! Price requests to hosted dealers. Their answers read no holding: only the order that accepts a price is funded.

mod records;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    ACCEPTANCE_MARGIN_MS, InstrumentId, MAX_PRICE_LIFETIME_MS, MAX_REFERENCE_BYTES, Market, MemberRole,
    PriceContent, PriceMessage, PriceOffer, PriceRequest, Request, RequestLine,
    messages::ToVenue,
    timing::{DEFAULT_PRICE_MARGIN_MS, EVENT_DELAY_MS, EXPIRY_TOLERANCE_MS},
};
use vireo_protocol::{Side, Signed, VenueId, limits::MAX_LINES_PER_ORDER};
use vireo_runtime::Budgets;

use super::{
    Dealers, QuoteCall,
    client_limits::{ClientLimits, DECLINE_BUDGET, OpenRequest, Pair},
    controls::{check_lifetime, find_broken_limit},
    quotes::check_repeated_answer,
    requests::FORGERY_BUDGET,
};
use crate::{
    accounts::AccountIndex,
    api::{DeclineReason, EventKind, OrderAlias, QuoteRequest, QuoteState, Reply, RequestedLine},
    context::{CallResult, Caller, Context, SyncAction, create_argument_error},
    log::SentPrice,
    quote_records::{QuoteKey, RequestId},
};

/// Past either count, requests are declined.
const MAX_REQUESTS: usize = 65_536;
const MAX_PAIR_REQUESTS: usize = 1_024;

struct ReceivedRequest {
    pair: Pair,
    request: PriceRequest,
    order_alias: OrderAlias,
    /// The decision nodes that have relayed the request, each of which gets the answer.
    relays: BTreeSet<PublicKey>,
    /// `None` until the dealer answers.
    state: Option<QuoteState>,
    /// Without prices for a decline.
    offer: PriceOffer,
    /// The expiry of `offer` on the local clock, which also runs while the ledger is halted.
    local_expiry_ms: u64,
    /// The `lifetime_ms` that the dealer stated with the prices of `offer`.
    stated_lifetime_ms: Option<u64>,
    /// The number of attempts of the client's order that have been answered with `offer`.
    acceptance_count: u32,
    /// The local time from which an answer is late. It counts from the event, so no relay shortens it.
    late_ms: u64,
    /// The ledger time at which the request is forgotten.
    removal_ms: u64,
    /// What counts as unfilled then.
    open_request: Option<OpenRequest>,
    /// `None` unless a price was sent.
    record: Option<Arc<SentPrice>>,
}

#[derive(Default)]
pub(super) struct Prices {
    /// By request id.
    requests: HashMap<Digest, ReceivedRequest>,
    /// The request id of each tag digest. A client's later request for other terms is declined while it has one.
    request_ids: BTreeMap<Pair, HashMap<Digest, Digest>>,
    removals: BTreeSet<(u64, Digest)>,
    /// By relay and pair.
    decline_budgets: Budgets<(PublicKey, Pair)>,
}

fn is_valid_request(market: &Market, request: &PriceRequest) -> bool {
    let date = request.settlement_date;
    let is_valid_line = |(_, line): &(Side, RequestLine)| {
        market.get_instrument(&line.instrument).is_some_and(|instrument| {
            line.quantity > 0
                && instrument.check_terms_amount(line.quantity, request.lines.len()).is_ok()
                && market.check_tradable(instrument, date).is_ok()
                && instrument.check_denomination(line.quantity).is_ok()
                && instrument.compute_accrued(line.quantity, date) == Ok(line.accrued)
        })
    };
    date == market.settlement_date
        && request.reference.len() <= MAX_REFERENCE_BYTES
        && (1..=MAX_LINES_PER_ORDER).contains(&request.lines.len())
        && request.lines.iter().all(is_valid_line)
}

fn send_content(context: &mut Context, (dealer, client): Pair, content: PriceContent, relay: PublicKey) {
    let keys = &context.accounts[dealer].keys;
    let message = PriceMessage { sender: keys.get_account(), recipient: client, content };
    let message = message.into_signed(context.configuration.get_network_id(), &keys.signing_key);
    context.effects.outbox.send(relay, &ToVenue::Price(message));
}

/// The dealer may have excluded the venue since it relayed the request.
fn is_relay_trusted(context: &Context, dealer: AccountIndex, relay: &PublicKey) -> bool {
    context.venues.find_node(relay).is_some_and(|node| context.is_venue_trusted(dealer, node.venue))
}

fn find_stop_reason(context: &Context, dealer: AccountIndex) -> Option<DeclineReason> {
    (context.is_suspended_or_frozen(dealer).then_some(DeclineReason::Suspended))
        .or(context.accounts[dealer].controls.is_kill_switch_on.then_some(DeclineReason::KillSwitch))
}

impl ReceivedRequest {
    fn send_answer(&self, context: &mut Context, (relay, request_id): (PublicKey, Digest)) {
        let tag_digest = self.request.tag_digest;
        let offer = match self.state {
            Some(QuoteState::Sent) => (context.now_ms < self.local_expiry_ms
                && is_relay_trusted(context, self.pair.0, &relay))
            .then(|| self.offer.clone()),
            Some(QuoteState::Declined(_) | QuoteState::Matched) => None,
            None if context.now_ms < self.late_ms => {
                let content = PriceContent::Pending {
                    tag_digest,
                    request_id,
                    remaining_ms: self.late_ms - context.now_ms,
                };
                return send_content(context, self.pair, content, relay);
            }
            _ => return,
        };
        let content = PriceContent::Answer { tag_digest, request_id, offer };
        send_content(context, self.pair, content, relay);
    }

    /// Moves a sent price to the final `state`.
    fn finish_price(&mut self, context: &mut Context, request_id: Digest, state: QuoteState) {
        if self.record_end(context, request_id, state) {
            let event = EventKind::Quote {
                request_id,
                order_alias: self.order_alias,
                state,
                cover_prices: Vec::new(),
            };
            context.emit_event(self.pair.0, event, None);
        }
    }
}

impl Prices {
    /// Returns `None` unless `request_id` is a price request to `dealer`.
    pub fn list_instruments(&self, dealer: AccountIndex, request_id: &Digest) -> Option<Vec<InstrumentId>> {
        let received = self.requests.get(request_id).filter(|received| received.pair.0 == dealer)?;
        Some(received.request.lines.iter().map(|(_, line)| line.instrument.clone()).collect())
    }

    /// Answers the known request `request_id`, with a decline if `quote` is `None`. The reply `Sent` follows the price's sync.
    pub fn answer_request(
        &mut self,
        context: &mut Context,
        caller: Caller,
        request_id: Digest,
        mut quote: Option<QuoteCall>,
    ) -> CallResult {
        let received = self.requests.get_mut(&request_id).expect("the caller has found the request");
        let lines: Vec<_> = received.request.lines.iter().map(|(_, line)| line.clone()).collect();
        if let Some(quote) = &mut quote {
            for (price, line) in quote.prices.iter_mut().zip(&lines) {
                *price = line.compute_signed_price(*price).unwrap_or(0);
            }
        }
        if quote.as_ref().is_some_and(|quote| quote.prices.len() != lines.len() || quote.prices.contains(&0))
        {
            return Err(create_argument_error(format!("prices must be {} positive values", lines.len())));
        }
        if received.state.is_none() {
            let (prices, lifetime_ms) =
                quote.map(|quote| (quote.prices, quote.lifetime_ms)).unwrap_or_default();
            check_lifetime(&context.market, "lifetime_ms", lifetime_ms)?;
            received.stated_lifetime_ms = lifetime_ms;
            let (dealer, ledger_time_ms) = (received.pair.0, context.estimate_ledger_time_ms());
            let limits = &context.accounts[dealer].controls.limits;
            let has_relay = received.relays.iter().any(|relay| is_relay_trusted(context, dealer, relay));
            let reason = ((prices.is_empty() || !has_relay).then_some(DeclineReason::Dealer))
                .or_else(|| find_stop_reason(context, dealer))
                .or_else(|| find_broken_limit(&context.market, limits, &lines, &prices));
            let lifetime_ms = (lifetime_ms.into_iter().chain(limits.quote_lifetime_ms).min())
                .unwrap_or(context.market.quote_timeout_ms + DEFAULT_PRICE_MARGIN_MS)
                .min(MAX_PRICE_LIFETIME_MS);
            received.offer = PriceOffer { prices, expiry_ms: ledger_time_ms + lifetime_ms };
            received.local_expiry_ms = context.now_ms + lifetime_ms;
            received.state = Some(match reason {
                Some(reason) => QuoteState::Declined(reason),
                None if context.now_ms >= received.late_ms => QuoteState::Late,
                None => {
                    self.removals.remove(&(received.removal_ms, request_id));
                    received.removal_ms = received.offer.expiry_ms.max(received.request.deadline_ms);
                    self.removals.insert((received.removal_ms, request_id));
                    received.log_price(context, request_id, lifetime_ms);
                    QuoteState::Sent
                }
            });
            received.relays.iter().for_each(|relay| received.send_answer(context, (*relay, request_id)));
        } else {
            check_repeated_answer(&request_id, (&received.offer.prices, received.stated_lifetime_ms), quote)?;
        }
        if received.state == Some(QuoteState::Sent) {
            context.log.run_after_sync(SyncAction::Reply(caller, Reply::Quote(QuoteState::Sent)));
            return Ok(None);
        }
        Ok(received.state.map(Reply::Quote))
    }

    /// Returns the id of the sent price whose order and terms are those of `order`, unless it has expired by `now_ms` or
    /// ends too early to win that order.
    fn find_price(&self, now_ms: u64, dealer: AccountIndex, order: &Request) -> Option<Digest> {
        let (authorization, terms) = (&order.authorization.body, &order.terms);
        let request_id = *self
            .request_ids
            .get(&(dealer, authorization.client))?
            .get(&authorization.compute_tag_digest())?;
        let ReceivedRequest { request, state, offer, local_expiry_ms, .. } = &self.requests[&request_id];
        let lines = authorization.lines.iter().map(|line| line.assets.side).zip(&terms.lines);
        let has_equal_terms = !authorization.is_netted
            && request.settlement_date == terms.settlement_date
            && lines.eq(request.lines.iter().map(|(side, line)| (*side, line)));
        let can_win = now_ms < *local_expiry_ms && offer.expiry_ms >= order.compute_min_quote_expiry_ms();
        (has_equal_terms && *state == Some(QuoteState::Sent) && can_win).then_some(request_id)
    }

    /// Returns the ledger time at which the price `request_id` ends, as its client has it.
    pub fn get_expiry_ms(&self, request_id: &Digest) -> u64 {
        self.requests[request_id].offer.expiry_ms
    }

    pub fn finish_price(&mut self, context: &mut Context, request_id: Digest, state: QuoteState) {
        if let Some(received) = self.requests.get_mut(&request_id) {
            received.finish_price(context, request_id, state);
        }
    }

    /// Returns how many attempts have accepted the price that `order` accepts, or `None` if it accepts none.
    pub fn count_acceptances(&self, now_ms: u64, dealer: AccountIndex, order: &Request) -> Option<u32> {
        self.find_price(now_ms, dealer, order).map(|request_id| self.requests[&request_id].acceptance_count)
    }

    /// The quote for another attempt could still trade, so only the decline of the only acceptance is final.
    pub fn decline_acceptance(&mut self, context: &mut Context, request_id: Digest, state: QuoteState) {
        if self.requests.get(&request_id).is_some_and(|received| received.acceptance_count == 1) {
            self.finish_price(context, request_id, state);
        }
    }

    pub fn remove_expired_requests(
        &mut self,
        context: &mut Context,
        limits: &mut ClientLimits,
        ledger_time_ms: u64,
    ) {
        while let Some(&(_, request_id)) =
            self.removals.first().filter(|(removal_ms, _)| *removal_ms <= ledger_time_ms)
        {
            self.remove_request(context, limits, request_id);
        }
    }

    fn remove_request(&mut self, context: &mut Context, limits: &mut ClientLimits, request_id: Digest) {
        let mut received = self.take_request(request_id);
        received.finish_price(context, request_id, QuoteState::Expired);
        received.open_request.into_iter().for_each(|request| limits.end_request(context, request));
    }

    fn take_request(&mut self, request_id: Digest) -> ReceivedRequest {
        let received = self.requests.remove(&request_id).expect("request_id names a request");
        self.removals.remove(&(received.removal_ms, request_id));
        let request_ids = self.request_ids.entry(received.pair).or_default();
        request_ids.remove(&received.request.tag_digest);
        if request_ids.is_empty() {
            self.request_ids.remove(&received.pair);
        }
        received
    }

    /// Answers `request` with the price of an earlier one for the same order, and returns whether it has.
    ///
    /// A client's gateway that has lost its request repeats it with a later deadline, and so under another id. That
    /// replaces an earlier request without a price.
    fn answer_repeated_request(
        &mut self,
        context: &mut Context,
        limits: &mut ClientLimits,
        pair: Pair,
        request: &PriceRequest,
        relay: (PublicKey, Digest),
    ) -> bool {
        let Some(&first_id) = self.request_ids.get(&pair).and_then(|ids| ids.get(&request.tag_digest)) else {
            return false;
        };
        let first = &self.requests[&first_id];
        if matches!(first.state, None | Some(QuoteState::Late)) {
            if request.deadline_ms > first.request.deadline_ms {
                self.remove_request(context, limits, first_id);
            }
            return false;
        }
        let has_equal_terms =
            request.lines == first.request.lines && request.settlement_date == first.request.settlement_date;
        if has_equal_terms
            && self.decline_budgets.try_spend_tokens(context.now_ms, (relay.0, pair), DECLINE_BUDGET, 1)
        {
            first.send_answer(context, relay);
        }
        has_equal_terms
    }
}

impl Dealers {
    /// Ends the sent prices in `corrected_bonds`, since a FIX dealer may have stated the earlier terms with them.
    pub fn expire_prices(&mut self, corrected_bonds: &BTreeSet<InstrumentId>) {
        for received in self.prices.requests.values_mut() {
            if received.request.lines.iter().any(|(_, line)| corrected_bonds.contains(&line.instrument)) {
                received.local_expiry_ms = 0;
            }
        }
    }

    pub fn handle_price_request(
        &mut self,
        context: &mut Context,
        relay: PublicKey,
        venue: VenueId,
        dealer: AccountIndex,
        message: Signed<PriceMessage>,
    ) {
        // A restored price has no local expiry before the catch-up.
        let Some(complete) = context.complete else { return };
        let request_id = message.body.compute_digest(context.configuration.get_network_id());
        let PriceMessage { sender, recipient, content: PriceContent::Request(request) } = message.body else {
            return;
        };
        let (pair, tag_digest, now_ms) = ((dealer, sender), request.tag_digest, context.now_ms);
        let is_trusted = context.is_venue_trusted(dealer, venue);
        if let Some(received) = self.prices.requests.get_mut(&request_id) {
            if is_trusted && received.relays.insert(relay) {
                received.send_answer(context, (relay, request_id));
            }
            return;
        }
        let client = context
            .market
            .get_member_by_account(&sender)
            .filter(|client| !client.is_suspended && !context.is_frozen(&sender) && sender != recipient);
        let is_live = complete.ledger_time_ms < request.deadline_ms;
        let has_budget = self.forgery_budgets.has_token(now_ms, &(relay, sender), FORGERY_BUDGET);
        let Some(client) =
            client.filter(|_| is_live && has_budget && !self.is_fenced).map(|client| client.id.clone())
        else {
            return;
        };
        if sender.verify(&request_id, &message.signature).is_err() {
            self.forgery_budgets.spend_tokens(now_ms, (relay, sender), FORGERY_BUDGET, 1);
            return;
        }
        if is_trusted
            && find_stop_reason(context, dealer).is_none()
            && self.prices.answer_repeated_request(
                context,
                &mut self.client_limits,
                pair,
                &request,
                (relay, request_id),
            )
        {
            return;
        }
        // After a restart, the dealer's program gets the event only once it has reconnected. The client waits for at most
        // a second quote timeout, and the request is kept for at most `EXPIRY_TOLERANCE_MS` more.
        let delivery_delay_ms = if self.is_awaiting_delivery(context, dealer) {
            context.market.quote_timeout_ms.clamp(EVENT_DELAY_MS, EXPIRY_TOLERANCE_MS)
        } else {
            EVENT_DELAY_MS
        };
        let is_connected = self.is_connected(context, dealer);
        let Prices { requests, request_ids, removals, decline_budgets } = &mut self.prices;
        let max_deadline_ms = self.latest_block.compute_max_ledger_time_ms(context)
            + context.market.quote_timeout_ms
            + EXPIRY_TOLERANCE_MS;
        let is_admitted = is_trusted
            && context
                .market
                .get_member_by_account(&recipient)
                .is_some_and(|member| member.role == MemberRole::Dealer)
            && request.deadline_ms <= max_deadline_ms
            && requests.len() < MAX_REQUESTS
            && request_ids
                .get(&pair)
                .is_none_or(|ids| ids.len() < MAX_PAIR_REQUESTS && !ids.contains_key(&tag_digest))
            && find_stop_reason(context, dealer).is_none()
            && self.client_limits.has_unfilled_budget(context, pair)
            && !self.client_limits.is_excluded(context, pair)
            && is_connected
            && is_valid_request(&context.market, &request);
        if !is_admitted {
            if decline_budgets.try_spend_tokens(now_ms, (relay, pair), DECLINE_BUDGET, 1) {
                send_content(
                    context,
                    pair,
                    PriceContent::Answer { tag_digest, request_id, offer: None },
                    relay,
                );
            }
            return;
        }
        let open_request = self.client_limits.start_request(context, pair);
        let order_alias =
            OrderAlias::from_tag_digest(&context.accounts[dealer].keys.viewing_key, sender, tag_digest);
        let lines =
            request.lines.iter().cloned().map(|(side, RequestLine { instrument, quantity, accrued })| {
                RequestedLine { instrument, side, quantity, accrued }
            });
        let answer_time_ms = context.market.quote_timeout_ms + delivery_delay_ms;
        let event = QuoteRequest {
            request_id,
            order_alias,
            client,
            reference: request.reference.clone(),
            lines: lines.collect(),
            settlement_date: request.settlement_date,
            is_netted: false,
            is_price_request: true,
            deadline_unix_ms: Some(context.get_receipt_time_ms() + answer_time_ms - EVENT_DELAY_MS),
        };
        context.emit_event(dealer, EventKind::Request(event), None);
        let (removal_ms, offer) = (max_deadline_ms, PriceOffer { prices: Vec::new(), expiry_ms: 0 });
        let remaining_ms = request.deadline_ms.saturating_sub(context.estimate_ledger_time_ms());
        removals.insert((removal_ms, request_id));
        request_ids.entry(pair).or_default().insert(tag_digest, request_id);
        requests.insert(
            request_id,
            ReceivedRequest {
                pair,
                request,
                order_alias,
                relays: [relay].into(),
                state: None,
                offer,
                local_expiry_ms: 0,
                stated_lifetime_ms: None,
                acceptance_count: 0,
                late_ms: now_ms + answer_time_ms,
                removal_ms,
                open_request,
                record: None,
            },
        );
        // A prompt request is confirmed only through its next relay, so a prompt answer is its only message.
        if remaining_ms <= context.market.quote_timeout_ms * 3 / 4 {
            requests[&request_id].send_answer(context, (relay, request_id));
        }
    }

    /// Quotes for the new attempt `key` at the price that it accepts. Returns `false` if it accepts no valid price.
    pub(super) fn quote_accepted_price(&mut self, context: &mut Context, key: QuoteKey) -> bool {
        let open = &mut self.quotes[&key];
        let Some(request_id) = self.prices.find_price(context.now_ms, key.1, &open.request) else {
            return false;
        };
        let received = self.prices.requests.get_mut(&request_id).expect("the price was just found");
        let PriceOffer { prices, expiry_ms } = received.offer.clone();
        let lifetime_ms = (expiry_ms.saturating_sub(context.estimate_ledger_time_ms()))
            .min(received.local_expiry_ms - context.now_ms);
        if lifetime_ms < ACCEPTANCE_MARGIN_MS / 2 {
            return false;
        }
        received.acceptance_count += 1;
        if received.acceptance_count > 1 {
            self.client_limits.record_open_request(context, received.pair);
        }
        open.request_id = RequestId::AcceptedPrice(request_id);
        if self
            .answer_request(context, key, Some(QuoteCall { prices, lifetime_ms: Some(lifetime_ms) }))
            .is_err()
        {
            self.decline_request(context, key, DeclineReason::SizeLimit);
        }
        true
    }
}
