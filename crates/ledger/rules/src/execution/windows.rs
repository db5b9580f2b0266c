//! When each block's windows started: an index of the state tree's [`BlockWindows`]. See `journal/claim-windows.md`.
//!
//! A window without a row runs from the block that opened it. Either rules 1 opened it, or it has ended.

use std::collections::VecDeque;

use vireo_protocol::{BlockWindows, Header, Parameters, StateKey, StateValue};

type Entry = (StateKey, StateValue);

#[derive(Clone, Copy, Debug)]
struct Row {
    slot: u32,
    windows: BlockWindows,
}

impl Row {
    fn has_ended(&self, window_ms: u64, now_ms: u64) -> bool {
        self.windows.started_at_ms.is_some_and(|started_at_ms| started_at_ms + window_ms <= now_ms)
    }

    fn to_entry(self) -> Entry {
        (StateKey::Windows(self.slot), StateValue::Windows(self.windows))
    }
}

#[derive(Clone, Debug)]
pub(super) struct WindowTable {
    /// In ascending order of height and of both times. The rows that have not started are last.
    rows: VecDeque<Row>,
}

impl WindowTable {
    pub fn new(entries: &[Entry]) -> Self {
        let read_row = |entry: &Entry| match *entry {
            (StateKey::Windows(slot), StateValue::Windows(windows)) => Some(Row { slot, windows }),
            _ => None,
        };
        let mut rows: Vec<_> = entries.iter().filter_map(read_row).collect();
        rows.sort_unstable_by_key(|row| row.windows.height);
        Self { rows: rows.into() }
    }

    pub fn get_row_count(&self) -> usize {
        self.rows.len()
    }

    pub fn find_first_unstarted(&self) -> Option<BlockWindows> {
        self.rows.get(self.count_started()).map(|row| row.windows)
    }

    /// Returns the earliest deadline, as events state it, whose window of `window_ms` has not ended at `now_ms`.
    pub fn find_min_open_deadline_ms(&self, window_ms: u64, now_ms: u64) -> u64 {
        let first_open = self.rows.get(self.rows.partition_point(|row| row.has_ended(window_ms, now_ms)));
        first_open.map_or(u64::MAX, |row| row.windows.opened_at_ms + window_ms).min(now_ms + 1)
    }

    /// Adds the windows of the block of `header`, and returns the entry that the state tree must take.
    pub fn open_windows(&mut self, header: &Header, parameters: &Parameters) -> Entry {
        let (height, now_ms) = (header.height, header.ledger_time_ms);
        let window_ms = parameters.challenge_window_ms.max(parameters.response_window_ms);
        let replaced = (self.rows.pop_back_if(|row| row.windows.opened_at_ms == now_ms))
            .or_else(|| self.rows.pop_front_if(|row| row.has_ended(window_ms, now_ms)));
        let row = Row {
            slot: replaced.map_or(self.rows.len() as u32, |row| row.slot),
            windows: BlockWindows { height, opened_at_ms: now_ms, started_at_ms: None },
        };
        self.rows.push_back(row);
        row.to_entry()
    }

    /// Starts the windows up to `certified_height` at `now_ms`, and returns the entries that the state tree must take.
    pub fn start_windows(&mut self, certified_height: u64, now_ms: u64) -> Vec<Entry> {
        let start_row = |row: &mut Row| {
            row.windows.started_at_ms = Some(now_ms);
            row.to_entry()
        };
        let unstarted = self.rows.range_mut(self.count_started()..);
        unstarted.take_while(|row| row.windows.height <= certified_height).map(start_row).collect()
    }

    fn count_started(&self) -> usize {
        self.rows.partition_point(|row| row.windows.started_at_ms.is_some())
    }
}
