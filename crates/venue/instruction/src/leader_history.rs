//! How long each member has taken as the leader, from a batch's arrival to its execution, on ledger time.
//!
//! A leader is compared only with other members, so it cannot lengthen its own timeout. Under a general overload
//! the successors are as slow, and the limits rise until the term stops changing.

use vireo_protocol::limits::VENUE_COMMITTEE_SIZE;

const MIN_TIMEOUT_MS: u64 = 1_500;
/// Bounds the timeout that the latency of a single member can cause. A replaced liar can execute its batches at any
/// time, so two lying leaders in a row cost [`MIN_TIMEOUT_MS`] plus this. An order's default lifetime relies on that.
const MAX_UNCONFIRMED_TIMEOUT_MS: u64 = 3_000;
/// Below the 6 s for which an order outlasts its quote timeout. A leader whose batches expire first never times out.
const MAX_TIMEOUT_MS: u64 = 5_000;
const MAX_LATENCY_MS: u64 = 10_000;
/// A leader whose batches execute within this time and these round trips is never replaced for its latency.
const ACCEPTABLE_LATENCY_MS: u64 = 400;
const ACCEPTABLE_ROUND_TRIP_COUNT: u64 = 6;
/// How long all of a leader's batches must be late. A single slow block changes no term.
const MIN_LATE_DURATION_MS: u64 = 1_000;
/// How long a member is passed over after a timeout.
const PENALTY_MS: u64 = 60_000;

#[derive(Default)]
pub struct LeaderHistory {
    leader: usize,
    /// Moving averages, or zero without a sample. The leader's covers only its current term.
    latencies_ms: [u64; VENUE_COMMITTEE_SIZE],
    /// When the first and the last of the leader's consecutive late batches executed.
    late_interval_ms: Option<(u64, u64)>,
    penalty_ends_ms: [u64; VENUE_COMMITTEE_SIZE],
}

fn add_margin(latency_ms: u64) -> u64 {
    latency_ms + latency_ms / 2
}

impl LeaderHistory {
    pub fn new(leader: usize) -> Self {
        Self { leader, ..Self::default() }
    }

    pub fn start_term(&mut self, leader: usize) {
        (self.leader, self.latencies_ms[leader], self.late_interval_ms) = (leader, 0, None);
    }

    pub fn record_execution(&mut self, now_ms: u64, prover: usize, latency_ms: u64, round_trip_ms: u64) {
        let (average_ms, latency_ms) = (&mut self.latencies_ms[prover], latency_ms.clamp(1, MAX_LATENCY_MS));
        if prover != self.leader {
            *average_ms = latency_ms.max(*average_ms);
            return;
        }
        *average_ms = if *average_ms == 0 { latency_ms } else { (7 * *average_ms + latency_ms) / 8 };
        // The other members' latencies decay, so that the limits fall after an overload.
        let floor_ms = *average_ms;
        self.latencies_ms.iter_mut().for_each(|other_ms| *other_ms -= other_ms.saturating_sub(floor_ms) / 32);
        let acceptable_ms = ACCEPTABLE_LATENCY_MS + ACCEPTABLE_ROUND_TRIP_COUNT * round_trip_ms;
        let is_late = latency_ms > add_margin(self.list_other_latencies_ms()[1]).max(acceptable_ms);
        let first_ms = self.late_interval_ms.map_or(now_ms, |(first_ms, _)| first_ms);
        self.late_interval_ms = is_late.then_some((first_ms, now_ms));
    }

    pub fn has_leader_executed(&self) -> bool {
        self.latencies_ms[self.leader] > 0
    }

    /// Returns whether the leader is steadily slow, and fewer than two other members have been about as slow.
    pub fn is_leader_late(&self) -> bool {
        self.late_interval_ms.is_some_and(|(first_ms, last_ms)| last_ms - first_ms >= MIN_LATE_DURATION_MS)
    }

    /// Returns the time within which the leader must get every batch executed.
    pub fn get_timeout_ms(&self) -> u64 {
        let [longest_ms, confirmed_ms, ..] = self.list_other_latencies_ms().map(add_margin);
        longest_ms.min(MAX_UNCONFIRMED_TIMEOUT_MS).max(confirmed_ms).clamp(MIN_TIMEOUT_MS, MAX_TIMEOUT_MS)
    }

    /// Returns the age by which a batch that `prover` has submitted has probably executed.
    pub fn get_expected_latency_ms(&self, prover: usize) -> u64 {
        add_margin(self.latencies_ms[prover])
    }

    pub fn penalize_leader(&mut self, now_ms: u64) {
        self.penalty_ends_ms[self.leader] = now_ms + PENALTY_MS;
    }

    pub fn get_remaining_penalty_ms(&self, now_ms: u64, member_index: usize) -> u64 {
        self.penalty_ends_ms[member_index].saturating_sub(now_ms)
    }

    /// Returns the longest first, with zero in place of the leader's.
    fn list_other_latencies_ms(&self) -> [u64; VENUE_COMMITTEE_SIZE] {
        let mut latencies_ms = self.latencies_ms;
        latencies_ms[self.leader] = 0;
        latencies_ms.sort_unstable_by(|left, right| right.cmp(left));
        latencies_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a term of 200 batches, and returns whether its leader is then late, with its timeout.
    fn run_term(history: &mut LeaderHistory, leader: usize, latency_ms: u64) -> (bool, u64) {
        history.start_term(leader);
        (0..200).for_each(|index| history.record_execution(index * 50, leader, latency_ms, 0));
        (history.is_leader_late(), history.get_timeout_ms())
    }

    #[test]
    fn accept_a_slow_leader_only_after_two_others_and_until_latency_has_recovered() {
        let mut history = LeaderHistory::default();
        let results = [(0, 1_400), (1, 1_400), (2, 1_400), (2, 100), (2, 1_400)]
            .map(|(leader, latency_ms)| run_term(&mut history, leader, latency_ms));
        assert_eq!(results, [(true, 1_500), (true, 2_100), (false, 2_100), (false, 1_500), (true, 1_500)]);
    }

    #[test]
    fn keep_a_leader_that_only_distance_delays() {
        let results = [0, 30].map(|round_trip_ms| {
            let mut history = LeaderHistory::default();
            (0..200).for_each(|index| history.record_execution(index * 50, 0, 500, round_trip_ms));
            history.is_leader_late()
        });
        assert_eq!(results, [true, false]);
    }

    #[test]
    fn bound_the_timeout_after_late_executions_by_one_and_by_two_replaced_leaders() {
        let mut history = LeaderHistory::new(2);
        let timeouts_ms = [0, 1].map(|prover| {
            history.record_execution(0, prover, 6_900, 0);
            history.get_timeout_ms()
        });
        assert_eq!(timeouts_ms, [3_000, 5_000]);
    }
}
