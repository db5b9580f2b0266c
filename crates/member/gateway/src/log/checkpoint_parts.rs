//! Encodes a checkpoint directly into log entries, so that its bytes are neither copied nor kept once they are written.

use std::{collections::VecDeque, io};

use borsh::BorshSerialize;
use vireo_protocol::wire::encode;

use super::{EntryHeader, EntryKind};

/// Includes the header.
const ENTRY_BYTES: usize = 256 << 10;

pub(crate) struct CheckpointParts {
    header: EntryHeader,
    full_entries: VecDeque<Vec<u8>>,
    last_entry: Vec<u8>,
    /// Excludes the headers.
    pub byte_count: usize,
}

impl CheckpointParts {
    pub fn new(header: EntryHeader) -> Self {
        let header = EntryHeader { kind: EntryKind::CheckpointPart, ..header };
        Self { last_entry: encode(&header), header, full_entries: VecDeque::new(), byte_count: 0 }
    }

    /// Returns the next entry, unless that is the last one.
    pub fn take_full_entry(&mut self) -> Option<Vec<u8>> {
        self.full_entries.pop_front()
    }

    pub fn into_last_entry(mut self) -> Vec<u8> {
        let header = EntryHeader { kind: EntryKind::LastCheckpointPart, ..self.header };
        header.serialize(&mut &mut self.last_entry[..]).expect("the entry starts with a header");
        self.last_entry
    }

    #[cold]
    fn start_entry(&mut self) {
        let mut entry = Vec::with_capacity(ENTRY_BYTES);
        entry.extend(encode(&self.header));
        self.full_entries.push_back(std::mem::replace(&mut self.last_entry, entry));
    }
}

impl io::Write for CheckpointParts {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.last_entry.len() == ENTRY_BYTES {
            self.start_entry();
        }
        let byte_count = bytes.len().min(ENTRY_BYTES - self.last_entry.len());
        self.last_entry.extend_from_slice(&bytes[..byte_count]);
        self.byte_count += byte_count;
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use borsh::BorshDeserialize;
    use vireo_protocol::NetworkId;

    use super::*;

    #[test]
    fn split_an_encoding_into_entries_of_which_only_the_last_is_marked() {
        let header = EntryHeader {
            version: 6,
            network_id: NetworkId([1; 32]),
            generation: 2,
            kind: EntryKind::Changes,
        };
        let part_bytes = ENTRY_BYTES - encode(&header).len();
        for (byte_count, entry_count) in [(1, 1), (part_bytes, 1), (part_bytes + 1, 2), (3 * part_bytes, 3)] {
            let expected = Vec::from_iter((0..byte_count).map(|index| (index % 251) as u8));
            let mut parts = CheckpointParts::new(header);
            io::Write::write_all(&mut parts, &expected).unwrap();
            assert_eq!(parts.byte_count, byte_count);
            let mut entries = Vec::from_iter(std::iter::from_fn(|| parts.take_full_entry()));
            entries.push(parts.into_last_entry());

            let mut content = Vec::<u8>::new();
            for (index, entry) in entries.iter().enumerate() {
                let mut body = &entry[..];
                let kind = EntryHeader::deserialize(&mut body).unwrap().kind;
                assert_eq!(kind == EntryKind::LastCheckpointPart, index + 1 == entry_count);
                content.extend(body);
            }
            assert!(content == expected && entries.len() == entry_count);
        }
    }
}
