//! Decides whether an order gets another attempt, after a venue or the ledger has ended one.

use vireo_crypto::PublicKey;
use vireo_market::Unmatched;
use vireo_protocol::{Nullifier, Refusal, TradeReference};

use super::{Orders, Phase, attempt::AttemptOutcome, terms::list_open_dealers};
use crate::{
    api::{Failure, OrderState},
    context::Context,
    refusals::RefusalHistory,
    storage::StoredOrder,
};

/// A dealer is left out after the ledger has refused this many of its winning quotes. A correct dealer's quote is
/// refused when it shared its notes, and then deserves to win the next attempt.
const MAX_DEALER_REFUSALS: usize = 6;
/// The same for a dealer that has not traded through this gateway since it started, or near the deadline.
const MIN_DEALER_REFUSALS: usize = 2;
/// Once less than this remains of an order's lifetime beyond the quote timeout, a dealer that has been refused twice
/// is excluded, so that the other dealers' quotes still have time to trade.
const MIN_REPEAT_MARGIN_MS: u64 = 6_000;
/// If the other dealers give no trade, such a dealer is readmitted while this much remains beyond the quote timeout.
const MIN_READMISSION_MARGIN_MS: u64 = 2_500;
const MAX_INVALID_OUTCOMES: u32 = 3;
/// How often an auction without a trade is repeated because its venue was disrupted.
const MAX_DISRUPTED_RETRIES: u32 = 2;
/// After this many `Busy` replies to one order, their sender is suspected.
const MAX_BUSY_OUTCOMES: u32 = 4;
/// This many attempts start without delay. Each later one waits a step longer.
const IMMEDIATE_ATTEMPT_COUNT: u16 = 2;
const BACKOFF_STEP_MS: u64 = 100;
const MAX_BACKOFF_MS: u64 = 2_000;

/// What an order's earlier attempts have shown. A restart forgets it, which only costs attempts.
#[derive(Default)]
pub(super) struct RetryHistory {
    /// Whether the latest attempt lacked funds. That alone decides between [`Failure::Unfunded`] and the others.
    pub is_unfunded: bool,
    /// Whether the latest attempt spent the output of a split that the ledger had yet to execute.
    pub has_expected_inputs: bool,
    /// The dealer of each quote that the ledger has refused.
    refused_dealers: Vec<PublicKey>,
    /// The dealer of each winning quote that has expired. Each costs seconds, so near the deadline one excludes it.
    expired_dealers: Vec<PublicKey>,
    /// The dealers that the latest attempt named.
    pub asked_dealers: Vec<PublicKey>,
    /// The no-match result after which the dealers that were excluded near the deadline were readmitted.
    readmission_reason: Option<Failure>,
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

    /// Returns the accounts of the dealers that the next attempt asks. It asks excluded ones only if no other remains.
    pub fn list_dealers(
        &self,
        context: &Context,
        refusals: &RefusalHistory<PublicKey>,
        stored: &StoredOrder,
    ) -> Vec<PublicKey> {
        let count_refusals =
            |account: &PublicKey| self.refused_dealers.iter().filter(|other| *other == account).count();
        let has_attempts_left = |account: &PublicKey| {
            let refusal_count = count_refusals(account);
            refusal_count < MIN_DEALER_REFUSALS
                || (refusal_count < MAX_DEALER_REFUSALS && refusals.has_traded(account))
        };
        let is_deadline_near =
            context.estimate_ledger_time_ms() + context.market.quote_timeout_ms + MIN_REPEAT_MARGIN_MS
                > stored.lifetime.deadline_ms;
        let is_refusal_limit_reduced = is_deadline_near && self.readmission_reason.is_none();
        let is_excluded = |account: &PublicKey| {
            let expiry_count = self.expired_dealers.iter().filter(|other| *other == account).count();
            refusals.is_excluded(context.now_ms, account)
                || expiry_count >= MIN_DEALER_REFUSALS
                || (is_deadline_near && expiry_count > 0)
                || (is_refusal_limit_reduced && count_refusals(account) >= MIN_DEALER_REFUSALS)
        };
        let (excluded, admitted): (Vec<_>, Vec<_>) =
            list_open_dealers(&context.market, &stored.client, &stored.order)
                .filter(has_attempts_left)
                .partition(is_excluded);
        if admitted.is_empty() { excluded } else { admitted }
    }

    /// Readmits, once for each order, the refused dealers that the attempt with `no_match_reason` omitted only because the
    /// deadline was near. Returns whether there are any.
    pub fn readmit_dealers(
        &mut self,
        context: &Context,
        refusals: &RefusalHistory<PublicKey>,
        stored: &StoredOrder,
        no_match_reason: Failure,
    ) -> bool {
        let min_deadline_ms =
            context.estimate_ledger_time_ms() + context.market.quote_timeout_ms + MIN_READMISSION_MARGIN_MS;
        if self.readmission_reason.is_some() || stored.lifetime.deadline_ms < min_deadline_ms {
            return false;
        }
        self.readmission_reason = Some(no_match_reason);
        let has_omitted_dealer = (self.list_dealers(context, refusals, stored).iter())
            .any(|dealer| self.refused_dealers.contains(dealer) && !self.asked_dealers.contains(dealer));
        self.readmission_reason = has_omitted_dealer.then_some(no_match_reason);
        has_omitted_dealer
    }
}

impl Orders {
    /// Handles the ledger's refusal of an instruction for attempt number `attempt`.
    pub fn handle_ledger_refusal(
        &mut self,
        context: &mut Context,
        trade: &TradeReference,
        attempt: u16,
        refusal: Refusal,
    ) {
        let nullifier = trade.nullifier;
        let Some(order) = self.orders.get_mut(&nullifier) else { return };
        if refusal == Refusal::DuplicateNullifier {
            // The trade that consumed the nullifier precedes this event, and would have ended an open order.
            return self.finish_order(context, nullifier, Failure::Duplicate);
        }
        if !matches!(&order.phase, Phase::Attempting(current) if current.order.get_authorization().attempt == attempt)
        {
            return;
        }
        order.history.expired_dealers.extend((refusal == Refusal::QuoteExpired).then_some(trade.dealer));
        if matches!(refusal, Refusal::DealerInputSpent | Refusal::QuoteExpired) {
            order.history.refused_dealers.push(trade.dealer);
            // A winning quote lasts as long as its order requires, so only a slow venue or ledger lets it expire.
            if refusal == Refusal::DealerInputSpent
                && let Some(exclusion_ms) = self.dealer_refusals.record_refusal(context.now_ms, trade.dealer)
            {
                tracing::warn!(dealer = %trade.dealer, exclusion_ms, "leaving out a dealer whose quotes the ledger refuses");
            }
        }
        let refusal_count =
            order.history.refused_dealers.iter().filter(|dealer| **dealer == trade.dealer).count();
        if let Some(no_match_reason) = order.history.readmission_reason
            && refusal_count > MIN_DEALER_REFUSALS
        {
            self.fail_order(context, nullifier, no_match_reason);
        } else if order.history.list_dealers(context, &self.dealer_refusals, &order.stored).is_empty() {
            let failure = order.history.select_failure(false);
            self.fail_order(context, nullifier, failure);
        } else {
            self.schedule_retry(context, nullifier, 0);
        }
    }

    pub(super) fn handle_outcome(
        &mut self,
        context: &mut Context,
        nullifier: Nullifier,
        outcome: AttemptOutcome,
    ) {
        let Some(history) = self.orders.get_mut(&nullifier).map(|order| &mut order.history) else { return };
        match outcome {
            AttemptOutcome::Unmatched { no_match_reason, was_disrupted } => {
                let is_timeout = no_match_reason == Unmatched::Timeout;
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
                history.busy_count += 1;
                if history.busy_count >= MAX_BUSY_OUTCOMES {
                    context.venues.get_node_health(coordinator).record_failure(context.now_ms);
                }
                let delay_ms = context.venues.get_idle_time_ms().saturating_sub(context.now_ms);
                if delay_ms > 0 {
                    self.admission.record_congestion(context.now_ms);
                }
                return self.schedule_retry(context, nullifier, delay_ms);
            }
            // No other attempt could start, and this one can be revoked only while it holds its notes.
            AttemptOutcome::Unresponsive | AttemptOutcome::QuoteExpired(_)
                if self.admission.is_stalled(context.now_ms) =>
            {
                return self.delay_outcome(nullifier, context.now_ms + BACKOFF_STEP_MS);
            }
            AttemptOutcome::QuoteExpired(dealer) => history.expired_dealers.push(dealer),
            AttemptOutcome::Unresponsive => {}
        }
        self.schedule_retry(context, nullifier, 0);
    }

    /// Queues the order for another attempt after `delay_ms`.
    pub(super) fn retry_order(&mut self, context: &mut Context, nullifier: Nullifier, delay_ms: u64) {
        if delay_ms == 0 {
            self.set_phase(context, nullifier, Phase::Queued);
            self.admission.push_retry(context.now_ms, nullifier);
        } else {
            self.set_phase(context, nullifier, Phase::Delayed(context.now_ms + delay_ms));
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
