//! Decides when a node that lags requests certified blocks, and from which peer.
//!
//! Peers' heights are unverified claims. A false claim costs one request, after which other peers are preferred.
//! Requests rotate among the peers, so one that serves slowly delays only its own turns.

use vireo_protocol::limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT};

use crate::node_set::{NodeIndex, NodeSet};

/// How long the certified height may stall below a peer's before catch-up replaces execution.
const STALL_TIMEOUT_MS: u64 = 250;
/// The lag behind a correct peer at which catch-up starts without a stall.
const MAX_LAG_BLOCKS: u64 = 16;
const RESPONSE_TIMEOUT_MS: u64 = 1_500;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct BlockRequest {
    pub peer: NodeIndex,
    pub request_id: u64,
    pub first_height: u64,
}

#[derive(Clone, Copy)]
enum State {
    Idle,
    AwaitingResponse { request: BlockRequest, timeout_at_ms: u64 },
    Verifying { peer: NodeIndex },
}

pub(crate) struct CatchUp {
    own_index: NodeIndex,
    state: State,
    next_request_id: u64,
    peer_heights: [u64; SETTLEMENT_NODE_COUNT],
    failure_counts: [u32; SETTLEMENT_NODE_COUNT],
    last_peer: NodeIndex,
    /// This node's height, and since when some peer has claimed a greater one.
    stall: Option<(u64, u64)>,
}

impl CatchUp {
    pub fn new(own_index: NodeIndex) -> Self {
        Self {
            own_index,
            state: State::Idle,
            next_request_id: 0,
            peer_heights: Default::default(),
            failure_counts: Default::default(),
            last_peer: own_index,
            stall: None,
        }
    }

    pub fn set_peer_height(&mut self, peer: NodeIndex, certified_height: u64) {
        self.peer_heights[peer] = certified_height;
    }

    /// Returns the greatest height that six peers claim, and so a correct one has certified.
    pub fn compute_committee_height(&self) -> u64 {
        let mut heights = self.peer_heights;
        *heights.select_nth_unstable(SETTLEMENT_NODE_COUNT - 1 - SETTLEMENT_FAULT_BOUND).1
    }

    /// Returns the request to send, if any, for a node whose certificates reach `height`.
    pub fn take_request(&mut self, now_ms: u64, height: u64) -> Option<BlockRequest> {
        match self.state {
            State::Idle => {}
            State::AwaitingResponse { request, timeout_at_ms } if now_ms >= timeout_at_ms => {
                self.record_failure(request.peer);
            }
            State::AwaitingResponse { .. } | State::Verifying { .. } => return None,
        }
        let sources = NodeSet::from_peers_of(self.own_index).iter_after(self.last_peer);
        let peer = sources
            .filter(|&peer| self.peer_heights[peer] > height)
            .min_by_key(|&peer| self.failure_counts[peer]);
        self.stall = peer.map(|_| self.stall.filter(|stall| stall.0 == height).unwrap_or((height, now_ms)));
        let (peer, (_, stalled_since_ms)) = peer.zip(self.stall)?;
        let leading_count =
            self.peer_heights.iter().filter(|&&claim| claim >= height + MAX_LAG_BLOCKS).count();
        if leading_count <= SETTLEMENT_FAULT_BOUND && now_ms < stalled_since_ms + STALL_TIMEOUT_MS {
            return None;
        }
        let request = BlockRequest { peer, request_id: self.next_request_id, first_height: height + 1 };
        self.next_request_id += 1;
        self.last_peer = peer;
        self.state = State::AwaitingResponse { request, timeout_at_ms: now_ms + RESPONSE_TIMEOUT_MS };
        Some(request)
    }

    /// Returns the request that a response answers. [`CatchUp::finish_request`] must then follow.
    pub fn accept_response(&mut self, peer: NodeIndex, request_id: u64) -> Option<BlockRequest> {
        let State::AwaitingResponse { request, .. } = self.state else { return None };
        ((request.peer, request.request_id) == (peer, request_id)).then(|| {
            self.state = State::Verifying { peer };
            request
        })
    }

    /// Ends the current request. `is_valid` is whether the response held at least one block, and only valid ones.
    pub fn finish_request(&mut self, is_valid: bool) {
        match self.state {
            State::Verifying { peer } if is_valid => {
                self.failure_counts[peer] = 0;
                self.state = State::Idle;
            }
            State::Verifying { peer } => self.record_failure(peer),
            State::Idle | State::AwaitingResponse { .. } => {}
        }
    }

    fn record_failure(&mut self, peer: NodeIndex) {
        self.failure_counts[peer] = self.failure_counts[peer].saturating_add(1);
        self.peer_heights[peer] = 0;
        self.state = State::Idle;
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        match self.state {
            State::Idle => self.stall.map(|(_, stalled_since_ms)| stalled_since_ms + STALL_TIMEOUT_MS),
            State::AwaitingResponse { timeout_at_ms, .. } => Some(timeout_at_ms),
            State::Verifying { .. } => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn send_no_request_while_the_own_height_advances() {
        let mut catch_up = CatchUp::new(0);
        for height in 0..20 {
            (1..16).for_each(|peer| catch_up.set_peer_height(peer, height + 1));
            assert_eq!(catch_up.take_request(height * (STALL_TIMEOUT_MS - 1), height), None);
        }
    }

    #[test]
    fn request_after_a_stall_behind_one_peer() {
        let mut catch_up = CatchUp::new(0);
        catch_up.set_peer_height(4, 6);
        assert_eq!(catch_up.take_request(1_000, 5), None);
        let deadline_ms = catch_up.get_next_deadline_ms().unwrap();
        let request = catch_up.take_request(deadline_ms, 5).unwrap();
        assert_eq!((request.peer, request.first_height), (4, 6));
        assert_eq!(catch_up.accept_response(5, request.request_id), None);
        assert_eq!(catch_up.accept_response(4, request.request_id + 1), None);
        assert_eq!(catch_up.accept_response(4, request.request_id), Some(request));
    }

    #[test]
    fn request_at_once_only_when_six_peers_lead() {
        let mut catch_up = CatchUp::new(0);
        (1..6).for_each(|peer| catch_up.set_peer_height(peer, u64::MAX));
        assert_eq!(catch_up.take_request(0, 0), None);
        catch_up.set_peer_height(6, MAX_LAG_BLOCKS);
        assert!(catch_up.take_request(0, 0).is_some());
    }

    #[test]
    fn prefer_other_peers_after_a_timeout_or_an_invalid_response() {
        let mut catch_up = CatchUp::new(0);
        (1..16).for_each(|peer| catch_up.set_peer_height(peer, if peer <= 2 { u64::MAX } else { 100 }));
        assert_eq!(catch_up.take_request(0, 0).unwrap().peer, 1);
        assert_eq!(catch_up.take_request(RESPONSE_TIMEOUT_MS - 1, 0), None);

        let request = catch_up.take_request(RESPONSE_TIMEOUT_MS, 0).unwrap();
        catch_up.accept_response(2, request.request_id).unwrap();
        catch_up.finish_request(false);
        (1..=2).for_each(|peer| catch_up.set_peer_height(peer, u64::MAX));
        assert_eq!(catch_up.take_request(RESPONSE_TIMEOUT_MS, 0).unwrap().peer, 3);
    }
}
