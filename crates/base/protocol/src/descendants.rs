//! Certifies a block without records by the signatures of a later header, so that a node need not keep its own.
//!
//! Each header holds the digest of its parent, so 11 signatures of a header also authenticate all of its ancestors. A
//! receipt never relies on that. See `journal/idle-blocks.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::Digest;

use crate::{CertifiedHeader, Header, NetworkId, build_record_tree};

/// A header whose height is a multiple of this has signatures of its own, even without records.
pub const SIGNED_HEIGHT_INTERVAL: u64 = 16;

/// What the header of a block without records adds to that of a parent without records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IdleBlock {
    block_digest: Digest,
    wall_time_ms: u64,
    ledger_time_ms: u64,
}

impl IdleBlock {
    pub fn from_header(&Header { block_digest, wall_time_ms, ledger_time_ms, .. }: &Header) -> Self {
        Self { block_digest, wall_time_ms, ledger_time_ms }
    }

    pub fn create_header(self, network_id: &NetworkId, parent: &Header) -> Header {
        let Self { block_digest, wall_time_ms, ledger_time_ms } = self;
        let (height, parent_digest) = (parent.height.saturating_add(1), parent.compute_digest(network_id));
        Header { height, parent: parent_digest, block_digest, wall_time_ms, ledger_time_ms, ..*parent }
    }
}

impl Header {
    pub fn has_records(&self) -> bool {
        self.record_root != build_record_tree(&[]).get_root()
    }

    /// Returns false if [`Descendants`] may certify this header.
    pub fn needs_own_signatures(&self) -> bool {
        self.height.is_multiple_of(SIGNED_HEIGHT_INTERVAL) || self.has_records()
    }
}

/// The chain from a header to the later one whose signatures certify both.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Descendants {
    /// Those between the two headers.
    pub idle_blocks: Vec<IdleBlock>,
    pub signed_header: Header,
}

impl Descendants {
    /// Returns whether the chain starts at `ancestor`, and passes no header that needs its own signatures.
    pub fn extends_header(&self, network_id: &NetworkId, ancestor: &Header) -> bool {
        let last_height = ancestor.height.saturating_add(self.idle_blocks.len() as u64);
        if ancestor.needs_own_signatures()
            || last_height / SIGNED_HEIGHT_INTERVAL != ancestor.height / SIGNED_HEIGHT_INTERVAL
        {
            return false;
        }
        let parent =
            self.idle_blocks.iter().fold(*ancestor, |parent, block| block.create_header(network_id, &parent));
        self.signed_header.parent == parent.compute_digest(network_id)
    }
}

impl CertifiedHeader {
    /// Returns the header that `signatures` cover.
    pub fn get_signed_header(&self) -> &Header {
        self.descendants.as_ref().map_or(&self.header, |descendants| &descendants.signed_header)
    }

    /// Returns a certificate of this header's `parent`. It is valid unless `parent` needs its own signatures.
    pub fn certify_parent(&self, parent: Header) -> Self {
        let descendants = match self.descendants.as_deref() {
            None => Descendants { idle_blocks: Vec::new(), signed_header: self.header },
            Some(Descendants { idle_blocks, signed_header }) => Descendants {
                idle_blocks: [&[IdleBlock::from_header(&self.header)], &idle_blocks[..]].concat(),
                signed_header: *signed_header,
            },
        };
        Self { header: parent, signatures: self.signatures.clone(), descendants: Some(descendants.into()) }
    }
}
