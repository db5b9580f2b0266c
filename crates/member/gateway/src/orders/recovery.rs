//! Gives each restored order the notes of its latest attempt, which may still be on its way to the ledger.
//!
//! If another order took them, the ledger would refuse one of the two, and its dealer would count that against the client.
//!
//! An order also keeps the notes of an attempt that a venue has left unanswered. Its later attempts spend the same notes,
//! so one payment revokes all of them.

use std::collections::{HashMap, HashSet};

use vireo_protocol::Nullifier;
use vireo_wallet::{GroupId, Need};

use super::{Orders, Phase, funding::compute_needs, terms::validate_hosted_order};
use crate::{accounts::Holder, api::Failure, context::Context, storage::LogRecord};

/// An order's nullifier, and the notes of one of its attempts.
pub(crate) type AttemptInputs = (Nullifier, Vec<GroupId>);

#[derive(Default)]
pub(super) struct RestoredInputs {
    /// From the log, oldest first. Empty once the gateway has caught up.
    attempts: Vec<AttemptInputs>,
    /// The orders that hold such notes for their next attempt, or for a revocation.
    pub holders: HashSet<Nullifier>,
    /// The failed orders that may have an unanswered attempt, but do not hold its notes.
    pub revocable_orders: HashMap<Nullifier, Vec<Need>>,
}

impl Orders {
    /// Logs `inputs`, which the attempt's own sync makes durable, and starts the attempt.
    pub fn handle_grant(&mut self, context: &mut Context, nullifier: Nullifier, inputs: &[GroupId]) {
        context.log.append_change(LogRecord::InputsGranted((nullifier, inputs.to_vec())));
        self.start_attempt(context, nullifier, inputs);
    }

    pub fn restore_inputs(&mut self, attempt: AttemptInputs) {
        self.restored_inputs.attempts.push(attempt);
    }

    pub fn list_attempt_inputs(&self) -> Vec<AttemptInputs> {
        let RestoredInputs { attempts, holders, revocable_orders } = &self.restored_inputs;
        let holding_orders = self.orders.iter().filter(|(nullifier, order)| {
            matches!(order.phase, Phase::Signing(_) | Phase::Attempting(_))
                || holders.contains(nullifier)
                || revocable_orders.contains_key(nullifier)
        });
        (attempts.iter().filter(|(nullifier, _)| self.orders.contains_key(nullifier)).cloned())
            .chain(holding_orders.map(|(nullifier, order)| (*nullifier, order.inputs.clone())))
            .collect()
    }

    /// The wallets must be complete. A note that several attempts name goes to the latest one.
    pub(super) fn reserve_restored_inputs(&mut self, context: &mut Context) {
        for (nullifier, inputs) in std::mem::take(&mut self.restored_inputs.attempts).into_iter().rev() {
            if let Some(order) = self.orders.get_mut(&nullifier)
                && (matches!(order.phase, Phase::Restored)
                    || (order.stored.failure.is_some_and(|failure| {
                        failure == Failure::Cancelled
                            || order.stored.attempt_count > 1
                            || order.stored.order.path_count > 1
                    }) && order.stored.lifetime.lease_end_ms > context.estimate_ledger_time_ms()))
                && !self.restored_inputs.holders.contains(&nullifier)
                && let Ok(limits) = validate_hosted_order(context, order.account, &order.stored.order)
            {
                let needs = compute_needs(&context.market, &order.stored.order, &limits);
                let allocator = context.accounts.update_allocator(order.account);
                if allocator.restore_reservation(Holder::Order(nullifier), &needs, &inputs) {
                    (order.limits, order.inputs) = (limits, inputs);
                    self.restored_inputs.holders.insert(nullifier);
                    let is_kill_switch_on = context.accounts[order.account].controls.is_kill_switch_on;
                    match order.stored.failure {
                        None => {}
                        Some(failure) if failure == Failure::Cancelled || is_kill_switch_on => {
                            self.revoke_restored_attempt(context, nullifier);
                        }
                        // The log does not show whether a venue has answered each attempt.
                        Some(_) => {
                            self.set_phase(context, nullifier, Phase::Failed);
                            self.restored_inputs.revocable_orders.insert(nullifier, needs.to_vec());
                        }
                    }
                }
            }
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

    /// Revokes any unanswered attempt of a failed order, unless a restart has let another order take its notes.
    pub(super) fn revoke_failed_order(&mut self, context: &mut Context, nullifier: Nullifier) {
        if let Some(needs) = self.restored_inputs.revocable_orders.remove(&nullifier) {
            let order = &self.orders[&nullifier];
            let allocator = context.accounts.update_allocator(order.account);
            if allocator.restore_reservation(Holder::Order(nullifier), &needs, &order.inputs) {
                self.restored_inputs.holders.insert(nullifier);
            }
        }
        self.revoke_restored_attempt(context, nullifier);
    }

    /// Returns whether the order holds the notes of an earlier attempt, which is then revoked.
    pub(super) fn revoke_restored_attempt(&mut self, context: &Context, nullifier: Nullifier) -> bool {
        self.restored_inputs.holders.remove(&nullifier)
            && self.orders[&nullifier].stored.lifetime.lease_end_ms > context.estimate_ledger_time_ms()
            && self.revocations.insert((context.now_ms, nullifier))
    }
}
