//! Divides a price publication into parts that a node takes from an unknown peer, and joins them again.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{PublicKey, Signature};
use vireo_market::PricePublication;
use vireo_protocol::wire::encode;

/// About 520,000 ISINs, or 199,000 ids of 64 bytes. Nodes send each other a publication in one message.
const MAX_PUBLICATION_BYTES: usize = 16 << 20;
const PART_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublicationPart {
    pub unix_ms: u64,
    /// That of the reservation of `unix_ms`, so that only the publisher can take a node's memory.
    pub signature: Signature,
    pub index: u32,
    pub is_last: bool,
    pub bytes: Vec<u8>,
}

pub(crate) fn split_publication(
    publication: &PricePublication,
    signature: Signature,
) -> anyhow::Result<Vec<PublicationPart>> {
    let (bytes, unix_ms) = (encode(publication), publication.published_unix_ms);
    anyhow::ensure!(
        bytes.len() <= MAX_PUBLICATION_BYTES,
        "the publication has {} bytes, expected at most {MAX_PUBLICATION_BYTES}",
        bytes.len()
    );
    let part_count = bytes.len().div_ceil(PART_BYTES) as u32;
    let create_part = |(index, bytes): (u32, &[u8])| PublicationPart {
        unix_ms,
        signature,
        index,
        is_last: index + 1 == part_count,
        bytes: bytes.to_vec(),
    };
    Ok((0..).zip(bytes.chunks(PART_BYTES)).map(create_part).collect())
}

pub(crate) enum UploadProgress {
    Incomplete { part_count: u32 },
    Complete(PricePublication),
    Invalid,
}

/// The first parts of one publication.
#[derive(Default)]
pub(crate) struct Upload {
    /// The sender and the time of the publication.
    source: Option<(PublicKey, u64)>,
    part_count: u32,
    bytes: Vec<u8>,
}

impl Upload {
    /// Ignores a part other than the next. One of another publication discards the earlier parts.
    pub fn add_part(&mut self, sender: PublicKey, part: PublicationPart) -> UploadProgress {
        let source = Some((sender, part.unix_ms));
        if self.source != source {
            *self = Self { source, ..Self::default() };
        }
        if part.index != self.part_count {
            return UploadProgress::Incomplete { part_count: self.part_count };
        }
        if self.bytes.len() + part.bytes.len() > MAX_PUBLICATION_BYTES {
            return UploadProgress::Invalid;
        }
        self.bytes.extend(part.bytes);
        self.part_count += 1;
        if !part.is_last {
            return UploadProgress::Incomplete { part_count: self.part_count };
        }
        borsh::from_slice(&std::mem::take(self).bytes)
            .map_or(UploadProgress::Invalid, UploadProgress::Complete)
    }
}
