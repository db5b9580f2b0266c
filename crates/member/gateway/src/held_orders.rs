//! The orders that a front end holds while the gateway catches up or is overloaded, so that any API can cancel them.

use std::collections::HashMap;

use crate::{
    accounts::AccountIndex,
    api::{ApiError, ErrorCode, NewOrder},
    context::Context,
    storage::LogRecord,
};

/// A FIX session has no more open orders.
const MAX_HELD_ORDERS: usize = 65_536;

struct HeldOrder {
    order: NewOrder,
    is_cancelled: bool,
    /// Whether its cancellation has found that the gateway refuses the order.
    is_refused: bool,
}

/// Those of one member, by order id. The front end stores them, and announces them again after a restart.
#[derive(Default)]
pub(crate) struct HeldOrders(HashMap<String, HeldOrder>);

impl HeldOrders {
    pub fn add_order(&mut self, order: NewOrder) -> Result<(), ApiError> {
        if self.0.len() >= MAX_HELD_ORDERS {
            return Err(ApiError::new(ErrorCode::Overloaded, format!("{MAX_HELD_ORDERS} orders are held")));
        }
        self.0.entry(order.order_id.clone()).or_insert(HeldOrder {
            order,
            is_cancelled: false,
            is_refused: false,
        });
        Ok(())
    }

    /// Returns whether the order is held, and its submission can be expected to succeed.
    pub fn expects_order(&self, order_id: &str) -> bool {
        self.0.get(order_id).is_some_and(|held| !held.is_refused)
    }

    pub fn record_refusal(&mut self, order_id: &str) {
        if let Some(held) = self.0.get_mut(order_id) {
            held.is_refused = true;
        }
    }

    /// Returns the order, if it is held.
    pub fn cancel_order(&mut self, order_id: &str) -> Option<NewOrder> {
        let held = self.0.get_mut(order_id)?;
        held.is_cancelled = true;
        Some(held.order.clone())
    }

    pub fn cancel_all_orders(&mut self) {
        self.0.values_mut().for_each(|held| held.is_cancelled = true);
    }

    /// Returns whether the order was held and cancelled.
    pub fn remove_order(&mut self, order_id: &str) -> bool {
        self.0.remove(order_id).is_some_and(|held| held.is_cancelled)
    }
}

/// A front end may also have orders that it has not announced: during its sync, its recovery, or after a crash.
impl Context {
    pub fn record_kill_switch_end(&mut self, account: AccountIndex, end_ms: u64) {
        let key = self.accounts[account].keys.get_account();
        self.log.kill_switch_end_times_ms.insert(key, end_ms);
        self.log.append_change(LogRecord::KillSwitchEnded(key, end_ms));
    }

    /// Returns whether the kill switch has been on since a front end received `order`. A stale one has the time 0.
    ///
    /// An end after `unix_ms` is from before a step of the clock, and must not stop the orders until then.
    pub fn has_kill_switch_missed(&self, account: AccountIndex, order: &NewOrder, unix_ms: u64) -> bool {
        let end_ms = self.log.kill_switch_end_times_ms.get(&self.accounts[account].keys.get_account());
        order
            .received_unix_ms
            .zip(end_ms)
            .is_some_and(|(received_ms, &end_ms)| (1..end_ms).contains(&received_ms) && end_ms <= unix_ms)
    }
}
