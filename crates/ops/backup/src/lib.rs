//! Backups of any node, taken from its files while it runs and without its cooperation.
//!
//! Every file of a node is an append-only log, or is written once and replaced atomically. Files that were all
//! present at one moment are therefore a state that a crash could have left, from which the node recovers.
//! Keys never enter a data backup: [`export_keys`] encrypts them into a file of their own.

mod command_keys;
mod create;
mod error;
mod keys;
mod manifest;
mod restore;

pub use create::{ApplyRaftLog, create_backup};
pub use error::BackupError;
pub use keys::{export_keys, import_keys};
pub use manifest::{BackupFile, DATA_DIRECTORY, Manifest};
pub use restore::{StagedRestore, verify_backup};
