//! Messages between settlement nodes. Simplex votes and certificates travel on a network of their own.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, Signature};
use vireo_protocol::{
    CertifiedHeader, EncodedSubmission,
    wire::{Channel, Message},
};
use vireo_store::SnapshotChunk;

use crate::Block;

/// The most digests or signatures in one message. A receiver ignores the excess.
pub const MAX_ITEMS_PER_MESSAGE: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    Replica(ReplicaMessage),
    /// Answers [`ReplicaMessage::GetSubmissions`], one submission a message.
    Submission(EncodedSubmission),
    /// Sent at start-up. `nonce` is fresh for each start. Only a node in the same `epoch` answers.
    GetVoteReport {
        epoch: u32,
        nonce: Digest,
        /// If so, a node that has lost its votes too does not answer.
        has_lost_votes: bool,
    },
    VoteReport {
        nonce: Digest,
        report: VoteReport,
    },
    /// Index 0 opens a snapshot, and each further request continues it.
    GetSnapshotPart {
        index: u32,
    },
    SnapshotPart {
        index: u32,
        part: SnapshotPart,
    },
    /// Sent after a step of the sender's system clock, until the committee's clocks agree with it.
    GetSystemTime,
    SystemTime {
        unix_time_ms: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SnapshotPart {
    Offer(SnapshotOffer),
    Chunk(SnapshotChunk),
    End,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotOffer {
    pub certificate: CertifiedHeader,
    /// The chunks hold at most this many rows in all.
    pub max_row_count: u64,
}

impl Message for PeerMessage {
    const CHANNEL: Channel = Channel::SettlementPeer;
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReplicaMessage {
    /// The sender has synced these submissions, and it or 11 other nodes have verified them.
    Announce(Vec<Digest>),
    GetSubmissions(Vec<Digest>),
    /// The sender leads the block's view, and is about to vote for this block.
    Proposal(Arc<Block>),
    GetBlocks(Vec<Digest>),
    Blocks(Vec<Arc<Block>>),
    /// The sender's certified height, and its signatures of headers above it, by height.
    Progress {
        certified_height: u64,
        signatures: Vec<(u64, Signature)>,
    },
}

/// What a node knows of consensus and of the requester's votes. The byte strings are in Simplex's encoding.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteReport {
    pub is_voting: bool,
    pub certified_height: u64,
    /// The notarization, nullification or finalization with the highest view.
    pub highest_certificate: Option<Vec<u8>>,
    pub highest_finalization: Option<Vec<u8>>,
    /// The requester's own signed vote with the highest view.
    pub requester_vote: Option<Vec<u8>>,
}
