//! Selects the settlement node that a coordinator asks first for clients' notes: the nearest one that has not failed.
//!
//! While lookups are slow, all nodes occasionally get an empty query, and the first to answer it is preferred.

use rand::RngExt;
use vireo_protocol::limits::SETTLEMENT_NODE_COUNT;

const MAX_LATENCY_MS: u64 = 100;
/// After a lookup of this latency, another node may be nearer.
const DISTANT_LATENCY_MS: u64 = 10;
const PROBE_INTERVAL_MS: u64 = 5_000;
/// A node that was late or wrong wins no probe for this long, however fast it answers.
const EXCLUSION_MS: u64 = 60_000;

pub(crate) struct NoteSource {
    preferred_index: usize,
    /// The duration of the last lookup.
    latency_ms: u64,
    excluded_until_ms: [u64; SETTLEMENT_NODE_COUNT],
    next_probe_ms: u64,
    /// The request id of a probe without an answer.
    probe_id: Option<u64>,
}

impl NoteSource {
    pub fn new(rng: &mut impl RngExt) -> Self {
        Self {
            preferred_index: rng.random_range(0..SETTLEMENT_NODE_COUNT),
            latency_ms: 0,
            excluded_until_ms: Default::default(),
            next_probe_ms: 0,
            probe_id: None,
        }
    }

    pub fn get_preferred_index(&self) -> usize {
        self.preferred_index
    }

    pub fn get_latency_ms(&self) -> u64 {
        self.latency_ms
    }

    pub fn record_latency(&mut self, latency_ms: u64) {
        self.latency_ms = latency_ms.min(MAX_LATENCY_MS);
    }

    /// Prefers `node_index`, which has overtaken or contradicted `failed_index`.
    pub fn replace_node(&mut self, now_ms: u64, failed_index: usize, node_index: usize) {
        if failed_index != node_index {
            self.excluded_until_ms[failed_index] = now_ms + EXCLUSION_MS;
        }
        (self.preferred_index, self.probe_id) = (node_index, None);
    }

    /// Returns whether to send a probe with `request_id` to all nodes now.
    pub fn start_due_probe(&mut self, now_ms: u64, request_id: u64) -> bool {
        let is_due = self.latency_ms >= DISTANT_LATENCY_MS && now_ms >= self.next_probe_ms;
        if is_due {
            (self.next_probe_ms, self.probe_id) = (now_ms + PROBE_INTERVAL_MS, Some(request_id));
        }
        is_due
    }

    pub fn record_answer(&mut self, now_ms: u64, node_index: usize, request_id: u64) {
        if self.probe_id == Some(request_id) && now_ms >= self.excluded_until_ms[node_index] {
            (self.preferred_index, self.probe_id) = (node_index, None);
        }
    }
}
