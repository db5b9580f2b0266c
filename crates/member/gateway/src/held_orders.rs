//! The orders that a front end holds while the gateway catches up or is overloaded, so that any API can cancel them.

use std::collections::HashMap;

use crate::api::{ApiError, ErrorCode, NewOrder};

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
