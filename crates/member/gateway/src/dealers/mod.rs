//! Requests for quote to hosted dealers, and their answers.
//!
//! No quote is logged. A dealer's signature is harmless without the gateway: the ledger spends its notes once,
//! and the watcher finds any claim on it in the account's stream.

mod answer_log;
mod client_limits;
mod collisions;
mod controls;
mod covers;
mod digest_index;
mod exposure;
mod job_queue;
mod latest_block;
mod outcomes;
mod presence;
mod prices;
mod quotes;
mod requests;
mod timeouts;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub(crate) use answer_log::{AnswerLog, AnswerRecord};
use client_limits::ClientLimits;
use collisions::Collisions;
pub(crate) use controls::{get_controls, set_limits};
use digest_index::DigestIndex;
use exposure::Exposures;
use foldhash::HashMap;
use job_queue::JobQueue;
use latest_block::LatestBlock;
use outcomes::{EndedRequests, VenueReports};
pub(crate) use presence::Presence;
use quotes::UnsignedQuote;
pub(crate) use quotes::{QuoteCall, SignedQuote};
pub(crate) use requests::EXPIRY_TOLERANCE_MS;
pub(crate) use requests::VerifiedQuoteRequests;
use smallvec::SmallVec;
use timeouts::AnswerTimers;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{Request, Response};
use vireo_protocol::{Memo, VenueId};
use vireo_runtime::Budgets;
use vireo_wallet::{GroupId, LeaseId};

use crate::{
    accounts::{AccountIndex, Holder},
    api::{CoverPrice, EventKind, OrderAlias, QuoteState},
    context::{Caller, Context, SyncAction},
};

/// One hosted dealer's part in one request.
struct Answer {
    dealer: AccountIndex,
    order_alias: OrderAlias,
    /// The trade in which each decision node, as (venue, index), has reported the quote as the winner.
    trade_digests: Vec<((VenueId, usize), Digest)>,
    /// By decision node, as (venue, index).
    sealed_covers: BTreeMap<(VenueId, usize), Memo>,
    /// The decision nodes that have asked, each of which gets the same response.
    requesters: SmallVec<[PublicKey; 1]>,
    /// One for each venue that the order names.
    reports: SmallVec<[VenueReports; 2]>,
    /// `None` until the dealer answers.
    state: Option<QuoteState>,
    /// Whether the dealer takes the request as unanswered or its quote as waiting, so that an event must follow.
    is_wait_reported: bool,
    /// Empty for a decline.
    prices: Vec<u64>,
    /// The `lifetime_ms` that the dealer stated with `prices`.
    stated_lifetime_ms: Option<u64>,
    /// The expiry of the quote, which is no later than that of the request.
    expiry_ms: u64,
    /// When the dealer's quote was accepted.
    quoted_ms: u64,
    /// See [`vireo_protocol::QuoteAuthorization::max_wall_time_ms`].
    max_wall_time_ms: Option<u64>,
    /// `None` until the dealer's first call, valid or not.
    lease: Option<LeaseId>,
    /// Whether the allocator has the quote, with inputs or waiting for them.
    has_reservation: bool,
    /// `None` also while a quote in state `Sent` is being signed.
    response: Option<Response>,
    /// Whether the ledger has this dealer's trade of the order, whose events supersede those of the quote.
    has_traded: bool,
    /// Whether a decision node has reported the quote as the winner.
    is_matched: bool,
    /// When the first such report arrived, and [`Context::get_ledger_lag_ms`] then.
    first_match: Option<(u64, u64)>,
    /// Whether the quote has lost or the ledger has refused it, so that it is sent nowhere again.
    is_withdrawn: bool,
    /// Whether a quote from before this gateway started may still trade, so that a decline is not final yet.
    may_have_earlier_quote: bool,
    /// Whether the dealer is not asked, since its quote may expire too early to win.
    is_withheld: bool,
    /// Whether the log has synced that the request was declined or has missed its auction.
    is_closure_synced: bool,
    /// The price request whose price the attempt accepts. The dealer knows only that id.
    price_request_id: Option<Digest>,
}

/// A verified attempt at an order.
struct OpenRequest {
    request: Request,
    received_ms: u64,
    /// The expiry of its quotes, which is no later than that of the attempt.
    expiry_ms: u64,
    /// Whether the request arrived so near its expiry that the client may have intended a match to expire.
    has_short_lifetime: bool,
    answers: SmallVec<[Answer; 1]>,
}

/// A request as it arrived from one decision node.
struct InboundQuoteRequest {
    sender: PublicKey,
    venue: VenueId,
    dealer: AccountIndex,
    digest: Digest,
    request: Request,
}

#[derive(Default)]
pub(crate) struct Dealers {
    unverified_requests: JobQueue<InboundQuoteRequest>,
    /// The number of requests in jobs that have not completed.
    verifying_request_count: usize,
    unsigned_quotes: JobQueue<UnsignedQuote>,
    /// The requests that may be valid only under a market update that this gateway lacks, or once it has caught up.
    deferred_requests: VecDeque<InboundQuoteRequest>,
    /// The quote calls of the current burst of inputs.
    callers: Vec<(Caller, Digest, AccountIndex)>,
    /// By order digest. They are boxed, since a rehash copies every value at once.
    requests: HashMap<Digest, Box<OpenRequest>>,
    /// The open requests of each order to each dealer.
    digests: DigestIndex<OrderAlias>,
    /// The open requests of each reported trade digest, by which a refusal on the ledger finds its quote.
    matched_digests: DigestIndex<Digest>,
    collisions: Collisions,
    /// The quotes that hold notes before they are matched, by the arrival of their requests.
    exclusive_quotes: BTreeSet<(u64, Digest, AccountIndex)>,
    expiries: BTreeSet<(u64, Digest)>,
    /// The quotes that expire before their requests.
    quote_expiries: BTreeSet<(u64, Digest, AccountIndex)>,
    /// When each waiting quote stops waiting and shares notes.
    share_times: BTreeSet<(u64, Digest, AccountIndex)>,
    /// The waiting quotes whose granted inputs are outputs of a pending split. `share_times` bounds their wait.
    deferred_grants: Vec<(Digest, AccountIndex, Vec<GroupId>)>,
    /// The forged requests that each decision node may still send in the name of each client.
    forgery_budgets: Budgets<(PublicKey, PublicKey)>,
    answer_timers: AnswerTimers,
    exposures: Exposures,
    prices: prices::Prices,
    client_limits: ClientLimits,
    ended_requests: EndedRequests,
    /// When every quote from before this gateway started has expired. It is 0 if no account had events by then.
    recovery_end_ms: Option<u64>,
    latest_block: LatestBlock,
    /// The latest full expiry of an order that may have been quoted before this gateway started.
    max_earlier_expiry_ms: u64,
    /// Whether no answer can leave, because another process may hold the gateway's lease. No request is shown then.
    pub is_fenced: bool,
    /// Whether `deferred_requests` has one that arrived while `is_fenced`.
    has_fenced_requests: bool,
    /// Without it, every dealer counts as connected.
    pub presence: Option<Presence>,
}

impl Answer {
    fn has_timed_out(&self) -> bool {
        self.response.as_ref().is_some_and(Response::is_timeout)
    }

    /// Returns whether the request is declined, but its dealer must not be told so yet.
    fn is_decline_provisional(&self) -> bool {
        self.may_have_earlier_quote && matches!(self.state, Some(QuoteState::Declined(_)))
    }

    /// Returns whether a crash could undo `state`, by showing the request to the dealer again.
    fn requires_sync(&self, state: QuoteState) -> bool {
        matches!(state, QuoteState::Late | QuoteState::Declined(_)) && !self.is_closure_synced
    }

    fn send_response(&self, context: &mut Context, order_digest: Digest, peers: &[PublicKey]) {
        let Some(response) = &self.response else { return };
        for &peer in peers {
            // The dealer may have excluded the venue since it asked.
            match context.venues.find_node(&peer) {
                Some(node) if !context.is_venue_trusted(self.dealer, node.venue) => {
                    requests::send_decline(context, peer, node.venue, order_digest, self.dealer)
                }
                _ => context.venues.queue_response(peer, order_digest, response.clone()),
            }
        }
    }
}

impl Dealers {
    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        let deadlines_ms = [
            self.share_times.first().map(|(due_ms, ..)| *due_ms),
            self.answer_timers.get_next_deadline_ms(),
            self.unverified_requests.get_next_deadline_ms(),
            self.unsigned_quotes.get_next_deadline_ms(),
        ];
        deadlines_ms.into_iter().flatten().min()
    }

    fn find_answer(&mut self, digest: &Digest, dealer: AccountIndex) -> Option<&mut Answer> {
        self.requests.get_mut(digest)?.answers.iter_mut().find(|answer| answer.dealer == dealer)
    }

    fn get_state(&mut self, digest: &Digest, dealer: AccountIndex) -> Option<QuoteState> {
        self.find_answer(digest, dealer)?.state
    }

    fn report_state(
        &mut self,
        context: &mut Context,
        digest: &Digest,
        dealer: AccountIndex,
        state: QuoteState,
    ) {
        self.report_state_with_cover(context, digest, dealer, state, Vec::new());
    }

    fn report_state_with_cover(
        &mut self,
        context: &mut Context,
        digest: &Digest,
        dealer: AccountIndex,
        state: QuoteState,
        prices: Vec<u64>,
    ) {
        let Some(answer) = self.find_answer(digest, dealer) else { return };
        answer.state = Some(state);
        if answer.is_decline_provisional() || answer.is_withheld {
            return;
        }
        if let Some(request_id) = answer.price_request_id {
            if state == QuoteState::Matched {
                self.prices.finish_price(context, request_id, state);
            }
        } else if !answer.has_traded {
            let (order_alias, requires_sync) = (answer.order_alias, answer.requires_sync(state));
            let cover_prices = (self.requests[digest].request.terms.lines.iter().zip(prices))
                .map(|(line, price)| CoverPrice { instrument: line.instrument.clone(), price })
                .collect();
            let event = EventKind::Quote { request_id: *digest, order_alias, state, cover_prices };
            if requires_sync && context.is_request_unquoted(self.get_full_expiry_ms(digest), *digest, dealer)
            {
                context.log.run_after_sync(SyncAction::EmitEvent(dealer, event));
            } else {
                context.emit_event(dealer, event, None);
            }
        }
    }

    fn release_notes(&mut self, context: &mut Context, digest: &Digest, dealer: AccountIndex) {
        if self.find_answer(digest, dealer).is_some_and(|answer| std::mem::take(&mut answer.has_reservation))
        {
            context.accounts.update_allocator(dealer).release(Holder::Quote(*digest));
        }
    }
}
