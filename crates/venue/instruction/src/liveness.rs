//! Detects members that are dead, paused or cut off. Heartbeats flow only around work, so an idle quorum is silent.

use vireo_protocol::limits::VENUE_COMMITTEE_SIZE;

const HEARTBEAT_INTERVAL_MS: u64 = 100;
const SILENCE_TIMEOUT_MS: u64 = 350;
/// How long heartbeats outlast the work, for the sake of members that read the ledger later than this one.
const LINGER_MS: u64 = 1_500;
/// How long after a change a coordinator may still send its batches to the replaced member.
const JOINING_MS: u64 = 1_000;

pub struct Liveness {
    member_index: usize,
    /// When each member's silence began: at its last heartbeat, or when this member began to expect one.
    silent_since_ms: [u64; VENUE_COMMITTEE_SIZE],
    is_absent: [bool; VENUE_COMMITTEE_SIZE],
    /// No heartbeat ends a member's absence before this time.
    joining_until_ms: [u64; VENUE_COMMITTEE_SIZE],
    has_work: bool,
    next_heartbeat_ms: u64,
    active_until_ms: u64,
}

impl Liveness {
    pub fn new(member_index: usize) -> Self {
        Self {
            member_index,
            silent_since_ms: Default::default(),
            is_absent: Default::default(),
            joining_until_ms: Default::default(),
            has_work: false,
            next_heartbeat_ms: 0,
            active_until_ms: 0,
        }
    }

    /// A member stays absent until its next heartbeat. This member never is.
    pub fn get_absent_members(&self) -> [bool; VENUE_COMMITTEE_SIZE] {
        self.is_absent
    }

    pub fn record_heartbeat(&mut self, now_ms: u64, peer_index: usize) {
        self.silent_since_ms[peer_index] = now_ms;
        self.is_absent[peer_index] = now_ms < self.joining_until_ms[peer_index];
    }

    /// A successor lacks the batches that went to its predecessor, so it gets no lease at them.
    pub fn record_replacement(&mut self, now_ms: u64, peer_index: usize) {
        (self.joining_until_ms[peer_index], self.is_absent[peer_index]) = (now_ms + JOINING_MS, true);
    }

    pub fn record_disconnect(&mut self, peer_index: usize) {
        self.is_absent[peer_index] = true;
    }

    /// Forgets the silence so far, which this member was not listening to.
    pub fn restart_timeouts(&mut self, now_ms: u64) {
        self.silent_since_ms.fill(now_ms);
    }

    /// Sends heartbeats for a while, even without work.
    pub fn activate(&mut self, now_ms: u64) {
        self.next_heartbeat_ms = self.next_heartbeat_ms.max(now_ms);
        self.active_until_ms = now_ms + LINGER_MS;
    }

    /// Returns whether to send a heartbeat now. Silence is noticed at the next input or heartbeat.
    pub fn advance(&mut self, now_ms: u64, has_work: bool) -> bool {
        if !std::mem::replace(&mut self.has_work, has_work) {
            self.restart_timeouts(now_ms);
        }
        if has_work {
            self.activate(now_ms);
            for index in (0..VENUE_COMMITTEE_SIZE).filter(|index| *index != self.member_index) {
                self.is_absent[index] |= now_ms >= self.silent_since_ms[index] + SILENCE_TIMEOUT_MS;
            }
        }
        let is_due = self.get_next_deadline_ms().is_some_and(|deadline_ms| deadline_ms <= now_ms);
        if is_due {
            self.next_heartbeat_ms = now_ms + HEARTBEAT_INTERVAL_MS;
        }
        is_due
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        (self.next_heartbeat_ms < self.active_until_ms).then_some(self.next_heartbeat_ms)
    }
}
