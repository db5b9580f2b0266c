//! Tells a leader when a block would start or end a challenge window, so that no claim waits for a block interval.
//!
//! The ledger decides every deadline. A schedule that is incomplete, as it is after a restart, only costs that wait.

use std::collections::VecDeque;

use vireo_protocol::Header;

use super::Now;
use crate::chain::Ancestry;

pub(super) struct WindowSchedule {
    challenge_window_ms: u64,
    /// The certified heights whose windows no certified block has started, in ascending order.
    unstarted_heights: VecDeque<u64>,
    /// The ledger times at which the started windows end, in ascending order.
    deadlines_ms: VecDeque<u64>,
    certified_header: Header,
}

impl WindowSchedule {
    pub fn new(challenge_window_ms: u64) -> Self {
        Self {
            challenge_window_ms,
            unstarted_heights: VecDeque::new(),
            deadlines_ms: VecDeque::new(),
            certified_header: Header::default(),
        }
    }

    /// Records the certified `header`, whose block carries `certified_height`.
    pub fn record_block(&mut self, header: &Header, certified_height: u64, can_open_window: bool) {
        let (now_ms, heights) = (header.ledger_time_ms, &mut self.unstarted_heights);
        self.deadlines_ms.drain(..self.deadlines_ms.partition_point(|&deadline_ms| deadline_ms <= now_ms));
        let started_count = heights.partition_point(|&height| height <= certified_height);
        self.deadlines_ms.extend((started_count > 0).then_some(now_ms + self.challenge_window_ms));
        heights.drain(..started_count);
        heights.extend(can_open_window.then_some(header.height));
        self.certified_header = *header;
    }

    /// Returns the monotonic time from which a block with `ancestry` would start or end a window.
    pub fn get_next_block_ms(&self, now: Now, ancestry: &Ancestry) -> Option<u64> {
        if self.unstarted_heights.back().is_some_and(|&height| height > ancestry.parent_certified_height) {
            return Some(now.monotonic_ms);
        }
        self.list_end_times_ms(now, ancestry).next()
    }

    /// Returns the monotonic time, within `tolerance_ms` of `time_ms` and nearest to it, at which a window ends.
    pub fn find_nearest_end_ms(
        &self,
        now: Now,
        ancestry: &Ancestry,
        time_ms: u64,
        tolerance_ms: u64,
    ) -> Option<u64> {
        (self.list_end_times_ms(now, ancestry).take_while(|&end_ms| end_ms <= time_ms + tolerance_ms))
            .min_by_key(|end_ms| end_ms.abs_diff(time_ms))
            .filter(|end_ms| end_ms.abs_diff(time_ms) <= tolerance_ms)
    }

    /// Returns, in ascending order, the monotonic times at which the windows end that the parent leaves open.
    fn list_end_times_ms(&self, now: Now, ancestry: &Ancestry) -> impl Iterator<Item = u64> {
        let Header { wall_time_ms, ledger_time_ms, .. } = self.certified_header;
        (self.deadlines_ms.iter())
            .map(move |deadline_ms| wall_time_ms + (deadline_ms - ledger_time_ms))
            .filter(|&timestamp_ms| timestamp_ms > ancestry.parent_wall_time_ms)
            .map(move |timestamp_ms| (now.monotonic_ms + timestamp_ms).saturating_sub(now.wall_time_ms))
    }
}
