//! Follows a signed quote to its outcome, and reports only the states that cannot change.

use std::collections::{BTreeSet, VecDeque};

use vireo_crypto::{Commitment, Digest, PublicKey, hash};
use vireo_market::{
    messages::{SealedCover, SealedNotice},
    timing::{EXPIRY_TOLERANCE_MS, MATCH_GRACE_MS},
};
use vireo_protocol::{OrderAuthorization, Refusal, TradeEffects, TradeReference};
use vireo_prover::{LineAmounts, count_cover_bytes};

use super::{
    Dealers,
    funding::Ending,
    open_quotes::OpenQuote,
    quote_state::{QuoteAction, QuoteEvent, Stage},
    quotes::create_closed_error,
};
use crate::{
    accounts::AccountIndex,
    api::{CoverPrice, EventKind, OrderAlias, QuoteState},
    context::Context,
    quote_records::{QuoteKey, RequestId},
    venues::DecisionNode,
};

const MAX_TRADED_REQUESTS: usize = 1 << 16;

/// The latest [`MAX_TRADED_REQUESTS`] inserted keys.
struct RecentKeys<K> {
    keys: BTreeSet<K>,
    /// Oldest first.
    queue: VecDeque<K>,
}

impl<K> Default for RecentKeys<K> {
    fn default() -> Self {
        Self { keys: BTreeSet::new(), queue: VecDeque::new() }
    }
}

impl<K: Copy + Ord> RecentKeys<K> {
    fn insert(&mut self, key: K) {
        if self.queue.len() == MAX_TRADED_REQUESTS {
            self.queue.pop_front().map(|oldest| self.keys.remove(&oldest));
        }
        self.keys.insert(key);
        self.queue.push_back(key);
    }
}

/// The latest trades of the hosted dealers. A venue may still ask for quotes for their orders.
#[derive(Default)]
pub(super) struct TradedRequests {
    /// Those on a quote that the log lacks, by dealer and quantity digest.
    unknown_quotes: RecentKeys<(AccountIndex, Digest)>,
    order_aliases: RecentKeys<OrderAlias>,
}

/// The quantity commitments are fresh for each attempt, and both a request and its trade hold them.
fn compute_quantity_digest(quantities: impl Iterator<Item = Commitment>) -> Digest {
    hash("vireo/request-quantities", &quantities.collect::<Vec<_>>())
}

impl TradedRequests {
    /// Returns whether `dealer` has traded some attempt at `order`, which it knows as `order_alias`.
    pub fn contains(
        &self,
        dealer: AccountIndex,
        order: &OrderAuthorization,
        order_alias: OrderAlias,
    ) -> bool {
        let keys = &self.unknown_quotes.keys;
        let quantities = order.lines.iter().map(|line| line.quantity);
        self.order_aliases.keys.contains(&order_alias)
            || (!keys.is_empty() && keys.contains(&(dealer, compute_quantity_digest(quantities))))
    }

    fn insert_trade(&mut self, dealer: AccountIndex, effects: &TradeEffects) {
        let key = (dealer, compute_quantity_digest(effects.lines.iter().map(|line| line.quantity)));
        self.unknown_quotes.insert(key);
    }
}

impl Dealers {
    /// Returns the funded quote about which `sender` may report.
    fn find_funded_quote(&mut self, sender: DecisionNode, key: &QuoteKey) -> Option<&mut OpenQuote> {
        (self.quotes.get_mut(key)).filter(|open| {
            open.get_stage() == Stage::Funded && open.get_order().venues.contains(&sender.venue)
        })
    }

    /// Handles one member's report that it has signed the trades of `wins`, each an order digest and a dealer.
    pub fn handle_wins(
        &mut self,
        context: &mut Context,
        sender: DecisionNode,
        wins: Vec<(Digest, PublicKey)>,
    ) {
        for (order_digest, dealer) in wins {
            if let Some(dealer) = context.accounts.find_account(&dealer)
                && let Some(open) = self.find_funded_quote(sender, &(order_digest, dealer))
                && open.reports.get_or_insert_default().record_signer(sender)
            {
                open.credit.iter_mut().for_each(|hold| hold.liable_member = None);
                let (reservation, pair) = (open.reservation, open.get_pair(dealer));
                self.client_limits.record_match(pair);
                if let Some(id) = reservation {
                    let is_expected = self.client_limits.is_trusted(pair);
                    self.reservations.record_certificate(&mut context.accounts, id, is_expected);
                }
            }
        }
    }

    /// Handles one node's notice of a match. The dealer is told only once the ledger has the trade.
    pub fn handle_match(
        &mut self,
        context: &Context,
        sender: DecisionNode,
        notice: &SealedNotice,
        dealer: AccountIndex,
    ) {
        let (key, trade_digest) = ((notice.order_digest, dealer), notice.decision.decision.trade_digest);
        let Some(open) = self.find_funded_quote(sender, &key) else { return };
        let reports = open.reports.get_or_insert_default();
        reports.first_notice_ms.get_or_insert(context.now_ms);
        if reports.trade_digests.iter().all(|(other, _)| *other != sender) {
            reports.trade_digests.push((sender, trade_digest));
            self.matched_digests.insert(trade_digest, key.0);
        }
    }

    pub fn handle_covers(&mut self, context: &Context, sender: DecisionNode, covers: Vec<SealedCover>) {
        for SealedCover { order_digest, winner, sealed_prices } in covers {
            if let Some(winner) = context.accounts.find_account(&winner)
                && let Some(open) = self.find_funded_quote(sender, &(order_digest, winner))
                && sealed_prices.0.len() == count_cover_bytes(open.request.terms.lines.len())
            {
                open.reports
                    .get_or_insert_default()
                    .sealed_covers
                    .insert((sender.venue, sender.index), sealed_prices);
            }
        }
    }

    /// Ends the quotes of `winner` for every attempt at the order that it has traded. `lines` is empty if the memo is invalid.
    pub fn handle_trade(
        &mut self,
        context: &mut Context,
        effects: &TradeEffects,
        lines: &[LineAmounts],
        winner: AccountIndex,
    ) {
        let mut is_quote_known = false;
        let attempts = OrderAlias::from_trade(effects).map(|alias| {
            self.traded_requests.order_aliases.insert(alias);
            self.quotes.list_attempts(winner, alias)
        });
        for key in attempts.unwrap_or_default() {
            let open = &mut self.quotes[&key];
            // A client can sign several orders with one nullifier and attempt number.
            let quantities = open.get_order().lines.iter().map(|line| line.quantity);
            let is_traded = quantities.eq(effects.lines.iter().map(|line| line.quantity))
                && open.get_order().attempt == effects.attempt;
            is_quote_known |= is_traded;
            // A gateway that has lost its log can have signed two quotes for one attempt.
            let has_other_prices = open.get_quote().is_some_and(|quote| {
                open.funded.is_none()
                    && quote.prices.iter().zip(lines).any(|(price, line)| *price != line.price)
            });
            let event =
                if is_traded && !has_other_prices { QuoteEvent::Trade } else { QuoteEvent::OtherTrade };
            let action = open.apply_event(event);
            if action == QuoteAction::Report(QuoteState::Expired) {
                self.report_state(context, key, QuoteState::Expired, Vec::new());
            } else if let QuoteAction::Report(state) = action {
                let lines = open.get_order().lines.iter();
                let assets = lines.flat_map(|line| [line.assets.traded_asset, line.assets.cash_asset]);
                let pair = open.get_pair(winner);
                self.client_limits.record_trade(pair, &open.awarders, &open.request.terms.lines, assets);
                let cover_prices =
                    open.reports.as_ref().and_then(|reports| reports.open_cover_prices(effects));
                self.report_state(context, key, state, cover_prices.unwrap_or_default());
            }
            self.release_credit(context, key, Ending::Other);
            if action != QuoteAction::None {
                self.release_notes(context, key, Ending::Other);
                reject_callers(context, &mut self.quotes[&key]);
            }
        }
        if !is_quote_known {
            self.traded_requests.insert_trade(winner, effects);
        }
    }

    /// Handles the ledger's refusal of the dealer's winning quote for attempt number `attempt`.
    pub fn handle_ledger_refusal(
        &mut self,
        context: &mut Context,
        reference: &TradeReference,
        attempt: u16,
        refusal: Refusal,
        dealer: AccountIndex,
    ) {
        if refusal == Refusal::DealerInputSpent {
            self.suspect_notes(context, dealer);
        }
        for digest in self.matched_digests.list_digests(reference.trade_digest) {
            // Only a node's notice ties the refusal to this quote, so a netted one keeps its credit until it expires.
            let is_refused = |open: &&mut OpenQuote| {
                !open.get_order().is_netted
                    && (open.get_order().attempt, open.get_order().client) == (attempt, reference.client)
            };
            let Some(open) = self.quotes.get_mut(&(digest, dealer)).filter(is_refused) else { continue };
            if open.apply_event(QuoteEvent::Refusal) != QuoteAction::ReleaseNotes {
                continue;
            }
            // A correct client's cancellation revokes a match that a venue or a halt keeps off the ledger for this long.
            let is_late = (open.reports.as_ref().and_then(|reports| reports.first_notice_ms))
                .is_some_and(|matched_ms| context.now_ms >= matched_ms + MATCH_GRACE_MS);
            let pair = open.get_pair(dealer);
            match refusal {
                Refusal::InputSpent if !is_late => self.client_limits.record_refusal(context.now_ms, pair),
                Refusal::DuplicateNullifier => self.client_limits.record_duplicate(
                    context,
                    pair,
                    reference.nullifier,
                    open.get_order().expiry_ms,
                ),
                Refusal::AccountFrozen => {}
                _ => self.client_limits.distrust_client(pair),
            }
            self.release_notes(context, (digest, dealer), Ending::Other);
        }
    }

    /// Ends the quotes whose time has passed, and forgets the requests that have expired.
    pub fn handle_complete(&mut self, context: &mut Context, ledger_time_ms: u64) {
        self.latest_block.record_block(context, ledger_time_ms);
        if self.recovery_end_ms.is_none() {
            self.resume_prices(context);
        }
        self.prices.remove_expired_requests(context, &mut self.client_limits, ledger_time_ms);
        if let Some(presence) = &mut self.presence {
            presence.record_ready(context.now_ms);
        }
        while let Some(key) = self.quotes.pop_due_key(ledger_time_ms) {
            self.advance_quote(context, key, ledger_time_ms);
        }
        self.apply_funding_actions(context);
        if self.recovery_end_ms.is_none() {
            let has_history =
                context.accounts.iter().any(|account| account.get_wallet().get_event_count() > 0);
            let end_ms = context.now_ms + context.get_attempt_lifetime_ms() + EXPIRY_TOLERANCE_MS;
            self.recovery_end_ms = Some(if has_history { end_ms } else { 0 });
            self.restore_reservations(context);
            self.handle_market_change(context);
        }
        self.review_lost_fundings(context);
    }

    fn advance_quote(&mut self, context: &mut Context, key: QuoteKey, ledger_time_ms: u64) {
        let Some(open) = self.quotes.get(&key) else { return };
        let order_expiry_ms = open.get_order().expiry_ms;
        let expiry_ms =
            open.get_quote().map_or(order_expiry_ms, |quote| quote.expiry_ms.min(order_expiry_ms));
        // Another process, or a part of the log that this disk lacks, may have funded any other quote.
        let is_exclusive =
            !self.is_fenced && open.times.received_ms.is_some_and(|time_ms| time_ms >= self.fenced_ms);
        let events = [
            (open.times.award_deadline_ms, QuoteEvent::AwardDeadline, Ending::Other),
            (expiry_ms, QuoteEvent::Expiry, Ending::Expiry),
        ];
        for (_, event, ending) in events.into_iter().filter(|(due_ms, ..)| *due_ms <= ledger_time_ms) {
            if let QuoteAction::Report(state) = self.quotes[&key].apply_event(event) {
                self.release_notes(context, key, ending);
                let open = &self.quotes[&key];
                if state == QuoteState::Lost && open.awarders.is_empty() {
                    self.client_limits.record_lost_quote(open.get_pair(key.1), &open.request);
                }
                if is_exclusive || state == QuoteState::Expired {
                    self.report_state(context, key, state, Vec::new());
                }
            }
        }
        if order_expiry_ms > ledger_time_ms {
            return;
        }
        self.release_credit(context, key, Ending::Other);
        if let Some(mut open) = self.quotes.remove(key) {
            reject_callers(context, &mut open);
            for (_, trade_digest) in open.reports.into_iter().flat_map(|reports| reports.trade_digests) {
                self.matched_digests.remove(trade_digest, key.0);
            }
        }
    }

    pub(super) fn report_state(
        &mut self,
        context: &mut Context,
        key: QuoteKey,
        state: QuoteState,
        covers: Vec<u64>,
    ) {
        let open = &self.quotes[&key];
        if let (RequestId::AcceptedPrice(request_id), QuoteState::Matched, None) =
            (open.request_id, state, open.times.received_ms)
        {
            self.prices.record_end(context, request_id, state);
        }
        let request_id = match open.request_id {
            // An earlier process has reported most of what a catch-up finds. A takeover repeats a match with its trade.
            _ if self.recovery_end_ms.is_none() && !(context.is_takeover && state == QuoteState::Matched) => {
                return;
            }
            RequestId::Shown(request_id) => request_id,
            // The log can lack the price of a restored quote, as that of an earlier release does.
            RequestId::AcceptedPrice(request_id) if state == QuoteState::Matched => {
                match open.times.received_ms {
                    Some(_) => return self.prices.finish_price(context, request_id, state),
                    None => request_id,
                }
            }
            RequestId::AcceptedPrice(_) | RequestId::Hidden => return,
        };
        let cover_prices = (open.request.terms.lines.iter().zip(covers))
            .map(|(line, price)| CoverPrice { instrument: line.instrument.clone(), price })
            .collect();
        let event = EventKind::Quote { request_id, order_alias: open.order_alias, state, cover_prices };
        context.emit_event(key.1, event, None);
    }
}

/// Answers the calls whose request has ended before its response was synced.
fn reject_callers(context: &mut Context, open: &mut OpenQuote) {
    if let RequestId::Shown(request_id) = open.request_id {
        open.callers
            .drain(..)
            .for_each(|caller| context.send_reply(caller, Err(create_closed_error(&request_id))));
    }
}
