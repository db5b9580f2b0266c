//! Routes what the venues and the ledger report to the orders concerned.

use std::sync::Arc;

use vireo_crypto::Digest;
use vireo_market::{
    Equivocation, MemberRole, Unmatched,
    messages::{OrderRefusal, OverdueReport, SealedNotice, SilentDealer},
    timing::MAX_LEDGER_TIMEOUT_MS,
};
use vireo_protocol::{Receipt, Refusal, TradeEffects, TradeReference};
use vireo_prover::{NoticeKey, is_notice_within_limits, open_notice};

use super::{
    Orders,
    actions::Inputs,
    history::FailedMatch,
    order_state::{Action, Progress},
    outcomes::Sender,
};
use crate::{
    accounts::Holder,
    api::{DealerPrices, EventKind, Failure, OrderState, OrderStatus, TradeStatus},
    context::Context,
    identity::{compute_fingerprint, is_honoured, open_fingerprint},
    log::StoredOrder,
    trades::OrderIdentity,
    venues::DecisionNode,
};

impl Orders {
    pub fn handle_refusal(
        &mut self,
        context: &mut Context,
        sender: DecisionNode,
        digest: &Digest,
        refusal: &OrderRefusal,
    ) {
        self.update_attempt(context, sender, digest, |progress, inputs, source| {
            progress.handle_refusal(&inputs.conditions, inputs.health, source, refusal)
        });
    }

    pub fn handle_no_trade(
        &mut self,
        context: &mut Context,
        sender: DecisionNode,
        results: Vec<(Digest, Unmatched)>,
    ) {
        for (digest, result) in results {
            self.update_attempt(context, sender, &digest, |progress, inputs, source| {
                progress.handle_no_trade(&inputs.conditions, inputs.health, source, result)
            });
        }
    }

    pub fn handle_overdue(
        &mut self,
        context: &mut Context,
        sender: DecisionNode,
        reports: Vec<OverdueReport>,
    ) {
        for report in reports {
            context.venues.get_link(sender.venue).record_wait(sender.index, &report.order_digest);
            self.update_attempt(context, sender, &report.order_digest, |progress, inputs, source| {
                progress.handle_overdue(&inputs.conditions, inputs.health, source, report)
            });
        }
    }

    pub fn handle_silences(
        &mut self,
        context: &mut Context,
        sender: DecisionNode,
        mut silences: Vec<SilentDealer>,
    ) {
        silences.retain(|silence| {
            context
                .market
                .get_member_by_account(&silence.dealer)
                .is_some_and(|member| member.role == MemberRole::Dealer)
        });
        silences.sort_unstable_by_key(|silence| silence.dealer);
        silences.dedup_by_key(|silence| silence.dealer);
        if self.dealer_health.record_silences(context.now_ms, sender, &silences) {
            self.review_waits(context);
        }
    }

    pub fn handle_equivocation(&mut self, context: &mut Context, sender: DecisionNode, proof: &Equivocation) {
        self.update_attempt(context, sender, &proof.order_digest, |progress, inputs, (index, _)| {
            if proof.is_valid() {
                let dealer = progress.attempts[index].order.terms.get_dealer_mask(&proof.dealer);
                progress.count_failed_matches(&inputs.conditions, index, dealer, FailedMatch::Equivocation);
            }
            Vec::new()
        });
    }

    pub fn handle_match(&mut self, context: &mut Context, sender: DecisionNode, notice: &SealedNotice) {
        let (digest, now_ms) = (&notice.order_digest, context.now_ms);
        if !self.attempts.contains_key(digest) || !is_notice_within_limits(notice) {
            return;
        }
        let Some(root) = notice.decision.compute_root() else { return };
        let timeout_ms = context.venues.ledger_latency.get_upper_bound_ms().min(MAX_LEDGER_TIMEOUT_MS);
        context.venues.get_link(sender.venue).record_match(now_ms, sender.index, digest, root, timeout_ms);
        // The end of the quote timeout, if this is the first report of the current attempt's match.
        let mut quote_timeout_ms = None;
        self.update_attempt(context, sender, digest, |progress, _, source| {
            let find_match = |progress: &Progress| progress.find_current_attempt()?.matched;
            let was_matched = find_match(progress).is_some();
            progress.handle_match(now_ms, source, notice);
            quote_timeout_ms = (!was_matched && find_match(progress).is_some())
                .then_some(progress.attempts[source.0].timeout_ms);
            Vec::new()
        });
        if let Some(quote_timeout_ms) = quote_timeout_ms {
            context.venues.record_batch(now_ms, notice.decision.path.leaf_count);
            if now_ms >= quote_timeout_ms {
                self.admission.mark_match_extended(now_ms);
            }
        }
    }

    /// Reports the quotes behind a hosted client's trade, which only its event on the ledger opens. Returns whether
    /// an attempt of the open order has their notice.
    pub fn reveal_quotes(&mut self, context: &mut Context, effects: &TradeEffects) -> bool {
        let TradeReference { nullifier, dealer, venue, .. } = effects.reference;
        self.dealer_health.set_suspected(dealer, false);
        self.update_order(context, nullifier, |progress, inputs| {
            progress.handle_trade(inputs.health, effects.attempt);
            Vec::new()
        });
        let Some(order) = self.orders.get(&nullifier) else { return false };
        let key = NoticeKey::from_effects(effects);
        let notices = order.progress.attempts.iter().rev().flat_map(|attempt| &attempt.notices);
        let Some(notice) = notices.filter_map(|(_, notice)| open_notice(notice, &key)).find(|notice| {
            notice.quotes.first().is_some_and(|quote| quote.dealer == dealer)
                && notice.quotes.iter().all(|quote| quote.prices.len() == effects.lines.len())
        }) else {
            return false;
        };
        let quotes = notice.quotes.iter().filter_map(|quote| {
            let dealer = context.market.get_member_by_account(&quote.dealer)?.id.clone();
            Some(DealerPrices { dealer, prices: quote.prices.clone() })
        });
        let instruments = order.stored.order.lines.iter().map(|line| line.instrument.clone()).collect();
        let state = OrderState::Matched { venue, instruments, quotes: quotes.collect() };
        let status = OrderStatus {
            deadline_ledger_ms: order.find_synced_deadline_ms(),
            ..OrderStatus::new(order.stored.order.order_id.clone(), nullifier, state)
        };
        context.emit_event(order.account, EventKind::Order(status), None);
        true
    }

    /// Ends the order of `trade`, if it is open, and returns what identifies it from now on.
    pub fn handle_trade(
        &mut self,
        context: &mut Context,
        trade: &TradeStatus,
        receipt: &Arc<Receipt>,
    ) -> Option<OrderIdentity> {
        if let Some(attempt) = self.orders.get(&trade.nullifier)?.progress.find_current_attempt() {
            // A match notice can be later than the trade, or lost. The auction ended by the quote timeout.
            let matched_ms =
                attempt.matched.map_or(u64::MAX, |(matched_ms, _)| matched_ms).min(attempt.timeout_ms);
            context.metrics.record_trade(attempt.sent_ms, matched_ms.min(context.now_ms), context.now_ms);
            let latency_ms = context.now_ms.saturating_sub(matched_ms);
            context.venues.ledger_latency.add_sample(latency_ms);
            self.admission.record_ledger_latency(context.now_ms, trade.venue, latency_ms);
        }
        self.admission.count_outcome(context.now_ms, trade.venue);
        context.venues.get_venue_health(trade.venue).record_success();
        let (account, StoredOrder { order, .. }) = self.remove_order(context, &trade.nullifier)?;
        // Another disk may have traded the id on other terms.
        let fingerprint =
            open_fingerprint(&context.accounts[account].keys.viewing_key, receipt).or_else(|| {
                (trade.lines.is_empty() || is_honoured(&context.market, &order, trade))
                    .then(|| compute_fingerprint(&order))
            })?;
        Some(OrderIdentity { fingerprint, order_id: order.order_id })
    }

    /// Handles the ledger's refusal of an instruction for attempt number `attempt`.
    pub fn handle_ledger_refusal(
        &mut self,
        context: &mut Context,
        trade: &TradeReference,
        attempt: u16,
        refusal: Refusal,
    ) {
        if refusal == Refusal::DuplicateNullifier {
            // The trade that consumed the nullifier precedes this event, and would have ended an open order.
            return self.finish_order(context, trade.nullifier, Failure::Duplicate);
        }
        self.update_order(context, trade.nullifier, |progress, inputs| {
            progress.handle_ledger_refusal(&inputs.conditions, attempt, &trade.dealer, refusal)
        });
    }

    /// Ends the attempts that have expired unused, and finishes the failed orders whose leases have ended.
    pub fn handle_complete(&mut self, context: &mut Context, ledger_time_ms: u64) {
        self.reserve_restored_inputs(context);
        self.reserve_restored_credit(context);
        let due_timers = self.ledger_timers.iter().take_while(|(due_ms, _)| *due_ms <= ledger_time_ms);
        for nullifier in Vec::from_iter(due_timers.map(|(_, nullifier)| *nullifier)) {
            let order = &self.orders[&nullifier];
            let allocator = &context.accounts[order.account].get_funds().allocator;
            let (holds_notes, header) = (
                order.stored.order.mode.is_netted()
                    || allocator.get_state(Holder::Order(nullifier)).is_some(),
                context.ledger.get_header().copied(),
            );
            self.update_order(context, nullifier, |progress, inputs| {
                progress.handle_block(inputs.conditions.now_ms, ledger_time_ms, holds_notes, |attempt| {
                    let date_bound = attempt.order.get_authorization().date_bound;
                    date_bound.zip(header).is_some_and(|(bound, header)| bound.is_exceeded(&header))
                })
            });
        }
        self.finish_failed_orders(context, ledger_time_ms);
    }

    /// Applies `transition` to the order of the attempt `digest`, if that names the venue of `member`.
    fn update_attempt(
        &mut self,
        context: &mut Context,
        member: DecisionNode,
        digest: &Digest,
        transition: impl FnOnce(&mut Progress, Inputs, (usize, Sender)) -> Vec<Action>,
    ) {
        let Some(&nullifier) = self.attempts.get(digest) else { return };
        let link = context.venues.read_link(member.venue);
        let sender = Sender {
            member,
            coordinator: link.get_coordinator(digest),
            is_assigned: link.is_assigned(digest, member.index),
        };
        self.update_order(context, nullifier, |progress, inputs| {
            match progress.find_attempt_index(digest, member.venue) {
                Some(index) => transition(progress, inputs, (index, sender)),
                None => Vec::new(),
            }
        });
    }
}
