//! The files in a data directory that keep a node from voting across its restarts.

use std::{
    fs,
    path::{Path, PathBuf},
};

use vireo_runtime::{FileError, sync_directory, write_private_file};

#[derive(Clone)]
pub struct Marker(PathBuf);

impl Marker {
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
