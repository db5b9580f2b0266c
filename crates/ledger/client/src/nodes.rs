//! Chooses the settlement node for a read, avoiding those that are silent or recently failed, and finds a near one for polls.

use rand::{Rng, seq::IteratorRandom};
use vireo_protocol::limits::{SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM};

/// How long a node is avoided after a timeout, a refusal or an invalid answer.
const AVOID_MS: u64 = 5_000;
/// A smaller difference between two response times is noise, and not distance.
const MIN_RESPONSE_GAIN_MS: u64 = 10;

#[derive(Default)]
pub(crate) struct NodeSelector {
    avoided_until_ms: [u64; SETTLEMENT_NODE_COUNT],
    /// Whether each node has sent anything since its last timeout or disconnection.
    is_responsive: [bool; SETTLEMENT_NODE_COUNT],
    /// Each node's shortest time to answer an audit since its last failure.
    min_response_times_ms: [Option<u64>; SETTLEMENT_NODE_COUNT],
    /// The index of the node that answered the latest audit and its response time, until [`Self::select_nearer_node`].
    latest_audit: Option<(usize, u64)>,
}

impl NodeSelector {
    pub fn record_failure(&mut self, now_ms: u64, node_index: usize) {
        self.avoided_until_ms[node_index] = now_ms + AVOID_MS;
        self.min_response_times_ms[node_index] = None;
        self.latest_audit.take_if(|(index, _)| *index == node_index);
    }

    pub fn record_silence(&mut self, now_ms: u64, node_index: usize) {
        self.record_failure(now_ms, node_index);
        self.is_responsive[node_index] = false;
    }

    pub fn record_response(&mut self, node_index: usize) {
        self.is_responsive[node_index] = true;
    }

    pub fn record_audit(&mut self, node_index: usize, response_time_ms: u64) {
        let min_ms = self.min_response_times_ms[node_index].get_or_insert(response_time_ms);
        *min_ms = response_time_ms.min(*min_ms);
        self.latest_audit = Some((node_index, response_time_ms));
    }

    /// Returns the node of the latest audit if it answered sooner than `polled_index` ever has, and else `polled_index`.
    ///
    /// Audits go to random nodes, so a near node that withholds records regains the poll only by chance.
    pub fn select_nearer_node(&mut self, polled_index: usize) -> usize {
        let polled_ms = self.min_response_times_ms[polled_index].unwrap_or(u64::MAX);
        (self.latest_audit.take())
            .filter(|&(_, response_time_ms)| response_time_ms + MIN_RESPONSE_GAIN_MS <= polled_ms)
            .map_or(polled_index, |(index, _)| index)
    }

    pub fn is_responsive(&self, node_index: usize) -> bool {
        self.is_responsive[node_index]
    }

    /// Returns a random node among those not avoided, or else the one whose failure is oldest.
    ///
    /// It omits the silent nodes while the others are a quorum, and so include six correct nodes.
    pub fn select_node(&self, now_ms: u64, rng: &mut impl Rng) -> usize {
        self.select_other_node(now_ms, None, rng)
    }

    /// Like [`Self::select_node`], among the nodes other than `excluded_index`.
    pub fn select_other_node(&self, now_ms: u64, excluded_index: Option<usize>, rng: &mut impl Rng) -> usize {
        let has_quorum =
            self.is_responsive.iter().filter(|is_responsive| **is_responsive).count() >= SETTLEMENT_QUORUM;
        let indexes = (0..SETTLEMENT_NODE_COUNT)
            .filter(|&index| Some(index) != excluded_index && (self.is_responsive[index] || !has_quorum));
        let threshold_ms =
            indexes.clone().map(|index| self.avoided_until_ms[index]).fold(u64::MAX, u64::min).max(now_ms);
        let candidates = indexes.filter(|&index| self.avoided_until_ms[index] <= threshold_ms);
        candidates.choose(rng).expect("the minimum is a candidate")
    }
}
