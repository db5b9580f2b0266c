//! Applies a cancellation and the kill switch to the orders that had reached the gateway's host, but not yet its log.
//!
//! Unlike [`crate::held_orders`], it serves callers that store nothing and may never repeat their call, so it keeps no
//! terms, and every entry ends by itself. See `journal/request-order.md`.

use std::collections::{BTreeMap, HashMap, VecDeque};

use crate::{
    accounts::AccountIndex,
    api::{ApiError, ErrorCode, MAX_ID_BYTES},
    context::check_id,
};

const MAX_ANNOUNCED_ORDERS: usize = 65_536;
/// How long after the catch-up an announced order is expected. It exceeds the clients' longest delay before a retry.
const SUBMISSION_TIMEOUT_MS: u64 = 5_000;
/// Exceeds the requests that one member can have in progress.
const MAX_UNMATCHED_CANCELLATIONS: usize = 4_096;

#[derive(Clone, Copy)]
pub(super) struct WaitingOrder {
    pub arrival_us: u64,
    pub is_cancelled: bool,
}

/// The orders of one account that arrived during its catch-up, by order id.
#[derive(Default)]
struct Announcements {
    orders: HashMap<String, WaitingOrder>,
    /// `None` until the account has caught up.
    end_ms: Option<u64>,
}

#[derive(Default)]
struct Stops {
    /// The latest time at which the kill switch is known to have been on.
    kill_switch_us: u64,
    /// The time and the order id of each cancellation that found no order, oldest first.
    cancellations: VecDeque<(u64, String)>,
}

#[derive(Default)]
pub(super) struct WaitingOrders {
    announcements: BTreeMap<AccountIndex, Announcements>,
    stops: BTreeMap<AccountIndex, Stops>,
}

impl WaitingOrders {
    /// Keeps the earliest arrival of an order of an account that is catching up.
    pub fn announce_order(
        &mut self,
        account: AccountIndex,
        order_id: String,
        arrival_us: u64,
    ) -> Result<(), ApiError> {
        check_id("order_id", &order_id)?;
        let order = self.get_order(account, &order_id, arrival_us);
        let orders = &mut self.announcements.entry(account).or_default().orders;
        if orders.len() >= MAX_ANNOUNCED_ORDERS && !orders.contains_key(&order_id) {
            let message = format!("{MAX_ANNOUNCED_ORDERS} orders of the member wait for the gateway's start");
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        orders.insert(order_id, order);
        Ok(())
    }

    pub fn is_announced(&self, account: AccountIndex, order_id: &str) -> bool {
        self.announcements.get(&account).is_some_and(|announced| announced.orders.contains_key(order_id))
    }

    /// Returns the first arrival of the order whose submission arrived at `arrival_us`, and whether it was stopped since.
    pub fn get_order(&self, account: AccountIndex, order_id: &str, arrival_us: u64) -> WaitingOrder {
        let announced = self.announcements.get(&account).and_then(|announced| announced.orders.get(order_id));
        let arrival_us = announced.map_or(arrival_us, |order| order.arrival_us.min(arrival_us));
        let is_stopped = self.stops.get(&account).is_some_and(|stops| {
            let mut later = stops.cancellations.iter().rev().take_while(|(time_us, _)| arrival_us < *time_us);
            arrival_us < stops.kill_switch_us || later.any(|(_, id)| id == order_id)
        });
        WaitingOrder {
            arrival_us,
            is_cancelled: is_stopped || announced.is_some_and(|order| order.is_cancelled),
        }
    }

    pub fn remove_order(&mut self, account: AccountIndex, order_id: &str) {
        self.announcements.get_mut(&account).map(|announced| announced.orders.remove(order_id));
    }

    /// Records the cancellation of an order that the log lacks.
    pub fn cancel_order(&mut self, account: AccountIndex, order_id: &str, time_us: u64) {
        let announced =
            self.announcements.get_mut(&account).and_then(|announced| announced.orders.get_mut(order_id));
        if let Some(order) = announced {
            order.is_cancelled = true;
        } else if order_id.len() <= MAX_ID_BYTES {
            let cancellations = &mut self.stops.entry(account).or_default().cancellations;
            if cancellations.len() == MAX_UNMATCHED_CANCELLATIONS {
                cancellations.pop_front();
            }
            cancellations.push_back((time_us, order_id.to_owned()));
        }
    }

    /// Records that the kill switch was on at `time_us`.
    pub fn record_kill_switch(&mut self, account: AccountIndex, time_us: u64) {
        let stops = self.stops.entry(account).or_default();
        stops.kill_switch_us = stops.kill_switch_us.max(time_us);
    }

    pub fn expire_announcements(&mut self, now_ms: u64, complete_account_count: usize) {
        self.announcements.retain(|account, announced| {
            *account >= complete_account_count
                || now_ms < *announced.end_ms.get_or_insert(now_ms + SUBMISSION_TIMEOUT_MS)
        });
    }
}
