//! Keeps the ledger's past available: the proofs of certified blocks, and the receipts before a snapshot.
//!
//! ```text
//! pending log ──certified──▶ a pack on 6 nodes ──every archiver has acknowledged──▶ deleted
//! ```
//!
//! A *pack* holds the proofs of 16 consecutive heights. No node lets go of a pack's submissions before it has filed
//! that pack itself, or 6 nodes have reported that they hold it. `journal/history.md` has the argument.

mod acknowledgements;
mod backfill;
mod client;
mod message;
mod pack_replication;
mod packs;
mod retention;
mod service;

pub use client::{ClientStopped, HistoryClient};
pub use message::{BlockProofs, HistoryMessage, HistoryStatus, needs_proofs};
pub use packs::{PROOFS_DIRECTORY, Pack, PackError, list_pack_indexes};
pub(crate) use retention::{ProofStore, RetentionPolicy};
pub(crate) use service::{HistoryContext, HistoryService};
