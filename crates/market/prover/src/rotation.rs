//! The order in which the members of a committee take responsibility for a piece of work.

use vireo_crypto::Digest;
use vireo_protocol::limits::VENUE_COMMITTEE_SIZE;

/// One of the 42 orders `first, first + stride, ...` modulo seven.
///
/// Seven is prime, so every stride visits every member, and an absent member's work spreads over all the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rotation(u8);

impl Rotation {
    pub const COUNT: usize = VENUE_COMMITTEE_SIZE * (VENUE_COMMITTEE_SIZE - 1);

    pub fn from_number(number: u64) -> Self {
        Self((number % Self::COUNT as u64) as u8)
    }

    pub fn from_digest(digest: &Digest) -> Self {
        Self::from_number(u64::from_le_bytes(std::array::from_fn(|index| digest.0[index])))
    }

    /// Returns every member index once, starting with the first responsible.
    pub fn list_members(self) -> impl Iterator<Item = usize> {
        let (first, stride) =
            (usize::from(self.0) % VENUE_COMMITTEE_SIZE, usize::from(self.0) / VENUE_COMMITTEE_SIZE + 1);
        (0..VENUE_COMMITTEE_SIZE).map(move |turn| (first + turn * stride) % VENUE_COMMITTEE_SIZE)
    }

    /// Returns how many members that are not absent come before `member_index`.
    pub fn get_rank(self, member_index: usize, is_absent: &[bool; VENUE_COMMITTEE_SIZE]) -> u64 {
        let predecessors = self.list_members().take_while(|&index| index != member_index);
        predecessors.filter(|&index| !is_absent[index]).count() as u64
    }
}
