//! The settlement node: consensus, mempool, header certification and synchronization.
//!
//! Clients send each submission to all 16 nodes. A node verifies it, syncs it and announces its digest. Simplex
//! orders [`Block`]s of digests that 11 nodes announced. Each node executes the finalized blocks, and 11 signatures
//! of the resulting header make its receipts final.
//!
//! [`Replica`] is the synchronous core. [`run_settlement_node`] connects it to Simplex, the sockets and the disk.

mod admission;
mod block;
mod catch_up;
mod certification;
mod chain;
mod history;
mod hold_back;
mod mempool;
mod message;
mod node;
mod node_set;
mod pacing;
mod peer_monitor;
mod recovery;
mod replica;
mod slowdown;
mod stage_timer;
#[cfg(test)]
mod test_support;

pub use admission::{LedgerHints, parse_submission};
pub use block::{Block, MAX_SUBMISSIONS_PER_BLOCK, compute_genesis_digest};
pub use history::{
    BlockProofs, ClientStopped, HistoryClient, HistoryMessage, HistoryStatus, PROOFS_DIRECTORY, Pack,
    PackError, list_pack_indexes, needs_proofs,
};
pub use mempool::{Candidate, DisputeSubject, Lane, Round, RoundItem, RoundKind, Source, SubmissionRecord};
pub use message::{PeerMessage, ReplicaMessage, SnapshotOffer, SnapshotPart, VoteReport};
pub use node::{
    Marker, PENDING_DIRECTORY, StoppedNode, SubmissionLogEntry, run_settlement_node,
    run_settlement_node_until,
};
pub use node_set::NodeIndex;
pub use pacing::{IDLE_BLOCK_INTERVAL_MS, MIN_BLOCK_INTERVAL_MS};
pub use recovery::{Recovery, Seal, SealedState};
pub use replica::{
    BlockLogCommand, Command, Effects, ExecutableBlock, Input, Job, MAX_CLOCK_SKEW_MS, Now, RecoveredState,
    Replica, ReplicaConfig, ReplicaRecovery, StoreCommand, SubmissionLogCommand,
};
pub use slowdown::Slowdown;
