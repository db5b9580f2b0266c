//! The archive: one copy of the whole history with its proofs, which grows at its end.
//!
//! ```text
//! archive.json  the format version and the network
//! blocks/       a log with one zstd frame for each height from 1: its [`HistoryBlock`]
//! ```
//!
//! A block's records repeat much of its submissions, so one frame for both stores those bytes once.
//!
//! An empty entry, the commit marker, follows each synced group of blocks. A log tells damage from a torn write only
//! by a later entry, so without it the last group would be cut off if it were damaged.

use std::{
    ffi::OsString,
    io::{self, Read},
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use vireo_protocol::{Header, NetworkId, wire::encode};
use vireo_runtime::{
    DirectoryLock, FileError, Log, LogEntry, LogError, LogOptions, LogReader, find_tail_position,
    lock_directory, read_json, write_json,
};

use crate::{
    HistoryBlock,
    history::{HISTORY_VERSION, MAX_BLOCK_BYTES},
};

const FORMAT_FILE: &str = "archive.json";
const BLOCKS_DIRECTORY: &str = "blocks";
const SEGMENT_BYTES: u32 = 256 << 20;
const COMPRESSION_LEVEL: i32 = 3;
/// The submissions of a block follow its records by less than this.
const WINDOW_LOG: u32 = 25;

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Log(#[from] LogError),
    #[error("cannot compress a block")]
    Compression(#[source] io::Error),
    #[error("{0} is not an archive: it has no {FORMAT_FILE}")]
    NotAnArchive(PathBuf),
    #[error("archive version {0} is not supported, expected 1 to {HISTORY_VERSION}")]
    UnsupportedVersion(u32),
    #[error("the archive is of network {actual}, but the genesis file is of network {expected}")]
    WrongNetwork { expected: NetworkId, actual: NetworkId },
    #[error("the archive's block {height} is missing or malformed")]
    Malformed { height: u64 },
    #[error("block {height} does not extend the archive's last block, at height {last_height}")]
    WrongParent { height: u64, last_height: u64 },
}

#[derive(Serialize, Deserialize)]
struct Format {
    version: u32,
    network_id: NetworkId,
}

/// Returns the archive's version.
fn check_format(directory: &Path, expected: NetworkId) -> Result<u32, ArchiveError> {
    if !directory.join(FORMAT_FILE).exists() {
        return Err(ArchiveError::NotAnArchive(directory.to_owned()));
    }
    match read_json(directory.join(FORMAT_FILE))? {
        Format { version, .. } if !(1..=HISTORY_VERSION).contains(&version) => {
            Err(ArchiveError::UnsupportedVersion(version))
        }
        Format { network_id: actual, .. } if actual != expected => {
            Err(ArchiveError::WrongNetwork { expected, actual })
        }
        Format { version, .. } => Ok(version),
    }
}

/// The retention key of an entry is its height.
fn decode_entry(entry: &LogEntry) -> Result<HistoryBlock, ArchiveError> {
    let decode_block = || {
        let mut bytes = Vec::new();
        zstd::Decoder::with_buffer(&entry.bytes[..])?.take(MAX_BLOCK_BYTES.into()).read_to_end(&mut bytes)?;
        borsh::from_slice(&bytes)
    };
    decode_block().map_err(|_| ArchiveError::Malformed { height: entry.retention_key })
}

/// Appends to an archive, which it locks against other writers.
pub struct ArchiveWriter {
    network_id: NetworkId,
    log: Log,
    compressor: zstd::bulk::Compressor<'static>,
    last_header: Option<Header>,
    needs_commit_marker: bool,
    _directory_lock: DirectoryLock,
}

impl ArchiveWriter {
    /// Opens the archive in `directory`, or creates one if that is absent or empty. It reads only the archive's end.
    pub fn open(directory: &Path, network_id: NetworkId) -> Result<Self, ArchiveError> {
        let directory_lock = lock_directory(directory)?;
        let is_data = |name: OsString| name != "lost+found" && !name.as_encoded_bytes().starts_with(b".tmp");
        let mut entries = directory.read_dir().map_err(FileError::from_io(directory))?;
        let is_empty = entries.all(|entry| entry.is_ok_and(|entry| !is_data(entry.file_name())));
        if is_empty || check_format(directory, network_id)? < HISTORY_VERSION {
            write_json(directory.join(FORMAT_FILE), &Format { version: HISTORY_VERSION, network_id })?;
        }
        let (directory, mut last_entry) = (directory.join(BLOCKS_DIRECTORY), None);
        let options = LogOptions {
            segment_bytes: SEGMENT_BYTES,
            first_recovered_position: find_tail_position(&directory)?,
        };
        let mut needs_commit_marker = false;
        let log = Log::open_with(directory, options, |entry| {
            needs_commit_marker = !entry.bytes.is_empty();
            if needs_commit_marker {
                last_entry = Some(entry);
            }
            Ok::<_, LogError>(())
        })?;
        let last_block = last_entry.as_ref().map(decode_entry).transpose()?;
        let mut compressor =
            zstd::bulk::Compressor::new(COMPRESSION_LEVEL).map_err(ArchiveError::Compression)?;
        compressor.window_log(WINDOW_LOG).map_err(ArchiveError::Compression)?;
        let last_header = last_block.map(|block| block.certified.certificate.header);
        Ok(Self {
            network_id,
            log,
            compressor,
            last_header,
            needs_commit_marker,
            _directory_lock: directory_lock,
        })
    }

    pub fn get_last_header(&self) -> Option<&Header> {
        self.last_header.as_ref()
    }

    /// Returns the last height that was appended, or 0.
    pub fn get_height(&self) -> u64 {
        self.last_header.map_or(0, |header| header.height)
    }

    /// Appends the next height, which the caller has verified. It is durable after [`Self::sync`].
    pub fn append_block(&mut self, block: &HistoryBlock) -> Result<(), ArchiveError> {
        let (header, last_height) = (block.certified.certificate.header, self.get_height());
        let parent = self.last_header.map(|last| last.compute_digest(&self.network_id)).unwrap_or_default();
        if (header.height, header.parent) != (last_height + 1, parent) {
            return Err(ArchiveError::WrongParent { height: header.height, last_height });
        }
        let frame = self.compressor.compress(&encode(block)).map_err(ArchiveError::Compression)?;
        self.log.append(&frame, header.height)?;
        (self.last_header, self.needs_commit_marker) = (Some(header), true);
        Ok(())
    }

    pub fn sync(&mut self) -> Result<(), ArchiveError> {
        self.log.sync()?;
        if std::mem::take(&mut self.needs_commit_marker) {
            self.log.append(&[], self.get_height())?;
            self.log.sync()?;
        }
        Ok(())
    }
}

/// Reads an archive as it was when it was opened, while a writer may extend it. It verifies only checksums.
pub struct ArchiveReader {
    blocks_directory: PathBuf,
    height: u64,
}

impl ArchiveReader {
    pub fn open(directory: &Path, network_id: NetworkId) -> Result<Self, ArchiveError> {
        check_format(directory, network_id)?;
        let (blocks_directory, mut height) = (directory.join(BLOCKS_DIRECTORY), 0);
        LogReader::default().scan_from(
            &blocks_directory,
            find_tail_position(&blocks_directory)?,
            |entry| {
                height = entry.retention_key;
                Ok::<_, LogError>(())
            },
        )?;
        Ok(Self { blocks_directory, height })
    }

    pub fn get_height(&self) -> u64 {
        self.height
    }

    /// Leaves out the blocks above `height`.
    pub fn limit_height(&mut self, height: u64) {
        self.height = self.height.min(height);
    }

    pub fn read_header(&self, height: u64) -> Result<Header, ArchiveError> {
        let mut header = None;
        self.visit_blocks(height..=height, |block| {
            header = Some(block.certified.certificate.header);
            Ok::<_, ArchiveError>(())
        })?;
        header.ok_or(ArchiveError::Malformed { height })
    }

    /// Passes each block of `heights`, which end at [`Self::get_height`] or below, to `visit_block`.
    pub fn visit_blocks<E: From<ArchiveError> + From<LogError>>(
        &self,
        heights: RangeInclusive<u64>,
        mut visit_block: impl FnMut(HistoryBlock) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut height, last_height) = heights.into_inner();
        let result = LogReader::default().scan_from_key(&self.blocks_directory, None, height, |entry| {
            if height > last_height {
                return Err(ScanEnd(Ok(())));
            }
            if entry.retention_key == height {
                (decode_entry(&entry).map_err(E::from).and_then(&mut visit_block))
                    .map_err(|error| ScanEnd(Err(error)))?;
                height += 1;
            }
            Ok(())
        });
        result.or_else(|ScanEnd(result)| result)?;
        if height <= last_height { Err(ArchiveError::Malformed { height }.into()) } else { Ok(()) }
    }
}

/// The result of a scan that stops before the log's end.
struct ScanEnd<E>(Result<(), E>);

impl<E: From<LogError>> From<LogError> for ScanEnd<E> {
    fn from(error: LogError) -> Self {
        Self(Err(error.into()))
    }
}
