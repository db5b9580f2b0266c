//! The format of a segment file, and its recovery. Integers are little-endian.
//!
//! ```text
//! segment: magic (8 bytes), version (u32), salt (u32), CRC-32 of these (u32), then records
//! record:  entry length (u32), entry CRC-32 (u32), retention key (u64), synced length (u64), header CRC-32 (u32),
//!          entry
//! ```
//!
//! The last segment may end in zeros or in the records of a recycled file, neither of which are valid records.
//!
//! Unsynced writes can reach the disk in any order, so a valid record after an invalid one does not show by itself
//! that confirmed data is damaged. Each header therefore states how much of the segment was synced when it was
//! written. A header's checksum covers its offset and the segment's random salt, so no entry can imitate one.

use std::{
    fs::File,
    io::{self, BufReader, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use super::{LogError, MAX_ENTRY_BYTES};
use crate::files::write_atomically;

const MAGIC: &[u8; 8] = b"vireolog";
const VERSION: u32 = 1;
pub(super) const SEGMENT_HEADER_BYTES: u64 = 20;
const RECORD_HEADER_BYTES: usize = 28;
/// A binary search goes left if this many bytes hold no header.
const PROBE_BYTES: usize = 128 << 10;
const SCAN_BUFFER_BYTES: usize = 256 << 10;

struct RecordHeader {
    entry_bytes: u32,
    entry_checksum: u32,
    retention_key: u64,
    synced_length: u64,
}

pub(super) struct Segment {
    pub(super) path: PathBuf,
    pub(super) file: File,
    salt: u32,
}

impl Segment {
    pub(super) fn create(path: PathBuf) -> Result<Self, LogError> {
        let salt = rand::random();
        let file =
            write_atomically(&path, &encode_segment_header(salt), 0o600).map_err(LogError::from_io(&path))?;
        Ok(Self { path, file, salt })
    }

    /// Durably invalidates every record: under another salt, the same header has another checksum.
    pub(super) fn replace_salt(self) -> Result<(), LogError> {
        let header = encode_segment_header(self.salt ^ rand::random_range(1..=u32::MAX));
        (self.file.write_all_at(&header, 0).and_then(|()| self.file.sync_data()))
            .map_err(LogError::from_io(&self.path))
    }

    pub(super) fn open(path: &Path, is_writable: bool) -> Result<Self, LogError> {
        let file =
            File::options().read(true).write(is_writable).open(path).map_err(LogError::from_io(path))?;
        Self::from_file(path, file)
    }

    pub(super) fn from_file(path: &Path, file: File) -> Result<Self, LogError> {
        let mut header = [0; SEGMENT_HEADER_BYTES as usize];
        file.read_exact_at(&mut header, 0).map_err(LogError::from_io(path))?;
        let version = u32::from_le_bytes(get_field(&header, 8));
        let salt = u32::from_le_bytes(get_field(&header, 12));
        if header.starts_with(MAGIC) && version != VERSION {
            return Err(LogError::UnsupportedVersion { path: path.to_owned(), version, expected: VERSION });
        }
        if header[..] != encode_segment_header(salt) {
            return Err(LogError::Corrupt { path: path.to_owned(), offset: 0 });
        }
        Ok(Self { path: path.to_owned(), file, salt })
    }

    /// Appends to `buffer` the record that belongs at `offset`.
    pub(super) fn encode_record(
        &self,
        buffer: &mut Vec<u8>,
        offset: u64,
        synced_length: u64,
        retention_key: u64,
        entry: &[u8],
    ) {
        let header_start = buffer.len();
        buffer.extend((entry.len() as u32).to_le_bytes());
        buffer.extend(crc32fast::hash(entry).to_le_bytes());
        buffer.extend(retention_key.to_le_bytes());
        buffer.extend(synced_length.to_le_bytes());
        buffer.extend(self.compute_header_checksum(offset, &buffer[header_start..]));
        buffer.extend_from_slice(entry);
    }

    fn compute_header_checksum(&self, offset: u64, fields: &[u8]) -> [u8; 4] {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.salt);
        hasher.update(&offset.to_le_bytes());
        hasher.update(fields);
        hasher.finalize().to_le_bytes()
    }

    fn decode_header(&self, offset: u64, bytes: &[u8]) -> Option<RecordHeader> {
        let header = RecordHeader {
            entry_bytes: u32::from_le_bytes(get_field(bytes, 0)),
            entry_checksum: u32::from_le_bytes(get_field(bytes, 4)),
            retention_key: u64::from_le_bytes(get_field(bytes, 8)),
            synced_length: u64::from_le_bytes(get_field(bytes, 16)),
        };
        let is_valid = header.entry_bytes as usize <= MAX_ENTRY_BYTES
            && (SEGMENT_HEADER_BYTES..=offset).contains(&header.synced_length)
            && bytes[24..] == self.compute_header_checksum(offset, &bytes[..24]);
        is_valid.then_some(header)
    }

    /// Reads the record at `offset` from `reader`. Returns `None` if it is invalid or incomplete.
    fn read_record(
        &self,
        reader: &mut impl Read,
        offset: u64,
    ) -> Result<Option<(RecordHeader, Vec<u8>)>, LogError> {
        let mut read_checked = || {
            let mut header = [0; RECORD_HEADER_BYTES];
            reader.read_exact(&mut header)?;
            let Some(header) = self.decode_header(offset, &header) else { return io::Result::Ok(None) };
            let mut entry = vec![0; header.entry_bytes as usize];
            reader.read_exact(&mut entry)?;
            Ok((crc32fast::hash(&entry) == header.entry_checksum).then_some((header, entry)))
        };
        match read_checked() {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            result => result.map_err(LogError::from_io(&self.path)),
        }
    }

    pub(super) fn read_entry(&self, offset: u64) -> Result<Vec<u8>, LogError> {
        match self.read_record(&mut self.create_cursor(offset), offset)? {
            Some((_, entry)) => Ok(entry),
            None => Err(LogError::Corrupt { path: self.path.clone(), offset }),
        }
    }

    /// Passes the offset, retention key and entry of each record to `visit_record`, and returns the length of the
    /// valid prefix. Only the last segment of a log may have a torn tail.
    pub(super) fn scan_records<E: From<LogError>>(
        &self,
        is_last: bool,
        visit_record: impl FnMut(u64, u64, Vec<u8>) -> Result<(), E>,
    ) -> Result<u64, E> {
        self.scan_from_key(0, is_last, visit_record)
    }

    /// Like [`Self::scan_records`], from one of the last records whose retention keys are below `min_key`.
    pub(super) fn scan_from_key<E: From<LogError>>(
        &self,
        min_key: u64,
        is_last: bool,
        mut visit_record: impl FnMut(u64, u64, Vec<u8>) -> Result<(), E>,
    ) -> Result<u64, E> {
        let offset = if min_key == 0 { SEGMENT_HEADER_BYTES } else { self.find_offset(min_key)? };
        self.scan_headers(offset, is_last, |offset, header, entry| {
            visit_record(offset, header.retention_key, entry)
        })
    }

    /// Each probe finds the next header by its checksum.
    fn find_offset(&self, min_key: u64) -> Result<u64, LogError> {
        let (mut low, mut high) = (SEGMENT_HEADER_BYTES, self.get_file_length()?);
        let mut bytes = vec![0; PROBE_BYTES];
        while high.saturating_sub(low) > 2 * PROBE_BYTES as u64 {
            let middle = low.midpoint(high);
            let byte_count = self.file.read_at(&mut bytes, middle).map_err(LogError::from_io(&self.path))?;
            let record = std::iter::zip(middle.., bytes[..byte_count].windows(RECORD_HEADER_BYTES))
                .find_map(|(offset, bytes)| Some((offset, self.decode_header(offset, bytes)?)));
            match record {
                Some((offset, header)) if header.retention_key < min_key => low = offset,
                _ => high = middle,
            }
        }
        Ok(low)
    }

    /// Like [`Self::scan_records`] for the last segment, and makes exactly the visited records durable.
    ///
    /// After a failed sync, Linux keeps the unwritten pages in its cache and marks them clean. A restarted process
    /// reads them, and its own sync skips them. The records that no header states as synced are therefore written
    /// again, from the bytes that were visited.
    pub(super) fn recover_records<E: From<LogError>>(
        &self,
        mut visit_record: impl FnMut(u64, u64, Vec<u8>) -> Result<(), E>,
    ) -> Result<u64, E> {
        let (mut tail, mut tail_offset) = (Vec::new(), SEGMENT_HEADER_BYTES);
        let length = self.scan_headers(SEGMENT_HEADER_BYTES, true, |offset, header, entry| {
            tail.drain(..header.synced_length.saturating_sub(tail_offset) as usize);
            tail_offset = tail_offset.max(header.synced_length);
            self.encode_record(&mut tail, offset, header.synced_length, header.retention_key, &entry);
            visit_record(offset, header.retention_key, entry)
        })?;
        self.file.write_all_at(&tail, tail_offset).map_err(LogError::from_io(&self.path))?;
        self.truncate_and_sync(length)?;
        Ok(length)
    }

    fn scan_headers<E: From<LogError>>(
        &self,
        mut offset: u64,
        is_last: bool,
        mut visit_record: impl FnMut(u64, RecordHeader, Vec<u8>) -> Result<(), E>,
    ) -> Result<u64, E> {
        let mut reader = BufReader::with_capacity(SCAN_BUFFER_BYTES, self.create_cursor(offset));
        while let Some((header, entry)) = self.read_record(&mut reader, offset)? {
            let record_bytes = (RECORD_HEADER_BYTES + entry.len()) as u64;
            visit_record(offset, header, entry)?;
            offset += record_bytes;
        }
        let mut tail = Vec::new();
        self.create_cursor(offset).read_to_end(&mut tail).map_err(LogError::from_io(&self.path))?;
        let was_tail_synced = std::iter::zip(offset.., tail.windows(RECORD_HEADER_BYTES))
            .filter_map(|(header_offset, bytes)| self.decode_header(header_offset, bytes))
            .any(|header| header.synced_length > offset);
        // A writer in another process may have completed the record since this scan read it.
        if was_tail_synced && is_last && self.read_record(&mut self.create_cursor(offset), offset)?.is_some()
        {
            return Ok(offset);
        }
        if was_tail_synced || (!is_last && !tail.is_empty()) {
            return Err(LogError::Corrupt { path: self.path.clone(), offset }.into());
        }
        Ok(offset)
    }

    pub(super) fn get_file_length(&self) -> Result<u64, LogError> {
        Ok(self.file.metadata().map_err(LogError::from_io(&self.path))?.len())
    }

    pub(super) fn truncate_and_sync(&self, length: u64) -> Result<(), LogError> {
        self.file.set_len(length).and_then(|()| self.file.sync_data()).map_err(LogError::from_io(&self.path))
    }

    fn create_cursor(&self, offset: u64) -> FileCursor<'_> {
        FileCursor { file: &self.file, offset }
    }
}

/// Reads a shared file without moving its position.
struct FileCursor<'a> {
    file: &'a File,
    offset: u64,
}

impl Read for FileCursor<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.file.read_at(buffer, self.offset)?;
        self.offset += byte_count as u64;
        Ok(byte_count)
    }
}

fn encode_segment_header(salt: u32) -> Vec<u8> {
    let mut header = [&MAGIC[..], &VERSION.to_le_bytes(), &salt.to_le_bytes()].concat();
    header.extend(crc32fast::hash(&header).to_le_bytes());
    header
}

fn get_field<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    *bytes[offset..].first_chunk().expect("the field lies inside the header")
}
