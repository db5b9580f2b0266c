//! Prices that a client sees before it orders. These messages name no note and never reach the ledger.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, PublicKey, SigningKey, hash, impl_redacted_debug};
use vireo_protocol::{NetworkId, Side, Signed};

use crate::{Date, RequestLine};

/// The longest time for which a price binds its dealer.
pub const MAX_PRICE_LIFETIME_MS: u64 = 60_000;
/// A price must be accepted this long before its expiry, so that its trade can reach the ledger.
pub const ACCEPTANCE_MARGIN_MS: u64 = 1_000;
/// A decision node relays this many requests of one gateway in [`PRICE_RELAY_PERIOD_MS`], and as many of its answers to
/// each gateway. It drops the rest.
pub const MAX_RELAYED_PRICE_MESSAGES: u64 = 10_000;
pub const PRICE_RELAY_PERIOD_MS: u64 = 5_000;

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PriceRequest {
    /// The [`vireo_protocol::OrderAuthorization::compute_tag_digest`] of the only order that can accept a price.
    pub tag_digest: Digest,
    pub reference: String,
    /// Each line with the client's side.
    pub lines: Vec<(Side, RequestLine)>,
    pub settlement_date: Date,
    /// The ledger time from which an answer is late.
    pub deadline_ms: u64,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PriceOffer {
    pub prices: Vec<u64>,
    /// The ledger time after which no quote for this offer is valid.
    pub expiry_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PriceContent {
    Request(PriceRequest),
    /// `request_id` is the digest of the request's message. `offer` is `None` for a decline.
    Answer {
        tag_digest: Digest,
        request_id: Digest,
        offer: Option<PriceOffer>,
    },
    /// The dealer has the request, and may answer it for `remaining_ms` more.
    Pending {
        tag_digest: Digest,
        request_id: Digest,
        remaining_ms: u64,
    },
}

/// From one member's account to another's, through one decision node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PriceMessage {
    pub sender: PublicKey,
    pub recipient: PublicKey,
    pub content: PriceContent,
}

impl PriceMessage {
    /// Returns the digest that `sender` signs.
    pub fn compute_digest(&self, network_id: &NetworkId) -> Digest {
        hash("vireo/price-message", &(network_id, self))
    }

    pub fn into_signed(self, network_id: &NetworkId, key: &SigningKey) -> Signed<Self> {
        Signed { signature: key.sign(&self.compute_digest(network_id)), body: self }
    }
}

impl_redacted_debug!(PriceRequest);
impl_redacted_debug!(PriceOffer);
