//! Decides when a node that lags requests certified blocks, and from which peer.
//!
//! Peers' heights are unverified claims. A false claim costs one request, after which other peers are preferred.
//! Requests rotate among the peers, so one that serves slowly delays only its own turns.

use vireo_protocol::{
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT},
    rpc::{ReadAttempt, ReadPacer},
};

use crate::node_set::{NodeIndex, NodeSet};

/// How long the certified height may stall below a peer's before catch-up replaces execution.
const STALL_TIMEOUT_MS: u64 = 250;
/// The lag behind a correct peer at which catch-up starts without a stall.
const MAX_LAG_BLOCKS: u64 = 16;
/// The least time after which another peer is asked. A later response is still accepted.
const RESPONSE_TIMEOUT_MS: u64 = 1_500;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct BlockRequest {
    pub peer: NodeIndex,
    pub request_id: u64,
    pub first_height: u64,
    pub attempt: ReadAttempt,
}

/// The state of the latest request to one peer.
#[derive(Clone, Copy)]
enum State {
    Idle,
    AwaitingResponse(BlockRequest),
    TimedOut(BlockRequest),
    Verifying { attempt: ReadAttempt, received_ms: u64 },
}

pub(crate) struct CatchUp {
    own_index: NodeIndex,
    states: [State; SETTLEMENT_NODE_COUNT],
    pacer: ReadPacer,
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
            states: [State::Idle; SETTLEMENT_NODE_COUNT],
            pacer: ReadPacer::new(RESPONSE_TIMEOUT_MS),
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
        if self.is_verifying() {
            return None;
        }
        if let State::AwaitingResponse(request) = self.states[self.last_peer] {
            if now_ms < request.attempt.get_deadline_ms() {
                return None;
            }
            self.states[request.peer] = State::TimedOut(request);
            self.pacer.record_timeout(&request.attempt);
            self.record_failure(request.peer);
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
        let attempt = self.pacer.start_attempt(now_ms, peer);
        let request =
            BlockRequest { peer, request_id: self.next_request_id, first_height: height + 1, attempt };
        self.next_request_id += 1;
        self.last_peer = peer;
        self.states[peer] = State::AwaitingResponse(request);
        Some(request)
    }

    /// Returns the request that a response answers. [`CatchUp::finish_request`] must then follow.
    pub fn accept_response(&mut self, now_ms: u64, peer: NodeIndex, request_id: u64) -> Option<BlockRequest> {
        let (State::AwaitingResponse(request) | State::TimedOut(request)) = self.states[peer] else {
            return None;
        };
        (request.request_id == request_id).then(|| {
            self.states[peer] = State::Verifying { attempt: request.attempt, received_ms: now_ms };
            request
        })
    }

    /// Ends the request to `peer`. `is_valid` is whether the response started with a valid block.
    pub fn finish_request(&mut self, peer: NodeIndex, is_valid: bool) {
        let State::Verifying { attempt, received_ms } = self.states[peer] else { return };
        self.states[peer] = State::Idle;
        if !is_valid {
            return self.record_failure(peer);
        }
        self.pacer.record_response(&attempt, received_ms);
        if received_ms < attempt.get_deadline_ms() {
            self.failure_counts[peer] = 0;
        }
    }

    fn is_verifying(&self) -> bool {
        self.states.iter().any(|state| matches!(state, State::Verifying { .. }))
    }

    fn record_failure(&mut self, peer: NodeIndex) {
        self.failure_counts[peer] = self.failure_counts[peer].saturating_add(1);
        self.peer_heights[peer] = 0;
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        match self.states[self.last_peer] {
            _ if self.is_verifying() => None,
            State::AwaitingResponse(request) => Some(request.attempt.get_deadline_ms()),
            _ => self.stall.map(|(_, stalled_since_ms)| stalled_since_ms + STALL_TIMEOUT_MS),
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
        assert_eq!(catch_up.accept_response(deadline_ms, 5, request.request_id), None);
        assert_eq!(catch_up.accept_response(deadline_ms, 4, request.request_id + 1), None);
        assert_eq!(catch_up.accept_response(deadline_ms, 4, request.request_id), Some(request));
    }

    #[test]
    fn request_at_once_only_when_six_peers_lead() {
        let mut catch_up = CatchUp::new(0);
        (1..6).for_each(|peer| catch_up.set_peer_height(peer, u64::MAX));
        assert_eq!(catch_up.take_request(0, 0), None);
        catch_up.set_peer_height(6, MAX_LAG_BLOCKS);
        assert!(catch_up.take_request(0, 0).is_some());
    }

    /// Returns the time to fetch `block_count` blocks over a link that all responses in transit share equally.
    fn measure_catch_up_ms(bytes_per_ms: u64, block_bytes: u64, block_count: u64) -> Option<u64> {
        const STEP_MS: u64 = 10;
        let (mut catch_up, mut height) = (CatchUp::new(0), 0);
        // Each has its request, its last height and its remaining bytes.
        let mut responses = Vec::<(BlockRequest, u64, u64)>::new();
        (0..3_600_000).step_by(STEP_MS as usize).find(|&now_ms| {
            // A peer's report of its height waits behind its response.
            (1..16)
                .filter(|&peer| responses.iter().all(|(request, ..)| request.peer != peer))
                .for_each(|peer| catch_up.set_peer_height(peer, block_count));
            if let Some(request) = catch_up.take_request(now_ms, height) {
                let count = (u64::from(request.attempt.page_bytes) / block_bytes).max(1);
                responses.push((request, height + count, count * block_bytes));
            }
            let share_bytes = STEP_MS * bytes_per_ms / responses.len().max(1) as u64;
            responses.retain_mut(|(request, last_height, remaining_bytes)| {
                *remaining_bytes = remaining_bytes.saturating_sub(share_bytes);
                if *remaining_bytes == 0
                    && catch_up.accept_response(now_ms, request.peer, request.request_id).is_some()
                {
                    catch_up.finish_request(request.peer, true);
                    height = height.max(*last_height);
                }
                *remaining_bytes > 0
            });
            height >= block_count
        })
    }

    #[test]
    fn catch_up_at_half_the_rate_of_a_slow_link_or_better() {
        const TOTAL_BYTES: u64 = 256 << 20;
        for (bytes_per_ms, block_bytes) in
            [(2_500, 32 << 10), (250, 32 << 10), (2_500, 4 << 20), (500, 2 << 20)]
        {
            let elapsed_ms = measure_catch_up_ms(bytes_per_ms, block_bytes, TOTAL_BYTES / block_bytes);
            assert!(
                elapsed_ms.is_some_and(|elapsed_ms| elapsed_ms < 2 * TOTAL_BYTES / bytes_per_ms),
                "elapsed_ms is {elapsed_ms:?} for bytes_per_ms {bytes_per_ms} and block_bytes {block_bytes}"
            );
        }
    }

    #[test]
    fn prefer_other_peers_after_a_timeout_or_an_invalid_response() {
        let mut catch_up = CatchUp::new(0);
        (1..16).for_each(|peer| catch_up.set_peer_height(peer, if peer <= 2 { u64::MAX } else { 100 }));
        assert_eq!(catch_up.take_request(0, 0).unwrap().peer, 1);
        assert_eq!(catch_up.take_request(RESPONSE_TIMEOUT_MS - 1, 0), None);

        let request = catch_up.take_request(RESPONSE_TIMEOUT_MS, 0).unwrap();
        catch_up.accept_response(RESPONSE_TIMEOUT_MS, 2, request.request_id).unwrap();
        catch_up.finish_request(2, false);
        (1..=2).for_each(|peer| catch_up.set_peer_height(peer, u64::MAX));
        assert_eq!(catch_up.take_request(RESPONSE_TIMEOUT_MS, 0).unwrap().peer, 3);
    }
}
