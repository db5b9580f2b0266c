//! Decides whether an order gets another attempt, after a venue or the ledger has ended one.

use vireo_crypto::{Digest, PublicKey};
use vireo_market::{Unmatched, messages::RepeatCause};
use vireo_protocol::{DateBound, Nullifier, Refusal, TradeReference, VenueId, rpc::CollisionQuery};

use super::{
    OpenOrder, Orders, Phase,
    attempt::{Attempt, AttemptOutcome},
    revocation::LiveAttempts,
    terms::list_open_dealers,
    time_budget::{MIN_SPOILED_ATTEMPTS, compute_time_budget_ms},
};
use crate::{
    api::{Failure, OrderState},
    context::Context,
    refusals::{BURST_MS, RefusalHistory},
    storage::StoredOrder,
};

/// Replaces [`MIN_SPOILED_ATTEMPTS`] while the order has the time: for expiries, and for the refusals of a dealer that
/// has traded through this gateway since it started.
const MAX_SPOILED_ATTEMPTS: u64 = 6;
/// How many short attempts of one order must have the response of every dealer but the one whose quote has expired.
const MAX_COMPLETE_SHORT_ATTEMPTS: u32 = 2;
/// How far a correct dealer's gateway can trail the ledger when it selects notes.
const MAX_DEALER_LAG_MS: u64 = 5_000;
const MAX_INVALID_OUTCOMES: u32 = 3;
/// How often an auction without a trade is repeated because its venue was disrupted.
const MAX_DISRUPTED_RETRIES: u32 = 2;
/// After this many `Busy` replies to one order, their sender is suspected.
const MAX_BUSY_OUTCOMES: u32 = 4;
/// This many attempts start without delay. Each later one waits a step longer.
const IMMEDIATE_ATTEMPT_COUNT: u16 = 2;
const BACKOFF_STEP_MS: u64 = 100;
const MAX_BACKOFF_MS: u64 = 2_000;

/// An attempt whose winning quote has expired.
#[derive(Clone)]
pub(super) struct ExpiredMatch {
    pub dealer: PublicKey,
    /// The latest attempt that was long enough to wait for every dealer.
    order_digest: Digest,
    /// The venues that hold the attempt's quotes.
    pub venues: Vec<VenueId>,
}

/// What an order's earlier attempts have shown. A restart keeps only `live_attempts`, which only costs attempts.
#[derive(Default)]
pub(super) struct RetryHistory {
    /// Whether the latest attempt lacked funds. That alone decides between [`Failure::Unfunded`] and the others.
    pub is_unfunded: bool,
    /// Whether the latest attempt spent the output of a split that the ledger had yet to execute.
    pub has_expected_inputs: bool,
    /// The ledger time until which an attempt that a venue has left unanswered can trade.
    pub unanswered_expiry_ms: u64,
    pub live_attempts: LiveAttempts,
    /// The date bound of the latest attempt with a no-match result.
    pub date_bound: Option<DateBound>,
    /// The dealer whose notes the ledger has refused last, and the number of the attempt that repeats its quote.
    repeated_quote: Option<(PublicKey, u16)>,
    /// The dealer of each winning quote that the ledger has refused or that has expired.
    spoiling_dealers: Vec<PublicKey>,
    /// Those of `spoiling_dealers` whose notes were refused. A rival or a leader can cause an expiry.
    refused_dealers: Vec<PublicKey>,
    /// When the latest of `spoiling_dealers` was added.
    spoiled_ms: u64,
    /// The latest attempt, if its winning quote expired. If the next one asks that dealer, it is too short for a
    /// venue to extend its auction, so that no rival can make that quote expire by responding late.
    expired_match: Option<ExpiredMatch>,
    /// The attempts with [`RepeatCause::RecentExpiry`].
    complete_short_count: u32,
    /// The attempts that have outlasted the quote timeout without an auction's result, since a venue was last full.
    undecided_count: u64,
    /// Whether no venue of a two-path attempt could rank all quotes, so that later attempts name only one.
    pub is_single_path: bool,
    /// The order's failure unless its last attempt, which asks all dealers, trades.
    deferred_failure: Option<Failure>,
    invalid_count: u32,
    disrupted_count: u32,
    busy_count: u32,
}

impl RetryHistory {
    fn select_failure(&self, is_timeout: bool) -> Failure {
        match (self.is_unfunded, is_timeout) {
            (true, _) => Failure::Unfunded,
            (false, true) => Failure::QuoteTimeout,
            (false, false) => Failure::NoTrade,
        }
    }

    fn record_spoiled_attempt(
        &mut self,
        now_ms: u64,
        attempt: &Attempt,
        dealer: PublicKey,
        has_quote_expired: bool,
    ) {
        self.expired_match = has_quote_expired.then(|| ExpiredMatch {
            dealer,
            order_digest: match attempt.repeat_cause {
                Some(RepeatCause::ExpiredQuote { earlier_digest }) => earlier_digest,
                _ => attempt.digest,
            },
            venues: attempt.order.get_authorization().venues.clone(),
        });
        self.refused_dealers.extend((!has_quote_expired).then_some(dealer));
        self.spoiling_dealers.push(dealer);
        self.spoiled_ms = now_ms;
    }

    /// Counts an attempt that has outlasted the quote timeout without a result.
    ///
    /// If it repeats a refused quote, that refusal no longer counts: the dealer's next quote gets no exclusive notes.
    fn record_undecided_attempt(&mut self, attempt: &Attempt) {
        self.undecided_count += 1;
        let number = attempt.order.get_authorization().attempt;
        if self.repeated_quote.take_if(|(_, repeat_number)| *repeat_number == number).is_some() {
            self.refused_dealers.pop();
            self.spoiling_dealers.pop();
        }
    }

    fn count_spoiled_attempts(&self, dealer: &PublicKey) -> u64 {
        self.spoiling_dealers.iter().filter(|other| *other == dealer).count() as u64
    }

    /// Returns what the venues of the next attempt at `dealers` are told, and the expired match that shortens it.
    ///
    /// A gateway that stays late looks like an overloaded one, and must not stop an order. So the order is repeated for
    /// it only while it has the time, or while this gateway sees an overload that no dealer can cause.
    pub fn select_repeat_cause(
        &mut self,
        context: &Context,
        stored: &StoredOrder,
        dealers: &[PublicKey],
        is_overloaded: bool,
    ) -> (Option<RepeatCause>, Option<ExpiredMatch>) {
        let is_near = is_deadline_near(context, stored, 0);
        let expired_match = self.expired_match.take().filter(|expired| dealers.contains(&expired.dealer));
        let max_count = if is_near { MIN_SPOILED_ATTEMPTS } else { MAX_SPOILED_ATTEMPTS };
        let cause = match &expired_match {
            Some(expired)
                if self.complete_short_count < MAX_COMPLETE_SHORT_ATTEMPTS && (is_overloaded || !is_near) =>
            {
                self.complete_short_count += 1;
                self.expired_match = Some(expired.clone());
                RepeatCause::RecentExpiry { dealer: expired.dealer }
            }
            _ if is_overloaded => return (None, None),
            Some(expired) => RepeatCause::ExpiredQuote { earlier_digest: expired.order_digest },
            None if self.undecided_count >= max_count => RepeatCause::LateGateways,
            None if is_near => RepeatCause::ImminentDeadline,
            None if self.undecided_count >= MIN_SPOILED_ATTEMPTS
                && is_deadline_near(context, stored, MIN_SPOILED_ATTEMPTS) =>
            {
                RepeatCause::NearDeadline
            }
            None => return (None, None),
        };
        (Some(cause), expired_match)
    }

    /// Returns the accounts of the dealers that the next attempt asks. It asks excluded ones only if no other remains.
    ///
    /// An overload delays a correct dealer's splits and quotes, so only [`MAX_SPOILED_ATTEMPTS`] applies then.
    pub fn list_dealers(
        &self,
        context: &Context,
        refusals: &RefusalHistory<PublicKey>,
        stored: &StoredOrder,
        is_overloaded: bool,
    ) -> Vec<PublicKey> {
        let open_dealers = list_open_dealers(&context.market, &stored.client, &stored.order);
        if self.deferred_failure.is_some() {
            return open_dealers.collect();
        }
        let has_attempts_left = |account: &PublicKey| {
            let refusal_count = self.refused_dealers.iter().filter(|dealer| *dealer == account).count();
            self.count_spoiled_attempts(account) < MAX_SPOILED_ATTEMPTS
                && (is_overloaded
                    || refusals.has_traded(account)
                    || (refusal_count as u64) < MIN_SPOILED_ATTEMPTS)
        };
        let is_deadline_near = !is_overloaded && is_deadline_near(context, stored, 1);
        let is_excluded = |account: &PublicKey| {
            refusals.is_excluded(context.now_ms, account)
                || (is_deadline_near && self.count_spoiled_attempts(account) >= MIN_SPOILED_ATTEMPTS)
        };
        let (excluded, admitted): (Vec<_>, Vec<_>) =
            open_dealers.filter(has_attempts_left).partition(is_excluded);
        if admitted.is_empty() { excluded } else { admitted }
    }
}

/// Returns whether the order lacks the time for `spoiled_count` spoiled attempts and a trade.
fn is_deadline_near(context: &Context, stored: &StoredOrder, spoiled_count: u64) -> bool {
    context.estimate_ledger_time_ms() + compute_time_budget_ms(context, spoiled_count)
        > stored.lifetime.deadline_ms
}

fn log_exclusion(dealer: PublicKey, exclusion_ms: Option<u64>) {
    if let Some(exclusion_ms) = exclusion_ms {
        tracing::warn!(%dealer, exclusion_ms, "leaving out a dealer whose quotes the ledger refuses");
    }
}

impl Orders {
    /// Returns whether the ledger, the venues or this gateway are overloaded, so that a correct dealer may be late.
    pub(super) fn is_overloaded(&self, context: &Context) -> bool {
        self.admission.is_ledger_overloaded(context.now_ms) || context.venues.is_overloaded(context.now_ms)
    }

    pub fn penalize_unfunded_dealers(&mut self, context: &mut Context) {
        for dealer in context.ledger.take_unfunded_dealers() {
            log_exclusion(dealer, self.dealer_refusals.record_refusal(context.now_ms, dealer));
        }
    }

    /// Handles the ledger's refusal of an instruction for attempt number `attempt`, in the block at `height`.
    pub fn handle_ledger_refusal(
        &mut self,
        context: &mut Context,
        trade: &TradeReference,
        attempt: u16,
        refusal: Refusal,
        height: u64,
    ) {
        let (nullifier, is_overloaded) = (trade.nullifier, self.is_overloaded(context));
        let Some(order) = self.orders.get_mut(&nullifier) else { return };
        if refusal == Refusal::DuplicateNullifier {
            // The trade that consumed the nullifier precedes this event, and would have ended an open order.
            return self.finish_order(context, nullifier, Failure::Duplicate);
        }
        let current = match &order.phase {
            Phase::Attempting(current) if current.order.get_authorization().attempt == attempt => current,
            _ => return,
        };
        // Another client's trade can spend the notes of a first quote, but not the exclusive notes of a repeated one.
        if refusal == Refusal::DealerInputSpent {
            let &TradeReference { client, dealer, trade_digest, .. } = trade;
            let is_repeated =
                order.history.repeated_quote.replace((dealer, attempt + 1)) == Some((dealer, attempt));
            // Under overload, a correct dealer's gateway can trail the ledger, or its split can come too late.
            let is_counted =
                !is_overloaded || order.history.count_spoiled_attempts(&dealer) + 1 >= MAX_SPOILED_ATTEMPTS;
            if is_counted && is_repeated {
                log_exclusion(dealer, self.dealer_refusals.record_repeated_refusal(context.now_ms, dealer));
            } else if is_counted {
                let max_age_ms = context.now_ms - current.sent_ms + MAX_DEALER_LAG_MS;
                let query = CollisionQuery { client, height, trade_digest, max_age_ms };
                context.ledger.query_collision(dealer, query, &mut context.effects.outbox);
            }
        }
        if matches!(refusal, Refusal::DealerInputSpent | Refusal::QuoteExpired) {
            order.history.record_spoiled_attempt(
                context.now_ms,
                current,
                trade.dealer,
                refusal == Refusal::QuoteExpired,
            );
        }
        self.retry_with_remaining_dealers(context, nullifier);
    }

    fn retry_with_remaining_dealers(&mut self, context: &mut Context, nullifier: Nullifier) {
        let order = &self.orders[&nullifier];
        if order.history.deferred_failure.is_some()
            || order
                .history
                .list_dealers(context, &self.dealer_refusals, &order.stored, self.is_overloaded(context))
                .is_empty()
        {
            self.fail_or_retry_with_all_dealers(context, nullifier, order.history.select_failure(false));
        } else {
            self.schedule_retry(context, nullifier, 0);
        }
    }

    /// Fails an order that its remaining dealers cannot fill, unless a left-out dealer can be asked once more.
    ///
    /// A correct dealer's gateway that lags the ledger quotes on spent notes in consecutive attempts. So the last
    /// attempt starts [`BURST_MS`] after the latest refusal, or earlier if the deadline is near.
    pub(super) fn fail_or_retry_with_all_dealers(
        &mut self,
        context: &mut Context,
        nullifier: Nullifier,
        failure: Failure,
    ) {
        let order = self.orders.get_mut(&nullifier).expect("an attempt belongs to an open order");
        let history = &mut order.history;
        let has_left_out_dealer = history.spoiling_dealers.iter().any(|dealer| {
            (MIN_SPOILED_ATTEMPTS..MAX_SPOILED_ATTEMPTS).contains(&history.count_spoiled_attempts(dealer))
                && !self.dealer_refusals.is_excluded(context.now_ms, dealer)
        });
        if history.deferred_failure.is_none() && has_left_out_dealer {
            history.deferred_failure = Some(failure);
            let delay_ms = (history.spoiled_ms + BURST_MS).saturating_sub(context.now_ms);
            let expiry_ms = context.estimate_ledger_time_ms() + context.get_attempt_lifetime_ms();
            let max_delay_ms = order.stored.lifetime.deadline_ms.saturating_sub(expiry_ms);
            self.schedule_retry(context, nullifier, delay_ms.min(max_delay_ms));
        } else {
            let failure = history.deferred_failure.unwrap_or(failure);
            self.fail_order(context, nullifier, failure);
        }
    }

    pub(super) fn handle_outcome(
        &mut self,
        context: &mut Context,
        nullifier: Nullifier,
        outcome: AttemptOutcome,
    ) {
        let Some(OpenOrder { history, phase: Phase::Attempting(attempt), .. }) =
            self.orders.get_mut(&nullifier)
        else {
            return;
        };
        if attempt.has_unresponsive_path() {
            history.unanswered_expiry_ms =
                history.unanswered_expiry_ms.max(attempt.order.get_authorization().expiry_ms);
        }
        match outcome {
            AttemptOutcome::Unmatched { no_match_reason: Unmatched::PathDeclined, .. } => {
                history.is_single_path = true
            }
            AttemptOutcome::Unmatched { no_match_reason, was_disrupted } => {
                let is_timeout = no_match_reason == Unmatched::Timeout;
                self.admission.count_outcome(context.now_ms, attempt.order.get_authorization().venues[0]);
                history.date_bound = attempt.order.get_authorization().date_bound;
                history.disrupted_count += 1;
                if !(is_timeout && was_disrupted) || history.disrupted_count > MAX_DISRUPTED_RETRIES {
                    let failure = history.select_failure(is_timeout);
                    return self.defer_no_match(context, nullifier, failure);
                }
            }
            AttemptOutcome::Invalid => {
                history.invalid_count += 1;
                if history.invalid_count >= MAX_INVALID_OUTCOMES {
                    return self.fail_order(context, nullifier, Failure::Refused);
                }
            }
            AttemptOutcome::Busy(coordinator) => {
                // A full venue refuses an order before its auction.
                if context.now_ms >= attempt.sent_ms + context.market.quote_timeout_ms {
                    history.record_undecided_attempt(attempt);
                } else {
                    history.undecided_count = 0;
                }
                history.busy_count += 1;
                if history.busy_count >= MAX_BUSY_OUTCOMES {
                    context
                        .venues
                        .get_link(coordinator.venue)
                        .suspend_member(context.now_ms, coordinator.index);
                }
                let delay_ms = context.venues.get_idle_time_ms().saturating_sub(context.now_ms);
                return self.schedule_retry(context, nullifier, delay_ms);
            }
            // No other attempt could start, and no other order should take the notes of this one.
            AttemptOutcome::Unresponsive | AttemptOutcome::QuoteExpired(_)
                if self.admission.is_stalled(context.now_ms) =>
            {
                return self.delay_outcome(nullifier, context.now_ms + BACKOFF_STEP_MS);
            }
            AttemptOutcome::QuoteExpired(dealer) => {
                history.record_spoiled_attempt(context.now_ms, attempt, dealer, true);
                return self.retry_with_remaining_dealers(context, nullifier);
            }
            AttemptOutcome::Unresponsive => history.record_undecided_attempt(attempt),
        }
        self.schedule_retry(context, nullifier, 0);
    }

    /// Queues the order for another attempt after `delay_ms`.
    pub(super) fn retry_order(&mut self, context: &mut Context, nullifier: Nullifier, delay_ms: u64) {
        if delay_ms == 0 {
            self.end_attempt(context, nullifier, Phase::Queued);
            self.admission.push_retry(nullifier);
        } else {
            self.end_attempt(context, nullifier, Phase::Delayed(context.now_ms + delay_ms));
        }
        if let Some(order) = self.orders.get_mut(&nullifier) {
            order.report_state(context, nullifier, OrderState::Open);
        }
    }

    fn delay_outcome(&mut self, nullifier: Nullifier, due_ms: u64) {
        if let Some(Phase::Attempting(attempt)) =
            self.orders.get_mut(&nullifier).map(|order| &mut order.phase)
        {
            attempt.due_ms.replace(due_ms).map(|previous_ms| self.timers.remove(&(previous_ms, nullifier)));
            self.timers.insert((due_ms, nullifier));
        }
    }

    fn schedule_retry(&mut self, context: &mut Context, nullifier: Nullifier, min_delay_ms: u64) {
        let step_count = self.orders[&nullifier].stored.attempt_count.saturating_sub(IMMEDIATE_ATTEMPT_COUNT);
        let backoff_ms = MAX_BACKOFF_MS.min(u64::from(step_count) * BACKOFF_STEP_MS);
        self.retry_order(context, nullifier, backoff_ms.max(min_delay_ms));
    }
}
