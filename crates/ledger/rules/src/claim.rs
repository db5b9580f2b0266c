//! An optimistic claim between its acceptance and its final receipt.
//!
//! ```text
//! Pending ──now ≥ challenge deadline──────────────────────────────────▶ settled
//!    └─challenge─▶ Challenged ──evidence──▶ Defended ──now ≥ challenge deadline──▶ settled
//!                      └──now ≥ response deadline──▶ rejected
//! ```

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::{LineLegs, Ranking, TradeReference, VenueId};

/// The progress of the challenge game for one claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Dispute {
    Unchallenged,
    Open { challenger: PublicKey, response_deadline_ms: u64 },
    Defended,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    pub reference: TradeReference,
    /// The escrow.
    pub lines: Vec<LineLegs>,
    pub ranking: Ranking,
    pub evidence_weight: u16,
    pub challenge_deadline_ms: u64,
    pub dispute: Dispute,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClaimStatus {
    Pending,
    Challenged,
    Defended,
}

/// What a mempool needs to know of a claim to admit and prioritize a move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClaimSummary {
    /// See [`Claim::get_deadline_ms`].
    pub deadline_ms: u64,
    pub status: ClaimStatus,
    /// Only a decision of this venue for `trade_digest` can defend the claim.
    pub venue: VenueId,
    pub trade_digest: Digest,
}

impl Claim {
    /// Returns the earliest ledger time at which the current window ends: the response deadline while a challenge is
    /// open, and otherwise the challenge deadline. A window that starts after its block ends as much later.
    pub fn get_deadline_ms(&self) -> u64 {
        match self.dispute {
            Dispute::Open { response_deadline_ms, .. } => response_deadline_ms,
            Dispute::Unchallenged | Dispute::Defended => self.challenge_deadline_ms,
        }
    }

    pub fn get_summary(&self) -> ClaimSummary {
        let status = match self.dispute {
            Dispute::Unchallenged => ClaimStatus::Pending,
            Dispute::Open { .. } => ClaimStatus::Challenged,
            Dispute::Defended => ClaimStatus::Defended,
        };
        let TradeReference { venue, trade_digest, .. } = self.reference;
        ClaimSummary { deadline_ms: self.get_deadline_ms(), status, venue, trade_digest }
    }
}
