//! The history file: a preamble, then each [`HistoryBlock`] from height 1 on, after its length as a `u32`.

use std::{
    io::{self, Read, Write},
    ops::RangeInclusive,
};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_protocol::{CertifiedBlock, EncodedSubmission, NetworkId, wire::encode};
use vireo_settlement::{Block, BlockProofs, needs_proofs};

const MAGIC: [u8; 8] = *b"vireohst";
/// That of exports and archives. Version 1 differs only in that no certificate has [`vireo_protocol::Descendants`].
pub(crate) const HISTORY_VERSION: u32 = 2;
pub(crate) const MAX_BLOCK_BYTES: u32 = 1 << 30;

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the file is not a history; `vireo history export` writes one")]
    UnknownFormat,
    #[error("history version {0} is not supported, expected 1 to {HISTORY_VERSION}")]
    UnsupportedVersion(u32),
    #[error("the history is of network {actual}, but the genesis file is of network {expected}")]
    WrongNetwork { expected: NetworkId, actual: NetworkId },
    #[error("the file ends within block {height} of {block_count}")]
    Truncated { height: u64, block_count: u64 },
    #[error(
        "the history ends at height {block_count}, but an earlier audit has reached height {audited_height}"
    )]
    EndsBeforeState { block_count: u64, audited_height: u64 },
    #[error("the history has no block")]
    Empty,
    #[error("the file continues after its last block")]
    TrailingBytes,
    #[error("block {height} has {byte_count} bytes, above the limit of {MAX_BLOCK_BYTES}")]
    BlockTooLarge { height: u64, byte_count: usize },
    #[error("block {height} is malformed")]
    Malformed { height: u64 },
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Preamble {
    magic: [u8; 8],
    version: u32,
    network_id: NetworkId,
    block_count: u64,
}

/// One height: what the committee certified, and as much of the block's input as the nodes held.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryBlock {
    pub certified: CertifiedBlock,
    /// The preimage of the header's `block_digest`, which names the submissions.
    pub consensus: Option<Block>,
    /// One entry for each digest in `consensus`.
    pub submissions: Vec<Option<EncodedSubmission>>,
}

impl HistoryBlock {
    pub fn new(certified: CertifiedBlock, proofs: Option<BlockProofs>) -> Self {
        let (consensus, submissions) = proofs.map(|proofs| (proofs.block, proofs.submissions)).unzip();
        Self { certified, consensus, submissions: submissions.into_iter().flatten().map(Some).collect() }
    }

    /// Returns whether the block can be executed again.
    pub fn has_all_proofs(&self) -> bool {
        !needs_proofs(&self.certified.records)
            || (self.consensus.is_some() && self.submissions.iter().all(Option::is_some))
    }
}

/// The heights that lack their consensus block or one of its submissions.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProofGaps {
    /// Ascending, and neither overlapping nor adjacent.
    pub ranges: Vec<RangeInclusive<u64>>,
}

impl ProofGaps {
    /// `height` must be above every earlier one.
    pub fn add_height(&mut self, height: u64) {
        match self.ranges.last_mut().filter(|range| range.end() + 1 == height) {
            Some(range) => *range = *range.start()..=height,
            None => self.ranges.push(height..=height),
        }
    }

    pub fn count_heights(&self) -> u64 {
        self.ranges.iter().map(|range| range.end() - range.start() + 1).sum()
    }
}

impl std::fmt::Display for ProofGaps {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let format_range = |range: &RangeInclusive<u64>| match (range.start(), range.end()) {
            (first, last) if first == last => first.to_string(),
            (first, last) => format!("{first}-{last}"),
        };
        formatter.write_str(&self.ranges.iter().map(format_range).collect::<Vec<_>>().join(", "))
    }
}

pub struct HistoryWriter<W>(W);

impl<W: Write> HistoryWriter<W> {
    /// The caller must then write exactly `block_count` blocks.
    pub fn new(mut output: W, network_id: NetworkId, block_count: u64) -> io::Result<Self> {
        Preamble { magic: MAGIC, version: HISTORY_VERSION, network_id, block_count }
            .serialize(&mut output)?;
        Ok(Self(output))
    }

    pub fn write_block(&mut self, block: &HistoryBlock) -> Result<(), HistoryError> {
        let (bytes, height) = (encode(block), block.certified.certificate.header.height);
        let length = u32::try_from(bytes.len()).ok().filter(|length| *length <= MAX_BLOCK_BYTES);
        length
            .ok_or(HistoryError::BlockTooLarge { height, byte_count: bytes.len() })?
            .serialize(&mut self.0)?;
        Ok(self.0.write_all(&bytes)?)
    }
}

pub struct HistoryReader<R> {
    input: R,
    block_count: u64,
    /// The number of blocks read so far.
    height: u64,
}

impl<R: Read> HistoryReader<R> {
    pub fn new(mut input: R, expected: NetworkId) -> Result<Self, HistoryError> {
        let preamble =
            Preamble::deserialize_reader(&mut input).ok().filter(|preamble| preamble.magic == MAGIC);
        let Preamble { version, network_id, block_count, .. } =
            preamble.ok_or(HistoryError::UnknownFormat)?;
        if !(1..=HISTORY_VERSION).contains(&version) {
            return Err(HistoryError::UnsupportedVersion(version));
        }
        if network_id != expected {
            return Err(HistoryError::WrongNetwork { expected, actual: network_id });
        }
        if block_count == 0 {
            return Err(HistoryError::Empty);
        }
        Ok(Self { input, block_count, height: 0 })
    }

    /// Makes the reader expect `height` first, for an input that omits the earlier blocks.
    pub fn with_first_height(self, height: u64) -> Self {
        Self { height: height - 1, ..self }
    }

    pub fn get_block_count(&self) -> u64 {
        self.block_count
    }

    /// Skips the blocks before `height` without decoding them, and returns the one at `height`.
    pub(crate) fn skip_to_block(&mut self, height: u64) -> Result<HistoryBlock, HistoryError> {
        while height <= self.block_count
            && let Some((frame_height, bytes)) = self.read_frame()?
        {
            if frame_height == height {
                return borsh::from_slice(&bytes).map_err(|_| HistoryError::Malformed { height });
            }
        }
        Err(HistoryError::EndsBeforeState { block_count: self.block_count, audited_height: height })
    }

    /// Returns the height and the encoding of the next block, which any thread may decode.
    pub(crate) fn read_frame(&mut self) -> Result<Option<(u64, Vec<u8>)>, HistoryError> {
        if self.height == self.block_count {
            return if self.read_bytes(1)?.is_some() { Err(HistoryError::TrailingBytes) } else { Ok(None) };
        }
        self.height += 1;
        let (height, block_count) = (self.height, self.block_count);
        let length = self.read_bytes(4)?.ok_or(HistoryError::Truncated { height, block_count })?;
        let length = u32::try_from_slice(&length)?;
        if length > MAX_BLOCK_BYTES {
            return Err(HistoryError::BlockTooLarge { height, byte_count: length as usize });
        }
        Ok(Some((height, self.read_bytes(length)?.ok_or(HistoryError::Truncated { height, block_count })?)))
    }

    /// Returns `None` if the input ends first. It allocates no more than the input holds.
    fn read_bytes(&mut self, byte_count: u32) -> io::Result<Option<Vec<u8>>> {
        let mut bytes = Vec::new();
        let read_count = self.input.by_ref().take(byte_count.into()).read_to_end(&mut bytes)?;
        Ok((read_count == byte_count as usize).then_some(bytes))
    }
}
