//! Restores the records that [`super::RecordEncoder`] has compressed.

use std::sync::Arc;

use parking_lot::Mutex;
use vireo_protocol::Record;
use vireo_runtime::{LogPosition, LogReader, MAX_ENTRY_BYTES};

use super::*;
use crate::{
    entry::Entry,
    error::{Result, StoreError, decode},
};

type Dictionary = (LogPosition, Arc<[u8]>);

/// Decompresses the blocks of one log, from any thread.
#[derive(Clone)]
pub struct RecordDecoder {
    log: LogReader,
    /// The one used last. Many consecutive blocks share it.
    dictionary: Arc<Mutex<Option<Dictionary>>>,
}

impl RecordDecoder {
    pub fn new(log: LogReader) -> Self {
        Self { log, dictionary: Arc::default() }
    }

    /// Returns `None` if the log has no segment for `position`.
    pub fn read_entry(&self, position: LogPosition) -> Result<Option<Entry>> {
        self.log.read(position)?.map(|bytes| Entry::decode(&bytes)).transpose()
    }

    pub fn decompress(&self, records: &CompressedRecords) -> Result<Vec<Record>> {
        let dictionary = records.dictionary.map(|position| self.load_dictionary(position)).transpose()?;
        let block_sources = records.block_sources.iter().take(MAX_BLOCK_SOURCES);
        let blocks = block_sources.map(|&position| self.read_values(position)).collect::<Result<Vec<_>>>()?;
        let mut sources = vec![&records.values[..], dictionary.as_deref().unwrap_or_default()];
        sources.extend(blocks.iter().map(Vec::as_slice));
        let encoding = restore_encoding(records, &sources)
            .ok_or_else(|| StoreError::Corrupt("cannot decompress a block's records".to_owned()))?;
        decode("a block's records", &encoding)
    }

    fn read_values(&self, position: LogPosition) -> Result<Vec<u8>> {
        match self.read_entry(position)? {
            Some(
                Entry::Dictionary(values) | Entry::Block { records: CompressedRecords { values, .. }, .. },
            ) => Ok(values),
            _ => Err(StoreError::Corrupt(format!("a block refers to {position:?}, which holds no values"))),
        }
    }

    fn load_dictionary(&self, position: LogPosition) -> Result<Arc<[u8]>> {
        if let Some((cached_position, values)) = &*self.dictionary.lock()
            && *cached_position == position
        {
            return Ok(values.clone());
        }
        let values: Arc<[u8]> = self.read_values(position)?.into();
        *self.dictionary.lock() = Some((position, values.clone()));
        Ok(values)
    }
}

fn decompress_frame(frame: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    if frame.is_empty() {
        return Some(Vec::new());
    }
    let byte_count = usize::try_from(zstd::zstd_safe::get_frame_content_size(frame).ok()??).ok()?;
    zstd::bulk::decompress(frame, byte_count.min(max_bytes)).ok()
}

/// Returns `None` if `records` is malformed.
fn restore_encoding(records: &CompressedRecords, sources: &[&[u8]]) -> Option<Vec<u8>> {
    let byte_count = Some(records.uncompressed_bytes as usize).filter(|&count| count <= MAX_ENTRY_BYTES)?;
    let structure = decompress_frame(&records.structure, MAX_ENTRY_BYTES)?;
    let planes = decompress_frame(&records.offsets, MAX_ENTRY_BYTES)?;
    let copy_count = planes.len() / size_of::<u32>();
    let read_offset =
        |index| u32::from_le_bytes(std::array::from_fn(|plane| planes[plane * copy_count + index]));
    let mut offsets = (0..copy_count).map(read_offset);
    let (mut structure, mut values, mut blobs) = (&structure[..], &records.values[..], &records.blobs[..]);
    // What follows the previous copy in its source.
    let mut copy_source: &[u8] = &[];
    let mut encoding = Vec::with_capacity(byte_count);
    while let Some(&small_count) = structure.split_off_first() {
        encoding.extend_from_slice(structure.split_off(..usize::from(small_count))?);
        let field = match *structure.split_off_first()? {
            TAG_NONE => &[],
            TAG_SHORT_VALUE => values.split_off(..UNIT_BYTES)?,
            TAG_LONG_VALUE => values.split_off(..2 * UNIT_BYTES)?,
            TAG_BLOB => blobs.split_off(..u32::deserialize(&mut structure).ok()? as usize)?,
            TAG_NEXT_COPY => copy_source.split_off(..2 * UNIT_BYTES)?,
            tag => {
                let code = usize::from(tag - TAG_FIRST_COPY);
                copy_source = sources.get(code / 2)?.get(offsets.next()? as usize * UNIT_BYTES..)?;
                copy_source.split_off(..(1 + code % 2) * UNIT_BYTES)?
            }
        };
        encoding.extend_from_slice(field);
        if encoding.len() > byte_count {
            return None;
        }
    }
    (encoding.len() == byte_count).then_some(encoding)
}
