//! Messages between gateways and venues, and from a decision committee to its instruction quorum.
//!
//! An order attempt is named by the digest of its authorization. Everything that a venue reports is provisional:
//! only the ledger makes an outcome final.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Blinding, Digest, PublicKey, Secret, impl_redacted_debug};
use vireo_protocol::{
    DecisionCertificate, Memo, Nullifier, ProvedDecision, Signed, VenueId,
    limits::VENUE_COMMITTEE_SIZE,
    wire::{Channel, Message},
};

use crate::{CurrencyValue, Order, PriceMessage, Request, Response, Unmatched};

/// How far beyond the quote timeout an order may expire. It bounds how long a venue keeps the order's witness.
pub const MAX_ORDER_LIFETIME_MS: u64 = 120_000;
/// How far beyond the quote timeout a client's gateway requires a quote to last.
pub const REQUIRED_QUOTE_MARGIN_MS: u64 = 500;
/// The share of the quote timeout, from the arrival of its request, for which a quote may wait for notes of its own.
pub const MAX_NOTE_WAIT_PERCENT: u64 = 40;
/// The share of the quote timeout after which a complete auction without a winner closes. A decline is faster than a
/// quote that waits for notes, so an earlier no-match result would show the client whether a dealer holds enough.
pub const NO_MATCH_DELAY_PERCENT: u64 = MAX_NOTE_WAIT_PERCENT + 20;
/// The time that a venue has to batch, verify and deliver a no-match result once the auction has closed.
pub const NO_MATCH_MARGIN_MS: u64 = 200;
/// The longest time beyond the quote timeout for which a venue waits for the response of a dealer's gateway.
pub const MAX_EXTENSION_MS: u64 = 3_000;
/// Any extension but the first leaves this much of the order's lifetime for settlement.
pub const SETTLEMENT_RESERVE_MS: u64 = 3_000;
/// The time between two [`Heartbeat`]s.
pub const HEARTBEAT_INTERVAL_MS: u64 = 1_000;
/// How long a [`ToVenue::Revoking`] delays a match.
pub const REVOCATION_WAIT_MS: u64 = 1_000;
/// Bounds the orders, requests or responses of one message.
pub const MAX_ITEMS_PER_MESSAGE: usize = 128;
/// Bounds the orders of a [`ToVenue::Poll`]. One is enough to expose a leader that withholds outcomes.
pub const MAX_OVERDUE_ORDERS: usize = 4;
/// The credit that a member without a backlog grants, and that a gateway starts with.
pub const MAX_CREDIT: u16 = 512;
pub const MAX_FETCHED_DECISIONS: usize = 1_024;

/// Returns the decision member to which gateways send a venue's orders unless they suspect it.
///
/// The members that follow it, cyclically, are preferred in that order.
pub fn get_coordinator_index(venue: VenueId) -> usize {
    usize::from(venue) % VENUE_COMMITTEE_SIZE
}

/// From a gateway to a decision node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToVenue {
    /// Asks the gateway's leader to coordinate `orders`. An empty round only checks that the leader is alive.
    Orders { round: u64, orders: Vec<Arc<Order>> },
    /// To all seven members. Each repeats the outcomes that it knows of `overdue_orders`, which lack an outcome or a trade
    /// on the ledger. The member with `backup_index` coordinates the others.
    Poll { round: u64, backup_index: u8, overdue_orders: Vec<Arc<Order>> },
    /// By order digest, from the dealers' gateway or relayed by another member.
    Responses(Vec<(Digest, Response)>),
    /// Asks for the certified decisions behind at most [`MAX_FETCHED_DECISIONS`] claims, as (nullifier, trade
    /// digest). A member that signed one answers with [`ToMember::Matched`] if the gateway hosts a party to it.
    FetchDecisions { claims: Vec<(Nullifier, Digest)> },
    /// From an instruction node, in answer to a [`CertificateRequest`].
    Certificate(DecisionCertificate),
    /// For the node to relay to the gateway of the message's recipient.
    Price(Signed<PriceMessage>),
    /// The client's gateway is about to spend the notes of this order. If its auction is open, the coordinator checks
    /// them again after [`REVOCATION_WAIT_MS`], and makes no match before that.
    Revoking { order_digest: Digest },
    /// To all seven members, from the client's gateway, before the attempt itself.
    Repeating { order_digest: Digest, cause: RepeatCause },
    /// By order digest, the timeouts of a dealer's gateway that cannot show these requests after a disk loss.
    ///
    /// A member uses one only under [`RepeatCause::ImminentDeadline`], so that any other auction is repeated.
    Withheld(Vec<(Digest, Response)>),
}

/// From a gateway that hosts a dealer, to every decision node. No queue of requests delays it, so it tells a gateway
/// that is late from one that is dead.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// The hosted dealers whose programs have yet to reconnect after a restart. No auction is repeated for them.
    pub absent_dealers: Vec<PublicKey>,
}

impl Message for Heartbeat {
    const CHANNEL: Channel = Channel::Heartbeat;
}

/// Why an attempt may close without a response on other terms than usual. By default it closes only without a gateway
/// that is dead, or has used up its budget of waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RepeatCause {
    /// The winning quote of the attempt `earlier_digest` has expired, so this one is too short for an extension. It is
    /// refused as busy unless its winner is no worse than that attempt's quote of each dealer without a response.
    ExpiredQuote { earlier_digest: Digest },
    /// Several have waited for responses without an outcome. This one closes after the longest wait, however many
    /// gateways have a backlog.
    LateGateways,
    /// The order lacks the time to be repeated. This one closes after the longest wait, unless two gateways have a backlog.
    NearDeadline,
    /// The winning quote of `dealer` has expired, so this one is too short for an extension. It is refused as busy if it
    /// lacks the response of another dealer.
    RecentExpiry { dealer: PublicKey },
    /// Like [`Self::NearDeadline`], with so little time that the auction does not wait for a [`ToVenue::Withheld`] request.
    ImminentDeadline,
}

impl Message for ToVenue {
    const CHANNEL: Channel = Channel::ToVenue;
}

/// One quote of an auction, as its client sees it afterwards.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuotedPrices {
    pub dealer: PublicKey,
    pub prices: Vec<u64>,
    /// Opens the quote's score in the decision, so that the client can show the auction to a third party. `None`
    /// for a quote that the decision does not rank.
    pub score_blinding: Option<Blinding>,
}

impl_redacted_debug!(QuotedPrices);

/// A match as a gateway receives it. Neither its content nor its size depends on the losing dealers' answers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedNotice {
    pub order_digest: Digest,
    pub decision: ProvedDecision,
    /// Present only for the winner's gateway.
    pub winner: Option<PublicKey>,
    /// Empty except for the client's gateway. Its key is in the ledger's event of the accepted trade, so a client whose
    /// notes the ledger refuses sees no quote.
    pub sealed_quotes: Memo,
}

/// The second-best prices of an auction. Like a client's quotes, they open only with the ledger's event of the trade.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedCover {
    pub order_digest: Digest,
    pub winner: PublicKey,
    pub sealed_prices: Memo,
}

/// An opened [`SealedNotice`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MatchNotice {
    pub order_digest: Digest,
    pub decision: ProvedDecision,
    /// The quotes that the client could have traded on, best first.
    pub quotes: Vec<QuotedPrices>,
    /// See [`crate::AuctionTerms::currency_values`].
    pub currency_values: Vec<CurrencyValue>,
    /// See [`crate::pad_scores`].
    pub padding_salt: Secret,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OrderRefusal {
    Busy {
        retry_after_ms: u32,
    },
    Invalid {
        reason: String,
    },
    /// The winning quote of `dealer` has expired before the order, so only another attempt can still trade.
    QuoteExpired {
        dealer: PublicKey,
    },
    /// Precedes a timeout if the gateway of a dealer without a response has recently disconnected.
    DealerDisconnected,
    /// Answers a [`ToVenue::Revoking`] if the auction has closed, so that a match may be on its way to the ledger.
    Closed,
}

/// From a decision node to a gateway.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToMember {
    /// Answers a [`ToVenue::Orders`] or [`ToVenue::Poll`]. The member takes `credit` orders after those of `round`.
    Acknowledgement { round: u64, credit: u16 },
    /// To the client: this node will not run the auction.
    Refused { order_digest: Digest, refusal: OrderRefusal },
    /// As (dealer, request). A dealer sends the same response to every node that asks. A salted order's inputs and tag are withheld.
    Requests(Vec<(PublicKey, Arc<Request>)>),
    /// To the clients and the winning dealers of a certified batch.
    Matched { certificate: DecisionCertificate, notices: Vec<SealedNotice> },
    /// To clients, by order digest, from each member that has checked the auction. Five equal no-match results are the outcome.
    Unmatched(Vec<(Digest, Unmatched)>),
    /// To dealers, as (order digest, dealer), from each signer of an auction: it has signed no decision in which the
    /// quote wins, and will sign none. After five such reports the venue cannot certify the quote.
    Lost { quotes: Vec<(Digest, PublicKey)> },
    /// To dealers, as (order digest, dealer), from each signer of an auction that closed without their responses.
    Late { quotes: Vec<(Digest, PublicKey)> },
    /// The claims of a [`ToVenue::FetchDecisions`] for whose trades the sender has signed no decision.
    Unsigned { claims: Vec<Nullifier> },
    /// To winning dealers, from each signer of an auction, if the market shows cover prices.
    Covers { covers: Vec<SealedCover> },
    /// A relayed [`ToVenue::Price`], whose signature the node has not verified.
    Price(Signed<PriceMessage>),
}

impl Message for ToMember {
    const CHANNEL: Channel = Channel::ToMember;
}

/// From a decision node that has signed `root` and lacks its certificate, to each instruction node of its venue.
///
/// A coordinator can give a certificate to instruction nodes only. One of a claim's three signers is correct and
/// holds it, so the watchers can obtain every certificate that can defend a claim.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertificateRequest {
    pub root: Digest,
}

impl Message for CertificateRequest {
    const CHANNEL: Channel = Channel::CertificateRequest;
}
