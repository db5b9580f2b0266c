//! What a gateway logs of price requests, so that their prices outlast a restart or a takeover.
//!
//! The local clock starts again in each process, so each of its times is stored as one of the settlement nodes' Unix time.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{MemberId, PriceOffer, PriceRequest};
use vireo_protocol::VenueId;

use crate::api::{NewOrder, QuoteState};

/// A price that a hosted dealer has sent.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SentPrice {
    pub request_id: Digest,
    pub dealer: PublicKey,
    pub client: PublicKey,
    pub request: PriceRequest,
    pub offer: PriceOffer,
    /// The `lifetime_ms` that the program has stated with the prices.
    pub lifetime_ms: Option<u64>,
    pub wall_expiry_ms: u64,
    /// Of the terms of its bonds, whose correction ends the price.
    pub bond_terms_digest: Digest,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum PriceRecord {
    Sent(Arc<SentPrice>),
    /// The price with this request id has this final state.
    Ended(Digest, QuoteState),
    Answered(Arc<AnsweredPriceRequest>),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct DealerAnswer {
    pub dealer: MemberId,
    pub account: PublicKey,
    /// The venue that relayed the answer, and the offer unless the dealer declined.
    pub answer: Option<(VenueId, Option<PriceOffer>)>,
    pub wall_expiry_ms: u64,
}

/// A hosted client's price request that takes no further answer.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct AnsweredPriceRequest {
    pub client: PublicKey,
    pub order: NewOrder,
    pub request: PriceRequest,
    pub answers: Vec<DealerAnswer>,
    /// When it is forgotten.
    pub wall_removal_ms: u64,
}
