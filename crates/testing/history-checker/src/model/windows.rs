//! When each window started. Under rules 2 that is in the first block that carries its own block's certificate.

use std::collections::BTreeMap;

use vireo_protocol::{BlockWindows, StateKey, StateValue};

use super::LedgerModel;
use crate::report::require;

/// Each row of the state tree with its slot, by the ledger time at which its windows opened.
pub(super) type WindowRows = BTreeMap<u64, (u32, BlockWindows)>;

impl LedgerModel<'_> {
    /// Records that the current block opens a window.
    pub(super) fn open_window(&mut self) {
        let (height, now_ms) = (self.header.height, self.header.ledger_time_ms);
        let current = self.windows.get(&now_ms).copied();
        if !self.rules.has_certified_windows() || current.is_some_and(|(_, row)| row.height == height) {
            return;
        }
        let slot = current.map_or_else(|| self.allocate_slot(), |(slot, _)| slot);
        let row = BlockWindows { height, opened_at_ms: now_ms, started_at_ms: None };
        self.windows.insert(now_ms, (slot, row));
        self.changes.push((StateKey::Windows(slot), StateValue::Windows(row)));
    }

    fn allocate_slot(&mut self) -> u32 {
        let (parameters, now_ms) = (&self.context.configuration.parameters, self.header.ledger_time_ms);
        let window_ms = parameters.challenge_window_ms.max(parameters.response_window_ms);
        let has_ended = |start_ms: u64| now_ms >= start_ms.saturating_add(window_ms);
        let row_count = self.windows.len() as u32;
        let ended =
            self.windows.first_entry().filter(|entry| entry.get().1.started_at_ms.is_some_and(has_ended));
        ended.map_or(row_count, |entry| entry.remove().0)
    }

    pub(super) fn start_windows(&mut self, certified_height: u64) {
        let (context, height, now_ms) = (self.context, self.header.height, self.header.ledger_time_ms);
        require!(
            context,
            P4,
            certified_height < height,
            "the block at height {height} carries certified_height {certified_height}"
        );
        let unstarted = self.windows.values_mut().rev().take_while(|(_, row)| row.started_at_ms.is_none());
        for (slot, row) in unstarted.filter(|(_, row)| row.height <= certified_height) {
            let (delay_ms, opening_height) = (now_ms.saturating_sub(row.opened_at_ms), row.height);
            let is_bounded = delay_ms <= context.configuration.parameters.get_max_window_delay_ms();
            require!(
                context,
                P5,
                is_bounded,
                "the windows of height {opening_height} started {delay_ms} ms after it"
            );
            row.started_at_ms = Some(now_ms);
            self.changes.push((StateKey::Windows(*slot), StateValue::Windows(*row)));
        }
    }

    /// Returns the end of the window whose event states `challenge_deadline_ms`, or `u64::MAX` until it starts.
    pub(super) fn get_challenge_end_ms(&self, challenge_deadline_ms: u64) -> u64 {
        self.get_end_ms(challenge_deadline_ms, self.context.configuration.parameters.challenge_window_ms)
    }

    /// Returns the end of the window whose event states `response_deadline_ms`, or `u64::MAX` until it starts.
    pub(super) fn get_response_end_ms(&self, response_deadline_ms: u64) -> u64 {
        self.get_end_ms(response_deadline_ms, self.context.configuration.parameters.response_window_ms)
    }

    fn get_end_ms(&self, deadline_ms: u64, window_ms: u64) -> u64 {
        self.windows.get(&deadline_ms.saturating_sub(window_ms)).map_or(deadline_ms, |(_, row)| {
            row.started_at_ms.map_or(u64::MAX, |start_ms| start_ms.saturating_add(window_ms))
        })
    }
}
