//! Funds and signs a dealer's answer to a request.

use std::sync::Arc;

use vireo_crypto::Digest;
use vireo_market::{Response, messages::MAX_NOTE_WAIT_PERCENT};
use vireo_protocol::Party;
use vireo_prover::{AccountKeys, QuoteDraft, create_decline, create_quotes};
use vireo_wallet::{GroupId, Need, Shortfall};

use super::{
    Answer, Dealers,
    client_limits::Boundary,
    controls::{check_lifetime, find_broken_limit},
    outcomes::OUTCOME_GRACE_MS,
};
use crate::{
    accounts::{AccountIndex, Holder},
    api::{ApiError, DeclineReason, ErrorCode, MIN_QUOTE_MARGIN_MS, OrderAlias, QuoteState, Reply},
    context::{CallResult, Caller, Completed, Context, SyncAction, create_argument_error},
};

const MAX_QUOTES_PER_JOB: usize = 128;
/// It also replaces a price for a terms amount that stands for no rate.
const INVALID_PRICE: u64 = 0;
/// How often a quote that is past its share time checks whether a split has ended.
const SPLIT_POLL_MS: u64 = 10;
/// A venue stops waiting for a response once the attempt has 3 s left, so a quote stops waiting a little earlier.
const MIN_EXTENDED_LIFETIME_MS: u64 = 3_300;

pub(super) struct UnsignedQuote {
    dealer: AccountIndex,
    keys: Arc<AccountKeys>,
    draft: QuoteDraft,
}

pub(crate) struct SignedQuote {
    digest: Digest,
    dealer: AccountIndex,
    response: Response,
}

pub(crate) struct QuoteCall {
    pub prices: Vec<u64>,
    pub lifetime_ms: Option<u64>,
}

impl Dealers {
    /// Starts to fund a quote, or declines if `quote` is `None`. A repeated call has no effect.
    pub fn handle_call(
        &mut self,
        context: &mut Context,
        caller: Caller,
        dealer: AccountIndex,
        digest: Digest,
        mut quote: Option<QuoteCall>,
    ) -> CallResult {
        if let (Some(quote), Some(open)) = (&mut quote, self.requests.get(&digest)) {
            for (price, line) in quote.prices.iter_mut().zip(&open.request.terms.lines) {
                *price = line.compute_signed_price(*price).unwrap_or(INVALID_PRICE);
            }
        }
        if self.prices.list_instruments(dealer, &digest).is_some() {
            return self.prices.answer_request(context, digest, quote);
        }
        self.answer_request(context, dealer, digest, quote)?;
        self.callers.push((caller, digest, dealer));
        Ok(None)
    }

    pub fn list_instruments(&mut self, dealer: AccountIndex, digest: &Digest) -> CallResult {
        if let Some(instruments) = self.prices.list_instruments(dealer, digest) {
            return Ok(Some(Reply::Instruments(instruments)));
        }
        self.find_answer(digest, dealer).ok_or_else(|| create_closed_error(digest))?;
        let lines = self.requests[digest].request.terms.lines.iter();
        Ok(Some(Reply::Instruments(lines.map(|line| line.instrument.clone()).collect())))
    }

    pub(super) fn answer_request(
        &mut self,
        context: &mut Context,
        dealer: AccountIndex,
        digest: Digest,
        quote: Option<QuoteCall>,
    ) -> Result<(), ApiError> {
        let answer = (self.find_answer(&digest, dealer)).ok_or_else(|| create_closed_error(&digest))?;
        if answer.state == Some(QuoteState::Declined(DeclineReason::KillSwitch)) {
            return Ok(());
        }
        if answer.state.is_some() {
            return check_repeated_answer(&digest, (&answer.prices, answer.stated_lifetime_ms), quote);
        }
        // A quote from before this gateway started has traded, so no state of a second answer would be true.
        if answer.has_traded || answer.is_withheld {
            return Err(create_closed_error(&digest));
        }
        answer.stated_lifetime_ms = quote.as_ref().and_then(|quote| quote.lifetime_ms);
        let order_alias = answer.order_alias;
        let is_accepted_price = answer.price_request_id.is_some();
        let is_late = answer.is_closed();
        // Whether the answer is a decline can depend on the holding, so every answer in time leases notes.
        let lease = answer.lease;
        let order = &self.requests[&digest].request.authorization.body;
        let lease =
            (!is_late).then(|| lease.unwrap_or_else(|| self.exposures.lease_notes(context, dealer, order)));
        self.find_answer(&digest, dealer).expect("the answer was just found").lease = lease;
        let Some(QuoteCall { prices, lifetime_ms }) = quote else {
            self.decline_request(context, &digest, dealer, DeclineReason::Dealer);
            return Ok(());
        };
        let open = &self.requests[&digest];
        let line_count = open.request.terms.lines.len();
        if prices.len() != line_count || prices.contains(&INVALID_PRICE) {
            return Err(create_argument_error(format!("prices must be {line_count} positive values")));
        }
        if !is_accepted_price {
            check_lifetime(&context.market, "lifetime_ms", lifetime_ms)?;
        }
        let Some(lease) = lease else {
            let state = self.select_late_state(&digest);
            let answer = self.find_answer(&digest, dealer).expect("the answer was just found");
            (answer.state, answer.prices) = (Some(state), prices);
            return Ok(());
        };
        let limits = &context.accounts[dealer].controls.limits;
        let suspension = context.is_suspended(dealer).then_some(DeclineReason::Suspended);
        if let Some(reason) =
            suspension.or_else(|| find_broken_limit(limits, &open.request.terms.lines, &prices))
        {
            self.find_answer(&digest, dealer).expect("the answer was just found").prices = prices;
            self.decline_request(context, &digest, dealer, reason);
            return Ok(());
        }
        let lifetime_ms = lifetime_ms.into_iter().chain(limits.quote_lifetime_ms).min().unwrap_or(u64::MAX);
        let start_ms = if is_accepted_price {
            context.estimate_ledger_time_ms()
        } else {
            self.latest_block.compute_max_ledger_time_ms(context)
        };
        let expiry_ms = open.expiry_ms.min(start_ms.saturating_add(lifetime_ms));
        let cash = (open.request.compute_cash(&prices)).ok_or_else(|| {
            create_argument_error("the total cash at these prices exceeds the largest amount")
        })?;
        let legs = open.request.sum_legs(Party::Dealer, &cash);
        let needs: Vec<_> = legs.into_iter().map(|(asset, amount)| Need::new(asset, amount)).collect();
        let (client, share_ms) =
            (open.request.authorization.body.client, get_share_time_ms(context, open.received_ms));
        let (allocator, lines) = (context.accounts.update_allocator(dealer), &open.request.terms.lines);
        // Every need is counted, so that the budget for one asset does not show the result for another.
        let admitted_needs = needs.iter().filter(|need| {
            self.client_limits.admit_need(
                context.now_ms,
                (dealer, client),
                lines,
                need,
                (Boundary::Holding, allocator.get_total(&need.asset)),
            )
        });
        if admitted_needs.count() < needs.len() {
            self.find_answer(&digest, dealer).expect("the answer was just found").prices = prices;
            self.decline_request(context, &digest, dealer, DeclineReason::ClientLimit);
            return Ok(());
        }
        if expiry_ms < open.expiry_ms {
            self.quote_expiries.insert((expiry_ms, digest, dealer));
        }
        // The ledger honours one attempt of an order at most, so this one takes over the notes of the others.
        for other in self.digests.list_digests(order_alias) {
            if self.get_state(&other, dealer) != Some(QuoteState::Waiting) {
                self.release_notes(context, &other, dealer);
            }
        }
        let reservation =
            context.accounts.update_allocator(dealer).request_on_lease(Holder::Quote(digest), &needs, lease);
        let answer = self.find_answer(&digest, dealer).expect("the answer was just found");
        (answer.state, answer.prices, answer.expiry_ms) = (Some(QuoteState::Waiting), prices, expiry_ms);
        (answer.has_reservation, answer.quoted_ms) = (true, context.now_ms);
        answer.max_wall_time_ms = context.compute_quote_wall_bound_ms(lifetime_ms);
        match reservation {
            Ok(()) => {
                self.share_times.insert((share_ms, digest, dealer));
                self.reserve_after_collision(context, order_alias, dealer);
                self.admit_restricted_needs(context, &digest, dealer);
            }
            Err(shortfall) => self.handle_shortfall(context, &digest, dealer, shortfall),
        }
        Ok(())
    }

    /// Gives exclusive notes to the order's waiting quote, once for each collision of a quote for the same lines.
    ///
    /// Amounts that have been matched were not free to ask for, so they may affect other quotes.
    pub(super) fn reserve_after_collision(
        &mut self,
        context: &mut Context,
        order_alias: OrderAlias,
        dealer: AccountIndex,
    ) {
        let digests = self.digests.list_digests(order_alias);
        let Some(digest) =
            digests.iter().rfind(|digest| self.get_state(digest, dealer) == Some(QuoteState::Waiting))
        else {
            return;
        };
        let open = &self.requests[digest];
        if self.collisions.take_collision(&(order_alias, dealer), &open.request) {
            self.exclusive_quotes.insert((open.received_ms, *digest, dealer));
            self.deferred_grants.retain(|grant| (grant.0, grant.1) != (*digest, dealer));
            context.accounts.update_allocator(dealer).request_exclusive_notes(Holder::Quote(*digest));
        }
    }

    /// Returns whether an answer to any attempt at the order of `digest` satisfies `predicate`.
    fn has_related_answer(
        &mut self,
        digest: &Digest,
        dealer: AccountIndex,
        predicate: impl Fn(&Answer) -> bool,
    ) -> bool {
        let Some(order_alias) = self.find_answer(digest, dealer).map(|answer| answer.order_alias) else {
            return false;
        };
        (self.digests.list_digests(order_alias).into_iter())
            .any(|other| self.find_answer(&other, dealer).is_some_and(|answer| predicate(answer)))
    }

    /// Counts the needs that exclusive notes restrict against the client's budget, whether or not the rest covers them.
    ///
    /// Returns whether the quote needs those notes, and its client may be shown that by a wait for them.
    fn admit_restricted_needs(&mut self, context: &Context, digest: &Digest, dealer: AccountIndex) -> bool {
        let (pair, lines) = (self.get_pair(digest, dealer), &self.requests[digest].request.terms.lines);
        let allocator = &context.accounts[dealer].get_funds().allocator;
        let (mut is_blocked, mut is_admitted) = (false, true);
        for (need, shared_total) in allocator.list_restricted_needs(Holder::Quote(*digest)) {
            is_blocked |= (shared_total + 1..=allocator.get_total(&need.asset)).contains(&need.amount.into());
            is_admitted &= self.client_limits.admit_need(
                context.now_ms,
                pair,
                lines,
                &need,
                (Boundary::SharedNotes, shared_total),
            );
        }
        is_blocked && is_admitted
    }

    /// Replies to the calls of this burst of inputs, after the allocators have served what they can.
    pub fn reply_to_callers(&mut self, context: &mut Context) {
        for (caller, digest, dealer) in std::mem::take(&mut self.callers) {
            let state = self.find_answer(&digest, dealer).and_then(|answer| {
                let state =
                    if answer.is_decline_provisional() { QuoteState::Waiting } else { answer.state? };
                answer.is_wait_reported |= state == QuoteState::Waiting;
                Some((state, answer.requires_sync(state)))
            });
            let (state, requires_sync) = state.unwrap_or((QuoteState::Expired, false));
            if requires_sync {
                // A sequential program gives its next answer only after this reply.
                context.log.run_after_urgent_sync(SyncAction::Reply(caller, Reply::Quote(state)));
            } else {
                context.send_reply(caller, Ok(Reply::Quote(state)));
            }
        }
    }

    /// Lets each quote that has waited too long share notes, so that fragmentation never costs it the auction.
    ///
    /// It first sends the deferred quotes whose inputs are now on the ledger.
    pub fn share_overdue_notes(&mut self, context: &mut Context) {
        for (digest, dealer, inputs) in std::mem::take(&mut self.deferred_grants) {
            if self.get_state(&digest, dealer) != Some(QuoteState::Waiting) {
                continue;
            }
            // Another winner may have spent `inputs`. The quote then selects others at its share time.
            if context.accounts[dealer].get_funds().are_on_ledger(&inputs)
                && !self.has_related_answer(&digest, dealer, Answer::is_match_pending)
            {
                self.send_quote(context, &digest, dealer, &inputs);
            } else {
                self.deferred_grants.push((digest, dealer, inputs));
            }
        }
        while let Some(&(_, digest, dealer)) =
            self.share_times.first().filter(|(due_ms, ..)| *due_ms <= context.now_ms)
        {
            self.share_times.pop_first();
            if self.get_state(&digest, dealer) == Some(QuoteState::Waiting) {
                self.share_notes(context, &digest, dealer);
            }
        }
    }

    /// Sends the waiting quote, or defers it if it follows a withdrawn quote and `inputs` are not on the ledger yet.
    ///
    /// One delayed split could otherwise cause two refusals, which count against the dealer. It also waits for the
    /// outcome of an earlier match, whose refusal the client's gateway may have read first.
    pub fn handle_grant(
        &mut self,
        context: &mut Context,
        digest: &Digest,
        dealer: AccountIndex,
        inputs: &[GroupId],
    ) {
        if self.has_related_answer(digest, dealer, Answer::is_match_pending)
            || (self.has_related_answer(digest, dealer, |answer| answer.is_withdrawn)
                && !context.accounts[dealer].get_funds().are_on_ledger(inputs))
        {
            self.deferred_grants.push((*digest, dealer, inputs.to_vec()));
        } else {
            self.send_quote(context, digest, dealer, inputs);
        }
    }

    /// Commits the waiting quote, which spends `inputs`. It leaves as soon as a job has signed it.
    pub fn send_quote(
        &mut self,
        context: &mut Context,
        digest: &Digest,
        dealer: AccountIndex,
        inputs: &[GroupId],
    ) {
        let Some(answer) = self.find_answer(digest, dealer) else { return };
        if !answer.reports.iter().any(|reports| context.is_venue_trusted(dealer, reports.venue)) {
            self.release_notes(context, digest, dealer);
            return self.decline_request(context, digest, dealer, DeclineReason::Dealer);
        }
        let (prices, expiry_ms, order_alias) = (answer.prices.clone(), answer.expiry_ms, answer.order_alias);
        let (max_wall_time_ms, received_ms) = (answer.max_wall_time_ms, self.requests[digest].received_ms);
        context.log_quoted_expiry(self.get_full_expiry_ms(digest));
        if self.exclusive_quotes.contains(&(received_ms, *digest, dealer)) {
            context.accounts.update_allocator(dealer).cancel_exclusive_requests(Holder::Quote(*digest));
        }
        let account = &context.accounts[dealer];
        let (keys, funding) = (account.keys.clone(), account.create_funding(inputs));
        let memo_salt = order_alias.create_memo_salt(&mut context.rng);
        let draft =
            QuoteDraft { order_digest: *digest, prices, funding, expiry_ms, max_wall_time_ms, memo_salt };
        self.unsigned_quotes.push(context.now_ms, UnsignedQuote { dealer, keys, draft });
        self.finish_waiting(context, digest, dealer, QuoteState::Sent);
    }

    pub fn spawn_signing_jobs(&mut self, context: &mut Context) {
        let Some(mut quotes) = self.unsigned_quotes.take_due_items(context.now_ms) else { return };
        context.spawn_jobs(&mut quotes, MAX_QUOTES_PER_JOB, |quotes, rng| {
            let (signers, drafts): (Vec<_>, Vec<_>) = (quotes.into_iter())
                .map(|UnsignedQuote { dealer, keys, draft }| ((keys, draft.order_digest, dealer), draft))
                .unzip();
            let quotes = create_quotes(signers.iter().map(|(keys, ..)| &**keys).zip(drafts).collect(), rng);
            let quotes = (signers.into_iter().zip(quotes)).map(|((_, digest, dealer), quote)| SignedQuote {
                digest,
                dealer,
                response: Response::Quote(quote),
            });
            Completed::SignedQuotes(quotes.collect())
        });
    }

    /// Sends the quote, unless the kill switch was turned on while it was being signed.
    pub fn handle_signed_quote(&mut self, context: &mut Context, quote: SignedQuote) {
        let SignedQuote { digest, dealer, mut response } = quote;
        if context.accounts[dealer].controls.is_kill_switch_on {
            self.withdraw_quote(context, &digest, dealer);
            response = create_decline(&context.accounts[dealer].keys, &digest);
        }
        self.publish_response(context, &digest, dealer, response);
    }

    pub fn handle_shortfall(
        &mut self,
        context: &mut Context,
        digest: &Digest,
        dealer: AccountIndex,
        shortfall: Shortfall,
    ) {
        let reason = match shortfall {
            Shortfall::Insufficient => DeclineReason::Insufficient,
            Shortfall::Reserved => DeclineReason::Reserved,
        };
        self.release_notes(context, digest, dealer);
        self.decline_request(context, digest, dealer, reason);
    }

    /// Sends the waiting quote on shared notes, unless a collision makes it wait longer.
    ///
    /// A repeated quote waits for its exclusive notes, also beyond the quote timeout. It stops early if their splits
    /// have not started within one quote timeout of the dealer's answer. A quote that needs the exclusive notes of
    /// others waits until the auctions that were open at its request have ended.
    fn share_notes(&mut self, context: &mut Context, digest: &Digest, dealer: AccountIndex) {
        let (now_ms, received_ms) = (context.now_ms, self.requests[digest].received_ms);
        let timeout_ms = received_ms + context.market.quote_timeout_ms;
        let Some(&mut Answer { expiry_ms, quoted_ms, .. }) = self.find_answer(digest, dealer) else { return };
        let (ledger_time_ms, holder) = (context.estimate_ledger_time_ms(), Holder::Quote(*digest));
        let is_within_grace =
            now_ms <= timeout_ms + OUTCOME_GRACE_MS && expiry_ms > ledger_time_ms + MIN_QUOTE_MARGIN_MS;
        let is_extended = is_within_grace
            && self.requests[digest].expiry_ms > ledger_time_ms + MIN_EXTENDED_LIFETIME_MS
            && (now_ms < quoted_ms + context.market.quote_timeout_ms
                || context.accounts[dealer].get_funds().allocator.has_started_exclusive_splits(holder));
        let can_wait = now_ms < timeout_ms || is_extended;
        let is_exclusive = can_wait && self.exclusive_quotes.contains(&(received_ms, *digest, dealer));
        let is_deferred = (can_wait && self.has_related_answer(digest, dealer, Answer::is_match_pending))
            || (is_within_grace && self.admit_restricted_needs(context, digest, dealer));
        let funds = context.accounts.update_funds(dealer);
        if !(is_deferred || (is_exclusive && funds.allocator.is_waiting_for_exclusive_notes(holder))) {
            match funds.allocator.share_notes(now_ms, holder) {
                Ok(inputs) if is_exclusive && !funds.are_on_ledger(&inputs) => {}
                Ok(inputs) => return self.send_quote(context, digest, dealer, &inputs),
                Err(shortfall) => return self.handle_shortfall(context, digest, dealer, shortfall),
            }
        }
        self.share_times.insert((now_ms + SPLIT_POLL_MS, *digest, dealer));
    }

    pub(super) fn decline_request(
        &mut self,
        context: &mut Context,
        digest: &Digest,
        dealer: AccountIndex,
        reason: DeclineReason,
    ) {
        if self.find_answer(digest, dealer).is_some() {
            self.log_closure(context, *digest, dealer);
        }
        let response = create_decline(&context.accounts[dealer].keys, digest);
        self.publish_response(context, digest, dealer, response);
        self.finish_waiting(context, digest, dealer, QuoteState::Declined(reason));
    }

    pub(super) fn publish_response(
        &mut self,
        context: &mut Context,
        digest: &Digest,
        dealer: AccountIndex,
        response: Response,
    ) {
        let Some(answer) = self.find_answer(digest, dealer).filter(|answer| !answer.has_timed_out()) else {
            return;
        };
        answer.response = Some(response);
        answer.send_response(context, *digest, &answer.requesters);
    }

    pub(super) fn finish_waiting(
        &mut self,
        context: &mut Context,
        digest: &Digest,
        dealer: AccountIndex,
        state: QuoteState,
    ) {
        let Some(open) = self.requests.get(digest) else { return };
        self.share_times.remove(&(get_share_time_ms(context, open.received_ms), *digest, dealer));
        let Some(answer) = self.find_answer(digest, dealer) else { return };
        if answer.is_wait_reported {
            self.report_state(context, digest, dealer, state);
        } else {
            answer.state = Some(state);
        }
    }
}

/// Fails unless `quote` repeats the first answer, whose `prices` are empty if it was a decline.
pub(super) fn check_repeated_answer(
    request_id: &Digest,
    (prices, lifetime_ms): (&[u64], Option<u64>),
    quote: Option<QuoteCall>,
) -> Result<(), ApiError> {
    let is_equal =
        quote.map_or(prices.is_empty(), |quote| quote.prices == prices && quote.lifetime_ms == lifetime_ms);
    is_equal.then_some(()).ok_or_else(|| {
        ApiError::new(ErrorCode::Conflict, format!("request_id {request_id} has another answer"))
    })
}

fn create_closed_error(digest: &Digest) -> ApiError {
    ApiError::new(
        ErrorCode::NotFound,
        format!("request_id {digest} is not open: it is unknown, has traded or has expired"),
    )
}

fn get_share_time_ms(context: &Context, received_ms: u64) -> u64 {
    received_ms + context.market.quote_timeout_ms * MAX_NOTE_WAIT_PERCENT / 100
}
