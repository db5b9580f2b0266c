//! Agrees on the term, whose leader proves every batch. Disagreement costs only a second proof.
//!
//! The term is the third highest of the members' latest votes, so two faulty members can neither start nor prevent
//! a change. A member raises its own vote to the term, which spreads a change to all.

use vireo_protocol::{
    VenueId,
    limits::{INSTRUCTION_THRESHOLD, VENUE_COMMITTEE_SIZE},
};

/// The time, besides a round trip, for a replaced leader to learn of the change and for its last proposal to arrive.
const HANDOVER_MS: u64 = 10;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time {
    pub now_ms: u64,
    /// An estimate of the ledger time.
    pub ledger_ms: u64,
}

#[derive(Clone, Copy)]
pub struct Term {
    pub number: u64,
    pub leader: usize,
    pub started: Time,
}

pub struct Election {
    venue: VenueId,
    member_index: usize,
    votes: [u64; VENUE_COMMITTEE_SIZE],
    term: Term,
    previous_term: Option<Term>,
}

/// The first leader depends on the venue, so that a firm with one index at every venue does not prove for all.
fn compute_leader(venue: VenueId, term_number: u64) -> usize {
    (term_number.wrapping_add(venue.into()) % VENUE_COMMITTEE_SIZE as u64) as usize
}

impl Election {
    pub fn new(venue: VenueId, member_index: usize) -> Self {
        let term = Term { number: 0, leader: compute_leader(venue, 0), started: Time::default() };
        Self { venue, member_index, votes: Default::default(), term, previous_term: None }
    }

    pub fn get_term(&self) -> Term {
        self.term
    }

    pub fn get_previous_term(&self) -> Option<Term> {
        self.previous_term
    }

    /// Returns the time until which the previous leader's proposals count, and the new leader makes none.
    pub fn get_handover_end_ms(&self, round_trip_ms: u64) -> u64 {
        self.previous_term.map_or(0, |_| self.term.started.now_ms + HANDOVER_MS + round_trip_ms)
    }

    pub fn is_leader(&self) -> bool {
        self.term.leader == self.member_index
    }

    pub fn get_own_vote(&self) -> u64 {
        self.votes[self.member_index]
    }

    /// Returns whether this member votes to end the current term.
    pub fn has_voted(&self) -> bool {
        self.get_own_vote() > self.term.number
    }

    /// Returns the number and the leader of the next term of each other member.
    pub fn list_next_terms(&self) -> impl Iterator<Item = (u64, usize)> {
        let numbers = (1..VENUE_COMMITTEE_SIZE as u64).map(|offset| self.term.number.saturating_add(offset));
        numbers.map(|number| (number, compute_leader(self.venue, number)))
    }

    /// Replaces the vote of `member_index`, which a restart can lower. Returns whether the term has changed.
    pub fn record_vote(&mut self, time: Time, member_index: usize, vote: u64) -> bool {
        self.votes[member_index] = vote;
        let mut votes = self.votes;
        votes.sort_unstable();
        let number = votes[VENUE_COMMITTEE_SIZE - INSTRUCTION_THRESHOLD];
        self.votes[self.member_index] = self.get_own_vote().max(number);
        let has_changed = number != self.term.number;
        if has_changed {
            self.previous_term = Some(self.term);
            self.term = Term { number, leader: compute_leader(self.venue, number), started: time };
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn change_the_term_only_as_far_as_a_third_member_votes() {
        let mut election = Election::new(2, 0);
        let changes = [(5, u64::MAX), (6, u64::MAX), (1, 3)]
            .map(|(member_index, vote)| election.record_vote(Time::default(), member_index, vote));
        assert_eq!(changes, [false, false, true]);
        assert_eq!((election.get_term().leader, election.get_own_vote()), (5, 3));
    }
}
