//! The messages with which nodes and archivers copy history. Whoever receives history verifies it.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_protocol::{
    CertifiedBlock, EncodedSubmission, Event, Header, NetworkId, Record,
    wire::{Channel, Message},
};

use crate::Block;

/// The most heights of one query. A node ignores the excess.
pub(super) const MAX_HEIGHTS_PER_QUERY: usize = 1024;

/// The input of one height, from which an auditor executes it again.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockProofs {
    /// The preimage of the header's `block_digest`.
    pub block: Block,
    /// One for each digest in `block`.
    pub submissions: Vec<EncodedSubmission>,
}

impl BlockProofs {
    /// Returns whether these are exactly the bytes that `header` commits to.
    pub fn is_input_of(&self, header: &Header, network_id: &NetworkId) -> bool {
        let digests = self.submissions.iter().map(EncodedSubmission::compute_digest);
        self.block.compute_digest(network_id) == header.block_digest
            && digests.eq(self.block.submissions.iter().copied())
    }
}

/// Returns whether executing a block with `records` again takes any submission. Windows start and end without one.
pub fn needs_proofs(records: &[Record]) -> bool {
    records.iter().any(|record| {
        !matches!(
            record.event,
            Event::ClaimSettled { .. } | Event::ClaimRejected { .. } | Event::WindowsStarted { .. }
        )
    })
}

/// One node's uncertified word on what it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryStatus {
    pub certified_height: u64,
    /// The node serves every receipt up to this height.
    pub receipt_height: u64,
    /// The node holds its whole share of the proofs above `pruned_height`, up to this height.
    pub proof_height: u64,
    /// The proofs up to this height are archived or discarded.
    pub pruned_height: u64,
    /// Whether the node accepts acknowledgements from the key that asked.
    pub is_archiver_known: bool,
    /// Whether the node answers that key's queries for blocks and proofs.
    pub is_reader_authorized: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum HistoryQuery {
    Status,
    Blocks { first_height: u64 },
    Proofs { heights: Vec<u64> },
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum HistoryResult {
    Status(HistoryStatus),
    /// Empty if the node lacks the first.
    Blocks(Vec<CertifiedBlock>),
    /// Answers a prefix of the heights, which is empty only if the node lacks the first.
    Proofs(Vec<BlockProofs>),
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum HistoryMessage {
    Query {
        request_id: u64,
        query: HistoryQuery,
    },
    Result {
        request_id: u64,
        result: HistoryResult,
    },
    /// The sender, a settlement node, has synced the whole pack.
    PackFiled {
        index: u64,
    },
    /// The sender, an archiver, has verified and synced every height up to `height`.
    Archived {
        network_id: NetworkId,
        height: u64,
    },
}

impl Message for HistoryMessage {
    const CHANNEL: Channel = Channel::History;
}
