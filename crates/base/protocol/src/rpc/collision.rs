//! How a client's gateway learns whether a dealer's refused quote was signed on notes that the dealer held.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, PublicKey};

/// Ages are rounded up to a multiple of this, so that repeated queries do not show when the notes were spent.
pub const COLLISION_AGE_STEP_MS: u64 = 5_000;

/// Names a trade of `client` that the block at `height` has refused for the dealer's notes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CollisionQuery {
    pub client: PublicKey,
    pub height: u64,
    pub trade_digest: Digest,
    /// How long before that block, on ledger time, the dealer may have selected the notes.
    pub max_age_ms: u64,
}
