//! The files in a data directory that decide across a node's restarts whether it may vote.

use std::{
    fs,
    path::{Path, PathBuf},
};

use vireo_runtime::{Abstention, FileError, create_private_directory, sync_directory, write_private_file};

#[derive(Clone)]
pub struct Marker(PathBuf);

impl Marker {
    pub fn new(path: PathBuf) -> Self {
        Self(path)
    }

    /// Exists while the disk may lack votes that this node's key has cast.
    pub fn for_lost_votes(data_directory: &Path) -> Self {
        Self(data_directory.join("lost-votes"))
    }

    /// Exists once the node has ended its voting in `epoch`, for a recovery.
    pub(super) fn for_seal(data_directory: &Path, epoch: u32) -> Self {
        Self(data_directory.join(format!("sealed-{epoch}")))
    }

    pub fn exists(&self) -> bool {
        self.0.exists()
    }

    pub fn create(&self) -> Result<(), FileError> {
        create_private_directory(self.get_directory()).map_err(FileError::from_io(self.get_directory()))?;
        write_private_file(&self.0, &[])
    }

    fn get_directory(&self) -> &Path {
        self.0.parent().expect("the marker is in a data directory")
    }

    pub(super) fn remove(&self) -> Result<(), FileError> {
        if !self.exists() {
            return Ok(());
        }
        fs::remove_file(&self.0)
            .and_then(|()| sync_directory(self.get_directory()))
            .map_err(FileError::from_io(&self.0))
    }
}

/// Returns why the node with `data_directory` does not vote in `epoch`.
pub(super) fn read_abstention(data_directory: &Path, epoch: u32) -> Option<Abstention> {
    (Marker::for_seal(data_directory, epoch).exists().then_some(Abstention::Sealed))
        .or(Marker::for_lost_votes(data_directory).exists().then_some(Abstention::LostVotes))
}
