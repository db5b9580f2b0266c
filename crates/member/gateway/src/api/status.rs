//! The state of orders, quotes, trades and balances, as a member sees it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, impl_redacted_debug};
use vireo_market::{Asset, Date, InstrumentId, MemberId};
use vireo_protocol::{Header, Mode, Nullifier, Party, Side, VenueId};
pub use vireo_prover::OrderAlias;

/// The block in which something happened.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct LedgerPosition {
    pub height: u64,
    pub ledger_time_ms: u64,
}

impl From<&Header> for LedgerPosition {
    fn from(header: &Header) -> Self {
        Self { height: header.height, ledger_time_ms: header.ledger_time_ms }
    }
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct TradeLine {
    pub instrument: InstrumentId,
    /// The client's side.
    pub side: Side,
    pub quantity: u64,
    pub price: u64,
    pub principal: u64,
    pub accrued: i64,
    /// `principal` plus `accrued`.
    pub cash: u64,
    /// The date to which the interest accrued.
    pub settlement_date: Date,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    strum::VariantNames,
)]
#[strum(serialize_all = "snake_case")]
#[serde(rename_all = "snake_case")]
pub enum TradeStage {
    /// The claim is on the ledger, and settles at its challenge deadline unless it is challenged.
    Pending,
    Challenged {
        response_deadline_ledger_ms: u64,
    },
    /// The challenge failed, so the claim settles at its challenge deadline.
    Defended,
    /// Final.
    Settled(LedgerPosition),
    /// Final: the claim lost its challenge, and the legs were refunded.
    Rejected(LedgerPosition),
    /// Final for the order, and no settlement: the netted trade is an obligation until its value date.
    Booked(LedgerPosition),
}

/// A trade that is on the ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct TradeStatus {
    /// The order's nullifier, which also names the claim.
    pub nullifier: Nullifier,
    /// The side of the member that sees this status.
    pub party: Party,
    /// `None` if the other account is not in the market file.
    pub counterparty: Option<MemberId>,
    pub venue: VenueId,
    /// The mode in which the ledger accepted the trade, which may differ from the order's. A netted trade is proven.
    pub mode: Mode,
    /// Empty if the trade's memo does not open its commitments, which only a false claim causes.
    pub lines: Vec<TradeLine>,
    /// The block that accepted the claim, or settled the proven trade.
    pub accepted: LedgerPosition,
    /// `None` for a proven trade.
    pub challenge_deadline_ledger_ms: Option<u64>,
    pub was_challenged: bool,
    pub stage: TradeStage,
}

impl TradeStatus {
    pub fn is_final(&self) -> bool {
        matches!(self.stage, TradeStage::Settled(_) | TradeStage::Rejected(_) | TradeStage::Booked(_))
    }

    pub fn is_netted(&self) -> bool {
        matches!(self.stage, TradeStage::Booked(_))
    }
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DealerPrices {
    pub dealer: MemberId,
    pub prices: Vec<u64>,
}

/// Why an order has no trade.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    strum::VariantNames,
)]
#[strum(serialize_all = "snake_case")]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    /// Every dealer declined, or quoted outside a limit or beyond the client's funds.
    NoTrade,
    /// The client's settled holdings do not cover the order at its reference prices, and it had no trade.
    Unfunded,
    /// The venues refused every attempt as invalid, the order used all its attempts, or a market change has made
    /// it invalid.
    Refused,
    /// An order with this id traded so long ago that the gateway had dropped it before log version 4.
    Duplicate,
    /// The order's lifetime ended before an auction had an outcome.
    Expired,
    /// The member cancelled the order, or turned its kill switch on.
    Cancelled,
    /// There was no trade, and a dealer did not answer within the quote timeout.
    QuoteTimeout,
    /// No dealer of the netted order has room under the member's own credit limits.
    CreditLimit,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderState {
    /// The order is durable, and is waiting for notes or for its auction.
    Open,
    /// Provisional: one decision node reports these quotes, of which the first won.
    Matched {
        venue: VenueId,
        /// The instrument of each line, which gives its prices their scale.
        instruments: Vec<InstrumentId>,
        quotes: Vec<DealerPrices>,
    },
    /// Provisional until `is_final`, which means that the ledger can no longer honour any attempt.
    Failed {
        failure: Failure,
        is_final: bool,
    },
    Traded(TradeStatus),
}

/// The steps of an open order, in their sequence.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum OrderPhase {
    /// It waits for the network, which is overloaded or out of reach.
    Queued,
    /// It waits for notes or credit that other orders, quotes or payments hold.
    Reserving,
    /// An attempt is at a venue.
    Auctioning,
    /// A venue has reported a match, which is not on the ledger.
    Matched,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct OrderStatus {
    pub order_id: String,
    pub nullifier: Nullifier,
    pub state: OrderState,
    /// No attempt is valid after it. `None` once the order has traded or has finally failed.
    /// An event omits it until the order is synced. An order that is accepted while no block arrives gets it later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline_ledger_ms: Option<u64>,
    /// The [`FailedOrder::tag`], in the event of a final failure.
    #[serde(skip)]
    pub failure_tag: Option<u64>,
    /// Whether the failure is provisional and an attempt can still trade, which the gateway is cancelling.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_cancelling: bool,
    /// How far the order has come since the gateway's start, while its failure is a provisional [`Failure::Expired`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_phase: Option<OrderPhase>,
}

/// An order whose failure is final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FailedOrder {
    pub order_id: String,
    pub nullifier: Nullifier,
    pub failure: Failure,
    /// Rises with each failure of a member. A disk that fails an order again gives it no higher tag than before.
    pub tag: u64,
}

impl From<FailedOrder> for OrderStatus {
    fn from(FailedOrder { order_id, nullifier, failure, tag }: FailedOrder) -> Self {
        Self {
            failure_tag: Some(tag),
            ..Self::new(order_id, nullifier, OrderState::Failed { failure, is_final: true })
        }
    }
}

impl OrderStatus {
    /// Returns a status without a deadline.
    pub fn new(order_id: String, nullifier: Nullifier, state: OrderState) -> Self {
        Self {
            order_id,
            nullifier,
            state,
            deadline_ledger_ms: None,
            failure_tag: None,
            is_cancelling: false,
            last_phase: None,
        }
    }

    pub fn is_final(&self) -> bool {
        match &self.state {
            OrderState::Open | OrderState::Matched { .. } => false,
            OrderState::Failed { is_final, .. } => *is_final,
            OrderState::Traded(trade) => trade.is_final(),
        }
    }
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RequestedLine {
    pub instrument: InstrumentId,
    /// The client's side.
    pub side: Side,
    pub quantity: u64,
    pub accrued: i64,
}

/// The second-best quote's price of one line.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CoverPrice {
    pub instrument: InstrumentId,
    pub price: u64,
}

/// A verified request for quote. Each attempt at an order is a request of its own with the same `order_alias`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct QuoteRequest {
    pub request_id: Digest,
    /// The trade has it too: see [`super::TradeUpdate::order_alias`].
    pub order_alias: OrderAlias,
    pub client: MemberId,
    pub reference: String,
    pub lines: Vec<RequestedLine>,
    /// The date to which the lines' interest accrues. Around a roll it can be the previous business date.
    pub settlement_date: Date,
    /// Whether the trade would settle net on `settlement_date`. Only a client with credit can ask for that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_netted: bool,
    /// Whether the client sees the price first, and may accept it at any time within its lifetime.
    #[serde(default)]
    pub is_price_request: bool,
    /// The Unix time by which the answer to a price request must reach the gateway. It is `None` for an auction, whose
    /// quote timeout starts when the program has read this event.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline_unix_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeclineReason {
    /// The dealer called [`super::Call::Decline`].
    Dealer,
    /// The dealer's settled holdings, less its certified trades, do not cover the quote.
    Insufficient,
    /// Only in the histories of earlier releases.
    Reserved,
    /// See [`super::Controls`].
    KillSwitch,
    /// A quantity is above its limit, or the dealer does not quote an instrument.
    SizeLimit,
    /// A price is outside its band.
    PriceBand,
    /// The operators have suspended or frozen the dealer, or frozen the client.
    Suspended,
    /// The client has too many unfilled requests, or the ledger has refused its notes.
    ClientLimit,
    /// The booked trades with the client leave no room under its [`super::CreditLimit`].
    CreditLimit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QuoteState {
    /// Only in the histories of earlier releases.
    Waiting,
    /// The prices are signed and logged. The gateway funds the quote if it is awarded.
    Sent,
    /// Final: no quote was signed.
    Declined(DeclineReason),
    /// Final: the ledger has accepted the quote's trade.
    Matched,
    /// The gateway has not funded the quote, and takes no further award for it. `Expired` follows.
    Lost,
    /// Final: the ledger can no longer honour the quote.
    Expired,
    /// Final: the quote came after the quote timeout, and cannot trade.
    Late,
    /// Like `Lost`, for a quote that was awarded when the holdings no longer covered it.
    Shortfall,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AssetBalance {
    pub asset: Asset,
    /// In notes that nothing holds.
    pub available: u128,
    /// In notes that an order, a quote or a payment holds. With `available`, it is the settled total.
    pub reserved: u128,
    /// What pending claims deliver to the member if they settle.
    pub incoming: u128,
    /// What pending claims hold in escrow, and refund if they are rejected.
    pub outgoing: u128,
    pub note_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Balances {
    /// The certified state shows that the balances omit no event up to this block.
    pub complete: LedgerPosition,
    /// The number of the account's events that the balances reflect.
    pub event_count: u64,
    pub assets: Vec<AssetBalance>,
    /// The number of notes that no balance includes, because their memos do not open them.
    pub unreadable_note_count: u32,
}

impl_redacted_debug!(TradeLine);
impl_redacted_debug!(DealerPrices);
impl_redacted_debug!(RequestedLine);
impl_redacted_debug!(AssetBalance);
impl_redacted_debug!(CoverPrice);
