//! When each window ends, derived from the certified heights that the finalized blocks carry.

use std::collections::BTreeMap;

use vireo_protocol::Header;

#[derive(Default)]
pub struct Windows {
    /// The last height that opened a window, by its ledger time.
    opening_heights: BTreeMap<u64, u64>,
    /// The ledger time of each block that raised the certified height, by that height.
    start_times_ms: BTreeMap<u64, u64>,
}

impl Windows {
    pub fn open_window(&mut self, header: &Header) {
        self.opening_heights.insert(header.ledger_time_ms, header.height);
    }

    pub fn record_certified_height(&mut self, header: &Header, certified_height: u64) {
        if self.start_times_ms.range(certified_height..).next().is_none() {
            self.start_times_ms.insert(certified_height, header.ledger_time_ms);
        }
    }

    /// Returns the end of the window of `window_ms` whose event states `deadline_ms`, or `u64::MAX` until it starts.
    pub fn get_end_ms(&self, deadline_ms: u64, window_ms: u64) -> u64 {
        let start = self.start_times_ms.range(self.opening_heights[&(deadline_ms - window_ms)]..).next();
        start.map_or(u64::MAX, |(_, start_ms)| start_ms + window_ms)
    }
}
