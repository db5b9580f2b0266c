//! Verifies incoming requests in batches, and passes each to its dealer once.

use rand::rngs::ChaCha12Rng;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{Market, Request, VerificationError, Verifier, check_request, messages::ToVenue};
use vireo_protocol::{Configuration, VenueId};
use vireo_prover::create_decline;
use vireo_runtime::Budget;

use super::{Answer, Ask, Dealers, OpenRequest, VenueReports};
use crate::{
    accounts::AccountIndex,
    api::{DeclineReason, EventKind, OrderAlias, QuoteRequest, RequestedLine},
    context::{Completed, Context},
};

/// Past this count, requests are dropped and their auctions close without the dealer.
const MAX_OPEN_REQUESTS: usize = 1 << 17;
/// Past this count, the oldest request that waits for a market change is dropped.
const MAX_DEFERRED_ASKS: usize = 1_024;
/// How much longer than this gateway's own orders a quote may live, since estimates of ledger time differ.
pub(super) const EXPIRY_TOLERANCE_MS: u64 = 3_000;
/// An order that lasts less than this beyond the quote timeout has a short lifetime.
pub(super) const MIN_EXPIRY_MARGIN_MS: u64 = 2_000;
/// The requests of one job, which share a batch of signatures and openings.
const MAX_ASKS_PER_JOB: usize = 64;
/// A correct node forwards orders unverified, so its budget is for each client: no client can use up another's.
pub(super) const FORGERY_BUDGET: Budget = Budget { capacity: 8, period_ms: 60_000 };

/// The valid ones of the `ask_count` asks of one job.
pub(crate) struct VerifiedAsks {
    ask_count: usize,
    valid_asks: Vec<Ask>,
    forged_asks: Vec<Ask>,
}

struct VerificationInputs<'a> {
    configuration: &'a Configuration,
    market: &'a Market,
    rng: &'a mut ChaCha12Rng,
    /// Collects the asks whose errors no market update can explain.
    forged_asks: Vec<Ask>,
}

fn verify_asks(inputs: &mut VerificationInputs, asks: &[Ask]) -> Result<(), VerificationError> {
    let mut verifier = Verifier::new(inputs.configuration, inputs.market);
    for (index, ask) in asks.iter().enumerate() {
        let is_repeated =
            index > 0 && asks[index - 1].venue == ask.venue && asks[index - 1].request == ask.request;
        if !is_repeated {
            verifier.add_request(&ask.request, ask.venue)?;
        }
    }
    verifier.verify(inputs.rng)
}

/// Returns the valid ones of `asks`, which it finds by bisection.
fn select_valid_asks(inputs: &mut VerificationInputs, mut asks: Vec<Ask>) -> Vec<Ask> {
    match verify_asks(inputs, &asks) {
        Ok(()) => asks,
        Err(error) if asks.len() == 1 => {
            tracing::debug!(sender = %asks[0].sender, %error, "dropping an invalid request");
            if matches!(error, VerificationError::InvalidSignature | VerificationError::InvalidOpening) {
                inputs.forged_asks.append(&mut asks);
            }
            Vec::new()
        }
        Err(_) => {
            let later_asks = asks.split_off(asks.len() / 2);
            let mut valid_asks = select_valid_asks(inputs, asks);
            valid_asks.append(&mut select_valid_asks(inputs, later_asks));
            valid_asks
        }
    }
}

fn is_request_live(context: &Context, request: &Request) -> bool {
    context.complete.is_some_and(|complete| complete.ledger_time_ms < request.authorization.body.expiry_ms)
}

pub(super) fn has_short_lifetime(context: &Context, expiry_ms: u64) -> bool {
    expiry_ms < context.estimate_ledger_time_ms() + context.market.quote_timeout_ms + MIN_EXPIRY_MARGIN_MS
}

/// Declines to one decision node, and stores nothing.
fn send_decline(context: &mut Context, node: PublicKey, order_digest: Digest, dealer: AccountIndex) {
    let response = create_decline(&context.accounts[dealer].keys, &order_digest);
    context.effects.outbox.send(node, &ToVenue::Response { order_digest, response });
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
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        sender: PublicKey,
        venue: VenueId,
        dealer: AccountIndex,
        request: Request,
    ) {
        let authorization = &request.authorization.body;
        let is_live = is_request_live(context, &request);
        let is_self_trade = authorization.client == context.accounts[dealer].keys.get_account();
        let has_budget =
            self.forgery_budgets.has_token(context.now_ms, &(sender, authorization.client), FORGERY_BUDGET);
        if !is_live || is_self_trade || !has_budget || !authorization.venues.contains(&venue) {
            return;
        }
        let digest = authorization.compute_digest(context.configuration.get_network_id());
        if self.find_answer(&digest, dealer).is_none() && !self.is_request_admitted(context, dealer, &request)
        {
            return send_decline(context, sender, digest, dealer);
        }
        if !context.is_venue_trusted(dealer, venue) {
            return send_decline(context, sender, digest, dealer);
        }
        let ask = Ask { sender, venue, dealer, digest, request };
        if self.requests.contains_key(&digest) {
            self.add_ask(context, ask);
        } else if ask.request.terms.market_sequence > context.market.get_sequence()
            && check_request(&context.market, &ask.request, venue).is_err()
        {
            if self.deferred_asks.len() == MAX_DEFERRED_ASKS {
                self.deferred_asks.pop_front();
            }
            self.deferred_asks.push_back(ask);
        } else if self.requests.len() + self.unverified_asks.len() + self.verifying_ask_count
            < MAX_OPEN_REQUESTS
        {
            self.unverified_asks.push(ask);
        }
    }

    /// Handles the requests that were ahead of the previous market.
    pub fn handle_market_change(&mut self, context: &mut Context) {
        for Ask { sender, venue, dealer, request, .. } in std::mem::take(&mut self.deferred_asks) {
            self.handle_request(context, sender, venue, dealer, request);
        }
    }

    pub fn spawn_verification_jobs(&mut self, context: &mut Context) {
        self.unverified_asks.sort_by_key(|ask| (ask.digest, ask.venue));
        self.verifying_ask_count += self.unverified_asks.len();
        let (configuration, market) = (context.configuration.clone(), context.market.clone());
        context.spawn_jobs(&mut self.unverified_asks, MAX_ASKS_PER_JOB, move |asks, rng| {
            let ask_count = asks.len();
            let mut inputs = VerificationInputs {
                configuration: &configuration,
                market: &market,
                rng,
                forged_asks: Vec::new(),
            };
            Completed::VerifiedAsks(VerifiedAsks {
                ask_count,
                valid_asks: select_valid_asks(&mut inputs, asks),
                forged_asks: inputs.forged_asks,
            })
        });
    }

    pub fn handle_verified_asks(&mut self, context: &mut Context, asks: VerifiedAsks) {
        self.verifying_ask_count -= asks.ask_count;
        for Ask { sender, request, .. } in asks.forged_asks {
            let key = (sender, request.authorization.body.client);
            self.forgery_budgets.spend_tokens(context.now_ms, key, FORGERY_BUDGET, 1);
        }
        asks.valid_asks.into_iter().for_each(|ask| self.add_ask(context, ask));
    }

    /// Adds an ask whose request is verified, or whose digest names one that is.
    fn add_ask(&mut self, context: &mut Context, Ask { sender, venue, dealer, digest, request }: Ask) {
        // The order can expire, and be forgotten, while this copy of it is verified.
        if !is_request_live(context, &request) {
            return;
        }
        if self.ended_requests.contains(dealer, digest, &request.authorization.body) {
            return send_decline(context, sender, digest, dealer);
        }
        let max_expiry_ms =
            context.estimate_ledger_time_ms() + context.get_order_lifetime_ms() + EXPIRY_TOLERANCE_MS;
        let (terms, expiry_ms) = (&request.terms, request.authorization.body.expiry_ms.min(max_expiry_ms));
        // If only this gateway is behind the record time, the client's escalation repeats the request.
        let instruments = terms.lines.iter().map(|line| &line.instrument);
        if !self.requests.contains_key(&digest)
            && context.may_cross_record_time(instruments, terms.settlement_date, expiry_ms)
        {
            return;
        }
        let open = self.requests.entry(digest).or_insert_with(|| {
            let has_short_lifetime = has_short_lifetime(context, expiry_ms);
            self.arrivals.push_back((context.now_ms, digest));
            self.expiries.insert((expiry_ms, digest));
            Box::new(OpenRequest {
                request,
                received_ms: context.now_ms,
                expiry_ms,
                has_short_lifetime,
                answers: Vec::new(),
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
                requesters: vec![sender],
                asked_ms: context.now_ms,
                reports: venues.map(|&named| VenueReports::new(named, named == venue)).collect(),
                state: None,
                is_wait_reported: false,
                prices: Vec::new(),
                expiry_ms: open.expiry_ms,
                needs: Vec::new(),
                response: None,
                has_traded: false,
                is_matched: false,
                is_withdrawn: false,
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
            let open = &self.requests[&digest];
            self.client_limits
                .record_unfilled_request(context, (dealer, open.request.authorization.body.client));
            return context.emit_event(dealer, open.create_event(context, digest, order_alias), None);
        };
        // A client that holds an order back from its second venue must not get a later look at the same quote.
        let is_closed_to_new_venues = context.now_ms >= open.received_ms + context.market.quote_timeout_ms
            || context.accounts[dealer].controls.is_kill_switch_on;
        let is_withdrawn = answer.is_withdrawn;
        let Some(reports) = answer.find_reports(venue) else { return };
        if is_withdrawn || (is_closed_to_new_venues && !reports.has_asked) {
            return send_decline(context, sender, digest, dealer);
        }
        reports.has_asked = true;
        if !answer.requesters.contains(&sender) {
            answer.requesters.push(sender);
            answer.asked_ms = context.now_ms;
        }
        answer.send_response(context, digest, &[sender]);
    }
}
