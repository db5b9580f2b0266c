//! Finds the first event of an account that follows its member's first Logon.
//!
//! That is the end of the stream if the core reports it at once. A gateway that is catching up, or that restarts first,
//! reports a later end, so the stream is then searched by the times of its blocks.

use std::ops::Range;

use vireo_gateway::api::TradeUpdates;

use crate::codec::UtcTimestamp;

/// No trade that starts after a Logon reaches the ledger within this time.
const PROMPT_REPLY_MS: u64 = 20;

pub(super) struct SessionStart {
    pub logon_time: UtcTimestamp,
    /// The events before this range precede the Logon, and those after it follow the Logon.
    range: Option<Range<u64>>,
    /// The first sequence of the next page. One past the end gives an empty page with the event count.
    pub probe_sequence: u64,
}

impl SessionStart {
    pub fn new(logon_time: UtcTimestamp) -> Self {
        Self { logon_time, range: None, probe_sequence: u64::MAX }
    }

    /// Takes the page from `probe_sequence`, and returns the session's first sequence once it is known.
    pub fn handle_page(&mut self, now: UtcTimestamp, page: &TradeUpdates) -> Option<u64> {
        let range = match self.range.clone() {
            None if now.0.abs_diff(self.logon_time.0) <= PROMPT_REPLY_MS => return Some(page.event_count),
            None => 0..page.event_count,
            Some(Range { start, end }) => {
                let trades = page.updates.iter().map(|update| (update.sequence, update.wall_time_ms));
                let payments = page.payments.iter().map(|update| (update.sequence, update.wall_time_ms));
                let sets = page.obligations.iter().map(|update| (update.sequence, update.wall_time_ms));
                let (earlier, later): (Vec<_>, Vec<_>) = trades
                    .chain(payments)
                    .chain(sets)
                    .partition(|(_, time_ms)| *time_ms <= self.logon_time.0);
                match earlier.iter().max() {
                    Some((sequence, _)) if later.is_empty() => sequence + 1..end,
                    Some((sequence, _)) => return Some(end.min(sequence + 1)),
                    // Splits and withheld records have no time.
                    None if later.is_empty() && page.next_sequence < end => {
                        self.probe_sequence = page.next_sequence;
                        return None;
                    }
                    None => start..start.midpoint(end),
                }
            }
        };
        self.probe_sequence = range.start.midpoint(range.end);
        let range = self.range.insert(range);
        range.is_empty().then_some(range.end)
    }
}
