//! What the core remembers in order to tell whether a request preceded a change. See `journal/request-order.md`.
//!
//! All of it is logged, and its times are on the *log's clock*. Each entry has a reading of that clock, and a process continues
//! the last reading from the instant at which its own replica received the entry. The clock can lose time between two processes,
//! but never gains any, so no request looks later than a change that followed it. No Unix time is involved.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;

use super::{
    control_order::{Change, Control, ControlOrder},
    waiting_orders::{OrderRecord, WaitingOrders},
};
use crate::{
    accounts::AccountIndex,
    api::{Arrival, Setting},
    context::Context,
    log::LogRecord,
};

/// Converts the times of a process's arrival clock to the log's clock.
#[derive(Clone, Copy)]
pub(crate) struct LogClock {
    /// The log's last reading.
    pub stored_us: u64,
    /// On the arrival clock: no earlier than that reading.
    pub receipt_us: u64,
    /// On the arrival clock: the start of the core.
    pub start_us: u64,
}

impl LogClock {
    pub const NEW: Self =
        Self { stored_us: Arrival::ORIGIN_US, receipt_us: Arrival::ORIGIN_US, start_us: Arrival::ORIGIN_US };

    pub fn convert_time_us(self, arrival_us: u64) -> u64 {
        self.stored_us.saturating_add(arrival_us).saturating_sub(self.receipt_us)
    }

    pub fn get_start_us(self) -> u64 {
        self.convert_time_us(self.start_us)
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum RequestRecord {
    ControlsChanged(PublicKey, Vec<Control>, Change),
    /// Any control may have changed until this time, on a disk that is lost.
    ChangesLost(u64),
    Order(PublicKey, OrderRecord),
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct RequestHistory {
    pub(super) controls: ControlOrder,
    pub(super) orders: WaitingOrders,
}

impl RequestHistory {
    pub fn apply_record(&mut self, record: RequestRecord) {
        match record {
            RequestRecord::ControlsChanged(key, controls, change) => {
                self.controls.record_change(key, controls, change)
            }
            RequestRecord::ChangesLost(end_us) => self.controls.lost_changes_end_us = end_us,
            RequestRecord::Order(key, record) => self.orders.apply_record(key, record),
        }
    }
}

impl Context {
    pub(super) fn save_request_record(&mut self, record: RequestRecord) {
        self.log.append_change(LogRecord::Request(record.clone()));
        self.requests.apply_record(record);
    }

    /// Stops the orders from before the start, since a later disk has had the kill switch on. If it `was_on_at_start`, that
    /// includes the orders until an "off" that this disk has taken.
    pub fn mark_missed_kill_switch(&mut self, account: AccountIndex, was_on_at_start: bool) {
        let key = self.accounts[account].keys.get_account();
        let off_us =
            self.requests.controls.get_arrival_us(&key, Setting::KillSwitch).filter(|_| was_on_at_start);
        let end_us = self.log_clock.get_start_us().max(off_us.unwrap_or(0));
        self.save_order_record(account, OrderRecord::KillSwitchWasOn(end_us));
    }

    /// Makes each change of a control from before the start a conflict, since a copy has shown that a later disk existed.
    pub fn mark_lost_changes(&mut self) {
        self.save_request_record(RequestRecord::ChangesLost(self.log_clock.get_start_us()));
    }
}
