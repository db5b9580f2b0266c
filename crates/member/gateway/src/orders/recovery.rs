//! Gives each restored order the notes of its latest attempt, which may still be on its way to the ledger.
//!
//! If another order took them, the ledger would refuse one of the two, and its dealer would count that against the client.

use std::collections::HashSet;

use vireo_protocol::Nullifier;
use vireo_wallet::GroupId;

use super::{Orders, Phase, funding::compute_needs, terms::validate_hosted_order};
use crate::{accounts::Holder, api::Failure, context::Context, storage::LogRecord};

/// An order's nullifier, and the notes of one of its attempts.
pub(crate) type AttemptInputs = (Nullifier, Vec<GroupId>);

#[derive(Default)]
pub(super) struct RestoredInputs {
    /// From the log, oldest first. Empty once the gateway has caught up.
    attempts: Vec<AttemptInputs>,
    /// The orders that hold such notes for their next attempt.
    pub holders: HashSet<Nullifier>,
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
        let RestoredInputs { attempts, holders } = &self.restored_inputs;
        let holding_orders = self.orders.iter().filter(|(nullifier, order)| {
            matches!(order.phase, Phase::Signing(_) | Phase::Attempting(_)) || holders.contains(nullifier)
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
                    || (order.stored.failure == Some(Failure::Cancelled)
                        && order.stored.lifetime.lease_end_ms > context.estimate_ledger_time_ms()))
                && !self.restored_inputs.holders.contains(&nullifier)
                && let Ok(limits) = validate_hosted_order(context, order.account, &order.stored.order)
            {
                let needs = compute_needs(&context.market, &order.stored.order, &limits);
                let allocator = context.accounts.update_allocator(order.account);
                if allocator.restore_reservation(Holder::Order(nullifier), &needs, &inputs) {
                    (order.limits, order.inputs) = (limits, inputs);
                    self.restored_inputs.holders.insert(nullifier);
                    if order.stored.failure.is_some() {
                        self.revoke_restored_attempt(context, nullifier);
                    }
                }
            }
        }
    }

    /// Returns whether the order holds the notes of an earlier process's attempt, which is then revoked.
    pub(super) fn revoke_restored_attempt(&mut self, context: &Context, nullifier: Nullifier) -> bool {
        self.restored_inputs.holders.remove(&nullifier)
            && self.orders[&nullifier].stored.lifetime.lease_end_ms > context.estimate_ledger_time_ms()
            && self.revocations.insert((context.now_ms, nullifier))
    }
}
