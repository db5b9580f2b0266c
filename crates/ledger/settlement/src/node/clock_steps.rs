//! Ignores a step of the system clock until a quorum's system clocks agree with it.
//!
//! Meanwhile the node stamps and checks blocks by its earlier time, continued on the monotonic clock. Peers only choose
//! between two of the node's own readings, so the most that a liar can do is to make a step take effect at once.

use parking_lot::Mutex;
use tokio::time::Instant;
use vireo_protocol::limits::{SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM};
use vireo_runtime::{SystemClock, WallClock};

use crate::{MAX_CLOCK_SKEW_MS, NodeIndex, PeerMessage};

const REQUEST_INTERVAL_MS: u64 = 200;

/// An offset is a Unix time minus this node's monotonic time.
#[derive(Default)]
struct State {
    adopted_offset_ms: i64,
    /// Those that peers have reported since the step.
    peer_offsets_ms: [Option<i64>; SETTLEMENT_NODE_COUNT],
    /// `None` unless a step is being ignored.
    request_at_ms: Option<u64>,
}

impl State {
    /// Returns what to add to the system clock, whose offset is `offset_ms`.
    fn update_correction_ms(&mut self, offset_ms: i64) -> i64 {
        let step_ms = offset_ms.saturating_sub(self.adopted_offset_ms);
        let agreeing_peers = self.peer_offsets_ms.iter().flatten().filter(|peer_offset_ms| {
            peer_offset_ms.abs_diff(offset_ms) < peer_offset_ms.abs_diff(self.adopted_offset_ms)
        });
        if step_ms.unsigned_abs() <= MAX_CLOCK_SKEW_MS || agreeing_peers.count() + 1 >= SETTLEMENT_QUORUM {
            if self.request_at_ms.is_some() {
                tracing::info!(step_ms, "following the system clock again");
            }
            *self = Self { adopted_offset_ms: offset_ms, ..Self::default() };
            return 0;
        }
        if self.request_at_ms.is_none() {
            tracing::warn!(step_ms, "the system clock has stepped; ignoring that until a quorum agrees");
            self.request_at_ms = Some(0);
        }
        step_ms.saturating_neg()
    }
}

pub(super) struct ClockStepFilter {
    started_at: Instant,
    state: Mutex<State>,
}

impl ClockStepFilter {
    pub fn start() -> Self {
        let filter = Self { started_at: Instant::now(), state: Mutex::default() };
        filter.state.lock().adopted_offset_ms = filter.compute_offset_ms(SystemClock.get_unix_time_ms());
        filter
    }

    fn get_monotonic_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }

    fn compute_offset_ms(&self, unix_time_ms: u64) -> i64 {
        unix_time_ms.checked_signed_diff(self.get_monotonic_ms()).unwrap_or(i64::MAX)
    }

    /// Returns the time of `clock` without the ignored step. A skew that a test injects into `clock` is not filtered.
    pub fn read_time_ms(&self, clock: &dyn WallClock) -> u64 {
        let offset_ms = self.compute_offset_ms(SystemClock.get_unix_time_ms());
        clock.get_unix_time_ms().saturating_add_signed(self.state.lock().update_correction_ms(offset_ms))
    }

    /// Returns the request to send to every peer, if one is due.
    pub fn take_request(&self) -> Option<PeerMessage> {
        let mut state = self.state.lock();
        let request_at_ms =
            state.request_at_ms.as_mut().filter(|time_ms| **time_ms <= self.get_monotonic_ms())?;
        *request_at_ms = self.get_monotonic_ms() + REQUEST_INTERVAL_MS;
        Some(PeerMessage::GetSystemTime)
    }

    pub fn create_response(&self) -> PeerMessage {
        PeerMessage::SystemTime { unix_time_ms: SystemClock.get_unix_time_ms() }
    }

    pub fn record_response(&self, peer: NodeIndex, unix_time_ms: u64) {
        self.state.lock().peer_offsets_ms[peer] = Some(self.compute_offset_ms(unix_time_ms));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adopt_a_large_step_only_together_with_a_quorum() {
        for (step_ms, agreeing_count, expected_correction_ms) in [
            (500, 0, 0),
            (501, 0, -501),
            (15_000, 9, -15_000),
            (15_000, 10, 0),
            (-15_000, 9, 15_000),
            (-15_000, 10, 0),
        ] {
            let peer_offsets_ms =
                std::array::from_fn(|peer| Some(if peer < agreeing_count { step_ms } else { 0 }));
            let mut state = State { peer_offsets_ms, ..State::default() };
            assert_eq!(state.update_correction_ms(step_ms), expected_correction_ms);
        }
    }
}
