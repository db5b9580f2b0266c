//! A node's logs, files and table, on one disk or replicated with Raft across three.
//!
//! [`Storage`] hands out a [`Session`] whenever this replica may write. A caller reads its logs, rebuilds its state,
//! writes until the session ends, drops that state, and waits for the next session. That code is the same for one
//! replica and for three, and so are the formats of the logs and files.
//!
//! A write is *committed* once it is synced on the only disk, or on two of the three. Three rules fence a deposed replica:
//!
//! 1. A completion is delivered only after a commit, which a deposed replica cannot make. This depends on no clock.
//! 2. What a log stores of a session is a prefix of its writes, and the next session reads all of that prefix.
//! 3. [`Session::is_fenced`] becomes true before another replica can get a session, if the clocks run at similar rates.
//!
//! `journal/replication.md` has the safety arguments and the measurements.

mod cache;
mod config;
mod error;
mod group;
mod session;
mod single;
mod storage;
mod streams;
mod table;

pub use cache::Cache;
pub use config::{
    Committee, ExternalState, FileSpec, GroupConfig, LogSpec, Reachability, Retention, StartMode,
    StorageConfig, Uplink,
};
pub use error::StorageError;
pub use group::{Obstacle, ReplicaMessage, apply_raft_log};
pub use session::{Continuity, LogWriter, MAX_WRITE_BYTES, Session, StartKind};
pub use storage::{Status, Storage};
pub use vireo_runtime::{RAFT_DIRECTORY, REPLICA_COUNT, ReplicaState};
