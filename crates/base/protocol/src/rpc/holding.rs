//! Attestations of what an account held at a past ledger time, with which it claims a coupon.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Commitment, Digest, PublicKey, hash};

use crate::{AssetId, InputNote, NetworkId, limits::SETTLEMENT_WEAK_QUORUM};

pub const MAX_NOTES_PER_HOLDING_QUERY: usize = 32_768;
/// This many settlement nodes include a correct one.
pub const HOLDING_SIGNATURE_COUNT: usize = SETTLEMENT_WEAK_QUORUM;

/// The notes whose [`InputNote::get_origin_prefix`] is from `first` to `last`.
///
/// A holding above the limit of one query is attested in disjoint ranges, so that no note counts twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OriginRange {
    pub first: u64,
    pub last: u64,
}

impl OriginRange {
    pub const FULL: Self = Self { first: 0, last: u64::MAX };

    pub fn contains(self, note: &InputNote) -> bool {
        (self.first..=self.last).contains(&note.get_origin_prefix())
    }
}

impl InputNote {
    /// Returns the first 8 bytes of the nullifier of the note's trade or payment.
    pub fn get_origin_prefix(&self) -> u64 {
        u64::from_be_bytes(*self.origin.nullifier.0.first_chunk().expect("a nullifier has 32 bytes"))
    }
}

/// States that `account` held `notes` after the last block up to `ledger_time_ms`.
///
/// The legs of a claim that was pending then count for the account that received them when it became final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HoldingQuery {
    pub account: PublicKey,
    pub ledger_time_ms: u64,
    pub notes: Vec<InputNote>,
    /// Contains each of `notes`.
    pub origins: OriginRange,
}

/// What a node signs for each asset of a true [`HoldingQuery`]. It names no note, and so no trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct HoldingStatement {
    pub account: PublicKey,
    pub ledger_time_ms: u64,
    pub asset: AssetId,
    /// The sum of the commitments of the notes of `asset`.
    pub total: Commitment,
}

impl HoldingStatement {
    /// `origins` is that of the query. Gateways have stored signatures for the full range, whose digest omits it.
    pub fn compute_digest(&self, network_id: &NetworkId, origins: OriginRange) -> Digest {
        match origins {
            OriginRange::FULL => hash("vireo/holding", &(network_id, self)),
            _ => hash("vireo/holding-part", &(network_id, self, origins)),
        }
    }
}
