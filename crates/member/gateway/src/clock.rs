//! The gateway's wall clock: the settlement nodes' Unix time, which also runs during a halt. See `journal/gateway-clock.md`.
//!
//! The clock is an offset from the monotonic time. Each node's answer to a probe bounds that node's offset from both sides, so
//! a delayed answer only gives wider bounds. The clock moves only as far as the sixth latest of those bounds require.

use vireo_crypto::PublicKey;
use vireo_protocol::{
    Configuration,
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM},
    wire::Outbox,
};
use vireo_runtime::{RegisterRequest, TimeProbe};

use crate::context::Context;

const PROBE_INTERVAL_MS: u64 = 1_000;
/// Applies to the nodes that have not answered, until a quorum has.
const FIRST_PROBE_INTERVAL_MS: u64 = 100;
/// An older sample may be from before a step.
const MAX_SAMPLE_AGE_MS: u64 = 5_000;
/// A correction of up to this size is drift, or the skew between correct nodes.
pub(crate) const MAX_DRIFT_MS: u64 = 1_000;

/// Bounds on a Unix time minus the monotonic time.
#[derive(Clone, Copy)]
struct Offset {
    min_ms: i64,
    max_ms: i64,
}

#[derive(Clone, Copy)]
struct Sample {
    offset: Offset,
    sent_ms: u64,
    received_ms: u64,
}

pub(crate) struct WallClock {
    /// Returns the host's Unix time, given the current monotonic time.
    pub host_clock: Option<fn(u64) -> u64>,
    /// Tells this process's probes from those of an earlier one, whose monotonic time had another origin.
    nonce: u64,
    samples: [Option<Sample>; SETTLEMENT_NODE_COUNT],
    /// `None` until a quorum has answered.
    offset: Option<Offset>,
    next_probe_ms: u64,
}

fn subtract_times(unix_time_ms: u64, monotonic_ms: u64) -> i64 {
    unix_time_ms.checked_signed_diff(monotonic_ms).unwrap_or(i64::MAX)
}

/// Returns a value that at least one correct node has reached, and that at least one has not passed.
fn select_sixth_latest(mut offsets_ms: [i64; SETTLEMENT_NODE_COUNT]) -> i64 {
    offsets_ms.sort_unstable();
    offsets_ms[SETTLEMENT_NODE_COUNT - 1 - SETTLEMENT_FAULT_BOUND]
}

impl WallClock {
    pub fn new(nonce: u64) -> Self {
        Self { host_clock: None, nonce, samples: Default::default(), offset: None, next_probe_ms: 0 }
    }

    /// Returns the Unix time at the monotonic time `now_ms`. It is never `None` once the gateway has caught up.
    pub fn get_time_ms(&self, now_ms: u64) -> Option<u64> {
        self.offset.map(|offset| now_ms.saturating_add_signed(offset.min_ms))
    }

    pub fn get_next_deadline_ms(&self) -> u64 {
        self.next_probe_ms
    }

    pub fn send_due_probes(&mut self, now_ms: u64, configuration: &Configuration, outbox: &mut Outbox) {
        if now_ms < self.next_probe_ms {
            return;
        }
        let interval_ms = if self.offset.is_some() { PROBE_INTERVAL_MS } else { FIRST_PROBE_INTERVAL_MS };
        self.next_probe_ms = (now_ms + 1).next_multiple_of(interval_ms);
        let nodes = (configuration.settlement_nodes.iter().zip(&self.samples))
            .filter(|(_, sample)| sample.is_none() || now_ms % PROBE_INTERVAL_MS < interval_ms);
        let probe = TimeProbe { nonce: self.nonce, sent_ms: now_ms };
        outbox.broadcast(nodes.map(|(key, _)| *key), &RegisterRequest::GetTime(probe));
    }

    /// Applies the answer of node `node_index`. Returns the size of the step of the nodes' clocks that it confirms, if any.
    fn record_sample(
        &mut self,
        now_ms: u64,
        node_index: usize,
        probe: TimeProbe,
        unix_time_ms: u64,
    ) -> Option<i64> {
        let TimeProbe { nonce, sent_ms } = probe;
        let min_sent_ms = self.samples[node_index].map_or(0, |sample| sample.sent_ms);
        if nonce != self.nonce || !(min_sent_ms..=now_ms).contains(&sent_ms) {
            return None;
        }
        let offset = Offset {
            min_ms: subtract_times(unix_time_ms, now_ms),
            max_ms: subtract_times(unix_time_ms, sent_ms),
        };
        self.samples[node_index] = Some(Sample { offset, sent_ms, received_ms: now_ms });
        let offsets = self.samples.map(|sample| {
            sample
                .filter(|sample| now_ms <= sample.received_ms + MAX_SAMPLE_AGE_MS)
                .map(|sample| sample.offset)
        });
        if self.offset.is_none() && offsets.iter().flatten().count() < SETTLEMENT_QUORUM {
            return None;
        }
        // A node without a recent sample counts as agreeing, so a step forward takes 6 nodes, and a step back 11.
        let previous = self.offset.unwrap_or(Offset { min_ms: i64::MIN, max_ms: i64::MAX });
        let min_ms = select_sixth_latest(offsets.map(|offset| offset.unwrap_or(previous).min_ms));
        let max_ms = select_sixth_latest(offsets.map(|offset| offset.unwrap_or(previous).max_ms));
        self.offset = Some(Offset {
            min_ms: previous.min_ms.clamp(min_ms, max_ms),
            max_ms: previous.max_ms.clamp(min_ms, max_ms),
        });
        let delta_ms =
            min_ms.saturating_sub(previous.max_ms).max(0) + max_ms.saturating_sub(previous.min_ms).min(0);
        (delta_ms.unsigned_abs() > MAX_DRIFT_MS).then_some(delta_ms)
    }
}

impl Context {
    /// Returns the settlement nodes' Unix time. Until a quorum has answered, it is that of the latest header, or 0.
    pub fn get_wall_time_ms(&self) -> u64 {
        (self.clock.get_time_ms(self.now_ms))
            .unwrap_or_else(|| self.ledger.get_header().map_or(0, |header| header.wall_time_ms))
    }

    /// Returns the local time at which [`Self::get_wall_time_ms`] reaches `wall_time_ms`, or the present if it has.
    pub fn convert_to_local_ms(&self, wall_time_ms: u64) -> u64 {
        self.now_ms + wall_time_ms.saturating_sub(self.get_wall_time_ms())
    }

    /// Returns the later of the host's time and the settlement nodes', by which a front end dates its orders.
    pub fn get_receipt_time_ms(&self) -> u64 {
        self.get_wall_time_ms().max(self.clock.host_clock.map_or(0, |get_time_ms| get_time_ms(self.now_ms)))
    }

    /// Applies the answer of `node` to `probe`. Returns the size of the step of the nodes' clocks that it confirms, if any.
    pub fn record_node_time(&mut self, node: &PublicKey, probe: TimeProbe, unix_time_ms: u64) -> Option<i64> {
        let node_index = self.configuration.settlement_nodes.iter().position(|key| key == node)?;
        self.clock.record_sample(self.now_ms, node_index, probe, unix_time_ms)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const NONCE: u64 = 7;
    const OFFSET_MS: u64 = 1_000_000;

    /// Has `nodes` answer a probe from `sent_ms` at once, on clocks with `offset_ms`. Returns the steps at `received_ms`.
    fn answer_probe(
        clock: &mut WallClock,
        nodes: Range<usize>,
        [sent_ms, received_ms]: [u64; 2],
        offset_ms: u64,
    ) -> Vec<i64> {
        let (probe, unix_time_ms) = (TimeProbe { nonce: NONCE, sent_ms }, offset_ms.saturating_add(sent_ms));
        nodes.filter_map(|index| clock.record_sample(received_ms, index, probe, unix_time_ms)).collect()
    }

    fn create_clock() -> WallClock {
        let mut clock = WallClock::new(NONCE);
        assert!(answer_probe(&mut clock, 0..16, [0, 0], OFFSET_MS).is_empty());
        clock
    }

    #[test]
    fn have_no_time_until_a_quorum_has_answered_a_probe_of_this_process() {
        let mut clock = WallClock::new(NONCE);
        answer_probe(&mut clock, 0..10, [0, 0], OFFSET_MS);
        clock.record_sample(0, 10, TimeProbe { nonce: NONCE + 1, sent_ms: 0 }, OFFSET_MS);
        assert_eq!(clock.get_time_ms(0), None);

        answer_probe(&mut clock, 10..11, [0, 0], OFFSET_MS);

        assert_eq!(clock.get_time_ms(60_000), Some(OFFSET_MS + 60_000));
    }

    #[test]
    fn follow_a_step_forward_of_six_nodes_and_a_step_back_of_eleven() {
        for (node_count, delta_ms, is_followed) in
            [(5, 30_000, false), (6, 30_000, true), (10, -30_000, false), (11, -30_000, true)]
        {
            // The other nodes' samples are recent in one case, and too old in the other.
            for now_ms in [1_000, 60_000] {
                let (mut clock, offset_ms) = (create_clock(), OFFSET_MS.saturating_add_signed(delta_ms));

                let steps_ms = answer_probe(&mut clock, 0..node_count, [now_ms; 2], offset_ms);

                assert_eq!(steps_ms, Vec::from_iter(is_followed.then_some(delta_ms)));
                assert_eq!(clock.get_time_ms(0), Some(if is_followed { offset_ms } else { OFFSET_MS }));
            }
        }
    }

    #[test]
    fn ignore_five_nodes_with_extreme_clocks_while_five_others_are_silent() {
        for offset_ms in [0, u64::MAX] {
            let mut clock = WallClock::new(NONCE);
            for now_ms in [0, 1_000, 60_000] {
                assert!(answer_probe(&mut clock, 0..5, [now_ms; 2], offset_ms).is_empty());
                assert!(answer_probe(&mut clock, 5..11, [now_ms; 2], OFFSET_MS).is_empty());
                assert_eq!(clock.get_time_ms(0), Some(OFFSET_MS));
            }
        }
    }

    #[test]
    fn take_no_answer_that_a_pause_has_delayed_for_a_step_back() {
        let mut clock = create_clock();

        assert!(answer_probe(&mut clock, 0..16, [1_000, 31_000], OFFSET_MS).is_empty());

        assert_eq!(clock.get_time_ms(0), Some(OFFSET_MS));
    }

    #[test]
    fn correct_a_delayed_first_answer_and_a_drift_without_a_step() {
        let mut clock = WallClock::new(NONCE);
        answer_probe(&mut clock, 0..16, [0, 4_000], OFFSET_MS);
        assert_eq!(clock.get_time_ms(0), Some(OFFSET_MS - 4_000));

        for (now_ms, offset_ms) in [(5_000, OFFSET_MS), (6_000, OFFSET_MS + MAX_DRIFT_MS), (7_000, OFFSET_MS)]
        {
            assert!(answer_probe(&mut clock, 0..16, [now_ms; 2], offset_ms).is_empty());
            assert_eq!(clock.get_time_ms(0), Some(offset_ms));
        }
    }
}
