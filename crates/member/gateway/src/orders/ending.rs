//! Ends orders without a trade: provisionally at first, and finally once no disk can trade them.

use vireo_market::timing::RESTART_MARGIN_MS;
use vireo_protocol::Nullifier;

use super::{Orders, order_state::Phase};
use crate::{
    accounts::{AccountIndex, Holder},
    api::{EventKind, FailedOrder, Failure},
    context::{Context, SyncAction},
    copies::FinalFailure,
    failures::create_failed_order,
    finished::{Finished, Outcome},
    identity::compute_fingerprint,
    log::LogRecord,
};

impl Orders {
    /// Stops an open order's attempts and reports a provisional failure, unless it has failed already.
    ///
    /// A cancellation also revokes the live attempts of an order that has failed.
    pub fn fail_order(&mut self, context: &mut Context, nullifier: Nullifier, failure: Failure) {
        let Some(order) = self.orders.get(&nullifier) else { return };
        let is_new = order.stored.failure.is_none();
        let is_revoked = failure == Failure::Cancelled || (is_new && failure == Failure::Expired);
        context.accounts.update_allocator(order.account).drop_commitment(Holder::Order(nullifier));
        if is_new {
            context.log.append_change(LogRecord::OrderFailed(nullifier, failure));
        }
        self.update_order(context, nullifier, |progress, inputs| {
            progress.stop(inputs.conditions.now_ms, is_revoked, inputs.get_link_status)
        });
        // Until the gateway has caught up, a restored order may have a trade that an earlier process has reported.
        if is_new && context.complete.is_none() {
            self.record_undated_failure(nullifier, failure);
        } else if is_new {
            self.record_failure(nullifier, failure);
            self.queue_failure_report(context, nullifier);
            self.date_failure(context, nullifier);
        }
    }

    /// Reports the status of a failed order after the next sync. A successor that lacks the failure can trade the order.
    pub(super) fn queue_failure_report(&mut self, context: &mut Context, nullifier: Nullifier) {
        let history = &mut self.orders.get_mut(&nullifier).expect("the order is open").progress.history;
        if !std::mem::replace(&mut history.is_failure_report_queued, true) {
            context.log.run_after_sync(SyncAction::ReportProvisionalFailure(nullifier));
        }
    }

    /// Reports the provisional failure of an order, which is now synced, unless the order has ended since.
    pub fn report_failure(&mut self, context: &mut Context, nullifier: Nullifier) {
        if let Some(order) = self.orders.get_mut(&nullifier) {
            order.progress.history.is_failure_report_queued = false;
            order.report_status(context, nullifier);
        }
    }

    /// Ends an order that has too little time for another attempt. A failure would cancel one that is still live.
    pub(super) fn await_last_attempt(&mut self, context: &mut Context, nullifier: Nullifier) {
        let expiry_ms = self.orders[&nullifier].progress.find_live_expiry_ms().unwrap_or(0);
        match expiry_ms.saturating_sub(context.estimate_ledger_time_ms()) {
            0 => self.fail_order(context, nullifier, Failure::Expired),
            remaining_ms => self.postpone_order(context, nullifier, remaining_ms),
        }
    }

    fn record_undated_failure(&mut self, nullifier: Nullifier, failure: Failure) {
        self.orders.entry(nullifier).and_modify(|order| order.stored.lifetime.mark_undated());
        self.record_failure(nullifier, failure);
    }

    /// Moves the end of a newly failed order's lease, from which its tag derives, past every failure that a reader can
    /// have seen. An older disk holds a lease that may have ended long ago.
    fn date_failure(&mut self, context: &mut Context, nullifier: Nullifier) {
        let lifetime = self.orders[&nullifier].stored.lifetime;
        let start_ms = self.max_start_time_ms.unwrap_or(0);
        let passed_ms = start_ms.max(context.complete.map_or(0, |complete| complete.ledger_time_ms));
        if lifetime.lease_end_ms <= passed_ms || lifetime.is_undated() {
            let lease_end_ms = lifetime.lease_end_ms.max(passed_ms + 1);
            self.restore_lease(&nullifier, lease_end_ms);
            context.log.append_change(LogRecord::LeaseRenewed { nullifier, lease_end_ms });
        }
    }

    /// Applies a [`LogRecord::OrderFailed`].
    pub fn record_failure(&mut self, nullifier: Nullifier, failure: Failure) {
        let Some(order) = self.orders.get_mut(&nullifier) else { return };
        if matches!(order.progress.phase, Phase::Restored) {
            order.progress.phase = Phase::Failed;
        }
        order.stored.failure = Some(failure);
        self.has_undated_failures |= order.stored.lifetime.is_undated();
        self.failed_orders.insert((order.stored.lifetime.lease_end_ms, nullifier));
    }

    /// Applies a [`LogRecord::Restored`]. An earlier attempt can still trade, and the backup may lack a cancellation.
    pub fn refuse_open_orders(&mut self) {
        for nullifier in self.list_nullifiers(|order| order.stored.failure.is_none()) {
            self.record_undated_failure(nullifier, Failure::Refused);
        }
    }

    pub fn cancel_orders(&mut self, context: &mut Context, account: AccountIndex) {
        for nullifier in self.list_nullifiers(|order| order.account == account) {
            self.fail_order(context, nullifier, Failure::Cancelled);
        }
    }

    /// Fails the orders whose lifetimes have ended on the local clock, which also runs while the ledger is halted.
    pub(super) fn expire_orders(&mut self, context: &mut Context) {
        while let Some(&(_, nullifier)) =
            self.stop_times.first().filter(|(stop_ms, _)| *stop_ms <= context.now_ms)
        {
            self.stop_times.pop_first();
            self.fail_order(context, nullifier, Failure::Expired);
        }
    }

    /// Finishes the failed orders whose leases have ended by `ledger_time_ms`, in the order of those ends.
    pub(super) fn finish_failed_orders(&mut self, context: &mut Context, ledger_time_ms: u64) {
        self.max_start_time_ms.get_or_insert(context.estimate_ledger_time_ms() + RESTART_MARGIN_MS);
        // Another disk may hold a later lease of an order.
        let min_time_ms = context.run.expect("the gateway has caught up").min_failure_time_ms;
        if std::mem::take(&mut self.has_undated_failures) {
            for nullifier in self.list_nullifiers(|order| order.stored.lifetime.is_undated()) {
                let failure = self.orders[&nullifier].stored.failure.expect("the order has failed");
                // A later lease must never be in the log of an order that the log shows as open.
                context.log.append_change(LogRecord::OrderFailed(nullifier, failure));
                self.date_failure(context, nullifier);
            }
        }
        while let Some(&(lease_end_ms, nullifier)) = self.failed_orders.first()
            && lease_end_ms.max(min_time_ms) <= ledger_time_ms
        {
            let failure = self.orders[&nullifier].stored.failure.expect("the order has failed");
            self.finish_order(context, nullifier, failure);
        }
    }

    /// Starts to copy the failure of an order that no disk can trade any more.
    pub(super) fn finish_order(&mut self, context: &mut Context, nullifier: Nullifier, failure: Failure) {
        if self.orders.get(&nullifier).is_none_or(|order| matches!(order.progress.phase, Phase::Copying)) {
            return;
        }
        self.update_order(context, nullifier, |progress, _| {
            progress.phase = Phase::Copying;
            progress.release_notes()
        });
        let stored = &mut self.orders.get_mut(&nullifier).expect("the order is open").stored;
        stored.failure = Some(failure);
        self.failed_orders.remove(&(stored.lifetime.lease_end_ms, nullifier));
        context.queue_failure(FinalFailure {
            client: stored.client,
            order: create_failed_order(stored, nullifier, failure),
            fingerprint: compute_fingerprint(&stored.order),
        });
    }

    /// Makes a failure final that a quorum of settlement nodes has stored, from this disk or another.
    pub fn report_final_failure(&mut self, context: &mut Context, failure: FinalFailure) {
        let is_open = self.orders.contains_key(&failure.order.nullifier);
        // A disk that lacked this outcome has failed the order again.
        if !is_open && context.history.get_finished(&failure.order.nullifier).is_some() {
            return;
        }
        let account = context.accounts.find_account(&failure.client);
        context.log.append_change(LogRecord::FailureCopied(failure.clone()));
        let order = self.apply_final_failure(context, failure);
        match account {
            Some(account) if context.complete.is_some() => {
                context.log.run_after_sync(SyncAction::ReportFailure(account, order))
            }
            // A reader that starts once the gateway has caught up must find it, and a restart restores it again.
            _ => {
                context.failures.confirm_failure();
                if let Some(account) = account.filter(|_| is_open) {
                    context.emit_event(account, EventKind::Order(order.into()), None);
                }
            }
        }
    }

    /// Applies a [`LogRecord::FailureCopied`], and returns its unconfirmed entry in the log of failures.
    pub fn apply_final_failure(&mut self, context: &mut Context, failure: FinalFailure) -> FailedOrder {
        let FinalFailure { client, order, fingerprint } = failure;
        self.remove_order(context, &order.nullifier);
        let finished = Finished { fingerprint: Some(fingerprint), outcome: Outcome::Failed(order.failure) };
        context.history.insert_finished(&order.nullifier, finished, None);
        context.failures.push_order(&mut context.history, client, order)
    }
}
