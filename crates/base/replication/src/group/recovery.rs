//! The recovery protocol, which makes an empty or older disk safe. A replica cannot tell one from an intact disk, so it
//! runs at every start.
//!
//! 1. A replica reports its [`Position`] from the start, and handles no Raft message until it has enough answers: those of
//!    both peers, or that of one peer whose log marks it as holding every commit.
//! 2. It raises its vote to the highest of theirs, and takes the highest of their last entries as its minimum.
//! 3. Until its log reaches the minimum, it starts no election, and refuses each candidate that is below it.
//! 4. Meanwhile it asks again. The minimum may fall, since a peer can lose an uncommitted entry, but it never rises.
//!
//! Each entry that this replica helped to commit, and each vote that it granted, is also on one of those peers.

use borsh::{BorshDeserialize, BorshSerialize};

use super::types::{EntryId, Lineage, Vote, Voters};

/// What a replica knows, including what it has not yet synced.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Position {
    /// `None` if the directory is not converted.
    pub lineage: Option<Lineage>,
    pub vote: Option<Vote>,
    pub last_id: Option<EntryId>,
    /// The last marker of the log, whether or not it is committed.
    pub marked_voters: Voters,
    pub has_unconverted_entries: bool,
    pub is_recovered: bool,
}

impl Position {
    /// Returns the lineage of which the replica holds data.
    pub fn get_history(&self) -> Option<Lineage> {
        self.lineage.filter(|_| self.last_id.is_some())
    }

    /// Returns whether the replica must give up its lineage for `other`, of which a peer holds data.
    pub fn must_adopt(&self, other: &Lineage) -> bool {
        self.lineage
            .is_none_or(|own| other.supersedes(&own) || (self.last_id.is_none() && !own.supersedes(other)))
    }
}

/// Why a replica cannot yet take part in its group.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error(
        "replica {replica_index} does not answer at {address}: it is stopped or unreachable, or the process there has \
         another replica_index, node key or network"
    )]
    SilentPeer { replica_index: u8, address: String },
    #[error("replica {replica_index} holds the data of another group; start it on an empty data directory")]
    ForeignPeer { replica_index: u8 },
    #[error("replica {replica_index} has not yet converted its data")]
    PendingConversion { replica_index: u8 },
    #[error("this replica has not yet received the entries that its peers hold")]
    MissingEntries,
    #[error("the leader's snapshot is invalid, so its disk may be damaged: {0}")]
    InvalidSnapshot(String),
}

#[derive(Debug, PartialEq, Eq)]
pub enum Decision {
    WaitForAnswer {
        replica_index: u8,
    },
    Wait(Obstacle),
    /// No replica has a history, so this one's data becomes the first state of the group.
    FoundLineage,
    AdoptLineage(Lineage),
    /// Both peers have one history, and this replica has an unrelated one.
    RefuseDisk,
    Join {
        vote: Option<Vote>,
        min_id: Option<EntryId>,
    },
}

/// `answers` has each peer's index, with its position if it has reported one since this replica started.
pub fn decide_recovery(own_index: u8, own: &Position, answers: &[(u8, Option<Position>); 2]) -> Decision {
    let answered = || answers.iter().filter_map(|(index, position)| Some((*index, position.as_ref()?)));
    let silent_index = answers.iter().find(|(_, position)| position.is_none()).map(|(index, _)| *index);
    let histories =
        own.get_history().into_iter().chain(answered().filter_map(|(_, peer)| peer.get_history()));
    let Some(lineage) = histories.reduce(|kept, other| if other.supersedes(&kept) { other } else { kept })
    else {
        if let Some(replica_index) = silent_index {
            return Decision::WaitForAnswer { replica_index };
        }
        let positions = answered().chain([(own_index, own)]);
        let holders = positions.filter(|(_, position)| position.has_unconverted_entries);
        return match holders.map(|(index, _)| index).min().unwrap_or(0) {
            replica_index if replica_index == own_index => Decision::FoundLineage,
            replica_index => Decision::Wait(Obstacle::PendingConversion { replica_index }),
        };
    };

    let is_foreign = |peer: &Position| {
        peer.get_history().is_some_and(|history| history != lineage && !lineage.supersedes(&history))
    };
    let foreign_peers = Vec::from_iter(answered().filter(|(_, peer)| is_foreign(peer)));
    if matches!(foreign_peers[..], [(_, first), (_, second)] if first.lineage == second.lineage) {
        return Decision::RefuseDisk;
    }
    let members = || answered().filter(|(_, peer)| peer.lineage == Some(lineage));
    // A peer that has not yet learned of a forced lineage must not draw an empty member of it back.
    let is_superseded = own.lineage.is_some_and(|own| own.supersedes(&lineage));
    if is_superseded || !members().any(|(index, peer)| peer.marked_voters.contains(&index)) {
        if let Some(&(replica_index, _)) = foreign_peers.first() {
            return Decision::Wait(Obstacle::ForeignPeer { replica_index });
        }
        if let Some(replica_index) = silent_index {
            return Decision::WaitForAnswer { replica_index };
        }
    }
    if own.lineage != Some(lineage) {
        return Decision::AdoptLineage(lineage);
    }
    // A committed vote for this replica would make it a leader without the log that it had.
    let vote =
        members().filter_map(|(_, peer)| peer.vote).max().map(|vote| Vote { is_committed: false, ..vote });
    Decision::Join {
        vote: vote.filter(|vote| Some(*vote) > own.vote),
        min_id: members().filter_map(|(_, peer)| peer.last_id).max(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINEAGE: Lineage = Lineage { id: 1, created_unix_ms: 10, is_forced: false };
    const FORCED: Lineage = Lineage { id: 2, created_unix_ms: 20, is_forced: true };
    const UNRELATED: Lineage = Lineage { id: 3, created_unix_ms: 30, is_forced: false };

    fn create_position(lineage: Lineage, term: u64, index: u64, marked_voters: &[u8]) -> Position {
        Position {
            lineage: Some(lineage),
            vote: Some(Vote { term, candidate_index: 0, is_committed: true }),
            last_id: Some(EntryId { term: 1, leader_index: 0, index }),
            marked_voters: marked_voters.iter().copied().collect(),
            ..Position::default()
        }
    }

    fn decide_for_first(own: &Position, second: Option<&Position>, third: Option<&Position>) -> Decision {
        decide_recovery(0, own, &[(1, second.cloned()), (2, third.cloned())])
    }

    #[test]
    fn take_the_highest_vote_and_the_highest_entry_of_both_peers() {
        let [own, second, third] =
            [(1, 5), (4, 7), (3, 9)].map(|(term, index)| create_position(LINEAGE, term, index, &[]));
        assert_eq!(decide_for_first(&own, Some(&second), None), Decision::WaitForAnswer { replica_index: 2 });
        let vote = Some(Vote { term: 4, candidate_index: 0, is_committed: false });
        assert_eq!(
            decide_for_first(&own, Some(&second), Some(&third)),
            Decision::Join { vote, min_id: third.last_id }
        );
    }

    #[test]
    fn accept_one_answer_only_from_a_marked_voter() {
        let (own, peer) = (create_position(LINEAGE, 4, 5, &[0, 1]), create_position(LINEAGE, 4, 7, &[0, 1]));
        assert_eq!(
            decide_for_first(&own, Some(&peer), None),
            Decision::Join { vote: None, min_id: peer.last_id }
        );
        assert_eq!(decide_for_first(&own, None, Some(&peer)), Decision::WaitForAnswer { replica_index: 1 });
        let promoted = create_position(LINEAGE, 4, 9, &[]);
        assert_eq!(
            decide_for_first(&own, Some(&promoted), None),
            Decision::WaitForAnswer { replica_index: 2 }
        );
        assert_eq!(decide_for_first(&own, None, None), Decision::WaitForAnswer { replica_index: 1 });
    }

    #[test]
    fn found_a_lineage_on_the_first_replica_with_data() {
        let (empty, unconverted) =
            (Position::default(), Position { has_unconverted_entries: true, ..Position::default() });
        assert_eq!(decide_for_first(&empty, Some(&empty), Some(&empty)), Decision::FoundLineage);
        assert_eq!(decide_for_first(&unconverted, Some(&unconverted), Some(&empty)), Decision::FoundLineage);
        assert_eq!(
            decide_for_first(&unconverted, Some(&empty), None),
            Decision::WaitForAnswer { replica_index: 2 }
        );
        let expected = Decision::Wait(Obstacle::PendingConversion { replica_index: 2 });
        assert_eq!(decide_for_first(&empty, Some(&empty), Some(&unconverted)), expected);
        let member = create_position(LINEAGE, 1, 5, &[]);
        assert_eq!(
            decide_for_first(&unconverted, Some(&empty), Some(&member)),
            Decision::AdoptLineage(LINEAGE)
        );
    }

    #[test]
    fn give_up_data_only_for_a_later_forced_lineage() {
        let [member, unrelated] = [LINEAGE, UNRELATED].map(|lineage| create_position(lineage, 9, 50, &[]));
        let forced = create_position(FORCED, 1, 2, &[1]);
        let (adopter, marked) = (
            Position { lineage: Some(FORCED), ..Position::default() },
            create_position(LINEAGE, 9, 50, &[0, 2]),
        );
        assert_eq!(
            decide_for_first(&adopter, None, Some(&marked)),
            Decision::WaitForAnswer { replica_index: 1 }
        );
        assert!(member.must_adopt(&FORCED) && adopter.must_adopt(&UNRELATED));
        assert!(!member.must_adopt(&UNRELATED) && !adopter.must_adopt(&LINEAGE));
        assert_eq!(decide_for_first(&member, Some(&forced), None), Decision::AdoptLineage(FORCED));
        assert_eq!(decide_for_first(&member, Some(&unrelated), Some(&unrelated)), Decision::RefuseDisk);
        let expected = Decision::Wait(Obstacle::ForeignPeer { replica_index: 1 });
        assert_eq!(decide_for_first(&unrelated, Some(&forced), Some(&unrelated)), expected);
        assert_eq!(
            decide_for_first(&forced, Some(&member), Some(&member)),
            Decision::Join { vote: None, min_id: None }
        );
    }
}
