//! Copies and removes data directories.

use std::{fs, io, path::Path};

use anyhow::{Context, Result};
use vireo_runtime::create_private_directory;

pub(super) fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    copy_entries(source, destination)
        .with_context(|| format!("cannot copy {} to {}", source.display(), destination.display()))
}

fn copy_entries(source: &Path, destination: &Path) -> io::Result<()> {
    create_private_directory(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let destination = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_entries(&entry.path(), &destination)?;
        } else {
            fs::copy(entry.path(), destination)?;
        }
    }
    Ok(())
}

/// Does nothing if `directory` is absent, as after an earlier wipe.
pub(super) fn remove_directory(directory: &Path) -> Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", directory.display())),
    }
}
