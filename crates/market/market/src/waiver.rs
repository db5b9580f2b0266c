//! A client's signed consent that one attempt's auction closes without some of its dealers.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, Signature, SigningKey, hash};
use vireo_protocol::limits::MAX_QUOTES_PER_ORDER;

/// A bit for each index into [`crate::AuctionTerms::dealers`].
pub type DealerMask = u128;

const _: () = assert!(MAX_QUOTES_PER_ORDER <= DealerMask::BITS as usize);

/// The [`Waiver::dealers`] of a cancellation, whose auction has no response and therefore no trade.
pub const CANCELLATION_MASK: DealerMask = DealerMask::MAX;

/// An auction holds one waiver, so a later one for the same attempt must include the dealers of the earlier ones.
///
/// A waived dealer still takes part if it responds, or funds its award, before the coordinator has passed it over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Waiver {
    pub order_digest: Digest,
    pub dealers: DealerMask,
    /// By the client's account, over [`Self::compute_digest`].
    pub signature: Signature,
}

impl Waiver {
    pub fn sign(client_key: &SigningKey, order_digest: Digest, dealers: DealerMask) -> Self {
        Self {
            order_digest,
            dealers,
            signature: client_key.sign(&Self::compute_digest(&order_digest, dealers)),
        }
    }

    pub fn compute_digest(order_digest: &Digest, dealers: DealerMask) -> Digest {
        hash("vireo/waiver", &(order_digest, dealers))
    }

    pub fn is_cancellation(&self) -> bool {
        self.dealers == CANCELLATION_MASK
    }
}
