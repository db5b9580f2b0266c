//! A restart or a takeover sends each order's current attempt again, so that the order keeps its auction and its quotes.
//!
//! A new attempt would ask the dealers again, and could fail or take a worse price while the first holds a better quote.
//! The log has each attempt's [`AttemptDraft`], from which signing gives the same digest. See `journal/continued-attempts.md`.

use std::sync::Arc;

use vireo_market::timing::MIN_SETTLEMENT_MS;
use vireo_protocol::Nullifier;

use super::{OpenOrder, Orders, lifetime::AttemptBounds, terms::validate_hosted_order};
use crate::{context::Context, log::AttemptDraft};

impl Orders {
    /// Applies a [`crate::log::LogRecord::AttemptDrafted`].
    pub fn restore_draft(&mut self, nullifier: &Nullifier, draft: Option<Arc<AttemptDraft>>) {
        if let Some(order) = self.orders.get_mut(nullifier) {
            order.draft = draft;
        }
    }

    pub fn list_attempt_drafts(&self) -> Vec<(Nullifier, Arc<AttemptDraft>)> {
        self.orders.iter().filter_map(|(nullifier, order)| Some((*nullifier, order.draft.clone()?))).collect()
    }

    /// Queues the signing of a restored order's attempt, and returns `false` if the order needs a new one.
    pub(super) fn continue_attempt(
        &mut self,
        context: &mut Context,
        nullifier: Nullifier,
        bounds: AttemptBounds,
    ) -> bool {
        let order = &self.orders[&nullifier];
        let draft = order.draft.clone().filter(|draft| self.can_continue(context, order, draft));
        let has_funds = if order.stored.order.mode.is_netted() {
            !order.progress.credit_dealers.is_empty()
        } else {
            !order.progress.inputs.is_empty() && draft.is_some() && self.reserve_inputs(context, nullifier)
        };
        let Some(draft) = draft.filter(|_| has_funds) else {
            if self.orders.get_mut(&nullifier).and_then(|order| order.draft.take()).is_some() {
                context.log.append_change(crate::log::LogRecord::AttemptDrafted(nullifier, None));
            }
            return false;
        };
        self.orders
            .entry(nullifier)
            .and_modify(|order| (order.bounds, order.limits) = (bounds, draft.limits.clone()));
        self.stop_times.insert((bounds.stop_ms, nullifier));
        let number = draft.number;
        self.queue_signing(context, nullifier, draft);
        self.confirm_attempt(context, (nullifier, number));
        true
    }

    /// The earlier process may not have sent the attempt, so it must also pass the checks of a new one.
    fn can_continue(&self, context: &Context, order: &OpenOrder, draft: &AttemptDraft) -> bool {
        let is_usable = |&venue: &_| {
            context.configuration.is_venue_active(venue) && context.is_venue_trusted(order.account, venue)
        };
        // An attempt without a bond outlasts an update, and only the date of the market is in its digest.
        (draft.market_sequence == context.market.get_sequence()
            || draft.date_bound.max_change_count == u32::MAX)
            && draft.market_date == context.market.settlement_date
            && context.estimate_ledger_time_ms() + MIN_SETTLEMENT_MS <= draft.expiry_ms
            && !context.is_date_bound_exceeded(Some(draft.date_bound))
            && draft.venues.iter().all(is_usable)
            && validate_hosted_order(context, order.account, &order.stored.order).is_ok()
    }
}
