//! A settlement node's durable ledger state, receipts and read service.
//!
//! ```text
//! directory/log           every block's records and certificate, written once and kept for ever
//! directory/backfill      the same for the blocks up to the snapshot, if the store began with one
//! directory/certificates  those of the latest blocks without records, until a descendant certifies them in the log
//! directory/tables        notes, nullifiers, claims, the state tree and the indexes, as of the last checkpoint
//! ```
//!
//! The log is the source of truth and the write-ahead log, so a block costs one append and one sync. Changes to
//! the tables collect in memory, and a background thread writes them as one atomic checkpoint once their last
//! block is certified and synced. A restart loads the checkpoint and replays the log from there. Deleted tables
//! are rebuilt from a log that begins at genesis.

mod backfill;
mod cache;
mod certificates;
mod checkpoint;
mod codec;
mod empty_blocks;
mod entry;
mod error;
mod history;
mod metrics;
mod public;
mod query;
mod reader;
mod sharded_map;
mod snapshot;
mod store;
mod tables;
mod writer;

pub use backfill::Backfill;
pub use certificates::RECENT_CERTIFICATES_DIRECTORY;
pub use codec::{CompressedRecords, RecordDecoder};
pub use entry::{Entry as LedgerLogEntry, Format};
pub use error::StoreError;
pub use query::MAX_RESULT_BYTES;
pub use reader::StoreReader;
pub use snapshot::{MAX_ROWS_PER_CHUNK, SnapshotChunk, SnapshotExport, SnapshotImport};
pub use store::{Store, StoreOptions};
pub use tables::verify_tables;
pub use vireo_ledger_rules::{BlockInput, ClaimStatus, ClaimSummary};
