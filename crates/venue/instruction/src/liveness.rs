//! Finds the members that are slow, dead, paused or cut off, by comparing their answers to probes.
//!
//! A member probes only while something is late, so a healthy quorum sends no probe.

use vireo_protocol::limits::{INSTRUCTION_THRESHOLD, VENUE_COMMITTEE_SIZE};

const PROBE_INTERVAL_MS: u64 = 250;
/// The least time between a probe and one that [`Liveness::request_probe`] causes.
const MIN_PROBE_INTERVAL_MS: u64 = 100;
/// A peer is slow if its answer takes this much longer than twice the typical round trip.
const SLOW_MARGIN_MS: u64 = 100;
/// The same for an absent peer.
const ABSENT_MARGIN_MS: u64 = 350;
/// A longer round trip probably includes a pause of this member.
const MAX_ROUND_TRIP_MS: u64 = 400;

#[derive(Clone, Copy, Default)]
struct Peer {
    round_trip_ms: Option<u64>,
    /// When the first probe since the peer's last answer was sent.
    unanswered_since_ms: Option<u64>,
    /// When the probe of the peer's last answer was sent.
    answered_probe_ms: u64,
    is_absent: bool,
}

impl Peer {
    fn get_silence_ms(&self, now_ms: u64) -> u64 {
        self.unanswered_since_ms.map_or(0, |sent_ms| now_ms - sent_ms)
    }
}

#[derive(Default)]
pub struct Liveness {
    member_index: usize,
    peers: [Peer; VENUE_COMMITTEE_SIZE],
    /// When the first and the last of the latest consecutive probes were sent.
    probe_interval_ms: Option<(u64, u64)>,
    requested_probe_ms: Option<u64>,
}

impl Liveness {
    pub fn new(member_index: usize) -> Self {
        Self { member_index, ..Self::default() }
    }

    /// A member stays absent until its next answer. This member never is.
    pub fn get_absent_members(&self) -> [bool; VENUE_COMMITTEE_SIZE] {
        self.peers.map(|peer| peer.is_absent)
    }

    /// Returns the third shortest of the peers' latest round trips, which two faulty peers cannot falsify.
    pub fn get_round_trip_ms(&self) -> u64 {
        let mut round_trips_ms: Vec<_> = self.peers.iter().filter_map(|peer| peer.round_trip_ms).collect();
        round_trips_ms.sort_unstable();
        round_trips_ms
            .get(INSTRUCTION_THRESHOLD - 1)
            .map_or(0, |round_trip_ms| MAX_ROUND_TRIP_MS.min(*round_trip_ms))
    }

    pub fn is_slow(&self, now_ms: u64, member_index: usize) -> bool {
        let peer = &self.peers[member_index];
        let latency_ms = peer.round_trip_ms.unwrap_or(0).max(peer.get_silence_ms(now_ms));
        latency_ms >= SLOW_MARGIN_MS + 2 * self.get_round_trip_ms()
    }

    /// Returns whether enough members to sign, this one included, are neither slow nor absent.
    pub fn has_prompt_quorum(&self, now_ms: u64) -> bool {
        let is_prompt = |index: &usize| !self.peers[*index].is_absent && !self.is_slow(now_ms, *index);
        (0..VENUE_COMMITTEE_SIZE).filter(is_prompt).count() >= INSTRUCTION_THRESHOLD
    }

    /// Returns whether this member has probed for long enough for [`Self::is_slow`] to describe the present.
    pub fn is_current(&self, now_ms: u64) -> bool {
        let duration_ms = SLOW_MARGIN_MS + 2 * self.get_round_trip_ms();
        self.probe_interval_ms.is_some_and(|(first_ms, _)| now_ms >= first_ms + duration_ms)
    }

    /// Returns whether every peer has answered a probe that was sent at `start_ms` or later.
    pub fn have_all_answered(&self, start_ms: u64) -> bool {
        (self.peers.iter().enumerate())
            .all(|(index, peer)| index == self.member_index || peer.answered_probe_ms >= start_ms)
    }

    /// Returns whether the peer owed an answer.
    pub fn record_answer(&mut self, now_ms: u64, peer_index: usize, probe_sent_ms: u64) -> bool {
        let round_trip_ms = Some(now_ms.saturating_sub(probe_sent_ms));
        let answered = Peer { round_trip_ms, answered_probe_ms: probe_sent_ms, ..Peer::default() };
        std::mem::replace(&mut self.peers[peer_index], answered).unanswered_since_ms.is_some()
    }

    pub fn record_disconnect(&mut self, peer_index: usize) {
        self.peers[peer_index].is_absent = true;
    }

    /// Forgets the silence so far, which this member was not listening to.
    pub fn restart_timeouts(&mut self) {
        self.probe_interval_ms = None;
        self.peers.iter_mut().for_each(|peer| peer.unanswered_since_ms = None);
    }

    /// Sends one probe soon, even if nothing is late.
    pub fn request_probe(&mut self) {
        let probe_ms = self.probe_interval_ms.map_or(0, |(_, last_ms)| last_ms + MIN_PROBE_INTERVAL_MS);
        self.requested_probe_ms.get_or_insert(probe_ms);
    }

    pub fn request_immediate_probe(&mut self) {
        self.requested_probe_ms = Some(0);
    }

    /// Returns whether to send a probe now. While `is_late`, the caller calls this at short intervals.
    pub fn advance(&mut self, now_ms: u64, is_late: bool) -> bool {
        if self.probe_interval_ms.is_some_and(|(_, last_ms)| now_ms > last_ms + 2 * PROBE_INTERVAL_MS) {
            self.restart_timeouts();
        }
        if is_late {
            let timeout_ms = ABSENT_MARGIN_MS + 2 * self.get_round_trip_ms();
            self.peers
                .iter_mut()
                .for_each(|peer| peer.is_absent |= peer.get_silence_ms(now_ms) >= timeout_ms);
        }
        let is_due = self.requested_probe_ms.is_some_and(|probe_ms| probe_ms <= now_ms)
            || (is_late
                && self.probe_interval_ms.is_none_or(|(_, last_ms)| now_ms >= last_ms + PROBE_INTERVAL_MS));
        if is_due {
            self.requested_probe_ms = None;
            self.probe_interval_ms.get_or_insert((now_ms, now_ms)).1 = now_ms;
            for index in (0..VENUE_COMMITTEE_SIZE).filter(|index| *index != self.member_index) {
                self.peers[index].unanswered_since_ms.get_or_insert(now_ms);
            }
        }
        is_due
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.requested_probe_ms
    }
}
