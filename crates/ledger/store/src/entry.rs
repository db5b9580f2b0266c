//! The entries of the ledger log.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::Signature;
use vireo_protocol::{Configuration, Header, IdleBlock, NetworkId};

use crate::{
    codec::CompressedRecords,
    error::{Result, StoreError, decode},
};

/// The version of the log's entries and of the tables' rows.
const FORMAT_VERSION: u32 = 3;
/// Version 2 differs only in that it has no [`Entry::IdleBlock`], and a certificate for every block.
const MIN_FORMAT_VERSION: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Format {
    version: u32,
    network_id: NetworkId,
}

impl Format {
    pub fn new(configuration: &Configuration) -> Self {
        Self { version: FORMAT_VERSION, network_id: *configuration.get_network_id() }
    }

    pub fn check(&self, configuration: &Configuration) -> Result<()> {
        let expected = Self::new(configuration);
        if !(MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(&self.version) {
            return Err(StoreError::UnsupportedVersion { expected: expected.version, actual: self.version });
        }
        if self.network_id != expected.network_id {
            return Err(StoreError::WrongNetwork { expected: expected.network_id, actual: self.network_id });
        }
        Ok(())
    }
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// The first entry of a log.
    Format(Format),
    Block {
        header: Header,
        records: CompressedRecords,
    },
    /// Follows the block at `height`, and possibly later blocks too. It also certifies the blocks directly before
    /// that one which do not [need their own signatures](Header::needs_own_signatures).
    Certificate {
        height: u64,
        signatures: Vec<(u8, Signature)>,
    },
    /// Keys and asset ids that later blocks copy.
    Dictionary(Vec<u8>),
    /// The child of the log's previous block. Neither has records.
    IdleBlock(IdleBlock),
}

impl Entry {
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        decode("a log entry", bytes)
    }
}
