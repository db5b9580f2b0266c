//! The disk and wire forms of openraft's types, so that no format depends on that library.

use std::{collections::BTreeSet, fmt, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use openraft::{
    EmptyNode, EntryPayload, Membership, StoredMembership,
    impls::leader_id_adv::LeaderId,
    type_config::alias::{EntryOf, LogIdOf, SnapshotMetaOf, VoteOf},
};
use vireo_runtime::{SystemClock, WallClock};

use crate::REPLICA_COUNT;

openraft::declare_raft_types!(pub Types: D = Command, R = (), NodeId = u8, Node = EmptyNode);

pub type Voters = BTreeSet<u8>;

/// Identifies one Raft history. Terms and indexes of different lineages are unrelated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    pub id: u64,
    pub created_unix_ms: u64,
    /// Whether an operator has started it from one replica.
    pub is_forced: bool,
}

impl Lineage {
    /// Returns a lineage that is later than `predecessor`, whatever the clock shows.
    pub fn generate(is_forced: bool, predecessor: Option<Self>) -> Self {
        let min_unix_ms = predecessor.map_or(0, |lineage| lineage.created_unix_ms + 1);
        Self {
            id: rand::random(),
            created_unix_ms: SystemClock.get_unix_time_ms().max(min_unix_ms),
            is_forced,
        }
    }

    pub fn supersedes(&self, other: &Self) -> bool {
        self.is_forced && self.created_unix_ms > other.created_unix_ms
    }
}

/// Ordered as openraft orders log ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct EntryId {
    pub term: u64,
    pub leader_index: u8,
    pub index: u64,
}

impl From<LogIdOf<Types>> for EntryId {
    fn from(id: LogIdOf<Types>) -> Self {
        Self { term: id.leader_id.term, leader_index: id.leader_id.node_id, index: id.index }
    }
}

impl From<EntryId> for LogIdOf<Types> {
    fn from(id: EntryId) -> Self {
        Self::new(LeaderId { term: id.term, node_id: id.leader_index }, id.index)
    }
}

/// Ordered as openraft orders votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub term: u64,
    pub candidate_index: u8,
    /// Whether a quorum has granted it.
    pub is_committed: bool,
}

impl Vote {
    /// Returns whether the entry `id` is of this vote's leader or of an earlier one.
    pub fn covers_entry(&self, id: EntryId) -> bool {
        (id.term, id.leader_index) <= (self.term, self.candidate_index)
    }
}

impl From<VoteOf<Types>> for Vote {
    fn from(vote: VoteOf<Types>) -> Self {
        Self {
            term: vote.leader_id.term,
            candidate_index: vote.leader_id.node_id,
            is_committed: vote.committed,
        }
    }
}

impl From<Vote> for VoteOf<Types> {
    fn from(vote: Vote) -> Self {
        Self {
            leader_id: LeaderId { term: vote.term, node_id: vote.candidate_index },
            committed: vote.is_committed,
        }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// An encoded `Vec<Operation>`, which only the applier decodes.
    Write(Arc<[u8]>),
    /// Until the next marker, every commit is on all of these replicas. An empty set removes the marker.
    MarkVoters(Voters),
}

/// Omits the content, which is confidential.
impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Write(bytes) => write!(formatter, "Write({} bytes)", bytes.len()),
            Self::MarkVoters(voters) => write!(formatter, "MarkVoters({voters:?})"),
        }
    }
}

impl fmt::Debug for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Payload {
    Blank,
    Command(Command),
    /// One set of voters, or the two of a joint membership. The other replicas are learners.
    Membership(Vec<Voters>),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub id: EntryId,
    pub payload: Payload,
}

impl Entry {
    /// Returns about what the entry takes on disk.
    pub fn estimate_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 64;
        match &self.payload {
            Payload::Command(Command::Write(bytes)) => OVERHEAD_BYTES + bytes.len(),
            _ => OVERHEAD_BYTES,
        }
    }
}

fn create_membership(voter_sets: Vec<Voters>) -> Membership<u8, EmptyNode> {
    Membership::new_with_defaults(voter_sets, 0..REPLICA_COUNT)
}

impl From<EntryOf<Types>> for Entry {
    fn from(entry: EntryOf<Types>) -> Self {
        let payload = match entry.payload {
            EntryPayload::Blank => Payload::Blank,
            EntryPayload::Normal(command) => Payload::Command(command),
            EntryPayload::Membership(membership) => {
                Payload::Membership(membership.get_joint_config().clone())
            }
        };
        Self { id: entry.log_id.into(), payload }
    }
}

impl From<Entry> for EntryOf<Types> {
    fn from(entry: Entry) -> Self {
        let payload = match entry.payload {
            Payload::Blank => EntryPayload::Blank,
            Payload::Command(command) => EntryPayload::Normal(command),
            Payload::Membership(voter_sets) => EntryPayload::Membership(create_membership(voter_sets)),
        };
        Self { log_id: entry.id.into(), payload }
    }
}

/// What the applied entries determine, apart from the logs and files.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AppliedState {
    pub last_id: Option<EntryId>,
    pub membership: Option<(EntryId, Vec<Voters>)>,
    pub marked_voters: Voters,
}

impl AppliedState {
    /// Returns the state with which a lineage starts. No log has its entry, so every other replica needs a snapshot.
    pub fn create_initial(voters: Voters, marked_voters: Voters) -> Self {
        let id = EntryId { term: 0, leader_index: 0, index: 1 };
        Self { last_id: Some(id), membership: Some((id, vec![voters])), marked_voters }
    }

    pub fn record_entry(&mut self, entry: &Entry) {
        self.last_id = Some(entry.id);
        match &entry.payload {
            Payload::Membership(voter_sets) => self.membership = Some((entry.id, voter_sets.clone())),
            Payload::Command(Command::MarkVoters(voters)) => self.marked_voters = voters.clone(),
            Payload::Blank | Payload::Command(Command::Write(_)) => {}
        }
    }

    pub fn list_voters(&self) -> Voters {
        self.membership.iter().flat_map(|(_, voter_sets)| voter_sets).flatten().copied().collect()
    }

    pub fn create_snapshot_meta(&self) -> SnapshotMetaOf<Types> {
        let last_membership = self.membership.clone().map_or_else(Default::default, |(id, voter_sets)| {
            StoredMembership::new(Some(id.into()), create_membership(voter_sets))
        });
        SnapshotMetaOf::<Types> { last_log_id: self.last_id.map(Into::into), last_membership }
    }
}
