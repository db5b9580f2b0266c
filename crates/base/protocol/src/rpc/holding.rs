//! Attestations of what an account held at a past ledger time, with which it claims a coupon.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Commitment, Digest, PublicKey, hash};

use crate::{AssetId, InputNote, NetworkId, limits::SETTLEMENT_WEAK_QUORUM};

pub const MAX_NOTES_PER_HOLDING_QUERY: usize = 32_768;
/// This many settlement nodes include a correct one.
pub const HOLDING_SIGNATURE_COUNT: usize = SETTLEMENT_WEAK_QUORUM;

/// States that `account` held `notes` after the last block up to `ledger_time_ms`.
///
/// The legs of a claim that was pending then count for the account that received them when it became final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HoldingQuery {
    pub account: PublicKey,
    pub ledger_time_ms: u64,
    pub notes: Vec<InputNote>,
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
    pub fn compute_digest(&self, network_id: &NetworkId) -> Digest {
        hash("vireo/holding", &(network_id, self))
    }
}
