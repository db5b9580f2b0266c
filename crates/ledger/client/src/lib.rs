//! Ledger client that verifies receipts and reads from the genesis keys on, and follows configuration changes.
//!
//! [`LedgerClient`] is a synchronous component for a core to embed. It trusts no single settlement node: it
//! verifies every certificate, has six nodes agree on whatever comes without a proof, never accepts state older than
//! a header that it holds, and regularly asks another node for record counts, which exposes a node that lags or omits
//! records. Each read names the highest header that it holds, and a node of another history answers with the proof of
//! the fork, which ends the process. So does a certified change that contradicts that header, or one of its changes.

mod backlog;
mod capabilities;
mod client;
mod confirmations;
mod nodes;
mod quorum_read;
mod stall_check;
mod submissions;
mod subscription;
mod verifier;

use std::sync::Arc;

pub use client::{ClientOptions, LedgerClient};
pub use submissions::SubmissionOutcome;
use vireo_crypto::Digest;
use vireo_protocol::{CertifiedBlock, Configuration, Header, Receipt, StateValue, Stream, rpc::PublicPage};

#[derive(Clone, Debug)]
pub enum LedgerUpdate {
    /// The configuration after one or more new changes. It precedes every other update from their heights on.
    Configuration(Arc<Configuration>),
    /// The next record of a subscribed stream. A record in two subscribed streams is delivered for each.
    Receipt {
        stream: Stream,
        sequence: u64,
        receipt: Arc<Receipt>,
    },
    /// Takes the place of the receipt of a dispute that the stream's account began, in a trade of other accounts.
    Withheld {
        stream: Stream,
        sequence: u64,
    },
    /// Every record of every subscribed stream, up to and including this header's block, has been delivered.
    ///
    /// The first one follows the answers of 11 nodes, and is no older than any of them.
    Complete(Header),
    Submission {
        digest: Digest,
        outcome: SubmissionOutcome,
    },
    /// The answer to [`LedgerClient::read`].
    Read {
        request_id: u64,
        result: Result<VerifiedRead, ReadError>,
    },
}

/// The verified result of the [`vireo_protocol::rpc::Query`] variant with the same name.
#[derive(Clone, Debug)]
pub enum VerifiedRead {
    /// At least one record, in ledger order, without a gap after any of the query's cursors. `None` is a
    /// [`LedgerUpdate::Withheld`] one.
    Records(Vec<Option<Arc<Receipt>>>),
    /// One value for each key.
    State {
        header: Header,
        values: Vec<Option<StateValue>>,
    },
    /// At least one block.
    Blocks(Vec<CertifiedBlock>),
    Public(PublicPage),
    /// A height that is not above a correct node's answer.
    Locate {
        first_height: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("no settlement node returned a result within {timeout_ms} ms")]
    Timeout { timeout_ms: u64 },
    #[error("the settlement nodes have refused the read as unauthorized")]
    Unauthorized,
}
