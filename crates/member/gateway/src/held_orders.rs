//! The orders that a front end holds while the gateway catches up or is overloaded, so that any API can cancel them.

use std::collections::HashMap;

use vireo_crypto::PublicKey;

use crate::{
    accounts::AccountIndex,
    api::{ApiError, ErrorCode, NewOrder},
    context::Context,
    log::LogRecord,
};

/// A FIX session has no more open orders.
const MAX_HELD_ORDERS: usize = 65_536;

/// Which call has submitted an order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SubmissionKind {
    New,
    Resumed,
    Cancelled,
}

struct HeldOrder {
    order: NewOrder,
    is_cancelled: bool,
    /// Whether its cancellation has found that the gateway refuses the order.
    is_refused: bool,
    /// Whether a call has turned the kill switch off since, which this disk may not have known to be on.
    precedes_kill_switch_end: bool,
    /// Whether the front end has the order from its log, which may be an older copy.
    is_resumed: bool,
}

/// Those of one member, by order id. The front end stores them, and announces them again after a restart.
#[derive(Default)]
pub(crate) struct HeldOrders {
    orders: HashMap<String, HeldOrder>,
    /// Whether the kill switch has been on since this disk's previous process, here or on a later disk.
    pub has_kill_switch_been_on: bool,
}

impl HeldOrders {
    pub fn add_order(&mut self, order: NewOrder) -> Result<(), ApiError> {
        if self.orders.len() >= MAX_HELD_ORDERS {
            return Err(ApiError::new(ErrorCode::Overloaded, format!("{MAX_HELD_ORDERS} orders are held")));
        }
        self.orders.entry(order.order_id.clone()).or_insert(HeldOrder {
            order,
            is_cancelled: false,
            is_refused: false,
            precedes_kill_switch_end: false,
            is_resumed: false,
        });
        Ok(())
    }

    /// Returns whether the order is held, and its submission can be expected to succeed.
    pub fn expects_order(&self, order_id: &str) -> bool {
        self.orders.get(order_id).is_some_and(|held| !held.is_refused)
    }

    /// Like [`Self::expects_order`], for an order that this process has received.
    pub fn expects_new_order(&self, order_id: &str) -> bool {
        self.orders.get(order_id).is_some_and(|held| !held.is_refused && !held.is_resumed)
    }

    pub fn mark_resumed(&mut self, order_id: &str) {
        if let Some(held) = self.orders.get_mut(order_id) {
            held.is_resumed = true;
        }
    }

    pub fn record_refusal(&mut self, order_id: &str) {
        if let Some(held) = self.orders.get_mut(order_id) {
            held.is_refused = true;
        }
    }

    /// Returns the order, if it is held.
    pub fn cancel_order(&mut self, order_id: &str) -> Option<NewOrder> {
        let held = self.orders.get_mut(order_id)?;
        held.is_cancelled = true;
        Some(held.order.clone())
    }

    pub fn cancel_all_orders(&mut self) {
        self.orders.values_mut().for_each(|held| held.is_cancelled = true);
    }

    pub fn mark_kill_switch_end(&mut self) {
        self.orders.values_mut().for_each(|held| held.precedes_kill_switch_end = true);
    }

    /// Cancels the orders from before [`Self::mark_kill_switch_end`], since a later disk had the kill switch on.
    pub fn cancel_marked_orders(&mut self) {
        self.orders.values_mut().for_each(|held| held.is_cancelled |= held.precedes_kill_switch_end);
    }

    /// Returns whether the order was held and cancelled.
    pub fn remove_order(&mut self, order_id: &str) -> bool {
        self.orders.remove(order_id).is_some_and(|held| held.is_cancelled)
    }
}

/// A front end may also have orders that it has not announced: during its sync, its recovery, or after a crash.
impl Context {
    /// Cancels the account's held orders, and logs that its kill switch is on at `unix_ms`.
    pub fn record_kill_switch_use(&mut self, account: AccountIndex, unix_ms: u64) {
        let key = self.accounts[account].keys.get_account();
        let held_orders = &mut self.accounts[account].held_orders;
        held_orders.cancel_all_orders();
        held_orders.has_kill_switch_been_on = true;
        // Until the gateway has caught up, `unix_ms` may be from a host clock that is behind the earlier process's.
        let earlier_times_ms = (held_orders.orders.values().filter_map(|held| held.order.received_unix_ms))
            .chain(self.log.kill_switch_end_times_ms.get(&key).copied());
        let latest_ms = earlier_times_ms.max().filter(|_| self.complete.is_none());
        self.save_kill_switch_end(key, unix_ms.max(latest_ms.map_or(0, |time_ms| time_ms.saturating_add(1))));
    }

    pub fn save_kill_switch_end(&mut self, key: PublicKey, end_ms: u64) {
        self.log.kill_switch_end_times_ms.insert(key, end_ms);
        self.log.append_change(LogRecord::KillSwitchEnded(key, end_ms));
    }

    /// Returns whether the kill switch has been on since a front end received `order`. A stale one has the time 0.
    ///
    /// A resumed order precedes all that this process has seen, whatever the clocks show. For another order, an end after
    /// `unix_ms` is from before a step of the clock, and must not stop the orders until then.
    pub fn has_kill_switch_missed(
        &self,
        account: AccountIndex,
        order: &NewOrder,
        kind: SubmissionKind,
        unix_ms: u64,
    ) -> bool {
        let (account, is_resumed) = (&self.accounts[account], kind == SubmissionKind::Resumed);
        let end_ms = self.log.kill_switch_end_times_ms.get(&account.keys.get_account());
        (is_resumed && account.held_orders.has_kill_switch_been_on)
            || order.received_unix_ms.zip(end_ms).is_some_and(|(received_ms, &end_ms)| {
                (1..end_ms).contains(&received_ms) && (is_resumed || end_ms <= unix_ms)
            })
    }
}
