//! What a dealer's gateway logs before a response or a funding leaves, and the results of the jobs that precede that.
//!
//! A restarted gateway repeats these messages unchanged, so it never signs two responses to one request.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{QuoteFunding, Request, Response, VerificationError};
use vireo_protocol::VenueId;
use vireo_wallet::GroupId;

use crate::{accounts::AccountIndex, api::QuoteState};

/// The order digest of an attempt, and a hosted dealer that it asks.
pub(crate) type QuoteKey = (Digest, AccountIndex);

/// The id under which the dealer's program knows a request.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum RequestId {
    /// The `request_id` of its own event.
    Shown(Digest),
    /// The id of the price request whose price the attempt accepts.
    AcceptedPrice(Digest),
    /// The gateway has answered without the program.
    Hidden,
}

/// The first answer to a request, which a repeated call must equal.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Answer {
    /// Empty unless the program has given prices.
    pub prices: Vec<u64>,
    /// The `lifetime_ms` that the program has stated with `prices`.
    pub lifetime_ms: Option<u64>,
    /// `Sent` for a quote, `Late` for a timeout, and otherwise `Declined`.
    pub state: QuoteState,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct AnswerRecord {
    pub order_digest: Digest,
    pub request: Arc<Request>,
    pub request_id: RequestId,
    pub answer: Answer,
    pub response: Response,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct FundingRecord {
    pub order_digest: Digest,
    pub dealer: PublicKey,
    /// Empty for a shortfall, and for a netted quote.
    pub inputs: Vec<GroupId>,
    pub funding: QuoteFunding,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum QuoteRecord {
    Answered(Arc<AnswerRecord>),
    Funded(Arc<FundingRecord>),
    /// Only in a checkpoint: a ledger event that a restart does not read again has ended the quote.
    Closed {
        order_digest: Digest,
        dealer: PublicKey,
    },
}

/// The answers that a checkpoint of log version 5 holds. They lack their signatures, and are ignored.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LegacyAnswerLog(Vec<(u64, Digest, PublicKey)>, u64);

/// A change of [`LegacyAnswerLog`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum LegacyAnswerRecord {
    Unquoted((u64, Digest, PublicKey)),
    MaxQuotedExpiry(u64),
}

/// A request as it arrived from one decision node.
pub(crate) struct InboundQuoteRequest {
    pub sender: PublicKey,
    pub venue: VenueId,
    pub key: QuoteKey,
    pub request: Arc<Request>,
}

pub(crate) enum SignedMessage {
    Response(Response),
    Funding(Vec<GroupId>, QuoteFunding),
}

pub(crate) enum DealerCompletion {
    Verified(Vec<(InboundQuoteRequest, Result<(), VerificationError>)>),
    Signed(Vec<(QuoteKey, SignedMessage)>),
}
