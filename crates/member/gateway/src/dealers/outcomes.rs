//! Follows a signed quote to its outcome, and reports only the states that cannot change.

use std::collections::{BTreeSet, VecDeque};

use vireo_crypto::{Commitment, Digest, hash};
use vireo_market::messages::{MAX_EXTENSION_MS, SealedNotice};
use vireo_protocol::{
    OrderAuthorization, Refusal, TradeEffects, TradeReference, VenueId,
    limits::{DECISION_QUORUM, DECISION_WEAK_QUORUM},
};

use super::{
    Answer, Dealers,
    client_limits::Pair,
    requests::{EXPIRY_TOLERANCE_MS, compute_full_expiry_ms},
};
use crate::{
    accounts::{AccountIndex, Holder},
    api::{OrderAlias, QuoteState},
    context::{Context, SyncAction},
    orders::MATCH_GRACE_MS,
    venues::DecisionNode,
};

/// How long after the end of its auction a quote without an outcome stops holding its notes.
pub(super) const OUTCOME_GRACE_MS: u64 = 1_500;
/// This many members include a correct one.
pub(super) const CORRECT_MEMBER_COUNT: usize = DECISION_WEAK_QUORUM;

/// How far a gateway's first estimate of ledger time lags a client's, since an idle ledger's latest header is that old.
const FIRST_HEADER_AGE_MS: u64 = 750;
const MAX_ENDED_REQUESTS: usize = 1 << 16;

/// The latest requests that a venue may still ask for, and that their dealers must not be asked again.
///
/// One that was traded on a quote from before this gateway started is keyed by its quantity digest. One whose order
/// outlasts its quotes is keyed by its order digest.
#[derive(Default)]
pub(super) struct EndedRequests {
    keys: BTreeSet<(AccountIndex, Digest)>,
    /// Oldest first.
    queue: VecDeque<(AccountIndex, Digest)>,
}

/// The quantity commitments are fresh for each attempt, and both a request and its trade hold them.
fn compute_quantity_digest(quantities: impl Iterator<Item = Commitment>) -> Digest {
    hash("vireo/request-quantities", &quantities.collect::<Vec<_>>())
}

impl EndedRequests {
    pub fn contains(&self, dealer: AccountIndex, order_digest: Digest, order: &OrderAuthorization) -> bool {
        !self.keys.is_empty()
            && [order_digest, compute_quantity_digest(order.lines.iter().map(|line| line.quantity))]
                .iter()
                .any(|digest| self.keys.contains(&(dealer, *digest)))
    }

    fn insert_trade(&mut self, dealer: AccountIndex, effects: &TradeEffects) {
        self.insert((dealer, compute_quantity_digest(effects.lines.iter().map(|line| line.quantity))));
    }

    fn insert(&mut self, key: (AccountIndex, Digest)) {
        self.keys.insert(key);
        self.queue.push_back(key);
        if self.queue.len() > MAX_ENDED_REQUESTS {
            self.queue.pop_front().map(|oldest| self.keys.remove(&oldest));
        }
    }
}

/// What one of the venues that an order names has said about a dealer's answer.
pub(super) struct VenueReports {
    pub venue: VenueId,
    pub has_asked: bool,
    /// A bit for each member that has reported the quote as lost.
    lost_members: u8,
    /// A bit for each member that has signed the auction without the dealer's response.
    late_members: u8,
}

impl VenueReports {
    pub fn new(venue: VenueId, has_asked: bool) -> Self {
        Self { venue, has_asked, lost_members: 0, late_members: 0 }
    }
}

fn count_members(members: u8) -> usize {
    members.count_ones() as usize
}

impl Answer {
    pub(super) fn find_reports(&mut self, venue: VenueId) -> Option<&mut VenueReports> {
        self.reports.iter_mut().find(|reports| reports.venue == venue)
    }

    /// Returns whether the dealer has timed out, or every venue that has asked has closed the auction without it.
    pub(super) fn is_closed(&self) -> bool {
        self.has_timed_out()
            || self.list_asking_venues().all(|reports| count_members(reports.late_members) >= DECISION_QUORUM)
    }

    /// Returns whether the quote has won, and this gateway has read neither its trade nor its refusal.
    pub(super) fn is_match_pending(&self) -> bool {
        self.is_matched && !self.has_traded && self.state == Some(QuoteState::Sent)
    }

    fn list_asking_venues(&self) -> impl Iterator<Item = &VenueReports> {
        self.reports.iter().filter(|reports| reports.has_asked)
    }
}

impl Dealers {
    /// Handles one node's report that the quote has won. The dealer is told only once the ledger has the trade.
    pub fn handle_match(
        &mut self,
        context: &mut Context,
        sender: DecisionNode,
        notice: &SealedNotice,
        dealer: AccountIndex,
    ) {
        let (digest, trade_digest) = (&notice.order_digest, notice.decision.decision.trade_digest);
        let Some(answer) = self.find_answer(digest, dealer) else { return };
        if answer.state == Some(QuoteState::Sent)
            && !answer.is_withdrawn
            && answer.find_reports(sender.venue).is_some()
        {
            answer.is_matched = true;
            answer.first_match.get_or_insert((context.now_ms, context.get_ledger_lag_ms()));
            let node = (sender.venue, sender.index);
            if answer.trade_digests.iter().all(|(other, _)| *other != node) {
                answer.trade_digests.push((node, trade_digest));
                self.matched_digests.insert(trade_digest, *digest);
            }
            context.accounts.update_allocator(dealer).record_match(Holder::Quote(*digest));
            self.client_limits.record_match(self.get_pair(digest, dealer));
        }
    }

    /// A quote is valid at every venue that its order names, so it is lost only once a quorum of each has said so.
    pub fn handle_loss(
        &mut self,
        context: &mut Context,
        sender: DecisionNode,
        digest: &Digest,
        dealer: AccountIndex,
    ) {
        let Some(answer) = self.find_answer(digest, dealer) else { return };
        let is_sent = answer.state == Some(QuoteState::Sent);
        let Some(reports) = answer.find_reports(sender.venue).filter(|_| is_sent) else { return };
        reports.lost_members |= 1 << sender.index;
        let is_final =
            answer.reports.iter().all(|reports| count_members(reports.lost_members) >= DECISION_QUORUM);
        if answer
            .list_asking_venues()
            .all(|reports| count_members(reports.lost_members) >= CORRECT_MEMBER_COUNT)
        {
            self.withdraw_quote(context, digest, dealer);
        }
        if is_final {
            self.report_state(context, digest, dealer, QuoteState::Lost);
        }
    }

    /// Handles one member's report that the auction has closed without the dealer's response.
    ///
    /// A signed quote may have reached another member in time, so it is reported as late only when it expires.
    pub fn handle_closure(
        &mut self,
        context: &mut Context,
        sender: DecisionNode,
        digest: &Digest,
        dealer: AccountIndex,
    ) {
        let Some(answer) = self.find_answer(digest, dealer) else { return };
        let Some(reports) = answer.find_reports(sender.venue) else { return };
        reports.late_members |= 1 << sender.index;
        if answer.is_closed() && !answer.is_matched {
            let is_waiting = answer.state == Some(QuoteState::Waiting);
            if answer.response.is_none() && answer.state != Some(QuoteState::Sent) {
                self.log_closure(context, *digest, dealer);
            }
            self.release_notes(context, digest, dealer);
            if is_waiting {
                self.finish_waiting(context, digest, dealer, self.select_late_state(digest));
            }
        }
    }

    /// Logs that the request has ended without a quote, so that no restart shows it to the dealer again.
    pub(super) fn log_closure(&self, context: &mut Context, digest: Digest, dealer: AccountIndex) {
        context.log_unquoted_request(self.get_full_expiry_ms(&digest), digest, dealer);
        context.log.run_after_sync(SyncAction::ConfirmClosure(digest, dealer));
    }

    pub fn confirm_closure(&mut self, digest: &Digest, dealer: AccountIndex) {
        if let Some(answer) = self.find_answer(digest, dealer) {
            answer.is_closure_synced = true;
        }
    }

    /// Returns the state of an unsigned quote that has missed the auction.
    ///
    /// A quote from before a restart can still trade, so such a request stays `Sent` until its outcome is known.
    pub(super) fn select_late_state(&self, digest: &Digest) -> QuoteState {
        let may_be_signed =
            self.recovery_end_ms.is_some_and(|end_ms| self.requests[digest].received_ms < end_ms);
        if may_be_signed { QuoteState::Sent } else { QuoteState::Late }
    }

    /// Ends the quotes of `winner` for every attempt at the order that it has traded.
    pub fn handle_trade(&mut self, context: &mut Context, effects: &TradeEffects, winner: AccountIndex) {
        let mut is_quote_known = false;
        let order_alias = OrderAlias::from_trade(effects);
        for digest in order_alias.map(|alias| self.digests.list_digests(alias)).unwrap_or_default() {
            // A client can sign several orders with one nullifier and attempt number.
            let quantities =
                self.requests[&digest].request.authorization.body.lines.iter().map(|line| line.quantity);
            let is_traded = quantities.eq(effects.lines.iter().map(|line| line.quantity));
            if is_traded && self.is_sent_for_attempt(&digest, winner, effects.attempt) {
                is_quote_known = true;
                let (pair, request) = (self.get_pair(&digest, winner), &self.requests[&digest].request);
                let lines = request.authorization.body.lines.iter();
                let assets = lines.flat_map(|line| [line.assets.traded_asset, line.assets.cash_asset]);
                self.client_limits.record_trade(pair, &request.terms.lines, assets);
                let prices =
                    self.find_answer(&digest, winner).and_then(|answer| answer.open_cover_prices(effects));
                self.report_state_with_cover(
                    context,
                    &digest,
                    winner,
                    QuoteState::Matched,
                    prices.unwrap_or_default(),
                );
            }
            if is_traded
                && self.find_answer(&digest, winner).is_some_and(|answer| answer.is_decline_provisional())
            {
                self.report_state(context, &digest, winner, QuoteState::Matched);
            }
            // The trade's events say nothing of a quote that was lost or refused, so that one still expires.
            let is_superseded =
                |answer: &&mut Answer| is_traded || (answer.response.is_some() && !answer.is_withdrawn);
            if let Some(answer) = self.find_answer(&digest, winner).filter(is_superseded) {
                answer.has_traded = true;
                self.release_notes(context, &digest, winner);
            }
        }
        if !is_quote_known {
            self.ended_requests.insert_trade(winner, effects);
        }
    }

    /// Handles the ledger's refusal of the dealer's winning quote for attempt number `attempt`.
    ///
    /// The decision stays certified, so the quote is not reported as lost. It expires.
    pub fn handle_ledger_refusal(
        &mut self,
        context: &mut Context,
        reference: &TradeReference,
        attempt: u16,
        refusal: Refusal,
        dealer: AccountIndex,
    ) {
        let digests = self.matched_digests.list_digests(reference.trade_digest);
        if digests.is_empty() && refusal == Refusal::DealerInputSpent {
            // The notice of the match is late or withheld, so any open quote for this attempt number may be the one.
            for (_, digest) in self.expiries.clone() {
                if self.get_pair(&digest, dealer).1 == reference.client
                    && self.is_sent_for_attempt(&digest, dealer, attempt)
                {
                    self.record_collision(context, &digest, dealer);
                }
            }
        }
        for digest in digests {
            if !self.is_sent_for_attempt(&digest, dealer, attempt)
                || self.get_pair(&digest, dealer).1 != reference.client
            {
                continue;
            }
            // A correct client's cancellation revokes a match that is off the ledger for this long. That is excused only in
            // a halt, since each slow match would otherwise be a free option.
            let is_halted = (self.find_answer(&digest, dealer).and_then(|answer| answer.first_match))
                .is_some_and(|(matched_ms, lag_ms)| {
                    context.now_ms >= matched_ms + MATCH_GRACE_MS && context.get_ledger_lag_ms() > lag_ms
                });
            let (pair, open) = (self.get_pair(&digest, dealer), &self.requests[&digest]);
            match refusal {
                Refusal::InputSpent if !is_halted => self.client_limits.record_refusal(context.now_ms, pair),
                Refusal::DealerInputSpent => self.record_collision(context, &digest, dealer),
                Refusal::DuplicateNullifier => {
                    let expiry_ms = open.request.authorization.body.expiry_ms;
                    self.client_limits.record_duplicate(context, pair, reference.nullifier, expiry_ms)
                }
                Refusal::Expired if open.has_short_lifetime => {
                    self.client_limits.record_expired_match(context.now_ms, pair)
                }
                _ => {}
            }
            self.withdraw_quote(context, &digest, dealer);
        }
    }

    fn record_collision(&mut self, context: &mut Context, digest: &Digest, dealer: AccountIndex) {
        let answer = self.find_answer(digest, dealer).expect("the quote is sent");
        let order_alias = answer.order_alias;
        if !answer.is_withdrawn {
            self.collisions.insert_collision(context, (order_alias, dealer), &self.requests[digest].request);
        }
        self.reserve_after_collision(context, order_alias, dealer);
    }

    /// Frees the notes of quotes that have no outcome, and forgets the requests that have expired.
    pub fn handle_complete(&mut self, context: &mut Context, ledger_time_ms: u64) {
        self.latest_block.record_block(context, ledger_time_ms);
        self.prices.remove_expired_requests(context, ledger_time_ms);
        self.collisions.remove_expired_collisions(ledger_time_ms);
        if let Some(presence) = &mut self.presence {
            presence.record_ready(context.now_ms);
        }
        let has_just_caught_up = self.recovery_end_ms.is_none();
        self.recovery_end_ms.get_or_insert_with(|| {
            let has_history =
                context.accounts.iter().any(|account| account.get_wallet().get_event_count() > 0);
            if has_history {
                context.now_ms + context.get_attempt_lifetime_ms() + EXPIRY_TOLERANCE_MS
            } else {
                0
            }
        });
        context.answers.remove_expired_requests(ledger_time_ms);
        if !self.is_recovering(context.now_ms) {
            context.replicas.failures.is_log_outdated = false;
        }
        if has_just_caught_up {
            // The log may lack the latest quotes, but a correct client signed their orders before this start.
            let replicas = &context.replicas.failures;
            let start_ms = (context.estimate_ledger_time_ms() + FIRST_HEADER_AGE_MS)
                .saturating_sub(context.now_ms - replicas.takeover_ms);
            self.max_earlier_expiry_ms = context
                .answers
                .max_quoted_expiry_ms
                .max(start_ms + context.get_attempt_lifetime_ms())
                .max(replicas.max_unlogged_expiry_ms);
            self.handle_market_change(context);
        }
        let (now_ms, max_age_ms) =
            (context.now_ms, context.market.quote_timeout_ms + MAX_EXTENSION_MS + OUTCOME_GRACE_MS);
        while let Some(&(_, digest, dealer)) =
            self.exclusive_quotes.first().filter(|(time_ms, ..)| time_ms + max_age_ms <= now_ms)
        {
            self.exclusive_quotes.pop_first();
            let is_undecided =
                |answer: &mut Answer| answer.state == Some(QuoteState::Sent) && !answer.is_matched;
            if self.find_answer(&digest, dealer).is_some_and(is_undecided) {
                self.release_notes(context, &digest, dealer);
            }
        }
        while let Some(&(_, digest, dealer)) =
            self.quote_expiries.first().filter(|(expiry_ms, ..)| *expiry_ms <= ledger_time_ms)
        {
            self.quote_expiries.pop_first();
            // An earlier quote can last as long as the request.
            if !self.find_answer(&digest, dealer).is_some_and(|answer| answer.is_decline_provisional()) {
                self.expire_quote(context, &digest, dealer);
            }
        }
        while let Some(&(_, digest)) =
            self.expiries.first().filter(|(expiry_ms, _)| *expiry_ms <= ledger_time_ms)
        {
            self.expiries.pop_first();
            if ledger_time_ms < self.requests[&digest].request.authorization.body.expiry_ms {
                for dealer in self.list_dealers(&digest, |_| true) {
                    self.ended_requests.insert((dealer, digest));
                }
            }
            for dealer in self.list_dealers(&digest, |answer| answer.state.is_some()) {
                self.expire_quote(context, &digest, dealer);
            }
            for answer in self.requests.remove(&digest).expect("an expiry belongs to an open request").answers
            {
                self.digests.remove(answer.order_alias, digest);
                for (_, trade_digest) in answer.trade_digests {
                    self.matched_digests.remove(trade_digest, digest);
                }
            }
        }
    }

    /// Frees the quote's notes, and answers every later request for it with a decline.
    pub(super) fn withdraw_quote(&mut self, context: &mut Context, digest: &Digest, dealer: AccountIndex) {
        if let Some(answer) = self.find_answer(digest, dealer).filter(|answer| !answer.is_withdrawn) {
            (answer.is_withdrawn, answer.is_matched) = (true, false);
            self.release_notes(context, digest, dealer);
        }
    }

    fn expire_quote(&mut self, context: &mut Context, digest: &Digest, dealer: AccountIndex) {
        self.release_notes(context, digest, dealer);
        let Some(answer) = self.find_answer(digest, dealer) else { return };
        let is_provisional = std::mem::take(&mut answer.may_have_earlier_quote);
        let state = match answer.state {
            Some(state @ QuoteState::Declined(_)) if is_provisional && answer.is_wait_reported => state,
            Some(QuoteState::Sent) if answer.is_closed() => QuoteState::Late,
            Some(QuoteState::Waiting | QuoteState::Sent | QuoteState::Lost) => QuoteState::Expired,
            _ => return,
        };
        // A venue drops an expired trade, so the ledger has no refusal of it.
        if answer.is_matched && self.requests[digest].has_short_lifetime {
            self.client_limits.record_expired_match(context.now_ms, self.get_pair(digest, dealer));
        }
        self.report_state(context, digest, dealer, state);
    }

    pub(super) fn get_pair(&self, digest: &Digest, dealer: AccountIndex) -> Pair {
        (dealer, self.requests[digest].request.authorization.body.client)
    }

    pub(super) fn get_full_expiry_ms(&self, digest: &Digest) -> u64 {
        compute_full_expiry_ms(&self.requests[digest].request)
    }

    fn is_sent_for_attempt(&mut self, digest: &Digest, dealer: AccountIndex, attempt: u16) -> bool {
        self.requests[digest].request.authorization.body.attempt == attempt
            && self.get_state(digest, dealer) == Some(QuoteState::Sent)
    }

    fn list_dealers(&self, digest: &Digest, is_selected: impl Fn(&Answer) -> bool) -> Vec<AccountIndex> {
        let answers = self.requests.get(digest).into_iter().flat_map(|request| &request.answers);
        answers.filter(|answer| is_selected(answer)).map(|answer| answer.dealer).collect()
    }
}
