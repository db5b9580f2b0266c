//! When an order ends, and when its failure is final. See `journal/order-deadlines.md`.
//!
//! A gateway cannot tell its latest disk from an older copy, so it continues a stored order only if that order's
//! stored lease has not ended. It renews the lease while the order is open, and reports a failure as final only after
//! the leases of all copies have ended, so no copy can trade a finally failed order.

use vireo_market::{
    Market,
    timing::{
        ATTEMPT_MARGIN_MS, DEFAULT_LEASE_MARGIN_MS, LEASE_RENEWAL_INTERVAL_MS, MAX_LEASE_MARGIN_MS,
        MIN_LEASE_AGE_MS, MIN_SETTLEMENT_MS, RESTART_MARGIN_MS, compute_time_budget_ms,
    },
};
use vireo_protocol::{Header, Nullifier};

use super::{Orders, block_rate::BlockRate, history::MIN_FAILED_MATCHES, order_state::Phase};
use crate::{
    api::{Failure, MAX_LIFETIME_MS, NewOrder, get_max_lease_duration_ms},
    clock::MAX_DRIFT_MS,
    context::{Context, SyncAction},
    copies::EXCLUSIVE_DURATION_MS,
    log::{Lifetime, LogRecord, StoredOrder},
};

const _: () = assert!(EXCLUSIVE_DURATION_MS + ATTEMPT_MARGIN_MS <= MAX_LEASE_MARGIN_MS);
/// The deadline of an order that was accepted while no block arrived. The ledger was then either halted or running
/// out of the gateway's reach, and only a later block tells which.
const UNKNOWN_DEADLINE_MS: u64 = u64::MAX;

impl NewOrder {
    /// Returns `lifetime_ms` or its default, which is enough for a trade despite one dishonest dealer.
    pub fn get_lifetime_ms(&self, market: &Market) -> u64 {
        let default_ms = compute_time_budget_ms(market.quote_timeout_ms, MIN_FAILED_MATCHES as u64);
        self.lifetime_ms.unwrap_or(default_ms.min(MAX_LIFETIME_MS))
    }

    /// Also the age since its `received_unix_ms` at which a new order expires without an attempt.
    pub fn get_lease_duration_ms(&self, market: &Market) -> u64 {
        market.quote_timeout_ms + self.lifetime_ms.map_or(DEFAULT_LEASE_MARGIN_MS, |_| MAX_LEASE_MARGIN_MS)
    }
}

/// The bounds on the attempts that this process signs for an order.
#[derive(Clone, Copy, Default)]
pub(super) struct AttemptBounds {
    /// On ledger time.
    max_expiry_ms: u64,
    /// On the local clock.
    pub stop_ms: u64,
}

impl Lifetime {
    /// Starts the lifetime of a valid `order` that is accepted now.
    ///
    /// `is_held` means that a front end of this process has received the order, and has had no answer to it yet.
    /// `waited_ms` is the age of an order without a `received_unix_ms`.
    pub(super) fn start(
        context: &Context,
        block_rate: &BlockRate,
        order: &NewOrder,
        is_held: bool,
        waited_ms: u64,
    ) -> (Self, AttemptBounds) {
        let lifetime_ms = order.get_lifetime_ms(&context.market);
        let unix_ms = context.get_receipt_time_ms();
        let age_ms =
            order.received_unix_ms.map_or(waited_ms, |received_ms| unix_ms.saturating_sub(received_ms));
        // A front end's log is one more disk that may hold a finally failed order.
        let lease_age_ms = if is_held || order.received_unix_ms.is_none() { 0 } else { age_ms };
        let lease_ms = (order.get_lease_duration_ms(&context.market).saturating_sub(lease_age_ms))
            .min(lifetime_ms.saturating_sub(age_ms));
        let remaining_ms = if lease_ms == 0 { 0 } else { lifetime_ms - age_ms };
        let ledger_time_ms = context.estimate_ledger_time_ms();
        // The estimate assumes a halt when no block arrives, but the gateway may only be disconnected.
        let is_time_known = block_rate.compute_max_ledger_time_ms(context.now_ms) <= ledger_time_ms;
        let lifetime = Self {
            deadline_ms: if is_time_known { ledger_time_ms + remaining_ms } else { UNKNOWN_DEADLINE_MS },
            wall_deadline_ms: context.get_wall_time_ms() + remaining_ms,
            lease_end_ms: ledger_time_ms + lease_ms,
        };
        (
            lifetime,
            AttemptBounds { max_expiry_ms: lifetime.deadline_ms, stop_ms: context.now_ms + remaining_ms },
        )
    }

    pub(super) fn get_deadline_ms(&self) -> Option<u64> {
        (self.deadline_ms != UNKNOWN_DEADLINE_MS).then_some(self.deadline_ms)
    }

    /// Marks an order that has failed while the ledger time was unknown. It needs no wall deadline any more.
    pub(super) fn mark_undated(&mut self) {
        self.wall_deadline_ms = u64::MAX;
    }

    pub(super) fn is_undated(&self) -> bool {
        self.wall_deadline_ms == u64::MAX
    }

    /// Returns the bounds of an order that an earlier process stored. `header` is the latest.
    ///
    /// The lease is renewable only if no earlier process can have seen its end, and so reported a final failure.
    pub(super) fn resume(&self, context: &Context, header: &Header) -> AttemptBounds {
        let is_renewable = header.ledger_time_ms + RESTART_MARGIN_MS < self.lease_end_ms;
        let max_expiry_ms = if is_renewable { self.deadline_ms } else { self.lease_end_ms };
        let remaining_ms = (max_expiry_ms.saturating_sub(header.ledger_time_ms))
            .min(self.wall_deadline_ms.saturating_sub(context.get_wall_time_ms()));
        AttemptBounds { max_expiry_ms, stop_ms: context.now_ms + remaining_ms }
    }
}

impl AttemptBounds {
    /// Returns the expiry of an attempt that starts now, or `None` if too little time remains for an auction.
    pub fn compute_expiry_ms(&self, context: &Context) -> Option<u64> {
        let ledger_time_ms = context.estimate_ledger_time_ms();
        let duration_ms = (context.get_attempt_lifetime_ms())
            .min(self.stop_ms.saturating_sub(context.now_ms))
            .min(self.max_expiry_ms.saturating_sub(ledger_time_ms));
        (duration_ms >= context.market.quote_timeout_ms + MIN_SETTLEMENT_MS)
            .then_some(ledger_time_ms + duration_ms)
    }

    /// Returns the end of a lease that starts now, which is never before [`Self::compute_expiry_ms`].
    pub fn compute_lease_end_ms(&self, context: &Context, order: &NewOrder) -> u64 {
        let remaining_ms = self.stop_ms.saturating_sub(context.now_ms);
        let duration_ms = order.get_lease_duration_ms(&context.market).min(remaining_ms);
        self.max_expiry_ms.min(context.estimate_ledger_time_ms() + duration_ms)
    }
}

impl Orders {
    /// Expires the open orders if another process can have reported final failures whose copies are lost.
    ///
    /// A process reports none within a lease duration of ledger time after its start, and a halt stops that time. The
    /// latest header can be old, so the check repeats until it shows which side of that bound the ledger is on.
    fn check_lost_copies(&mut self, context: &mut Context) {
        let Some(since_ms) = context.copies.failures.copies_lost_since_ms else { return };
        let bound_ms = since_ms + get_max_lease_duration_ms(&context.market) - RESTART_MARGIN_MS;
        if context.ledger.get_header().is_some_and(|header| header.ledger_time_ms >= bound_ms) {
            tracing::warn!(
                "expiring the open orders, since another process may have reported their failures"
            );
            for nullifier in self.list_nullifiers(|order| order.stored.failure.is_none()) {
                self.fail_order(context, nullifier, Failure::Expired);
            }
        } else if self.block_rate.compute_max_ledger_time_ms(context.now_ms) >= bound_ms {
            return;
        }
        context.copies.failures.copies_lost_since_ms = None;
    }

    /// Renews the leases of the orders that have not failed, so that a waiting order survives a restart too. Also
    /// sets each unknown deadline, once a block from after the order's acceptance has arrived.
    pub(super) fn renew_leases(&mut self, context: &mut Context) {
        self.check_lost_copies(context);
        let ledger_time_ms = context.estimate_ledger_time_ms();
        if ledger_time_ms < self.next_renewal_ms || !context.copies.failures.is_exclusive(context.now_ms) {
            return;
        }
        self.next_renewal_ms = ledger_time_ms + LEASE_RENEWAL_INTERVAL_MS;
        for (&nullifier, order) in self.orders.iter_mut().filter(|(_, order)| order.stored.failure.is_none())
        {
            let StoredOrder { order: terms, lifetime, .. } = &mut order.stored;
            if lifetime.get_deadline_ms().is_none()
                && order.is_synced
                && !matches!(order.progress.phase, Phase::Restored)
                && let Some(header) = context.ledger.get_header()
                // A header that is ahead of the clock is from before a step back.
                && header.wall_time_ms <= context.get_wall_time_ms() + MAX_DRIFT_MS
                && header.wall_time_ms + terms.get_lifetime_ms(&context.market) >= lifetime.wall_deadline_ms
            {
                // Both times are the header's own, since it can be an old one that came with a backlog of records.
                let remaining_ms = lifetime.wall_deadline_ms.saturating_sub(header.wall_time_ms);
                let deadline_ms = lifetime.lease_end_ms.max(header.ledger_time_ms + remaining_ms);
                order.bounds.max_expiry_ms = order.bounds.max_expiry_ms.min(deadline_ms);
                (lifetime.deadline_ms, order.is_synced) = (deadline_ms, false);
                context.log.append_change(LogRecord::DeadlineSet { nullifier, deadline_ms });
                context.log.run_after_sync(SyncAction::ConfirmOrder(nullifier));
            }
            let lease_end_ms = order.bounds.compute_lease_end_ms(context, terms);
            let max_due_end_ms =
                ledger_time_ms + terms.get_lease_duration_ms(&context.market) - MIN_LEASE_AGE_MS;
            if lifetime.lease_end_ms < lease_end_ms.min(max_due_end_ms) {
                lifetime.lease_end_ms = lease_end_ms;
                context.log.append_change(LogRecord::LeaseRenewed { nullifier, lease_end_ms });
                context.log.request_sync();
            }
        }
    }

    /// Logs a step of the wall clock, so that a restart finds the same remaining lifetimes as this process.
    pub fn handle_clock_step(&mut self, context: &mut Context, delta_ms: i64) {
        tracing::warn!(delta_ms, "the settlement nodes' clocks have stepped");
        self.shift_wall_deadlines(delta_ms);
        context.log.append_change(LogRecord::ClockStepped { delta_ms });
        context.log.request_sync();
    }

    /// Applies a [`LogRecord::ClockStepped`].
    pub fn shift_wall_deadlines(&mut self, delta_ms: i64) {
        for order in self.orders.values_mut().filter(|order| order.stored.failure.is_none()) {
            let deadline_ms = &mut order.stored.lifetime.wall_deadline_ms;
            *deadline_ms = deadline_ms.saturating_add_signed(delta_ms);
        }
    }

    /// Applies a [`LogRecord::DeadlineSet`].
    pub fn restore_deadline(&mut self, nullifier: Nullifier, deadline_ms: u64) {
        self.orders.entry(nullifier).and_modify(|order| order.stored.lifetime.deadline_ms = deadline_ms);
    }

    /// Applies a [`LogRecord::LeaseRenewed`].
    pub fn restore_lease(&mut self, nullifier: &Nullifier, lease_end_ms: u64) {
        let Some(order) = self.orders.get_mut(nullifier) else { return };
        let lifetime = &mut order.stored.lifetime;
        if self.failed_orders.remove(&(lifetime.lease_end_ms, *nullifier)) {
            self.failed_orders.insert((lease_end_ms, *nullifier));
            lifetime.wall_deadline_ms = 0;
        }
        lifetime.lease_end_ms = lease_end_ms;
    }
}
