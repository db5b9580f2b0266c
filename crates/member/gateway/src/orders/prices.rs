//! A client's price requests. Only the order that accepts a price commits the client.

mod records;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use vireo_crypto::{Digest, PublicKey, hash};
use vireo_market::{
    ACCEPTANCE_MARGIN_MS, MAX_PRICE_LIFETIME_MS, MAX_RELAYED_PRICE_MESSAGES, MemberId, PRICE_RELAY_PERIOD_MS,
    PriceContent, PriceMessage, PriceOffer, PriceRequest, RequestLine, find_pair_id, messages::ToVenue,
};
use vireo_protocol::{Side, Signed, VenueId, hash_order_tag, limits::VENUE_COMMITTEE_SIZE};
use vireo_runtime::{Budget, Budgets};

use super::{Orders, terms::list_open_dealers};
use crate::{
    accounts::AccountIndex,
    api::{ApiError, ErrorCode, NewOrder, PriceAnswer, PriceReport, Reply, create_acceptance_conflict},
    closed_orders::compute_nullifier,
    context::{CallResult, Caller, Context, SyncAction, create_argument_error},
    finished::Fingerprint,
    identity::{check_repetition, compute_fingerprint},
    log::AnsweredPriceRequest,
    reads::Reads,
    venues::DecisionNode,
};

const MAX_REQUESTS: usize = 65_536;
const MAX_MEMBER_REQUESTS: usize = 1_024;
const MAX_CALLERS_PER_REQUEST: usize = 16;
/// How long a request is kept after its last answer.
const RETENTION_MS: u64 = MAX_PRICE_LIFETIME_MS + 10_000;
/// The relays that a request tries within the quote timeout: three members of one venue, which include a correct
/// one, and then a member of the next venue.
const RELAY_COUNT: usize = 4;
/// How much longer than its `Pending` message an answer may take.
const ANSWER_DELAY_MS: u64 = 100;
/// No request waits beyond [`AskedDealer::timeout_ms`] of a price once that price is valid for only this long.
const MIN_VALIDITY_MS: u64 = 1_000;
/// A token is one dealer of one request. The rest of a relay's budget is for the answers of hosted dealers.
const GATEWAY_BUDGET: Budget =
    Budget { capacity: MAX_RELAYED_PRICE_MESSAGES * 3 / 4, period_ms: PRICE_RELAY_PERIOD_MS };
const MEMBER_BUDGET: Budget = Budget { capacity: GATEWAY_BUDGET.capacity / 2, ..GATEWAY_BUDGET };

/// A member's next request waits while its earlier ones await this many answers for each second of the quote timeout.
const MAX_AWAITED_ANSWERS_PER_SECOND: u64 = 500;

/// The client, and the tag digest of the order.
type RequestKey = (AccountIndex, Digest);

struct AskedDealer {
    account: PublicKey,
    /// The venue that relayed the answer, and the offer unless the dealer declined.
    answer: Option<(VenueId, Option<PriceOffer>)>,
    /// The local time by which its answer arrives, once its gateway has confirmed the request.
    pending_until_ms: Option<u64>,
    /// The local time at which the quote timeout ends for the relay of `answer`. A faulty earlier relay has delayed the
    /// other dealers as much, so a wait until then makes the offer no older than a wait without that fault.
    timeout_ms: u64,
    /// The expiry of the offer on the local clock, which also runs while the ledger is halted.
    local_expiry_ms: u64,
}

struct OwnRequest {
    order: NewOrder,
    request: PriceRequest,
    dealers: BTreeMap<MemberId, AskedDealer>,
    /// The nodes that have not been tried, last first. `None` once the request takes no further answer.
    relays: Option<Vec<DecisionNode>>,
    /// The nodes that have been tried, each with the local time of that.
    used_relays: Vec<(DecisionNode, u64)>,
    callers: BTreeSet<Caller>,
    /// The request's entry in the timers. `None` until it is started.
    due_ms: Option<u64>,
    /// The local time at which the quote timeout ends, if no relay delays the request.
    timeout_ms: u64,
    /// `None` until the last answer, and without a price.
    record: Option<Arc<AnsweredPriceRequest>>,
}

/// Paces one member's requests, so that a backlog delays the start of their quote timeouts instead of using them up.
#[derive(Default)]
struct RequestQueue {
    awaited_answer_count: usize,
    /// Those of the requests that have not started, oldest first.
    tag_digests: VecDeque<Digest>,
}

#[derive(Default)]
pub(crate) struct PriceRequests {
    requests: BTreeMap<RequestKey, OwnRequest>,
    timers: BTreeSet<(u64, RequestKey)>,
    queues: BTreeMap<AccountIndex, RequestQueue>,
    /// By member, or `None` for the whole gateway.
    budgets: Budgets<Option<AccountIndex>>,
    /// They wait for the catch-up, which gives the wall time.
    restored_records: Vec<Arc<AnsweredPriceRequest>>,
}

fn compute_key(context: &Context, account: AccountIndex, order_id: &str) -> RequestKey {
    (account, hash_order_tag(&context.accounts[account].keys.viewing_key.derive_order_tag(order_id)))
}

fn list_relays(context: &mut Context, account: AccountIndex) -> Vec<DecisionNode> {
    let mut venues = context.venues.rank_venues(&context.accounts[account].keys.get_account());
    venues.retain(|venue| context.is_venue_trusted(account, *venue));
    let coordinators = context.venues.select_coordinators(context.now_ms, venues, 2);
    let select_relay = |offset| {
        let node = if offset + 1 < RELAY_COUNT { coordinators.first() } else { coordinators.last() }?;
        Some(DecisionNode { venue: node.venue, index: (node.index + offset) % VENUE_COMMITTEE_SIZE })
    };
    (0..RELAY_COUNT).rev().filter_map(select_relay).collect()
}

fn compute_validity_ms(context: &Context, dealer: &AskedDealer, offer: &PriceOffer) -> u64 {
    let remaining_ms = (offer.expiry_ms.saturating_sub(context.estimate_ledger_time_ms()))
        .min(dealer.local_expiry_ms.saturating_sub(context.now_ms));
    remaining_ms.saturating_sub(ACCEPTANCE_MARGIN_MS).min(MAX_PRICE_LIFETIME_MS)
}

/// Returns `order` with a limit that no control refuses on each line, since a price request needs no collar.
fn add_placeholder_limits(mut order: NewOrder) -> NewOrder {
    for line in order.lines.iter_mut().filter(|line| find_pair_id(&line.instrument).is_none()) {
        line.limit_price = Some(if line.side == Side::Buy { 1 } else { u64::MAX });
    }
    order
}

/// Overwrites the first half of `quote_id` with `fingerprint` and a checksum.
fn insert_fingerprint(mut quote_id: Digest, fingerprint: Fingerprint) -> Digest {
    quote_id.0[..8].copy_from_slice(&fingerprint.to_bytes());
    quote_id.0[8..16].copy_from_slice(&Fingerprint::new(&fingerprint.to_bytes()).to_bytes());
    quote_id
}

/// Returns `None` for a `quote_id` that has no fingerprint, such as one from an earlier release.
fn extract_fingerprint(quote_id: Digest) -> Option<Fingerprint> {
    let fingerprint = Fingerprint::from_bytes(*quote_id.0.first_chunk()?);
    (insert_fingerprint(quote_id, fingerprint) == quote_id).then_some(fingerprint)
}

impl OwnRequest {
    /// `order` must be valid.
    fn new(context: &mut Context, (account, tag_digest): RequestKey, order: NewOrder) -> Self {
        let (relays, market) = (list_relays(context, account), &context.market);
        let lines = order.lines.iter().map(|line| {
            let accrued = (market.get_instrument(&line.instrument))
                .and_then(|instrument| instrument.compute_accrued(line.quantity, market.settlement_date).ok())
                .expect("the line is valid");
            (line.side, RequestLine { instrument: line.instrument.clone(), quantity: line.quantity, accrued })
        });
        let request = PriceRequest {
            tag_digest,
            reference: order.reference.clone(),
            lines: lines.collect(),
            settlement_date: market.settlement_date,
            deadline_ms: 0,
        };
        let dealers = list_open_dealers(
            &context.configuration,
            market,
            &context.accounts[account].keys.get_account(),
            &order,
        )
        .filter_map(|account| {
            Some((
                market.get_member_by_account(&account)?.id.clone(),
                AskedDealer {
                    account,
                    answer: None,
                    pending_until_ms: None,
                    timeout_ms: 0,
                    local_expiry_ms: 0,
                },
            ))
        })
        .collect();
        Self {
            order,
            request,
            dealers,
            relays: Some(relays),
            used_relays: Vec::new(),
            callers: BTreeSet::new(),
            due_ms: None,
            timeout_ms: 0,
            record: None,
        }
    }

    fn create_message(&self, sender: PublicKey, recipient: PublicKey) -> PriceMessage {
        PriceMessage { sender, recipient, content: PriceContent::Request(self.request.clone()) }
    }

    fn list_unanswered_dealers(&self) -> impl Iterator<Item = PublicKey> {
        self.dealers.values().filter(|dealer| dealer.answer.is_none()).map(|dealer| dealer.account)
    }

    /// Returns how much longer to wait for the dealers that have confirmed the request and not answered it.
    fn compute_remaining_wait_ms(&self, context: &Context) -> u64 {
        let unanswered_dealers = self.dealers.values().filter(|dealer| dealer.answer.is_none());
        let end_ms = unanswered_dealers.filter_map(|dealer| dealer.pending_until_ms).max().unwrap_or(0);
        let max_waits_ms = self.dealers.iter().filter_map(|(id, dealer)| {
            let spare_ms =
                compute_validity_ms(context, dealer, self.find_offer(id)?.1).saturating_sub(MIN_VALIDITY_MS);
            Some(spare_ms.max(dealer.timeout_ms.saturating_sub(context.now_ms)))
        });
        max_waits_ms.fold(
            end_ms.min(self.timeout_ms + context.market.quote_timeout_ms).saturating_sub(context.now_ms),
            u64::min,
        )
    }

    fn find_offer(&self, dealer: &MemberId) -> Option<(VenueId, &PriceOffer)> {
        let (venue, offer) = self.dealers.get(dealer)?.answer.as_ref()?;
        Some((*venue, offer.as_ref()?))
    }

    /// An order id can be asked for again once it is forgotten, so an acceptance names the terms that its sender saw.
    ///
    /// The id starts with the fingerprint of the accepting order, which outlives the request.
    fn compute_quote_id(&self, dealer: &MemberId, offer: &PriceOffer) -> Digest {
        let fingerprint = compute_fingerprint(&self.create_acceptance(dealer, offer));
        insert_fingerprint(hash("vireo/price-quote-id", &(&self.request, offer)), fingerprint)
    }

    fn create_acceptance(&self, dealer: &MemberId, offer: &PriceOffer) -> NewOrder {
        let mut order = NewOrder { dealers: vec![dealer.clone()], ..self.create_dated_order() };
        order.lines.iter_mut().zip(&offer.prices).for_each(|(line, price)| line.limit_price = Some(*price));
        order
    }

    fn create_dated_order(&self) -> NewOrder {
        NewOrder {
            settlement_date: Some(self.request.settlement_date),
            received_unix_ms: None,
            ..self.order.clone()
        }
    }

    fn create_reply(&self, context: &Context) -> Reply {
        let convert_answer = |id, dealer: &AskedDealer| match &dealer.answer {
            None => PriceAnswer::Unanswered,
            Some((_, None)) => PriceAnswer::Declined,
            Some((_, Some(offer))) => PriceAnswer::Quoted {
                quote_id: self.compute_quote_id(id, offer),
                prices: offer.prices.clone(),
                valid_for_ms: compute_validity_ms(context, dealer, offer),
            },
        };
        let answers =
            self.dealers.iter().map(|(id, dealer)| (id.clone(), convert_answer(id, dealer))).collect();
        Reply::Prices(PriceReport { order: self.create_dated_order(), answers })
    }
}

impl PriceRequests {
    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.timers.first().map(|(due_ms, _)| *due_ms)
    }

    /// Sends each due request through its next relay, completes it, or forgets it.
    pub fn advance(&mut self, context: &mut Context) {
        self.start_queued_requests(context);
        while let Some(&(_, key)) = self.timers.first().filter(|(due_ms, _)| *due_ms <= context.now_ms) {
            self.timers.pop_first();
            let own = self.requests.get_mut(&key).expect("a timer belongs to a request");
            if let Some(relays) = &mut own.relays {
                relays.retain(|relay| context.is_venue_trusted(key.0, relay.venue));
            }
            let Some(relay) = own.relays.as_mut().map(Vec::pop) else {
                self.requests.remove(&key);
                continue;
            };
            let due_ms = if let Some(relay) = relay.filter(|_| own.list_unanswered_dealers().next().is_some())
            {
                let (keys, configuration) = (&context.accounts[key.0].keys, &context.configuration);
                let node = configuration.venues[usize::from(relay.venue)].decision_nodes[relay.index];
                for dealer in own.list_unanswered_dealers() {
                    let message = own.create_message(keys.get_account(), dealer);
                    let message = message.into_signed(configuration.get_network_id(), &keys.signing_key);
                    context.effects.outbox.send(node, &ToVenue::Price(message));
                }
                own.used_relays.push((relay, context.now_ms));
                context.now_ms + context.market.quote_timeout_ms.div_ceil(RELAY_COUNT as u64)
            } else if let wait_ms @ 1.. = own.compute_remaining_wait_ms(context) {
                context.now_ms + wait_ms
            } else {
                own.log_answers(context, key.0);
                for caller in std::mem::take(&mut own.callers) {
                    let reply = own.create_reply(context);
                    match own.record {
                        Some(_) => context.log.run_after_sync(SyncAction::Reply(caller, reply)),
                        None => context.send_reply(caller, Ok(reply)),
                    }
                }
                self.queues.entry(key.0).or_default().awaited_answer_count -=
                    own.list_unanswered_dealers().count();
                own.relays = None;
                context.now_ms + RETENTION_MS
            };
            self.timers.insert((*own.due_ms.insert(due_ms), key));
        }
        self.start_queued_requests(context);
    }

    fn start_queued_requests(&mut self, context: &Context) {
        let quote_timeout_ms = context.market.quote_timeout_ms;
        let max_count = (quote_timeout_ms * MAX_AWAITED_ANSWERS_PER_SECOND).div_ceil(1_000) as usize;
        self.queues.retain(|&account, queue| {
            while queue.awaited_answer_count < max_count
                && let Some(tag_digest) = queue.tag_digests.pop_front()
            {
                let own = self.requests.get_mut(&(account, tag_digest)).expect("a queued request is stored");
                own.request.deadline_ms = context.estimate_ledger_time_ms() + quote_timeout_ms;
                own.timeout_ms = context.now_ms + quote_timeout_ms;
                queue.awaited_answer_count += own.dealers.len();
                self.timers.insert((*own.due_ms.insert(context.now_ms), (account, tag_digest)));
            }
            queue.awaited_answer_count > 0
        });
    }

    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        relay: DecisionNode,
        account: AccountIndex,
        message: Signed<PriceMessage>,
    ) {
        let (Signed { body, signature }, network_id) = (message, context.configuration.get_network_id());
        let (PriceContent::Answer { tag_digest, request_id, .. }
        | PriceContent::Pending { tag_digest, request_id, .. }) = &body.content
        else {
            return;
        };
        let key = (account, *tag_digest);
        let Some(own) = self.requests.get_mut(&key).filter(|own| own.relays.is_some()) else { return };
        let Some(due_ms) = own.due_ms else { return };
        let expected_id = own.create_message(body.recipient, body.sender).compute_digest(network_id);
        let Some(dealer) =
            own.dealers.values_mut().find(|dealer| dealer.account == body.sender && dealer.answer.is_none())
        else {
            return;
        };
        if *request_id != expected_id
            || body.sender.verify(&body.compute_digest(network_id), &signature).is_err()
        {
            return;
        }
        let offer = match &body.content {
            PriceContent::Answer { offer, .. } => offer,
            PriceContent::Pending { remaining_ms, .. } => {
                let end_ms = remaining_ms.saturating_add(context.now_ms + ANSWER_DELAY_MS);
                dealer.pending_until_ms = dealer.pending_until_ms.max(Some(end_ms));
                return;
            }
            PriceContent::Request(_) => return,
        };
        let is_valid =
            |offer: &PriceOffer| offer.prices.len() == own.request.lines.len() && !offer.prices.contains(&0);
        dealer.answer = Some((relay.venue, offer.clone().filter(is_valid)));
        let expiry_ms = offer.as_ref().map_or(0, |offer| offer.expiry_ms);
        dealer.local_expiry_ms =
            context.now_ms.saturating_add(expiry_ms.saturating_sub(context.estimate_ledger_time_ms()));
        dealer.timeout_ms = (own.used_relays.iter().find(|(node, _)| *node == relay))
            .map_or(0, |(_, sent_ms)| sent_ms + context.market.quote_timeout_ms);
        self.queues.entry(account).or_default().awaited_answer_count -= 1;
        // Past the quote timeout, each answer can end the wait.
        if own.list_unanswered_dealers().next().is_none() || context.now_ms >= own.timeout_ms {
            self.timers.remove(&(due_ms, key));
            self.timers.insert((*own.due_ms.insert(context.now_ms), key));
        }
    }

    pub fn get_prices(&self, context: &Context, account: AccountIndex, order_id: &str) -> CallResult {
        let own = (self.requests.get(&compute_key(context, account, order_id)))
            .ok_or_else(|| ApiError::new(ErrorCode::NotFound, "order_id has no recent price request"))?;
        Ok(Some(own.create_reply(context)))
    }

    /// Returns the venue and the expiry of the unexpired offer that `order` accepts, if there is one.
    pub(super) fn find_accepted_offer(
        &self,
        context: &Context,
        account: AccountIndex,
        order: &NewOrder,
    ) -> Option<(VenueId, u64)> {
        let ([dealer], false) = (&order.dealers[..], self.requests.is_empty()) else { return None };
        let (venue, offer) =
            self.requests.get(&compute_key(context, account, &order.order_id))?.find_offer(dealer)?;
        (offer.expiry_ms >= context.estimate_ledger_time_ms() + ACCEPTANCE_MARGIN_MS / 2)
            .then_some((venue, offer.expiry_ms))
    }
}

impl Orders {
    /// Replies once every dealer has answered, or its quote timeout has passed.
    pub fn request_prices(
        &mut self,
        context: &mut Context,
        caller: Caller,
        account: AccountIndex,
        order: NewOrder,
    ) -> CallResult {
        let key = compute_key(context, account, &order.order_id);
        if !self.price_requests.requests.contains_key(&key) {
            if order.lines.iter().any(|line| line.limit_price.is_some()) {
                return Err(create_argument_error("a price request takes no limit_price"));
            }
            if order.mode.is_netted() {
                return Err(create_argument_error("a price request cannot be netted"));
            }
            let limited_order = add_placeholder_limits(order.clone());
            if self.check_order(context, account, &limited_order)?
                != Some(Reply::OrderChecked { is_new: true })
            {
                return Err(ApiError::new(
                    ErrorCode::Conflict,
                    format!("order_id {:?} already has an order", order.order_id),
                ));
            }
            let PriceRequests { requests, queues, budgets, .. } = &mut self.price_requests;
            let member_request_count =
                requests.range((account, Digest([0; 32]))..(account + 1, Digest([0; 32]))).count();
            if requests.len() >= MAX_REQUESTS || member_request_count >= MAX_MEMBER_REQUESTS {
                return Err(ApiError::new(ErrorCode::Overloaded, "there are too many recent price requests"));
            }
            let limits = [(None, GATEWAY_BUDGET), (Some(account), MEMBER_BUDGET)];
            if !limits.iter().all(|(owner, budget)| budgets.has_token(context.now_ms, owner, *budget)) {
                return Err(ApiError::new(
                    ErrorCode::Overloaded,
                    "recent price requests name too many dealers",
                ));
            }
            let own = OwnRequest::new(context, key, order.clone());
            for (owner, budget) in limits {
                budgets.spend_tokens(context.now_ms, owner, budget, own.dealers.len() as u64);
            }
            requests.insert(key, own);
            queues.entry(account).or_default().tag_digests.push_back(key.1);
        }
        let own = self.price_requests.requests.get_mut(&key).expect("the request was found or inserted");
        check_repetition(&order, Some(compute_fingerprint(&own.order)), None)?;
        if own.relays.is_none() {
            return Ok(Some(own.create_reply(context)));
        }
        if own.callers.len() >= MAX_CALLERS_PER_REQUEST {
            return Err(ApiError::new(ErrorCode::Overloaded, "too many calls wait for this price request"));
        }
        own.callers.insert(caller);
        Ok(None)
    }

    /// Every acceptance of one request has the same order id, so the ledger lets at most one trade.
    pub fn accept_price(
        &mut self,
        context: &mut Context,
        reads: &mut Reads,
        caller: Caller,
        account: AccountIndex,
        order_id: String,
        (dealer, quote_id): (MemberId, Digest),
    ) -> CallResult {
        let Some(own) = self.price_requests.requests.get(&compute_key(context, account, &order_id)) else {
            let nullifier = compute_nullifier(context, account, &order_id);
            let (original, first_sequence) =
                self.find_original(context, account, &nullifier).unwrap_or_default();
            let accepted = extract_fingerprint(quote_id);
            if let (None, Some(sequence), Some(accepted)) = (original, first_sequence, accepted) {
                return reads.read_acceptance(context, caller, account, order_id, sequence, accepted);
            }
            if self.orders.get(&nullifier).is_some_and(|open| open.stored.order.dealers != [dealer])
                || original.zip(accepted).is_some_and(|(original, accepted)| original != accepted)
            {
                return Err(create_acceptance_conflict(&order_id));
            }
            return self.get_order(context, reads, caller, account, order_id);
        };
        let (_, offer) = (own.find_offer(&dealer)).ok_or_else(|| {
            ApiError::new(ErrorCode::Refused, format!("dealer {dealer} has given no price"))
        })?;
        if quote_id != own.compute_quote_id(&dealer, offer) {
            return Err(ApiError::new(
                ErrorCode::Conflict,
                format!("quote_id is not that of dealer {dealer}"),
            ));
        }
        let order = own.create_acceptance(&dealer, offer);
        if compute_validity_ms(context, &own.dealers[&dealer], offer) == 0
            && self.check_order(context, account, &order)? == Some(Reply::OrderChecked { is_new: true })
        {
            return Err(ApiError::new(
                ErrorCode::Refused,
                format!("the price of dealer {dealer} has expired"),
            ));
        }
        self.submit_order(context, reads, caller, account, order)
    }
}
