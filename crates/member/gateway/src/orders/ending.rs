//! Ends orders without a trade: provisionally at first, and finally once no disk can trade them.

use vireo_protocol::Nullifier;

use super::{
    Orders, Phase,
    lifetime::{RESTART_MARGIN_MS, get_max_lease_duration_ms},
};
use crate::{
    accounts::AccountIndex,
    api::{Failure, OrderState},
    context::{Context, SyncAction},
    finished::{Finished, Outcome},
    identity::compute_fingerprint,
    storage::LogRecord,
};

impl Orders {
    /// Stops an open order's attempts and reports a provisional failure, unless it has failed already.
    pub fn fail_order(&mut self, context: &mut Context, nullifier: Nullifier, failure: Failure) {
        let Some(order) = self.orders.get_mut(&nullifier).filter(|order| order.stored.failure.is_none())
        else {
            return;
        };
        order.report_state(context, nullifier, OrderState::Failed { failure, is_final: false });
        context.log.append_change(LogRecord::OrderFailed(nullifier, failure));
        let is_revoked = matches!(failure, Failure::Cancelled | Failure::Expired)
            && self.schedule_revocation(context, nullifier);
        if !is_revoked {
            self.set_phase(context, nullifier, Phase::Failed);
        }
        if context.complete.is_none() {
            return self.record_undated_failure(nullifier, failure);
        }
        self.record_failure(nullifier, failure);
        self.date_failure(context, nullifier);
    }

    fn record_undated_failure(&mut self, nullifier: Nullifier, failure: Failure) {
        self.orders.entry(nullifier).and_modify(|order| order.stored.lifetime.mark_undated());
        self.record_failure(nullifier, failure);
    }

    /// Moves the end of a newly failed order's lease, from which its tag derives, past every failure that a reader can
    /// have seen. An older disk holds a lease that may have ended long ago.
    fn date_failure(&mut self, context: &mut Context, nullifier: Nullifier) {
        let lifetime = self.orders[&nullifier].stored.lifetime;
        let start_ms =
            self.min_failure_time_ms.unwrap_or(0).saturating_sub(get_max_lease_duration_ms(&context.market));
        let passed_ms = start_ms.max(context.complete.map_or(0, |complete| complete.ledger_time_ms));
        if lifetime.lease_end_ms <= passed_ms || lifetime.is_undated() {
            let lease_end_ms = lifetime.lease_end_ms.max(passed_ms + 1);
            self.restore_lease(&nullifier, lease_end_ms);
            context.log.append_change(LogRecord::LeaseRenewed { nullifier, lease_end_ms });
        }
    }

    /// Applies a [`LogRecord::OrderFailed`].
    pub fn record_failure(&mut self, nullifier: Nullifier, failure: Failure) {
        self.replace_phase(nullifier, Phase::Failed);
        let Some(order) = self.orders.get_mut(&nullifier) else { return };
        (order.stored.failure, order.state) =
            (Some(failure), OrderState::Failed { failure, is_final: false });
        self.has_undated_failures |= order.stored.lifetime.is_undated();
        self.failed_orders.insert((order.stored.lifetime.lease_end_ms, nullifier));
    }

    /// Applies a [`LogRecord::Restored`]. An earlier attempt can still trade.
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
        let min_time_ms = *self.min_failure_time_ms.get_or_insert(
            context.estimate_ledger_time_ms()
                + get_max_lease_duration_ms(&context.market)
                + RESTART_MARGIN_MS,
        );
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

    pub(super) fn finish_order(&mut self, context: &mut Context, nullifier: Nullifier, failure: Failure) {
        let Some((account, stored)) = self.remove_order(context, &nullifier) else { return };
        let finished = Finished {
            fingerprint: Some(compute_fingerprint(&stored.order)),
            outcome: Outcome::Failed(failure),
        };
        context.finished.insert(&nullifier, finished);
        context.log.append_change(LogRecord::Finished(nullifier, finished));
        let order = context.failures.push_failure(stored, nullifier, failure);
        context.log.run_after_sync(SyncAction::ReportFailure(account, order));
    }
}
