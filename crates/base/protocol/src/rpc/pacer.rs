//! Adapts the size and the timeout of a reader's requests to its link.
//!
//! A reader cannot tell a silent node from a response that is still arriving. So it asks another node after a timeout,
//! but for a smaller page, and still accepts the first response. The timeout grows only once six nodes, and so a correct
//! one, have answered late: faulty nodes cannot raise it. Nor does a halt, since only requests that follow a late response count.

use super::Query;
use crate::limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT};

const MIN_PAGE_BYTES: u32 = 64 << 10;
const MAX_PAGE_BYTES: u32 = 4 << 20;
/// The approximate size of a trade's record with its path.
const RECORD_BYTES: u32 = 1 << 10;
/// The factor by which a timeout shrinks a page, and the most by which a response grows it.
const PAGE_SCALE_FACTOR: u32 = 4;

/// What [`ReadPacer`] needs to know of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadAttempt {
    pub node_index: usize,
    pub page_bytes: u32,
    pub sent_ms: u64,
    pub timeout_ms: u64,
}

impl ReadAttempt {
    pub fn get_deadline_ms(&self) -> u64 {
        self.sent_ms + self.timeout_ms
    }

    pub fn count_page_records(&self) -> u32 {
        self.page_bytes / RECORD_BYTES
    }

    /// Returns a query for the prefix of the result of `query` that fits the page.
    pub fn limit_query(&self, mut query: Query) -> Query {
        match &mut query {
            Query::Records { max_record_count, .. } => {
                *max_record_count = self.count_page_records().min(*max_record_count);
            }
            &mut Query::Blocks { first_height } => {
                return Query::BlockPage { first_height, max_bytes: self.page_bytes };
            }
            _ => {}
        }
        query
    }
}

pub struct ReadPacer {
    min_timeout_ms: u64,
    page_bytes: u32,
    /// The latency of each node's last response, since any node last answered within `min_timeout_ms`.
    latencies_ms: [u64; SETTLEMENT_NODE_COUNT],
    /// The arrival of the first late response in that time. An earlier request may have waited for a halt to end.
    late_since_ms: Option<u64>,
}

impl ReadPacer {
    pub fn new(min_timeout_ms: u64) -> Self {
        Self {
            min_timeout_ms,
            page_bytes: MAX_PAGE_BYTES,
            latencies_ms: Default::default(),
            late_since_ms: None,
        }
    }

    pub fn compute_timeout_ms(&self) -> u64 {
        let mut latencies_ms = self.latencies_ms;
        latencies_ms.sort_unstable();
        self.min_timeout_ms.max(2 * latencies_ms[SETTLEMENT_NODE_COUNT - 1 - SETTLEMENT_FAULT_BOUND])
    }

    pub fn start_attempt(&self, now_ms: u64, node_index: usize) -> ReadAttempt {
        ReadAttempt {
            node_index,
            page_bytes: self.page_bytes,
            sent_ms: now_ms,
            timeout_ms: self.compute_timeout_ms(),
        }
    }

    pub fn record_timeout(&mut self, attempt: &ReadAttempt) {
        self.page_bytes = (attempt.page_bytes / PAGE_SCALE_FACTOR).clamp(MIN_PAGE_BYTES, self.page_bytes);
    }

    /// Records a valid response that arrived at `received_ms`.
    pub fn record_response(&mut self, attempt: &ReadAttempt, received_ms: u64) {
        let latency_ms = received_ms.saturating_sub(attempt.sent_ms).max(1);
        if latency_ms < self.min_timeout_ms {
            (self.latencies_ms, self.late_since_ms) = Default::default();
        } else if attempt.sent_ms >= *self.late_since_ms.get_or_insert(received_ms) {
            self.latencies_ms[attempt.node_index] = latency_ms;
        }
        if latency_ms < attempt.timeout_ms {
            // The next page should take three quarters of the timeout. It always grows a little, since the latency
            // may not depend on the size.
            let page_bytes = u64::from(attempt.page_bytes);
            let next_bytes = (page_bytes * attempt.timeout_ms * 3 / 4 / latency_ms)
                .clamp(page_bytes + page_bytes / 16, page_bytes * u64::from(PAGE_SCALE_FACTOR));
            self.page_bytes = (next_bytes as u32).clamp(self.page_bytes, MAX_PAGE_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn raise_the_timeout_only_while_six_nodes_answer_late() {
        let mut pacer = ReadPacer::new(700);
        pacer.record_response(&pacer.start_attempt(0, 0), 5_000);
        for node_index in 0..=SETTLEMENT_FAULT_BOUND {
            assert_eq!(pacer.compute_timeout_ms(), 700);
            pacer.record_response(&pacer.start_attempt(5_000, node_index), 10_000);
        }
        assert_eq!(pacer.compute_timeout_ms(), 10_000);
        pacer.record_response(&pacer.start_attempt(0, 15), 699);
        assert_eq!(pacer.compute_timeout_ms(), 700);
    }

    #[test]
    fn keep_the_timeout_when_a_halt_ends() {
        let mut pacer = ReadPacer::new(700);
        for node_index in 0..SETTLEMENT_NODE_COUNT {
            pacer.record_response(&pacer.start_attempt(700 * node_index as u64, node_index), 15_000);
        }
        assert_eq!(pacer.compute_timeout_ms(), 700);
    }

    #[test]
    fn restore_the_page_size_within_three_fast_responses() {
        let mut pacer = ReadPacer::new(700);
        (0..10).for_each(|node_index| pacer.record_timeout(&pacer.start_attempt(0, node_index)));
        assert_eq!(pacer.page_bytes, MIN_PAGE_BYTES);
        (0..3).for_each(|node_index| pacer.record_response(&pacer.start_attempt(0, node_index), 100));
        assert_eq!(pacer.page_bytes, MAX_PAGE_BYTES);
    }
}
