//! Each order's one reservation of notes. Its funds stay committed until it ends, even while it has given up its notes.
//!
//! The log has an order's notes while an attempt may be live. It does not show which attempts a venue has closed, so a
//! restart treats them as live, reserves the notes again, and revokes the attempts of failed orders.

use std::collections::BTreeSet;

use rand::RngExt;
use vireo_market::timing::MAX_YIELD_DELAY_MS;
use vireo_protocol::{AssetId, Nullifier, list_input_assets};
use vireo_wallet::{Allocator, GroupId, InsufficientFunds, Need};

use super::{OpenOrder, Orders, funding::compute_needs, order_state::Phase, terms::validate_hosted_order};
use crate::{
    accounts::{AccountIndex, Holder},
    api::Failure,
    context::Context,
    log::{AttemptInputs, LogRecord},
};

impl OpenOrder {
    /// Returns `None` for an order that has failed, or whose next attempt will be refused.
    fn find_needs(&self, context: &Context) -> Option<Vec<Need>> {
        let limits = validate_hosted_order(context, self.account, &self.stored.order).ok()?;
        self.stored.failure.is_none().then(|| compute_needs(&context.market, &self.stored.order, &limits))
    }
}

impl Orders {
    /// Starts the next attempt of an order that `Admission` has released, on its own notes or once it has some.
    pub(super) fn admit_order(&mut self, context: &mut Context, nullifier: Nullifier) {
        let Some(order) =
            self.orders.get(&nullifier).filter(|order| matches!(order.progress.phase, Phase::Queued))
        else {
            return;
        };
        // A change of the market or of the member's controls can make an accepted order invalid.
        let limits = validate_hosted_order(context, order.account, &order.stored.order).ok().filter(|_| {
            order.stored.attempt_count < u16::MAX && !self.precedes_correction(context, &order.stored.order)
        });
        let Some(limits) = limits else { return self.fail_order(context, nullifier, Failure::Refused) };
        if order.bounds.compute_expiry_ms(context).is_none() {
            return self.await_last_attempt(context, nullifier);
        }
        if order.stored.order.mode.is_netted() {
            self.orders.entry(nullifier).and_modify(|order| order.limits = limits);
            return self.admit_netted_order(context, nullifier);
        }
        let (account, needs) = (order.account, compute_needs(&context.market, &order.stored.order, &limits));
        let has_inputs = !order.progress.inputs.is_empty();
        let request_notes = if order.progress.needs_exact_notes {
            Allocator::request_exact_notes
        } else {
            Allocator::request
        };
        self.orders.entry(nullifier).and_modify(|order| order.limits = limits);
        if has_inputs && self.reserve_inputs(context, nullifier) {
            if self.do_inputs_cover(context, nullifier, &needs) {
                return self.start_attempt(context, nullifier);
            }
            return self.update_order(context, nullifier, |progress, inputs| {
                progress.yield_notes(inputs.conditions.now_ms, 0, inputs.get_link_status)
            });
        }
        self.update_order(context, nullifier, |progress, inputs| {
            progress.request_notes(inputs.conditions.now_ms)
        });
        let (allocator, holder) = (context.accounts.update_allocator(account), Holder::Order(nullifier));
        match request_notes(allocator, holder, &needs) {
            Ok(()) => allocator.retain_commitment(holder),
            Err(InsufficientFunds) => self.fail_order(context, nullifier, Failure::Unfunded),
        }
    }

    /// Logs `inputs`, which the attempt's own sync makes durable, and starts the attempt.
    pub fn handle_grant(&mut self, context: &mut Context, nullifier: Nullifier, inputs: Vec<GroupId>) {
        let Some(order) = self.orders.get_mut(&nullifier) else { return };
        if let Phase::Reserving { requested_ms } = order.progress.phase {
            context.metrics.note_latency.record_interval(requested_ms, context.now_ms);
        }
        context.log.append_change(LogRecord::InputsGranted((nullifier, inputs.clone())));
        order.progress.inputs = inputs;
        self.start_attempt(context, nullifier);
    }

    /// Serves the awards or payments `starved_holders` before the orders of `account`, which give up their notes of `asset`
    /// if necessary.
    ///
    /// Two dealers that order from each other could otherwise each hold the notes that the other's order needs, and a
    /// payment would wait for a failed venue. Unlike an award, a payment can wait for an order's first attempt.
    pub fn yield_notes(
        &mut self,
        context: &mut Context,
        (account, asset): (AccountIndex, AssetId),
        starved_holders: &[Holder],
    ) {
        let has_award = starved_holders.iter().any(|holder| matches!(holder, Holder::Quote(_)));
        let is_order = |holder: &Holder| matches!(holder, Holder::Order(_));
        let allocator = context.accounts.update_allocator(account);
        // A backlog of payments depends on no venue, and must not keep overtaking an order.
        if !has_award && !allocator.list_uncertified_holders(&asset).any(|holder| is_order(&holder)) {
            return;
        }
        for holder in allocator.overtake_holders(asset, starved_holders, is_order) {
            if let Holder::Order(nullifier) = holder
                && let Some(order) = self.orders.get(&nullifier)
                && (has_award || order.stored.attempt_count > 1 || !order.progress.is_auction_open())
            {
                let delay_ms = context.rng.random_range(1..=MAX_YIELD_DELAY_MS);
                self.update_order(context, nullifier, |progress, inputs| {
                    progress.needs_exact_notes = true;
                    progress.yield_notes(inputs.conditions.now_ms, delay_ms, inputs.get_link_status)
                });
            }
        }
    }

    /// Applies a [`LogRecord::InputsGranted`].
    pub fn restore_inputs(&mut self, attempt: AttemptInputs) {
        self.restored_inputs.push(attempt);
    }

    pub fn list_attempt_inputs(&self) -> Vec<AttemptInputs> {
        let holders = self.orders.iter().filter(|(_, order)| !order.progress.inputs.is_empty());
        (self.restored_inputs.iter().filter(|(nullifier, _)| self.orders.contains_key(nullifier)).cloned())
            .chain(holders.map(|(nullifier, order)| (*nullifier, order.progress.inputs.clone())))
            .collect()
    }

    /// Gives each restored order its latest notes. The wallets must be complete.
    ///
    /// In the log of an earlier release, several orders can name one note. It goes to the latest.
    pub(super) fn reserve_restored_inputs(&mut self, context: &mut Context) {
        let (ledger_time_ms, mut visited_orders) = (context.estimate_ledger_time_ms(), BTreeSet::new());
        for (nullifier, inputs) in std::mem::take(&mut self.restored_inputs).into_iter().rev() {
            let Some(order) = self.orders.get(&nullifier).filter(|_| visited_orders.insert(nullifier)) else {
                continue;
            };
            let expiry_ms = order.compute_restored_expiry_ms(context);
            if expiry_ms > ledger_time_ms && !inputs.is_empty() {
                self.update_order(context, nullifier, |progress, _| {
                    progress.restore_inputs(inputs, expiry_ms);
                    Vec::new()
                });
                self.reserve_inputs(context, nullifier);
            }
        }
    }

    /// Commits the funds of the restored orders that have no notes, in their order of arrival, which is not that in which
    /// they resume. It must follow [`Self::reserve_restored_inputs`].
    pub fn restore_commitments(&self, context: &mut Context) {
        let mut orders = Vec::from_iter(self.orders.iter().filter(|(_, order)| {
            matches!(order.progress.phase, Phase::Restored)
                && order.progress.inputs.is_empty()
                && !order.stored.order.mode.is_netted()
        }));
        orders.sort_by_cached_key(|(_, OpenOrder { stored, .. })| {
            stored.lifetime.wall_deadline_ms.saturating_sub(stored.order.get_lifetime_ms(&context.market))
        });
        for (&nullifier, order) in orders {
            if let Some(needs) = order.find_needs(context) {
                context
                    .accounts
                    .update_allocator(order.account)
                    .restore_commitment(Holder::Order(nullifier), &needs);
            }
        }
    }

    /// Reserves the order's notes, unless it holds them. Returns false if one is not on the ledger, or is not free.
    pub(super) fn reserve_inputs(&self, context: &mut Context, nullifier: Nullifier) -> bool {
        let (order, holder) = (&self.orders[&nullifier], Holder::Order(nullifier));
        let (funds, inputs) = (context.accounts[order.account].get_funds(), &order.progress.inputs);
        if funds.allocator.get_state(holder).is_some() {
            return true;
        }
        let Some(funding) = funds.create_funding(inputs) else { return false };
        let needs = order.find_needs(context).unwrap_or_default();
        let totals = list_input_assets(funding.get_inputs()).into_iter().zip(funding.get_totals());
        let held_needs = Vec::from_iter(totals.map(|(asset, total)| {
            let amount = needs.iter().find(|need| need.asset == asset).map_or(0, |need| need.amount);
            Need::new(asset, amount.min(total.get_amount().unwrap_or(u64::MAX)))
        }));
        let allocator = context.accounts.update_allocator(order.account);
        let is_restored = allocator.restore_reservation(holder, &held_needs, inputs);
        if order.stored.failure.is_none() {
            allocator.retain_commitment(holder);
        }
        is_restored
    }

    /// Returns whether the order's notes are enough for `needs`, or all that its account has.
    fn do_inputs_cover(&self, context: &Context, nullifier: Nullifier, needs: &[Need]) -> bool {
        let order = &self.orders[&nullifier];
        let account = &context.accounts[order.account];
        let funding = account.create_funding(&order.progress.inputs);
        let totals =
            Vec::from_iter(list_input_assets(funding.get_inputs()).into_iter().zip(funding.get_totals()));
        needs.iter().all(|need| {
            let amount = u128::from(need.amount).min(account.get_funds().allocator.get_total(&need.asset));
            totals.iter().any(|(asset, total)| *asset == need.asset && total.value >= amount as i128)
        })
    }
}
