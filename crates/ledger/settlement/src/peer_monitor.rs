//! Measures how far each peer trails the quorum, so that no work waits for a slow one.
//!
//! A peer's *lag* is the time from this node's certificate of a height until the peer reports that height. Reports are
//! unverified, so a faulty peer can appear prompt. That gains it only the turns that it has anyway.

use std::collections::VecDeque;

use vireo_protocol::limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM};

use crate::{
    node_set::{NodeIndex, NodeSet},
    stage_timer::MeanDuration,
};

/// A longer lag counts as this, so a peer that has recovered is prompt again within about 12 blocks.
const MAX_LAG_MS: u64 = 1_000;
const RETAINED_HEIGHT_COUNT: usize = 32;

#[derive(Clone, Copy, Default)]
struct Peer {
    last_message_at_ms: u64,
    executed_height: u64,
    mean_lag: MeanDuration,
}

pub(crate) struct PeerMonitor {
    own_index: NodeIndex,
    peers: [Peer; SETTLEMENT_NODE_COUNT],
    /// Ascending pairs of a height, and the time at which this node assembled its certificate.
    certificate_times: VecDeque<(u64, u64)>,
}

impl PeerMonitor {
    pub fn new(own_index: NodeIndex) -> Self {
        Self { own_index, peers: Default::default(), certificate_times: VecDeque::new() }
    }

    pub fn record_certificate(&mut self, now_ms: u64, height: u64) {
        if self.certificate_times.len() == RETAINED_HEIGHT_COUNT {
            self.certificate_times.pop_front();
        }
        self.certificate_times.push_back((height, now_ms));
        self.peers[self.own_index].executed_height = height;
    }

    pub fn record_message(&mut self, now_ms: u64, peer: NodeIndex) {
        self.peers[peer].last_message_at_ms = now_ms;
    }

    pub fn record_height(&mut self, now_ms: u64, peer: NodeIndex, executed_height: u64) {
        if executed_height > self.peers[peer].executed_height {
            let lag_ms = self.find_lag_start_ms(peer).map_or(0, |start_ms| now_ms - start_ms);
            self.peers[peer].mean_lag.add_sample(lag_ms.min(MAX_LAG_MS));
        }
        self.peers[peer].executed_height = executed_height;
    }

    /// Returns the time of the first certificate whose height `peer` has not reported.
    fn find_lag_start_ms(&self, peer: NodeIndex) -> Option<u64> {
        let index =
            self.certificate_times.partition_point(|&(height, _)| height <= self.peers[peer].executed_height);
        self.certificate_times.get(index).map(|&(_, time_ms)| time_ms)
    }

    /// Returns when `peer` becomes slow, unless it reports a new height.
    pub fn find_lag_deadline_ms(&self, peer: NodeIndex, max_lag_ms: u64) -> Option<u64> {
        self.find_lag_start_ms(peer).map(|start_ms| start_ms + 2 * max_lag_ms)
    }

    /// Returns the slowest five peers, at most, whose mean lag has reached `max_lag_ms`, or whose current lag twice that.
    pub fn list_slow_peers(&self, now_ms: u64, max_lag_ms: u64) -> NodeSet {
        let mut lags: [_; SETTLEMENT_NODE_COUNT] = std::array::from_fn(|peer| {
            let current_lag_ms = self.find_lag_start_ms(peer).map_or(0, |start_ms| now_ms - start_ms);
            (self.peers[peer].mean_lag.get_ms().max(current_lag_ms / 2), peer)
        });
        lags.sort_unstable();
        let mut slow_peers = NodeSet::default();
        (lags.into_iter().rev().take(SETTLEMENT_FAULT_BOUND))
            .filter(|&(lag_ms, _)| lag_ms >= max_lag_ms)
            .for_each(|(_, peer)| slow_peers.insert(peer));
        slow_peers
    }

    /// Returns the peers, at most five, after whose last message the rest of a quorum has sent messages for over `timeout_ms`.
    pub fn list_silent_peers(&self, timeout_ms: u64) -> NodeSet {
        let mut times_ms = self.peers.map(|peer| peer.last_message_at_ms);
        let quorum_ms = *times_ms.select_nth_unstable(SETTLEMENT_NODE_COUNT - (SETTLEMENT_QUORUM - 1)).1;
        NodeSet::from_peers_of(self.own_index)
            .filter(|peer| self.peers[peer].last_message_at_ms + timeout_ms < quorum_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_MEAN_LAG_MS: u64 = 30;

    /// Certifies one of `heights` each second, and returns the slow peers after the last.
    fn run_blocks(
        monitor: &mut PeerMonitor,
        heights: std::ops::Range<u64>,
        get_lag_ms: impl Fn(NodeIndex) -> u64,
    ) -> Vec<NodeIndex> {
        for height in heights.clone() {
            monitor.record_certificate(height * 1_000, height);
            (1..16).for_each(|peer| monitor.record_height(height * 1_000 + get_lag_ms(peer), peer, height));
        }
        monitor.list_slow_peers(heights.end * 1_000, MAX_MEAN_LAG_MS).iter_after(0).collect()
    }

    #[test]
    fn list_at_most_five_slow_peers_until_they_recover() {
        let mut monitor = PeerMonitor::new(0);
        assert_eq!(run_blocks(&mut monitor, 1..2, |peer| if peer == 3 { 300 } else { 20 }), [3]);
        assert_eq!(run_blocks(&mut monitor, 2..20, |peer| 50 * peer as u64), [11, 12, 13, 14, 15]);
        assert!(run_blocks(&mut monitor, 20..32, |_| 0).is_empty());
    }

    #[test]
    fn list_a_peer_that_stops_reporting() {
        let mut monitor = PeerMonitor::new(0);
        monitor.record_certificate(100, 1);
        (2..16).for_each(|peer| monitor.record_height(100, peer, 1));
        let deadline_ms = monitor.find_lag_deadline_ms(1, MAX_MEAN_LAG_MS).unwrap();
        let count_slow_peers = |now_ms| monitor.list_slow_peers(now_ms, MAX_MEAN_LAG_MS).len();
        assert_eq!([deadline_ms - 1, deadline_ms].map(count_slow_peers), [0, 1]);
    }
}
