//! Compresses a block's records against earlier entries of the same log.
//!
//! Most bytes of a record are hashes, commitments and ciphertext, which no algorithm shrinks. The rest repeats what
//! the log already holds, but too far back for a general compressor: account keys, asset ids, and the nullifier and
//! digest of a claim that was accepted 20 s before. The encoder splits the canonical encoding at its fields, so it
//! needs no knowledge of the events' layout, and a mistaken guess costs only space.
//!
//! | part | content |
//! | --- | --- |
//! | `values` | fields of 16 or 32 bytes that are not copies; later blocks copy from these |
//! | `blobs` | other fields above 16 bytes |
//! | `structure` | zstd: for each large field, the count and bytes of the small fields before it, and a tag |
//! | `offsets` | zstd: where each copy starts in its source's `values`, as byte planes |

mod decoder;
mod encoder;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_runtime::LogPosition;

pub use self::decoder::RecordDecoder;
pub(crate) use self::encoder::RecordEncoder;

/// An offset counts in this unit, and a value has one or two.
const UNIT_BYTES: usize = 16;

/// No large field follows.
const TAG_NONE: u8 = 0;
const TAG_SHORT_VALUE: u8 = 1;
const TAG_LONG_VALUE: u8 = 2;
/// Followed by the length.
const TAG_BLOB: u8 = 3;
/// The long value after that of the previous copy.
const TAG_NEXT_COPY: u8 = 4;
/// Plus twice the source's number, plus one for a long value.
const TAG_FIRST_COPY: u8 = 5;

const OWN_SOURCE: u8 = 0;
const DICTIONARY_SOURCE: u8 = 1;
const FIRST_BLOCK_SOURCE: u8 = 2;
const MAX_BLOCK_SOURCES: usize = 120;

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct CompressedRecords {
    pub uncompressed_bytes: u32,
    dictionary: Option<LogPosition>,
    block_sources: Vec<LogPosition>,
    values: Vec<u8>,
    blobs: Vec<u8>,
    structure: Vec<u8>,
    offsets: Vec<u8>,
}

impl CompressedRecords {
    /// Returns the earlier entries that these records copy from, and cannot be read without.
    pub fn list_sources(&self) -> impl Iterator<Item = LogPosition> {
        self.dictionary.into_iter().chain(self.block_sources.iter().copied())
    }
}

#[cfg(test)]
mod tests {
    use vireo_ledger_rules::{
        Ledger, MemoryStorage,
        testing::{Traffic, TrafficOptions, create_tight_genesis},
    };
    use vireo_protocol::{Parameters, Record, wire::encode};
    use vireo_prover::testing::create_genesis_spec;
    use vireo_runtime::Log;

    use super::*;
    use crate::entry::Entry;

    /// Logs blocks with every kind of event, and returns each with its entry.
    fn log_blocks(log: &mut Log, block_count: usize) -> Vec<(Vec<Record>, CompressedRecords)> {
        let configuration = create_tight_genesis(create_genesis_spec(Parameters::default()));
        let mut traffic = Traffic::new(configuration.clone(), 1, TrafficOptions::default());
        let network_id = *configuration.get_network_id();
        let (mut ledger, mut encoder) =
            (Ledger::new(configuration, MemoryStorage::default()), RecordEncoder::default());
        let log_block = |_| {
            let block = ledger.execute_block(traffic.create_block().as_input()).unwrap();
            traffic.observe_records(&block.records);
            let (position, _) = encoder.append_block(log, &network_id, block.header, &block.records).unwrap();
            log.flush().unwrap();
            let entry = Entry::decode(&log.get_reader().read(position).unwrap().unwrap());
            let Ok(Entry::Block { records, .. }) = entry else { panic!("expected a block") };
            (block.records, records)
        };
        (0..block_count).map(log_block).collect()
    }

    #[test]
    fn restore_records_that_copy_from_dictionaries_and_earlier_blocks() {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, _) = Log::open(&directory).unwrap();
        let (blocks, decoder) = (log_blocks(&mut log, 200), RecordDecoder::new(log.get_reader()));
        assert!(blocks.iter().any(|(_, entry)| entry.dictionary.is_some() && entry.block_sources.len() > 1));
        for (records, entry) in blocks.iter().rev() {
            assert_eq!(decoder.decompress(entry).unwrap(), *records);
            assert_eq!(entry.uncompressed_bytes as usize, encode(records).len());
            assert_eq!(decoder.decompress(&CompressedRecords::compress(records)).unwrap(), *records);
        }
    }

    #[test]
    fn return_an_error_or_other_records_for_any_altered_byte() {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, _) = Log::open(&directory).unwrap();
        let (_, entry) = log_blocks(&mut log, 40).pop().unwrap();
        let (mut bytes, decoder) = (encode(&entry), RecordDecoder::new(log.get_reader()));
        let mut error_count = 0;
        for index in 0..bytes.len() {
            bytes[index] ^= 0x55;
            let entry = CompressedRecords::try_from_slice(&bytes);
            error_count += usize::from(entry.is_ok_and(|entry| decoder.decompress(&entry).is_err()));
            bytes[index] ^= 0x55;
        }
        assert!(error_count > 0);
    }
}
