//! Selects the member of a decision committee to which a gateway sends its orders.
//!
//! The leader is the first member, in an order that all gateways share, that is neither silent, slow nor suspended.
//! Gateways therefore converge without a vote, and none can depose another's leader. A member is judged only against
//! the other members' answers to the same poll, so load that delays all of them, or the gateway, changes nothing.

use vireo_protocol::limits::{DECISION_QUORUM, VENUE_COMMITTEE_SIZE};

use crate::is_outlier;

/// A poll ends this long after its median answer, or after twice that answer's latency if that is later.
const MIN_POLL_GRACE_MS: u64 = 100;
/// The time between two polls while a better leader may exist, and while the leader has recently been late. Neither is a
/// multiple of 100 ms, the usual period of a CPU quota, so polls meet a throttled member in all phases.
const POLL_INTERVAL_MS: u64 = 930;
const DOUBT_POLL_INTERVAL_MS: u64 = 130;
/// A member that was late in this many of the last eight polls is slow, until it was late in none.
const MAX_LATE_COUNT: u32 = 3;
/// A deposed leader is suspended for this long. The time doubles, so a faulty member leads ever more rarely.
const MIN_SUSPENSION_MS: u64 = 2_000;
/// Also the time without a suspension after which a member's next one is the shortest again.
const MAX_SUSPENSION_MS: u64 = 128_000;
const MEDIAN_ANSWER_COUNT: usize = VENUE_COMMITTEE_SIZE.div_ceil(2);

#[derive(Clone, Copy, Default)]
struct Member {
    /// Whether it has disconnected or missed a poll since it last answered one.
    is_silent: bool,
    /// A bit for each of the last polls in which it was late, the latest lowest.
    late_polls: u8,
    is_slow: bool,
    suspension_ms: u64,
    suspended_until_ms: u64,
    acknowledged_ms: Option<u64>,
}

struct Poll {
    round: u64,
    sent_ms: u64,
    end_ms: u64,
    latencies_ms: [Option<u64>; VENUE_COMMITTEE_SIZE],
    median_ms: Option<u64>,
    /// How much later than usual an answer may be.
    tolerance_ms: u64,
}

pub(crate) struct LeaderSelector {
    first_index: usize,
    leader: usize,
    members: [Member; VENUE_COMMITTEE_SIZE],
    poll: Option<Poll>,
    next_poll_ms: u64,
}

impl Member {
    fn record_poll(&mut self, is_late: bool) {
        self.late_polls = self.late_polls << 1 | u8::from(is_late);
        self.is_slow = self.late_polls.count_ones() >= if self.is_slow { 1 } else { MAX_LATE_COUNT };
    }

    fn start_suspension(&mut self, now_ms: u64) {
        if let Some(elapsed_ms) = now_ms.checked_sub(self.suspended_until_ms) {
            let doubled_ms = if elapsed_ms < MAX_SUSPENSION_MS { 2 * self.suspension_ms } else { 0 };
            self.suspension_ms = doubled_ms.clamp(MIN_SUSPENSION_MS, MAX_SUSPENSION_MS);
            self.suspended_until_ms = now_ms + self.suspension_ms;
        }
    }
}

impl LeaderSelector {
    pub fn new(first_index: usize) -> Self {
        Self { first_index, leader: first_index, members: Default::default(), poll: None, next_poll_ms: 0 }
    }

    pub fn get_leader(&self) -> usize {
        self.leader
    }

    pub fn is_silent(&self, member: usize) -> bool {
        self.members[member].is_silent
    }

    /// Returns whether enough members for a certificate have answered since `since_ms`.
    pub fn has_quorum(&self, since_ms: u64) -> bool {
        self.members.iter().filter(|member| member.acknowledged_ms >= Some(since_ms)).count()
            >= DECISION_QUORUM
    }

    pub fn get_poll_end_ms(&self) -> Option<u64> {
        self.poll.as_ref().map(|poll| poll.end_ms)
    }

    /// Returns when to look for a better leader, or `None` if there can be none.
    pub fn get_next_poll_ms(&self, may_be_slow: bool) -> Option<u64> {
        (may_be_slow || self.leader != self.first_index || self.is_silent(self.leader))
            .then_some(self.next_poll_ms)
    }

    /// Unless most members answer within `timeout_ms`, the poll counts against none.
    pub fn start_poll(&mut self, now_ms: u64, round: u64, timeout_ms: u64, tolerance_ms: u64) {
        let (end_ms, latencies_ms) = (now_ms + timeout_ms, Default::default());
        self.poll =
            Some(Poll { round, sent_ms: now_ms, end_ms, latencies_ms, median_ms: None, tolerance_ms });
    }

    pub fn record_acknowledgement(&mut self, now_ms: u64, member: usize, round: u64) {
        self.members[member].acknowledged_ms = Some(now_ms);
        let Some(poll) =
            self.poll.as_mut().filter(|poll| poll.round == round && poll.latencies_ms[member].is_none())
        else {
            return;
        };
        let latency_ms = now_ms - poll.sent_ms;
        (poll.latencies_ms[member], self.members[member].is_silent) = (Some(latency_ms), false);
        match poll.latencies_ms.iter().flatten().count() {
            MEDIAN_ANSWER_COUNT => {
                let grace_ms = latency_ms.max(MIN_POLL_GRACE_MS) + poll.tolerance_ms;
                (poll.median_ms, poll.end_ms) = (Some(latency_ms), now_ms + grace_ms)
            }
            VENUE_COMMITTEE_SIZE => poll.end_ms = now_ms,
            _ => {}
        }
    }

    /// If a poll has ended, returns the latency of its median answer or of the leader's, whichever is later. That
    /// is `u64::MAX` if either is missing.
    pub fn end_due_poll(&mut self, now_ms: u64) -> Option<u64> {
        let poll = self.poll.take_if(|poll| poll.end_ms <= now_ms)?;
        if let Some(median_ms) = poll.median_ms {
            for (member, latency_ms) in self.members.iter_mut().zip(poll.latencies_ms) {
                let is_late = latency_ms.is_none_or(|latency_ms| {
                    is_outlier(latency_ms.saturating_sub(poll.tolerance_ms), median_ms)
                });
                member.record_poll(is_late);
                member.is_silent |= latency_ms.is_none();
            }
        }
        let latencies_ms = poll.median_ms.zip(poll.latencies_ms[self.leader]);
        self.select_leader(now_ms);
        let leader = &self.members[self.leader];
        let is_in_doubt = leader.is_silent || leader.late_polls & 0b111 != 0;
        self.next_poll_ms = now_ms + if is_in_doubt { DOUBT_POLL_INTERVAL_MS } else { POLL_INTERVAL_MS };
        Some(latencies_ms.map_or(u64::MAX, |(median_ms, leader_ms)| median_ms.max(leader_ms)))
    }

    pub fn record_disconnect(&mut self, now_ms: u64, member: usize) {
        if !std::mem::replace(&mut self.members[member].is_silent, true) {
            self.select_leader(now_ms);
        }
    }

    pub fn suspend_member(&mut self, now_ms: u64, member: usize) {
        self.suspend_member_for(now_ms, member, 0);
    }

    /// Like [`Self::suspend_member`], but for at least `min_duration_ms`.
    pub fn suspend_member_for(&mut self, now_ms: u64, member: usize, min_duration_ms: u64) {
        let state = &mut self.members[member];
        state.start_suspension(now_ms);
        state.suspended_until_ms = state.suspended_until_ms.max(now_ms + min_duration_ms);
        self.select_leader(now_ms);
    }

    fn select_leader(&mut self, now_ms: u64) {
        let indexes =
            (0..VENUE_COMMITTEE_SIZE).map(|offset| (self.first_index + offset) % VENUE_COMMITTEE_SIZE);
        let get_rank = |index: &usize| {
            let member = &self.members[*index];
            (member.is_silent, member.suspended_until_ms.saturating_sub(now_ms), member.is_slow)
        };
        let leader = indexes.min_by_key(get_rank).expect("a committee has members");
        let is_deposed = !self.is_silent(leader) && leader != self.leader;
        let previous = &mut self.members[std::mem::replace(&mut self.leader, leader)];
        if is_deposed && (previous.is_silent || previous.is_slow) {
            previous.start_suspension(now_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a poll at `round` seconds, and returns the leader after it.
    fn run_poll(
        selector: &mut LeaderSelector,
        round: u64,
        latencies_ms: [u64; VENUE_COMMITTEE_SIZE],
    ) -> usize {
        selector.start_poll(round * 1_000, round, 900, 0);
        for elapsed_ms in 0..1_000 {
            for member in (0..VENUE_COMMITTEE_SIZE).filter(|member| latencies_ms[*member] == elapsed_ms) {
                selector.record_acknowledgement(round * 1_000 + elapsed_ms, member, round);
            }
            selector.end_due_poll(round * 1_000 + elapsed_ms);
        }
        selector.get_leader()
    }

    #[test]
    fn report_the_later_of_the_median_answer_and_the_leaders() {
        for (latencies_ms, expected_ms) in [
            ([5, 5, 5, 5, 5, 900, 900], 5),
            ([5, 5, 5, 300, 300, 300, 300], 300),
            ([90, 5, 5, 5, 5, 5, 5], 90),
            ([300, 5, 5, 5, 5, 5, 5], u64::MAX),
            ([5, 5, 5, 950, 950, 950, 950], u64::MAX),
        ] {
            let mut selector = LeaderSelector::new(0);
            selector.start_poll(0, 1, 900, 0);
            let latency_ms = (0..1_000).find_map(|now_ms| {
                for member in (0..VENUE_COMMITTEE_SIZE).filter(|member| latencies_ms[*member] == now_ms) {
                    selector.record_acknowledgement(now_ms, member, 1);
                }
                selector.end_due_poll(now_ms)
            });
            assert_eq!(latency_ms, Some(expected_ms), "latencies_ms {latencies_ms:?}");
        }
    }

    #[test]
    fn keep_the_leader_while_load_delays_every_member() {
        let mut selector = LeaderSelector::new(0);
        for round in 0..20 {
            assert_eq!(run_poll(&mut selector, round, [700, 400, 400, 400, 400, 5, 5]), 0);
        }
    }

    #[test]
    fn skip_two_slow_members_and_return_once_they_recover() {
        for (latency_ms, expected_leaders) in [(300, [2, 2, 2]), (60, [0, 0, 2])] {
            let (mut selector, latencies_ms) =
                (LeaderSelector::new(0), [latency_ms, latency_ms, 5, 5, 5, 5, 5]);
            assert_eq!([0, 1, 2].map(|round| run_poll(&mut selector, round, latencies_ms)), expected_leaders);
            assert_eq!((3..20).find(|round| run_poll(&mut selector, *round, [5; 7]) != 2), Some(10));
            assert_eq!(selector.get_leader(), 0);
        }
    }

    #[test]
    fn give_a_fast_faulty_member_ever_fewer_terms() {
        let mut selector = LeaderSelector::new(0);
        let is_term = |round: &u64| {
            let is_leader = run_poll(&mut selector, *round, [1, 5, 5, 5, 5, 5, 5]) == 0;
            if is_leader {
                selector.suspend_member(round * 1_000 + 999, 0);
            }
            is_leader
        };
        assert_eq!(Vec::from_iter((0..300).filter(is_term)), [0, 3, 8, 17, 34, 67, 132, 261]);
    }
}
