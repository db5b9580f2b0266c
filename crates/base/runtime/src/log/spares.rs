//! The files of pruned segments, which later segments overwrite.
//!
//! Overwriting allocates no blocks and changes no metadata, so a disk takes about twice the bytes a second: see
//! `journal/log.md`. The old records stay behind the new ones. A new salt invalidates them, so recovery cuts them as
//! a torn tail.

use std::{
    fs,
    path::{Path, PathBuf},
};

use super::{LogError, segment::Segment};
use crate::files::sync_directory;

const MAX_SPARE_COUNT: usize = 4;
/// The dot marks a temporary file.
const SPARE_PREFIX: &str = ".spare-";

pub(super) struct Spares {
    directory: PathBuf,
    max_file_bytes: u64,
    paths: Vec<PathBuf>,
}

impl Spares {
    /// Deletes the spare files of an earlier process.
    pub fn open(directory: &Path, segment_bytes: u32) -> Result<Self, LogError> {
        let remove_spares = || {
            for file in fs::read_dir(directory)? {
                let file = file?;
                if file.file_name().as_encoded_bytes().starts_with(SPARE_PREFIX.as_bytes()) {
                    fs::remove_file(file.path())?;
                }
            }
            Ok(())
        };
        remove_spares().map_err(LogError::from_io(directory))?;
        Ok(Self {
            directory: directory.to_owned(),
            max_file_bytes: 2 * u64::from(segment_bytes),
            paths: Vec::new(),
        })
    }

    /// Takes the pruned `segment` with `index` out of its log. It is deleted if there are enough spares, or if a large
    /// entry has made it far longer than its successor will be.
    pub fn add_segment(&mut self, index: u32, segment: Segment) -> Result<(), LogError> {
        if self.paths.len() == MAX_SPARE_COUNT || segment.get_file_length()? > self.max_file_bytes {
            return fs::remove_file(&segment.path).map_err(LogError::from_io(&segment.path));
        }
        let path = self.directory.join(format!("{SPARE_PREFIX}{index}"));
        // After a crash, the old name must not lead to a file with a new salt.
        (fs::rename(&segment.path, &path).and_then(|()| sync_directory(&self.directory)))
            .map_err(LogError::from_io(&segment.path))?;
        self.paths.push(path);
        Ok(())
    }

    /// Turns a spare file, if there is one, into an empty and durable segment at `path`.
    pub fn take_segment(&mut self, path: &Path) -> Result<Option<Segment>, LogError> {
        let Some(spare_path) = self.paths.pop() else { return Ok(None) };
        Segment::open(&spare_path, true)?.replace_salt()?;
        (fs::rename(&spare_path, path).and_then(|()| sync_directory(&self.directory)))
            .map_err(LogError::from_io(path))?;
        Segment::open(path, true).map(Some)
    }
}
