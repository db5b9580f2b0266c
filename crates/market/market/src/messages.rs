//! Messages between gateways and venues, and from a decision committee to its instruction quorum.
//!
//! An order attempt is named by the digest of its authorization. Everything that a venue reports is provisional:
//! only the ledger makes an outcome final. T is the quote timeout, and the other times are in [`crate::timing`].

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Blinding, Digest, PublicKey, Secret, impl_redacted_debug};
use vireo_protocol::{
    DecisionCertificate, Memo, Nullifier, ProvedDecision, Signed, VenueId,
    limits::VENUE_COMMITTEE_SIZE,
    wire::{Channel, Message},
};

use crate::{
    CurrencyValue, DealerMask, Equivocation, Order, PriceMessage, Quote, QuoteFunding, Request, Response,
    Unmatched, Waiver,
};

/// Bounds the orders, waivers, requests, responses, awards or fundings of one message.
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
    /// on the ledger. A member whose bit is set in `backup_mask` coordinates the others: it gives their dealers a full T
    /// of its own, and then reports like a leader. One that already coordinates an order only takes its waiver.
    Poll { round: u64, backup_mask: u8, overdue_orders: Vec<(Arc<Order>, Option<Waiver>)> },
    /// To each member that coordinates these attempts. A waiver of an attempt that it does not coordinate is dropped.
    ///
    /// A waiver takes effect at once, except on a dealer whose award is under `AWARD_TIMEOUT_MS` old, and on a quote that
    /// is already funded. A cancellation gives a no-trade result as soon as no such award or funding stands.
    Waivers(Vec<Waiver>),
    /// By order digest, from the dealers' gateway. A coordinator keeps the first response of each dealer.
    Responses(Vec<(Digest, Response)>),
    /// As (order digest, dealer, funding), to each member that has sent the [`Award`].
    Fundings(Vec<(Digest, PublicKey, QuoteFunding)>),
    /// Asks for the certified decisions behind at most [`MAX_FETCHED_DECISIONS`] claims, as (nullifier, trade
    /// digest). A member that signed one answers with [`ToMember::Matched`] if the gateway hosts a party to it.
    FetchDecisions { claims: Vec<(Nullifier, Digest)> },
    /// From an instruction node, in answer to a [`CertificateRequest`].
    Certificate(DecisionCertificate),
    /// For the node to relay to the gateway of the message's recipient.
    Price(Signed<PriceMessage>),
}

/// From a gateway that hosts a dealer, to every decision node. No queue of requests delays it, so it tells a gateway
/// that is late from one that is dead.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// The hosted dealers whose programs have yet to reconnect after a restart. This heartbeat does not count for them.
    pub absent_dealers: Vec<PublicKey>,
    /// Whether the next one follows only after `IDLE_HEARTBEAT_INTERVAL_MS`, since the venue sends the gateway no requests.
    pub is_idle: bool,
}

impl Message for Heartbeat {
    const CHANNEL: Channel = Channel::Heartbeat;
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
    /// The winning quote of `dealer` has expired before the order, so only another attempt can still trade. Either its
    /// trade has missed the ledger, or its award has had `AWARD_TIMEOUT_MS` and its deadline has passed without a funding.
    QuoteExpired {
        dealer: PublicKey,
    },
    /// The auction has had no result by T + `MAX_WAIT_MS` + `WAIVER_MARGIN_MS`, or by `MIN_SETTLEMENT_MS` before the
    /// attempt's expiry or date bound. The latest [`OverdueReport`], if any, names the dealers that it has waited for.
    Incomplete,
    /// The auction is complete, it has no winner or its best quote is too old to award, and the quotes or declines of
    /// `dealers` are that old. `dealers` lists all such responses, so it depends on no price or holding.
    ResponseExpired {
        dealers: DealerMask,
    },
}

/// Tells a dealer's gateway that its quote is the best of a complete auction whose client has the notes to pay.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Award {
    pub order_digest: Digest,
    pub dealer: PublicKey,
    /// Present if the award is sent again, after a reconnection or with an [`OverdueReport`]. It lets a gateway that has
    /// lost its log verify its own signature and fund the quote. The request is as in [`ToMember::Requests`].
    pub resent: Option<Box<(Arc<Request>, Quote)>>,
}

/// The dealers that a coordinator waits for in one auction. It is one member's word, and replaces its earlier report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OverdueReport {
    pub order_digest: Digest,
    /// Not waived, and without a valid response at T + `REPORT_DELAY_MS` after this member has asked them. With
    /// `is_awarded`, the one dealer that has not answered its award within `AWARD_TIMEOUT_MS`. A silent dealer is
    /// reported from T.
    pub dealers: DealerMask,
    pub is_awarded: bool,
}

/// A dealer that no heartbeat has shown as present for T + `MAX_WAIT_MS`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SilentDealer {
    pub dealer: PublicKey,
    /// The time since the last such heartbeat, or since the sender's start.
    pub duration_ms: u64,
    /// Whether its gateway sends heartbeats, so that only its program is missing.
    pub is_gateway_running: bool,
}

/// The fewest venues over which gateways spread the clients that have no venue list.
pub const MIN_SPREAD_VENUE_COUNT: usize = 2;

/// A coordinator's word on how much of its venue is in use. Gateways derive from it how many venues they need.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VenueLoad {
    /// The use of the scarcest of the venue's bond, evidence cap and throughput. At 100 only a reserve is left.
    pub percent: u16,
    /// Whether closed auctions keep waiting long for their certificates.
    pub is_slow: bool,
}

/// From a decision node to a gateway.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToMember {
    /// Answers a [`ToVenue::Orders`] or [`ToVenue::Poll`]. The member takes `credit` orders after those of `round`.
    ///
    /// `silent_dealers` is present exactly in answer to a poll, and replaces the sender's earlier list.
    Acknowledgement { round: u64, credit: u16, load: VenueLoad, silent_dealers: Option<Vec<SilentDealer>> },
    /// To the client: this node does not run the auction any further. Another member still can, so the attempt stays live.
    Refused { order_digest: Digest, refusal: OrderRefusal },
    /// As (dealer, request). A dealer sends the same response to every node that asks. A salted order's inputs and tag are withheld.
    Requests(Vec<(PublicKey, Arc<Request>)>),
    /// To dealers, which answer each with [`ToVenue::Fundings`]. Several members may award one quote.
    Awards(Vec<Award>),
    /// To clients, from a coordinator, and again after each `REPORT_INTERVAL_MS` while it waits.
    Overdue(Vec<OverdueReport>),
    /// To winning dealers, as (order digest, winner), from each signer of the trade once it holds the certificate. Three
    /// reports show that the trade is certified, which its winner cannot tell from a notice.
    Wins(Vec<(Digest, PublicKey)>),
    /// To the clients and the winning dealers of a certified batch.
    Matched { certificate: DecisionCertificate, notices: Vec<SealedNotice> },
    /// To clients, by order digest, from each signer of an auction without a trade. It has synced the result, has signed
    /// no trade of the attempt, and will sign none. After five results, equal or not, the venue cannot certify a trade.
    Unmatched(Vec<(Digest, Unmatched)>),
    /// To the client, from a member that has seen two responses of one dealer. The recipient must verify it.
    Equivocation(Box<Equivocation>),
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
