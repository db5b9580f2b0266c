//! The interface of a settlement node for everyone outside the committee.
//!
//! Reads are stateless long polls. A reader therefore sets its own pace, and can continue at any node.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::Digest;

use crate::{
    CertifiedBlock, CertifiedHeader, EncodedSubmission, ProvedRecord, Receipt, StateKey, StateProof, Stream,
    wire::{Channel, Message},
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LedgerRequest {
    Submit(EncodedSubmission),
    Read(ReadRequest),
    /// Asks for the changes whose number is above `change_count`. A node answers at once, even while it catches up.
    GetChanges {
        change_count: u32,
    },
}

impl Message for LedgerRequest {
    const CHANNEL: Channel = Channel::LedgerRequest;
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadRequest {
    pub request_id: u64,
    /// The node answers only from a certified height of at least `min_height`.
    pub min_height: u64,
    /// How long the node may wait for `min_height`, or for something to return.
    pub max_wait_ms: u32,
    pub query: Query,
}

impl ReadRequest {
    /// Raises the `min_height` of a reader that holds no header to `executed_height`, the highest that the node
    /// may have signed. A restarted reader may have acted on a certificate that only another node has so far.
    pub fn resolve_min_height(&mut self, executed_height: u64) {
        if self.min_height == 0 && !matches!(self.query, Query::Blocks { .. }) {
            self.min_height = executed_height;
        }
    }
}

/// The first record of `stream` that the reader lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    pub stream: Stream,
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// The records from `cursors` on, in ledger order. Without `with_counts` the node waits until there is one.
    Records {
        cursors: Vec<Cursor>,
        max_record_count: u32,
        with_counts: bool,
    },
    State {
        keys: Vec<StateKey>,
    },
    /// Consecutive blocks from `first_height` on. The node waits until there is one.
    Blocks {
        first_height: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LedgerResponse {
    Submitted {
        digest: Digest,
        status: SubmitStatus,
    },
    Read {
        request_id: u64,
        result: ReadResult,
    },
    /// The next changes, at most [`crate::limits::MAX_CHANGES_PER_RESPONSE`], and the node's word on its total.
    Changes {
        receipts: Vec<Arc<Receipt>>,
        change_count: u32,
    },
}

impl LedgerResponse {
    /// Answers [`LedgerRequest::GetChanges`].
    pub fn from_changes(configuration: &crate::Configuration, change_count: u32) -> Self {
        let receipts = configuration.list_receipts_after(change_count);
        Self::Changes {
            receipts: receipts.take(crate::limits::MAX_CHANGES_PER_RESPONSE).collect(),
            change_count: configuration.get_change_count(),
        }
    }
}

impl Message for LedgerResponse {
    const CHANNEL: Channel = Channel::LedgerResponse;
}

/// One node's uncertified word on a submission. Only a receipt is final.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::IntoStaticStr, strum::VariantNames,
)]
#[strum(serialize_all = "snake_case")]
pub enum SubmitStatus {
    /// The node has verified and synced the submission, or has already executed it.
    Stored,
    Busy {
        retry_after_ms: u32,
    },
    /// The submission is invalid, or cannot have any effect.
    Invalid {
        reason: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockRecords {
    pub certificate: CertifiedHeader,
    pub records: Vec<ProvedRecord>,
}

/// One proof for each requested key, against the node's latest certified header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvedState {
    pub certificate: CertifiedHeader,
    pub proofs: Vec<StateProof>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReadResult {
    /// `blocks` is a prefix of the requested records, cut at `max_record_count` or at the node's size limit.
    /// `counts` proves [`StateKey::RecordCount`] for each cursor, if `with_counts` was set.
    Records {
        blocks: Vec<BlockRecords>,
        counts: Option<ProvedState>,
    },
    State(ProvedState),
    Blocks(Vec<CertifiedBlock>),
    /// The node is below `min_height`, catching up or overloaded, or the request exceeds a limit.
    Unavailable,
}
