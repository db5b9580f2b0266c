//! An LSM tree without a journal or a memtable: each sorted batch is ingested as one run, atomically and durably.
//!
//! `journal/state-storage.md` and `journal/gateway-history.md` have the measurements behind the settings.

mod files;
mod tree;

use std::{io, path::PathBuf};

pub use files::{TABLES_DIRECTORY, TreeFile, list_tree_files, verify_tree};
pub use tree::{Tree, TreeSettings};

#[derive(Debug, thiserror::Error)]
pub enum TreeError {
    #[error("cannot access {path}")]
    Io { path: PathBuf, source: io::Error },
    #[error("{0} does not match its checksum")]
    Corrupt(PathBuf),
    #[error("an LSM tree has failed")]
    Tree(#[from] lsm_tree::Error),
}
