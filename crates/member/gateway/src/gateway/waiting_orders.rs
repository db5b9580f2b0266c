//! Applies a cancellation and the kill switch to the orders that had reached the gateway's host, but were not yet accepted.
//!
//! Unlike [`crate::held_orders`], it serves callers that store nothing and may never repeat their call, so it keeps no
//! terms, and every entry ends by itself. See `journal/request-order.md`.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;

use super::request_history::RequestRecord;
use crate::{
    accounts::AccountIndex,
    api::{ApiError, ErrorCode, MAX_ID_BYTES},
    context::{Context, check_id},
};

const MAX_ANNOUNCED_ORDERS: usize = 65_536;
/// How long after the catch-up an announced order is expected. It exceeds the clients' longest delay before a retry.
const SUBMISSION_TIMEOUT_MS: u64 = 5_000;
/// Exceeds the requests that one member can have in progress.
const MAX_UNMATCHED_CANCELLATIONS: usize = 4_096;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct WaitingOrder {
    pub arrival_us: u64,
    pub is_cancelled: bool,
}

/// The orders of one account that arrived during a catch-up, by order id.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Announcements {
    orders: BTreeMap<String, WaitingOrder>,
    /// `None` until the account has caught up in this process.
    #[borsh(skip)]
    end_ms: Option<u64>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Stops {
    /// The latest time at which the kill switch is known to have been on.
    kill_switch_us: u64,
    /// The time and the order id of each cancellation that found no order, oldest first.
    cancellations: VecDeque<(u64, String)>,
}

/// A change of one account's part of [`WaitingOrders`].
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum OrderRecord {
    Announced(String, WaitingOrder),
    Submitted(String),
    AnnouncementsExpired,
    CancellationUnmatched(u64, String),
    KillSwitchWasOn(u64),
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct WaitingOrders {
    announcements: BTreeMap<PublicKey, Announcements>,
    stops: BTreeMap<PublicKey, Stops>,
}

impl WaitingOrders {
    pub fn apply_record(&mut self, key: PublicKey, record: OrderRecord) {
        match record {
            OrderRecord::Announced(order_id, order) => {
                self.announcements.entry(key).or_default().orders.insert(order_id, order);
            }
            OrderRecord::Submitted(order_id) => {
                self.announcements.get_mut(&key).map(|announced| announced.orders.remove(&order_id));
            }
            OrderRecord::AnnouncementsExpired => _ = self.announcements.remove(&key),
            OrderRecord::CancellationUnmatched(time_us, order_id) => {
                let cancellations = &mut self.stops.entry(key).or_default().cancellations;
                if cancellations.len() == MAX_UNMATCHED_CANCELLATIONS {
                    cancellations.pop_front();
                }
                cancellations.push_back((time_us, order_id));
            }
            OrderRecord::KillSwitchWasOn(time_us) => {
                let stops = self.stops.entry(key).or_default();
                stops.kill_switch_us = stops.kill_switch_us.max(time_us);
            }
        }
    }
}

impl Context {
    pub(super) fn save_order_record(&mut self, account: AccountIndex, record: OrderRecord) {
        self.save_request_record(RequestRecord::Order(self.accounts[account].keys.get_account(), record));
    }

    fn find_announcements(&self, account: AccountIndex) -> Option<&BTreeMap<String, WaitingOrder>> {
        Some(&self.requests.orders.announcements.get(&self.accounts[account].keys.get_account())?.orders)
    }

    pub(super) fn find_announced_order(&self, account: AccountIndex, order_id: &str) -> Option<WaitingOrder> {
        self.find_announcements(account)?.get(order_id).copied()
    }

    /// Keeps the earliest arrival of an order of an account that is catching up.
    pub(super) fn announce_order(
        &mut self,
        account: AccountIndex,
        order_id: String,
        arrival_us: u64,
    ) -> Result<(), ApiError> {
        check_id("order_id", &order_id)?;
        let (order, stored) = (
            self.get_waiting_order(account, &order_id, arrival_us),
            self.find_announced_order(account, &order_id),
        );
        if stored.is_none()
            && self.find_announcements(account).map_or(0, BTreeMap::len) >= MAX_ANNOUNCED_ORDERS
        {
            let message = format!("{MAX_ANNOUNCED_ORDERS} orders of the member wait for the gateway's start");
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        if stored != Some(order) {
            self.save_order_record(account, OrderRecord::Announced(order_id, order));
        }
        Ok(())
    }

    /// Returns the first arrival of the order whose submission arrived at `arrival_us`, and whether it was stopped since.
    pub(super) fn get_waiting_order(
        &self,
        account: AccountIndex,
        order_id: &str,
        arrival_us: u64,
    ) -> WaitingOrder {
        let announced = self.find_announced_order(account, order_id);
        let arrival_us = announced.map_or(arrival_us, |order| order.arrival_us.min(arrival_us));
        let stops = self.requests.orders.stops.get(&self.accounts[account].keys.get_account());
        let is_stopped = stops.is_some_and(|stops| {
            let mut later = stops.cancellations.iter().rev().take_while(|(time_us, _)| arrival_us < *time_us);
            arrival_us < stops.kill_switch_us || later.any(|(_, id)| id == order_id)
        });
        WaitingOrder {
            arrival_us,
            is_cancelled: is_stopped || announced.is_some_and(|order| order.is_cancelled),
        }
    }

    pub(super) fn remove_waiting_order(&mut self, account: AccountIndex, order_id: &str) {
        if self.find_announced_order(account, order_id).is_some() {
            self.save_order_record(account, OrderRecord::Submitted(order_id.to_owned()));
        }
    }

    /// Records the cancellation of an order that the gateway has not accepted.
    pub(super) fn cancel_waiting_order(&mut self, account: AccountIndex, order_id: &str, time_us: u64) {
        let record = match self.find_announced_order(account, order_id) {
            Some(order @ WaitingOrder { is_cancelled: false, .. }) => {
                OrderRecord::Announced(order_id.to_owned(), WaitingOrder { is_cancelled: true, ..order })
            }
            None if order_id.len() <= MAX_ID_BYTES => {
                OrderRecord::CancellationUnmatched(time_us, order_id.to_owned())
            }
            _ => return,
        };
        self.save_order_record(account, record);
    }

    pub(super) fn expire_announcements(&mut self) {
        let announcements = self.requests.orders.announcements.iter_mut();
        let expired_accounts = Vec::from_iter(announcements.filter_map(|(key, announced)| {
            let account =
                self.accounts.find_account(key).filter(|index| *index < self.complete_account_count)?;
            (self.now_ms >= *announced.end_ms.get_or_insert(self.now_ms + SUBMISSION_TIMEOUT_MS))
                .then_some(account)
        }));
        for account in expired_accounts {
            self.save_order_record(account, OrderRecord::AnnouncementsExpired);
        }
    }
}
