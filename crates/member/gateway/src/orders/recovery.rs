//! Gives each restored order the notes of its latest attempt, which may still be on its way to the ledger.
//!
//! If another order took them, the ledger would refuse one of the two, and its dealer would count that against the client.
//!
//! An order also keeps the notes of an attempt that a venue has left unanswered, and its later attempts spend the same notes.
//! The log does not show which attempts a venue has closed, so a restart treats all as live, and revokes those of failed orders.
//! It exempts a dealer's uncancelled order that had released its notes, since quotes of the earlier process may spend them.

use std::collections::{BTreeSet, HashSet};

use vireo_market::MemberRole;
use vireo_protocol::{Nullifier, list_input_assets};
use vireo_wallet::{GroupId, Need};

use super::{Orders, Phase, lifetime::RESTART_MARGIN_MS};
use crate::{accounts::Holder, api::Failure, context::Context, storage::LogRecord};

/// An order's nullifier, and the notes of one of its attempts. An empty list means that no earlier attempt is live.
pub(crate) type AttemptInputs = (Nullifier, Vec<GroupId>);

#[derive(Default)]
pub(super) struct RestoredInputs {
    /// From the log, oldest first. Empty once the gateway has caught up.
    attempts: Vec<AttemptInputs>,
    /// The orders that hold such notes for their next attempt, or for a revocation.
    pub holders: HashSet<Nullifier>,
    /// The orders of a [`LogRecord::InputsReleased`] that no cancellation has followed.
    pub exempt_orders: BTreeSet<Nullifier>,
}

impl Orders {
    /// Logs `inputs`, which the attempt's own sync makes durable, and starts the attempt.
    pub fn handle_grant(&mut self, context: &mut Context, nullifier: Nullifier, inputs: &[GroupId]) {
        context.log.append_change(LogRecord::InputsGranted((nullifier, inputs.to_vec())));
        self.start_attempt(context, nullifier, inputs);
    }

    pub fn is_order_open(&self, nullifier: &Nullifier) -> bool {
        self.orders.contains_key(nullifier)
    }

    pub fn restore_inputs(&mut self, attempt: AttemptInputs) {
        self.restored_inputs.attempts.push(attempt);
    }

    /// Applies a [`LogRecord::InputsReleased`].
    pub fn restore_exemptions(&mut self, nullifiers: Vec<Nullifier>) {
        let open_orders = nullifiers.into_iter().filter(|nullifier| self.orders.contains_key(nullifier));
        self.restored_inputs.exempt_orders.extend(open_orders);
    }

    /// Applies a [`LogRecord::FailedOrderCancelled`].
    pub fn remove_exemption(&mut self, nullifier: &Nullifier) {
        self.restored_inputs.exempt_orders.remove(nullifier);
    }

    pub fn list_exempt_orders(&self) -> Vec<Nullifier> {
        self.restored_inputs.exempt_orders.iter().copied().collect()
    }

    pub fn list_attempt_inputs(&self) -> Vec<AttemptInputs> {
        let RestoredInputs { attempts, holders, .. } = &self.restored_inputs;
        let live_attempts = self.orders.iter().flat_map(|(nullifier, order)| {
            order.history.live_attempts.list_inputs().map(|inputs| (*nullifier, inputs.to_vec()))
        });
        let holding_orders = self.orders.iter().filter(|(nullifier, order)| {
            matches!(order.phase, Phase::Signing(_) | Phase::Attempting(_)) || holders.contains(nullifier)
        });
        (attempts.iter().filter(|(nullifier, _)| self.orders.contains_key(nullifier)).cloned())
            .chain(live_attempts)
            .chain(holding_orders.map(|(nullifier, order)| (*nullifier, order.inputs.clone())))
            .collect()
    }

    /// The wallets must be complete. A note that several attempts name goes to the latest one.
    pub(super) fn reserve_restored_inputs(&mut self, context: &mut Context) {
        let ledger_time_ms = context.estimate_ledger_time_ms();
        let (mut visited_orders, mut released_orders) = (BTreeSet::new(), BTreeSet::new());
        for (nullifier, inputs) in std::mem::take(&mut self.restored_inputs.attempts).into_iter().rev() {
            released_orders.extend(inputs.is_empty().then_some(nullifier));
            let order = self.orders.get_mut(&nullifier).filter(|_| !released_orders.contains(&nullifier));
            let Some(order) = order else { continue };
            // The log does not show when the attempt expires.
            let expiry_ms = (order.stored.lifetime.lease_end_ms)
                .min(ledger_time_ms + RESTART_MARGIN_MS + context.get_attempt_lifetime_ms());
            if expiry_ms <= ledger_time_ms {
                continue;
            }
            order.history.live_attempts.add_inputs(&inputs, expiry_ms);
            self.expiries.insert((expiry_ms, nullifier));
            if self.restored_inputs.exempt_orders.contains(&nullifier) || !visited_orders.insert(nullifier) {
                continue;
            }
            // The ledger may have yet to execute the split that creates the notes.
            let are_missing = !context.accounts[order.account].get_funds().are_on_ledger(&inputs);
            order.inputs = inputs;
            if are_missing || self.reserve_inputs(context, nullifier) {
                self.restored_inputs.holders.insert(nullifier);
                self.orders
                    .entry(nullifier)
                    .and_modify(|order| order.history.unanswered_expiry_ms = expiry_ms);
            }
        }
        // An older disk, or the log of an earlier release, can lack the cancellation of an order that had already failed.
        for nullifier in visited_orders {
            if self.orders[&nullifier].stored.failure.is_some() {
                self.schedule_revocation(context, nullifier, Failure::Cancelled);
            }
        }
    }

    /// Reserves the notes of the order's latest attempt, if they are free. Returns whether it has.
    fn reserve_inputs(&self, context: &mut Context, nullifier: Nullifier) -> bool {
        let order = &self.orders[&nullifier];
        let funds = context.accounts.update_funds(order.account);
        let Some(funding) = funds.create_funding(&order.inputs) else { return false };
        let needs = list_input_assets(funding.get_inputs()).into_iter().map(|asset| Need::new(asset, 0));
        funds.allocator.restore_reservation(Holder::Order(nullifier), &Vec::from_iter(needs), &order.inputs)
    }

    /// Ends the reservation of a failed order that is not revoked. Logs it if no attempt is live, or if the order is a dealer's.
    pub(super) fn release_inputs(&mut self, context: &mut Context, nullifier: Nullifier) {
        self.set_phase(context, nullifier, Phase::Failed);
        // Until the gateway has caught up, the order has no `inputs`, and those in the log remain.
        let order = self.orders.get_mut(&nullifier).expect("the order is open");
        if order.history.live_attempts.list_inputs().next().is_none() {
            if !std::mem::take(&mut order.inputs).is_empty() {
                context.log.append_change(LogRecord::InputsGranted((nullifier, Vec::new())));
            }
        } else if (context.market.get_member_by_account(&order.stored.client))
            .is_some_and(|member| member.role == MemberRole::Dealer)
            && self.restored_inputs.exempt_orders.insert(nullifier)
        {
            context.log.append_change(LogRecord::InputsReleased(vec![nullifier]));
        }
    }

    /// Like [`Self::set_phase`], but keeps the notes while an unanswered attempt can spend them.
    pub(super) fn end_attempt(&mut self, context: &mut Context, nullifier: Nullifier, phase: Phase) {
        if self.retain_unanswered_inputs(context, nullifier) {
            self.replace_phase(nullifier, phase);
        } else {
            self.set_phase(context, nullifier, phase);
        }
    }

    /// Returns whether the order holds notes that an unanswered attempt can spend. If so, it becomes one of the holders.
    pub(super) fn retain_unanswered_inputs(&mut self, context: &Context, nullifier: Nullifier) -> bool {
        let holders = &mut self.restored_inputs.holders;
        let is_holder = self.orders.get(&nullifier).is_some_and(|order| {
            order.history.unanswered_expiry_ms
                > context.complete.map_or(0, |complete| complete.ledger_time_ms)
                && (matches!(order.phase, Phase::Signing(_) | Phase::Attempting(_) | Phase::Unmatched(..))
                    || holders.contains(&nullifier))
        });
        holders.extend(is_holder.then_some(nullifier));
        is_holder
    }
}
