//! What replicas send to each other.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_protocol::wire::{Channel, Message};

use super::{
    directory::Checkpoint,
    duplicates::ProcessId,
    holder::Holder,
    recovery::Position,
    types::{Entry, EntryId, Lineage, Vote},
};
use crate::{
    REPLICA_COUNT,
    cache::{Chunk, ChunkId},
};

#[derive(BorshSerialize, BorshDeserialize)]
pub enum ReplicaMessage {
    Packet(Packet),
    /// A part of an encoded [`Self::Packet`] that is too large for one message.
    Fragment {
        packet_id: u64,
        offset: u64,
        is_last: bool,
        bytes: Vec<u8>,
    },
}

impl Message for ReplicaMessage {
    const CHANNEL: Channel = Channel::Replication;
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Packet {
    /// A response repeats that of its request. Each start begins at a random value.
    pub id: u64,
    pub lineage: Option<Lineage>,
    pub holder: Option<Holder>,
    /// By replica index: the sender's own, and the latest that it knows of each peer.
    pub process_ids: [ProcessId; REPLICA_COUNT as usize],
    pub release: vireo_protocol::Release,
    pub body: Body,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Body {
    Request(Request),
    Response(Response),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Request {
    GetPosition,
    Append {
        vote: Vote,
        previous_id: Option<EntryId>,
        entries: Vec<Entry>,
        committed_id: Option<EntryId>,
    },
    Vote {
        vote: Vote,
        last_id: Option<EntryId>,
        transferring_vote: Option<Vote>,
        is_pre_vote: bool,
    },
    TransferLeadership {
        vote: Vote,
        successor_index: u8,
        last_id: Option<EntryId>,
    },
    Snapshot {
        vote: Vote,
        transfer_id: u64,
        step: SnapshotStep,
    },
    /// See [`crate::ExternalState`].
    ExchangeState(Vec<u8>),
    /// See [`crate::Cache`].
    AppendChunks {
        previous_id: ChunkId,
        chunks: Vec<Chunk>,
    },
    /// See [`crate::Uplink`].
    ProbeUplink(crate::Committee),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum SnapshotStep {
    Begin,
    Chunk {
        item: SnapshotItem,
        offset: u64,
        bytes: Vec<u8>,
    },
    /// Follows the acknowledgements of all chunks.
    Finish(Checkpoint),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum SnapshotItem {
    Segment { log: String, index: u32 },
    File { name: String },
    TableFile(vireo_lsm::TreeFile),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Response {
    Position(Position),
    Appended { last_id: Option<EntryId> },
    Conflict { id: EntryId, hint_ids: Option<Vec<EntryId>> },
    HigherVote(Vote),
    Vote { vote: Vote, is_granted: bool, last_id: Option<EntryId> },
    Accepted,
    Refused(Refusal),
    State(Vec<u8>),
    ChunksAppended { last_id: ChunkId },
    Uplink { is_reachable: bool },
}

#[derive(Debug, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    #[error("the peer is recovering")]
    Recovering,
    #[error("the peer has another lineage")]
    OtherLineage,
    #[error("the peer is stopping")]
    Stopping,
    #[error("the peer is not receiving this snapshot")]
    UnknownTransfer,
    #[error("the peer has found the snapshot invalid: {0}")]
    InvalidSnapshot(String),
    #[error("the peer knows a later process of this replica")]
    SupersededProcess,
}
