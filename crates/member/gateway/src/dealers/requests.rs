//! Verifies incoming requests in batches, and passes each to its dealer once.

use std::sync::Arc;

use rand::rngs::ChaCha12Rng;
use vireo_crypto::{Digest, PublicKey, verify_each};
use vireo_market::{Request, VerificationError, Verifier, check_request, messages::NO_MATCH_DELAY_PERCENT};
use vireo_protocol::{DateBound, VenueId, compute_order_digests};
use vireo_prover::{create_timeouts, create_venue_decline};
use vireo_runtime::Budget;

use super::{Answer, Dealers, InboundQuoteRequest, OpenRequest, VenueReports};
use crate::{
    accounts::AccountIndex,
    api::{DeclineReason, EventKind, OrderAlias, QuoteRequest, RequestedLine},
    context::{Completed, Context, ORDER_EXPIRY_MARGIN_MS},
};

/// Past this count, requests are dropped and their auctions close without the dealer.
const MAX_OPEN_REQUESTS: usize = 1 << 17;
/// Past this count, the oldest request that waits for a market change is dropped.
const MAX_DEFERRED_INBOUND_REQUESTS: usize = 1_024;
/// How much longer than this gateway's own orders a quote may live, since estimates of ledger time differ.
pub(crate) const EXPIRY_TOLERANCE_MS: u64 = 3_000;
/// An order that lasts less than this beyond the quote timeout has a short lifetime.
pub(super) const MIN_EXPIRY_MARGIN_MS: u64 = 2_000;
/// Up to this attempt number, the repeat of an auction that had no result is not another unfilled request.
const MAX_UNCOUNTED_ATTEMPT: u16 = 7;
/// The requests of one job, which share a batch of signatures and openings.
const MAX_INBOUND_REQUESTS_PER_JOB: usize = 128;
/// A correct node forwards orders unverified, so its budget is for each client: no client can use up another's.
pub(super) const FORGERY_BUDGET: Budget = Budget { capacity: 8, period_ms: 60_000 };

/// The requests of one job, with the result for each.
pub(crate) struct VerifiedQuoteRequests {
    requests: Vec<InboundQuoteRequest>,
    results: Vec<Result<(), VerificationError>>,
}

fn verify_requests<'a>(
    mut verifier: Verifier<'a>,
    requests: &'a [InboundQuoteRequest],
    rng: &mut ChaCha12Rng,
) -> Result<(), VerificationError> {
    for copies in requests.chunk_by(|left, right| left.venue == right.venue && left.request == right.request)
    {
        verifier.add_request(&copies[0].request, copies[0].venue)?;
    }
    verifier.verify(rng)
}

fn is_request_live(context: &Context, request: &Request) -> bool {
    context.complete.is_some_and(|complete| complete.ledger_time_ms < request.authorization.body.expiry_ms)
}

/// Returns the expiry of an attempt with the full lifetime that was signed at the same time as `request`.
///
/// Unlike their own expiries, it orders a correct client's attempts by age.
pub(super) fn compute_full_expiry_ms(request: &Request) -> u64 {
    let reduction_ms = ORDER_EXPIRY_MARGIN_MS.min(request.terms.expiry_reduction_ms.into());
    request.authorization.body.expiry_ms.saturating_add(reduction_ms)
}

pub(super) fn has_short_lifetime(context: &Context, expiry_ms: u64) -> bool {
    expiry_ms < context.estimate_ledger_time_ms() + context.market.quote_timeout_ms + MIN_EXPIRY_MARGIN_MS
}

/// Returns whether `bound` can end before both the business date and an attempt that is not short.
fn is_narrow_bound(context: &Context, bound: DateBound) -> bool {
    let Some(header) = context.ledger.get_header() else { return true };
    let expiry_ms =
        header.ledger_time_ms.saturating_add(bound.max_wall_time_ms.saturating_sub(header.wall_time_ms));
    let ends_with_date =
        context.find_date_bound().is_some_and(|widest| bound.max_wall_time_ms >= widest.max_wall_time_ms);
    bound.max_change_count < context.configuration.get_change_count()
        || (has_short_lifetime(context, expiry_ms) && !ends_with_date)
}

/// Declines to one decision node of `venue`, and stores nothing. No other venue accepts the decline.
pub(super) fn send_decline(
    context: &mut Context,
    node: PublicKey,
    venue: VenueId,
    order_digest: Digest,
    dealer: AccountIndex,
) {
    let response = create_venue_decline(&context.accounts[dealer].keys, &order_digest, venue);
    context.venues.queue_response(node, order_digest, response);
}

impl OpenRequest {
    fn create_event(&self, context: &Context, request_id: Digest, order_alias: OrderAlias) -> EventKind {
        let (authorization, terms) = (&self.request.authorization.body, &self.request.terms);
        let client =
            context.market.get_member_by_account(&authorization.client).expect("the request is verified");
        let lines = authorization.lines.iter().zip(&terms.lines).map(|(signed, line)| RequestedLine {
            instrument: line.instrument.clone(),
            side: signed.assets.side,
            quantity: line.quantity,
            accrued: line.accrued,
        });
        EventKind::Request(QuoteRequest {
            request_id,
            order_alias,
            client: client.id.clone(),
            reference: terms.reference.clone(),
            lines: lines.collect(),
            settlement_date: terms.settlement_date,
            is_price_request: false,
        })
    }
}

impl Dealers {
    /// `requests` holds the account of each request's dealer.
    pub fn handle_requests(
        &mut self,
        context: &mut Context,
        sender: PublicKey,
        venue: VenueId,
        requests: impl IntoIterator<Item = (PublicKey, Arc<Request>)>,
    ) {
        let requests: Vec<_> = (requests.into_iter())
            .filter_map(|(dealer, request)| Some((context.accounts.find_account(&dealer)?, request)))
            .collect();
        let orders: Vec<_> = requests.iter().map(|(_, request)| &request.authorization.body).collect();
        let digests = compute_order_digests(context.configuration.get_network_id(), &orders);
        for ((dealer, request), digest) in requests.into_iter().zip(digests) {
            let request = Arc::unwrap_or_clone(request);
            self.handle_request(context, InboundQuoteRequest { sender, venue, dealer, digest, request });
        }
    }

    fn handle_request(&mut self, context: &mut Context, inbound: InboundQuoteRequest) {
        let InboundQuoteRequest { sender, venue, dealer, digest, ref request } = inbound;
        let authorization = &request.authorization.body;
        let is_catching_up = context.complete.is_none();
        let is_live = is_catching_up || is_request_live(context, request);
        let is_self_trade = authorization.client == context.accounts[dealer].keys.get_account();
        let has_budget =
            self.forgery_budgets.has_token(context.now_ms, &(sender, authorization.client), FORGERY_BUDGET);
        if !is_live || is_self_trade || !has_budget || !authorization.venues.contains(&venue) {
            return;
        }
        if is_catching_up || self.is_fenced {
            self.has_fenced_requests |= self.is_fenced;
            return self.defer_request(inbound);
        }
        if self.find_answer(&digest, dealer).is_none() {
            let request = self.requests.get(&digest).map_or(request, |open| &open.request);
            let is_admitted = self.is_request_admitted(context, dealer, request)
                || (self.is_uncounted_repeat(context, dealer, request)
                    && !self.client_limits.is_excluded(context.now_ms, (dealer, authorization.client))
                    && self.presence.as_ref().is_none_or(|presence| presence.is_connected(context, dealer)));
            if !is_admitted {
                // Admission depends on the terms, so altered terms must not obtain a decline of `digest`.
                if request.terms.compute_digest() != authorization.terms_digest {
                    return;
                }
                // An overload may have made the attempt short. Without a response it is repeated, if its order has the time.
                if self.client_limits.is_too_short(
                    context,
                    (dealer, authorization.client),
                    authorization.expiry_ms,
                ) {
                    return;
                }
                if authorization.venues.len() == 1 {
                    return send_decline(context, sender, venue, digest, dealer);
                }
                // Admission does not depend on the venue, and a decline for one would keep both from matching.
                let response = vireo_prover::create_decline(&context.accounts[dealer].keys, &digest);
                return context.venues.queue_response(sender, digest, response);
            }
        }
        if !context.is_venue_trusted(dealer, venue) {
            return send_decline(context, sender, venue, digest, dealer);
        }
        if self.requests.contains_key(&digest) {
            self.add_inbound_request(context, inbound);
        } else if u64::from(inbound.request.terms.market_sequence) > context.market.get_sequence()
            && check_request(&context.market, &inbound.request, venue).is_err()
        {
            self.defer_request(inbound);
        } else if self.requests.len() + self.unverified_requests.len() + self.verifying_request_count
            < MAX_OPEN_REQUESTS
        {
            self.unverified_requests.push(context.now_ms, inbound);
        }
    }

    /// Returns whether `request` asks `dealer` for the same lines as an earlier attempt at its order, which a late rival
    /// may have left without a result. The answer to that attempt does not matter, so the client learns nothing of it.
    fn is_uncounted_repeat(&self, context: &Context, dealer: AccountIndex, request: &Request) -> bool {
        let order = &request.authorization.body;
        let is_repeated = |earlier: &OpenRequest| {
            let earlier_order = &earlier.request.authorization.body;
            earlier_order.attempt < order.attempt
                && context.now_ms >= earlier.received_ms + context.market.quote_timeout_ms
                && earlier.request.terms.lines == request.terms.lines
                && (earlier_order.lines.iter().map(|line| line.assets))
                    .eq(order.lines.iter().map(|line| line.assets))
        };
        (1..=MAX_UNCOUNTED_ATTEMPT).contains(&order.attempt) && {
            let digests = self
                .digests
                .list_digests(OrderAlias::derive(&context.accounts[dealer].keys.viewing_key, order));
            !digests.is_empty() && digests.iter().all(|digest| is_repeated(&self.requests[digest]))
        }
    }

    fn defer_request(&mut self, inbound: InboundQuoteRequest) {
        if self.deferred_requests.len() == MAX_DEFERRED_INBOUND_REQUESTS {
            self.deferred_requests.pop_front();
        }
        self.deferred_requests.push_back(inbound);
    }

    /// Handles the requests that were ahead of the previous market or configuration, or arrived during the catch-up.
    pub fn handle_market_change(&mut self, context: &mut Context) {
        for inbound in std::mem::take(&mut self.deferred_requests) {
            self.handle_request(context, inbound);
        }
    }

    pub fn spawn_verification_jobs(&mut self, context: &mut Context) {
        if !self.is_fenced && std::mem::take(&mut self.has_fenced_requests) {
            let ledger_time_ms = self.latest_block.compute_max_ledger_time_ms(context);
            self.deferred_requests
                .retain(|inbound| ledger_time_ms < inbound.request.authorization.body.expiry_ms);
            self.handle_market_change(context);
        }
        let Some(mut requests) = self.unverified_requests.take_due_items(context.now_ms) else { return };
        requests.sort_by_cached_key(|inbound| (inbound.digest, inbound.venue));
        self.verifying_request_count += requests.len();
        let (configuration, market) = (context.configuration.clone(), context.market.clone());
        context.spawn_jobs(&mut requests, MAX_INBOUND_REQUESTS_PER_JOB, move |requests, rng| {
            let results = verify_each(&requests, |group| {
                verify_requests(Verifier::new(&configuration, &market), group, rng)
            });
            Completed::VerifiedQuoteRequests(VerifiedQuoteRequests { requests, results })
        });
    }

    pub fn handle_verified_requests(&mut self, context: &mut Context, job: VerifiedQuoteRequests) {
        self.verifying_request_count -= job.requests.len();
        for (inbound, result) in job.requests.into_iter().zip(job.results) {
            let Err(error) = result else {
                self.add_inbound_request(context, inbound);
                continue;
            };
            tracing::debug!(sender = %inbound.sender, %error, "dropping an invalid request");
            // No market update can explain these errors.
            if matches!(error, VerificationError::InvalidSignature | VerificationError::InvalidOpening) {
                let key = (inbound.sender, inbound.request.authorization.body.client);
                self.forgery_budgets.spend_tokens(context.now_ms, key, FORGERY_BUDGET, 1);
            }
        }
    }

    /// Adds a request that is verified, or whose digest names one that is.
    fn add_inbound_request(
        &mut self,
        context: &mut Context,
        InboundQuoteRequest { sender, venue, dealer, digest, request }: InboundQuoteRequest,
    ) {
        // The order can expire, and be forgotten, while this copy of it is verified.
        if !is_request_live(context, &request) {
            return;
        }
        let order_expiry_ms = request.authorization.body.expiry_ms;
        // Only the first copy's terms are verified.
        let known_request = self.requests.get(&digest).map_or(&request, |open| &open.request);
        let (full_expiry_ms, is_counted) = (
            compute_full_expiry_ms(known_request),
            !self.is_uncounted_repeat(context, dealer, known_request),
        );
        if self.ended_requests.contains(dealer, digest, &request.authorization.body)
            || (self.find_answer(&digest, dealer).is_none()
                && context.is_request_unquoted(full_expiry_ms, digest, dealer))
        {
            return send_decline(context, sender, venue, digest, dealer);
        }
        let authorization = &request.authorization.body;
        let max_expiry_ms = self.latest_block.compute_max_expiry_ms(context, authorization.date_bound);
        let expiry_ms = authorization.expiry_ms.min(max_expiry_ms);
        // Like a short lifetime, a narrow bound lets the client keep a match from trading.
        let has_narrow_bound = authorization.date_bound.is_some_and(|bound| is_narrow_bound(context, bound));
        if !self.requests.contains_key(&digest) {
            // A change has voided the attempt, and the client's gateway repeats it.
            if context.is_date_bound_exceeded(authorization.date_bound) {
                return send_decline(context, sender, venue, digest, dealer);
            }
            // The client's gateway may have a change that this one lacks. No correct client orders under rules 1.
            if !context.configuration.get_rules().allows_date_bounds()
                || context.may_cross_record_time(&request)
            {
                return self.defer_request(InboundQuoteRequest { sender, venue, dealer, digest, request });
            }
            if has_narrow_bound
                && self.client_limits.is_excluded(context.now_ms, (dealer, authorization.client))
            {
                return send_decline(context, sender, venue, digest, dealer);
            }
        }
        let may_have_earlier_quote = self.is_recovering(context.now_ms)
            && (full_expiry_ms <= self.max_earlier_expiry_ms || full_expiry_ms > max_expiry_ms);
        let open = self.requests.entry(digest).or_insert_with(|| {
            let has_short_lifetime = has_narrow_bound || has_short_lifetime(context, expiry_ms);
            self.expiries.insert((expiry_ms, digest));
            Box::new(OpenRequest {
                request,
                received_ms: context.now_ms,
                expiry_ms,
                has_short_lifetime,
                answers: Default::default(),
            })
        });
        let Some(answer) = open.answers.iter_mut().find(|answer| answer.dealer == dealer) else {
            let venues = open.request.authorization.body.venues.iter();
            let order_alias = OrderAlias::derive(
                &context.accounts[dealer].keys.viewing_key,
                &open.request.authorization.body,
            );
            self.digests.insert(order_alias, digest);
            open.answers.push(Answer {
                dealer,
                order_alias,
                trade_digests: Default::default(),
                sealed_covers: Default::default(),
                requesters: [sender].into(),
                reports: venues.map(|&named| VenueReports::new(named, named == venue)).collect(),
                state: None,
                is_wait_reported: false,
                prices: Vec::new(),
                stated_lifetime_ms: None,
                expiry_ms: open.expiry_ms,
                max_wall_time_ms: None,
                quoted_ms: 0,
                lease: None,
                has_reservation: false,
                response: None,
                has_traded: false,
                is_matched: false,
                first_match: None,
                is_withdrawn: false,
                may_have_earlier_quote,
                is_withheld: false,
                is_closure_synced: false,
                price_request_id: None,
            });
            if context.is_suspended(dealer) {
                return self.decline_request(context, &digest, dealer, DeclineReason::Suspended);
            }
            if context.accounts[dealer].controls.is_kill_switch_on {
                return self.decline_request(context, &digest, dealer, DeclineReason::KillSwitch);
            }
            if self.quote_accepted_price(context, digest, dealer) {
                return;
            }
            // A lost part of the log may hold the dealer's final answer. Without a response the auction is repeated,
            // whereas a timeout would let a worse quote win. Only the venue knows whether the order has the time for that.
            if may_have_earlier_quote && context.replicas.failures.is_log_outdated {
                let timeout = create_timeouts(&[(&*context.accounts[dealer].keys, digest)]).remove(0);
                context.venues.queue_withheld_timeout(sender, digest, timeout);
                self.requests.get_mut(&digest).expect("the request is open").answers.pop();
                return self.digests.remove(order_alias, digest);
            }
            if expiry_ms < order_expiry_ms.min(self.latest_block.compute_min_expiry_ms(context)) {
                return self.withhold_request(context, digest, dealer);
            }
            self.schedule_timeout(context, digest, dealer);
            let open = &self.requests[&digest];
            if is_counted {
                self.client_limits
                    .record_unfilled_request(context, (dealer, open.request.authorization.body.client));
            }
            return context.emit_event(dealer, open.create_event(context, digest, order_alias), None);
        };
        // A client that holds an order back from its second venue must not get a later look at the same quote.
        let max_age_ms = context.market.quote_timeout_ms * NO_MATCH_DELAY_PERCENT / 100;
        let is_closed_to_new_venues = context.now_ms >= open.received_ms + max_age_ms
            || context.accounts[dealer].controls.is_kill_switch_on;
        let is_withdrawn = answer.is_withdrawn;
        let Some(reports) = answer.find_reports(venue) else { return };
        if is_withdrawn || (is_closed_to_new_venues && !reports.has_asked) {
            return send_decline(context, sender, venue, digest, dealer);
        }
        reports.has_asked = true;
        if !answer.requesters.contains(&sender) {
            answer.requesters.push(sender);
        }
        answer.send_response(context, digest, &[sender]);
    }
}
