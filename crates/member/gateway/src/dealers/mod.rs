//! Requests for quote to hosted dealers, and their answers.
//!
//! Nothing here is logged. A dealer's signature is harmless without the gateway: the ledger spends its notes once,
//! and the watcher finds any claim on it in the account's stream.

mod controls;
mod exposure;
mod quotes;
mod requests;

use std::collections::{BTreeSet, HashMap, VecDeque};

pub(crate) use controls::{get_controls, set_limits};
use exposure::Exposures;
use quotes::UnsignedQuote;
pub(crate) use quotes::{QuoteCall, SignedQuote};
pub(crate) use requests::VerifiedAsks;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{Request, Response, messages::ToVenue};
use vireo_protocol::{Nullifier, VenueId};
use vireo_wallet::Need;

use crate::{
    accounts::{AccountIndex, Holder},
    api::{EventKind, QuoteState},
    context::{Caller, Context},
};

/// How long after the quote timeout a quote without an outcome stops holding its notes.
const OUTCOME_GRACE_MS: u64 = 1_500;

/// One hosted dealer's part in one request.
struct Answer {
    dealer: AccountIndex,
    /// The decision nodes that have asked, each of which gets the same response.
    requesters: Vec<PublicKey>,
    /// The venues that have asked, and have not reported the quote as lost.
    open_venues: Vec<VenueId>,
    /// `None` until the dealer answers.
    state: Option<QuoteState>,
    /// Whether the dealer takes the request as unanswered or its quote as waiting, so that an event must follow.
    is_wait_reported: bool,
    /// Empty for a decline.
    prices: Vec<u64>,
    /// The expiry of the quote, which is no later than that of the request.
    expiry_ms: u64,
    /// What the quote holds or waits for.
    needs: Vec<Need>,
    /// `None` also while a quote in state `Sent` is being signed.
    response: Option<Response>,
    /// Whether the ledger has this dealer's trade of the order, whose events supersede those of the quote.
    has_traded: bool,
}

/// A verified attempt at an order.
struct OpenRequest {
    request: Request,
    nullifier: Nullifier,
    received_ms: u64,
    /// The expiry of its quotes, which is no later than that of the attempt.
    expiry_ms: u64,
    answers: Vec<Answer>,
}

/// A request as it arrived from one decision node.
struct Ask {
    sender: PublicKey,
    venue: VenueId,
    dealer: AccountIndex,
    digest: Digest,
    request: Request,
}

#[derive(Default)]
pub(crate) struct Dealers {
    /// The requests of the current burst of inputs, which are verified together.
    unverified_asks: Vec<Ask>,
    /// The number of requests in jobs that have not completed.
    verifying_ask_count: usize,
    /// The funded quotes of the current burst of inputs.
    unsigned_quotes: Vec<UnsignedQuote>,
    /// The requests that may be valid only under a market update that this gateway lacks.
    deferred_asks: VecDeque<Ask>,
    /// The quote calls of the current burst of inputs.
    callers: Vec<(Caller, Digest, AccountIndex)>,
    /// By order digest. They are boxed, since a rehash copies every value at once.
    requests: HashMap<Digest, Box<OpenRequest>>,
    /// The open requests of each order.
    digests: HashMap<Nullifier, Vec<Digest>>,
    /// The requests in order of arrival, until their auctions must have ended.
    arrivals: VecDeque<(u64, Digest)>,
    expiries: BTreeSet<(u64, Digest)>,
    /// The quotes that expire before their requests.
    quote_expiries: BTreeSet<(u64, Digest, AccountIndex)>,
    /// When each waiting quote stops waiting and shares notes.
    share_times: BTreeSet<(u64, Digest, AccountIndex)>,
    exposures: Exposures,
}

impl Answer {
    fn send_response(&self, context: &mut Context, order_digest: Digest, peers: &[PublicKey]) {
        if let Some(response) = self.response.clone() {
            context
                .effects
                .outbox
                .broadcast(peers.iter().copied(), &ToVenue::Response { order_digest, response });
        }
    }
}

impl Dealers {
    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.share_times.first().map(|(due_ms, ..)| *due_ms)
    }

    pub fn handle_match(&mut self, context: &mut Context, digest: &Digest, dealer: AccountIndex) {
        if matches!(self.get_state(digest, dealer), Some(QuoteState::Sent | QuoteState::Lost)) {
            context.accounts.update_allocator(dealer).record_win(Holder::Quote(*digest));
            self.report_state(context, digest, dealer, QuoteState::Matched);
        }
    }

    pub fn handle_loss(
        &mut self,
        context: &mut Context,
        venue: VenueId,
        digest: &Digest,
        dealer: AccountIndex,
    ) {
        let Some(answer) = self.find_answer(digest, dealer) else { return };
        answer.open_venues.retain(|open_venue| *open_venue != venue);
        if answer.open_venues.is_empty() && answer.state == Some(QuoteState::Sent) {
            self.release_notes(context, digest, dealer);
            self.report_state(context, digest, dealer, QuoteState::Lost);
        }
    }

    /// Ends the quotes of `winner` for the order `nullifier`, which it has traded.
    pub fn handle_trade(&mut self, context: &mut Context, nullifier: &Nullifier, winner: AccountIndex) {
        for digest in self.digests.get(nullifier).cloned().unwrap_or_default() {
            if let Some(answer) = self.find_answer(&digest, winner).filter(|answer| answer.response.is_some())
            {
                answer.has_traded = true;
                self.release_notes(context, &digest, winner);
            }
        }
    }

    /// Handles the ledger's refusal of the dealer's winning quote for attempt number `attempt`.
    pub fn handle_ledger_refusal(
        &mut self,
        context: &mut Context,
        nullifier: &Nullifier,
        attempt: u16,
        dealer: AccountIndex,
    ) {
        for digest in self.digests.get(nullifier).cloned().unwrap_or_default() {
            if self.requests[&digest].request.authorization.body.attempt == attempt
                && matches!(self.get_state(&digest, dealer), Some(QuoteState::Sent | QuoteState::Matched))
            {
                self.release_notes(context, &digest, dealer);
                self.report_state(context, &digest, dealer, QuoteState::Lost);
            }
        }
    }

    /// Frees the notes of quotes that have no outcome, and forgets the requests that have expired.
    pub fn handle_complete(&mut self, context: &mut Context, ledger_time_ms: u64) {
        let (now_ms, max_age_ms) = (context.now_ms, context.market.quote_timeout_ms + OUTCOME_GRACE_MS);
        while let Some((_, digest)) =
            self.arrivals.pop_front_if(|(time_ms, _)| *time_ms + max_age_ms <= now_ms)
        {
            for (dealer, _) in
                self.list_states(&digest).into_iter().filter(|(_, state)| *state == QuoteState::Sent)
            {
                self.release_notes(context, &digest, dealer);
            }
        }
        while let Some(&(_, digest, dealer)) =
            self.quote_expiries.first().filter(|(expiry_ms, ..)| *expiry_ms <= ledger_time_ms)
        {
            self.quote_expiries.pop_first();
            self.expire_quote(context, &digest, dealer);
        }
        while let Some(&(_, digest)) =
            self.expiries.first().filter(|(expiry_ms, _)| *expiry_ms <= ledger_time_ms)
        {
            self.expiries.pop_first();
            for (dealer, _) in self.list_states(&digest) {
                self.expire_quote(context, &digest, dealer);
            }
            let nullifier =
                self.requests.remove(&digest).expect("an expiry belongs to an open request").nullifier;
            let digests = self.digests.entry(nullifier).or_default();
            digests.retain(|other| *other != digest);
            if digests.is_empty() {
                self.digests.remove(&nullifier);
            }
        }
    }

    fn expire_quote(&mut self, context: &mut Context, digest: &Digest, dealer: AccountIndex) {
        self.release_notes(context, digest, dealer);
        if !matches!(self.get_state(digest, dealer), Some(QuoteState::Declined(_) | QuoteState::Expired)) {
            self.report_state(context, digest, dealer, QuoteState::Expired);
        }
    }

    fn find_answer(&mut self, digest: &Digest, dealer: AccountIndex) -> Option<&mut Answer> {
        self.requests.get_mut(digest)?.answers.iter_mut().find(|answer| answer.dealer == dealer)
    }

    fn get_state(&mut self, digest: &Digest, dealer: AccountIndex) -> Option<QuoteState> {
        self.find_answer(digest, dealer)?.state
    }

    /// Returns each dealer that has answered the request, with the state of its answer.
    fn list_states(&self, digest: &Digest) -> Vec<(AccountIndex, QuoteState)> {
        let answers = self.requests.get(digest).into_iter().flat_map(|request| &request.answers);
        answers.filter_map(|answer| Some((answer.dealer, answer.state?))).collect()
    }

    fn report_state(
        &mut self,
        context: &mut Context,
        digest: &Digest,
        dealer: AccountIndex,
        state: QuoteState,
    ) {
        let Some(answer) = self.find_answer(digest, dealer) else { return };
        answer.state = Some(state);
        if !answer.has_traded {
            let nullifier = self.requests[digest].nullifier;
            context.emit_event(dealer, EventKind::Quote { request_id: *digest, nullifier, state }, None);
        }
    }

    fn release_notes(&mut self, context: &mut Context, digest: &Digest, dealer: AccountIndex) {
        let needs = self.find_answer(digest, dealer).map(|answer| std::mem::take(&mut answer.needs));
        if let Some(needs) = needs.filter(|needs| !needs.is_empty()) {
            self.exposures.remove_needs(
                dealer,
                self.requests[digest].request.authorization.body.client,
                &needs,
            );
            context.accounts.update_allocator(dealer).release(Holder::Quote(*digest));
        }
    }
}
