//! Searches bytes for known plaintext in text and in every binary encoding that the project uses.

use std::{collections::BTreeSet, io::Read};

use aho_corasick::{AhoCorasick, AhoCorasickKind};
use anyhow::Result;
use base64::{Engine, prelude::BASE64_STANDARD_NO_PAD};

/// A shorter pattern would occur in hashes by chance, and is not searched for.
const MIN_PATTERN_BYTES: usize = 8;
const READ_BUFFER_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Plaintext {
    /// A price or an amount in its integer encoding.
    Number(u64),
    /// A price or an amount in market units.
    Decimal(String),
    /// The id of a member, an instrument or an order.
    Name(String),
}

impl Plaintext {
    /// Little-endian covers borsh, memory, wider integers and curve scalars. LEB128 is the consensus library's and
    /// the tables' encoding. Hexadecimal and base64 are how logs and JSON files hold bytes.
    fn list_patterns(&self) -> Vec<Vec<u8>> {
        let mut patterns = match self {
            &Self::Number(value) => {
                let group_count = (u64::BITS - value.leading_zeros()).div_ceil(7);
                let encode_group =
                    |index| (value >> (7 * index)) as u8 & 0x7f | u8::from(index + 1 < group_count) << 7;
                let leb128 = (0..group_count).map(encode_group).collect();
                vec![
                    value.to_le_bytes().into(),
                    value.to_be_bytes().into(),
                    leb128,
                    value.to_string().into(),
                    format!("{value:x}").into(),
                ]
            }
            Self::Decimal(text) | Self::Name(text) => {
                vec![text.as_bytes().into(), vireo_protocol::wire::encode(text)]
            }
        };
        patterns.retain(|pattern| pattern.len() >= MIN_PATTERN_BYTES);
        if let Some(bytes) = patterns.first().cloned() {
            patterns.push(hex::encode(&bytes).into());
            patterns.push(format!("{bytes:?}").trim_matches(['[', ']']).into());
            // For each alignment, the characters that depend on no neighbouring byte.
            for offset in 0..3 {
                let text = BASE64_STANDARD_NO_PAD.encode([&[0; 2][..offset], &bytes].concat());
                patterns.push(text[(offset * 8).div_ceil(6)..(offset + bytes.len()) * 8 / 6].into());
            }
        }
        patterns
    }
}

pub struct Scanner {
    automaton: AhoCorasick,
    values: Vec<Plaintext>,
    /// The index in `values` of each pattern.
    value_indexes: Vec<usize>,
}

impl Scanner {
    /// Omits each value that is too short to search for.
    pub fn new(values: impl IntoIterator<Item = Plaintext>) -> Result<Self> {
        let (mut searched_values, mut patterns, mut value_indexes) = (Vec::new(), Vec::new(), Vec::new());
        for value in values {
            patterns.extend(value.list_patterns());
            if patterns.len() > value_indexes.len() {
                value_indexes.resize(patterns.len(), searched_values.len());
                searched_values.push(value);
            }
        }
        let automaton = AhoCorasick::builder().kind(Some(AhoCorasickKind::ContiguousNFA)).build(patterns)?;
        Ok(Self { automaton, values: searched_values, value_indexes })
    }

    pub fn get_values(&self) -> &[Plaintext] {
        &self.values
    }

    /// Returns the values that occur in `bytes`.
    pub fn scan_bytes(&self, bytes: &[u8]) -> BTreeSet<&Plaintext> {
        let matches = self.automaton.find_overlapping_iter(bytes);
        matches.map(|found| &self.values[self.value_indexes[found.pattern()]]).collect()
    }

    /// Returns the values that occur in `reader`, and the number of bytes that it had.
    pub fn scan_reader(&self, mut reader: impl Read) -> std::io::Result<(BTreeSet<&Plaintext>, u64)> {
        let (mut found, mut byte_count, mut buffer) = (BTreeSet::new(), 0, Vec::new());
        while let read_count @ 1.. = reader.by_ref().take(READ_BUFFER_BYTES).read_to_end(&mut buffer)? {
            byte_count += read_count as u64;
            found.extend(self.scan_bytes(&buffer));
            buffer.drain(..buffer.len().saturating_sub(self.automaton.max_pattern_len()));
        }
        Ok((found, byte_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NUMBER: u64 = 0x1f2e_3d4c_5b6a_7988;

    fn create_scanner() -> Scanner {
        Scanner::new([
            Plaintext::Number(NUMBER),
            Plaintext::Name("ACME-1".into()),
            Plaintext::Name("D1".into()),
        ])
        .unwrap()
    }

    #[test]
    fn find_a_number_in_every_encoding() {
        let bytes = NUMBER.to_le_bytes();
        let embed_in_base64 =
            |offset| BASE64_STANDARD_NO_PAD.encode([&[0xff; 2][..offset], &bytes, &[0xff; 3]].concat());
        let encodings: [Vec<u8>; 10] = [
            i128::from(NUMBER).to_le_bytes().into(),
            NUMBER.to_be_bytes().into(),
            vec![0x88, 0xf3, 0xa9, 0xdb, 0xc5, 0xa9, 0x8f, 0x97, 0x1f],
            format!("price={NUMBER},").into(),
            format!("{NUMBER:#x}").into(),
            "88796a5b4c3d2e1f".into(),
            format!("{:?}", [&[7][..], &bytes].concat()).into(),
            embed_in_base64(0).into(),
            embed_in_base64(1).into(),
            embed_in_base64(2).into(),
        ];
        let scanner = create_scanner();
        for encoding in encodings {
            assert_eq!(scanner.scan_bytes(&encoding), [&Plaintext::Number(NUMBER)].into(), "{encoding:?}");
        }
        assert!(scanner.scan_bytes(&(NUMBER + 1).to_le_bytes()).is_empty());
    }

    #[test]
    fn find_a_short_name_only_with_its_length_prefix() {
        let scanner = create_scanner();
        assert_eq!(scanner.get_values().len(), 2);
        assert_eq!(
            (scanner.scan_bytes(b"ACME-1").len(), scanner.scan_bytes(b"\x06\0\0\0ACME-1").len()),
            (0, 1)
        );
    }

    #[test]
    fn find_a_value_that_spans_two_reads() {
        let bytes = [vec![0; READ_BUFFER_BYTES as usize - 3], NUMBER.to_le_bytes().into()].concat();
        let scanner = create_scanner();
        let (found, byte_count) = scanner.scan_reader(&bytes[..]).unwrap();
        assert_eq!((found.len(), byte_count), (1, bytes.len() as u64));
    }
}
