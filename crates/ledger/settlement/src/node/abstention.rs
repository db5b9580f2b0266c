//! The files in a data directory that keep a node from voting across its restarts.

use std::{
    fs,
    path::{Path, PathBuf},
};

use vireo_runtime::{FileError, sync_directory, write_private_file};

/// Exists while the disk may lack votes that this node's key has cast.
#[derive(Clone)]
pub struct LostVotesMarker(PathBuf);

impl LostVotesMarker {
    pub fn new(data_directory: &Path) -> Self {
        Self(data_directory.join("lost-votes"))
    }

    pub fn exists(&self) -> bool {
        self.0.exists()
    }

    pub fn create(&self) -> Result<(), FileError> {
        write_private_file(&self.0, &[])
    }

    pub(super) fn remove(&self) -> Result<(), FileError> {
        if !self.exists() {
            return Ok(());
        }
        let directory = self.0.parent().expect("the marker is in a data directory");
        fs::remove_file(&self.0).and_then(|()| sync_directory(directory)).map_err(FileError::from_io(&self.0))
    }
}
