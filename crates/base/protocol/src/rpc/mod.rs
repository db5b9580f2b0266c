//! The interface of a settlement node for everyone outside the committee.
//!
//! Reads are stateless long polls. A reader therefore sets its own pace, and can continue at any node.

mod assertion;
mod capability;
mod holding;
mod pacer;
mod public;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::Digest;

pub use self::{assertion::*, capability::*, holding::*, pacer::*, public::*};
use crate::{
    CertifiedBlock, CertifiedHeader, EncodedSubmission, HeaderId, Nullifier, ProvedRecord, Receipt, StateKey,
    StateValue, Stream,
    limits::{MAX_CHANGES_PER_RESPONSE, MAX_SUBMISSION_BYTES},
    wire::{Channel, Message},
};

pub const MAX_NOTES_PER_QUERY: usize = 4_096;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LedgerRequest {
    Submit(EncodedSubmission),
    Read(ReadRequest),
    /// Asks for the changes whose number is above `change_count`. A node answers at once, even while it catches up.
    GetChanges {
        change_count: u32,
    },
    /// Extends the sender's read rights until it disconnects. It has no response, and precedes any later read.
    Authorize(Vec<ReadCapability>),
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
    /// A certified header that the reader holds. A node whose chain has another one answers [`ReadResult::Fork`].
    pub held_header: Option<HeaderId>,
}

impl ReadRequest {
    /// Raises the `min_height` of a reader that holds no header to `executed_height`, the highest that the node
    /// may have signed. A restarted reader may have acted on a certificate that only another node has so far.
    pub fn resolve_min_height(&mut self, executed_height: u64) {
        if self.min_height == 0 && !matches!(self.query, Query::Blocks { .. } | Query::BlockPage { .. }) {
            self.min_height = executed_height;
        }
        self.min_height = self.min_height.max(self.held_header.map_or(0, |held| held.height));
    }
}

/// A position in `stream`. In a query, it is that of the first record that the reader lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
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
    /// A page of the public feed. The node waits until there is one.
    Public(PublicQuery),
    /// The height from which to look for the record that consumed a nullifier.
    Locate(Nullifier),
    /// Whether the node agrees with another node's assertion.
    Confirm(Box<Assertion>),
    /// The node's signatures over an account's past holdings.
    Holdings(HoldingQuery),
    /// Whether each of at most [`MAX_NOTES_PER_QUERY`] notes is unspent after the last block that the node has executed.
    Notes(Vec<Nullifier>),
    /// Like [`Self::Blocks`], but only the first block may take the result above `max_bytes`.
    BlockPage {
        first_height: u64,
        max_bytes: u32,
    },
}

impl Query {
    /// Returns the keys of the [`StateValues`] that answer this query.
    pub fn list_state_keys(&self) -> Vec<StateKey> {
        match self {
            Self::Records { cursors, with_counts: true, .. } => {
                cursors.iter().map(|cursor| StateKey::RecordCount(cursor.stream)).collect()
            }
            Self::State { keys } => keys.clone(),
            _ => Vec::new(),
        }
    }

    /// Returns the answer of a node that has reached `min_height`, and has waited in vain for something to return.
    pub fn create_empty_result(&self) -> ReadResult {
        match self {
            Self::Records { with_counts: false, .. } => {
                ReadResult::Records { blocks: Vec::new(), counts: None }
            }
            Self::Blocks { .. } | Self::BlockPage { .. } => ReadResult::Blocks(Vec::new()),
            Self::Public(_) => ReadResult::Public(None),
            Self::Records { .. }
            | Self::State { .. }
            | Self::Locate(_)
            | Self::Confirm(_)
            | Self::Holdings(_)
            | Self::Notes(_) => ReadResult::Unavailable,
        }
    }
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
    /// At most [`MAX_CHANGES_PER_RESPONSE`] changes, and the node's word on its total. The next changes follow the earlier
    /// recoveries that have accepted a loss, since the reader may hold discarded changes under their numbers.
    Changes {
        receipts: Vec<Arc<Receipt>>,
        change_count: u32,
    },
    /// Precedes a large [`Self::Read`] of records, so that its reader can tell a busy link from a stalled node.
    Sending {
        request_id: u64,
    },
}

impl LedgerResponse {
    /// Returns the messages that answer a read with `result`.
    pub fn list_read_responses(request_id: u64, result: ReadResult) -> impl Iterator<Item = Self> {
        const MAX_UNANNOUNCED_RECORDS: usize = 8;
        let is_large = matches!(&result, ReadResult::Records { blocks, counts: None }
            if blocks.iter().map(|block| block.records.len()).sum::<usize>() > MAX_UNANNOUNCED_RECORDS);
        is_large
            .then_some(Self::Sending { request_id })
            .into_iter()
            .chain([Self::Read { request_id, result }])
    }

    /// Answers [`LedgerRequest::GetChanges`].
    pub fn from_changes(configuration: &crate::Configuration, change_count: u32) -> Self {
        let recoveries = (configuration.list_lossy_recoveries().rev())
            .filter(|recovery| recovery.get_change().number <= change_count)
            .map(|recovery| recovery.get_receipt().clone());
        let mut recoveries = Vec::from_iter(recoveries.take(MAX_CHANGES_PER_RESPONSE / 2));
        recoveries.reverse();
        let receipts = recoveries.into_iter().chain(configuration.list_receipts_after(change_count));
        Self::Changes {
            receipts: receipts.take(MAX_CHANGES_PER_RESPONSE).collect(),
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
        reason: InvalidReason,
    },
}

/// Why a node refuses a submission. It has no text, so a faulty node cannot write to a client's log or API.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum InvalidReason {
    #[error("the submission has {byte_count} bytes, the limit is {MAX_SUBMISSION_BYTES}")]
    TooLarge { byte_count: u64 },
    #[error("the bytes do not encode a submission")]
    Undecodable,
    #[error("the submission breaks a rule of stateless validation")]
    Malformed,
    #[error("a signature is invalid")]
    InvalidSignature,
    #[error("a proof is invalid")]
    InvalidProof,
    #[error("expiry_ms {expiry_ms} is not after ledger_time_ms {ledger_time_ms}")]
    Expired { expiry_ms: u64, ledger_time_ms: u64 },
    #[error("the ledger already has a change with number {number}")]
    DuplicateChange { number: u32 },
    #[error("every claim is past the status that the submission requires, or is of another trade")]
    NoApplicableClaim,
    #[error("the market change lacks the signatures of a decision quorum that has stored its update")]
    UnstagedUpdate,
    #[error("the proof is under a scheme that the operators have replaced")]
    ReplacedProofScheme,
    #[error("a recovery of the committee takes `vireo recovery`, and never passes through consensus")]
    RecoveryThroughConsensus,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockRecords {
    pub certificate: CertifiedHeader,
    pub records: Vec<ProvedRecord>,
    /// The positions of the records that the reader must not see: see [`crate::Record::find_withheld_position`].
    pub withheld: Vec<Cursor>,
}

/// The value of each requested key at the node's latest certified header.
///
/// They are an [`Assertion`], since the hashes of a Merkle proof would reveal other accounts' record counts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateValues {
    pub certificate: CertifiedHeader,
    pub values: Vec<Option<StateValue>>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReadResult {
    /// `blocks` is a prefix of the requested records, cut at `max_record_count` or at the node's size limit.
    /// `counts` holds [`StateKey::RecordCount`] for each cursor, if `with_counts` was set.
    Records {
        blocks: Vec<BlockRecords>,
        counts: Option<StateValues>,
    },
    State(StateValues),
    Blocks(Vec<CertifiedBlock>),
    /// The node is below `min_height`, catching up or overloaded, or the request exceeds a limit.
    Unavailable,
    /// The reader lacks the right to some part of the query.
    Unauthorized,
    Public(Option<PublicPage>),
    /// The node's uncertified word that no record below `first_height` has consumed the nullifier.
    Located {
        first_height: u64,
    },
    Confirmed(bool),
    /// Signs the [`HoldingStatement`] of each asset, in ascending order of asset.
    Holdings(Vec<vireo_crypto::Signature>),
    /// The node's uncertified word on whether each note is unspent.
    Notes(Vec<bool>),
    /// The node's certificate at the height of [`ReadRequest::held_header`], which is for another header.
    Fork(CertifiedHeader),
}

impl ReadResult {
    pub fn find_state(&self) -> Option<&StateValues> {
        match self {
            Self::Records { counts, .. } => counts.as_ref(),
            Self::State(state) => Some(state),
            _ => None,
        }
    }
}
